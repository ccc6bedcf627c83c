//! The Rust client against real processes.

mod common;

use std::cell::Cell;
use std::time::Duration;

use common::BINARY;
use futures::future::join_all;
use latchdb_client::*;
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

const NO_WAIT: Duration = Duration::ZERO;

const SCHEMA: &str = r#"
[keyspaces]
wins = { type = "tally(2)", triggers.prize = { at_least = 2, groups = ["payer"] } }
rounds = { type = "slots(2)" }
shots = { type = "counter", sealable = true }
board = { type = "map(max)", sealable = true }
profile = { type = "record(fastest: min, badges: set, podium: top(2))", sealable = true }
"#;

async fn start_cluster(regions: &[&str]) -> TestCluster {
    TestCluster::start(BINARY, &ClusterOptions::new(regions, SCHEMA)).await
}

/// Submits the updates with an unknown outcome again until each is acknowledged or refused. Returns the refusal count.
async fn submit_until_known(client: &Client, batch: UpdateBatch) -> usize {
    let (mut next_batch, mut refused_count) = (Some(batch), 0);
    while let Some(batch) = next_batch {
        let outcome = client.submit_updates(batch).await;
        assert!(outcome.get_failures().iter().all(|failure| failure.needs_retry() == failure.is_unknown));
        refused_count += outcome.get_failures().iter().filter(|failure| !failure.is_unknown).count();
        next_batch = outcome.build_retry();
    }
    refused_count
}

async fn seal_and_read(client: &Client, key: &str) -> FinalValue {
    wait_until("the seal is acknowledged", async || client.seal_key(key).await.into_result()).await;
    match client.get_final(key, WAIT_TIMEOUT).await {
        Ok(Finality::Final(Outcome::Sealed(value))) => value,
        other => panic!("{key} is not sealed: {other:?}"),
    }
}

#[tokio::test]
async fn typed_methods_cover_every_type_from_pending_to_final() {
    let cluster = start_cluster(&["eu"]).await;
    let client = cluster.connect_client(&["eu"]).await.unwrap();
    let [fastest, badges, podium] = ["fastest", "badges", "podium"].map(|field| Target::new("profile:ada").at(field));
    client.lower_min(fastest.clone(), 61).await.into_result().unwrap();
    client.add_member(badges.clone(), "gold").await.into_result().unwrap();
    for (member, score) in [("a", 1), ("b", 3), ("c", 2)] {
        client.submit_score(podium.clone(), member, score).await.into_result().unwrap();
    }
    let conditions =
        vec![fastest.build_condition(Threshold::AtMost(60)), badges.build_condition(Threshold::Contains(b"gold"))];
    assert_eq!(client.check_condition(Condition::AnyOf(conditions.clone()), NO_WAIT).await, Ok(Verdict::Yes));
    assert_eq!(client.check_condition(Condition::AllOf(conditions.clone()), NO_WAIT).await, Ok(Verdict::NotYetKnown));
    assert_eq!(client.get_rank(podium.clone(), "c", NO_WAIT).await, Ok(Finality::Pending));

    let (verdict, _) = tokio::join!(
        client.check_condition(Condition::AllOf(conditions), WAIT_TIMEOUT),
        seal_and_read(&client, "profile:ada")
    );
    assert_eq!(verdict, Ok(Verdict::Never));
    assert_eq!(client.check_at_most(fastest.clone(), 61, NO_WAIT).await, Ok(Verdict::Yes));
    assert_eq!(
        client.get_rank(podium.clone(), "c", NO_WAIT).await,
        Ok(Finality::Final(Some(Rank { rank: 2, score: 2 })))
    );
    assert_eq!(client.get_rank(podium, "a", NO_WAIT).await, Ok(Finality::Final(None)));
    assert_eq!(client.lower_min(fastest, 1).await.into_result().unwrap_err().code, ErrorCode::Sealed);
    assert_eq!(client.raise_max("wins:ada", 1).await.into_result().unwrap_err().code, ErrorCode::WrongType);

    for value in ["ada", "bob"] {
        client.fill_slot("rounds:1", 0, value).await.into_result().unwrap();
    }
    assert_eq!(client.get_filled_slots("rounds:1").await, Ok(vec![0]));
    assert_eq!(client.get_final("rounds:1", NO_WAIT).await, Ok(Finality::Pending));
    client.fill_slot("rounds:1", 1, "cy").await.into_result().unwrap();
    assert_eq!(client.get_final("rounds:1", WAIT_TIMEOUT).await, Ok(Finality::Final(Outcome::Conflict)));
    let disputed_slot = DisputedSlot { index: 0, candidates: vec![b"ada".to_vec(), b"bob".to_vec()] };
    assert_eq!(client.get_conflicts("rounds:1", NO_WAIT).await, Ok(Finality::Final(vec![disputed_slot])));
}

