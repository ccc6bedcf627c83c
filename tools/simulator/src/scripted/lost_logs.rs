//! Two holders of a stream lose their logs, which is outside the fault model.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ErrorCode, ResponseBody};
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk, write_scores};
use crate::cluster::NodeIndex;
use crate::time::SECOND;

fn replace_disks(script: &mut Script, nodes: &[NodeIndex]) {
    stop_nodes(script, nodes);
    script.cluster.suspend_region_checks(0, true);
    nodes.iter().for_each(|&node| wipe_disk(script, node));
    start_nodes(script, nodes);
}

/// Checks that a round at node 0 becomes final only after the operator's request.
fn check_hold_and_accept_loss(script: &mut Script) {
    script.wait_until(|script| count_loss_alarms(script) == script.cluster.get_node_count());
    script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
    let update = script.submit_round(0);
    script.wait_for_acknowledgement(update);
    script.run_for(10 * SECOND);
    assert!(script.list_statuses().all(|status| status.closed_key_count == 1));

    script.run_admin_request(1, AdminRequest::AcceptLoss).unwrap();
    script.wait_until(|script| script.list_statuses().all(|status| status.closed_key_count == 0));
    script.wait_until(|script| count_loss_alarms(script) == 0);
}

#[test]
fn finality_waits_even_if_the_third_holder_has_a_close_without_its_batches() {
    run_scripts(&[3], &Settings::default(), |script| {
        // Node 2 is the second mirror of some stream, so its log gets the `Close` and not these batches.
        script.cut(&[0], &[2]);
        write_scores(script, 0, 10);
        script.heal(&[0], &[2]);
        script.restart_node(0);
        script.run_for(SECOND);
        stop_nodes(script, &[2]);
        replace_disks(script, &[0, 1]);
        start_nodes(script, &[2]);
        check_hold_and_accept_loss(script);
    });
}

#[test]
fn lost_stream_keeps_the_batches_that_another_region_has_applied() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        stop_nodes(script, &[2]);
        write_scores(script, 0, 10);
        script.wait_for_keys();
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        replace_disks(script, &[0, 1]);
        start_nodes(script, &[2]);
        script.wait_until(|script| count_loss_alarms(script) > 0);
        script.run_for(3 * SECOND);

        script.heal(&[0, 1, 2], &[3, 4, 5]);
        check_hold_and_accept_loss(script);
        script.wait_for_keys();
    });
}

#[test]
fn restarts_and_one_empty_disk_hold_nothing_back() {
    run_scripts(&[3], &Settings::default(), |script| {
        for duration in [SECOND / 100, SECOND / 2, SECOND] {
            stop_nodes(script, &[0, 1, 2]);
            wipe_disk(script, 0);
            start_nodes(script, &[0, 1, 2]);
            script.run_for(duration);
        }
        script.wait_until(|script| script.get_status(0).is_ready);
        script.time_seal(0);
        assert_eq!(count_loss_alarms(script), 0);
    });
}

#[test]
fn session_that_saw_only_the_first_lost_batch_is_refused() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.run_for(5 * SECOND);
        script.cut(&[0], &[1, 2]);
        let update = script.submit_scores(1, 1);
        let lost_token = script.wait_for_acknowledgement(update);
        script.cluster.suspend_region_checks(0, true);
        [1, 2].into_iter().for_each(|node| script.destroy_node(node));
        let declaration = AdminRequest::DeclareDestroyed { names: vec!["n1".to_owned(), "n2".to_owned()] };
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
        // The `Close` has the sequence of the lost batch.
        script.wait_until(|script| {
            script.cluster.get_replica(0).unwrap().get_replicator().get_table().dominates(&lost_token.frontier)
        });

        let query = script.submit_query(0, lost_token);
        let response = script.wait_for_response(query);
        assert!(matches!(response.body, ResponseBody::Failed(error) if error.code == ErrorCode::Lagging));
        // A token that covers the `Close` is served, by a later process too.
        script.restart_node(0);
        script.wait_until(|script| script.get_status(0).is_serving);
        let query = script.submit_query(0, response.token);
        assert!(matches!(script.wait_for_response(query).body, ResponseBody::Queries(_)));
    });
}
