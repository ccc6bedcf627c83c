//! Timing of calls.

use std::hint::black_box;
use std::sync::OnceLock;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The clock of every timer. The default is wall time.
pub static CLOCK: OnceLock<ClockId> = OnceLock::new();

fn read_clock() -> Duration {
    clock_gettime(*CLOCK.get_or_init(|| ClockId::Monotonic)).try_into().expect("the time is positive")
}

/// The durations of the calls of one phase.
#[derive(Default)]
pub struct Timer(Vec<Duration>);

impl Timer {
    pub fn time_call<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let start = read_clock();
        let result = black_box(call());
        self.0.push(read_clock() - start);
        result
    }

    pub fn print_report(mut self, phase: &str, item_count: usize) {
        if self.0.is_empty() {
            return;
        }
        self.0.sort_unstable();
        let total: Duration = self.0.iter().sum();
        println!(
            "{phase:<22}{:>7.1} ns/item{:>7.2} s   call p5 {:>6.1} us, p50 {:>6.1} us, p99 {:>5} us, max {:>5} us",
            total.as_nanos() as f64 / item_count as f64,
            total.as_secs_f64(),
            self.0[self.0.len() / 20].as_secs_f64() * 1e6,
            self.0[self.0.len() / 2].as_secs_f64() * 1e6,
            self.0[self.0.len() * 99 / 100].as_micros(),
            self.0[self.0.len() - 1].as_micros(),
        );
    }
}
