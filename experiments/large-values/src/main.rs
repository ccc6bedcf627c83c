//! Measures the options in `journal/large-values.md`. Run with `cargo run --release`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::HashMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use latchdb_lattice::{
    Digester, DotSet, Lattice, LatticeType, MAX_TOTAL, Max, Member, RankingBuilder, Splitter, Tally, Update, Value,
};
use mimalloc::MiMalloc;
use xxhash_rust::xxh3::xxh3_64;

thread_local!(static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) });

struct CountingAllocator;

// SAFETY: every call is forwarded to `MiMalloc` unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get().wrapping_add(layout.size()));
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get().wrapping_sub(layout.size()));
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const UPDATE_COUNT: u64 = 1_000_000;

fn hash_number(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

fn format_member(number: u64) -> [u8; 15] {
    let mut member = *b"player:00000000";
    (0..8).for_each(|digit| member[14 - digit] += (number >> (4 * digit)) as u8 & 15);
    member
}

fn measure_time<T>(operation: impl FnOnce() -> T) -> (Duration, T) {
    let start = Instant::now();
    let result = black_box(operation());
    (start.elapsed(), result)
}

/// `apply` receives an entry number and a score that rises with each call.
fn measure_structure<T: Clone + Default>(name: &str, entry_count: u64, apply: impl Fn(&mut T, u64, i64)) -> T {
    let (initial_bytes, mut structure) = (ALLOCATED_BYTES.get(), T::default());
    let (insert, ()) = measure_time(|| (0..entry_count).for_each(|number| apply(&mut structure, number, 0)));
    let entry_bytes = (ALLOCATED_BYTES.get() - initial_bytes) as f64 / entry_count as f64;
    let run_updates = |structure: &mut T, first: u64, count: u64| {
        let mut apply_step = |step| apply(structure, hash_number(step) % entry_count, step as i64);
        measure_time(|| (first..first + count).for_each(&mut apply_step)).0.as_nanos() as u64 / count
    };
    let update_ns = run_updates(&mut structure, 1, UPDATE_COUNT);
    let (clone, _snapshot) = measure_time(|| structure.clone());
    let shared_ns = run_updates(&mut structure, UPDATE_COUNT + 1, 1000);
    let insert_ns = insert.as_nanos() as u64 / entry_count;
    println!(
        "{name} x{entry_count}: insert {insert_ns} ns, update {update_ns} ns, clone {clone:.1?}, update after clone {shared_ns} ns, {entry_bytes:.1} bytes"
    );
    structure
}

/// `run_step` returns whether the walk is finished.
fn measure_walk(name: &str, mut run_step: impl FnMut() -> bool) {
    let mut steps = Vec::new();
    while let (duration, false) = measure_time(&mut run_step) {
        steps.push(duration);
    }
    steps.sort();
    let (total, median, p99) = (steps.iter().sum::<Duration>(), steps[steps.len() / 2], steps[steps.len() * 99 / 100]);
    println!("{name}: total {total:.1?}, step p50 {median:.1?}, p99 {p99:.1?}, max {:.1?}", steps[steps.len() - 1]);
}

/// Gives `Member` the `Hash` that the hash maps need.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Key(Member);

impl std::hash::Hash for Key {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u64(xxh3_64(&self.0));
    }
}

/// Passes on the hash that `Key` computed, so that every option pays for one xxh3 call.
#[derive(Clone, Default)]
struct IdentityHasher(u64);

impl std::hash::Hasher for IdentityHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = u64::from_ne_bytes(bytes.try_into().expect("keys hash as one u64"));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

type Identity = std::hash::BuildHasherDefault<IdentityHasher>;
type SharedPointer = imbl::shared_ptr::DefaultSharedPtr;

fn main() {
    let board: LatticeType = "map(max)".parse().unwrap();
    let create_key = |number| Key(format_member(number).as_slice().into());
    let raise_score = |value: &mut Value, score| _ = value.join_with(&Max::new(score).into(), &LatticeType::Max);
    for entry_count in [100, 1_000_000] {
        measure_structure("std HashMap", entry_count, |map: &mut HashMap<Key, Value, Identity>, number, score| {
            raise_score(map.entry(create_key(number)).or_default(), score)
        });
        type ImblMap = imbl::GenericHashMap<Key, Value, Identity, SharedPointer>;
        measure_structure("imbl HashMap", entry_count, |map: &mut ImblMap, number, score| {
            match map.get_mut(&create_key(number)) {
                Some(value) => raise_score(value, score),
                None => _ = map.insert(create_key(number), Max::new(score).into()),
            }
        });
        measure_structure("imbl OrdMap", entry_count, |map: &mut imbl::OrdMap<Key, Value>, number, score| {
            match map.get_mut(&create_key(number)) {
                Some(value) => raise_score(value, score),
                None => _ = map.insert(create_key(number), Max::new(score).into()),
            }
        });
        let value = measure_structure("trie Value", entry_count, |value: &mut Value, number, score| {
            value.apply_update(&board, [format_member(number).as_slice()], &Update::Max(score)).unwrap();
        });
        if entry_count > 100 {
            println!("estimated heap size: {} bytes", value.get_heap_size() as u64 / entry_count);
            let (mut splitter, mut digester) = (Splitter::new(value.clone()), Digester::new(value.clone(), false));
            measure_walk("split", || !splitter.write_next_piece(&mut Vec::new(), 16 << 10));
            measure_walk("digest", || digester.poll().is_some());
            let mut builder = RankingBuilder::new(value.clone(), &board);
            measure_walk("rank", || builder.poll().is_some());
            drop((splitter, digester, builder));
            println!("drop: {:.1?}", measure_time(|| drop(value)).0);
        }
    }
    for event_count in [50, 4_000_000] {
        measure_structure("imbl OrdSet", event_count, |set: &mut imbl::OrdSet<u64>, number, _| {
            set.insert(hash_number(number));
        });
        measure_structure(
            "imbl HashSet",
            event_count,
            |set: &mut imbl::GenericHashSet<u64, Identity, SharedPointer>, number, _| {
                set.insert(hash_number(number));
            },
        );
        measure_structure("Tally", event_count, |tally: &mut Tally, number, _| {
            tally.add(hash_number(number), 1, MAX_TOTAL);
        });
    }
    let mut dots = DotSet::default();
    let (duration, ()) = measure_time(|| (0..UPDATE_COUNT).for_each(|step| _ = dots.insert(step % 1000, step / 1000)));
    println!("DotSet x1000 writers: {} ns per dot", duration.as_nanos() as u64 / UPDATE_COUNT);
}
