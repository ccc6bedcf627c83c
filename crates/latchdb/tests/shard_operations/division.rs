//! `restore --shards`.

use std::collections::BTreeSet;
use std::path::Path;

use latchdb_cluster::{ClusterOptions, TestCluster, wait_until};

use crate::common::{BINARY, WAIT_MS, assert_contains, run_latchdb};
use crate::harness::ShardedCluster;

const SCHEMA: &str = r#"
[keyspaces]
old_wins = { type = "tally(3)", triggers.prize = { at_least = 2, groups = ["payer"] } }
laps = { type = "max", triggers.podium = { at_least = 1, first = 3, groups = ["payer"] } }
heats = { type = "max", triggers.heat = { at_least = 1, first = 50, groups = ["payer"] } }
cups = { type = "max", hash_tag = "cup", triggers.cup = { at_least = 1, first = 2, groups = ["payer"] } }
rounds = { type = "slots(2)", triggers.decided = { outcome = "decided", groups = ["payer"] } }
shots = { type = "counter", progress_cap = 1000 }
"#;
const TRIGGERS: [&str; 6] = ["prize", "bonus", "podium", "heat", "cup", "decided"];
const PLAYER_COUNT: usize = 24;

/// A trigger, a key, an event ID, and the position in a race.
type Event = Vec<String>;

async fn list_events(cluster: &ShardedCluster, triggers: &[&str], group: &str) -> Vec<Event> {
    let mut events = Vec::new();
    for (shard, connection) in cluster.connections.iter().enumerate() {
        for trigger in triggers {
            let command = format!("FEED {trigger} {group} SHARD {shard} {}", cluster.connections.len());
            let read_page = async || connection.try_command::<(String, Vec<Event>)>(&command).await;
            let (_cursor, page) = wait_until("the feed answers", read_page).await;
            events.extend(page.into_iter().map(|event| [vec![trigger.to_string()], event].concat()));
        }
    }
    events.sort();
    events
}

/// It has no idempotency key, so it fails if an acknowledged event is delivered again.
#[derive(Default)]
struct Payer(BTreeSet<(String, String)>);

impl Payer {
    async fn pay_events(&mut self, cluster: &ShardedCluster, stride: usize) {
        for event in list_events(cluster, &TRIGGERS, "payer").await.into_iter().step_by(stride) {
            assert!(self.0.insert((event[0].clone(), event[1].clone())), "{event:?} is paid twice");
            cluster.write_update(&format!("FEEDACK {} payer {}", event[0], event[1])).await;
        }
    }
}

async fn write_for_players(cluster: &ShardedCluster, players: impl Iterator<Item = usize>, templates: &[&str]) {
    for player in players {
        for template in templates {
            cluster.write_update(&template.replace('#', &player.to_string())).await;
        }
    }
}

