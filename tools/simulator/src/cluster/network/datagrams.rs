//! A QUIC connection between sites, on which parity hides most losses.

use crate::cluster::TcpLoss;
use crate::random::Random;
use crate::time::{MILLISECOND, Micros};

/// The time until the receiver reports a missing message.
const FEEDBACK_DELAY: Micros = 20 * MILLISECOND;

/// Returns how much later than usual a message of `byte_count` bytes arrives. It has one parity packet for ten, and is
/// repeated if it loses more packets than that.
pub fn draw_retransmission_delay(random: &mut Random, loss: TcpLoss, byte_count: usize, round_trip: Micros) -> Micros {
    let data_count = byte_count.div_ceil(loss.packet_bytes);
    let parity_count = data_count.div_ceil(10);
    let lost_count = (0..data_count + parity_count).filter(|_| random.draw_bool(loss.probability)).count();
    if lost_count > parity_count { round_trip + FEEDBACK_DELAY } else { 0 }
}
