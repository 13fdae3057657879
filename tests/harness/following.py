"""For tests of tables that follow a PostgreSQL database."""

from .cluster import patiently
from .waiting import until


def catch_up(cluster, upstream):
    """Waits until every table that hasn't stopped holds all that has been committed upstream."""
    [[now]] = upstream.sql("SELECT pg_current_wal_lsn() - '0/0'")
    behind = f"""SELECT count(*) FROM seamline.sources s LEFT JOIN seamline.source_offsets o USING (table_name)
        WHERE state <> 'stopped' AND (last_offset IS NULL OR last_offset < {now} OR state <> 'running')"""
    until(lambda: patiently(cluster.value, behind) == 0, "the tables have caught up")


def agree(cluster, upstream, *queries):
    """Catches up, and checks that both sides give the same rows for each query."""
    catch_up(cluster, upstream)
    for query in queries:
        ours, theirs = patiently(cluster.sql, query), upstream.sql(query)
        assert sorted(repr(tuple(row)) for row in ours) == sorted(map(repr, theirs)), query


def await_error(cluster, table, state):
    """Waits until a table's source is in this state, and returns the reason."""
    query = f"SELECT error FROM seamline.sources WHERE table_name = '{table}' AND state = '{state}'"
    return until(lambda: cluster.sql(query), f"{table} is {state}")[0].error
