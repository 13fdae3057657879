"""`seamline bench` as a judge: what it fails for, and what it reports of a run that goes badly."""

import signal
import subprocess
import time

import pytest

from harness import PATIENCE_S, in_background, seamline, until
from harness.cluster import BINARY
from harness.relay import Relay

SMALL = ["--rows", "20000", "--rate", "500", "--standing", "1"]


@pytest.fixture
def cluster(launch):
    return launch(workers=1)


def last_line(output):
    return dict(pair.split("=") for pair in output.splitlines()[-1].split())


def refusing(cluster, view):
    """A URL of the cluster at which the creation of `view` fails with 53000: a relay spoils it, and renames the error."""
    address = cluster.value("SELECT sql_address FROM seamline.nodes WHERE role = 'worker'")
    relay = cluster.clients.enter_context(Relay(int(address.rpartition(":")[2])))
    assert len(relay.address) == len(address), "a message must keep its length"

    def change(data):
        for old, new in {address: relay.address, f"VIEW {view} ": f"VIEX {view} ", "C42601\0": "C53000\0", "C0A000\0": "C53000\0"}.items():
            data = data.replace(old.encode(), new.encode())
        return data

    relay.change = change
    return f"postgresql://seamline@{relay.address}/seamline"


def hold_commits_under_load(cluster):
    """For six seconds, once the benchmark has sent its first live changes and has defined the view `speeding`."""
    until(lambda: cluster.view("speeding"), "the benchmark creates its view")
    cluster.sql("ALTER SYSTEM SET hold_commits = on")
    time.sleep(6)
    cluster.sql("ALTER SYSTEM SET hold_commits = off")


@pytest.mark.parametrize("limit", [[], ["--max-staleness", "unlimited"]], ids=["default", "unlimited"])
def test_a_run_fails_at_over_five_seconds_unless_told_otherwise(cluster, limit):
    url = cluster.workers[0].sql
    running = in_background(seamline, "bench", "--connect", url, *SMALL, "--views", "speeding", "--limit", "0", *limit)
    hold_commits_under_load(cluster)
    cluster.set_rate("DEFAULT", "speeding")
    run = running.result()
    assert last_line(run.stdout)["exact"] == "true" and float(last_line(run.stdout)["staleness_max_s"]) > 5
    assert (run.returncode == 0) if limit else (run.returncode == 3 and "--max-staleness of 5s" in run.stderr), run.stderr


def test_an_interrupted_run_reports_the_staleness_so_far(cluster):
    argv = [BINARY, "bench", "--connect", cluster.workers[0].sql, *SMALL, "--views", "speeding", "--limit", "0"]
    bench = subprocess.Popen(argv, stdout=subprocess.PIPE, text=True)
    cluster.clients.callback(bench.kill)
    hold_commits_under_load(cluster)
    bench.send_signal(signal.SIGINT)
    figures = last_line(bench.communicate(timeout=PATIENCE_S)[0])
    assert bench.returncode != 0 and figures["exact"] == "unknown" and float(figures["staleness_max_s"]) > 5


def test_a_refusal_fails_the_standard_run_which_still_reports_its_staleness(cluster):
    run = seamline("bench", "--connect", refusing(cluster, "speeding"), *SMALL, "--views", "speeding")
    figures = last_line(run.stdout)
    assert run.returncode != 0 and figures["refused"] == "1" and float(figures["staleness_max_s"]) > 0


@pytest.mark.parametrize("order", [[], ["--together"]], ids=["in turn", "together"])
def test_under_a_heavy_load_refusals_are_counted_and_the_other_views_are_checked(cluster, order):
    """Both copies of `bid_depth` read `best_bid`, and the seed picks the first copies to be checked."""
    heavy = ["--scenario", "heavy-load", "--capacity", "1000", "--max-staleness", "unlimited"]
    views = ["--views", "bid_depth", "--copies", "2", "--check-one-copy", "--seed", "2", *order]
    run = seamline("bench", "--connect", refusing(cluster, "best_bid"), *SMALL, *heavy, *views, timeout=2 * PATIENCE_S)
    assert run.returncode == 0, run.stderr
    assert last_line(run.stdout).items() >= {"exact": "true", "refused": "3"}.items()
    assert any(line.startswith("best_bid_2 ") and line.endswith(" exact") for line in run.stdout.splitlines())


