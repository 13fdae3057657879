"""How long clients waited: while a fault lasted, after it, and with none.

A wait is cut off where something else begins that could excuse it, so each time is a lower bound of what its promise limits.
"""

import bisect
import itertools
import math

from .verdict import Highest

FRESH_S, RESUME_S, CALL_WAIT_S = 5, 10, 6
#: What a node may take to exit, or a call to fail, once its time is up.
SLACK_S = 1
#: The producers whose tables are always there.
STEADY = "abcwr"
#: Faults of one node or link, with the promise by which commits go on while they last.
LONE_FAULTS = dict.fromkeys(["kill_worker", "kill_leader", "pause_worker", "pause_leader", "cut_off_standby"], 62)
LONE_FAULTS |= dict.fromkeys(["kill_during_load", "kill_builder", "pause_builder", "cut_builder"], 62)
LONE_FAULTS |= dict.fromkeys(["cut_peers", "cut_store", "cut_log", "cut_pair", "cut_from_leader"], 63)
LONE_FAULTS |= dict.fromkeys(["drop_large_packets", "kill_connections_silently", "refuse_reads", "refuse_writes", "deafen_leader"], 63)
PLANNED = ("join", "drain")


def advances(marks):
    """The moments at which the highest of some values rose, and those values."""
    seen = Highest(marks)
    rises = [(at, new) for at, (old, new) in zip(seen.moments, itertools.pairwise(seen.highest)) if new > old]
    return [at for at, _ in rises], [value for _, value in rises]


def gaps(moments, start, end):
    return itertools.pairwise([start, *(at for at in moments if start < at < end), end])


def overlap(call, start, end):
    return max(0, min(call.end, end) - max(call.start, start))


def is_overloaded(history, start, end):
    return any(overlap(it, start - RESUME_S, end) for it in history.all("flood") if it.sent or not it.ok)


def excused_s(fault, streams, start, end):
    """What a producer lost by its own choice of worker: a paused one can't tell it, and any may keep a new call waiting."""
    streams = [it for it in streams if it.port in (fault.ports or [])]
    if fault.kind == "pause_worker":
        return sum(overlap(it, start, end) for it in streams)
    return sum(min(overlap(it, start, end), CALL_WAIT_S + SLACK_S) for it in streams if it.start > fault.start)


def measure_faults(history, verdict):
    faults = history.ok("fault")
    ended = max((call.end for op in ("recovery", "calm") for call in history.ok(op)), default=0)
    for name in STEADY:
        moments, _ = advances((call.end, call.offset) for call in history.all("acknowledgement", producer=name))
        streams = history.all("stream", producer=name)
        for fault, until in zip(faults if moments else [], [*(fault.start for fault in faults[1:]), math.inf]):
            if is_overloaded(history, fault.start, fault.end + RESUME_S):
                continue
            _, resumed = next(gaps(moments, fault.end, min(until, ended)))
            verdict.time(64, resumed - fault.end, RESUME_S, fault, f"after {fault.kind}, {name} waited")
            if fault.kind in LONE_FAULTS and fault.was_whole:
                waits = (end - start - excused_s(fault, streams, start, end) for start, end in gaps(moments, fault.start, fault.end))
                verdict.time(LONE_FAULTS[fault.kind], max(waits), RESUME_S, fault, f"during {fault.kind} {fault.about or ''}, {name} waited")
    for fault in faults:
        if is_overloaded(history, fault.start, fault.end):
            continue
        if fault.kind in LONE_FAULTS and fault.was_whole:
            # A call may begin before the fault is noticed, and only then wait for the recovery.
            for call in history.all("probe"):
                if (waited := overlap(call, fault.start, fault.end)) and not (fault.kind == "pause_worker" and call.port in fault.ports):
                    verdict.time(65, waited, RESUME_S + CALL_WAIT_S, call, f"during {fault.kind}, {call.statements} took")
        if fault.kind in ("fill_store", "fill_disk") and history.all("watch"):
            waits = (end - start for start, end in gaps([call.end for call in history.ok("watch")], fault.start, fault.end))
            verdict.time(71, max(waits), RESUME_S, fault, "with a full store, nothing was read for")
    for call in history.all("terminate"):
        verdict.time(66, call.end - call.start, 20 + SLACK_S, call, f"after SIGTERM, {call.node} ran for")


def disturbances(history):
    """The spans in which nothing need be fresh."""
    # The clients take a while to start.
    yield -math.inf, next((call.end for call in history.ok("watch") if len(call.reached) == 3), math.inf)
    recoveries = [call.end for call in history.all("recovery")]
    for fault in history.all("fault"):
        if fault.kind not in PLANNED:
            yield fault.start, max(fault.end + RESUME_S, next((at for at in recoveries if at > fault.end), math.inf))
    yield from ((call.start - RESUME_S, call.end + RESUME_S) for call in history.all("death"))
    yield from ((call.start, call.end + RESUME_S) for call in history.all("flood"))


def measure_freshness(history, verdict):
    watches, spans = history.ok("watch"), list(disturbances(history))
    causes = [(26, it) for it in history.all("fault") if it.kind in PLANNED] + [(it.promise, it) for it in history.all("burden")]
    for name in "abc" if watches else "":
        moments, offsets = advances((call.end, call.reached.get(name, 0)) for call in watches)
        for batch in history.all("batch", producer=name):
            if not any(start <= batch.start <= end for start, end in spans):
                at = bisect.bisect_left(offsets, batch.offset)
                seen = min([*moments[at : at + 1], watches[-1].end, *(start for start, _ in spans if start > batch.start)])
                shares = ((overlap(it, batch.start, seen), promise, it.kind) for promise, it in causes if promise)
                share, promise, kind = max(shares, default=(0, 25, None))
                promise, kind = (promise, kind) if share else (25, "the usual load")
                verdict.time(promise, seen - batch.start, FRESH_S, batch, f"under {kind}, a change was unseen for")


def check(history, verdict):
    measure_faults(history, verdict)
    measure_freshness(history, verdict)
