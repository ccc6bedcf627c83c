//! Successive disk losses, each after the previous one is reported as repaired.

use std::sync::Arc;

use latchdb_command::admin::{AdminRequest, Redundancy};
use latchdb_command::{Answer, Condition, Path, Query, ReplicaId, ResponseBody, Threshold};
use latchdb_disk::MemoryFileSystem;
use latchdb_replica::Settings;
use latchdb_stream::Descriptor;

use super::counters::{commit_increment, create_counter_dot, submit_increment};
use super::script::{Script, TIMEOUT, run_scripts};
use crate::cluster::{NodeIndex, StopKind};
use crate::time::{MILLISECOND, SECOND};

pub fn write_scores(script: &mut Script, node: NodeIndex, key_count: usize) {
    let update = script.submit_scores(node, key_count);
    script.wait_for_acknowledgement(update);
}

pub fn stop_nodes(script: &mut Script, nodes: &[NodeIndex]) {
    nodes.iter().for_each(|&node| script.cluster.stop_process(node, StopKind::PowerLoss).unwrap());
}

pub fn start_nodes(script: &mut Script, nodes: &[NodeIndex]) {
    nodes.iter().for_each(|&node| script.cluster.start_process(node, 0).unwrap());
}

pub fn wipe_disk(script: &mut Script, node: NodeIndex) {
    script.cluster.damage_disk(node, |disk| *disk = Arc::new(MemoryFileSystem::new(0)));
}

pub fn count_loss_alarms(script: &Script) -> usize {
    script.list_statuses().filter(|status| status.alarms.iter().any(|alarm| alarm.contains("accept-loss"))).count()
}

/// Restarts `nodes` together, so that nothing survives in their memory, and `victim` with an empty disk.
fn restart_with_disk_loss(script: &mut Script, nodes: &[NodeIndex], victim: NodeIndex) {
    stop_nodes(script, nodes);
    wipe_disk(script, victim);
    start_nodes(script, nodes);
}

/// Waits for what `replica check-restart` tests.
fn wait_for_repair(script: &mut Script, node: NodeIndex) {
    script.wait_until(|script| script.get_status(node).is_ready && script.get_status(node).restart_blocker.is_none());
}

/// The sequence of seed 9301403 at `e46e094`: only a restarted origin has a stream whose mirror has lost its disk.
#[test]
fn wiped_mirror_is_not_repaired_while_only_the_log_of_its_restarted_origin_has_their_stream() {
    run_scripts(&[9], &Settings::default(), |script| {
        let (origin, mirror, others) = (0, 2, Vec::from_iter(1..9));
        // The origin replaces its stream, and is cut off before a mirror has the first batch.
        script.restart_node(1);
        let deadline = script.cluster.get_time() + TIMEOUT;
        let stream = loop {
            assert!(script.cluster.get_time() < deadline, "n{origin} opened no stream within {TIMEOUT} us");
            script.run_for(20);
            let replicator = script.cluster.get_replica(origin).unwrap().get_replicator();
            let is_new = |descriptor: &Descriptor| {
                descriptor.stream.get_origin() == ReplicaId(origin as u16)
                    && replicator.get_table().get_sequence(descriptor.stream) == 0
            };
            if let Some(descriptor) = replicator.get_held_streams().list_descriptors().find(is_new) {
                assert!(descriptor.find_holder(ReplicaId(mirror as u16)).is_some());
                break descriptor.stream;
            }
        };
        script.cut(&[origin], &others);
        script.run_for(20 * MILLISECOND);
        stop_nodes(script, &[origin]);
        script.heal(&[origin], &others);
        // It returns as a learner, which leaves the first proposal to others.
        script.run_for(3 * SECOND);
        restart_with_disk_loss(script, &[origin, mirror], mirror);

        wait_for_repair(script, mirror);
        assert!(script.cluster.get_replica(mirror).unwrap().get_replicator().get_table().is_closed(stream));
    });
}

