//! Replica directories that are deployed as copies: they start their region once, and never again.

use std::fs;
use std::process::Command;

use latchdb_cluster::{Cluster, LocalReplica, WAIT_TIMEOUT, wait_until};
use latchdb_server::Topology;

use crate::common::{RespConnection, WAIT_MS, assert_contains, run_latchdb};
use crate::security::start_secure_cluster;
use crate::{SCHEMA, start_cluster};

const BOOTSTRAP: &str = "bootstrap --cluster-directory production";

/// Initializes a new cluster in `production`, with the addresses of `cluster`.
fn initialize_production(cluster: &Cluster, flags: &str) {
    let replicas = cluster.load_manifest().unwrap().replicas.iter().map(LocalReplica::to_topology_replica).collect();
    let (directory, topology) = (cluster.get_directory(), Topology { replicas, ..Topology::default() });
    fs::write(directory.join("topology.toml"), toml::to_string(&topology).unwrap()).unwrap();
    fs::write(directory.join("schema.toml"), SCHEMA).unwrap();
    let arguments = format!("init --topology topology.toml --schema schema.toml --output-directory production{flags}");
    assert_contains(&run_latchdb(directory, &arguments).unwrap(), BOOTSTRAP);
}

/// Replaces the files of `cluster` with copies from `production`, and starts the replicas `names`.
async fn deploy_copies(cluster: &Cluster, names: &[&str]) {
    cluster.kill_replicas(&["eu"]).unwrap();
    let script = "rm -r deployment && cp -r production deployment && rm -r deployment/permits";
    assert!(Command::new("sh").args(["-c", script]).current_dir(cluster.get_directory()).status().unwrap().success());
    cluster.spawn_replicas(names).await.unwrap();
    cluster.wait_until_responding(names, WAIT_TIMEOUT).await.unwrap();
}

async fn assert_not_started(cluster: &Cluster) {
    let status = wait_until("eu-1 raises an alarm", async || {
        Some(cluster.get_status("eu-1", false).await.unwrap()).filter(|status| !status.alarms.is_empty()).ok_or("none")
    })
    .await;
    assert!(!status.is_ready);
    assert_contains(&status.alarms.concat(), "run `latchdb bootstrap --cluster-directory");
    let outcome = cluster.connect_pinned_client("eu-1").await.unwrap().raise_max("best:a", 1).await;
    assert_contains(&outcome.into_result().unwrap_err().message, "this region has not started");
}

#[tokio::test]
async fn spare_copies_do_not_start_the_cluster_again() {
    let cluster = start_secure_cluster().await;
    initialize_production(&cluster, "");
    deploy_copies(&cluster, &["eu"]).await;
    assert_not_started(&cluster).await;
    assert_eq!(run_latchdb(cluster.get_directory(), BOOTSTRAP).unwrap(), "Region eu has started.\n");
    cluster.kill_replicas(&["eu"]).unwrap();
    cluster.restart_replicas(&["eu"]).await.unwrap();

    deploy_copies(&cluster, &["eu"]).await;
    assert_contains(&run_latchdb(cluster.get_directory(), BOOTSTRAP).unwrap(), "none starts twice");
    assert_not_started(&cluster).await;
}

#[tokio::test]
async fn copies_of_the_permits_start_no_region_without_bootstrap() {
    let cluster = start_cluster().await;
    initialize_production(&cluster, " --insecure");
    cluster.kill_replicas(&["eu"]).unwrap();
    let script = "rm -r deployment && cp -a production deployment";
    assert!(Command::new("sh").args(["-c", script]).current_dir(cluster.get_directory()).status().unwrap().success());
    cluster.spawn_replicas(&["eu"]).await.unwrap();
    cluster.wait_until_responding(&["eu"], WAIT_TIMEOUT).await.unwrap();
    assert_not_started(&cluster).await;
    run_latchdb(cluster.get_directory(), "bootstrap --cluster-directory deployment").unwrap();
    RespConnection::open(&cluster, "eu-1").await.retry_update("MAX best:a 1").await;
}

#[tokio::test]
async fn failed_bootstrap_keeps_its_permits_and_the_last_voter_needs_none() {
    let cluster = start_cluster().await;
    initialize_production(&cluster, " --insecure");
    let fail_bootstrap =
        || run_latchdb(cluster.get_directory(), &format!("{BOOTSTRAP} --timeout-seconds 1")).unwrap_err();
    assert_contains(&fail_bootstrap(), "eu-1, eu-2, eu-3: resp_address leads to cluster");
    deploy_copies(&cluster, &["eu-2", "eu-3"]).await;
    assert_contains(&fail_bootstrap(), "the region needs the votes of eu-1, eu-2, eu-3");

    cluster.restart_replicas(&["eu-1"]).await.unwrap();
    let connection = RespConnection::open(&cluster, "eu-1").await;
    for update in ["FILL rounds:1 0 ada", "FILL rounds:1 1 bob"] {
        connection.retry_update(update).await;
    }
    assert_eq!(connection.run_command::<Vec<String>>(&format!("FINAL rounds:1 WAIT {WAIT_MS}")).await, ["ada", "bob"]);
    assert_eq!(run_latchdb(cluster.get_directory(), BOOTSTRAP).unwrap(), "Region eu has started.\n");
}
