//! Streams that are admitted, closed and succeeded while one key is sealed and updated.
//!
//! Entries commit in one step, which `closing` justifies. A state is the committed entries of every stream. At each
//! append the origin may have applied any frontier of them, have any clock, and announce any watermark. The invariants
//! are checked at every frontier, which stands for every replica and every order of delivery.
//!
//! Once the key is sealed, a forced close may discard the last batches of a stream, if they have no payload.

use std::rc::Rc;

use bytes::Bytes;
use hashbrown::HashMap;
use latchdb_command::{RegionId, RegionSet, Timestamp};
use latchdb_stream::{
    Ballot, Batch, BatchContent, Close, Descriptor, Entry, HeldStreams, Membership, OwnStream, Promise, Proposal,
    ProposalStep, Quorum, Reply, Request, Scope, StreamTable,
};

use crate::explorer::{Id, Interner, Model, assert_safe, assert_violation};
use crate::{build_descriptor, build_membership};

const SEAL: &str = "seal";
const UPDATE: &str = "update";
const HOME_REGION: RegionId = RegionId(0);
/// Three streams with an origin, and the genesis streams of two regions.
const STREAM_COUNT: usize = 5;

#[derive(Clone, Copy)]
struct Bounds {
    scope: Scope,
    /// Whether the third stream is in a region that was added later, and counts only once its genesis is admitted.
    has_added_region: bool,
    /// Whether the first stream has already admitted the second, in a batch that the counts exclude.
    starts_with_admission: bool,
    batch_count: u8,
    close_count: u8,
    /// Whether a `Close` may discard committed batches.
    has_losses: bool,
    admission_count: u8,
    max_timestamp: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mutant {
    FinalAtWatermark,
    SkipAdmission,
    IgnoreInheritedWatermark,
    IgnoreAnnouncedWatermark,
    IgnoreSurvivingStreams,
}

/// A prefix of a stream, with its origin's state after the last entry.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Prefix {
    own: Option<OwnStream>,
    /// The prefix before the last entry, and that entry.
    last: Option<(Id, Entry)>,
}

type Frontier = [Id; STREAM_COUNT];

/// A replica at one frontier.
struct Replica {
    table: StreamTable,
    close_timestamp: Option<Timestamp>,
    has_update: bool,
    is_final: bool,
    is_adoption_equivalent: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    committed: Frontier,
    batch_count: u8,
    close_count: u8,
    admission_count: u8,
}

struct SealingModel {
    bounds: Bounds,
    mutant: Option<Mutant>,
    membership: Membership,
    descriptors: [Descriptor; STREAM_COUNT],
    prefixes: Interner<Prefix>,
    replicas: HashMap<Frontier, Rc<Replica>>,
    /// The prefixes that an origin can extend its stream to, at a frontier.
    appends: HashMap<(Id, Frontier), Rc<[Id]>>,
}

impl SealingModel {
    fn new(bounds: Bounds, mutant: Option<Mutant>) -> SealingModel {
        let membership = build_membership(&[3, 3]);
        let descriptors = [
            build_descriptor(1, [0, 1, 2]),
            build_descriptor(2, [1, 2, 0]),
            build_descriptor(3, if bounds.has_added_region { [3, 4, 5] } else { [2, 0, 1] }),
            membership.get_genesis_descriptor(RegionId(0)),
            membership.get_genesis_descriptor(RegionId(1)),
        ];
        let (prefixes, replicas, appends) = Default::default();
        SealingModel { bounds, mutant, membership, descriptors, prefixes, replicas, appends }
    }

    /// Returns `prefix` and all shorter ones, longest first.
    fn list_prefixes(&self, prefix: Id) -> impl Iterator<Item = Id> {
        std::iter::successors(Some(prefix), |&prefix| Some(self.prefixes[prefix].last.as_ref()?.0))
    }

    fn list_frontiers(&self, committed: Frontier) -> Vec<Frontier> {
        let mut frontiers = vec![committed];
        for index in 0..STREAM_COUNT {
            for mut frontier in frontiers.clone() {
                for prefix in self.list_prefixes(committed[index]).skip(1) {
                    frontier[index] = prefix;
                    frontiers.push(frontier);
                }
            }
        }
        frontiers
    }

