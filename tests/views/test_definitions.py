"""Around views: plain views, renaming, replacing, defaults, `SHOW CREATE` and `COPY TO`."""

import pytest

from harness import in_background, patiently, refused, until

EVERYTHING = """CREATE TABLE t (k int PRIMARY KEY, s text DEFAULT 'none', u uuid, d jsonb, ns bigint[], ws text[])"""
ROWS = r"""INSERT INTO t VALUES
    (1, E'a\tb\\c,"d"\n;', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"a": [1.50, "é"]}', '{1,NULL}', '{"x y",""}'),
    (2, '', NULL, 'null', '{}', NULL), (3, NULL, NULL, NULL, NULL, NULL), (4, '\.', NULL, NULL, NULL, '{NULL}')"""


def copied(connection, statement):
    with connection.cursor().copy(statement) as copy:
        return [bytes(message) for message in copy]


@pytest.mark.parametrize(
    "options", ["", "(HEADER, DELIMITER ';', NULL 'no')", "CSV HEADER", "(FORMAT csv, ESCAPE '\\')", "BINARY"]
)
def test_copy_to_writes_what_postgres_writes_and_copy_from_reads_it(oracle, options):
    oracle.run(EVERYTHING, ROWS)
    with oracle.cluster.connect() as connection:
        for source in ["(SELECT * FROM t ORDER BY k)", "(SELECT s FROM t ORDER BY k)", "(SELECT 1 WHERE false)"]:
            statement = f"COPY {source} TO STDOUT {options}"
            assert copied(connection, statement) == copied(oracle.postgres, statement)
        data = copied(connection, f"COPY t TO STDOUT {options}")
        connection.execute("DELETE FROM t")
        with connection.cursor().copy(f"COPY t FROM STDIN {options}") as copy:
            copy.write(b"".join(data))
    oracle.check("t")


def test_copy_fills_in_defaults_and_a_failing_copy_to_leaves_the_connection_usable(cluster):
    with cluster.connect() as connection:
        connection.execute(EVERYTHING)
        with connection.cursor().copy("COPY t (k) FROM STDIN") as copy:
            copy.write("0\n")
        with refused("22012"):
            copied(connection, "COPY (SELECT 1 / k FROM t) TO STDOUT")
        assert copied(connection, "COPY t (s, k) TO STDOUT") == [b"none\t0\n"]


def test_views_follow_what_they_read_through_renames(oracle):
    oracle.run(
        "CREATE TABLE a (k int PRIMARY KEY, n int)",
        "CREATE TABLE b (k int PRIMARY KEY, n int)",
        "INSERT INTO a VALUES (1, 10), (2, 20)",
        "INSERT INTO b VALUES (1, 1)",
        "CREATE VIEW joined AS WITH c AS (SELECT * FROM b x) SELECT a.k, a.n - c.n AS n FROM a JOIN c USING (k)",
    )
    oracle.create_views({"total": "SELECT sum(n) FROM joined"})
    oracle.run("ALTER TABLE a RENAME TO c", "ALTER TABLE b RENAME TO a", 'ALTER VIEW joined RENAME TO "Odd name"')
    oracle.run("INSERT INTO a VALUES (2, 5)", 'SELECT * FROM "Odd name"', "CREATE TABLE spare (k int)")
    oracle.check_at_rest("total")
    for statement in [
        "SELECT * FROM joined",
        "ALTER TABLE a RENAME TO c",
        "ALTER VIEW a RENAME TO z",
        "ALTER TABLE IF EXISTS z RENAME TO y",
        "ALTER TABLE spare RENAME k TO j",
        "ALTER TABLE spare RENAME COLUMN k TO i",
        "SELECT * FROM spare",
        "DROP TABLE c",
        'DROP VIEW "Odd name"',
        "DROP VIEW a",
        "CREATE OR REPLACE VIEW one AS SELECT 1 AS n",
        "CREATE OR REPLACE VIEW one AS SELECT 2 AS n",
        "SELECT * FROM one",
        "DROP TABLE c CASCADE",
        "SELECT * FROM total",
    ]:
        oracle.same(statement)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT events.id, window_start FROM TUMBLE(events, at, interval '1 day')",
        "SELECT events.id, window_start FROM HOP(public.events, at, ('1 day'), /* ) é */ interval '2 days')JOIN other USING (id)",
        'SELECT events.id, at FROM"events"JOIN other USING (id)',
        "SELECT e.id, window_start FROM TUMBLE(events, at, interval '1 day') e",
        "SELECT id, (SELECT count(*) FROM TUMBLE(events, at, interval '1 day') WHERE events.id = 1) FROM other events",
    ],
    ids=["qualified", "parentheses", "without_spaces", "aliased", "an_outer_namesake"],
)
def test_a_view_of_time_windows_follows_the_rename_of_its_table(cluster, query):
    cluster.sql("CREATE TABLE events (id int PRIMARY KEY, at timestamp)", "INSERT INTO events VALUES (1, '2026-01-01'), (2, '2026-01-02')")
    cluster.sql("CREATE TABLE other (id int PRIMARY KEY)", "INSERT INTO other VALUES (1), (2)")
    cluster.sql(f"CREATE VIEW daily AS {query}", f"CREATE MATERIALIZED VIEW stored AS {query}")
    before = cluster.sql("SELECT * FROM daily ORDER BY 1, 2")
    assert cluster.sql("ALTER TABLE events RENAME TO renamed", "SELECT * FROM daily ORDER BY 1, 2") == before
    assert cluster.sql("VERIFY MATERIALIZED VIEW stored") == []
    shown = cluster.value("SHOW CREATE VIEW daily")
    assert cluster.sql("DROP VIEW daily", shown, "SELECT * FROM daily ORDER BY 1, 2") == before


