//! Disks that are wiped, rolled back or corrupted. Each fault affects one disk of a region, which G1 survives.
//!
//! A replica must be killed or paused while a function here changes or copies its disk.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use latchdb_checker::Check;
use latchdb_cluster::wait_until;
use latchdb_disk::LABEL_BYTES;

use crate::run::{Run, count_state_deltas};

/// The distance between two corrupted bytes.
const CORRUPTION_STRIDE_BYTES: usize = 3_001;

fn get_data_directory(run: &Run, name: &str) -> PathBuf {
    run.cluster.find_replica(name).unwrap().data_directory
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn replace_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        fs::remove_dir_all(destination).unwrap();
    }
    fs::create_dir(destination).unwrap();
    for path in list_files(source) {
        // A replica that is being paused can still finish a rename.
        if let Err(error) = fs::copy(&path, destination.join(path.file_name().unwrap())) {
            assert_eq!(error.kind(), ErrorKind::NotFound);
        }
    }
}

pub fn wipe_disk(run: &Run, name: &str) {
    fs::remove_dir_all(get_data_directory(run, name)).unwrap();
}

pub fn save_disk(run: &Run, name: &str) {
    replace_directory(&get_data_directory(run, name), &run.output_directory.join(name));
}

pub fn restore_disk(run: &Run, name: &str) {
    replace_directory(&run.output_directory.join(name), &get_data_directory(run, name));
}

/// Flips bits throughout the files whose names start with `prefix`, and returns the number of those files.
pub fn corrupt_files(run: &Run, name: &str, prefix: &str) -> usize {
    let mut paths = list_files(&get_data_directory(run, name));
    paths.retain(|path| path.file_name().unwrap().to_string_lossy().starts_with(prefix));
    for path in &paths {
        let mut bytes = fs::read(path).unwrap();
        bytes.iter_mut().skip(LABEL_BYTES + 100).step_by(CORRUPTION_STRIDE_BYTES).for_each(|byte| *byte ^= 0x10);
        fs::write(path, bytes).unwrap();
    }
    paths.len()
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_wipe_of_every_disk_in_turn() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    for name in ["eu-1", "eu-2", "eu-3"] {
        run.wait_until_repaired().await;
        run.kill_replicas(&[name]);
        wipe_disk(&run, name);
        run.heal_faults().await;
        run.apply_load(2).await;
    }
    assert!(count_state_deltas(&run.check_history().await) > 0);
}

/// The other region has not received the updates, so the two remaining disks hold their only copies.
#[tokio::test(flavor = "multi_thread")]
async fn survives_wipe_during_crash_of_partitioned_region() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    run.partition_network(&["eu", "us"]).await;
    run.apply_load(3).await;
    run.kill_replicas(&["eu"]);
    wipe_disk(&run, "eu-2");
    run.heal_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_disk_rollback() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    run.pause_replicas(&["eu-1"]);
    save_disk(&run, "eu-1");
    run.heal_faults().await;
    run.apply_load(3).await;
    run.kill_replicas(&["eu-1"]);
    restore_disk(&run, "eu-1");
    run.heal_faults().await;
    run.apply_load(2).await;
    run.wait_until_repaired().await;
    run.kill_replicas(&run.names);
    restore_disk(&run, "eu-1");
    run.heal_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_corrupted_log_and_checkpoint() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    for (killed_name, name, prefix) in
        [("eu-1", "eu-1", "log-"), ("us-2", "us-2", "checkpoint"), ("eu", "eu-3", "log-"), ("us", "us-1", "checkpoint")]
    {
        run.wait_until_repaired().await;
        run.kill_replicas(&[killed_name]);
        assert!(corrupt_files(&run, name, prefix) > 0);
        run.heal_faults().await;
        run.apply_load(2).await;
    }
    run.check_history().await;
}

/// No system survives this fault, so the test shows that the others can fail.
#[tokio::test(flavor = "multi_thread")]
async fn detects_loss_after_rollback_of_every_disk() {
    let mut run = Run::start_in_regions(&["eu"]).await;
    let restart_with_disks = async |change_disk: fn(&Run, &str)| {
        run.kill_replicas(&run.names);
        run.names.iter().for_each(|name| change_disk(&run, name));
        run.heal_faults().await;
        run.apply_load(2).await;
    };
    restart_with_disks(save_disk).await;
    // The sessions seal keys at random, and may seal every lost one again after the rollback.
    wait_until("a key is sealed", async || run.get_workload().seal_unused_key().await.then_some(()).ok_or("no")).await;
    restart_with_disks(restore_disk).await;
    let (report, _) = run.finish_recording().await;
    for check in [Check::AcknowledgedUpdatesPersist, Check::AnswersPersist, Check::ClosedKeysBecomeFinal] {
        assert!(report.violations.iter().any(|violation| violation.check == check), "{check:?} passed");
    }
}
