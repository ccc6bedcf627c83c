//! Removals of replicas that are unreachable, but still run.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ErrorCode, Operation, ResponseBody};
use latchdb_disk::FileSystem;
use latchdb_replica::Settings;

use super::loss_recovery::accept_loss;
use super::script::{Script, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk, write_scores};
use crate::cluster::list_links;
use crate::scenario::define_member;
use crate::time::{MILLISECOND, SECOND};

const MAJORITY: [usize; 4] = [1, 2, 3, 5];

/// Nodes 0 and 4 are cut off in turn, and then commit to a stream that `MAJORITY` does not know of.
pub fn write_to_unknown_stream(script: &mut Script) {
    script.cut(&[0], &[4]);
    for node in [0, 4] {
        script.cut(&[node], &MAJORITY);
        script.run_for(5 * SECOND);
    }
    script.heal(&[0], &[4]);
    script.wait_until(|script| script.get_status(0).refusal_reason.is_none());
    write_scores(script, 0, 10);
}

#[test]
fn removal_waits_for_every_replica_that_may_share_an_unknown_stream() {
    run_scripts(&[6], &Settings::default(), |script| {
        write_to_unknown_stream(script);
        let removal = AdminRequest::RemoveReplica { name: "n0".to_owned() };
        let refusal = script.run_admin_request(2, removal.clone()).unwrap_err();
        assert!(refusal.message.starts_with("no answer came from n4,"), "{refusal}");

        script.destroy_node(0);
        script.heal(&[4], &MAJORITY);
        script.wait_until(|script| script.run_admin_request(2, removal.clone()).is_ok());
        script.destroy_node(4);
        script.wait_for_keys();
    });
}

#[test]
fn new_member_commits_nothing_until_its_region_has_stored_its_log_id() {
    run_scripts(&[4, 3], &Settings::default(), |script| {
        script.add_replicas(0, vec![define_member(7, "r0", 1)]);
        script.cut(&[3], &[0, 1, 2, 4, 5, 6]);
        script.cut(&[7], &[0, 1, 2]);
        start_nodes(script, &[7]);
        script.run_for(8 * SECOND);
        assert!(script.get_status(7).is_serving);
        for node in [3, 7] {
            assert_ne!(script.run_update(node, "best:ada", Operation::Max(1)), None, "n{node}");
        }

        script.heal(&[7], &[2]);
        script.wait_until(|script| script.run_update(3, "best:ada", Operation::Max(1)).is_none());
    });
}

fn restart_without_peer_logs(script: &mut Script, node: usize) {
    stop_nodes(script, &[node]);
    let disk = &script.cluster.get_node(node).disk;
    ["peer_logs", "manifest"].into_iter().for_each(|name| disk.remove_file(name).unwrap());
    start_nodes(script, &[node]);
}

/// Node 1 stops before the start of two added members, which take their first sight of node 0 for a possible loss of its disk.
fn stop_member_before_addition(script: &mut Script) -> AdminRequest {
    script.add_replicas(0, vec![define_member(3, "r0", 1), define_member(4, "r0", 2)]);
    stop_nodes(script, &[1]);
    start_nodes(script, &[3, 4]);
    AdminRequest::RemoveReplica { name: "n1".to_owned() }
}

#[test]
fn member_that_stops_before_the_start_of_an_added_witness_is_removed() {
    run_scripts(&[3], &Settings::default(), |script| {
        let removal = stop_member_before_addition(script);
        script.wait_until(|script| script.run_admin_request(0, removal.clone()).is_ok());
    });
    // No other member knows that node 0 is intact, so only its own copy of the log counts.
    run_scripts(&[3], &Settings::default(), |script| {
        let removal = stop_member_before_addition(script);
        script.run_for(8 * SECOND);
        restart_without_peer_logs(script, 2);
        script.wait_until(|script| script.run_admin_request(0, removal.clone()).is_ok());
    });
}

