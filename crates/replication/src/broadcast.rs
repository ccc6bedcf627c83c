//! Sends committed entries to every peer in the region, and to relays that do the same in the other regions.

use std::collections::VecDeque;

use latchdb_command::{ReplicaId, StreamId};

use crate::clock::{MILLISECOND, Micros};
use crate::context::Context;
use crate::detector::NEIGHBOR_PERIOD;
use crate::entry::{Entry, Holder};
use crate::fitness::select_best;
use crate::frame_queue::FrameQueue;
use crate::message::{Message, RelayDuty};
use crate::stream_map::StreamMap;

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
    duty_until: Micros,
}

impl Broadcaster {
    pub fn update_membership(&mut self, context: &Context) {
        let remote_regions = context.membership.list_regions().filter(|&region| region != context.region);
        self.relay_candidates = remote_regions.map(|region| context.rank_relays(context.replica, region)).collect();
        let probed_count = context.get_copy_count() + SPARE_RELAY_COUNT;
        self.relay_candidates.iter_mut().for_each(|candidates| candidates.truncate(probed_count));
    }

    pub fn list_probed_relays(&self) -> Vec<ReplicaId> {
        self.relay_candidates.concat()
    }

    /// Returns the peers that pass this replica's entries on: its forwarders, and the relays in use.
    pub fn list_neighbors(&self, context: &Context) -> Vec<ReplicaId> {
        let forwarders = list_row_peers(context);
        let copy_count = match context.get_grid().has_rows() {
            true if context.now < self.duty_until => usize::MAX,
            true => 0,
            false => context.get_copy_count(),
        };
        let relays = self.relay_candidates.iter().flat_map(|candidates| candidates.iter().take(copy_count).copied());
        relays.chain(forwarders).collect()
    }

    /// Queues an entry that this replica committed or decided, and that no hub carries.
    pub fn publish_entry(&mut self, context: &Context, entry: Entry) {
        if !self.relay_candidates.is_empty() {
            self.remote.push_entry(entry.clone());
        }
        self.fan_out_entry(context, entry);
    }

    /// Queues an entry from another region. In a grid, the forwarders drop a second copy; in a single column, a backup
    /// relay waits to see whether the primary sends the entry.
    pub fn relay_entry(&mut self, context: &Context, entry: Entry, rank: u8) {
        if rank > 0 && !context.get_grid().has_rows() {
            let deadline = context.now + u64::from(rank) * (context.get_broadcast_tick() + RELAY_SKEW);
            self.standby.insert(self.standby.partition_point(|waiting| waiting.0 <= deadline), (deadline, entry));
        } else if self.observe_entry(&entry) {
            self.fan_out_entry(context, entry);
        }
    }

    /// Queues an entry from this replica's row for its column.
    pub fn forward_entry(&mut self, entry: &Entry) {
        if self.observe_entry(entry) {
            self.column.push_entry(entry.clone());
        }
    }

    fn fan_out_entry(&mut self, context: &Context, entry: Entry) {
        if context.get_grid().has_rows() {
            self.row.push_entry(entry.clone());
        }
        self.column.push_entry(entry);
    }

    /// Notes that `entry` is being fanned out. Returns whether it is the first time.
    pub fn observe_entry(&mut self, entry: &Entry) -> bool {
        self.fanned_out.entry(entry.get_stream()).or_default().insert_sequence(entry.get_sequence())
    }

    pub fn prune_closed_streams(&mut self, context: &Context) {
        self.fanned_out.retain(|&stream, _| context.table.get_close(stream).is_none());
    }

    pub fn get_deadline(&self, context: &Context) -> Option<Micros> {
        let tick = context.get_broadcast_tick();
        let standby = self.standby.front().map(|waiting| waiting.0.max(self.column.get_flush_time() + tick));
        let remote = self.remote.get_deadline(context.get_wide_area_tick());
        [self.row.get_deadline(tick), self.column.get_deadline(tick), remote, standby].into_iter().flatten().min()
    }

