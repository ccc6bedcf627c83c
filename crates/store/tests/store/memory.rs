//! Memory comes back once no request and no event needs it, and that changes no answer.

use std::ops::Range;
use std::sync::Arc;

use latchdb_command::{
    Answer, ErrorCode, FeedEvent, Operation, Query, QueryPacker, RegionId, RegionSet, StandingsQuery,
};
use latchdb_disk::{FileSystem, MemoryFileSystem};
use latchdb_schema::SchemaChange;
use latchdb_store::{FinalityWatermarks, InstallPreview, MemoryPressure, MoveCursor, PayloadBuilder};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::convergence::{NAMES, generate_update};
use crate::harness::{
    Batch, Outcome, Replica, TestUpdate, create_feed_query, create_fill, create_final_query, create_increment,
    create_tally, create_update,
};
use crate::rulings::create_ruling;

const ACKNOWLEDGEMENT: Operation<'static> = Operation::FeedAck { trigger: "round_sealed", group: "brackets" };

pub fn create_replica(threshold_bytes: u64) -> (Replica, Arc<MemoryFileSystem>) {
    let (mut replica, disk) = (Replica::new(0), Arc::new(MemoryFileSystem::new(0)));
    replica.enable_eviction(disk.clone(), threshold_bytes, 0);
    replica.enable_sealed_keyspace_eviction();
    (replica, disk)
}

