//! Requests, downloads and installs state deltas.
//!
//! Each transfer pauses its own regions, so several can download at once. They are installed one after another.

use std::collections::BTreeSet;

use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId};
use latchdb_replication::{Health, MILLISECOND, Micros, Pause, SECOND, StateDeltaCost};
use latchdb_store::SnapshotSection;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::base::is_base_wasteful;
use crate::download::{ChunkRequests, Download};
use crate::gate::{GateState, InstallGate, find_missing_entries};
use crate::host::Host;
use crate::message::{ChunkContent, DeltaId, DeltaMessage, DeltaOffer, DeltaRequest};
use crate::saving::{list_local_sources, must_save_delta};
use crate::selection::{ATTEMPTS_PER_REGION, select_owners, select_source};
use crate::timing::{EVENT_SPREAD, RESPONSE_TIMEOUT, ROUND_TRIP};

/// How long the size of an installed delta predicts that of the next. The backlog of its transfer is replayed by then.
const PREDICTION_PERIOD: Micros = 60 * SECOND;

enum Phase {
    /// The snapshot must dominate in `region`.
    Requested {
        source: ReplicaId,
        region: RegionId,
        deadline: Micros,
    },
    Downloading(Box<Download>),
    Downloaded(Box<Download>),
}

struct Transfer {
    /// The paused regions, which belong to no other transfer. Once there is a snapshot, it dominates in each of them.
    regions: RegionSet,
    phase: Phase,
    /// Whether chunks may be installed. Until the download is complete, only those without counters are.
    may_install: bool,
    gate: InstallGate,
    /// The end of the last phase that was logged.
    logged_at: Micros,
}

impl Transfer {
    fn new(now: Micros, regions: RegionSet, phase: Phase) -> Transfer {
        Transfer { regions, phase, may_install: false, gate: InstallGate::default(), logged_at: now }
    }

    fn log_phase(&mut self, host: &impl Host, description: &str) {
        let duration_ms = (host.get_time() - std::mem::replace(&mut self.logged_at, host.get_time())) / MILLISECOND;
        if let Phase::Downloading(download) | Phase::Downloaded(download) = &self.phase {
            let (byte_count, queued_bytes) = (download.byte_count, download.install_queue.get_byte_count());
            tracing::info!(duration_ms, byte_count, queued_bytes, "{description}");
        }
    }

    fn has_early_chunk(&self) -> bool {
        self.may_install
            && matches!(&self.phase, Phase::Downloading(download) if download.install_queue.has_early_chunk())
    }

    fn is_waiting_for_disk(&self) -> bool {
        match &self.phase {
            Phase::Requested { .. } => false,
            Phase::Downloading(download) | Phase::Downloaded(download) => download.install_queue.is_waiting_for_disk(),
        }
    }

    fn get_offer(&self) -> Option<&DeltaOffer> {
        match &self.phase {
            Phase::Requested { .. } => None,
            Phase::Downloading(download) | Phase::Downloaded(download) => Some(&download.offer),
        }
    }

    /// Whether the rest of the transfer needs no other region.
    fn is_in_region(&self) -> bool {
        match &self.phase {
            Phase::Requested { .. } => false,
            Phase::Downloading(download) => download.is_complete() || download.is_stored_in_region(),
            Phase::Downloaded(_) => true,
        }
    }

    /// Whether the delta comes from this region, and a second member could replace its source. It may then be installed during
    /// its download.
    fn has_substitute_source(&self, host: &impl Host) -> bool {
        let Phase::Downloading(download) = &self.phase else { return false };
        // A secondary source has reached the position before its first group, and gossip can take longer.
        let mut members =
            download.list_sources().chain(list_local_sources(host, &download.offer.position, self.regions));
        download.saver.is_none() && download.has_all_bounds() && members.any(|peer| peer != download.offer.id.source)
    }

    fn is_downloaded(&self) -> bool {
        matches!(self.phase, Phase::Downloaded(_))
    }
}

#[derive(Clone, Copy)]
struct RegionAttempts {
    next_request_at: Micros,
    failure_count: usize,
}