    pub fn flush_frames(&mut self, context: &mut Context, mirrored: Option<(Holder, StreamId, u64)>) {
        while let Some((_, entry)) = self.standby.pop_front_if(|waiting| waiting.0 <= context.now) {
            self.relay_entry(context, entry, 0);
        }
        if let Some(entries) = self.remote.take_due_entries(context.now, context.get_wide_area_tick()) {
            self.send_to_relays(context, entries);
        }
        if let Some(entries) = self.row.take_due_entries(context.now, context.get_broadcast_tick()) {
            let message = Message::Forward { entries, duty: RelayDuty::default() };
            context.outbox.multicast_message(list_row_peers(context), message);
        }
        if let Some(entries) = self.column.take_due_entries(context.now, context.get_broadcast_tick()) {
            send_to_column(context, entries, mirrored);
        }
    }

    /// Sends a hub's `entries` to one relay in each other region, if `duty` names this replica.
    pub fn perform_relay_duty(&mut self, context: &mut Context, entries: &[Entry], duty: &RelayDuty) {
        let Some(rank) = duty.senders.iter().position(|&sender| sender == context.replica) else { return };
        self.duty_until = context.now + NEIGHBOR_PERIOD;
        let select_relay = |candidates: &Vec<ReplicaId>| {
            let relays = select_relays(context, candidates, duty.senders.len());
            relays.get(usize::from(duty.relay_index).checked_rem(relays.len())?).copied()
        };
        let relays = self.relay_candidates.iter().filter_map(select_relay).collect();
        context.outbox.multicast_message(relays, Message::Relay { entries: entries.to_vec(), rank: rank as u8 });
    }

    fn send_to_relays(&self, context: &mut Context, entries: Vec<Entry>) {
        let copy_count = context.get_copy_count();
        let relays_by_region = Vec::from_iter(
            self.relay_candidates.iter().map(|candidates| select_relays(context, candidates, copy_count)),
        );
        for rank in 0..copy_count {
            let relays = relays_by_region.iter().filter_map(|relays| relays.get(rank).copied()).collect();
            context.outbox.multicast_message(relays, Message::Relay { entries: entries.clone(), rank: rank as u8 });
        }
    }
}

/// Returns at least `minimum_count` of one region's `candidates`, best first.
fn select_relays(context: &Context, candidates: &[ReplicaId], minimum_count: usize) -> Vec<ReplicaId> {
    select_best(candidates.to_vec(), minimum_count, |&relay| context.rate_carrier(relay))
}

/// Returns the forwarders of the other columns, in this replica's row if they can be.
fn list_row_peers(context: &Context) -> Vec<ReplicaId> {
    let grid = context.get_grid();
    let mut forwarders = grid.select_forwarders(grid.find_row(context.replica), |peer| context.rate_peer(peer));
    forwarders.remove(grid.find_column(context.replica));
    forwarders
}

/// Sends `entries` down this replica's column. Its primary mirror gets only the commit point of the batches that it has.
fn send_to_column(context: &mut Context, entries: Vec<Entry>, mirrored: Option<(Holder, StreamId, u64)>) {
    let mut peers: Vec<ReplicaId> = context.get_grid().list_column_peers(context.replica).collect();
    if let Some((mirror, stream, first)) = mirrored.filter(|mirrored| context.is_running(mirrored.0))
        && let Some(index) = peers.iter().position(|&peer| peer == mirror.replica)
    {
        let is_mirrored =
            |entry: &&Entry| matches!(entry, Entry::Batch(batch) if batch.stream == stream && batch.sequence >= first);
        let commit = entries.iter().rfind(is_mirrored).map(|entry| (stream, entry.get_sequence()));
        let unmirrored = entries.iter().filter(|entry| !is_mirrored(entry)).cloned().collect();
        context.outbox.send_message(peers.remove(index), Message::Frame { entries: unmirrored, commit });
    }
    context.outbox.multicast_message(peers, Message::Frame { entries, commit: None });
}
