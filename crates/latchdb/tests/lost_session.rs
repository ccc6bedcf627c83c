//! A session whose updates were lost with two destroyed disks, which is outside the fault model.

mod common;

use common::{RespConnection, assert_contains, run_against_cluster, start_cluster};
use latchdb_cluster::wait_until;

#[tokio::test]
async fn session_is_told_that_its_updates_were_lost() {
    let cluster = start_cluster(&["eu"]).await;
    let [survivor, writer] =
        [RespConnection::open(&cluster, "eu-1").await, RespConnection::open(&cluster, "eu-2").await];
    cluster.partition_network(&["eu-1", "eu-2,eu-3"]).await.unwrap();
    for score in 1..=3 {
        writer.retry_update(&format!("MAX best:ada {score}")).await;
    }
    let token: String = writer.run_command("SESSION").await;
    cluster.kill_replicas(&["eu-2", "eu-3"]).unwrap();
    let get_error = async || {
        let error =
            survivor.try_command::<redis::Value>(&format!("ATLEAST best:ada 3 AFTER {token}")).await.unwrap_err();
        assert_eq!(error.code(), Some("LAGGING"));
        error.to_string()
    };
    assert_contains(&get_error().await, "this replica is behind the session token");

    wait_until("the disks are declared destroyed", async || {
        run_against_cluster(&cluster, "replica declare-destroyed --no-cluster-directory eu-2 eu-3 --yes")
    })
    .await;
    wait_until("the error names the loss", async || {
        let error = get_error().await;
        error.contains("covers updates that were lost").then_some(()).ok_or(error)
    })
    .await;
    assert!(!survivor.is_at_least("best:ada", 3).await);
}
