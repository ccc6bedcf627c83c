//! The files in which the members of a region keep the entries of other regions.

use std::sync::Arc;

use latchdb_command::Operation;
use latchdb_command::admin::AdminRequest;
use latchdb_disk::FileSystem;
use latchdb_replica::{Lane, Settings, WireVersions};

use super::repair::{build_delta_settings, write_backlog};
use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes, write_scores};
use crate::cluster::{NodeIndex, StopKind, list_links};
use crate::scenario::{define_member, define_members};
use crate::spanning_scenario::define_spanning_member;
use crate::time::{MILLISECOND, Micros, SECOND};

const SURVIVORS: [NodeIndex; 3] = [0, 1, 2];
/// The size from which a region has forwarders.
const LARGE_REGION_SIZE: usize = 13;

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

/// Cuts the power of the first region while the second is destroyed, and waits until it has every key that it had applied.
fn check_power_loss_with_region_loss(script: &mut Script) {
    let key_count = SURVIVORS.into_iter().map(|node| script.get_status(node).key_count).max().unwrap();
    SURVIVORS.into_iter().for_each(|node| script.cluster.stop_process(node, StopKind::PowerLoss).unwrap());
    script.cluster.suspend_region_checks(1, true);
    (3..6).for_each(|node| script.destroy_node(node));
    // The messages in flight have other copies of the last entries.
    script.run_for(SECOND);
    set_disks_full(script, false);
    start_nodes(script, &SURVIVORS);
    script.wait_until(|script| script.list_statuses().all(|status| status.key_count >= key_count));
}

#[test]
fn remote_entry_survives_a_power_loss_as_soon_as_it_is_applied() {
    run_after_checkpoints(Settings::default(), |script| {
        let key_count = script.get_status(0).key_count;
        script.submit_scores(3, 1);
        let deadline = script.cluster.get_time() + SECOND;
        while SURVIVORS.into_iter().all(|node| script.get_status(node).key_count == key_count) {
            assert!(script.cluster.get_time() < deadline, "no survivor has applied the update within 1 s");
            script.run_for(10);
        }
        check_power_loss_with_region_loss(script);
    });
}

#[test]
fn region_with_full_disks_applies_no_entry_that_it_would_forget() {
    run_after_checkpoints(Settings::default(), |script| {
        set_disks_full(script, true);
        (0..3).for_each(|_| write_remote_key(script));
        check_power_loss_with_region_loss(script);
    });
}

#[test]
fn region_accepts_rounds_after_a_power_loss_right_after_a_remote_seal() {
    run_after_checkpoints(Settings::default(), |script| {
        script.time_seal(3);
        script.cut(&SURVIVORS, &[3, 4, 5]);
        SURVIVORS.into_iter().for_each(|node| script.cluster.stop_process(node, StopKind::PowerLoss).unwrap());
        script.run_for(SECOND);
        start_nodes(script, &SURVIVORS);
        let fill = Operation::Fill { index: 0, value: b"ada" };
        script.wait_until(|script| script.run_update(0, "rounds:late", fill).is_none());
    });
}

#[test]
fn one_working_disk_lets_its_region_apply_remote_entries() {
    run_after_checkpoints(Settings::default(), |script| {
        // Node 0 skips an entry, so its own syncs count only after its next checkpoint.
        script.cluster.get_node(0).disk.set_full(true);
        write_remote_key(script);
        script.wait_for_keys();
        set_disks_full(script, true);
        script.cluster.get_node(0).disk.set_full(false);
        write_remote_key(script);
        script.wait_for_keys();
        check_power_loss_with_region_loss(script);
    });
}

/// Writes in the second region, of three, every 5 ms for `duration`. Returns by how many keys `reader` has trailed node 0 at most.
fn write_steadily(script: &mut Script, reader: NodeIndex, duration: Micros) -> u64 {
    let (writer, step) = (script.cluster.get_node_count() - 1, 5 * MILLISECOND);
    let write_key = |_| {
        script.submit_scores(writer, 1);
        script.run_for(step);
        let [first_count, reader_count] = [0, reader].map(|node| script.get_status(node).key_count);
        first_count.saturating_sub(reader_count)
    };
    (0..duration / step).map(write_key).max().unwrap()
}

