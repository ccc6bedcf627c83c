//! Counter increments from stock clients, also from those that misuse dots.

use std::ops::RangeInclusive;

use futures::future::join_all;
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

use crate::common::{BINARY, RespConnection, WAIT_MS, run_against_cluster};

const SCHEMA: &str = r#"
[keyspaces]
shots = { type = "counter" }
spend = { type = "counter", sealable = true }
spend_eu = { type = "counter", sealable = true, home_region = "eu" }
"#;

async fn create_writer(connection: &RespConnection) -> u64 {
    wait_until("a writer is issued", async || connection.try_command("WRITER").await).await
}

/// Repeats `command` while its error is transient. Returns the code of the last reply, or `OK`.
async fn settle_update(connection: &RespConnection, command: &str) -> String {
    let send_update = async || match connection.get_error_code(command).await {
        Some(code) if ["REFUSED", "UNKNOWN", "OVERLOADED"].contains(&code.as_str()) => Err(code),
        code => Ok(code.unwrap_or("OK".to_owned())),
    };
    wait_until(&format!("{command:?} is settled"), send_update).await
}

async fn assert_total(cluster: &TestCluster, key: &str, total: u64) {
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    for connection in RespConnection::open_all(cluster).await {
        let answers = (connection.is_at_least(key, total).await, connection.is_at_least(key, total + 1).await);
        assert_eq!(answers, (true, false), "{key} is not {total} at {}", connection.replica_name);
    }
}

#[tokio::test]
async fn acknowledges_one_of_the_increments_that_share_a_dot_and_seals_it_everywhere() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], SCHEMA)).await;
    let connections = RespConnection::open_all(&cluster).await;
    let (writer_id, mut totals) = (create_writer(&connections[0]).await, [0, 0]);
    let increments = [(0, 1), (1, 5), (0, 100)];
    for sequence in 1..=30 {
        let send_increment = async |(connection, (key_index, amount))| {
            settle_update(connection, &format!("INCRBY spend:{key_index} {amount} DOT {writer_id} {sequence}")).await
        };
        let replies = join_all(connections.iter().cycle().skip(sequence).zip(increments).map(send_increment)).await;
        assert_eq!(replies.iter().filter(|reply| *reply == "ERR").count(), 2, "{replies:?}");
        let (key_index, amount) = increments[replies.iter().position(|reply| reply == "OK").unwrap()];
        totals[key_index] += amount;
    }
    for (key_index, total) in totals.into_iter().enumerate() {
        connections[0].retry_update(&format!("SEAL spend:{key_index}")).await;
        for connection in &connections {
            assert_eq!(connection.run_command::<u64>(&format!("FINAL spend:{key_index} WAIT {WAIT_MS}")).await, total);
        }
    }
}

#[tokio::test]
async fn refuses_an_invented_writer() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], SCHEMA)).await;
    for connection in RespConnection::open_all(&cluster).await {
        for writer_id in [7, create_writer(&connection).await + 1, i64::MAX as u64] {
            assert_eq!(settle_update(&connection, &format!("INCRBY shots:a 1 DOT {writer_id} 1")).await, "EXPIRED");
        }
    }
    assert_total(&cluster, "shots:a", 0).await;
}

#[tokio::test]
async fn isolated_pair_accepts_only_its_own_writers() {
    let options = ClusterOptions { replicas_per_region: 6, ..ClusterOptions::new(&["eu"], SCHEMA) };
    let cluster = TestCluster::start(BINARY, &options).await;
    let connections = RespConnection::open_all(&cluster).await;
    let (isolated, majority) = (&connections[0], &connections[5]);
    cluster.partition_network(&["eu-1,eu-2", "eu-3,eu-4,eu-5,eu-6"]).await.unwrap();
    let isolated_increment = format!("INCRBY shots:a 5 DOT {} 1", create_writer(isolated).await);
    let majority_writer_id = create_writer(majority).await;
    let [majority_increment, reused_dot] =
        [7, 100].map(|amount| format!("INCRBY shots:a {amount} DOT {majority_writer_id} 1"));
    isolated.retry_update(&isolated_increment).await;
    majority.retry_update(&majority_increment).await;
    assert!(isolated.get_error_code(&reused_dot).await.is_some());

    cluster.heal_network().await.unwrap();
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    assert_eq!(settle_update(majority, &isolated_increment).await, "OK");
    assert_eq!(settle_update(isolated, &majority_increment).await, "OK");
    assert_eq!(settle_update(isolated, &reused_dot).await, "ERR");
    assert_total(&cluster, "shots:a", 12).await;
}

