"""Concurrent transactions on several tables stay atomic while nodes are killed, paused, drained and added.

Each transaction moves amounts between accounts, and appends its number to the `trail` of each. So a row lists the
transactions that wrote it, in order. Clients record what they send and get back, and `violations` judges that history.

SEAMLINE_TRANSACTION_SEEDS sets how many seeds are run.
"""

import contextlib
import itertools
import os
import random
import signal
import threading
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import psycopg
import pytest

from harness import in_background, patiently, until

#: Each table of accounts, with its key.
KEYS = {"single": "k", "paired": "s, k", "keyless": None}
ACCOUNTS = [(table, k) for k in range(12) for table in KEYS]
ALL_ACCOUNTS = " UNION ALL ".join(f"SELECT '{table}' AS name, k, n, trail FROM {table}" for table in KEYS)
WRITERS, READERS = 10, 2
COMMITTED, ROLLED_BACK, LOST = "committed", "rolled back", "connection lost"
#: The outcomes after which a transaction may or may not have taken effect.
UNKNOWN = {"40003", LOST}


@dataclass
class Transaction:
    number: int
    #: What it adds to each account. The sum is zero.
    amounts: dict
    #: The earlier transaction whose receipt it deletes.
    clears: int
    is_doomed: bool = False
    start: float = 0
    end: float = 0
    outcome: str = COMMITTED
    #: The trail that it was shown of each account, after writing that.
    seen: dict = field(default_factory=dict)
    #: The row count of each statement that concerns one account.
    counts: list = field(default_factory=list)


@dataclass
class Read:
    start: float
    end: float
    epoch: int
    #: Rows of the table's name, the key, the balance and the trail.
    accounts: list
    journal: list
    receipts: list
    #: The view's sum for each table.
    totals: dict


def create_tables(cluster):
    for table, key in KEYS.items():
        key = f", PRIMARY KEY ({key})" if key else ""
        rows = ", ".join(f"({k}, 'a', 0, '')" for name, k in ACCOUNTS if name == table)
        cluster.sql(f"CREATE TABLE {table} (k int, s text, n bigint, trail text{key})")
        cluster.sql(f"INSERT INTO {table} VALUES {rows}")
    cluster.sql(
        "CREATE TABLE journal (id bigserial PRIMARY KEY, number int)",
        "CREATE TABLE receipts (number int)",
        "CREATE INDEX ON keyless (k)",
        f"CREATE MATERIALIZED VIEW totals AS SELECT name, sum(n) FROM ({ALL_ACCOUNTS}) accounts GROUP BY name",
    )


def statements(transaction, dice):
    """Each statement, with the account that it concerns."""
    number = transaction.number
    yield f"INSERT INTO receipts VALUES ({-number}), ({transaction.clears})", None
    for account, amount in transaction.amounts.items():
        table, k = account
        setting = f"SET n = {table}.n + {amount}, trail = {table}.trail || ' {number}'"
        update = f"UPDATE {table} {setting} WHERE k = {k}"
        forms = [update, f"{update} AND n % 1 = 0", f"{update} RETURNING trail" if KEYS[table] else update]
        if KEYS[table]:
            upsert = f"INSERT INTO {table} VALUES ({k}, 'a', 0, '') ON CONFLICT ({KEYS[table]}) DO UPDATE {setting}"
            forms += [upsert, upsert]
        yield dice.choice(forms), account
        if dice.random() < 0.05:
            yield f"UPDATE {table} SET k = {-number} WHERE k = {k}", account
            yield f"UPDATE {table} SET k = {k} WHERE k = {-number}", account
        if dice.random() < 0.15:
            yield f"SELECT trail FROM {table} WHERE k = {k}", account
    yield f"UPDATE receipts SET number = -number WHERE number = {-number}", None
    yield f"DELETE FROM receipts WHERE number = {transaction.clears}", None
    yield f"INSERT INTO journal (number) VALUES ({number} / {int(not transaction.is_doomed)})", None


def note(transaction, account, cursor):
    if account:
        transaction.counts.append(cursor.rowcount)
        for [trail] in cursor.fetchall() if cursor.description else []:
            transaction.seen[account] = trail


def as_string(connection, transaction, dice):
    script = list(statements(transaction, dice))
    cursor = connection.execute("; ".join(statement for statement, _ in script))
    for _, account in script:
        note(transaction, account, cursor)
        cursor.nextset()


def as_pipeline(connection, transaction, dice):
    with connection.pipeline():
        cursors = [(connection.execute(statement), account) for statement, account in statements(transaction, dice)]
    for cursor, account in cursors:
        note(transaction, account, cursor)


