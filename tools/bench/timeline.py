"""Prints where the time of a benchmark's new views went, as Markdown tables. docs/large-runs.md describes the input.

A view's build is cut into phases, which each worker ends at a time of its own. Until 90% of the workers have ended a
phase, each moment of their cores is counted as computing, sending, on disk or waiting. What a worker waits for follows
from its log.
"""

import argparse
import json
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Span = tuple[float, float]
Times = NDArray[np.float64]

#: The resolution at which idle time is attributed, in seconds.
TICK_S = 0.01
UNITS = {"s": 1.0, "ms": 1e-3, "µs": 1e-6, "ns": 1e-9}
READY = re.compile(r"^([\d.]+) (\w+) is ready after ([\d.]+) s$", re.MULTILINE)
STAGE = re.compile(r"\((\d+), (\d+), (true|false),")
USES = [
    "computing",
    "sending",
    "on disk",
    "stolen",
    "for an epoch",
    "for an upload",
    "for other workers",
    "for the rest",
]


def seconds(duration: str) -> float:
    """Parses a duration as Rust prints it, such as `1.5ms`."""
    number = duration.rstrip("smµn")
    return float(number) * UNITS[duration[len(number) :]]


@dataclass
class Worker:
    name: str
    samples: NDArray[Any]
    epochs: list[Span] = field(default_factory=list)
    uploads: list[Span] = field(default_factory=list)
    #: When each step of a backfill ended, its view, whether it scanned, and the time that it took.
    steps: list[tuple[float, int, bool, float]] = field(default_factory=list)
    #: For each epoch's end, the stage of each view that was being built, and whether this worker had finished that.
    stages: list[tuple[float, dict[int, tuple[int, bool]]]] = field(default_factory=list)

    @classmethod
    def read(cls, folder: Path) -> "Worker":
        worker = cls(folder.name, np.genfromtxt(folder / "samples.csv", delimiter=",", names=True))
        for line in (folder / "node.log").read_text().splitlines():
            worker.note(json.loads(line))
        return worker

    def note(self, event: dict[str, Any]) -> None:
        at = datetime.fromisoformat(event["timestamp"]).timestamp()
        match event["message"]:
            case "ran an epoch":
                self.epochs.append((at - int(event["total_ms"]) / 1000, at))
                found = STAGE.findall(event["stages"])
                self.stages.append((at, {int(view): (int(stage), done == "true") for view, stage, done in found}))
            case "finished a step":
                view = int(event["view"].removeprefix("RelationId(").removesuffix(")"))
                self.steps.append((at, view, event["is_scan"], seconds(event["time"])))
            case "stored a shipment" | "flushed":
                self.uploads.append((at - seconds(event["took"]), at))

    def gains(self, column: str, ticks: Times) -> Times:
        """How much a counter has risen between each two of `ticks`."""
        return np.diff(np.interp(ticks, self.samples["time"], self.samples[column]))

    def uses(self, span: Span, done_at: float) -> Counter[str]:
        """The milliseconds of its cores in `span`, by their use. It has ended the phase at `done_at`."""
        ticks = np.arange(span[0], span[1] + TICK_S, TICK_S)
        program, idle, now = self.gains("program", ticks), self.gains("idle", ticks), ticks[:-1]
        uses = {
            "computing": program,
            # Outside the worker's process, a machine only moves packets and writes files back.
            "sending": self.gains("user", ticks) + self.gains("kernel", ticks) - program,
            "on disk": self.gains("iowait", ticks),
            "stolen": self.gains("steal", ticks),
        }
        waits = {
            "for other workers": now >= done_at,
            "for an epoch": within(now, self.epochs),
            "for an upload": within(now, self.uploads),
            "for the rest": np.ones_like(now, dtype=bool),
        }
        for cause, applies in waits.items():
            uses[cause], idle = idle * applies, idle * ~applies
        return Counter({use: max(0, round(1000 * amounts.sum())) for use, amounts in uses.items()})

    def phase_ends(self, view: int, sent: float) -> dict[str, float]:
        """When it ended each phase of a view's build, in order."""
        seen = [(at, *stages[view]) for at, stages in self.stages if view in stages and at >= sent]
        ends = {"defined": seen[0][0]}
        for stage in sorted({stage for _, stage, _ in seen}):
            reports = [(at, done) for at, other, done in seen if other == stage]
            done_at = next((at for at, done in reports if done), reports[-1][0])
            scans = [at for at, other, is_scan, _ in self.steps if other == view and is_scan]
            ends[f"stage {stage + 1}: scanned"] = max([reports[0][0], *(at for at in scans if at <= done_at)])
            ends[f"stage {stage + 1}: delivered"] = done_at
        ends["admitted"] = next(at for at, _ in self.stages if at > seen[-1][0])
        return ends


