//! Measures the client's own costs on one thread, against a cluster with the keyspaces `shots` (counter) and `best` (max).
//!
//! - `client_speed throughput ADDRESS..` reports the rate, and this thread's CPU time per item (Linux only).
//! - `client_speed latency ADDRESS..` sends 20,000 single increments a second for 10 s, open-loop. Pause or kill the
//!   first replica meanwhile to measure hedging and failover. `latency-unhedged` does the same without hedging.

use std::time::{Duration, Instant};

use latchdb_client::{Client, ClientOptions, Operation, Path, Update, UpdateBatch, Verdict};
use tokio::task::JoinSet;

const KEY_COUNT: usize = 4096;
const BATCH_SIZE: usize = 1000;

#[derive(Clone, Copy, Debug)]
enum Call {
    IncrementBatch,
    MaxBatch,
    SingleIncrement,
    SingleQuery,
}

fn read_cpu_nanoseconds() -> f64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    statistics.split(' ').next().and_then(|field| field.parse().ok()).unwrap_or(f64::NAN)
}

/// Returns the number of items that succeeded.
async fn run_call(client: &Client, call: Call, keys: &[String], index: usize) -> usize {
    let key = &keys[index % KEY_COUNT];
    let mut batch = UpdateBatch::default();
    let batch_keys = keys.iter().cycle().skip(index % KEY_COUNT).take(BATCH_SIZE).map(String::as_bytes);
    match call {
        Call::SingleIncrement => return client.increment_counter(key, 1).await.is_acknowledged().into(),
        Call::SingleQuery => return (client.check_at_least(key, 1, Duration::ZERO).await == Ok(Verdict::Yes)).into(),
        Call::IncrementBatch => batch_keys.for_each(|key| batch.push_increment(key, Path::ROOT, 1).unwrap()),
        Call::MaxBatch => {
            let operation = Operation::Max(index as i64);
            batch_keys.for_each(|key| batch.push(&Update { key, path: Path::ROOT, operation }).unwrap());
        }
    }
    BATCH_SIZE - client.submit_updates(batch).await.get_failures().len()
}

async fn measure_throughput(client: &Client, call: Call, task_count: usize) {
    let keyspace = if matches!(call, Call::MaxBatch) { "best" } else { "shots" };
    let keys: std::sync::Arc<[String]> = (0..KEY_COUNT).map(|index| format!("{keyspace}:player:{index:08}")).collect();
    let (start, start_cpu) = (Instant::now(), read_cpu_nanoseconds());
    let run_task = |task_index| {
        let (client, keys) = (client.clone(), keys.clone());
        async move {
            let mut item_count = 0;
            while start.elapsed() < Duration::from_secs(2) {
                item_count += run_call(&client, call, &keys, task_index + item_count).await;
            }
            item_count
        }
    };
    let item_count =
        (0..task_count).map(run_task).collect::<JoinSet<_>>().join_all().await.iter().sum::<usize>() as f64;
    let (rate, cpu) = (item_count / start.elapsed().as_secs_f64(), (read_cpu_nanoseconds() - start_cpu) / item_count);
    println!("{call:?}, {task_count} tasks: {rate:.0} items/s, {cpu:.0} ns of client CPU an item");
}

async fn measure_latency(client: &Client) {
    let mut calls = JoinSet::new();
    let mut ticks = tokio::time::interval(Duration::from_millis(1));
    for _ in 0..10_000 {
        let scheduled_at = ticks.tick().await;
        for _ in 0..20 {
            let client = client.clone();
            calls.spawn(async move {
                (!client.increment_counter("shots:a", 1).await.is_acknowledged(), scheduled_at.elapsed())
            });
        }
    }
    let results = calls.join_all().await;
    let mut latencies: Vec<_> = results.iter().map(|result| result.1).collect();
    latencies.sort();
    for (name, per_mille) in [("p50", 500), ("p99", 990), ("p99.9", 999), ("max", 1000)] {
        print!("{name} {:.1?}, ", latencies[(latencies.len() - 1) * per_mille / 1000]);
    }
    println!("{} not acknowledged", results.iter().filter(|result| result.0).count());
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mode = std::env::args().nth(1).unwrap_or_default();
    let options = ClientOptions {
        is_hedging_enabled: mode != "latency-unhedged",
        ..ClientOptions::new(std::env::args().skip(2))
    };
    let client = Client::connect(options).await?;
    match mode.as_str() {
        "latency" | "latency-unhedged" => measure_latency(&client).await,
        "throughput" => {
            use Call::*;
            for (call, task_count) in [
                (IncrementBatch, 32),
                (MaxBatch, 32),
                (SingleIncrement, 8192),
                (SingleQuery, 8192),
                (SingleIncrement, 1),
                (SingleQuery, 1),
            ] {
                measure_throughput(&client, call, task_count).await;
            }
        }
        _ => return Err(format!("invalid mode {mode:?}: expected throughput, latency or latency-unhedged").into()),
    }
    println!("{:?}", client.get_statistics());
    Ok(())
}
