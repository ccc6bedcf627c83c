//! `latchdb bench` against real processes: it passes on a correct cluster, and fails when answers are wrong.

mod common;

use std::net::TcpListener;
use std::time::Duration;

use common::{BINARY, RespConnection};
use latchdb_bench::workload::{Cell, Dataset, Family, KeyNamer, NameStyle, format_schema};
use latchdb_cluster::{ClusterOptions, TestCluster};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;

const SMALL_RUN: &str = "run --cluster cluster.json --keys 3000 --rate 4000 --warmup-s 1 --duration-s 2 \
    --probe-rate 20 --send-interval-us 10000 --answer-timeout-s 60 --json";

/// A working directory, and the cluster that its `cluster.json` describes.
struct Fixture {
    cluster: TestCluster,
    directory: TempDir,
}

impl Fixture {
    async fn start(regions: &[&str]) -> Fixture {
        Fixture::start_with_schema(regions, &format_schema(Some("eu"), "failure_group", false)).await
    }

    async fn start_with_schema(regions: &[&str], schema: &str) -> Fixture {
        let cluster = TestCluster::start(BINARY, &ClusterOptions::new(regions, schema)).await;
        let directory = tempfile::tempdir().unwrap();
        let manifest = serde_json::to_vec(&cluster.load_manifest().unwrap()).unwrap();
        std::fs::write(directory.path().join("cluster.json"), manifest).unwrap();
        Fixture { cluster, directory }
    }

    /// Returns the standard output, or both outputs if `latchdb` fails.
    async fn run_latchdb(&self, arguments: &str) -> Result<String, String> {
        let mut command = Command::new(BINARY);
        command.current_dir(self.directory.path()).args(arguments.split_whitespace()).kill_on_drop(true);
        let output = command.output().await.unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        if output.status.success() { Ok(stdout) } else { Err(stdout + &stderr) }
    }

    async fn run_benchmark(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_latchdb(&format!("bench {arguments}")).await.unwrap()).unwrap()
    }
}

#[tokio::test]
async fn two_generators_verify_a_run_and_record_a_valid_history() {
    let fixture = Fixture::start(&["eu", "us"]).await;
    fixture
        .run_benchmark("preload --cluster cluster.json --keys 3000 --history preload --history-sample 3 --json")
        .await;
    let coordinator = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let run_generator = async |index: usize, region: &str| {
        let arguments = format!(
            "bench {SMALL_RUN} --home-region eu --mix slots=10 --hot-counter-rate 100 --feed-consumers 2 --generators 2 \
             --generator {index} --region {region} --coordinator {coordinator} --output result{index} \
             --history history{index} --history-sample 3"
        );
        fixture.run_latchdb(&arguments).await.unwrap();
    };
    tokio::join!(run_generator(0, "us"), run_generator(1, "eu"));

    let report = fixture.run_benchmark("report result0 result1 --json").await;
    assert_eq!(report["wrong_answers"]["count"], 0);
    let count_samples = |metric: &str| report["latencies"][metric]["sample_count"].as_u64().unwrap();
    assert_eq!((count_samples("slowest_threshold"), count_samples("threshold")), (40, 40 * 6));
    assert_eq!(count_samples("sealed"), count_samples("slowest_sealed") * 6);
    assert_eq!(count_samples("home_sealed"), count_samples("slowest_home_sealed") * 3);
    assert!(report["exact_read_back_count"].as_u64().unwrap() > 500, "{report}");
    assert!(report["counts"]["verified_feed_events"].as_u64().unwrap() > 40, "{report}");

    fixture.run_latchdb("check preload history0 history1").await.unwrap();
    let error = fixture.run_latchdb("bench report result1").await.unwrap_err();
    assert!(error.contains("results are from generators [1]: expected 0..2"), "{error}");
}

#[tokio::test]
async fn repeated_runs_pass_until_an_unscheduled_update_changes_an_answer() {
    let fixture = Fixture::start(&["eu"]).await;
    for arguments in ["--new-key-percent 50", "--distribution uniform"] {
        assert_eq!(fixture.run_benchmark(&format!("{SMALL_RUN} {arguments}")).await["wrong_answers"]["count"], 0);
    }

    // The model does not know these updates, so to the benchmark the cluster has invented them.
    let namer = KeyNamer::new(&Dataset::new("player", 3_000, NameStyle::Numeric), 2);
    let popular_key = namer.describe_cell(Cell { family: Family::Best, player: 0 });
    let connection = RespConnection::open(&fixture.cluster, "eu-1").await;
    connection.retry_update(&format!("MAX {popular_key} 1000000000")).await;
    let output = fixture.run_latchdb(&format!("bench {SMALL_RUN}")).await.unwrap_err();
    assert!(output.contains(&format!("{popular_key} reached")), "{output}");
}

