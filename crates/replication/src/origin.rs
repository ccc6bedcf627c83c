//! This replica's own stream: opening it, appending batches, and committing them.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::{ReplicaId, StreamId, Timestamp};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::clock::{HybridClock, MILLISECOND, Micros, SECOND};
use crate::context::Context;
use crate::entry::{Batch, Control, Descriptor, Holder};
use crate::holder::HeldStreams;
use crate::message::Message;
use crate::mirrors::{can_mirror, rate_mirrors, select_mirrors};
use crate::watermark::Scope;

/// The number of uncommitted batches. Beyond it, updates accumulate into a larger batch.
const WINDOW_BATCH_COUNT: usize = 4;
/// A batch goes to the second mirror too once the first has taken this long, plus twice its usual time.
const MIN_HEDGE_DELAY: Micros = 2 * MILLISECOND;
const MAX_HEDGE_DELAY: Micros = 40 * MILLISECOND;
const RETRANSMIT_TIMEOUT: Micros = 100 * MILLISECOND;
const ADMISSION_RETRY_INTERVAL: Micros = 50 * MILLISECOND;
/// For this long after a sealable update, heartbeats run ahead of the next one, which saves its seal a network delay.
const SPECULATION_PERIOD: Micros = SECOND;
/// How far a replica's watermark may trail that of a peer before it promises, which delays its own sealable updates.
const PROMISE_MARGIN: Timestamp = 20 * MILLISECOND;
const MIN_HEARTBEAT_INTERVAL: Micros = 4 * MILLISECOND;
/// The heartbeat interval when no seal waits. These heartbeats only keep lag reports current.
const SLOW_HEARTBEAT_INTERVAL: Micros = 200 * MILLISECOND;

/// Why a replica accepts no updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the log of this replica cannot be written")]
    LogFailed,
    #[error("this replica is shutting down")]
    Leaving,
    #[error("this replica is catching up")]
    CatchingUp,
    #[error("no replica in another failure group of this region is reachable")]
    NoMirror,
    #[error("this region has only one failure group left; add replicas in other failure groups")]
    SingleFailureGroup,
    #[error("this replica reaches only a minority of its region, which has written minority_backlog_bytes")]
    MinorityBacklog,
    #[error("the untruncated log has reached log_limit_bytes")]
    LogFull,
}

struct OwnStream {
    descriptor: Descriptor,
    /// Whether the region had one failure group when the stream opened. Such a stream commits on the origin's disk
    /// alone, and carries only heartbeats and the catalog changes that give the region new replicas.
    is_unmirrored: bool,
    /// Each with the time at which it was appended.
    uncommitted: VecDeque<(Micros, Batch)>,
    committed: u64,
    /// The synced sequence of each holder.
    acknowledged: [u64; 3],
    /// The index of the mirror that gets every batch. The other gets a batch only if this one is slow, which halves the
    /// messages and the syncs of a commit. A `Close` needs no more: any two holders include one of every commit's two.
    primary_index: usize,
    /// The first batch of the run that the primary mirror has been sent.
    primary_since: u64,
    /// The last batch that the other mirror has been sent.
    hedged: u64,
    /// A moving average of the time from append to commit.
    commit_latency: Micros,
    retransmit_at: Micros,
    /// The timestamp and the watermarks of the last batch.
    timestamp: Timestamp,
    watermarks: [Timestamp; 2],
}

impl OwnStream {
    /// Sends `batch` to the holders at `indexes` that lack it.
    fn send_batch(&self, context: &mut Context, batch: &Batch, indexes: &[usize]) {
        let lacking = indexes.iter().filter(|&&index| self.acknowledged[index] < batch.sequence);
        let holders = lacking.map(|&index| self.descriptor.holders[index]);
        let destinations = holders.filter(|holder| holder.incarnation != 0).map(|holder| holder.replica).collect();
        let append = Message::Append { descriptor: self.descriptor, committed: self.committed, batch: batch.clone() };
        context.outbox.multicast_message(destinations, append);
    }

    fn get_secondary_index(&self) -> usize {
        3 - self.primary_index
    }

