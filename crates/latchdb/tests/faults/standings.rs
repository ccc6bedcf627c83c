//! Live standings of a large map, whose index each replica derives from however it receives the map.

use std::ops::Range;

use latchdb_client::{ErrorCode, Target, UpdateBatch};
use latchdb_cluster::{Cluster, ClusterOptions, TestCluster, WAIT_TIMEOUT};

use crate::operator::run_operator_command;
use crate::run::BINARY;

const KEYSPACE: &str = "[keyspaces.kills]\ntype = 'map(counter)'\n";
const CAP: i64 = 2990;

fn format_member(score: i64) -> String {
    format!("player-{score:04}")
}

async fn add_members(cluster: &Cluster, scores: Range<i64>) {
    let mut batch = UpdateBatch::default();
    for score in scores {
        let target = Target::new("kills:a").at(format_member(score));
        batch.push_increment(b"kills:a", target.get_path(), score as u64).unwrap();
    }
    cluster.connect_client(&["eu-1"]).await.unwrap().submit_updates(batch).await.into_result().unwrap();
}

/// The map has one member for each score from 1 to `highest_score`.
async fn assert_standings(cluster: &Cluster, highest_score: i64) {
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    let expected =
        Vec::from_iter((500..=highest_score).map(|score| (format_member(score).into_bytes(), score.min(CAP))));
    let expected_top = Vec::from_iter(expected.iter().rev().take(20).map(|&(_, score)| score));
    for name in cluster.list_names().unwrap() {
        let client = cluster.connect_client(&[&name]).await.unwrap();
        assert_eq!(client.get_top_scores("kills:a", 20).await.unwrap(), expected_top, "{name}");
        assert_eq!(client.count_members_above("kills:a", highest_score - 15).await, Ok(15), "{name}");
        assert!(client.get_reached_members("kills:a", 500).await.unwrap() == expected, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn standings_are_added_later_and_survive_restart_repair_and_restore() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], KEYSPACE)).await;
    add_members(&cluster, 1..2001).await;
    let client = cluster.connect_client(&["eu"]).await.unwrap();
    assert_eq!(client.get_top_scores("kills:a", 1).await.unwrap_err().code, ErrorCode::WrongType);

    let schema = format!("{KEYSPACE}progress_cap = {CAP}\nprogress_top = 20\n");
    std::fs::write(cluster.get_directory().join("standings.toml"), schema).unwrap();
    let output = run_operator_command(&cluster, "eu-1", "schema apply standings.toml").await.unwrap();
    assert!(output.contains("added progress_top = 20 to keyspace kills"), "{output}");
    assert_standings(&cluster, 2000).await;

    cluster.kill_replicas(&["eu-3"]).unwrap();
    add_members(&cluster, 2001..3001).await;
    cluster.restart_replicas(&["eu-1", "eu-2", "eu-3"]).await.unwrap();
    assert_standings(&cluster, 3000).await;

    run_operator_command(&cluster, "eu-2", "backup standings.backup").await.unwrap();
    let backup_file = Some(cluster.get_directory().join("standings.backup"));
    let restored =
        cluster.start_sibling(BINARY, &ClusterOptions { backup_file, ..ClusterOptions::new(&["eu"], "") }).await;
    // No log has the restored keys, so the wiped replica gets them in a state delta.
    restored.kill_replicas(&["eu-1"]).unwrap();
    std::fs::remove_dir_all(restored.find_replica("eu-1").unwrap().data_directory).unwrap();
    restored.restart_replicas(&["eu-1"]).await.unwrap();
    assert_standings(&restored, 3000).await;
}
