"""Every answer equals its query, run by SQLite over the batches up to that answer's offsets."""

import sqlite3
from collections import Counter, namedtuple

from .. import queries

Answer = namedtuple("Answer", "promises call offsets query rows")


class Oracle:
    """The tables at some offsets. It is quickest when those only rise."""

    def __init__(self, history):
        self.batches = {(batch.producer, batch.offset): batch.rows for batch in history.all("batch")}
        self.clear()

    def clear(self):
        self.database, self.offsets, self.known = sqlite3.connect(":memory:"), Counter(), {}
        for name, columns in queries.TABLES.items():
            self.database.execute(f"CREATE TABLE {name} ({columns})")

    def rows(self, offsets, query):
        """None if one of the batches was never sent."""
        if any(offset and (producer, offset) not in self.batches for producer, offset in offsets.items()):
            return None
        if any(offset < self.offsets[producer] for producer, offset in offsets.items()):
            self.clear()
        for producer, last in offsets.items():
            for offset in range(self.offsets[producer] + 1, last + 1):
                self.apply(queries.PRODUCERS[producer], self.batches[producer, offset])
            self.offsets[producer] = last
        if query not in self.known:
            self.known[query] = Counter(self.database.execute(query))
        return self.known[query]

    def apply(self, table, rows):
        self.known.clear()
        for *row, is_deleted in rows:
            if is_deleted:
                self.database.execute(f"DELETE FROM {table} WHERE {queries.TABLES[table].split()[0]} = ?", row[:1])
            else:
                self.database.execute(f"REPLACE INTO {table} VALUES ({', '.join('?' * len(row))})", row)


def offsets_in(progress):
    """The offsets that rows of `queries.progress` name."""
    return {producer: max((row[1] for row in progress if row[0] == producer), default=0) for producer in "abc"}


def version_in(progress):
    return max((row[2] for row in progress), default=0)


def of_read(call, promises=None):
    offsets = {producer: call.offsets.get(producer, 0) for producer in "abcw"}
    for answer in call.answers or []:
        if answer["promises"]:
            yield Answer(promises or [*{1, *answer["promises"]}], call, offsets, answer["query"], answer["rows"])
    if call.progress:
        progress = queries.progress(version_in(call.progress))
        yield Answer(promises or [1, 43], call, offsets, progress, call.progress)
        yield Answer(promises or [2, 44], call, offsets, queries.rollup(f"({progress})"), call.rollup)


def gather(history):
    for call in history.ok("read"):
        yield from of_read(call) if call.answers else []
    for restore in history.all("restore"):
        for call in restore.copy_history.ok("read"):
            yield from of_read(call, [56])
    for call in history.all("subscribed") + history.all("received"):
        promises = [54] if call.op == "received" else [51, 52] if call.since else [51]
        yield Answer(promises, call, offsets_in(call.progress), queries.progress(version_in(call.progress)), call.progress)
    for call in history.ok("snapshot"):
        if call.epoch:
            yield Answer([169], call, offsets_in(call.progress), queries.progress(version_in(call.progress)), call.progress)
    for call in history.ok("copied"):
        yield Answer([41], call, offsets_in(call.rows), queries.progress(0), call.rows)
    for call in history.all("exported"):
        yield Answer([2], call, offsets_in(call.rows), queries.progress(0), call.rows)


def check(history, verdict):
    oracle = Oracle(history)
    for answer in sorted(gather(history), key=lambda it: (sum(it.offsets[name] for name in "abc"), it.offsets.get("w", 0))):
        expected, got = oracle.rows(answer.offsets, answer.query), Counter(map(tuple, answer.rows))
        why = "names a batch that was never sent"
        if expected is not None and got != expected:
            why = f"{answer.call.view or ''} has {[*got - expected][:2]}, lacks {[*expected - got][:2]}: {answer.query}"
        for promise in answer.promises:
            verdict.check(promise, got == expected, answer.call, why)
