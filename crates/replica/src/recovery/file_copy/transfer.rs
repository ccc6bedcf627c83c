//! Copies the files of one source. It repeats a listing and its downloads until the files of one checkpoint are complete.

use std::collections::{BTreeSet, VecDeque};

use latchdb_command::ReplicaId;
use latchdb_disk::{ColdError, FileIdentity, StagingArea};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_store::{ColdLane, Jobs, Task};

use super::download::{Download, MAX_RATE};
use super::staging_jobs::{Preparation, build_commit_job};
use super::verifier::Verifier;
use super::{FileMessage, Listing};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

const LISTING_INTERVAL: Micros = 500 * MILLISECOND;
/// After this long without a reply, the missing pieces are requested again.
const LOCAL_RETRY_INTERVAL: Micros = SECOND;
/// Spanning members copy between regions, where one piece takes 4 s at 1 Mbit/s.
const SPANNING_RETRY_INTERVAL: Micros = 5 * SECOND;
/// A silent source is awaited for as long as its staged files would take to copy again, but for at least this many retry intervals.
const MIN_SILENT_INTERVAL_COUNT: u64 = 3;
const MAX_SILENCE_TIMEOUT: Micros = 600 * SECOND;
/// A transfer fails once this many listings, over this long, have not had fewer missing bytes than all earlier ones. The
/// source then replaces its files faster than they arrive, cannot read one, or stays behind this replica.
const MAX_STALLED_LISTING_COUNT: u32 = 16;
const STALL_TIMEOUT: Micros = 60 * SECOND;
const PROGRESS_LOG_INTERVAL: Micros = 10 * SECOND;

pub(super) enum TransferState {
    Running,
    Committed,
    Failed(&'static str),
}

enum Phase {
    Listing,
    Preparing(Box<Listing>, Task<Vec<Download>>),
    /// The first download is running. Once the last has ended, the phase waits for the verifier.
    Downloading(Box<Listing>, VecDeque<Download>),
    Committing(FileIdentity, Task<()>),
}

/// The least number of missing bytes of any listing.
struct BestListing {
    missing_bytes: u64,
    received_at: Micros,
    later_listing_count: u32,
}

pub(super) struct Transfer {
    staging: StagingArea,
    reserve_bytes: u64,
    phase: Phase,
    verifier: Verifier,
    /// The files that have failed their verification once, which may be the fault of this disk.
    damaged_files: BTreeSet<FileIdentity>,
    /// Those of them whose staged copy is not removed yet.
    discarded_files: BTreeSet<FileIdentity>,
    /// Whether the current listing cannot be completed.
    is_listing_obsolete: bool,
    /// Whether the checkpoint of the last listing lacks an entry that this replica has applied.
    is_source_behind: bool,
    failure_reason: Option<&'static str>,
    /// It lasts until a later preparation succeeds.
    pub disk_error: Option<String>,
    best_listing: BestListing,
    listed_bytes: u64,
    missing_bytes: u64,
    /// When the source last replied, or this replica last had no reply to wait for.
    heard_at: Micros,
    replied_at: Micros,
    next_listing_at: Micros,
    next_log_at: Micros,
}

/// Whether the checkpoint of `listing` may replace that of this replica, of which its peers know.
fn is_listing_dominating(state: &ReplicatedState, listing: &Listing) -> bool {
    let streams = &listing.position.streams;
    let regions = state.get_table().find_dominating_regions(streams);
    let regions = regions.intersection(state.get_replicator().find_dominating_regions(streams));
    state.get_membership().list_regions().all(|region| regions.contains(region))
}

fn get_retry_interval(state: &ReplicatedState) -> Micros {
    if state.get_membership().is_spanning(state.get_id()) { SPANNING_RETRY_INTERVAL } else { LOCAL_RETRY_INTERVAL }
}

impl Transfer {
    pub fn new(now: Micros, staging: StagingArea, reserve_bytes: u64) -> Transfer {
        Transfer {
            staging,
            reserve_bytes,
            phase: Phase::Listing,
            verifier: Verifier::default(),
            damaged_files: BTreeSet::new(),
            discarded_files: BTreeSet::new(),
            is_listing_obsolete: false,
            is_source_behind: false,
            failure_reason: None,
            disk_error: None,
            best_listing: BestListing { missing_bytes: u64::MAX, received_at: now, later_listing_count: 0 },
            listed_bytes: 0,
            missing_bytes: 0,
            heard_at: now,
            replied_at: now,
            next_listing_at: now,
            next_log_at: now + PROGRESS_LOG_INTERVAL,
        }
    }

