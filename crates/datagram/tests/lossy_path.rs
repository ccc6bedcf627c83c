//! A sender and a receiver on a simulated path, with a virtual clock.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use latchdb_datagram::{DeliveryOrder, MAX_BLOCK_BYTES, PathStatistics, Receiver, Sender};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ONE_WAY_MS: u64 = 80;
const BLOCK_INTERVAL_MS: u64 = 10;
const BLOCK_COUNT: usize = 1000;

#[derive(Clone, Copy)]
struct Scenario {
    order: DeliveryOrder,
    block_bytes: usize,
    loss_fraction: f64,
    max_jitter_ms: u64,
    duplicate_fraction: f64,
    /// The milliseconds in which every datagram is lost.
    is_cut: fn(u64) -> bool,
    /// The size of the largest datagram in each millisecond.
    get_mtu: fn(u64) -> usize,
    /// The milliseconds in which the application takes no block.
    is_reader_busy: fn(u64) -> bool,
}

const LOSSLESS: Scenario = Scenario {
    order: DeliveryOrder::Arrival,
    block_bytes: 30_000,
    loss_fraction: 0.0,
    max_jitter_ms: 0,
    duplicate_fraction: 0.0,
    is_cut: |_| false,
    get_mtu: |_| 1400,
    is_reader_busy: |_| false,
};

#[derive(Default)]
struct Outcome {
    /// The index of each delivered block, and its delay beyond `ONE_WAY_MS`.
    deliveries: Vec<(usize, u64)>,
    sent_bytes: usize,
    retransmitted_block_count: u64,
    max_buffered_bytes: usize,
}

impl Outcome {
    fn count_late_blocks(&self, limit_ms: u64) -> usize {
        self.deliveries.iter().filter(|&&(_, delay_ms)| delay_ms > limit_ms).count()
    }
}

fn build_block(index: usize, byte_count: usize) -> Vec<u8> {
    let pattern = [&(index as u32).to_le_bytes()[..], b"pattern"].concat();
    pattern.repeat(byte_count / pattern.len() + 1)[..byte_count].to_vec()
}

/// Runs until the sender is idle, and checks that every block has been delivered intact and once.
fn run_scenario(scenario: Scenario) -> Outcome {
    let (mut sender, mut receiver) = (Sender::default(), Receiver::new(scenario.order));
    let (start_time, mut random) = (Instant::now(), ChaCha8Rng::seed_from_u64(1));
    let round_trip = Duration::from_millis(2 * ONE_WAY_MS);
    let path = PathStatistics { round_trip, random_loss_fraction: scenario.loss_fraction, ..PathStatistics::default() };
    // Each datagram with whether it is feedback, by arrival time.
    let mut in_flight = BTreeMap::<u64, Vec<(Bytes, bool)>>::new();
    let (mut outcome, mut pushed_count) = (Outcome::default(), 0);
    for time_ms in 0..120_000 {
        let (now, mtu) = (start_time + Duration::from_millis(time_ms), (scenario.get_mtu)(time_ms));
        for (datagram, is_feedback) in in_flight.remove(&time_ms).unwrap_or_default() {
            assert!(if is_feedback {
                sender.handle_feedback(now, &datagram)
            } else {
                receiver.handle_datagram(now, &datagram)
            });
        }
        outcome.max_buffered_bytes = outcome.max_buffered_bytes.max(receiver.get_buffered_bytes());
        while !(scenario.is_reader_busy)(time_ms)
            && let Some(block) = receiver.take_block(now)
        {
            let index = u32::from_le_bytes(*block.first_chunk().unwrap()) as usize;
            assert!(block == build_block(index, scenario.block_bytes));
            outcome.deliveries.push((index, time_ms - index as u64 * BLOCK_INTERVAL_MS - ONE_WAY_MS));
        }
        if pushed_count < BLOCK_COUNT && time_ms >= pushed_count as u64 * BLOCK_INTERVAL_MS && sender.has_room() {
            sender.push_block(now, build_block(pushed_count, scenario.block_bytes), mtu, &path);
            pushed_count += 1;
        }
        let shards = std::iter::from_fn(|| sender.take_datagram(now, mtu, &path)).map(|datagram| (datagram, false));
        for (datagram, is_feedback) in shards.chain(receiver.take_feedback(now).map(|datagram| (datagram, true))) {
            assert!(datagram.len() <= mtu);
            outcome.sent_bytes += datagram.len();
            let is_lost = (scenario.is_cut)(time_ms) || random.random_bool(scenario.loss_fraction);
            for _ in 0..usize::from(!is_lost) + usize::from(!is_lost && random.random_bool(scenario.duplicate_fraction))
            {
                let arrival_ms = time_ms + ONE_WAY_MS + random.random_range(0..=scenario.max_jitter_ms);
                in_flight.entry(arrival_ms).or_default().push((datagram.clone(), is_feedback));
            }
        }
        if pushed_count == BLOCK_COUNT && sender.get_deadline().is_none() {
            break;
        }
    }
    let mut indexes = Vec::from_iter(outcome.deliveries.iter().map(|&(index, _)| index));
    assert!(scenario.order == DeliveryOrder::Arrival || indexes.is_sorted());
    indexes.sort();
    assert!(indexes.into_iter().eq(0..BLOCK_COUNT));
    assert_eq!((sender.count_undelivered_blocks(), receiver.get_buffered_bytes()), (0, 0));
    Outcome { retransmitted_block_count: sender.take_retransmitted_block_count(), ..outcome }
}

