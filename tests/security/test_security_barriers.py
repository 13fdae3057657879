"""A plain view's reader runs nothing that can fail on the rows that the view hides, as an error would tell of them."""

import pytest

from harness import outcome, patiently, refused, team, until
from harness.dumps import dump, restore
from harness.releases import release_of_format_30

#: Ana is to see the first load alone. Each of the tests below fails for the second.
TABLES = """CREATE TABLE loads (id int PRIMARY KEY, tenant text, secret text, n int, tags text[]);
    INSERT INTO loads VALUES (1, 'ana', '1', 1, '{a}'), (2, 'pricing', 'rate-for-acme', 2000000000, '{}');
    CREATE TABLE acl (u text, tenant text); INSERT INTO acl VALUES ('ana', 'ana');
    CREATE TABLE ana.own (id int PRIMARY KEY, x int); INSERT INTO ana.own VALUES (1, 1), (2, 2);
    ALTER TABLE ana.own OWNER TO ana;
    CREATE VIEW named AS SELECT *, tenant || '!' AS label FROM loads;
    CREATE VIEW joined AS SELECT l.* FROM loads l JOIN acl USING (tenant);
    CREATE FUNCTION number(s text) RETURNS int RETURN s::int"""
VIEWS = {
    "where": "SELECT id, secret, n FROM loads WHERE tenant = 'ana'",
    "where that can fail": "SELECT id, secret, n FROM loads WHERE id + 1 = 2",
    "where on a computed column": "SELECT id, secret, n FROM named WHERE label = 'ana!'",
    "clock": "SELECT id, secret, n FROM loads WHERE to_timestamp(n * 100::bigint) < now()",
    "join": "SELECT id, secret, n FROM loads JOIN acl USING (tenant)",
    "left join": "SELECT id, secret, n FROM acl LEFT JOIN loads USING (tenant)",
    "in": "SELECT id, secret, n FROM loads WHERE tenant IN (SELECT tenant FROM acl WHERE u = 'ana')",
    "exists": "SELECT id, secret, n FROM loads l WHERE EXISTS (SELECT FROM acl WHERE acl.tenant = l.tenant)",
    "scalar subquery": "SELECT id, secret, n FROM loads WHERE tenant = (SELECT min(tenant) FROM acl)",
    "having": "SELECT id, secret, n FROM loads GROUP BY id, secret, n HAVING min(tenant) = 'ana'",
    "distinct": "SELECT DISTINCT id, secret, n FROM joined",
    "distinct on": "SELECT DISTINCT ON (id > 0) id, secret, n FROM loads ORDER BY id > 0, id",
    "window": "SELECT id, secret, n FROM (SELECT *, max(tenant) OVER (PARTITION BY id, secret, n) m FROM loads) w"
    " WHERE m = 'ana'",
    "limit": "SELECT id, secret, n FROM loads ORDER BY id LIMIT 1",
    "union": "SELECT id, secret, n FROM loads JOIN acl USING (tenant) UNION SELECT 1, '1', 1",
    "except": "SELECT id, secret, n FROM loads EXCEPT SELECT id, secret, n FROM loads WHERE tenant <> 'ana'",
    "unnest": "SELECT id, secret, n FROM loads, unnest(tags)",
    "view on a view": "SELECT id, secret, n FROM joined",
}
#: Each gives the one row (1).
READS = [
    "SELECT id FROM v WHERE secret::int > 0",
    "SELECT id FROM v WHERE 1 / (n - 2000000000) = 0",
    "SELECT id FROM v WHERE n * 2 > 0 AND id > 0",
    "SELECT id FROM v WHERE number(secret) = id",
    "SELECT id FROM (SELECT id, secret FROM v UNION ALL SELECT id, '0' FROM ana.own) u WHERE secret::int > 0",
    "SELECT v.id FROM v JOIN ana.own o ON secret::int = o.x",
    "SELECT v.id FROM ana.own o JOIN v ON v.id = o.id AND secret::int > 0",
    "SELECT max(v.id) FROM ana.own o LEFT JOIN v ON v.id = o.id AND secret::int > 0",
    "SELECT id FROM ana.own o WHERE EXISTS (SELECT FROM v WHERE v.id = o.id AND secret::int > 0)",
    "SELECT id FROM ana.own WHERE x IN (SELECT secret::int FROM v WHERE n * 2 > 0)",
    "SELECT id FROM ana.own o WHERE CASE WHEN x > 0 THEN x = (SELECT max(id) FROM v WHERE secret::int > 0) END",
    "SELECT id FROM v WHERE EXISTS (SELECT FROM ana.own WHERE x >= secret::int)",
    "SELECT sum(secret::int) FROM v JOIN ana.own o USING (id) GROUP BY o.id",
    "SELECT min(id) FROM v GROUP BY secret HAVING secret::int > 0",
]


