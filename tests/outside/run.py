"""One run: start everything, deal the faults, let the clients finish, and restore some of the backups."""

import contextlib
import json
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
from harness.iceberg import CatalogBucket
from harness.postgres import Upstream

from . import load, queries
from .client import Client
from .drills import Drills
from .history import History, Recorder
from .load import views, writes
from .load.changes import USER_PASSWORD
from .nemesis import RECOVERY_LIMIT_S, Nemesis
from .nodes import MEMORY_MIB, PASSWORD, SECRET, Nodes
from .towers import TOWERS
from .upgrade import Upgrade

RESTORED_BACKUPS = 2
#: For some eighty statements, on a crowded machine.
PREPARING_LIMIT_S = 300
#: A view may trail for ten minutes.
HAULING_LIMIT_S = 600 + RECOVERY_LIMIT_S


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


def finishes(*job, limit_s=RECOVERY_LIMIT_S):
    """Whether the job succeeds in time."""
    with processes(job) as [process]:
        process.join(limit_s)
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
            leaks = [line for line in lines if any(word in line for word in (PASSWORD, SECRET, USER_PASSWORD, "hunter2"))]
            fields = {"peak_mib": node.peak_mib, "peak_at": node.peak_at, "limit_mib": MEMORY_MIB, "panics": panics, "leaks": leaks}
            fields["cpu_s"] = sum(node.cpu_ticks.values()) / os.sysconf("SC_CLK_TCK")
            recorder.note("node", node=node.name, staged=sum("is being staged" in line for line in lines), **fields)


@contextlib.contextmanager
def small_disk(folder):
    """Mounts a file system that is small enough to be filled, in memory. That takes root."""
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", folder], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def await_rounds(run, names, recorder):
    """Gives every client the time to finish what it is doing, and the sink and the source to catch up."""
    with recorder.call("calm") as call:
        call.stuck = names
        while call.stuck and time.monotonic() < call.start + RECOVERY_LIMIT_S:
            time.sleep(10)
            finished = {done.client for done in History.load(run.history).all("round") if done.end > call.start}
            call.stuck = sorted(set(names) - finished)


def await_hauler(run, nemesis):
    """Deals no fault until the large requests' round is over. Returns whether that came to be."""
    with nemesis.recorder.call("hauling") as call:
        while True:
            time.sleep(3)
            nemesis.revive_the_dead()
            with open(run.history) as lines:
                calls = [json.loads(line) for line in lines if '"hauler_0"' in line and line.endswith("\n")]
            if any(it["op"] in ("round", "client_failure") and it["start"] > call.start for it in calls):
                return True
            if time.monotonic() > max([call.start, *(it["start"] for it in calls if it["op"] == "burden")]) + HAULING_LIMIT_S:
                call.stuck = True
                return False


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
    store = "a bucket" if options.bucket else "a small disk" if options.small_disk else "a folder"
    shape = [options.mix, f"{options.workers} workers", store, options.partitions and f"{options.partitions} partitions", options.brief and "brief"]
    shape += [options.builders and f"{options.builders} builders", options.upgrade_from and "upgraded"]
    shape += [options.without and f"without {len(options.without)} kinds of client"]
    clock = {"unix_time": time.time()}  # To find a call's moment in the nodes' logs.
    recorder.note("shape", **clock, flags=", ".join(filter(None, [*shape, options.timed and "timed"])), towers=TOWERS)
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: [shutil.rmtree(path) for path in folder.iterdir() if path.is_dir()])
        upstream = stack.enter_context(Upstream())
        is_large = options.mix in ("large", "all")
        lake = stack.enter_context(CatalogBucket()) if is_large else None
        bucket = (lake or stack.enter_context(Bucket())) if options.bucket else None
        nodes = Nodes(folder, options.workers, bucket, options.partitions, options.builders, lake)
        if options.small_disk:
            stack.enter_context(small_disk(nodes.store))
        run = SimpleNamespace(history=history, seed=options.seed, ports=nodes.ports, upstream=upstream, store=nodes.store)
        run.producers, run.backups, run.mix = queries.PRODUCERS, folder / "backups", options.mix
        run.external, run.is_large, run.lake, run.catalog = folder / "external", is_large, lake, nodes.catalog
        run.last_call = folder / "last-call"  # Once this file exists, no fault or large request begins.
        run.environment = bucket.flags()["environment"] if bucket else {}
        kinds = {kind: clients for kind, clients in load.CLIENTS.items() if kind in load.MIXES[run.mix] - {*options.without}}
        jobs = [(load.repeat, run, name, function) for function, names in kinds.values() for name in names]
        endless = ("producer", "subscriber", "upstream_writer", "publisher", "bulk_subscriber")
        upgrade = Upgrade(nodes, options.upgrade_from)
        with nodes, watched(nodes, recorder):
            assert finishes(load.prepare, Client(run, "prepare"), limit_s=PREPARING_LIMIT_S), f"the cluster did not start: see {folder}"
            early = [job for job in jobs if job[2].startswith(Upgrade.WRITERS) or job[2] in queries.PRODUCERS]
            with contextlib.ExitStack() as clients:
                clients.enter_context(processes(*early))
                upgrade.run(run, recorder, chance, finishes)
                clients.enter_context(processes(*(job for job in jobs if job not in early)))
                time.sleep(5)
                nemesis = Nemesis(nodes, upstream, recorder, chance, options)
                hauled = lambda: "hauler" not in kinds or await_hauler(run, nemesis)
                is_well = (options.brief or hauled()) and nemesis.run(options.faults)
                run.last_call.touch()
                if is_well := is_well and hauled():
                    await_rounds(run, [name for kind in kinds if kind not in endless for name in kinds[kind][1]], recorder)
                nemesis.revive_the_dead()
            if is_well and not bucket:
                Drills(run, nemesis, finishes).run()
        epochs = sorted({call.backup_epoch for call in History.load(history).all("backup") if call.backup_epoch})
        for epoch in chance.sample(epochs, min(RESTORED_BACKUPS, len(epochs))):
            restore(run, folder / f"restored-{epoch}", epoch, chance.randrange(1, 4), recorder)
