//! The files in which two members of a region keep the entries of other regions.

use std::sync::Arc;

use latchdb_command::Operation;
use latchdb_command::admin::AdminRequest;
use latchdb_disk::FileSystem;
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes, write_scores};
use crate::cluster::NodeIndex;
use crate::scenario::define_member;
use crate::time::SECOND;

const SURVIVORS: [NodeIndex; 3] = [0, 1, 2];

fn run_after_checkpoints(settings: Settings, test: impl Fn(&mut Script)) {
    run_scripts(&[3, 3], &Settings { checkpoint_interval_ms: 3_600_000, ..settings }, |script| {
        script.wait_until(|script| script.list_statuses().all(|status| status.counters.checkpoints > 0));
        script.run_for(3 * SECOND);
        test(script);
    });
}

fn write_remote_key(script: &mut Script) {
    write_scores(script, 3, 1);
    script.run_for(SECOND / 2);
}

fn set_disks_full(script: &Script, is_full: bool) {
    SURVIVORS.into_iter().for_each(|node| script.cluster.get_node(node).disk.set_full(is_full));
}

/// Destroys the second region while the first one crashes, and waits until that has `key_count` keys again.
fn check_crash_with_region_loss(script: &mut Script, key_count: u64) {
    stop_nodes(script, &SURVIVORS);
    script.cluster.suspend_region_checks(1, true);
    (3..6).for_each(|node| script.destroy_node(node));
    set_disks_full(script, false);
    start_nodes(script, &SURVIVORS);
    script.wait_until(|script| script.list_statuses().all(|status| status.key_count >= key_count));
}

#[test]
fn failed_write_keeps_the_earlier_entries() {
    run_after_checkpoints(Settings::default(), |script| {
        write_remote_key(script);
        let key_count = script.get_status(3).key_count;
        set_disks_full(script, true);
        write_remote_key(script);
        check_crash_with_region_loss(script, key_count);
    });
}

#[test]
fn entries_are_saved_again_soon_after_a_failed_write() {
    run_after_checkpoints(Settings::default(), |script| {
        set_disks_full(script, true);
        write_remote_key(script);
        set_disks_full(script, false);
        for _ in 0..30 {
            write_remote_key(script);
        }
        check_crash_with_region_loss(script, script.get_status(3).key_count);
    });
}

#[test]
fn added_members_that_have_not_started_replace_no_writer() {
    run_after_checkpoints(Settings::default(), |script| {
        let replicas = Vec::from_iter((0..3).map(|group| define_member(6 + group, "r0", group)));
        script.run_admin_request(0, AdminRequest::AddReplicas { replicas }).unwrap();
        script.run_for(5 * SECOND);
        write_remote_key(script);
        check_crash_with_region_loss(script, script.get_status(3).key_count);
    });
}

#[test]
fn replay_counts_blocked_entries_toward_the_memory_limit() {
    const LIMIT_BYTES: u64 = 8 << 20;
    run_after_checkpoints(Settings { memory_limit_bytes: Some(LIMIT_BYTES), ..Settings::default() }, |script| {
        let schema = "keyspaces.names.type = 'slots(2)'".to_owned();
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
        script.run_for(SECOND);
        let old_disk = script.cluster.get_node(0).disk.clone_disk();
        write_remote_key(script);
        // The next file lacks that key, so the `Close` of its stream cannot be applied, nor the stream that retires it.
        script.restart_node(0);
        script.run_for(5 * SECOND);
        script.restart_node(3);
        script.run_for(5 * SECOND);
        for node in (3..6).cycle().take(450) {
            assert_eq!(script.run_update(node, "names:ada", Operation::Fill { index: 0, value: &[7; 60_000] }), None);
        }
        script.run_for(SECOND / 2);
        stop_nodes(script, &[0]);
        let disk = &script.cluster.get_node(0).disk;
        let name = disk.list_files().unwrap().into_iter().rfind(|name| name.starts_with("remote-")).unwrap();
        let file = disk.open_file(&name).unwrap().unwrap();
        let mut contents = vec![0; file.get_size().unwrap() as usize];
        file.read_exact_at(&mut contents, 0).unwrap();
        assert!(contents.len() as u64 > LIMIT_BYTES, "{name} has {} bytes", contents.len());
        old_disk.create_file(&name).unwrap().write_all_at(&contents, 0).unwrap();
        script.cluster.damage_disk(0, |disk| *disk = Arc::new(old_disk));

        start_nodes(script, &[0]);
        let inbox_bytes = script.cluster.get_replica(0).unwrap().get_replicator().get_inbox_bytes() as u64;
        assert!((LIMIT_BYTES / 4..LIMIT_BYTES).contains(&inbox_bytes), "the inbox has {inbox_bytes} bytes");
    });
}
