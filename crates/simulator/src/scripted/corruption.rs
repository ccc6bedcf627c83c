//! What a replica reports about a corrupt disk.

use latchdb_replica::Settings;
use latchdb_storage::FileSystem;

use super::script::run_scripts;
use crate::cluster::StopKind;

#[test]
fn log_corruption_raises_its_alarm_at_one_start_only() {
    run_scripts(&[3], &Settings::default(), |script| {
        let update = script.submit_scores(0, 1);
        script.wait_for_acknowledgement(update);
        script.cluster.stop_process(0, StopKind::Kill).unwrap();
        let disk = script.cluster.get_node(0).disk.clone();
        let segment = disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("log-")).max().unwrap();
        assert!(disk.flip_bit(&segment, 100, 0));
        script.cluster.start_process(0, 0).unwrap();
        assert_eq!(script.get_status(0).alarms.len(), 1);

        script.wait_until(|script| script.get_status(0).is_ready);
        script.restart_node(0);
        assert_eq!(script.get_status(0).alarms, Vec::<String>::new());
        script.wait_for_keys();
    });
}
