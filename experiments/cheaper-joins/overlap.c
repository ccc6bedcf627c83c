// Measures, in ns, random prefetches alone, independent arithmetic alone, and both interleaved in bursts.
// cc -O2 overlap.c -o overlap && ./overlap [small]
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#define COUNT (1 << 14)
static char *addresses[COUNT];
static double read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
}
#define MEASURE(OPCODE, BURST, FILLER) { \
    double total = 0; \
    for (int round = 0; round < 60; round++) { \
        for (int i = 0; i < COUNT; i++) addresses[i] = memory + (size_t)random() * 64 % size; \
        double start = read_clock(); \
        for (int i = 0; i < COUNT; i += BURST) { \
            for (int j = 0; j < BURST; j++) asm volatile(OPCODE " (%0)" :: "r"(addresses[i + j])); \
            for (int j = 0; j < BURST; j++) \
                asm volatile(".rept " #FILLER "/4\nrol $1,%%r8\nadd %%r9,%%r9\nadd %%r10,%%r10\nadd %%r11,%%r11\n.endr" ::: "r8", "r9", "r10", "r11"); \
        } \
        total += read_clock() - start; \
    } \
    printf(" %5.1f", total / COUNT / 60); }
#define MEASURE_ROW(OPCODE, BURST) printf("%-12s burst %3d:", OPCODE, BURST); \
    MEASURE(OPCODE, BURST, 0) MEASURE(OPCODE, BURST, 24) MEASURE(OPCODE, BURST, 48) MEASURE(OPCODE, BURST, 100) MEASURE(OPCODE, BURST, 200) puts("");
int main(int argument_count, char **arguments) {
    size_t size = 1400ul << 20;
    char *memory = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (argument_count == 1) madvise(memory, size, MADV_HUGEPAGE);
    memset(memory, 1, size);
    puts("instructions an access:     0    24    48   100   200");
    MEASURE_ROW("nopl", 256) MEASURE_ROW("prefetcht0", 256) MEASURE_ROW("prefetcht0", 32) MEASURE_ROW("prefetcht0", 8)
    MEASURE_ROW("prefetcht0", 1) MEASURE_ROW("prefetchnta", 256) MEASURE_ROW("prefetchw", 256) MEASURE_ROW("prefetcht2", 256)
}
