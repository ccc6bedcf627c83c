//! The Rust client on a season with a rule and a ranked keyspace, in three shards.

mod common;

use std::collections::BTreeMap;
use std::time::Duration;

use common::{BINARY, run_latchdb};
use latchdb_client::*;
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

const SHARD_COUNT: usize = 3;
const PROGRESS_CAP: i64 = 4;
const SCHEMA: &str = r#"
[keyspaces.results]
type = "slots(1)"
requires_seal = true
triggers.count = { outcome = "decided", updates = [{ key = "wins:{value.winner}", event_id = "{name}" }] }

[keyspaces.wins]
type = "tally"
derived = true
ranked = true
progress_cap = 4
triggers.podium = { rank_at_most = 4, groups = ["payer", "mistyped"] }
"#;

fn format_result(winner: &str) -> String {
    format!(r#"{{"winner":"{winner}"}}"#)
}

/// Reads all rows in pages of two.
async fn read_standings(client: &Client, order: ScoreOrder) -> Vec<(String, i64)> {
    let (mut rows, mut cursor) = (Vec::new(), None);
    loop {
        let page = client.get_standings_page("wins", 1, order, cursor.as_deref(), 2).await.unwrap();
        rows.extend(page.members.into_iter().map(|(name, score)| (String::from_utf8(name).unwrap(), score)));
        cursor = page.next_cursor;
        if cursor.is_none() {
            return rows;
        }
    }
}

#[tokio::test]
async fn rule_counts_decided_results_and_the_client_ranks_the_keys_of_all_shards() {
    let options = ClusterOptions { shard_count: SHARD_COUNT, ..ClusterOptions::new(&["eu"], SCHEMA) };
    let cluster = TestCluster::start(BINARY, &options).await;
    let address = cluster.find_replica("eu-s1-1").unwrap().resp_address;
    let options = ClientOptions::new([&address]);
    let client = Client::connect(ClientOptions { request_timeout: WAIT_TIMEOUT, ..options }).await.unwrap();
    let totals = BTreeMap::from_iter((0..18).map(|index| (format!("p{index}"), 1 + index % 6)));
    for (name, &total) in &totals {
        for key in (0..total).map(|number| format!("results:{name}-{number}")) {
            client.fill_slot(&key, 0, format_result(name)).await.into_result().unwrap();
        }
    }
    client.fill_slot("results:p5-0", 0, format_result("cheat")).await.into_result().unwrap();
    let unfit_fill = client.fill_slot("results:unfit", 0, "p5").await;
    let direct_win = client.tally_event("wins:p5", "extra", 1).await;
    let codes = [unfit_fill, direct_win].map(|outcome| outcome.into_result().unwrap_err().code);
    assert_eq!(codes, [ErrorCode::Malformed, ErrorCode::WrongType]);
    for shard_index in 0..SHARD_COUNT {
        let (trigger, group) = ("podium".to_owned(), "mistyped".to_owned());
        let request = AdminRequest::DropGroup { trigger, group, discard_events: false, is_dry_run: false };
        client.send_shard_request(shard_index, request).await.unwrap();
    }

    run_latchdb(cluster.get_directory(), &format!("schema seal results --yes --address {address}")).unwrap();
    assert_eq!(client.check_at_least("wins:p5", 5, WAIT_TIMEOUT).await, Ok(Verdict::Yes));
    assert_eq!(client.get_key_rank("wins:p5", Duration::from_secs(1)).await, Ok(Finality::Pending));
    client.submit_ruling("results:p5-0", [(0, format_result("p5"))]).await.into_result().unwrap();
    let compute_rank = |score| 1 + totals.values().filter(|&&other| other > score).count() as u64;
    for (name, &score) in &totals {
        let rank = client.get_key_rank(format!("wins:{name}"), WAIT_TIMEOUT).await;
        assert_eq!(rank, Ok(Finality::Final(Some(Rank { rank: compute_rank(score), score }))), "{name}");
    }
    assert_eq!(client.get_key_rank("wins:cheat", WAIT_TIMEOUT).await, Ok(Finality::Final(None)));

    assert_eq!(client.get_keyspace_top_scores("wins", 10).await.unwrap(), [4, 4, 4, 4, 4, 4, 4, 4, 4, 3]);
    assert_eq!(client.count_keys_above("wins", 2).await, Ok(12));
    for (order, sign) in [(ScoreOrder::Ascending, 1), (ScoreOrder::Descending, -1)] {
        let mut rows = read_standings(&client, order).await;
        assert!(rows.is_sorted_by_key(|&(_, score)| sign * score), "{rows:?}");
        rows.sort();
        assert_eq!(rows, Vec::from_iter(totals.iter().map(|(name, &score)| (name.clone(), score.min(PROGRESS_CAP)))));
    }

    let winners = totals.iter().map(|(name, &score)| (format!("wins:{name}").into_bytes(), compute_rank(score) as u32));
    let (expected, mut paid) = (BTreeMap::from_iter(winners.filter(|&(_, rank)| rank <= 4)), BTreeMap::new());
    let mut consumer = client.create_feed_consumer(FeedOptions::new("podium", "payer"));
    while paid.len() < expected.len() {
        let events = wait_until("the feed answers", async || consumer.receive_events(WAIT_TIMEOUT).await).await;
        assert!(!events.is_empty(), "received only {paid:?}");
        paid.extend(events.into_iter().map(|event| (event.key, event.position.unwrap())));
    }
    assert_eq!((paid.len(), paid), (6, expected));
    let mut dropped = client.create_feed_consumer(FeedOptions::new("podium", "mistyped"));
    assert_eq!(dropped.receive_events(Duration::ZERO).await.unwrap_err().code, ErrorCode::Retired);
}
