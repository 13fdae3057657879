"""Fixtures: clusters that leave nothing behind, and a PostgreSQL database for each test to compare with."""

import contextlib
import os

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster, Oracle, Postgres  # noqa: E402
from harness.kafka import Mock, Tansu  # noqa: E402
from harness.registry import Registry  # noqa: E402

#: The modules whose views must scan their tables: they are about backfills, about what those cost, or about each query's own operators.
SCANNING = """backfills seam indexes joins shapes listings watching explain writes
    protection freshness catching_up trailing hot_keys memory memory_sums row_sizes wide_rows size_fuzz slow_store
    queries semantics sql""".split()


def pytest_configure():
    """With SEAMLINE_OWN_CORES, each of pytest's processes keeps to its share of the cores, with all that it starts."""
    # This keeps tests that judge time from slowing each other; the gain was not measured. Off because other tests
    # mostly wait, and can share all cores. Turn it on for those marked `timed`, as `./test` does. No journal entry
    # names it; journal/chaos.md says why times are judged on cores of their own.
    if "SEAMLINE_OWN_CORES" in os.environ and (name := os.environ.get("PYTEST_XDIST_WORKER")):
        cores, index, count = sorted(os.sched_getaffinity(0)), int(name[2:]), int(os.environ["PYTEST_XDIST_WORKER_COUNT"])
        os.sched_setaffinity(0, cores[index * len(cores) // count : (index + 1) * len(cores) // count])


@pytest.fixture(scope="session")
def postgres():
    with Postgres() as server:
        yield server


@pytest.fixture
def stack():
    """For servers and relays. Named before `launch` among a test's fixtures, they outlive its clusters."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def launch(request):
    """Starts a cluster with the given flags of `seamline up`. The test fails if a node dies that it didn't kill.
    Views may start from other views' state, as for users, except in the modules of `SCANNING`."""
    seed_views = request.path.stem.removeprefix("test_") not in SCANNING
    with contextlib.ExitStack() as stack:
        yield lambda **flags: stack.enter_context(Cluster(seed_views=seed_views, **flags))


@pytest.fixture
def cluster(launch):
    """Three workers. A module that wants other flags overrides this fixture."""
    return launch()


@pytest.fixture
def oracle(cluster, postgres):
    with Oracle(cluster, postgres) as oracle:
        yield oracle


@pytest.fixture
def mock():
    with Mock() as broker:
        yield broker


@pytest.fixture
def tansu(tmp_path):
    with Tansu(tmp_path) as broker:
        yield broker


@pytest.fixture
def registry():
    with Registry() as registry:
        yield registry


@pytest.fixture
def folder(tmp_path):
    """For `--external`."""
    (tmp_path / "lake").mkdir()
    return tmp_path / "lake"


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.failed:
        report.sections += [section for cluster in Cluster.running for section in cluster.log_tails()]
    return report