/// Checks that the new cluster has the rows and the unacknowledged events of `source`, and rejects its session.
async fn divide_cluster(source: ShardedCluster, shard_count: usize) -> ShardedCluster {
    source.run_command("backup source.backup").unwrap();
    let restored = source.restore_sibling(source.get_directory().join("source.backup"), shard_count).await;
    for shard in source.map.iter().flat_map(|map| map.get_shards()) {
        assert!(restored.map.as_ref().unwrap().get_shards().iter().any(|new| new.first_slot == shard.first_slot));
    }
    restored.run_command("replica accept-loss --yes").unwrap();
    assert_eq!(restored.export_rows(""), source.export_rows(""));
    assert_eq!(list_events(&restored, &TRIGGERS, "payer").await, list_events(&source, &TRIGGERS, "payer").await);
    let token: String = source.connections[0].run_command("SESSION").await;
    let query = format!("PROGRESS wins:1 AFTER {token}");
    assert_eq!(restored.find_connection(&query).get_error_code(&query).await.as_deref(), Some("ERR"));
    restored
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_each_prize_once_through_two_divisions() {
    let config_overrides = vec!["settings.eviction_threshold_bytes = 1".to_owned()];
    let options = ClusterOptions { config_overrides, ..ClusterOptions::new(&["eu"], SCHEMA) };
    let (mut cluster, mut payer) =
        (ShardedCluster::connect(TestCluster::start(BINARY, &options).await).await, Payer::default());
    let writer_id: String = cluster.connections[0].run_command("WRITER").await;
    let increment = &format!("INCRBY shots:# 5 DOT {writer_id} #");
    let round = ["FILL rounds:# 0 ada", "FILL rounds:# 0 eve", "FILL rounds:# 1 bob", "RULE rounds:# 0 eve"];
    write_for_players(&cluster, 1..=PLAYER_COUNT, &["TALLY old_wins:# first", "MAX laps:# 1", increment]).await;
    write_for_players(&cluster, 1..=PLAYER_COUNT / 2, &["TALLY old_wins:# second", "MAX heats:# 1"]).await;
    write_for_players(&cluster, 1..=4, &round).await;
    cluster.write_update("MAX cups:{cup}0 1").await;
    cluster.run_command("schema seal heats --yes").unwrap();
    cluster.write_file("moved.toml", "keyspaces.wins.type = 'tally(3)'");
    cluster.run_command("schema move old_wins wins --schema moved.toml --yes").unwrap();
    cluster.write_file(
        "bonus.toml",
        "keyspaces.wins = { type = 'tally(3)', triggers.bonus = { at_least = 2, groups = ['payer'] } }",
    );
    cluster.run_command("schema apply bonus.toml --no-backfill").unwrap();
    let count_cold_files = async || cluster.get_status("eu-1", false).await.unwrap().cold_file_count;
    wait_until("keys are evicted", async || count_cold_files().await.checked_sub(1).ok_or("none is cold")).await;

    for shard_count in [2, 3] {
        payer.pay_events(&cluster, 2).await;
        cluster = divide_cluster(cluster, shard_count).await;
        write_for_players(&cluster, 1..=PLAYER_COUNT, &["TALLY wins:# first"]).await;
        write_for_players(&cluster, 1..=PLAYER_COUNT, &[&format!("MAX laps:late-{shard_count}-# 1")]).await;
        for player in 1..=PLAYER_COUNT {
            let retry = increment.replace('#', &player.to_string());
            assert_eq!(cluster.find_connection(&retry).get_error_code(&retry).await.as_deref(), Some("DUPLICATE"));
            assert_eq!(cluster.send_query::<usize>(&format!("PROGRESS shots:{player}")).await, 5);
            let expected_wins = if player <= PLAYER_COUNT / 2 { 2 } else { 1 };
            assert_eq!(cluster.send_query::<usize>(&format!("PROGRESS wins:{player}")).await, expected_wins);
        }
    }
    assert_eq!(cluster.send_query::<Vec<String>>(&format!("OUTCOME rounds:3 WAIT {WAIT_MS}")).await, ["eve", "bob"]);
    write_for_players(&cluster, 1..=PLAYER_COUNT, &["TALLY wins:# second", "MAX cups:{cup}# 1"]).await;
    payer.pay_events(&cluster, 1).await;
    let counts = TRIGGERS.map(|trigger| payer.0.iter().filter(|payment| payment.0 == trigger).count());
    assert_eq!(counts, [PLAYER_COUNT, PLAYER_COUNT / 2, 3, PLAYER_COUNT / 2, 2, 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn divides_backup_of_release_0_3_0_unless_its_race_is_undecided() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.3.0");
    let backup_file = Some(fixtures.join("restored/cluster.backup"));
    let options = ClusterOptions { shard_count: 2, backup_file, ..ClusterOptions::new(&["eu"], "") };
    let cluster = ShardedCluster::connect(TestCluster::start(BINARY, &options).await).await;
    let expected: serde_json::Value =
        serde_json::from_slice(&std::fs::read(fixtures.join("restored/contents.json")).unwrap()).unwrap();
    // Release 0.3.0 does not repeat the `value` of a tally in `tally_total`, the last field.
    let remove_total =
        |row: String| row.split_once(",\"tally_total").map_or(row.clone(), |(start, _)| format!("{start}}}"));
    assert_eq!(serde_json::Value::from_iter(cluster.export_rows("").into_iter().map(remove_total)), expected["export"]);
    let sharded_backup = fixtures.with_file_name("backup-version-3/cluster.backup");
    assert_eq!(cluster.export_rows(&format!("--backup-file {}", sharded_backup.display())), cluster.export_rows(""));
    for (trigger, group) in [("prize", "payer"), ("race", "payer"), ("decided", "brackets")] {
        let event_ids = list_events(&cluster, &[trigger], group).await.into_iter().map(|event| event[2].clone());
        let expected_events = expected[format!("FEED {trigger} {group}")].as_array().unwrap();
        assert_eq!(Vec::from_iter(event_ids), Vec::from_iter(expected_events.iter().map(|event| event[1].clone())));
    }

    let backup_file = fixtures.join("original/cluster.backup");
    let command = format!(
        "restore {} --shards 2 --topology deployment/members.toml --output-directory restored",
        backup_file.display()
    );
    assert_contains(
        &run_latchdb(cluster.get_directory(), &command).unwrap_err(),
        "the race of trigger \"race\" is undecided",
    );
    assert!(!cluster.get_directory().join("restored").exists());
}
