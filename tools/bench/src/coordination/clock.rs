//! The clock of generator 0, as estimated by every generator.
//!
//! A follower times a UDP exchange and assumes that generator 0 read its clock halfway through. It keeps sampling
//! during the run, because two machines' clocks drift apart by milliseconds per minute, and it uses only the samples
//! whose round trip is close to the minimum, because those did not wait in a queue.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use serde::{Deserialize, Serialize};

const INITIAL_SAMPLE_COUNT: usize = 12;
const CALIBRATION_TIMEOUT: Duration = Duration::from_secs(600);
const SOCKET_TIMEOUT: Duration = Duration::from_secs(1);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const MAX_QUEUEING_US: u64 = 1_000;
/// Two clocks may drift apart by one part in this many.
const DRIFT_DIVISOR: u64 = 10_000;

/// How far a generator's time may be from that of generator 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockError {
    /// The largest correction that a later sample made. It estimates the error if delays are symmetric.
    pub estimate_us: u64,
    /// Half the round trip. It bounds the error whatever the delays are.
    pub bound_us: u64,
}

struct State {
    origin: Instant,
    /// The reference time at `origin`.
    origin_us: AtomicU64,
    estimate_us: AtomicU64,
    bound_us: AtomicU64,
}

/// Reads microseconds since the Unix epoch. Its background thread ends when the last clone is dropped.
#[derive(Clone)]
pub struct Clock(Arc<State>);

struct Sample {
    round_trip_us: u64,
    origin_us: u64,
}

impl Clock {
    pub(crate) fn new() -> Clock {
        let origin_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Clock(Arc::new(State {
            origin: Instant::now(),
            origin_us: origin_us.into(),
            estimate_us: 0.into(),
            bound_us: 0.into(),
        }))
    }

    pub(super) fn serve(address: SocketAddr) -> io::Result<Clock> {
        let socket = UdpSocket::bind(address)?;
        socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        let clock = Clock::new();
        let state = Arc::downgrade(&clock.0);
        thread::spawn(move || {
            while let Some(clock) = state.upgrade().map(Clock) {
                // The request is as long as the reply, so the server cannot amplify traffic.
                let mut message = [0; 16];
                if let Ok((16, follower)) = socket.recv_from(&mut message) {
                    message[8..].copy_from_slice(&clock.get_time_us().to_le_bytes());
                    // The follower repeats a lost exchange.
                    let _ = socket.send_to(&message, follower);
                }
            }
        });
        Ok(clock)
    }

    /// Blocks until the clock is calibrated.
    pub(super) fn follow(server: SocketAddr) -> anyhow::Result<Clock> {
        let socket = match server {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
        };
        socket.connect(server)?;
        socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        let clock = Clock::new();
        let mut samples = Vec::new();
        while samples.len() < INITIAL_SAMPLE_COUNT {
            ensure!(clock.0.origin.elapsed() < CALIBRATION_TIMEOUT, "no UDP reply in {CALIBRATION_TIMEOUT:?}");
            match clock.take_sample(&socket) {
                Ok(sample) => samples.push(sample),
                Err(_) => thread::sleep(SAMPLE_INTERVAL),
            }
        }
        let best = samples.into_iter().min_by_key(|sample| sample.round_trip_us).expect("there are samples");
        clock.adopt_sample(&best);
        let state = Arc::downgrade(&clock.0);
        thread::spawn(move || correct_drift(&state, &socket, best.round_trip_us));
        Ok(clock)
    }

    pub fn get_time_us(&self) -> u64 {
        self.0.origin_us.load(Relaxed) + self.get_local_time_us()
    }

    pub fn get_duration_until(&self, time_us: u64) -> Duration {
        Duration::from_micros(time_us.saturating_sub(self.get_time_us()))
    }

    pub fn get_error(&self) -> ClockError {
        ClockError { estimate_us: self.0.estimate_us.load(Relaxed), bound_us: self.0.bound_us.load(Relaxed) }
    }

    fn get_local_time_us(&self) -> u64 {
        self.0.origin.elapsed().as_micros() as u64
    }

    fn take_sample(&self, socket: &UdpSocket) -> io::Result<Sample> {
        let sent_us = self.get_local_time_us();
        let mut message = u128::from(sent_us).to_le_bytes();
        socket.send(&message)?;
        loop {
            let length = socket.recv(&mut message)?;
            let round_trip_us = self.get_local_time_us() - sent_us;
            let reply = u128::from_le_bytes(message);
            if length == message.len() && reply as u64 == sent_us {
                let origin_us = ((reply >> 64) as u64).saturating_sub(sent_us + round_trip_us / 2);
                return Ok(Sample { round_trip_us, origin_us });
            }
        }
    }

    /// Returns the size of the correction.
    fn adopt_sample(&self, sample: &Sample) -> u64 {
        self.0.bound_us.fetch_max(sample.round_trip_us / 2, Relaxed);
        self.0.origin_us.swap(sample.origin_us, Relaxed).abs_diff(sample.origin_us)
    }
}

/// Whether a sample is better than an estimate that has drifted for `age_us`. On a loaded machine, no round trip may come
/// close to the minimum for many minutes.
fn is_sample_useful(round_trip_us: u64, min_round_trip_us: u64, age_us: u64) -> bool {
    round_trip_us <= min_round_trip_us + MAX_QUEUEING_US + 2 * age_us / DRIFT_DIVISOR
}

fn correct_drift(state: &Weak<State>, socket: &UdpSocket, mut min_round_trip_us: u64) {
    let mut adopted_at = Instant::now();
    while let Some(clock) = state.upgrade().map(Clock) {
        if let Ok(sample) = clock.take_sample(socket)
            && is_sample_useful(sample.round_trip_us, min_round_trip_us, adopted_at.elapsed().as_micros() as u64)
        {
            adopted_at = Instant::now();
            min_round_trip_us = min_round_trip_us.min(sample.round_trip_us);
            clock.0.estimate_us.fetch_max(clock.adopt_sample(&sample), Relaxed);
        }
        thread::sleep(SAMPLE_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queued_sample_replaces_only_an_old_estimate() {
        assert!(is_sample_useful(85_500, 85_000, 0));
        assert!(!is_sample_useful(90_000, 85_000, 1_000_000));
        assert!(is_sample_useful(90_000, 85_000, 30_000_000));
    }
}
