"""Random types, DDL and DML in followed tables, with pauses and crashes: every read gives PostgreSQL's answer, or an error that has a cause.

Each seed follows 16 tables. For 100 fresh seeds: `CDC_FUZZ=100 pytest tests/connectors/test_cdc_fuzz.py -n 4`. To repeat some:
`CDC_FUZZ=17..20`.
"""

import contextlib
import os
import re
import time
from collections import Counter
from random import Random

import psycopg
import pytest

from fuzz import seeds
from fuzz.upstream import SHARED_TYPES, Table
from harness import Upstream, patiently
from harness.following import catch_up

TABLES, ROUNDS, QUERIES_A_ROUND = 16, 8, 8
UNREADABLE, REJECTED = "55000", "22000"
#: PostgreSQL refuses to compare columns of two collations even if they agree, as `C` and `POSIX` do. Seamline compares them,
#: and must then give PostgreSQL's answer for columns that are all in `C`.
MIXED_COLLATIONS = ["42P21", "42P22"]
#: The database's default collation. Seeds in a row take each in turn.
LOCALES = ["LOCALE 'C'", "LOCALE_PROVIDER icu ICU_LOCALE en", "LOCALE 'C.utf8'"]


def printed(connection, query):
    """A query's rows as the server prints them, in any order; or its SQLSTATE."""
    try:
        result = connection.execute(query).pgresult
    except psycopg.errors.CannotConnectNow:
        raise
    except psycopg.DatabaseError as error:
        assert error.sqlstate and not error.sqlstate.startswith("XX"), f"{query}: {error}"
        return error.sqlstate
    return Counter(tuple(result.get_value(row, at) for at in range(result.nfields)) for row in range(result.ntuples))


