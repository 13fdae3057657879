"""Joins on a band or on the latest earlier row form no needless pairs, however spelt, in views and in reads."""

import pytest

from harness import known_issue, shows_bug
from harness.marks import long_drill

LOADS = 120_000
IS_REFUSED = known_issue("it is planned as a join of all pairs, and refused")
NEVER_ENDS = known_issue("it forms all pairs within the band")


@pytest.fixture
def cluster(launch):
    """A load every ten seconds from 5 January on, when no clock changes. Its other columns count up with it."""
    cluster = launch(workers=2, threads=1, memory="1GiB", cache="512MiB")
    cluster.sql(
        "CREATE TABLE loads (id int PRIMARY KEY, at timestamptz, stamp float8, price numeric(10, 2), kg int)",
        f"""INSERT INTO loads SELECT n, timestamptz '2026-01-05 00:00+00' + n * interval '10 s', n * 10, n, n
            FROM generate_series(1, {LOADS}) n""",
    )
    return cluster


def as_view(cluster, query, *settings):
    [(value,)] = cluster.sql(*settings, f"CREATE MATERIALIZED VIEW v AS {query}", "SELECT * FROM v")
    return value


@pytest.mark.parametrize(
    "condition",
    [
        "a.at < b.at + interval '15 s' AND b.at < a.at + interval '15 s'",
        "extract(epoch FROM a.at - b.at) BETWEEN -15 AND 15",
        pytest.param(
            "tstzrange(a.at, a.at + interval '15 s') && tstzrange(b.at, b.at + interval '15 s')", marks=IS_REFUSED
        ),
        pytest.param("abs(extract(epoch FROM a.at - b.at)) <= 15", marks=IS_REFUSED),
    ],
)
def test_a_join_of_neighbours_is_not_refused(cluster, condition):
    """Each load meets itself, the one before and the one after."""
    with shows_bug("53000"):
        assert as_view(cluster, f"SELECT count(*) FROM loads a JOIN loads b ON {condition}") == 3 * LOADS - 2


@pytest.mark.parametrize("column", ["price", pytest.param("stamp", marks=IS_REFUSED)])
def test_an_as_of_join_by_any_number_is_not_refused(cluster, column):
    with shows_bug("53000"):
        assert (
            as_view(cluster, f"SELECT count(*) FROM loads a ASOF JOIN loads b ON b.{column} < a.{column}") == LOADS - 1
        )


@long_drill
@pytest.mark.parametrize(
    "zone, column, width, most",
    [
        ("UTC", "at", "interval '7 days'", 60_481),
        ("Europe/Oslo", "at", "interval '168 hours'", 60_481),
        pytest.param("Europe/Oslo", "at", "interval '7 days'", 60_481, marks=NEVER_ENDS),
        ("UTC", "kg", "60000", 60_001),
        pytest.param("UTC", "price", "60000", 60_001, marks=NEVER_ENDS),
    ],
)
def test_a_count_over_a_wide_band_is_built(cluster, zone, column, width, most):
    count = f"SELECT count(*) FROM loads b WHERE b.{column} BETWEEN a.{column} - {width} AND a.{column}"
    settings = f"SET timezone = '{zone}'", "SET statement_timeout = '20s'"
    with shows_bug("57014"):
        assert as_view(cluster, f"SELECT max(({count})) FROM loads a", *settings) == most


@long_drill
@pytest.mark.parametrize("loads", [100, pytest.param(LOADS, marks=known_issue("a read forms all pairs"))])
def test_an_as_of_join_can_be_read_and_verified(cluster, loads):
    """There is a tariff for every 24 loads. A read of all pairs runs out of time, or of room on the disk."""
    cluster.sql(
        "CREATE TABLE tariffs (since timestamptz PRIMARY KEY, cents int)",
        "INSERT INTO tariffs SELECT at, 2 FROM loads WHERE id % 24 = 1",
    )
    query = f"SELECT sum(cents) FROM (SELECT * FROM loads WHERE id <= {loads}) l ASOF JOIN tariffs ON since <= at"
    assert as_view(cluster, query) == 2 * loads
    with shows_bug("57014"), shows_bug("53200"):
        assert cluster.sql("SET statement_timeout = '20s'", query) == [(2 * loads,)]
        assert cluster.sql("SET statement_timeout = '20s'", "VERIFY MATERIALIZED VIEW v") == []
