//! Makes joins and packets take virtual time, so that a cluster can be overloaded deterministically.
//!
//! A machine has one core for its engine, and one for its network. The costs are those of the two-core machines of
//! `journal/runs-before-0.4.0.md`.

use latchdb_replica::Lane;

use crate::time::Micros;

/// 230 ns for an update of about 10 bytes, less the share that each batch's overhead adds.
const APPLIED_BYTE_COST_NS: u64 = 20;
/// A turn that advances the stream table by more has adopted the positions of a snapshot.
const MAX_JOINED_BYTES_PER_TURN: u64 = 2 << 20;
const TURN_COST_NS: u64 = 20_000;
/// The least cost of a turn that leaves work undone, such as the scan or the installation of one chunk.
const BUSY_TURN_COST_NS: u64 = 250_000;
/// A packet costs 140 us, half of it at each end.
const PACKET_COST_NS: u64 = 70_000;
const NETWORK_BYTES_PER_US: u64 = 156;
const IDLE_SAMPLE_INTERVAL: Micros = 20_000;

#[derive(Clone, Copy, Debug)]
pub struct ProcessorModel {
    /// Scales every cost. With 0, replicas take no virtual time.
    pub cost_percent: u64,
    /// The costs of each machine are higher by up to this percentage, at random.
    pub cost_spread_percent: u64,
    pub join_cost_factor: u64,
    pub packet_bytes: usize,
    /// Whether packets also get the time that the engine has recently left idle.
    pub are_cores_shared: bool,
}

#[derive(Default)]
pub struct ProcessorUsage {
    pub cost_percent: u64,
    pub join_cost_factor: u64,
    /// Sent and received.
    pub message_count: u64,
    pub engine_time: Micros,
    pub network_time: Micros,
    /// The next turn starts no earlier.
    pub engine_busy_until: Micros,
    /// When the queued messages of the other lanes and of the repair lane are handled.
    network_busy_until: [Micros; 2],
    applied_bytes: u64,
    /// When `engine_idle_percent` was last computed, and `engine_time` then.
    idle_sample: (Micros, Micros),
    engine_idle_percent: u64,
}

impl ProcessorUsage {
    fn scale_cost(&self, cost_ns: u64) -> Micros {
        cost_ns * self.cost_percent / 100_000
    }

    /// Delays the next turn. `applied_bytes` is the size of all entries in the stream table.
    pub fn charge_turn(&mut self, now: Micros, applied_bytes: u64, has_remaining_work: bool) {
        let byte_count = applied_bytes.saturating_sub(std::mem::replace(&mut self.applied_bytes, applied_bytes));
        let cost_ns = TURN_COST_NS
            + if byte_count > MAX_JOINED_BYTES_PER_TURN {
                0
            } else {
                byte_count * APPLIED_BYTE_COST_NS * self.join_cost_factor
            };
        let cost = self.scale_cost(if has_remaining_work { cost_ns.max(BUSY_TURN_COST_NS) } else { cost_ns });
        let (sampled_at, sampled_time) = self.idle_sample;
        if now >= sampled_at + IDLE_SAMPLE_INTERVAL {
            self.engine_idle_percent =
                100_u64.saturating_sub(100 * (self.engine_time - sampled_time) / (now - sampled_at));
            self.idle_sample = (now, self.engine_time);
        }
        self.engine_time += cost;
        self.engine_busy_until = now + cost;
    }

    /// Queues a sent or received message for the network core, and returns when that has handled it. A message that
    /// `is_coalesced` starts in the last packet of the previous one.
    ///
    /// Each lane has its own connections, so a large repair delays no small message: it gets the time that they leave.
    pub fn charge_message(
        &mut self,
        model: ProcessorModel,
        now: Micros,
        lane: Lane,
        byte_count: usize,
        is_coalesced: bool,
    ) -> Micros {
        let packet_count = (byte_count / model.packet_bytes) as u64 + u64::from(!is_coalesced);
        let cost = self.scale_cost(packet_count * PACKET_COST_NS + byte_count as u64 * 1_000 / NETWORK_BYTES_PER_US);
        self.message_count += 1;
        self.network_time += cost;
        let cost = if model.are_cores_shared { cost * 100 / (100 + self.engine_idle_percent) } else { cost };
        let queues = &mut self.network_busy_until[usize::from(lane == Lane::Repair)..];
        queues.iter_mut().for_each(|busy_until| *busy_until = now.max(*busy_until) + cost);
        queues[0]
    }
}