#[derive(Clone, Copy, Default)]
pub struct DeltaCounters {
    pub installed_count: u64,
    pub downloaded_bytes: u64,
}

pub(crate) struct DeltaReceiver {
    /// The downloaded ones are in the order of their completion, and the first of them is being installed.
    transfers: Vec<Transfer>,
    attempts: [RegionAttempts; RegionId::LIMIT],
    /// When the last delta was installed, and its size.
    last_installation: Option<(Micros, u64)>,
    /// The downloads that have failed since this replica was last current, and the replicas whose snapshot shards did.
    failed_download_count: u32,
    failed_sources: BTreeSet<ReplicaId>,
    /// When an offer with a wasteful base was first rejected. They are accepted `EVENT_SPREAD` later, since all may be so.
    first_rejected_at: Option<Micros>,
    /// See `DeltaExchange::set_suspended`.
    is_suspended: bool,
    counters: DeltaCounters,
    random: ChaCha8Rng,
}

impl DeltaReceiver {
    pub fn new(now: Micros, random: ChaCha8Rng) -> DeltaReceiver {
        // The peers in the region answer first, so that no remote source is chosen.
        let attempts = RegionAttempts { next_request_at: now + ROUND_TRIP, failure_count: 0 };
        DeltaReceiver {
            transfers: Vec::new(),
            attempts: [attempts; RegionId::LIMIT],
            last_installation: None,
            failed_download_count: 0,
            failed_sources: BTreeSet::new(),
            first_rejected_at: None,
            is_suspended: false,
            counters: DeltaCounters::default(),
            random,
        }
    }

    pub fn get_counters(&self) -> DeltaCounters {
        self.counters
    }

    pub fn is_active(&self) -> bool {
        !self.transfers.is_empty() || self.is_suspended
    }

    pub fn can_suspend(&self) -> bool {
        !self.transfers.iter().any(Transfer::is_downloaded)
    }

    pub fn set_suspended(&mut self, host: &mut impl Host, is_suspended: bool) {
        if std::mem::replace(&mut self.is_suspended, is_suspended) != is_suspended {
            self.abort_transfers(host, |_| Some("files are copied instead"));
            let regions = if is_suspended { RegionSet::ALL } else { RegionSet::EMPTY };
            host.set_pause(Pause { regions, awaiting_snapshot: regions, ..Pause::default() });
        }
    }

    pub fn has_offer(&self) -> bool {
        self.transfers.iter().any(|transfer| transfer.get_offer().is_some())
    }

    pub fn has_installable_chunks(&self) -> bool {
        self.find_installable_transfer().is_some_and(|position| !self.transfers[position].is_waiting_for_disk())
    }

    fn find_installable_transfer(&self) -> Option<usize> {
        let downloaded = self.transfers.iter().position(Transfer::is_downloaded);
        downloaded.or_else(|| self.transfers.iter().position(Transfer::has_early_chunk))
    }

    /// Spools the chunks that cannot be installed yet, and reads the next ones that can.
    pub fn advance_overflows(&mut self, host: &impl Host) {
        for transfer in &mut self.transfers {
            let (download, last_section) = match &mut transfer.phase {
                Phase::Requested { .. } => continue,
                Phase::Downloading(download) => {
                    (download, transfer.may_install.then_some(SnapshotSection::BulkLattices))
                }
                Phase::Downloaded(download) => (download, Some(SnapshotSection::Counters)),
            };
            download.install_queue.advance_overflow(host, last_section);
        }
    }

    fn collect_regions(&self, is_included: impl Fn(&Transfer) -> bool) -> RegionSet {
        let included = self.transfers.iter().filter(|transfer| is_included(transfer));
        included.fold(RegionSet::EMPTY, |regions, transfer| regions.union(transfer.regions))
    }

    /// Call after every change to the regions or the offer of a transfer.
    fn update_pause(&self, host: &mut impl Host) {
        let streams = self.transfers.iter().flat_map(|transfer| {
            let streams = transfer.get_offer().into_iter().flat_map(|offer| &offer.position.streams);
            streams.filter(|state| transfer.regions.contains(state.region))
        });
        host.set_pause(Pause {
            regions: self.collect_regions(|_| true),
            awaiting_snapshot: self.collect_regions(|transfer| transfer.get_offer().is_none()),
            positions: streams.map(|state| (state.descriptor.stream, state.sequence)).collect(),
        });
    }

