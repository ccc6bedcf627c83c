//! An empty replica copies the checkpoint and the cold files of a peer.

use std::cell::Cell;

use latchdb_command::{Operation, Path, Request, Update, UpdatePacker};
use latchdb_disk::{COLD_FILE_PREFIX, FileSystem, LABEL_BYTES};
use latchdb_replica::Settings;
use xxhash_rust::xxh3::xxh3_64;

use super::repair::{build_delta_settings, write_backlog};
use super::script::{Script, run_scripts};
use super::two_copies::wipe_disk;
use crate::cluster::{NodeIndex, StopKind};
use crate::time::{MILLISECOND, SECOND};

/// The learner of a region of four.
const RECEIVER: NodeIndex = 3;

fn build_settings() -> Settings {
    let mut settings = Settings {
        eviction_threshold_bytes: Some(0),
        file_copy_threshold_bytes: Some(0),
        checkpoint_interval_ms: 500,
        ..build_delta_settings()
    };
    settings.replication.origins_per_failure_group = Some(std::num::NonZeroUsize::MIN);
    settings
}

/// Adds `round_count` rounds of 1,000 incompressible bytes.
fn commit_rounds(script: &mut Script, round_count: usize) {
    let mut packer = UpdatePacker::default();
    for _ in 0..round_count {
        script.key_count += 1;
        let words = (0..125).map(|index: usize| xxh3_64(&(script.key_count * 125 + index).to_le_bytes()));
        let (key, value) = (format!("rounds:{}", script.key_count), Vec::from_iter(words.flat_map(u64::to_le_bytes)));
        let operation = Operation::Fill { index: 0, value: &value };
        packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
    }
    let id = script.cluster.submit_request(0, Request::Updates(packer.finish()));
    script.wait_for_acknowledgement(id);
}

/// Fills three cold files at each replica, and then stops `RECEIVER` and empties its disk.
fn prepare_copy(script: &mut Script, rounds_per_file: usize) {
    for _ in 0..3 {
        commit_rounds(script, rounds_per_file);
        script
            .wait_until(|script| script.list_statuses().all(|status| status.cold_key_count == script.key_count as u64));
    }
    script.run_for(2 * SECOND);
    empty_receiver(script);
}

fn empty_receiver(script: &mut Script) {
    script.cluster.stop_process(RECEIVER, StopKind::Kill).unwrap();
    wipe_disk(script, RECEIVER);
}

fn list_files(script: &Script, node: NodeIndex, prefix: &str) -> Vec<String> {
    let names = script.cluster.get_node(node).disk.list_files().unwrap();
    names.into_iter().filter(|name| name.starts_with(prefix)).collect()
}

fn run_until(script: &mut Script, mut condition: impl FnMut(&Script) -> bool) {
    let deadline = script.cluster.get_time() + 10 * SECOND;
    while !condition(script) {
        assert!(script.cluster.get_time() < deadline, "the condition did not hold within 10 s");
        script.run_for(MILLISECOND / 10);
    }
}

/// Starts `RECEIVER`, and returns its source once it has staged a file.
fn begin_copy(script: &mut Script) -> NodeIndex {
    script.cluster.start_process(RECEIVER, 0).unwrap();
    run_until(script, |script| !list_files(script, RECEIVER, "copy.").is_empty());
    list_files(script, RECEIVER, "copy.")[0].split('.').nth(1).unwrap().parse().unwrap()
}

/// Checks that `RECEIVER` has every key, and has written less than a third of the records itself.
#[track_caller]
fn wait_for_copy(script: &mut Script) {
    script
        .wait_until(|script| script.get_status(RECEIVER).is_ready && list_files(script, RECEIVER, "copy.").is_empty());
    script.wait_for_keys();
    let status = script.get_status(RECEIVER);
    assert!(status.alarms.is_empty(), "{:?}", status.alarms);
    assert!(3 * status.counters.cold_flushed_bytes < status.cold_file_bytes, "{status:?}");
}

#[test]
fn empty_replica_copies_files_while_updates_continue_and_messages_are_lost() {
    run_scripts(&[4], &build_settings(), |script| {
        prepare_copy(script, 700);
        let source = begin_copy(script);
        script.cut(&[source], &[RECEIVER]);
        // The source merges its files and replaces its checkpoint meanwhile.
        for _ in 0..6 {
            commit_rounds(script, 1);
            script.run_for(200 * MILLISECOND);
        }
        let status = script.get_status(RECEIVER);
        assert!(status.is_repairing && !status.is_serving && status.key_count == 0, "{status:?}");
        script.heal(&[source], &[RECEIVER]);
        wait_for_copy(script);
    });
}

