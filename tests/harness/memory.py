"""Watching what a process holds, as the operating system sees it."""

import contextlib
import re
import threading
from pathlib import Path

from .waiting import in_background


def resident_mib(node):
    """What a node holds, mapped files aside."""
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10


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
def within_memory(worker, memory_mib):
    """The worker must live, and stay within a quarter more than its memory, mapped files aside."""
    with peak_of(lambda: resident_mib(worker)) as peak:
        yield
    print(f"at most {peak[0]} MiB")
    assert peak[0] <= memory_mib * 1.25
