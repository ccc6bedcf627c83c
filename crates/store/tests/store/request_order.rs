//! What the validation of one request's updates has in common.

use std::sync::Arc;

use latchdb_command::{Dot, ErrorCode, Operation, Path, RegionId, ReplicaId, StreamId, Update, UpdatePacker, WriterId};
use latchdb_disk::MemoryFileSystem;
use latchdb_store::{
    ConnectionSchema, FinisherRanks, OriginContext, PayloadBuilder, RaceContext, RankGroup, Ranking, Store,
    ValidationOutcome, WriterOwner,
};

use crate::harness::{Batch, Replica, STREAM, TestUpdate, create_fill, create_increment, create_tally, create_update};

const ACKNOWLEDGEMENT: Operation<'static> = Operation::FeedAck { trigger: "prize", group: "payer" };

#[test]
fn acknowledgement_of_an_unfired_event_keeps_its_order_with_the_updates_of_its_key() {
    let updates = [
        create_update("wins:a", create_tally("1")),
        create_update("wins:a", ACKNOWLEDGEMENT),
        create_update("wins:a", create_tally("2")),
        create_update("wins:b", ACKNOWLEDGEMENT),
        create_update("wins:b", create_tally("1")),
        create_update("wins:c", create_tally("1")),
    ];
    let (_, exceptions) = Replica::new(0).prepare_batch(&updates, 2);
    assert!(
        matches!(
            &exceptions[..],
            [(1, ValidationOutcome::Blocked), (2, ValidationOutcome::Blocked), (3, ValidationOutcome::Rejected(error)), (4, ValidationOutcome::Blocked)]
                if error.code == ErrorCode::Lagging
        ),
        "{exceptions:?}"
    );
}

#[test]
fn updates_of_a_cold_key_go_to_its_home_region_together() {
    let mut replicas = [0, 1].map(Replica::new);
    for replica in &mut replicas {
        replica.extend_schema("keyspaces.wins_eu = { type = 'tally', sealable = true, home_region = 'eu' }", None);
    }
    let [home, forwarder] = &mut replicas;
    forwarder.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 1000);
    let events = (0..100).map(|event| create_update("wins_eu:a", create_tally(event.to_string().leak())));
    forwarder.apply_batches([&home.commit_updates(&Vec::from_iter(events), 2)]);
    forwarder.finish_eviction();
    assert!(forwarder.get_cold_statistics().file_count > 0);

    let mut packer = UpdatePacker::default();
    for operation in [create_tally("last"), Operation::Seal] {
        packer.push(&Update { key: b"wins_eu:a", path: Path::ROOT, operation }).unwrap();
    }
    let (context, mut exceptions) = (OriginContext { ..forwarder.context }, Vec::new());
    Store::prepare_updates(forwarder, &packer.finish(), &context, &mut PayloadBuilder::default(), &mut exceptions);
    assert_eq!(exceptions, [0, 1].map(|index| (index, ValidationOutcome::Forward(RegionId(0)))));
}

#[test]
fn increment_of_an_unknown_writer_goes_to_its_issuer_before_the_home_region() {
    let issuer = ReplicaId(1);
    let unknown = Operation::Increment { amount: 1, dot: Dot { writer_id: WriterId::new(issuer, 2), sequence: 1 } };
    let updates = [
        create_update("spend_eu:a", create_increment(1, 1, 1)),
        create_update("spend_eu:a", unknown),
        create_update("spend_eu:a", Operation::Seal),
        create_update("spend_eu:b", Operation::Seal),
        create_update("spend_eu:b", unknown),
    ];
    let (forward, undecided) =
        (ValidationOutcome::Forward(RegionId(0)), ValidationOutcome::Undecided(WriterOwner::Unknown { issuer }));
    let expected = [forward.clone(), undecided, ValidationOutcome::Blocked, forward, ValidationOutcome::Blocked];
    assert_eq!(Replica::new(1).prepare_batch(&updates, 2).1, Vec::from_iter((0..).zip(expected)));
}

#[test]
fn updates_after_a_forwarded_seal_go_to_the_home_region_with_it() {
    let operations = [Operation::Seal, create_increment(1, 1, 1), Operation::Seal];
    let (_, exceptions) =
        Replica::new(1).prepare_batch(&operations.map(|operation| create_update("spend_eu:a", operation)), 2);
    assert_eq!(exceptions, [0, 1, 2].map(|index| (index, ValidationOutcome::Forward(RegionId(0)))));
}

#[test]
fn marks_are_added_once_for_each_key() {
    let groups = Vec::from_iter((0..100).map(|index| format!("group-{index}")));
    let trigger = format!("triggers.finished = {{ outcome = 'sealed', groups = {groups:?} }}");
    let mut replica = Replica::new(0);
    replica.extend_schema(&format!("[keyspaces.rounds]\ntype = 'slots(2)'\n{trigger}"), Some(false));
    let [one_fill_bytes, many_fills_bytes] = [1, 101].map(|fill_count| {
        replica.prepare_batch(&vec![create_update("rounds:a", create_fill(0, "x")); fill_count], 2).0.payload.len()
    });
    assert!(one_fill_bytes > 2 * groups.len(), "{one_fill_bytes} bytes hold no mark for each group");
    assert!(many_fills_bytes < 10 * one_fill_bytes, "101 fills take {many_fills_bytes} bytes");
}

