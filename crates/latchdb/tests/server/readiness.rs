//! `/ready`, `/health` and the metrics of refusals, under faults.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use latchdb_cluster::{Cluster, ClusterOptions, TestCluster, wait_until};

use crate::clients::HttpClient;
use crate::common::{BINARY, RespConnection, assert_contains};
use crate::monitoring::{read_metric, wait_for_metric};
use crate::{SCHEMA, build_options, start_cluster};

const EU_NAMES: [&str; 3] = ["eu-1", "eu-2", "eu-3"];
/// Twice the time for which an impaired replica stays routable.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(4);

async fn wait_for_readiness(cluster: &Cluster, name: &str, expected_code: u16, expected_prefix: &str) {
    let client = HttpClient::new(cluster, name);
    wait_until(&format!("/ready of {name} is {expected_code} {expected_prefix:?}"), async || {
        let (code, text) = client.get_text("/ready");
        (code == expected_code && text.starts_with(expected_prefix)).then_some(()).ok_or(text)
    })
    .await
}

async fn assert_stay_routable(cluster: &Cluster, names: &[impl AsRef<str>], duration: Duration) {
    let clients = Vec::from_iter(names.iter().map(|name| (name.as_ref(), HttpClient::new(cluster, name.as_ref()))));
    let started_at = Instant::now();
    while started_at.elapsed() < duration {
        for (name, client) in &clients {
            let (code, text) = client.get_text("/ready");
            assert_eq!(code, 200, "{name}: {text}");
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn replica_that_is_cut_from_another_region_makes_no_other_one_unready() {
    let options = ClusterOptions { replicas_per_region: 7, ..ClusterOptions::new(&["eu", "us"], SCHEMA) };
    let cluster = TestCluster::start(BINARY, &options).await;
    let healthy_names = cluster.list_names().unwrap().split_off(1);
    for name in &healthy_names {
        wait_for_readiness(&cluster, name, 200, "ready\n").await;
    }
    cluster.partition_network(&["eu-1", "us"]).await.unwrap();
    let connection = RespConnection::open(&cluster, "eu-2").await;
    let send_updates = async {
        for index in 0.. {
            let _ = connection.try_command::<()>(&format!("FILL rounds:{} {} ada", index / 2, index % 2)).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = send_updates => {}
        () = assert_stay_routable(&cluster, &healthy_names, 2 * OBSERVATION_PERIOD) => {}
    }
}

#[tokio::test]
async fn replica_without_a_mirror_leaves_only_while_the_rest_of_its_region_works() {
    let cluster = crate::common::start_cluster(&["eu", "us"]).await;
    cluster.partition_network(&["eu-1", "eu-2,eu-3"]).await.unwrap();
    wait_for_readiness(&cluster, "eu-1", 503, "no_mirror: ").await;
    let connection = RespConnection::open(&cluster, "eu-1").await;
    assert_eq!(connection.get_error_code("MAX best:a 1").await.as_deref(), Some("REFUSED"));
    for (series, expected) in [
        (r#"latchdb_refusals_total{reason="no_mirror"}"#, 1.0),
        (r#"latchdb_refusals_total{reason="log_full"}"#, 0.0),
        (r#"latchdb_impaired{reason="no_mirror"}"#, 1.0),
        ("latchdb_routable", 0.0),
    ] {
        assert_eq!(read_metric(&cluster, "eu-1", series), Some(expected), "{series}");
    }

    cluster.kill_replicas(&["eu-2", "eu-3"]).unwrap();
    wait_for_readiness(&cluster, "eu-1", 200, "ready, despite no_mirror: ").await;
}

/// Restarts the replicas with `injected_faults.c`. They share the fault files in the cluster's directory.
#[cfg(target_os = "linux")]
async fn restart_with_fault_library(cluster: &Cluster, names: &[&str]) -> Vec<tokio::process::Child> {
    use tokio::process::Command;

    let library_path = cluster.get_directory().join("injected_faults.so");
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/server/injected_faults.c");
    let compiler = Command::new("cc").args(["-shared", "-fPIC", source_path, "-o"]).arg(&library_path).status();
    assert!(compiler.await.unwrap().success());
    let mut processes = Vec::new();
    for name in names {
        cluster.kill_replicas(&[name]).unwrap();
        let mut command = Command::new(BINARY);
        command.args(["serve", "--config"]).arg(cluster.find_replica(name).unwrap().config_file);
        command.env("LD_PRELOAD", &library_path).current_dir(cluster.get_directory());
        processes.push(command.stderr(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap());
        wait_until("the replica responds", async || cluster.get_status(name, false).await).await;
        wait_for_readiness(cluster, name, 200, "ready\n").await;
    }
    processes
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn replica_that_trails_its_region_leaves() {
    // Batches reach a mirror, and sometimes another region, on the control lane. `eu-7` is a learner.
    let cluster = TestCluster::start(BINARY, &ClusterOptions { replicas_per_region: 7, ..build_options() }).await;
    let _processes = restart_with_fault_library(&cluster, &["eu-7"]).await;
    std::fs::write(cluster.get_directory().join("blocked_batches"), "").unwrap();
    RespConnection::open(&cluster, "eu-2").await.retry_update("MAX best:a 1").await;
    wait_for_readiness(&cluster, "eu-7", 503, "lagging: ").await;
    let connection = RespConnection::open(&cluster, "eu-7").await;
    wait_until("a query is refused", async || {
        connection.get_error_code("ATLEAST best:a 1").await.ok_or("it is answered")
    })
    .await;
    assert_eq!(read_metric(&cluster, "eu-7", r#"latchdb_refusals_total{reason="lagging"}"#), Some(1.0));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn blocked_syncs_of_a_whole_region_take_no_replica_out() {
    let cluster = start_cluster().await;
    let _processes = restart_with_fault_library(&cluster, &EU_NAMES).await;
    std::fs::write(cluster.get_directory().join("blocked_sync"), "").unwrap();
    assert!(RespConnection::open(&cluster, "eu-1").await.get_error_code("MAX best:a 1").await.is_some());
    for name in EU_NAMES {
        wait_for_readiness(&cluster, name, 200, "ready, despite ").await;
    }
    assert_stay_routable(&cluster, &EU_NAMES, OBSERVATION_PERIOD).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn replica_with_a_blocked_sync_leaves_and_returns_after_a_recovery_period() {
    let cluster = start_cluster().await;
    let _processes = restart_with_fault_library(&cluster, &["eu-1"]).await;
    let blocker_path = cluster.get_directory().join("blocked_sync");
    std::fs::write(&blocker_path, "").unwrap();
    RespConnection::open(&cluster, "eu-2").await.retry_update("MAX best:a 1").await;
    wait_for_readiness(&cluster, "eu-1", 503, "slow_disk: ").await;
    assert_eq!(HttpClient::new(&cluster, "eu-1").get_text("/health").0, 200);
    std::fs::remove_file(&blocker_path).unwrap();
    wait_for_readiness(&cluster, "eu-1", 503, "recovering: ").await;
    wait_for_readiness(&cluster, "eu-1", 200, "ready\n").await;
}

#[tokio::test]
async fn memory_limit_takes_one_replica_out_but_not_a_region() {
    const LIMIT_LINE: &str = "memory_limit_bytes = 1000000";
    let options = ClusterOptions {
        config_overrides: vec![format!("settings.{LIMIT_LINE}")],
        ..ClusterOptions::new(&["eu"], "keyspaces.best.type = 'max'")
    };
    let cluster = TestCluster::start(BINARY, &options).await;
    let (client, mut key_indexes) = (HttpClient::new(&cluster, "eu-1"), 0..);
    wait_until("an update is refused for memory", async || {
        let build_update =
            |index| serde_json::json!({"command": "max", "key": format!("best:{index:0900}"), "value": 1});
        let updates = Vec::from_iter(key_indexes.by_ref().take(500).map(build_update));
        let (code, reply) = client.post_json("/v1/updates", serde_json::json!({ "updates": updates }));
        reply["error"].to_string().contains("memory limit").then_some(()).ok_or(code)
    })
    .await;
    wait_for_metric(&cluster, "eu-1", r#"latchdb_refusals_total{reason="memory_limit"}"#, 1.0..).await;
    for name in EU_NAMES {
        wait_for_readiness(&cluster, name, 200, "ready, despite memory_limit: ").await;
    }
    assert_stay_routable(&cluster, &EU_NAMES, OBSERVATION_PERIOD).await;

    for name in ["eu-2", "eu-3"] {
        let config_file = cluster.find_replica(name).unwrap().config_file;
        let config = std::fs::read_to_string(&config_file).unwrap().replace(LIMIT_LINE, &format!("{LIMIT_LINE}000"));
        std::fs::write(config_file, config).unwrap();
        cluster.restart_replicas(&[name]).await.unwrap();
    }
    wait_for_readiness(&cluster, "eu-1", 503, "memory_limit: ").await;
}

#[tokio::test]
async fn monitoring_answers_at_the_connection_limit() {
    let options =
        ClusterOptions { config_overrides: vec!["limits.max_http_connections = 4".into()], ..build_options() };
    let cluster = TestCluster::start(BINARY, &options).await;
    let address = cluster.find_replica("eu-1").unwrap().http_address;
    // These also exceed the limit on pending rejections.
    let _idle_connections = Vec::from_iter((0..100).map(|_| TcpStream::connect(address).unwrap()));
    let client = HttpClient::new(&cluster, "eu-1");
    assert_eq!(client.get_text("/health"), (200, "ok\n".to_owned()));
    let (code, reply) = client.post_json("/v1/writers", "{}");
    assert_eq!(code, 429);
    assert_contains(&reply["error"].to_string(), "the limit of 4 connections");
    wait_for_readiness(&cluster, "eu-1", 503, "connection_limit: ").await;
    wait_for_metric(&cluster, "eu-1", "latchdb_rejected_client_connections_total", 97.0..).await;
}
