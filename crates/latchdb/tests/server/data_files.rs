//! Files of another owner at start-up, and files that disappear under a running replica.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use latchdb_cluster::wait_until;

use crate::common::{BINARY, RespConnection, assert_contains, assert_start_fails, wait_for_exit};
use crate::{build_options, start_cluster};

const FIRST_SEGMENT: &str = "log-000000000001";

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[tokio::test]
async fn refuses_foreign_file_or_edited_genesis_and_changes_nothing() {
    let cluster = start_cluster().await;
    let other_cluster = cluster.start_sibling(BINARY, &build_options()).await;
    RespConnection::open(&cluster, "eu-1").await.retry_update("MAX best:a 1").await;
    cluster.kill_replicas(&["eu"]).unwrap();
    let directory = cluster.open_deployment().unwrap().get_replica_directory("eu-1");
    let [other_cluster_segment, other_replica_segment] =
        [(&other_cluster, "eu-1"), (&cluster, "eu-2")].map(|(cluster, name)| {
            fs::read(cluster.find_replica(name).unwrap().data_directory.join(FIRST_SEGMENT)).unwrap()
        });
    let version_1_segment = include_bytes!("../fixtures/version-1/eu-1/log-000000000001").to_vec();
    let edited_genesis = fs::read_to_string(directory.join("genesis.json")).unwrap().replace("eu-c", "eu-d");
    for (name, contents, expected) in [
        ("data/log-000000000099", other_cluster_segment, "belongs to cluster"),
        ("data/log-000000000099", other_replica_segment, "belongs to replica \"eu-2\""),
        ("data/log-000000000099", version_1_segment, "has storage version 1"),
        ("join-catalog.bin", vec![0], "belongs to an older cluster"),
        ("genesis.json", edited_genesis.into_bytes(), "put back the unedited genesis_file"),
    ] {
        let path = directory.join(name);
        let original = fs::read(&path);
        fs::write(&path, contents).unwrap();
        let files = read_files(&directory.join("data"));
        assert_start_fails(&cluster, "eu-1", expected).await;
        assert!(read_files(&directory.join("data")) == files, "{expected}");
        original.map_or_else(|_| fs::remove_file(&path), |original| fs::write(&path, original)).unwrap();
    }
    cluster.restart_replicas(&["eu"]).await.unwrap();
    assert!(RespConnection::open(&cluster, "eu-1").await.is_at_least("best:a", 1).await);
}

#[tokio::test]
async fn acknowledges_nothing_once_origin_or_mirror_has_lost_its_directory() {
    for name in ["eu-1", "eu-2"] {
        let cluster = start_cluster().await;
        cluster.stop_replicas(&["eu-3"]).await.unwrap();
        let connection = RespConnection::open(&cluster, "eu-1").await;
        connection.retry_update("MAX best:a 1").await;
        let directory = cluster.find_replica(name).unwrap().data_directory;
        fs::rename(&directory, directory.with_extension("old")).unwrap();
        connection.try_command::<()>("MAX best:a 2").await.unwrap_err();
        wait_for_exit(&cluster, name, "was deleted, renamed or replaced while the replica was running").await;
    }
}

#[tokio::test]
async fn idle_replica_stops_without_its_checkpoint_and_restarts_with_an_alarm() {
    let cluster = start_cluster().await;
    RespConnection::open(&cluster, "eu-1").await.retry_update("MAX best:a 1").await;
    cluster.restart_replicas(&["eu-1"]).await.unwrap();
    let get_status = async || cluster.get_status("eu-1", false).await.unwrap();
    wait_until("a checkpoint is written", async || get_status().await.counters.checkpoints.checked_sub(1).ok_or(0))
        .await;
    fs::remove_file(cluster.find_replica("eu-1").unwrap().data_directory.join("checkpoint")).unwrap();
    wait_for_exit(&cluster, "eu-1", "file \"checkpoint\" was deleted").await;
    cluster.restart_replicas(&["eu-1"]).await.unwrap();
    assert_contains(&get_status().await.alarms.concat(), "checkpoint is missing");
    assert!(RespConnection::open(&cluster, "eu-1").await.is_at_least("best:a", 1).await);
}
