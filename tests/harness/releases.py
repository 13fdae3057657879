"""The binary of the previous release, which `./test` builds, for the tests of upgrades."""

import contextlib
import os
from pathlib import Path

import pytest

from . import cluster


def previous_binary():
    """Skips the test if there is none."""
    if "SEAMLINE_PREVIOUS" not in os.environ:
        pytest.skip("set SEAMLINE_PREVIOUS to the binary of 586a21a3")
    return Path(os.environ["SEAMLINE_PREVIOUS"])


@contextlib.contextmanager
def previous_release():
    """Clusters that start within the block, and commands that run there, are of that release."""
    with pytest.MonkeyPatch.context() as earlier:
        earlier.setattr(cluster, "BINARY", previous_binary())
        yield
