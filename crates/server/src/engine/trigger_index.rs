//! The part of the schema that client threads need to authorize a `FEED`, and to order the updates of a pipeline.

use std::collections::{HashMap, HashSet};

use latchdb_schema::Schema;

#[derive(Clone, Default)]
pub(crate) struct TriggerIndex {
    pub catalog_version: u32,
    pub is_schema_current: bool,
    pub keyspace_by_trigger: HashMap<String, String>,
    pub keyspace_names: HashSet<Vec<u8>>,
    /// The names of the keyspaces whose keys no `SEAL` can close.
    pub unsealable_keyspaces: HashSet<Vec<u8>>,
    /// The names of the keyspaces with a race that has an undecided position.
    pub race_keyspaces: HashSet<Vec<u8>>,
    /// Whether a restore or a loss of logs is not accepted yet, so that a `FEEDACK` can give its key a position.
    pub is_replay_open: bool,
    /// The number of triggers in the schema that `race_keyspaces` reflects.
    pub trigger_count: u32,
    /// An upper bound on the memory of `spanning_keyspaces` in the response to a request for a writer.
    pub spanning_counter_name_bytes: usize,
    /// The triggers of the schema below this index need no further update.
    pub settled_trigger_count: usize,
}

impl TriggerIndex {
    /// Visits only the triggers that are new in `schema`, or that a running move will give a name.
    pub fn update_triggers(&mut self, schema: &Schema) {
        let (triggers, keyspaces) = (&schema.get_triggers()[self.settled_trigger_count..], schema.get_keyspaces());
        let new_keyspaces = keyspaces[self.keyspace_names.len()..].iter();
        let unsealable = new_keyspaces.clone().filter(|keyspace| !keyspace.is_sealable);
        self.unsealable_keyspaces.extend(unsealable.map(|keyspace| keyspace.name.clone().into_bytes()));
        let counters =
            new_keyspaces.clone().filter(|keyspace| keyspace.is_spanning() && keyspace.lattice_type.has_counter());
        self.spanning_counter_name_bytes +=
            counters.map(|keyspace| size_of::<String>() + keyspace.name.len()).sum::<usize>();
        self.keyspace_names.extend(new_keyspaces.map(|keyspace| keyspace.name.clone().into_bytes()));
        for named in triggers.iter().filter_map(|trigger| schema.find_trigger(&trigger.name)) {
            self.keyspace_by_trigger.insert(named.name.clone(), keyspaces[named.keyspace_index as usize].name.clone());
        }
        let is_moving = triggers.iter().map(|trigger| keyspaces[trigger.keyspace_index as usize].is_receiving_keys());
        self.settled_trigger_count += is_moving.take_while(|is_moving| !is_moving).count();
    }
}

#[cfg(test)]
mod tests {
    use latchdb_schema::SchemaChange;

    use super::*;

    #[test]
    fn follows_a_move_and_then_visits_no_trigger() {
        let text = "[keyspaces.old]\ntype = 'tally(2)'\ntriggers.prize = { at_least = 2, groups = ['payer'] }";
        let (mut schema, mut index) = (Schema::parse(text, &[]).unwrap(), TriggerIndex::default());
        let begin = schema.plan_move("old", "new", "[keyspaces.new]\ntype = 'tally(3)'", &[]).unwrap();
        let finish = vec![SchemaChange::FinishMove { source: "old".into(), copy_timestamp: 1 }];
        for (changes, expected) in [(vec![], ("old", 1)), (begin, ("old", 1)), (finish, ("new", 2))] {
            changes.iter().for_each(|change| schema.apply_change(change).unwrap());
            index.update_triggers(&schema);
            assert_eq!((index.keyspace_by_trigger["prize"].as_str(), index.settled_trigger_count), expected);
        }
    }
}