const RACE_SCHEMA: &str = "[keyspaces.kills]\ntype = 'counter'\nsealable = true
    triggers.race = { at_least = 2, first = 9, groups = ['payer'] }";

#[test]
fn finisher_waits_for_an_earlier_one_with_an_unknown_owner() {
    let mut replica = Replica::new(0);
    replica.extend_schema(RACE_SCHEMA, Some(true));
    replica.finish_maintenance();
    let issuer = ReplicaId(0);
    let remote = Operation::Increment { amount: 2, dot: Dot { writer_id: WriterId::new(issuer, 2), sequence: 1 } };
    let updates = [
        create_update("kills:ada", remote),
        create_update("kills:bob", create_increment(0, 1, 2)),
        create_update("kills:cy", create_increment(0, 2, 1)),
    ];
    assert_eq!(
        replica.prepare_batch(&updates, 2).1,
        [(0, ValidationOutcome::Undecided(WriterOwner::Unknown { issuer })), (1, ValidationOutcome::Blocked)]
    );
}

const REMOTE_STREAM: StreamId = StreamId(STREAM.0 + 1);
const GROUP: RankGroup = RankGroup { timestamp: 10, origin: ReplicaId(0) };

fn get_remote_writer() -> WriterId {
    WriterId::new(ReplicaId(0), 2)
}

fn create_race_replica() -> Replica {
    let (mut replica, mut builder) = (Replica::new(0), PayloadBuilder::default());
    replica.extend_schema(RACE_SCHEMA, Some(true));
    replica.finish_maintenance();
    builder.register_writer(get_remote_writer(), REMOTE_STREAM);
    replica.apply_batches([&Batch { region: RegionId(0), timestamp: 1, payload: builder.take_payload() }]);
    replica
}

/// Returns the batch, the exceptions and `PreparedUpdates::ranked_block_end`.
fn prepare_ranked_batch(
    replica: &mut Replica,
    updates: &[TestUpdate],
    race_context: RaceContext<'_>,
) -> (Batch, Vec<(u32, ValidationOutcome)>, u32) {
    let (mut packer, context) = (UpdatePacker::default(), OriginContext { ..replica.context });
    for TestUpdate { key, operation, .. } in updates {
        packer.push(&Update { key, path: Path::ROOT, operation: *operation }).unwrap();
    }
    let (mut builder, mut exceptions) = (PayloadBuilder::default(), Vec::new());
    let prepared =
        replica.prepare_ranked_updates(&packer.finish(), &context, race_context, &mut builder, &mut exceptions);
    (
        Batch { region: RegionId(0), timestamp: 2, payload: builder.take_payload() },
        exceptions,
        prepared.ranked_block_end,
    )
}

#[test]
fn update_after_a_forwarded_finisher_keeps_its_rank_or_blocks_later_finishers() {
    let remote = |sequence| Operation::Increment { amount: 2, dot: Dot { writer_id: get_remote_writer(), sequence } };
    let updates = [
        create_update("kills:ada", remote(1)),
        create_update("kills:ada", create_increment(0, 1, 2)),
        create_update("kills:bob", remote(2)),
    ];
    let forward = |offset| (offset, ValidationOutcome::Undecided(WriterOwner::Stream(REMOTE_STREAM)));
    let blocked = |offset| (offset, ValidationOutcome::Blocked);
    for (ranking, expected) in [
        (Ranking::Available(GROUP), (vec![forward(0), blocked(1), forward(2)], 2)),
        (Ranking::Unavailable, (vec![forward(0), blocked(1), blocked(2)], 0)),
    ] {
        let race_context = RaceContext { ranking, ..RaceContext::default() };
        let (_, exceptions, ranked_block_end) =
            prepare_ranked_batch(&mut create_race_replica(), &updates, race_context);
        assert_eq!((exceptions, ranked_block_end), expected);
    }
}

#[test]
fn owner_that_lacks_batches_of_another_region_defers_a_ranked_increment() {
    let ranks = FinisherRanks { group: GROUP, indexes: vec![0] };
    let race_context =
        RaceContext { ranking: Ranking::Assigned(&ranks), is_behind_sender_globally: true, ..RaceContext::default() };
    let updates = [create_update("kills:ada", create_increment(0, 1, 1))];
    assert_eq!(
        prepare_ranked_batch(&mut create_race_replica(), &updates, race_context).1,
        [(0, ValidationOutcome::Deferred)]
    );
}

