//! Holds finality back after a loss of logs, until an operator accepts it.
//!
//! Such a stream keeps limiting the finality watermarks as if it were still open. The acceptance is an ordinary update
//! to a catalog key of that stream.
//!
//! From wire version 5 on, a key that has closed above that limit accepts replayed updates, and the suspension ends like a seal.
//! An origin that has applied the acceptance reopens no key. Once the acceptance is final, every origin has stopped, and
//! all that they accepted is applied here. That includes their repetitions of lost updates.
//!
//! A region with one failure group accepts no replay before it has new members. A second key of each stream therefore ends
//! the suspension in the same way, but only for the catalog keyspace, whose keys are never reopened.

use std::collections::BTreeMap;

use latchdb_command::{Frontier, RegionId, ReplicaId, StreamId, Timestamp};
use latchdb_replication::{Micros, SECOND};
use latchdb_store::{CATALOG_KEYSPACE, LossWatermarks};
use latchdb_stream::{BlockingStream, Close, Descriptor, Holder, Loss, Scope};

use super::ReplicatedState;
use crate::catalog::proposals::may_retire_next;
use crate::recovery::disk_losses::Outages;

/// Keys are reopened once the catalog has activated this version. Before that, an acceptance took effect without being final.
const LOSS_WIRE_VERSION: u16 = 5;
/// From this version on, a keyspace that is being retired accepts a replay.
const RETIREMENT_REPLAY_WIRE_VERSION: u16 = 7;
/// A peer repeats its report of an unclosed loss several times within this period.
pub(crate) const LOSS_REPORT_LIFETIME: Micros = 3 * SECOND;

/// What `DiskLossTracker` knows of two peers that may have had a stream which no other replica knows.
#[derive(Default)]
pub(crate) struct PairStatus {
    /// The loss record of a pair whose logs are both gone, until it is closed.
    pub loss_record: Option<StreamId>,
    /// The last known processes of the pairs that were unreachable, and have not reported two copies since.
    pub outages: Outages<Holder>,
    /// The same for the pairs with a lost log.
    pub exposed_pairs: Vec<[Holder; 2]>,
    /// The catalog key that outdates the earlier copies of `peer_logs`, until it is filled.
    pub unfilled_version_key: Option<Vec<u8>>,
}

impl PairStatus {
    pub fn list_exposed_pairs(&self) -> Vec<[Holder; 2]> {
        self.outages.list_pairs().chain(self.exposed_pairs.iter().copied()).collect()
    }
}

/// The signs of a loss that has no lossy `Close`. They raise alarms and delay operations, but limit no watermark.
#[derive(Default)]
pub(super) struct LossEvidence {
    /// The open streams whose logs are lost according to a peer, each with the time at which that report expires.
    reported_losses: BTreeMap<StreamId, Micros>,
    rollback_evidence: Option<(ReplicaId, StreamId)>,
    pair_status: PairStatus,
}

fn format_acceptance_key(stream: StreamId) -> Vec<u8> {
    format!("{CATALOG_KEYSPACE}:loss-{:x}", stream.0).into_bytes()
}

fn format_catalog_release_key(stream: StreamId) -> Vec<u8> {
    format!("{CATALOG_KEYSPACE}:release-catalog-{:x}", stream.0).into_bytes()
}

impl ReplicatedState {
    /// Returns the closed streams whose loss still holds finality back.
    pub fn list_unaccepted_losses(&self) -> impl Iterator<Item = Descriptor> {
        self.list_losses().filter(|descriptor| !self.store.is_loss_accepted(descriptor.stream))
    }

    /// Returns the closed streams that may have lost acknowledged updates.
    pub fn list_losses(&self) -> impl Iterator<Item = Descriptor> {
        let needs_acceptance = |close: &&Close| match close.loss {
            // Another region has checkpointed every update of a drained one.
            Some(Loss::Destroyed) => !self.catalog.is_drained(close.descriptor.stream.get_origin()),
            loss => loss.is_some_and(Loss::needs_acceptance),
        };
        self.get_table().list_lossy_closes().filter(needs_acceptance).map(|close| close.descriptor)
    }

    /// Returns the open streams whose logs are lost, according to this replica or to a peer.
    pub fn list_unclosed_losses(&self) -> impl Iterator<Item = StreamId> {
        let reported = self.loss_evidence.reported_losses.iter().filter(|&(_, &expires_at)| self.now < expires_at);
        (reported.map(|(&stream, _)| stream).filter(|&stream| !self.get_table().is_closed(stream)))
            .chain(self.replicator.list_unclosed_losses().map(|descriptor| descriptor.stream))
    }

    /// Whether a stream may be about to close with a loss.
    pub fn is_loss_suspected(&self) -> bool {
        self.loss_evidence.pair_status.loss_record.is_some() || self.has_unclosed_loss()
    }

