"""Prints where the time of a benchmark's new views went, as Markdown tables. docs/large-runs.md says how to record the input.

A view's build is cut into phases, which each worker ends at a time of its own. Until 90% of the workers have ended a phase,
each moment of their cores is counted as computing, sending, on disk or waiting. What a worker waits for follows from its log.
"""

import argparse
import json
import re
from collections import Counter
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
USES = ["computing", "sending", "on disk", "stolen", "for an epoch", "for an upload", "for other workers", "for the rest"]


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
        """The seconds of its cores in `span`, by their use. It has nothing left to do for the phase from `done_at` on."""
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


def row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def shares(uses: Counter[str]) -> list[str]:
    return [f"{100 * uses[use] / max(1, uses.total()):.0f}" for use in USES]


def print_view(name: str, sent: float, readable: float, workers: list[Worker]) -> Counter[str]:
    """Prints a row for each phase. Returns the use of the cores up to the phases' 90%."""
    earlier = {view for at, stages in workers[0].stages if at < sent for view in stages}
    view = min(view for at, stages in workers[0].stages if at >= sent for view in stages if view not in earlier)
    ends = [worker.phase_ends(view, sent) for worker in workers]
    step_times = [sum(took for _, other, _, took in worker.steps if other == view) for worker in workers]
    began, in_all = sent, Counter[str]()
    for phase in ends[0]:
        times = np.array([end[phase] for end in ends])
        half, most, last = np.percentile(times, [50, 90, 100])
        uses = sum((worker.uses((began, most), at) for worker, at in zip(workers, times, strict=True)), Counter[str]())
        slowest = int(times.argmax())
        why = f"{workers[slowest].name}, {step_times[slowest] / np.median(step_times):.1f}"
        row(name, phase, *(f"{at - sent:.2f}" for at in (half, most, last)), *shares(uses), why)
        began, in_all = max(began, most), in_all + uses
    uses = sum((worker.uses((began, readable), readable) for worker in workers), Counter[str]())
    row(name, "committed and read", "", "", f"**{readable - sent:.2f}**", *shares(uses), "")
    return in_all + uses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bench", type=Path, help="the benchmark's output, each line after its Unix time")
    parser.add_argument("workers", type=Path, nargs="+", help="a folder for each, with node.log and samples.csv")
    options = parser.parse_args()
    workers = [Worker.read(folder) for folder in options.workers]
    columns = ["view", "phase", "half, s", "90%", "last", *USES, "the last, and its steps' time over the median"]
    row(*columns)
    row(*["---"] * len(columns))
    in_all = Counter[str]()
    for at, name, took in READY.findall(options.bench.read_text()):
        in_all += print_view(name, float(at) - float(took), float(at), workers)
    row("all", "", "", "", "", *shares(in_all), "")


if __name__ == "__main__":
    main()
