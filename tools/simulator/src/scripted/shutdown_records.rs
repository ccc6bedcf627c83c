//! Restarts while another replica of the region is down.

use std::sync::Arc;

use latchdb_command::ResponseBody;
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, write_scores};
use crate::cluster::{NodeIndex, Notice, StopKind};
use crate::time::{MILLISECOND, SECOND};

/// Without a cache, only a log can supply a batch.
fn build_settings() -> Settings {
    let mut settings = Settings { checkpoint_interval_ms: 500, ..Settings::default() };
    settings.replication.cache_bytes_per_region = 0;
    settings
}

fn stop_gracefully(script: &mut Script, node: NodeIndex) {
    stop_together(script, &[node]);
}

fn stop_together(script: &mut Script, nodes: &[NodeIndex]) {
    nodes.iter().for_each(|&node| script.cluster.begin_shutdown(node));
    let (deadline, mut running_count) = (script.cluster.get_time() + 2 * SECOND, nodes.len());
    while running_count > 0 {
        let notice = script.cluster.advance_to_notice(deadline).unwrap();
        if let Notice::ShutdownReady { node } = notice.unwrap_or_else(|| panic!("one of nodes {nodes:?} did not stop"))
        {
            script.cluster.stop_process(node, StopKind::Kill).unwrap();
            running_count -= 1;
        }
    }
}

/// Writes at `node`, and waits for as long as a truncation takes. Returns whether its log has then lost the batch.
fn write_and_truncate(script: &mut Script, node: NodeIndex) -> bool {
    script.wait_until(|script| script.get_status(node).refusal_reason.is_none());
    script.run_for(SECOND);
    write_scores(script, node, 500);
    script.run_for(6 * SECOND);
    script.cluster.get_replica(node).unwrap().get_replicator().get_held_bytes() < 5000
}

#[test]
fn seals_and_truncation_continue_after_graceful_restarts_with_a_failure_group_down() {
    for (region_size, failed_nodes, restarted_nodes) in [(3, &[2][..], [1, 0, 1]), (6, &[2, 5], [1, 0, 4])] {
        run_scripts(&[region_size], &build_settings(), |script| {
            stop_nodes(script, failed_nodes);
            script.run_for(4 * SECOND);
            for node in restarted_nodes {
                stop_gracefully(script, node);
                script.run_for(SECOND);
                start_nodes(script, &[node]);
                script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
                script.time_seal(node);
                assert!(write_and_truncate(script, 0), "after the restart of node {node}");
            }
            start_nodes(script, failed_nodes);
            script.wait_for_keys();
        });
    }
}

#[test]
fn shutdown_record_does_not_return_to_an_old_disk_whose_replica_has_voted_meanwhile() {
    run_scripts(&[3], &build_settings(), |script| {
        script.cut(&[2], &[0, 1]);
        script.run_for(4 * SECOND);
        stop_gracefully(script, 1);
        let old_disk = script.cluster.get_node(1).disk.clone_disk();
        start_nodes(script, &[1]);
        script.wait_until(|script| script.get_status(1).is_ready);
        script.time_seal(1);

        script.cut(&[0], &[1]);
        script.heal(&[2], &[1]);
        script.run_for(8 * SECOND);
        assert!(write_and_truncate(script, 2));
        stop_nodes(script, &[1]);
        script.cluster.damage_disk(1, |disk| *disk = Arc::new(old_disk));
        script.cut(&[2], &[1]);
        script.heal(&[0], &[1]);
        start_nodes(script, &[1]);
        assert!(!write_and_truncate(script, 0));
        script.cluster.begin_shutdown(1);
        script.run_for(SECOND);
        stop_nodes(script, &[1]);
        start_nodes(script, &[1]);
        assert!(!write_and_truncate(script, 0), "a process without a vote has recorded one");

        script.heal(&[2], &[0, 1]);
        script.wait_for_keys();
    });
}

