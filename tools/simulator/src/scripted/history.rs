//! Empty disks must not start a second history of a region.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ClusterId, ErrorCode, Operation};
use latchdb_replica::Settings;

use super::backups::download_backup;
use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes, wipe_disk, write_scores};
use crate::cluster::NodeIndex;
use crate::scenario::define_members;
use crate::time::SECOND;

#[track_caller]
fn assert_not_started(script: &mut Script, node: NodeIndex, expected_alarm: &str) {
    script.run_for(8 * SECOND);
    assert_eq!(script.run_update(node, "best:ada", Operation::Max(1)), Some(ErrorCode::Refused));
    let alarms = script.get_status(node).alarms;
    assert!(alarms.iter().any(|alarm| alarm.contains(expected_alarm)), "{alarms:?}");
}

/// Replaces the machines with a new cluster of the same definition, whose processes are not started yet.
fn replace_machines(script: &mut Script) {
    let genesis = script.cluster.build_start_options(0, 0).genesis;
    script.cluster.replace_machines(genesis);
}

#[test]
fn empty_disks_do_not_force_the_start_of_a_region_with_a_removed_initial_member() {
    run_scripts(&[4], &Settings::default(), |script| {
        script.destroy_node(0);
        let declaration = AdminRequest::DeclareDestroyed { names: vec!["n0".to_owned()] };
        script.wait_until(|script| script.run_admin_request(1, declaration.clone()).is_ok());

        let join_catalog = script.cluster.get_replica(1).unwrap().encode_join_catalog();

        replace_machines(script);
        for node in [1, 2, 3] {
            let machine = script.cluster.get_node_mut(node);
            (machine.join_catalog, machine.is_initial_member) = (join_catalog.clone(), false);
        }
        start_nodes(script, &[1, 2, 3]);
        assert_not_started(script, 1, "latchdb bootstrap");

        script.wait_until(|script| script.run_admin_request(1, AdminRequest::StartRegion).is_ok());
        script.wait_until(|script| script.run_update(1, "best:ada", Operation::Max(1)).is_none());
    });
}

#[test]
fn region_refuses_updates_until_its_last_initial_member_has_voted() {
    run_scripts(&[3], &Settings::default(), |script| {
        replace_machines(script);
        start_nodes(script, &[0, 1]);
        assert_not_started(script, 0, "needs the votes of n0, n1, n2");

        // A permit survives a restart for as long as the region has not started.
        stop_nodes(script, &[0, 1]);
        start_nodes(script, &[0, 1, 2]);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready && status.alarms.is_empty()));
    });
}

#[test]
fn restored_region_starts_only_with_the_restored_data() {
    run_scripts(&[3], &Settings::default(), |script| {
        write_scores(script, 0, 10);
        script.run_for(2 * SECOND);
        download_backup(script, 0, false)
            .unwrap()
            .restore_cluster(&mut script.cluster, ClusterId(2), define_members(&[3, 3]))
            .unwrap();
        (0..3).for_each(|node| wipe_disk(script, node));
        start_nodes(script, &[0, 1, 2]);
        assert_not_started(script, 0, "lacks the restored data");

        start_nodes(script, &[3, 4, 5]);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.wait_for_keys();
    });
}
