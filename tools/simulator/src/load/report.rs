//! The results of a run under load.

use std::fmt;

use crate::cluster::{Cluster, NodeIndex};
use crate::time::{MILLISECOND, Micros};

/// Stands for a refusal or a timeout among latencies.
pub const MISS: Micros = Micros::MAX;

/// The name of each total, and its value since the start of the cluster, as a mean over `nodes`.
pub fn list_totals(cluster: &Cluster, nodes: &[NodeIndex]) -> Vec<(&'static str, f64)> {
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
    let compute_mean = |index: usize| rows.iter().map(|row| row[index].1 as f64).sum::<f64>() / rows.len() as f64;
    rows[0].iter().enumerate().map(|(index, total)| (total.0, compute_mean(index))).collect()
}

/// The outcomes of the requests that were submitted in some period.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcomes {
    pub refused_update_count: u64,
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
    /// The increase per second of each total of a replica.
    pub rates: Vec<(&'static str, f64)>,
}

fn format_quantile(latencies: &[Micros], per_mille: usize) -> String {
    let mut sorted = latencies.to_vec();
    sorted.sort_unstable();
    match sorted.get(sorted.len().saturating_sub(1) * per_mille / 1000) {
        None | Some(&MISS) => "miss".to_owned(),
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
        writeln!(formatter, "for each replica and second:")?;
        self.rates.iter().try_for_each(|(name, rate)| writeln!(formatter, "  {name}: {rate:.1}"))
    }
}
