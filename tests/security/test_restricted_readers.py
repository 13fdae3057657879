"""Nothing that a restricted reader writes decides whether a hidden row makes its statement fail."""

import pytest

from harness import outcome, refused, team

#: Ana is to see the first load alone.
TABLES = """CREATE TABLE loads (id int PRIMARY KEY, tenant text, pay int, raw text);
    INSERT INTO loads VALUES (1, 'a', 100, '1'), (2, 'b', 73512, 'rate-for-acme'), (3, 'b', 5, '3');
    CREATE TABLE members (name text, tenant text); INSERT INTO members VALUES ('ana', 'a'), ('bob', 'b');
    CREATE VIEW numbers AS SELECT id, tenant, pay, raw, raw::int AS x FROM loads"""
IS_ANAS = "tenant IN (SELECT tenant FROM members WHERE name = 'ana')"
VIEWS = {
    "in": f"SELECT * FROM loads WHERE {IS_ANAS}",
    "join": "SELECT loads.* FROM loads JOIN members USING (tenant) WHERE name = 'ana'",
    "where": "SELECT * FROM loads WHERE upper(tenant) = 'A'",
}
LONG = "repeat('x', CASE WHEN {0} THEN 60000000 ELSE 1 END)"
#: Each is true, and takes more than a limit allows on a row that meets its condition.
COSTLY = {
    "repeat": f"length({LONG} || {LONG} || {LONG}) > 0",
    "tried": f"try_cast({LONG} || {LONG} || {LONG} AS int) IS NULL",
    "series": "cardinality(string_to_array(lpad('', CASE WHEN {0} THEN 60000000 ELSE 1 END, ','), ',')) > 0",
}


