//! Runs a large cluster under steady load, to compare variants of the protocol. It checks no guarantee.

mod options;
mod report;

use std::collections::{BTreeMap, HashMap};

use latchdb_command::{
    ClusterId, Condition, Operation, Path, Query, QueryPacker, Request, ResponseBody, Threshold, Update, UpdatePacker,
};
use latchdb_replica::{Genesis, RequestId, Settings};

pub use options::LoadOptions;
pub use report::LoadReport;
use report::{MISS, Outcomes, count_learner_connections, list_totals};

use crate::cluster::{
    Cluster, NodeIndex, Notice, ProcessorModel, Reply, StopKind, TcpLoss, TrafficMeter, list_two_way_links,
};
use crate::random::Random;
use crate::scenario::define_members;
use crate::spanning_scenario::define_spanning_member;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::violation::{Violation, ensure};

/// The updates of `best` are in the bulk sections of batches, and the others in the urgent ones.
const SCHEMA: &str = r#"
keyspaces.best.type = "max"
keyspaces.wins.type = "max"
keyspaces.wins.triggers.first_win = { at_least = 1, groups = ["payer"] }
keyspaces.rounds.type = "slots(1)"
"#;
/// The share of the bytes of the `peak` workload that is urgent.
const URGENT_PERCENT: u64 = 8;
/// Those of `latchdb bench --round-trip-ms peak`.
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [1, 65, 85, 160, 115],
    [65, 1, 145, 105, 175],
    [85, 145, 1, 225, 205],
    [160, 105, 225, 1, 260],
    [115, 175, 205, 260, 1],
];
const UPDATE_BYTES: u64 = 10;
/// A replica gets at most one request in this interval, on average.
const REQUEST_INTERVAL: Micros = 5 * MILLISECOND;
const OBSERVER_COUNT_PER_REGION: usize = 10;
const ANSWER_TIMEOUT: Micros = 5 * SECOND;
const START_TIMEOUT: Micros = 30 * SECOND;
const STEP: Micros = 100;

#[derive(Clone, Copy)]
enum Measurement {
    Acknowledgement { update_count: u64, is_timed: bool },
    Threshold,
    Seal,
    BulkThreshold,
}

struct LoadRun<'a> {
    options: &'a LoadOptions,
    cluster: Cluster,
    random: Random,
    /// The replicas that get requests.
    nodes: Vec<NodeIndex>,
    keys: Vec<String>,
    /// The measured requests without a reply, each with its second and the time from which its latency counts.
    pending: HashMap<RequestId, (usize, (Measurement, Micros))>,
    /// The key of each unanswered update that closes one. It is sent to another replica if it fails, as by a client.
    pending_fills: HashMap<RequestId, String>,
    report: LoadReport,
}

pub fn run_load(options: &LoadOptions) -> Result<LoadReport, Violation> {
    let mut random = Random::new(options.seed);
    let cluster = start_cluster(options, random.fork())?;
    let nodes = cluster.list_nodes().collect();
    let generate_key = |number| {
        let padding =
            (0..(options.update_weight - 1) * UPDATE_BYTES).map(|_| char::from(random.draw_range(48..=122) as u8));
        let keyspace = if number % 100 < URGENT_PERCENT { "wins" } else { "best" };
        format!("{keyspace}:{number}{}", String::from_iter(padding))
    };
    let keys = (0..options.key_count).map(generate_key).collect();
    let mut run = LoadRun {
        keys,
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
        run.run_step(None)?;
    }
    let failed_nodes = Vec::from_iter((0..usize::from(options.region_size)).step_by(3).take(options.failure_count));
    failed_nodes.iter().try_for_each(|&node| run.cluster.stop_process(node, StopKind::PowerLoss))?;
    run.nodes = run.cluster.list_running_nodes().collect();
    if let Some(node) = options.slow_node {
        ensure!(
            run.nodes.contains(&node),
            "invalid_option",
            "--slow-node {node} is not the index of a running replica"
        );
        run.cluster.get_node_mut(node).process.iter_mut().for_each(|process| process.usage.cost_percent *= 2);
    }
    let survivors = run.nodes.clone();
    let started_at = run.cluster.get_time();
    let initial_totals = list_totals(&run.cluster, &survivors);
    run.cluster.traffic =
        options.message_kinds.then(|| TrafficMeter { kinds: Some(BTreeMap::new()), ..TrafficMeter::default() });
    let [cut_nodes, others] = run.cluster.split_by_site(|site| site == options.cut_region);
    let partition = list_two_way_links(&cut_nodes, &others);
    run.nodes.retain(|node| !(options.survives_region && options.cut_s > 0 && cut_nodes.contains(node)));
    for second in 0..options.duration_s {
        if options.restart_after_s == Some(second) {
            failed_nodes.iter().try_for_each(|&node| run.cluster.start_process(node, 0))?;
        }
        let links = if second < options.cut_s { &partition[..] } else { &[] };
        run.cluster.network.cut_links(links);
        run.report.outcomes_by_second.push(Outcomes::default());
        for _ in 0..SECOND / STEP {
            run.run_step(Some(second as usize))?;
        }
        run.cluster.network.restore_links(links);
    }
    for ((name, last), (_, first)) in list_totals(&run.cluster, &survivors).into_iter().zip(initial_totals) {
        let increases = Vec::from_iter(last.into_iter().zip(first).map(|(last, first)| last - first));
        let mean = increases.iter().sum::<u64>() as f64 / (options.duration_s * increases.len() as u64) as f64;
        run.report.rates.push((name, mean, increases.into_iter().max().unwrap_or(0) / options.duration_s));
    }
    for (kind, traffic) in run.cluster.traffic.take().and_then(|meter| meter.kinds).unwrap_or_default() {
        let totals = [traffic.message_count, traffic.byte_count, traffic.batch_count];
        let rates = totals.map(|total| total as f64 / (options.duration_s * survivors.len() as u64) as f64);
        run.report.kind_rates.push((kind, rates));
    }
    run.report.learner_connection_counts = count_learner_connections(&mut run.cluster, &survivors, started_at);
    // Every request gets a reply, at the latest at its timeout.
    while !run.pending.is_empty() {
        run.run_step(None)?;
    }
    Ok(run.report)
}

