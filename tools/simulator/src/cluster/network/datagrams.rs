//! A QUIC connection between sites, on which parity hides most losses, and whose link can be narrow.

use crate::cluster::TcpLoss;
use crate::random::Random;
use crate::time::{MILLISECOND, Micros, SECOND};

/// The time until the receiver reports a missing message.
const FEEDBACK_DELAY: Micros = 20 * MILLISECOND;
pub const MAX_YIELDING_DELAY: Micros = 50 * MILLISECOND;
/// Stands for the limit of the transport's queue.
const MAX_QUEUE_DELAY: Micros = SECOND;

/// Returns how much later than usual a message of `byte_count` bytes arrives. It has one parity packet for ten, and is
/// repeated if it loses more packets than that.
pub fn draw_retransmission_delay(random: &mut Random, loss: TcpLoss, byte_count: usize, round_trip: Micros) -> Micros {
    let data_count = byte_count.div_ceil(loss.packet_bytes);
    let parity_count = data_count.div_ceil(10);
    let lost_count = (0..data_count + parity_count).filter(|_| random.draw_bool(loss.probability)).count();
    if lost_count > parity_count { round_trip + FEEDBACK_DELAY } else { 0 }
}

/// The links to one site, each of which carries `bytes_per_second` of frames and repair.
#[derive(Clone, Copy, Debug)]
pub struct NarrowLinks {
    /// `None` stands for every other site.
    pub source_site: Option<usize>,
    pub destination_site: usize,
    pub bytes_per_second: u64,
}

impl NarrowLinks {
    pub fn contains(self, (source, destination): (usize, usize)) -> bool {
        source != destination
            && destination == self.destination_site
            && self.source_site.is_none_or(|site| site == source)
    }
}

/// The frames that wait for one narrow link.
#[derive(Clone, Copy, Default)]
pub struct LinkQueue {
    empty_at: Micros,
}

impl LinkQueue {
    /// Returns how long a message waits for the link, or `None` if it is dropped. A second copy and repair yield.
    pub fn push_message(
        &mut self,
        now: Micros,
        byte_count: usize,
        bytes_per_second: u64,
        is_yielding: bool,
    ) -> Option<Micros> {
        let max_delay = if is_yielding { MAX_YIELDING_DELAY } else { MAX_QUEUE_DELAY };
        if self.empty_at > now + max_delay {
            return None;
        }
        self.empty_at = self.empty_at.max(now) + (byte_count as u64 * SECOND / bytes_per_second).min(MAX_QUEUE_DELAY);
        Some(self.empty_at - now)
    }

    pub fn get_delay(self, now: Micros) -> Micros {
        self.empty_at.saturating_sub(now)
    }
}
