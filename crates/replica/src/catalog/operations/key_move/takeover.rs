//! Lets another member copy the keys of a move if the completing member cannot read its own.
//!
//! A replica with a damaged cold file reports no two copies. It repairs itself only while its whole region is undamaged, so
//! with a second damaged replica its copy would never end. Two members that both copy do no harm.

use latchdb_replication::{Micros, SECOND};

use crate::catalog::operations::completion::find_completing_member;
use crate::state::ReplicatedState;

/// The next member of the region takes over after a stall of this length, and each further one that much later.
const TAKEOVER_TIMEOUT: Micros = 3 * SECOND;
/// A shorter stall causes no probe of the completing member.
const PROBE_DELAY: Micros = SECOND;

#[derive(Default)]
pub(super) struct Takeover {
    /// The schema index of the destination, and the number of changes to its keys.
    progress: Option<(u32, u64)>,
    /// Since when the copy has not advanced, and the completing member has been reachable without reporting two copies.
    stalled_since: Micros,
    has_taken_over: bool,
}

impl Takeover {
    /// Returns whether this replica copies the keys to `destination_index`. That lasts until the end of the move.
    pub fn poll_takeover(&mut self, state: &ReplicatedState, destination_index: u32) -> bool {
        let Some(member) = find_completing_member(state).filter(|&member| state.is_local(member)) else { return false };
        let (now, store) = (state.get_time(), state.get_store());
        let progress = (destination_index, store.get_change_count(destination_index));
        let previous = self.progress.replace(progress);
        // During the hold after a loss, only one member may propose.
        let is_held = state.list_unaccepted_losses().next().is_some();
        self.has_taken_over &= !is_held && previous.is_some_and(|(index, _)| index == destination_index);
        let members = state.list_reachable_members(state.get_region());
        if previous != Some(progress)
            || is_held
            || !members.contains(&member)
            || now >= self.stalled_since + PROBE_DELAY
                && state.get_replicator().has_reported_two_copies_since(member, self.stalled_since)
        {
            self.stalled_since = now;
        }
        let rank = members.iter().filter(|&&other| other != member && other < state.get_id()).count() as u64 + 1;
        self.has_taken_over |= now >= self.stalled_since + rank * TAKEOVER_TIMEOUT && store.get_cold_damage().is_none();
        self.has_taken_over
    }
}
