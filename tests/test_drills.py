"""`seamline chaos` and `seamline bench` where they judge time. Those that take minutes run only if LONG_DRILLS is set."""

import os
import re
import subprocess

import pytest

from harness import Upstream
from harness.bucket import Bucket
from harness.cluster import BINARY

pytestmark = pytest.mark.timed
long = pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="it takes minutes: set LONG_DRILLS")


def assert_chaos_keeps_its_promises(flags, environment=None):
    run = subprocess.run([BINARY, "chaos", *flags.split()], env=os.environ | (environment or {}), capture_output=True, text=True, timeout=1800)
    print(run.stdout, run.stderr)
    # A short run may leave some promises untested, which the exit code would count; but not those about time and memory.
    assert "violations=0" in run.stdout
    assert not re.search(r"^(2[01]|3[2568]) .*UNTESTED", run.stdout, re.MULTILINE)


def test_kills_pauses_and_resizes_under_load_keep_the_promised_times():
    assert_chaos_keeps_its_promises("--faults 12 --only Kill,Pause,Resize --keys 100000 --rate 10000 -- --memory 512MiB")


def test_cuts_outages_and_restarts_keep_the_promised_times():
    assert_chaos_keeps_its_promises("--faults 13 --only Isolate,Outage,RollingRestart,CacheDamage,DiallingCut,Misconfigured,OldLog")


@long
def test_sources_and_a_sink_keep_the_promised_times():
    """It deals every fault but those that only impair a node or a link."""
    only = "Kill,Pause,Resize,Isolate,Outage,RollingRestart,CacheDamage,DiallingCut,Misconfigured,OldLog"
    with Upstream() as upstream:
        assert_chaos_keeps_its_promises(f"--faults 30 --only {only} --sources {upstream.url}")


@long
@pytest.mark.parametrize("workers", [2, 3, 8])
def test_the_whole_deck_on_etcd_and_a_bucket(workers):
    with Bucket() as bucket:
        flags = bucket.flags()
        # Chaos has a proxy of its own.
        environment = flags["environment"] | {"AWS_ENDPOINT": f"http://127.0.0.1:{bucket.port}"}
        assert_chaos_keeps_its_promises(f"--faults 42 --workers {workers} --store {flags['store']} --meta {flags['meta']}", environment)


@long
@pytest.mark.parametrize(
    "flags",
    [
        "--scenario hostile --views speeding",
        "--check-progress --views speeding --limit 150000",
    ],
)
def test_the_benchmark_passes_its_own_verdict(flags):
    size = "--workers 2 --threads 1 --rows 10000000 --rate 10000 --check-one-copy"
    subprocess.run([BINARY, "bench", *size.split(), *flags.split()], check=True, timeout=900)
