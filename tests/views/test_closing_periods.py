"""docs/reference/closing-periods.md, with its own statements: totals outlive their rows, and count each day once."""

import contextlib
import itertools
import re
import signal
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psycopg
import pytest

from harness import in_background, patiently, until

GUIDE = (Path(__file__).parents[2] / "docs/reference/closing-periods.md").read_text()
SET_UP, CLOSE, DELETE, RETAIN = re.findall(r"(?s)```sql\n(.*?)```", GUIDE)
TOTALS = "SELECT * FROM all_time ORDER BY 1"


@pytest.mark.parametrize("is_fed", [False, True])
def test_totals_stay_the_same_while_days_are_closed_and_their_rows_removed(mock, cluster, is_fed):
    today = datetime.now(UTC).date()
    sales = [
        {"id": n, "product": [None, "a", "b"][n % 3], "amount": n, "day": str(today - timedelta(n % 61))}
        for n in range(3000)
    ]
    if is_fed:
        mock.send("sales", sales)
        cluster.sql(SET_UP.replace("day date);", f"day date) {mock.source('sales')};"))
    else:
        cluster.sql(
            SET_UP,
            "INSERT INTO sales VALUES " + ", ".join(str(tuple(it.values())) for it in sales).replace("None", "NULL"),
        )
    expected = [(product, 1000, sum(range(n, 3000, 3))) for n, product in enumerate(["", "a", "b"])]

    def close(age, worker):
        with contextlib.suppress(psycopg.OperationalError):
            cluster.sql(CLOSE.replace("- 7", f"- {age}"), worker=worker)

    for age in range(55, 10, -5):
        closing = [in_background(close, age - worker, worker) for worker in range(3)]
        if age % 20 == 0:
            cluster.stop(node := cluster.workers[age // 20], signal.SIGKILL)
            cluster.revive(node)
        while not all(it.done() for it in closing):
            assert patiently(cluster.sql, TOTALS) == expected
        assert [it.result() for it in closing] and patiently(cluster.sql, TOTALS) == expected

    patiently(cluster.sql, CLOSE, CLOSE, RETAIN if is_fed else DELETE)
    until(lambda: cluster.value("SELECT min(day) > current_date - 33 FROM sales"), "the old rows are gone")
    assert cluster.sql(CLOSE, TOTALS) == expected
    assert cluster.sql("VERIFY MATERIALIZED VIEW open_days") == cluster.sql("VERIFY MATERIALIZED VIEW all_time") == []


def totals_seen(cluster, at_once):
    """The all-time counts that a client reads after each of its late sales, while days are closed."""
    cluster.sql(SET_UP)
    seen, ids = [], itertools.count()
    with cluster.connect() as seller, cluster.connect() as scheduler:

        def sell(age, count):
            for _ in range(count):
                seller.execute(f"INSERT INTO sales VALUES ({next(ids)}, 'tea', 1, current_date - {age})")
                seen.append(seller.execute("SELECT sales FROM all_time").fetchone()[0])

        for age in range(30, 10, -1):
            sell(age, 1)
            selling = in_background(sell, age, 6)
            time.sleep(age / 1000)
            if not at_once:
                selling.result()
            scheduler.execute(CLOSE)
            scheduler.execute(DELETE)
            selling.result()
    return seen


def test_closing_a_day_keeps_the_late_rows_that_were_counted_while_it_was_open(cluster):
    seen = totals_seen(cluster, at_once=True)
    assert not [(before, after) for before, after in itertools.pairwise(seen) if after < before]


def test_control_closing_a_day_after_its_late_rows_keeps_them(cluster):
    assert totals_seen(cluster, at_once=False) == list(range(1, 141))


def test_a_sale_without_a_day_is_counted(cluster):
    cluster.sql(SET_UP, "INSERT INTO sales VALUES (1, 'tea', 2, NULL), (2, 'tea', 3, '2020-01-01')", CLOSE, DELETE)
    assert cluster.sql(TOTALS) == [("tea", 2, 5)]
