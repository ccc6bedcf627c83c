//! Opens data directories and a backup that an earlier build wrote, and checks their content.
//!
//! A failure means that the disk format changed. Keep reading the old format, or raise its version and add a directory
//! of fixtures with `cargo test --test format_fixtures -- --ignored`. Never rewrite the fixtures of a release.

mod common;

use std::fs;
use std::path::{Path, PathBuf};

use common::{BINARY, RespConnection, WAIT_MS, assert_start_fails, run_against_cluster, run_latchdb};
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};
use latchdb_command::{ClusterId, ReplicaId, WriterId};
use latchdb_replica::Genesis;
use latchdb_server::read_genesis;

const NAMES: [&str; 3] = ["eu-1", "eu-2", "eu-3"];

const SCHEMA: &str = r#"
[keyspaces]
wins = { type = "tally(100)", triggers.prize = { at_least = 2, groups = ["payer"] } }
rounds = { type = "slots(2)" }
shots = { type = "counter" }
best = { type = "max" }
obsolete = { type = "max" }
"#;

const ADDED_SCHEMA: &str = r#"
[keyspaces]
leaders = { type = "top(2)" }
seasons = { type = "map(record(badges: set, fastest: min, wins: tally))", sealable = true }
"#;

const CHECKPOINTED_UPDATES: &[&str] = &[
    "TALLY wins:ada match-1",
    "TALLY wins:ada match-2",
    "FEEDACK prize payer wins:ada",
    "FILL rounds:1 0 ada",
    "FILL rounds:1 1 bob",
    "INCRBY shots:ada 5 DOT {writer_id} 1",
    "MAX best:ada -7",
    "SCORE leaders:may ada 90",
    "SADD seasons:1 gold AT ada AT badges",
    "MIN seasons:1 31 AT ada AT fastest",
    "TALLY seasons:1 match-1 AT ada AT wins",
    "SEAL seasons:1",
];

const LOGGED_UPDATES: &[&str] = &[
    "TALLY wins:bob match-1",
    "TALLY wins:bob match-3",
    "FILL rounds:2 1 eve",
    "INCRBY shots:ada 6 DOT {writer_id} 2",
];

const EXPECTED_ROWS: &str = r#"{"key":"best:ada","value":"-7","state":"open"}
{"key":"leaders:may","member":"ada","value":"90","state":"open"}
{"key":"rounds:1","index":0,"value":"ada","state":"final"}
{"key":"rounds:1","index":1,"value":"bob","state":"final"}
{"key":"rounds:2","index":1,"value":"eve","state":"open"}
{"key":"seasons:1","path":["ada","badges"],"member":"gold","state":"final"}
{"key":"seasons:1","path":["ada","fastest"],"value":"31","state":"final"}
{"key":"seasons:1","path":["ada","wins"],"value":"1","state":"final","tally_total":"1"}
{"key":"shots:ada","value":"11","state":"open"}
{"key":"wins:ada","value":"2","state":"open","tally_total":"2"}
{"key":"wins:bob","value":"2","state":"open","tally_total":"2"}"#;

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1").join(name)
}

fn insert_writer_id(update: &str) -> String {
    update.replace("{writer_id}", &WriterId::new(ReplicaId(0), 1).0.to_string())
}

fn sort_lines(text: &str) -> String {
    let mut lines: Vec<_> = text.lines().collect();
    lines.sort();
    lines.join("\n")
}

/// Leaves out the spare segments, which hold no data.
fn copy_data_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        if !entry.file_name().to_string_lossy().starts_with("spare-") {
            fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
        }
    }
}

async fn assert_content(cluster: &TestCluster) {
    let connection = RespConnection::open(cluster, "eu-1").await;
    connection.run_command::<redis::Value>(&format!("FINAL rounds:1 WAIT {WAIT_MS}")).await;
    connection.run_command::<redis::Value>(&format!("FINAL seasons:1 WAIT {WAIT_MS}")).await;
    assert_eq!(sort_lines(&run_against_cluster(cluster, "export").unwrap()), EXPECTED_ROWS);
    // Event IDs and dots are still recognized.
    connection.retry_update("TALLY wins:ada match-1").await;
    // Version 1 did not record which increment a dot stood for, so this is no `OK`.
    let retry = insert_writer_id("INCRBY shots:ada 5 DOT {writer_id} 1");
    assert_eq!(connection.get_error_code(&retry).await.as_deref(), Some("DUPLICATE"));
    assert_eq!(sort_lines(&run_against_cluster(cluster, "export").unwrap()), EXPECTED_ROWS);
    let event_id = fs::read_to_string(get_fixture_path("event-id.txt")).unwrap();
    assert_eq!(connection.read_feed("prize", "payer", WAIT_MS).await, [("wins:bob".to_owned(), event_id)]);
    assert_eq!(connection.get_error_code("MAX obsolete:a 1").await.as_deref(), Some("RETIRED"));
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    for name in NAMES {
        assert_eq!(cluster.get_status(name, false).await.unwrap().alarms, Vec::<String>::new());
    }
}

