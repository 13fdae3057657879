"""A user who owns nothing follows tables through a publication that exists."""

import pytest

from harness import Upstream, refused, until
from harness.following import agree, await_error

NAME = "For \\ all's"
QUOTED = f'"{NAME}"'
SCOPES = ["TABLE t, parted, other", "TABLES IN SCHEMA public", "ALL TABLES"]


@pytest.fixture
def upstream(stack):
    upstream = stack.enter_context(Upstream())
    upstream.administer("CREATE USER reader REPLICATION PASSWORD 'reader'")
    upstream.sql("""CREATE TABLE t (id int PRIMARY KEY, note text); CREATE TABLE other (id int PRIMARY KEY);
        CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE SCHEMA hidden; CREATE TABLE hidden.low PARTITION OF parted FOR VALUES FROM (0) TO (100);
        INSERT INTO t VALUES (1); INSERT INTO parted VALUES (1); GRANT SELECT ON t, parted TO reader""")
    return upstream


def administer(upstream, *statements):
    with upstream.superuser() as superuser:
        for statement in statements:
            superuser.execute(statement)


def follow(cluster, upstream, table):
    url = f"postgresql://reader:reader@127.0.0.1:{upstream.port}/app"
    source = upstream.source(table, url=url, publication=NAME.replace("'", "''"))
    cluster.sql(f"CREATE TABLE {table} {source}")


@pytest.mark.parametrize("scope", SCOPES)
def test_tables_are_followed_and_the_publication_is_left_alone(cluster, upstream, scope):
    administer(upstream, f"CREATE PUBLICATION {QUOTED} FOR {scope}")
    # The test itself adds the partition `high`.
    listing = """SELECT p.xmin, tablename, r.oid FROM pg_publication p JOIN pg_publication_tables USING (pubname)
        LEFT JOIN pg_publication_rel r ON prpubid = p.oid WHERE tablename <> 'high' ORDER BY 2, 3"""
    before = upstream.sql(listing)
    for table in "t", "parted":
        follow(cluster, upstream, table)
    upstream.sql("CREATE TABLE hidden.high PARTITION OF parted DEFAULT", "INSERT INTO other VALUES (1)")
    upstream.sql("TRUNCATE t; INSERT INTO t VALUES (2, 'b'); INSERT INTO parted VALUES (2), (200)")
    upstream.administer("ALTER USER reader PASSWORD 'new'")
    cluster.sql("ALTER TABLE t SET (password = 'new')")
    upstream.sql("UPDATE t SET note = 'c'; DELETE FROM parted WHERE id = 1")
    agree(cluster, upstream, "SELECT * FROM t", "SELECT * FROM parted")
    assert len(upstream.sql("TABLE pg_replication_slots")) == 1 and not cluster.logged("copied again")
    cluster.sql("DROP TABLE t", "DROP TABLE parted")
    until(lambda: not upstream.sql("TABLE pg_replication_slots"), "the slot is gone")
    assert upstream.sql(listing) == before


def test_what_would_lose_changes_is_refused(cluster, upstream):
    partial = [
        ("t", it) for it in ["other", "t (id)", "t WHERE (id > 1)", "t WITH (publish = 'insert, update, delete')"]
    ]
    partial += [("parted", "parted WITH (publish_via_partition_root)"), ("parted", "parted, hidden.low WHERE (id > 1)")]
    for table, scope in partial:
        administer(upstream, f"DROP PUBLICATION IF EXISTS {QUOTED}", f"CREATE PUBLICATION {QUOTED} FOR TABLE {scope}")
        with refused("22023", f"that has all of public.{table}"):
            follow(cluster, upstream, table)
    administer(upstream, f"ALTER PUBLICATION {QUOTED} SET TABLE t, parted")
    upstream.sql("REVOKE SELECT ON parted FROM reader; ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    for table, advice in {"parted": "GRANT SELECT ON public.parted TO reader", "t": "BYPASSRLS"}.items():
        with refused("22023", advice):
            follow(cluster, upstream, table)
    assert not upstream.sql("TABLE pg_replication_slots")


ALTER = f"ALTER PUBLICATION {QUOTED}"
#: A publication's scope, and the statements between which it lacks the table's changes.
GAPS = {
    "unlisted": ("TABLE t", f"{ALTER} DROP TABLE t", f"{ALTER} ADD TABLE t"),
    "no inserts": (
        "TABLE t",
        f"{ALTER} SET (publish = 'delete')",
        f"{ALTER} SET (publish = 'insert, update, delete, truncate')",
    ),
    "made anew": ("ALL TABLES", f"DROP PUBLICATION {QUOTED}", f"CREATE PUBLICATION {QUOTED} FOR ALL TABLES"),
    "unlogged": ("ALL TABLES", "ALTER TABLE t SET UNLOGGED", "ALTER TABLE t SET LOGGED"),
    "moved": (
        SCOPES[1],
        "ALTER TABLE t SET SCHEMA hidden; SET search_path = hidden",
        "ALTER TABLE t SET SCHEMA public",
    ),
    "no schema": (SCOPES[1], f"{ALTER} DROP {SCOPES[1]}", f"{ALTER} ADD {SCOPES[1]}"),
    "attached": (
        "ALL TABLES WITH (publish_via_partition_root)",
        "CREATE TABLE root (LIKE t) PARTITION BY RANGE (id); ALTER TABLE root ATTACH PARTITION t DEFAULT",
        "ALTER TABLE root DETACH PARTITION t",
    ),
}


@pytest.mark.parametrize("scope, begin, end", GAPS.values(), ids=GAPS)
def test_a_gap_that_no_check_has_seen_loses_no_row(cluster, upstream, scope, begin, end):
    administer(upstream, f"CREATE PUBLICATION {QUOTED} FOR {scope}")
    follow(cluster, upstream, "t")
    cluster.kill()
    administer(upstream, begin, "INSERT INTO t VALUES (2)", end)
    cluster.start()
    agree(cluster, upstream, "SELECT * FROM t")


def test_a_table_that_is_taken_out_stops_alone(cluster, upstream):
    administer(upstream, f"CREATE PUBLICATION {QUOTED} FOR {SCOPES[0]}")
    for table in "t", "parted":
        follow(cluster, upstream, table)
    administer(upstream, f"{ALTER} SET TABLE parted", "INSERT INTO t VALUES (2); INSERT INTO parted VALUES (2)")
    assert "no longer published" in await_error(cluster, "t", "stopped")
    agree(cluster, upstream, "SELECT * FROM parted")
    assert not cluster.logged("copied again")
    administer(upstream, f"{ALTER} ADD TABLE t")
    cluster.sql("REFRESH TABLE t")
    agree(cluster, upstream, "SELECT * FROM t")
