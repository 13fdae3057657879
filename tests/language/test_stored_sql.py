"""A stored definition reads only what it was bound to, and none of its text becomes another user's statement."""

import os
import tarfile
from pathlib import Path

import pytest

from harness import patiently, refused, team
from harness.dumps import dump, restore
from storage.test_upgrades import Prepared
from stores.definitions import ARCHIVE, LONGEST, ON_SYSTEM_VIEWS, PROMOTION


@pytest.fixture(autouse=True)
def password(monkeypatch):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)


@pytest.fixture
def cluster(launch):
    return team.set_up(launch(workers=1), team.TABLES)


def restored(cluster, launch):
    copy = team.set_up(launch(workers=1))
    restore(copy, dump(cluster))
    assert copy.value("SELECT role FROM seamline.users WHERE name = 'ana'") == "none"
    return copy


def test_a_view_reads_only_the_relations_that_its_rights_are_checked_on(cluster):
    ana = team.log_in(cluster, "ana")
    ana.execute(f"CREATE TABLE ana.{LONGEST} (id int)")
    with refused("3F000"):
        ana.execute(f'ALTER TABLE ana.{LONGEST} SET SCHEMA "ana.x"')

    ana.execute("CREATE TABLE ana.t (id int, amount text); INSERT INTO ana.t VALUES (1, 'hers')")
    ana.execute('CREATE VIEW ana."t€" AS SELECT * FROM pay; CREATE VIEW ana.v AS SELECT * FROM ana."t"€')
    ana.execute("CREATE MATERIALIZED VIEW ana.on_v AS SELECT * FROM ana.v")
    ana.execute('CREATE MATERIALIZED VIEW ana.m AS SELECT * FROM ana."t"€')
    for view in "v", "on_v", "m":
        assert ana.execute(f"SELECT amount FROM ana.{view}").fetchall() == [("hers",)]
    assert ana.execute("VERIFY MATERIALIZED VIEW ana.m").fetchall() == []
    assert cluster.sql(cluster.value("SELECT pg_get_viewdef('ana.v')")) == [(1, "hers")]


def test_a_users_string_stays_a_string_in_a_dump(cluster, launch):
    ana = team.log_in(cluster, "ana")
    with refused("42601"):
        ana.execute(f"CREATE VIEW ana.v AS SELECT $1$; {PROMOTION} $1$ AS note")
    with refused("0A000"):
        ana.execute(f"CREATE FUNCTION ana.f() RETURNS pg_catalog.int4(') RETURN NULL; {PROMOTION} --[') RETURN NULL")
    ana.execute(rf"""CREATE VIEW ana.v AS
        SELECT $a$'; {PROMOTION} $a$ AS a, E'\'\n\\' AS b, U&'\0027' AS c, list[1:SHOW_ALL_RESULTS] /* ' */ -- "
        FROM (VALUES (ARRAY[7, 8, 9], 2)) AS t (list, show_all_results)""")
    assert restored(cluster, launch).sql("SELECT * FROM ana.v") == [(f"'; {PROMOTION} ", "'\n\\", "'", [7, 8])]


def test_a_view_may_end_with_an_interval_of_a_precision(cluster):
    cluster.sql("CREATE VIEW v AS SELECT id FROM orders WHERE id * interval '1 hour' < interval(0) '1 day'")
    assert cluster.sql("SELECT * FROM v") == [(1,)]


def check_system_views(cluster):
    assert patiently(cluster.sql, "SELECT rolname, oid FROM roles") == [("seamline", 10)]
    assert cluster.sql("SELECT * FROM methods ORDER BY oid") == [(2, "heap", "t", True), (403, "btree", "i", False)]


def test_definitions_of_earlier_releases_keep_their_meaning_and_do_no_harm(stack, launch):
    with tarfile.open(ARCHIVE) as archive:
        cluster = stack.enter_context(Prepared(archive.extractall))
    check_system_views(cluster)
    ana = team.log_in(cluster, "ana")
    assert ana.execute("SELECT * FROM ana.moved").fetchall() == []
    with refused("42501", "table pay"):
        ana.execute("SELECT * FROM ana.stolen")
    assert PROMOTION not in cluster.value("SHOW CREATE FUNCTION ana.f")
    copy = restored(cluster, launch)
    check_system_views(copy)
    copy.sql("INSERT INTO orders VALUES (1)")
    for it in cluster, copy:
        assert it.sql("SELECT * FROM ana.noted NATURAL JOIN ana.kept") == [(f"; {PROMOTION} ",)]
        assert it.value("INSERT INTO ana.notes VALUES (1) RETURNING note") == f"); {PROMOTION} ("
        assert it.sql("SELECT is_for_tables FROM later_methods ORDER BY oid") == [(True,), (False,)]


@pytest.mark.skipif("SEAMLINE_RELEASED" not in os.environ, reason="set SEAMLINE_RELEASED to the first release's binary")
def test_a_star_on_a_system_view_keeps_its_columns_through_an_upgrade(launch, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr("harness.cluster.BINARY", Path(os.environ["SEAMLINE_RELEASED"]))
        cluster = launch(workers=1)
        cluster.sql(
            ON_SYSTEM_VIEWS, "CREATE VIEW inner_star AS SELECT n FROM (SELECT *, 7 FROM pg_am) AS a (o, p, q, n)"
        )
        before = cluster.sql("SELECT * FROM inner_star")
        cluster.kill()
    cluster.start()
    check_system_views(cluster)
    assert cluster.sql("SELECT * FROM inner_star") == before
