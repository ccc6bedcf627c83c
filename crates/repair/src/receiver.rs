//! Requests, downloads and installs state deltas.
//!
//! Each transfer pauses its own regions, so several can download at once. They are installed one after another.

use latchdb_command::{RegionId, RegionSet, ReplicaId};
use latchdb_replication::{MILLISECOND, Micros, Pause, SECOND, StateDeltaCost};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::download::Download;
use crate::host::Host;
use crate::message::{ChunkContent, DeltaId, DeltaMessage, DeltaOffer, DeltaRequest};
use crate::selection::{ATTEMPTS_PER_REGION, select_owners, select_source};

const LOCAL_OFFER_TIMEOUT: Micros = 1200 * MILLISECOND;
/// The request and the offer each open a connection, which takes five round trips in all with TLS.
const REMOTE_OFFER_TIMEOUT: Micros = 1800 * MILLISECOND;
/// After a failure the regions are resumed for this long, so that two replicas that each need the other's batches
/// cannot stay paused together.
const RETRY_DELAY: Micros = 250 * MILLISECOND;
/// After a start, lets the peers in the region answer, so that no remote source is chosen. After a delta, lets the
/// replay of the queued batches show whether another is needed.
const SETTLE_DELAY: Micros = 300 * MILLISECOND;
/// How long the size of an installed delta predicts that of the next.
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
}

impl Transfer {
    fn get_offer(&self) -> Option<&DeltaOffer> {
        match &self.phase {
            Phase::Requested { .. } => None,
            Phase::Downloading(download) | Phase::Downloaded(download) => Some(&download.offer),
        }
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
    counters: DeltaCounters,
    random: ChaCha8Rng,
}

impl DeltaReceiver {
    pub fn new(now: Micros, random: ChaCha8Rng) -> DeltaReceiver {
        let attempts = RegionAttempts { next_request_at: now + SETTLE_DELAY, failure_count: 0 };
        DeltaReceiver {
            transfers: Vec::new(),
            attempts: [attempts; RegionId::LIMIT],
            last_installation: None,
            counters: DeltaCounters::default(),
            random,
        }
    }

    pub fn get_counters(&self) -> DeltaCounters {
        self.counters
    }

    pub fn is_active(&self) -> bool {
        !self.transfers.is_empty()
    }

    pub fn is_installing(&self) -> bool {
        self.transfers.iter().any(Transfer::is_downloaded)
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
        self.abort_transfers(host, "timeout", |phase| match phase {
            Phase::Requested { deadline, .. } => now >= *deadline,
            Phase::Downloading(download) => download.is_failed(),
            Phase::Downloaded(_) => false,
        });
        if !self.may_add_transfer(host) {
            return;
        }
        let is_delayed = |region: &RegionId| now < self.attempts[usize::from(region.0)].next_request_at;
        let delayed: RegionSet = host.get_membership().list_regions().filter(is_delayed).collect();
        let excluded = self.collect_regions(|_| true).union(delayed);
        let lagging = host.get_replicator().find_lagging_regions(self.estimate_cost(host), excluded);
        let Some(failure_count) = lagging.iter().map(|region| self.attempts[usize::from(region.0)].failure_count).max()
        else {
            return self.update_attempts(RegionSet::ALL.difference(excluded), now, |_| 0);
        };
        // Every replica of a region picks the same region first, and another one if that keeps failing.
        let regions: Vec<RegionId> = lagging.iter().collect();
        let region = regions[failure_count / ATTEMPTS_PER_REGION % regions.len()];
        match select_source(host, &mut self.random, region, failure_count) {
            Some(source) => self.send_request(host, source, lagging, region),
            None => self.update_attempts(lagging, now, |_| failure_count + 1),
        }
    }

    fn update_attempts(&mut self, regions: RegionSet, next_request_at: Micros, get_count: impl Fn(usize) -> usize) {
        for region in regions.iter() {
            let attempts = &mut self.attempts[usize::from(region.0)];
            *attempts = RegionAttempts { next_request_at, failure_count: get_count(attempts.failure_count) };
        }
    }

    fn send_request(&mut self, host: &mut impl Host, source: ReplicaId, lagging: RegionSet, region: RegionId) {
        tracing::info!(source = host.get_member_name(source), regions = lagging.0, "requesting a state delta");
        let frontier = host.get_table().get_full_frontier();
        let owners = select_owners(host, lagging);
        host.send_message(source, DeltaMessage::Request(DeltaRequest { frontier, region, regions: lagging, owners }));
        let deadline = host.get_time() + if host.is_local(source) { LOCAL_OFFER_TIMEOUT } else { REMOTE_OFFER_TIMEOUT };
        let regions = lagging.union(get_absent_regions(host)).difference(self.collect_regions(|_| true));
        self.transfers.push(Transfer { regions, phase: Phase::Requested { source, region, deadline } });
        self.update_pause(host);
    }

    fn abort_transfers(&mut self, host: &mut impl Host, reason: &str, is_failed: impl Fn(&Phase) -> bool) {
        while let Some(index) = self.transfers.iter().position(|transfer| is_failed(&transfer.phase)) {
            let regions = self.transfers.remove(index).regions;
            tracing::info!(regions = regions.0, reason, "abandoned a state delta");
            let retry_at = host.get_time() + self.random.random_range(RETRY_DELAY..=2 * RETRY_DELAY);
            self.update_attempts(regions, retry_at, |failure_count| failure_count + 1);
            self.update_pause(host);
        }
    }

