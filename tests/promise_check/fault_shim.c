// LD_PRELOAD shim for `latchdb serve --config PATH`. It maps faults.bin from the directory of PATH, and applies the
// faults in that file to fsync, fdatasync and the clocks.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// Cluster.set_shim_faults in cluster.py writes this layout.
struct faults { int64_t sync_delay_ms, is_sync_failing, clock_offset_s, monotonic_offset_ms; };
static struct faults no_faults;
static volatile struct faults *faults = &no_faults;
static int (*read_real_clock)(clockid_t, struct timespec *);
static long (*run_real_syscall)(long, ...);

__attribute__((constructor)) static void map_fault_file(int argument_count, char **arguments) {
    for (int index = 1; index + 1 < argument_count; index++) {
        if (strcmp(arguments[index], "--config") != 0) continue;
        char path[4096];
        snprintf(path, sizeof path, "%s/faults.bin", dirname(strdupa(arguments[index + 1])));
        int descriptor = open(path, O_RDWR | O_CREAT, 0600);
        if (descriptor < 0 || ftruncate(descriptor, sizeof no_faults) != 0) abort();
        faults = mmap(NULL, sizeof no_faults, PROT_READ, MAP_SHARED, descriptor, 0);
        if (faults == MAP_FAILED) abort();
        close(descriptor);
        return;
    }
}

static struct timespec add_milliseconds(struct timespec time, int64_t offset_ms) {
    int64_t nanoseconds = time.tv_nsec + offset_ms % 1000 * 1000000 + 1000000000;
    return (struct timespec){time.tv_sec + offset_ms / 1000 - 1 + nanoseconds / 1000000000, nanoseconds % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!read_real_clock) read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = read_real_clock(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += faults->clock_offset_s;
    if (result == 0 && clock == CLOCK_MONOTONIC) *time = add_milliseconds(*time, faults->monotonic_offset_ms);
    return result;
}

// FUTEX_WAIT_BITSET takes a deadline on the kernel's monotonic clock, which has no offset.
long syscall(long number, ...) {
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    struct timespec deadline;
    if (number == SYS_futex && (int)(arguments[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && arguments[3]) {
        deadline = add_milliseconds(*(struct timespec *)arguments[3], -faults->monotonic_offset_ms);
        arguments[3] = (long)&deadline;
    }
    if (!run_real_syscall) run_real_syscall = dlsym(RTLD_NEXT, "syscall");
    return run_real_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}

static int run_sync(long syscall_number, int descriptor) {
    if (faults->sync_delay_ms) usleep(faults->sync_delay_ms * 1000);
    if (faults->is_sync_failing) { errno = EIO; return -1; }
    return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