#[tokio::test]
async fn large_leaderboard_is_read_whole_and_by_pages() {
    const MEMBER_COUNT: i64 = 30_000;
    let cluster = start_cluster(&["eu"]).await;
    let client = cluster.connect_client(&["eu"]).await.unwrap();
    let (mut batch, mut buffer) = (UpdateBatch::default(), Vec::new());
    for score in 0..MEMBER_COUNT {
        let path = Path::pack([score.to_string()], &mut buffer);
        batch.push(&Update { key: b"board:s1", path, operation: Operation::Max(score) }).unwrap();
    }
    assert_eq!(submit_until_known(&client, batch).await, 0);
    let entries: Vec<_> =
        (0..MEMBER_COUNT).rev().map(|score| (score.to_string().into_bytes(), FinalValue::Integer(score))).collect();
    assert!(seal_and_read(&client, "board:s1").await == FinalValue::Entries(entries.clone()));
    let mut cursor = 0;
    for expected_entries in entries.chunks(10).take(2) {
        let Ok(Finality::Final(page)) = client.get_final_page("board:s1", cursor, 10, NO_WAIT).await else {
            panic!("no page")
        };
        assert_eq!(page.outcome, Outcome::Sealed(FinalValue::Entries(expected_entries.to_vec())));
        cursor = page.next_cursor.unwrap();
    }
}

