//! Triggers with `first`.

use latchdb_command::{ErrorCode, Operation, RegionId, RegionSet, Timestamp};
use latchdb_schema::SchemaChange;
use latchdb_store::PayloadBuilder;

use crate::harness::{Batch, Outcome, Replica, create_feed_query, create_tally, create_update};

const SCHEMA: &str = r#"
    [keyspaces.laps]
    type = "tally"
    triggers.race = { at_least = 2, first = 2, groups = ["payer"] }
    [keyspaces.laps_eu]
    type = "max"
    home_region = "eu"
    triggers.race_eu = { at_least = 2, first = 2, groups = ["payer"] }
"#;
const ACKNOWLEDGEMENT: Operation<'static> = Operation::FeedAck { trigger: "race", group: "payer" };

/// Returns a replica at which the keys with `names` have reached the threshold, in that order.
fn create_replica(names: &[&str]) -> Replica {
    let mut replica = Replica::new(0);
    replica.extend_schema(SCHEMA, None);
    for name in names {
        replica.commit_updates(&["1", "2"].map(|lap| create_update(format!("laps:{name}"), create_tally(lap))), 1);
    }
    replica
}

fn prepare_claims(replica: &Replica, timestamp: Timestamp) -> Batch {
    let mut builder = PayloadBuilder::default();
    replica.prepare_claims(|_| true, &mut builder);
    assert!(builder.has_sealable_update());
    Batch { region: RegionId(0), timestamp, payload: builder.finish() }
}

/// Returns the names of the winners in order of position.
fn list_winners(replica: &mut Replica) -> Vec<String> {
    let (_, mut events) = replica.read_page(&create_feed_query("race", "payer", &[], 100));
    events.sort_by_key(|event| event.position);
    assert!((1..).zip(&events).all(|(position, event)| event.position == Some(position)), "{events:?}");
    events.into_iter().map(|event| String::from_utf8(event.key["laps:".len()..].to_vec()).unwrap()).collect()
}

#[test]
fn lowest_claims_win_in_any_order_once_the_watermark_has_reached_them() {
    let claims = [(&["cy", "ada"][..], 9), (&["di"], 7), (&["bob"], 7), (&["cy"], 6), (&["cy"], 5)];
    let batches = claims.map(|(names, timestamp)| prepare_claims(&create_replica(names), timestamp));
    for order in [[0, 1, 2, 3, 4], [4, 3, 2, 1, 0], [2, 0, 4, 1, 3]] {
        let mut replica = create_replica(&["ada", "bob", "cy", "di"]);
        let validate_acknowledgements = |replica: &mut Replica| {
            ["laps:bob", "laps:di"].map(|key| replica.validate_update(create_update(key, ACKNOWLEDGEMENT)))
        };
        for index in order {
            replica.apply_batches([&batches[index]]);
            replica.finalize_keys(4);
            assert_eq!(validate_acknowledgements(&mut replica), [Outcome::Rejected(ErrorCode::Lagging); 2]);
        }
        assert!(list_winners(&mut replica).is_empty() && !replica.has_due_claims(|_| true));
        replica.finalize_keys(6);
        assert_eq!(list_winners(&mut replica), ["cy"]);
        replica.finalize_keys(9);
        assert_eq!(list_winners(&mut replica), ["cy", "bob"]);
        assert_eq!(validate_acknowledgements(&mut replica), [Outcome::Added, Outcome::Rejected(ErrorCode::Malformed)]);

        let mut copy = create_replica(&[]);
        copy.install_snapshot(&replica.take_snapshot(0), RegionSet::ALL);
        copy.finalize_keys(9);
        assert_eq!(list_winners(&mut copy), ["cy", "bob"]);
        assert_eq!(copy.compute_digest(), replica.compute_digest());
    }
}

#[test]
fn claims_of_one_batch_keep_the_order_in_which_their_keys_reached_the_threshold() {
    let mut replica = create_replica(&["zed", "bob", "ada"]);
    let batch = prepare_claims(&replica, 5);
    replica.apply_batches([&batch]);
    replica.finalize_keys(5);
    assert_eq!(list_winners(&mut replica), ["zed", "bob"]);
}

#[test]
fn key_whose_updates_come_from_two_origins_is_claimed_and_fires_only_with_both() {
    let laps = ["1", "2"].map(|lap| create_replica(&[]).commit_update("laps:ada", create_tally(lap), 1));
    let (mut origin, mut replica) = (create_replica(&[]), create_replica(&[]));
    origin.apply_batches(&laps);
    assert!(origin.has_due_claims(|_| true) && !origin.has_due_claims(|_| false));
    replica.apply_batches([&laps[0], &prepare_claims(&origin, 5)]);
    replica.finalize_keys(5);
    assert!(list_winners(&mut replica).is_empty());
    replica.apply_batches([&laps[1]]);
    assert_eq!(list_winners(&mut replica), ["ada"]);
    assert!(!replica.has_due_claims(|_| true));
}

#[test]
fn claims_continue_after_the_seal_of_the_keyspace_but_not_after_the_loss_of_its_home_region() {
    let mut replica = create_replica(&[]);
    replica.commit_update("laps_eu:ada", Operation::Max(2), 1);
    replica.apply_schema_change(&SchemaChange::FinishSeal { keyspace: "laps_eu".into() }).unwrap();
    assert!(replica.has_due_claims(|home_region| home_region == Some(RegionId(0))));
    replica.advance_finality(1, &[Timestamp::MAX]);
    assert!(!replica.has_due_claims(|_| true));
}

#[test]
fn retirement_and_activation_wait_for_undecided_claims() {
    let mut replica = create_replica(&["ada"]);
    let keyspace_index = replica.get_schema().find_keyspace(b"laps").unwrap().index;
    assert_eq!(replica.find_complete_backlogs(keyspace_index), None);
    replica.extend_schema(&SCHEMA.replacen(r#"["payer"]"#, r#"["payer", "late"]"#, 1), Some(false));
    let group_indexes = replica.list_marking_groups();
    let batch = prepare_claims(&replica, 5);
    replica.apply_batches([&batch]);
    assert_eq!(replica.list_old_events(&group_indexes), None);
    replica.finalize_keys(5);
    assert_eq!(replica.list_old_events(&group_indexes).map(|updates| updates.get_count()), Some(1));
}