#[test]
fn member_that_stops_before_an_addition_is_removed_after_restarts_but_not_after_a_disk_loss() {
    for is_wiped in [false, true] {
        run_scripts(&[3], &Settings::default(), |script| {
            let removal = stop_member_before_addition(script);
            for node in [2, 0] {
                script.run_for(8 * SECOND);
                stop_nodes(script, &[node]);
                if is_wiped && node == 0 {
                    wipe_disk(script, node);
                }
                start_nodes(script, &[node]);
            }
            script.run_for(8 * SECOND);
            let result = script.run_admin_request(4, removal);
            let is_expected = match &result {
                Ok(()) => !is_wiped,
                Err(error) => is_wiped && error.message.starts_with("n1 may have the last copy"),
            };
            assert!(is_expected, "is_wiped {is_wiped}: {result:?}");
        });
    }
}

#[test]
fn declaration_is_refused_while_another_region_reaches_the_replicas() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        script.cut(&[0], &[1, 2]);
        script.run_for(3 * SECOND);
        let declaration = AdminRequest::DeclareDestroyed { names: vec!["n1".to_owned(), "n2".to_owned()] };
        let refusal = script.run_admin_request(0, declaration).unwrap_err();
        assert_eq!(refusal.code, ErrorCode::Refused);
        assert!(refusal.message.contains("is running, according to"), "{refusal}");
    });
}

#[test]
fn removal_waits_until_a_wiped_witness_has_caught_up() {
    run_scripts(&[6], &Settings::default(), |script| {
        write_to_unknown_stream(script);
        stop_nodes(script, &[4]);
        wipe_disk(script, 4);
        // Node 4 reaches only its own failure group, so it answers with an empty log and cannot catch up.
        script.cut(&[0], &[4]);
        script.heal(&[4], &[1]);
        start_nodes(script, &[4]);
        let removal = AdminRequest::RemoveReplica { name: "n0".to_owned() };
        let refusal = script.run_admin_request(1, removal.clone()).unwrap_err();
        assert!(refusal.message.starts_with("no answer came from n4,"), "{refusal}");

        script.heal(&[0], &[4]);
        script.run_for(2 * SECOND);
        // An empty replica copies only once it has heard over half of the votes.
        script.heal(&[4], &[2]);
        script.wait_until(|script| script.get_status(4).is_serving);
        script.cut(&[0], &[4]);
        script.heal(&[4], &[3, 5]);
        script.wait_for_keys();
    });
}

#[test]
fn empty_replica_copies_nothing_from_a_destroyed_region() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let destroyed = [3, 4, 5];
        script.cut(&[0, 1, 2], &destroyed);
        script.cluster.suspend_region_checks(1, true);
        write_scores(script, 3, 10);
        let declaration = AdminRequest::DeclareDestroyed { names: destroyed.map(|node| format!("n{node}")).to_vec() };
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
        accept_loss(script, 0);
        script.time_seal(0);

        stop_nodes(script, &[0]);
        wipe_disk(script, 0);
        script.cut(&[0], &[1, 2]);
        script.heal(&[0], &destroyed);
        start_nodes(script, &[0]);
        script.run_for(10 * SECOND);
        let status = script.get_status(0);
        assert!(status.counters.cross_region_bytes_received > 0);
        assert_eq!(status.key_count, 0);

        script.heal(&[0], &[1, 2]);
        script.wait_until(|script| script.get_status(0).is_ready);
        assert_eq!(script.get_status(0).key_count, script.get_status(1).key_count);
    });
}

#[test]
fn removal_is_refused_if_a_wiped_witness_has_not_caught_up_with_the_replica_that_leaves() {
    run_scripts(&[6], &Settings::default(), |script| {
        write_to_unknown_stream(script);
        stop_nodes(script, &[0, 4]);
        wipe_disk(script, 4);
        script.heal(&[0, 4], &MAJORITY);
        start_nodes(script, &[4]);
        // Node 2 then knows nothing of the first log of node 4, and depends on the other witnesses.
        restart_without_peer_logs(script, 2);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        let removal = AdminRequest::RemoveReplica { name: "n0".to_owned() };
        let refusal = script.run_admin_request(2, removal.clone()).unwrap_err();
        assert!(refusal.message.starts_with("n0 may have the last copy"), "{refusal}");

        start_nodes(script, &[0]);
        script.wait_for_keys();
        script.run_for(10 * SECOND);
        stop_nodes(script, &[0]);
        script.wait_until(|script| script.run_admin_request(2, removal.clone()).is_ok());
    });
}