def within(times: Times, spans: list[Span]) -> NDArray[np.bool_]:
    starts, ends = (np.sort([span[side] for span in spans]) for side in (0, 1))
    return np.searchsorted(starts, times, "right") > np.searchsorted(ends, times, "right")


@dataclass
class Phase:
    """One phase of one view's build, or the sum of several."""

    #: The seconds until half of the workers, 90% and all had ended it, from when all had ended the phase before.
    ends: Times = field(default_factory=lambda: np.zeros(3))
    uses: Counter[str] = field(default_factory=Counter)
    #: How often each worker was the last.
    last: Counter[str] = field(default_factory=Counter)

    def __add__(self, other: "Phase") -> "Phase":
        return Phase(self.ends + other.ends, self.uses + other.uses, self.last + other.last)

    def cells(self) -> list[str]:
        shares = (f"{100 * self.uses[use] / max(1, self.uses.total()):.0f}" for use in USES)
        last = ", ".join(f"{name} ({count})" for name, count in self.last.most_common(2))
        return [*(f"{end:.2f}" for end in self.ends), *shares, last]


def phases(sent: float, readable: float, workers: list[Worker]) -> dict[str, Phase]:
    """The phases of the view whose CREATE was `sent` then, in order."""
    earlier = {view for at, stages in workers[0].stages if at < sent for view in stages}
    view = min(view for at, stages in workers[0].stages if at >= sent for view in stages if view not in earlier)
    ends = [worker.phase_ends(view, sent) | {"committed and read": readable} for worker in workers]
    began, found = sent, {}
    for name in ends[0]:
        times = np.maximum([end[name] for end in ends], began)
        half, most, last = np.percentile(times, [50, 90, 100])
        uses = sum((worker.uses((began, most), at) for worker, at in zip(workers, times, strict=True)), Counter[str]())
        slowest = Counter([workers[times.argmax()].name] if last > most else [])
        found[name], began = Phase(np.array([half, most, last]) - began, uses, slowest), last
    return found


def print_table(rows: dict[str, Phase]) -> None:
    columns = ["", "half, s", "90%", "last", *USES, "most often last"]
    for cells in [columns, ["---"] * len(columns), *([name, *phase.cells()] for name, phase in rows.items())]:
        print("|", " | ".join(cells), "|")
    print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bench", type=Path, help="the benchmark's output, each line after its Unix time")
    parser.add_argument("workers", type=Path, nargs="+", help="a folder for each, with node.log and samples.csv")
    options = parser.parse_args()
    workers = [Worker.read(folder) for folder in options.workers]
    by_view, by_kind = {}, defaultdict[str, Phase](Phase)
    for at, view, took in READY.findall(options.bench.read_text()):
        for name, phase in phases(float(at) - float(took), float(at), workers).items():
            by_view[f"{view}: {name}"] = phase
            by_kind[re.sub(r"^stage (?!1:)\d+", "later stages", name)] += phase
    print_table(by_view)
    by_kind.update({name: by_kind.pop(name) for name in ("admitted", "committed and read")})
    print_table(by_kind | {"in all": sum(by_kind.values(), Phase())})


if __name__ == "__main__":
    main()
