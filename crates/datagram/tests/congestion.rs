//! Sources with a constant rate behind congestion windows, on a simulated bottleneck.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use latchdb_datagram::{CongestionControl, Pacer, PathStatistics, Priority};
use rand::{RngExt, SeedableRng};

const PACKET_BYTES: u64 = 1000;
const DATAGRAM_BYTES: usize = 970;
const DURATION_MS: u64 = 30_000;
const FEEDBACK_INTERVAL_MS: u64 = 80;
const MEASURED_MS: u64 = 20_000;

#[derive(Clone, Copy)]
struct Path {
    round_trip_ms: u64,
    packets_per_ms: u64,
    max_queue_ms: u64,
    /// The part of `round_trip_ms` that is a queue on the way back.
    return_queue_ms: u64,
    /// Whether the receiver is paused. It then loses what exceeds its socket buffer, and acknowledges the rest later.
    is_paused: bool,
    /// Whether the sender is paused. It then neither sends nor reads acknowledgements, and its source continues.
    is_sender_paused: bool,
    loss_fraction: f64,
}

const WIDE: Path = Path {
    round_trip_ms: 160,
    packets_per_ms: 100,
    max_queue_ms: 200,
    return_queue_ms: 0,
    is_paused: false,
    is_sender_paused: false,
    loss_fraction: 0.0,
};
/// A priority, and the packets that the source produces in a millisecond.
const LIVE: (Priority, u64) = (Priority::Live, 10);

/// The figures of one source, of the last `MEASURED_MS`.
#[derive(Debug, Default)]
struct Outcome {
    delivered_per_ms: f64,
    dropped_per_ms: f64,
    mean_queue_ms: f64,
    mean_capacity_bytes_per_second: f64,
    max_backlog_count: u64,
    has_reported_congestion: bool,
    has_reported_queue: bool,
    first_second_count: u64,
    statistics: PathStatistics,
}

struct Source {
    control: CongestionControl,
    pacer: Pacer,
    packets_per_ms: u64,
    backlog_count: u64,
    /// The packets that QUIC's pacing allows.
    credit: f64,
    /// The time of the acknowledgement or of the detected loss, the send time, and whether the packet is lost.
    in_flight: VecDeque<(u64, u64, bool)>,
    outcome: Outcome,
}