#[tokio::test]
async fn increments_count_exactly_once_through_a_pause_a_crash_and_a_lost_region() {
    const KEYS: [&str; 2] = ["shots:total", "shots_us:total"];
    let schema = format!(r#"{SCHEMA}shots_us = {{ type = "counter", sealable = true, home_region = "us" }}"#);
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu", "us"], &schema)).await;
    let client = cluster.connect_client(&["eu", "us"]).await.unwrap();
    let (acknowledged_counts, is_running) = ([Cell::new(0), Cell::new(0)], Cell::new(true));
    let run_writer = async |key_index: usize| {
        while is_running.get() {
            let mut batch = UpdateBatch::default();
            (0..10).for_each(|_| batch.push_increment(KEYS[key_index].as_bytes(), Path::ROOT, 1).unwrap());
            let count = 10 - submit_until_known(&client, batch).await as i64;
            acknowledged_counts[key_index].update(|total| total + count);
        }
    };
    let wait_for_progress = async || {
        for count in &acknowledged_counts {
            let expected = count.get() + 500;
            wait_until("more increments are acknowledged", async || {
                (count.get() >= expected).then_some(()).ok_or("no")
            })
            .await;
        }
    };
    let inject_faults = async {
        wait_for_progress().await;
        cluster.pause_replicas(&["eu-1"]).unwrap();
        wait_for_progress().await;
        cluster.resume_replicas(&["eu-1"]).unwrap();
        wait_for_progress().await;
        cluster.kill_replicas(&["eu-1"]).unwrap();
        wait_for_progress().await;
        cluster.restart_replicas(&["eu-1"]).await.unwrap();
        cluster.kill_replicas(&["eu"]).unwrap();
        wait_until("only us is connected", async || {
            (client.get_statistics().connection_count == 3).then_some(()).ok_or("no")
        })
        .await;
        // Writers that had a request in flight are bound to the dead region. New increments move to the other one.
        for (key, count) in KEYS.iter().zip(&acknowledged_counts) {
            client.increment_counter(key, 1).await.into_result().unwrap();
            count.update(|total| total + 1);
        }
        cluster.restart_replicas(&["eu"]).await.unwrap();
        wait_for_progress().await;
        is_running.set(false);
    };
    tokio::join!(inject_faults, join_all((0..8).map(|index| run_writer(index % 2))));
    assert!(client.get_statistics().hedge_count > 0 && client.get_statistics().retry_count > 0);
    for (key, count) in KEYS.iter().zip(&acknowledged_counts) {
        assert_eq!(seal_and_read(&client, key).await, FinalValue::Integer(count.get()), "{key}");
    }
}

#[tokio::test]
async fn session_is_refused_by_a_lagging_region_and_fails_over_to_one_that_has_its_write() {
    let cluster = start_cluster(&["eu", "us"]).await;
    cluster.partition_network(&["eu", "us"]).await.unwrap();
    let writer = cluster.connect_client(&["eu"]).await.unwrap();
    writer.tally_event("wins:ada", "match-1", 1).await.into_result().unwrap();
    let token = writer.export_session();

    let pinned = cluster.connect_pinned_client("us-1").await.unwrap();
    assert_eq!(pinned.get_progress("wins:ada").await, Ok(Progress::AtLeast(0)));
    pinned.join_session(&token).unwrap();
    assert_eq!(pinned.get_progress("wins:ada").await.unwrap_err().code, ErrorCode::Lagging);
    let roaming = cluster.connect_client(&["us-1", "eu-2"]).await.unwrap().import_session(&token).unwrap();
    assert_eq!(roaming.check_at_least("wins:ada", 1, WAIT_TIMEOUT).await, Ok(Verdict::Yes));

    cluster.heal_network().await.unwrap();
    assert_eq!(pinned.check_at_least("wins:ada", 1, WAIT_TIMEOUT).await, Ok(Verdict::Yes));
}

#[tokio::test]
async fn feed_consumer_gets_every_event_across_a_failover_and_none_that_it_acknowledged() {
    let cluster = start_cluster(&["eu"]).await;
    let client = cluster.connect_client(&["eu"]).await.unwrap();
    let mut expected_keys: Vec<_> = (0..50).map(|player| format!("wins:{player}").into_bytes()).collect();
    for outcome in join_all(expected_keys.iter().map(|key| client.tally_event(key, "match-1", 2))).await {
        outcome.into_result().unwrap();
    }
    let mut consumer = client.create_feed_consumer(FeedOptions { page_size: 10, ..FeedOptions::new("prize", "payer") });
    let unacknowledged_events = consumer.receive_events(WAIT_TIMEOUT).await.unwrap();
    consumer.reset_cursor();
    let mut keys = Vec::new();
    while keys.len() < expected_keys.len() {
        let events = consumer.receive_events(WAIT_TIMEOUT).await.unwrap();
        assert!(!events.is_empty());
        if keys.len() == 20 {
            cluster.kill_replicas(&["eu-1"]).unwrap();
        }
        consumer.acknowledge_events(&events).await.unwrap();
        keys.extend(events.into_iter().map(|event| event.key));
    }
    keys.sort();
    expected_keys.sort();
    assert_eq!((keys, unacknowledged_events.len()), (expected_keys, 10));
    consumer.reset_cursor();
    assert_eq!(consumer.receive_events(NO_WAIT).await, Ok(Vec::new()));
}

#[tokio::test]
async fn secure_cluster_requires_tls_and_a_valid_token() {
    let cluster =
        TestCluster::start(BINARY, &ClusterOptions { is_secure: true, ..ClusterOptions::new(&["eu"], SCHEMA) }).await;
    let options = cluster.get_client_options(&["eu"]).unwrap();
    let client = Client::connect(options.clone()).await.unwrap();
    client.increment_counter("shots:ada", 3).await.into_result().unwrap();
    assert_eq!(client.check_at_least("shots:ada", 3, NO_WAIT).await, Ok(Verdict::Yes));
    for auth_token in [Some("wrong".to_owned()), None] {
        let result = Client::connect(ClientOptions { auth_token, ..options.clone() }).await;
        assert!(
            matches!(&result, Err(ConnectError::Rejected { error, .. }) if error.code == ErrorCode::NoAuth),
            "{result:?}"
        );
    }
    let error = Client::connect(ClientOptions { tls: None, ..options }).await.unwrap_err();
    assert!(error.to_string().contains("TLS"), "{error}");
}

#[tokio::test]
async fn event_is_acknowledged_although_the_preferred_replica_has_not_seen_it() {
    let cluster = start_cluster(&["eu", "us"]).await;
    cluster.partition_network(&["eu", "us"]).await.unwrap();
    let writer = cluster.connect_client(&["eu"]).await.unwrap();
    writer.tally_event("wins:ada", "match-1", 2).await.into_result().unwrap();
    let options = FeedOptions::new("prize", "payer");
    let events = writer.create_feed_consumer(options.clone()).receive_events(WAIT_TIMEOUT).await.unwrap();
    assert_eq!(events.len(), 1);

    let pinned = cluster.connect_pinned_client("us-1").await.unwrap().create_feed_consumer(options.clone());
    assert_eq!(pinned.acknowledge_events(&events).await.unwrap_err().code, ErrorCode::Lagging);
    let mut roaming = cluster.connect_client(&["us-1", "eu-2"]).await.unwrap().create_feed_consumer(options);
    assert_eq!(roaming.acknowledge_events(&events).await, Ok(()));
    assert_eq!(roaming.receive_events(NO_WAIT).await, Ok(Vec::new()));
}

#[tokio::test]
async fn acknowledgement_of_a_final_key_that_never_fired_is_rejected_permanently() {
    let keyspace = r#"best = { type = "max", sealable = true, triggers.high = { at_least = 9, groups = ["payer"] } }"#;
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], &format!("{SCHEMA}{keyspace}"))).await;
    let client = cluster.connect_pinned_client("eu-1").await.unwrap();
    let operation = Operation::FeedAck { trigger: "high", group: "payer" };
    let acknowledgement = Update { key: b"best:ada", path: Path::ROOT, operation };
    assert_eq!(seal_and_read(&client, "best:ada").await, FinalValue::Empty);
    assert_eq!(client.submit_update(&acknowledgement).await.into_result().unwrap_err().code, ErrorCode::Malformed);
}

