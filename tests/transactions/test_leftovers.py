"""A temporary table goes with its session, however that ends."""

import contextlib
import signal
import time

from harness import patiently, until
from storage.test_backup import seamline


def test_a_drain_leaves_no_temporary_table(launch):
    cluster = launch(workers=2)
    with cluster.connect(1) as session:
        session.execute("CREATE TEMP TABLE scratch AS SELECT generate_series(1, 1000) n")
        cluster.stop(cluster.workers[1], signal.SIGTERM)
    until(lambda: not patiently(cluster.sql, "SELECT name FROM seamline.storage"), "its rows are gone")


def test_a_restore_leaves_no_temporary_table(launch, tmp_path):
    cluster = launch(workers=1)
    with cluster.connect() as session:
        session.execute("CREATE TEMP TABLE scratch AS SELECT generate_series(1, 1000) n")
        seamline("backup", "--dir", cluster.folder, "--to", tmp_path / "backups")
    seamline("restore", "--from", tmp_path / "backups", "--store", tmp_path / "store")
    copy = launch(store=tmp_path / "store", workers=1)
    until(lambda: not patiently(copy.sql, "SELECT name FROM seamline.storage"), "its rows are gone")


def test_a_worker_that_starts_drops_its_own_leftovers_and_no_others(launch):
    cluster = launch(workers=2)
    with cluster.connect(0) as kept, contextlib.closing(cluster.connect(1)) as lost:
        kept.execute("CREATE TEMP TABLE kept AS SELECT 1 AS n")
        lost.execute("CREATE TEMP TABLE lost AS SELECT 1 AS n")
        cluster.stop(worker := cluster.workers[1], signal.SIGKILL)
        cluster.revive(worker)
        until(lambda: len(patiently(cluster.sql, "SELECT name FROM seamline.storage")) < 2, "one is dropped")
        assert patiently(kept.execute, "SELECT * FROM kept").fetchall() == [(1,)]


def test_a_paused_worker_keeps_its_temporary_tables_while_another_starts(launch):
    cluster = launch(workers=3)
    with cluster.connect(2) as session:
        session.execute("CREATE TEMP TABLE scratch AS SELECT 1 AS n")
        with cluster.paused(cluster.workers[2]):
            patiently(cluster.sql, "FLUSH")
            cluster.restart(cluster.workers[1].name)
            time.sleep(26)
        patiently(cluster.sql, "FLUSH")
        assert patiently(session.execute, "SELECT * FROM scratch").fetchall() == [(1,)]