class Run:
    def __init__(self, cluster, upstream, seed):
        self.cluster, self.upstream, self.random = cluster, upstream, Random(seed)
        locale = LOCALES[seed % len(LOCALES)]
        upstream.administer("DROP DATABASE app", f"CREATE DATABASE app OWNER app TEMPLATE template0 {locale}")
        self.theirs = cluster.clients.enter_context(upstream.connect())
        # A prepared statement fails once its result's type has changed, on either side.
        self.theirs.prepare_threshold = None
        self.connect()
        self.tables = [Table(self.random, f"t{number}", "icu" in locale) for number in range(TABLES)]
        #: For each table, its rows after each transaction since the last check, with the log's end at that time.
        self.states = {}
        #: For each table, how often it has been copied again.
        self.copies = Counter()
        self.tally = Counter()

    def connect(self):
        self.ours = self.cluster.clients.enter_context(self.cluster.connect())
        self.ours.prepare_threshold = None
        self.ours.execute("SET background_ddl = true")

    def apply(self, table, transaction):
        try:
            self.theirs.execute(transaction)
        except psycopg.DatabaseError:
            return
        print(f"{transaction};")
        self.remember(table)

    def remember(self, table):
        [lsn] = self.theirs.execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()
        self.states.setdefault(table.name, []).append((lsn, printed(self.theirs, self.everything(table))))

    def everything(self, table, suffix=""):
        return f"SELECT {', '.join(table.followed)} FROM {table.name}{suffix}"

    def all_in_c(self, table):
        columns = f"""SELECT string_agg(attname || CASE attcollation WHEN 0 THEN '' ELSE ' COLLATE "C"' END, ', ') FROM pg_attribute
            WHERE attrelid = '{table.name}'::regclass AND attnum > 0 AND NOT attisdropped"""
        return f"SELECT {self.theirs.execute(columns).fetchone()[0]} FROM {table.name}"

    def follow(self):
        self.theirs.execute(SHARED_TYPES)
        for table in self.tables:
            self.apply(table, table.create())
            for _ in range(8):
                self.apply(table, table.write())
            if self.random.random() < 0.3:
                self.apply(table, table.add_column())
                table.followed = list(table.columns)
            # A table without a list of columns follows this one too.
            self.apply(table, f"ALTER TABLE {table.name} DROP unused")
            self.ours.execute(f"CREATE TABLE {table.name} {self.upstream.source(table.name)}")
            self.ours.execute(f"CREATE MATERIALIZED VIEW {table.name}_view AS SELECT * FROM {table.name}")
        catch_up(self.cluster, self.upstream)
        self.cluster.await_ready(*(f"{table.name}_view" for table in self.tables))
        for table in self.tables:
            self.apply(table, f"ALTER TABLE {table.name} ADD unused int")

    def refresh_stopped(self):
        stopped = {name for [name] in self.cluster.sql("SELECT table_name FROM seamline.sources WHERE state = 'stopped'")}
        for table in self.tables:
            if table.name in stopped:
                with contextlib.suppress(psycopg.errors.InvalidParameterValue):
                    self.ours.execute(f"REFRESH TABLE {table.name}")
                    table.may_stop, table.may_recopy = False, True
                    self.tally["refreshed"] += 1
        catch_up(self.cluster, self.upstream)

    def change(self, table, is_watched):
        random = self.random
        transactions = ["; ".join(table.write() for _ in range(random.choice([1, 1, 3]))) for _ in range(4)]
        if (draw := random.random()) < 0.7:
            ddl = table.harmful_ddl() if draw < 0.35 else [table.harmless_ddl()]
            if random.random() < 0.3 and not ddl[0].startswith("VACUUM"):
                ddl[0] = f"{table.write()}; {ddl[0]}; {table.write()}"
            transactions[2:2] = ddl
        for transaction in transactions:
            self.apply(table, transaction)
            table.may_recopy |= transaction.startswith("VACUUM") and self.has_partition_without_toast(table)
            table.may_recopy |= "ADD VALUE" in transaction and self.has_enum_inside_a_column(table)
            if is_watched:
                self.check_on_the_way(table)

    def has_partition_without_toast(self, table):
        """After `VACUUM FULL`, nothing else would show that it hasn't been unlogged."""
        query = "SELECT FROM pg_partition_tree(%s) JOIN pg_class ON oid = relid WHERE isleaf AND level > 0 AND reltoastrelid = 0"
        return self.theirs.execute(query, [table.name]).rowcount > 0

    def has_enum_inside_a_column(self, table):
        """A new label then costs a copy. The table avoids that, but doesn't know if PostgreSQL has refused a change of type."""
        query = "SELECT FROM pg_attribute WHERE attrelid = %s::regclass AND attname = ANY (%s) AND atttypid::regtype::text = ANY (%s)"
        return self.theirs.execute(query, [table.name, table.followed, [f"{table.name}_mood[]", f"{table.name}_pair"]]).rowcount > 0

    def check_on_the_way(self, table):
        """What is read must be a state that upstream has had, and none from before the table's offset."""
        offset = f"SELECT last_offset FROM seamline.source_offsets WHERE table_name = '{table.name}'"
        offset, rows = self.ours.execute(offset).fetchone(), printed(self.ours, self.everything(table))
        states = self.states[table.name]
        first = max((at for at, (lsn, _) in enumerate(states) if offset and lsn <= offset[0]), default=0)
        assert rows in [UNREADABLE, REJECTED, *(state for _, state in states[first:])], table.name

    def check(self, table):
        copies = len([line for line in self.cluster.logged("is copied again") if re.search(rf"\b{table.name}\b", line)])
        assert table.may_recopy or copies == self.copies[table.name], f"{table.name} was copied again for nothing"
        self.copies[table.name], table.may_recopy = copies, False
        theirs = printed(self.theirs, self.everything(table))
        excused = [UNREADABLE] * table.may_stop + [REJECTED] * bool(table.odd_columns | table.retyped_columns)
        for suffix in ["", "_view"]:
            ours = printed(self.ours, self.everything(table, suffix))
            assert ours == theirs or ours in excused, (table.name, self.cluster.sql("SELECT table_name, error FROM seamline.sources WHERE error IS NOT NULL"))
        self.tally[ours if ours in excused else "equal"] += 1
        if ours == REJECTED:
            self.check_rejects_exist(table)
        if ours == theirs:
            query = table.showing_query()
            assert printed(self.ours, query) == printed(self.theirs, query), query
            assert printed(self.ours, f"VERIFY MATERIALIZED VIEW {table.name}_view") == Counter(), table.name
        for query in (table.query() for _ in range(QUERIES_A_ROUND if ours == theirs else 0)):
            ours, theirs = printed(self.ours, query), printed(self.theirs, query)
            if theirs in MIXED_COLLATIONS:
                theirs = printed(self.theirs, f"WITH {table.name} AS ({self.all_in_c(table)}) {query}")
            if isinstance(ours, Counter):
                assert ours == theirs, query
                self.tally["queries"] += 1
        self.states[table.name] = self.states[table.name][-1:]

    def check_rejects_exist(self, table):
        """Each reject must be about a value that upstream still has, in a column that has had an odd value or another type. For a
        large value that the log omits, that column is in the row's key."""
        rejects = self.cluster.sql(f"SELECT key, column_name, reason, row_count FROM {table.name}_rejected")
        assert rejects, f"{table.name} is unreadable for a rejected value, but lists none"
        for key, column, reason, count in rejects:
            causes = set(table.key) if reason.startswith("the log omits it") else {column}
            assert causes & (table.odd_columns | table.retyped_columns), (table.name, key, column, reason)
            pairs = ", ".join(f"'{it}', concat({it})" for it in table.key)
            query = f"SELECT count({column}) FROM {table.name} WHERE jsonb_build_object({pairs}) = %s"
            assert self.theirs.execute(query, [key]).fetchone()[0] >= count, (table.name, key, column)

    def play(self):
        self.follow()
        for number in range(ROUNDS):
            # While the workers are paused, several changes fall between two checks of the catalog.
            is_paused = self.random.random() < 0.3
            with self.cluster.paused(*self.cluster.workers) if is_paused else contextlib.nullcontext():
                for table in self.tables:
                    if number == ROUNDS - 1 and not table.may_stop:
                        table.takes_odd, table.odd_columns = False, set()
                        self.apply(table, f"DELETE FROM {table.name}")
                    self.change(table, not is_paused and self.random.random() < 0.3)
            if self.random.random() < 0.15:
                self.cluster.pass_commits(self.random.randrange(8))
                self.cluster.kill()
                self.cluster.start()
                self.connect()
            catch_up(self.cluster, self.upstream)
            for table in self.tables:
                patiently(self.check, table)
            self.refresh_stopped()


