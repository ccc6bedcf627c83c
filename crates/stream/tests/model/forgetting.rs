//! One replica applies any entries in any order, and forgets any streams at any time.
//!
//! A second table applies the same entries and forgets nothing. The two must be indistinguishable, so what `sealing`
//! shows for one holds for the other. Every state passes through adoption, as it does in a checkpoint.

use std::collections::BTreeSet;

use latchdb_command::{RegionId, RegionSet, StreamId};
use latchdb_stream::{Batch, Close, Control, Descriptor, Entry, Membership, Scope, StreamState, StreamTable};

use crate::explorer::{Id, Interner, Model, assert_safe};
use crate::{build_descriptor, build_membership};

const REGION: RegionId = RegionId(0);
const MAX_TIMESTAMP: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    reference: Id,
    forgetting: Id,
    entry_count: u8,
}

#[derive(Debug)]
#[expect(dead_code, reason = "a counterexample prints the fields")]
enum Action {
    Apply(Entry),
    Forget(BTreeSet<StreamId>),
}

struct ForgettingModel {
    max_entry_count: u8,
    membership: Membership,
    descriptors: [Descriptor; 4],
    tables: Interner<Vec<StreamState>>,
}

fn build_close(table: &StreamTable, descriptor: Descriptor, successor: Descriptor) -> Entry {
    let length = table.get_sequence(descriptor.stream);
    Entry::Close(Box::new(Close {
        descriptor,
        length,
        successor: Some(successor),
        loss: None,
        is_unverified: false,
        admitted: Vec::new(),
    }))
}

fn build_batch(table: &StreamTable, descriptor: Descriptor, timestamp: u64, control: Control) -> Entry {
    Entry::Batch(Batch {
        stream: descriptor.stream,
        sequence: table.get_sequence(descriptor.stream) + 1,
        timestamp,
        watermark_lags: [0; 2],
        has_sealable_update: false,
        checksum: None,
        control: Some(Control { descriptor: Some(descriptor), ..control }.into()),
        payload: Default::default(),
    })
}

impl ForgettingModel {
    fn new(max_entry_count: u8, generations: [u64; 4]) -> ForgettingModel {
        let descriptors = [0, 1, 2, 3].map(|index| build_descriptor(generations[index], [index, 4, 5]));
        ForgettingModel {
            max_entry_count,
            membership: build_membership(&[6]),
            descriptors,
            tables: Interner::default(),
        }
    }

    fn load_table(&self, id: Id) -> StreamTable {
        let mut table = StreamTable::new(&self.membership, 1);
        table.adopt_streams(&self.tables[id], RegionSet::ALL);
        table
    }

    fn store_table(&mut self, table: &StreamTable) -> Id {
        let mut streams = table.get_streams().to_vec();
        streams.sort_by_key(StreamState::get_position);
        self.tables.intern_value(streams)
    }

    fn list_entries(&self, table: &StreamTable) -> Vec<Entry> {
        let mut entries = Vec::new();
        for own in self.descriptors.into_iter().filter(|own| !table.is_closed(own.stream)) {
            let mut controls = vec![Control::default()];
            for other in self.descriptors[1..].iter().copied().filter(|&other| other != own) {
                entries.extend((other.generation > own.generation).then(|| build_close(table, own, other)));
                controls.push(Control { admitted: vec![other], ..Control::default() });
                let retirement = Control { retired: vec![other.stream], ..Control::default() };
                controls.extend(table.is_closed(other.stream).then_some(retirement));
            }
            let last_timestamp = table.get_stream(own.stream).map_or(0, StreamState::get_timestamp);
            for timestamp in last_timestamp.max(1)..=MAX_TIMESTAMP {
                entries.extend(controls.iter().map(|control| build_batch(table, own, timestamp, control.clone())));
            }
        }
        entries
    }
}

impl Model for ForgettingModel {
    type State = State;
    type Action = Action;

    /// The first two streams count.
    fn build_initial_state(&mut self) -> State {
        let ([first, second, ..], mut table) = (self.descriptors, StreamTable::new(&self.membership, 1));
        let admission = Control { admitted: vec![second], ..Control::default() };
        let genesis = self.membership.get_genesis_descriptor(REGION);
        table.apply_entry(&build_close(&table, genesis, first), &self.membership);
        table.apply_entry(&build_batch(&table, first, 1, admission), &self.membership);
        let id = self.store_table(&table);
        State { reference: id, forgetting: id, entry_count: 0 }
    }

    fn list_successors(&mut self, state: &State) -> Vec<(Action, State)> {
        let mut successors = Vec::new();
        let forgettable = self.load_table(state.forgetting).list_forgettable_streams(REGION, 0);
        for bits in 1..1 << forgettable.len() {
            let streams = crate::list_bits(bits).map(|index| forgettable[index]).collect();
            let mut table = self.load_table(state.forgetting);
            table.forget_streams(REGION, &streams);
            successors.push((Action::Forget(streams), State { forgetting: self.store_table(&table), ..*state }));
        }
        if state.entry_count < self.max_entry_count {
            for entry in self.list_entries(&self.load_table(state.reference)) {
                let [reference, forgetting] = [state.reference, state.forgetting].map(|id| {
                    let mut table = self.load_table(id);
                    table.apply_entry(&entry, &self.membership);
                    self.store_table(&table)
                });
                let entry_count = state.entry_count + 1;
                successors.push((Action::Apply(entry), State { reference, forgetting, entry_count }));
            }
        }
        successors
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        if !self.is_complete(state) {
            return None;
        }
        let [reference, forgetting] = [state.reference, state.forgetting].map(|id| self.load_table(id));
        let genesis = self.membership.get_genesis_descriptor(REGION).stream;
        if forgetting.find_open_successor(genesis) != reference.find_open_successor(genesis) {
            return Some("same_genesis_successor");
        }
        if forgetting.get_frontier() != reference.get_frontier() {
            return Some("same_frontier");
        }
        self.descriptors.into_iter().find_map(|Descriptor { stream, .. }| {
            let get_bounds = |table: &StreamTable| Scope::BOTH.map(|scope| table.get_counted_bounds(stream, scope));
            let successor = forgetting.find_open_successor(stream);
            if get_bounds(&forgetting) != get_bounds(&reference) {
                Some("same_counted_bounds")
            } else if forgetting.is_closed(stream) != reference.is_closed(stream) {
                Some("same_closed_streams")
            } else {
                (successor.is_some() && successor != reference.find_open_successor(stream)).then_some("one_owner")
            }
        })
    }

    fn is_complete(&mut self, state: &State) -> bool {
        state.reference != state.forgetting
    }
}

#[test]
fn forgetting_is_not_observable() {
    for generations in [[1, 1, 1, 2], [1, 1, 2, 3]] {
        assert_safe(ForgettingModel::new(4, generations));
    }
}

#[test]
#[ignore = "takes minutes"]
fn forgetting_is_not_observable_within_larger_bounds() {
    for generations in [[1, 1, 1, 2], [1, 1, 2, 3], [2, 1, 2, 3]] {
        assert_safe(ForgettingModel::new(5, generations));
    }
}
