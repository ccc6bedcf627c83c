//! Sends committed entries to every peer in the region, and to relays that do the same in the other regions.

use std::collections::VecDeque;

use latchdb_command::{ReplicaId, StreamId};
use latchdb_stream::{Entry, Holder, StreamMap};

use crate::clock::{MILLISECOND, Micros};
use crate::detector::NEIGHBOR_PERIOD;
use crate::frame_queue::FrameQueue;
use crate::health::select_best;
use crate::message::{Message, RelayAssignment};
use crate::outbox::Outbox;
use crate::view::ClusterView;

/// Candidates that are probed in each remote region, beyond those in use.
const SPARE_RELAY_COUNT: usize = 2;
/// Covers the difference between the paths to two relays.
const RELAY_SKEW: Micros = 5 * MILLISECOND;

/// The recent sequences of one stream that have been fanned out.
#[derive(Default)]
struct SequenceWindow {
    highest: u64,
    /// Bit `n` stands for `highest - n`.
    bits: u128,
}

impl SequenceWindow {
    /// Returns whether `sequence` is new. One that is older than the window is left to repair.
    fn insert_sequence(&mut self, sequence: u64) -> bool {
        let to_shift = |distance: u64| u32::try_from(distance).unwrap_or(u32::MAX);
        self.bits = self.bits.unbounded_shl(to_shift(sequence.saturating_sub(self.highest)));
        self.highest = self.highest.max(sequence);
        let new_bit = 1u128.unbounded_shl(to_shift(self.highest - sequence)) & !self.bits;
        self.bits |= new_bit;
        new_bit != 0
    }
}

#[derive(Default)]
pub(crate) struct Broadcaster {
    row: FrameQueue,
    column: FrameQueue,
    remote: FrameQueue,
    /// Entries for which this replica is a backup relay, with the time at which it gives up on the primary.
    standby: VecDeque<(Micros, Entry)>,
    fanned_out: StreamMap<SequenceWindow>,
    /// For each remote region, the probed relays in order of preference.
    relay_candidates: Vec<Vec<ReplicaId>>,
    /// Until then, this replica counts as a sender of its hub's frames.
    assigned_until: Micros,
}

impl Broadcaster {
    pub fn update_membership(&mut self, view: &ClusterView) {
        let remote_regions = view.membership.list_regions().filter(|&region| region != view.region);
        self.relay_candidates = remote_regions.map(|region| view.rank_relays(view.replica, region)).collect();
        let probed_count = view.get_copy_count() + SPARE_RELAY_COUNT;
        self.relay_candidates.iter_mut().for_each(|candidates| candidates.truncate(probed_count));
    }

    pub fn list_probed_relays(&self) -> Vec<ReplicaId> {
        self.relay_candidates.concat()
    }

    /// Returns the peers that pass this replica's entries on: its forwarders, and the relays in use.
    pub fn list_neighbors(&self, view: &ClusterView) -> Vec<ReplicaId> {
        let forwarders = list_row_peers(view);
        let copy_count = match view.get_grid().has_rows() {
            true if view.now < self.assigned_until => usize::MAX,
            true => 0,
            false => view.get_copy_count(),
        };
        let relays = self.relay_candidates.iter().flat_map(|candidates| candidates.iter().take(copy_count).copied());
        relays.chain(forwarders).collect()
    }

    /// Queues an entry that this replica committed or decided, and that no hub carries.
    pub fn publish_entry(&mut self, view: &ClusterView, entry: Entry) {
        if !self.relay_candidates.is_empty() {
            self.remote.push_entry(entry.clone());
        }
        self.fan_out_entry(view, entry);
    }

    /// Queues an entry from another region. In a grid, the forwarders drop a second copy; in a single column, a backup
    /// relay waits to see whether the primary sends the entry.
    pub fn relay_entry(&mut self, view: &ClusterView, entry: Entry, rank: u8) {
        if rank > 0 && !view.get_grid().has_rows() {
            let deadline = view.now + u64::from(rank) * (view.get_broadcast_tick() + RELAY_SKEW);
            self.standby.insert(self.standby.partition_point(|waiting| waiting.0 <= deadline), (deadline, entry));
        } else if self.observe_entry(&entry) {
            self.fan_out_entry(view, entry);
        }
    }

    /// Queues an entry from this replica's row for its column.
    pub fn forward_entry(&mut self, entry: &Entry) {
        if self.observe_entry(entry) {
            self.column.push_entry(entry.clone());
        }
    }

    fn fan_out_entry(&mut self, view: &ClusterView, entry: Entry) {
        if view.get_grid().has_rows() {
            self.row.push_entry(entry.clone());
        }
        self.column.push_entry(entry);
    }

    /// Notes that `entry` is being fanned out. Returns whether it is the first time.
    pub fn observe_entry(&mut self, entry: &Entry) -> bool {
        self.fanned_out.entry(entry.get_stream()).or_default().insert_sequence(entry.get_sequence())
    }