#[test]
fn replica_with_a_slow_disk_follows_the_frontiers_in_frames_from_wire_version_8() {
    for (newest, region_size, reader) in [(8, 13, 7), (8, 4, 3), (7, 13, 7)] {
        let settings = Settings { wire_versions: WireVersions { oldest: 7, newest }, ..Settings::default() };
        run_scripts(&[region_size, 3], &settings, |script| {
            script.cluster.get_node_mut(reader).max_disk_latency = 2 * SECOND;
            let max_lag = write_steadily(script, reader, SECOND);
            assert_eq!(max_lag <= 6, newest == 8, "node {reader} trailed by {max_lag} keys in wire version {newest}");
        });
    }
}

#[test]
fn frames_report_no_entry_that_their_region_would_forget() {
    run_after_checkpoints(Settings::default(), |script| {
        write_steadily(script, 1, SECOND / 2);
        set_disks_full(script, true);
        write_steadily(script, 1, SECOND / 2);
        check_power_loss_with_region_loss(script);
    });
}

fn count_synced_remote_bytes(script: &Script, node: NodeIndex) -> usize {
    let mut byte_count = 0;
    script.cluster.get_node(node).disk.visit_durable_files(|name, _, contents| {
        byte_count += if name.starts_with("remote-") { contents.len() } else { 0 };
    });
    byte_count
}

fn run_large_region(test: impl Fn(&mut Script)) {
    run_scripts(
        &[LARGE_REGION_SIZE, 3],
        &Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() },
        |script| {
            script.wait_until(|script| script.list_statuses().all(|status| status.counters.checkpoints > 0));
            script.run_for(3 * SECOND);
            test(script);
        },
    );
}

#[test]
fn only_the_relays_of_a_large_region_sync_each_frame() {
    run_large_region(|script| {
        let (mut sizes, mut counts) = ([0; LARGE_REGION_SIZE], [0; LARGE_REGION_SIZE]);
        for _ in 0..200 {
            write_steadily(script, 1, 5 * MILLISECOND);
            for (node, size) in sizes.iter_mut().enumerate() {
                let previous_size = std::mem::replace(size, count_synced_remote_bytes(script, node));
                counts[node] += usize::from(*size > previous_size);
            }
        }
        assert_eq!(counts.iter().filter(|&&count| count > 30).count(), 2, "writes in a second: {counts:?}");
        assert!(counts.iter().all(|&count| count >= 10), "writes in a second: {counts:?}");
    });
}

#[test]
fn large_region_applies_no_entry_that_its_relays_could_not_sync() {
    run_large_region(|script| {
        write_steadily(script, 1, SECOND / 2);
        script.wait_for_keys();
        let key_count = script.get_status(0).key_count;
        (0..LARGE_REGION_SIZE).for_each(|node| script.cluster.get_node(node).disk.set_full(true));
        write_steadily(script, 1, SECOND / 2);
        assert!((0..LARGE_REGION_SIZE).all(|node| script.get_status(node).key_count == key_count));
        // One working disk suffices, whatever its role.
        script.cluster.get_node(0).disk.set_full(false);
        script.wait_for_keys();
    });
}

/// Gives the second region a backlog that needs a state delta, and heals the cut once `prepare_heal` has run.
fn heal_after_backlog(script: &mut Script, prepare_heal: impl FnOnce(&mut Script)) {
    write_remote_key(script);
    script.cut(&SURVIVORS, &[3, 4, 5]);
    write_backlog(script, &[3]);
    prepare_heal(script);
    // Otherwise, a fetch of the backlog can overtake the request for the delta.
    let end = script.cluster.get_time() + SECOND;
    for link in list_links(&[3, 4, 5], &SURVIVORS) {
        script.cluster.network.stall_lane(link, Lane::Repair, end);
    }
    script.heal(&SURVIVORS, &[3, 4, 5]);
}

fn count_deltas(script: &Script, node: NodeIndex) -> u64 {
    script.get_status(node).counters.state_deltas
}

#[test]
fn state_delta_survives_a_power_loss_as_soon_as_it_is_installed() {
    run_after_checkpoints(build_delta_settings(), |script| {
        heal_after_backlog(script, |_| {});
        let is_installed = (0..10_000).any(|_| {
            script.run_for(MILLISECOND);
            SURVIVORS.into_iter().any(|node| count_deltas(script, node) > 0)
        });
        assert!(is_installed, "no survivor has installed a state delta within 10 s");
        check_power_loss_with_region_loss(script);
    });
}

