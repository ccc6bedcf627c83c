//! Has a peer verify samples of random keys, which finds corruption while updates keep the frontiers from being equal.
//!
//! If a sample does not hold, its sampler and that peer each send it to every reachable peer from then on, and
//! `DivergenceMonitor` counts those votes. A value that is too high thus stops the sampler, and one that is too low the peer.

use std::collections::BTreeMap;

use latchdb_command::{Frontier, ReplicaId};
use latchdb_replication::{MemberPoll, Micros, SECOND};
use latchdb_store::{KeySample, MAX_KEY_SAMPLE_COUNT};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::monitoring::alarms::Alarms;
use crate::outbox::Outbox;
use crate::recovery::digest_check::select_peers;
use crate::recovery::divergence::DivergenceMonitor;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;
use crate::wire::encoding::encode_value;

const SAMPLE_INTERVAL: Micros = SECOND;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SampleQuery {
    round_id: u64,
    /// The replay of a loss can change a final value, so only a replica with as many lossy `Close` entries answers.
    loss_count: u64,
    /// The session frontier of the sampler. Only a replica that could serve that session answers.
    frontier: Frontier,
    samples: Vec<KeySample>,
}

pub(super) fn count_losses(state: &ReplicatedState) -> u64 {
    state.get_table().list_lossy_closes().count() as u64
}

fn can_compare_keys(state: &ReplicatedState) -> bool {
    state.get_replicator().is_caught_up() && !state.is_installing()
}

impl SampleQuery {
    fn is_answerable(&self, state: &ReplicatedState) -> bool {
        can_compare_keys(state) && state.has_joined_frontier(&self.frontier) && self.loss_count == count_losses(state)
    }

    fn select_sample(&self, index: usize) -> SampleQuery {
        SampleQuery { frontier: self.frontier.clone(), samples: vec![self.samples[index].clone()], ..*self }
    }
}

/// The query that this replica sends in one `SAMPLE_INTERVAL`.
#[derive(Default)]
struct Round {
    query: SampleQuery,
    /// In a vote, which asks every reachable peer about one sample, whether that sample held here.
    own_vote: Option<bool>,
}

pub(crate) struct SampleChecker {
    poll: MemberPoll<Vec<Option<bool>>>,
    round: Round,
    queued_vote: Option<Round>,
    /// The last query of each peer that is not answerable yet, with the end of its round.
    waiting_queries: BTreeMap<ReplicaId, (SampleQuery, Micros)>,
    mismatch_count: u64,
    random: ChaCha8Rng,
}

impl SampleChecker {
    pub fn new(random: ChaCha8Rng) -> SampleChecker {
        SampleChecker {
            poll: MemberPoll::default(),
            round: Round::default(),
            queued_vote: None,
            waiting_queries: BTreeMap::new(),
            mismatch_count: 0,
            random,
        }
    }

    pub fn get_mismatch_count(&self) -> u64 {
        self.mismatch_count
    }

    pub fn handle_query(&mut self, now: Micros, source: ReplicaId, query: SampleQuery) {
        if query.samples.len() <= MAX_KEY_SAMPLE_COUNT {
            self.waiting_queries.insert(source, (query, now + SAMPLE_INTERVAL));
        }
    }

    pub fn handle_report(&mut self, source: ReplicaId, round_id: u64, verdicts: Vec<Option<bool>>) {
        if verdicts.len() == self.round.query.samples.len() {
            self.poll.record_reply(source, round_id, verdicts);
        }
    }

    pub fn run_timers(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        alarms: &mut Alarms,
        divergence: &mut DivergenceMonitor,
    ) {
        self.answer_queries(state, outbox, alarms);
        if !can_compare_keys(state) || !self.poll.poll_request(state.get_time(), SAMPLE_INTERVAL) {
            return;
        }
        let vote = self.finish_round(state, alarms, divergence).or_else(|| self.queued_vote.take());
        let mut peers = select_peers(state, &mut self.random, vote.is_some());
        // A query has about 20 kB, which would overflow the queue of a narrow link. A vote has one sample.
        let router = state.get_replicator().get_router();
        peers.retain(|&peer| vote.is_some() || router.find_narrow_capacity(state.get_time(), peer).is_none());
        self.round = vote.unwrap_or_else(|| {
            let (loss_count, frontier) = (count_losses(state), state.get_session_frontier());
            let samples = state.get_store().sample_keys(|| self.random.random());
            Round { query: SampleQuery { round_id: 0, loss_count, frontier, samples }, own_vote: None }
        });
        self.round.query.round_id = self.random.random();
        self.poll.begin_round(self.round.query.round_id);
        if !self.round.query.samples.is_empty() && !peers.is_empty() {
            outbox.multicast_message(state, peers, &PeerMessage::VerifySamples(self.round.query.clone()));
        }
    }

    fn answer_queries(&mut self, state: &ReplicatedState, outbox: &mut Outbox, alarms: &mut Alarms) {
        self.waiting_queries.retain(|_, (_, deadline)| state.get_time() < *deadline);
        let answerable =
            Vec::from_iter(self.waiting_queries.extract_if(.., |_, (query, _)| query.is_answerable(state)));
        for (peer, (query, _)) in answerable {
            let verdicts = Vec::from_iter(query.samples.iter().map(|sample| state.get_store().verify_sample(sample)));
            if let Some(index) = verdicts.iter().position(|&verdict| verdict == Some(false)) {
                self.report_mismatch(state, alarms, peer, query.select_sample(index), false);
            }
            outbox.send_message(state, peer, PeerMessage::ReportSampleVerdicts { round_id: query.round_id, verdicts });
        }
    }

    fn report_mismatch(
        &mut self,
        state: &ReplicatedState,
        alarms: &mut Alarms,
        peer: ReplicaId,
        query: SampleQuery,
        own_vote: bool,
    ) {
        self.mismatch_count += 1;
        let name = state.get_member_name(peer);
        alarms.raise_alarm("digest_mismatch", format!("a sampled key differed from that of {name}"));
        self.queued_vote = Some(Round { query, own_vote: Some(own_vote) });
    }

    /// Returns the finished round if it is a vote that must be repeated.
    fn finish_round(
        &mut self,
        state: &ReplicatedState,
        alarms: &mut Alarms,
        divergence: &mut DivergenceMonitor,
    ) -> Option<Round> {
        let (round, replies) = (std::mem::take(&mut self.round), self.poll.take_replies());
        if let Some(own_vote) = round.own_vote {
            let votes = replies.iter().filter_map(|(&peer, verdicts)| Some((peer, verdicts[0]?)));
            let sample = encode_value(&round.query.samples);
            return divergence.record_sample_votes(state, &sample, own_vote, votes).then_some(round);
        }
        for (peer, verdicts) in replies {
            if let Some(index) = verdicts.iter().position(|&verdict| verdict == Some(false)) {
                self.report_mismatch(state, alarms, peer, round.query.select_sample(index), true);
            }
        }
        None
    }
}