    fn get_replica(&mut self, frontier: Frontier) -> Rc<Replica> {
        // Most frontiers are used by few states, and a table is large.
        const CACHE_CAPACITY: usize = 100_000;
        if self.replicas.len() > CACHE_CAPACITY {
            self.replicas.clear();
            self.appends.clear();
        }
        self.replicas.get(&frontier).cloned().unwrap_or_else(|| {
            let replica = Rc::new(self.build_replica(frontier));
            self.replicas.entry(frontier).or_insert(replica).clone()
        })
    }

    fn build_replica(&self, frontier: Frontier) -> Replica {
        let [mut table, mut adopter] = [(); 2].map(|()| StreamTable::new(&self.membership, 1));
        let prefixes = frontier.into_iter().flat_map(|prefix| self.list_prefixes(prefix));
        let entries = Vec::from_iter(prefixes.filter_map(|prefix| Some(&self.prefixes[prefix].last.as_ref()?.1)));
        entries.iter().rev().for_each(|entry| table.apply_entry(entry, &self.membership));
        table.refresh_watermarks();
        adopter.adopt_streams(table.get_streams(), RegionSet::ALL);
        let find_timestamp = |payload: &str| {
            entries.iter().find_map(|entry| match entry {
                Entry::Batch(batch) if batch.payload == payload => Some(batch.timestamp),
                _ => None,
            })
        };
        let scope = self.bounds.scope;
        let get_watermarks = |table: &StreamTable| {
            (table.get_watermark(scope, HOME_REGION), table.get_finality_watermark(scope, HOME_REGION))
        };
        let (watermark, finality_watermark) = get_watermarks(&table);
        let limit = if self.mutant == Some(Mutant::FinalAtWatermark) { watermark } else { finality_watermark };
        Replica {
            close_timestamp: find_timestamp(SEAL),
            has_update: find_timestamp(UPDATE).is_some(),
            is_final: find_timestamp(SEAL).is_some_and(|close_timestamp| close_timestamp <= limit),
            is_adoption_equivalent: get_watermarks(&adopter) == (watermark, finality_watermark),
            table,
        }
    }

    fn is_admitted(&self, own: &OwnStream, table: &StreamTable) -> bool {
        let (descriptor, scope) = (own.get_descriptor(), self.bounds.scope);
        match self.mutant {
            Some(Mutant::SkipAdmission) if !table.is_counted(descriptor.stream, scope) => true,
            Some(Mutant::IgnoreInheritedWatermark) => {
                table.is_counted(descriptor.stream, scope) && !own.is_behind_announced_watermark(table, scope)
            }
            Some(Mutant::IgnoreAnnouncedWatermark) => {
                OwnStream::new(descriptor, &self.membership).is_admitted(table, scope)
            }
            _ => own.is_admitted(table, scope),
        }
    }

    /// Returns every extension of `prefix` by one batch of an origin that has applied `frontier`.
    fn list_appends(&mut self, prefix: Id, frontier: Frontier) -> Rc<[Id]> {
        if let Some(appends) = self.appends.get(&(prefix, frontier)) {
            return appends.clone();
        }
        let (replica, own) = (self.get_replica(frontier), self.prefixes[prefix].own.clone().unwrap());
        let is_writable = replica.close_timestamp.is_none() && self.is_admitted(&own, &replica.table);
        let payloads = if is_writable { &["", SEAL, UPDATE][..] } else { &[""] };
        let mut origins = vec![own.clone()];
        for descriptor in [1, if self.bounds.has_added_region { 4 } else { 2 }].map(|index| self.descriptors[index]) {
            let mut admitting = own.clone();
            admitting.admit_stream(&replica.table, descriptor, self.membership.get_stream_region(descriptor.stream));
            origins.extend((admitting != own).then_some(admitting));
        }
        let clocks = (1..=self.bounds.max_timestamp)
            .flat_map(|timestamp| (0..=timestamp).map(move |watermark| (timestamp, watermark)));
        let mut appends = Vec::new();
        for (min_timestamp, watermark) in clocks {
            for (mut own, payload) in
                origins.iter().flat_map(|own| payloads.iter().map(|&payload| (own.clone(), payload)))
            {
                // The other scope announces its maximum, so that it adds no states.
                let min_watermarks =
                    Scope::BOTH.map(|scope| if scope == self.bounds.scope { watermark } else { Timestamp::MAX });
                let content = BatchContent {
                    payload: Bytes::from(payload),
                    has_sealable_update: !payload.is_empty(),
                    min_timestamp,
                    min_watermarks,
                };
                let batch = own.append_batch(&replica.table, content).clone();
                if batch.timestamp <= self.bounds.max_timestamp {
                    appends.push(
                        self.prefixes
                            .intern_value(Prefix { own: Some(own), last: Some((prefix, Entry::Batch(batch))) }),
                    );
                }
            }
        }
        self.appends.entry((prefix, frontier)).or_insert(appends.into()).clone()
    }

