//! Compares immediate and deferred increments of 30 million keys, on one core of x86-64 Linux.

use std::arch::x86_64::{_mm_prefetch, _MM_HINT_T0};
use std::hint::black_box;
use std::time::Instant;

const KEY_COUNT: usize = 30_000_000;
const UPDATE_COUNT: usize = 32_000_000;
const REGION_COUNT: u64 = 5;
const PARTITION_COUNT: usize = 1024;
const INDEX_SLOTS: usize = 1 << 16;
const ARENA_ENTRIES: usize = 31_000;
const PREFETCH_GROUP: usize = 64;
const MADV_HUGEPAGE: i32 = 14;

extern "C" {
    fn madvise(address: *mut u8, length: usize, advice: i32) -> i32;
}

#[derive(Clone, Copy, Default)]
#[repr(C, align(32))]
struct Entry {
    name: [u64; 3],
    value: u64,
}

fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

fn build_update(key_index: u64) -> Entry {
    Entry { name: [7, mix_bits(key_index + 1), key_index], value: 1 }
}

fn hash_name(entry: &Entry) -> u64 {
    mix_bits(entry.name[0] ^ entry.name[1] ^ entry.name[2].rotate_left(32))
}

fn get_partition(hash: u64) -> usize {
    (hash >> 54) as usize
}

fn allocate_huge<T: Copy + Default>(length: usize) -> Vec<T> {
    let mut values = Vec::<T>::with_capacity(length);
    let address = values.as_mut_ptr() as usize & !4095;
    unsafe { madvise(address as *mut u8, length * size_of::<T>(), MADV_HUGEPAGE) };
    values.resize(length, T::default());
    values
}

fn prefetch_value<T>(value: &T) {
    unsafe { _mm_prefetch(value as *const T as *const i8, _MM_HINT_T0) }
}

/// An index slot has a 16-bit tag and a 16-bit arena position, counted from 1.
struct Table {
    index: Vec<u32>,
    arena: Vec<Entry>,
}

impl Table {
    fn find_slot(&self, hash: u64, mut is_match: impl FnMut(usize) -> bool) -> (usize, usize) {
        let partition = get_partition(hash);
        (hash as usize..)
            .find_map(|probe| {
                let slot_index = partition * INDEX_SLOTS + probe % INDEX_SLOTS;
                let slot = self.index[slot_index];
                let position = partition * ARENA_ENTRIES + (slot & 0xffff) as usize;
                (slot == 0 || (slot >> 16 == (hash >> 16) as u32 & 0xffff && is_match(position)))
                    .then_some((slot_index, position))
            })
            .unwrap()
    }

    fn join_updates(&mut self, updates: &[Entry]) {
        let mut hashes = [0; PREFETCH_GROUP];
        for group in updates.chunks(PREFETCH_GROUP) {
            for (update, hash) in group.iter().zip(&mut hashes) {
                *hash = hash_name(update);
                prefetch_value(&self.index[get_partition(*hash) * INDEX_SLOTS + *hash as usize % INDEX_SLOTS]);
            }
            for &hash in &hashes[..group.len()] {
                prefetch_value(&self.arena[self.find_slot(hash, |_| true).1]);
            }
            for (update, &hash) in group.iter().zip(&hashes) {
                let position = self.find_slot(hash, |position| self.arena[position].name == update.name).1;
                self.arena[position].value += update.value;
            }
        }
    }

    fn take_total(&mut self) -> u64 {
        self.arena.iter_mut().map(|entry| std::mem::take(&mut entry.value)).sum()
    }
}

fn build_table() -> Table {
    let mut table = Table {
        index: allocate_huge(PARTITION_COUNT * INDEX_SLOTS),
        arena: allocate_huge(PARTITION_COUNT * ARENA_ENTRIES),
    };
    let mut lengths = [0; PARTITION_COUNT];
    for update in (0..KEY_COUNT as u64).map(build_update) {
        let hash = hash_name(&update);
        let (partition, slot_index) = (get_partition(hash), table.find_slot(hash, |_| false).0);
        lengths[partition] += 1;
        table.index[slot_index] = (hash >> 16 << 16) as u32 | lengths[partition] as u32;
        table.arena[partition * ARENA_ENTRIES + lengths[partition]].name = update.name;
    }
    table
}

fn measure_deferred(table: &mut Table, updates: &[Entry], pending_count: usize) {
    let mut buffers = vec![Vec::new(); PARTITION_COUNT];
    let (mut append_ns, mut join_ns, mut read_ns, mut read_count) = (0, 0, 0, 0);
    for pass in 0..2 {
        (append_ns, join_ns, read_ns, read_count) = (0, 0, 0, 0);
        for window in updates.chunks(pending_count) {
            let start = Instant::now();
            for update in window {
                buffers[get_partition(hash_name(update))].push(*update);
            }
            append_ns += start.elapsed().as_nanos();
            let start = Instant::now();
            for query in &window[..100] {
                let buffer = &buffers[get_partition(hash_name(query))];
                black_box(buffer.iter().filter(|entry| entry.name == query.name).map(|entry| entry.value).sum::<u64>());
            }
            (read_ns, read_count) = (read_ns + start.elapsed().as_nanos(), read_count + 100);
            let start = Instant::now();
            for buffer in &mut buffers {
                table.join_updates(buffer);
                buffer.clear();
            }
            join_ns += start.elapsed().as_nanos();
        }
        assert_eq!(table.take_total(), UPDATE_COUNT as u64, "pass {pass}");
    }
    let count = UPDATE_COUNT as u128;
    println!(
        "  {pending_count} pending: append {} ns, join {} ns, scan for a read {} us",
        append_ns / count,
        join_ns / count,
        read_ns / read_count / 1000
    );
}

fn main() {
    let mut table = build_table();
    let region_keys = KEY_COUNT as u64 / REGION_COUNT;
    for is_skewed in [true, false] {
        let updates: Vec<Entry> = (0..UPDATE_COUNT as u64)
            .map(|sequence| {
                let fraction = (mix_bits(sequence + 99) >> 11) as f64 / (1u64 << 53) as f64;
                let rank =
                    if is_skewed { (region_keys as f64).powf(fraction) - 1.0 } else { region_keys as f64 * fraction };
                build_update(sequence % REGION_COUNT * region_keys + rank as u64)
            })
            .collect();
        let start = Instant::now();
        table.join_updates(&updates);
        println!(
            "{}: immediate {} ns",
            if is_skewed { "Zipf 1.0" } else { "uniform" },
            start.elapsed().as_nanos() / UPDATE_COUNT as u128
        );
        assert_eq!(table.take_total(), UPDATE_COUNT as u64);
        for pending_count in [500_000, 2_000_000, 8_000_000] {
            measure_deferred(&mut table, &updates, pending_count);
        }
    }
}
