//! Finds the rounds of a sealed keyspace that still need its home region, which alone can log their rulings.

use std::ops::ControlFlow;
use std::task::Poll;

use latchdb_schema::Keyspace as Definition;

use super::key_move::{MoveCursor, STEP_ENTRY_COUNT};
use crate::Store;
use crate::finality::outcome::RoundOutcome;
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspaces, Residency};

impl Store {
    /// Does one step of the search for a key of the sealed keyspace `definition` that is in conflict, and has no ruling. The search
    /// does not advance while a ruling or a claim is undecided.
    pub fn find_unruled_dispute(
        &self,
        definition: &Definition,
        cursor: &mut MoveCursor,
    ) -> ControlFlow<Option<Vec<u8>>> {
        let (keyspace, decisions) =
            (&self.keyspaces[Keyspaces::convert_schema_index(definition.index)], &self.observers.decisions);
        if decisions.iter_undecided_names(keyspace.index).next().is_some() {
            return ControlFlow::Continue(());
        }
        if definition.get_slot_count().is_none() {
            return ControlFlow::Break(None);
        }
        let is_unruled = |name: &[u8], cell: &Cell| {
            keyspace.find_outcome(cell) == Some(RoundOutcome::Conflict)
                && decisions.find_winning_ruling(keyspace, name, cell).is_none()
        };
        cursor.restart_after_compaction(keyspace);
        for _ in 0..STEP_ENTRY_COUNT {
            if cursor.table_index > 0 {
                match cursor.poll_cold_key(keyspace, &self.cold.jobs) {
                    Poll::Pending => break,
                    Poll::Ready(Some((record, cell))) if !is_unruled(&record.name, &cell) => {}
                    Poll::Ready(found) => {
                        return ControlFlow::Break(found.map(|(record, _)| keyspace.format_key(&record.name)));
                    }
                }
                continue;
            }
            let entry_id = cursor.entry_id;
            let Some(entry) = cursor.read_entry(&keyspace.table) else { continue };
            match keyspace.get_residency(entry) {
                // Its load is requested.
                Residency::Unknown => {
                    (cursor.table_index, cursor.entry_id) = (0, entry_id);
                    break;
                }
                residency if residency.is_complete() && is_unruled(entry.name, &keyspace.read_entry(entry)) => {
                    return ControlFlow::Break(Some(keyspace.format_key(entry.name)));
                }
                _ => {}
            }
        }
        ControlFlow::Continue(())
    }
}
