//! Recovery from a corrupt log.

use latchdb_command::admin::AdminRequest;
use latchdb_replica::Settings;
use latchdb_storage::{FileSystem, LABEL_BYTES};

use super::script::{Script, run_scripts};
use crate::cluster::StopKind;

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