    /// Whether this replica has lost the log of a stream that awaits its lossy `Close`. Closed keys accept no replay until then.
    pub fn is_own_loss_unclosed(&self) -> bool {
        let process = Holder { replica: self.get_id(), incarnation: self.replicator.get_incarnation() };
        let mut open_streams = self.get_table().list_open_streams(self.region);
        self.replicator.is_loss_suspected() && open_streams.any(|open| open.descriptor.has_lost_log(process))
            || self.list_unclosed_losses().any(|stream| stream.get_origin() == process.replica)
    }

    pub fn get_pair_status(&self) -> &PairStatus {
        &self.loss_evidence.pair_status
    }

    pub fn set_pair_status(&mut self, status: PairStatus) {
        self.loss_evidence.pair_status = status;
    }

    /// Whether a known stream may be about to close with a loss.
    pub fn has_unclosed_loss(&self) -> bool {
        self.replicator.is_loss_suspected() || self.list_unclosed_losses().next().is_some()
    }

    pub fn handle_loss_report(&mut self, mut streams: Vec<StreamId>) {
        self.loss_evidence.reported_losses.retain(|_, expires_at| self.now < *expires_at);
        streams.retain(|&stream| self.get_membership().is_valid_stream(stream));
        self.loss_evidence
            .reported_losses
            .extend(streams.into_iter().map(|stream| (stream, self.now + LOSS_REPORT_LIFETIME)));
    }

    /// Notes if `peer` has applied `frontier` beyond a `Close` without a loss. Two holders then had old disks.
    pub(super) fn check_closed_streams(&mut self, peer: ReplicaId, frontier: &Frontier) {
        let is_beyond_close = |&&(stream, sequence): &&(StreamId, u64)| {
            self.get_table().get_close(stream).is_some_and(|close| close.loss.is_none() && sequence > close.length + 1)
        };
        if let Some(&(stream, _)) = frontier.get_positions().iter().find(is_beyond_close) {
            self.loss_evidence.rollback_evidence.get_or_insert((peer, stream));
        }
    }

    /// Returns a peer that has applied more of a stream than its `Close` here includes, and that stream.
    pub fn get_rollback_evidence(&self) -> Option<(ReplicaId, StreamId)> {
        self.loss_evidence.rollback_evidence
    }

    pub fn find_acceptance_timestamp(&self, stream: StreamId) -> Option<Timestamp> {
        self.store.find_catalog_close_timestamp(&format_acceptance_key(stream))
    }

    /// Returns the streams of `list_unaccepted_losses` whose acceptance the store lacks.
    fn list_replayable_streams(&self) -> impl Iterator<Item = StreamId> {
        let streams = self.list_unaccepted_losses().map(|descriptor| descriptor.stream);
        streams.filter(|&stream| self.find_acceptance_timestamp(stream).is_none())
    }

    pub fn list_unfilled_acceptance_keys(&self) -> Vec<Vec<u8>> {
        self.list_replayable_streams().map(format_acceptance_key).collect()
    }

    fn find_catalog_release_timestamp(&self, stream: StreamId) -> Option<Timestamp> {
        let release = self.store.find_catalog_close_timestamp(&format_catalog_release_key(stream));
        release.into_iter().chain(self.find_acceptance_timestamp(stream)).min()
    }

    /// Returns the keys that must be filled for the catalog to change before the losses are accepted.
    pub fn list_unfilled_catalog_release_keys(&self) -> Vec<Vec<u8>> {
        let streams =
            self.list_replayable_streams().filter(|_| self.catalog.get_activated_wire_version() >= LOSS_WIRE_VERSION);
        let held = streams.filter(|&stream| self.find_catalog_release_timestamp(stream).is_none());
        held.map(format_catalog_release_key).collect()
    }

    pub(super) fn update_accepted_losses(&mut self) {
        let streams = Vec::from_iter(self.list_unaccepted_losses().map(|descriptor| descriptor.stream));
        let find_acceptance = |&stream: &StreamId| Some((stream, self.find_acceptance_timestamp(stream)?));
        let mut acceptances = BTreeMap::from_iter(streams.iter().filter_map(find_acceptance));
        if self.catalog.get_activated_wire_version() >= LOSS_WIRE_VERSION {
            self.retain_final_releases(&streams, &mut acceptances);
            if !streams.is_empty() {
                let watermark = self.retain_final_releases(&streams, &mut self.list_catalog_releases(&streams));
                self.store.advance_catalog_finality(watermark);
            }
            self.store.enable_ruling_replacement();
            self.store.set_loss_watermarks(self.compute_loss_watermarks());
        }
        self.store.accept_losses(acceptances.into_keys());
    }