#[test]
fn rollback_to_copies_from_between_a_shutdown_record_and_the_next_start_raises_the_alarm() {
    run_scripts(&[3], &Settings::default(), |script| {
        stop_nodes(script, &[2]);
        script.run_for(4 * SECOND);
        let copies = [0, 1].map(|node| {
            stop_gracefully(script, node);
            let copy = script.cluster.get_node(node).disk.clone_disk();
            start_nodes(script, &[node]);
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            script.time_seal(node);
            copy
        });
        start_nodes(script, &[2]);
        script.run_for(10 * SECOND);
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
fn seals_continue_after_a_graceful_restart_that_directly_follows_the_stop_of_a_peer() {
    run_scripts(&[3], &build_settings(), |script| {
        stop_gracefully(script, 2);
        stop_gracefully(script, 1);
        start_nodes(script, &[1]);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.time_seal(1);
    });
}

#[test]
fn seals_and_truncation_continue_after_a_graceful_stop_during_catch_up() {
    for uptime_ms in [1, 100, 700, 1400] {
        run_scripts(&[3], &build_settings(), |script| {
            stop_nodes(script, &[2]);
            script.run_for(4 * SECOND);
            for _ in 0..3 {
                stop_gracefully(script, 1);
                start_nodes(script, &[1]);
                script.run_for(uptime_ms * MILLISECOND);
            }
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            script.time_seal(1);
            assert!(write_and_truncate(script, 0), "after stops {uptime_ms} ms after the start");
        });
    }
}

#[test]
fn seals_resume_after_a_second_failure_group_has_stopped_member_by_member() {
    run_scripts(&[6], &build_settings(), |script| {
        stop_nodes(script, &[2, 5]);
        script.run_for(4 * SECOND);
        for node in [1, 4] {
            stop_gracefully(script, node);
            script.run_for(3 * SECOND);
        }
        start_nodes(script, &[1, 4]);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.time_seal(0);
    });
}

#[test]
fn seals_resume_after_a_second_failure_group_has_restarted_at_once() {
    for (region_size, group) in [(6, 0), (6, 1), (9, 0), (9, 1)] {
        let [nodes, failed_nodes] = [group, 2].map(|first| Vec::from_iter((first..region_size).step_by(3)));
        run_scripts(&[region_size], &build_settings(), |script| {
            stop_nodes(script, &failed_nodes);
            script.run_for(4 * SECOND);
            stop_together(script, &nodes);
            start_nodes(script, &nodes);
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            script.time_seal(0);
            assert!(write_and_truncate(script, 0), "after the restart of nodes {nodes:?}");
        });
    }
}

/// Restarts the third failure group of six replicas `restart_count` times, before the first voter can become the tie loser.
fn restart_group_without_first_voter(script: &mut Script, restart_count: usize) {
    stop_together(script, &[0, 3]);
    for _ in 0..restart_count {
        stop_together(script, &[2, 5]);
        start_nodes(script, &[2, 5]);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.time_seal(1);
    }
}

#[test]
fn seals_resume_after_repeated_restarts_of_a_failure_group_without_votes() {
    run_scripts(&[6], &build_settings(), |script| restart_group_without_first_voter(script, 4));
}

#[test]
fn logs_are_truncated_after_a_group_restart_that_directly_follows_the_failure_of_the_first_voter() {
    run_scripts(&[6], &build_settings(), |script| {
        restart_group_without_first_voter(script, 1);
        assert!(write_and_truncate(script, 1), "the log is not truncated");
    });
}

#[test]
fn acknowledged_update_is_readable_after_crashes_with_a_replica_down() {
    for crashed_nodes in [&[0][..], &[0, 1]] {
        run_scripts(&[3], &build_settings(), |script| {
            stop_nodes(script, &[2]);
            script.run_for(4 * SECOND);
            let update = script.submit_scores(0, 1);
            let token = script.wait_for_acknowledgement(update);
            stop_nodes(script, crashed_nodes);
            start_nodes(script, crashed_nodes);
            script.run_for(6 * SECOND);
            for node in [0, 1] {
                let query = script.submit_query(node, token.clone());
                let body = script.wait_for_response(query).body;
                assert!(matches!(body, ResponseBody::Queries(_)), "node {node} replies {body:?}");
            }
            start_nodes(script, &[2]);
            script.wait_for_keys();
        });
    }
}
