"""Runs benchmarks of BENCHMARKS.md side by side, and prints a line of figures for each.

A lane such as `12:standard,duckdb` runs its benchmarks in turn, on 12 cores of its own. `SEAMLINE` names the binary.
Run this with `peers/.venv/bin/python`, which `peers/run --help` installs. Stores are in /dev/shm, but for `tickets`.
"""

import argparse
import ast
import json
import os
import random
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PEERS = Path(__file__).resolve().parents[2] / "peers"
CHECKED = "{seamline} bench --check-one-copy"
STEADY = f"{CHECKED} --scenario steady --standing 900 --views speeding"
SMALL = "--workers 2 --threads 2 --memory 8GiB --rows 5000000 --rate 25000"
DISTURBED = (
    f"{CHECKED} --scenario disturbed --workers 6 --threads 1 --memory 2GiB --rows 6000000 --standing 300"
    " --views lane_market --disturbance"
)
COMMANDS = {
    "standard": CHECKED,
    "standard-20M": "{seamline} bench --rows 20000000",
    "duckdb": "{python} {peers}/duck.py {data}/200000000",
    "duckdb-20M": "{python} {peers}/duck.py {data}/20000000",
    "text-keys": f"{CHECKED} --variant text-keys --workers 2 --threads 2 --memory 512MiB --rows 20000000",
    "steady": f"{STEADY} {SMALL}",
    "diverse": f"{STEADY} {SMALL} --variant diverse",
    "steady-80M": f"{STEADY} --workers 1 --threads 4 --memory 4GiB --rows 80000000 --rate 25000",
    "scattered": f"{STEADY} --variant scattered --workers 1 --threads 2 --memory 1GiB --rows 4000000 --rate 5000"
    " --seconds 40",
    "heavy-load": f"{CHECKED} --workers 2 --threads 1 --rows 100000000 --standing 60 --scenario heavy-load"
    " --views region_daily --copies 8 --private",
    **{name: f"{DISTURBED} {name} --seconds 20" for name in ("rolling-restart", "kill", "half-speed")},
    "kill-zone": f"{DISTURBED} kill-zone --seconds 35",
    **{name: f"{{python}} {{peers}}/tpc.py {name} --data {{data}}" for name in ("tpch", "tpcds")},
    **{name: f"{{python}} {{peers}}/{name}.py" for name in ("payments", "tickets", "nexmark")},
}
#: The figures to keep of a benchmark's output, and their names in its line.
FIGURES = {
    "exact": "exact",
    "ready_total_s": "ready",
    "duckdb_total_s": "duckdb",
    "staleness_max_s": "stale",
    "worst_staleness_s": "stale",
    "staleness_before_s": "before",
    "settled_after_s": "settled",
    "refused": "refused",
    "peak_rss_mib": "MiB",
    "cpu_us_per_change": "us",
    "written_bytes_per_change": "bytes",
    "standing_ready_s": "standing",
    "right": "right",
    "geomean_events_per_core_s": "mean",
    "worst": "worst",
}
#: The cores that DuckDB gets for the standard run, as the cluster does.
DUCKDB_CORES = 8
#: How long a benchmark may take to stop, once it is interrupted.
STOP_S = 5


def prepare(data: Path, name: str) -> None:
    """Generates the tables that a benchmark reads, if it reads any."""
    if name.startswith("duckdb"):
        folder = Path(COMMANDS[name].split()[-1].format(data=data))
        flags = ["--rows", folder.name, "--seed", str(random.getrandbits(32)), "--export", str(folder)]
        subprocess.run([os.environ["SEAMLINE"], "bench", *flags], check=True)
        code = f"import duck; duck.convert(Path('{folder}'))"
    elif name.startswith("tpc"):
        code = f"import tpc; tpc.open_duckdb('{name}', 10, Path('{data}'), 8)[0].close()"
    else:
        return
    subprocess.run([sys.executable, "-c", f"from pathlib import Path; {code}"], cwd=PEERS, check=True)


def beside_duckdb(name: str, view: dict[str, Any]) -> str:
    """Seamline's and DuckDB's milliseconds for a view, and what was amiss."""
    ours = view.get("seconds", view.get("ready_s"))
    if ours is None:
        return f"{name}:{view.get('error', view.get('verdict'))!r:.70}"
    is_exact = view.get("is_exact") or view.get("verdict") == "exact"
    share = view.get("share_of_rate", 1)
    notes = (f"@{share:.0%}" if share < 0.95 else "") + ("" if is_exact else f"!{name}:{view.get('verdict')!r:.110}")
    return f"{ours * 1000:.0f}/{view['duckdb_s'] * 1000:.0f}{notes}"


