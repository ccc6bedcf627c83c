//! Runs a large cluster under steady load, to compare variants of the protocol. It checks no guarantee.

mod options;
mod report;

use std::collections::HashMap;

use latchdb_command::{
    ClusterId, Condition, Operation, Path, Query, QueryPacker, Request, ResponseBody, Threshold, Update, UpdatePacker,
};
use latchdb_replica::{Genesis, RequestId, Settings};

pub use options::LoadOptions;
pub use report::LoadReport;
use report::{MISS, list_totals};

use crate::cluster::{Cluster, NodeIndex, Notice, ProcessorModel, Reply, StopKind, TcpLoss};
use crate::random::Random;
use crate::scenario::define_members;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::violation::{Violation, ensure};

const SCHEMA: &str = "[keyspaces.best]\ntype = \"max\"\n[keyspaces.rounds]\ntype = \"slots(1)\"\n";
/// Those of `latchdb bench --round-trip-ms peak`.
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [1, 65, 85, 160, 115],
    [65, 1, 145, 105, 175],
    [85, 145, 1, 225, 205],
    [160, 105, 225, 1, 260],
    [115, 175, 205, 260, 1],
];
const KEY_COUNT: u64 = 1_000;
/// A replica gets at most one request in this interval, on average.
const REQUEST_INTERVAL: Micros = 5 * MILLISECOND;
const OBSERVER_COUNT_PER_REGION: usize = 10;
const ANSWER_TIMEOUT: Micros = 5 * SECOND;
const START_TIMEOUT: Micros = 30 * SECOND;
const STEP: Micros = 100;

#[derive(Clone, Copy)]
enum Measurement {
    Acknowledgement,
    Threshold,
    Seal,
}

struct LoadRun<'a> {
    options: &'a LoadOptions,
    cluster: Cluster,
    random: Random,
    /// The running replicas.
    nodes: Vec<NodeIndex>,
    /// The measured requests without a reply, each with the time from which its latency counts.
    pending: HashMap<RequestId, (Measurement, Micros)>,
    /// The key of each unanswered update that closes one. It is sent to another replica if it fails, as by a client.
    pending_fills: HashMap<RequestId, String>,
    report: LoadReport,
}

pub fn run_load(options: &LoadOptions) -> Result<LoadReport, Violation> {
    let mut random = Random::new(options.seed);
    let cluster = start_cluster(options, random.fork())?;
    let nodes = cluster.list_nodes().collect();
    let mut run = LoadRun {
        options,
        cluster,
        random,
        nodes,
        pending: HashMap::new(),
        pending_fills: HashMap::new(),
        report: LoadReport::default(),
    };
    run.wait_until_ready()?;
    for _ in 0..SECOND / STEP {
        run.run_step(false)?;
    }
    for node in (0..usize::from(options.region_size)).step_by(3).take(options.failure_count) {
        run.cluster.stop_process(node, StopKind::PowerLoss)?;
    }
    run.nodes = run.cluster.list_running_nodes().collect();
    let initial_totals = list_totals(&run.cluster);
    for _ in 0..options.duration_s * SECOND / STEP {
        run.run_step(true)?;
    }
    let totals = list_totals(&run.cluster).into_iter().zip(initial_totals);
    run.report.rates =
        totals.map(|((name, last), (_, first))| (name, (last - first) / options.duration_s as f64)).collect();
    // Every request gets a reply, at the latest at its timeout.
    while !run.pending.is_empty() {
        run.run_step(false)?;
    }
    Ok(run.report)
}

fn start_cluster(options: &LoadOptions, random: Random) -> Result<Cluster, Violation> {
    let members = define_members(&vec![options.region_size.into(); options.region_count.into()]);
    let mut settings = Settings::default();
    settings.replication.wide_area_copies = options.wide_area_copies.into();
    // All replicas share the memory of one machine.
    settings.replication.cache_bytes_per_region = 2 << 20;
    settings.log_segment_bytes = 256 << 10;
    let genesis = Genesis { cluster_id: ClusterId(1), event_seed: 1, members, schema: SCHEMA.to_owned() };
    let mut cluster = Cluster::new(random, genesis, settings, false);
    cluster.max_turn_delay = 200;
    cluster.processor_model = Some(ProcessorModel {
        slowdown: f64::from(options.slowdown_percent) / 100.0,
        message_cost: options.message_cost_us.into(),
    });
    cluster.network.region_delays = ROUND_TRIPS_MS.map(|row| row.map(|ms| ms * MILLISECOND / 2).to_vec()).to_vec();
    cluster.network.wide_area_loss = Some(TcpLoss {
        probability: f64::from(options.loss_per_mille) / 1000.0,
        packet_bytes: options.packet_bytes as usize,
    });
    (0..cluster.get_node_count()).try_for_each(|node| cluster.start_process(node, 0))?;
    Ok(cluster)
}