#[test]
fn entries_after_a_state_delta_survive_a_power_loss() {
    run_after_checkpoints(build_delta_settings(), |script| {
        heal_after_backlog(script, |_| {});
        script.wait_until(|script| SURVIVORS.into_iter().any(|node| count_deltas(script, node) > 0));
        write_remote_key(script);
        script.wait_for_keys();
        check_power_loss_with_region_loss(script);
    });
}

#[test]
fn region_with_full_disks_installs_no_state_delta_that_it_would_forget() {
    run_after_checkpoints(build_delta_settings(), |script| {
        heal_after_backlog(script, |script| set_disks_full(script, true));
        script.run_for(5 * SECOND);
        check_power_loss_with_region_loss(script);
    });
}

#[test]
fn replicas_with_full_disks_catch_up_from_the_peer_that_has_saved_a_state_delta() {
    run_after_checkpoints(build_delta_settings(), |script| {
        heal_after_backlog(script, |script| {
            [0, 1].into_iter().for_each(|node| script.cluster.get_node(node).disk.set_full(true))
        });
        script.wait_for_keys();
        assert!(count_deltas(script, 2) > 0);
        check_power_loss_with_region_loss(script);
    });
}

#[test]
fn checkpoint_removes_the_file_of_a_state_delta() {
    let count_files = |script: &Script| {
        let names = SURVIVORS.into_iter().flat_map(|node| script.cluster.get_node(node).disk.list_files().unwrap());
        names.filter(|name| name.starts_with("remote-delta-")).count()
    };
    run_scripts(&[3, 3], &Settings { checkpoint_interval_ms: 2_000, ..build_delta_settings() }, |script| {
        heal_after_backlog(script, |_| {});
        script.wait_until(|script| count_files(script) > 0);
        script.wait_for_keys();
        script.wait_until(|script| count_files(script) == 0);
    });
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

/// The second region lacks a backlog of node 6 that no cache has, and the first one lacks the later updates of node 7.
fn check_convergence_without_dark_region(mut settings: Settings, inject_fault: fn(&mut Script)) {
    (settings.replication.cache_bytes_per_region, settings.replication.minority_backlog_bytes) = (50_000, 50_000);
    run_scripts(&[3, 3, 3], &settings, |script| {
        let (second, dark) = ([3, 4, 5], [6, 7, 8]);
        script.cut(&second, &[0, 1, 2, 6, 8]);
        let end = script.cluster.get_time() + 1_000 * SECOND;
        second.into_iter().for_each(|node| script.cluster.network.stall_lane((7, node), Lane::Repair, end));
        // Node 7 would pass the frames of node 6 on.
        script.cut(&[6], &[7]);
        (0..20).for_each(|_| write_scores(script, 6, 500));
        script.heal(&[6], &[7]);
        script.run_for(SECOND);
        script.cut(&SURVIVORS, &dark);
        script.run_for(SECOND);
        (0..20).for_each(|_| write_scores(script, 7, 500));
        script.run_for(SECOND);
        let key_count = script.get_status(3).key_count;
        assert!((1..=10_000).contains(&key_count), "node 3 has {key_count} keys, expected only some of node 7");
        script.cut(&second, &[7]);
        inject_fault(script);
        script.heal(&second, &SURVIVORS);
        let count_keys = |script: &Script| Vec::from_iter((0..6).map(|node| script.get_status(node).key_count));
        script.wait_until(|script| count_keys(script) == [20_000; 6]);
    });
}

#[test]
fn survivors_converge_although_each_lacks_a_different_stream_of_a_dark_region() {
    check_convergence_without_dark_region(Settings::default(), |_| {});
}

#[test]
fn survivors_keep_the_early_batches_of_a_dark_region_across_a_restart() {
    check_convergence_without_dark_region(
        Settings { checkpoint_interval_ms: 1_000, ..Settings::default() },
        |script| {
            script.run_for(3 * SECOND);
            (0..6).for_each(|node| script.restart_node(node));
        },
    );
}

#[test]
fn entries_beyond_the_memory_limit_of_a_replay_are_applied_after_the_start() {
    run_after_checkpoints(Settings::default(), |script| {
        (0..10).for_each(|_| write_scores(script, 3, 5_000));
        script.wait_for_keys();
        script.cluster.settings.memory_limit_bytes = Some(script.get_status(0).memory_bytes / 2);
        check_power_loss_with_region_loss(script);
    });
}

/// Stops both regions once a survivor has installed a state delta whose base is only in its `remote-N` files, and lowers
/// the memory limit below that base. Returns that survivor and its key count.
fn crash_with_delta_beyond_memory_limit(script: &mut Script) -> (NodeIndex, u64) {
    let checkpoint_counts = SURVIVORS.map(|node| script.get_status(node).counters.checkpoints);
    for _ in 0..30 {
        write_scores(script, 3, 500);
        script.run_for(50 * MILLISECOND);
    }
    script.wait_for_keys();
    let memory_limit_bytes = script.get_status(0).memory_bytes / 2;
    heal_after_backlog(script, |_| {});
    script.wait_until(|script| SURVIVORS.into_iter().all(|node| count_deltas(script, node) > 0));
    let has_old_checkpoint =
        |&node: &NodeIndex| script.get_status(node).counters.checkpoints == checkpoint_counts[node];
    let node = SURVIVORS.into_iter().find(has_old_checkpoint).expect("every survivor has a new checkpoint");
    let key_count = script.get_status(node).key_count;
    stop_nodes(script, &[0, 1, 2, 3, 4, 5]);
    script.cluster.settings.memory_limit_bytes = Some(memory_limit_bytes);
    (node, key_count)
}

#[test]
fn start_installs_a_state_delta_whose_base_exceeds_the_memory_limit() {
    run_after_checkpoints(build_delta_settings(), |script| {
        let (node, key_count) = crash_with_delta_beyond_memory_limit(script);
        for _ in 0..2 {
            start_nodes(script, &[node]);
            assert_eq!(script.get_status(node).key_count, key_count);
            stop_nodes(script, &[node]);
        }
    });
}

#[test]
fn start_stays_within_the_memory_limit_after_one_that_has_ended_beyond_it() {
    run_after_checkpoints(build_delta_settings(), |script| {
        let (node, key_count) = crash_with_delta_beyond_memory_limit(script);
        let disk = script.cluster.get_node(node).disk.clone();
        let log_id = disk.open_file("log_id").unwrap().unwrap();
        let mut contents = vec![0; log_id.get_size().unwrap() as usize];
        log_id.read_exact_at(&mut contents, 0).unwrap();
        // Any small file of this replica serves as the marker.
        disk.create_file("replay.marker").unwrap().write_all_at(&contents, 0).unwrap();
        start_nodes(script, &[node]);
        assert!(script.get_status(node).key_count < key_count / 2);
        assert!(disk.open_file("replay.marker").unwrap().is_none());
    });
}

#[test]
fn state_delta_of_a_spanning_peer_survives_a_power_loss_as_soon_as_it_is_installed() {
    for seed in 0..4 {
        let mut members = define_members(&[3, 3, 3]);
        members.extend((0..3).map(|site| define_spanning_member(9 + site, &format!("r{site}"))));
        let mut settings = Settings { checkpoint_interval_ms: 3_600_000, ..build_delta_settings() };
        settings.replication.cache_bytes_per_region = 0;
        let script = &mut Script::new(seed, members, "keyspaces.best.type = 'max'".to_owned(), &settings);
        script.start_processes();
        let (source, receiver) = (9, 10);
        let [victims, survivors] = script.cluster.split_by_site(|site| site == 0);
        script.cut(&victims, &survivors);
        (0..40).for_each(|_| write_scores(script, 0, 500));
        script.run_for(3 * SECOND);
        script.heal(&[source], &[receiver]);
        let is_installed = (0..10_000).any(|_| {
            script.run_for(MILLISECOND);
            count_deltas(script, receiver) > 0
        });
        assert!(is_installed, "n{receiver} has installed no state delta within 10 s");
        assert_eq!(script.get_status(receiver).key_count, 20_000);

        stop_nodes(script, &[receiver]);
        script.cluster.suspend_region_checks(0, true);
        victims.into_iter().for_each(|node| script.destroy_node(node));
        script.run_for(SECOND);
        start_nodes(script, &[receiver]);
        assert_eq!(script.get_status(receiver).key_count, 20_000);
    }
}
