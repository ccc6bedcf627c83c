//! The Rust client on a cluster of three shards, of which it is given one replica.

mod common;

use std::time::Duration;

use common::BINARY;
use latchdb_client::*;
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};
use latchdb_command::ShardedToken;

const NO_WAIT: Duration = Duration::ZERO;
const SHARD_COUNT: usize = 3;
const SCHEMA: &str = r#"
[keyspaces]
wins = { type = "tally(1)", triggers.prize = { at_least = 1, groups = ["payer"] } }
shots = { type = "counter", sealable = true }
"#;

async fn start_cluster(request_timeout: Duration) -> (TestCluster, Client) {
    let options = ClusterOptions { shard_count: SHARD_COUNT, ..ClusterOptions::new(&["eu"], SCHEMA) };
    let cluster = TestCluster::start(BINARY, &options).await;
    let options = ClientOptions::new([&cluster.find_replica("eu-s1-1").unwrap().resp_address]);
    (cluster, Client::connect(ClientOptions { request_timeout, ..options }).await.unwrap())
}

/// Returns one key of each shard.
fn build_keys(client: &Client, keyspace: &str) -> [String; SHARD_COUNT] {
    let find_key =
        |index| (0..).map(|number| format!("{keyspace}:{number}")).find(|key| client.find_shard(key) == index);
    std::array::from_fn(|index| find_key(index).unwrap())
}

/// Increments each key twice. The amounts are 1 to 6.
fn build_increments(keys: &[String]) -> UpdateBatch {
    let mut batch = UpdateBatch::default();
    for (amount, key) in (1..).zip(keys.iter().chain(keys)) {
        batch.push_increment(key.as_bytes(), Path::ROOT, amount).unwrap();
    }
    batch
}

async fn seal_and_read(client: &Client, keys: &[String]) -> Vec<i64> {
    let mut packer = QueryPacker::default();
    for key in keys {
        wait_until("the seal is acknowledged", async || client.seal_key(key).await.into_result()).await;
        packer.push(&Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None }).unwrap();
    }
    let results = client.submit_queries(packer.finish(), WAIT_TIMEOUT).await.unwrap();
    Vec::from_iter(results.into_iter().map(|result| match result {
        Ok(Answer::Final(FinalValue::Integer(value))) => value,
        other => panic!("expected a final integer, got {other:?}"),
    }))
}

async fn receive_keys(consumer: &mut FeedConsumer, count: usize) -> Vec<String> {
    let mut keys = Vec::new();
    while keys.len() < count {
        let events = wait_until("the feed answers", async || consumer.receive_events(WAIT_TIMEOUT).await).await;
        assert!(!events.is_empty(), "received only {keys:?}");
        consumer.acknowledge_events(&events).await.unwrap();
        keys.extend(events.into_iter().map(|event| String::from_utf8(event.key).unwrap()));
    }
    keys
}

#[tokio::test]
async fn batches_conditions_and_sessions_span_the_shards() {
    let (cluster, client) = start_cluster(WAIT_TIMEOUT).await;
    let keys = build_keys(&client, "shots");
    assert_eq!(seal_and_read(&client, &keys[1..2]).await, [0]);
    let outcome = client.submit_updates(build_increments(&keys)).await;
    let failures = outcome.get_failures().iter().map(|failure| (failure.index, failure.error.code));
    assert_eq!(Vec::from_iter(failures), [(1, ErrorCode::Sealed), (4, ErrorCode::Sealed)]);

    use Condition::{AllOf, AnyOf};
    let [met, impossible, pending, distant] = [(0, 5), (1, 1), (2, 10), (0, 99)].map(|(index, bound): (usize, _)| {
        let key = keys[index].as_bytes();
        move || Condition::Threshold { key, path: Path::ROOT, threshold: Threshold::AtLeast(bound) }
    });
    for (condition, expected) in [
        (AllOf(vec![met(), pending()]), Verdict::NotYetKnown),
        (AllOf(vec![met(), impossible(), pending()]), Verdict::Never),
        (AnyOf(vec![impossible(), pending()]), Verdict::NotYetKnown),
        (AnyOf(vec![impossible(), AllOf(vec![impossible(), met()])]), Verdict::Never),
        (AllOf(vec![met(), AnyOf(vec![pending(), met()])]), Verdict::Yes),
    ] {
        assert_eq!(client.check_condition(condition.clone(), NO_WAIT).await, Ok(expected), "{condition:?}");
    }
    let delayed_increment = async {
        tokio::time::sleep(Duration::from_millis(1200)).await;
        client.increment_counter(&keys[2], 1).await.into_result()
    };
    let verdict = client.check_condition(AnyOf(vec![distant(), pending()]), Duration::from_secs(3600));
    assert_eq!(tokio::join!(verdict, delayed_increment), (Ok(Verdict::Yes), Ok(())));
    assert_eq!(seal_and_read(&client, &keys).await, [5, 0, 10]);

    let token = client.export_session();
    assert_eq!(ShardedToken::parse_text(&token).unwrap().get_parts().len(), SHARD_COUNT);
    let pinned_client =
        Client::connect(ClientOptions::new_pinned(cluster.find_replica("eu-s0-1").unwrap().resp_address)).await;
    let pinned_client = pinned_client.unwrap().import_session(&token).unwrap();
    assert_eq!(pinned_client.export_session(), token);
    assert_eq!(pinned_client.check_at_least(&keys[1], 1, NO_WAIT).await.unwrap_err().code, ErrorCode::Moved);
}

