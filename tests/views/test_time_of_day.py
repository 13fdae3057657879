"""Views that compare the time since a time of day with an interval, which may reach past midnight."""

import datetime

import pytest

from harness import outcome, patiently, until
from harness.releases import previous_release

SHIFTS = [
    "CREATE TABLE shifts (id int PRIMARY KEY, starts time)",
    "INSERT INTO shifts VALUES (1, '01:00'), (2, '02:00'), (3, '09:00'), (4, '18:00'), (5, '24:00'), (6, NULL)",
]
#: None changes its answer within two hours of the times below.
TESTS = [
    "localtime - starts BETWEEN interval '0' AND interval '8 hours'",
    "starts - localtime < interval '22 hours'",
    "interval '-1 day' < localtime - starts",
    "extract(epoch FROM localtime - starts) / 3600 < 10",
]


def in_a_zone_where_the_hour_is(hour):
    ahead = (hour - datetime.datetime.now(datetime.UTC).hour + 11) % 24 - 11
    return f"SET TIME ZONE 'Etc/GMT{-ahead:+d}'"


def ids(rows):
    return sorted(int(row[0]) for row in rows)


@pytest.mark.parametrize("hour", [4, 14])
def test_a_view_compares_the_time_since_a_time_of_day_at_any_hour(oracle, hour):
    oracle.run(*SHIFTS)
    oracle.postgres.execute(zone := in_a_zone_where_the_hour_is(hour))
    for number, query in enumerate(f"SELECT id FROM shifts WHERE {test}" for test in TESTS):
        ours = oracle.cluster.sql(zone, f"CREATE MATERIALIZED VIEW v{number} AS {query}", f"SELECT * FROM v{number}")
        assert ids(ours) == ids(oracle.postgres.execute(query)), query
        assert not oracle.cluster.sql(f"VERIFY MATERIALIZED VIEW v{number}")


def test_an_upgrade_plans_such_a_view_again_and_keeps_the_others(launch):
    zone = in_a_zone_where_the_hour_is(4)
    with previous_release():
        cluster = launch(workers=2)
    cluster.sql(
        zone,
        *SHIFTS,
        f"CREATE VIEW plain AS SELECT * FROM shifts WHERE {TESTS[0]}",
        "CREATE MATERIALIZED VIEW running AS SELECT id, sum(id * 1.5) FROM plain JOIN shifts USING (id) GROUP BY id",
        "CREATE MATERIALIZED VIEW above AS SELECT 10 * id FROM running",
        "CREATE INDEX ON running (sum)",
        "CREATE MATERIALIZED VIEW other AS SELECT id, starts + interval '1 hour' FROM shifts",
        "ALTER MATERIALIZED VIEW other SET backfill_rate_limit = 0",
        "ALTER TABLE shifts ADD COLUMN note text",
        "ALTER TABLE shifts RENAME TO renamed",
    )
    cluster.kill()
    cluster.start()

    def first_answer(view):
        with patiently(cluster.connect) as connection:
            query, passing = f"SELECT * FROM {view}", ("55000", "57P03")
            answer = until(lambda: (it := outcome(connection, query)).sqlstate not in passing and it, "it is readable")
        assert answer.sqlstate is None, answer.message
        return ids(answer.rows)

    assert (first_answer("running"), first_answer("above")) == ([1, 2], [10, 20])
    assert len(first_answer("other")) == 6
    patiently(cluster.sql, "DELETE FROM renamed WHERE id IN (1, 4)", "INSERT INTO renamed VALUES (7, '03:00')")
    assert (first_answer("running"), first_answer("above")) == ([2, 7], [20, 70])
    assert not cluster.sql("VERIFY MATERIALIZED VIEW running")


@pytest.mark.parametrize("type", ["date", "timestamp", "timestamptz"])
def test_the_age_of_a_date_goes_by_a_midnight_that_its_zone_has(cluster, type):
    """The clocks of Santiago skipped the midnight of that day."""
    query = f"SELECT age(d)::text = age(current_date::{type.replace('date', 'timestamptz')}, d)::text FROM t"
    made = f"CREATE TABLE t AS SELECT {type} '2022-09-11' AS d", f"CREATE MATERIALIZED VIEW v (same) AS {query}"
    both = f"{query} UNION ALL SELECT * FROM v"
    assert cluster.sql("SET TimeZone = 'America/Santiago'", *made, both) == [(True,), (True,)]
