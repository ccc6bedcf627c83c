//! The origin's validation, dots, and the key table under growth.

mod unread_keys;

use latchdb_command::{Answer, ErrorCode, Operation, RegionId};
use latchdb_store::MemoryPressure;
use latchdb_store::ValidationOutcome;
use proptest::prelude::*;

use crate::harness::{Outcome, Replica, create_fill, create_increment, create_tally, create_update};

#[test]
fn rejects_invalid_keys_types_and_ranges() {
    let mut replica = Replica::new(0);
    for (update, code) in [
        (create_update("wins", create_tally("e")), ErrorCode::Malformed),
        (create_update("wins:", create_tally("e")), ErrorCode::Malformed),
        (create_update("win:a", create_tally("e")), ErrorCode::Malformed),
        (create_update("season_statistica:a", Operation::Seal), ErrorCode::Malformed),
        (create_update("$catalog:1", create_fill(0, "x")), ErrorCode::Malformed),
        (create_update("rounds:a", create_fill(2, "x")), ErrorCode::Malformed),
        (create_update("board:a", Operation::Seal).with_path(["ada"]), ErrorCode::Malformed),
        (create_update("best:a", Operation::Min(1)), ErrorCode::WrongType),
        (create_update("best:a", Operation::Max(1)).with_path(["ada"]), ErrorCode::WrongType),
        (create_update("board:a", Operation::Max(1)), ErrorCode::WrongType),
        (create_update("best:a", Operation::Seal), ErrorCode::WrongType),
        (create_update("rounds:a", Operation::Seal), ErrorCode::WrongType),
        (create_update("shots:a", create_increment(1, 1, 1)), ErrorCode::WrongRegion),
    ] {
        assert_eq!(replica.validate_update(update.clone()), Outcome::Rejected(code), "{update:?}");
    }
}

#[test]
fn reports_exceptions_by_item_index_and_keeps_the_other_updates() {
    let mut replica = Replica::new(0);
    let create_item = |index: u64| {
        create_update(if index % 70 == 69 { "nowhere:a" } else { "shots:a" }, create_increment(0, index + 1, 1))
    };
    let (batch, exceptions) = replica.prepare_batch(&(0..200).map(create_item).collect::<Vec<_>>(), 1);
    assert!(matches!(exceptions[..], [(69, ValidationOutcome::Rejected(_)), (139, ValidationOutcome::Rejected(_))]));
    assert_eq!(replica.check_at_least("shots:a", 1), Ok(Answer::Pending));
    replica.apply_batches([&batch]);
    replica.assert_total("shots:a", 198);
}

#[test]
fn catalog_is_privileged_and_outside_key_count_and_digest() {
    let mut replica = Replica::new(0);
    replica.context.is_privileged = true;
    replica.commit_update("$catalog:1", Operation::Fill { index: 0, value: vec![7; 1 << 20].leak() }, 1);
    assert_eq!((replica.get_statistics().key_count, replica.compute_digest()), (0, Replica::new(0).compute_digest()));
    let mut copy = Replica::from_snapshot(0, &replica.take_snapshot(0));
    copy.finalize_keys(1);
    let query = crate::harness::create_final_query("$catalog:1");
    assert_eq!(copy.run_query(&query), Err(ErrorCode::Malformed));
    copy.context.is_privileged = true;
    assert!(copy.run_query(&query) == Ok(Answer::Final(latchdb_command::FinalValue::List(vec![vec![7; 1 << 20]]))));
}

#[test]
fn home_region_receives_updates_from_any_writer() {
    let update = create_update("spend_eu:a", create_increment(1, 1, 5));
    assert_eq!(Replica::new(1).validate_update(update.clone()), Outcome::Forwarded(0));
    assert_eq!(Replica::new(1).validate_update(create_update("spend_eu:a", Operation::Seal)), Outcome::Forwarded(0));
    let mut home = Replica::new(0);
    home.commit_updates(std::slice::from_ref(&update), 1);
    assert_eq!(home.validate_update(update), Outcome::Contained);
    home.assert_total("spend_eu:a", 5);
}

#[test]
fn memory_limit_refuses_only_growth() {
    let mut replica = Replica::new(0);
    let board_update = |member, score| create_update("board:a", Operation::Max(score)).with_path([member]);
    let updates = [
        create_update("shots:a", create_increment(0, 1, 1)),
        create_update("wins:a", create_tally("e1")),
        board_update("ada", 1),
        create_update("rounds:a", create_fill(0, "x")),
        create_update("rounds:disputed", create_fill(0, "x")),
        create_update("rounds:disputed", create_fill(0, "y")),
    ];
    replica.commit_updates(&updates, 1);
    let overloaded = Outcome::Rejected(ErrorCode::Overloaded);
    replica.context.memory_pressure = MemoryPressure::High;
    assert_eq!(replica.validate_update(create_update("best:a", Operation::Max(1))), overloaded);
    assert_eq!(replica.validate_update(create_update("wins:b", create_tally("e1"))), Outcome::Added);
    assert_eq!(replica.validate_update(board_update("bob", 2)), Outcome::Added);
    replica.context.memory_pressure = MemoryPressure::Exhausted;
    for (update, expected) in [
        (create_update("shots:a", create_increment(0, 2, 1)), Outcome::Added),
        (create_update("shots:b", create_increment(0, 2, 1)), overloaded),
        (create_update("wins:a", create_tally("e1")), Outcome::Contained),
        (create_update("wins:a", create_tally("e2")), overloaded),
        (board_update("ada", 2), Outcome::Added),
        (board_update("bob", 2), overloaded),
        (create_update("board:a", Operation::Seal), Outcome::Added),
        (create_update("rounds:a", create_fill(0, "y")), Outcome::Added),
        (create_update("rounds:disputed", create_fill(0, "z")), overloaded),
        (create_update("rounds:disputed", create_fill(1, "z")), Outcome::Added),
    ] {
        assert_eq!(replica.validate_update(update.clone()), expected, "{update:?}");
    }
}

