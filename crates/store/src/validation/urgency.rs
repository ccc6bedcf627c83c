//! Which keyspaces are urgent, and which ones a request accesses.

use latchdb_command::Query;

use crate::Store;
use crate::keyspace::{Keyspace, Keyspaces};

impl Keyspace {
    /// Whether a seal or an event may wait for an update to this keyspace. The catalog is sealable. The destination of a
    /// move opens with the finality watermark, which covers only urgent sections.
    #[inline(always)]
    pub fn is_urgent(&self) -> bool {
        self.definition.is_sealable || !self.triggers.is_empty() || self.definition.is_receiving_keys()
    }
}

impl Store {
    #[inline(always)]
    pub fn is_key_urgent(&self, key: &[u8]) -> bool {
        self.keyspaces.split_key(key, true).is_some_and(|(keyspace, _)| keyspace.is_urgent())
    }

    /// Whether `query` reads a keyspace whose index, as a batch has it, satisfies `is_selected`.
    pub fn has_operand_in(&self, query: &Query<'_>, is_selected: &impl Fn(u32) -> bool) -> bool {
        if let Query::Feed { trigger, .. } = query {
            return (self.schema.find_trigger(trigger))
                .is_some_and(|trigger| is_selected(Keyspaces::convert_schema_index(trigger.keyspace_index) as u32));
        }
        if let Query::Ranked { keyspace, .. } = query {
            return (self.schema.find_keyspace(keyspace))
                .is_some_and(|keyspace| is_selected(Keyspaces::convert_schema_index(keyspace.index) as u32));
        }
        let mut has_operand = false;
        query.visit_keys(&mut |key| has_operand |= self.is_key_in(key, is_selected));
        has_operand
    }

    fn is_key_in(&self, key: &[u8], is_selected: &impl Fn(u32) -> bool) -> bool {
        self.keyspaces.split_valid_key(key, true).is_some_and(|(keyspace, _)| is_selected(keyspace.index))
    }
}
