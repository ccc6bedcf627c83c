//! The Rust library and the command line in a cluster with spanning members.

use latchdb_client::Progress;
use latchdb_cluster::{Cluster, ClusterOptions, TestCluster};

use crate::run::BINARY;

const SCHEMA: &str = r#"
    keyspaces.points = { type = "counter", progress_cap = 100, survives = "region" }
    keyspaces.shots = { type = "counter" }
"#;

fn build_options(regions: &[&str]) -> ClusterOptions {
    ClusterOptions { has_spanning_members: true, ..ClusterOptions::new(regions, SCHEMA) }
}

#[tokio::test(flavor = "multi_thread")]
async fn client_settles_an_increment_and_reads_its_session_in_another_region() {
    let cluster = TestCluster::start(BINARY, &build_options(&["eu", "us", "ap"])).await;
    let client = cluster.connect_client(&["eu-1", "us-1"]).await.unwrap();
    client.increment_counter("points:ada", 1).await.into_result().unwrap();
    cluster.partition_network(&["eu", "us,ap"]).await.unwrap();
    client.increment_counter("shots:ada", 1).await.into_result().unwrap();
    client.increment_counter("points:ada", 1).await.into_result().unwrap();
    cluster.kill_replicas(&["eu"]).unwrap();
    assert_eq!(client.get_progress("points:ada").await.unwrap(), Progress::AtLeast(2));
}

#[tokio::test]
async fn rejects_spanning_members_in_two_regions() {
    let error = Cluster::start_temporary(BINARY.as_ref(), &build_options(&["eu", "us"])).await.err().unwrap();
    assert!(error.to_string().contains("has spanning = true, but only the regions"), "{error}");
}
