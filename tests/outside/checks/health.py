"""Errors are the documented ones, nodes live within their memory, and everything resumes."""

from ..history import LOST

#: The promise that a client's getting stuck breaks, if not that of recovery.
WAITS_FOR = dict.fromkeys(["analyst", "seeder", "swapper", "replacer", "deepener", "roller", "rebuilder", "crowd", "graph"], 20)


def check_errors(history, verdict):
    for call in history.calls:
        if call.error and call.error != LOST and not call.allowed and call.op != "sink":
            is_read = call.op in ("read", "audit", "followed", "extent", "retained", "subscribe", "bulk_read", "watch", "topic", "tower_read")
            documented = ["57P03", *call.expecting, *([] if is_read else ["40003"])]
            # All statements on a worker share its memory, so a large one may leave others none.
            if call.error == "53200" and any(it.start < call.end and call.start < it.end + 1 for it in history.all("burden")):
                continue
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
        meanwhile = [it.kind for op in ("burden", "fault") for it in history.all(op) if it.start <= (node.peak_at or 0) <= it.end]
        verdict.check(68, node.peak_mib <= node.limit_mib, node, f"{node.node} took {node.peak_mib} MiB during {meanwhile}")
        verdict.check(75, not node.leaks, node, f"{node.node} logged {node.leaks[:1]}")
    for death in history.all("death"):
        verdict.check(67, False, death, f"{death.node} ended with status {death.status}")
    for call in history.all("noise"):
        is_alive = not any(it.port == call.port and 0 < it.start - call.start < 1 and it.status != -9 for it in history.all("death"))
        verdict.check(76, is_alive, call, f"the worker at port {call.port} died")
    for call in history.all("drill"):
        verdict.check(call.promise, call.holds, call, f"it is not so that {call.about}")
    for call in history.ok("hauling"):
        verdict.check(27, not call.stuck, call, "a large request, or a read of a view under it, has not ended")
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


def check(history, verdict):
    for part in check_errors, check_nodes, check_resumption:
        part(history, verdict)
