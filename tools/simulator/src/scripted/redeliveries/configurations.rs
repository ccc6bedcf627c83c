//! Redeliveries with learners, spanning members, wire version 7, a loss and a restore.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ClusterId, ResponseBody};
use latchdb_replica::{Settings, WireVersions};

use super::{SCHEMA, WIN_COUNT, commit_wins, restart_without_remote_logs, run_scripts, submit_wins, wait_for_total};
use crate::cluster::NodeIndex;
use crate::scenario::define_members;
use crate::scripted::backups::{apply_schema, download_backup, restore_backup};
use crate::scripted::loss_recovery::{accept_loss, declare_destroyed, destroy_second_region};
use crate::scripted::script::Script;
use crate::scripted::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk};
use crate::spanning_scenario::define_spanning_member;
use crate::time::{MILLISECOND, SECOND};

/// Redelivers all wins at `node`, and returns whether they were logged again.
fn is_redelivery_logged(script: &mut Script, node: NodeIndex) -> bool {
    commit_wins(script, node, "wins:ada", 0..WIN_COUNT).1 > 0
}

#[test]
fn learner_acknowledges_redelivered_wins_with_a_token_that_covers_their_originals() {
    run_scripts(&[9, 9], |script| {
        script.run_for(3 * SECOND);
        let is_origin = |&node: &NodeIndex| script.cluster.get_replica(node).unwrap().get_replicator().is_origin();
        let learner = (0..9).rfind(|node| !is_origin(node)).unwrap();
        script.cluster.pause_bulk_joins(learner, true);
        let (original_token, _) = commit_wins(script, 9, "wins:ada", 0..WIN_COUNT);
        let applied_count = script.get_status(0).counters.applied_updates;
        let (token, _) = commit_wins(script, learner, "wins:ada", 0..WIN_COUNT);
        assert!(token.covers(&original_token), "{token:?} does not cover {original_token:?}");
        assert_eq!(script.get_status(0).counters.applied_updates, applied_count);
    });
}

#[test]
fn token_covers_the_originals_if_a_replay_begins_during_the_copy_check() {
    run_scripts(&[3, 3], |script| {
        let (original_token, _) = commit_wins(script, 3, "wins:ada", 0..WIN_COUNT);
        let id = submit_wins(script, 0, "wins:ada", 0..WIN_COUNT);
        script.run_for(MILLISECOND);
        assert!(!script.has_reply(id));
        // Paused joins count as a replay.
        script.cluster.pause_bulk_joins(0, true);
        let token = script.wait_for_acknowledgement(id);
        assert!(token.issuer == 0 && token.covers(&original_token), "{token:?} {original_token:?}");
    });
}

#[test]
fn redelivered_wins_that_survive_a_region_need_two_sites() {
    let mut members = define_members(&[3; 3]);
    members.extend((0..3).map(|site| define_spanning_member(9 + site, &format!("r{site}"))));
    let schema = "keyspaces.wins = { type = 'tally', survives = 'region' }".to_owned();
    let script = &mut Script::new(0, members, schema, &Settings::default());
    script.start_processes();
    let (original_token, _) = commit_wins(script, 3, "wins:ada", 0..WIN_COUNT);
    for node in [0, 9] {
        let (token, applied_count) = commit_wins(script, node, "wins:ada", 0..WIN_COUNT);
        let mut spanning_frontier = original_token.frontier.clone();
        spanning_frontier.retain(|stream, _| stream.get_origin().0 >= 9);
        assert!(applied_count == 0 && token.frontier.dominates(&spanning_frontier), "{applied_count} {token:?}");
    }

    let (site, others) = ([0, 1, 2, 9], [3, 4, 5, 6, 7, 8, 10, 11]);
    script.cut(&site, &others);
    for node in [0, 9] {
        let id = submit_wins(script, node, "wins:ada", 0..WIN_COUNT);
        match script.wait_for_response(id).body {
            ResponseBody::Updates { failures } => assert_eq!(failures.len(), WIN_COUNT as usize),
            body => assert!(matches!(body, ResponseBody::Failed(_)), "{body:?}"),
        }
    }
    script.run_for(3 * SECOND);
    assert!(is_redelivery_logged(script, 3));
}

