"""Seamline beside PostgreSQL, where each materialized view is a plain one, recomputed by every read.

To check a view while writes flow, one READ ONLY transaction reads it and `seamline.source_offsets`. PostgreSQL is then
given just those batches, from the record of what was sent. Results are compared as the text on the wire, with their
columns' names and types, so `1.50` is not `1.5` and a row that is there twice is not there once.
"""

from collections import Counter
from dataclasses import dataclass, field

import psycopg

from .producer import Delete, Feed
from .waiting import in_background, until


@dataclass
class Outcome:
    """All that a client learns from a statement, but for the wording of an error."""

    sqlstate: str = None
    tag: str = None
    #: The name and type OID of each.
    columns: list = None
    rows: list = None
    message: str = field(default="", compare=False)


def tags(connection, string):
    """The tag of each statement of a query string, or the SQLSTATE with which it failed."""
    try:
        cursor = connection.execute(string)
    except psycopg.Error as error:
        return error.sqlstate
    found = [cursor.statusmessage]
    while cursor.nextset():
        found.append(cursor.statusmessage)
    return found


def outcome(connection, statement, parameters=None, **options):
    try:
        cursor = connection.execute(statement, parameters, **options)
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return Outcome(sqlstate=error.sqlstate, message=str(error))
    result = cursor.pgresult
    columns = [(column.name, column.type_code) for column in cursor.description or []]
    rows = [tuple(result.get_value(row, column) for column in range(result.nfields)) for row in range(result.ntuples)]
    return Outcome(tag=cursor.statusmessage, columns=columns, rows=rows)


def assert_same(ours, theirs, what, ordered=False):
    if ours.sqlstate != theirs.sqlstate:
        raise AssertionError(f"{what}\n  Seamline: {str(ours)[:500]}\n  PostgreSQL: {str(theirs)[:500]}")
    assert ours.columns == theirs.columns, what
    extra, missing = Counter(ours.rows) - Counter(theirs.rows), Counter(theirs.rows) - Counter(ours.rows)
    if extra or missing:
        raise AssertionError(
            f"{what}\n  {extra.total()} rows too many: {list(extra)[:8]}"
            f"\n  {missing.total()} rows missing: {list(missing)[:8]}"
        )
    assert ours.tag == theirs.tag, what
    if ordered:
        assert ours.rows == theirs.rows, what


