//! The fences that keep the witnesses of a removal from committing with the replica that leaves.

use latchdb_command::Operation;
use latchdb_command::admin::AdminRequest;
use latchdb_replica::Settings;

use super::loss_recovery::declare_destroyed;
use super::script::{Script, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk, write_scores};
use crate::cluster::list_links;
use crate::time::SECOND;

const REMAINING_NODES: [usize; 6] = [1, 2, 3, 4, 5, 6];
const MAJORITY: [usize; 5] = [1, 2, 3, 5, 6];

fn build_removal() -> AdminRequest {
    AdminRequest::RemoveReplica { name: "n0".to_owned() }
}

/// Node 2 begins to remove node 0, which is cut off. Every witness but node 5, which node 2 does not reach, has reported.
fn begin_removal(script: &mut Script) {
    script.cut(&[0], &REMAINING_NODES);
    script.run_for(5 * SECOND);
    script.cut(&[2], &[5]);
    script.cluster.submit_admin_request(2, build_removal());
    script.run_for(SECOND / 5);
}

/// Lets the removal take effect without node 4.
fn decide_removal(script: &mut Script) {
    script.cut(&[4], &MAJORITY);
    script.heal(&[2], &[5]);
    script.wait_until(|script| MAJORITY.iter().all(|&node| script.get_status(node).members.len() == 6));
}

fn replace_disk(script: &mut Script, node: usize) {
    stop_nodes(script, &[node]);
    wipe_disk(script, node);
    start_nodes(script, &[node]);
}

#[test]
fn witness_that_has_missed_a_removal_commits_nothing_with_the_leaver_and_may_lose_its_disk() {
    run_scripts(&[7], &Settings::default(), |script| {
        begin_removal(script);
        decide_removal(script);
        script.heal(&[0], &[4]);
        for _ in 0..2 {
            script.run_for(5 * SECOND);
            assert_eq!(script.get_status(4).members.len(), 7);
            for node in [0, 4] {
                assert_ne!(script.run_update(node, "best:ada", Operation::Max(1)), None, "n{node}");
            }
            script.restart_node(4);
        }

        script.destroy_node(0);
        replace_disk(script, 4);
        script.heal(&[4], &MAJORITY);
        script.wait_until(|script| script.run_admin_request(2, build_removal()).is_ok());
        script.run_for(5 * SECOND);
        assert_eq!(count_loss_alarms(script), 0);
        script.time_seal(1);
    });
}

#[test]
fn witness_that_loses_its_fence_with_one_disk_raises_the_alarm_with_a_second() {
    run_scripts(&[7], &Settings::default(), |script| {
        begin_removal(script);
        script.cut(&[4], &[2, 5]);
        replace_disk(script, 4);
        script.wait_until(|script| script.get_status(4).refusal_reason.is_none());
        decide_removal(script);
        script.heal(&[0], &[4]);
        script.wait_until(|script| script.get_status(0).refusal_reason.is_none());
        write_scores(script, 0, 10);

        script.cluster.suspend_region_checks(0, true);
        script.destroy_node(0);
        replace_disk(script, 4);
        script.heal(&[4], &MAJORITY);
        script.heal(&[4], &[2, 5]);
        script.wait_until(|script| count_loss_alarms(script) == 6);
    });
}

#[test]
fn abandoned_removal_lifts_its_fences() {
    for is_coordinator_restarted in [false, true] {
        run_scripts(&[7], &Settings::default(), |script| {
            begin_removal(script);
            if is_coordinator_restarted {
                script.restart_node(2);
                script.heal(&[2], &[5]);
            }
            script.run_for(6 * SECOND);
            script.heal(&[0], &[4]);
            script.wait_until(|script| script.get_status(0).refusal_reason.is_none());
            write_scores(script, 0, 10);

            script.heal(&[0], &MAJORITY);
            script.wait_for_keys();
        });
    }
}

/// The sequence of seed 82040145: the fence of each leaver needs the permit of the other, which gets no probe reply.
#[test]
fn fences_of_two_leavers_are_lifted_after_the_restart_of_their_coordinator() {
    run_scripts(&[7], &Settings::default(), |script| {
        let (leavers, others) = ([0, 3], [1, 2, 4, 5, 6]);
        script.cut(&leavers, &others);
        script.run_for(5 * SECOND);
        script.cut(&[2], &[5]);
        for node in leavers {
            script.cluster.submit_admin_request(2, AdminRequest::RemoveReplica { name: format!("n{node}") });
        }
        script.run_for(SECOND / 5);
        script.restart_node(2);
        script.heal(&[2], &[5]);
        script.heal(&leavers, &others);
        script.wait_until(|script| script.list_statuses().all(|status| status.restart_blocker.is_none()));
    });
}

#[test]
fn restarted_coordinator_alone_lifts_no_fence() {
    run_scripts(&[7], &Settings::default(), |script| {
        begin_removal(script);
        decide_removal(script);
        script.cut(&[2], &[1, 3, 5, 6]);
        replace_disk(script, 2);
        script.heal(&[4], &[0, 2]);
        script.run_for(6 * SECOND);
        assert_eq!(script.get_status(4).members.len(), 7);
        assert_ne!(script.run_update(0, "best:ada", Operation::Max(1)), None);
    });
}

#[test]
fn removal_whose_coordinator_is_lost_raises_an_alarm_until_that_is_declared_destroyed() {
    let list_alarms = |script: &Script| Vec::from_iter(script.list_statuses().flat_map(|status| status.alarms));
    run_scripts(&[7], &Settings::default(), |script| {
        script.cut(&[0], &REMAINING_NODES);
        script.run_for(5 * SECOND);
        // Every member sets its fence, but the report of node 5 never arrives.
        script.cluster.network.cut_links(&list_links(&[5], &[2]));
        script.cluster.submit_admin_request(2, build_removal());
        script.run_for(SECOND / 5);
        script.destroy_node(2);
        script.heal(&[0], &REMAINING_NODES);
        script.run_for(5 * SECOND);
        assert!(!script.get_status(0).is_ready);
        assert_eq!(list_alarms(script), [""; 0]);
        let refusal = script.run_admin_request(1, build_removal()).unwrap_err();
        assert!(refusal.message.starts_with("no answer came from n2,"), "{refusal}");
        let is_expected = |alarm: &String| alarm.contains("removal of n0") && alarm.contains("start n2,");
        script.wait_until(|script| list_alarms(script).iter().any(is_expected));

        declare_destroyed(script, &[2], 1);
        script.wait_until(|script| script.get_status(0).is_ready && list_alarms(script).is_empty());
        write_scores(script, 0, 10);
        script.wait_for_keys();
    });
}

/// With node 3 unreachable, a new log of a witness could register at nodes 0 and 3, so the removal cannot rely on its fences.
#[test]
#[should_panic(expected = "logs_lost is false")]
fn disk_loss_during_a_removal_in_a_region_of_four_raises_no_alarm() {
    run_scripts(&[4], &Settings::default(), |script| {
        for node in [0, 3] {
            stop_nodes(script, &[node]);
            script.run_for(5 * SECOND);
        }
        script.cluster.submit_admin_request(2, build_removal());
        let is_removed = (0..100_000).any(|_| {
            script.run_for(20);
            script.get_status(2).members.len() == 3
        });
        assert!(is_removed, "n2 has not removed n0 within 2 s");
        replace_disk(script, 1);
        start_nodes(script, &[3]);
        script.run_for(15 * SECOND);
        assert_eq!(count_loss_alarms(script), 0, "logs_lost is false");
    });
}
