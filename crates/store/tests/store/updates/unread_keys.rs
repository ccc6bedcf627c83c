//! Validation without reading keys must give the same batch and the same exceptions as validation that reads them.

use latchdb_command::{Dot, Operation, ReplicaId, WriterId};
use latchdb_store::MemoryPressure;
use proptest::prelude::*;
use proptest::sample::select;

use crate::harness::{Replica, TestUpdate, create_fill, create_tally, create_update};

const EXTRA_KEYSPACES: &str = r#"
    hits = { type = "counter" }
    tagged = { type = "max", hash_tag = "a" }
    hits_us = { type = "counter", home_region = "us", sealable = true }
    race = { type = "max", triggers.first = { at_least = 2, first = 2, groups = ["payer"] } }
"#;

fn create_replica() -> Replica {
    let mut replica = Replica::new(0);
    let schema = crate::harness::SCHEMA.replacen("[keyspaces]", &format!("[keyspaces]{EXTRA_KEYSPACES}"), 1);
    replica.extend_schema(&schema, None);
    replica.context.is_state_durable = false;
    replica
}

/// Each increment has the distance of its sequence number from the next unused one.
fn generate_update() -> impl Strategy<Value = TestUpdate> {
    let writer_id = WriterId::new(ReplicaId(0), 1);
    let amounts = select(vec![0, 1, 1, 1, 2, i64::MAX as u64]);
    let increments = (amounts, select(vec![0, 0, 0, 0, 0, 0, 1, 2]))
        .prop_map(move |(amount, sequence)| Operation::Increment { amount, dot: Dot { writer_id, sequence } });
    let others = select(vec![create_tally("x"), create_tally("y"), create_fill(0, "x"), Operation::Seal]);
    let keyspaces_and_operations = prop_oneof![
        4 => (select(vec!["hits", "hits", "hits", "shots", "spend", "hits_us", "best"]), increments),
        2 => (select(vec!["best", "tagged", "race", "fastest", "hits", "absent"]), (0..4i64).prop_map(Operation::Max)),
        1 => (select(vec!["fastest", "best"]), (0..4i64).prop_map(Operation::Min)),
        2 => (select(vec!["wins", "prizes", "rounds", "spend"]), others),
    ];
    let names = select(vec!["a", "b", "{a}", "a", "b", "{a}", ""]);
    (keyspaces_and_operations, names, prop::bool::weighted(0.05)).prop_map(|((keyspace, operation), name, has_path)| {
        create_update(format!("{keyspace}:{name}"), operation).with_path(has_path.then_some("member"))
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn batch_and_exceptions_equal_those_of_validation_that_reads_every_key(
        requests in prop::collection::vec((prop::collection::vec(generate_update(), 1..400), prop::bool::weighted(0.2)), 1..4),
    ) {
        let ([mut replica, mut reference], mut next_sequence) = ([create_replica(), create_replica()], 3);
        // A test of races makes validation read every key, and this one refuses no update.
        reference.context.may_lack_race = Some(&|_, _| false);
        for ((mut updates, is_memory_full), timestamp) in requests.into_iter().zip(10..) {
            for update in &mut updates {
                if let Operation::Increment { dot, .. } = &mut update.operation {
                    dot.sequence = next_sequence - dot.sequence;
                    next_sequence = next_sequence.max(dot.sequence + 1);
                }
            }
            let [(batch, exceptions), (expected_batch, expected_exceptions)] = [&mut replica, &mut reference].map(|replica| {
                replica.context.memory_pressure = if is_memory_full { MemoryPressure::Exhausted } else { MemoryPressure::Normal };
                let (batch, exceptions) = replica.prepare_batch(&updates, timestamp);
                replica.apply_batches([&batch]);
                (batch, exceptions)
            });
            prop_assert_eq!(exceptions, expected_exceptions);
            prop_assert_eq!(batch.payload, expected_batch.payload);
        }
    }
}

#[test]
fn contained_update_of_an_unread_key_is_logged_again_and_exempt_from_the_memory_limit() {
    let mut replica = create_replica();
    let updates = [create_update("wins:a", create_tally("x")), create_update("best:a", Operation::Max(1))];
    let original = replica.commit_updates(&updates, 10);
    for memory_pressure in [MemoryPressure::Normal, MemoryPressure::Exhausted] {
        replica.context.memory_pressure = memory_pressure;
        assert_eq!(replica.commit_updates(&updates, 11).payload, original.payload);
    }
}
