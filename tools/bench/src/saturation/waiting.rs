//! Many queries that wait at one replica, and the time to answer them once updates decide them.

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::Args;
use futures::future::try_join_all;
use indicatif::HumanCount;
use serde::Serialize;

use super::counters::{Counters, VISIBILITY_POLL_INTERVAL, generate_dataset_name};
use super::driver::Driver;
use crate::cluster::{Cluster, ClusterOptions};
use crate::connection::Connection;
use crate::latency::{Latencies, LatencySummary};
use crate::model::WrongAnswers;
use crate::router::Router;
use crate::workload::NameStyle;

const POSTING_TIMEOUT: Duration = Duration::from_secs(60);
const QUERY_WAIT: Duration = Duration::from_secs(180);

#[derive(Clone, Debug, Args)]
pub struct WaitingOptions {
    #[command(flatten)]
    pub cluster: ClusterOptions,
    /// Waiting queries, each on its own counter, all at the first replica
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..=20_000_000))]
    pub queries: u64,
    /// Queries in each request
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=2_000))]
    pub queries_per_request: u64,
    /// Connections that share the requests
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub connections: u32,
}

#[derive(Debug, Serialize)]
pub struct WaitingReport {
    pub posting_ms: u64,
    /// From the first update until the last answer.
    pub answering_ms: u64,
    /// From the submission of the update that decides a request until its answer.
    pub latency: LatencySummary,
    pub wrong_answers: WrongAnswers,
}

impl fmt::Display for WaitingReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (count, posting_ms, answering_ms) =
            (HumanCount(self.latency.sample_count), self.posting_ms, self.answering_ms);
        writeln!(formatter, "{count} queries: posted in {posting_ms} ms, decided and answered in {answering_ms} ms")?;
        write!(formatter, "{}  (ms)\n{}\n{}", LatencySummary::HEADER, self.latency, self.wrong_answers)
    }
}

pub async fn measure_waiting_queries(options: &WaitingOptions) -> anyhow::Result<WaitingReport> {
    let cluster = Cluster::read_file(&options.cluster.cluster_file)?;
    let (replica, router) = (cluster.get_first_replica(), Router::fetch(&cluster, &options.cluster.credentials).await?);
    let connect = || Connection::connect_pinned(replica, &options.cluster.credentials);
    let counters =
        Arc::new(Counters::new(generate_dataset_name(&router, replica.shard), options.queries, NameStyle::Numeric));
    let mut writer = [Driver::Batches(connect().await?)];
    counters.load_values(&mut writer, &mut []).await?;
    let connections = try_join_all((0..options.connections).map(async |_| connect().await.map(Arc::new))).await?;
    let count_waiting_requests = async || anyhow::Ok(connections[0].get_status(false).await?.waiting_request_count);

    let (posting_start, earlier_count) = (Instant::now(), count_waiting_requests().await?);
    let (mut requests, mut submission_times) = (Vec::new(), Vec::new());
    for chunk in counters.list_chunks(0, 1) {
        let submission_time = Arc::new(OnceLock::new());
        for values in chunk.chunks(options.queries_per_request as usize) {
            let thresholds = Vec::from_iter(values.iter().map(|&(cell, value)| (cell, value + 1)));
            let (connection, counters) = (connections[requests.len() % connections.len()].clone(), counters.clone());
            let submission_time = submission_time.clone();
            requests.push(tokio::spawn(async move {
                let answers = connection.check_thresholds(&counters.namer, &thresholds, QUERY_WAIT).await;
                (thresholds, answers, submission_time.get().map(Instant::elapsed))
            }));
        }
        submission_times.push(submission_time);
    }
    let count_finished_requests = || requests.iter().filter(|request| request.is_finished()).count() as u64;
    while count_waiting_requests().await? + count_finished_requests() < earlier_count + requests.len() as u64 {
        ensure!(
            posting_start.elapsed() < POSTING_TIMEOUT,
            "the requests were not all waiting after {POSTING_TIMEOUT:?}"
        );
        tokio::time::sleep(VISIBILITY_POLL_INTERVAL).await;
    }

    let (posting_ms, answering_start) = (posting_start.elapsed().as_millis() as u64, Instant::now());
    for (chunk, submission_time) in counters.list_chunks(0, 1).zip(submission_times) {
        let amounts = Vec::from_iter(chunk.into_iter().map(|(cell, _)| (cell, 1)));
        submission_time.get_or_init(Instant::now);
        let failures = writer[0].increment_counters(&counters.namer, &amounts).await?;
        ensure!(failures.is_empty(), "a deciding update failed: {}", failures[0].error);
    }
    let (mut latencies, mut wrong_answers) = (<Latencies>::default(), WrongAnswers::default());
    for request in requests {
        let (thresholds, answers, latency) = request.await?;
        let reached_count = answers.unwrap_or_default().iter().filter(|&&is_reached| is_reached).count();
        if reached_count > 0 && latency.is_none() {
            let key = counters.namer.describe_cell(thresholds[0].0);
            wrong_answers.record_answer(format!("the request for {key} was answered before its updates were sent"));
        }
        latencies.record_samples(latency.map(|latency| latency.as_micros() as u64), reached_count as u64);
        latencies.record_samples(None, (thresholds.len() - reached_count) as u64);
    }
    let answering_ms = answering_start.elapsed().as_millis() as u64;
    Ok(WaitingReport { posting_ms, answering_ms, latency: latencies.compute_summary(), wrong_answers })
}
