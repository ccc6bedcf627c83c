//! Recovery from a corrupt log or checkpoint.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_replica::{Replica, Settings};
use latchdb_storage::{FileSystem, LABEL_BYTES, list_quarantined_files};
use latchdb_stream::LogId;

use super::script::{Script, run_scripts};
use crate::cluster::{NodeIndex, StopKind};
use crate::time::SECOND;

/// Restarts node 0 with a bit flip in its newest segment, and returns the name of that segment.
fn restart_with_corrupt_segment(script: &mut Script) -> String {
    let update = script.submit_scores(0, 1);
    script.wait_for_acknowledgement(update);
    script.cluster.stop_process(0, StopKind::Kill).unwrap();
    let disk = &script.cluster.get_node(0).disk;
    let segment = disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("log-")).max().unwrap();
    assert!(disk.flip_bit(&segment, LABEL_BYTES + 100, 0));
    script.cluster.start_process(0, 0).unwrap();
    assert_eq!(script.get_status(0).alarms.len(), 1);
    segment
}

#[test]
fn log_corruption_raises_its_alarm_at_one_start_only() {
    run_scripts(&[3], &Settings::default(), |script| {
        restart_with_corrupt_segment(script);
        script.wait_until(|script| script.get_status(0).is_ready);
        script.restart_node(0);
        assert_eq!(script.get_status(0).alarms, Vec::<String>::new());
        script.wait_for_keys();
    });
}

#[test]
fn corrupt_log_segment_with_a_catalog_record_is_deleted() {
    run_scripts(&[3], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
        let schema = "[keyspaces.added]\ntype = \"min\"\n".to_owned();
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
        let segment = restart_with_corrupt_segment(script);
        script.wait_until(|script| !script.cluster.get_node(0).disk.list_files().unwrap().contains(&segment));
        script.restart_node(0);
        assert_eq!(script.get_status(0).alarms, Vec::<String>::new());
    });
}

fn get_log_id(replica: &Replica) -> LogId {
    LogId::from_incarnation(replica.get_replicator().get_incarnation())
}

fn stop_after_checkpoint(script: &mut Script, node: NodeIndex) {
    script.wait_until(|script| script.get_status(node).counters.checkpoints > 0);
    script.cluster.stop_process(node, StopKind::Kill).unwrap();
}

#[test]
fn start_that_fails_after_any_disk_operation_hides_no_damage() {
    run_scripts(&[3], &Settings::default(), |script| {
        let old_log_id = get_log_id(script.cluster.get_replica(0).unwrap());
        stop_after_checkpoint(script, 0);
        let faults = ["log-000000000001", "checkpoint", "log_id", "identity"].map(|name| [(name, false), (name, true)]);
        for (name, is_deleted) in faults.into_iter().flatten() {
            for operation_count in 0.. {
                let disk = Arc::new(script.cluster.get_node(0).disk.clone_disk());
                if is_deleted {
                    disk.remove_file(name).and_then(|()| disk.sync_directory()).unwrap();
                } else {
                    assert!(disk.flip_bit(name, LABEL_BYTES + 50, 0));
                }
                disk.crash_after_operations(Some(operation_count));
                let is_started = Replica::start(script.cluster.build_start_options(0, 0), disk.clone(), 0).is_ok();
                disk.lose_power();
                let (replica, ..) = Replica::start(script.cluster.build_start_options(0, 0), disk, 0).unwrap();
                let context = format!("{name}, is_deleted {is_deleted}, operation_count {operation_count}");
                assert!(![old_log_id, LogId::UNKNOWN].contains(&get_log_id(&replica)), "{context}");
                if is_started {
                    break;
                }
                assert!(!replica.get_status(None).alarms.is_empty(), "{context}");
            }
        }
    });
}

#[test]
fn corrupt_checkpoint_stays_in_quarantine_until_the_region_is_repaired() {
    run_scripts(&[3], &Settings::default(), |script| {
        let list_names = |script: &Script| list_quarantined_files(&*script.cluster.get_node(0).disk).unwrap();
        stop_after_checkpoint(script, 0);
        stop_after_checkpoint(script, 1);
        script.cluster.damage_disk(0, |disk| assert!(disk.flip_bit("checkpoint", LABEL_BYTES + 62, 0)));
        script.cluster.start_process(0, 0).unwrap();
        script.run_for(10 * SECOND);
        assert_eq!(list_names(script), ["quarantine.1.checkpoint", "quarantine.1.log_id"]);
        script.cluster.start_process(1, 0).unwrap();
        script.wait_until(|script| list_names(script).is_empty());
    });
}