#[test]
fn split_region_heals_after_both_disks_of_its_minority_were_replaced_in_turn() {
    // The second region tells an empty replica that its minority has not been declared destroyed.
    run_scripts(&[9, 3], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
        let nodes = Vec::from_iter(0..9);
        let (minority, majority) = nodes.split_at(2);
        // That region must not relay the updates between the two sides.
        let minority_side = [minority, &[9, 10, 11]].concat();
        script.cut(&minority_side, majority);
        script.run_for(3 * SECOND);
        [0, 1, 3].into_iter().for_each(|node| write_scores(script, node, 10));
        for &victim in minority {
            restart_with_disk_loss(script, &[victim], victim);
            script.wait_until(|script| {
                let status = script.get_status(victim);
                status.is_serving && !status.is_repairing && status.counters.checkpoints > 0
            });
        }
        for _ in 0..2 {
            stop_nodes(script, &nodes);
            start_nodes(script, &nodes);
            script.run_for(8 * SECOND);
        }
        script.heal(&minority_side, majority);
        script.wait_for_keys();
        // Nothing was lost, so no operator has to accept a loss.
        script.run_for(5 * SECOND);
        assert_eq!(count_loss_alarms(script), 0);
    });
}

#[test]
fn updates_that_a_late_replica_brings_get_a_second_copy_before_the_repair_ends() {
    // With the short interval the updates are truncated from every log, so that only a checkpoint can copy them.
    for checkpoint_interval_ms in [500, Settings::default().checkpoint_interval_ms] {
        run_scripts(
            &[3],
            &Settings { checkpoint_interval_ms, log_segment_bytes: 1, ..Settings::default() },
            |script| {
                stop_nodes(script, &[2]);
                script.run_for(2 * SECOND);
                write_scores(script, 0, 100);
                script.run_for(3 * SECOND);
                stop_nodes(script, &[0, 1]);
                wipe_disk(script, 0);
                script.cluster.settings = Settings::default();
                start_nodes(script, &[0, 2]);
                script.wait_until(|script| script.list_statuses().all(|status| status.counters.checkpoints > 0));
                start_nodes(script, &[1]);
                wait_for_repair(script, 0);

                restart_with_disk_loss(script, &[0, 1, 2], 1);
                script.wait_for_keys();
            },
        );
    }
}

#[test]
fn wiped_holder_refills_a_log_of_several_chunks() {
    run_scripts(&[3], &Settings::default(), |script| {
        (0..10).for_each(|_| write_scores(script, 0, 8_000));
        let get_held_bytes = |script: &Script| script.cluster.get_replica(0).unwrap().get_replicator().get_held_bytes();
        let held_bytes = get_held_bytes(script);
        assert!(held_bytes > 1 << 20);

        restart_with_disk_loss(script, &[0], 0);
        wait_for_repair(script, 0);
        let spare_bytes = script.cluster.get_replica(2).unwrap().get_replicator().get_held_bytes();
        assert!(get_held_bytes(script) + spare_bytes >= held_bytes);
        restart_with_disk_loss(script, &[0, 1, 2], 1);
        script.wait_for_keys();
    });
}

#[test]
fn refill_stops_at_the_log_limit() {
    run_scripts(&[3], &Settings::default(), |script| {
        (0..40).for_each(|_| write_scores(script, 0, 200));
        let limit_bytes = 32 << 10;
        script.cluster.settings.replication.log_limit_bytes = limit_bytes;
        restart_with_disk_loss(script, &[0], 0);
        script.wait_until(|script| {
            let held_bytes = script.cluster.get_replica(0).unwrap().get_replicator().get_held_bytes();
            assert!(held_bytes < limit_bytes * 3 / 2, "the log has {held_bytes} bytes");
            script.get_status(0).redundancy == Redundancy::TwoCopies
        });
        restart_with_disk_loss(script, &[0, 1, 2], 1);
        script.wait_for_keys();
    });
}

