"""`seamline chaos` and `seamline bench` where they judge time. Those that take minutes run only if LONG_DRILLS is set."""

import os
import re
import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import Upstream, known_issue, shows_bug
from harness.bucket import Bucket
from harness.cluster import BINARY
from harness.staleness import delays_of_benchmark

pytestmark = pytest.mark.timed
# LONG_DRILLS adds the runs at full size, some of which have missed the five seconds: `heavy-load` kept them in 1 run of
# 8 at `be624ef`. Off because each takes minutes. Turn it on, with a release build on a quiet machine, after a change to
# admission, merges or recovery. journal/five-seconds.md has those runs.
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


# The five seconds at full size. Each run takes from four minutes to over an hour, and 20 GB or more of memory and disk together.

SMALL = "--workers 2 --threads 1 --check-one-copy"
BUSY = f"{SMALL} --rows 100000000 --standing 60"


def assert_the_benchmark_keeps_the_five_seconds(flags, environment=None):
    """A known issue excuses only lateness, and no wrong row, refusal or dead node."""
    delays = delays_of_benchmark(flags, 2 * 3600, environment)
    with shows_bug():
        assert not delays


@long
def test_backfills_on_a_slow_store_keep_the_five_seconds():
    assert_the_benchmark_keeps_the_five_seconds(f"{BUSY} --capacity 500000 --copies 2 --private --scenario slow-store")


@long
@known_issue("views that fitted become dearer as their tables grow, and merges have already taken the reserve", strict=False)
@pytest.mark.parametrize("flags", ["--scenario heavy-load --views region_daily --copies 8 --private", "--copies 4 --private"])
def test_views_that_were_admitted_stay_within_the_five_seconds(flags):
    assert_the_benchmark_keeps_the_five_seconds(f"{BUSY} --capacity 500000 {flags}")


@long
@known_issue("a jump to 90% of capacity can make views late, above all with tables larger than memory", strict=False)
@pytest.mark.parametrize("size", ["--rows 100000000 --capacity 500000", "--rows 300000000 --seed 5"])
def test_a_jump_in_load_keeps_the_five_seconds(size):
    assert_the_benchmark_keeps_the_five_seconds(f"{SMALL} {size} --standing 60 --scenario load-steps --copies 2 --together")


@long
@known_issue("after an overload has passed, a busy cluster may not catch up, or may go back over five seconds", strict=False)
def test_the_five_seconds_hold_once_an_overload_has_passed():
    assert_the_benchmark_keeps_the_five_seconds(f"{BUSY} --scenario overload --seconds 30")


@long
@known_issue("900 views on four threads leave no reserve, and are at times over five seconds stale", strict=False)
def test_900_views_keep_the_five_seconds_for_an_hour():
    size = "--variant sliding --workers 2 --threads 2 --rows 50000000 --rate 50000 --standing 900"
    assert_the_benchmark_keeps_the_five_seconds(f"{size} --scenario steady --seconds 3600 --check-one-copy --views speeding --seed 1")


@long
@known_issue("a new generation's first epochs are slow, and take its backlog a little at a time", strict=False)
@pytest.mark.parametrize("disturbance", ["kill", "kill-leader", "join", "drain", "rolling-restart", "half-speed", "kill-zone", "none"])
def test_machines_come_and_go_within_the_five_seconds(disturbance):
    size = "--workers 6 --threads 1 --rows 6000000 --standing 300 --views lane_market --check-one-copy"
    assert_the_benchmark_keeps_the_five_seconds(f"{size} --scenario disturbed --disturbance {disturbance}")


@long
@pytest.mark.skipif("LARGE_CLUSTER" not in os.environ, reason="set LARGE_CLUSTER to the URL of a cluster as in docs/large-runs.md")
@known_issue("on 24 machines faults make views late, and on 120 most new views never become ready", strict=False)
def test_the_whole_day_on_many_machines():
    url = os.environ["LARGE_CLUSTER"]
    with psycopg.connect(url, autocommit=True) as session:
        (workers,) = session.execute("SELECT count(*) FROM seamline.nodes WHERE partitions > 0").fetchone()
    size = f"--rows {workers * 42_000_000} --rate {workers * 25_000} --producers {max(workers // 4, 1)} --standing 900"
    assert_the_benchmark_keeps_the_five_seconds(f"--connect {url} {size} --scenario whole-day --seconds 792 --load-seconds 794")


@long
@known_issue("from empty caches, backfills under load have made views late", strict=False)
def test_backfills_from_empty_caches_keep_the_five_seconds():
    size = "--workers 2 --threads 2 --rows 100000000 --rate 50000 --check-one-copy"
    with Bucket() as bucket:
        flags = bucket.flags()
        up = f"--second-homes off --store {flags['store']} --meta {flags['meta']}"
        assert_the_benchmark_keeps_the_five_seconds(f"{size} --scenario cold-cache -- {up}", flags["environment"])


@long
@known_issue("with all TPC-H views kept, and every small table changing, views have been 18 s stale", strict=False)
def test_all_tpch_views_together_keep_the_five_seconds():
    """It installs DuckDB and the generator from PyPI."""
    command = [Path(__file__).parents[2] / "peers/run", "tpc", "tpch", "--keep"]
    output = subprocess.check_output(command, env=os.environ | {"SEAMLINE": str(BINARY)}, text=True, timeout=3600)
    with shows_bug():
        assert float(re.search(r"worst_staleness_s=(\S+)", output)[1]) <= 5, output
