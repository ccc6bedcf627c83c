//! The datagrams of a QUIC connection between regions.

use std::time::{Duration, Instant};

use bytes::Bytes;
use latchdb_datagram::{DeliveryOrder, MIN_DATAGRAM_BYTES, PathStatistics, Receiver, Sender};

use crate::parts::{join_parts, split_parts};

const STEP: Duration = Duration::from_millis(100);

fn take_datagrams(sender: &mut Sender, now: Instant) -> Vec<Bytes> {
    std::iter::from_fn(|| sender.take_datagram(now, MIN_DATAGRAM_BYTES, &PathStatistics::default())).collect()
}

/// Returns a sender of three blocks, and their datagrams.
fn send_blocks(now: Instant) -> (Sender, Vec<Bytes>) {
    let mut sender = Sender::default();
    for byte_count in [2500, 9, 1100] {
        let block = (0..byte_count).map(|index| (index % 199) as u8).collect();
        sender.push_block(now, block, MIN_DATAGRAM_BYTES, &PathStatistics::default());
    }
    let datagrams = take_datagrams(&mut sender, now);
    (sender, datagrams)
}

/// Each part goes to a receiver, and to a sender as feedback. The receiver keeps and delivers no more than it has read.
pub(crate) fn check_peer_datagrams(input: &[u8]) -> bool {
    let mut now = Instant::now();
    let (mut sender, mut receiver) = (send_blocks(now).0, Receiver::new(DeliveryOrder::Arrival));
    let (mut delivered_bytes, mut is_valid) = (0, true);
    for part in split_parts(input) {
        is_valid &= receiver.handle_datagram(now, &Bytes::copy_from_slice(part)) | sender.handle_feedback(now, part);
        delivered_bytes += std::iter::from_fn(|| receiver.take_block(now)).map(|block| block.len()).sum::<usize>();
        assert!(delivered_bytes + receiver.get_buffered_bytes() <= input.len());
        now += STEP;
        let mut replies = take_datagrams(&mut sender, now).into_iter().chain(receiver.take_feedback(now));
        assert!(replies.all(|datagram| datagram.len() <= MIN_DATAGRAM_BYTES));
    }
    is_valid
}

/// For each of three patterns of loss, the datagrams that arrive, and the feedback that they cause.
pub(crate) fn build_datagram_seeds() -> Vec<Vec<u8>> {
    let now = Instant::now();
    let build_seeds = |lost_indexes: &[usize]| {
        let datagrams = send_blocks(now).1.into_iter().enumerate().filter(|(index, _)| !lost_indexes.contains(index));
        let datagrams = Vec::from_iter(datagrams.map(|(_, datagram)| datagram));
        let mut receiver = Receiver::new(DeliveryOrder::Arrival);
        datagrams.iter().for_each(|datagram| _ = receiver.handle_datagram(now, datagram));
        [join_parts(datagrams), receiver.take_feedback(now + STEP).unwrap().to_vec()]
    };
    [&[][..], &[1], &[0, 2, 4]].into_iter().flat_map(build_seeds).collect()
}
