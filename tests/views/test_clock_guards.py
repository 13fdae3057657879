"""`CASE` and `OR` guard an expression of `now()` in a view as they do in a read, on any day."""

import contextlib
import datetime
import time

import pytest

from harness import outcome, patiently, until
from harness.clocks import wrong_clock
from harness.releases import previous_release

DAY = "extract(day FROM now())::int"
A_YEAR_AGO = f"make_date(extract(year FROM now())::int - 1, extract(month FROM now())::int, {DAY})"
#: The guarded part of each fails on this day, a Sunday.
LEAP_DAY = datetime.datetime(2032, 2, 29, 12, tzinfo=datetime.UTC)
TESTS = [
    "CASE WHEN extract(dow FROM now()) > 0 THEN id > 100 / extract(dow FROM now()) ELSE true END",
    f"CASE WHEN to_char(now(), 'MMDD') = '0229' THEN true ELSE d > {A_YEAR_AGO} END",
    f"{DAY} = 29 OR id < 1000 / (29 - {DAY})",
]


@pytest.mark.parametrize("release", [contextlib.nullcontext, previous_release], ids=["new", "upgraded"])
def test_a_guarded_expression_of_the_clock_fails_no_view(launch, tmp_path, release):
    with release():
        cluster = launch(workers=1, environment=wrong_clock(tmp_path, int(LEAP_DAY.timestamp() - time.time())))
    cluster.sql("CREATE TABLE t (id int, d date)", "INSERT INTO t VALUES (1, '2032-01-01'), (200, '2020-01-01')")
    for number, test in enumerate(TESTS):
        cluster.sql(f"CREATE MATERIALIZED VIEW v{number} AS SELECT id FROM t WHERE {test}")
    cluster.kill()
    cluster.start()
    patiently(cluster.sql, "FLUSH")
    until(lambda: not patiently(cluster.sql, "SELECT 1 FROM seamline.views WHERE state <> 'ready'"), "all are ready")
    with cluster.connect() as connection:
        for number, test in enumerate(TESTS):
            answer = outcome(connection, f"SELECT * FROM v{number}")
            assert answer.sqlstate is None and len(answer.rows) == 2, test


BOUNDS = [
    "to_char(now(), 'YYYY-MM-01')::date",
    "to_timestamp(to_char(now(), 'YYYY-MM-DD HH24:MI:SS'), 'YYYY-MM-DD HH24:MI:SS')",
    "greatest(make_date(extract(year FROM now())::int, 1, 1), now() - interval '90 days')",
    "now() - ((extract(dow FROM now())::int + 6) % 7 || ' days')::interval",
]
PLACES = [
    "SELECT k FROM t WHERE d >= {0}",
    "SELECT k FROM t WHERE k = 9 OR d >= {0}",
    "SELECT k FROM t WHERE d >= {0} AND d < {0} + interval '9 years'",
    "SELECT k + 0 * extract(year FROM current_date)::int FROM t WHERE k = 9 OR d >= {0}",
    "SELECT max(CASE WHEN k > 0 AND d >= {0} THEN k END) FROM t",
    "SELECT max(k) FILTER (WHERE k = 9 OR d >= {0}) FROM t",
    "SELECT k FROM t GROUP BY k HAVING k = 9 OR max(d) >= {0}",
    "SELECT t.k FROM t JOIN t u ON t.k = u.k AND (t.k = 9 OR u.d >= {0})",
    "SELECT max(u.k) FROM t LEFT JOIN t u ON t.k = u.k AND u.d >= {0}",
    "SELECT max(u.k + 0 * t.k) FROM t FULL JOIN t u ON t.k = u.k AND u.d >= {0}",
    "SELECT k FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE u.k = t.k AND u.d >= {0})",
    "SELECT k FROM t WHERE k = 9 OR EXISTS (SELECT 1 FROM t u WHERE u.k = t.k AND u.d >= {0})",
    "SELECT k FROM t WHERE k = 9 OR k IN (SELECT k FROM t WHERE d >= {0})",
    "SELECT max(CASE WHEN k > 0 THEN (SELECT max(k) FROM t WHERE d >= {0}) END) FROM t",
]


@pytest.mark.parametrize("bound", BOUNDS, ids=["cast", "template", "fields", "interval"])
def test_a_bound_that_needs_a_guard_works_wherever_another_does(launch, bound):
    cluster = launch(workers=1)
    cluster.sql(
        "CREATE TABLE t AS SELECT k, now() + (3 - 2 * k) * interval '2 years' AS d FROM generate_series(1, 2) k"
    )
    amiss = []
    with cluster.connect() as connection:
        for number, place in enumerate(PLACES):
            made = outcome(connection, f"CREATE MATERIALIZED VIEW v{number} (k) AS {place.format(bound)}")
            if made.sqlstate or connection.execute(f"SELECT k FROM v{number}").fetchall() != [(1,)]:
                amiss.append((place, made.message))
    assert not amiss, "\n".join(map(str, amiss))