#[test]
fn counter_keeps_every_column_while_its_entry_grows() {
    let (mut origin, mut replica, mut total) = (Replica::new(0), Replica::new(0), 0);
    for (sequence, shift) in (1..).zip((0..57).step_by(7)) {
        let updates = ["shots:a", "shots:b"]
            .map(|key| create_update(key, create_increment(0, 2 * sequence + u64::from(key == "shots:b"), 1 << shift)));
        let mut batch = origin.commit_updates(&updates, 1);
        for region in (0..RegionId::LIMIT as u8).rev() {
            batch.region = RegionId(region);
            replica.apply_batches([&batch]);
            total += 1 << shift;
            replica.assert_total("shots:a", total);
        }
    }
    Replica::from_snapshot(0, &replica.take_snapshot(0)).assert_total("shots:b", total);
    assert_eq!(replica.get_statistics().key_count, 2);
}

#[test]
fn finds_every_key_after_growth_within_the_memory_target() {
    const KEY_COUNT: i64 = 400_000;
    let (mut replica, format_key) = (Replica::new(0), |index: i64| format!("best:player:{:013}", index * 7919));
    for start in (0..KEY_COUNT).step_by(10_000) {
        let updates: Vec<_> =
            (start..start + 10_000).map(|index| create_update(format_key(index), Operation::Max(index))).collect();
        replica.commit_updates(&updates, 1);
    }
    (0..KEY_COUNT).for_each(|index| replica.assert_total(&format_key(index), index));
    let statistics = replica.get_statistics();
    assert_eq!(statistics.key_count, KEY_COUNT as u64);
    assert!(statistics.memory_bytes <= 64 * statistics.key_count, "{statistics:?}");
}

#[test]
fn finds_every_cell_after_growth_over_several_blocks() {
    const KEY_COUNT: u64 = 140_000;
    let mut replica = Replica::new(0);
    let create_item = |index| create_update(format!("spend:{index}"), create_increment(0, index, index));
    for updates in (1..=KEY_COUNT).map(create_item).collect::<Vec<_>>().chunks(10_000) {
        replica.commit_updates(updates, 1);
    }
    (1..=KEY_COUNT).for_each(|index| replica.assert_total(&format!("spend:{index}"), index as i64));
}

#[test]
fn payload_packs_digits_uuids_and_runs_of_dots() {
    let measure_payload = |format_name: fn(u64) -> String| {
        let create_item = |index| create_update(format!("shots:{}", format_name(index)), create_increment(0, index, 1));
        Replica::new(0).prepare_batch(&(1..=100).map(create_item).collect::<Vec<_>>(), 1).0.payload.len()
    };
    // Each record has 4 bytes besides its name: header, keyspace index, name lengths and amount. The first
    // also has a 9-byte dot, and spells out its prefix.
    assert!(
        measure_payload(|index| format!("player:{:08}", index * 73_939_133 % 100_000_000)) <= 100 * (4 + 4) + 9 + 12
    );
    assert!(
        measure_payload(|index| format!("{:08x}-9c4e-4f0a-b7d2-{index:012x}", index * 41_000_003))
            < 100 * (4 + 16) + 20
    );
}

/// Shared prefixes of several lengths, then digits, mixed characters, or a UUID whose last digit may be invalid.
const NAME_PATTERN: &str = concat!(
    "(player:|p{970}|[a-f0-9-]{40})?",
    "([0-9]{1,18}|[0-9:a-f]{1,9}|[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{7}[/09:`afgA])"
);

proptest! {
    #[test]
    fn names_survive_payloads_and_snapshots(
        names in prop::collection::btree_set(NAME_PATTERN, 1..100),
    ) {
        let keys: Vec<_> = names.iter().map(|name| format!("best:{name}")).collect();
        let mut replica = Replica::new(0);
        let updates: Vec<_> = (0..).zip(&keys).map(|(index, key)| create_update(key, Operation::Max(index))).collect();
        replica.commit_updates(&updates, 1);
        let mut copy = Replica::from_snapshot(0, &replica.take_snapshot(0));
        (0..).zip(&keys).for_each(|(index, key)| copy.assert_total(key, index));
        prop_assert_eq!(copy.get_statistics().key_count, keys.len() as u64);
    }
}

/// Returns a key whose name has the same XXH3 hash for every `index`, under the harness's cluster ID.
fn build_colliding_key(keyspace: &str, index: u64) -> Vec<u8> {
    let words = [0xbe4b_a423_396c_feb8 + 11, index, 0, 0].map(u64::to_le_bytes);
    [keyspace.as_bytes(), b":", words.as_flattened()].concat()
}

#[test]
fn request_that_closes_a_round_blocks_no_other_key_with_the_same_hash() {
    let fills = [(1, 0), (1, 1), (2, 0)]
        .map(|(round, slot)| create_update(build_colliding_key("rounds", round), create_fill(slot, "x")));
    let (_, exceptions) = Replica::new(0).prepare_batch(&fills, 1);
    assert_eq!(exceptions, []);
}
