"""Watching what a process holds, as the operating system sees it."""

import contextlib
import os
import re
import signal
import threading
from pathlib import Path

from .waiting import in_background


def resident_mib(node):
    """What a node holds, mapped files aside. Nothing, once it has exited."""
    with contextlib.suppress(OSError, TypeError):
        return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10
    return 0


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
        assert peak[0] <= memory_mib * 1.25, f"{node.name} has {memory_mib} MiB, and took {peak[0]}"
    assert resident_mib(node), f"{node.name} has died"
