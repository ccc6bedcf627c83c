//! A TCP connection, which keeps messages in order and turns the loss of a packet into a delay.

use crate::random::Random;
use crate::time::Micros;

#[derive(Clone, Copy, Debug)]
pub struct TcpLoss {
    /// The probability that one packet is lost.
    pub probability: f64,
    pub packet_bytes: usize,
}

#[derive(Clone, Copy, Default)]
pub struct TcpConnection {
    pub sent_at: Micros,
    arrived_at: Micros,
}

impl TcpConnection {
    /// Returns how much later than usual a message of `byte_count` bytes arrives.
    ///
    /// The sender notices a loss when a later packet is acknowledged, or sends a tail loss probe after two round trips.
    /// The next message is assumed to follow at the previous interval. The congestion window is not modeled.
    pub fn draw_retransmission_delay(
        &self,
        random: &mut Random,
        loss: TcpLoss,
        now: Micros,
        byte_count: usize,
        round_trip: Micros,
    ) -> Micros {
        let send_interval = now.saturating_sub(self.sent_at);
        let packet_count = byte_count.div_ceil(loss.packet_bytes);
        let draw_packet_delay = |packet_index: usize| {
            let loss_count = (0..).take_while(|_| random.draw_bool(loss.probability)).count() as u64;
            let successor_delay = if packet_index + 1 < packet_count { 0 } else { send_interval };
            loss_count * (round_trip + successor_delay.min(round_trip))
        };
        (0..packet_count).map(draw_packet_delay).max().unwrap_or(0)
    }

    /// Returns `arrival`, or the arrival time of the previous message if that is later.
    pub fn order_arrival(&mut self, arrival: Micros) -> Micros {
        self.arrived_at = self.arrived_at.max(arrival);
        self.arrived_at
    }
}