#[test]
fn replica_that_is_no_holder_takes_over_the_copies_of_a_destroyed_one() {
    run_scripts(&[9], &Settings::default(), |script| {
        write_scores(script, 0, 10);
        script.wait_for_keys();
        [1, 2].into_iter().for_each(|mirror| script.destroy_node(mirror));
        let declaration = AdminRequest::DeclareDestroyed { names: vec!["n1".to_owned(), "n2".to_owned()] };
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
        script.wait_until(|script| script.get_status(0).redundancy == Redundancy::TwoCopies);

        restart_with_disk_loss(script, &[0, 3, 4, 5, 6, 7, 8], 0);
        script.wait_for_keys();
    });
}

#[test]
fn alarm_lasts_until_the_second_copy_is_written() {
    run_scripts(&[3], &Settings::default(), |script| {
        stop_nodes(script, &[2]);
        script.run_for(2 * SECOND);
        write_scores(script, 0, 10);
        assert!(script.list_statuses().all(|status| status.redundancy == Redundancy::TwoCopies));

        restart_with_disk_loss(script, &[0], 0);
        script.cluster.get_node(0).disk.set_full(true);
        script.run_for(5 * SECOND);
        let status = script.get_status(1);
        assert_eq!((status.redundancy, status.is_repairing), (Redundancy::SingleCopy, true));
        assert!(status.alarms.concat().contains("only one reachable failure group"), "{:?}", status.alarms);

        script.cluster.get_node(0).disk.set_full(false);
        script.wait_until(|script| script.get_status(1).alarms.is_empty());
        restart_with_disk_loss(script, &[0, 1, 2], 1);
        script.wait_for_keys();
    });
}

const SURVIVORS: [NodeIndex; 6] = [0, 1, 2, 3, 4, 5];
const REMOTE_NODES: [NodeIndex; 3] = [6, 7, 8];

/// Runs `test` once `SURVIVORS` have updates of `REMOTE_NODES` in memory only.
fn run_with_remote_updates(test: impl Fn(&mut Script)) {
    run_scripts(&[6, 3], &Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() }, |script| {
        script.run_for(3 * SECOND);
        write_scores(script, REMOTE_NODES[0], 10);
        script.wait_for_keys();
        test(script);
    });
}

fn destroy_remote_region(script: &mut Script) {
    script.cluster.suspend_region_checks(1, true);
    REMOTE_NODES.into_iter().for_each(|node| script.destroy_node(node));
}

#[test]
fn two_survivors_checkpoint_as_soon_as_a_region_is_unreachable() {
    run_with_remote_updates(|script| {
        let count_checkpoints = |script: &Script| {
            SURVIVORS.into_iter().map(|node| script.get_status(node).counters.checkpoints).sum::<u64>()
        };
        let initial_count = count_checkpoints(script);
        script.cut(&SURVIVORS, &REMOTE_NODES);
        destroy_remote_region(script);
        for duration in [3 * SECOND, 50 * SECOND] {
            script.run_for(duration);
            assert_eq!(count_checkpoints(script) - initial_count, 2);
        }
        restart_with_disk_loss(script, &SURVIVORS, 0);
        script.wait_for_keys();
    });
}

#[test]
fn declaration_of_a_destroyed_region_returns_once_its_updates_have_two_copies() {
    run_with_remote_updates(|script| {
        destroy_remote_region(script);
        let names = REMOTE_NODES.map(|node| format!("n{node}")).to_vec();
        let declaration = AdminRequest::DeclareDestroyed { names };
        script.wait_until(|script| script.run_admin_request(3, declaration.clone()).is_ok());
        restart_with_disk_loss(script, &SURVIVORS, 0);
        script.wait_for_keys();
    });
}