#[test]
fn redelivered_wins_are_logged_until_wire_version_8_is_active() {
    let settings = Settings { wire_versions: WireVersions { oldest: 7, newest: 7 }, ..Settings::default() };
    for seed in 0..2 {
        // The cluster starts without an activation, so a tally of its first schema would have two event hashes.
        let script =
            &mut Script::new(seed, define_members(&[3, 3]), "keyspaces.best.type = 'max'".to_owned(), &settings);
        script.start_processes();
        script.run_for(3 * SECOND);
        apply_schema(script, SCHEMA);
        commit_wins(script, 3, "wins:ada", 0..WIN_COUNT);
        script.cluster.settings.wire_versions = WireVersions::SUPPORTED;
        for node in 0..6 {
            script.restart_node(node);
            script.wait_until(|script| {
                script.list_statuses().all(|status| status.is_ready && status.restart_blocker.is_none())
            });
            assert!(is_redelivery_logged(script, 0));
        }
        let activation = AdminRequest::ActivateWireVersion { version: 8, is_dry_run: false };
        script.run_admin_request(0, activation).unwrap();
        script.run_for(3 * SECOND);
        assert!(!is_redelivery_logged(script, 0));
    }
}

#[test]
fn redelivered_wins_are_logged_during_the_replay_after_two_lost_disks() {
    run_scripts(&[3, 3], |script| {
        commit_wins(script, 3, "wins:ada", 0..WIN_COUNT);
        stop_nodes(script, &[3, 4]);
        script.cluster.suspend_region_checks(1, true);
        [3, 4].into_iter().for_each(|node| wipe_disk(script, node));
        start_nodes(script, &[3, 4]);
        script.wait_until(|script| count_loss_alarms(script) == 6);
        // The alarm precedes the `Close` of the lost streams, with which the replay begins.
        script.wait_until(|script| {
            script.cluster.get_replica(0).unwrap().get_replicator().get_table().list_lossy_closes().next().is_some()
        });
        assert!(is_redelivery_logged(script, 0));

        accept_loss(script, 0);
        script.run_for(5 * SECOND);
        assert!(!is_redelivery_logged(script, 0));
        restart_without_remote_logs(script, &[0, 1, 2, 3, 4, 5]);
        wait_for_total(script, 3, WIN_COUNT);
    });
}

#[test]
fn redelivered_wins_of_a_destroyed_region_are_logged() {
    run_scripts(&[3, 3], |script| {
        commit_wins(script, 3, "wins:ada", 0..WIN_COUNT);
        destroy_second_region(script);
        declare_destroyed(script, &[3, 4, 5], 0);
        accept_loss(script, 0);
        assert!(is_redelivery_logged(script, 0));
    });
}

#[test]
fn redelivered_wins_are_logged_during_the_replay_after_a_restore() {
    // A restore would give a tally of the first schema two event hashes.
    let schema = "keyspaces.best.type = 'max'".to_owned();
    let script = &mut Script::new(0, define_members(&[3, 3]), schema, &Settings::default());
    script.start_processes();
    apply_schema(script, SCHEMA);
    script.run_for(SECOND);
    commit_wins(script, 3, "wins:ada", 0..WIN_COUNT);
    let backup = download_backup(script, 0, false).unwrap();
    restore_backup(script, &backup, ClusterId(2));
    assert!(is_redelivery_logged(script, 0));

    accept_loss(script, 0);
    script.run_for(5 * SECOND);
    assert!(!is_redelivery_logged(script, 0));
    stop_nodes(script, &[0, 1, 2]);
    wipe_disk(script, 0);
    start_nodes(script, &[0, 1, 2]);
    wait_for_total(script, 0, WIN_COUNT);
}
