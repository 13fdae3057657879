"""Child processes that end with the test run, however that ends."""

import ctypes
import signal
import subprocess
import sys
from pathlib import Path

PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)


def spawn(argv, log, parting_signal=signal.SIGTERM, **options):
    """Starts a process with its output in the file `log`. On Linux it gets `parting_signal` if we die first."""

    def die_with_parent():
        if sys.platform == "linux":
            LIBC.prctl(PR_SET_PDEATHSIG, int(parting_signal))

    with open(log, "ab") as output:
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
        return subprocess.Popen(argv, preexec_fn=die_with_parent, **streams, **options)


def is_exiting(pid):
    """Whether its first thread has gone and others have yet to. One that waits for a core can still make a file."""
    try:
        return not Path(f"/proc/{pid}/cmdline").read_bytes() and len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
    except OSError:
        return False


def is_running(pid, folder):
    """Whether `pid` is a live process that was started on `folder`, and not a stranger that has inherited the id."""
    try:
        return bytes(folder) in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False
