//! Fails the health of a source whose queues have deleted unapplied messages, until the operator accepts that loss.
//!
//! The broker stores the count: see `sequence_record` and `offsets::CommittedOffset`.

use std::sync::{Arc, Mutex};

use prometheus_client::metrics::gauge::Gauge;

use super::reader::QueueRole;
use crate::monitoring::{Health, Monitor};

pub struct LossReporter {
    /// It must equal the total. A greater value would hide the next loss, as after a reset of the broker's count.
    accepted_count: u64,
    /// By `QueueRole`, the count and its description. `None` until that queue has been inspected.
    losses: Mutex<[Option<(u64, String)>; 2]>,
    health: Arc<Health>,
    gauge: Gauge,
}

impl LossReporter {
    pub fn new(source_name: &str, accepted_count: u64, monitor: &mut Monitor) -> LossReporter {
        let health = monitor.add_component(format!("sources.{source_name}.losses"));
        LossReporter { accepted_count, losses: Mutex::default(), health, gauge: monitor.add_loss_gauge(source_name) }
    }

    /// `lost_count` is the total of that queue, and `description` locates those messages.
    pub fn report_loss(&self, role: QueueRole, lost_count: u64, description: &str) {
        let mut losses = self.losses.lock().expect("a panic aborts the process");
        losses[role as usize] = Some((lost_count, description.to_owned()));
        let (total_count, accepted_count) =
            (losses.iter().flatten().map(|loss| loss.0).sum::<u64>(), self.accepted_count);
        self.gauge.set(total_count.saturating_sub(accepted_count).try_into().unwrap_or(i64::MAX));
        let remedy = format_args!("set accepted_loss_count = {total_count} in the source");
        if total_count > accepted_count {
            let descriptions =
                Vec::from_iter(losses.iter().flatten().filter(|loss| loss.0 > 0).map(|loss| loss.1.as_str()));
            self.health.record_failure(&format_args!(
                "the queue has deleted {total_count} messages before they were applied: publish them again if you can, \
                 and then {remedy} ({})",
                descriptions.join("; ")
            ));
        } else if total_count == accepted_count && losses[QueueRole::Source as usize].is_some() {
            self.health.record_success();
        } else if losses.iter().all(Option::is_some) {
            self.health.record_failure(&format_args!(
                "accepted_loss_count is {accepted_count}, which would hide the next loss: {remedy}"
            ));
        }
    }
}
