//! The results of a run under load.

use std::fmt;

use latchdb_replica::Lane;

use crate::cluster::{Cluster, NodeIndex, list_two_way_links};
use crate::time::{MILLISECOND, Micros};

/// Stands for a refusal or a timeout among latencies.
pub const MISS: Micros = Micros::MAX;

/// The name of each total, and its value since the start of the cluster, at each of `nodes`.
pub fn list_totals(cluster: &Cluster, nodes: &[NodeIndex]) -> Vec<(&'static str, Vec<u64>)> {
    let processes = nodes.iter().filter_map(|&node| cluster.get_node(node).process.as_ref());
    let rows = Vec::from_iter(processes.map(|process| {
        let counters = process.replica.get_status(None).counters;
        [
            ("engine time, us", process.usage.engine_time),
            ("network time, us", process.usage.network_time),
            ("messages sent and received", process.usage.message_count),
            ("bytes received", counters.peer_bytes_received),
            ("bytes received from other regions", counters.cross_region_bytes_received),
            ("applied simulated updates", counters.applied_updates),
            ("fetched batches", counters.fetched_batches),
            ("state delta bytes", counters.state_delta_bytes),
            ("closed streams", counters.closed_streams),
        ]
    }));
    rows[0].iter().enumerate().map(|(index, total)| (total.0, rows.iter().map(|row| row[index].1).collect())).collect()
}

/// Returns, for each learner, the connections to and from it that have carried a message after `time`.
pub fn count_learner_connections(cluster: &mut Cluster, nodes: &[NodeIndex], time: Micros) -> Vec<u64> {
    let is_learner =
        |&node: &NodeIndex| cluster.get_replica(node).is_some_and(|replica| !replica.get_replicator().is_origin());
    let learners = Vec::from_iter(nodes.iter().copied().filter(is_learner));
    let count_connections = |learner| {
        let links = list_two_way_links(&[learner], nodes).into_iter();
        let connections =
            links.flat_map(|link| [Lane::Control, Lane::Broadcast, Lane::Repair].map(|lane| (link, lane)));
        connections.filter(|&(link, lane)| cluster.network.get_departure_time(link, lane) > time).count() as u64
    };
    learners.into_iter().map(count_connections).collect()
}

/// The outcomes of the requests that were submitted in some period.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcomes {
    pub refused_update_count: u64,
    /// With `--survives-region`, only those of the spanning region, minus the round trip to the nearest other site.
    pub acknowledgement_latencies: Vec<Micros>,
    /// The time to a threshold answer, minus the one-way delay of its update.
    pub threshold_excesses: Vec<Micros>,
    pub seal_latencies: Vec<Micros>,
    /// Like `threshold_excesses`, in a keyspace without a trigger.
    pub bulk_threshold_excesses: Vec<Micros>,
}

impl Outcomes {
    fn list_latencies(&self) -> [&[Micros]; 4] {
        [&self.acknowledgement_latencies, &self.threshold_excesses, &self.seal_latencies, &self.bulk_threshold_excesses]
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct LoadReport {
    pub outcomes_by_second: Vec<Outcomes>,
    /// The increase per second of each total: its mean over the replicas, and its maximum.
    pub rates: Vec<(&'static str, f64, u64)>,
    /// By kind of message, the messages, bytes and batches that a replica receives in a second on average.
    pub kind_rates: Vec<(String, [f64; 3])>,
    pub learner_connection_counts: Vec<u64>,
    /// The length of the longest session token, as text.
    pub token_bytes: usize,
}

fn find_quantile(values: &[u64], per_mille: usize) -> Option<u64> {
    let mut sorted = values.to_vec();
    sorted.sort_unstable();
    sorted.get(sorted.len().saturating_sub(1) * per_mille / 1000).copied()
}

fn format_quantile(latencies: &[Micros], per_mille: usize) -> String {
    match find_quantile(latencies, per_mille) {
        None | Some(MISS) => "miss".to_owned(),
        Some(latency) => (latency / MILLISECOND).to_string(),
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "second  refused updates  p99 ms: acknowledgement  threshold excess  seal  bulk threshold excess"
        )?;
        for (second, outcomes) in self.outcomes_by_second.iter().enumerate() {
            let [acknowledgement, threshold, seal, bulk] =
                outcomes.list_latencies().map(|latencies| format_quantile(latencies, 990));
            let refused_count = outcomes.refused_update_count;
            write!(formatter, "{second:>6} {refused_count:>16} ")?;
            writeln!(formatter, "{acknowledgement:>24} {threshold:>17} {seal:>5} {bulk:>22}")?;
        }
        let refused_count: u64 = self.outcomes_by_second.iter().map(|outcomes| outcomes.refused_update_count).sum();
        writeln!(formatter, "{refused_count} updates were refused; ms at p50 / p99 / p99.9 / maximum:")?;
        for (index, name) in
            ["acknowledgement", "threshold excess", "seal", "bulk threshold excess"].into_iter().enumerate()
        {
            let latencies = Vec::from_iter(
                self.outcomes_by_second.iter().flat_map(|outcomes| outcomes.list_latencies()[index]).copied(),
            );
            let quantiles = [500, 990, 999, 1000].map(|per_mille| format_quantile(&latencies, per_mille));
            let miss_count = latencies.iter().filter(|&&latency| latency == MISS).count();
            writeln!(formatter, "  {name}: {}; {miss_count} of {} missed", quantiles.join(" / "), latencies.len())?;
        }
        if let [Some(median), Some(p90), Some(maximum)] =
            [500, 900, 1000].map(|per_mille| find_quantile(&self.learner_connection_counts, per_mille))
        {
            writeln!(formatter, "connections of a learner at p50 / p90 / maximum: {median} / {p90} / {maximum}")?;
        }
        writeln!(formatter, "the longest token had {} bytes", self.token_bytes)?;
        for (kind, [message_rate, byte_rate, batch_rate]) in &self.kind_rates {
            writeln!(
                formatter,
                "{kind}, a second: {message_rate:.1} messages, {byte_rate:.0} bytes, {batch_rate:.0} batches"
            )?;
        }
        writeln!(formatter, "for each replica and second, as mean / maximum:")?;
        self.rates.iter().try_for_each(|(name, mean, maximum)| writeln!(formatter, "  {name}: {mean:.1} / {maximum}"))
    }
}