/// The sequence of seed 60000038 at `d7b751b4`.
/// Lets the second check of a removal at node 2 time out, calls `inject_fault`, and then loses a disk that has passed that check.
fn check_timed_out_removal(script: &mut Script, inject_fault: fn(&mut Script)) {
    let removal = AdminRequest::RemoveReplica { name: "n0".to_owned() };
    stop_nodes(script, &[0]);
    script.run_for(5 * SECOND);
    script.cut(&[2], &[5]);
    script.cluster.submit_admin_request(2, removal.clone());
    script.run_for(SECOND / 5);
    stop_nodes(script, &[4]);
    script.heal(&[2], &[5]);
    script.run_for(10 * SECOND);
    assert_eq!(script.get_status(2).members.len(), 5);
    inject_fault(script);

    stop_nodes(script, &[5]);
    wipe_disk(script, 5);
    start_nodes(script, &[5]);
    script.run_for(3 * SECOND);
    start_nodes(script, &[4]);
    script.wait_until(|script| script.run_admin_request(1, removal.clone()).is_ok());
    script.run_for(10 * SECOND);
    assert_eq!(count_loss_alarms(script), 0, "a false alarm was raised");
    script.time_seal(1);
}

#[test]
fn removal_that_timed_out_raises_no_alarm_after_the_loss_of_a_disk_that_it_has_checked() {
    run_scripts(&[6], &Settings::default(), |script| check_timed_out_removal(script, |_| {}));
}

/// Returns once `coordinator` has removed node 0, before another witness can report to the second check.
fn run_until_second_check(script: &mut Script, coordinator: usize) {
    let member_count = script.get_status(coordinator).members.len();
    script.cluster.submit_admin_request(coordinator, AdminRequest::RemoveReplica { name: "n0".to_owned() });
    let is_removed = (0..100_000).any(|_| {
        script.run_for(20);
        script.get_status(coordinator).members.len() < member_count
    });
    assert!(is_removed, "n{coordinator} has not removed n0 within 2 s");
}

/// Without node 3, only the second check confirms the removal. Node 1 reports to it after the request has timed out.
#[test]
fn unfenced_removal_is_confirmed_after_its_request_has_timed_out() {
    run_scripts(&[4], &Settings::default(), |script| {
        for node in [0, 3] {
            stop_nodes(script, &[node]);
            script.run_for(5 * SECOND);
        }
        run_until_second_check(script, 2);
        stop_nodes(script, &[1]);
        script.run_for(10 * SECOND);
        start_nodes(script, &[1]);
        script.run_for(5 * SECOND);

        stop_nodes(script, &[1]);
        wipe_disk(script, 1);
        start_nodes(script, &[1]);
        script.run_for(3 * SECOND);
        start_nodes(script, &[3]);
        script.run_for(15 * SECOND);
        assert_eq!(count_loss_alarms(script), 0, "a false alarm was raised");
        script.time_seal(1);
    });
}

/// Node 2 removes node 0 while node 3 is unreachable. Leaves every link cut, and node 1 stopped with an empty disk.
fn wipe_witness_before_second_check(script: &mut Script) {
    script.cut(&[0], &[1, 2, 3]);
    script.run_for(5 * SECOND);
    script.cut(&[3], &[1, 2]);
    script.run_for(5 * SECOND);
    run_until_second_check(script, 2);
    script.cluster.suspend_region_checks(0, true);
    script.cut(&[1], &[2]);
    stop_nodes(script, &[1]);
    wipe_disk(script, 1);
}

/// Node 2 cannot tell whether node 1 has had another log in between, and has committed with node 0.
#[test]
fn unfenced_removal_raises_the_alarm_if_a_witness_loses_its_log_between_the_checks() {
    run_scripts(&[4], &Settings::default(), |script| {
        wipe_witness_before_second_check(script);
        script.destroy_node(0);
        script.heal(&[1, 3], &[2]);
        script.heal(&[1], &[3]);
        start_nodes(script, &[1]);
        let removal = AdminRequest::RemoveReplica { name: "n0".to_owned() };
        script.wait_until(|script| script.run_admin_request(2, removal.clone()).is_ok());
        script.wait_until(|script| count_loss_alarms(script) == 3);
    });
}