    /// Returns when the oldest batch that is on no mirror goes to the secondary one.
    fn get_hedge_time(&self) -> Option<Micros> {
        let covered = self.hedged.max(self.acknowledged[self.primary_index]);
        let (appended_at, _) = self.uncommitted.iter().find(|(_, batch)| batch.sequence > covered)?;
        Some(appended_at + (MIN_HEDGE_DELAY + 2 * self.commit_latency).min(MAX_HEDGE_DELAY))
    }
}

pub(crate) struct Origin {
    current: Option<OwnStream>,
    clock: HybridClock,
    /// Control records for the next batch.
    control: Control,
    /// The highest watermarks that a batch of this region has shown. A replica whose own are lower shows these instead,
    /// so that seals do not wait for it, and keeps that promise by accepting no sealable update until it has reached them.
    peer_watermarks: [Timestamp; 2],
    /// Whether this replica is behind on applying, so that it promises without `PROMISE_MARGIN`.
    pub is_behind: bool,
    appended_at: Micros,
    next_admission_request_at: Micros,
    /// Since when better mirrors than those of the current stream have seemed to be available.
    improvable_since: Option<Micros>,
}

impl Origin {
    pub fn new(clock: HybridClock) -> Origin {
        Origin {
            current: None,
            clock,
            control: Control::default(),
            peer_watermarks: [0; 2],
            is_behind: false,
            appended_at: 0,
            next_admission_request_at: 0,
            improvable_since: None,
        }
    }

    pub fn get_descriptor(&self) -> Option<Descriptor> {
        self.current.as_ref().map(|own| own.descriptor)
    }

    pub fn is_unmirrored(&self) -> bool {
        self.current.as_ref().is_some_and(|own| own.is_unmirrored)
    }

    pub fn has_uncommitted_batches(&self) -> bool {
        self.current.as_ref().is_some_and(|own| !own.uncommitted.is_empty())
    }

    /// Stops appending to the current stream. Its `Close` decides the fate of its uncommitted batches.
    pub fn abandon_stream(&mut self, context: &mut Context) {
        if let Some(own) = self.current.take() {
            context.status.active_generation = own.descriptor.generation + 1;
            self.control = Control::default();
        }
    }

    /// Opens a stream whose generation exceeds `minimum_generation` and that of every known stream.
    pub fn open_stream(&mut self, context: &mut Context, minimum_generation: u64) -> Descriptor {
        self.abandon_stream(context);
        let known = context.table.list_active_streams().map(|state| state.descriptor.generation).max().unwrap_or(0);
        let generation = (known.max(minimum_generation) + 1).max(context.status.active_generation);
        let stream = StreamId::new(context.replica, context.random.random_range(1..(1 << 52) - 2));
        let [first, second] = select_mirrors(context);
        let descriptor = Descriptor { stream, generation, holders: [context.get_identity(), first, second] };
        tracing::debug!(?descriptor, "opened a stream");
        context.status.active_generation = generation;
        self.control.descriptor = Some(descriptor);
        self.improvable_since = None;
        self.next_admission_request_at = context.now + ADMISSION_RETRY_INTERVAL;
        self.current = Some(OwnStream {
            descriptor,
            is_unmirrored: context.has_single_failure_group(),
            uncommitted: VecDeque::new(),
            committed: 0,
            acknowledged: [0; 3],
            primary_index: 1,
            primary_since: 1,
            hedged: 0,
            commit_latency: MIN_HEDGE_DELAY,
            retransmit_at: 0,
            timestamp: 0,
            watermarks: [0; 2],
        });
        descriptor
    }

