//! A client that sends two different increments under one dot.

mod common;

use common::{BINARY, RespConnection, SCHEMA};
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

#[tokio::test]
async fn raises_an_alarm_and_converges_on_the_larger_amount() {
    let mut options = ClusterOptions::new(&["eu"], SCHEMA);
    options.replicas_per_region = 6;
    let cluster = TestCluster::start(BINARY, &options).await;
    let connections = RespConnection::open_all(&cluster).await;
    let writer_id: String = connections[0].run_command("WRITER").await;

    // Each half has three failure groups, so each accepts the dot.
    cluster.partition_network(&["eu-1,eu-2,eu-3", "eu-4,eu-5,eu-6"]).await.unwrap();
    connections[0].retry_update(&format!("INCRBY shots:ada 5 DOT {writer_id} 1")).await;
    connections[3].retry_update(&format!("INCRBY shots:ada 7 DOT {writer_id} 1")).await;
    cluster.heal_network().await.unwrap();
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();

    for connection in &connections {
        assert!(connection.is_at_least("shots:ada", 7).await, "{} lacks the larger amount", connection.replica_name);
        assert!(!connection.is_at_least("shots:ada", 8).await, "{} added both amounts", connection.replica_name);
    }
    let check_alarms = async || {
        for connection in &connections {
            let status = cluster.get_status(&connection.replica_name, false).await.unwrap();
            if status.counters.digest_mismatches > 0 && !status.alarms.is_empty() {
                return Ok(());
            }
        }
        Err("no replica has an alarm")
    };
    wait_until("a replica reports the digest mismatch", check_alarms).await;
}