#[tokio::test]
async fn updates_go_to_an_origin_and_survive_the_loss_of_its_failure_group() {
    let options = ClusterOptions { replicas_per_region: 9, ..ClusterOptions::new(&["eu"], SCHEMA) };
    let cluster = TestCluster::start(BINARY, &options).await;
    let client =
        cluster.connect_client(&["eu-7", "eu-8", "eu-1", "eu-2", "eu-3", "eu-4", "eu-5", "eu-6"]).await.unwrap();
    let increment_count = Cell::new(0);
    let increment_counter = async |client: &Client| {
        client.increment_counter("shots:a", 1).await.into_result().unwrap();
        increment_count.set(increment_count.get() + 1);
    };
    let count_updates = async || cluster.get_status("eu-7", false).await.unwrap().counters.acknowledged_updates;
    wait_until("an update bypasses the learner eu-7", async || {
        let previous_count = count_updates().await;
        increment_counter(&client).await;
        // On a loaded machine, eu-7 may have started long before the preferred origins.
        let is_origin = cluster.get_status("eu-7", false).await.unwrap().is_origin;
        (is_origin || count_updates().await == previous_count).then_some(()).ok_or("eu-7 received it")
    })
    .await;
    cluster.kill_replicas(&["eu-1", "eu-4", "eu-7"]).unwrap();
    let learner_client = cluster.connect_client(&["eu-9"]).await.unwrap();
    for client in [&client, &learner_client] {
        join_all((0..100).map(|_| increment_counter(client))).await;
    }
    assert_eq!(seal_and_read(&learner_client, "shots:a").await, FinalValue::Integer(increment_count.get()));
}
