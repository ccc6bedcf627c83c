//! A second fault strikes as soon as the first is reported as handled, or an update as acknowledged.

use latchdb_cluster::{Cluster, ClusterOptions, TestCluster, wait_until};
use latchdb_command::admin::Status;

use crate::common::{BINARY, RespConnection, SCHEMA, run_latchdb, start_cluster};

const EU_NAMES: [&str; 3] = ["eu-1", "eu-2", "eu-3"];
const WIN_COUNT: u64 = 10;

async fn write_wins(cluster: &Cluster, name: &str, player: &str) {
    let connection = RespConnection::open(cluster, name).await;
    for index in 0..WIN_COUNT {
        connection.retry_update(&format!("TALLY wins:{player} match-{index}")).await;
    }
}

/// Waits until every running replica has all wins of `player`.
async fn wait_for_wins(cluster: &Cluster, player: &str) {
    for name in cluster.list_names().unwrap().iter().filter(|name| cluster.is_running(name)) {
        wait_for_status(cluster, name, "serves", |status| status.is_serving).await;
        let connection = RespConnection::open(cluster, name).await;
        wait_until(&format!("{name} has the wins of {player}"), async || {
            let count: u64 = connection.run_command(&format!("PROGRESS wins:{player}")).await;
            (count == WIN_COUNT).then_some(()).ok_or(count)
        })
        .await;
    }
}

async fn wait_for_status(cluster: &Cluster, name: &str, description: &str, condition: impl Fn(&Status) -> bool) {
    wait_until(&format!("{name} {description}"), async || {
        let status = cluster.get_status(name, false).await.map_err(|error| error.to_string())?;
        condition(&status).then_some(()).ok_or_else(|| format!("{status:?}"))
    })
    .await;
}

async fn wait_for_checkpoint(cluster: &Cluster, name: &str) {
    wait_for_status(cluster, name, "has checkpointed", |status| status.is_serving && status.counters.checkpoints > 0)
        .await;
}

/// Waits until the replica `name` reaches only `expected`.
async fn wait_for_reachable(cluster: &Cluster, name: &str, expected: &[&str]) {
    wait_for_status(cluster, name, "has noticed the fault", |status| {
        let reachable = status.members.iter().filter(|member| member.is_reachable == Some(true));
        reachable.map(|member| &member.name).eq(expected)
    })
    .await;
}

async fn retry_command(cluster: &Cluster, name: &str, arguments: &str) {
    let arguments = format!("{arguments} --address {}", cluster.find_replica(name).unwrap().resp_address);
    wait_until(&arguments, async || run_latchdb(cluster.get_directory(), &arguments)).await;
}

/// Kills `names` together, and deletes the data of `victims`.
fn lose_disks(cluster: &Cluster, names: &[&str], victims: &[&str]) {
    cluster.kill_replicas(names).unwrap();
    victims
        .iter()
        .for_each(|name| std::fs::remove_dir_all(cluster.find_replica(name).unwrap().data_directory).unwrap());
}

#[tokio::test]
async fn removal_leaves_two_copies() {
    let options = ClusterOptions { replicas_per_region: 4, ..ClusterOptions::new(&["eu"], SCHEMA) };
    let (cluster, remaining) = (TestCluster::start(BINARY, &options).await, ["eu-2", "eu-3", "eu-4"]);
    for name in remaining {
        wait_for_checkpoint(&cluster, name).await;
    }
    // Without eu-3, the second copy is certain to be at eu-2.
    cluster.pause_replicas(&["eu-3"]).unwrap();
    wait_for_reachable(&cluster, "eu-1", &["eu-1", "eu-2", "eu-4"]).await;
    write_wins(&cluster, "eu-1", "ada").await;
    cluster.resume_replicas(&["eu-3"]).unwrap();
    wait_for_wins(&cluster, "ada").await;
    cluster.stop_replicas(&["eu-1"]).await.unwrap();
    retry_command(&cluster, "eu-3", "replica remove --no-cluster-directory eu-1").await;

    lose_disks(&cluster, &remaining, &["eu-2"]);
    cluster.spawn_replicas(&remaining).await.unwrap();
    wait_for_wins(&cluster, "ada").await;
    for name in remaining {
        wait_for_status(&cluster, name, "accepts sealable updates", |status| status.is_ready).await;
    }
}

#[tokio::test]
async fn split_region_heals_after_both_disks_of_its_minority_were_replaced_in_turn() {
    let config_overrides =
        vec!["settings.checkpoint_interval_ms = 200".to_owned(), "settings.log_segment_bytes = 1".to_owned()];
    // Region us tells an empty replica that its minority has not been declared destroyed. It is down in the end, so that
    // it supplies no update.
    let options =
        ClusterOptions { replicas_per_region: 6, config_overrides, ..ClusterOptions::new(&["eu", "us"], SCHEMA) };
    let cluster = TestCluster::start(BINARY, &options).await;
    cluster.partition_network(&["eu-1,eu-2,us", "eu-3,eu-4,eu-5,eu-6"]).await.unwrap();
    write_wins(&cluster, "eu-1", "ada").await;
    write_wins(&cluster, "eu-4", "bob").await;
    for name in ["eu-1", "eu-2"] {
        lose_disks(&cluster, &[name], &[name]);
        cluster.spawn_replicas(&[name]).await.unwrap();
        wait_for_checkpoint(&cluster, name).await;
        wait_for_status(&cluster, name, "is repaired", |status| !status.is_repairing).await;
    }
    let names = cluster.list_names().unwrap();
    cluster.kill_replicas(&names).unwrap();
    cluster.heal_network().await.unwrap();
    cluster.spawn_replicas(&["eu"]).await.unwrap();
    wait_for_wins(&cluster, "ada").await;
    wait_for_wins(&cluster, "bob").await;
}

#[tokio::test]
async fn check_restart_waits_for_a_second_copy_of_what_a_late_replica_brings() {
    let cluster = start_cluster(&["eu"]).await;
    cluster.kill_replicas(&["eu-3"]).unwrap();
    write_wins(&cluster, "eu-1", "ada").await;
    lose_disks(&cluster, &["eu-1", "eu-2"], &["eu-1"]);
    cluster.spawn_replicas(&["eu-1", "eu-3"]).await.unwrap();
    wait_for_checkpoint(&cluster, "eu-1").await;
    wait_for_checkpoint(&cluster, "eu-3").await;
    cluster.spawn_replicas(&["eu-2"]).await.unwrap();
    retry_command(&cluster, "eu-1", "replica check-restart").await;

    lose_disks(&cluster, &EU_NAMES, &["eu-2"]);
    cluster.spawn_replicas(&EU_NAMES).await.unwrap();
    wait_for_wins(&cluster, "ada").await;
}

#[tokio::test]
async fn update_that_is_resent_after_the_loss_of_its_region_is_logged() {
    let (cluster, us_names) = (start_cluster(&["eu", "us"]).await, ["us-1", "us-2", "us-3"]);
    for name in EU_NAMES {
        wait_for_checkpoint(&cluster, name).await;
    }
    write_wins(&cluster, "us-1", "ada").await;
    wait_for_wins(&cluster, "ada").await;
    lose_disks(&cluster, &us_names, &us_names);
    wait_for_reachable(&cluster, "eu-1", &EU_NAMES).await;
    write_wins(&cluster, "eu-1", "ada").await;

    cluster.kill_replicas(&EU_NAMES).unwrap();
    cluster.spawn_replicas(&EU_NAMES).await.unwrap();
    wait_for_wins(&cluster, "ada").await;
}
