"""A write shows wholly and once: surely if it was acknowledged, and never if it was refused."""

import math
from collections import Counter

from ..history import Call
from ..load.writes import PARTS


def audits(history):
    """Each with the promise to blame in place of the usual ones. A restored copy was audited as of its backup."""
    yield from ((audit, None) for audit in history.ok("audit"))
    for restore in history.all("restore"):
        backup = history.all("backup", backup_epoch=restore.backup_epoch)[0]
        yield from ((Call(it | {"start": backup.start, "end": backup.end}), 56) for it in restore.copy_history.ok("audit"))


def check_inserts(history, verdict):
    inserts = {call.tag: call for call in history.all("insert")}
    settled = {call.tag: call for call in history.ok("settled")}
    first_seen = {}
    for audit, promise in audits(history):
        shown = {tag: (count, ids) for tag, count, ids in audit.ledger}
        verdict.check(promise or 30, len(shown) == len(audit.ledger) and shown.keys() <= inserts.keys(), audit, "strange tags")
        for tag, insert in inserts.items():
            count, ids = shown.get(tag, (0, None))
            if insert.start > audit.end and not count:
                continue
            why = f"{tag} ({insert.how}, error {insert.error}) has {count} rows"
            verdict.check(promise or 30, count in (0, PARTS), audit, why)
            if insert.how in ("commit", "rollback") and (insert.how == "rollback" or (insert.commit_at or 0) > audit.end):
                verdict.check(promise or 34, not count, audit, why)
            elif not insert.may_have_happened:
                verdict.check(promise or 31, not count, audit, why)
            elif insert.ok and insert.end < audit.start:
                verdict.check(promise or 5, count, audit, why)
            elif tag in settled and settled[tag].end < audit.start:
                verdict.check(promise or 32, [[count]] == settled[tag].rows, audit, f"{why}, but had {settled[tag].rows}")
            elif first_seen.get(tag, math.inf) < audit.start:
                verdict.check(promise or 11, count, audit, f"{why}, but was seen")
            if count and not promise:
                first_seen.setdefault(tag, audit.end)
            if count and insert.rows:
                verdict.check(promise or 37, ids == sum(id for [id] in insert.rows), audit, f"{why}, not those returned")
    numbers = Counter(id for call in history.ok("insert") for [id] in call.rows or [])
    for call in history.ok("insert", how="returning"):
        verdict.check(36, all(numbers[id] == 1 for [id] in call.rows), call, f"one of {call.rows} was given twice")


def check_increments(history, verdict):
    increments = [call for call in history.all("increment") if call.may_have_happened]

    def check_count(promise, call, rows):
        least = sum(it.ok and it.end < call.start for it in increments)
        most = sum(it.start < call.end for it in increments)
        holds = len(rows) == 8 and rows == rows[:1] * 8 and least <= rows[0][0] <= most
        verdict.check(promise, holds, call, f"counters are {rows}, not all one of {least} to {most}")

    for audit, promise in audits(history):
        check_count(promise or 33, audit, audit.counters)
    returning = [call for call in history.ok("increment") if call.rows]
    counts = Counter(call.rows[0][0] for call in returning)
    for call in returning:
        check_count(37, call, call.rows)
        verdict.check(33, counts[call.rows[0][0]] == 1, call, f"two increments gave {call.rows[0]}")


def check_queue(history, verdict):
    dequeues = history.all("dequeue")
    taken = Counter(job for call in dequeues if call.ok for [job] in call.rows)
    for enqueue in history.all("enqueue"):
        verdict.check(37, taken[enqueue.job] <= enqueue.may_have_happened, enqueue, f"taken {taken[enqueue.job]} times")
        sweep = next((call for call in dequeues if call.ok and call.start > enqueue.end), None)
        if enqueue.ok and sweep and not taken[enqueue.job]:
            doubts = (it for it in dequeues if it.error and it.may_have_happened and it.start < sweep.end)
            verdict.check(37, any(it.end > enqueue.start for it in doubts), enqueue, "was never returned")


def check(history, verdict):
    check_inserts(history, verdict)
    check_increments(history, verdict)
    check_queue(history, verdict)