    /// Replaces the current stream if it is fenced, or if a new one would have more working mirrors.
    pub fn maintain_stream(&mut self, context: &mut Context, held: &HeldStreams) {
        if let Some(descriptor) = self.get_descriptor()
            && (held.get_stream(descriptor.stream).is_some_and(|own| own.is_fenced())
                || context.table.get_close(descriptor.stream).is_some())
        {
            self.abandon_stream(context);
        }
        if !context.status.can_vote || context.status.is_leaving {
            return;
        }
        if context.has_single_failure_group() {
            if !self.is_unmirrored() {
                self.open_stream(context, 0);
            }
            return;
        }
        let current = self.get_descriptor().map(|own| [own.holders[1], own.holders[2]]);
        let rating = current.map(|mirrors| rate_mirrors(context, mirrors)).unwrap_or_default();
        let replacements = (rating.working_count < 2).then(|| select_mirrors(context)).filter(|&mirrors| {
            let achievable = rate_mirrors(context, mirrors);
            achievable.working_count > 0 && achievable > rating
        });
        let Some(replacements) = replacements else {
            self.improvable_since = None;
            return;
        };
        // The fault that took a mirror may have taken its replacement too, which is probed less often. While the other
        // mirror works, waiting for a new probe costs less than a `Close` for each wrong choice.
        let since = *self.improvable_since.get_or_insert(context.now);
        let unconfirmed = replacements.into_iter().find(|&mirror| {
            current.is_some_and(|mirrors| !mirrors.contains(&mirror))
                && can_mirror(context, mirror)
                && !context.detector.is_confirmed_since(mirror.replica, since)
        });
        match unconfirmed.filter(|_| rating.working_count > 0) {
            Some(mirror) => context.detector.request_probe(mirror.replica, context.now),
            None => drop(self.open_stream(context, 0)),
        }
    }

    /// Handles the refusal of the process `sender` to store a batch of `stream`.
    pub fn handle_fenced(&mut self, context: &mut Context, held: &HeldStreams, stream: StreamId, sender: Holder) {
        let Some(own) = self.get_descriptor().filter(|own| own.stream == stream) else { return };
        let Some(holder) = own.find_holder(sender.replica).map(|index| own.holders[index]) else { return };
        if holder == sender {
            self.abandon_stream(context);
            self.maintain_stream(context, held);
        } else if context.is_running(holder) {
            // A stream opened now would name the old process again, and be refused in turn.
            context.detector.handle_restart(sender.replica, context.now);
        }
    }

    /// Whether a batch appended now could be committed.
    pub fn has_mirror(&self, context: &Context) -> bool {
        self.get_descriptor().is_some_and(|own| own.holders[1..].iter().any(|&mirror| context.is_running(mirror)))
    }

    /// Whether the stream may carry updates to the sealable keys of `scope`: it is counted, and this replica knows of
    /// every key that its predecessors have promised not to change.
    pub fn is_admitted(&self, context: &Context, scope: Scope) -> bool {
        let inherited = self.get_descriptor().and_then(|own| context.table.get_inherited_marks(own.stream, scope));
        inherited.is_some_and(|inherited| context.get_watermark(scope) >= inherited.watermark)
            && !self.is_behind_promise(context, scope)
    }

    pub fn is_behind_promise(&self, context: &Context, scope: Scope) -> bool {
        self.current.as_ref().is_some_and(|own| context.get_watermark(scope) < own.watermarks[scope.get_index()])
    }

    /// Notes the watermarks of a committed batch of this region.
    pub fn observe_watermarks(&mut self, batch: &Batch) {
        for (scope, highest) in Scope::BOTH.into_iter().zip(&mut self.peer_watermarks) {
            *highest = batch.get_marks(scope).watermark.max(*highest);
        }
    }

    /// Returns when the next batch may be appended, or `None` while there is no stream or its window is full.
    pub fn get_append_time(&self, context: &Context) -> Option<Micros> {
        let own = self.current.as_ref()?;
        (own.uncommitted.len() < WINDOW_BATCH_COUNT).then(|| self.appended_at + context.get_batch_interval())
    }

    /// Returns when an empty batch is due. Once every stream has shown a watermark past the newest update, none is.
    pub fn get_heartbeat_time(&self, context: &Context) -> Option<Micros> {
        let own = self.current.as_ref()?;
        let append_time = self.get_append_time(context)?;
        let is_behind = |demand: Timestamp| {
            let can_raise = |(scope, sent): (Scope, Timestamp)| sent < demand && sent < context.get_watermark(scope);
            own.timestamp < demand || Scope::BOTH.into_iter().zip(own.watermarks).any(can_raise)
        };
        let sealable_timestamp = context.table.get_sealable_timestamp();
        let interval = if self.control != Control::default() {
            0
        } else if is_behind(sealable_timestamp)
            || self.clock.read(context.now) < sealable_timestamp + SPECULATION_PERIOD
        {
            context.get_heartbeat_tick().max(MIN_HEARTBEAT_INTERVAL)
        } else if is_behind(context.table.get_update_timestamp()) {
            SLOW_HEARTBEAT_INTERVAL
        } else {
            return None;
        };
        Some(append_time.max(self.appended_at + interval))
    }

