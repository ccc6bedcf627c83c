//! Catalog changes that end the replay of a keyspace, while a replica lacks the updates that they rely on.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{Answer, Condition, Operation, Path, Query, Threshold};
use latchdb_replica::Settings;

use super::backups::{apply_schema, list_event_keys};
use super::loss_recovery::{accept_loss, build_move, declare_destroyed, destroy_second_region};
use super::script::{Script, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk};
use crate::scenario::define_members;
use crate::time::SECOND;

fn has_reached(script: &mut Script, key: &str, threshold: i64) -> bool {
    let condition =
        Condition::Threshold { key: key.as_bytes(), path: Path::ROOT, threshold: Threshold::AtLeast(threshold) };
    script.run_query(2, &Query::Condition(condition)) == Ok(Answer::Yes)
}

/// Commits `operation` so that node 2 neither logs nor joins it, runs `request`, and loses the disks of the other nodes.
fn lose_update_after_request(script: &mut Script, key: &str, operation: Operation<'_>, request: AdminRequest) {
    script.cluster.pause_bulk_joins(2, true);
    script.cut(&[0], &[2]);
    assert_eq!(script.run_update(0, key, operation), None);
    script.heal(&[0], &[2]);
    script.run_for(SECOND);
    script.cluster.submit_admin_request(0, request);
    script.run_for(5 * SECOND);
    stop_nodes(script, &[0, 1, 2]);
    script.cluster.suspend_region_checks(0, true);
    [0, 1].into_iter().for_each(|node| wipe_disk(script, node));
    start_nodes(script, &[0, 1, 2]);
    script.cluster.pause_bulk_joins(2, false);
    script.wait_until(|script| count_loss_alarms(script) == 3);
}

#[test]
fn seal_accepts_the_replay_of_an_update_that_only_two_disks_had() {
    run_scripts(&[3], &Settings::default(), |script| {
        let seal = AdminRequest::SealKeyspace { keyspace: "best".to_owned() };
        lose_update_after_request(script, "best:ada", Operation::Max(99), seal.clone());
        script.wait_until(|script| script.run_update(2, "best:ada", Operation::Max(99)).is_none());
        accept_loss(script, 2);
        script.wait_until(|script| script.run_admin_request(2, seal.clone()).is_ok());
        assert!(has_reached(script, "best:ada", 99));
    });
}

#[test]
fn move_keeps_its_source_while_only_two_disks_have_the_copy() {
    run_scripts(&[3], &Settings::default(), |script| {
        assert_eq!(script.run_update(0, "best:bob", Operation::Max(10)), None);
        script.run_for(SECOND);
        let checkpoint_count = script.get_status(2).counters.checkpoints;
        while script.get_status(2).counters.checkpoints <= checkpoint_count {
            script.run_for(SECOND);
        }
        lose_update_after_request(script, "best:ada", Operation::Max(99), build_move());
        script.wait_until(|script| script.run_update(2, "best:ada", Operation::Max(99)).is_none());
        accept_loss(script, 2);
        script.wait_until(|script| script.run_admin_request(2, build_move()).is_ok());
        assert!(has_reached(script, "moved:ada", 99) && has_reached(script, "moved:bob", 10));
    });
}

#[test]
fn rekeying_accepts_the_replay_of_an_event_that_only_two_disks_had() {
    for seed in 0..4 {
        let schema = "keyspaces.wins.type = 'tally'".to_owned();
        // The replicas activate their oldest version by themselves, so this one leaves version 7 to the script.
        let wire_versions = latchdb_replica::WireVersions { oldest: 5, ..latchdb_replica::WireVersions::SUPPORTED };
        let settings = Settings { wire_versions, ..Settings::default() };
        let script = &mut Script::new(seed, define_members(&[3]), schema, &settings);
        // A cluster of an earlier release starts without an activation, and has some catalog changes.
        (0..3).for_each(|node| script.cluster.get_node_mut(node).join_catalog = Default::default());
        script.start_processes();
        apply_schema(script, "keyspaces.best.type = 'max'");
        let activation = AdminRequest::ActivateWireVersion { version: 7, is_dry_run: false };
        let win = Operation::Tally { event_id: b"match", amount: 1 };
        lose_update_after_request(script, "wins:ada", win, activation);
        assert_eq!(script.get_status(2).wire_version, 7);
        script.wait_until(|script| script.run_update(2, "wins:ada", win).is_none());
        accept_loss(script, 2);
        script.wait_until(|script| script.run_update(2, "wins:bob", win).is_none());
        assert!(has_reached(script, "wins:ada", 1) && !has_reached(script, "wins:ada", 2));
    }
}

