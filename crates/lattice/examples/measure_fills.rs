//! Measures a lookup and a fill of one slot, for arrays of several sizes that are filled in a scattered order.

use std::time::Instant;

use latchdb_lattice::Slots;

const FILL_COUNT: u32 = 1 << 21;

fn main() {
    let values = Vec::from_iter((0..1021u32).map(|index| format!("p{}", index.pow(3) % 10_000_000)));
    for slot_count in [4, 16, 64] {
        let started_at = Instant::now();
        for round in 0..FILL_COUNT / slot_count {
            let mut slots = Slots::default();
            for step in 0..slot_count {
                let index = (step * (2 * round + 1) + round / 7) % slot_count;
                let value = values[(round * 31 + step) as usize % values.len()].as_bytes();
                assert!(!slots.contains(index, value) && slots.fill(index, value, (1 << 50) + u64::from(step)));
            }
        }
        println!("slots({slot_count}): {:?} a fill", started_at.elapsed() / FILL_COUNT);
    }
}