    fn estimate_cost(&self, host: &impl Host) -> StateDeltaCost {
        let recent = self.last_installation.filter(|&(time, _)| host.get_time() < time + PREDICTION_PERIOD);
        StateDeltaCost {
            key_count: host.get_store().get_key_count(),
            previous_bytes: recent.map_or(0, |(_, size)| size),
        }
    }

    /// A replica that does not serve yet may be empty, and each of its deltas would then have every key.
    fn may_add_transfer(&self, host: &impl Host) -> bool {
        !self.is_active() || host.get_replicator().is_serving()
    }

    pub fn run_timers(&mut self, host: &mut impl Host) {
        let now = host.get_time();
        // `advance_transfer` may move a transfer to the end.
        (0..self.transfers.len()).rev().for_each(|position| self.advance_transfer(host, position));
        self.abort_transfers(host, |phase| match phase {
            Phase::Requested { deadline, .. } => (now >= *deadline).then_some("timeout"),
            Phase::Downloading(download) => download.get_failure_reason(),
            Phase::Downloaded(_) => None,
        });
        if self.is_suspended || !self.may_add_transfer(host) {
            return;
        }
        let is_delayed = |region: &RegionId| now < self.attempts[usize::from(region.0)].next_request_at;
        let delayed: RegionSet = host.get_membership().list_regions().filter(is_delayed).collect();
        let excluded = self.collect_regions(|_| true).union(delayed);
        if let Some(request) = host.get_replicator().find_recovery_request(&mut self.random)
            && !excluded.contains(request.region)
        {
            let regions = RegionSet::from_iter([request.region]);
            return self.send_request(host, (request.source, Vec::new()), regions, request.region, request.frontier);
        }
        let replacement_base = host.find_replacement_base();
        let lagging = match replacement_base {
            Some(_) => host.get_replicator().find_replaceable_regions(excluded),
            None => host.get_replicator().find_lagging_regions(self.estimate_cost(host), excluded),
        };
        let Some(failure_count) = lagging.iter().map(|region| self.attempts[usize::from(region.0)].failure_count).max()
        else {
            if excluded.is_empty() {
                self.forget_failures();
            }
            return self.update_attempts(RegionSet::ALL.difference(excluded), now, |_| 0);
        };
        // Every replica of a region picks the same region first, and another one if that keeps failing.
        let regions: Vec<RegionId> = lagging.iter().collect();
        let region = regions[failure_count / ATTEMPTS_PER_REGION % regions.len()];
        let sources = select_source(host, &mut self.random, region, failure_count, &self.failed_sources);
        match (sources, replacement_base) {
            (Some(sources), Some(base)) if host.is_local(sources.0) => {
                self.send_request(host, sources, lagging, region, base)
            }
            (Some(sources), None) if !must_save_delta(host, sources.0) || host.can_save_delta(lagging) => {
                self.send_request(host, sources, lagging, region, host.get_table().get_full_frontier())
            }
            _ => self.update_attempts(lagging, now, |_| failure_count + 1),
        }
    }

    fn forget_failures(&mut self) {
        (self.failed_download_count, self.first_rejected_at) = (0, None);
        self.failed_sources.clear();
    }

    fn update_attempts(&mut self, regions: RegionSet, next_request_at: Micros, get_count: impl Fn(usize) -> usize) {
        for region in regions.iter() {
            let attempts = &mut self.attempts[usize::from(region.0)];
            *attempts = RegionAttempts { next_request_at, failure_count: get_count(attempts.failure_count) };
        }
    }

