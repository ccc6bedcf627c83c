//! The incarnation that a process takes after a failed write reveals a rollback of its disk, or is replaced.

use std::sync::Arc;

use latchdb_replica::Settings;
use latchdb_stream::ProcessTag;

use super::script::{Script, TIMEOUT, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, write_scores};
use crate::time::SECOND;

fn get_incarnation(script: &Script) -> u64 {
    script.cluster.get_replica(1).unwrap().get_replicator().get_incarnation()
}

fn fail_log_sync(script: &mut Script) {
    let previous_incarnation = get_incarnation(script);
    script.cluster.get_node(1).disk.set_sync_failing(true);
    script.submit_scores(1, 1);
    script.wait_until(|script| get_incarnation(script) != previous_incarnation);
    script.cluster.get_node(1).disk.set_sync_failing(false);
}

#[test]
fn rollback_raises_the_alarm_although_the_third_holder_crashed_just_after_a_failed_sync() {
    run_scripts(&[3], &Settings::default(), |script| {
        stop_nodes(script, &[0, 1]);
        let copies = [0, 1].map(|node| script.cluster.get_node(node).disk.clone_disk());
        start_nodes(script, &[0, 1]);
        script.run_for(5 * SECOND);
        fail_log_sync(script);
        script.wait_until(|script| script.get_status(1).is_ready);
        script.run_for(SECOND / 2);
        stop_nodes(script, &[2]);
        write_scores(script, 0, 1);
        stop_nodes(script, &[0, 1]);
        script.cluster.suspend_region_checks(0, true);
        for (node, copy) in copies.into_iter().enumerate() {
            script.cluster.damage_disk(node, |disk| *disk = Arc::new(copy));
        }
        start_nodes(script, &[0, 1, 2]);
        script.wait_until(|script| count_loss_alarms(script) == 3);
    });
}

#[test]
fn incarnation_with_a_spare_tag_is_not_rolled_back_by_a_restart() {
    run_scripts(&[3], &Settings::default(), |script| {
        fail_log_sync(script);
        script.wait_until(|script| script.get_status(1).is_ready);
        let replicator = script.cluster.get_replica(1).unwrap().get_replicator();
        let incarnation = replicator.get_incarnation();
        script.restart_node(1);
        assert!(!script.cluster.get_replica(1).unwrap().get_replicator().is_rolled_back(incarnation));
    });
}

/// The sequence of seed 12000296 at `c252d9e`.
#[test]
fn seals_resume_after_a_failure_during_the_rotation_of_an_incarnation() {
    for victim in [0, 2] {
        run_scripts(&[3], &Settings::default(), |script| {
            while ProcessTag::from_incarnation(get_incarnation(script)).is_some() {
                script.wait_until(|script| script.get_status(1).is_ready);
                fail_log_sync(script);
            }
            write_scores(script, 0, 1);
            let (untagged_incarnation, deadline) = (get_incarnation(script), script.cluster.get_time() + TIMEOUT);
            while get_incarnation(script) == untagged_incarnation {
                assert!(script.cluster.get_time() < deadline, "n1 kept its incarnation for {TIMEOUT} us");
                script.run_for(40);
            }
            stop_nodes(script, &[victim]);

            script.run_for(3 * SECOND);
            assert!(script.time_seal(1) < SECOND);
        });
    }
}
