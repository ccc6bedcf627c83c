//! `bench` and `check`.

use crate::common::{SCHEMA, assert_contains, run_latchdb};
use crate::harness::ShardedCluster;

#[tokio::test(flavor = "multi_thread")]
async fn benchmarks_verify_every_shard() {
    let cluster =
        ShardedCluster::start(&["eu"], 2, &latchdb_bench::workload::format_schema(None, "failure_group", false)).await;
    let run_bench = |arguments: &str| {
        let output = run_latchdb(cluster.get_directory(), &format!("bench --json {arguments} --cluster cluster.json"));
        serde_json::from_str::<serde_json::Value>(&output.unwrap()).unwrap()
    };
    // The leaderboard is one key, and the preload registers itself in another.
    assert!(
        (3_002..=3_003).contains(&run_bench("preload --keys 3000 --history 0.jsonl")["key_count"].as_u64().unwrap())
    );
    let report = run_bench("run --keys 3000 --rate 4000 --warmup-s 0 --duration-s 2 --history 1.jsonl");
    assert_eq!(report["replicas"].as_array().unwrap().len(), 6);
    assert!(
        report["errors"].get("MOVED").is_none() && report["exact_read_back_count"].as_u64() > Some(100),
        "{report}"
    );
    assert_contains(&run_latchdb(cluster.get_directory(), "check 0.jsonl 1.jsonl").unwrap(), " 0 violations");
    run_bench("saturate --interface resp --keys 4000 --connections 2 --pipeline 10 --warmup-s 0 --duration-s 1");
    run_bench("waiting --queries 100 --connections 2");
    run_bench("commands --requests 2");
}

#[tokio::test(flavor = "multi_thread")]
async fn records_valid_history() {
    let cluster = ShardedCluster::start(&["eu"], 2, SCHEMA).await;
    let command = "check record --cluster cluster.json --duration-seconds 3 --session-count 16 --output history.jsonl";
    assert_contains(&run_latchdb(cluster.get_directory(), command).unwrap(), " 0 violations");
}