#[tokio::test]
async fn uncapped_tallies_are_verified_beyond_the_prize() {
    let fixture = Fixture::start_with_schema(&["eu"], &format_schema(None, "failure_group", true)).await;
    let arguments = format!("{SMALL_RUN} --names uuid --mix tally=100 --history history --history-sample 3");
    assert_eq!(fixture.run_benchmark(&arguments).await["wrong_answers"]["count"], 0);
    fixture.run_latchdb("check history").await.unwrap();

    let namer = KeyNamer::new(&Dataset::new("player", 3_000, NameStyle::Uuid), 1);
    let popular_key = namer.describe_cell(Cell { family: Family::Wins, player: 0 });
    let connection = RespConnection::open(&fixture.cluster, "eu-1").await;
    assert!(connection.is_at_least(&popular_key, 101).await);
    // A model with a cap would accept any value of this key.
    connection.retry_update(&format!("TALLY {popular_key} unscheduled 1000000")).await;
    let output = fixture.run_latchdb(&format!("bench {arguments}")).await.unwrap_err();
    assert!(output.contains(&format!("{popular_key} reached")), "{output}");
}

#[tokio::test]
async fn answer_before_its_deciding_update_fails_the_run() {
    let fixture = Fixture::start(&["eu"]).await;
    // The deciding update of this probe is scheduled after the end of the run, so no timing can excuse its event.
    let connection = RespConnection::open(&fixture.cluster, "eu-1").await;
    connection.retry_update("TALLY wins:player:probe:0:1000 unscheduled 100").await;
    let output = fixture.run_latchdb(&format!("bench {SMALL_RUN}")).await.unwrap_err();
    assert!(output.contains("wins:player:probe:0:1000 is DecidedEvent before its deciding update"), "{output}");
}

#[tokio::test]
async fn retrying_run_counts_each_update_once_despite_an_outage() {
    let fixture = Fixture::start(&["eu"]).await;
    let interrupt_run = async {
        let connection = RespConnection::open(&fixture.cluster, "eu-1").await;
        let namer = KeyNamer::new(&Dataset::new("player", 3_000, NameStyle::Numeric), 0);
        while !connection.is_at_least(&namer.describe_cell(Cell { family: Family::Shots, player: 0 }), 1).await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        fixture.cluster.partition_network(&["eu-1", "eu-2", "eu-3"]).await.unwrap();
        // The client library gives up after its `request_timeout` of 10 s.
        tokio::time::sleep(Duration::from_secs(13)).await;
        fixture.cluster.heal_network().await.unwrap();
    };
    let arguments = format!("{SMALL_RUN} --retry --history history --history-sample 3");
    let (report, ()) = tokio::join!(fixture.run_benchmark(&arguments), interrupt_run);

    for kind in ["tally", "counter", "max", "leaderboard"] {
        let summary = &report["kinds"][kind];
        assert!(summary["retried_count"].as_u64().unwrap() > 0, "{kind}: {summary}");
        assert_eq!(summary["latency"]["miss_count"], 0, "{kind}: {summary}");
        let rows = report["timeline"].as_array().unwrap().iter();
        let acknowledged_count: u64 = rows.map(|row| row["kinds"][kind]["acknowledged_count"].as_u64().unwrap()).sum();
        assert_eq!(summary["acknowledged_count"], acknowledged_count, "{kind}");
    }
    assert_eq!(report["exact_read_back_count"], report["read_back_count"]);
    fixture.run_latchdb("check history").await.unwrap();
}

#[tokio::test]
async fn closed_loop_benchmarks_verify_their_answers() {
    let fixture = Fixture::start(&["eu"]).await;
    let saturate =
        "saturate --cluster cluster.json --keys 5000 --connections 3 --pipeline 50 --warmup-s 0 --duration-s 1";
    for mode in ["client", "client-calls", "resp", "client --queries", "resp --queries"] {
        let report = fixture.run_benchmark(&format!("{saturate} --json --interface {mode}")).await;
        assert!(report["verified_count"].as_u64().unwrap() > 0, "{mode}: {report}");
    }
    let report = fixture.run_benchmark("waiting --cluster cluster.json --queries 5000 --connections 4 --json").await;
    assert_eq!((&report["latency"]["sample_count"], &report["latency"]["miss_count"]), (&5_000.into(), &0.into()));
    let report = fixture.run_benchmark("commands --cluster cluster.json --requests 2 --pipeline 3 --json").await;
    assert!(report["timings"].as_array().unwrap().iter().all(|timing| timing["latency"]["sample_count"] == 6));
}

#[tokio::test]
async fn invalid_parameters_are_named() {
    let fixture = Fixture::start(&["eu"]).await;
    for (arguments, expected) in [
        ("--mix talley=3", "--mix names \"talley\": expected one of tally, counter"),
        ("--region-weights eu=0", "every weight in --region-weights is 0"),
        ("--home-region mars", "--home-region \"mars\" is not a region"),
        ("--generator 1", "--generator 1 is out of range: expected 0..1"),
        ("--generators 2 --output result", "requires --coordinator"),
        ("--output missing/result", "cannot write --output missing/result"),
    ] {
        let error = fixture.run_latchdb(&format!("bench {SMALL_RUN} {arguments}")).await.unwrap_err();
        assert!(error.contains(expected), "{arguments}: {error}");
    }
}
