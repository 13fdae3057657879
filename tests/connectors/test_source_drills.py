"""`seamline chaos` and `seamline bench` with sources, small. They are here for the PostgreSQL that they need."""

import subprocess

import pytest

from harness import Upstream
from harness.cluster import BINARY

SMALL = ["--changes", "200000", "--workers", "2", "--threads", "1", "--memory", "1GiB"]


@pytest.mark.parametrize(
    "arguments",
    [
        ["chaos", "--faults", "20", "--untimed", "--sources", "URL"],
        ["bench", "--source", "URL", *SMALL],
        ["bench", "--source", "kafka", *SMALL],
    ],
    ids=["chaos", "bench-postgres", "bench-kafka"],
)
def test_drill(arguments):
    with Upstream() as upstream:
        argv = [BINARY, *(upstream.url if it == "URL" else it for it in arguments)]
        subprocess.run(argv, check=True, timeout=900)