def summarize(output: str) -> list[str]:
    found = {FIGURES[key]: value for key, value in re.findall(r"\b(\w+)=(\S+)", output) if key in FIGURES}
    words = [f"{key}={value}" for key, value in found.items()]
    words += [f"capacity={rate.replace(',', '')}" for rate in re.findall(r"sustains at most ([\d,]+)", output)]
    views = re.findall(r"^\w+ +([\d.]+) +[\d.]+ +\S+  (?:exact|not checked)$", output, re.MULTILINE)
    for line in re.findall(r'^\{"speeding".*\}$', output, re.MULTILINE):
        views += [f"{seconds:.3f}" for seconds in json.loads(line).values()]
    for name, text in re.findall(r"^(\w+) (\{.*\})$", output, re.MULTILINE):
        views.append(beside_duckdb(name, json.loads(text) if text.startswith('{"') else ast.literal_eval(text)))
    return words + ([f"views={','.join(views)}"] if len(views) > 1 else [])


def measure(name: str, cores: list[int], data: Path, deadline: float) -> str:
    """Runs one benchmark until the deadline at most, and returns its line. Its output stays in `data`."""
    began, log = time.monotonic(), data / f"{name}.log"
    if began >= deadline:
        return f"{name} was not started"
    cores = cores[-DUCKDB_CORES:] if name.startswith("duckdb") else cores
    places = {"seamline": os.environ["SEAMLINE"], "python": sys.executable, "peers": PEERS, "data": data}
    command = ["taskset", "-c", ",".join(map(str, cores)), *shlex.split(COMMANDS[name].format(**places))]
    parent = data if name == "tickets" else "/dev/shm"
    with tempfile.TemporaryDirectory(dir=parent, ignore_cleanup_errors=True) as scratch, log.open("w") as file:
        environment = os.environ | {"TMPDIR": scratch, "PYTHONUNBUFFERED": "1"}
        process = subprocess.Popen(command, stdout=file, stderr=file, env=environment, start_new_session=True)
        try:
            status = str(process.wait(deadline - began))
        except subprocess.TimeoutExpired:
            status = "stopped"
            os.killpg(process.pid, signal.SIGINT)
            try:
                process.wait(STOP_S)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
    output = log.read_text(errors="replace")
    words = [name, f"exit={status}", f"took={time.monotonic() - began:.0f}", *summarize(output)]
    if status not in ("0", "3"):
        last = [line for line in output.splitlines() if line.strip() and "=" not in line.split()[0]][-1:]
        words += [repr(line[:150]) for line in last]
    return " ".join(words)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Benchmarks: {', '.join(COMMANDS)}.")
    parser.add_argument("lanes", nargs="+", metavar="CORES:NAME,...")
    parser.add_argument("--data", type=Path, required=True, help="a folder on a disk, for tables and logs")
    parser.add_argument("--prepare", action="store_true", help="time nothing, but generate the lanes' tables")
    parser.add_argument("--limit", type=float, default=900, help="stop all after this many seconds (900)")
    options = parser.parse_args()
    data, free, lanes = options.data.resolve(), sorted(os.sched_getaffinity(0)), []
    for lane in options.lanes:
        count, _, names = lane.partition(":")
        if not count.isdigit() or not 0 < int(count) <= len(free) or not set(names.split(",")) <= set(COMMANDS):
            parser.error(f"{lane} must be a count of up to {len(free)} cores, a colon, and names from --help")
        lanes.append((free[: int(count)], names.split(",")))
        del free[: int(count)]
    data.mkdir(parents=True, exist_ok=True)
    deadline = time.monotonic() + options.limit

    def run(cores: list[int], names: list[str]) -> None:
        for name in names:
            if options.prepare:
                prepare(data, name)
            else:
                print(measure(name, cores, data, deadline) + "\n", end="", flush=True)

    with ThreadPoolExecutor(len(lanes)) as pool:
        for future in [pool.submit(run, *lane) for lane in lanes]:
            future.result()


if __name__ == "__main__":
    main()
