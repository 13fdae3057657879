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
SHIFTED_UPTIME = """
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
int open64(const char *path, int flags, int mode) {
    if (strcmp(path, "/proc/uptime")) return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
    struct timespec up;
    clock_gettime(CLOCK_BOOTTIME, &up);
    int file = syscall(SYS_memfd_create, "uptime", 0);
    dprintf(file, "%ld.%02ld 0", up.tv_sec + UPTIME_SECONDS, up.tv_nsec / 10000000);
    lseek(file, 0, SEEK_SET);
    return file;
}
"""


def wrong_clock(tmp_path, seconds, uptime_s=0):
    """The variables that shift a process's wall clock by so many seconds, and its machine's uptime by `uptime_s`."""
    library = tmp_path / f"clock{seconds}up{uptime_s}.so"
    argv = ["cc", "-shared", "-fPIC", f"-DSECONDS={seconds}", f"-DUPTIME_SECONDS={uptime_s}", "-o", library, "-xc", "-"]
    subprocess.run(argv, input=SHIFTED_CLOCK + SHIFTED_UPTIME * bool(uptime_s), text=True, check=True)
    return {"LD_PRELOAD": str(library)}
