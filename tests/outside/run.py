"""One run: start everything, deal the faults, let the clients finish, and restore some of the backups."""

import contextlib
import multiprocessing
import os
import random
import shutil
import subprocess
import threading
import time
from types import SimpleNamespace

from harness.bucket import Bucket
from harness.cluster import BINARY
from harness.postgres import Upstream

from . import load, queries
from .client import Client
from .history import History, Recorder
from .load import views, writes
from .load.changes import USER_PASSWORD
from .nemesis import RECOVERY_LIMIT_S, Nemesis
from .nodes import MEMORY_MIB, PASSWORD, Nodes

RESTORED_BACKUPS = 2


@contextlib.contextmanager
def processes(*jobs):
    """Runs each function with its arguments in a process, which is killed when the block ends."""
    started = [multiprocessing.get_context("fork").Process(target=job[0], args=job[1:], daemon=True) for job in jobs]
    for process in started:
        process.start()
    try:
        yield started
    finally:
        for process in started:
            process.kill()
            process.join()


def finishes(*job):
    """Whether the job succeeds in the time that a recovery may take."""
    with processes(job) as [process]:
        process.join(RECOVERY_LIMIT_S)
        return process.exitcode == 0


@contextlib.contextmanager
def watched(nodes, recorder):
    """Records each node's peak of memory, and what its log shouldn't hold."""
    stop = threading.Event()

    def watch():
        while not stop.wait(0.1):
            for node in nodes.all:
                node.measure()

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield
    finally:
        stop.set()
    for node in nodes.all:
        if node.log.exists():
            lines = node.log.read_text(errors="replace").splitlines()
            panics = [" ".join(lines[at : at + 2]) for at, line in enumerate(lines) if "panicked at" in line]
            leaks = [line for line in lines if any(word in line for word in (PASSWORD, USER_PASSWORD, "hunter2"))]
            fields = {"peak_mib": node.peak_mib, "limit_mib": MEMORY_MIB, "panics": panics, "leaks": leaks}
            recorder.note("node", node=node.name, **fields)


def await_rounds(run, names, recorder):
    """Gives every client the time to finish what it is doing, and the sink and the source to catch up."""
    with recorder.call("calm") as call:
        call.stuck = names
        while call.stuck and time.monotonic() < call.start + RECOVERY_LIMIT_S:
            time.sleep(10)
            finished = {done.client for done in History.load(run.history).all("round") if done.end > call.start}
            call.stuck = sorted(set(names) - finished)


def read_copy(run):
    client = Client(run, "restored")
    while not views.reader(client).ok or not writes.auditor(client).ok:
        pass
    while client.insist("sources", "SELECT DISTINCT state FROM seamline.sources").rows != [["stopped"]]:
        time.sleep(0.1)
    client.insist("write", "DELETE FROM events")
    client.insist("look", "SELECT * FROM totals", promise=58, allowed=[[]])


def restore(run, folder, epoch, workers, recorder):
    """Starts a cluster from a backup. Its history is recorded inside the `restore` call."""
    nodes = Nodes(folder, workers)
    copy = SimpleNamespace(**vars(run) | {"ports": nodes.ports, "history": folder / "history.jsonl"})
    folder.mkdir()
    with recorder.call("restore", backup_epoch=epoch) as call:
        argv = [BINARY, "restore", "--from", run.backups, "--store", nodes.store, "--epoch", str(epoch)]
        done = subprocess.run(argv, capture_output=True, text=True)
        call.message, call.failed = done.stderr, bool(done.returncode)
        if not call.failed:
            with nodes, watched(nodes, recorder):
                call.failed = not finishes(read_copy, copy)
            call.calls = History.load(copy.history).calls


def record(options, folder):
    """Leaves `history.jsonl` and the nodes' logs in `folder`."""
    # The harness takes a range of ports for each of pytest's workers. This is one that they don't reach.
    os.environ["PYTEST_XDIST_WORKER"] = f"gw{60 + os.getpid() % 80}"
    history, chance = folder / "history.jsonl", random.Random(options.seed)
    recorder = Recorder(history, "nemesis")
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: [shutil.rmtree(path) for path in folder.iterdir() if path.is_dir()])
        upstream = stack.enter_context(Upstream())
        bucket = stack.enter_context(Bucket()) if options.bucket else None
        nodes = Nodes(folder, options.workers, bucket)
        run = SimpleNamespace(history=history, seed=options.seed, ports=nodes.ports, upstream=upstream, store=nodes.store)
        run.producers, run.backups = queries.PRODUCERS, folder / "backups"
        run.environment = bucket.flags()["environment"] if bucket else {}
        kinds = {kind: clients for kind, clients in load.CLIENTS.items() if kind not in options.without}
        jobs = [(load.repeat, run, name, function) for function, names in kinds.values() for name in names]
        endless = ("producer", "subscriber", "upstream_writer")
        with nodes, watched(nodes, recorder):
            assert finishes(load.prepare, Client(run, "prepare")), f"the cluster did not start: see {folder}"
            with processes(*jobs):
                time.sleep(5)
                nemesis = Nemesis(nodes, upstream, recorder, chance)
                if nemesis.run(options.faults):
                    await_rounds(run, [name for kind in kinds if kind not in endless for name in kinds[kind][1]], recorder)
                nemesis.revive_the_dead()
        epochs = sorted({call.backup_epoch for call in History.load(history).all("backup") if call.backup_epoch})
        for epoch in chance.sample(epochs, min(RESTORED_BACKUPS, len(epochs))):
            restore(run, folder / f"restored-{epoch}", epoch, chance.randrange(1, 4), recorder)