/// Applies each of `operations` to each key of `keyspace` whose name is in `names`, at timestamp 1.
fn update_keys(
    replica: &mut Replica,
    keyspace: &str,
    names: impl Iterator<Item = u64> + Clone,
    operations: &[Operation<'static>],
) {
    for &operation in operations {
        let updates = Vec::from_iter(names.clone().map(|name| create_update(format!("{keyspace}:{name}"), operation)));
        updates.chunks(5000).for_each(|updates| drop(replica.commit_updates(updates, 1)));
    }
}

fn fill_rounds(replica: &mut Replica, names: Range<u64>, value: &'static str) {
    update_keys(replica, "rounds", names, &[create_fill(0, value), create_fill(1, value)]);
}

/// Evaluates `queries`, and executes no job.
fn evaluate_queries(replica: &mut Replica, queries: &[Query<'_>]) -> Vec<Result<Answer, ErrorCode>> {
    let (mut packer, mut results) = (QueryPacker::default(), Vec::new());
    queries.iter().for_each(|query| packer.push(query).unwrap());
    replica.evaluate_queries(&packer.finish(), false, &mut results, None);
    results.into_iter().map(|result| result.map_err(|error| error.code)).collect()
}

/// Executes the due jobs, and one step of maintenance.
fn run_turn(replica: &mut Replica) {
    replica.measure_memory();
    replica.execute_cold_jobs();
    replica.run_maintenance();
}

#[test]
fn tables_shrink_at_any_size_while_updates_and_scans_interrupt_their_compaction() {
    let ((mut replica, _), mut reference) = (create_replica(0), Replica::new(0));
    for replica in [&mut replica, &mut reference] {
        fill_rounds(replica, 0..300_000, "ada");
        replica.finalize_keys(1);
        update_keys(replica, "rounds", (0..300_000).filter(|name| name % 7 != 0), &[ACKNOWLEDGEMENT]);
    }
    let full_bytes = replica.measure_memory();
    replica.advance_cold_clock();
    let (mut step, mut scan_count) = (0, 0);
    while replica.measure_memory() > full_bytes / 4 {
        assert!(step < 20_000, "{} of {full_bytes} bytes remain", replica.measure_memory());
        run_turn(&mut replica);
        step += 1;
        for replica in [&mut replica, &mut reference] {
            update_keys(replica, "rounds", [step * 7].into_iter(), &[ACKNOWLEDGEMENT]);
            fill_rounds(replica, 300_000 + step..300_001 + step, "bob");
        }
        if step % 20 == 0 && replica.get_key_count() < 50_000 {
            let scan = replica.begin_digest();
            (0..3).for_each(|_| run_turn(&mut replica));
            assert_eq!(replica.finish_digest(scan), reference.compute_digest());
            replica.set_wall_clock(u64::MAX / 2 + step * 1_000_000);
            scan_count += 1;
        }
    }
    assert!(scan_count > 0 && replica.get_key_count() > 32 << 10);
    replica.finish_cold_work();
    [&mut replica, &mut reference].into_iter().for_each(Replica::finish_maintenance);
    assert_eq!(replica.read_feed("round_sealed", "brackets"), reference.read_feed("round_sealed", "brackets"));
    assert_eq!(replica.compute_digest(), reference.compute_digest());
}

#[test]
fn only_the_winners_of_a_decided_race_stay_in_memory() {
    let (mut replica, _) = create_replica(0);
    let trigger = "triggers.race = { at_least = 5, first = 2, groups = ['payer'] }";
    replica.extend_schema(&format!("keyspaces.laps = {{ type = 'max', sealable = true, {trigger} }}"), None);
    // A finisher that is alone in its request comes without its claim.
    (0..100).for_each(|key| update_keys(&mut replica, "laps", key..key + 1, &[Operation::Max(5)]));
    update_keys(&mut replica, "laps", 0..100, &[Operation::Seal]);
    let mut builder = PayloadBuilder::default();
    replica.prepare_claims(|_| true, &mut builder);
    replica.apply_batches([&Batch { region: RegionId(0), timestamp: 2, payload: builder.take_payload() }]);
    for (watermark, expected_key_count) in [(1, 100), (2, 2)] {
        replica.finalize_keys(watermark);
        replica.finish_eviction();
        assert_eq!(replica.get_key_count(), expected_key_count);
    }
    assert_eq!(replica.read_feed("race", "payer"), ["laps:0", "laps:1"]);
}

/// The claims come last, as in a state delta. They name other keys than the first finishers that the repair has installed.
#[test]
fn losers_of_a_race_leave_memory_during_a_repair_and_the_winners_return() {
    let trigger = "triggers.race = { at_least = 5, first = 2, groups = ['payer'] }";
    let schema = format!("keyspaces.laps = {{ type = 'max', sealable = true, {trigger} }}");
    let ((mut replica, _), mut source) = (create_replica(0), Replica::new(1));
    [&mut replica, &mut source].into_iter().for_each(|replica| replica.extend_schema(&schema, None));
    update_keys(&mut source, "laps", 0..100, &[Operation::Max(1)]);
    (0..100).rev().for_each(|key| update_keys(&mut source, "laps", key..key + 1, &[Operation::Max(5)]));
    update_keys(&mut source, "laps", 0..100, &[Operation::Seal]);
    let mut builder = PayloadBuilder::default();
    source.prepare_claims(|_| true, &mut builder);
    source.apply_batches([&Batch { region: RegionId(1), timestamp: 2, payload: builder.take_payload() }]);
    replica.enable_presumed_loser_eviction();
    replica.track_recovery(true);
    for chunk in crate::scans::take_state_delta(&mut source, 0) {
        replica.install_chunk(&chunk, RegionSet::ALL).unwrap();
        replica.finish_eviction();
        assert!(replica.get_key_count() <= 2, "{} keys are in memory", replica.get_key_count());
    }
    replica.finish_install(RegionSet::ALL);
    replica.finalize_keys(2);
    assert_eq!(replica.read_feed("race", "payer"), ["laps:98", "laps:99"]);
}

const KEYSPACES: [&str; 8] = ["wins", "friends", "board", "podium", "prizes", "spend", "rounds", "season_statistics"];
const GROUPS: [(&str, &str); 8] = [
    ("prize", "payer"),
    ("prize", "auditor"),
    ("closed", "ledger"),
    ("round_sealed", "brackets"),
    ("round_disputed", "referee"),
    ("ada_shot", "fans"),
    ("any_result", "late"),
    ("any_dispute", "late"),
];
const LATE_SCHEMA: &str = "[keyspaces.rounds]\ntype = 'slots(2)'\n\
    triggers.any_result = { outcome = 'decided', groups = ['late'] }\n\
    triggers.any_dispute = { disputed = true, groups = ['late'] }";

fn seal_keyspaces(replica: &mut Replica) {
    for keyspace in KEYSPACES {
        replica.apply_schema_change(&SchemaChange::BeginSeal { keyspace: keyspace.to_owned() }).unwrap();
        replica.apply_schema_change(&SchemaChange::FinishSeal { keyspace: keyspace.to_owned() }).unwrap();
    }
}

/// Applies those of `updates` that are valid to both replicas.
fn commit_to_both(replica: &mut Replica, reference: &mut Replica, updates: Vec<TestUpdate>) {
    for (timestamp, mut update) in (1..).zip(updates) {
        if let Operation::Increment { amount, .. } = update.operation {
            update.operation = create_increment(0, timestamp, amount);
        }
        let (batch, _) = reference.prepare_batch(&[update], timestamp);
        [&mut *replica, &mut *reference].into_iter().for_each(|replica| replica.apply_batches([&batch]));
    }
}

fn assert_same_answers(replica: &mut Replica, reference: &mut Replica, group_count: usize) {
    replica.finish_eviction();
    reference.finish_maintenance();
    for &(trigger, group) in &GROUPS[..group_count] {
        assert_eq!(replica.read_feed(trigger, group), reference.read_feed(trigger, group), "{trigger}/{group}");
    }
    assert_eq!(replica.get_statistics().key_count, reference.get_statistics().key_count);
    for key in KEYSPACES.iter().flat_map(|keyspace| NAMES.map(|name| format!("{keyspace}:{name}"))) {
        assert_eq!(replica.run_query(&create_final_query(&key)), reference.run_query(&create_final_query(&key)));
    }
}

proptest! {
    #[test]
    fn sealed_keyspaces_leave_memory_and_keep_their_answers_events_and_digest(
        updates in prop::collection::vec(generate_update(), 1..120),
        is_evicting_early: bool,
        steps in prop::collection::vec((0..10, any::<Index>()), 0..60),
    ) {
        let ((mut replica, disk), mut reference) = (create_replica(0), Replica::new(0));
        commit_to_both(&mut replica, &mut reference, updates);
        if is_evicting_early {
            replica.finish_eviction();
        }
        [&mut replica, &mut reference].into_iter().for_each(seal_keyspaces);
        let mut group_count = GROUPS.len() - 2;
        let acknowledge_events = |replica: &mut Replica, reference: &mut Replica, (trigger, group), count| {
            reference.finish_maintenance();
            for key in reference.read_feed(trigger, group).into_iter().take(count) {
                replica.apply_batches([&reference.commit_update(&key, Operation::FeedAck { trigger, group }, 200)]);
            }
        };
        for (kind, choice) in steps {
            match kind {
                0..3 => replica.execute_one_cold_job(choice),
                3 => replica.finish_eviction(),
                4 | 5 => acknowledge_events(&mut replica, &mut reference, *choice.get(&GROUPS[..group_count]), 1),
                6 => replica.install_snapshot(&reference.take_snapshot(0), RegionSet::ALL),
                7 => {
                    let checkpoint = replica.take_checkpoint(Vec::new());
                    (replica, _) = create_replica(0);
                    seal_keyspaces(&mut replica);
                    if group_count == GROUPS.len() {
                        replica.extend_schema(LATE_SCHEMA, Some(true));
                    }
                    replica.load_checkpoint(&disk, &checkpoint).unwrap();
                }
                8 if group_count < GROUPS.len() => {
                    [&mut replica, &mut reference].into_iter().for_each(|replica| replica.extend_schema(LATE_SCHEMA, Some(true)));
                    group_count = GROUPS.len();
                }
                _ => assert_same_answers(&mut replica, &mut reference, group_count),
            }
            prop_assert_eq!(replica.compute_digest(), reference.compute_digest());
        }
        assert_same_answers(&mut replica, &mut reference, group_count);
        for &group in &GROUPS[..group_count] {
            acknowledge_events(&mut replica, &mut reference, group, usize::MAX);
        }
        (0..3).for_each(|_| replica.finish_eviction());
        // The three keyspaces of numbers are not sealed, and the event of a disputed round awaits its ruling.
        let disputed_count = NAMES.iter().filter(|name| {
            reference.run_query(&create_final_query(&format!("rounds:{name}"))) == Err(ErrorCode::Conflict)
        }).count();
        let mut numbers = Replica::new(1);
        numbers.extend_schema(LATE_SCHEMA, Some(true));
        KEYSPACES.into_iter().for_each(|keyspace| numbers.retire_keyspace(keyspace));
        numbers.install_snapshot(&reference.take_snapshot(0), RegionSet::ALL);
        let awaiting_count = if group_count == GROUPS.len() { disputed_count as u64 } else { 0 };
        prop_assert_eq!(replica.get_key_count(), numbers.get_key_count() + awaiting_count);
        prop_assert_eq!(replica.compute_digest(), reference.compute_digest());
        assert_same_answers(&mut replica, &mut reference, group_count);
    }
}

#[test]
fn acknowledgement_of_a_tally_in_a_sealed_keyspace_counts_once_in_the_digest() {
    let ((mut replica, _), mut reference) = (create_replica(0), Replica::new(0));
    for replica in [&mut replica, &mut reference] {
        replica.extend_schema(
            "keyspaces.laps = { type = 'tally', triggers.far = { at_least = 9, groups = ['a', 'b'] } }",
            None,
        );
        update_keys(replica, "laps", 0..1, &Vec::from_iter((0..30).map(|lap| create_tally(lap.to_string().leak()))));
        replica.apply_schema_change(&SchemaChange::BeginSeal { keyspace: "laps".to_owned() }).unwrap();
        replica.apply_schema_change(&SchemaChange::FinishSeal { keyspace: "laps".to_owned() }).unwrap();
    }
    reference.context.is_state_durable = false;
    for (group, expected_key_count) in [("a", 1), ("b", 0), ("a", 0)] {
        replica.apply_batches([&reference.commit_update("laps:0", Operation::FeedAck { trigger: "far", group }, 2)]);
        assert_eq!(replica.compute_digest(), reference.compute_digest());
        (0..2).for_each(|_| replica.finish_eviction());
        assert_eq!(
            (replica.get_key_count(), replica.compute_digest()),
            (expected_key_count, reference.compute_digest())
        );
    }
}

#[test]
fn open_key_of_a_sealed_keyspace_keeps_only_a_stub_for_its_pending_event() {
    let add_schema = |replica: &mut Replica| {
        let trigger = "triggers.done = { outcome = 'sealed', groups = ['archive'] }";
        replica.extend_schema(&format!("keyspaces.season = {{ type = 'set', sealable = true, {trigger} }}"), None);
    };
    let seal_season = |replica: &mut Replica| {
        replica.apply_schema_change(&SchemaChange::BeginSeal { keyspace: "season".to_owned() }).unwrap();
        replica.apply_schema_change(&SchemaChange::FinishSeal { keyspace: "season".to_owned() }).unwrap();
    };
    let ((mut replica, disk), (mut restarted, _)) = (create_replica(0), create_replica(0));
    [&mut replica, &mut restarted].into_iter().for_each(add_schema);
    update_keys(&mut replica, "season", 0..1000, &[Operation::Add { member: &[b'm'; 1000] }]);
    [&mut replica, &mut restarted].into_iter().for_each(seal_season);
    let (digest, answer) = (replica.compute_digest(), replica.run_query(&create_final_query("season:7")));
    replica.finish_eviction();
    restarted.load_checkpoint(&disk, &replica.take_checkpoint(Vec::new())).unwrap();
    for replica in [&mut replica, &mut restarted] {
        replica.finish_maintenance();
        assert!(replica.measure_memory() < 400_000, "the store has {} bytes", replica.measure_memory());
        assert_eq!((replica.read_feed("done", "archive").len(), replica.get_load_count()), (1000, 0));
        assert_eq!((replica.compute_digest(), &replica.run_query(&create_final_query("season:7"))), (digest, &answer));
    }
}

#[test]
fn keys_that_are_not_final_stop_no_sweep_after_a_restart() {
    let (mut replica, _) = create_replica(0);
    fill_rounds(&mut replica, 0..10, "ada");
    replica.finalize_keys(1);
    update_keys(&mut replica, "rounds", 0..10, &[ACKNOWLEDGEMENT]);
    replica.finish_eviction();
    for index in 0..2 {
        replica.commit_updates(
            &Vec::from_iter((10..5000).map(|name| create_update(format!("rounds:{name}"), create_fill(index, "ada")))),
            2,
        );
    }
    [true, false].into_iter().for_each(|is_catching_up| replica.track_recovery(is_catching_up));
    replica.extend_schema(LATE_SCHEMA, Some(true));
    (0..3).for_each(|_| replica.finish_eviction());
    assert_eq!(replica.read_feed("any_result", "late").len(), 10);
}

#[test]
fn open_key_of_a_sealed_keyspace_stays_in_memory_until_that_eviction_is_enabled() {
    let mut replica = Replica::new(0);
    replica.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 0);
    update_keys(&mut replica, "friends", 0..10, &[Operation::Add { member: b"ada" }]);
    seal_keyspaces(&mut replica);
    replica.finish_eviction();
    assert_eq!(replica.get_key_count(), 10);
    replica.enable_sealed_keyspace_eviction();
    replica.finish_eviction();
    assert_eq!(replica.get_key_count(), 0);
}

#[test]
fn loads_for_queries_wait_for_eviction_and_cause_no_memory_pressure() {
    const CEILING_BYTES: u64 = 8 << 20;
    let (mut replica, _) = create_replica(6 << 20);
    replica.set_max_install_bytes(CEILING_BYTES);
    for start in (0..2000).step_by(50) {
        fill_rounds(&mut replica, start..start + 50, "v".repeat(10_000).leak());
        replica.finalize_keys(1);
        update_keys(&mut replica, "rounds", start..start + 50, &[ACKNOWLEDGEMENT]);
        replica.finish_eviction();
    }
    let keys = Vec::from_iter((0..2000).map(|name| format!("rounds:{name}")));
    let queries = Vec::from_iter(keys.iter().map(|key| Query::Filled { key: key.as_bytes() }));
    let cold_count = evaluate_queries(&mut replica, &queries).iter().filter(|result| result.is_err()).count() as u64;
    assert!(cold_count > 1500);
    let load_count = replica.get_load_count();
    for _ in 0..5000 {
        run_turn(&mut replica);
        let memory_bytes = replica.measure_memory();
        assert!(memory_bytes < CEILING_BYTES + (1 << 20), "the store has {memory_bytes} bytes");
        assert!(memory_bytes - replica.get_read_cache_bytes() < CEILING_BYTES);
    }
    assert_eq!(replica.get_load_count() - load_count, cold_count);
}

/// Each request is retried only after the eviction has had its turns, as an update is.
#[test]
fn keys_that_each_fill_the_read_cache_stay_until_their_retry() {
    let (mut replica, _) = create_replica(0);
    replica.set_max_install_bytes(64 << 10);
    fill_rounds(&mut replica, 0..2, "v".repeat(30_000).leak());
    replica.finalize_keys(1);
    update_keys(&mut replica, "rounds", 0..2, &[ACKNOWLEDGEMENT]);
    replica.finish_eviction();
    let mut queries = vec![Query::Filled { key: b"rounds:0" }, Query::Filled { key: b"rounds:1" }];
    let remaining_counts = [(); 3].map(|()| {
        let mut results = evaluate_queries(&mut replica, &queries).into_iter();
        queries.retain(|_| results.next().unwrap().is_err());
        (0..100).for_each(|_| run_turn(&mut replica));
        queries.len()
    });
    assert_eq!(remaining_counts, [2, 1, 0]);
    replica.finish_eviction();
    assert_eq!(replica.get_key_count(), 0);
}

#[test]
fn background_load_finishes_while_eviction_stays_urgent() {
    let (mut replica, _) = create_replica(0);
    fill_rounds(&mut replica, 0..1, "ada");
    replica.finish_eviction();
    fill_rounds(&mut replica, 1..2, "ada");
    replica.advance_cold_clock();
    replica.apply_batches([&Replica::new(1).commit_update("rounds:0", create_fill(0, "bob"), 1)]);
    assert!(replica.is_eviction_behind() && replica.finish_loads() && replica.get_load_count() == 1);
}

fn create_cold_board(member_count: i64, member_length: usize) -> Replica {
    let (mut replica, _) = create_replica(0);
    let schema = "keyspaces.board = { type = 'map(max)', sealable = true, progress_cap = 500000, progress_top = 3 }";
    replica.extend_schema(schema, None);
    let updates =
        Vec::from_iter((0..member_count).map(|score| {
            create_update("board:a", Operation::Max(score)).with_path([format!("{score:0member_length$}")])
        }));
    updates.chunks(500).for_each(|updates| drop(replica.commit_updates(updates, 1)));
    replica.commit_update("board:a", Operation::Seal, 1);
    replica.finalize_keys(1);
    replica.finish_eviction();
    assert_eq!(replica.get_key_count(), 0);
    replica
}

#[test]
fn board_stays_in_memory_during_its_indexing_and_for_a_later_retry() {
    let (mut replica, query) = (create_cold_board(200_000, 1), StandingsQuery::Top { count: 1 });
    let queries = [Query::Standings { key: b"board:a", query }];
    let mut run_until_idle = |seconds: u64| {
        replica.set_wall_clock(u64::MAX / 2 + seconds * 1_000_000);
        let result = evaluate_queries(&mut replica, &queries).remove(0);
        (0..2000).for_each(|_| run_turn(&mut replica));
        replica.set_wall_clock(u64::MAX / 2 + (seconds + 5) * 1_000_000);
        replica.finish_cold_work();
        result
    };
    // The first evaluation starts the load, and the second the indexing, during which the pin of the load expires.
    let expected = [Err(ErrorCode::Lagging), Err(ErrorCode::Lagging), Ok(Answer::Scores(vec![199_999]))];
    assert_eq!([0, 31, 40].map(&mut run_until_idle), expected);
    replica.set_wall_clock(u64::MAX / 2 + 100_000_000);
    replica.finish_cold_work();
    assert_eq!((replica.get_load_count(), replica.get_key_count()), (1, 0));
}

#[test]
fn ranking_counts_the_members_that_it_keeps_in_memory() {
    let mut replica = create_cold_board(1000, 1000);
    assert!(replica.run_query(&create_final_query("board:a")).is_ok());
    replica.finish_eviction();
    assert!(replica.get_key_count() == 0 && replica.get_ranking_bytes() > 1000 * 1000);
}

#[test]
fn damaged_block_keeps_only_its_own_keys_in_memory_and_stops_no_merge() {
    let (mut replica, disk) = create_replica(0);
    let add_events = |replica: &mut Replica, events: Range<u64>| {
        let operations = Vec::from_iter(events.map(|event| create_tally(event.to_string().leak())));
        update_keys(replica, "prizes", 0..2000, &operations);
        let full_bytes = replica.measure_memory();
        (0..3).for_each(|_| replica.finish_eviction());
        full_bytes.saturating_sub(replica.measure_memory())
    };
    add_events(&mut replica, 0..20);
    replica.take_checkpoint(Vec::new());
    let file_count = replica.get_cold_statistics().file_count;
    disk.list_files().unwrap().iter().for_each(|name| assert!(disk.flip_bit(name, 70, 0)));
    for start in (20..220).step_by(20) {
        let freed_bytes = add_events(&mut replica, start..start + 20);
        assert!(freed_bytes > 100_000, "eviction has freed {freed_bytes} bytes");
    }
    assert!(replica.get_cold_damage().is_some());
    assert!(replica.get_cold_statistics().file_count < file_count + 20);
}

#[test]
fn loads_and_sweeps_resume_once_their_block_is_readable_again() {
    let (mut replica, disk) = create_replica(0);
    fill_rounds(&mut replica, 0..3, "ada");
    replica.finalize_keys(1);
    update_keys(&mut replica, "rounds", 0..3, &[ACKNOWLEDGEMENT]);
    replica.finish_eviction();
    let toggle_damage = || disk.list_files().unwrap().iter().for_each(|name| assert!(disk.flip_bit(name, 70, 0)));
    toggle_damage();
    replica.extend_schema(LATE_SCHEMA, Some(true));
    for is_damaged in [true, false] {
        (0..4).for_each(|_| replica.finish_eviction());
        assert_eq!(replica.get_cold_damage().is_some(), is_damaged);
        assert_eq!(replica.run_query(&create_final_query("rounds:0")).is_err(), is_damaged);
        if is_damaged {
            toggle_damage();
        }
    }
    assert_eq!(replica.read_feed("any_result", "late").len(), 3);
}

#[test]
fn key_with_counters_leaves_during_an_installation_only_if_no_increment_can_follow() {
    let lagging_regions = RegionSet::from_iter([RegionId(0), RegionId(1)]);
    for (adopted, is_sealed, expected_key_count) in
        [(lagging_regions, false, 2), (lagging_regions, true, 0), (RegionSet::from_iter([RegionId(1)]), true, 3)]
    {
        let ((mut replica, _), mut source) = (create_replica(0), Replica::new(1));
        for (sequence, key) in (1..).zip(["spend:final", "spend:closed", "spend:open"]) {
            source.commit_update(key, create_increment(1, sequence, 5), 1);
        }
        source.commit_update("spend:final", Operation::Seal, 2);
        source.commit_update("spend:closed", Operation::Seal, 3);
        replica.apply_schema_change(&SchemaChange::BeginSeal { keyspace: "spend".to_owned() }).unwrap();
        replica.preview_install(InstallPreview {
            lagging_regions,
            watermarks: FinalityWatermarks { global: 2, ..FinalityWatermarks::default() },
            sealed_keyspaces: Vec::from_iter(is_sealed.then(|| "spend".to_owned())),
        });
        source.take_snapshot(0).iter().for_each(|chunk| replica.install_chunk(chunk, adopted).unwrap());
        replica.finish_eviction();
        assert_eq!(replica.get_key_count(), expected_key_count);
        replica.finish_install(adopted);
        assert_eq!(replica.compute_digest(), source.compute_digest());
    }
}

#[test]
fn pending_events_of_a_repair_move_to_disk_if_nothing_else_can_and_are_all_delivered() {
    const KEY_COUNT: u64 = 60_000;
    let ((mut replica, _), mut source) = (create_replica(1 << 20), Replica::new(1));
    fill_rounds(&mut source, 0..KEY_COUNT, "ada");
    for chunk in source.take_snapshot(0) {
        replica.track_recovery(true);
        replica.install_chunk(&chunk, RegionSet::ALL).unwrap();
        (0..3).for_each(|_| replica.finish_eviction());
        assert!(replica.measure_memory() < 2 << 20, "the store has {} bytes", replica.measure_memory());
    }
    replica.finish_install(RegionSet::ALL);
    replica.finalize_keys(1);
    assert_eq!(drain_round_events(&mut replica), KEY_COUNT);
}

/// Reads and acknowledges the events of the rounds until a page is empty, and returns their number.
fn drain_round_events(replica: &mut Replica) -> u64 {
    let mut event_count = 0;
    loop {
        replica.track_recovery(false);
        replica.finish_eviction();
        match replica.run_query(&create_feed_query("round_sealed", "brackets", b"", 4096)) {
            Ok(Answer::Feed { events, .. }) if events.is_empty() => return event_count,
            Ok(Answer::Feed { events, .. }) => {
                event_count += events.len() as u64;
                replica.commit_updates(
                    &Vec::from_iter(events.iter().map(|event| create_update(&event.key, ACKNOWLEDGEMENT))),
                    2,
                );
            }
            result => panic!("expected a page after {event_count} events, got {result:?}"),
        }
    }
}

#[test]
fn rounds_that_wait_for_finality_move_to_disk_and_fire_once_it_resumes() {
    const KEY_COUNT: u64 = 40_000;
    let (mut replica, disk) = create_replica(1 << 20);
    replica.set_wall_clock(10_000_000);
    for start in (0..KEY_COUNT).step_by(2000) {
        fill_rounds(&mut replica, start..start + 2000, "ada");
        (0..3).for_each(|_| replica.finish_eviction());
        assert!(replica.measure_memory() < 2 << 20, "the store has {} bytes", replica.measure_memory());
    }
    let (mut restarted, _) = create_replica(1 << 20);
    restarted.load_checkpoint(&disk, &replica.take_checkpoint(Vec::new())).unwrap();
    (0..3).for_each(|_| restarted.finish_eviction());
    assert!(restarted.measure_memory() < 2 << 20, "the store has {} bytes", restarted.measure_memory());
    assert!(restarted.read_feed("round_sealed", "brackets").is_empty());
    restarted.finalize_keys(1);
    assert_eq!(drain_round_events(&mut restarted), KEY_COUNT);
}

#[test]
fn events_of_an_absent_consumer_move_to_disk_once_and_are_all_delivered_after_a_restart() {
    const KEY_COUNT: u64 = 40_000;
    let (mut replica, disk) = create_replica(1 << 20);
    for start in (0..KEY_COUNT).step_by(2000) {
        fill_rounds(&mut replica, start..start + 2000, "ada");
        replica.finalize_keys(u64::MAX / 2);
        (0..3).for_each(|_| replica.finish_eviction());
        assert!(replica.measure_memory() < 2 << 20, "the store has {} bytes", replica.measure_memory());
    }
    let load_count = replica.get_load_count();
    (0..10).for_each(|_| replica.finish_eviction());
    assert_eq!(replica.get_load_count(), load_count, "an idle store keeps loading events");
    let status = replica.list_feed_statuses().find(|status| status.group == "brackets").unwrap();
    assert!(status.event_count > 0 && status.oldest_age_ms > 60_000, "{status:?}");
    let (mut restarted, _) = create_replica(1 << 20);
    restarted.load_checkpoint(&disk, &replica.take_checkpoint(Vec::new())).unwrap();
    restarted.finalize_keys(u64::MAX / 2);
    assert_eq!(drain_round_events(&mut restarted), KEY_COUNT);
}

#[test]
fn backfill_delivers_the_events_of_one_part_although_the_other_has_no_consumer() {
    const KEY_COUNT: u64 = 40_000;
    let ((mut replica, _), mut reference) = (create_replica(0), Replica::new(0));
    for replica in [&mut replica, &mut reference] {
        fill_rounds(replica, 0..KEY_COUNT, "ada");
        replica.finalize_keys(1);
        update_keys(replica, "rounds", 0..KEY_COUNT, &[ACKNOWLEDGEMENT]);
        replica.finish_eviction();
        replica.extend_schema(LATE_SCHEMA, Some(true));
    }
    let (trigger, group) = ("any_result", "late");
    let query = Query::Feed { trigger, group, shard_index: 0, shard_count: 2, cursor: b"", count: 4096 };
    let acknowledge_page = |replica: &mut Replica| {
        replica.finish_maintenance();
        let Ok(Answer::Feed { events, .. }) = replica.run_query(&query) else { return 0 };
        let create_acknowledgement =
            |event: &FeedEvent| create_update(&event.key, Operation::FeedAck { trigger, group });
        replica.commit_updates(&Vec::from_iter(events.iter().map(create_acknowledgement)), 2);
        events.len()
    };
    let expected_count: usize = (0..10).map(|_| acknowledge_page(&mut reference)).sum();
    let (mut event_count, mut max_key_count) = (0, 0);
    for step in 0..2000 {
        replica.set_wall_clock(step * 1000);
        run_turn(&mut replica);
        event_count += acknowledge_page(&mut replica);
        max_key_count = replica.get_key_count().max(max_key_count);
        if event_count == expected_count {
            break;
        }
    }
    assert!(expected_count > 15_000 && event_count == expected_count, "{event_count} of {expected_count} events");
    assert!(max_key_count < KEY_COUNT / 3, "the store had {max_key_count} keys");
}

const PRIZE_SCHEMA: &str = "[keyspaces.laps]\ntype = 'tally'\n\
    triggers.bronze = { at_least = 1, groups = ['payer', 'auditor'] }\n\
    triggers.gold = { at_least = 3, groups = ['payer'] }\n";
const LATE_PRIZE_TRIGGER: &str = "triggers.silver = { at_least = 2, groups = ['late'] }";
const PRIZE_GROUPS: [(&str, &str); 4] =
    [("bronze", "payer"), ("bronze", "auditor"), ("gold", "payer"), ("silver", "late")];

fn create_prize_replica() -> (Replica, Arc<MemoryFileSystem>) {
    let (mut replica, disk) = create_replica(0);
    replica.enable_acknowledged_tally_eviction();
    replica.extend_schema(PRIZE_SCHEMA, None);
    (replica, disk)
}

/// Returns a replica in which `laps:ada` has one event, and has left memory.
fn create_evicted_tally() -> Replica {
    let (mut replica, _) = create_prize_replica();
    replica.commit_update("laps:ada", create_tally("first"), 1);
    for &(trigger, group) in &PRIZE_GROUPS[..2] {
        replica.commit_update("laps:ada", Operation::FeedAck { trigger, group }, 1);
    }
    (0..3).for_each(|_| replica.finish_eviction());
    assert_eq!(replica.get_key_count(), 0);
    replica
}

#[test]
fn restart_loads_no_stub_of_an_acknowledged_tally() {
    let (mut replica, disk) = create_prize_replica();
    update_keys(&mut replica, "laps", 0..100, &[create_tally("first"), create_tally("second")]);
    replica.finish_eviction();
    update_keys(&mut replica, "laps", 0..100, &[Operation::FeedAck { trigger: "bronze", group: "payer" }]);
    let (digest, checkpoint) = (replica.compute_digest(), replica.take_checkpoint(Vec::new()));
    let (mut replica, _) = create_prize_replica();
    replica.load_checkpoint(&disk, &checkpoint).unwrap();
    replica.finish_loads();
    assert_eq!(replica.get_load_count(), 0);
    assert_eq!((replica.read_feed("bronze", "payer").len(), replica.read_feed("bronze", "auditor").len()), (0, 100));
    assert_eq!(replica.compute_digest(), digest);
}

#[test]
fn tally_that_has_left_memory_keeps_its_order_in_a_later_race() {
    let (mut replica, mut origin) = (create_evicted_tally(), Replica::new(1));
    let schema = format!("{PRIZE_SCHEMA}triggers.race = {{ at_least = 2, first = 1, groups = ['payer'] }}");
    replica.extend_schema(&schema, Some(true));
    replica.finish_eviction();
    origin.extend_schema(PRIZE_SCHEMA, None);
    for (key, event_id) in [("laps:ada", "second"), ("laps:bob", "first"), ("laps:bob", "second")] {
        replica.apply_batches([&origin.commit_update(key, create_tally(event_id), 2)]);
    }
    replica.finish_loads();
    let mut builder = PayloadBuilder::default();
    replica.prepare_claims(|_| true, &mut builder);
    replica.apply_batches([&Batch { region: RegionId(0), timestamp: 3, payload: builder.take_payload() }]);
    replica.finalize_keys(3);
    assert_eq!(replica.read_feed("race", "payer"), ["laps:ada"]);
}

proptest! {
    #[test]
    fn acknowledged_tallies_leave_memory_and_keep_their_events_and_digest(
        steps in prop::collection::vec((0..16, any::<Index>(), any::<Index>()), 0..100),
    ) {
        let ((mut replica, disk), mut reference) = (create_prize_replica(), Replica::new(0));
        reference.extend_schema(PRIZE_SCHEMA, None);
        let (late_schema, mut groups) = (format!("{PRIZE_SCHEMA}{LATE_PRIZE_TRIGGER}"), &PRIZE_GROUPS[..3]);
        let mut batches = Vec::new();
        let acknowledge_events = |reference: &mut Replica, (trigger, group), count| {
            reference.finish_maintenance();
            let keys = reference.read_feed(trigger, group).into_iter().take(count);
            Vec::from_iter(keys.map(|key| reference.commit_update(&key, Operation::FeedAck { trigger, group }, 1)))
        };
        for (kind, first, second) in steps {
            let old_count = batches.len();
            match kind {
                0..3 => {
                    let event = create_tally(["a", "b", "c", "d"][second.index(4)]);
                    batches.push(reference.commit_update(&format!("laps:{}", first.index(3)), event, 1));
                }
                3..7 => batches.extend(acknowledge_events(&mut reference, *first.get(groups), 2)),
                7 | 8 => replica.execute_one_cold_job(first),
                9 | 10 => (0..3).for_each(|_| replica.finish_eviction()),
                11 if old_count > 0 => replica.apply_batches([first.get(&batches)]),
                12 => replica.install_snapshot(&reference.take_snapshot(0), RegionSet::ALL),
                13 => {
                    let checkpoint = replica.take_checkpoint(Vec::new());
                    (replica, _) = create_prize_replica();
                    replica.enable_eviction(disk.clone(), 0, 0);
                    if groups.len() == PRIZE_GROUPS.len() {
                        replica.extend_schema(&late_schema, Some(true));
                    }
                    replica.load_checkpoint(&disk, &checkpoint).unwrap();
                }
                14 if groups.len() < PRIZE_GROUPS.len() => {
                    [&mut replica, &mut reference].into_iter().for_each(|replica| replica.extend_schema(&late_schema, Some(true)));
                    groups = &PRIZE_GROUPS;
                }
                _ => {
                    replica.finish_eviction();
                    reference.finish_maintenance();
                    for &(trigger, group) in groups {
                        prop_assert_eq!(replica.read_feed(trigger, group), reference.read_feed(trigger, group));
                    }
                }
            }
            replica.apply_batches(&batches[old_count..]);
            prop_assert_eq!(replica.compute_digest(), reference.compute_digest());
        }
        for &group in groups {
            replica.apply_batches(&acknowledge_events(&mut reference, group, usize::MAX));
        }
        (0..5).for_each(|_| replica.finish_eviction());
        prop_assert_eq!((replica.get_key_count(), replica.compute_digest()), (0, reference.compute_digest()));
    }
}

#[test]
fn only_a_small_ruling_is_accepted_at_the_memory_limit() {
    let mut replica = Replica::new(0);
    replica.commit_update("rounds:0", create_fill(0, "bob"), 1);
    fill_rounds(&mut replica, 0..1, "ada");
    replica.finalize_keys(1);
    for (memory_pressure, value_length, expected) in [
        (MemoryPressure::High, 5000, Outcome::AwaitsRuling),
        (MemoryPressure::Exhausted, 5000, Outcome::Rejected(ErrorCode::Overloaded)),
        (MemoryPressure::Exhausted, 4000, Outcome::AwaitsRuling),
    ] {
        replica.context.memory_pressure = memory_pressure;
        let ruling = create_ruling(&[(0, "v".repeat(value_length).leak())]);
        assert_eq!(replica.validate_update(create_update("rounds:0", ruling)), expected);
    }
}

#[test]
fn record_of_a_retired_keyspace_raises_the_retirement_version() {
    for (keyspace, operation) in [("best", Operation::Max(1)), ("rounds", create_fill(0, "ada"))] {
        let (mut replica, mut origin) = (Replica::new(0), Replica::new(1));
        replica.retire_keyspace(keyspace);
        let version = replica.get_retirement_version();
        replica.apply_batches([&origin.commit_update("fastest:ada", Operation::Min(1), 1)]);
        assert_eq!(replica.get_retirement_version(), version);
        replica.apply_batches([&origin.commit_update(&format!("{keyspace}:ada"), operation, 1)]);
        assert!(replica.get_retirement_version() > version);
    }
}

#[test]
fn check_of_a_move_loads_no_closed_tally_and_the_open_ones_together() {
    let (mut replica, _) = create_replica(0);
    let schema = "[keyspaces]\nlarger = { type = 'tally(50)', sealable = true }";
    replica.extend_schema(schema, None);
    let operations = Vec::from_iter((0..30).map(|event| create_tally(event.to_string().leak())));
    update_keys(&mut replica, "prizes", 0..2000, &operations);
    update_keys(&mut replica, "prizes", 0..1000, &[Operation::Seal]);
    replica.finish_eviction();
    // Only their records tell whether these events are new, and take the tallies to the cap.
    update_keys(&mut replica, "prizes", 1000..2000, &operations);
    let [source, destination] =
        [&b"prizes"[..], b"larger"].map(|name| replica.get_schema().find_keyspace(name).unwrap().clone());
    let (mut cursor, mut step_count, load_count) = (MoveCursor::default(), 0, replica.get_load_count());
    while replica.find_inconvertible_key(&source, &destination, false, &mut cursor).is_continue() {
        step_count += 1;
        assert!(step_count < 20);
        while replica.finish_loads() {}
        replica.execute_cold_jobs();
    }
    assert_eq!(replica.get_load_count() - load_count, 1000);
}
