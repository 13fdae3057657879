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
