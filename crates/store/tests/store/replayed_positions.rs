//! The positions of a race while updates are replayed after a restore or a loss of logs.

use std::sync::Arc;

use latchdb_command::{ErrorCode, Operation, RegionId};
use latchdb_disk::MemoryFileSystem;
use latchdb_schema::SchemaChange;
use latchdb_store::{LossWatermarks, PayloadBuilder};

use crate::harness::{Batch, Outcome, Replica, create_feed_query, create_tally, create_update};
use crate::recovery::acknowledge_old_events;

const SCHEMA: &str =
    "keyspaces.laps = { type = 'tally', triggers.race = { at_least = 1, first = 3, groups = ['payer', 'auditor'] } }";
const ACKNOWLEDGEMENT: Operation<'static> = Operation::FeedAck { trigger: "race", group: "payer" };
const LIMIT: u64 = 5;

fn finish_key(replica: &mut Replica, name: &str, timestamp: u64) {
    replica.commit_update(&format!("laps:{name}"), create_tally("1"), timestamp);
    let mut builder = PayloadBuilder::default();
    replica.prepare_claims(|_| true, &mut builder);
    replica.apply_batches([&Batch { region: RegionId(0), timestamp, payload: builder.take_payload() }]);
}

/// Returns a replica that awaits a replay, and in which ada has position 1.
fn create_replica(is_restored: bool) -> Replica {
    let mut replica = Replica::new(0);
    replica.extend_schema(SCHEMA, None);
    finish_key(&mut replica, "ada", LIMIT);
    replica.finalize_keys(LIMIT);
    await_replay(&mut replica, is_restored);
    replica
}

fn await_replay(replica: &mut Replica, is_restored: bool) {
    if is_restored {
        let watermarks = replica.list_keyspace_watermarks();
        replica.suspend_finality(1, watermarks);
    } else {
        let regional = vec![LIMIT; 3];
        let watermarks = LossWatermarks {
            global: LIMIT,
            regional,
            may_finish_seals: false,
            may_finish_moves: false,
            may_finish_retirements: false,
        };
        replica.set_loss_watermarks(Some(watermarks));
    }
}

fn accept_loss(replica: &mut Replica, timestamp: u64) {
    replica.set_loss_watermarks(None);
    replica.set_suspension_end(timestamp);
}

#[test]
fn replayed_acknowledgements_rank_before_replayed_finishers_and_after_decided_ones() {
    for is_restored in [true, false] {
        let mut replica = create_replica(is_restored);
        (10..).zip(["eve", "di", "bob", "cy"]).for_each(|(timestamp, name)| finish_key(&mut replica, name, timestamp));
        replica.commit_updates(&["laps:cy", "laps:ada", "laps:bob"].map(|key| create_update(key, ACKNOWLEDGEMENT)), 20);
        accept_loss(&mut replica, 30);
        replica.finalize_keys(30);

        assert!(replica.read_feed("race", "payer").is_empty());
        let (_, mut events) = replica.read_page(&create_feed_query("race", "auditor", &[], 100));
        events.sort_by_key(|event| event.position);
        assert_eq!(
            Vec::from_iter(events.iter().map(|event| &event.key[..])),
            [&b"laps:ada"[..], b"laps:cy", b"laps:bob"]
        );
    }
}

#[test]
fn replayed_acknowledgements_rank_after_a_finisher_that_only_other_replicas_have_decided() {
    let mut replica = Replica::new(0);
    replica.extend_schema(SCHEMA, None);
    finish_key(&mut replica, "ada", LIMIT);
    await_replay(&mut replica, false);
    (10..).zip(["bob", "cy"]).for_each(|(timestamp, name)| finish_key(&mut replica, name, timestamp));
    replica.commit_updates(&["laps:cy", "laps:bob"].map(|key| create_update(key, ACKNOWLEDGEMENT)), 20);
    accept_loss(&mut replica, 30);
    replica.finalize_keys(30);

    let (_, mut events) = replica.read_page(&create_feed_query("race", "auditor", &[], 100));
    events.sort_by_key(|event| event.position);
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event.key[..])), [&b"laps:ada"[..], b"laps:cy", b"laps:bob"]);
}

#[test]
fn replayed_acknowledgement_needs_a_finisher_a_globally_admitted_stream_and_an_unaccepted_loss() {
    for is_restored in [true, false] {
        let mut replica = create_replica(is_restored);
        let validate = |replica: &mut Replica| replica.validate_update(create_update("laps:bob", ACKNOWLEDGEMENT));
        assert_eq!(validate(&mut replica), Outcome::Rejected(ErrorCode::Lagging));
        finish_key(&mut replica, "bob", 10);
        assert_eq!(validate(&mut replica), Outcome::Added);
        replica.context.is_admitted_globally = false;
        assert_eq!(validate(&mut replica), Outcome::Deferred);
        replica.context.is_admitted_globally = true;
        accept_loss(&mut replica, 30);
        assert_eq!(validate(&mut replica), Outcome::Rejected(ErrorCode::Lagging));
    }
}

#[test]
fn group_without_backfill_skips_every_replayed_finisher_and_no_later_one() {
    let build_schema = |groups| {
        format!(
            "keyspaces.laps = {{ type = 'tally', sealable = true, triggers.race = {{ at_least = 1, first = 2, groups = [{groups}] }} }}"
        )
    };
    for (is_cold, old_names, expected) in [
        (false, &["ada", "bob", "cy"][..], &[][..]),
        (true, &["ada", "bob", "cy"], &[]),
        (false, &["cy"], &["laps:new"]),
        (true, &["cy"], &["laps:new"]),
    ] {
        let mut replica = Replica::new(0);
        replica.extend_schema(&build_schema("'payer'"), None);
        await_replay(&mut replica, true);
        for (timestamp, name) in (10..).zip(old_names) {
            finish_key(&mut replica, name, timestamp);
            // Only a tally with many events is worth a stub.
            let tallies = (0..100).map(|event_id| create_tally(event_id.to_string().leak()));
            for operation in tallies.chain([Operation::Seal]) {
                replica.commit_update(&format!("laps:{name}"), operation, timestamp);
            }
        }
        if is_cold {
            replica.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 0);
            replica.finish_eviction();
            assert_eq!(replica.get_cold_statistics().file_count, 1);
        }
        replica.extend_schema(&build_schema("'payer', 'mailer'"), Some(false));
        finish_key(&mut replica, "new", 15);
        replica.finish_eviction();
        assert_eq!(acknowledge_old_events(&mut replica, 16).len(), old_names.len());
        let activation = SchemaChange::ActivateGroup { trigger: "race".into(), group: "mailer".into() };
        replica.apply_schema_change(&activation).unwrap();

        replica.commit_update("laps:cy", ACKNOWLEDGEMENT, 20);
        accept_loss(&mut replica, 30);
        replica.finalize_keys(30);
        replica.finish_eviction();
        assert_eq!(replica.read_feed("race", "mailer"), expected, "is_cold = {is_cold}");
    }
}