def as_block(connection, transaction, dice):
    connection.execute("BEGIN")
    for statement, account in statements(transaction, dice):
        note(transaction, account, connection.execute(statement))
        if account and dice.random() < 0.1:
            connection.execute(f"SAVEPOINT s; DELETE FROM {account[0]} WHERE k < 9; ROLLBACK TO s")
        if account and KEYS[account[0]] and dice.random() < 0.1:
            for row in connection.execute(f"DELETE FROM {account[0]} WHERE k = {account[1]} RETURNING *").fetchall():
                connection.execute(f"INSERT INTO {account[0]} VALUES (%s, %s, %s, %s)", row)
        time.sleep(dice.choice([0, 0, 0, 0.05]))
    if dice.random() < 0.1:
        transaction.outcome = ROLLED_BACK
    connection.execute("ROLLBACK" if transaction.outcome == ROLLED_BACK else "COMMIT")


class Clients:
    """Writers and readers, which connect to any worker for each call."""

    def __init__(self, cluster):
        self.cluster, self.numbers = cluster, itertools.count(1)
        self.transactions, self.reads, self.read_errors = [], [], []

    @contextlib.contextmanager
    def running(self, dice):
        self.stop = threading.Event()
        jobs = [self.keep_writing] * WRITERS + [self.keep_reading] * READERS
        self.threads = [in_background(job, random.Random(dice.random())) for job in jobs]
        try:
            yield
        finally:
            self.stop.set()
        for thread in self.threads:
            thread.result()

    def connections(self, dice):
        while not self.stop.wait(0.02):
            if not (workers := self.cluster.workers):
                continue
            with (
                contextlib.suppress(psycopg.OperationalError),
                contextlib.closing(psycopg.connect(dice.choice(workers).sql, autocommit=True)) as connection,
            ):
                yield connection

    def keep_writing(self, dice):
        last_committed = 0
        for connection in self.connections(dice):
            busier_first = [1 / (place + 3) for place in range(len(ACCOUNTS))]
            amounts = {account: dice.randint(-99, 99) for account in dice.choices(ACCOUNTS, busier_first, k=3)}
            amounts[next(iter(amounts))] -= sum(amounts.values())
            transaction = Transaction(next(self.numbers), amounts, last_committed, dice.random() < 0.05)
            transaction.start = time.monotonic()
            try:
                dice.choice([as_string, as_pipeline, as_block])(connection, transaction, dice)
            except psycopg.Error as error:
                transaction.outcome = error.sqlstate or LOST
            transaction.end = time.monotonic()
            self.transactions.append(transaction)
            if transaction.outcome == COMMITTED:
                last_committed = transaction.number

    def keep_reading(self, dice):
        for connection in self.connections(dice):
            self.read(connection)
            time.sleep(0.2)

    def read(self, connection):
        start = time.monotonic()
        queries = ["SELECT current_epoch()", "SELECT number FROM journal", "SELECT number FROM receipts"]
        try:
            connection.execute("BEGIN READ ONLY")
            totals = dict(connection.execute("SELECT * FROM totals").fetchall())
            [epoch], journal, receipts = ([value for [value] in connection.execute(query)] for query in queries)
            accounts = connection.execute(ALL_ACCOUNTS).fetchall()
        except psycopg.Error as error:
            self.read_errors.append(error.sqlstate or LOST)
            return False
        self.reads.append(Read(start, time.monotonic(), epoch, accounts, journal, receipts, totals))
        return True

    def read_at_last(self):
        with contextlib.closing(self.cluster.connect()) as connection:
            return self.read(connection)

    def await_commits(self, count):
        since = time.monotonic()

        def are_enough():
            for thread in self.threads:
                assert not thread.done(), thread.result()
            return sum(it.start > since and it.outcome == COMMITTED for it in self.transactions) >= count

        until(are_enough, "transactions commit")


def violations(transactions, reads):
    """Yields the name of each rule that the history breaks, with the evidence. The last read follows all writes."""
    final = {(table, k): f"{trail} " for table, k, _, trail in reads[-1].accounts}
    for it in transactions:
        if it.outcome not in {"22012" if it.is_doomed else COMMITTED, ROLLED_BACK, "40001", "57P01", "57P03", *UNKNOWN}:
            yield "documented errors", it
        if set(it.counts) - {1} or not all(trail.endswith(f" {it.number}") for trail in it.seen.values()):
            yield "reads its own writes", it
        if it.outcome == COMMITTED and not all(final[key].startswith(f"{trail} ") for key, trail in it.seen.items()):
            yield "commits what it has seen", it
    for read in reads:
        for rule, evidence in violations_of_read(read, transactions, final):
            yield rule, (read.epoch, evidence)
        if any(other.end < read.start and other.epoch > read.epoch for other in reads):
            yield "epochs never go back", read.epoch


