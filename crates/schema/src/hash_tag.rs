//! The setting `hash_tag`, which keeps all keys of a keyspace in one shard.

use latchdb_command::shards::find_hash_tag;

use crate::{Keyspace, Schema, SchemaChange, SchemaError};

const MAX_HASH_TAG_BYTES: usize = 64;

impl Keyspace {
    /// Whether a key of this keyspace, or its name, has the tag that the keyspace requires.
    #[inline(always)]
    pub fn accepts_key(&self, key: &[u8]) -> bool {
        self.hash_tag.as_ref().is_none_or(|tag| find_hash_tag(key) == Some(tag.as_bytes()))
    }

    /// Returns the predicate of a sentence about `key`, if `accepts_key` rejects it.
    pub fn describe_missing_tag(&self, key: &[u8]) -> Option<String> {
        let tag = self.hash_tag.as_ref().filter(|_| !self.accepts_key(key))?;
        Some(format!("lacks the hash_tag of its keyspace: expected a key such as {}:{{{tag}}}ada", self.name))
    }
}

impl Schema {
    pub(crate) fn set_hash_tag(&mut self, name: &str, hash_tag: &str) -> Result<(), SchemaError> {
        let keyspace = self.require_keyspace(name)?;
        keyspace.check_not_retired()?;
        if !(1..=MAX_HASH_TAG_BYTES).contains(&hash_tag.len())
            || hash_tag.contains(|character: char| character.is_control() || "{}".contains(character))
        {
            let reason = format!(
                "hash_tag is {hash_tag:?}: expected 1 to {MAX_HASH_TAG_BYTES} bytes without braces or control characters"
            );
            return Err(SchemaError::InvalidKeyspace { keyspace: name.to_owned(), reason });
        }
        let index = keyspace.index as usize;
        self.keyspaces[index].hash_tag = Some(hash_tag.to_owned());
        Ok(())
    }

    /// Rejects `changes` if they create a race of which each of several shards would select its own winners.
    pub fn check_sharded_races(&self, changes: &[SchemaChange]) -> Result<(), SchemaError> {
        let mut planned = self.clone();
        changes.iter().try_for_each(|change| planned.apply_change(change))?;
        let new_triggers = planned.get_triggers()[self.get_triggers().len()..].iter();
        for trigger in new_triggers.filter(|trigger| trigger.winner_count.is_some()) {
            let keyspace = &planned.keyspaces[trigger.keyspace_index as usize];
            // The source of a move may have the claims of other shards' keys, from the restore that divided it.
            let source = keyspace.moved_from.map(|source| &planned.keyspaces[source.keyspace_index as usize]);
            if let Some(Keyspace { name, .. }) =
                source.into_iter().chain([keyspace]).find(|other| other.hash_tag.is_none())
            {
                let reason = format!("with several shards, `first` requires a hash_tag on keyspace {name:?}");
                return Err(SchemaError::InvalidTrigger { trigger: trigger.name.clone(), reason });
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAG: &str = "hash_tag = 'cup'\n";
    const RACE: &str = "triggers.race = { at_least = 1, first = 1, groups = ['payer'] }\n";

    fn format_keyspace(name: &str, settings: &[&str]) -> String {
        format!("[keyspaces.{name}]\ntype = 'max'\n{}", settings.concat())
    }

    #[test]
    fn tag_is_validated_formatted_and_fixed_at_creation() {
        let schema = Schema::parse(&format_keyspace("a", &[TAG]), &[]).unwrap();
        let formatted = Schema::parse_formatted(&schema.format_toml()).unwrap();
        let keys = ["a:{cup}x", "a:x{cup}", "a:cup", "a:{x}{cup}", "a:{}{cup}"];
        let results = keys.map(|key| formatted.get_keyspaces()[0].accepts_key(key.as_bytes()));
        assert_eq!(results, [true, true, false, false, false]);
        assert!(schema.plan_changes(&format_keyspace("a", &[]), &[], None).is_err());
        let untagged = Schema::parse(&format_keyspace("a", &[]), &[]).unwrap();
        assert!(untagged.plan_changes(&format_keyspace("a", &[TAG]), &[], None).is_err());
        for setting in ["hash_tag = ''", "hash_tag = '{cup}'", "hash_tag = \"a\\nb\""] {
            assert!(Schema::parse(&format_keyspace("a", &[setting]), &[]).is_err(), "{setting}");
        }
    }

    #[test]
    fn sharded_race_needs_a_tag_when_it_is_created_or_moved() {
        for (source_tag, destination_tag) in [(TAG, TAG), (TAG, ""), ("", TAG)] {
            let (empty, text) = (Schema::default(), format_keyspace("a", &[source_tag, RACE]));
            let changes = empty.plan_changes(&text, &[], None).unwrap();
            assert_eq!(empty.check_sharded_races(&changes).is_ok(), source_tag == TAG);
            let schema = Schema::parse(&text, &[]).unwrap();
            let changes = schema.plan_move("a", "b", &format_keyspace("b", &[destination_tag]), &[]).unwrap();
            assert_eq!(schema.check_sharded_races(&changes).is_ok(), source_tag == destination_tag);
        }
    }
}