/// Without node 3, the fences confirm nothing: node 1 registers a new log there, and commits with the leaver.
#[test]
fn repeated_removal_hides_no_loss_of_a_disk_that_it_has_yet_to_check() {
    run_scripts(&[4], &Settings::default(), |script| {
        let removal = AdminRequest::RemoveReplica { name: "n0".to_owned() };
        wipe_witness_before_second_check(script);
        script.heal(&[0, 1], &[3]);
        script.heal(&[0], &[1]);
        start_nodes(script, &[1]);
        script.run_for(5 * SECOND);
        script.cut(&[0, 1], &[3]);
        script.run_for(3 * SECOND);
        write_scores(script, 0, 10);

        script.destroy_node(0);
        stop_nodes(script, &[1]);
        wipe_disk(script, 1);
        script.heal(&[1, 3], &[2]);
        script.heal(&[1], &[3]);
        start_nodes(script, &[1]);
        script.wait_until(|script| script.run_admin_request(2, removal.clone()).is_ok());
        assert_eq!(script.get_status(2).key_count, 0);
        script.wait_until(|script| count_loss_alarms(script) == 3);
    });
}

/// In a region of five, only node 2 is alone in its failure group, and can therefore register a new log at nodes 0 and 3.
#[test]
fn removal_is_unfenced_if_any_witness_can_register_at_the_group_of_the_leaver() {
    run_scripts(&[5], &Settings::default(), |script| {
        script.cut(&[0], &[1, 2, 3, 4]);
        script.run_for(5 * SECOND);
        script.cut(&[3], &[1, 2, 4]);
        script.run_for(5 * SECOND);
        run_until_second_check(script, 1);
        script.cluster.suspend_region_checks(0, true);
        script.destroy_node(0);
        script.cut(&[2], &[1]);
        stop_nodes(script, &[2]);
        wipe_disk(script, 2);
        script.heal(&[3], &[1, 2, 4]);
        script.heal(&[2], &[1]);
        start_nodes(script, &[2]);
        let removal = AdminRequest::RemoveReplica { name: "n0".to_owned() };
        script.wait_until(|script| script.run_admin_request(1, removal.clone()).is_ok());
        script.wait_until(|script| count_loss_alarms(script) == 4);
    });
}

#[test]
fn learner_does_not_pass_on_a_confirmation_from_before_a_declared_destruction() {
    run_scripts(&[9], &Settings::default(), |script| {
        let learner = 8;
        script.destroy_node(0);
        script.run_for(5 * SECOND);
        assert!(!script.get_status(learner).is_origin);

        // The origin's confirmation is delayed until the learner has removed node 0.
        let stall_end = script.cluster.get_time() + SECOND / 10;
        script.cluster.network.stall_links(&list_links(&[1, 2, 3, 4, 5, 6, 7], &[learner]), stall_end);
        let update = script.submit_scores(learner, 1);
        script.run_for(SECOND / 20);
        script.cluster.submit_admin_request(learner, AdminRequest::DeclareDestroyed { names: vec!["n0".to_owned()] });
        let ResponseBody::Updates { failures } = script.wait_for_response(update).body else { panic!() };
        assert_eq!(failures[0].1.code, ErrorCode::Unknown);
    });
}

#[test]
fn survivors_truncate_the_records_of_a_destroyed_region() {
    run_scripts(&[3, 3], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
        script.cluster.suspend_region_checks(1, true);
        (3..6).for_each(|node| script.destroy_node(node));
        let declaration = AdminRequest::DeclareDestroyed { names: (3..6).map(|node| format!("n{node}")).collect() };
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
        accept_loss(script, 0);
        script.time_seal(0);
        script.wait_until(|script| {
            let held = script.cluster.get_replica(0).unwrap().get_replicator().get_held_streams();
            held.list_streams().all(|stream| stream.get_origin().0 < 3)
        });
    });
}

