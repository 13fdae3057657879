"""Watching what a process holds, as the operating system sees it."""

import contextlib
import os
import re
import signal
import threading
from pathlib import Path
from types import SimpleNamespace

from .marks import shows_bug
from .waiting import in_background

#: How much of its `--memory` a node may be seen to hold. This never rises: a node that takes more has a bug.
TOLERANCE = 1.25


def resident_mib(node):
    """What a node holds, mapped files aside. Nothing, once it has exited."""
    with contextlib.suppress(OSError, TypeError):
        return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10
    return 0


def mib_of(size):
    """A size as a flag takes it, such as `512MiB`."""
    number, unit = re.fullmatch(r"([\d.]+) *([KMGT]?)i?B?", str(size), re.IGNORECASE).groups()
    return float(number) * 1024 ** (" KMGT".index(unit.upper() or " ") - 2)


class MemoryWatch:
    """Notes the most that each node of a cluster holds. A coordinator has no `--memory`, and is allowed `memory`."""

    def __init__(self, folder, memory, pids):
        self.folder, self.memory, self.pids = folder, memory, pids
        self.peaks, self.stop = {}, threading.Event()
        self.watching = in_background(self._watch)

    def _watch(self):
        while not self.stop.wait(0.02):
            for pid in self.pids():
                if (mib := resident_mib(SimpleNamespace(pid=pid))) > self.peaks.get(pid, [0])[0]:
                    self._note(pid, mib)

    def _note(self, pid, mib):
        with contextlib.suppress(OSError):
            argv = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            flags = dict(zip(argv, argv[1:]))
            # The id may have passed to a stranger.
            if str(self.folder) in " ".join(argv):
                self.peaks[pid] = mib, mib_of(flags.get("--memory", self.memory)), flags.get("--name", argv[1])
                # Its test has failed, and the machine is to be spared.
                if mib > 2 * self.peaks[pid][1] + 1024:
                    os.kill(pid, signal.SIGKILL)

    def excesses(self):
        """Stops watching, and says which nodes took too much. Whoever asks first must judge that, as it is told only once."""
        self.stop.set()
        self.watching.result()
        peaks, self.peaks = self.peaks.values(), {}
        return [f"{name} has {memory:.0f} MiB, and took {mib}" for mib, memory, name in peaks if mib > memory * TOLERANCE]


@contextlib.contextmanager
def peak_of(measure):
    peak, stop = [0], threading.Event()

    def watch():
        while not stop.wait(0.005):
            peak[0] = max(peak[0], measure())

    watching = in_background(watch)
    try:
        yield peak
    finally:
        stop.set()
    watching.result()


@contextlib.contextmanager
def within_memory(node, memory_mib):
    """The node must live, and stay within a quarter more than its memory. At twice as much it is killed, so that a
    test that has failed spares the machine."""

    def measure():
        if (mib := resident_mib(node)) > 2 * memory_mib:
            os.kill(node.pid, signal.SIGKILL)
        return mib

    try:
        with peak_of(measure) as peak:
            yield
    finally:
        print(f"at most {peak[0]} MiB")
        assert peak[0] <= memory_mib * TOLERANCE, f"{node.name} has {memory_mib} MiB, and took {peak[0]}"
    assert resident_mib(node), f"{node.name} has died"


@contextlib.contextmanager
def shows_excess_memory(cluster):
    """In the place of `within_memory`, where taking too much is the known issue. It excuses no failure of the block."""
    try:
        with peak_of(lambda: max(map(resident_mib, cluster.workers))) as peak:
            yield
    finally:
        excesses = cluster.memory_watch.excesses()
    assert all(excess.startswith("worker") for excess in excesses), excesses
    with shows_bug():
        assert not excesses and peak[0] <= mib_of(cluster.flags["memory"]) * TOLERANCE, f"a worker took {peak[0]} MiB"
