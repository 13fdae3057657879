"""All clients see one sequence of epochs, which only grows and holds all that was acknowledged."""

import itertools
from collections import namedtuple

from ..queries import PRODUCERS
from .answers import offsets_in, version_in
from .verdict import Highest

#: What a client saw of an epoch: producers' offsets, and perhaps the replaced view's `version`.
Sighting = namedtuple("Sighting", "epoch marks promise call")


def sightings(history):
    def offsets(call):
        return {producer: call.offsets.get(producer, 0) for producer in PRODUCERS}

    def version(call):
        return {"version": version_in(call.progress)} if call.progress and not call.is_table else {}

    for call in history.calls:
        if call.offsets is not None:
            yield Sighting(call.epoch, offsets(call) | version(call), 3, call)
        elif call.op in ("subscribed", "received"):
            yield Sighting(call.epoch, offsets_in(call.progress) | version(call), 54 if call.op == "received" else 51, call)
        elif call.op == "snapshot" and call.epoch:
            yield Sighting(call.epoch, offsets_in(call.progress) | version(call), 169, call)
        elif call.op == "restore":
            yield from (Sighting(call.backup_epoch, offsets(read), 56, call) for read in call.copy_history.ok("read"))


def check_contents(history, verdict):
    # Within an epoch reads come first, so that a subscriber, a sink or a backup that differs from them is to blame.
    seen = sorted(sightings(history), key=lambda it: (it.epoch, it.promise))
    for mark in [*PRODUCERS, "version"]:
        acknowledged = Highest((it.epoch, it.offset) for it in history.all("acknowledgement", producer=mark))
        for earlier, later in itertools.pairwise(it for it in seen if mark in it.marks):
            was, now = earlier.marks[mark], later.marks[mark]
            why = f"{mark} is {was} at epoch {earlier.epoch} ({earlier.call.op}), and {now} at {later.epoch}"
            verdict.check(later.promise, now == was if earlier.epoch == later.epoch else now >= was, later.call, why)
            if mark != "version":
                due = acknowledged.by(later.epoch)
                verdict.check(12, now >= due, later.call, f"epoch {later.epoch} has {mark} at {now}, acknowledged {due}")


def check_order(history, verdict):
    reads = [call for call in history.calls if call.offsets is not None]
    epochs = Highest((call.end, call.epoch) for call in history.calls if call.epoch)
    acknowledged = {
        name: Highest((it.end, it.offset) for it in history.all("acknowledgement", producer=name)) for name in PRODUCERS
    }
    replaced = Highest((call.end, call.version) for call in history.ok("replace"))
    versions = {0, *(call.version for call in history.all("replace") if call.may_have_happened)}

    def holds_all_by(moment, promise, read):
        for name, offsets in acknowledged.items():
            has, due = read.offsets.get(name, 0), offsets.by(moment)
            verdict.check(promise, has >= due, read, f"has {name} at {has}, after {due} was acknowledged")
        verdict.check(4, read.epoch >= epochs.by(moment), read, f"epoch {read.epoch} after {epochs.by(moment)}")

    for read in reads:
        holds_all_by(read.start, 5, read)
        if read.ok:
            verdict.check(2, read.epoch == read.last_epoch, read, f"epochs {read.epoch} and {read.last_epoch}")
        if read.progress:
            version, due = version_in(read.progress), replaced.by(read.start)
            verdict.check(43, version >= due and version in versions, read, f"version {version}, after {due} was in")
    for fault in history.all("fault"):
        promise = 14 if fault.kind == "spoil_folder" else 15 if fault.kind.startswith(("pause", "cut")) else 11
        for read in itertools.islice((read for read in reads if read.start > fault.end), 1):
            holds_all_by(fault.end, promise, read)
    for op, promise in ("subscribed", 52), ("received", 54):
        for earlier, later in itertools.pairwise(sorted(history.all(op), key=lambda call: call.client)):
            if earlier.client == later.client:
                verdict.check(promise, later.epoch >= earlier.epoch, later, f"epoch {later.epoch} after {earlier.epoch}")


def check(history, verdict):
    check_contents(history, verdict)
    check_order(history, verdict)
