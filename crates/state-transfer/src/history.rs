//! Relates the store's change epochs to frontiers.

use latchdb_command::Frontier;
use latchdb_replication::{Micros, SECOND};
use latchdb_store::{Epoch, Store};
use serde::{Deserialize, Serialize};

use crate::host::Host;

/// A delta repeats the changes of up to this long, which is little for any backlog that needs one.
const SAMPLE_INTERVAL: Micros = SECOND / 2;
/// A checkpoint names the sample of each key in one byte.
const MAX_SAMPLE_COUNT: usize = 128;

struct Sample {
    epoch: Epoch,
    /// Negative for a sample of an earlier process.
    taken_at: i64,
    /// Covers the whole state at the start of `epoch`. The applied frontier would not: an update that the store
    /// contained ahead of its batch changes nothing, and stamps nothing, when that batch is applied.
    visible: Frontier,
}

impl Sample {
    fn get_age(&self, now: Micros) -> Micros {
        self.taken_at.abs_diff(now as i64)
    }
}

/// The age and the frontier of each epoch of a stamped snapshot. With them, a replica that has restarted from that
/// snapshot sends only the keys that a requester lacks.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedHistory(Vec<(Micros, Frontier)>);

pub(crate) struct EpochHistory {
    samples: Vec<Sample>,
    sampled_version: u64,
    recovery_dependency_count: usize,
}

impl EpochHistory {
    /// The store was loaded from the snapshot that `saved` belongs to. The time without a process does not count.
    pub fn restore_samples(now: Micros, saved: SavedHistory) -> EpochHistory {
        let samples = saved.0.into_iter().enumerate().map(|(index, (age, visible))| Sample {
            epoch: Store::get_restored_epoch(index),
            taken_at: (now as i64).saturating_sub_unsigned(age),
            visible,
        });
        EpochHistory { samples: samples.collect(), sampled_version: 0, recovery_dependency_count: 0 }
    }

    /// Returns the epochs for `Store::begin_stamped_snapshot`, and what to save with that snapshot.
    pub fn save_samples(&self, now: Micros) -> (Vec<Epoch>, SavedHistory) {
        let (epochs, saved) =
            self.samples.iter().map(|sample| (sample.epoch, (sample.get_age(now), sample.visible.clone()))).unzip();
        (epochs, SavedHistory(saved))
    }

    pub fn run_timers(&mut self, host: &mut impl Host) {
        let table = host.get_table();
        let recovery_dependency_count =
            table.list_active_streams().filter(|state| state.is_recovery_dependency()).count();
        if std::mem::replace(&mut self.recovery_dependency_count, recovery_dependency_count)
            != recovery_dependency_count
        {
            // A lossy `Close` can have the sequence of a lost batch, whose keys a delta with the recovery dependency
            // must not omit.
            let is_lost = |&(stream, sequence): &_| table.is_lost_position(stream, sequence);
            self.samples.retain(|sample| !sample.visible.get_positions().iter().any(is_lost));
        }
        // A merge of two other states can cover an earlier sample of this one, and yet have lower counter columns.
        for dependency in table.list_active_streams().filter(|state| state.is_merge_dependency()) {
            self.samples.retain(|sample| sample.visible.get_sequence(dependency.descriptor.stream) > 0);
        }
        let is_due = self.samples.last().is_none_or(|last| last.get_age(host.get_time()) >= SAMPLE_INTERVAL);
        if is_due && self.sampled_version != host.get_table().get_version() {
            self.take_sample(host);
        }
    }

    pub fn take_sample(&mut self, host: &mut impl Host) {
        self.sampled_version = host.get_table().get_version();
        let (epoch, visible) = host.advance_epoch();
        self.samples.push(Sample { epoch, taken_at: host.get_time() as i64, visible });
        if self.samples.len() > MAX_SAMPLE_COUNT {
            // The spacing stays proportional to age, so a delta covers only a few percent more time than the outage.
            let get_relative_gap = |&index: &usize| {
                let gap = self.samples[index + 1].taken_at.abs_diff(self.samples[index - 1].taken_at);
                u128::from(gap) * 1_000_000 / (u128::from(self.samples[index].get_age(host.get_time())) + 1)
            };
            let densest = (1..self.samples.len() - 1).min_by_key(get_relative_gap).unwrap_or(1);
            self.samples.remove(densest);
        }
    }

    /// Returns the latest epoch at whose start the state was within `full_frontier`, and the frontier of that state.
    /// The epoch may be up to `margin` older than that.
    pub fn find_base(&self, full_frontier: &Frontier, margin: Micros) -> (Epoch, Frontier) {
        let mut within =
            self.samples.iter().rev().skip_while(|sample| !full_frontier.dominates(&sample.visible)).peekable();
        let latest = within.peek().map_or(0, |sample| sample.taken_at);
        let sample = within.take_while(|sample| sample.taken_at.abs_diff(latest) <= margin).last();
        sample.map_or((0, Frontier::default()), |sample| (sample.epoch, sample.visible.clone()))
    }
}
