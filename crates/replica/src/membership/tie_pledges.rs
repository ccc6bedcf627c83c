//! Lets a voter restart while its reachable peers have exactly half of the votes, and lose the tie.
//!
//! A restarted voter may have an old disk, so it must catch up with a member of each majority that its checkpoints were part
//! of. With the unreachable voters, it could have won a tie. A voter that foresees this stores a *pledge* that its checkpoints
//! count only in strict majorities, and gives it to *witnesses*, which keep it in memory. A successor that gets the pledge back
//! from all of them needs only half of the votes. The voter is released once one witness has dropped the pledge.
//!
//! Unlike a new tie loser, a pledge needs no other region, and takes one sync and two round trips.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_command::{Frontier, ReplicaId};
use latchdb_disk::DataDirectory;
use latchdb_replication::{MemberPoll, Micros, SECOND};
use latchdb_store::ColdJob;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::peer_reports::REQUEST_INTERVAL;
use crate::outbox::Outbox;
use crate::persistence::stored_value::StoredValue;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

pub(crate) const TIE_PLEDGE_FILE: &str = "tie_pledge";
/// A graceful stop waits this long for the witnesses of a pledge.
const HANDOVER_TIMEOUT: Micros = SECOND;

/// The contents of `TIE_PLEDGE_FILE`, as an `Option`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TiePledge {
    /// Covers every checkpoint that the voter has reported before the pledge.
    frontier: Frontier,
    witnesses: Vec<ReplicaId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum TiePledgeRequest {
    Read,
    /// Has no effect unless `nonce` is current, so a delayed one cannot undo a `Release`.
    Store {
        nonce: u64,
        pledge: TiePledge,
    },
    Release,
}

/// What a witness holds for one voter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HeldTiePledge {
    nonce: u64,
    pledge: Option<TiePledge>,
}

/// What this voter asks its peers for.
#[derive(Clone, Copy, PartialEq)]
enum Activity {
    Idle,
    Reading,
    Storing,
    Releasing,
}

pub(crate) struct TiePledges {
    file: StoredValue<Option<TiePledge>>,
    own_pledge: Option<TiePledge>,
    /// Whether this process has made `own_pledge`, and has sent it to no witness. It then needs no release.
    is_unsent: bool,
    activity: Activity,
    /// Each change of `activity` begins a round.
    poll: MemberPoll<HeldTiePledge>,
    leaving_since: Option<Micros>,
    /// Since when the reachable peers have lost a tie.
    tied_since: Option<Micros>,
    /// By voter.
    held_pledges: BTreeMap<ReplicaId, HeldTiePledge>,
    random: ChaCha8Rng,
}

impl TiePledge {
    /// After damage, the catalog may be older than a pledge.
    fn is_valid(&self, state: &ReplicatedState) -> bool {
        let membership = state.get_membership();
        !self.witnesses.is_empty()
            && self.witnesses.iter().all(|&witness| membership.is_known(witness))
            && membership.is_valid_frontier(&self.frontier)
    }
}

impl TiePledges {
    /// Reads `TIE_PLEDGE_FILE` with blocking I/O. Call it before any message is handled.
    pub fn load(directory: Arc<DataDirectory>, state: &mut ReplicatedState) -> std::io::Result<TiePledges> {
        let (file, own_pledge) = StoredValue::<Option<TiePledge>>::load(directory, TIE_PLEDGE_FILE)?;
        state.set_tie_pledged(own_pledge.is_some());
        let random = ChaCha8Rng::seed_from_u64(state.get_issuer().swap_bytes());
        let (is_unsent, poll, leaving_since, tied_since, held_pledges) = Default::default();
        Ok(TiePledges {
            file,
            own_pledge,
            is_unsent,
            activity: Activity::Idle,
            poll,
            leaving_since,
            tied_since,
            held_pledges,
            random,
        })
    }

    pub fn take_job(&mut self) -> Option<ColdJob> {
        self.file.take_job()
    }

    pub fn handle_request(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        voter: ReplicaId,
        id: u64,
        request: TiePledgeRequest,
    ) {
        let mut create_empty = || HeldTiePledge { nonce: self.random.random(), pledge: None };
        let held = self.held_pledges.entry(voter).or_insert_with(&mut create_empty);
        match request {
            TiePledgeRequest::Store { nonce, pledge }
                if nonce == held.nonce && state.get_replicator().has_absent_peer() =>
            {
                held.pledge = Some(pledge)
            }
            TiePledgeRequest::Release => *held = create_empty(),
            TiePledgeRequest::Read | TiePledgeRequest::Store { .. } => {}
        }
        outbox.send_message(state, voter, PeerMessage::ReportTiePledge { id, held: held.clone() });
    }

    pub fn handle_report(&mut self, witness: ReplicaId, id: u64, held: HeldTiePledge) {
        if self.poll.record_reply(witness, id, held) && self.activity == Activity::Storing {
            self.poll.schedule_request(0);
        }
    }

    fn is_held_by_witnesses(&self, pledge: &TiePledge) -> bool {
        let find_pledge = |witness| self.poll.get_replies().get(witness)?.pledge.as_ref();
        pledge.witnesses.iter().all(|witness| find_pledge(witness) == Some(pledge))
    }