    fn list_catalog_releases(&self, streams: &[StreamId]) -> BTreeMap<StreamId, Timestamp> {
        streams.iter().filter_map(|&stream| Some((stream, self.find_catalog_release_timestamp(stream)?))).collect()
    }

    /// Returns the finality watermark of the version keys of `scope`.
    pub(super) fn get_catalog_watermark(&self, scope: Scope) -> Timestamp {
        let mut streams = Vec::from_iter(self.list_unaccepted_losses().map(|descriptor| descriptor.stream));
        let mut releases = self.list_catalog_releases(&streams);
        let global_watermark = self.retain_final_releases(&streams, &mut releases);
        let Some(region) = self.get_membership().get_spanning_region().filter(|_| scope == Scope::Regional) else {
            return global_watermark;
        };
        streams.retain(|stream| !releases.contains_key(stream));
        let limit = self.find_lowest_watermark(streams.into_iter(), scope, region);
        self.get_table().get_finality_watermark(scope, region).min(limit)
    }

    /// Whether an unaccepted loss limits the finality of the next catalog version.
    pub fn is_catalog_suspended(&self) -> bool {
        let is_in_scope = |region| self.find_catalog_home().is_none_or(|home| home == region);
        self.list_unaccepted_losses().any(|loss| is_in_scope(self.get_membership().get_stream_region(loss.stream)))
    }

    /// Keeps those of `releases` that are final while the other `streams` limit finality, and returns that global watermark.
    /// Each of `releases` is the timestamp of a key that ends the suspension of its stream.
    fn retain_final_releases(&self, streams: &[StreamId], releases: &mut BTreeMap<StreamId, Timestamp>) -> Timestamp {
        // A stream that stays unaccepted may have lost a replayed update from before another acceptance.
        let mut watermark = self.get_table().get_finality_watermark(Scope::Global, self.region);
        loop {
            let remaining = streams.iter().copied().filter(|stream| !releases.contains_key(stream));
            watermark = watermark.min(self.find_lowest_watermark(remaining, Scope::Global, self.region));
            if releases.extract_if(.., |_, timestamp| *timestamp > watermark).count() == 0 {
                return watermark;
            }
        }
    }

    fn compute_loss_watermarks(&self) -> Option<LossWatermarks> {
        let streams = Vec::from_iter(self.list_replayable_streams());
        let find_limit = |scope, region| self.find_lowest_watermark(streams.iter().copied(), scope, region);
        (!streams.is_empty()).then(|| LossWatermarks {
            global: find_limit(Scope::Global, self.region),
            regional: self.get_membership().list_regions().map(|region| find_limit(Scope::Regional, region)).collect(),
            may_finish_seals: self.catalog.may_finish_seals(&self.store),
            may_finish_moves: self.catalog.may_finish_moves(&self.store),
            may_finish_retirements: self.catalog.get_activated_wire_version() < RETIREMENT_REPLAY_WIRE_VERSION
                || may_retire_next(&self.store, self.catalog.get_version()),
        })
    }

    /// Returns the lowest watermark of `scope` that the closed `streams` have shown, or `Timestamp::MAX` if none counts.
    fn find_lowest_watermark(
        &self,
        streams: impl Iterator<Item = StreamId>,
        scope: Scope,
        region: RegionId,
    ) -> Timestamp {
        streams
            .filter(|&stream| scope == Scope::Global || self.get_membership().get_stream_region(stream) == region)
            .filter_map(|stream| self.get_table().get_last_counted_bounds(stream, scope))
            .fold(Timestamp::MAX, |lowest, bounds| lowest.min(bounds.watermark))
    }

    /// Lowers the finality `watermark` of `scope` to what the streams with unaccepted losses have shown.
    pub(super) fn limit_finality(&self, watermark: Timestamp, scope: Scope, region: RegionId) -> Timestamp {
        let streams = self.list_unaccepted_losses().map(|descriptor| descriptor.stream);
        watermark.min(self.find_lowest_watermark(streams, scope, region))
    }

    /// Returns the streams with unaccepted losses that keep a key with `close_timestamp` from being final.
    pub fn list_blocking_losses(
        &self,
        close_timestamp: Timestamp,
        home_region: Option<RegionId>,
    ) -> Vec<BlockingStream> {
        let (scope, region) = home_region.map_or((Scope::Global, self.region), |region| (Scope::Regional, region));
        let describe = |descriptor: Descriptor| {
            let watermark = self.find_lowest_watermark([descriptor.stream].into_iter(), scope, region);
            let lag_us = self.get_table().get_max_timestamp().saturating_sub(watermark);
            (watermark < close_timestamp).then_some(BlockingStream { descriptor, lag_us })
        };
        self.list_unaccepted_losses().filter_map(describe).collect()
    }
}