impl LoadRun<'_> {
    fn wait_until_ready(&mut self) -> Result<(), Violation> {
        let is_ready = |cluster: &Cluster, node| cluster.get_replica(node).is_some_and(|r| r.get_status(None).is_ready);
        while !self.nodes.iter().all(|&node| is_ready(&self.cluster, node)) {
            ensure!(
                self.cluster.get_time() < START_TIMEOUT,
                "not_ready",
                "a replica is not ready after {START_TIMEOUT} us"
            );
            self.run_for(100 * MILLISECOND)?;
        }
        Ok(())
    }

    /// Submits the requests of one `STEP`, at random replicas.
    fn run_step(&mut self, is_measured: bool) -> Result<(), Violation> {
        let now = self.cluster.get_time();
        let count_due = |rate: u64| (now + STEP) * rate / SECOND - now * rate / SECOND;
        let update_count = self.options.rate.div_ceil(self.nodes.len() as u64 * SECOND / REQUEST_INTERVAL);
        for _ in 0..count_due(self.options.rate / update_count) {
            let keys =
                Vec::from_iter((0..update_count).map(|_| format!("best:{}", self.random.draw_range(1..=KEY_COUNT))));
            let origin = self.random.choose_item(&self.nodes);
            let id = self.submit_updates(origin, &keys, Operation::Max(now as i64));
            self.pending.extend(is_measured.then_some((id, (Measurement::Acknowledgement, now))));
        }
        for probe_index in 0..count_due(self.options.probe_rate) {
            self.submit_probe(&format!("{now}-{probe_index}"), is_measured);
        }
        self.run_for(STEP)
    }

    fn submit_updates(&mut self, origin: NodeIndex, keys: &[String], operation: Operation<'_>) -> RequestId {
        let mut packer = UpdatePacker::default();
        for key in keys {
            packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).expect("the update is valid");
        }
        self.cluster.submit_request(origin, Request::Updates(packer.finish()))
    }

    fn submit_fill(&mut self, origin: NodeIndex, key: String) {
        let id =
            self.submit_updates(origin, std::slice::from_ref(&key), Operation::Fill { index: 0, value: b"result" });
        self.pending_fills.insert(id, key);
    }

    /// Raises one key past a threshold and closes another, and waits for both answers in every region.
    fn submit_probe(&mut self, name: &str, is_measured: bool) {
        let (now, origin) = (self.cluster.get_time(), self.random.choose_item(&self.nodes));
        let (threshold_key, seal_key) = ([format!("best:{name}")], format!("rounds:{name}"));
        self.submit_updates(origin, &threshold_key, Operation::Max(1));
        self.submit_fill(origin, seal_key.clone());
        let (key, path) = (threshold_key[0].as_bytes(), Path::ROOT);
        let threshold = Query::Condition(Condition::Threshold { key, path, threshold: Threshold::AtLeast(1) });
        let seal = Query::Final { key: seal_key.as_bytes(), path, cursor: None, count: None };
        for _ in 0..usize::from(is_measured) * OBSERVER_COUNT_PER_REGION * self.cluster.get_region_count() {
            let observer = self.random.choose_item(&self.nodes);
            let delay =
                self.cluster.network.get_delay(self.cluster.get_region(origin), self.cluster.get_region(observer));
            for (query, measurement) in
                [(&threshold, (Measurement::Threshold, now + delay)), (&seal, (Measurement::Seal, now))]
            {
                let mut packer = QueryPacker::default();
                packer.push(query).expect("the query is valid");
                let wait_ms = (ANSWER_TIMEOUT / MILLISECOND) as u32;
                let request = Request::Queries { queries: packer.finish(), after: None, wait_ms };
                self.pending.insert(self.cluster.submit_request(observer, request), measurement);
            }
        }
    }

    fn run_for(&mut self, duration: Micros) -> Result<(), Violation> {
        let end = self.cluster.get_time() + duration;
        while let Some(notice) = self.cluster.advance_to_notice(end)? {
            let Notice::Reply { id, reply } = notice else { continue };
            if let Some(key) = self.pending_fills.remove(&id).filter(|_| !is_success(&reply)) {
                let origin = self.random.choose_item(&self.nodes);
                self.submit_fill(origin, key);
            } else if let Some((measurement, started_at)) = self.pending.remove(&id) {
                let latencies = match measurement {
                    Measurement::Acknowledgement => &mut self.report.acknowledgement_latencies,
                    Measurement::Threshold => &mut self.report.threshold_excesses,
                    Measurement::Seal => &mut self.report.seal_latencies,
                };
                latencies.push(if is_success(&reply) {
                    self.cluster.get_time().saturating_sub(started_at)
                } else {
                    MISS
                });
            }
        }
        Ok(())
    }
}

fn is_success(reply: &Reply) -> bool {
    let Reply::Response(response) = reply else { return false };
    match &response.body {
        ResponseBody::Updates { failures } => failures.is_empty(),
        ResponseBody::Queries(results) => {
            results.iter().all(|result| result.as_ref().is_ok_and(|answer| !answer.is_undecided()))
        }
        ResponseBody::Failed(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[test]
    fn second_copy_hides_the_retransmissions_of_the_first() {
        let count_late_answers = |copy_count: &str| {
            let arguments = "load --region-count 2 --region-size 3 --duration-s 5 --rate 1000 --loss-per-mille 5";
            let options = LoadOptions::parse_from(arguments.split(' ').chain(["--wide-area-copies", copy_count]));
            let report = run_load(&options).unwrap();
            assert!(!report.seal_latencies.contains(&MISS) && !report.threshold_excesses.contains(&MISS), "{report}");
            report.threshold_excesses.iter().filter(|&&excess| excess > 40 * MILLISECOND).count()
        };
        let late_counts = ["1", "2"].map(count_late_answers);
        assert!(late_counts[0] > 3 * late_counts[1], "late answers with one and two copies: {late_counts:?}");
    }
}
