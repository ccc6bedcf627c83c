//! The removal of a region that works.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ErrorCode, Operation, RegionId, ResponseBody};
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk, write_scores};
use crate::durability::has_removed;
use crate::time::{MILLISECOND, SECOND};

const SURVIVORS: [usize; 3] = [0, 1, 2];

/// Returns the requests that drain and remove the second region.
fn build_requests(script: &Script) -> [AdminRequest; 2] {
    let region = script.cluster.get_definition(3).region.clone();
    [AdminRequest::DrainRegion { region: region.clone() }, AdminRequest::RemoveRegion { region }]
}

#[test]
fn updates_of_a_region_survive_a_power_loss_and_a_disk_loss_at_its_removal() {
    run_scripts(&[3, 8], &Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() }, |script| {
        let [drain, removal] = build_requests(script);
        assert_eq!(script.run_admin_request(0, removal.clone()).unwrap_err().code, ErrorCode::Refused);
        script.cluster.submit_admin_request(0, drain.clone());
        for node in (3..11).cycle().take(10_000) {
            let update = script.submit_scores(node, 1);
            let ResponseBody::Updates { failures } = script.wait_for_response(update).body else { panic!() };
            if let [(_, error)] = &failures[..] {
                assert!(error.message.contains("being removed"), "{error}");
                script.key_count -= 1;
                break;
            }
        }
        script.wait_until(|script| script.run_admin_request(0, drain.clone()).is_ok());
        script.restart_node(3);
        script.run_for(3 * SECOND);
        for node in 3..11 {
            assert_eq!(script.run_update(node, "best:late", Operation::Max(1)), Some(ErrorCode::Refused));
            // A drained replica has no stream, which alone would refuse the update too.
            let reason = script.get_status(node).refusal_reason.unwrap();
            assert!(reason.contains("being removed"), "{reason}");
        }
        script.time_seal(0);
        let key_count = script.get_status(0).key_count;
        assert!(key_count >= script.key_count as u64);

        script.cluster.suspend_region_checks(1, true);
        script.cluster.submit_admin_request(0, removal.clone());
        script.wait_until(|script| has_removed(script.cluster.get_replica(0).unwrap(), 3));
        (3..11).for_each(|node| script.destroy_node(node));
        script.run_for(200 * MILLISECOND);
        stop_nodes(script, &SURVIVORS);
        SURVIVORS.into_iter().for_each(|node| script.delete_remote_log(node));
        wipe_disk(script, 0);
        start_nodes(script, &SURVIVORS);
        script.wait_until(|script| script.run_admin_request(1, removal.clone()).is_ok());
        script
            .wait_until(|script| script.list_statuses().all(|status| status.is_ready && status.key_count == key_count));
        script.time_seal(1);
        assert_eq!(count_loss_alarms(script), 0);
    });
}

#[test]
fn drain_waits_for_a_cut_off_pair_and_refuses_no_update_meanwhile() {
    run_scripts(&[3, 6], &Settings::default(), |script| {
        let ([drain, _], pair, others) = (build_requests(script), [3, 7], [0, 1, 2, 4, 5, 6, 8]);
        script.isolate_pair(pair, &others);
        write_scores(script, 3, 10);
        let error = script.run_admin_request(0, drain.clone()).unwrap_err();
        assert!(error.message.contains("n3, n7"), "{error}");
        write_scores(script, 4, 1);
        script.heal(&pair, &others);
        script.wait_until(|script| script.run_admin_request(0, drain.clone()).is_ok());
        assert!(script.get_status(0).key_count >= 11);
    });
}

#[test]
fn removed_region_has_closed_its_streams_without_a_loss() {
    for region_size in [3, 8] {
        run_scripts(&[3, region_size], &Settings::default(), |script| {
            let [drain, removal] = build_requests(script);
            script.wait_until(|script| script.run_admin_request(0, drain.clone()).is_ok());
            script.time_seal(0);
            let query = script.submit_query(3, Default::default());
            let token = script.wait_for_response(query).token;
            script.cluster.suspend_region_checks(1, true);
            script.wait_until(|script| script.run_admin_request(0, removal.clone()).is_ok());
            let table = script.cluster.get_replica(0).unwrap().get_replicator().get_table();
            assert_eq!(table.list_open_streams(RegionId(1)).count(), 0);
            assert_eq!(table.list_lossy_closes().count(), 0);

            (3..3 + region_size).for_each(|node| script.destroy_node(node));
            stop_nodes(script, &[2]);
            script.time_seal(0);
            let query = script.submit_query(1, token);
            assert!(matches!(script.wait_for_response(query).body, ResponseBody::Queries(_)));
        });
    }
}

#[test]
fn no_replica_is_safe_to_restart_while_a_close_needs_every_member() {
    run_scripts(&[3, 3, 3], &Settings::default(), |script| {
        script.cluster.suspend_region_checks(1, true);
        (3..6).for_each(|node| script.destroy_node(node));
        stop_nodes(script, &[8]);
        script.run_for(3 * SECOND);
        let names = Vec::from_iter((3..6).map(|node| script.cluster.get_definition(node).name.clone()));
        let error = script.run_admin_request(0, AdminRequest::DeclareDestroyed { names }).unwrap_err();
        assert!(error.message.contains("start n8"), "{error}");
        script.run_for(5 * SECOND);
        let blocker = script.get_status(1).restart_blocker;
        assert!(blocker.as_ref().is_some_and(|reason| reason.contains("needs every member")), "{blocker:?}");
        start_nodes(script, &[8]);
        script.wait_until(|script| script.get_status(1).restart_blocker.is_none());
    });
}

/// The sequence of seed 22051078 of release 0.3.0.
#[test]
fn session_that_names_an_unknown_stream_of_a_removed_region_is_served() {
    run_scripts(&[3, 9], &Settings::default(), |script| {
        let ([drain, removal], pair, others) = (build_requests(script), [9, 10], [0, 1, 2, 3, 4, 5, 6, 7, 8, 11]);
        write_scores(script, 3, 1);
        // These learners have reported to the barrier, and open streams because they never learn of `FinishDrain`.
        let catalog_version = script.get_status(0).catalog_version + 1;
        script.cluster.submit_admin_request(0, drain.clone());
        script.wait_until(|script| script.get_status(0).catalog_version == catalog_version);
        script.wait_until(|script| script.get_status(0).closed_key_count > 0);
        script.cut(&pair, &others);
        script.run_for(5 * SECOND);
        let query = script.submit_query(pair[0], Default::default());
        let token = script.wait_for_response(query).token;
        script.cluster.suspend_region_checks(1, true);
        script.wait_until(|script| script.run_admin_request(0, removal.clone()).is_ok());
        (3..12).for_each(|node| script.destroy_node(node));

        let table = script.cluster.get_replica(1).unwrap().get_replicator().get_table();
        assert!(token.frontier.list_streams().any(|stream| table.is_unused_id(stream)), "n1 knows all of {token:?}");
        let query = script.submit_query(1, token);
        assert!(matches!(script.wait_for_response(query).body, ResponseBody::Queries(_)));
    });
}
