"""Views come and go when they are told to, and changes to tables, followed ones too, do just what they say."""

import itertools
import math
import re

from ..history import LOST
from ..queries import transfer
from .verdict import Highest

RETRIED = (LOST, "57P03", "40003", "53200")
#: Reasons for a `failed` view that are not a lack of capacity.
NO_REFUSAL = re.compile("internal|panic|object|checksum|connection|recover")


def check_views(history, verdict):
    def first(op, moment, **fields):
        firsts = {}
        for call in history.all(op, **fields):
            firsts[call.view] = min(firsts.get(call.view, math.inf), call[moment])
        return lambda view: firsts.get(view, math.inf)

    created, built = first("create", "end", error=None), first("create", "end", error=None, background=False)
    dropping, dropped, read = first("drop", "start"), first("drop", "end", error=None), first("read", "end", error=None)
    for call in history.all("read"):
        if not call.view or call.error in RETRIED:
            continue
        why = f"{call.view}: {call.message or 'is readable'}"
        if dropped(call.view) < call.start:
            verdict.check(13, call.error == "42P01", call, f"after its drop, {why}")
        elif call.end < dropping(call.view):
            for promise, since, error in (13, created, "42P01"), (18, read, "55000"), (22, built, "55000"):
                if since(call.view) < call.start:
                    verdict.check(promise, call.error != error, call, why)
    creates = {call.view: call for call in reversed(history.all("create"))}
    strains = history.all("burden") + history.all("tower_version") + history.all("fault", kind="fill_disk")
    for call in history.ok("state"):
        create = creates[call.view]
        # A view that is refused in the background stays, as `failed`. The usual load is too light to warrant that.
        may_refuse = any(it.start < call.end and create.start < it.end for it in strains)
        holds = all(state != "failed" or (may_refuse and error and not NO_REFUSAL.search(error)) for state, error, _ in call.rows)
        verdict.check(20, holds, call, f"{call.view} is {call.rows}")
        if isinstance(create.rate, int) and call.rows:
            # A second's worth may be scanned at once.
            scanned, most = call.rows[0][2] or 0, create.rate * (call.end - create.start + 1)
            verdict.check(21, scanned <= most, call, f"{call.view} has scanned {scanned} rows, and may {most:.0f}")


def check_truncation(history, verdict):
    sent = Highest((call.start, call.offset) for call in history.all("batch", producer="s"))
    acknowledged = Highest((call.end, call.offset) for call in history.all("acknowledgement", producer="s"))
    surely_gone = Highest((call.end, acknowledged.by(call.start)) for call in history.ok("truncate"))
    perhaps_gone = Highest((call.start, sent.by(call.end)) for call in history.all("truncate") if call.may_have_happened)
    for call in history.ok("extent"):
        (count, low, high), offset = call.table, call.offsets.get("s", 0)
        gone = low - 1 if count else offset
        is_suffix = count == 5 * (offset - gone) and high in (offset, None) and call.table == call.view_row
        least, most = surely_gone.by(call.start), perhaps_gone.by(call.end)
        why = f"table {call.table}, view {call.view_row}, offset {offset}; {least} to {most} batches should be gone"
        verdict.check(40, is_suffix and least <= gone <= most, call, why)


def check_retention(history, verdict):
    acknowledged = Highest((call.end, call.offset) for call in history.all("acknowledgement", producer="r"))
    for call in history.ok("retained"):
        (count, expired, oldest), offset = call.table, call.offsets.get("r", 0)
        is_prompt = not expired or oldest > acknowledged.by(call.start - 120)
        why = f"table {call.table}, view {call.in_view}, offset {offset}"
        verdict.check(42, count - expired == 2 * offset and count == call.in_view and is_prompt, call, why)


def check_followed(history, verdict):
    committed = Highest((call.position, call.number) for call in history.all("upstream_commit"))
    reads = history.ok("followed")
    seen = Highest((call.end, call.last) for call in reads)
    for call in reads:
        balances = [[account, 0] for account in range(8)]
        for account, amount in map(transfer, range(1, call.last + 1)):
            balances[account][1] += amount
        why = f"{call.moves} moves up to {call.last}, balances {call.balances}, total {call.total}"
        verdict.check(48, call.balances == balances and call.total == sum(it for _, it in balances), call, why)
        verdict.check(49, call.moves == call.last >= seen.by(call.start), call, why)
        if call.confirmed:
            verdict.check(50, call.last >= committed.by(call.confirmed), call, f"the slot is ahead of {why}")


def check_staged(history, verdict):
    for earlier, call in itertools.pairwise(history.ok("tide_read")):
        why = f"transaction {call.number}, read after {earlier.number}, left {call.mark}: table {call.table}, view {call.view_row}"
        verdict.check(48, call.mark == call.table == call.view_row and call.number >= earlier.number, call, why)


def check_stories(history, verdict):
    for source in [history, *(restore.copy_history for restore in history.all("restore"))]:
        for call in source.calls:
            if call.allowed and call.error not in (*RETRIED, *(call.expecting or [])):
                why = f"{call.about or call.statements or call.op} gave {call.message or call.rows}, not {call.allowed}"
                verdict.check(call.promise, call.ok and call.rows in call.allowed, call, why)
    for call in history.all("refusal"):
        if call.error not in RETRIED:
            verdict.check(call.promise, call.error in call.expecting, call, f"{call.statements} gave {call.error}")
    for call in history.all("copied"):
        if call.error not in RETRIED and call.outcome not in (LOST, "40003"):
            verdict.check(41, call.ok == (call.outcome is None), call, f"made with {call.outcome}, read with {call.error}")
    for call in history.all("trespass"):
        verdict.check(call.promise, not call.succeeded, call, call.about)


def check(history, verdict):
    for part in check_views, check_truncation, check_retention, check_followed, check_staged, check_stories:
        part(history, verdict)
