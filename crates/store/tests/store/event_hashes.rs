//! The hashes of event IDs before and after `enable_keyed_event_hash`.

use latchdb_command::{ClusterId, Operation, RegionId};
use latchdb_schema::SchemaChange;
use latchdb_store::{MoveCursor, OriginContext, PayloadBuilder, Store};

use crate::harness::{Batch, Outcome, Replica, create_tally, create_update};

/// One of the seeds, about 1 in 37,000, under which the IDs of `build_colliding_ids` have one XXH3 hash.
const EVENT_SEED: u64 = 0xdef2_64cf_dbd9_79d0;

/// The IDs do not depend on the seed.
fn build_colliding_ids() -> [&'static [u8]; 2] {
    let (first, second) = (0xbe4b_a423_396c_feb8_u64, 0xe352_de08_d37e_fe83_u64);
    [[first, second, 0, 0], [!first, !second, 0, 0]].map(|words| &*words.map(u64::to_le_bytes).concat().leak())
}

/// Returns a replica with the tally `old`, and the tally `new` that was added after `enable_keyed_event_hash`.
fn create_upgraded_replica() -> Replica {
    let mut replica = Replica::new(0);
    *replica = Store::new(ClusterId(11), EVENT_SEED);
    replica.extend_schema("keyspaces.old.type = 'tally'", None);
    replica.commit_update("old:ada", create_tally("match-1"), 1);
    replica.enable_keyed_event_hash();
    replica.extend_schema("keyspaces.new.type = 'tally'", None);
    replica
}

#[test]
fn ids_with_one_xxh3_hash_are_two_events_in_a_new_keyspace() {
    let mut replica = create_upgraded_replica();
    for (key, expected_total) in [("old:bob", 1), ("new:bob", 2)] {
        for event_id in build_colliding_ids() {
            replica.commit_update(key, Operation::Tally { event_id, amount: 1 }, 2);
        }
        replica.assert_total(key, expected_total);
    }
}

#[test]
fn rekeyed_keyspace_separates_new_events_and_recognizes_earlier_ones() {
    let mut replica = create_upgraded_replica();
    assert!(replica.begin_rekeying());
    replica.apply_schema_change(&SchemaChange::FinishRekeying).unwrap();
    for event_id in [build_colliding_ids(), build_colliding_ids()].concat() {
        replica.commit_update("old:ada", Operation::Tally { event_id, amount: 1 }, 2);
    }
    assert_eq!(replica.validate_update(create_update("old:ada", create_tally("match-1"))), Outcome::Contained);
    replica.commit_update("old:ada", Operation::Tally { event_id: b"match-1", amount: 2 }, 3);
    replica.assert_total("old:ada", 4);
}

#[test]
fn rekeying_defers_only_the_new_events_of_earlier_keyspaces() {
    let mut replica = create_upgraded_replica();
    assert!(replica.begin_rekeying());
    let outcomes = [("old:ada", "match-1"), ("old:ada", "match-2"), ("new:ada", "match-2")]
        .map(|(key, event_id)| replica.validate_update(create_update(key, create_tally(event_id))));
    assert_eq!(outcomes, [Outcome::Contained, Outcome::Deferred, Outcome::Added]);
}

#[test]
fn earlier_keyspace_recognizes_its_events_also_after_a_move() {
    let mut replica = create_upgraded_replica();
    assert_eq!(replica.validate_update(create_update("old:ada", create_tally("match-1"))), Outcome::Contained);

    for change in replica.get_schema().plan_move("old", "moved", "keyspaces.moved.type = 'tally'", &[]).unwrap() {
        replica.apply_schema_change(&change).unwrap();
    }
    let (source, destination) = replica.find_unfinished_move().unwrap();
    let copy = replica.read_moved_keys(source, destination, &mut MoveCursor::default()).unwrap().unwrap();
    let (mut builder, context) = (PayloadBuilder::default(), OriginContext { is_privileged: true, ..replica.context });
    assert!(replica.prepare_updates(&copy, &context, &mut builder, &mut Vec::new()));
    replica.apply_batches([&Batch { region: RegionId(0), timestamp: 2, payload: builder.take_payload() }]);
    replica.apply_schema_change(&SchemaChange::FinishMove { source: "old".into(), copy_timestamp: 2 }).unwrap();
    replica.finalize_keys(2);
    assert_eq!(replica.validate_update(create_update("moved:ada", create_tally("match-1"))), Outcome::Contained);
}
