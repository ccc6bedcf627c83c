//! Finds the streams that this replica waits for, and that were lost with the disks of their holders.
//!
//! A stream is lost if every member denies knowing it in two consecutive rounds, with one process in both. No process
//! stops knowing a stream, so no member knew it between the rounds. A committed stream is on two disks, so that takes two losses.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{ReplicaId, StreamId};
use rand::RngExt;

use crate::clock::{Micros, SECOND};
use crate::member_poll::MemberPoll;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::view::{ClusterView, Random};

/// How long a stream is awaited before the members are asked, and again after one has known it.
const SUSPICION_DELAY: Micros = SECOND;
const ROUND_TIMEOUT: Micros = SECOND;

type Incarnations = BTreeMap<ReplicaId, u64>;

enum Stage {
    /// Asks the probed members of the streams' regions, which takes no new connection, and usually ends the search.
    ProbedMembers,
    /// Asks every member. It has the replies of the previous round, if that did so too.
    AllMembers(Option<Incarnations>),
}

struct Round {
    stage: Stage,
    /// The streams that no reply has known.
    streams: BTreeSet<StreamId>,
    addressees: Vec<ReplicaId>,
    /// Has the incarnation of each member that has replied. The round is abandoned once another request is due.
    poll: MemberPoll<u64>,
}

#[derive(Default)]
pub(crate) struct LostStreamFinder {
    /// When each awaited stream is due for a round.
    due_times: BTreeMap<StreamId, Micros>,
    round: Option<Round>,
}

impl LostStreamFinder {
    /// `awaited` has the streams that this replica waits for, and does not know. Returns those that are lost.
    pub fn find_lost_streams(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        random: &mut Random,
        awaited: BTreeSet<StreamId>,
    ) -> BTreeSet<StreamId> {
        let get_due_time = |stream| self.due_times.get(&stream).copied().unwrap_or(view.now + SUSPICION_DELAY);
        self.due_times = awaited.iter().map(|&stream| (stream, get_due_time(stream))).collect();
        self.round.take_if(|round| {
            round.streams.retain(|stream| awaited.contains(stream));
            round.streams.is_empty() || round.poll.is_request_due(view.now)
        });
        let is_complete = |round: &mut Round| round.poll.has_all_replies(round.addressees.iter().copied());
        let (stage, streams) = match self.round.take_if(is_complete) {
            Some(Round { stage: Stage::ProbedMembers, streams, .. }) => (Stage::AllMembers(None), streams),
            Some(Round { stage: Stage::AllMembers(previous), streams, mut poll, .. }) => {
                let has_every_member = poll.has_all_replies(view.membership.list_members());
                let replies = poll.take_replies();
                if has_every_member && previous.as_ref() == Some(&replies) {
                    return streams;
                }
                (Stage::AllMembers(Some(replies)), streams)
            }
            None => {
                let due = self.due_times.iter().filter(|(_, time)| self.round.is_none() && view.now >= **time);
                (Stage::ProbedMembers, due.map(|(&stream, _)| stream).collect())
            }
        };
        if !streams.is_empty()
            && !view.has_unreachable_region()
            && view.list_local_peers().all(|peer| view.is_live(peer))
        {
            self.begin_round(view, outbox, random.random(), stage, streams);
        }
        BTreeSet::new()
    }

    fn begin_round(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        id: u64,
        stage: Stage,
        streams: BTreeSet<StreamId>,
    ) {
        let is_addressee = |&member: &ReplicaId| {
            let is_in_region =
                |&stream| view.membership.get_stream_region(stream) == view.membership.get_region(member);
            matches!(stage, Stage::AllMembers(_))
                || (view.is_live(member) && view.detector.is_probed(member) && streams.iter().any(is_in_region))
        };
        let addressees = Vec::from_iter(view.membership.list_members().filter(is_addressee));
        let (removed, queried) = (view.membership.list_removed(), streams.iter().copied().collect());
        outbox.multicast_message(
            addressees.clone(),
            Message::QueryKnownStreams { round_id: id, removed, streams: queried },
        );
        let deadline = view.now + view.overload.scale_timeout(ROUND_TIMEOUT);
        self.round = Some(Round { stage, streams, addressees, poll: MemberPoll::new_scheduled(id, deadline) });
    }

    pub fn handle_reply(
        &mut self,
        now: Micros,
        source: ReplicaId,
        round_id: u64,
        incarnation: u64,
        known: &[StreamId],
    ) {
        let Some(round) = self.round.as_mut().filter(|round| round.poll.get_round_id() == round_id) else { return };
        round.poll.insert_reply(source, incarnation);
        for stream in round.streams.extract_if(.., |stream| known.contains(stream)) {
            self.due_times.insert(stream, now + SUSPICION_DELAY);
        }
    }
}