    fn close_stream(&mut self, committed: &mut Frontier, index: usize, successor: usize) -> Entry {
        let length = self.list_prefixes(committed[index]).count() as u64 - 1;
        let close = Close {
            descriptor: self.descriptors[index],
            length,
            successor: Some(self.descriptors[successor]),
            loss: None,
            is_unverified: false,
            admitted: Vec::new(),
        };
        self.commit_close(committed, index, close)
    }

    /// Runs a forced ballot for the stream `index`, whose origin and first mirror are removed. The voters have applied
    /// `committed`, which lacks the lost batches.
    fn force_close(&mut self, committed: &mut Frontier, index: usize, successor: usize) -> Entry {
        let (descriptor, mut membership) = (self.descriptors[index], self.membership.clone());
        for holder in &descriptor.holders[..2] {
            membership.remove_member(holder.replica);
        }
        let (stream, ballot) = (descriptor.stream, Ballot { round: 1, ..Ballot::default() });
        let replica = self.get_replica(*committed);
        let promise = Box::new(Promise {
            stream,
            ballot,
            is_original_incarnation: false,
            uncopied_holders: Vec::new(),
            length: replica.table.get_sequence(stream),
            tail: Vec::new(),
            accepted: None,
        });
        let surviving_streams = HeldStreams::new(true).list_surviving_streams(&replica.table, &membership, stream);
        let reply = match self.mutant {
            Some(Mutant::IgnoreSurvivingStreams) => Reply::Promise(promise),
            _ => Reply::ForcedPromise { promise, surviving_streams },
        };
        let mut proposal = Proposal::new(ballot, Quorum::AllMembers, descriptor);
        let steps = Vec::from_iter(
            membership.list_members().map(|voter| proposal.handle_reply(&membership, voter, reply.clone())),
        );
        assert_eq!(steps.last(), Some(&ProposalStep::SelectSuccessor));
        proposal.propose_successor(&membership, Some(self.descriptors[successor]));
        let (_, Request::Accept { value, .. }) = proposal.build_request(&membership) else { panic!("expected Accept") };
        self.commit_close(committed, index, value.close)
    }

    /// Returns the prefixes that remain of `prefix` after the loss of batches without a payload.
    fn list_surviving_prefixes(&self, prefix: Id) -> Vec<Id> {
        let discard_last_batch = |prefix: Id| match &self.prefixes[prefix].last {
            Some((previous, Entry::Batch(batch))) if batch.payload.is_empty() => Some(*previous),
            _ => None,
        };
        self.list_prefixes(prefix).map_while(discard_last_batch).collect()
    }

    fn commit_close(&mut self, committed: &mut Frontier, index: usize, close: Close) -> Entry {
        let entry = Entry::Close(Box::new(close));
        committed[index] =
            self.prefixes.intern_value(Prefix { own: None, last: Some((committed[index], entry.clone())) });
        entry
    }
}

fn count_admissions(batch: &Batch) -> u8 {
    batch.control.as_ref().map_or(0, |control| control.admitted.len() as u8)
}

impl Model for SealingModel {
    type State = State;
    type Action = Entry;

    fn build_initial_state(&mut self) -> State {
        let mut committed = self.descriptors.map(|descriptor| {
            let own = (!descriptor.is_genesis()).then(|| OwnStream::new(descriptor, &self.membership));
            self.prefixes.intern_value(Prefix { own, last: None })
        });
        self.close_stream(&mut committed, 3, 0);
        if self.bounds.has_added_region {
            self.close_stream(&mut committed, 4, 2);
        }
        if self.bounds.starts_with_admission {
            let is_admission = |entry: &Entry| matches!(entry, Entry::Batch(batch) if count_admissions(batch) > 0);
            let appends = self.list_appends(committed[0], committed);
            committed[0] =
                *appends.iter().find(|&&prefix| is_admission(&self.prefixes[prefix].last.as_ref().unwrap().1)).unwrap();
        }
        State { committed, ..State::default() }
    }

