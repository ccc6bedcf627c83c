//! Keeps the race finishers of a pipeline in order across its requests.
//!
//! A replica orders the finishers within a request, and after those that it has acknowledged. A connection therefore has at
//! most one request in flight with unresolved updates to the keyspace of an undecided race.
//!
//! The local schema can be outdated. A keyspace that it lacks counts as having a race. If another keyspace has got a race, the
//! origin refuses the finishers of a request that follows one in flight: see `ConnectionSchema`.

use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use latchdb_command::{Update, get_keyspace};
use latchdb_replica::{ConnectionSchema, RequestId};

use crate::engine::TriggerIndex;

#[derive(Default)]
pub(super) struct RaceOrder {
    /// The schema at the opening of the group that collects updates.
    triggers: Option<Arc<TriggerIndex>>,
    /// The size of the schema of the latest group.
    schema: ConnectionSchema,
    /// The keyspaces in which that group may finish a key.
    open_keyspaces: HashSet<Vec<u8>>,
    /// The same for the requests in flight.
    requests_by_keyspace: HashMap<Vec<u8>, RequestId>,
    /// The number of keyspaces that are in both.
    conflict_count: usize,
    /// The requests in flight whose groups had `schema.trigger_count` triggers.
    current_requests: HashSet<RequestId>,
    /// Those whose groups had fewer. They may finish keys in any race.
    outdated_requests: HashSet<RequestId>,
}

impl RaceOrder {
    pub fn open_group(&mut self, triggers: &Arc<TriggerIndex>) {
        if triggers.trigger_count > self.schema.trigger_count {
            self.outdated_requests.extend(self.current_requests.drain());
        }
        self.schema = ConnectionSchema {
            keyspace_count: triggers.keyspace_names.len() as u32,
            trigger_count: triggers.trigger_count,
            import_group_count: None,
        };
        self.triggers = Some(triggers.clone());
    }

    #[inline]
    pub fn record_update(&mut self, update: &Update<'_>) {
        if let Some(triggers) = &self.triggers
            && update.operation.can_rank_key()
            && let keyspace = get_keyspace(update.key)
            && (triggers.race_keyspaces.contains(keyspace) || !triggers.keyspace_names.contains(keyspace))
            && !self.open_keyspaces.contains(keyspace)
        {
            self.open_keyspaces.insert(keyspace.to_vec());
            self.conflict_count += usize::from(self.requests_by_keyspace.contains_key(keyspace));
        }
    }

    pub fn has_race_updates(&self) -> bool {
        !self.open_keyspaces.is_empty()
    }

    /// Returns `UpdateContext::connection_schema` for the open group.
    pub fn find_connection_schema(&self) -> Option<ConnectionSchema> {
        (!self.current_requests.is_empty() || !self.outdated_requests.is_empty()).then_some(self.schema)
    }

    /// Whether a finisher of the open group could overtake one in flight.
    #[inline]
    pub fn is_group_held(&self) -> bool {
        self.conflict_count > 0 || !self.outdated_requests.is_empty() && self.has_race_updates()
    }

    /// Records that the open group is request `id`, or was refused without one.
    pub fn close_group(&mut self, id: Option<RequestId>) {
        assert!(!self.is_group_held(), "a group would overtake a race finisher in flight");
        self.triggers = None;
        self.current_requests.extend(id);
        self.requests_by_keyspace.extend(self.open_keyspaces.drain().filter_map(|keyspace| Some((keyspace, id?))));
    }

    /// Records that request `id` has its response.
    pub fn complete_request(&mut self, id: RequestId) {
        self.current_requests.remove(&id);
        self.outdated_requests.remove(&id);
        self.remove_request(id);
    }

    /// Records that the race updates of request `id` have their outcomes.
    pub fn remove_request(&mut self, id: RequestId) {
        for (keyspace, _) in self.requests_by_keyspace.extract_if(|_, request| *request == id) {
            self.conflict_count -= usize::from(self.open_keyspaces.contains(&keyspace));
        }
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::{Operation, Path};

    use super::*;

    fn open_group(order: &mut RaceOrder, has_race: bool, key: &str) {
        let triggers = TriggerIndex {
            keyspace_names: [b"laps".to_vec()].into(),
            race_keyspaces: has_race.then(|| b"laps".to_vec()).into_iter().collect(),
            trigger_count: has_race.into(),
            ..TriggerIndex::default()
        };
        order.open_group(&Arc::new(triggers));
        order.record_update(&Update { key: key.as_bytes(), path: Path::ROOT, operation: Operation::Max(1) });
    }

    #[test]
    fn group_is_held_for_a_request_that_may_finish_a_key_in_a_race_that_it_lacked() {
        for (key, has_new_race, is_held) in [("laps:a", false, false), ("laps:a", true, true), ("new:a", false, true)] {
            let mut order = RaceOrder::default();
            open_group(&mut order, false, key);
            assert_eq!(order.find_connection_schema(), None);
            order.close_group(Some(1));
            open_group(&mut order, has_new_race, key);
            let schema =
                ConnectionSchema { keyspace_count: 1, trigger_count: has_new_race.into(), import_group_count: None };
            assert_eq!((order.is_group_held(), order.find_connection_schema()), (is_held, Some(schema)));
            order.complete_request(1);
            assert_eq!((order.is_group_held(), order.find_connection_schema()), (false, None));
        }
    }
}
