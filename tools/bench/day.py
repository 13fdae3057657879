"""The whole day of docs/large-runs.md on one machine, with its five faults. It judges progress, and not staleness.

Every new view must be ready and exact, every worker that runs must own partitions in the end, and two minutes after the
load has stopped no view may trail. Flags after `--` go to `seamline up`.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psycopg

#: The length of the day for which the faults' times are given, in seconds.
FULL_DAY_S = 792
#: How long after the load every view must be ready, and every worker must own partitions.
REST_S = 120
#: The benchmark's exit code if all its views were exact, but some were late.
ONLY_LATE = 3


class Day:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: Path = options.dir
        self.processes: list[subprocess.Popen[bytes]] = []
        self.nodes: list[dict[str, Any]] = []
        self.began = time.monotonic()

    def spawn(self, log: str, *argv: object) -> subprocess.Popen[bytes]:
        with (self.folder / f"{log}.log").open("ab") as file:
            process = subprocess.Popen(list(map(str, argv)), stdout=file, stderr=file, start_new_session=True)
        self.processes.append(process)
        return process

    def say(self, text: str) -> None:
        print(f"{time.monotonic() - self.began:6.0f} s  {text}", flush=True)

    @property
    def workers(self) -> list[dict[str, Any]]:
        return [node for node in self.nodes if node["role"] == "worker"]

    def sql(self, query: str) -> list[tuple[Any, ...]]:
        """Asks the first worker, which no fault strikes."""
        with psycopg.connect(self.workers[0]["sql"], autocommit=True, connect_timeout=20) as session:
            return session.execute(query).fetchall()

    def start(self) -> subprocess.Popen[bytes]:
        """Starts the cluster and the benchmark, and returns the latter when its day begins."""
        options, listing = self.options, self.folder / "cluster.json"
        size = f"--workers {options.workers} --coordinators 2 --threads 1 --second-homes on --port 0 --no-restart"
        up = self.spawn("up", options.binary, "up", "--dir", self.folder, *size.split(), *options.up)
        wait_for(listing.exists, up)
        self.nodes = json.loads(listing.read_text())["nodes"]
        day = f"--scenario whole-day --seconds {options.seconds} --load-seconds {options.seconds + 2} --seed 1"
        load = f"--variant hot-key --standing {options.standing} --rows {options.rows} --rate {options.rate}"
        flags = f"--connect {self.workers[0]['sql']} {day} {load} --max-staleness unlimited"
        bench = self.spawn("bench", options.binary, "bench", *flags.split(), "--trace", self.folder / "day.csv")
        threading.Thread(target=self.watch, daemon=True).start()
        wait_for((self.folder / "day.csv").exists, bench)
        self.say("the day begins")
        self.began = time.monotonic()
        return bench

    def unsettled(self) -> list[str]:
        """The views that trail or aren't ready, and the workers without partitions."""
        rows = self.sql('SELECT state, "trailing" FROM seamline.views')
        views = Counter("trailing" if trails else state for state, trails in rows if trails or state != "ready")
        idle = self.sql("SELECT name, state, error FROM seamline.nodes WHERE role = 'worker' AND partitions = 0")
        workers = [f"{name} is {state} ({error})" for name, state, error in idle]
        if len(workers) > 6:
            workers = [f"{len(workers)} workers have no partitions"]
        return [f"{count} {state}" for state, count in sorted(views.items())] + workers

    def watch(self) -> None:
        last = None
        while True:
            try:
                state = "; ".join(self.unsettled()) or "settled"
            except psycopg.Error as error:
                state = f"no status: {error}"
            if state != last:
                self.say(last := state)
            time.sleep(3)

    def sleep_until(self, second_of_full_day: float) -> None:
        time.sleep(max(0, self.began + second_of_full_day * self.options.seconds / FULL_DAY_S - time.monotonic()))

    def strike(self, node: dict[str, Any], how: signal.Signals) -> None:
        self.say(f"{how.name} to {node['name']}")
        os.kill(node["pid"], how)

    def make_faults(self) -> None:
        slowed, killed, drained = (self.workers[len(self.workers) * part // 4] for part in (1, 2, 3))
        self.sleep_until(144)
        self.say(f"{slowed['name']} runs at half speed for 45 s")
        for how in [signal.SIGSTOP, signal.SIGCONT] * 225:
            os.kill(slowed["pid"], how)
            time.sleep(0.1)
        self.sleep_until(264)
        self.strike(killed, signal.SIGKILL)
        self.sleep_until(384)
        for name in ("joiner-1", "joiner-2"):
            argv = list(self.workers[0]["argv"])
            for flag, value in {"--name": name, "--dir": self.folder / name, "--port": 0}.items():
                argv[argv.index(flag) + 1] = value
            self.say(f"{name} starts")
            self.spawn(name, *argv)
        self.sleep_until(504)
        self.strike(drained, signal.SIGTERM)
        self.sleep_until(624)
        [(leader,)] = self.sql("SELECT name FROM seamline.nodes WHERE is_leader")
        self.strike(next(node for node in self.nodes if node["name"] == leader), signal.SIGKILL)
        self.sleep_until(FULL_DAY_S)

    def run(self) -> bool:
        bench = self.start()
        self.make_faults()
        deadline = time.monotonic() + REST_S
        while (unsettled := self.unsettled()) and time.monotonic() < deadline:
            time.sleep(1)
        self.say(f"at rest: {'; '.join(unsettled) or 'all views are ready, and all workers own partitions'}")
        if unsettled:
            return False
        self.say(f"the benchmark exits with {bench.wait()}; see {self.folder / 'bench.log'}")
        return bench.returncode in (0, ONLY_LATE)

    def stop(self) -> None:
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)


def wait_for(condition: Callable[[], bool], process: subprocess.Popen[bytes]) -> None:
    while not condition():
        if process.poll() is not None:
            sys.exit(f"{process.args!r} has exited")
        time.sleep(0.1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder for the cluster and the logs")
    parser.add_argument("--binary", default="target/release/seamline")
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--standing", type=int, default=900)
    parser.add_argument("--rows", type=int, default=300_000)
    parser.add_argument("--rate", type=int, default=10)
    parser.add_argument("--seconds", type=int, default=FULL_DAY_S)
    own = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:own], argparse.Namespace(up=sys.argv[own + 1 :]))
    options.dir.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    day = Day(options)
    try:
        sys.exit(0 if day.run() else 1)
    finally:
        day.stop()


if __name__ == "__main__":
    main()