    fn send_request(
        &mut self,
        host: &mut impl Host,
        (source, secondary_source_candidates): (ReplicaId, Vec<ReplicaId>),
        lagging: RegionSet,
        region: RegionId,
        frontier: Frontier,
    ) {
        tracing::info!(source = host.get_member_name(source), regions = lagging.0, "requesting a state delta");
        let owners = select_owners(host, lagging);
        let request = DeltaRequest { frontier, region, regions: lagging, owners, secondary_source_candidates };
        let forgotten_sets = Vec::from_iter(host.get_table().list_forgotten_sets().cloned());
        let message = match forgotten_sets.is_empty() {
            true => DeltaMessage::Request(request),
            false => DeltaMessage::RequestWithForgottenStreams { request, forgotten_sets },
        };
        host.send_message(source, message);
        // Between regions, the request and the offer may each open a connection.
        let deadline = host.get_time() + RESPONSE_TIMEOUT * if host.is_local(source) { 1 } else { 2 };
        let regions = lagging.union(host.get_absent_regions()).difference(self.collect_regions(|_| true));
        self.transfers.push(Transfer::new(host.get_time(), regions, Phase::Requested { source, region, deadline }));
        self.update_pause(host);
    }

    /// Aborts each transfer for which `find_reason` returns one.
    fn abort_transfers(&mut self, host: &mut impl Host, find_reason: impl Fn(&Phase) -> Option<&'static str>) {
        let find_failure = |(index, transfer): (usize, &Transfer)| Some((index, find_reason(&transfer.phase)?));
        while let Some((index, reason)) = self.transfers.iter().enumerate().find_map(find_failure) {
            let Transfer { regions, phase, .. } = self.transfers.remove(index);
            let had_offer = !matches!(phase, Phase::Requested { .. });
            if let Phase::Downloading(mut download) = phase {
                download.install_queue.release_overflow(host);
                download.saver.iter().for_each(|saver| host.discard_delta_file(saver.file_number));
                self.failed_download_count += 1;
                self.failed_sources.extend(download.failed_sources);
            }
            tracing::info!(
                regions = regions.difference(host.get_absent_regions()).0,
                reason,
                had_offer,
                "abandoned a state delta"
            );
            // The regions resume meanwhile, so two replicas that need each other's batches cannot stay paused together.
            let retry_at = host.get_time() + self.random.random_range(ROUND_TRIP..=2 * ROUND_TRIP);
            self.update_attempts(regions, retry_at, |failure_count| failure_count + 1);
            self.update_pause(host);
        }
    }

    pub fn handle_decline(&mut self, host: &mut impl Host, addressee: ReplicaId) {
        self.abort_request(host, addressee, "declined");
    }

    fn abort_request(&mut self, host: &mut impl Host, addressee: ReplicaId, reason: &'static str) {
        self.abort_transfers(host, |phase| {
            matches!(phase, Phase::Requested { source, .. } if *source == addressee).then_some(reason)
        });
    }

    /// The offer may answer a peer's request, an earlier request, or one of an earlier process.
    pub fn handle_offer(&mut self, host: &mut impl Host, addressee: ReplicaId, offer: DeltaOffer) {
        let is_known = |transfer: &Transfer| transfer.get_offer().is_some_and(|known| known.id == offer.id);
        if self.is_suspended || !host.has_base(&offer.base) || self.transfers.iter().any(is_known) {
            return;
        }
        let downloading = self.collect_regions(|transfer| transfer.get_offer().is_some());
        let dominating = host.get_replicator().find_dominating_regions(&offer.position.streams);
        let available = dominating.intersection(offer.complete_regions).difference(downloading);
        // A request for an absent region is one for the recovery dependencies of its source, whose keys a secondary
        // source may lack.
        let answered = if offer.secondary_sources.is_empty() {
            available
        } else {
            available.difference(host.get_absent_regions())
        };
        let requested = self.collect_regions(|transfer| {
            matches!(transfer.phase, Phase::Requested { source, region, .. } if source == addressee && answered.contains(region))
        });
        let adoptable = host.get_replicator().find_adoptable_regions(self.estimate_cost(host), &offer.position.streams);
        let lagging = adoptable.intersection(offer.regions).union(requested).intersection(available);
        if lagging.is_empty() || (!downloading.is_empty() && !host.get_replicator().is_serving()) {
            return;
        }
        if must_save_delta(host, offer.id.source) && !host.can_save_delta(lagging) {
            return self.abort_request(host, addressee, "it cannot be written to disk");
        }
        let now = host.get_time();
        if is_base_wasteful(host, &offer.base, &offer.position)
            && now < *self.first_rejected_at.get_or_insert(now) + EVENT_SPREAD
        {
            self.failed_sources.insert(offer.id.source);
            return self.abort_request(host, addressee, "the offer repeats most of the state");
        }
        // This snapshot replaces the requests that it answers in part. Their other regions are requested again.
        let is_replaced = |transfer: &Transfer| !transfer.regions.intersection(lagging).is_empty();
        let requested_at =
            self.transfers.iter().find(|transfer| is_replaced(transfer)).map(|request| request.logged_at);
        self.transfers.retain(|transfer| !is_replaced(transfer) && host.get_replicator().is_serving());
        let absent = host.get_absent_regions().intersection(available).difference(self.collect_regions(|_| true));
        tracing::info!(
            source = host.get_member_name(offer.id.source),
            secondary_source_count = offer.secondary_sources.len(),
            regions = lagging.difference(absent).0,
            wait_ms = (host.get_time() - requested_at.unwrap_or(host.get_time())) / MILLISECOND,
            "downloading a state delta"
        );
        if !host.is_local(offer.id.source) {
            forward_offer(host, addressee, &offer);
        }
        let phase = Phase::Downloading(Box::new(Download::new(host, offer, self.failed_download_count)));
        self.transfers.push(Transfer::new(host.get_time(), lagging.union(absent), phase));
        self.update_pause(host);
    }

