//! The parameters of a run under load.

use clap::{Parser, value_parser};

/// Measures latency, traffic and processor time in a simulated cluster under steady load.
#[derive(Clone, Debug, Parser)]
pub struct LoadOptions {
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The round trips between regions are 65 to 260 ms.
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u8).range(1..=5))]
    pub region_count: u8,
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u16).range(3..=800))]
    pub region_size: u16,
    /// The size of every region but the first. By default it is --region-size
    #[arg(long, value_parser = value_parser!(u16).range(3..=800))]
    pub remote_region_size: Option<u16>,
    /// Adds a spanning member to each region.
    #[arg(long)]
    pub spanning: bool,
    /// Makes the spanning region the home of the keyspaces that seal or have a trigger. A region that is cut off then has no clients.
    #[arg(long, requires = "spanning")]
    pub survives_region: bool,
    /// With a third of --region-size or more, every replica owns a stream
    #[arg(long)]
    pub origins_per_failure_group: Option<std::num::NonZeroUsize>,
    /// Sends updates to learners too, as stock clients do. Otherwise a learner's share goes to its origin
    #[arg(long)]
    pub forward_updates: bool,
    /// The measured virtual time, which follows the start of the cluster and one second of load.
    #[arg(long, default_value_t = 10)]
    pub duration_s: u64,
    /// Updates per second, over all replicas.
    #[arg(long, default_value_t = 50_000, value_parser = value_parser!(u64).range(1..))]
    pub rate: u64,
    /// Threshold and seal probes per second. Each is observed at 10 replicas of every region.
    #[arg(long, default_value_t = 50, value_parser = value_parser!(u64).range(1..=10_000))]
    pub probe_rate: u64,
    /// The packets per thousand that are lost between regions.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(..=500))]
    pub loss_per_mille: u16,
    /// Uses TCP between regions, and not datagrams with parity.
    #[arg(long)]
    pub tcp_only: bool,
    #[arg(long, default_value_t = 60_000, value_parser = value_parser!(u32).range(1..))]
    pub packet_bytes: u32,
    /// One simulated update, with a longer key, stands for this many updates of 10 bytes.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..=100))]
    pub update_weight: u64,
    /// The number of simulated keys. With their length, it bounds the size of a state delta.
    #[arg(long, default_value_t = 1_000, value_parser = value_parser!(u64).range(1..))]
    pub key_count: u64,
    /// Joins and packets take virtual time. At 100, they take as much as on an otherwise idle two-core machine.
    #[arg(long, default_value_t = 0)]
    pub cost_percent: u32,
    /// The costs of each machine are higher by up to this percentage.
    #[arg(long, default_value_t = 30)]
    pub cost_spread_percent: u32,
    /// Multiplies the cost of joins, and not that of packets.
    #[arg(long, default_value_t = 1)]
    pub join_cost_factor: u8,
    /// Packets also get the idle time of the engine's core.
    #[arg(long)]
    pub shared_cores: bool,
    /// Replaces `cache_bytes_per_region`, because all replicas share the memory of one machine.
    #[arg(long, default_value_t = 2)]
    pub cache_mib: u16,
    /// The index of the region for --cut-s.
    #[arg(long, default_value_t = 0)]
    pub cut_region: usize,
    /// Cuts that region off for this long when the measurement begins.
    #[arg(long, default_value_t = 0)]
    pub cut_s: u64,
    /// Cuts the power of this many replicas of one failure group when the measurement begins.
    #[arg(long, default_value_t = 0)]
    pub failure_count: usize,
    /// Starts those replicas again after this long.
    #[arg(long)]
    pub restart_after_s: Option<u64>,
    /// Doubles the costs of the replica with this index when the measurement begins.
    #[arg(long)]
    pub slow_node: Option<usize>,
    /// Also reports the messages, bytes and batches of each kind of message, from a sample.
    #[arg(long)]
    pub message_kinds: bool,
}