def test_a_cluster_with_a_plain_view_recovers(cluster, oracle):
    oracle.run("CREATE TABLE t (k int PRIMARY KEY)", "CREATE VIEW odd AS SELECT k FROM t WHERE k % 2 = 1")
    oracle.create_views({"total": "SELECT sum(k) FROM odd"})
    oracle.run("INSERT INTO t VALUES (1), (2), (3)")
    cluster.kill()
    cluster.start()
    assert patiently(cluster.sql, "SELECT k FROM odd ORDER BY k") == [(1,), (3,)]
    cluster.sql("INSERT INTO t VALUES (5)")
    cluster.await_ready("total")
    assert cluster.value("SELECT * FROM total") == 9


@pytest.mark.parametrize("noun", ["VIEW", "MATERIALIZED VIEW"])
def test_a_view_is_refused_if_its_columns_are_renamed_on_its_way(cluster, noun):
    cluster.sql("CREATE TABLE t (a int, b int)")
    with cluster.connect() as block:
        block.execute(f"BEGIN; CREATE {noun} v AS SELECT a FROM t")
        cluster.sql("ALTER TABLE t RENAME a TO c", "ALTER TABLE t RENAME b TO a")
        with refused("40001", "renamed"):
            block.execute("COMMIT")


def test_a_new_table_does_not_hide_the_catalog_from_a_view(cluster):
    cluster.sql("CREATE VIEW v AS SELECT amname FROM pg_am")
    before = cluster.sql("SELECT * FROM v")
    cluster.sql("CREATE TABLE pg_am (amname text)", "INSERT INTO public.pg_am VALUES ('mine')")
    assert cluster.sql("SELECT * FROM v") == before
    assert cluster.value("SELECT * FROM public.pg_am") == "mine"


def test_show_create_gives_statements_that_make_the_same_again(cluster):
    names = {"TABLE": '"Order"', "VIEW": "cheap", "MATERIALIZED VIEW": "counted"}
    cluster.sql(
        'CREATE TABLE old ("select" int, price numeric(6,2) DEFAULT 1.5 NOT NULL, PRIMARY KEY ("select"))',
        "CREATE VIEW cheap (k) AS SELECT old.select FROM old WHERE price < 2",
        "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM cheap",
        'ALTER TABLE old RENAME TO "Order"',
    )
    with refused("2BP01", "depend on it: cheap"):
        cluster.sql('ALTER TABLE "Order" RENAME price TO cost')
    show = lambda: [cluster.value(f"SHOW CREATE {noun} {name}") for noun, name in names.items()]  # noqa: E731
    before = show()
    cluster.sql('DROP TABLE "Order" CASCADE', *before, 'INSERT INTO "Order" VALUES (1)')
    assert show() == before
    assert cluster.value("SELECT count FROM counted") == 1


@pytest.fixture
def replaced(cluster):
    """A view `v` that counts 1,000 rows."""
    cluster.sql(
        "CREATE TABLE t (k int PRIMARY KEY)",
        "INSERT INTO t SELECT generate_series(1, 1000)",
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t",
    )
    return "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT sum(k) AS n FROM t"


def successor(cluster):
    names = lambda: cluster.sql("SELECT name FROM seamline.views WHERE name LIKE 'v\\_\\_%'")  # noqa: E731
    until(names, "the new view is listed")
    return names()[0][0]