#[tokio::test]
async fn serves_data_directories_of_version_1() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], SCHEMA)).await;
    cluster.kill_replicas(&NAMES).unwrap();
    let deployment = cluster.open_deployment().unwrap();
    // The members keep the free ports of this run.
    let mut genesis = read_genesis(&get_fixture_path("genesis.json")).unwrap();
    genesis.members = deployment.get_genesis().members.clone();
    let write_genesis = |name, genesis| {
        let path = deployment.get_replica_directory(name).join("genesis.json");
        fs::write(path, serde_json::to_vec(genesis).unwrap()).unwrap();
    };
    let other_cluster = Genesis { cluster_id: ClusterId(7), ..genesis.clone() };
    let edited = Genesis { schema: genesis.schema.replace("slots(2)", "set"), ..genesis.clone() };
    for name in NAMES {
        fs::remove_dir_all(deployment.get_data_directory(name)).unwrap();
        fs::remove_file(deployment.get_replica_directory(name).join("join-catalog.bin")).unwrap();
        copy_data_directory(&get_fixture_path(name), &deployment.get_data_directory(name));
        // A refused start must not assign the files to the wrong genesis.
        for (wrong_genesis, expected) in
            [(&other_cluster, "belongs to cluster"), (&edited, "does not fit genesis_file")]
        {
            write_genesis(name, wrong_genesis);
            assert_start_fails(&cluster, name, expected).await;
        }
        write_genesis(name, &genesis);
    }
    // The first start converts the directories.
    for _ in 0..2 {
        cluster.kill_replicas(&NAMES).unwrap();
        cluster.restart_replicas(&NAMES).await.unwrap();
        assert_content(&cluster).await;
    }
}

#[tokio::test]
async fn exports_and_restores_backup_of_version_1() {
    let rows = run_latchdb(&get_fixture_path(""), "export --backup-file cluster.backup").unwrap();
    assert_eq!(sort_lines(&rows), EXPECTED_ROWS);
    let backup_file = Some(get_fixture_path("cluster.backup"));
    let options = ClusterOptions { backup_file, ..ClusterOptions::new(&["eu"], "") };
    let cluster = TestCluster::start(BINARY, &options).await;
    // Keys that were final stay final during the hold.
    let connection = RespConnection::open(&cluster, "eu-1").await;
    assert_eq!(connection.run_command::<Vec<String>>(&format!("FINAL rounds:1 WAIT {WAIT_MS}")).await, ["ada", "bob"]);
    run_against_cluster(&cluster, "replica accept-loss --yes").unwrap();
    assert_content(&cluster).await;
}

#[tokio::test]
#[ignore = "writes into the source tree"]
async fn writes_fixtures() {
    fs::create_dir(get_fixture_path("")).expect("the fixtures of this version exist already");
    let config_overrides = vec!["settings.log_segment_bytes = 16384".into()];
    let options = ClusterOptions { config_overrides, ..ClusterOptions::new(&["eu"], SCHEMA) };
    let cluster = TestCluster::start(BINARY, &options).await;
    fs::write(cluster.get_directory().join("added.toml"), ADDED_SCHEMA).unwrap();
    run_against_cluster(&cluster, "schema apply added.toml").unwrap();
    run_against_cluster(&cluster, "schema retire obsolete --yes").unwrap();
    let send_updates = async |updates: &[&str]| {
        let connection = RespConnection::open(&cluster, "eu-1").await;
        for update in updates {
            connection.run_command::<redis::Value>(&insert_writer_id(update)).await;
        }
        connection
    };
    send_updates(CHECKPOINTED_UPDATES).await;

    // A replica writes a checkpoint soon after it starts, and the next one a minute later.
    cluster.restart_replicas(&NAMES).await.unwrap();
    for name in NAMES {
        let count_checkpoints = async || cluster.get_status(name, false).await.unwrap().counters.checkpoints;
        wait_until("a checkpoint is written", async || count_checkpoints().await.checked_sub(1).ok_or(name)).await;
    }
    let events = send_updates(LOGGED_UPDATES).await.read_feed("prize", "payer", WAIT_MS).await;
    run_against_cluster(&cluster, "backup cluster.backup").unwrap();
    cluster.kill_replicas(&NAMES).unwrap();

    fs::write(get_fixture_path("event-id.txt"), &events[0].1).unwrap();
    fs::copy(cluster.get_directory().join("cluster.backup"), get_fixture_path("cluster.backup")).unwrap();
    fs::copy(cluster.get_directory().join("deployment/genesis.json"), get_fixture_path("genesis.json")).unwrap();
    for name in NAMES {
        copy_data_directory(&cluster.find_replica(name).unwrap().data_directory, &get_fixture_path(name));
    }
}