#[test]
fn lossless_path_adds_no_delay_and_a_sixth_of_overhead() {
    let outcome = run_scenario(LOSSLESS);
    assert_eq!((outcome.count_late_blocks(0), outcome.retransmitted_block_count), (0, 0));
    assert!(outcome.sent_bytes < BLOCK_COUNT * LOSSLESS.block_bytes * 7 / 6, "{}", outcome.sent_bytes);
}

#[test]
fn parity_hides_random_loss_from_nearly_every_block() {
    for block_bytes in [40, 1400, 30_000] {
        for loss_fraction in [0.01, 0.05] {
            let outcome = run_scenario(Scenario { block_bytes, loss_fraction, ..LOSSLESS });
            assert!(outcome.count_late_blocks(4) <= 5, "{block_bytes} bytes, loss {loss_fraction}");
        }
    }
}

#[test]
fn burst_costs_only_its_blocks_one_round_trip() {
    let outcome = run_scenario(Scenario { is_cut: |time_ms| (1000..1030).contains(&time_ms), ..LOSSLESS });
    assert_eq!((outcome.count_late_blocks(1), outcome.count_late_blocks(2 * ONE_WAY_MS + 40)), (3, 0));
    assert_eq!(outcome.retransmitted_block_count, 3);
}

#[test]
fn reordered_and_duplicated_datagrams_cause_no_retransmission() {
    let outcome = run_scenario(Scenario { max_jitter_ms: 10, duplicate_fraction: 0.2, ..LOSSLESS });
    assert_eq!((outcome.count_late_blocks(10), outcome.retransmitted_block_count), (0, 0));
}

#[test]
fn delivers_every_block_through_heavy_loss_and_a_cut_of_the_last_blocks() {
    for order in [DeliveryOrder::Sent, DeliveryOrder::Arrival] {
        let is_cut = |time_ms| (9_900..12_000).contains(&time_ms);
        let outcome = run_scenario(Scenario { order, loss_fraction: 0.4, max_jitter_ms: 50, is_cut, ..LOSSLESS });
        assert!(outcome.retransmitted_block_count > 100);
    }
}

#[test]
fn cuts_undelivered_blocks_again_for_a_smaller_mtu() {
    let get_mtu = |time_ms| if time_ms < 5000 { 6000 } else { 1100 };
    for block_bytes in [3000, 30_000] {
        run_scenario(Scenario { block_bytes, loss_fraction: 0.3, get_mtu, ..LOSSLESS });
    }
}

#[test]
fn busy_reader_stops_the_sender_at_its_window() {
    let outcome = run_scenario(Scenario { is_reader_busy: |time_ms| time_ms < 15_000, ..LOSSLESS });
    assert!(outcome.max_buffered_bytes < 17 << 20 && outcome.retransmitted_block_count == 0);
}

#[test]
fn sender_that_ignores_the_window_takes_bounded_memory() {
    let (mut sender, mut receiver) = (Sender::default(), Receiver::new(DeliveryOrder::Sent));
    let (now, path) = (Instant::now(), PathStatistics::default());
    for _ in 0..64 {
        sender.push_block(now, vec![1; MAX_BLOCK_BYTES / 8], 6000, &path);
        while let Some(datagram) = sender.take_datagram(now, 6000, &path) {
            assert!(receiver.handle_datagram(now, &datagram));
        }
    }
    assert!(receiver.get_buffered_bytes() <= 33 << 20, "{}", receiver.get_buffered_bytes());
}