    pub fn get_source(&self) -> ReplicaId {
        ReplicaId(self.staging.source_id)
    }

    pub fn handle_reply(&mut self, state: &ReplicatedState, jobs: &Jobs, reply: FileMessage) {
        (self.heard_at, self.replied_at) = (state.get_time(), state.get_time());
        match (reply, &mut self.phase) {
            (FileMessage::Listing(listing), Phase::Listing) if listing.position.is_valid(state.get_membership()) => {
                self.begin_preparation(state, jobs, listing)
            }
            (FileMessage::Piece { identity, offset, bytes }, Phase::Downloading(_, downloads)) => {
                match (downloads.front_mut().filter(|download| download.identity == identity), bytes) {
                    (Some(download), Some(bytes)) => download.add_piece(offset, bytes),
                    (Some(_), None) => self.is_listing_obsolete = true,
                    (None, _) => {}
                }
            }
            _ => {}
        }
    }

    fn begin_preparation(&mut self, state: &ReplicatedState, jobs: &Jobs, listing: Box<Listing>) {
        (self.is_listing_obsolete, self.is_source_behind) = (false, !is_listing_dominating(state, &listing));
        let mut kept_files = listing.list_cold_files();
        self.verifier.retain_files(&kept_files);
        kept_files.push(listing.get_checkpoint());
        kept_files.retain(|identity| !self.discarded_files.contains(identity));
        // The largest files are merged least often, and their verification overlaps with the other downloads.
        let incomplete = listing.cold_files.iter().filter(|&&(id, _)| !self.verifier.has_file(id));
        let mut missing_files = Vec::from_iter(incomplete.map(|&(id, size)| (FileIdentity::Cold(id), size)));
        missing_files.sort_by_key(|&(_, size)| std::cmp::Reverse(size));
        missing_files.extend((!self.is_source_behind).then(|| (listing.get_checkpoint(), listing.checkpoint_bytes)));
        self.listed_bytes =
            listing.cold_files.iter().map(|&(_, size)| size).fold(listing.checkpoint_bytes, u64::saturating_add);
        // The commit writes the checkpoint a second time.
        let reserve_bytes = self.reserve_bytes.max(listing.checkpoint_bytes);
        let (preparation, staging) = (Preparation { kept_files, missing_files, reserve_bytes }, self.staging.clone());
        let task = jobs.spawn_job(ColdLane::Repair, move || Ok(preparation.plan_downloads(&staging)?));
        self.phase = Phase::Preparing(listing, task);
    }

    fn begin_downloads(&mut self, now: Micros, listing: Box<Listing>, downloads: Vec<Download>) {
        self.discarded_files.clear();
        let waiting_bytes = if self.is_source_behind { listing.checkpoint_bytes } else { 0 };
        self.missing_bytes =
            downloads.iter().map(Download::count_missing_bytes).fold(waiting_bytes, u64::saturating_add);
        let best = &mut self.best_listing;
        best.later_listing_count += 1;
        if self.disk_error.take().is_some() || self.missing_bytes < best.missing_bytes {
            *best = BestListing { missing_bytes: self.missing_bytes, received_at: now, later_listing_count: 0 };
        } else if best.later_listing_count >= MAX_STALLED_LISTING_COUNT && now >= best.received_at + STALL_TIMEOUT {
            self.failure_reason = Some("its listings make no progress");
        }
        self.phase = Phase::Downloading(listing, downloads.into());
    }

    fn handle_error(&mut self, identity: Option<FileIdentity>, error: ColdError) {
        self.is_listing_obsolete = true;
        match (identity, &error) {
            (Some(identity), ColdError::Damaged { .. }) => {
                tracing::warn!(%error, "a copied file has failed its verification");
                self.discarded_files.insert(identity);
                if !self.damaged_files.insert(identity) {
                    self.failure_reason = Some("one of its files is damaged");
                }
            }
            _ => self.disk_error = Some(error.to_string()),
        }
    }

