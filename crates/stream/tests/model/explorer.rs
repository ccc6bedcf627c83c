//! Breadth-first search over exact states.
//!
//! The models intern the state of each replica and memoize its transitions, so a cluster's state is a few integers, and
//! the code under test runs once for each distinct input.

use std::fmt::Debug;
use std::hash::Hash;

use hashbrown::DefaultHashBuilder;
use indexmap::IndexSet;

pub type Id = u32;

pub struct Interner<T>(IndexSet<T, DefaultHashBuilder>);

impl<T> Default for Interner<T> {
    fn default() -> Interner<T> {
        Interner(IndexSet::default())
    }
}

impl<T: Hash + Eq> Interner<T> {
    pub fn intern_value(&mut self, value: T) -> Id {
        self.0.insert_full(value).0 as Id
    }
}

impl<T> std::ops::Index<Id> for Interner<T> {
    type Output = T;

    fn index(&self, id: Id) -> &T {
        &self.0[id as usize]
    }
}

pub trait Model {
    type State: Clone + Hash + Eq;
    type Action: Debug;

    fn build_initial_state(&mut self) -> Self::State;
    fn list_successors(&mut self, state: &Self::State) -> Vec<(Self::Action, Self::State)>;
    /// Returns the name of an invariant that `state` violates.
    fn find_violation(&mut self, state: &Self::State) -> Option<&'static str>;
    /// Whether the protocol has run to its end in `state`. A model that reaches no such state has checked nothing.
    fn is_complete(&mut self, state: &Self::State) -> bool;
}

/// Returns the first violated invariant, with a shortest sequence of actions that violates it.
fn find_counterexample<M: Model>(mut model: M) -> Option<(&'static str, Vec<M::Action>)> {
    let mut states = Interner::default();
    let mut parents = vec![states.intern_value(model.build_initial_state())];
    let (mut id, mut complete_count) = (0, 0);
    while let Some(state) = states.0.get_index(id as usize).cloned() {
        if let Some(invariant) = model.find_violation(&state) {
            let mut actions = Vec::new();
            while id > 0 {
                let parent = parents[id as usize];
                let mut successors = model.list_successors(&states[parent]).into_iter();
                actions.insert(0, successors.find(|(_, successor)| *successor == states[id]).unwrap().0);
                id = parent;
            }
            return Some((invariant, actions));
        }
        complete_count += usize::from(model.is_complete(&state));
        states.0.extend(
            model
                .list_successors(&state)
                .into_iter()
                .map(|(_, successor)| successor)
                .filter(|successor| *successor != state),
        );
        parents.resize(states.0.len(), id);
        id += 1;
    }
    println!("{}: {id} states, {complete_count} complete", std::thread::current().name().unwrap_or_default());
    assert!(complete_count > 0, "none of the {id} states is complete");
    None
}

#[track_caller]
pub fn assert_safe(model: impl Model) {
    if let Some((invariant, actions)) = find_counterexample(model) {
        panic!("{invariant} is violated after {actions:?}");
    }
}

#[track_caller]
pub fn assert_violation(model: impl Model, expected_invariant: &str) {
    let (invariant, actions) =
        find_counterexample(model).unwrap_or_else(|| panic!("expected a violation of {expected_invariant}"));
    assert_eq!(invariant, expected_invariant, "after {actions:?}");
}