def test_a_view_that_is_built_through_a_rolling_restart_is_checked():
    disturbed = ["--scenario", "disturbed", "--disturbance", "rolling-restart", "--capacity", "1000", "--seconds", "1"]
    size = ["--workers", "3", "--threads", "1", "--views", "speeding", "--max-staleness", "unlimited"]
    run = seamline("bench", *SMALL, *disturbed, *size, timeout=4 * PATIENCE_S)
    assert run.returncode == 0, run.stderr
    assert "staleness_disturbed_s=" in run.stdout and last_line(run.stdout)["exact"] == "true"


def keeping(cluster, file, rate, seed=1):
    """The arguments of a run that leaves its tables in the cluster, or goes on from them."""
    size = ["--rows", "20000", "--standing", "1", "--views", "speeding", "--rate", str(rate), "--seed", str(seed)]
    return ["bench", "--connect", cluster.workers[0].sql, *size, "--keep", str(file), "--max-staleness", "unlimited"]


@pytest.mark.parametrize("producers", ["1", "3"])
def test_a_slow_run_is_exact_after_a_fast_one_whose_last_changes_were_never_acknowledged(cluster, tmp_path, producers):
    argv = [BINARY, *keeping(cluster, tmp_path / "kept", 10000), "--producers", producers, "--limit", "0"]
    first = subprocess.Popen(argv)
    cluster.clients.callback(first.kill)
    until(lambda: cluster.view("speeding"), "the benchmark creates its view")
    cluster.sql("ALTER SYSTEM SET hold_commits = on")
    acknowledged = cluster.value("SELECT count(*) FROM tracking")
    time.sleep(3)
    first.kill()
    first.wait()
    cluster.sql("ALTER SYSTEM SET hold_commits = off")
    until(lambda: cluster.value("SELECT count(*) FROM tracking") > acknowledged + 5000, "the last changes commit")
    second = seamline(*keeping(cluster, tmp_path / "kept", 50), "--producers", producers)
    assert second.returncode == 0 and last_line(second.stdout)["exact"] == "true", second.stdout + second.stderr


def test_a_run_on_kept_tables_refuses_another_seed_and_notices_lost_rows(cluster, tmp_path):
    assert seamline(*keeping(cluster, tmp_path / "kept", 2000)).returncode == 0
    other = seamline(*keeping(cluster, tmp_path / "kept", 2000, seed=2))
    assert other.returncode != 0 and "--seed 1" in other.stderr and "exact=" not in other.stdout
    cluster.sql("DELETE FROM tracking WHERE shipment_id >= 2000")  # those of the live changes
    assert last_line(seamline(*keeping(cluster, tmp_path / "kept", 2000)).stdout)["exact"] == "false"


def test_a_steady_run_reports_what_a_change_costs():
    own = ["--workers", "1", "--threads", "1", "--memory", "1GiB", "--max-staleness", "unlimited"]
    bench = seamline("bench", *SMALL, *own, "--scenario", "steady", "--seconds", "3", "--views", "speeding")
    figures = last_line(bench.stdout)
    assert figures["exact"] == "true", bench.stderr
    for name in ["cpu_us_per_change", "written_bytes_per_change", "standing_ready_s"]:
        assert 0 < float(figures[name]) < float("inf")


def test_the_views_that_share_little_are_all_exact():
    own = ["--workers", "1", "--threads", "2", "--memory", "1GiB", "--max-staleness", "unlimited", "--binary", BINARY]
    load = ["--variant", "diverse", "--rows", "20000", "--rate", "200", "--standing", "30", "--views", "speeding"]
    bench = seamline("bench", *own, *load, timeout=2 * PATIENCE_S)
    assert last_line(bench.stdout)["exact"] == "true", bench.stderr
