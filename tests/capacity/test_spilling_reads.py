"""A read whose sort or groups outgrow the memory spills to the disk."""

import pytest

from harness import known_issue, shows_bug
from harness.marks import long_drill

ROWS = 200_000
IS_REFUSED = known_issue("it gets 53200")


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(f"SELECT id FROM notes ORDER BY body OFFSET {ROWS - 1}", id="sort"),
        pytest.param("SELECT count(*) FROM (SELECT DISTINCT body FROM notes) bodies", id="groups"),
        pytest.param(f"SELECT id FROM notes ORDER BY body LIMIT 1 OFFSET {ROWS - 1}", id="limit", marks=IS_REFUSED),
        pytest.param("SELECT count(DISTINCT body) FROM notes", id="distinct_count", marks=IS_REFUSED),
    ],
)
def test_a_large_read_spills(launch, query):
    """Each note has 400 bytes, and they sort as their ids do."""
    cluster, body = launch(workers=1, threads=1, memory="256MiB"), "lpad(n::text, 7, '0') || repeat(md5(n::text), 12)"
    cluster.sql(f"CREATE VIEW notes AS SELECT n AS id, {body} AS body FROM generate_series(1, {ROWS}) n")
    with shows_bug("53200"):
        assert cluster.value(query) == ROWS


@long_drill
@IS_REFUSED
def test_a_sort_of_many_groups_spills(launch):
    """The groups alone spill, and so does the sort alone."""
    cluster, body = launch(workers=1, threads=1, memory="256MiB"), "lpad(n::text, 7, '0') || repeat(md5(n::text), 3)"
    cluster.sql(f"CREATE TABLE notes AS SELECT {body} AS body FROM generate_series(1, 1000000) n")
    last = "SELECT left(body, 7), count(*) FROM notes GROUP BY body ORDER BY count(*), body OFFSET 999999"
    with shows_bug("53200"):
        assert cluster.sql(last) == [("1000000", 1)]
