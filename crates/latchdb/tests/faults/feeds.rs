//! Feed consumers under faults, and the retirement of keyspaces that have events.

use std::path::Path;
use std::time::Duration;

use latchdb_client::{ErrorCode, FeedConsumer, FeedOptions};
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

use crate::operator::run_operator_command;
use crate::run::BINARY;

const SCHEMA: &str = "
[keyspaces.wins]
type = 'tally'
triggers.prize = { at_least = 1, groups = ['mailer', 'payer'] }
";

async fn receive_keys(consumer: &mut FeedConsumer) -> Vec<Vec<u8>> {
    consumer.receive_events(WAIT_TIMEOUT).await.unwrap().into_iter().map(|event| event.key).collect()
}

/// Returns the files under `directory` that contain `pattern`. Files may be deleted meanwhile.
fn search_files(directory: &Path, pattern: &[u8]) -> Vec<String> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let search_path = |path: std::path::PathBuf| match std::fs::read(&path) {
        _ if path.is_dir() => search_files(&path, pattern),
        Ok(bytes) if bytes.windows(pattern.len()).any(|window| window == pattern) => vec![path.display().to_string()],
        _ => Vec::new(),
    };
    paths.flat_map(search_path).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn consumer_leaves_an_isolated_replica_and_receives_an_unacknowledged_event_again() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], SCHEMA)).await;
    let mut consumers = Vec::new();
    for names in [["eu-1", "eu-2"], ["eu-2", "eu-1"]] {
        let client = cluster.connect_client(&names).await.unwrap();
        let consumer = consumers.push_mut(client.create_feed_consumer(FeedOptions::new("prize", "payer")));
        assert_eq!(consumer.receive_events(Duration::ZERO).await.unwrap(), []);
    }
    let pinned_client = cluster.connect_pinned_client("eu-1").await.unwrap();
    let mut pinned_consumer = pinned_client.create_feed_consumer(FeedOptions::new("prize", "payer"));
    cluster.partition_network(&["eu-1", "eu-2,eu-3"]).await.unwrap();
    assert_eq!(pinned_consumer.receive_events(WAIT_TIMEOUT).await.unwrap_err().code, ErrorCode::Lagging);

    let writer = cluster.connect_pinned_client("eu-2").await.unwrap();
    wait_until("eu-2 accepts the win", async || writer.tally_event("wins:ada", "match", 1).await.into_result()).await;
    for _delivery_number in 1..=2 {
        for consumer in &mut consumers {
            assert_eq!(receive_keys(consumer).await, [b"wins:ada"]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retirement_reports_unacknowledged_events_and_purges_the_keys_from_every_file() {
    const NAME: &str = "a-name-that-must-be-purged";
    // Segments of this size are reused during the test.
    let config_overrides =
        vec!["settings.log_segment_bytes = 16384".into(), "settings.checkpoint_interval_ms = 200".into()];
    let cluster =
        TestCluster::start(BINARY, &ClusterOptions { config_overrides, ..ClusterOptions::new(&["eu"], SCHEMA) }).await;
    let client = cluster.connect_client(&["eu-2"]).await.unwrap();
    for index in 0..500 {
        client.tally_event(&format!("wins:{index}-{NAME}"), "match", 1).await.into_result().unwrap();
    }
    let error = run_operator_command(&cluster, "eu-3", "schema retire wins --yes").await.unwrap_err();
    assert!(error.contains(r#"500 for group "mailer" of trigger "prize", 500 for group "payer""#), "{error}");
    assert!(!search_files(cluster.get_directory(), NAME.as_bytes()).is_empty());

    run_operator_command(&cluster, "eu-3", "schema retire wins --yes --discard-events").await.unwrap();
    wait_until("no file has a retired key", async || {
        let paths = search_files(cluster.get_directory(), NAME.as_bytes());
        if paths.is_empty() { Ok(()) } else { Err(paths.join(", ")) }
    })
    .await;
}
