//! Times only the memory accesses of three layouts of a table with 30 million keys, on x86-64 Linux.
//!
//! `cargo run --release --bin layouts -- [small-pages]`

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::time::Instant;

const KEY_COUNT: u64 = 30_000_000;
const UPDATE_COUNT: usize = 4 << 20;
const GROUP_LENGTH: usize = 256;
const PAGE_BYTES: usize = 4096;
const INDEX_BYTES: usize = 480 << 20;
const TOTAL_BYTES: usize = 1440 << 20;

#[derive(Clone, Copy, Debug)]
enum Layout {
    /// A bucket of an index, then an entry in another page.
    IndexAndArena,
    /// The same, with the entries in the order of popularity.
    IndexAndSortedArena,
    /// A directory entry, a bucket in the page that it names, then an entry in the same page.
    SlottedPages,
    /// Two adjacent cache lines that hold four entries.
    InlineSlots,
}

fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ bits >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits ^ bits >> 32
}

/// Maps the high 32 bits of `hash` to a multiple of `alignment` below `limit`.
fn select_offset(hash: u64, limit: usize, alignment: usize) -> usize {
    (((hash >> 32) * (limit / alignment) as u64) >> 32) as usize * alignment
}

fn prefetch_offsets(memory: &[u8], offsets: &[usize]) {
    for &offset in offsets {
        // SAFETY: a prefetch never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(memory.as_ptr().wrapping_add(offset).cast()) };
    }
}

/// Every byte of `memory` is even, so `& 1` makes an offset depend on a load without changing it.
fn update_group(layout: Layout, memory: &mut [u8], keys: &[u64; GROUP_LENGTH]) {
    let hashes = keys.map(mix_bits);
    let load_zero = |offset: usize| usize::from(memory[offset] & 1);
    let entries: [usize; GROUP_LENGTH] = match layout {
        Layout::IndexAndArena | Layout::IndexAndSortedArena => {
            let buckets = hashes.map(|hash| select_offset(hash, INDEX_BYTES, 64));
            prefetch_offsets(memory, &buckets);
            std::array::from_fn(|index| {
                let offset = match layout {
                    Layout::IndexAndArena => select_offset(hashes[index] << 32, TOTAL_BYTES - INDEX_BYTES, 32),
                    _ => keys[index] as usize * 32,
                };
                INDEX_BYTES + offset + load_zero(buckets[index])
            })
        }
        Layout::SlottedPages => {
            let directory_entries = hashes.map(|hash| select_offset(hash, 2 << 20, 4));
            prefetch_offsets(memory, &directory_entries);
            let buckets: [usize; GROUP_LENGTH] = std::array::from_fn(|index| {
                let page = select_offset(hashes[index], TOTAL_BYTES, PAGE_BYTES) + load_zero(directory_entries[index]);
                page + (hashes[index] as usize & 0xfc0)
            });
            prefetch_offsets(memory, &buckets);
            std::array::from_fn(|index| {
                let page = buckets[index] & !(PAGE_BYTES - 1);
                page + select_offset(hashes[index] << 32, PAGE_BYTES, 32) + load_zero(buckets[index])
            })
        }
        Layout::InlineSlots => {
            let buckets = hashes.map(|hash| select_offset(hash, TOTAL_BYTES, 128));
            buckets.iter().for_each(|&bucket| prefetch_offsets(memory, &[bucket, bucket + 64]));
            std::array::from_fn(|index| buckets[index] + load_zero(buckets[index]) + load_zero(buckets[index] + 64))
        }
    };
    if !matches!(layout, Layout::InlineSlots) {
        prefetch_offsets(memory, &entries);
    }
    entries.iter().for_each(|&entry| memory[entry] = memory[entry].wrapping_add(2));
}

fn main() {
    rustix::thread::disable_transparent_huge_pages(std::env::args().any(|argument| argument == "small-pages")).unwrap();
    let mut memory = memmap2::MmapMut::map_anon(TOTAL_BYTES).unwrap();
    memory.advise(memmap2::Advice::HugePage).unwrap();
    memory.fill(2);
    for is_skewed in [false, true] {
        // Each of 10 groups of keys, for two keyspaces in five regions, has a Zipf distribution with exponent 1.
        let draw_key = |index| {
            let (bits, rank_count) = (mix_bits(index + 1), (KEY_COUNT / 10) as f64);
            let fraction = (bits >> 11) as f64 / (1u64 << 53) as f64;
            (if is_skewed { rank_count.powf(fraction) } else { rank_count * fraction }) as u64 * 10 + bits % 10
        };
        let keys: Vec<u64> = (0..UPDATE_COUNT as u64).map(draw_key).collect();
        for layout in [Layout::IndexAndArena, Layout::IndexAndSortedArena, Layout::SlottedPages, Layout::InlineSlots] {
            let mut durations = [(); 5].map(|()| {
                let start = Instant::now();
                keys.as_chunks().0.iter().for_each(|group| update_group(layout, &mut memory, group));
                start.elapsed()
            });
            durations.sort();
            let (name, nanoseconds) = (if is_skewed { "Zipf" } else { "uniform" }, durations[2].as_nanos() as f64);
            println!("{name:<8}{:<20}{:>6.1} ns", format!("{layout:?}"), nanoseconds / UPDATE_COUNT as f64);
        }
    }
}
