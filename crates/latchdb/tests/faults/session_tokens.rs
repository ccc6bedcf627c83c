//! The size of a session token while origins restart.

use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT};

use crate::common::BINARY;

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes, and runs 60 replicas"]
async fn token_of_a_session_that_only_writes_stays_under_400_bytes_through_100_restarts() {
    let mut options = ClusterOptions::new(&["eu", "us"], "keyspaces.best.type = 'max'");
    options.replicas_per_region = 30;
    let cluster = TestCluster::start(BINARY, &options).await;
    let client = cluster.connect_client(&["eu-28", "eu-29", "eu-30"]).await.unwrap();
    let (mut scores, mut lengths) = (1.., Vec::new());
    for index in 0..100 {
        // The first twelve replicas of a region take turns as its nine origins.
        let names = [format!("{}-{}", ["eu", "us"][index % 2], 1 + index / 2 % 12)];
        cluster.restart_replicas(&names).await.unwrap();
        cluster.wait_until_ready(&names, WAIT_TIMEOUT).await.unwrap();
        for score in scores.by_ref().take(20) {
            assert!(client.raise_max("best:a", score).await.is_acknowledged());
            lengths.push(client.export_session().len());
        }
    }
    lengths.sort_unstable();
    let (median, maximum) = (lengths[lengths.len() / 2], lengths[lengths.len() - 1]);
    println!("the median token has {median} bytes, and the longest {maximum}");
    assert!(maximum < 400);
}
