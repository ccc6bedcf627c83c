//! Keeps the race finishers of a pipeline in order across its requests.
//!
//! A replica orders the finishers within a request, and after those that it has acknowledged. A connection therefore has at
//! most one request in flight with unresolved updates to the keyspace of an undecided race.

use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use latchdb_command::{Update, get_keyspace};
use latchdb_replica::RequestId;

use crate::engine::TriggerIndex;

#[derive(Default)]
pub(super) struct RaceOrder {
    /// The schema at the opening of the group that collects updates, if it has an undecided race.
    triggers: Option<Arc<TriggerIndex>>,
    /// The keyspaces of those races in which that group may finish a key.
    open_keyspaces: HashSet<Vec<u8>>,
    /// The same for the requests in flight.
    requests_by_keyspace: HashMap<Vec<u8>, RequestId>,
    /// The number of keyspaces that are in both.
    conflict_count: usize,
}

impl RaceOrder {
    pub fn open_group(&mut self, triggers: &Arc<TriggerIndex>) {
        self.triggers = (!triggers.race_keyspaces.is_empty()).then(|| triggers.clone());
    }

    #[inline]
    pub fn record_update(&mut self, update: &Update<'_>) {
        if let Some(triggers) = &self.triggers
            && update.operation.can_rank_key()
            && let keyspace = get_keyspace(update.key)
            && triggers.race_keyspaces.contains(keyspace)
            && !self.open_keyspaces.contains(keyspace)
        {
            self.open_keyspaces.insert(keyspace.to_vec());
            self.conflict_count += usize::from(self.requests_by_keyspace.contains_key(keyspace));
        }
    }

    pub fn has_race_updates(&self) -> bool {
        !self.open_keyspaces.is_empty()
    }

    /// Whether a finisher of the open group could overtake one in flight.
    #[inline]
    pub fn is_group_held(&self) -> bool {
        self.conflict_count > 0
    }

    /// Records that the open group is request `id`, or was refused without one.
    pub fn close_group(&mut self, id: Option<RequestId>) {
        assert!(!self.is_group_held(), "a group would overtake a race finisher in flight");
        self.triggers = None;
        self.requests_by_keyspace.extend(self.open_keyspaces.drain().filter_map(|keyspace| Some((keyspace, id?))));
    }

    /// Records that the race updates of request `id` have their outcomes.
    pub fn remove_request(&mut self, id: RequestId) {
        for (keyspace, _) in self.requests_by_keyspace.extract_if(|_, request| *request == id) {
            self.conflict_count -= usize::from(self.open_keyspaces.contains(&keyspace));
        }
    }
}
