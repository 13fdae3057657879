"""What an earlier release failed to store, no upgrade can bring back. journal/undecidable.md has the proofs."""

from connectors.test_fencing_tokens import SCHEMA, send
from harness import Stream, patiently, refused
from harness.releases import first_release, previous_release


def restart(cluster):
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")


def test_a_view_that_has_lost_its_last_literal_says_what_to_do(launch):
    with previous_release():
        cluster = launch(workers=1)
    cluster.sql("CREATE VIEW b AS SELECT interval(0) '2 days'")
    cluster.kill()
    stored = b"".join(file.read_bytes() for file in (cluster.folder / "store").rglob("*") if file.is_file())
    assert b"SELECT interval(0)" in stored and b"2 days" not in stored
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    with refused("55000", "create it again"):
        cluster.sql("SELECT * FROM b")
    cluster.sql("CREATE OR REPLACE VIEW b AS SELECT interval(0) '2 days'")
    assert cluster.value("SELECT * FROM b").days == 2


#: Queries whose meaning the columns of `586a21a3` changed, each with what it gave in the first release.
AMBIGUOUS = [
    ("SELECT b::bigint FROM (SELECT * FROM pg_attrdef) d (a, b)", 1),
    ("SELECT b::bigint FROM pg_attrdef d (a, b)", 1),
    ("SELECT DISTINCT n FROM (SELECT *, 7, 8 FROM pg_am) a (o, p, q, r, n)", 8),
    ("SELECT (SELECT oid::bigint FROM pg_attrdef) FROM (SELECT 5 AS oid) o", 5),
]
#: Queries that mean the same with either release's columns.
UNAMBIGUOUS = [
    ("SELECT adnum FROM (SELECT * FROM pg_attrdef) d", 1),
    ("WITH c AS (SELECT * FROM pg_class) SELECT count(*) FROM c JOIN pg_attrdef ON adrelid = c.oid", 1),
    ("SELECT p FROM (SELECT * FROM pg_am) a (o, p) WHERE EXISTS (SELECT * FROM pg_class) ORDER BY o LIMIT 1", "heap"),
]


def test_a_view_whose_meaning_two_upgrades_have_lost_says_what_to_do(launch):
    with first_release():
        cluster = launch(workers=1)
    cluster.sql("CREATE TABLE t (n int DEFAULT 1)")
    views = {f"v{number}": case for number, case in enumerate(AMBIGUOUS + UNAMBIGUOUS)}
    for name, (query, value) in views.items():
        cluster.sql(f"CREATE VIEW {name} AS {query}", f"CREATE VIEW on_{name} AS SELECT * FROM {name}")
        assert cluster.value(f"SELECT * FROM {name}") == value
    with previous_release():
        restart(cluster)
    restart(cluster)
    for name, (query, value) in views.items():
        if (query, value) in UNAMBIGUOUS:
            assert cluster.value(f"SELECT * FROM on_{name}") == value
            continue
        for read in name, f"on_{name}":
            with refused("55000", "create it again"):
                cluster.sql(f"SELECT * FROM {read}")
    cluster.sql("DROP VIEW v0 CASCADE", "CREATE VIEW v0 AS SELECT adnum::bigint AS b FROM pg_attrdef")
    assert cluster.value("SELECT * FROM v0") == 1


def test_a_batch_that_the_first_release_applied_is_skipped_when_it_is_sent_again(launch):
    with first_release():
        cluster = launch(workers=1)
    cluster.sql("CREATE TABLE log (n bigint)")
    send(Stream(cluster, "log", SCHEMA), 1, 1)
    restart(cluster)
    send(Stream(cluster, "log", SCHEMA), 1, 1)
    assert cluster.sql("SELECT * FROM log") == [(1,)]