#[test]
fn resent_update_of_a_lost_region_survives_a_power_loss() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        script.run_for(2 * SECOND);
        write_scores(script, 3, 1);
        script.wait_for_keys();
        (3..6).for_each(|node| script.destroy_node(node));
        script.run_for(SECOND);
        script.key_count = 0;
        write_scores(script, 0, 1);

        stop_nodes(script, &[0, 1, 2]);
        start_nodes(script, &[0, 1, 2]);
        script.wait_for_keys();
    });
}

#[test]
fn removal_succeeds_only_after_a_slow_disk_has_written_the_second_copy() {
    check_removal_with_slow_disks(4);
}

/// Eight of nine voters can lose a failure group, so the removal waits for no voter change and its checkpoints.
#[test]
fn removal_succeeds_only_after_the_second_copy_when_no_voter_change_delays_it() {
    check_removal_with_slow_disks(9);
}

fn check_removal_with_slow_disks(node_count: usize) {
    run_scripts(&[node_count], &Settings::default(), |script| {
        (0..10).for_each(|_| write_scores(script, 0, 8_000));
        stop_nodes(script, &[0]);
        script.run_for(3 * SECOND);
        (1..node_count).for_each(|node| script.cluster.get_node_mut(node).max_disk_latency = SECOND / 5);
        let removal = AdminRequest::RemoveReplica { name: "n0".to_owned() };
        script.wait_until(|script| script.run_admin_request(1, removal.clone()).is_ok());
        script.cluster.check_removal(0).unwrap();
    });
}

#[test]
fn restart_is_blocked_while_a_member_of_the_own_failure_group_is_unreachable() {
    run_scripts(&[6], &Settings::default(), |script| {
        assert_eq!(script.get_status(0).failure_group, script.get_status(3).failure_group);
        stop_nodes(script, &[3]);
        script.run_for(SECOND / 2);
        assert!(script.get_status(0).peer_status_age_ms >= 500);
        script.run_for(5 * SECOND);
        assert_eq!(script.get_status(0).restart_blocker.as_deref(), Some("n3 is unreachable"));
    });
}

#[test]
fn resent_update_survives_the_undetected_loss_of_its_region() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        script.run_for(2 * SECOND);
        write_scores(script, 3, 1);
        script.wait_for_keys();
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        (3..6).for_each(|node| script.destroy_node(node));
        script.key_count = 0;
        write_scores(script, 0, 1);

        stop_nodes(script, &[0, 1, 2]);
        (0..3).for_each(|node| script.delete_remote_log(node));
        start_nodes(script, &[0, 1, 2]);
        script.wait_for_keys();
    });
}

#[test]
fn resent_increment_is_acknowledged_only_after_the_copies_of_its_lost_holders_are_replaced() {
    run_scripts(&[6], &Settings::default(), |script| {
        let dot = create_counter_dot(script);
        commit_increment(script, 0, dot);
        script.run_for(SECOND);
        let replicator = script.cluster.get_replica(0).unwrap().get_replicator();
        let holders =
            replicator.get_table().get_stream(replicator.get_own_stream().unwrap()).unwrap().descriptor.holders;
        let holders = holders.map(|holder| NodeIndex::from(holder.replica.0));
        let survivors = Vec::from_iter((0..6).filter(|node| !holders.contains(node)));
        script.cluster.suspend_region_checks(0, true);
        holders.into_iter().for_each(|node| script.destroy_node(node));
        script.wait_until(|script| {
            let id = submit_increment(script, survivors[0], dot);
            script.wait_for_response(id).body == ResponseBody::Updates { failures: Vec::new() }
        });

        stop_nodes(script, &survivors);
        start_nodes(script, &survivors);
        let condition = Condition::Threshold { key: b"hits:a", path: Path::ROOT, threshold: Threshold::AtLeast(1) };
        script.wait_until(|script| {
            script.run_query(survivors[0], &Query::Condition(condition.clone())) == Ok(Answer::Yes)
        });
    });
}