#[tokio::test]
async fn consumers_divide_the_events_of_all_shards() {
    let (_cluster, client) = start_cluster(WAIT_TIMEOUT).await;
    let keys = Vec::from_iter((100..200).map(|number| format!("wins:{number}").into_bytes()));
    let outcomes = futures::future::join_all(keys.iter().map(|key| client.tally_event(key, "match", 1))).await;
    assert!(outcomes.iter().all(UpdateOutcome::is_acknowledged));
    let mut received_keys = Vec::new();
    for shard_index in 0..2 {
        let options = FeedOptions { shard_index, shard_count: 2, page_size: 7, ..FeedOptions::new("prize", "payer") };
        let mut consumer = client.create_feed_consumer(options);
        while let events @ [_, ..] = &consumer.receive_events(NO_WAIT).await.unwrap()[..] {
            received_keys.extend(events.iter().map(|event| event.key.clone()));
        }
    }
    received_keys.sort();
    assert_eq!(received_keys, keys);

    let options = FeedOptions { shard_index: 4, shard_count: 6, ..FeedOptions::new("prize", "payer") };
    let received = client.create_feed_consumer(options).receive_events(NO_WAIT).await.unwrap();
    let query =
        Query::Feed { trigger: "prize", group: "payer", shard_index: 4, shard_count: 6, cursor: &[], count: 100 };
    let answer = client.submit_query(&query, NO_WAIT).await;
    assert!(matches!(answer, Ok(Answer::Feed { events, .. }) if events == received && !events.is_empty()));
}

#[tokio::test]
async fn frozen_shards_affect_only_their_keys_and_their_retry_counts_once() {
    let (cluster, client) = start_cluster(Duration::from_secs(3)).await;
    let (keys, prize_keys) = (build_keys(&client, "shots"), build_keys(&client, "wins"));
    client.submit_updates(build_increments(&keys)).await.into_result().unwrap();
    for key in &prize_keys {
        client.tally_event(key, "match", 1).await.into_result().unwrap();
    }
    cluster.pause_replicas(&["shard-1", "shard-2"]).unwrap();
    let outcome = client.submit_updates(build_increments(&keys)).await;
    let failures = outcome.get_failures().iter().map(|failure| (failure.index, failure.is_unknown));
    assert_eq!(Vec::from_iter(failures), [1, 2, 4, 5].map(|index| (index, true)));
    let mut consumer = client.create_feed_consumer(FeedOptions::new("prize", "payer"));
    assert_eq!(receive_keys(&mut consumer, 1).await, prize_keys[..1]);
    assert_eq!(consumer.receive_events(NO_WAIT).await.unwrap_err().code, ErrorCode::Refused);

    cluster.resume_replicas(&["shard-1", "shard-2"]).unwrap();
    let retry = outcome.build_retry().unwrap();
    wait_until("the retry is acknowledged", async || client.submit_updates(retry.clone()).await.into_result()).await;
    assert_eq!(seal_and_read(&client, &keys).await, [10, 14, 18]);
    let received_keys = receive_keys(&mut consumer, 2).await;
    assert!(prize_keys[1..].iter().all(|key| received_keys.contains(key)), "{received_keys:?}");
}
