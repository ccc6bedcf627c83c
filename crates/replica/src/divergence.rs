//! Decides from the digests of peers whether this replica's state is the wrong one, and then stops it from answering.
//!
//! State is a function of the frontier, so two digests at one frontier differ only after corruption. A join could spread
//! the damage, so the failure groups vote. A replica whose digest is outvoted discards its state. While no digest has the
//! most votes, every replica that knows of the difference stops serving.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use latchdb_command::ReplicaId;
use latchdb_replication::{Micros, SECOND};
use latchdb_storage::{DataDirectory, FileSystem, write_small_file};
use latchdb_store::{ColdJob, ColdLane};
use latchdb_stream::LogId;

use crate::alarms::Alarms;
use crate::cold_monitor::can_discard_state;
use crate::state::ReplicatedState;

/// A start that finds this small file quarantines the checkpoint, the cold files and the log.
pub(crate) const DIVERGENCE_MARKER_FILE: &str = "diverged";

/// How long the other replicas get to report their digests after the first difference.
const VOTE_DURATION: Micros = 3 * SECOND;
const MARKER_INTERVAL: Micros = SECOND;
const ALARM: &str = "state_diverged";

/// The digests of the replicas that were idle at one position.
struct Comparison {
    position_hash: u128,
    own_digest: u128,
    peer_digests: BTreeMap<ReplicaId, u128>,
    first_mismatch_at: Option<Micros>,
}

impl Comparison {
    fn list_differing_peers(&self, state: &ReplicatedState) -> Vec<ReplicaId> {
        let differing = self.peer_digests.iter().filter(|(_, digest)| **digest != self.own_digest);
        differing.map(|(&peer, _)| peer).filter(|&peer| state.get_membership().is_member(peer)).collect()
    }

    /// Returns the number of failure groups that have this replica's digest, and the highest number that have another one.
    fn count_votes(&self, state: &ReplicatedState) -> (usize, usize) {
        let (membership, mut groups_by_digest) = (state.get_membership(), BTreeMap::<u128, BTreeSet<_>>::new());
        let votes = self.peer_digests.iter().map(|(&peer, &digest)| (peer, digest));
        let votes = votes.filter(|&(peer, _)| membership.is_member(peer)).chain([(state.get_id(), self.own_digest)]);
        for (voter, digest) in votes {
            let group = (membership.get_region(voter), membership.get_failure_group(voter));
            groups_by_digest.entry(digest).or_default().insert(group);
        }
        let own_count = groups_by_digest.remove(&self.own_digest).map_or(0, |groups| groups.len());
        (own_count, groups_by_digest.values().map(BTreeSet::len).max().unwrap_or(0))
    }
}

pub(crate) struct DivergenceMonitor {
    directory: Arc<DataDirectory>,
    /// It outlasts its position, so that reports still count after updates have resumed.
    comparison: Option<Comparison>,
    /// The peers whose digests differ, and are not outvoted yet, with the logs that they had.
    disputing_peers: BTreeMap<ReplicaId, Option<LogId>>,
    /// Since when this replica's digest is known to be the wrong one.
    diverged_since: Option<Micros>,
    next_marker_at: Micros,
    job: Option<ColdJob>,
}

impl DivergenceMonitor {
    pub fn new(directory: Arc<DataDirectory>) -> DivergenceMonitor {
        let (comparison, disputing_peers, diverged_since, next_marker_at, job) = Default::default();
        DivergenceMonitor { directory, comparison, disputing_peers, diverged_since, next_marker_at, job }
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.job.take()
    }

    pub fn set_own_digest(&mut self, position_hash: u128, own_digest: u128) {
        if self.find_own_digest(position_hash) != Some(own_digest) {
            let peer_digests = BTreeMap::new();
            self.comparison = Some(Comparison { position_hash, own_digest, peer_digests, first_mismatch_at: None });
        }
    }

    pub fn find_own_digest(&self, position_hash: u128) -> Option<u128> {
        let comparison = self.comparison.as_ref().filter(|comparison| comparison.position_hash == position_hash);
        comparison.map(|comparison| comparison.own_digest)
    }

