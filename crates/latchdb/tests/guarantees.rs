//! The main guarantees, on real processes, through plain RESP.

mod common;

use std::sync::atomic::{AtomicU64, Ordering};

use common::{RespConnection, WAIT_MS, start_cluster};
use futures::future::join_all;
use latchdb_cluster::{WAIT_TIMEOUT, wait_until};

#[tokio::test]
async fn fires_the_prize_at_the_hundredth_distinct_win_and_not_on_redeliveries() {
    let cluster = start_cluster(&["eu", "us"]).await;
    let connections = RespConnection::open_all(&cluster).await;
    let (eu, us) = connections.split_at(3);
    for match_index in 0..99 {
        let command = format!("TALLY wins:ada match-{match_index}");
        tokio::join!(eu[match_index % 3].retry_update(&command), us[match_index % 3].retry_update(&command));
    }
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    for connection in &connections {
        assert_eq!(connection.run_command::<u64>("PROGRESS wins:ada").await, 99);
        assert!(!connection.is_at_least("wins:ada", 100).await);
        assert_eq!(connection.read_feed("prize", "payer", 100).await, []);
    }

    us[0].retry_update("TALLY wins:ada match-99").await;
    let expected_events = us[0].read_feed("prize", "payer", WAIT_MS).await;
    assert!(matches!(&expected_events[..], [(key, _)] if key == "wins:ada"), "{expected_events:?}");
    for connection in &connections {
        assert_eq!(connection.read_feed("prize", "payer", WAIT_MS).await, expected_events);
        assert!(connection.is_at_least("wins:ada", 100).await);
    }

    eu[0].retry_update("FEEDACK prize payer wins:ada").await;
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    assert_eq!(us[2].read_feed("prize", "payer", 0).await, []);
}

/// Every replica waits `wait_ms` for an outcome, so that even a momentary one would be returned.
async fn assert_pending(connections: &[RespConnection], key: &str, wait_ms: u64) {
    join_all(connections.iter().map(async |connection| {
        let outcome: Option<Vec<String>> = connection.run_command(&format!("FINAL {key} WAIT {wait_ms}")).await;
        assert_eq!(outcome, None, "at {}", connection.replica_name);
    }))
    .await;
}

#[tokio::test]
async fn ends_a_round_disputed_across_a_partition_as_the_same_conflict_everywhere() {
    let cluster = start_cluster(&["eu", "us"]).await;
    let connections = RespConnection::open_all(&cluster).await;
    for slot_index in 0..63 {
        connections[slot_index % 6].retry_update(&format!("FILL rounds:1 {slot_index} result-{slot_index}")).await;
    }
    connections[5].retry_update("FILL rounds:1 0 result-0").await;
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    assert_pending(&connections, "rounds:1", 500).await;

    // These queries span the partition and the heal, and return the first outcome that each replica reaches.
    let observers = RespConnection::open_all(&cluster).await;
    let command = format!("FINAL rounds:1 WAIT {WAIT_MS}");
    let first_outcomes = join_all(observers.iter().map(|observer| observer.get_error_code(&command)));
    let dispute_last_slot = async {
        cluster.partition_network(&["eu", "us"]).await.unwrap();
        connections[0].retry_update("FILL rounds:1 63 ada").await;
        connections[3].retry_update("FILL rounds:1 63 bob").await;
        // This is longer than it takes to close the stream of a failed replica.
        assert_pending(&connections, "rounds:1", 5000).await;
        cluster.heal_network().await.unwrap();
    };
    let (first_outcomes, ()) = tokio::join!(first_outcomes, dispute_last_slot);

    assert_eq!(first_outcomes, vec![Some("CONFLICT".to_owned()); 6]);
    for connection in &connections {
        let conflicts: Vec<(u32, Vec<String>)> = connection.run_command("CONFLICTS rounds:1").await;
        assert_eq!(conflicts, [(63, vec!["ada".to_owned(), "bob".to_owned()])]);
        assert_eq!(connection.read_feed("round_disputed", "referee", WAIT_MS).await.len(), 1);
        assert_eq!(connection.read_feed("round_sealed", "brackets", 0).await, []);
    }
}

#[tokio::test]
async fn seals_a_round_while_a_replica_is_dead() {
    let cluster = start_cluster(&["eu", "us"]).await;
    cluster.kill_replicas(&["us-2"]).unwrap();
    let connections = RespConnection::open_all(&cluster).await;
    let expected: Vec<_> = (0..64).map(|slot_index| format!("result-{slot_index}")).collect();
    for (slot_index, value) in expected.iter().enumerate() {
        connections[slot_index % 5].retry_update(&format!("FILL rounds:1 {slot_index} {value}")).await;
    }
    let command = format!("FINAL rounds:1 WAIT {WAIT_MS}");
    for connection in &connections {
        assert_eq!(connection.run_command::<Vec<String>>(&command).await, expected);
    }
    assert_eq!(connections[0].get_error_code("FILL rounds:1 7 late").await.as_deref(), Some("SEALED"));

    cluster.restart_replicas(&["us-2"]).await.unwrap();
    assert_eq!(RespConnection::open(&cluster, "us-2").await.run_command::<Vec<String>>(&command).await, expected);
}