@pytest.fixture
def cluster(launch, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", team.PASSWORD)
    return team.set_up(launch(workers=1), team.TABLES, TABLES)


def share(cluster, query):
    cluster.sql(f"DROP VIEW IF EXISTS v CASCADE; CREATE VIEW v AS {query}; GRANT SELECT ON v TO ana")
    return team.log_in(cluster, "ana")


def answer(session, query):
    read = outcome(session, query)
    return read.sqlstate or read.rows


@pytest.mark.parametrize("view", VIEWS)
def test_a_hidden_row_exhausts_no_limit(cluster, view):
    ana = share(cluster, VIEWS[view])
    ana.execute("CREATE VIEW ana.own AS SELECT * FROM v")
    for test in (test.format("id = 2 AND pay > 73511") for test in COSTLY.values()):
        for read in f"SELECT id FROM v WHERE {test}", f"SELECT sum(({test})::int) FROM ana.own GROUP BY tenant":
            assert answer(ana, read) == [(b"1",)], read
            ana.execute(f"CREATE MATERIALIZED VIEW ana.m AS {read}")
            assert answer(ana, "SELECT * FROM ana.m") == [(b"1",)], read
            ana.execute("DROP MATERIALIZED VIEW ana.m")


@pytest.mark.parametrize("view", VIEWS)
def test_many_hidden_rows_exhaust_no_limit(cluster, view):
    """Each row that takes a long constant gets a copy. Such a table is also sampled, and summed before its joins."""
    cluster.sql("INSERT INTO loads SELECT n, 'b', 73512, '1' FROM generate_series(4, 20000) n")
    ana = share(cluster, VIEWS[view])
    for value in "length(CASE WHEN pay > 73511 THEN repeat('x', 2000000) ELSE 'x' END)", f"({COSTLY['tried']})::int":
        value = value.format("pay > 73511")
        for read in f"SELECT id FROM v WHERE {value} > 0", f"SELECT sum({value}) FROM v GROUP BY tenant":
            assert answer(ana, read) == [(b"1",)], read
            ana.execute(f"CREATE MATERIALIZED VIEW ana.m AS {read}")
            assert answer(ana, "SELECT * FROM ana.m") == [(b"1",)], read
            ana.execute("DROP MATERIALIZED VIEW ana.m")


def test_no_sample_of_hidden_rows_exhausts_the_time(cluster):
    """A power with so many digits takes milliseconds, and a sample has thousands of rows."""
    cluster.sql("INSERT INTO loads SELECT n, 'b', 73512, '1' FROM generate_series(4, 20000) n")
    ana = share(cluster, VIEWS["in"])
    ana.execute("SET statement_timeout = '20s'")
    powers = " + ".join(f"{n}::numeric ^ CASE WHEN pay > 73511 THEN 100000 ELSE 1 END" for n in range(2, 12))
    assert answer(ana, f"SELECT id FROM v WHERE sign({powers}) > 0") == [(b"1",)]


def test_a_row_that_is_shown_still_exhausts_the_limit(cluster):
    with refused("53200"):
        share(cluster, VIEWS["in"]).execute(f"SELECT id FROM v WHERE {COSTLY['repeat'].format('id = 1')}")


#: Tests that the second load passes, and others that it doesn't.
NARROWED = ["true", "id = 2", "id = 3", "pay > 73511", "pay > 73512", "id IN (SELECT 3)", "abs(pay) > 73512"]


@pytest.mark.parametrize(
    "view",
    [
        f"SELECT * FROM numbers WHERE {IS_ANAS}",
        "SELECT n.* FROM numbers n JOIN members USING (tenant) WHERE name = 'ana'",
        "SELECT n.* FROM members LEFT JOIN numbers n USING (tenant) WHERE name = 'ana'",
        "SELECT id, pay, x + 0 AS x FROM (SELECT * FROM numbers OFFSET 0) n WHERE upper(tenant) = 'A'",
        "SELECT * FROM numbers WHERE tenant = (SELECT tenant FROM members WHERE name = 'ana')",
    ],
)
def test_a_views_column_fails_on_no_hidden_row(cluster, view):
    ana = share(cluster, view)
    assert [answer(ana, f"SELECT x FROM v WHERE {test}") for test in NARROWED] == [[(b"1",)]] + [[]] * 6
    assert "look up 1 key in loads" in str(ana.execute("EXPLAIN SELECT x FROM v WHERE id = 1").fetchall())
    ana.execute("CREATE MATERIALIZED VIEW ana.m AS SELECT x FROM v")
    assert answer(ana, "SELECT * FROM ana.m") == [(b"1",)]
    assert ana.execute("VERIFY MATERIALIZED VIEW ana.m").fetchall() == []

    cluster.sql("UPDATE loads SET raw = 'mine' WHERE id = 1")
    assert answer(ana, "SELECT x FROM v") == answer(ana, "SELECT * FROM ana.m") == "22P02"
    assert answer(ana, "SELECT x FROM v WHERE id::text ~ '^[2-9]'") == []


@pytest.mark.parametrize(
    "view",
    [
        f"SELECT id, pay FROM loads WHERE raw::int > 0 AND {IS_ANAS}",
        "SELECT id, pay FROM loads WHERE raw::int = 1",
        "SELECT id, pay FROM loads, generate_series(1, raw::int)",
        "SELECT id, pay FROM numbers JOIN members ON x = length(members.tenant) WHERE name = 'ana'",
        f"SELECT * FROM (SELECT id, tenant, pay, sum(raw::int) FROM loads GROUP BY 1, 2, 3) g WHERE {IS_ANAS}",
        "SELECT id, pay FROM loads WHERE tenant = (SELECT tenant FROM members)",
    ],
)
def test_no_test_tells_which_hidden_row_a_view_fails_on(cluster, view):
    ana = share(cluster, view)
    answers = [answer(ana, f"SELECT * FROM v WHERE {test}") for test in NARROWED]
    for number, test in enumerate(NARROWED[1:3]):
        ana.execute(f"CREATE MATERIALIZED VIEW ana.m{number} AS SELECT * FROM v WHERE {test}")
        answers.append(answer(ana, f"SELECT * FROM ana.m{number}"))
    answers += [outcome(ana, "SELECT * FROM v WHERE id = %s", [id], prepare=True).sqlstate for id in (3, 3, 3, 2)]
    assert answers in [[sqlstate] * len(answers) for sqlstate in ("22P02", "21000")]