class Oracle:
    def __init__(self, cluster, postgres):
        self.cluster = cluster
        self.postgres = postgres.empty_schema()
        self.feeds = {}
        #: For each table, the last offset that PostgreSQL has been given.
        self.offsets = Counter()
        self.views = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.postgres.close()

    def same(self, statement, parameters=None, ordered=False, worker=0, **options):
        """Runs a statement on both, and requires one outcome: the same rows, or the same error."""
        with self.cluster.connect(worker) as connection:
            ours = outcome(connection, statement, parameters, **options)
        theirs = outcome(self.postgres, statement, parameters, **options)
        assert_same(ours, theirs, statement, ordered)
        return ours

    def same_as_read_and_view(self, query, may_refuse=False):
        """Requires PostgreSQL's rows of a query, and of a materialized view of it. With `may_refuse`, `0A000` passes too."""
        theirs = outcome(self.postgres, query)
        assert theirs.sqlstate is None, theirs.message
        names = ", ".join(f"c{place}" for place in range(len(theirs.columns)))
        with self.cluster.connect() as connection:
            read = outcome(connection, query)
            view = outcome(connection, f"CREATE MATERIALIZED VIEW tried ({names}) AS {query}")
            view = view if view.sqlstate else outcome(connection, "SELECT * FROM tried")
            connection.execute("DROP MATERIALIZED VIEW IF EXISTS tried")
        if view.columns:
            view.columns = [(name, type) for (name, _), (_, type) in zip(theirs.columns, view.columns)]
        for how, ours in {"a read": read, "a view": view}.items():
            if not (may_refuse and ours.sqlstate == "0A000"):
                assert_same(ours, theirs, f"as {how}: {query}")

    def run(self, *statements):
        """Like `same`, for statements that must succeed."""
        for statement in statements:
            result = self.same(statement)
            assert result.sqlstate is None, result.message

    def load(self, *tables):
        """Creates tables on both, commits their first rows, and returns their feeds."""
        for creation in [in_background(self.cluster.sql, table.definition()) for table in tables]:
            creation.result()
        feeds = [Feed(self.cluster, table, worker) for worker, table in enumerate(tables)]
        for feed in feeds:
            self.postgres.execute(feed.table.definition())
            self.feeds[feed.table.name] = feed
            feed.write(put=range(0, 2 * feed.table.size, 2))
        for feed in feeds:
            feed.settle()
        return feeds

    def expect_views(self, views):
        """Defines views in PostgreSQL alone, from a query for each name."""
        for name, query in views.items():
            self.postgres.execute(f"CREATE VIEW {name} AS {query}")
            self.views.append(name)

    def create_views(self, views, **options):
        """Defines views on both, all at once. Returns when the definitions are committed, not when they are ready."""
        self.expect_views(views)
        create = lambda name: self.cluster.create_view(name, views[name], **options)  # noqa: E731
        for creation in [in_background(create, name) for name in views]:
            creation.result()

    def check(self, *relations, worker=0):
        """Compares relations, by default all views and fed tables, at the latest epoch. Returns the offsets in it."""
        reads = [f"SELECT * FROM {name}" for name in relations or [*self.feeds, *self.views]]
        with self.cluster.connect(worker) as connection:
            connection.execute("BEGIN READ ONLY")
            [epoch] = connection.execute("SELECT current_epoch()").fetchone()
            offsets = dict(connection.execute("SELECT table_name, last_offset FROM seamline.source_offsets"))
            results = [outcome(connection, read) for read in reads]
        for name, feed in self.feeds.items():
            assert offsets.get(name, 0) >= feed.acknowledged, f"acknowledged batches of {name} are missing"
            self._advance(feed, offsets.get(name, 0))
        for read, ours in zip(reads, results):
            assert_same(ours, outcome(self.postgres, read), f"{read}, at epoch {epoch}")
        return offsets

    def check_as_writes_flow(self, *relations, epochs=5):
        """Waits until the views are ready, then checks on each worker in turn, at epochs that differ in content."""
        self.cluster.await_ready(*(relations or self.views))
        seen = []

        def check_one_more():
            offsets = self.check(*relations, worker=len(seen))
            if offsets not in seen:
                seen.append(offsets)
            if len(seen) < epochs:
                self.cluster.sql("FLUSH")
            return len(seen) == epochs

        until(check_one_more, f"{epochs} epochs with different writes have been checked")

    def check_at_rest(self, *relations):
        """Waits until all that was sent is committed and the views are ready, then checks."""
        for feed in self.feeds.values():
            feed.settle()
        self.cluster.await_ready(*(relations or self.views))
        self.check(*relations)

    def _advance(self, feed, offset):
        table, applied = feed.table, self.offsets[feed.table.name]
        assert applied <= offset <= len(feed.sent), f"the offset of {table.name} went back, or was never sent"
        latest = {table.key_of(row): row for batch in feed.sent[applied:offset] for row in batch}
        with self.postgres.cursor() as cursor:
            if applied:
                matches = " AND ".join(f"{column} = %s" for column in table.key)
                cursor.executemany(f"DELETE FROM {table.name} WHERE {matches}", list(latest))
            with cursor.copy(f"COPY {table.name} FROM STDIN") as copy:
                for row in latest.values():
                    if not isinstance(row, Delete):
                        copy.write_row(row)
            cursor.execute(f"ANALYZE {table.name}")
        self.offsets[table.name] = offset
