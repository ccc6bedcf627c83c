//! Times random prefetches in 1.4 GiB against the number of instructions between them, on x86-64 Linux.
//!
//! `cargo run --release --bin prefetch_spacing -- [small-pages]`

use std::time::Instant;

const TOTAL_BYTES: usize = 1400 << 20;
const ADDRESS_COUNT: usize = 4096;
const SAMPLE_COUNT: usize = 301;

/// Returns the median nanoseconds of one prefetch and `SPACING` independent instructions.
fn measure_prefetch<const SPACING: usize>(memory: &[u8]) -> f64 {
    let mut state = SPACING as u64;
    let mut durations = [(); SAMPLE_COUNT].map(|()| {
        let addresses = [(); ADDRESS_COUNT].map(|()| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            &raw const memory[(((state >> 32) * TOTAL_BYTES as u64) >> 32) as usize]
        });
        let start = Instant::now();
        for &address in std::hint::black_box(&addresses) {
            // SAFETY: a prefetch never faults, and the other instructions write only the declared register.
            unsafe {
                std::arch::asm!(
                    "prefetcht0 [{address}]", ".rept {spacing}", "lea {scratch}, [{address} + 1]", ".endr",
                    address = in(reg) address, scratch = out(reg) _, spacing = const SPACING,
                );
            }
        }
        start.elapsed()
    });
    durations.sort();
    durations[SAMPLE_COUNT / 2].as_nanos() as f64 / ADDRESS_COUNT as f64
}

fn main() {
    rustix::thread::disable_transparent_huge_pages(std::env::args().any(|argument| argument == "small-pages")).unwrap();
    let mut memory = memmap2::MmapMut::map_anon(TOTAL_BYTES).unwrap();
    memory.advise(memmap2::Advice::HugePage).unwrap();
    memory.fill(1);
    println!("  0 instructions {:>6.1} ns", measure_prefetch::<0>(&memory));
    println!(" 25 instructions {:>6.1} ns", measure_prefetch::<25>(&memory));
    println!(" 50 instructions {:>6.1} ns", measure_prefetch::<50>(&memory));
    println!("100 instructions {:>6.1} ns", measure_prefetch::<100>(&memory));
}
