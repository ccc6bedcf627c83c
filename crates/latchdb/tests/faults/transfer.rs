//! Imports, exports and the memory limit, on a cluster under load.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use latchdb_client::{
    Client, ErrorCode, FeedOptions, Finality, Operation, Outcome, Path, Update, UpdateBatch, Verdict,
};
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

use crate::operator::run_operator_command;
use crate::run::{BINARY, Run, build_cluster_options};

/// A snapshot interleaves keyspaces and groups by index. The first keyspace precedes the third group.
const SCHEMA: &str = "
[keyspaces.all_wins]
type = 'tally'
triggers.prize = { at_least = 100, groups = ['audit', 'mail', 'payer'] }

[keyspaces.rounds]
type = 'slots(2)'

[keyspaces.shots]
type = 'counter'
sealable = true

[keyspaces.visits]
type = 'tally'
";

/// Reads in a new session, because a session that has seen part of a state delta waits for the rest.
async fn list_prizes(client: &Client) -> BTreeSet<String> {
    let mut consumer = client.create_session().create_feed_consumer(FeedOptions::new("prize", "payer"));
    let events = consumer.receive_events(Duration::ZERO).await.unwrap_or_default();
    events.into_iter().map(|event| String::from_utf8(event.key).unwrap()).collect()
}

/// The replica that is cut off receives the import as a state delta, whose chunks hold keys before acknowledgements.
#[tokio::test(flavor = "multi_thread")]
async fn imports_baseline_without_showing_paid_prizes_to_any_payer() {
    let mut options = build_cluster_options(&["eu", "us"], 3);
    options.schema += SCHEMA;
    let run = Run::start_with_options(&options, |_| {}).await;
    // The names are long, so that the import overflows the queues toward the replica and cannot arrive by broadcast.
    let format_key = |index: u32| format!("all_wins:{index:x<400}");
    let rows = (0..60_000).map(|index| format!("{},{}\n", format_key(index), index % 200));
    std::fs::write(run.cluster.get_directory().join("wins.csv"), format!("key,value\n{}", String::from_iter(rows)))
        .unwrap();
    let is_importing = AtomicBool::new(true);
    let watch_feed = async |name: &str| {
        let client = run.cluster.connect_pinned_client(name).await.unwrap();
        while is_importing.load(Ordering::Relaxed) {
            assert_eq!(list_prizes(&client).await.len(), 0, "{name} delivered paid prizes");
        }
    };
    let import_rows = async {
        let command = "import wins.csv --event-id redis --acknowledge-events";
        run.partition_network(&["us-1", "eu,us-2,us-3"]).await;
        for name in ["eu-1", "eu-2"] {
            assert!(run_operator_command(&run.cluster, name, command).await.unwrap().contains("Imported 60000 rows"));
        }
        run.heal_faults().await;
        let client = run.cluster.connect_client(&["us-1"]).await.unwrap();
        assert_eq!(client.check_at_least(&format_key(59_999), 199, WAIT_TIMEOUT).await.unwrap(), Verdict::Yes);
        run.apply_load(1).await;
        is_importing.store(false, Ordering::Relaxed);
    };
    tokio::join!(watch_feed("eu-1"), watch_feed("eu-3"), watch_feed("us-1"), import_rows);
    assert!(run.cluster.get_status("us-1", false).await.unwrap().counters.state_deltas > 0);

    // Only the player who crosses the threshold after the import wins a prize.
    let client = run.cluster.connect_client(&["us-1"]).await.unwrap();
    for key in [98, 99, 100].map(format_key) {
        client.tally_event(&key, "match-1", 1).await.into_result().unwrap();
    }
    assert_eq!(list_prizes(&client).await, BTreeSet::from([format_key(99)]));
    let rows = run_operator_command(&run.cluster, "eu-1", "export --output-file wins.jsonl --keyspace all_wins").await;
    assert!(rows.unwrap().contains("Exported 59700 rows"));
    let rows = std::fs::read_to_string(run.cluster.get_directory().join("wins.jsonl")).unwrap();
    assert!(
        rows.contains(&format!(r#"{{"key":"{}","value":"99","state":"open","tally_total":"99"}}"#, format_key(98)))
    );
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_growth_at_memory_limit_and_keeps_serving() {
    let config_overrides = vec!["settings.memory_limit_bytes = 16000000".into()];
    let cluster =
        TestCluster::start(BINARY, &ClusterOptions { config_overrides, ..ClusterOptions::new(&["eu"], SCHEMA) }).await;
    let client = cluster.connect_pinned_client("eu-1").await.unwrap();
    client.increment_counter("shots:old", 1).await.into_result().unwrap();
    client.fill_slot("rounds:started", 0, "a").await.into_result().unwrap();
    assert_eq!(cluster.get_status("eu-1", false).await.unwrap().alarms, Vec::<String>::new());

    client.fill_slot("rounds:disputed", 0, "a").await.into_result().unwrap();
    for (keyspace, alarm_text) in [("visits", "has reached 90% of"), ("all_wins", "has reached memory_limit_bytes")] {
        let mut key_indexes = 0..2_000_000;
        let error = loop {
            let mut batch = UpdateBatch::default();
            for index in key_indexes.by_ref().take(2000) {
                let operation = Operation::Tally { event_id: b"match-1", amount: 1 };
                batch
                    .push(&Update { key: format!("{keyspace}:{index}").as_bytes(), path: Path::ROOT, operation })
                    .unwrap();
            }
            assert!(!batch.is_empty(), "the limit was never reached");
            match client.submit_updates(batch).await.into_result() {
                Err(error) if error.message.contains("memory limit") => break error,
                _ => {}
            }
        };
        assert_eq!(error.code, ErrorCode::Overloaded);
        let status = cluster.get_status("eu-1", false).await.unwrap();
        assert!(status.alarms.iter().any(|alarm| alarm.contains(alarm_text)), "{status:?}");
    }

    client.fill_slot("rounds:disputed", 0, "b").await.into_result().unwrap();
    client.fill_slot("rounds:disputed", 1, "c").await.into_result().unwrap();
    assert_eq!(client.get_final("rounds:disputed", WAIT_TIMEOUT).await.unwrap(), Finality::Final(Outcome::Conflict));

    client.increment_counter("shots:old", 1).await.into_result().unwrap();
    client.seal_key("shots:old").await.into_result().unwrap();
    client.fill_slot("rounds:started", 1, "b").await.into_result().unwrap();
    for key in ["shots:old", "rounds:started"] {
        assert!(matches!(client.get_final(key, WAIT_TIMEOUT).await.unwrap(), Finality::Final(_)));
    }
    assert_eq!(client.check_at_least("shots:old", 2, Duration::ZERO).await.unwrap(), Verdict::Yes);
    let mut batch = UpdateBatch::default();
    let operation = Operation::Tally { event_id: b"match-1", amount: 1 };
    batch.push(&Update { key: b"all_wins:new", path: Path::ROOT, operation }).unwrap();
    assert_eq!(client.submit_updates(batch).await.into_result().unwrap_err().code, ErrorCode::Overloaded);

    run_operator_command(&cluster, "eu-1", "schema retire all_wins --yes").await.unwrap();
    wait_until("the store is below its limit", async || {
        let status = cluster.get_status("eu-1", false).await.unwrap();
        (!status.has_reached_memory_limit).then_some(()).ok_or(status.memory_bytes)
    })
    .await;
    wait_until("growth resumes", async || client.fill_slot("rounds:new", 0, "a").await.into_result()).await;
}