    /// Returns the requests that are due.
    fn advance_downloads(
        &mut self,
        state: &ReplicatedState,
        jobs: &Jobs,
        listing: Box<Listing>,
        mut downloads: VecDeque<Download>,
    ) -> Vec<FileMessage> {
        while let Some(download) = downloads.front_mut() {
            let earlier_bytes = download.count_missing_bytes();
            if let Err(error) = download.advance_write(jobs, &self.staging) {
                self.handle_error(None, error);
            }
            self.missing_bytes -= earlier_bytes - download.count_missing_bytes();
            if download.count_missing_bytes() > 0 {
                let requests = if self.is_listing_obsolete {
                    Vec::new()
                } else {
                    download.plan_requests(state.get_time(), self.replied_at, get_retry_interval(state))
                };
                if download.is_writing() || !self.is_listing_obsolete {
                    self.phase = Phase::Downloading(listing, downloads);
                }
                return requests;
            }
            if let FileIdentity::Cold(id) = download.identity {
                self.verifier.add_file(id);
            }
            downloads.pop_front();
        }
        self.heard_at = state.get_time();
        if self.is_listing_obsolete || self.is_source_behind || !is_listing_dominating(state, &listing) {
            return Vec::new();
        }
        self.phase = if self.verifier.is_finished() {
            let commit_files = build_commit_job(state, self.staging.clone(), &listing);
            Phase::Committing(listing.get_checkpoint(), jobs.spawn_job(ColdLane::Repair, commit_files))
        } else {
            Phase::Downloading(listing, downloads)
        };
        Vec::new()
    }

    pub fn advance_transfer(&mut self, state: &ReplicatedState, outbox: &mut Outbox, jobs: &Jobs) -> TransferState {
        let now = state.get_time();
        // A phase that sets no other leads to a new listing.
        let mut requests = Vec::new();
        match std::mem::replace(&mut self.phase, Phase::Listing) {
            Phase::Listing if now >= self.next_listing_at => {
                self.next_listing_at = now + LISTING_INTERVAL;
                requests.push(FileMessage::RequestListing { needs_checkpoint: self.is_source_behind });
            }
            Phase::Listing => {}
            Phase::Preparing(listing, task) => match task.take_result() {
                None => self.phase = Phase::Preparing(listing, task),
                Some(Ok(downloads)) => self.begin_downloads(now, listing, downloads),
                Some(Err(error)) => self.handle_error(None, error),
            },
            Phase::Committing(checkpoint, task) => match task.take_result() {
                None => self.phase = Phase::Committing(checkpoint, task),
                Some(Ok(())) => return TransferState::Committed,
                Some(Err(error)) => self.handle_error(Some(checkpoint), error),
            },
            phase @ Phase::Downloading(..) => self.phase = phase,
        }
        // A preparation may be removing a file that fails meanwhile.
        if !matches!(self.phase, Phase::Preparing(..))
            && let Err((id, error)) = self.verifier.advance_verification(jobs, &self.staging)
        {
            self.handle_error(Some(FileIdentity::Cold(id)), error);
        }
        match std::mem::replace(&mut self.phase, Phase::Listing) {
            Phase::Downloading(listing, downloads) => {
                requests = self.advance_downloads(state, jobs, listing, downloads)
            }
            phase => self.phase = phase,
        }
        for request in requests {
            outbox.send_message(state, self.get_source(), PeerMessage::FileCopy(request));
        }
        if now >= self.next_log_at {
            self.next_log_at = now + PROGRESS_LOG_INTERVAL;
            tracing::info!(total_bytes = self.listed_bytes, missing_bytes = self.missing_bytes, "copying files");
        }
        self.find_failure(state).map_or(TransferState::Running, TransferState::Failed)
    }

    /// A transfer does not fail while a job changes its files, so that the next one can start at once.
    fn find_failure(&mut self, state: &ReplicatedState) -> Option<&'static str> {
        let is_writing = match &self.phase {
            Phase::Listing => false,
            Phase::Preparing(..) | Phase::Committing(..) => true,
            Phase::Downloading(_, downloads) => downloads.front().is_some_and(Download::is_writing),
        };
        if is_writing {
            self.heard_at = state.get_time();
            return None;
        }
        let copy_duration = self.listed_bytes.saturating_sub(self.missing_bytes) / MAX_RATE;
        let timeout = copy_duration.clamp(MIN_SILENT_INTERVAL_COUNT * get_retry_interval(state), MAX_SILENCE_TIMEOUT);
        let is_silent =
            state.get_time() >= self.heard_at + timeout || !state.get_membership().is_member(self.get_source());
        self.failure_reason.or(is_silent.then_some("it does not reply"))
    }
}
