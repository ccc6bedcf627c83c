//! Decides whether a repair waits for eviction, or eviction for the repair.
//!
//! Below the install ceiling, the repair goes first: eviction costs several times as much CPU as installation, and can
//! catch up afterwards. A repair that approaches the ceiling proceeds at the rate of eviction.

use super::{ColdTier, LoadPriority};
use crate::Store;
use crate::keyspace::Keyspace;

/// More than the chunks of one turn add to the store.
const TURN_BYTES: u64 = 8 << 20;
/// A store that exceeds the install ceiling by this fraction of it is above its memory limit.
const CEILING_EXCESS_DIVISOR: u64 = 4;
/// See `Store::find_bulk_window_bytes`. The minimum holds one step of a move.
const BULK_WINDOW_DIVISOR: u64 = 32;
const MIN_BULK_WINDOW_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Deferral {
    #[default]
    NotRequested,
    Active,
    /// It does not resume during this repair, so that merges keep up with the files of a snapshot of any size.
    Exhausted,
}

impl Deferral {
    fn get_next_state(self, is_requested: bool, is_memory_short: bool) -> Deferral {
        match self {
            _ if !is_requested => Deferral::NotRequested,
            Deferral::Exhausted => Deferral::Exhausted,
            _ if is_memory_short => Deferral::Exhausted,
            _ => Deferral::Active,
        }
    }
}

#[derive(Default)]
pub struct Pacing {
    max_install_bytes: u64,
    deferral: Deferral,
    routine_deferral: Deferral,
    /// Lasts from the start of a repair or a replay until its keys have fired their events, and the store is below the ceiling.
    is_recovering: bool,
    is_catching_up: bool,
}

impl Pacing {
    /// Returns 0 in a store without a memory limit.
    pub fn get_max_install_bytes(&self) -> u64 {
        self.max_install_bytes
    }

    pub fn is_catching_up(&self) -> bool {
        self.is_catching_up
    }

    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    /// Whether no batch of eviction and no step of a merge may start.
    pub fn is_deferring(&self) -> bool {
        self.deferral == Deferral::Active || self.routine_deferral == Deferral::Active
    }

    /// Whether a running repair has brought the store close to the install ceiling.
    pub fn is_repair_short_of_memory(&self) -> bool {
        self.deferral == Deferral::Exhausted
    }
}

impl ColdTier {
    /// Only urgent eviction is certain to free what it can, so the ceiling is never below `get_urgent_bytes`.
    pub(super) fn would_reach_ceiling(&self, added_bytes: u64) -> bool {
        let ceiling_bytes = self.pacing.max_install_bytes.saturating_sub(TURN_BYTES).max(self.get_urgent_bytes());
        self.disk.is_some() && self.memory_bytes.saturating_add(added_bytes) >= ceiling_bytes
    }
}

impl Store {
    /// Lets installations grow the store to `max_bytes` without waiting for eviction.
    pub fn set_max_install_bytes(&mut self, max_bytes: u64) {
        self.cold.pacing.max_install_bytes = max_bytes;
    }

    /// Suspends eviction and merges while `is_repairing`, until memory approaches the ceiling. Call it in every turn.
    pub fn defer_eviction(&mut self, is_repairing: bool) {
        let is_memory_short = self.cold.would_reach_ceiling(self.get_batch_bytes());
        self.cold.pacing.deferral = self.cold.pacing.deferral.get_next_state(is_repairing, is_memory_short);
    }

    /// Suspends eviction and merges while `is_delta_expected`, until the store reaches its threshold. A state delta has only
    /// the later events of a tally in memory, but all events of one that was evicted since its change.
    pub fn defer_routine_eviction(&mut self, is_delta_expected: bool) {
        let deferral = self.cold.pacing.routine_deferral;
        self.cold.pacing.routine_deferral = deferral.get_next_state(is_delta_expected, self.cold.is_over_threshold());
    }

    /// Call it in every turn. While `is_catching_up`, keys arrive whose finality and acknowledgements may lag behind them.
    pub fn track_recovery(&mut self, is_catching_up: bool) {
        self.cold.pacing.is_catching_up = is_catching_up;
        self.cold.pacing.is_recovering = is_catching_up
            || self.cold.pacing.is_recovering && (self.cold.would_reach_ceiling(0) || self.has_many_unfired_keys());
    }

    /// Whether a restore, a repair, a replay or a move is adding keys to `keyspace`. Their epochs then do not show how long
    /// they have been idle, and their finality and acknowledgements may lag behind them.
    pub(super) fn is_bulk_loading(&self, keyspace: &Keyspace) -> bool {
        self.cold.pacing.is_recovering || keyspace.lacks_keys
    }

    /// Returns how much memory the updates of a catalog operation may add to a member before it has confirmed that its
    /// eviction keeps up, or `None` in a store without a memory limit.
    pub fn find_bulk_window_bytes(&self) -> Option<u64> {
        let max_install_bytes = self.cold.pacing.max_install_bytes;
        (max_install_bytes > 0).then(|| MIN_BULK_WINDOW_BYTES.max(max_install_bytes / BULK_WINDOW_DIVISOR))
    }

    /// Whether the caller should install no chunk for now, because memory is short and is being freed.
    pub fn is_eviction_behind(&self) -> bool {
        self.cold.would_reach_ceiling(0) && self.is_freeing_memory()
    }

    /// A key that has changed or was acknowledged while it was cold can leave memory only after its load.
    fn is_freeing_memory(&self) -> bool {
        self.is_evicting() || self.cold.loads.is_busy(LoadPriority::Background)
    }

    /// Whether a replay should wait, because the store has reached the install ceiling and memory is being freed.
    pub fn must_replay_wait(&self) -> bool {
        (1..=self.cold.memory_bytes).contains(&self.cold.pacing.max_install_bytes) && self.is_freeing_memory()
    }

    /// Returns `false` in a store without a memory limit.
    pub fn is_far_above_install_ceiling(&self) -> bool {
        let max_bytes = self.cold.pacing.max_install_bytes;
        (1..=self.cold.memory_bytes).contains(&max_bytes.saturating_add(max_bytes / CEILING_EXCESS_DIVISOR))
    }

    /// Whether the chunks of one turn could exceed the ceiling, so that the caller should install them one at a time.
    pub fn is_near_install_ceiling(&self) -> bool {
        self.cold.would_reach_ceiling(TURN_BYTES)
    }
}
