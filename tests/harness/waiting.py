"""Tests wait for conditions, not for the clock, so a slow machine makes them slower and never wrong."""

import os
import threading
import time
from concurrent.futures import Future

#: How long anything may take before it counts as stuck. Lower it to debug a hang.
PATIENCE_S = float(os.environ.get("SEAMLINE_PATIENCE_S", 120))


def until(condition, what):
    """Polls until `condition` returns something true, and returns that."""
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return result


def in_background(function, *arguments):
    """Calls `function` on a thread that can't keep the test run from ending."""
    future = Future()

    def run():
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future
