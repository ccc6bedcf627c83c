//! Continues appeal windows across restarts, with a small file.
//!
//! A *mark* has a finality watermark, and the wall clocks of this replica and of its peers from a later moment. Every round whose slots
//! have no later timestamp was full by then. Its window has ended once the own clock and one of the others have advanced by `seal_after`.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_command::{ReplicaId, Timestamp, UpdatePacker};
use latchdb_disk::DataDirectory;
use latchdb_replication::{Micros, SECOND};
use latchdb_store::ColdJob;
use serde::{Deserialize, Serialize};

use super::clock_poll::ClockPoll;
use crate::persistence::stored_value::StoredValue;
use crate::state::ReplicatedState;

/// The dot keeps it out of the manifest, since its loss only restarts the windows.
const MARKS_FILE: &str = "appeal.windows";
/// A restart prolongs a window by up to one interval between marks.
const MARKS_PER_WINDOW: Micros = 16;
const MIN_MARK_INTERVAL: Micros = SECOND;
/// A new mark waits this long for the clock of a silent peer.
const READING_TIMEOUT: Micros = SECOND / 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WindowMark {
    watermark: Timestamp,
    own_clock: Timestamp,
    peer_clocks: Vec<(ReplicaId, Timestamp)>,
}

/// By schema index, oldest first.
pub(crate) type StoredMarks = BTreeMap<u32, Vec<WindowMark>>;

/// A pass over the queue of full rounds, which a start fills in arbitrary order.
struct RoundScan {
    watermark: Timestamp,
    sequence: u64,
    has_found_round: bool,
}

pub(crate) struct WindowMarks {
    file: StoredValue<StoredMarks>,
    marks: StoredMarks,
    /// The marks that lack the clocks of the peers, each with the instant of its watermark.
    incomplete_marks: BTreeMap<u32, (Micros, WindowMark)>,
    /// The marks of earlier processes whose rounds may be unsealed. This process dates later rounds more exactly.
    inherited_marks: StoredMarks,
    scans: BTreeMap<u32, RoundScan>,
}

impl WindowMarks {
    /// Reads `MARKS_FILE` with blocking I/O.
    pub fn load(directory: Arc<DataDirectory>) -> std::io::Result<WindowMarks> {
        let (file, marks) = StoredValue::<StoredMarks>::load(directory, MARKS_FILE)?;
        let (incomplete_marks, scans) = Default::default();
        Ok(WindowMarks { file, inherited_marks: marks.clone(), marks, incomplete_marks, scans })
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.file.take_job()
    }

    /// Adds a mark for the keyspace at `index` if one is due. Returns whether it waits for a reading of `clocks`.
    pub(super) fn update_marks(
        &mut self,
        state: &ReplicatedState,
        clocks: &ClockPoll,
        (index, seal_after): (u32, Micros),
    ) -> bool {
        let (now, own_clock) = (state.get_time(), state.read_wall_clock());
        if let Some((instant, mark)) = self.incomplete_marks.get_mut(&index) {
            mark.peer_clocks = clocks.list_readings_since(*instant);
            if mark.peer_clocks.is_empty() || !clocks.has_readings_since(*instant) && now < *instant + READING_TIMEOUT {
                return true;
            }
            let marks = self.marks.entry(index).or_default();
            marks.retain(|other| other.own_clock < mark.own_clock);
            let ended_count = marks.partition_point(|other| other.own_clock.saturating_add(seal_after) <= own_clock);
            marks.drain(..ended_count.saturating_sub(1));
            marks.extend(self.incomplete_marks.remove(&index).map(|(_, mark)| mark));
        }
        let last_mark = self.marks.get(&index).and_then(|marks| marks.last());
        let interval = (seal_after / MARKS_PER_WINDOW).max(MIN_MARK_INTERVAL);
        if last_mark.is_some_and(|last| last.own_clock.abs_diff(own_clock) < interval) {
            return false;
        }
        let watermark = state.get_store().find_full_round_watermark(index, last_mark.map_or(0, |last| last.watermark));
        let mark = watermark.map(|watermark| WindowMark { watermark, own_clock, peer_clocks: Vec::new() });
        mark.map(|mark| self.incomplete_marks.insert(index, (now, mark))).is_some()
    }

    /// Writes the file, without the marks of keyspaces that are retired.
    pub(super) fn store_marks(&mut self, state: &ReplicatedState) {
        let keyspaces = state.get_store().get_schema().get_keyspaces();
        self.marks.retain(|&index, _| keyspaces.get(index as usize).is_none_or(|keyspace| !keyspace.is_retired));
        if !self.file.is_synced(&self.marks) {
            self.file.store_value(state.get_time(), self.marks.clone());
        }
    }

    /// Yields the inherited marks since which the own clock has advanced by `duration`.
    pub(super) fn iter_elapsed_marks(
        &self,
        state: &ReplicatedState,
        (index, duration): (u32, Micros),
    ) -> impl Iterator<Item = &WindowMark> {
        let (marks, own_clock) = (self.inherited_marks.get(&index).into_iter().flatten(), state.read_wall_clock());
        marks.filter(move |mark| mark.own_clock.saturating_add(duration) <= own_clock)
    }

    /// Adds the `SEAL` of some rounds whose window an earlier process has started. This replica waits `delay`, and not only `seal_after`.
    pub(super) fn pack_due_seals(
        &mut self,
        state: &ReplicatedState,
        clocks: &ClockPoll,
        (index, seal_after, delay): (u32, Micros, Micros),
        packer: &mut UpdatePacker,
    ) {
        let is_confirmed = |&(peer, start): &(ReplicaId, Timestamp)| {
            clocks.has_peer_reached(state.get_time(), peer, start.saturating_add(seal_after))
        };
        let due_marks =
            self.iter_elapsed_marks(state, (index, delay)).filter(|mark| mark.peer_clocks.iter().any(is_confirmed));
        let Some(watermark) = due_marks.map(|mark| mark.watermark).max() else { return };
        let scan = self.scans.entry(index).or_insert(RoundScan { watermark, sequence: 0, has_found_round: false });
        let (store, earlier_count) = (state.get_store(), packer.get_count());
        scan.sequence = store.pack_old_round_seals(index, scan.sequence, scan.watermark, packer);
        scan.has_found_round |= packer.get_count() > earlier_count;
        // A request can fail, and a replica that catches up can lack a round. So only a complete, empty pass ends the marks.
        if scan.sequence >= store.get_full_round_range(index).end
            && let Some(scan) = self.scans.remove(&index).filter(|scan| !scan.has_found_round)
            && store.get_keyspace_watermark(index) >= scan.watermark
        {
            self.inherited_marks.entry(index).or_default().retain(|mark| mark.watermark > scan.watermark);
        }
    }
}