    /// `is_scanning` says that another region waits for this replica.
    pub fn plan_requests(&mut self, host: &mut impl Host, is_scanning: bool) -> ChunkRequests {
        let (mut requests, transfer_count) = (ChunkRequests::new(), self.transfers.len());
        for transfer in &mut self.transfers {
            if let Phase::Downloading(download) = &mut transfer.phase
                && !(is_scanning && download.postpone_start(host))
            {
                download.plan_requests(host, transfer_count, &mut requests);
            }
        }
        requests
    }

    pub fn handle_chunk(
        &mut self,
        host: &mut impl Host,
        supplier: ReplicaId,
        id: DeltaId,
        index: u32,
        content: ChunkContent,
    ) {
        if let ChunkContent::Data(group) = &content {
            for transfer in &mut self.transfers {
                if let Phase::Downloading(download) = &mut transfer.phase {
                    download.record_arrival(host, id.source, group.get_size());
                }
            }
        }
        let is_addressed = |phase: &Phase| matches!(phase, Phase::Downloading(download) if download.is_waiting_for(id));
        let Some(position) = self.transfers.iter().position(|transfer| is_addressed(&transfer.phase)) else { return };
        let transfer = &mut self.transfers[position];
        let Phase::Downloading(download) = &mut transfer.phase else { return };
        match content {
            ChunkContent::Gone => return download.fail_snapshot_shard(host, id, "snapshot released"),
            ChunkContent::Discarded => return download.handle_discard(host, supplier, id, index),
            ChunkContent::End { chunk_count } => download.handle_end(supplier, id, chunk_count),
            ChunkContent::Data(group) if !host.has_base(&group.bounds.base) => {
                return download.fail_snapshot_shard(host, id, "a snapshot shard omits keys that this replica lacks");
            }
            ChunkContent::Data(group) if download.is_snapshot_shard_wasteful(host, id, &group) => {
                return download.fail_snapshot_shard(host, id, "a snapshot shard repeats most of the state");
            }
            ChunkContent::Data(group) => self.counters.downloaded_bytes += download.handle_data(host, id, index, group),
        }
        self.advance_transfer(host, position);
    }