#[test]
fn crash_after_any_disk_operation_of_a_copy_loses_nothing() {
    let seed = Cell::new(0);
    run_scripts(&[4], &build_settings(), |script| {
        prepare_copy(script, 30);
        let (mut has_crashed_before_commit, mut has_crashed_after_commit) = (false, false);
        // Each of the four seeds takes a quarter of the counts.
        for operation_count in (seed.replace(seed.get() + 1)..40).step_by(4) {
            begin_copy(script);
            let disk = script.cluster.get_node(RECEIVER).disk.clone();
            disk.crash_after_operations(Some(operation_count));
            let start_count = script.cluster.get_node(RECEIVER).start_count;
            let deadline = script.cluster.get_time() + 500 * MILLISECOND;
            let is_committed =
                |script: &Script| list_files(script, RECEIVER, "copy.").contains(&"copy.committed".to_owned());
            run_until(script, |script| {
                is_committed(script)
                    || script.cluster.get_time() >= deadline
                    || script.cluster.get_node(RECEIVER).start_count > start_count
            });
            has_crashed_before_commit |= script.get_status(RECEIVER).key_count == 0;
            has_crashed_after_commit |= script.get_status(RECEIVER).key_count > 0;
            let kind = [StopKind::Kill, StopKind::PowerLoss][operation_count as usize / 4 % 2];
            script.cluster.stop_process(RECEIVER, kind).unwrap();
            script.cluster.start_process(RECEIVER, 0).unwrap();
            wait_for_copy(script);
            empty_receiver(script);
        }
        assert!(has_crashed_before_commit && has_crashed_after_commit);
    });
}

#[test]
fn copy_continues_from_another_source_after_the_first_is_lost() {
    run_scripts(&[4], &build_settings(), |script| {
        prepare_copy(script, 30);
        let source = begin_copy(script);
        script.cluster.stop_process(source, StopKind::PowerLoss).unwrap();
        script.wait_until(|script| script.get_status(RECEIVER).key_count > 0);
        script.cluster.start_process(source, 0).unwrap();
        wait_for_copy(script);
    });
}

#[test]
fn file_that_is_damaged_on_the_way_is_copied_again() {
    run_scripts(&[4], &build_settings(), |script| {
        prepare_copy(script, 30);
        let source = begin_copy(script);
        // The other files of the source are not read yet, and the next scrub of the source is far away.
        let (disk, names) =
            (script.cluster.get_node(source).disk.clone(), list_files(script, source, COLD_FILE_PREFIX));
        let flip_bits = || assert!(names.iter().all(|name| disk.flip_bit_and_parity(name, LABEL_BYTES + 10_000, 0)));
        flip_bits();
        run_until(script, |script| list_files(script, RECEIVER, "copy.").len() >= names.len());
        flip_bits();
        wait_for_copy(script);
        // The scrub reads one file a second.
        script.run_for(5 * SECOND);
        assert_eq!(script.get_status(RECEIVER).alarms, Vec::<String>::new());
    });
}

#[test]
fn copy_waits_for_disk_space_with_an_alarm() {
    run_scripts(&[4], &build_settings(), |script| {
        prepare_copy(script, 30);
        let disk = script.cluster.get_node(RECEIVER).disk.clone();
        let has_alarm = |script: &mut Script, text| script.get_status(RECEIVER).alarms.concat().contains(text);
        disk.set_available_bytes(50_000);
        script.cluster.start_process(RECEIVER, 0).unwrap();
        script.wait_until(|script| has_alarm(script, "the disk has 0 MiB free, expected at least 1"));
        assert_eq!(list_files(script, RECEIVER, "copy."), Vec::<String>::new());
        disk.set_available_bytes(u64::MAX);
        run_until(script, |script| !list_files(script, RECEIVER, "copy.").is_empty());
        disk.set_full(true);
        script.wait_until(|script| has_alarm(script, "cannot store the files of replica"));
        script.run_for(5 * SECOND);
        assert!(!script.get_status(RECEIVER).is_serving);
        disk.set_full(false);
        script.wait_until(|script| script.get_status(RECEIVER).key_count > 0);
        wait_for_copy(script);
    });
}

/// Its peers may have counted its checkpoint as a copy.
#[test]
fn copied_checkpoint_is_not_behind_that_of_the_receiver() {
    let settings = Settings { checkpoint_interval_ms: 3_600_000, ..build_settings() };
    run_scripts(&[4, 3], &settings, |script| {
        let update = script.submit_scores(0, 1);
        script.wait_for_acknowledgement(update);
        script.restart_node(RECEIVER);
        script.wait_until(|script| script.get_status(RECEIVER).counters.checkpoints > 0);
        script.cluster.stop_process(RECEIVER, StopKind::Kill).unwrap();
        // A flush that is smaller than the memory causes no checkpoint.
        write_backlog(script, &[4]);
        commit_rounds(script, 10);
        script.run_for(3 * SECOND);
        // No member of its region can replay the backlog.
        script.cut(&[RECEIVER], &[4, 5, 6]);
        script.cluster.start_process(RECEIVER, 0).unwrap();
        run_until(script, |script| {
            let status = script.get_status(RECEIVER);
            assert!(status.key_count > 0, "the copy has replaced a later checkpoint");
            status.is_ready
        });
        wait_for_copy(script);
    });
}