#[tokio::test]
async fn refuses_writes_and_stale_reads_at_an_isolated_replica() {
    let cluster = start_cluster(&["eu"]).await;
    let connections = RespConnection::open_all(&cluster).await;
    let (isolated, connected) = (&connections[0], &connections[1]);
    connected.retry_update("TALLY wins:ada match-1").await;
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    cluster.partition_network(&["eu-1", "eu-2,eu-3"]).await.unwrap();

    // Until the replica detects its isolation, the outcome is unknown. It is never acknowledged.
    let mut attempt_count = 0;
    let refused_key = wait_until("the isolated replica refuses writes", async || {
        attempt_count += 1;
        let key = format!("best:attempt-{attempt_count}");
        match isolated.get_error_code(&format!("MAX {key} 1")).await.as_deref() {
            Some("REFUSED") => Ok(key),
            Some("UNKNOWN") => Err("UNKNOWN"),
            code => panic!("expected REFUSED or UNKNOWN, got {code:?}"),
        }
    })
    .await;

    connected.retry_update("TALLY wins:ada match-2").await;
    let token: String = connected.run_command("SESSION").await;
    let moved = RespConnection::open(&cluster, "eu-1").await;
    moved.run_command::<()>(&format!("SESSION {token}")).await;
    let query_with_token = format!("PROGRESS wins:ada AFTER {token}");
    let error_codes =
        tokio::join!(moved.get_error_code("PROGRESS wins:ada"), isolated.get_error_code(&query_with_token));
    assert_eq!(error_codes, (Some("LAGGING".to_owned()), Some("LAGGING".to_owned())));

    cluster.heal_network().await.unwrap();
    let progress: u64 = wait_until("eu-1 catches up", async || moved.try_command("PROGRESS wins:ada").await).await;
    assert_eq!(progress, 2);
    isolated.retry_update("MAX best:healed 1").await;
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    for connection in &connections {
        assert!(connection.is_at_least("best:healed", 1).await);
        assert!(!connection.is_at_least(&refused_key, 1).await, "a refused update took effect");
    }
}

/// The increments of one writer. All were acknowledged, except the last, whose outcome is unknown.
struct WriterHistory {
    connection_index: usize,
    writer_id: u64,
    sent_count: u64,
}

/// Odd sequences add to one hot key. Even ones have a key each, which shows the fate of that one update.
fn format_key(writer_id: u64, sequence: u64) -> String {
    if sequence % 2 == 1 { "shots:hot".to_owned() } else { format!("shots:{writer_id}-{sequence}") }
}

fn format_increment(writer_id: u64, sequence: u64) -> String {
    format!("INCRBY {} 1 DOT {writer_id} {sequence}", format_key(writer_id, sequence))
}

async fn increment_until_disconnected(
    connections: &[RespConnection],
    connection_index: usize,
    acknowledged_count: &AtomicU64,
) -> WriterHistory {
    let connection = &connections[connection_index];
    let writer_id = connection.run_command("WRITER").await;
    let mut sequence = 1;
    loop {
        match connection.try_command::<()>(&format_increment(writer_id, sequence)).await {
            Ok(()) => {
                acknowledged_count.fetch_add(1, Ordering::Relaxed);
                sequence += 1;
            }
            Err(error) if error.code().is_some() => {}
            Err(_) => return WriterHistory { connection_index, writer_id, sent_count: sequence },
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_each_acknowledged_update_exactly_once_after_every_replica_is_killed() {
    let cluster = start_cluster(&["eu", "us"]).await;
    let connections = RespConnection::open_all(&cluster).await;
    let acknowledged_count = AtomicU64::new(0);
    let load =
        join_all((0..96).map(|index| increment_until_disconnected(&connections, index % 6, &acknowledged_count)));
    let kill_under_load = async {
        wait_until("5,000 updates are acknowledged", async || match acknowledged_count.load(Ordering::Relaxed) {
            5000.. => Ok(()),
            count => Err(count),
        })
        .await;
        cluster.kill_replicas(&["eu", "us"]).unwrap();
    };
    let (histories, ()) = tokio::join!(load, kill_under_load);

    cluster.restart_replicas(&["eu", "us"]).await.unwrap();
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    let connections = RespConnection::open_all(&cluster).await;
    let acknowledged_hot_count = histories.iter().map(|history| history.sent_count / 2).sum();
    assert!(connections[0].is_at_least("shots:hot", acknowledged_hot_count).await);
    join_all(histories.iter().map(async |&WriterHistory { connection_index, writer_id, sent_count }| {
        let other_region = &connections[(connection_index + 3) % 6];
        for key in (2..sent_count).step_by(2).map(|sequence| format_key(writer_id, sequence)) {
            assert!(other_region.is_at_least(&key, 1).await, "the acknowledged update to {key} is lost");
            assert!(!other_region.is_at_least(&key, 2).await, "the update to {key} counts twice");
        }
    }))
    .await;

    // Sending everything again, to another replica of the writer's region, adds exactly the updates that were lost.
    join_all(histories.iter().map(async |&WriterHistory { connection_index, writer_id, sent_count }| {
        let neighbor = &connections[connection_index / 3 * 3 + (connection_index + 1) % 3];
        for sequence in 1..=sent_count {
            neighbor.retry_update(&format_increment(writer_id, sequence)).await;
        }
    }))
    .await;
    let status = cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    assert_eq!(status.key_count, 1 + histories.iter().map(|history| history.sent_count / 2).sum::<u64>());
    let expected_hot_count = histories.iter().map(|history| history.sent_count.div_ceil(2)).sum();
    for connection in &connections {
        assert!(connection.is_at_least("shots:hot", expected_hot_count).await);
        assert!(!connection.is_at_least("shots:hot", expected_hot_count + 1).await);
    }
}