    /// Whether this process is stopping, and its successor would not get a pledge back yet.
    pub fn is_handover_pending(&self, state: &ReplicatedState) -> bool {
        let is_held = self.activity == Activity::Storing
            && self.own_pledge.as_ref().is_some_and(|pledge| self.is_held_by_witnesses(pledge));
        self.leaving_since.is_none_or(|since| state.get_time() < since + HANDOVER_TIMEOUT)
            && !is_held
            && self.plan_witnesses(state).is_some()
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        // A voter that has lost its disk may not know of its pledge. Its next loss is tolerated only once all members are reachable.
        if !self.held_pledges.is_empty() && !state.get_replicator().has_absent_peer() {
            self.held_pledges.clear();
        }
        if state.get_replicator().is_leaving() {
            self.leaving_since.get_or_insert(state.get_time());
        }
        let is_tied = state.get_replicator().find_tie_pledge_delay().is_some();
        self.tied_since = is_tied.then(|| self.tied_since.unwrap_or(state.get_time()));
        match self.activity {
            Activity::Reading => self.inherit_pledge(state),
            Activity::Releasing => self.finish_release(state),
            Activity::Idle | Activity::Storing => {}
        }
        let activity = self.choose_activity(state);
        if std::mem::replace(&mut self.activity, activity) != activity {
            self.poll = MemberPoll::new(self.random.random());
        }
        state.set_tie_pledged(self.own_pledge.is_some());
        self.file.store_value(state.get_time(), self.own_pledge.clone());
        if activity != Activity::Idle && self.poll.poll_request(state.get_time(), REQUEST_INTERVAL) {
            self.send_requests(state, outbox);
        }
    }

    fn inherit_pledge(&mut self, state: &mut ReplicatedState) {
        let mut pledges = self.poll.get_replies().values().filter_map(|held| held.pledge.as_ref());
        if let Some(pledge) = pledges.find(|pledge| pledge.is_valid(state) && self.is_held_by_witnesses(pledge)) {
            state.inherit_tie_pledge(pledge.frontier.clone());
            self.own_pledge = Some(pledge.clone());
        }
    }

    fn finish_release(&mut self, state: &ReplicatedState) {
        let membership = state.get_membership();
        let is_removed = |&witness: &ReplicaId| membership.is_known(witness) && !membership.is_member(witness);
        let is_released = self.own_pledge.as_ref().is_some_and(|pledge| {
            pledge.witnesses.iter().any(|&witness| self.poll.has_reply(witness))
                || pledge.witnesses.iter().all(is_removed)
        });
        if is_released {
            (self.own_pledge, self.activity) = (None, Activity::Idle);
        }
    }

    /// Returns the witnesses of the pledge that a restart of this voter would need now.
    fn plan_witnesses(&self, state: &ReplicatedState) -> Option<Vec<ReplicaId>> {
        let replicator = state.get_replicator();
        let is_needed = !replicator.is_awaiting_truncation_vote()
            && state.get_time() >= self.tied_since? + replicator.find_tie_pledge_delay()?;
        is_needed.then(|| replicator.list_tie_witnesses()).filter(|witnesses| !witnesses.is_empty())
    }

    /// Also makes a pledge, if one is needed.
    fn choose_activity(&mut self, state: &ReplicatedState) -> Activity {
        let replicator = state.get_replicator();
        if replicator.is_awaiting_truncation_vote() {
            return if self.tied_since.is_some() { Activity::Reading } else { Activity::Idle };
        }
        let planned = self.plan_witnesses(state);
        self.own_pledge.take_if(|pledge| self.is_unsent && planned.as_ref() != Some(&pledge.witnesses));
        match (&self.own_pledge, planned) {
            (None, None) => Activity::Idle,
            (None, Some(witnesses)) => {
                self.own_pledge = Some(TiePledge { frontier: state.get_table().get_frontier(), witnesses });
                (self.is_unsent, self.poll) = (true, MemberPoll::new(self.random.random()));
                Activity::Storing
            }
            (Some(pledge), Some(witnesses)) if pledge.witnesses != witnesses => Activity::Releasing,
            (Some(_), None) if replicator.is_tie_pledge_obsolete() => Activity::Releasing,
            (Some(_), _) => Activity::Storing,
        }
    }

    fn send_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        for witness in state.get_replicator().list_tie_witnesses() {
            let own_pledge = self.own_pledge.as_ref().filter(|pledge| pledge.witnesses.contains(&witness));
            let request = match (self.activity, own_pledge, self.poll.get_replies().get(&witness)) {
                (Activity::Reading, ..) => TiePledgeRequest::Read,
                (_, None, _) => continue,
                (Activity::Releasing, ..) => TiePledgeRequest::Release,
                (_, Some(pledge), Some(held)) if self.file.is_synced(&self.own_pledge) => {
                    self.is_unsent = false;
                    TiePledgeRequest::Store { nonce: held.nonce, pledge: pledge.clone() }
                }
                _ => TiePledgeRequest::Read,
            };
            outbox.send_message(
                state,
                witness,
                PeerMessage::RequestTiePledge { id: self.poll.get_round_id(), request },
            );
        }
    }
}