    /// Assigns the sequence, the timestamp and the watermarks. The caller has validated `payload` against the state as
    /// it is now: an entry applied in between could close a key below the watermark that this batch shows.
    pub fn append_batch(
        &mut self,
        context: &mut Context,
        payload: Bytes,
        has_sealable_update: bool,
    ) -> (StreamId, u64) {
        let own = self.current.as_mut().expect("append_batch requires a stream");
        own.timestamp = self.clock.issue_timestamp(context.now, context.table.get_max_timestamp());
        own.watermarks = Scope::BOTH.map(|scope| {
            let margin = if self.is_behind { 0 } else { PROMISE_MARGIN };
            let promised = self.peer_watermarks[scope.get_index()].saturating_sub(margin);
            context.get_watermark(scope).max(promised).max(own.watermarks[scope.get_index()]).min(own.timestamp)
        });
        let control = std::mem::take(&mut self.control);
        let batch = Batch {
            stream: own.descriptor.stream,
            sequence: own.committed + own.uncommitted.len() as u64 + 1,
            timestamp: own.timestamp,
            watermark_lags: own.watermarks.map(|watermark| own.timestamp - watermark),
            has_sealable_update,
            control: (control != Control::default()).then(|| Arc::new(control)),
            payload,
        };
        own.send_batch(context, &batch, &[0, own.primary_index]);
        if own.uncommitted.is_empty() {
            own.retransmit_at = context.now + context.overload.scale_timeout(RETRANSMIT_TIMEOUT);
        }
        self.appended_at = context.now;
        let position = (batch.stream, batch.sequence);
        own.uncommitted.push_back((context.now, batch));
        position
    }

    /// Returns the batches that this acknowledgement commits: those on the disks of the origin and of either mirror.
    pub fn handle_appended(
        &mut self,
        context: &mut Context,
        source: ReplicaId,
        stream: StreamId,
        sequence: u64,
    ) -> Vec<Batch> {
        let Some(own) = self.current.as_mut().filter(|own| own.descriptor.stream == stream) else { return Vec::new() };
        let Some(index) = own.descriptor.find_holder(source) else { return Vec::new() };
        // Recording a sequence that was never appended would commit later batches before the holder has them.
        if sequence > own.committed + own.uncommitted.len() as u64 {
            return Vec::new();
        }
        own.acknowledged[index] = own.acknowledged[index].max(sequence);
        if index == own.get_secondary_index() && sequence > own.acknowledged[own.primary_index].max(own.committed) {
            // The secondary mirror has overtaken the primary, so they change roles.
            for (_, batch) in own.uncommitted.iter().filter(|(_, batch)| batch.sequence > own.hedged) {
                own.send_batch(context, batch, &[index]);
            }
            own.hedged = own.committed + own.uncommitted.len() as u64;
            own.primary_since = own.committed + 1;
            own.primary_index = index;
        }
        let mirrored = if own.is_unmirrored { u64::MAX } else { own.acknowledged[1].max(own.acknowledged[2]) };
        let durable = own.acknowledged[0].min(mirrored);
        if durable <= own.committed {
            return Vec::new();
        }
        own.retransmit_at = context.now + context.overload.scale_timeout(RETRANSMIT_TIMEOUT);
        let newly_committed = durable - std::mem::replace(&mut own.committed, durable);
        own.commit_latency = (7 * own.commit_latency + (context.now - own.uncommitted[0].0).min(MAX_HEDGE_DELAY)) / 8;
        own.uncommitted.drain(..newly_committed as usize).map(|(_, batch)| batch).collect()
    }

    pub fn get_hedge_time(&self) -> Option<Micros> {
        self.current.as_ref()?.get_hedge_time()
    }

    /// Sends the uncommitted batches to the secondary mirror if the primary is slow.
    pub fn hedge_batches(&mut self, context: &mut Context) {
        if let Some(own) =
            self.current.as_mut().filter(|own| own.get_hedge_time().is_some_and(|time| time <= context.now))
        {
            for (_, batch) in own.uncommitted.iter().filter(|(_, batch)| batch.sequence > own.hedged) {
                own.send_batch(context, batch, &[own.get_secondary_index()]);
            }
            own.hedged = own.committed + own.uncommitted.len() as u64;
        }
    }

