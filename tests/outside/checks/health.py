"""Errors are the documented ones, nodes live within their memory, and everything resumes."""

import bisect
import itertools
import math

from ..history import LOST
from .verdict import Highest

#: The promise that a client's getting stuck breaks, if not that of recovery.
WAITS_FOR = dict.fromkeys(["analyst", "seeder", "swapper", "replacer", "deepener", "roller"], 20)
LONE_FAULTS = {"kill_worker": 62, "kill_leader": 62, "pause_worker": 62, "pause_leader": 62, "cut_peers": 63, "cut_store": 63}


def check_errors(history, verdict):
    for call in history.calls:
        if call.error and call.error != LOST and not call.allowed and call.op != "sink":
            is_read = call.op in ("read", "audit", "followed", "extent", "retained", "subscribe")
            documented = ["57P03", *call.expecting, *([] if is_read else ["40003"])]
            why = f"{call.error} for {call.statements or call.view or call.op}: {call.message}"
            verdict.check(52 if call.op == "subscribe" else 10, call.error in documented, call, why)
    renames = history.all("rename")
    for end in history.all("stream_end"):
        was_renamed = end.producer == "s" and any(it.start < end.start < it.end + 30 for it in renames)
        holds = end.status == "FlightUnavailableError" or (was_renamed and end.status == "ArrowInvalid")
        verdict.check(10, holds, end, f"{end.status}: {end.message}")
    for failure in history.all("client_failure"):
        verdict.check(0, False, failure, f"the checker itself failed: {failure.message[-350:]}")


def check_nodes(history, verdict):
    for node in history.all("node"):
        verdict.check(67, not node.panics, node, f"{node.node} has {len(node.panics)} panics: {node.panics[:1]}")
        verdict.check(68, node.peak_mib <= node.limit_mib, node, f"{node.node} took {node.peak_mib} MiB")
        verdict.check(75, not node.leaks, node, f"{node.node} logged {node.leaks[:1]}")
    for death in history.all("death"):
        verdict.check(67, False, death, f"{death.node} ended with status {death.status}")
    for op, promise in ("recovery", 61), ("join", 66), ("terminate", 66):
        for call in history.all(op):
            verdict.check(promise, not call.stuck, call, f"{call.node or call.stuck} is stuck")
    for call in history.all("backup"):
        is_calm = all(fault.start > call.end or fault.end + 10 < call.start for fault in history.all("fault"))
        if is_calm and not call.interrupted:
            verdict.check(57, not call.failed, call, f"{call.message}")
    for call in history.all("restore"):
        verdict.check(57, not call.failed, call, f"epoch {call.backup_epoch}: {call.message or 'the copy is stuck'}")


def check_resumption(history, verdict):
    """In the calm at the end, each client gets on, and each stream in or out passes what was there when it began."""
    for calm in history.ok("calm"):
        for client in calm.stuck:
            verdict.check(WAITS_FOR.get(client.split("_")[0], 61), False, calm, f"{client} is stuck")
        epoch = max((call.epoch for call in history.calls if call.epoch and call.end < calm.start), default=0)
        moves = max((call.number for call in history.all("upstream_commit") if call.end < calm.start), default=0)
        streams = [("acknowledgement", 61, "epoch", epoch), ("subscribed", 52, "epoch", epoch)]
        for op, promise, field, due in [*streams, ("received", 55, "epoch", epoch), ("followed", 50, "last", moves)]:
            for client in {call.client for call in history.all(op)}:
                reached = max((call[field] for call in history.ok(op, client=client)), default=0)
                verdict.check(promise, reached >= due, calm, f"{client} stays at {reached}, short of {due}")


def measure(history, verdict):
    faults, waits = history.all("fault"), []
    for producer in "abc":
        acknowledged = Highest((call.end, call.offset) for call in history.all("acknowledgement", producer=producer))
        for batch in history.all("batch", producer=producer):
            if (at := bisect.bisect_left(acknowledged.highest, batch.offset)) <= len(acknowledged.moments):
                waits.append((batch.start, acknowledged.moments[at - 1]))
        for fault in faults:
            verdict.time(64, next((at for at in acknowledged.moments if at > fault.end), math.inf) - fault.end, 10)
    for fault in faults:
        if fault.kind in LONE_FAULTS:
            resumed = min((done for sent, done in waits if sent > fault.start + 0.2), default=math.inf)
            verdict.time(LONE_FAULTS[fault.kind], resumed - fault.start, 10)
    for recovery, following in itertools.pairwise(it for it in history.calls if it.op in ("recovery", "fault", "calm")):
        if recovery.op == "recovery" and following.op != "recovery":
            until = following.end if following.op == "calm" else following.start
            for sent, done in waits:
                if recovery.end < sent < until:
                    verdict.time(25, min(done, until) - sent, 5)
    for call in history.all("terminate"):
        verdict.time(66, call.end - call.start, 20)


def check(history, verdict):
    for part in check_errors, check_nodes, check_resumption, measure:
        part(history, verdict)