def violations_of_read(read, transactions, final):
    journal = set(read.journal)
    applied = [it for it in transactions if it.number in journal]
    for it in transactions:
        if it.number not in journal and it.outcome == COMMITTED and it.end < read.start:
            yield "acknowledged writes show", it
        if it.number in journal and it.outcome not in {COMMITTED, *UNKNOWN}:
            yield "a failure changes nothing", it

    writers, balances, totals = defaultdict(list), Counter(), dict.fromkeys(KEYS, 0)
    for it in applied:
        for account, amount in it.amounts.items():
            writers[account].append(it.number)
            balances[account] += amount
            totals[account[0]] += amount
    if len(read.journal) != len(applied) or sorted(row[:2] for row in read.accounts) != sorted(ACCOUNTS):
        yield "all or nothing, once", "a row of the journal or an account is doubled or missing"
    if sorted(read.receipts) != sorted(journal - {it.clears for it in applied}):
        yield "all or nothing, once", read.receipts
    for table, k, balance, trail in read.accounts:
        if (balance, sorted(map(int, trail.split()))) != (balances[table, k], sorted(writers[table, k])):
            yield "all or nothing, once", (table, k, balance, trail)
        if not final.get((table, k), "").startswith(f"{trail} "):
            yield "what was read stays", (table, k, trail)
    if read.totals != totals:
        yield "views follow", read.totals


def kill(cluster, node, dice, how=signal.SIGKILL):
    cluster.stop(node, how)
    time.sleep(dice.uniform(0, 2))
    cluster.revive(node)


def pause(cluster, node, seconds):
    with cluster.paused(node):
        time.sleep(seconds)


def kill_all(cluster, _):
    cluster.kill()
    cluster.nodes.clear()  # Another cluster may take their ports.
    cluster.start()


def join_and_leave(cluster, dice):
    cluster.join("newcomer")
    time.sleep(dice.uniform(0, 2))
    cluster.stop(cluster.node("newcomer"), dice.choice([signal.SIGTERM, signal.SIGKILL]))


def leader(cluster):
    return patiently(cluster.leader)


FAULTS = [
    lambda cluster, dice: kill(cluster, dice.choice(cluster.workers), dice),
    lambda cluster, dice: kill(cluster, dice.choice(cluster.workers), dice, signal.SIGTERM),
    lambda cluster, dice: kill(cluster, leader(cluster), dice),
    lambda cluster, dice: pause(cluster, dice.choice(cluster.workers), dice.uniform(1, 6)),
    lambda cluster, dice: pause(cluster, leader(cluster), dice.uniform(1, 6)),
    join_and_leave,
    kill_all,
]


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEAMLINE_TRANSACTION_SEEDS", "1"))))
def test_concurrent_transactions_stay_atomic_through_faults(launch, seed):
    cluster, dice = launch(coordinators=2), random.Random(seed)
    create_tables(cluster)
    clients = Clients(cluster)
    with clients.running(dice):
        clients.await_commits(20)
        for fault in dice.sample(FAULTS, len(FAULTS)):
            fault(cluster, dice)
            clients.await_commits(20)
    until(clients.read_at_last, "the tables are read")
    outcomes = Counter(it.outcome for it in clients.transactions)
    print(f"transactions: {dict(outcomes)}; reads: {len(clients.reads)}, and {dict(Counter(clients.read_errors))}")
    assert not list(itertools.islice(violations(clients.transactions, clients.reads), 5))
    assert set(clients.read_errors) <= {"57P01", "57P03", "72000", LOST}


def true_history():
    first, second = ACCOUNTS[:2]
    transactions = [Transaction(number, {first: 5, second: -5}, number - 1, end=number) for number in (1, 2)]
    transactions[0].seen[first] = " 1"
    accounts = [(*first, 10, " 1 2"), (*second, -10, " 1 2"), *((*other, 0, "") for other in ACCOUNTS[2:])]
    totals = {"single": 10, "paired": -10, "keyless": 0}
    return transactions, [Read(at, at + 1, at, accounts, [1, 2], [2], totals) for at in (3, 5)]


@pytest.mark.parametrize(
    ("rule", "of_transaction", "of_read"),
    [
        (None, {}, {}),
        ("documented errors", {"is_doomed": True}, {}),
        ("reads its own writes", {"counts": [0]}, {}),
        ("commits what it has seen", {"seen": {ACCOUNTS[0]: " 2 1"}}, {}),
        ("a failure changes nothing", {"outcome": "40001"}, {}),
        ("epochs never go back", {}, {"epoch": 9}),
        ("acknowledged writes show", {}, {"journal": [1]}),
        ("all or nothing, once", {}, {"receipts": [1, 2]}),
        ("all or nothing, once", {"amounts": {ACCOUNTS[0]: 5, ACCOUNTS[4]: -5}}, {}),
        ("what was read stays", {}, {"accounts": [(*ACCOUNTS[0], 10, " 2 1")]}),
        ("views follow", {}, {"totals": {}}),
    ],
)
def test_a_false_history_breaks_its_rule(rule, of_transaction, of_read):
    transactions, reads = true_history()
    vars(transactions[0]).update(of_transaction)
    vars(reads[0]).update(of_read)
    broken = {rule for rule, _ in violations(transactions, reads)}
    assert rule in broken if rule else not broken