fn run_sources<const N: usize>(sources: [(Priority, u64); N], get_path: impl Fn(u64) -> Path) -> [Outcome; N] {
    let (start_time, mut random) = (Instant::now(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let convert_time = |time_ms| start_time + Duration::from_millis(time_ms);
    let mut sources = sources.map(|(priority, packets_per_ms)| {
        let (control, (pacer, in_flight, outcome)) = (CongestionControl::new(start_time, priority), Default::default());
        Source { control, pacer, packets_per_ms, backlog_count: 0, credit: 0.0, in_flight, outcome }
    });
    let mut queued_count = 0;
    for time_ms in 0..DURATION_MS {
        let (path, is_measured) = (get_path(time_ms), time_ms >= DURATION_MS - MEASURED_MS);
        let now = convert_time(time_ms);
        let weight = f64::from(is_measured) / MEASURED_MS as f64;
        for index in 0..N {
            let Source { control, pacer, packets_per_ms, backlog_count, credit, in_flight, outcome } =
                &mut sources[(index + time_ms as usize) % N];
            if time_ms.is_multiple_of(FEEDBACK_INTERVAL_MS) {
                control.record_feedback(
                    convert_time(time_ms),
                    Duration::from_millis(time_ms + 1000 - path.return_queue_ms),
                );
            }
            while let Some((_, sent_ms, is_lost)) =
                in_flight.pop_front_if(|packet| packet.0 <= time_ms && !path.is_paused && !path.is_sender_paused)
            {
                match is_lost {
                    true => control.record_loss(now, convert_time(sent_ms), PACKET_BYTES),
                    false => control.record_acknowledgement(convert_time(time_ms), convert_time(sent_ms), PACKET_BYTES),
                }
            }
            let window_count = control.get_window_bytes() / PACKET_BYTES;
            *backlog_count += *packets_per_ms;
            *credit = credit.min(10.0) + 1.25 * window_count as f64 / path.round_trip_ms as f64;
            while *backlog_count > 0
                && *credit >= 1.0
                && (in_flight.len() as u64) < window_count
                && !path.is_sender_paused
                && pacer.get_deadline(now).is_none()
            {
                pacer.record_datagram(now, DATAGRAM_BYTES, control.get_statistics().pacing_bytes_per_second);
                let queue_ms = queued_count / path.packets_per_ms;
                let is_dropped = queue_ms >= path.max_queue_ms;
                let is_lost =
                    is_dropped || (path.is_paused && time_ms % 2 == 0) || random.random_bool(path.loss_fraction);
                in_flight.push_back((time_ms + queue_ms + path.round_trip_ms, time_ms, is_lost));
                (*backlog_count, *credit, queued_count) =
                    (*backlog_count - 1, *credit - 1.0, queued_count + u64::from(!is_dropped));
                outcome.delivered_per_ms += weight * f64::from(!is_lost);
                outcome.first_second_count += u64::from(time_ms < 1000);
                outcome.dropped_per_ms += weight * f64::from(is_dropped);
            }
            outcome.mean_queue_ms += weight * (queued_count / path.packets_per_ms) as f64;
            outcome.mean_capacity_bytes_per_second +=
                weight * control.get_statistics().capacity_bytes_per_second.unwrap_or(0.0);
            outcome.has_reported_congestion |= control.get_statistics().is_congested;
            outcome.has_reported_queue |= control.get_statistics().has_standing_queue;
            outcome.max_backlog_count = outcome.max_backlog_count.max(*backlog_count * u64::from(is_measured));
        }
        queued_count = queued_count.saturating_sub(path.packets_per_ms);
    }
    sources.map(|source| Outcome { statistics: source.control.get_statistics(), ..source.outcome })
}

#[test]
fn random_loss_is_measured_and_does_not_narrow_the_window() {
    let [outcome] = run_sources([LIVE], |_| Path { loss_fraction: 0.05, ..WIDE });
    assert_eq!((outcome.max_backlog_count, outcome.statistics.capacity_bytes_per_second), (0, None));
    assert!((0.035..0.065).contains(&outcome.statistics.loss_fraction), "{outcome:?}");
    assert_eq!(outcome.statistics.round_trip, Duration::from_millis(160));
}

#[test]
fn fills_a_narrow_link_with_a_short_queue_and_measures_its_capacity() {
    let [outcome] =
        run_sources([LIVE], |time_ms| Path { packets_per_ms: if time_ms < 1000 { 100 } else { 5 }, ..WIDE });
    assert!(
        outcome.delivered_per_ms > 4.5 && outcome.dropped_per_ms == 0.0 && outcome.mean_queue_ms < 35.0,
        "{outcome:?}"
    );
    assert!((4e6..6e6).contains(&outcome.mean_capacity_bytes_per_second), "{outcome:?}");
}

#[test]
fn loss_limits_the_rate_where_the_queue_is_too_short_to_measure() {
    let [outcome] = run_sources([LIVE], |_| Path { packets_per_ms: 5, max_queue_ms: 5, ..WIDE });
    assert!(outcome.delivered_per_ms > 3.5 && outcome.dropped_per_ms < outcome.delivered_per_ms / 4.0, "{outcome:?}");
}

#[test]
fn window_opens_again_on_a_longer_route_or_a_wider_link() {
    let lengthen_route = |time_ms| Path { round_trip_ms: if time_ms < 2000 { 40 } else { 160 }, ..WIDE };
    let widen_link = |time_ms| Path { packets_per_ms: if time_ms < 2000 { 5 } else { 100 }, ..WIDE };
    for [outcome] in [run_sources([LIVE], lengthen_route), run_sources([LIVE], widen_link)] {
        assert_eq!((outcome.max_backlog_count, outcome.statistics.capacity_bytes_per_second), (0, None), "{outcome:?}");
    }
}

#[test]
fn second_copy_and_repair_yield_to_live_data() {
    for packets_per_ms in [12, 19] {
        let get_path = |time_ms| Path {
            packets_per_ms: if time_ms < 1000 { 100 } else { packets_per_ms },
            max_queue_ms: 50,
            ..WIDE
        };
        let outcomes = run_sources([LIVE, (Priority::SecondCopy, 10), (Priority::YieldingRepair, 100)], get_path);
        let [live, second_copy, repair] = &outcomes;
        assert!(live.max_backlog_count == 0 && live.mean_queue_ms < 15.0, "{outcomes:#?}");
        let spare_per_ms = packets_per_ms as f64 - live.delivered_per_ms;
        assert!(second_copy.delivered_per_ms + repair.delivered_per_ms > spare_per_ms / 3.0, "{outcomes:#?}");
    }
}

#[test]
fn repair_fills_a_link_with_random_loss() {
    let [outcome] =
        run_sources([(Priority::YieldingRepair, 100)], |_| Path { packets_per_ms: 20, loss_fraction: 0.01, ..WIDE });
    assert!(outcome.delivered_per_ms > 15.0 && outcome.mean_queue_ms < 15.0, "{outcome:?}");
}

#[test]
fn recurring_delay_without_loss_is_no_congestion_and_does_not_starve_repair() {
    let get_path = |time_ms| Path { round_trip_ms: if time_ms % 2000 < 1200 { 160 } else { 200 }, ..WIDE };
    let [live, repair] = run_sources([LIVE, (Priority::Repair, 100)], get_path);
    assert!(!live.has_reported_congestion && repair.delivered_per_ms > 1.2, "{live:?}, {repair:?}");
    let [live] = run_sources([LIVE], |_| Path { packets_per_ms: 5, ..WIDE });
    assert!(live.has_reported_congestion);
}

#[test]
fn queue_on_the_way_back_does_not_narrow_the_window() {
    let get_path = |time_ms| match time_ms % 4000 {
        ..1000 => WIDE,
        _ => Path { round_trip_ms: 240, return_queue_ms: 80, ..WIDE },
    };
    let [outcome] = run_sources([LIVE], get_path);
    assert_eq!((outcome.max_backlog_count, outcome.mean_capacity_bytes_per_second), (0, 0.0), "{outcome:?}");
}

#[test]
fn pauses_of_the_receiver_are_no_narrow_link() {
    let [outcome] =
        run_sources([LIVE], |time_ms| Path { is_paused: time_ms % 2000 > 1100 && time_ms % 300 > 50, ..WIDE });
    assert!(!outcome.statistics.is_narrow && outcome.mean_capacity_bytes_per_second == 0.0, "{outcome:?}");
}

#[test]
fn queue_that_never_overflows_is_reported() {
    let get_outcome = |queue_ms: u64| {
        let get_path = |time_ms| Path { round_trip_ms: if time_ms < 2000 { 160 } else { 160 + queue_ms }, ..WIDE };
        let [outcome] = run_sources([(Priority::Live, 1)], get_path);
        [outcome.has_reported_queue, outcome.has_reported_congestion]
    };
    assert_eq!([40, 100, 200].map(get_outcome), [[false, false], [true, false], [true, true]]);
}

#[test]
fn repair_sends_over_ten_megabytes_in_its_first_second() {
    let [outcome] = run_sources([(Priority::Repair, 100)], |_| WIDE);
    assert!(outcome.first_second_count * PACKET_BYTES > 10_000_000, "{outcome:?}");
}

/// Returns a path whose link carries a packet a millisecond from second 1, with a queue of 50 ms.
fn get_narrow_path(time_ms: u64) -> Path {
    Path { round_trip_ms: 80, packets_per_ms: if time_ms < 1000 { 100 } else { 1 }, max_queue_ms: 50, ..WIDE }
}

#[test]
fn narrow_link_is_found_despite_pauses_of_either_end() {
    for (period_ms, pause_ms) in [(200, 70), (330, 100), (700, 250)] {
        let is_paused = |time_ms| time_ms % period_ms < pause_ms;
        let outcomes = [
            run_sources([(Priority::Live, 4)], |time| Path {
                is_sender_paused: is_paused(time),
                ..get_narrow_path(time)
            }),
            run_sources([(Priority::Live, 4)], |time| Path { is_paused: is_paused(time), ..get_narrow_path(time) }),
        ];
        for [outcome] in outcomes {
            let has_narrowed = outcome.statistics.is_narrow && outcome.mean_capacity_bytes_per_second < 1.5e6;
            assert!(
                has_narrowed && outcome.dropped_per_ms < outcome.delivered_per_ms / 4.0,
                "pauses of {pause_ms} ms: {outcome:?}"
            );
            assert!(outcome.delivered_per_ms > 0.45, "pauses of {pause_ms} ms: {outcome:?}");
        }
    }
}

#[test]
fn sender_that_delivers_little_of_what_it_sends_is_limited() {
    let outcomes = run_sources([(Priority::Live, 10); 4], get_narrow_path);
    assert!(outcomes.iter().all(|outcome| outcome.statistics.is_narrow), "{outcomes:#?}");
    assert!(outcomes.iter().map(|outcome| outcome.dropped_per_ms).sum::<f64>() < 0.2, "{outcomes:#?}");
}

#[test]
fn delay_of_a_busy_cpu_does_not_keep_a_widened_link_limited() {
    let get_path = |time_ms| match time_ms {
        ..3000 => get_narrow_path(time_ms),
        _ => Path { round_trip_ms: 110 - time_ms % 30 + 20 * (time_ms / 600 % 2), ..WIDE },
    };
    let [outcome] = run_sources([(Priority::Live, 2)], get_path);
    assert_eq!((outcome.max_backlog_count, outcome.statistics.capacity_bytes_per_second), (0, None), "{outcome:?}");
}
