//! Removed replicas that still run, or run again.

use std::fs;
use std::process::Command;
use std::time::Duration;

use latchdb_client::Verdict;
use latchdb_cluster::{Cluster, ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

use crate::operator::run_operator_command;
use crate::run::BINARY;

const SCHEMA: &str = "
keyspaces.scores = { type = 'max' }
keyspaces.best = { type = 'max', sealable = true }
keyspaces.rounds = { type = 'slots(2)' }
";

pub async fn start_idle_cluster(regions: &[&str], replicas_per_region: usize) -> TestCluster {
    TestCluster::start(BINARY, &ClusterOptions { replicas_per_region, ..ClusterOptions::new(regions, SCHEMA) }).await
}

pub fn delete_data(cluster: &Cluster, name: &str) {
    fs::remove_dir_all(cluster.find_replica(name).unwrap().config_file.with_file_name("data")).unwrap();
}

async fn write_score(cluster: &Cluster, name: &str, key: &str, score: i64) {
    let client = cluster.connect_pinned_client(name).await.unwrap();
    wait_until("the score is acknowledged", async || client.raise_max(key, score).await.into_result()).await;
}

async fn check_score(cluster: &Cluster, name: &str, key: &str, score: i64) -> Verdict {
    let client = cluster.connect_pinned_client(name).await.unwrap();
    client.check_at_least(key, score, WAIT_TIMEOUT).await.unwrap()
}

/// Waits until the replica `name` has exited because of its removal, and returns its last message.
async fn wait_for_removal_exit(cluster: &Cluster, name: &str) -> String {
    wait_until("the removed replica exits", async || if cluster.is_running(name) { Err(name) } else { Ok(()) }).await;
    let log = fs::read_to_string(cluster.get_log_path(name)).unwrap();
    // The next process must give the reason again.
    fs::write(cluster.get_log_path(name), "").unwrap();
    let expected = format!("replica {name:?} has been removed from the cluster");
    log.lines().find(|line| line.contains(&expected)).unwrap_or_else(|| panic!("no reason in:\n{log}")).to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_to_remove_a_replica_that_may_still_acknowledge_updates() {
    let cluster = start_idle_cluster(&["eu"], 6).await;
    cluster.partition_network(&["eu-1,eu-5", "eu-2,eu-3,eu-4,eu-6"]).await.unwrap();
    write_score(&cluster, "eu-1", "scores:ada", 100).await;
    for name in ["eu-1", "eu-5"] {
        let command = format!("replica remove --no-cluster-directory {name} --timeout-seconds 5");
        wait_until("the removal fails although the replica seems stopped", async || {
            let refusal = run_operator_command(&cluster, "eu-3", &command).await.unwrap_err();
            (refusal.contains("no answer came from") || refusal.contains("open stream")).then_some(()).ok_or(refusal)
        })
        .await;
    }

    // Alone it can acknowledge nothing, and eu-5 supplies what the two have written.
    cluster.partition_network(&["eu-1", "eu-2,eu-3,eu-4,eu-5,eu-6"]).await.unwrap();
    run_operator_command(&cluster, "eu-3", "replica remove --no-cluster-directory eu-1 --timeout-seconds 60")
        .await
        .unwrap();
    cluster.kill_replicas(&["eu-5"]).unwrap();
    assert_eq!(check_score(&cluster, "eu-3", "scores:ada", 100).await, Verdict::Yes);

    cluster.heal_network().await.unwrap();
    wait_for_removal_exit(&cluster, "eu-1").await;
    cluster.kill_replicas(&["eu"]).unwrap();
    cluster.spawn_replicas(&["eu-1"]).await.unwrap();
    wait_for_removal_exit(&cluster, "eu-1").await;

    let config_file = cluster.find_replica("eu-1").unwrap().config_file;
    let output = Command::new(BINARY).args(["serve", "--config"]).arg(config_file).output().unwrap();
    let setting = format!("\nRestartPreventExitStatus={}\n", output.status.code().unwrap());
    assert!(include_str!("../../../../deploy/latchdb.service").contains(&setting), "the unit lacks {setting}");
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_replica_copies_nothing_from_a_destroyed_region() {
    let cluster = start_idle_cluster(&["eu", "us"], 3).await;
    write_score(&cluster, "eu-1", "best:ada", 10).await;
    cluster.partition_network(&["eu", "us"]).await.unwrap();
    write_score(&cluster, "us-1", "best:ada", 99).await;
    let join_catalog_path = cluster.find_replica("eu-1").unwrap().config_file.with_file_name("join-catalog.bin");
    let outdated_join_catalog = fs::read(&join_catalog_path).unwrap();
    let command = "replica declare-destroyed --no-cluster-directory us-1 us-2 us-3 --yes --timeout-seconds 60";
    run_operator_command(&cluster, "eu-1", command).await.unwrap();
    let client = cluster.connect_client(&["eu"]).await.unwrap();
    run_operator_command(&cluster, "eu-1", "replica accept-loss --yes").await.unwrap();
    wait_until("the key is sealed", async || client.seal_key("best:ada").await.into_result()).await;
    assert_eq!(check_score(&cluster, "eu-1", "best:ada", 99).await, Verdict::Never);

    cluster.kill_replicas(&["eu-1"]).unwrap();
    delete_data(&cluster, "eu-1");
    // The replica has recorded the removal in that file, and would reject the destroyed region at once.
    fs::write(join_catalog_path, outdated_join_catalog).unwrap();
    cluster.partition_network(&["eu-1,us", "eu-2,eu-3"]).await.unwrap();
    cluster.spawn_replicas(&["eu-1"]).await.unwrap();
    wait_until("eu-1 hears from the destroyed region", async || match cluster.get_status("eu-1", false).await {
        Ok(status) if status.counters.cross_region_bytes_received > 0 => Ok(()),
        result => Err(format!("{result:?}")),
    })
    .await;
    // The duration of the fault. No result depends on its length.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.heal_network().await.unwrap();
    for name in ["us-1", "us-2", "us-3"] {
        wait_for_removal_exit(&cluster, name).await;
    }
    cluster.wait_until_ready(&["eu"], WAIT_TIMEOUT).await.unwrap();
    for name in ["eu-1", "eu-2", "eu-3"] {
        assert_eq!(check_score(&cluster, name, "best:ada", 99).await, Verdict::Never, "at {name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_outlasts_every_data_directory_in_the_join_catalog() {
    let cluster = start_idle_cluster(&["eu"], 4).await;
    cluster.stop_replicas(&["eu-1"]).await.unwrap();
    let command = "replica remove eu-1 --cluster-directory deployment --timeout-seconds 60";
    run_operator_command(&cluster, "eu-2", command).await.unwrap();
    cluster.kill_replicas(&["eu"]).unwrap();
    ["eu-1", "eu-2"].into_iter().for_each(|name| delete_data(&cluster, name));

    cluster.spawn_replicas(&["eu-1", "eu-2"]).await.unwrap();
    assert!(wait_for_removal_exit(&cluster, "eu-1").await.contains("according to join_catalog_file"));
    let status = wait_until("eu-2 responds", async || cluster.get_status("eu-2", false).await).await;
    assert_eq!(Vec::from_iter(status.members.into_iter().map(|member| member.name)), ["eu-2", "eu-3", "eu-4"]);
}
