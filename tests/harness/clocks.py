"""A wrong wall clock for one process. Under faketime, a worker's Kafka clients don't work."""

import subprocess

SHIFTED_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += SECONDS;
    return result;
}
"""


def wrong_clock(tmp_path, seconds):
    """The variables that shift a process's wall clock by so many seconds."""
    library = tmp_path / f"clock{seconds}.so"
    argv = ["cc", "-shared", "-fPIC", f"-DSECONDS={seconds}", "-o", library, "-xc", "-"]
    subprocess.run(argv, input=SHIFTED_CLOCK, text=True, check=True)
    return {"LD_PRELOAD": str(library)}
