//! The dots of a writer that may have used the source of a move, whose increments any region can have logged.

use latchdb_command::{Dot, RegionId, RegionSet, Timestamp, WriterId};
use latchdb_schema::Keyspace as Definition;

use super::Writers;
use super::table::Writer;
use super::validation::{ALIAS_FLAG, StreamSuccession};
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

    /// Whether a restore may have dropped an alias under which `writer_id` has increments in the totals of `destination`. That needs
    /// a move that had finished in the backup, because a restore requires the home region of the source of any later one.
    pub(super) fn may_lack_source_alias(
        &self,
        destination: &Definition,
        (writer_id, issued_at): (WriterId, Timestamp),
        streams: &dyn StreamSuccession,
    ) -> bool {
        let Some(backup_timestamp) = self.writers.backup_timestamp else { return false };
        let mut keyspace = destination;
        while let Some(moved_from) = keyspace.moved_from {
            let source = &self.schema.get_keyspaces()[moved_from.keyspace_index as usize];
            if (issued_at..=backup_timestamp).contains(&moved_from.copy_timestamp)
                && !self.has_source_dots(source, keyspace, writer_id, streams)
            {
                return true;
            }
            keyspace = source;
        }
        false
    }

    /// Whether every restore since the move from `source` to `destination` is known to have kept the dots of `writer_id` in `source`.
    fn has_source_dots(
        &self,
        source: &Definition,
        destination: &Definition,
        writer_id: WriterId,
        streams: &dyn StreamSuccession,
    ) -> bool {
        // Only a home region logs increments under an alias, and only those of a writer that it has not issued.
        let Some(home_name) = &source.home_region else { return true };
        let Some(index) = self.region_names.iter().position(|name| name == home_name) else { return false };
        // The catalog has the regions of only the last restore. An earlier one may have omitted the home region.
        let precedes_two_restores = (destination.index as usize) < self.writers.restored_keyspace_counts[0];
        self.writers.tables[index].find_writer(writer_id).is_some_and(Writer::is_issued_in_region)
            || streams.has_restored_batch(RegionId(index as u8)) && !precedes_two_restores
    }
}

impl Writers {
    /// Call for each restore in the catalog, oldest first, with the `keyspace_count` of its backup.
    pub fn record_restore(&mut self, keyspace_count: usize) {
        self.restored_keyspace_counts = [self.restored_keyspace_counts[1], keyspace_count];
    }

    /// Whether a restore may have dropped an alias of a writer that was issued at `issued_at`.
    pub(super) fn is_issued_before_backup(&self, issued_at: Timestamp) -> bool {
        self.backup_timestamp.is_some_and(|timestamp| issued_at <= timestamp)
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
