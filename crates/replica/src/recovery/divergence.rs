//! Stops a replica from answering while the digests of its peers show that its state may be the wrong one.
//!
//! State is a function of the frontier, so two digests at one frontier differ only after corruption. A join could spread
//! the damage, so the failure groups vote, and a replica that knows of a difference serves only if its digest has the most
//! votes. The majority can be copies of one corrupt state, so nothing is discarded: an operator decides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use latchdb_command::ReplicaId;
use latchdb_disk::DataDirectory;
use latchdb_replication::{Micros, SECOND};
use latchdb_store::ColdJob;
use latchdb_stream::LogId;
use xxhash_rust::xxh3::xxh3_128;

use crate::monitoring::alarms::Alarms;
use crate::persistence::stored_value::StoredValue;
use crate::state::ReplicatedState;

/// Has the `DisputingPeers` of a suspended replica. The dot keeps it out of the manifest, so an operator may delete it.
const DISPUTE_FILE: &str = "diverged.marker";

/// How long the other replicas get to report their digests.
const VOTE_DURATION: Micros = 3 * SECOND;
const ALARM: &str = "state_diverged";

/// The peers whose digests differ, and are not outvoted, with the logs that they had.
type DisputingPeers = BTreeMap<ReplicaId, Option<LogId>>;

/// The digests of the replicas that were idle at one position, or their verdicts on one `KeySample`.
struct Comparison {
    position_hash: u128,
    own_digest: u128,
    peer_digests: BTreeMap<ReplicaId, u128>,
    /// When the own digest was known, or when the first other one arrived.
    vote_started_at: Micros,
    has_mismatch: bool,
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
    /// It outlasts its position, so that reports still count after updates have resumed.
    comparison: Option<Comparison>,
    disputing_peers: DisputingPeers,
    file: StoredValue<DisputingPeers>,
}

impl DivergenceMonitor {
    /// Reads `DISPUTE_FILE` with blocking I/O, and suspends `state` if an earlier process was suspended.
    pub fn load(directory: Arc<DataDirectory>, state: &mut ReplicatedState) -> std::io::Result<DivergenceMonitor> {
        let (file, disputing_peers) = StoredValue::<DisputingPeers>::load(directory, DISPUTE_FILE)?;
        state.set_suspended(!disputing_peers.is_empty());
        Ok(DivergenceMonitor { comparison: None, disputing_peers, file })
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.file.take_job()
    }

    pub fn set_own_digest(&mut self, now: Micros, position_hash: u128, own_digest: u128) {
        if self.find_own_digest(position_hash) != Some(own_digest) {
            let peer_digests = BTreeMap::new();
            self.comparison =
                Some(Comparison { position_hash, own_digest, peer_digests, vote_started_at: now, has_mismatch: false });
        }
    }

    pub fn find_own_digest(&self, position_hash: u128) -> Option<u128> {
        let comparison = self.comparison.as_ref().filter(|comparison| comparison.position_hash == position_hash);
        comparison.map(|comparison| comparison.own_digest)
    }

    /// Records the `digest` of `peer` at the position of the own digest. Returns whether that is new.
    pub fn record_peer_digest(&mut self, now: Micros, peer: ReplicaId, digest: u128) -> bool {
        let Some(comparison) = &mut self.comparison else { return false };
        if digest != comparison.own_digest && !std::mem::replace(&mut comparison.has_mismatch, true) {
            comparison.vote_started_at = now;
        }
        comparison.peer_digests.insert(peer, digest) != Some(digest)
    }

    /// Counts the verdicts on the encoded `sample`. Returns whether that has to be repeated.
    ///
    /// A sample starts a vote only if this replica loses it, because a peer that has evicted the key abstains. It never ends a
    /// vote on another sample, or on the whole state. An opposing verdict stays, since later updates can make any sample hold.
    pub fn record_sample_votes(
        &mut self,
        state: &ReplicatedState,
        sample: &[u8],
        own_vote: bool,
        peer_votes: impl Iterator<Item = (ReplicaId, bool)>,
    ) -> bool {
        let position_hash = xxh3_128(sample);
        let previous =
            self.comparison.as_ref().filter(|previous| previous.position_hash == position_hash && self.is_vote_open());
        let previous_votes = previous.into_iter().flat_map(|previous| previous.peer_digests.clone());
        let opposing_votes = previous_votes.filter(|&(_, vote)| vote != u128::from(own_vote));
        let comparison = Comparison {
            position_hash,
            own_digest: own_vote.into(),
            peer_digests: peer_votes.map(|(peer, vote)| (peer, vote.into())).chain(opposing_votes).collect(),
            vote_started_at: previous.map_or(state.get_time(), |previous| previous.vote_started_at),
            has_mismatch: true,
        };
        let (own_count, other_count) = comparison.count_votes(state);
        let is_counted = previous.is_some() || (!self.is_vote_open() && other_count > own_count);
        if is_counted {
            self.comparison = Some(comparison);
        }
        is_counted
    }

    /// Whether this replica needs the digests of all its peers.
    pub fn is_vote_open(&self) -> bool {
        !self.disputing_peers.is_empty()
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, alarms: &mut Alarms) {
        if self.is_vote_open() || self.comparison.as_ref().is_some_and(|comparison| comparison.has_mismatch) {
            self.forget_replaced_peers(state);
            let is_suspended = self.apply_votes(state);
            state.set_suspended(is_suspended);
        }
        if !state.get_replicator().is_suspended() {
            self.file.store_value(state.get_time(), DisputingPeers::new());
            return alarms.clear_alarm(ALARM);
        }
        self.file.store_value(state.get_time(), self.disputing_peers.clone());
        let names = Vec::from_iter(self.disputing_peers.keys().map(|&peer| state.get_member_name(peer))).join(", ");
        let description = format!(
            "this replica answers nothing, because its state differs from that of {names}, and does not have the most \
             votes. Either state may be the corrupt one: delete no data directory before you know which"
        );
        alarms.raise_alarm(ALARM, description);
    }

    /// A peer whose data directory was emptied, or that is removed, no longer has the other state.
    fn forget_replaced_peers(&mut self, state: &ReplicatedState) {
        self.disputing_peers.retain(|&peer, log_id| {
            let current_id = state.get_replicator().find_incarnation(peer).map(LogId::from_incarnation);
            let is_replaced = current_id.is_some_and(|current_id| {
                log_id.replace(current_id).is_some_and(|previous_id| previous_id != current_id)
                    && current_id.has_empty_directory_flag()
            });
            if is_replaced && let Some(comparison) = &mut self.comparison {
                comparison.peer_digests.remove(&peer);
            }
            state.get_membership().is_member(peer) && !is_replaced
        });
    }

    /// Updates `disputing_peers`, and returns whether this replica must not serve.
    fn apply_votes(&mut self, state: &ReplicatedState) -> bool {
        let was_suspended = state.get_replicator().is_suspended();
        let Some(comparison) = &self.comparison else { return was_suspended && self.is_vote_open() };
        let (own_count, other_count) = comparison.count_votes(state);
        let is_vote_over = state.get_time() >= comparison.vote_started_at + VOTE_DURATION;
        if own_count > other_count.max(1) && (is_vote_over || !was_suspended) {
            self.disputing_peers.clear();
        } else {
            self.disputing_peers.retain(|peer, _| comparison.peer_digests.get(peer) != Some(&comparison.own_digest));
            for peer in comparison.list_differing_peers(state) {
                self.disputing_peers.entry(peer).or_default();
            }
        }
        self.is_vote_open() && (was_suspended || is_vote_over || other_count > own_count)
    }
}