    pub fn handle_decline(&mut self, host: &mut impl Host, addressee: ReplicaId) {
        self.abort_transfers(
            host,
            "declined",
            |phase| matches!(phase, Phase::Requested { source, .. } if *source == addressee),
        );
    }

    /// The offer may answer a peer's request, an earlier request, or one of an earlier process.
    pub fn handle_offer(&mut self, host: &mut impl Host, addressee: ReplicaId, offer: DeltaOffer) {
        let table = host.get_table();
        let is_known = |transfer: &Transfer| transfer.get_offer().is_some_and(|known| known.id == offer.id);
        if !table.dominates(&offer.base) || self.transfers.iter().any(is_known) {
            return;
        }
        let downloading = self.collect_regions(|transfer| transfer.get_offer().is_some());
        let available = table.find_dominating_regions(&offer.position.streams).difference(downloading);
        let requested = self.collect_regions(|transfer| {
            matches!(transfer.phase, Phase::Requested { source, region, .. } if source == addressee && available.contains(region))
        });
        let adoptable = host.get_replicator().find_adoptable_regions(self.estimate_cost(host), &offer.position.streams);
        let lagging = adoptable.intersection(offer.regions).union(requested).intersection(available);
        if lagging.is_empty() || (!downloading.is_empty() && !host.get_replicator().is_serving()) {
            return;
        }
        // This snapshot replaces the requests that it answers in part. Their other regions are requested again.
        let is_replaced = |transfer: &Transfer| !transfer.regions.intersection(lagging).is_empty();
        self.transfers.retain(|transfer| !is_replaced(transfer) && host.get_replicator().is_serving());
        let absent = get_absent_regions(host).intersection(available).difference(self.collect_regions(|_| true));
        tracing::info!(
            source = host.get_member_name(offer.id.source),
            regions = lagging.difference(absent).0,
            "downloading a state delta"
        );
        let phase = Phase::Downloading(Box::new(Download::new(host, offer)));
        self.transfers.push(Transfer { regions: lagging.union(absent), phase });
        self.update_pause(host);
    }

    /// Returns the chunks to request from each supplier. `is_scanning` says that another region waits for this replica.
    pub fn plan_requests(&mut self, host: &impl Host, is_scanning: bool) -> Vec<(ReplicaId, DeltaId, Vec<u32>)> {
        let (mut requests, transfer_count) = (Vec::new(), self.transfers.len());
        for transfer in &mut self.transfers {
            let Phase::Downloading(download) = &mut transfer.phase else { continue };
            if is_scanning && download.postpone_start(host) {
                continue;
            }
            let id = download.offer.id;
            requests.extend(
                download
                    .plan_requests(host, transfer_count)
                    .into_iter()
                    .map(|(supplier, indexes)| (supplier, id, indexes)),
            );
        }
        requests
    }

    pub fn handle_chunk(&mut self, host: &mut impl Host, id: DeltaId, index: u32, content: ChunkContent) {
        let is_addressed = |phase: &Phase| matches!(phase, Phase::Downloading(download) if download.offer.id == id);
        let Some(position) = self.transfers.iter().position(|transfer| is_addressed(&transfer.phase)) else { return };
        let Phase::Downloading(download) = &mut self.transfers[position].phase else { return };
        match content {
            ChunkContent::Gone => return self.abort_transfers(host, "snapshot released", is_addressed),
            ChunkContent::End { chunk_count } => download.handle_end(chunk_count),
            ChunkContent::Data(chunk) => {
                let previous_bytes = download.byte_count;
                download.handle_data(host, index, chunk);
                self.counters.downloaded_bytes += download.byte_count - previous_bytes;
            }
        }
        if let Some(chunk_count) = download.get_complete_count()
            && let Transfer { regions, phase: Phase::Downloading(mut download) } = self.transfers.remove(position)
        {
            tracing::info!(chunk_count, "downloaded a state delta");
            download.finish_download();
            self.transfers.push(Transfer { regions, phase: Phase::Downloaded(download) });
        }
    }

    /// Installs the chunks of one turn. Returns whether a delta is complete.
    pub fn install_chunks(&mut self, host: &mut impl Host) -> bool {
        let Some(position) = self.transfers.iter().position(Transfer::is_downloaded) else { return false };
        let transfer = &mut self.transfers[position];
        let Phase::Downloaded(download) = &mut transfer.phase else { return false };
        if !host.is_installing() {
            host.begin_install(&download.offer.position);
        }
        if download.install_queue.install_chunks(host, transfer.regions) {
            return false;
        }
        tracing::info!("installed a state delta");
        host.finish_install(&download.offer.position, transfer.regions);
        self.counters.installed_count += 1;
        self.last_installation = Some((host.get_time(), download.byte_count));
        let regions = self.transfers.remove(position).regions;
        self.update_attempts(regions, host.get_time() + SETTLE_DELAY, |_| 0);
        self.update_pause(host);
        true
    }
}

/// Returns the regions that do not exist yet. Their columns may hold restored data, so a delta adopts them too.
fn get_absent_regions(host: &impl Host) -> RegionSet {
    RegionSet::ALL.difference(host.get_membership().list_regions().collect())
}