def test_a_replaced_view_is_read_without_a_gap_though_the_cluster_crashes_meanwhile(cluster, replaced):
    cluster.sql("SET background_ddl = on", "SET backfill_rate_limit = 0", replaced)
    with refused("55006", "being replaced"):
        cluster.sql("CREATE VIEW w AS SELECT * FROM v")
    cluster.kill()
    cluster.start()
    seen = [patiently(cluster.value, "SELECT n FROM v")]
    cluster.set_rate(1000, successor(cluster))
    until(lambda: seen.append(cluster.value("SELECT n FROM v", len(seen))) or seen[-5:] == [500_500] * 5, "the swap")
    assert seen[0] == 1000 and seen == sorted(seen) and set(seen) == {1000, 500_500}
    assert cluster.sql("SELECT name, state FROM seamline.views") == [("v", "ready")]


def test_a_replacement_that_is_cancelled_or_refused_keeps_the_old_view(cluster, replaced):
    with cluster.connect() as connection:
        connection.execute("SET backfill_rate_limit = 0")
        replacing = in_background(connection.execute, replaced)
        successor(cluster)
        connection.cancel()
        with refused("57014"):
            replacing.result()
    cluster.sql("CREATE VIEW plain AS SELECT * FROM v", "CREATE MATERIALIZED VIEW kept AS SELECT * FROM v")
    with refused("2BP01", "plain, kept"):
        cluster.sql(replaced.replace(" AS n ", " AS total "))
    with refused("42809"):
        cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW t AS SELECT 1")
    assert cluster.value("SELECT n FROM v") == 1000
    cluster.sql("DROP VIEW plain", "DROP MATERIALIZED VIEW kept", replaced)
    assert cluster.value("SELECT n FROM v") == 500_500
    cluster.sql("SET background_ddl = on", "SET backfill_rate_limit = 0", replaced, "DROP MATERIALIZED VIEW v")
    assert cluster.sql("SELECT name FROM seamline.views") == []


def test_a_cancelled_replacement_that_has_displaced_another_doesnt_say_that_nothing_happened(cluster, replaced):
    cluster.sql("SET background_ddl = on", "SET backfill_rate_limit = 0", replaced)
    first = successor(cluster)
    with cluster.connect() as connection:
        connection.execute("SET backfill_rate_limit = 0")
        replacing = in_background(connection.execute, replaced)
        until(lambda: successor(cluster) != first, "the second has displaced the first")
        connection.cancel()
        with refused("40003", "unfinished replacement has been dropped"):
            replacing.result()
    assert cluster.value("SELECT n FROM v") == 1000


def test_a_replacement_that_was_read_and_replaced_again_doesnt_say_that_nothing_happened(cluster, replaced):
    """Its worker is paused, and so sees none of the commits that have it."""
    replacing = in_background(cluster.sql, "SET backfill_rate_limit = 0", replaced)
    lift = f"ALTER MATERIALIZED VIEW {successor(cluster)} SET backfill_rate_limit = DEFAULT"
    with cluster.paused(cluster.workers[0]):
        patiently(lambda: cluster.sql(lift.replace("VIEW", "VIEW IF EXISTS"), worker=1))
        until(lambda: patiently(cluster.value, "SELECT n FROM v", 1) == 500_500, "the swap")
        patiently(lambda: cluster.sql(replaced.replace("sum", "max"), worker=1))
    error = replacing.exception()
    assert error is None or error.sqlstate == "40003", error


def test_views_of_the_elements_of_arrays_and_documents_follow_their_rows(oracle):
    oracle.run(
        "CREATE TABLE docs (k int PRIMARY KEY, tags text[], d jsonb)",
        """INSERT INTO docs SELECT k, string_to_array(k % 7 || ',' || k % 3, ','),
            jsonb_build_object('lines', jsonb_build_array(jsonb_build_object('n', k), '{"n": 1.50}'::jsonb))
            FROM generate_series(1, 3000) k""",
    )
    oracle.create_views({
        "tagged": "SELECT tag, count(*) FROM docs, unnest(tags) tag GROUP BY tag",
        "lines": "SELECT k, place, (line ->> 'n')::numeric AS n FROM docs, "
        "jsonb_array_elements(d -> 'lines') WITH ORDINALITY AS l (line, place)",
        "wide": "SELECT max(length(d::text || tag)) FROM docs, unnest(tags) tag",
    })  # fmt: skip
    oracle.check_at_rest()
    for change in [
        "UPDATE docs SET tags = tags || 'new'::text, d = d #- '{lines,0}' WHERE k % 5 = 0",
        "DELETE FROM docs WHERE k % 4 = 0",
        "INSERT INTO docs VALUES (0, string_to_array(repeat('t', 3000), NULL), to_jsonb(repeat('x', 50000)))",
        """UPDATE docs SET d = '{"lines": 7}' WHERE k = 1""",
        "DELETE FROM docs WHERE k < 2",
    ]:
        oracle.run(change)
        for view in oracle.views:
            oracle.check(view)