    /// Tokens must cover what is installed, so a transfer that then fails leaves every session here waiting for the next one.
    fn poll_gate(&mut self, host: &mut impl Host, position: usize) -> GateState {
        let transfer = &self.transfers[position];
        let Phase::Downloading(download) = &transfer.phase else { return GateState::Open };
        let source = download.offer.id.source;
        // A replica that does not serve has no sessions, and will reach a local source's frontier before it has.
        let is_starting = !host.get_replicator().is_serving() && (host.is_local(source) || transfer.is_in_region());
        // The rest of a delta from this region needs no other one, so a part of it may be installed to make room.
        let is_due = download.saver.as_ref().map_or(download.is_out_of_space(host), |saver| saver.is_commit_requested);
        let can_finish = |transfer: &Transfer| transfer.is_in_region() || transfer.has_substitute_source(host);
        if transfer.may_install || is_starting || is_due {
            return GateState::Open;
        } else if !can_finish(transfer) {
            return GateState::Waiting;
        }
        let missing = find_missing_entries(host, &download.get_visible_frontier(), |region| {
            let adopting = self.transfers.iter().find(|other| other.regions.contains(region) && can_finish(other));
            Some(&adopting?.get_offer()?.position)
        });
        let has_open_request = self.transfers.iter().any(|other| other.get_offer().is_none());
        self.transfers[position].gate.poll_state(host, source, missing, has_open_request)
    }

    /// Permits the installation of the transfer at `position`, and ends its download, as soon as each is due.
    fn advance_transfer(&mut self, host: &mut impl Host, position: usize) {
        let gate_state = self.poll_gate(host, position);
        let transfer = &mut self.transfers[position];
        let Phase::Downloading(download) = &mut transfer.phase else { return };
        download.check_saver(host, transfer.regions);
        match gate_state {
            GateState::Open if download.poll_commit(host, transfer.regions) => {}
            GateState::Open | GateState::Waiting => return,
            GateState::Expired => return download.set_failure_reason("it has keys of entries that cannot be fetched"),
        }
        let is_complete = download.is_complete();
        download.install_queue.is_eager = host.get_replicator().is_serving();
        if !std::mem::replace(&mut transfer.may_install, true) {
            transfer.log_phase(host, "a state delta is in this region");
        }
        if is_complete {
            let mut transfer = self.transfers.remove(position);
            transfer.log_phase(host, "downloaded a state delta");
            if let Phase::Downloading(download) = transfer.phase {
                self.transfers.push(Transfer { phase: Phase::Downloaded(download), ..transfer });
            }
        }
    }

    /// Installs the chunks of one turn. Returns whether a delta is complete.
    pub fn install_chunks(&mut self, host: &mut impl Host) -> bool {
        let Some(position) = self.find_installable_transfer() else { return false };
        let transfer = &mut self.transfers[position];
        let download = match &mut transfer.phase {
            Phase::Requested { .. } => return false,
            Phase::Downloading(download) => {
                download.install_queue.install_chunks(host, None);
                return false;
            }
            Phase::Downloaded(download) => download,
        };
        if host.join_omitted_bulk(transfer.regions, &download.offer.position, &download.base) {
            return false;
        }
        if !host.is_installing() && !host.try_begin_install(&download.offer.position) {
            return false;
        }
        if !download.install_queue.is_empty() {
            download.install_queue.install_chunks(host, Some(transfer.regions));
            return false;
        }
        download.install_queue.release_overflow(host);
        let file_number = download.saver.as_ref().map(|saver| saver.file_number);
        host.finish_install(&download.offer.position, transfer.regions, file_number);
        self.counters.installed_count += 1;
        self.last_installation = Some((host.get_time(), download.byte_count));
        transfer.log_phase(host, "installed a state delta");
        let regions = self.transfers.remove(position).regions;
        // The replay of the queued batches shows whether another delta is needed.
        self.update_attempts(regions, host.get_time() + ROUND_TRIP, |_| 0);
        self.forget_failures();
        self.update_pause(host);
        true
    }
}

/// Passes `offer` to the next healthy member. A busy source can take seconds to connect to a whole region, and a member
/// that gave up meanwhile would cause a second snapshot.
fn forward_offer(host: &mut impl Host, addressee: ReplicaId, offer: &DeltaOffer) {
    let is_healthy = |peer: &ReplicaId| host.get_replicator().rate_replica(*peer) == Health::Normal;
    let peers = host.get_local_members().iter().copied().filter(|&member| member != host.get_id());
    let next = peers.filter(is_healthy).min_by_key(|peer| peer.0.wrapping_sub(host.get_id().0));
    let message = DeltaMessage::Offer { addressee, offer: Box::new(offer.clone()), is_bulk: false };
    host.multicast_message(Vec::from_iter(next), message);
}
