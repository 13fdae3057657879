"""No client can name or list a load's staging table, or another session's temporary table."""

import pytest

from harness import outcome, team
from harness.loads import STAGING


@pytest.mark.parametrize("kind", ["TABLE", "TEMP TABLE"])
def test_nobody_finds_the_uncommitted_rows_of_a_new_table(cluster, kind):
    with cluster.connect() as owner, cluster.connect(1) as other:
        owner.execute(f"BEGIN; CREATE {kind} mine AS SELECT generate_series(1, 2) AS id")
        [(staging,)] = cluster.sql(STAGING)
        for statement in (
            "SELECT * FROM {}",
            "DELETE FROM {}",
            "TRUNCATE {}",
            "DROP TABLE {}",
            "ALTER TABLE {} RENAME TO x",
        ):
            assert outcome(other, statement.format(staging)).sqlstate == "42P01", statement
        assert not cluster.sql(f"SELECT 1 FROM pg_class WHERE relname = '{staging}'")
        owner.execute("COMMIT")
        assert owner.execute("SELECT id FROM mine ORDER BY id").fetchall() == [(1,), (2,)]


def test_only_its_session_lists_a_temporary_table(cluster):
    listing = "SELECT relname::text FROM pg_class WHERE relname LIKE 'mine%' ORDER BY 1"
    with cluster.connect() as owner:
        owner.execute("CREATE TEMP TABLE mine (id int PRIMARY KEY, n int); CREATE INDEX mine_n ON mine (n)")
        assert owner.execute(listing).fetchall() == [("mine",), ("mine_n",), ("mine_pkey",)]
        assert cluster.sql(listing) == []


def test_only_an_admin_sees_the_sizes_of_others_private_tables(launch, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    cluster = team.set_up(launch(workers=1), team.TABLES)
    ana, bob = team.log_in(cluster, "ana"), team.log_in(cluster, "bob")
    ana.execute("CREATE TEMP TABLE own (n int)")
    bob.execute("CREATE TEMP TABLE secret (n int)")
    bob.execute("BEGIN; CREATE TABLE bob.staged AS SELECT 1 AS n")
    names = [name.split(".")[-1] for (name,) in ana.execute("SELECT name FROM seamline.storage")]
    assert (sorted(names), cluster.value("SELECT count(*) FROM seamline.storage")) == (["orders", "own", "pay"], 5)
