//! Compares random final keys with a peer, which finds corruption while updates keep the frontiers from being equal.
//!
//! A key that differs is compared with every reachable peer from then on, and `DivergenceMonitor` counts those votes.

use latchdb_command::ReplicaId;
use latchdb_replication::{MemberPoll, Micros, SECOND};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::monitoring::alarms::Alarms;
use crate::outbox::Outbox;
use crate::recovery::digest_check::list_reachable_peers;
use crate::recovery::divergence::DivergenceMonitor;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

const FINAL_HASH_WIRE_VERSION: u16 = 6;
const SAMPLE_INTERVAL: Micros = SECOND;
/// A bucket has up to eight keys.
const SAMPLE_BUCKET_COUNT: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FinalHashQuery {
    round_id: u64,
    /// The replay of a loss can change a final value, so only a replica with as many lossy `Close` entries answers.
    loss_count: u64,
    keys: Vec<Vec<u8>>,
}

fn count_losses(state: &ReplicatedState) -> u64 {
    state.get_table().list_lossy_closes().count() as u64
}

impl FinalHashQuery {
    pub fn send_reply(&self, state: &ReplicatedState, outbox: &mut Outbox, requester: ReplicaId) {
        if self.loss_count == count_losses(state) && !state.is_installing() {
            let keys = self.keys.iter().take(8 * SAMPLE_BUCKET_COUNT);
            let hashes = keys.map(|key| state.get_store().find_final_hash(key)).collect();
            outbox.send_message(state, requester, PeerMessage::ReportFinalHashes { round_id: self.round_id, hashes });
        }
    }
}

pub(crate) struct FinalKeyChecker {
    poll: MemberPoll<Vec<Option<u64>>>,
    /// The keys of the current round, with this replica's hashes.
    sample: Vec<(Vec<u8>, u64)>,
    /// Whether the current round asks every reachable peer for one key.
    is_voting: bool,
    mismatch_count: u64,
    random: ChaCha8Rng,
}

impl FinalKeyChecker {
    pub fn new(random: ChaCha8Rng) -> FinalKeyChecker {
        FinalKeyChecker { poll: MemberPoll::default(), sample: Vec::new(), is_voting: false, mismatch_count: 0, random }
    }

    pub fn get_mismatch_count(&self) -> u64 {
        self.mismatch_count
    }

    pub fn handle_report(&mut self, source: ReplicaId, round_id: u64, hashes: Vec<Option<u64>>) {
        if hashes.len() == self.sample.len() {
            self.poll.record_reply(source, round_id, hashes);
        }
    }

    pub fn run_timers(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        alarms: &mut Alarms,
        divergence: &mut DivergenceMonitor,
    ) {
        if state.get_wire_version() < FINAL_HASH_WIRE_VERSION
            || state.is_installing()
            || !self.poll.poll_request(state.get_time(), SAMPLE_INTERVAL)
        {
            return;
        }
        let disputed_key = self.finish_round(state, alarms, divergence);
        self.is_voting = disputed_key.is_some();
        let (store, peers) = (state.get_store(), list_reachable_peers(state));
        let (keys, peers) = match disputed_key {
            Some(key) => (vec![key], peers),
            None => (
                store.sample_final_keys(SAMPLE_BUCKET_COUNT, || self.random.random()),
                Vec::from_iter(peers.choose(&mut self.random).copied()),
            ),
        };
        self.sample = keys.into_iter().filter_map(|key| store.find_final_hash(&key).map(|hash| (key, hash))).collect();
        self.poll.begin_round(self.random.random());
        if !self.sample.is_empty() && !peers.is_empty() {
            let keys = self.sample.iter().map(|(key, _)| key.clone()).collect();
            let query = FinalHashQuery { round_id: self.poll.get_round_id(), loss_count: count_losses(state), keys };
            outbox.multicast_message(state, peers, &PeerMessage::QueryFinalHashes(query));
        }
    }

    /// Returns the key on which the next round must vote.
    fn finish_round(
        &mut self,
        state: &ReplicatedState,
        alarms: &mut Alarms,
        divergence: &mut DivergenceMonitor,
    ) -> Option<Vec<u8>> {
        for (index, (key, own_hash)) in std::mem::take(&mut self.sample).into_iter().enumerate() {
            let mut votes = self.poll.get_replies().iter().filter_map(|(&peer, hashes)| Some((peer, hashes[index]?)));
            if self.is_voting {
                return divergence.record_key_votes(state, &key, own_hash, votes).then_some(key);
            }
            if let Some((peer, _)) = votes.find(|&(_, hash)| hash != own_hash) {
                self.mismatch_count += 1;
                let name = state.get_member_name(peer);
                alarms
                    .raise_alarm("digest_mismatch", format!("the digest of a final key differed from that of {name}"));
                return Some(key);
            }
        }
        None
    }
}