    /// Returns the mirror that has been sent every batch of the stream from the returned sequence on.
    pub fn get_primary_mirror(&self) -> Option<(Holder, StreamId, u64)> {
        self.current
            .as_ref()
            .map(|own| (own.descriptor.holders[own.primary_index], own.descriptor.stream, own.primary_since))
    }

    pub fn retransmit_batches(&mut self, context: &mut Context) {
        if self.has_mirror(context)
            && let Some(own) = self.current.as_mut().filter(|own| context.now >= own.retransmit_at)
        {
            own.retransmit_at = context.now + context.overload.scale_timeout(2 * RETRANSMIT_TIMEOUT);
            own.uncommitted.iter().for_each(|(_, batch)| own.send_batch(context, batch, &[0, 1, 2]));
        }
    }

    /// Asks the origin of a counted stream to admit this replica's stream, if it is not counted.
    pub fn request_admission(&mut self, context: &mut Context) {
        let Some(own) = self.get_descriptor().filter(|_| context.now >= self.next_admission_request_at) else { return };
        let is_counted = |scope| context.table.get_inherited_marks(own.stream, scope).is_some();
        let is_region_destroyed = context.get_watermark(Scope::Regional) == Timestamp::MAX;
        let (descriptor, sponsors) = if !is_counted(Scope::Regional) && !is_region_destroyed {
            (own, list_sponsors(context, Scope::Regional))
        } else if is_counted(Scope::Global) {
            return;
        } else if is_region_destroyed {
            (own, list_sponsors(context, Scope::Global))
        } else {
            // A region that was added later becomes counted as a whole, through its genesis stream.
            (context.membership.get_genesis_descriptor(context.region), list_sponsors(context, Scope::Global))
        };
        if let Some(sponsor) = sponsors.into_iter().choose(&mut context.random) {
            let interval = if context.is_local(sponsor) { ADMISSION_RETRY_INTERVAL } else { SECOND / 2 };
            self.next_admission_request_at = context.draw_deadline(context.overload.scale_timeout(interval));
            let watermarks = Scope::BOTH.map(|scope| context.get_watermark(scope));
            context.outbox.send_message(sponsor, Message::RequestAdmission { descriptor, watermarks });
        }
    }

    pub fn admit_stream(&mut self, context: &Context, descriptor: Descriptor) {
        let scope = if context.is_local(descriptor.stream.get_origin()) { Scope::Regional } else { Scope::Global };
        let is_needed = match context.table.get_close(descriptor.stream) {
            Some(_) => descriptor.is_genesis(),
            None => context.table.get_inherited_marks(descriptor.stream, scope).is_none(),
        };
        // An admission in a stream that does not count has no effect, so the request would be repeated without end.
        let is_counted = |own: Descriptor| context.table.get_inherited_marks(own.stream, scope).is_some();
        if is_needed && self.get_descriptor().is_some_and(is_counted) && !self.control.admitted.contains(&descriptor) {
            self.control.admitted.push(descriptor);
        }
    }

    /// Retires the closed streams of this region, so that frontiers and session tokens omit them.
    pub fn retire_closed_streams(&mut self, context: &Context) {
        if self.has_mirror(context) || self.is_unmirrored() {
            let closed = context
                .table
                .list_active_streams()
                .filter(|state| state.region == context.region && state.close.is_some());
            self.control.retired = closed.map(|state| state.descriptor.stream).collect();
        }
    }
}

/// Returns the other replicas that can admit a stream of this region in `scope`.
fn list_sponsors(context: &Context, scope: Scope) -> Vec<ReplicaId> {
    let regions = context.table.list_regions().filter(|&region| scope == Scope::Global || region == context.region);
    let counted = regions.flat_map(|region| context.table.list_counted_streams(region, scope));
    let origins = counted.map(|(state, _)| state.descriptor.holders[0]);
    origins
        .filter(|&origin| origin.replica != context.replica && context.is_running(origin))
        .map(|origin| origin.replica)
        .collect()
}
