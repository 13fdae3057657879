"""Writes that may well be refused or cancelled on their way: for their memory, or while they wait for their table's quota.

Each adds rows to `stakes` under a tag of its own, and is followed by a look at what came of it.
"""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from .streams import record_flood

STAKED = "SELECT tag, count(*) AS n, count(DISTINCT word) AS words FROM stakes GROUP BY tag"
REFUSALS = ["53200", "54000", "57014", "40001"]
FLOOD_BATCH_ROWS = 5000


def look(client, tag, promise, counts, about):
    both = f"SELECT (SELECT count(*) FROM stakes WHERE tag = '{tag}'), (SELECT coalesce(sum(n), 0) FROM staked WHERE tag = '{tag}')"
    client.insist("look", "FLUSH", both, promise=promise, allowed=[[[count, count]] for count in counts], about=about)


def gamble(client, rows, word, timeout_ms=0):
    """Returns what looks at the outcome, and then removes the rows."""
    tag = uuid.uuid4().hex
    insert = f"INSERT INTO stakes SELECT '{tag}', n, {word} FROM generate_series(1, {rows}) n"
    again = f"INSERT INTO stakes VALUES ('{tag}', 1, 'again')"
    statements = client.random.choice([[insert], [f"{insert} ON CONFLICT DO NOTHING"], ["BEGIN", insert, again, "COMMIT"]])
    call = client.attempt("gamble", f"SET statement_timeout = {timeout_ms}", *statements, expecting=REFUSALS)
    client.disconnect()

    def finish():
        counts = [rows] if call.ok else [0, rows] if call.may_have_happened else [0]
        look(client, tag, 30 if call.may_have_happened else 31, counts, f"after {call.error} for {statements}, a count")
        client.insist("write", f"DELETE FROM stakes WHERE tag = '{tag}'", expecting=["40001"])

    return finish


def impatient(client):
    return gamble(client, client.random.choice([1, 50, 2000]), "'x'", client.random.choice([1, 5, 20, 60, 200, 600]))


def gambler(client, number):
    """Writes with little patience, or with a last row that takes too much memory."""
    values = (f"repeat('{letter}', CASE WHEN n = 20000 THEN 60000000 ELSE 1 END)" for letter in "abcdefgh")
    too_large = f"left(greatest({', '.join(values)}), 1)"
    (impatient(client) if number % 4 else gamble(client, 20_000, too_large))()
    time.sleep(1)


def side_by_side(client, *jobs):
    """Runs each function with a connection of its own, to the client's worker if that is up. Returns their results."""

    def run(job):
        other = client.another()
        other.connect(client.port)
        try:
            return job(other)
        finally:
            other.disconnect()

    with ThreadPoolExecutor(len(jobs)) as pool:
        return list(pool.map(run, jobs))


def crowd(client):
    """Large writes at once on one worker, beside reads that take its memory."""

    def write(other):
        return gamble(other, 30_000, "repeat(md5(n::text), 40)")

    def read(other):
        hoard = "SELECT length(string_agg(repeat(md5(n::text), 40), '')) FROM generate_series(1, 48000) n"
        other.attempt("look", hoard, promise=69, allowed=[[[48_000 * 32 * 40]]])

    for finish in filter(None, side_by_side(client, *[write] * 6, *[read] * 3)):
        finish()


def floods(client):
    """Two streams send new keys as fast as they may, while statements wait behind them."""
    until = time.monotonic() + 4

    def flood(other):
        tag = uuid.uuid4().hex

        def send(stream, call):
            while time.monotonic() < until and call.sent < 40:
                call.sent += 1
                stream.send(call.sent, [[tag, call.sent * FLOOD_BATCH_ROWS + n, str(n)] for n in range(FLOOD_BATCH_ROWS)])

        call = record_flood(other, "stakes", tag, send, client.port)
        counts = [batches * FLOOD_BATCH_ROWS for batches in range(call.acknowledged, call.sent + 1)]
        look(other, tag, 45, counts, "a flood's rows")
        other.insist("write", f"DELETE FROM stakes WHERE tag = '{tag}'", expecting=["40001"])

    def write(other):
        finishes = []
        while time.monotonic() < until:
            finishes.append(impatient(other))
            time.sleep(0.3)
        for finish in finishes:
            finish()

    side_by_side(client, flood, flood, write, write)