/// Returns the one-way delays of the `peak` workload.
pub(crate) fn build_site_delays() -> Vec<Vec<Micros>> {
    ROUND_TRIPS_MS.map(|row| row.map(|ms| ms * MILLISECOND / 2).to_vec()).to_vec()
}

fn start_cluster(options: &LoadOptions, random: Random) -> Result<Cluster, Violation> {
    let mut region_sizes =
        vec![options.remote_region_size.unwrap_or(options.region_size).into(); options.region_count.into()];
    region_sizes[0] = options.region_size.into();
    let (mut members, mut schema) = (define_members(&region_sizes), SCHEMA.to_owned());
    if options.spanning {
        ensure!(options.region_count >= 3, "invalid_option", "--spanning needs a --region-count of at least 3");
        for region in 0..options.region_count {
            members.push(define_spanning_member(members.len(), &format!("r{region}")));
        }
        if options.survives_region {
            schema += "keyspaces.wins.survives = \"region\"\nkeyspaces.rounds.survives = \"region\"\n";
        }
    }
    let mut settings = Settings::default();
    settings.replication.cache_bytes_per_region = usize::from(options.cache_mib) << 20;
    settings.replication.origins_per_failure_group = options.origins_per_failure_group;
    settings.log_segment_bytes = 256 << 10;
    let genesis = Genesis { cluster_id: ClusterId(1), event_seed: 1, members, schema, shard: None };
    let mut cluster = Cluster::new(random, genesis, settings, false);
    cluster.max_turn_delay = 200;
    cluster.processor_model = Some(ProcessorModel {
        cost_percent: options.cost_percent.into(),
        join_cost_factor: options.join_cost_factor.into(),
        are_cores_shared: options.shared_cores,
        cost_spread_percent: options.cost_spread_percent.into(),
        packet_bytes: options.packet_bytes as usize,
    });
    cluster.network.region_delays = build_site_delays();
    cluster.network.uses_datagrams = !options.tcp_only;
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

    /// Submits the requests of one `STEP`, at random replicas. Their outcomes count toward `second`, if that is given.
    fn run_step(&mut self, second: Option<usize>) -> Result<(), Violation> {
        let now = self.cluster.get_time();
        let count_due = |rate: u64| (now + STEP) * rate / SECOND - now * rate / SECOND;
        let LoadOptions { rate, update_weight, .. } = *self.options;
        let key_count = rate.div_ceil(update_weight * self.nodes.len() as u64 * SECOND / REQUEST_INTERVAL);
        let update_count = key_count * update_weight;
        for _ in 0..count_due(rate / update_count) {
            let keys =
                Vec::from_iter((0..key_count).map(|_| self.keys[self.random.draw_index(self.keys.len())].clone()));
            let origin = self.draw_node_of_any_region();
            let parts: (Vec<_>, Vec<_>) = keys.into_iter().partition(|key| self.is_spanning_key(key));
            for keys in [parts.0, parts.1].into_iter().filter(|keys| !keys.is_empty()) {
                let id = self.submit_updates(origin, &keys, Operation::Max(now as i64));
                let measurement = Measurement::Acknowledgement {
                    update_count: keys.len() as u64 * update_weight,
                    is_timed: self.is_spanning_key(&keys[0]) == self.options.survives_region,
                };
                let floor =
                    if self.is_spanning_key(&keys[0]) { self.compute_floor(&keys[0], origin, origin) } else { 0 };
                self.pending.extend(second.map(|second| (id, (second, (measurement, now + floor)))));
            }
        }
        for probe_index in 0..count_due(self.options.probe_rate) {
            self.submit_probe(&format!("{now}-{probe_index}"), second);
        }
        self.run_for(STEP)
    }

    /// Every region is equally likely, whatever its size.
    fn draw_node_of_any_region(&mut self) -> NodeIndex {
        let region = self.random.draw_index(self.options.region_count.into());
        let members = self.nodes.iter().copied().filter(|&node| self.cluster.get_region(node) == region);
        self.random.choose_from(members).unwrap_or_else(|| self.draw_node_of_any_region())
    }

    fn is_spanning_key(&self, key: &str) -> bool {
        self.options.survives_region && !key.starts_with("best:")
    }

    /// Returns the network's share of the time from an update of `key` at `origin` until `observer` may apply it.
    fn compute_floor(&self, key: &str, origin: NodeIndex, observer: NodeIndex) -> Micros {
        let get_delay =
            |from, to| self.cluster.network.get_delay(self.cluster.get_site(from), self.cluster.get_site(to));
        if !self.is_spanning_key(key) {
            return get_delay(origin, observer);
        }
        let is_mirror =
            |&node: &_| self.cluster.is_spanning(node) && self.cluster.get_site(node) != self.cluster.get_site(origin);
        let mut mirrors = Vec::from_iter(self.nodes.iter().copied().filter(is_mirror));
        mirrors.sort_by_key(|&mirror| get_delay(origin, mirror));
        mirrors.iter().take(2).map(|&mirror| get_delay(origin, mirror) + get_delay(mirror, observer)).min().unwrap_or(0)
    }

    fn submit_updates(&mut self, origin: NodeIndex, keys: &[String], operation: Operation<'_>) -> RequestId {
        let mut packer = UpdatePacker::default();
        for key in keys {
            packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).expect("the update is valid");
        }
        // A client library sends each update to the region of its keyspace, within its own site.
        let is_receiver = |&node: &NodeIndex| {
            self.cluster.get_site(node) == self.cluster.get_site(origin)
                && (self.options.forward_updates || self.cluster.is_spanning(node) == self.is_spanning_key(&keys[0]))
        };
        let origin = [origin].iter().chain(&self.nodes).copied().find(is_receiver).unwrap_or(origin);
        let replica = self.cluster.get_replica(origin).filter(|_| !self.options.forward_updates);
        let target = replica.and_then(|replica| replica.get_replicator().find_forwarding_target());
        let origin =
            target.map(|target| usize::from(target.0)).filter(|node| self.nodes.contains(node)).unwrap_or(origin);
        self.cluster.submit_request(origin, Request::Updates(packer.finish()))
    }

    fn submit_fill(&mut self, origin: NodeIndex, key: String) {
        let id =
            self.submit_updates(origin, std::slice::from_ref(&key), Operation::Fill { index: 0, value: b"result" });
        self.pending_fills.insert(id, key);
    }

    /// Raises two keys past a threshold and closes a third, and waits for the answers in every region.
    fn submit_probe(&mut self, name: &str, second: Option<usize>) {
        let (now, origin) = (self.cluster.get_time(), self.random.choose_item(&self.nodes));
        let (threshold_keys, seal_key) = ([format!("wins:{name}"), format!("best:{name}")], format!("rounds:{name}"));
        for keys in threshold_keys.chunks(if self.options.survives_region { 1 } else { 2 }) {
            self.submit_updates(origin, keys, Operation::Max(1));
        }
        self.submit_fill(origin, seal_key.clone());
        let path = Path::ROOT;
        let [threshold, bulk_threshold] = threshold_keys.each_ref().map(|key| {
            Query::Condition(Condition::Threshold { key: key.as_bytes(), path, threshold: Threshold::AtLeast(1) })
        });
        let seal = Query::Final { key: seal_key.as_bytes(), path, cursor: None, count: None };
        let Some(second) = second else { return };
        for _ in 0..OBSERVER_COUNT_PER_REGION * usize::from(self.options.region_count) {
            let observer = self.random.choose_item(&self.nodes);
            let [floor, bulk_floor] = threshold_keys.each_ref().map(|key| self.compute_floor(key, origin, observer));
            for (query, measurement) in [
                (&threshold, (Measurement::Threshold, now + floor)),
                (&seal, (Measurement::Seal, now)),
                (&bulk_threshold, (Measurement::BulkThreshold, now + bulk_floor)),
            ] {
                let mut packer = QueryPacker::default();
                packer.push(query).expect("the query is valid");
                let wait_ms = (ANSWER_TIMEOUT / MILLISECOND) as u32;
                let request = Request::Queries { queries: packer.finish(), after: None, wait_ms };
                self.pending.insert(self.cluster.submit_request(observer, request), (second, measurement));
            }
        }
    }

    fn run_for(&mut self, duration: Micros) -> Result<(), Violation> {
        let end = self.cluster.get_time() + duration;
        while let Some(notice) = self.cluster.advance_to_notice(end)? {
            let Notice::Reply { id, reply } = notice else { continue };
            if let (true, Reply::Response(response)) = (self.pending_fills.contains_key(&id), &reply) {
                self.report.token_bytes = self.report.token_bytes.max(response.token.format_text().len());
            }
            if let Some(key) = self.pending_fills.remove(&id).filter(|_| !is_success(&reply)) {
                let origin = self.random.choose_item(&self.nodes);
                self.submit_fill(origin, key);
            } else if let Some((second, (measurement, started_at))) = self.pending.remove(&id) {
                let outcomes = &mut self.report.outcomes_by_second[second];
                let latencies = match measurement {
                    Measurement::Acknowledgement { is_timed: false, .. } if is_success(&reply) => continue,
                    Measurement::Acknowledgement { update_count, .. } => {
                        outcomes.refused_update_count += if is_success(&reply) { 0 } else { update_count };
                        &mut outcomes.acknowledgement_latencies
                    }
                    Measurement::Threshold => &mut outcomes.threshold_excesses,
                    Measurement::Seal => &mut outcomes.seal_latencies,
                    Measurement::BulkThreshold => &mut outcomes.bulk_threshold_excesses,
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

pub(crate) fn is_success(reply: &Reply) -> bool {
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
    fn backlog_of_a_short_cut_crosses_regions_about_once() {
        for tcp_only in [true, false] {
            let get_rate = |report: &LoadReport, name| report.rates.iter().find(|rate| rate.0 == name).unwrap().1;
            let arguments = "load --region-count 2 --region-size 7 --duration-s 7 --rate 400000 --update-weight 100 \
                         --probe-rate 5 --cache-mib 16 --cut-s";
            let run_with_cut = |cut_s| {
                run_load(&LoadOptions { tcp_only, ..LoadOptions::parse_from(arguments.split(' ').chain([cut_s])) })
                    .unwrap()
            };
            let [connected, cut] = ["0", "4"].map(run_with_cut);
            // Broadcast sends two copies for 3 of the 7 s, so 1.25 copies of the backlog give 11 / 14.
            let name = "bytes received from other regions";
            assert!(get_rate(&cut, name) < get_rate(&connected, name) * 11.0 / 14.0, "{connected}{cut}");
            assert_eq!(get_rate(&cut, "state delta bytes"), 0.0, "{cut}");
            assert!(cut.outcomes_by_second[6].seal_latencies.iter().all(|&latency| latency < SECOND), "{cut}");
        }
    }

    #[test]
    fn spanning_members_delay_other_seals_by_under_a_tenth() {
        let measure_slowest_seal = |spanning| {
            let arguments = "load --region-size 3 --duration-s 1 --rate 1000 --probe-rate 20 --loss-per-mille 0";
            let report = run_load(&LoadOptions { spanning, ..LoadOptions::parse_from(arguments.split(' ')) }).unwrap();
            report.outcomes_by_second[0].seal_latencies.iter().copied().max().unwrap()
        };
        let [baseline, latency] = [false, true].map(measure_slowest_seal);
        assert!(latency < baseline + baseline / 10, "{latency} us against {baseline} us");
    }

    #[test]
    fn seals_are_normal_from_two_seconds_after_the_cut_of_a_site() {
        for tcp_only in [true, false] {
            let arguments = "load --region-size 3 --duration-s 4 --rate 5000 --probe-rate 20 --spanning --survives-region --cut-s 4";
            for cut_region in [0, 1] {
                let report =
                    run_load(&LoadOptions { cut_region, tcp_only, ..LoadOptions::parse_from(arguments.split(' ')) })
                        .unwrap();
                for (outcomes, limit_ms) in report.outcomes_by_second.iter().zip([2_000, 1_000, 520, 520]) {
                    assert_eq!(outcomes.refused_update_count, 0, "{report}");
                    assert!(
                        outcomes.seal_latencies.iter().all(|&latency| latency < limit_ms * MILLISECOND),
                        "{report}"
                    );
                }
            }
        }
    }

    fn run_replay(seed: u64, tcp_only: bool) -> LoadReport {
        let arguments = "load --region-count 2 --region-size 3 --duration-s 5 --rate 2000000 --update-weight 100 \
                         --probe-rate 5 --cache-mib 32 --cut-s 2 --cost-percent 140";
        run_load(&LoadOptions { seed, tcp_only, ..LoadOptions::parse_from(arguments.split(' ')) }).unwrap()
    }

    /// A known issue: see `journal/bugs/relaxed_tests.md`.
    #[test]
    #[should_panic(expected = "a seal took over 250 ms")]
    fn seals_take_under_250_ms_in_the_second_after_a_heal() {
        for report in (0..6).map(|seed| run_replay(seed, false)) {
            let mut latencies = report.outcomes_by_second[3].seal_latencies.iter();
            assert!(latencies.all(|&latency| latency < 250 * MILLISECOND), "a seal took over 250 ms: {report}");
        }
    }

    #[test]
    fn replay_refuses_no_update_and_seals_before_it_joins_the_bulk_sections() {
        for tcp_only in [true, false] {
            let report = run_replay(0, tcp_only);
            assert!(report.outcomes_by_second.iter().all(|outcomes| outcomes.refused_update_count == 0), "{report}");
            let after_heal = &report.outcomes_by_second[3];
            assert!(after_heal.seal_latencies.iter().all(|&latency| latency < SECOND), "{report}");
            assert!(after_heal.threshold_excesses.iter().all(|&excess| excess < 250 * MILLISECOND), "{report}");
            assert!(after_heal.bulk_threshold_excesses.iter().any(|&excess| excess > 250 * MILLISECOND), "{report}");
        }
    }

    #[test]
    fn overload_by_bulk_updates_refuses_those_and_delays_no_seal() {
        for tcp_only in [true, false] {
            let arguments = "load --region-count 3 --region-size 3 --duration-s 3 --rate 500000 --update-weight 100 \
                         --probe-rate 10 --cost-percent 100 --join-cost-factor 12";
            let report = run_load(&LoadOptions { tcp_only, ..LoadOptions::parse_from(arguments.split(' ')) }).unwrap();
            let mut outcomes = report.outcomes_by_second.iter();
            assert!(outcomes.clone().any(|outcomes| outcomes.refused_update_count > 0), "{report}");
            assert!(
                outcomes.all(|outcomes| outcomes.seal_latencies.iter().all(|&latency| latency < SECOND)),
                "{report}"
            );
        }
    }

    #[test]
    fn costs_overload_a_cluster_in_the_same_way_in_every_run() {
        let run_with_cost = |cost_percent: &str| {
            let arguments = "load --region-count 1 --region-size 3 --duration-s 2 --rate 500000 --update-weight 100";
            run_load(&LoadOptions::parse_from(arguments.split(' ').chain(["--cost-percent", cost_percent]))).unwrap()
        };
        let [fast, slow, repeated] = ["100", "1500", "1500"].map(run_with_cost);
        assert_eq!(fast.outcomes_by_second[1].refused_update_count, 0, "{fast}");
        assert!(slow.outcomes_by_second[1].refused_update_count > 0, "{slow}");
        assert!(slow == repeated, "{slow}{repeated}");
    }

    #[test]
    fn second_copy_hides_the_retransmissions_of_the_first() {
        // Parity hides nearly every loss of a datagram, so only the TCP case depends on the second copy.
        for tcp_only in [true, false] {
            let arguments = "load --region-count 2 --region-size 3 --duration-s 5 --rate 1000 --loss-per-mille 5";
            let report = run_load(&LoadOptions { tcp_only, ..LoadOptions::parse_from(arguments.split(' ')) }).unwrap();
            let outcomes = report.outcomes_by_second.iter();
            let excesses = outcomes.clone().flat_map(|outcomes| &outcomes.threshold_excesses);
            let mut latencies = outcomes.flat_map(|outcomes| &outcomes.seal_latencies).chain(excesses.clone());
            assert!(latencies.all(|&latency| latency != MISS), "{report}");
            let late_count = excesses.clone().filter(|&&excess| excess > 40 * MILLISECOND).count();
            assert!(100 * late_count < excesses.count(), "{late_count} answers were late: {report}");
        }
    }
}
