"""How often each promise was put to the test, and what broke it."""

import bisect
import itertools
import re
from collections import Counter, defaultdict

PROMISES = [*range(1, 91), 132, *range(169, 173)]
SHOWN_PER_PROMISE = 8
#: Violations whose descriptions begin alike for so long, numbers aside, are shown as one.
LIKENESS_CHARS = 110


def reached(history):
    """How often the run came to what is hard to bring about."""
    losses = [it for it in history.all("fault") if it.kind in ("kill_worker", "kill_during_load", "spoil_folder")]
    met = [load for load in history.ok("freight") if any(load.start < (it.killed_at or 0) < load.end for it in losses)]
    return {
        "builders' processor seconds": round(sum(it.cpu_s or 0 for it in history.all("node") if "builder" in it.node)),
        "views with spread keys": len(history.all("built", is_spread=True)),
        "loads": len(history.ok("freight")),
        "loads that went on past a kill": sum(not load.notices for load in met),
        "loads that started over": sum(bool(load.notices) for load in history.ok("freight")),
        "snapshots": len({(call.table, call.epoch) for call in history.ok("snapshot") if call.epoch}),
        "reads that met too few levels": len(history.all("read", error="55S02")),
        "backfills under way at the upgrade": sum(len(call.unfinished or []) for call in history.all("fault")),
    }


class Verdict:
    def __init__(self, is_timed):
        self.is_timed = is_timed
        self.exercised, self.broken, self.times = Counter(), defaultdict(list), defaultdict(list)

    def check(self, promise, holds, call, why):
        self.exercised[promise] += 1
        if not holds:
            self.broken[promise].append((call, why))

    def time(self, promise, seconds, limit_s, call, about):
        """Times depend on the machine, so they are reported apart, and break a promise only if the run is timed."""
        self.times[promise, limit_s].append((seconds, about))
        if self.is_timed:
            self.check(promise, seconds <= limit_s, call, f"{about} {seconds:.1f} s")

    def counts(self, history):
        """What a campaign adds up."""
        times, late = Counter(), Counter()
        for (promise, limit_s), taken in sorted(self.times.items()):
            times[promise] += len(taken)
            late[promise] += sum(seconds > limit_s for seconds, _ in taken)
        broken = {promise: len(calls) for promise, calls in sorted(self.broken.items())}
        run = {"flags": "".join(it.flags for it in history.all("shape")), "faults": len(history.all("fault")), "calls": len(history.calls)}
        return run | {"reached": reached(history), "checks": self.exercised, "broken": broken, "times": times, "late": late}

    def report(self, history):
        faults = history.all("fault")
        lines = [f"{len(history.calls)} calls, {len(faults)} faults: {dict(Counter(fault.kind for fault in faults))}"]
        lines.append(f"errors: {dict(Counter(call.error for call in history.calls if call.error))}")
        lines.append(f"peak MiB: {[(node.node, node.peak_mib) for node in history.all('node')]}")
        lines.append(f"largest manifest: {max((call.rows[0][0] or 0 for call in history.ok('sizes')), default=0)} bytes")
        lines.append(f"seen to trail: {dict(Counter(view for call in history.ok('trailing') for view, _ in call.rows))}")
        lines.append(f"transactions staged: {sum(node.staged or 0 for node in history.all('node'))}")
        lines.append(f"large or impatient writes: {dict(Counter(call.error or 'done' for call in history.all('gamble')))}")
        lines.append(f"reached: {reached(history)}")
        for promise, count in sorted(self.exercised.items()):
            broken = self.broken.get(promise, [])
            lines.append(f"row {promise:2}: {count:6} checks, {f'{len(broken)} BROKEN' if broken else 'held'}")
            kinds = defaultdict(list)
            for call, why in broken:
                kinds[re.sub(r"[-\d]+", "", f"{call.client} {call.op} {why}")[:LIKENESS_CHARS]].append((call, why))
            for (call, why), *alike in list(kinds.values())[:SHOWN_PER_PROMISE]:
                last = next((fault.kind for fault in reversed(faults) if fault.start < call.end), "no fault")
                when = f"{call.start - history.calls[0].start:.1f} s, after {last}"
                lines.append(f"    {1 + len(alike)} like {call.client} {call.op} {call.id} at {when}: {why[:400]}")
        for (promise, limit_s), times in sorted(self.times.items()):
            late = sorted(it for it in times if it[0] > limit_s)
            lines.append(f"row {promise:2}: {len(times):6} times, {len(late)} over {limit_s} s, the worst {max(times)[0]:.1f} s")
            worst = {about.split(",")[0]: f"    {about} {seconds:.1f} s" for seconds, about in late}
            lines += worst.values()
        tried = {*self.exercised, *(promise for promise, _ in self.times)} - {0}
        return "\n".join([*lines, f"not exercised: {[promise for promise in PROMISES if promise not in tried]}"])


class Highest:
    """The highest of some values up to each moment, which is a time or an epoch."""

    def __init__(self, values_at):
        values_at = sorted(values_at)
        self.moments = [moment for moment, _ in values_at]
        self.highest = list(itertools.accumulate((value for _, value in values_at), max, initial=0))

    def by(self, moment):
        return self.highest[bisect.bisect_right(self.moments, moment)]