    pub fn prune_closed_streams(&mut self, view: &ClusterView) {
        self.fanned_out.retain(|&stream, _| view.table.get_close(stream).is_none());
    }

    pub fn get_deadline(&self, view: &ClusterView) -> Option<Micros> {
        let tick = view.get_broadcast_tick();
        let standby = self.standby.front().map(|waiting| waiting.0.max(self.column.get_flush_time() + tick));
        let remote = self.remote.get_deadline(view.get_wide_area_tick());
        [self.row.get_deadline(tick), self.column.get_deadline(tick), remote, standby].into_iter().flatten().min()
    }

    pub fn flush_frames(&mut self, view: &ClusterView, outbox: &mut Outbox, mirrored: Option<(Holder, StreamId, u64)>) {
        while let Some((_, entry)) = self.standby.pop_front_if(|waiting| waiting.0 <= view.now) {
            self.relay_entry(view, entry, 0);
        }
        if let Some(entries) = self.remote.take_due_entries(view.now, view.get_wide_area_tick()) {
            self.send_to_relays(view, outbox, entries);
        }
        if let Some(entries) = self.row.take_due_entries(view.now, view.get_broadcast_tick()) {
            let message = Message::Forward { entries, assignment: RelayAssignment::default() };
            outbox.multicast_message(list_row_peers(view), message);
        }
        if let Some(entries) = self.column.take_due_entries(view.now, view.get_broadcast_tick()) {
            send_to_column(view, outbox, entries, mirrored);
        }
    }

    /// Sends a hub's `entries` to one relay in each other region, if `assignment` names this replica.
    pub fn send_assigned_frame(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        entries: &[Entry],
        assignment: &RelayAssignment,
    ) {
        let Some(rank) = assignment.senders.iter().position(|&sender| sender == view.replica) else { return };
        self.assigned_until = view.now + NEIGHBOR_PERIOD;
        let select_relay = |candidates: &Vec<ReplicaId>| {
            let relays = select_relays(view, candidates, assignment.senders.len());
            relays.get(usize::from(assignment.relay_index).checked_rem(relays.len())?).copied()
        };
        let relays = self.relay_candidates.iter().filter_map(select_relay).collect();
        outbox.multicast_message(relays, Message::Relay { entries: entries.to_vec(), rank: rank as u8 });
    }

    fn send_to_relays(&self, view: &ClusterView, outbox: &mut Outbox, entries: Vec<Entry>) {
        let copy_count = view.get_copy_count();
        let relays_by_region =
            Vec::from_iter(self.relay_candidates.iter().map(|candidates| select_relays(view, candidates, copy_count)));
        for rank in 0..copy_count {
            let relays = relays_by_region.iter().filter_map(|relays| relays.get(rank).copied()).collect();
            outbox.multicast_message(relays, Message::Relay { entries: entries.clone(), rank: rank as u8 });
        }
    }
}

/// Returns at least `minimum_count` of one region's `candidates`, best first.
fn select_relays(view: &ClusterView, candidates: &[ReplicaId], minimum_count: usize) -> Vec<ReplicaId> {
    select_best(candidates.to_vec(), minimum_count, |&relay| view.rate_carrier(relay))
}

/// Returns the forwarders of the other columns, in this replica's row if they can be.
fn list_row_peers(view: &ClusterView) -> Vec<ReplicaId> {
    let grid = view.get_grid();
    let mut forwarders = grid.select_forwarders(grid.find_row(view.replica), |peer| view.rate_peer(peer));
    forwarders.remove(grid.find_column(view.replica));
    forwarders
}

/// Sends `entries` down this replica's column. Its primary mirror gets only the commit point of the batches that it has.
fn send_to_column(
    view: &ClusterView,
    outbox: &mut Outbox,
    entries: Vec<Entry>,
    mirrored: Option<(Holder, StreamId, u64)>,
) {
    let mut peers: Vec<ReplicaId> = view.get_grid().list_column_peers(view.replica).collect();
    if let Some((mirror, stream, first)) = mirrored.filter(|mirrored| view.is_running(mirrored.0))
        && let Some(index) = peers.iter().position(|&peer| peer == mirror.replica)
    {
        let is_mirrored =
            |entry: &&Entry| matches!(entry, Entry::Batch(batch) if batch.stream == stream && batch.sequence >= first);
        let commit = entries.iter().rfind(is_mirrored).map(|entry| (stream, entry.get_sequence()));
        let unmirrored = entries.iter().filter(|entry| !is_mirrored(entry)).cloned().collect();
        outbox.send_message(peers.remove(index), Message::Frame { entries: unmirrored, commit });
    }
    outbox.multicast_message(peers, Message::Frame { entries, commit: None });
}
