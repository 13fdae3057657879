"""Prints a machine's counters as CSV, several times a second, until it is stopped. `timeline.py` reads that.

All values are running totals: seconds of the machine's cores by what they did, the seconds of one program among those,
the bytes through one network interface, the seconds for which the busiest disk had a request, and TCP's timeouts.
"""

import argparse
import os
import time
from pathlib import Path

COLUMNS = "time,user,kernel,idle,iowait,steal,program,received,sent,disk,tcp_timeouts"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def core_seconds() -> list[float]:
    """The seconds in user mode, in the kernel, idle, idle while a thread waits for a disk, and taken by the host."""
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, ticks)
    return [total / TICKS_PER_SECOND for total in (user + nice, system + irq + softirq, idle, iowait, steal)]


def program_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def network_bytes(interface: str) -> list[int]:
    return [int(Path(f"/sys/class/net/{interface}/statistics/{way}_bytes").read_text()) for way in ("rx", "tx")]


def disk_seconds() -> float:
    return max(int(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines()) / 1000


def tcp_timeouts() -> int:
    """How often a connection has stalled, for 200 ms or more, to send a lost packet again."""
    names, values = (line.split() for line in Path("/proc/net/netstat").read_text().splitlines()[:2])
    return int(values[names.index("TCPTimeouts")])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid", type=int, help="the program whose processor time is counted apart")
    parser.add_argument("interface", help="such as eth0")
    parser.add_argument("--every", type=float, default=0.1, metavar="SECONDS")
    options = parser.parse_args()
    print(COLUMNS)
    while True:
        cores = [*core_seconds(), program_seconds(options.pid)]
        devices = [*network_bytes(options.interface), disk_seconds(), tcp_timeouts()]
        print(f"{time.time():.3f}", *(f"{total:.2f}" for total in cores), *devices, sep=",", flush=True)
        time.sleep(options.every)


if __name__ == "__main__":
    main()
