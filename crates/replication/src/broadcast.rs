//! Sends committed entries to every peer in the region, and to relays that do the same in the other regions.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{ReplicaId, StreamId};

use crate::clock::Micros;
use crate::context::{Context, MILLISECOND};
use crate::entry::{Descriptor, Entry};
use crate::message::Message;

/// Candidates that are probed in each remote region, beyond those in use.
const SPARE_RELAY_COUNT: usize = 2;
/// Covers the difference between the paths to two relays.
const RELAY_SKEW: Micros = 3 * MILLISECOND;
/// Keeps a frame far below the transport's queue limit.
const MAX_FRAME_BYTES: usize = 2 << 20;

/// Entries that are sent together, at most once per tick.
#[derive(Default)]
struct FrameQueue {
    entries: Vec<Entry>,
    byte_count: usize,
    flushed_at: Micros,
}

impl FrameQueue {
    fn push_entry(&mut self, entry: Entry) {
        self.byte_count += entry.get_size();
        self.entries.push(entry);
    }

    fn get_deadline(&self, tick: Micros) -> Option<Micros> {
        (!self.entries.is_empty()).then_some(if self.byte_count > MAX_FRAME_BYTES { 0 } else { self.flushed_at + tick })
    }

    fn take_due_entries(&mut self, now: Micros, tick: Micros) -> Option<Vec<Entry>> {
        self.get_deadline(tick).filter(|&deadline| deadline <= now)?;
        self.flushed_at = now;
        self.byte_count = 0;
        Some(std::mem::take(&mut self.entries))
    }
}

#[derive(Default)]
pub(crate) struct Broadcaster {
    local: FrameQueue,
    remote: FrameQueue,
    /// Entries for which this replica is a backup relay, with the time at which it gives up on the primary.
    standby: VecDeque<(Micros, Entry)>,
    /// The highest sequence of each remote stream that some relay has fanned out in this region.
    fanned_out: BTreeMap<StreamId, u64>,
    /// For each remote region, the candidate relays in order of preference.
    relay_candidates: Vec<Vec<ReplicaId>>,
}

impl Broadcaster {
    pub fn update_membership(&mut self, context: &Context) {
        let remote_regions = context.membership.list_regions().filter(|&region| region != context.region);
        self.relay_candidates =
            remote_regions.map(|region| context.membership.rank_relays(context.replica, region)).collect();
    }

    /// Returns the relays to probe: in each region, the candidates up to a few beyond the last that is needed.
    pub fn list_probed_relays(&self, context: &Context) -> Vec<ReplicaId> {
        let probed_count = context.settings.wide_area_copies + SPARE_RELAY_COUNT;
        self.relay_candidates.iter().flat_map(|candidates| candidates.iter().take(probed_count)).copied().collect()
    }

    /// Queues an entry that this replica committed or decided.
    pub fn publish_entry(&mut self, entry: Entry) {
        if !self.relay_candidates.is_empty() {
            self.remote.push_entry(entry.clone());
        }
        self.local.push_entry(entry);
    }

    /// Queues an entry from another region.
    pub fn relay_entry(&mut self, context: &Context, entry: Entry, rank: u8) {
        if rank == 0 {
            self.fan_out_entry(entry);
        } else {
            let delay = u64::from(rank) * (context.get_broadcast_tick() + RELAY_SKEW);
            let index = self.standby.partition_point(|waiting| waiting.0 <= context.now + delay);
            self.standby.insert(index, (context.now + delay, entry));
        }
    }

    fn fan_out_entry(&mut self, entry: Entry) {
        if self.observe_fan_out(&entry) {
            self.local.push_entry(entry);
        }
    }

    /// Notes that `entry` has been sent to the region. Returns whether it is the first time.
    pub fn observe_fan_out(&mut self, entry: &Entry) -> bool {
        let highest = self.fanned_out.entry(entry.get_stream()).or_default();
        let is_new = entry.get_sequence() > *highest;
        *highest = entry.get_sequence().max(*highest);
        is_new
    }

    pub fn prune_closed_streams(&mut self, context: &Context) {
        self.fanned_out.retain(|&stream, _| context.table.get_close(stream).is_none());
    }

    /// A relay adds a tick of its own, so the few frames that cross regions leave twice as often.
    fn get_remote_tick(context: &Context) -> Micros {
        context.get_broadcast_tick() / 2
    }

    pub fn get_deadline(&self, context: &Context) -> Option<Micros> {
        let local = self.local.get_deadline(context.get_broadcast_tick());
        let remote = self.remote.get_deadline(Self::get_remote_tick(context));
        let standby =
            self.standby.front().map(|waiting| waiting.0.max(self.local.flushed_at + context.get_broadcast_tick()));
        [local, remote, standby].into_iter().flatten().min()
    }

    pub fn flush_frames(&mut self, context: &mut Context, own: Option<Descriptor>) {
        while let Some((_, entry)) = self.standby.pop_front_if(|waiting| waiting.0 <= context.now) {
            self.fan_out_entry(entry);
        }
        if let Some(entries) = self.remote.take_due_entries(context.now, Self::get_remote_tick(context)) {
            self.send_to_relays(context, entries);
        }
        if let Some(entries) = self.local.take_due_entries(context.now, context.get_broadcast_tick()) {
            send_to_region(context, entries, own);
        }
    }

    fn send_to_relays(&self, context: &mut Context, entries: Vec<Entry>) {
        let copy_count = context.settings.wide_area_copies.max(1);
        let mut relays_by_rank = vec![Vec::new(); copy_count];
        for candidates in &self.relay_candidates {
            let probed = || candidates.iter().copied().take(copy_count + SPARE_RELAY_COUNT);
            let live_first = probed()
                .filter(|&relay| context.is_live(relay))
                .chain(probed().filter(|&relay| !context.is_live(relay)));
            relays_by_rank.iter_mut().zip(live_first).for_each(|(relays, relay)| relays.push(relay));
        }
        for (rank, relays) in relays_by_rank.into_iter().enumerate() {
            context.outbox.multicast_message(relays, Message::Relay { entries: entries.clone(), rank: rank as u8 });
        }
    }
}

/// Sends `entries` to every peer in the region. The mirrors of `own` have its batches, and get only the commit point.
fn send_to_region(context: &mut Context, entries: Vec<Entry>, own: Option<Descriptor>) {
    let is_mirror = |peer: &ReplicaId| {
        own.is_some_and(|own| own.holders.iter().any(|&holder| holder.replica == *peer && context.is_running(holder)))
    };
    let (mirrors, others): (Vec<_>, Vec<_>) = context.list_local_peers().partition(is_mirror);
    let is_mirrored =
        |entry: &&Entry| matches!(entry, Entry::Batch(batch) if own.is_some_and(|own| own.stream == batch.stream));
    let commit = entries.iter().rfind(is_mirrored).map(|entry| (entry.get_stream(), entry.get_sequence()));
    let unmirrored = entries.iter().filter(|entry| !is_mirrored(entry)).cloned().collect();
    context.outbox.multicast_message(mirrors, Message::Frame { entries: unmirrored, commit });
    context.outbox.multicast_message(others, Message::Frame { entries, commit: None });
}