#[test]
fn ranked_update_awaits_only_the_confirmation_of_an_earlier_group() {
    let (mut replica, ranks) = (create_race_replica(), FinisherRanks { group: GROUP, indexes: vec![0] });
    let race_context = RaceContext { ranking: Ranking::Assigned(&ranks), ..RaceContext::default() };
    let (batch, ..) =
        prepare_ranked_batch(&mut replica, &[create_update("kills:ada", create_increment(0, 1, 2))], race_context);
    replica.apply_batches([&batch]);
    let is_awaiting =
        |timestamp| replica.is_awaiting_confirmation(b"kills:ada", 2, Some(RankGroup { timestamp, ..GROUP }));
    assert_eq!([9, 10, 11].map(is_awaiting), [false, false, true]);
}

#[test]
fn finisher_is_refused_if_its_connection_knew_its_keyspace_without_the_race() {
    let mut replica = create_race_replica();
    let schema = replica.get_schema();
    let (keyspace_count, trigger_count) = (schema.get_keyspaces().len() as u32, schema.get_triggers().len() as u32);
    for (keyspace_count, trigger_count, amount, expected) in [
        (keyspace_count, trigger_count, 2, None),
        (keyspace_count - 1, trigger_count - 1, 2, None),
        (keyspace_count, trigger_count - 1, 2, Some(ErrorCode::Refused)),
        (keyspace_count, trigger_count - 1, 1, None),
    ] {
        let connection_schema = Some(ConnectionSchema { keyspace_count, trigger_count, import_group_count: None });
        let race_context = RaceContext { connection_schema, ..RaceContext::default() };
        let updates = [create_update("kills:ada", create_increment(0, 1, amount))];
        let code =
            prepare_ranked_batch(&mut replica, &updates, race_context).1.pop().map(|exception| match exception {
                (_, ValidationOutcome::Rejected(error)) => error.code,
                _ => panic!("expected a rejection, got {exception:?}"),
            });
        assert_eq!(code, expected);
    }
}

#[test]
fn finisher_is_refused_once_the_batch_has_passed_its_rank() {
    let mut replica = Replica::new(0);
    replica.extend_schema(RACE_SCHEMA, Some(true));
    replica.finish_maintenance();
    let mut packer = UpdatePacker::default();
    packer.push(&Update { key: b"kills:ada", path: Path::ROOT, operation: create_increment(0, 1, 2) }).unwrap();
    let (updates, context) = (packer.finish(), OriginContext { ..replica.context });
    let ranks = FinisherRanks { group: RankGroup { timestamp: 10, origin: ReplicaId(1) }, indexes: vec![0] };
    for (batch_timestamp, is_refused) in [(10, false), (11, true)] {
        let race_context =
            RaceContext { ranking: Ranking::Assigned(&ranks), batch_timestamp, ..RaceContext::default() };
        let (mut builder, mut exceptions) = (PayloadBuilder::default(), Vec::new());
        replica.prepare_ranked_updates(&updates, &context, race_context, &mut builder, &mut exceptions);
        let has_refusal =
            matches!(&exceptions[..], [(0, ValidationOutcome::Rejected(error))] if error.code == ErrorCode::Refused);
        assert_eq!((has_refusal, builder.get_size() == 0), (is_refused, is_refused), "{exceptions:?}");
    }
}

#[test]
fn unapplied_token_fails_only_the_update_that_would_finish_a_key_and_blocks_its_seal() {
    let mut replica = Replica::new(0);
    replica.extend_schema(RACE_SCHEMA, Some(true));
    replica.finish_maintenance();
    replica.context.is_token_applied = &|index, _| index >= 2;
    let updates = [
        create_update("kills:ada", create_increment(0, 1, 1)),
        create_update("kills:ada", create_increment(0, 2, 1)),
        create_update("kills:bob", create_increment(0, 3, 2)),
        create_update("kills:ada", Operation::Seal),
    ];
    let (_, exceptions) = replica.prepare_batch(&updates, 2);
    assert!(
        matches!(&exceptions[..], [(1, ValidationOutcome::Rejected(error)), (3, ValidationOutcome::Blocked)] if error.code == ErrorCode::Refused),
        "{exceptions:?}"
    );
}

#[test]
fn seal_of_a_cold_tally_waits_for_the_event_that_its_stub_has_accepted() {
    let mut replica = Replica::new(0);
    replica.extend_schema("keyspaces.laps = { type = 'tally', sealable = true }", None);
    replica.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 1000);
    let events = (0..100).map(|event| create_update("laps:a", create_tally(event.to_string().leak())));
    replica.commit_updates(&Vec::from_iter(events), 2);
    replica.finish_eviction();

    let mut packer = UpdatePacker::default();
    for operation in [create_tally("last"), Operation::Seal] {
        packer.push(&Update { key: b"laps:a", path: Path::ROOT, operation }).unwrap();
    }
    let (context, mut exceptions) = (OriginContext { ..replica.context }, Vec::new());
    Store::prepare_updates(&mut replica, &packer.finish(), &context, &mut PayloadBuilder::default(), &mut exceptions);
    assert_eq!(exceptions, [(1, ValidationOutcome::Blocked)]);
}
