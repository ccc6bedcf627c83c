//! When streams are closed, and what becomes of their batches.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ErrorCode, ResponseBody};
use latchdb_replica::Settings;
use latchdb_replication::Refusal;

use super::script::run_scripts;
use crate::time::{MILLISECOND, SECOND};

#[test]
fn batch_that_only_its_origin_stores_is_applied_but_not_acknowledged() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.cluster.suspend_region_checks(0, false);
        script.destroy_node(1);
        script.destroy_node(2);
        let update = script.submit_scores(0, 1);
        let submitted_at = script.cluster.get_time();
        let declaration = AdminRequest::DeclareDestroyed { names: vec!["n1".to_owned(), "n2".to_owned()] };
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
        script.wait_for_keys();
        let duration = script.cluster.get_time() - submitted_at;
        assert!(duration < 3_500 * MILLISECOND, "the request timed out before the forced close, after {duration} us");

        let ResponseBody::Updates { failures } = script.wait_for_response(update).body else { panic!("not an update") };
        assert_eq!(Vec::from_iter(failures.iter().map(|failure| failure.1.code)), [ErrorCode::Unknown]);
    });
}

#[test]
fn seals_resume_when_a_replica_is_lost_while_the_log_of_another_recovers() {
    run_scripts(&[3], &Settings::default(), |script| {
        let disk = script.cluster.get_node(2).disk.clone();
        disk.set_sync_failing(true);
        script.submit_scores(2, 1);
        script.run_for(50 * MILLISECOND);
        disk.set_sync_failing(false);
        script.run_for(650 * MILLISECOND);
        script.destroy_node(0);

        script.run_for(SECOND);
        script.time_seal(1);
    });
}

#[test]
fn seals_resume_when_a_replica_restarts_while_the_disk_of_another_is_full() {
    for has_restarted_on_full_disk in [false, true] {
        run_scripts(&[3, 3], &Settings::default(), |script| {
            script.cluster.get_node(1).disk.set_full(true);
            if has_restarted_on_full_disk {
                script.restart_node(1);
                script.run_for(SECOND);
            }
            script.wait_until(|script| {
                script.submit_scores(1, 100);
                script.cluster.get_replica(1).unwrap().get_replicator().find_refusal() == Some(Refusal::LogFailed)
            });
            script.run_for(3 * SECOND);

            script.restart_node(2);
            let duration = script.time_seal(3);
            assert!(duration < 3 * SECOND, "the seal took {duration} us");
        });
    }
}

#[test]
fn lost_failure_group_supplies_no_replacement_mirror() {
    const REGION_SIZE: usize = 30;
    run_scripts(&[REGION_SIZE], &Settings::default(), |script| {
        let closed_count = script.get_status(1).counters.closed_streams;
        (0..REGION_SIZE).step_by(3).for_each(|node| script.destroy_node(node));
        script.run_for(5 * SECOND);
        // The replica that closes a lost stream may have to replace its own, for a successor of a greater generation.
        let close_count = script.get_status(1).counters.closed_streams - closed_count;
        assert!(close_count <= 2 * REGION_SIZE as u64 / 3, "{close_count} streams were closed");
    });
}

#[test]
fn region_with_round_trips_beyond_the_failure_timeout_keeps_its_streams() {
    run_scripts(&[6], &Settings::default(), |script| {
        script.cluster.network.region_delays[0][0] = 600 * MILLISECOND;
        script.run_for(20 * SECOND);
        let closed_count = script.get_status(0).counters.closed_streams;
        for node in 0..6 {
            let update = script.submit_scores(node, 1);
            script.wait_for_acknowledgement(update);
        }
        assert_eq!(script.get_status(0).counters.closed_streams, closed_count);

        script.cluster.network.region_delays[0][0] = MILLISECOND;
        script.run_for(5 * SECOND);
        script.destroy_node(0);
        let duration = script.time_seal(1);
        assert!(duration < 3 * SECOND, "after the overload, a seal took {duration} us");
    });
}

#[test]
fn log_that_keeps_failing_causes_no_further_closes() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.cluster.get_node(2).disk.set_sync_failing(true);
        script.submit_scores(2, 1);
        script.run_for(5 * SECOND);
        let closed_count = script.get_status(0).counters.closed_streams;
        script.run_for(10 * SECOND);
        assert_eq!(script.get_status(0).counters.closed_streams, closed_count);
    });
}

#[test]
fn split_region_goes_quiet_although_its_replicas_cannot_reach_one_watermark() {
    let mut settings = Settings::default();
    settings.replication.cache_bytes_per_region = 0;
    settings.replication.minority_copy_bytes = 0;
    run_scripts(&[12], &settings, |script| {
        // Replica 6 gets later batches of the first triple than the rest of its side, and fewer of the second. With no
        // cache neither can supply the other, and replica 6 keeps the highest watermark.
        let (first, second, rest) = ([0, 1, 2], [3, 4, 5], [7, 8, 9, 10, 11]);
        for (left, right) in [(&[][..], &[][..]), (&first, &rest), (&second, &[6]), (&first, &[6]), (&second, &rest)] {
            script.cut(left, right);
            script.submit_round(9);
            script.run_for(40 * MILLISECOND);
        }
        script.run_for(12 * SECOND);
        assert!(script.get_status(9).is_repairing, "the side has agreed on its entries");
        let closed_count = script.get_status(9).counters.closed_streams;
        script.run_for(5 * SECOND);
        assert_eq!(script.get_status(9).counters.closed_streams, closed_count);
    });
}

#[test]
fn competing_ballots_back_off_until_a_slow_disk_can_vote() {
    run_scripts(&[3], &Settings::default(), |script| {
        let stream = script.cluster.get_replica(0).unwrap().get_replicator().get_own_stream().unwrap();
        script.cluster.get_node_mut(2).max_disk_latency = 3 * SECOND;
        script.run_for(5 * SECOND);
        script.restart_node(0);
        script.run_for(40 * SECOND);
        assert!(script.cluster.get_replica(1).unwrap().get_replicator().get_table().is_closed(stream));
    });
}

#[test]
fn backoff_ends_with_the_failure_of_the_competing_proposer() {
    for episode_seconds in [15, 20, 25, 30] {
        run_scripts(&[3], &Settings::default(), |script| {
            (0..3).for_each(|node| script.cluster.get_node_mut(node).max_disk_latency = 6 * SECOND);
            (0..3).for_each(|node| _ = script.submit_round(node));
            script.run_for(episode_seconds * SECOND);
            (0..3).for_each(|node| script.cluster.get_node_mut(node).max_disk_latency = MILLISECOND);
            script.destroy_node(2);
            // The syncs that have begun end within this time.
            script.run_for(6 * SECOND);
            assert!(script.time_seal(1) < SECOND);
        });
    }
}
