//! Rolling upgrades. The feature `test-wire-versions` lets one executable act as either of two releases.

use std::fs;

use latchdb_cluster::{ClusterOptions, WAIT_TIMEOUT, wait_until};
use latchdb_replica::WireVersions;

use crate::disk::{restore_disk, save_disk, wipe_disk};
use crate::operator::{prepare_addition, run_operator_command};
use crate::run::{BINARY, GLOBAL_PROBES, Run, build_cluster_options, count_state_deltas};

const OLD_VERSION: u16 = WireVersions::SUPPORTED.newest;
const NEW_VERSION: u16 = OLD_VERSION + 1;

/// Takes effect at the next start of the replica `name`.
fn set_newest_version(run: &Run, name: &str, newest: u16) {
    let path = run.cluster.find_replica(name).unwrap().config_file;
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let versions = toml::Table::from_iter(
        [("oldest".into(), OLD_VERSION), ("newest".into(), newest)]
            .map(|(key, version)| (key, i64::from(version).into())),
    );
    config["settings"].as_table_mut().unwrap().insert("wire_versions".into(), versions.into());
    fs::write(path, config.to_string()).unwrap();
}

async fn install_release(run: &Run, names: &[impl AsRef<str>], newest: u16) {
    for name in names {
        run.wait_until_restartable().await;
        set_newest_version(run, name.as_ref(), newest);
        run.record_fault(&format!("restart with wire version {newest}"), &[name]);
        run.cluster.restart_replicas(&[name]).await.unwrap();
        run.get_workload().record_heal();
    }
}

async fn activate_new_version(run: &Run, options: &str) -> Result<String, String> {
    run_operator_command(&run.cluster, "eu-1", &format!("replica activate-version {NEW_VERSION}{options}")).await
}

async fn wait_for_version(run: &Run, expected: u16) {
    for name in &run.names {
        let check_version = async || match run.cluster.get_status(name, false).await {
            Ok(status) if status.wire_version == expected => Ok(()),
            result => Err(format!("{result:?}")),
        };
        wait_until(&format!("{name} sends wire version {expected}"), check_version).await;
    }
}

/// Returns whether the replica had started, and so learned of the activation from its peers.
async fn run_outdated_replica(run: &Run, name: &str) -> bool {
    let config_file = run.cluster.find_replica(name).unwrap().config_file;
    let mut command = tokio::process::Command::new(BINARY);
    let output = command.args(["serve", "--config"]).arg(config_file).kill_on_drop(true).output();
    let output = tokio::time::timeout(WAIT_TIMEOUT, output).await.expect("the replica keeps running").unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(log.contains(&format!("error: the cluster has activated wire version {NEW_VERSION}")), "{log}");
    assert!(output.status.code() == Some(3) && !log.contains("caught up"), "{log}");
    log.contains("replica started")
}

fn delete_log(run: &Run, name: &str) {
    let entries = fs::read_dir(run.cluster.find_replica(name).unwrap().data_directory).unwrap().map(Result::unwrap);
    for segment in entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("log-")) {
        fs::remove_file(segment.path()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn upgrades_downgrades_and_activates_under_load() {
    let mut run = Run::start_in_regions(&["eu", "us"]).await;
    install_release(&run, &["eu-1", "us-1", "eu-2", "us-2"], NEW_VERSION).await;
    run.wait_for_seal("us-3", GLOBAL_PROBES).await;
    run.apply_load(1).await;
    install_release(&run, &["us-1"], OLD_VERSION).await;
    assert!(activate_new_version(&run, "").await.unwrap_err().contains("do not support: eu-3, us-1, us-3\n"));
    install_release(&run, &["eu-3", "us-1", "us-3"], NEW_VERSION).await;
    assert!(activate_new_version(&run, " --dry-run").await.unwrap().contains("every member supports"));
    wait_for_version(&run, OLD_VERSION).await;

    run.wait_until_repaired().await;
    run.kill_replicas(&["us-2"]);
    save_disk(&run, "us-2");
    run.heal_faults().await;
    run.wait_until_restartable().await;
    activate_new_version(&run, "").await.unwrap();
    wait_for_version(&run, NEW_VERSION).await;
    run.apply_load(1).await;
    run.wait_until_repaired().await;

    run.kill_replicas(&["us-2"]);
    set_newest_version(&run, "us-2", OLD_VERSION);
    assert!(!run_outdated_replica(&run, "us-2").await);
    delete_log(&run, "us-2");
    assert!(!run_outdated_replica(&run, "us-2").await);
    for change_disk in [restore_disk, wipe_disk] {
        change_disk(&run, "us-2");
        assert!(run_outdated_replica(&run, "us-2").await);
    }
    set_newest_version(&run, "us-2", NEW_VERSION);
    run.heal_faults().await;
    run.wait_until_restartable().await;

    let command = format!("replica add {}", prepare_addition(&run, "eu", &[("eu-4", "eu-a")]).await);
    run_operator_command(&run.cluster, "eu-1", &command).await.unwrap();
    assert!(!run_outdated_replica(&run, "eu-4").await);
    set_newest_version(&run, "eu-4", NEW_VERSION);
    run.names.push("eu-4".into());
    run.heal_faults().await;
    run.wait_for_seal("us-2", GLOBAL_PROBES).await;

    for name in &run.names {
        let log = fs::read_to_string(run.cluster.get_log_path(name)).unwrap();
        assert!(!log.contains("malformed peer message"), "{name} decoded a message in the wrong version");
    }
    assert!(count_state_deltas(&run.check_history().await) > 0);
}

/// The commands other than `serve` always act as the old release.
#[tokio::test(flavor = "multi_thread")]
async fn old_release_reads_only_backups_from_before_the_activation() {
    let run = Run::start_in_regions(&["eu"]).await;
    install_release(&run, &run.names, NEW_VERSION).await;
    run_operator_command(&run.cluster, "eu-1", "backup before.backup").await.unwrap();
    activate_new_version(&run, "").await.unwrap();
    let error = run_operator_command(&run.cluster, "eu-1", "backup after.backup").await.unwrap_err();
    assert!(error.contains(&format!("has activated wire version {NEW_VERSION}")), "{error}");

    let backup_file = Some(run.cluster.get_directory().join("before.backup"));
    let options = ClusterOptions { backup_file, ..build_cluster_options(&["eu"], 3) };
    let status = run.cluster.start_sibling(BINARY, &options).await.get_status("eu-1", false).await.unwrap();
    assert!(status.wire_version == OLD_VERSION && status.key_count > 0, "{status:?}");
}
