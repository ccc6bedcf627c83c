//! `latchdb schema apply` returns when every member has the schema, or names those that have not confirmed it.

mod common;

use common::{RespConnection, SCHEMA, run_against_cluster, start_cluster};
use latchdb_cluster::{Cluster, LinkConditions, RegionLink, wait_until};

/// Adds `keyspace`, and returns the names of the replicas that did not confirm it.
async fn add_keyspace(cluster: &Cluster, keyspace: &str) -> Vec<String> {
    let schema = format!("{SCHEMA}\n[keyspaces.{keyspace}]\ntype = 'max'\n");
    std::fs::write(cluster.get_directory().join("added.toml"), schema).unwrap();
    let output =
        wait_until("the schema is final", async || run_against_cluster(cluster, "schema apply added.toml")).await;
    let names = output.trim_end().split_once("not yet confirmed by: ").map(|(_, names)| names.split(", "));
    names.into_iter().flatten().map(str::to_owned).collect()
}

async fn wait_until_unconfirmed_names_equal(cluster: &Cluster, expected_names: &[&str]) {
    let check_names = async || match add_keyspace(cluster, "laps").await {
        names if names == expected_names => Ok(()),
        names => Err(format!("{names:?}")),
    };
    wait_until(&format!("the unconfirmed replicas are {expected_names:?}"), check_names).await;
}

#[tokio::test]
async fn every_confirmed_replica_has_the_keyspace_when_apply_returns() {
    let cluster = start_cluster(&["ap", "eu", "us"]).await;
    // The slow link makes the change final in `eu` before the other two regions.
    let links = vec![RegionLink { regions: ["ap".into(), "us".into()], round_trip_ms: 1_000 }];
    cluster.set_conditions(LinkConditions { round_trip_ms: 20, links, ..LinkConditions::default() }).await.unwrap();
    let connections = RespConnection::open_all(&cluster).await;

    let unconfirmed_names = add_keyspace(&cluster, "laps").await;
    let confirmed = connections.iter().filter(|connection| !unconfirmed_names.contains(&connection.replica_name));
    let check_update = async |connection: &RespConnection| {
        let error_code = connection.get_error_code("MAX laps:ada 1").await;
        assert_ne!(error_code.as_deref(), Some("ERR"), "{} lacks the keyspace", connection.replica_name);
    };
    futures::future::join_all(confirmed.map(check_update)).await;
    wait_until_unconfirmed_names_equal(&cluster, &[]).await;
}

#[tokio::test]
async fn apply_succeeds_and_names_a_stopped_replica() {
    let cluster = start_cluster(&["eu"]).await;
    cluster.stop_replicas(&["eu-3"]).await.unwrap();
    wait_until_unconfirmed_names_equal(&cluster, &["eu-3"]).await;
    cluster.restart_replicas(&["eu-3"]).await.unwrap();
    wait_until_unconfirmed_names_equal(&cluster, &[]).await;
}