@pytest.fixture
def cluster(launch, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    return team.set_up(launch(workers=1), team.TABLES, TABLES)


def share(cluster, query):
    cluster.sql(f"DROP VIEW IF EXISTS v CASCADE; CREATE VIEW v AS {query}; GRANT SELECT ON v TO ana")
    return team.log_in(cluster, "ana")


def answer(session, query):
    read = outcome(session, query)
    return read.message if read.sqlstate else read.rows


def test_no_read_fails_on_a_hidden_row(cluster):
    wrong = {}
    for name, view in VIEWS.items():
        ana = share(cluster, view)
        wrong |= {(name, read): it for read in READS if (it := answer(ana, read)) != [(b"1",)]}
    assert wrong == {}


@pytest.mark.parametrize("view", VIEWS)
def test_no_materialized_view_fails_on_a_hidden_row(cluster, view):
    ana = share(cluster, VIEWS[view])
    ana.execute("CREATE MATERIALIZED VIEW ana.m AS " + " UNION ALL ".join(f"({read})" for read in READS))
    assert answer(ana, "SELECT * FROM ana.m") == [(b"1",)] * len(READS)
    cluster.sql("UPDATE loads SET secret = 'rate-for-zenith' WHERE id = 2")
    assert answer(ana, "SELECT * FROM ana.m") == [(b"1",)] * len(READS)
    assert ana.execute("VERIFY MATERIALIZED VIEW ana.m").fetchall() == []


def test_no_other_statement_fails_on_a_hidden_row(cluster):
    ana, read = share(cluster, VIEWS["in"].replace("'ana'", "current_user")), READS[0]
    assert ana.execute("UPDATE ana.own o SET x = 7 FROM v WHERE v.id = o.id AND secret::int > 0").rowcount == 1
    assert ana.execute("DELETE FROM ana.own o USING v WHERE v.id = o.id AND secret::int > 0").rowcount == 1
    assert ana.execute(f"INSERT INTO ana.own (id) {read}").rowcount == 1
    assert ana.execute(f"CREATE TABLE ana.kept AS {read}").rowcount == 1
    with ana.cursor().copy(f"COPY ({read}) TO STDOUT") as rows:
        assert list(rows.rows()) == [("1",)]
    ana.execute(f"DECLARE c CURSOR WITH HOLD FOR {read}")
    assert ana.execute("FETCH ALL c").fetchall() == [(1,)]
    for _ in range(8):
        assert ana.execute(f"{read} AND id = %s", [2], prepare=True).fetchall() == []


def test_a_row_that_is_shown_still_fails(cluster):
    ana = share(cluster, VIEWS["join"])
    cluster.sql("UPDATE loads SET secret = 'mine' WHERE id = 1")
    failure = outcome(ana, READS[0])
    assert failure.sqlstate == "22P02" and "mine" not in failure.message
    cluster.sql("GRANT SELECT ON loads, acl TO ana")
    with refused("22P02", "mine"):
        ana.execute(READS[0])


@pytest.mark.parametrize("view", ["where", "in", "having", "view on a view"])
def test_a_key_is_still_looked_up_through_a_view(cluster, view):
    plan = share(cluster, VIEWS[view]).execute("EXPLAIN SELECT * FROM v WHERE secret::int > 0 AND id = 1").fetchall()
    assert "look up 1 key in loads" in str(plan)


#: The second load's `secret` is no number.
NUMBERS = {
    "join": "SELECT id, tenant, secret, secret::int AS x FROM loads JOIN ana.own USING (id)",
    "where on a view": "SELECT id, tenant, secret, secret::int AS x FROM named WHERE id > 0",
    "join of a view that casts": "SELECT t.* FROM (SELECT id, tenant, secret, secret::int AS x FROM loads) t"
    " JOIN ana.own o ON o.id = t.id",
}


@pytest.mark.parametrize("view", NUMBERS)
def test_a_readers_test_still_keeps_rows_from_the_views_own_cast(cluster, view):
    cluster.sql(f"CREATE VIEW numbers AS {NUMBERS[view]}")
    for test in "secret ~ '^[0-9]+$'", "trim(secret) = '1'", "abs(id) = 1":
        read = f"SELECT sum(x) FROM numbers WHERE {test}"
        assert cluster.value(read) == 1
        cluster.sql("DROP MATERIALIZED VIEW IF EXISTS m", f"CREATE MATERIALIZED VIEW m AS {read}")
        assert cluster.value("SELECT * FROM m") == 1


@pytest.mark.parametrize("view", NUMBERS)
def test_a_cast_beneath_a_view_quotes_no_row_that_its_where_hides(cluster, view):
    cluster.sql(f"CREATE VIEW numbers AS {NUMBERS[view]}")
    ana = share(cluster, "SELECT x FROM numbers WHERE upper(tenant) = 'ANA'")
    assert answer(ana, "SELECT * FROM v") == [(b"1",)]


@pytest.mark.parametrize("restriction", ["JOIN acl USING (tenant)", "WHERE tenant IN (SELECT tenant FROM acl)"])
def test_a_cast_beneath_a_view_quotes_no_row_that_its_join_hides(cluster, restriction):
    cluster.sql("CREATE VIEW numbers AS SELECT tenant, secret::int AS x FROM loads")
    ana = share(cluster, f"SELECT x FROM numbers {restriction}")
    assert "rate-for-acme" not in str(answer(ana, "SELECT * FROM v"))


def test_no_kind_of_statement_quotes_a_row_that_a_views_own_cast_fails_on(cluster):
    cluster.sql("CREATE VIEW numbers AS SELECT id, tenant, secret::int AS x FROM loads")
    ana = share(cluster, "SELECT id, x FROM numbers JOIN acl USING (tenant) WHERE x > 0")
    for statement in [
        "INSERT INTO ana.own SELECT id + 10, x FROM v",
        "INSERT INTO ana.own SELECT id + 10, x FROM v RETURNING x",
        "UPDATE ana.own o SET x = v.x FROM v WHERE v.id = o.id",
        "DELETE FROM ana.own WHERE x IN (SELECT x FROM v)",
        "CREATE TABLE ana.kept AS SELECT * FROM v",
        "BEGIN; DECLARE c CURSOR FOR SELECT * FROM v; SELECT 1; FETCH ALL c",
    ]:
        failure = outcome(ana, statement)
        assert failure.sqlstate == "22P02" and "rate-for-acme" not in failure.message, statement
    ana.execute("ROLLBACK")
    with refused("22P02", "mine"):
        ana.execute("SELECT ('mine' || x)::int FROM ana.own")


def test_keys_are_still_looked_up_under_an_or(cluster):
    read = "SELECT * FROM v WHERE id = 1 AND secret::int > 0 OR id = 2 AND secret::int < 0"
    ana = share(cluster, VIEWS["join"])
    assert "look up 2 keys in loads" in str(ana.execute(f"EXPLAIN {read}").fetchall())
    assert answer(ana, read) == [(b"1", b"1", b"1")]


def test_a_test_of_one_table_still_spares_a_views_join_its_other_rows(cluster):
    cluster.sql(
        "CREATE TABLE trips (id int PRIMARY KEY, lane int, code text)",
        "INSERT INTO trips SELECT n, n % 2, n::text FROM generate_series(1, 200000) n",
        "CREATE VIEW pairs AS SELECT a.code, b.id FROM trips a JOIN trips b USING (lane)",
    )
    # One trip has 100,000 pairs, and all have twenty billion.
    count = "SELECT count(*) FROM pairs WHERE trim(code) = '7'"
    assert cluster.sql("SET statement_timeout = '20s'", count) == [(100_000,)]


def test_explain_counts_no_hidden_rows(cluster):
    ana = share(cluster, VIEWS["join"])
    create = "CREATE MATERIALIZED VIEW ana.m AS SELECT id FROM v WHERE secret LIKE 'rate%' AND secret::int > 0"
    bare = ana.execute(f"EXPLAIN (COSTS OFF) {create}").fetchall()
    assert ana.execute(f"EXPLAIN {create}").fetchall() == bare != cluster.sql(f"EXPLAIN {create}")
    ana.execute(create)
    bare, measure = ana.execute("EXPLAIN (COSTS OFF) MATERIALIZED VIEW ana.m").fetchall(), "EXPLAIN ANALYZE"
    assert ana.execute(f"{measure} MATERIALIZED VIEW ana.m").fetchall() == bare
    assert cluster.sql(f"{measure} MATERIALIZED VIEW ana.m") != bare


def test_the_option_is_kept_and_changes_nothing(cluster, launch):
    def options(cluster):
        return cluster.value("SELECT reloptions FROM pg_class WHERE relname = 'v'")

    cluster.sql(f"CREATE VIEW v WITH (security_barrier, timezone = 'Asia/Tokyo') AS {VIEWS['join']}")
    cluster.sql("CREATE VIEW above AS SELECT * FROM v")
    assert options(cluster) == ["security_barrier=true"]
    assert "security_barrier = true" in str(cluster.sql("SHOW CREATE VIEW v"))
    restore(copy := team.set_up(launch(workers=1)), dump(cluster))
    assert options(copy) == ["security_barrier=true"]
    for change, kept in (
        ("SET (security_barrier = off)", ["security_barrier=false"]),
        ("RESET (security_barrier)", None),
    ):
        cluster.sql(f"ALTER VIEW v {change}", f"ALTER VIEW IF EXISTS missing {change}")
        assert options(cluster) == kept
        assert cluster.sql(READS[0]) == [(1,)]
    with refused("42501"):
        team.log_in(cluster, "ana").execute("ALTER VIEW v SET (security_barrier)")
    for sqlstate, statement in [
        ("22023", "CREATE VIEW w WITH (security_barrier = maybe) AS SELECT 1"),
        ("0A000", "CREATE VIEW w WITH (security_invoker = true) AS SELECT 1"),
        ("0A000", "CREATE MATERIALIZED VIEW w WITH (security_barrier) AS SELECT 1"),
        ("0A000", "ALTER VIEW v SET (timezone = 'UTC')"),
    ]:
        with refused(sqlstate):
            cluster.sql(statement)


def test_an_upgrade_plans_again_what_could_fail_on_hidden_rows(launch, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    with release_of_format_30():
        cluster = team.set_up(launch(workers=1), team.TABLES, TABLES)
    cluster.sql("DELETE FROM loads WHERE id = 2")
    names = ["where on a computed column", "join", "in", "having", "unnest"]
    for n, name in enumerate(names):
        cluster.sql(f"CREATE VIEW v{n} AS {VIEWS[name]}; GRANT SELECT ON v{n} TO ana")
        team.log_in(cluster, "ana").execute(
            f"CREATE MATERIALIZED VIEW ana.m{n} AS {READS[0].replace(' v ', f' v{n} ')}"
        )
    cluster.sql("CREATE MATERIALIZED VIEW kept AS SELECT sum(n * 2::bigint) FROM joined WHERE id > 0")
    cluster.sql("INSERT INTO loads VALUES (2, 'pricing', 'rate-for-acme', 2, '{}')")
    # If the upgrade built this one again, it would never be ready.
    cluster.sql("ALTER MATERIALIZED VIEW kept SET backfill_rate_limit = 0")
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    unfinished = "SELECT count(*) FROM seamline.views WHERE state <> 'ready'"
    until(lambda: patiently(cluster.value, unfinished) == 0, "all views are built")
    ana = team.log_in(cluster, "ana")
    assert [answer(ana, f"SELECT * FROM ana.m{n}") for n in range(len(names))] == [[(b"1",)]] * len(names)


def test_a_view_whose_test_guards_a_plain_views_cast_is_readable_after_the_upgrade(launch, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    with release_of_format_30():
        cluster = team.set_up(launch(workers=1), team.TABLES, TABLES, f"CREATE VIEW numbers AS {NUMBERS['join']}")
    cluster.sql("CREATE MATERIALIZED VIEW m AS SELECT sum(x) FROM numbers WHERE secret ~ '^[0-9]+$'")
    assert cluster.value("SELECT * FROM m") == 1
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    cluster.await_ready("m")
    assert cluster.value("SELECT * FROM m") == 1
