//! Raises the alarms of cold data, and starts the repair of a damaged file.

use std::sync::Arc;

use latchdb_disk::DataDirectory;
use latchdb_replication::{Micros, SECOND};
use latchdb_store::{ColdDamage, ColdJob, ColdLane};

use crate::monitoring::alarms::Alarms;
use crate::settings::Settings;
use crate::state::ReplicatedState;

const DISK_ALARM: &str = "cold_disk";
const DAMAGE_ALARM: &str = "cold_file_damaged";
const DISCARD_RETRY_INTERVAL: Micros = SECOND;

pub(crate) struct ColdMonitor {
    directory: Arc<DataDirectory>,
    discard_job: Option<ColdJob>,
    /// The damage of the last attempt to discard a file. That attempt can stop the process at any later time, and a failed
    /// one may have invalidated the log ID, so it is repeated even if the file becomes readable again.
    discarded_damage: Option<ColdDamage>,
    next_discard_at: Micros,
    /// Since when this replica has reported that its state is damaged.
    damaged_since: Option<Micros>,
}

impl ColdMonitor {
    pub fn new(directory: Arc<DataDirectory>) -> ColdMonitor {
        ColdMonitor { directory, discard_job: None, discarded_damage: None, next_discard_at: 0, damaged_since: None }
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.discard_job.take()
    }

    /// Discarding a damaged file stops the process. The next start quarantines the checkpoint, and copies a peer's state.
    pub fn run_timers(&mut self, state: &mut ReplicatedState, alarms: &mut Alarms, settings: &Settings) {
        check_disk(state, alarms, settings.get_disk_reserve());
        let Some(damage) = state.get_store().get_cold_damage().or_else(|| self.discarded_damage.clone()) else {
            if self.damaged_since.take().is_some() {
                state.set_state_damaged(false);
                alarms.clear_alarm(DAMAGE_ALARM);
            }
            return;
        };
        state.set_state_damaged(true);
        let damaged_since = *self.damaged_since.get_or_insert(state.get_time());
        let consequence = "the keys in that block are unavailable here. Once every other replica of the region is \
                           running, caught up and undamaged, this one stops, and its next start repairs it";
        alarms.raise_alarm(DAMAGE_ALARM, format!("{}: {consequence}", damage.description));
        if state.get_time() >= self.next_discard_at && can_discard_state(state, damaged_since) {
            self.next_discard_at = state.get_time() + DISCARD_RETRY_INTERVAL;
            let (directory, name) = (self.directory.clone(), damage.file_name.clone());
            self.discarded_damage = Some(damage);
            self.discard_job = Some(ColdJob::new(ColdLane::Background, move || {
                if let Err(error) = directory.discard_damaged_file(&name) {
                    tracing::warn!(%error, name, "cannot discard a damaged file");
                }
            }));
        }
    }
}

/// A repair reads all files of its source. If that finds more damage, the source must keep what it still has.
///
/// This replica has reported no two copies since `damaged_since`, and so does every damaged or repairing peer. Of two
/// replicas that find damage, the later one therefore keeps its state.
fn can_discard_state(state: &ReplicatedState, damaged_since: Micros) -> bool {
    let replicator = state.get_replicator();
    !replicator.has_single_failure_group() && replicator.have_peers_reported_two_copies_since(damaged_since)
}

fn check_disk(state: &ReplicatedState, alarms: &mut Alarms, reserve_bytes: u64) {
    let (store, warning_bytes) = (state.get_store(), reserve_bytes.saturating_mul(2));
    if let Some(error) = store.get_eviction_error() {
        alarms.raise_alarm(DISK_ALARM, format!("cannot move cold data to disk, so memory will fill: {error}"));
    } else if store.get_available_disk_bytes().is_some_and(|available_bytes| available_bytes < warning_bytes) {
        let description =
            format!("the disk has less than {warning_bytes} free bytes: eviction stops at {reserve_bytes}");
        alarms.raise_alarm(DISK_ALARM, description);
    } else {
        alarms.clear_alarm(DISK_ALARM);
    }
}
