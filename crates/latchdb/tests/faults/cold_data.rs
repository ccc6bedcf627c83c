//! Real processes with more data than their memory limit.

use std::fs;
use std::ops::Range;
use std::time::Duration;

use latchdb_client::{Client, Operation, Path, Update, UpdateBatch};
use latchdb_cluster::{Cluster, ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};
use latchdb_disk::COLD_FILE_PREFIX;

use crate::common::{BINARY, RespConnection, WAIT_MS, assert_contains, wait_for_exit};
use crate::disk::wipe_disk;
use crate::operator::run_operator_command;
use crate::run::{Run, build_cluster_options};

const SCHEMA: &str = "
keyspaces.rounds = { type = 'slots(1)', triggers.sealed = { outcome = 'sealed', groups = ['payer'] } }
keyspaces.wins = { type = 'tally(100)', triggers.prize = { at_least = 100, groups = ['payer'] } }
";
const LIMIT_BYTES: u64 = 8 << 20;
const ROUND_BYTES: usize = 2000;
/// Four times `LIMIT_BYTES`.
const ROUND_COUNT: u64 = 17_000;

fn format_result(round: u64) -> String {
    format!("{round:.<ROUND_BYTES$}")
}

fn build_options(schema: &str) -> ClusterOptions {
    let settings = [
        format!("settings.memory_limit_bytes = {LIMIT_BYTES}"),
        "settings.checkpoint_interval_ms = 300".into(),
        "settings.replication.cache_bytes_per_region = 100000".into(),
    ];
    ClusterOptions { config_overrides: settings.into(), ..ClusterOptions::new(&["eu"], schema) }
}

async fn complete_rounds(client: &Client, rounds: Range<u64>) {
    for is_acknowledgement in [false, true] {
        wait_until("the rounds are accepted", async || {
            let mut batch = UpdateBatch::default();
            for round in rounds.clone() {
                let (key, result) = (format!("rounds:{round}"), format_result(round));
                let operation = match is_acknowledgement {
                    false => Operation::Fill { index: 0, value: result.as_bytes() },
                    true => Operation::FeedAck { trigger: "sealed", group: "payer" },
                };
                batch.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
            }
            client.submit_updates(batch).await.into_result()?;
            client.get_final(&format!("rounds:{}", rounds.end - 1), WAIT_TIMEOUT).await.map(drop)
        })
        .await;
    }
}

/// `wins:ada` has 60 matches, and only the event of `rounds:unpaid` is pending.
async fn start_filled_cluster() -> TestCluster {
    let cluster = TestCluster::start(BINARY, &build_options(SCHEMA)).await;
    let connection = RespConnection::open(&cluster, "eu-1").await;
    for index in 0..60 {
        connection.retry_update(&format!("TALLY wins:ada match-{index}")).await;
    }
    connection.retry_update("FILL rounds:unpaid 0 result").await;
    let client = cluster.connect_client(&["eu"]).await.unwrap();
    for start in (0..ROUND_COUNT).step_by(200) {
        complete_rounds(&client, start..start + 200).await;
    }
    cluster
}

async fn check_cold_data(cluster: &Cluster, keyspace: &str) {
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    for connection in RespConnection::open_all(cluster).await {
        let status = cluster.get_status(&connection.replica_name, false).await.unwrap();
        assert!(status.memory_bytes < LIMIT_BYTES && status.cold_key_count > ROUND_COUNT / 2, "{status:?}");
        for round in (0..ROUND_COUNT).step_by(997) {
            let values: Vec<String> = connection.run_command(&format!("FINAL {keyspace}:{round} WAIT {WAIT_MS}")).await;
            assert_eq!(values, [format_result(round)]);
            let late_fill = format!("FILL {keyspace}:{} 0 other", round + 1);
            assert_eq!(connection.get_error_code(&late_fill).await.unwrap(), "SEALED");
        }
        connection.retry_update("TALLY wins:ada match-7").await;
        assert_eq!(connection.run_command::<i64>("PROGRESS wins:ada").await, 60);
        let events = connection.read_feed("sealed", "payer", WAIT_MS).await;
        assert_eq!(Vec::from_iter(events.into_iter().map(|event| event.0)), [format!("{keyspace}:unpaid")]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_four_times_the_memory_limit_through_restarts_and_a_damaged_file() {
    let cluster = start_filled_cluster().await;
    check_cold_data(&cluster, "rounds").await;
    cluster.kill_replicas(&["eu"]).unwrap();
    cluster.restart_replicas(&["eu"]).await.unwrap();
    check_cold_data(&cluster, "rounds").await;

    let entries = fs::read_dir(cluster.find_replica("eu-2").unwrap().data_directory).unwrap().flatten();
    let cold_files = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(COLD_FILE_PREFIX));
    let largest = cold_files.max_by_key(|entry| entry.metadata().map_or(0, |metadata| metadata.len())).unwrap();
    // The parity restores at most 16 KiB of a segment.
    let file = fs::File::options().write(true).open(largest.path()).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[0xff; 40 << 10], file.metadata().unwrap().len() / 2).unwrap();
    wait_for_exit(&cluster, "eu-2", "was damaged: start the replica again").await;
    cluster.restart_replicas(&["eu-2"]).await.unwrap();
    check_cold_data(&cluster, "rounds").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backs_up_exports_moves_and_purges_cold_keys() {
    let cluster = start_filled_cluster().await;
    let run_command = async |command: &str| run_operator_command(&cluster, "eu-1", command).await;
    fs::write(cluster.get_directory().join("moved.toml"), "keyspaces.archived = { type = 'slots(1)' }").unwrap();
    wait_until("the keys are moved", async || {
        run_command("schema move rounds archived --schema moved.toml --yes").await
    })
    .await;
    check_cold_data(&cluster, "archived").await;

    run_command("backup cold.backup").await.unwrap();
    let output = run_command("export --output-file rounds.jsonl --keyspace archived").await.unwrap();
    assert_contains(&output, &format!("Exported {} rows", ROUND_COUNT + 1));
    let backup_file = Some(cluster.get_directory().join("cold.backup"));
    let restored = cluster.start_sibling(BINARY, &ClusterOptions { backup_file, ..build_options("") }).await;
    check_cold_data(&restored, "archived").await;

    RespConnection::open(&cluster, "eu-1").await.retry_update("FEEDACK sealed payer archived:unpaid").await;
    wait_until("the keyspace is retired", async || run_command("schema retire archived --yes").await).await;
    wait_until("only the files of `wins` remain", async || {
        let entries = fs::read_dir(cluster.find_replica("eu-2").unwrap().data_directory).unwrap().flatten();
        let cold_files = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(COLD_FILE_PREFIX));
        let size: u64 = cold_files.map(|entry| entry.metadata().map_or(0, |metadata| metadata.len())).sum();
        (size < 20_000).then_some(()).ok_or(format!("the cold files have {size} bytes"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_every_guarantee_while_every_key_is_evicted() {
    let mut options = build_cluster_options(&["eu", "us"], 3);
    options.config_overrides.push("settings.eviction_threshold_bytes = 0".into());
    let run = Run::start_with_options(&options, |workload| workload.pause = Duration::from_millis(20)).await;
    run.apply_load(2).await;
    run.partition_network(&["eu", "us"]).await;
    run.apply_load(2).await;
    run.kill_replicas(&["eu-2", "us-1"]);
    wipe_disk(&run, "us-1");
    run.apply_load(1).await;
    assert!(run.cluster.get_status("eu-1", false).await.unwrap().counters.cold_loads > 0);
    run.heal_and_check_history().await;
}