# CDC_FUZZ tries further seeds: 100 fresh ones found a wrong answer at `b9a03e0`. Off because 100 took 41 minutes at
# `be624ef`. Turn it on after a change to followed tables. See journal/upstream-schemas.md and journal/long-runs.md.
@pytest.mark.parametrize("seed", seeds(os.environ.get("CDC_FUZZ", "0..3")))
def test_a_followed_table_gives_postgresqls_answer_or_an_error(launch, seed):
    with Upstream() as upstream:
        run = Run(launch(workers=2), upstream, seed)
        run.play()
    print(run.tally, run.copies.total(), "copies")
    assert run.tally["equal"] > TABLES and run.tally["queries"] > TABLES


#: Ways in which the row 200 comes to be in `t` and leaves it again, without the log showing both.
VISITS = {
    "attached": ("ALTER TABLE t ATTACH PARTITION spare DEFAULT", "ALTER TABLE t DETACH PARTITION spare"),
    "inherited": ("ALTER TABLE spare INHERIT t", "ALTER TABLE spare NO INHERIT t"),
    "unlogged": ("ALTER TABLE low SET UNLOGGED; INSERT INTO t VALUES (200); ALTER TABLE low SET LOGGED", "TRUNCATE t"),
}


@pytest.mark.parametrize("visit", VISITS)
def test_no_epoch_lacks_rows_that_come_and_go_at_random_moments(launch, visit):
    """Upstream, `t` has a row just when `marker` has one. Most visits fall between two checks."""
    cluster, random, (come, go) = launch(workers=2), Random(visit), VISITS[visit]
    with Upstream() as upstream, upstream.connect() as writer:
        writer.execute(f"CREATE TABLE t (id int PRIMARY KEY) {'PARTITION BY RANGE (id)' * (visit != 'inherited')}")
        writer.execute("CREATE TABLE low PARTITION OF t DEFAULT" if visit == "unlogged" else "SELECT")
        writer.execute("CREATE TABLE spare (id int PRIMARY KEY); INSERT INTO spare VALUES (200); CREATE TABLE marker (id int PRIMARY KEY)")
        cluster.sql(*(f"CREATE TABLE {name} {upstream.source(name)}" for name in ["t", "marker"]))
        reads = 0
        for _ in range(40):
            writer.execute(f"SET synchronous_commit = {random.choice(['on', 'off'])}")
            for _ in range(random.randint(1, 4)):
                for transaction in f"{come}; INSERT INTO marker VALUES (1)", f"{go}; DELETE FROM marker":
                    time.sleep(random.expovariate(500))
                    writer.execute(transaction)
            with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
                [(rows, markers)] = patiently(cluster.sql, "FLUSH", "SELECT (SELECT count(*) FROM t) AS a, (SELECT count(*) FROM marker) AS b")
                assert rows == markers
                reads += 1
            catch_up(cluster, upstream)
        assert reads
