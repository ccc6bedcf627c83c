//! Measures the real time that a replica computes for, and optionally makes it take virtual time.

use std::time::{Duration, Instant};

use crate::time::Micros;

/// With a `slowdown` above 0, a run is no longer deterministic.
#[derive(Clone, Copy, Debug)]
pub struct ProcessorModel {
    /// The virtual time that a unit of real time takes.
    pub slowdown: f64,
    /// The virtual time that sending or receiving a message takes.
    pub message_cost: Micros,
}

#[derive(Default)]
pub struct ProcessorUsage {
    /// The real time in `Replica`.
    pub work_time: Duration,
    /// Sent and received.
    pub message_count: u64,
    /// The virtual time that the two have taken.
    pub busy_time: Micros,
    /// The next turn starts no earlier.
    pub busy_until: Micros,
}

impl ProcessorUsage {
    pub fn measure_work<T>(&mut self, model: Option<ProcessorModel>, work: impl FnOnce() -> T) -> T {
        let started_at = model.map(|_| Instant::now());
        let result = work();
        self.work_time += started_at.map_or(Duration::ZERO, |instant| instant.elapsed());
        result
    }

    /// Delays the next turn by the cost of the work and the messages since the previous call.
    pub fn charge_work(&mut self, model: ProcessorModel, now: Micros) {
        let total = self.work_time.mul_f64(model.slowdown).as_micros() as u64 + self.message_count * model.message_cost;
        self.busy_until = now + (total - std::mem::replace(&mut self.busy_time, total));
    }
}
