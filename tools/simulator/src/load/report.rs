//! The results of a run under load.

use std::fmt;

use crate::cluster::Cluster;
use crate::time::{MILLISECOND, Micros};

/// Stands for a refusal or a timeout among latencies.
pub const MISS: Micros = Micros::MAX;

/// The name of each total, and its value since the start of the cluster, as a mean over the running replicas.
pub fn list_totals(cluster: &Cluster) -> Vec<(&'static str, f64)> {
    let processes = cluster.list_running_nodes().filter_map(|node| cluster.get_node(node).process.as_ref());
    let rows = Vec::from_iter(processes.map(|process| {
        let counters = process.replica.get_status(None).counters;
        [
            ("real processor time, us", process.usage.work_time.as_micros() as u64),
            ("modeled busy time, us", process.usage.busy_time),
            ("messages sent and received", process.usage.message_count),
            ("bytes received", counters.peer_bytes_received),
            ("bytes received from other regions", counters.cross_region_bytes_received),
            ("applied updates", counters.applied_updates),
            ("fetched batches", counters.fetched_batches),
            ("closed streams", counters.closed_streams),
        ]
    }));
    let compute_mean = |index: usize| rows.iter().map(|row| row[index].1 as f64).sum::<f64>() / rows.len() as f64;
    rows[0].iter().enumerate().map(|(index, total)| (total.0, compute_mean(index))).collect()
}

#[derive(Debug, Default)]
pub struct LoadReport {
    pub acknowledgement_latencies: Vec<Micros>,
    /// The time to a threshold answer, minus the one-way delay of its update.
    pub threshold_excesses: Vec<Micros>,
    pub seal_latencies: Vec<Micros>,
    /// The increase per second of each total of a replica.
    pub rates: Vec<(&'static str, f64)>,
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "ms at p50 / p99 / p99.9 / maximum:")?;
        for (name, latencies) in [
            ("acknowledgement", &self.acknowledgement_latencies),
            ("threshold excess", &self.threshold_excesses),
            ("seal", &self.seal_latencies),
        ] {
            let mut sorted = latencies.clone();
            sorted.sort_unstable();
            let quantiles = [500, 990, 999, 1000].map(|per_mille| {
                match sorted.get(sorted.len().saturating_sub(1) * per_mille / 1000) {
                    None | Some(&MISS) => "miss".to_owned(),
                    Some(latency) => (latency / MILLISECOND).to_string(),
                }
            });
            let miss_count = sorted.iter().filter(|&&latency| latency == MISS).count();
            writeln!(formatter, "  {name}: {}; {miss_count} of {} missed", quantiles.join(" / "), sorted.len())?;
        }
        writeln!(formatter, "for each replica and second:")?;
        self.rates.iter().try_for_each(|(name, rate)| writeln!(formatter, "  {name}: {rate:.1}"))
    }
}