    /// Records the `digest` of `peer` at the position of the own digest. Returns whether that is new.
    pub fn record_peer_digest(&mut self, now: Micros, peer: ReplicaId, digest: u128) -> bool {
        let Some(comparison) = &mut self.comparison else { return false };
        if digest != comparison.own_digest {
            comparison.first_mismatch_at.get_or_insert(now);
        }
        comparison.peer_digests.insert(peer, digest) != Some(digest)
    }

    /// Whether this replica needs the digests of all its peers.
    pub fn is_vote_open(&self) -> bool {
        !self.disputing_peers.is_empty()
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, alarms: &mut Alarms) {
        if let Some(diverged_since) = self.diverged_since {
            return self.discard_state(state, diverged_since);
        }
        // A peer that has lost its log, or is removed, no longer has the other state.
        let find_log_id = |peer| state.get_replicator().find_incarnation(peer).map(LogId::from_incarnation);
        let Some(comparison) = &mut self.comparison else { return };
        self.disputing_peers.retain(|&peer, log_id| {
            let is_replaced = find_log_id(peer).is_some_and(|current| *log_id.get_or_insert(current) != current);
            if is_replaced {
                comparison.peer_digests.remove(&peer);
            }
            let agrees = comparison.peer_digests.get(&peer) == Some(&comparison.own_digest);
            state.get_membership().is_member(peer) && !is_replaced && !agrees
        });
        if comparison.first_mismatch_at.is_none() && !self.is_vote_open() && !state.get_replicator().is_suspended() {
            return;
        }
        self.apply_votes(state, alarms);
    }

    fn apply_votes(&mut self, state: &mut ReplicatedState, alarms: &mut Alarms) {
        let Some(comparison) = &self.comparison else { return };
        let (own_count, other_count) = comparison.count_votes(state);
        if own_count > other_count.max(1) {
            self.disputing_peers.clear();
        } else {
            for peer in comparison.list_differing_peers(state) {
                self.disputing_peers.entry(peer).or_default();
            }
        }
        let is_vote_over = comparison.first_mismatch_at.is_none_or(|time| state.get_time() >= time + VOTE_DURATION);
        let is_outvoted = other_count > own_count;
        let is_suspended =
            self.is_vote_open() && (is_vote_over || is_outvoted || state.get_replicator().is_suspended());
        state.set_suspended(is_suspended);
        if !is_suspended {
            return alarms.clear_alarm(ALARM);
        }
        let consequence = if is_outvoted && is_vote_over {
            state.mark_state_damaged();
            self.diverged_since = Some(state.get_time());
            "which agree with each other. It stops once every other replica of its region is running, caught up and \
             undamaged. Its next start quarantines its data, and repairs it"
        } else {
            "until the digests of more failure groups show which state is wrong: start the other replicas, and pause \
             updates for 10 s. If that decides nothing, empty the data directory of the wrong one"
        };
        let names = Vec::from_iter(self.disputing_peers.keys().map(|&peer| state.get_member_name(peer))).join(", ");
        let description =
            format!("this replica answers nothing, because its state differs from that of {names}, {consequence}");
        alarms.raise_alarm(ALARM, description);
    }

    /// The marker is written at once, so that no restart serves this state again. Repeating it covers a failed write.
    fn discard_state(&mut self, state: &ReplicatedState, diverged_since: Micros) {
        if state.get_time() < self.next_marker_at {
            return;
        }
        self.next_marker_at = state.get_time() + MARKER_INTERVAL;
        let (directory, should_stop) = (self.directory.clone(), can_discard_state(state, diverged_since));
        self.job = Some(ColdJob::new(ColdLane::Background, move || match write_marker(&directory) {
            Ok(()) if should_stop => directory.report_damage("the state differs from that of the other replicas"),
            Ok(()) => {}
            Err(error) => tracing::warn!(%error, "cannot write the file {DIVERGENCE_MARKER_FILE}"),
        }));
    }
}

fn write_marker(directory: &DataDirectory) -> std::io::Result<()> {
    match directory.open_file(DIVERGENCE_MARKER_FILE)? {
        Some(_) => directory.sync_directory(),
        None => write_small_file(directory, DIVERGENCE_MARKER_FILE, &[]),
    }
}