    fn list_successors(&mut self, state: &State) -> Vec<(Entry, State)> {
        let (latest, mut successors) = (self.get_replica(state.committed), Vec::new());
        for (index, prefix) in state.committed.into_iter().enumerate() {
            if self.prefixes[prefix].own.is_none() {
                continue;
            }
            let local_stream_count = if self.bounds.has_added_region { 2 } else { 3 };
            for successor in index + 1..if state.close_count < self.bounds.close_count { local_stream_count } else { 0 }
            {
                let mut next = State { close_count: state.close_count + 1, ..*state };
                successors.push((self.close_stream(&mut next.committed, index, successor), next));
                if self.bounds.has_losses && latest.close_timestamp.is_some() {
                    for surviving_prefix in self.list_surviving_prefixes(prefix) {
                        next.committed[index] = surviving_prefix;
                        successors.push((self.force_close(&mut next.committed, index, successor), next));
                    }
                }
            }
            if state.batch_count == self.bounds.batch_count {
                continue;
            }
            let mut appends = Vec::new();
            for frontier in self.list_frontiers(state.committed) {
                appends.extend_from_slice(&self.list_appends(prefix, frontier));
            }
            appends.sort_unstable();
            appends.dedup();
            for extended in appends {
                let Some((_, entry @ Entry::Batch(batch))) = &self.prefixes[extended].last else { unreachable!() };
                let mut next = State { batch_count: state.batch_count + 1, ..*state };
                next.admission_count += count_admissions(batch);
                next.committed[index] = extended;
                let is_repeated = (batch.payload == SEAL && latest.close_timestamp.is_some())
                    || (batch.payload == UPDATE && latest.has_update);
                if !is_repeated && next.admission_count <= self.bounds.admission_count {
                    successors.push((entry.clone(), next));
                }
            }
        }
        successors
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let latest = self.get_replica(state.committed);
        self.list_frontiers(state.committed).into_iter().find_map(|frontier| {
            let replica = self.get_replica(frontier);
            if replica.is_final && replica.has_update != latest.has_update {
                Some("final_value_is_complete")
            } else if replica.is_final && !latest.is_final {
                Some("finality_is_monotone")
            } else {
                (!replica.is_adoption_equivalent).then_some("adoption_equals_replay")
            }
        })
    }

    fn is_complete(&mut self, state: &State) -> bool {
        let latest = self.get_replica(state.committed);
        latest.is_final
            && latest.has_update
            && (state.admission_count > 0 || self.bounds.starts_with_admission)
            && state.close_count > 0
    }
}

const ONE_REGION: Bounds = Bounds {
    scope: Scope::Regional,
    has_added_region: false,
    starts_with_admission: true,
    batch_count: 3,
    close_count: 1,
    has_losses: false,
    admission_count: 1,
    max_timestamp: 3,
};
const ADDED_REGION: Bounds =
    Bounds { scope: Scope::Global, has_added_region: true, starts_with_admission: false, ..ONE_REGION };

#[test]
fn seal_is_safe_with_admissions_and_successors() {
    assert_safe(SealingModel::new(ONE_REGION, None));
}

#[test]
fn seal_is_safe_while_a_region_is_added() {
    assert_safe(SealingModel::new(ADDED_REGION, None));
}

#[test]
fn seal_waits_for_a_surviving_stream_whose_admission_is_lost() {
    let bounds = Bounds { has_losses: true, ..ONE_REGION };
    assert_safe(SealingModel::new(bounds, None));
    assert_violation(SealingModel::new(bounds, Some(Mutant::IgnoreSurvivingStreams)), "final_value_is_complete");
}

#[test]
#[ignore = "takes minutes"]
fn seal_is_safe_within_larger_bounds() {
    for bounds in [
        Bounds { close_count: 2, admission_count: 2, ..ONE_REGION },
        Bounds { batch_count: 4, ..ADDED_REGION },
        Bounds { batch_count: 4, starts_with_admission: false, ..ONE_REGION },
    ] {
        assert_safe(SealingModel::new(bounds, None));
    }
}

#[test]
fn detects_every_mutant() {
    for mutant in [
        Mutant::FinalAtWatermark,
        Mutant::SkipAdmission,
        Mutant::IgnoreInheritedWatermark,
        Mutant::IgnoreAnnouncedWatermark,
    ] {
        assert_violation(SealingModel::new(ONE_REGION, Some(mutant)), "final_value_is_complete");
    }
}