#[test]
fn retirement_waits_for_the_lossy_close_of_a_destroyed_region() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        apply_schema(
            script,
            "keyspaces.best = { type = 'max', triggers.scored = { at_least = 1, groups = ['payer'] } }",
        );
        let version = script.get_status(0).catalog_version;
        let retirement = AdminRequest::RetireKeyspace { keyspace: "best".to_owned(), discard_events: false };
        script.cluster.submit_admin_request(0, retirement);
        // The second barrier waits for node 5, which fails after the first one.
        script.wait_until(|script| script.get_status(0).closed_key_count > 0);
        script.cut(&[5], &[0, 1, 2, 3, 4]);
        script.run_for(4 * SECOND);
        assert_eq!(script.get_status(0).catalog_version, version + 1);
        destroy_second_region(script);
        script.run_for(3 * SECOND);
        declare_destroyed(script, &[3, 4, 5], 0);
        script.wait_until(|script| count_loss_alarms(script) == 3);

        script.wait_until(|script| script.run_update(2, "best:ada", Operation::Max(1)).is_none());
        accept_loss(script, 0);
        script.run_for(3 * SECOND);
        assert_eq!(list_event_keys(script, "scored", "payer").unwrap(), ["best:ada"]);
    });
}

/// Runs `request` while node 3 joins no update, loses the other three disks, and replays the update that those had.
fn replay_after_loss_of_all_but_lagging_member(script: &mut Script, request: AdminRequest) {
    let (lost_nodes, survivor) = ([0, 1, 2], 3);
    script.cluster.pause_bulk_joins(survivor, true);
    assert_eq!(script.run_update(1, "best:ada", Operation::Max(99)), None);
    script.cluster.submit_admin_request(0, request.clone());
    script.run_for(5 * SECOND);
    stop_nodes(script, &[0, 1, 2, 3]);
    script.cluster.suspend_region_checks(0, true);
    lost_nodes.into_iter().for_each(|node| wipe_disk(script, node));
    start_nodes(script, &[0, 1, 2, 3]);
    script.cluster.pause_bulk_joins(survivor, false);
    script.wait_until(|script| count_loss_alarms(script) == 4);
    script.run_for(15 * SECOND);
    assert_eq!(script.run_update(survivor, "best:ada", Operation::Max(99)), None, "the replay is refused");
    accept_loss(script, survivor);
    script.wait_until(|script| script.run_admin_request(survivor, request.clone()).is_ok());
}

#[test]
#[should_panic(expected = "the replay is refused")]
fn seal_accepts_the_replay_of_an_update_that_only_a_lagging_survivor_lacked() {
    run_scripts(&[4], &Settings::default(), |script| {
        replay_after_loss_of_all_but_lagging_member(script, AdminRequest::SealKeyspace { keyspace: "best".to_owned() });
        assert!(has_reached(script, "best:ada", 99));
    });
}

#[test]
#[should_panic(expected = "the replay is refused")]
fn move_accepts_the_replay_of_an_update_that_only_a_lagging_survivor_lacked() {
    run_scripts(&[4], &Settings::default(), |script| {
        replay_after_loss_of_all_but_lagging_member(script, build_move());
        assert!(has_reached(script, "moved:ada", 99));
    });
}