#[tokio::test]
async fn writer_outlives_the_replica_that_issued_it() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], SCHEMA)).await;
    let connections = RespConnection::open_all(&cluster).await;
    let writer_id = create_writer(&connections[0]).await;
    let send_increments = async |connection: &RespConnection, sequences: RangeInclusive<u64>| {
        for sequence in sequences {
            assert_eq!(settle_update(connection, &format!("INCRBY shots:a 1 DOT {writer_id} {sequence}")).await, "OK");
        }
    };
    send_increments(&connections[0], 1..=5).await;
    cluster.kill_replicas(&["eu-1"]).unwrap();
    send_increments(&connections[1], 1..=10).await;
    send_increments(&connections[2], 1..=15).await;
    cluster.restart_replicas(&["eu-1"]).await.unwrap();
    send_increments(&RespConnection::open(&cluster, "eu-1").await, 1..=20).await;
    assert_total(&cluster, "shots:a", 20).await;
}

#[tokio::test]
async fn forgets_old_writers_and_refuses_their_retries() {
    let config_overrides = vec!["settings.memory_limit_bytes = 4000000".into()];
    let options = ClusterOptions { config_overrides, ..ClusterOptions::new(&["eu"], SCHEMA) };
    let cluster = TestCluster::start(BINARY, &options).await;
    let use_new_writer = async |connection: &RespConnection| {
        let increment = format!("INCRBY shots:a 1 DOT {} 1", create_writer(connection).await);
        connection.retry_update(&increment).await;
        increment
    };
    let connections = join_all((0..50).map(|_| RespConnection::open(&cluster, "eu-1"))).await;
    let oldest_increment = use_new_writer(&connections[0]).await;
    for _ in 0..100 {
        join_all(connections.iter().map(&use_new_writer)).await;
    }
    cluster.restart_replicas(&["eu"]).await.unwrap();
    for connection in RespConnection::open_all(&cluster).await {
        assert_eq!(settle_update(&connection, &oldest_increment).await, "EXPIRED");
        assert!(cluster.get_status(&connection.replica_name, false).await.unwrap().writer_count < 2000);
    }
    assert_total(&cluster, "shots:a", 5001).await;
}

#[tokio::test]
async fn replay_after_a_restore_to_other_regions_counts_once() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu", "us"], SCHEMA)).await;
    let connection = RespConnection::open(&cluster, "us-1").await;
    let writer_id = create_writer(&connection).await;
    let keys = ["shots:a", "spend_eu:a", "shots:a"];
    let increments =
        Vec::from_iter((1..).zip(keys).map(|(sequence, key)| format!("INCRBY {key} 50 DOT {writer_id} {sequence}")));
    join_all(increments[..2].iter().map(|increment| connection.retry_update(increment))).await;
    run_against_cluster(&cluster, "backup cluster.backup").unwrap();

    let backup_file = Some(cluster.get_directory().join("cluster.backup"));
    let restored =
        TestCluster::start(BINARY, &ClusterOptions { backup_file, ..ClusterOptions::new(&["ap", "eu"], "") }).await;
    for connection in RespConnection::open_all(&restored).await.iter().rev() {
        let replies = join_all(increments.iter().map(|increment| settle_update(connection, increment))).await;
        assert_eq!(replies, ["DUPLICATE", "DUPLICATE", "OK"]);
    }
    assert_total(&restored, "shots:a", 100).await;
    assert_total(&restored, "spend_eu:a", 50).await;
}