#[test]
fn removal_is_refused_if_every_witness_was_down_during_the_loss() {
    run_scripts(&[6], &Settings::default(), |script| {
        write_to_unknown_stream(script);
        stop_nodes(script, &[0, 1, 2, 3, 4, 5]);
        wipe_disk(script, 4);
        script.heal(&[0, 4], &MAJORITY);
        start_nodes(script, &[1, 2, 3, 4, 5]);
        // In the second round, the witnesses have stored the loss instead of the old log.
        for _ in 0..2 {
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            script.run_for(2 * SECOND);
            let refusal =
                script.run_admin_request(2, AdminRequest::RemoveReplica { name: "n0".to_owned() }).unwrap_err();
            assert!(refusal.message.starts_with("n0 may have the last copy"), "{refusal}");
            stop_nodes(script, &MAJORITY);
            start_nodes(script, &MAJORITY);
        }
    });
}

/// The stream names n1, n5 and n0. It is in no stream table, and its `Close` needs n0 once n1 has restarted.
#[test]
fn removal_names_the_origin_of_an_uncommitted_stream_that_blocks_it() {
    run_scripts(&[6], &Settings::default(), |script| {
        stop_nodes(script, &[0]);
        script.run_for(3 * SECOND);
        let list_own_streams = |script: &Script, node| {
            let held = script.cluster.get_replica(node).unwrap().get_replicator().get_held_streams();
            Vec::from_iter(held.list_streams().filter(|stream| stream.get_origin().0 == 1))
        };
        let earlier_streams = [list_own_streams(script, 1), list_own_streams(script, 5)].concat();
        script.cut(&[1, 5], &[2, 3, 4]);
        let deadline = script.cluster.get_time() + 5 * SECOND;
        while list_own_streams(script, 1).iter().all(|stream| earlier_streams.contains(stream)) {
            assert!(script.cluster.get_time() < deadline, "n1 has opened no stream with the mirror n5");
            script.run_for(MILLISECOND / 100);
        }
        script.cut(&[1], &[5]);
        script.run_for(20 * MILLISECOND);
        stop_nodes(script, &[1]);
        script.run_for(SECOND);
        script.heal(&[1], &[5]);
        script.heal(&[1, 5], &[2, 3, 4]);
        start_nodes(script, &[1]);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.time_seal(2);
        script.run_for(3 * SECOND);
        let refusal = script.run_admin_request(2, AdminRequest::RemoveReplica { name: "n0".to_owned() }).unwrap_err();
        assert!(refusal.message.contains("in a stream of n1"), "{refusal}");
        assert!(refusal.message.contains("holds an open stream"), "{refusal}");
    });
}

#[test]
fn removal_whose_process_has_ended_raises_no_alarm_after_the_loss_of_a_disk_that_it_has_checked() {
    run_scripts(&[6], &Settings::default(), |script| {
        check_timed_out_removal(script, |script| {
            script.restart_node(2);
            script.run_for(5 * SECOND);
        })
    });
}

#[test]
fn removal_discards_no_last_copy_after_every_witness_has_lost_its_disk() {
    run_scripts(&[6, 3], &Settings::default(), |script| {
        script.cut(&[0, 4], &[6, 7, 8]);
        write_to_unknown_stream(script);
        stop_nodes(script, &[0, 1, 2, 3, 4, 5]);
        script.cluster.suspend_region_checks(0, true);
        (1..6).for_each(|node| wipe_disk(script, node));
        script.heal(&[0, 4], &[1, 2, 3, 5, 6, 7, 8]);
        start_nodes(script, &[1, 2, 3, 4, 5]);
        let removal = AdminRequest::RemoveReplica { name: "n0".to_owned() };
        let end = script.cluster.get_time() + 10 * SECOND;
        while script.cluster.get_time() < end {
            assert_eq!(
                script.run_admin_request(2, removal.clone()).map_err(|error| error.code),
                Err(ErrorCode::Refused)
            );
        }

        start_nodes(script, &[0]);
        script.wait_for_keys();
        script.wait_until(|script| script.get_status(0).restart_blocker.is_none());
        script.run_for(10 * SECOND);
        stop_nodes(script, &[0]);
        script.wait_until(|script| script.run_admin_request(2, removal.clone()).is_ok());
    });
}
