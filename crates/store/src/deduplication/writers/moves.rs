//! The dots of a writer that may have used the source of a move, whose increments any region can have logged.

use latchdb_command::{Dot, RegionId, RegionSet, Timestamp, WriterId};
use latchdb_schema::{Keyspace as Definition, Schema};

use super::Writers;
use super::validation::ALIAS_FLAG;
use super::window::DotState;
use crate::keyspace::Keyspace;
use crate::store::Store;

impl Keyspace {
    /// Returns a timestamp after every increment of the source, if this is the destination of a move.
    #[inline]
    pub(super) fn find_copy_timestamp(&self) -> Option<Timestamp> {
        self.definition.moved_from.map(|source| source.copy_timestamp)
    }

    /// Whether a writer that was issued at `issued_at` can have increments in the totals that a move has copied here.
    pub(super) fn may_have_copied_increments(&self, issued_at: Timestamp) -> bool {
        self.find_copy_timestamp().is_some_and(|copy_timestamp| issued_at <= copy_timestamp)
    }
}

impl Store {
    /// Call in a restored cluster with the last `timestamp` of its backup. A restore drops the aliases of the regions that it
    /// omits, and one of those may have been the home of a move's source.
    pub fn set_backup_timestamp(&mut self, timestamp: Timestamp) {
        self.writers.backup_timestamp = Some(timestamp);
    }
}

impl Writers {
    /// Whether a restore may have dropped an alias of a writer that was issued at `issued_at`.
    pub(super) fn is_issued_before_backup(&self, issued_at: Timestamp) -> bool {
        self.backup_timestamp.is_some_and(|timestamp| issued_at <= timestamp)
    }

    /// Whether a restore may have dropped an alias under which that writer has increments in the totals of `destination`. That needs
    /// a move that had finished in the backup, because a restore requires the home region of the source of any later one.
    pub(super) fn may_lack_source_alias(
        &self,
        schema: &Schema,
        destination: &Definition,
        issued_at: Timestamp,
    ) -> bool {
        let mut sources = std::iter::successors(destination.moved_from, |source| {
            schema.get_keyspaces()[source.keyspace_index as usize].moved_from
        });
        self.backup_timestamp
            .is_some_and(|timestamp| sources.any(|source| (issued_at..=timestamp).contains(&source.copy_timestamp)))
    }

    /// Returns the state of `logged_dot` in all windows of its writer but the one under which `region` would log it.
    /// It is `Forgotten` unless each of those is known completely. The caller must check for aliases that a restore has dropped.
    pub(super) fn find_source_dot(&self, region: RegionId, logged_dot: Dot, issued_at: Timestamp) -> DotState {
        let alias_id = WriterId(logged_dot.writer_id.0 | ALIAS_FLAG);
        let writer_id = WriterId(alias_id.0 ^ ALIAS_FLAG);
        let (mut minimum, mut has_writer) = (u64::MAX, logged_dot.writer_id == writer_id);
        let mut is_complete = true;
        for (other_region, table) in RegionSet::ALL.iter().zip(&*self.tables) {
            let is_other = |&id: &WriterId| other_region != region || id != alias_id && id != logged_dot.writer_id;
            for id in [writer_id, alias_id].into_iter().filter(is_other) {
                let Some(writer) = table.find_writer(id) else {
                    // An `issued_at` of 0 is unknown, and is the horizon of a table that has forgotten nothing.
                    is_complete &= id == writer_id || table.is_complete_since(id, issued_at.max(1));
                    continue;
                };
                has_writer |= id == writer_id;
                is_complete &= writer.stream.get().is_some();
                match writer.window.find_dot(logged_dot.sequence) {
                    DotState::Unused { last_unused } => minimum = minimum.min(last_unused),
                    DotState::Forgotten => is_complete = false,
                    applied => return applied,
                }
            }
        }
        if has_writer && is_complete { DotState::Unused { last_unused: minimum } } else { DotState::Forgotten }
    }
}
