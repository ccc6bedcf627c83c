//! Runs every fuzz target briefly, without coverage guidance.

use std::panic::catch_unwind;

use latchdb_encoding::put_varint;
use latchdb_fuzz_targets::{TARGETS, find_target};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// 2^62 - 1 is the highest number that a peer message may hold.
const EXTREME_NUMBERS: [u64; 7] = [0, 300, u16::MAX as u64, u32::MAX as u64, (1 << 62) - 1, i64::MAX as u64, u64::MAX];

fn mutate_input(input: &mut Vec<u8>, donor: &[u8], random: &mut ChaCha8Rng) {
    let start = random.random_range(0..=input.len());
    let (removed_count, inserted) = match random.random_range(0..11) {
        0 | 1 => (1, vec![random.random()]),
        2 | 3 => (1, vec![random.random_range(0..8)]),
        4 => (1, EXTREME_NUMBERS.choose(random).unwrap().to_string().into_bytes()),
        7..=9 => {
            let mut varint = Vec::new();
            put_varint(&mut varint, *EXTREME_NUMBERS.choose(random).unwrap());
            (1 + input[start..].iter().take_while(|&&byte| byte >= 0x80).count(), varint)
        }
        5 => (random.random_range(1..16), Vec::new()),
        6 => (0, donor.iter().copied().skip(random.random_range(0..=donor.len())).take(16).collect()),
        _ => (input.len(), Vec::new()),
    };
    input.splice(start..input.len().min(start + removed_count), inserted);
}

/// Asserts that every seed is accepted, and that some of `input_count` mutated seeds are rejected.
fn run_target(name: &str, input_count: usize) {
    let input_count =
        input_count * std::env::var("FUZZ_SCALE").map_or(1, |text| text.parse().expect("FUZZ_SCALE is not an integer"));
    let target = find_target(name);
    let check_input = |input: &[u8]| {
        catch_unwind(|| (target.check_input)(input))
            .unwrap_or_else(|_| panic!("target {name} failed on b\"{}\"", input.escape_ascii()))
    };
    let seeds = (target.build_seeds)();
    for seed in &seeds {
        assert!(check_input(seed), "target {name} rejected the seed b\"{}\"", seed.escape_ascii());
    }
    let (mut random, mut rejected_count) = (ChaCha8Rng::seed_from_u64(0), 0);
    for mut input in seeds.iter().cycle().take(input_count).cloned() {
        for _ in 0..random.random_range(1..=3) {
            mutate_input(&mut input, seeds.choose(&mut random).unwrap(), &mut random);
        }
        rejected_count += usize::from(!check_input(&input));
    }
    assert!(rejected_count > 0, "target {name} accepted all {input_count} mutated seeds");
}

macro_rules! define_tests {
    ($($name:ident: $input_count:expr,)*) => {
        mod survives_mutated {
            $(#[test] fn $name() { super::run_target(stringify!($name), $input_count) })*
        }

        #[test]
        fn every_target_has_a_test_and_a_fuzzer() {
            assert_eq!(TARGETS.map(|target| target.name), [$(stringify!($name)),*]);
            for target in &TARGETS {
                let path = format!("fuzz_targets/{}.rs", target.name);
                assert!(include_str!("../../../fuzz/Cargo.toml").contains(&path), "fuzz/Cargo.toml lacks {path}");
            }
        }
    };
}

define_tests! {
    resp_requests: 50_000,
    batch_requests: 20_000,
    packed_items: 10_000,
    session_token: 50_000,
    schema_text: 10_000,
    peer_frames: 2_000,
    peer_datagrams: 20_000,
    peer_messages: 2_000,
    batch_payloads: 5_000,
    snapshot_chunks: 5_000,
    log_segment: 10_000,
    log_records: 2_000,
    cold_file: 10_000,
    checkpoint_file: 10_000,
    checkpoint_chunks: 2_000,
}

/// Another release reads these formats from files, messages or its clients. See `docs/compatibility.md`.
#[test]
fn seeds_of_versioned_formats_keep_their_encoding() {
    let names = "packed_items session_token peer_frames batch_payloads snapshot_chunks log_segment cold_file \
        checkpoint_file peer_datagrams";
    let mut actual = String::new();
    for name in names.split(' ') {
        for seed in (find_target(name).build_seeds)() {
            actual += &format!("{name}: {} bytes, xxh3 {:016x}\n", seed.len(), xxhash_rust::xxh3::xxh3_64(&seed));
        }
    }
    assert!(actual == include_str!("pinned_seeds.txt"), "the seeds differ from pinned_seeds.txt:\n{actual}");
}
