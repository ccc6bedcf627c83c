//! Drops a consumer group or a trigger.
//!
//! Both keep their indexes, which batches and files contain. Their names stay reserved: an event ID depends on the name of its
//! trigger, and a consumer of the old group could acknowledge the events of a new one.

use crate::{RuleWrites, Schema, SchemaChange, SchemaError, Trigger};

/// Starts the comment of `Schema::format_toml` for each dropped name.
const COMMENT_PREFIX: &str = "# dropped: ";

/// Returns `trigger`, or `trigger/group`. No name has a slash.
fn format_name(trigger: &str, group: Option<&str>) -> String {
    group.map_or_else(|| trigger.to_owned(), |group| format!("{trigger}/{group}"))
}

impl Schema {
    /// Fails if `trigger`, or its `group`, was dropped.
    pub fn check_not_dropped(&self, trigger: &str, group: Option<&str>) -> Result<(), SchemaError> {
        let names = [("trigger", format_name(trigger, None)), ("group", format_name(trigger, group))];
        match names.into_iter().find(|(_, name)| self.dropped_names.contains(name)) {
            Some((kind, name)) => Err(SchemaError::Dropped { kind, name }),
            None => Ok(()),
        }
    }

    /// Returns the change that drops `group` of `trigger`, or without one the whole trigger. Returns `None` if it is dropped.
    pub fn plan_drop(&self, trigger: &str, group: Option<&str>) -> Result<Option<SchemaChange>, SchemaError> {
        if self.check_not_dropped(trigger, group).is_err() {
            return Ok(None);
        }
        self.list_dropped_groups(trigger, group)?;
        let trigger = trigger.to_owned();
        Ok(Some(match group {
            Some(group) => SchemaChange::DropGroup { trigger, group: group.to_owned() },
            None => SchemaChange::DropTrigger { trigger },
        }))
    }

    /// Returns the trigger and the indexes of the groups that the change of `plan_drop` would drop.
    pub fn list_dropped_groups(&self, name: &str, group: Option<&str>) -> Result<(&Trigger, Vec<u32>), SchemaError> {
        let not_found = |kind, group| SchemaError::NotFound { kind, name: format_name(name, group) };
        let trigger = self.find_trigger(name).ok_or_else(|| not_found("trigger", None))?;
        self.keyspaces[trigger.keyspace_index as usize].check_modifiable()?;
        let Some(group_name) = group else { return Ok((trigger, trigger.group_indexes.clone())) };
        let found = self.find_group(name, group_name).ok_or_else(|| not_found("group", group))?;
        let reason = if found.is_built_in() {
            format!("group {group_name:?} runs its updates")
        } else if trigger.winner_count.is_some() && trigger.group_indexes.len() == 1 {
            "with first, it needs a group to record the order of its keys".to_owned()
        } else {
            return Ok((trigger, vec![found.index]));
        };
        Err(SchemaError::InvalidTrigger { trigger: name.to_owned(), reason: reason + ": use `schema drop-trigger`" })
    }

    pub(crate) fn drop_groups(&mut self, trigger_index: u32, group_indexes: &[u32]) {
        self.retired_counts.group_count += group_indexes.len();
        group_indexes.iter().for_each(|&index| self.groups[index as usize].is_dropped = true);
        self.triggers[trigger_index as usize].group_indexes.retain(|index| !group_indexes.contains(index));
    }

    pub(crate) fn drop_definition(&mut self, name: &str, group: Option<&str>) -> Result<(), SchemaError> {
        let (&Trigger { index, keyspace_index, .. }, group_indexes) = self.list_dropped_groups(name, group)?;
        self.dropped_names.insert(format_name(name, group));
        self.drop_groups(index, &group_indexes);
        if group.is_none() {
            let rule = self.triggers[index as usize].rule.take();
            self.retired_counts.trigger_count += 1;
            self.trigger_indexes.remove(name);
            self.keyspaces[keyspace_index as usize].trigger_indexes.retain(|&other| other != index);
            // A derived keyspace without a rule stays open for the next one.
            for &target_index in rule.iter().flat_map(|rule| &rule.target_indexes) {
                if self.keyspaces[target_index as usize].rule_writes == RuleWrites::Possible
                    && self.iter_writing_triggers(target_index).next().is_none()
                {
                    self.keyspaces[target_index as usize].rule_writes = RuleWrites::Absent;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn format_dropped_names(&self) -> Option<String> {
        let lines = self.dropped_names.iter().map(|name| format!("{COMMENT_PREFIX}{name}\n"));
        Some(String::from_iter(lines)).filter(|text| !text.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use crate::{Schema, SchemaChange};

    const TEXT: &str = "[keyspaces.wins]\ntype = 'tally'\n\
        triggers.prize = { at_least = 10, groups = ['payer', 'audit'] }\n\
        triggers.race = { at_least = 5, first = 3, groups = ['payer'] }\n\
        triggers.copy = { at_least = 1, updates = [{ key = 'best:{name}', value = '1' }] }\n\
        [keyspaces.best]\ntype = 'max'\n";

    fn drop_definition(schema: &mut Schema, trigger: &str, group: Option<&str>) {
        schema.apply_change(&schema.plan_drop(trigger, group).unwrap().unwrap()).unwrap();
        assert_eq!(schema.plan_drop(trigger, group), Ok(None));
    }

    #[test]
    fn dropped_names_are_never_reused() {
        let mut schema = Schema::parse(TEXT, &[]).unwrap();
        drop_definition(&mut schema, "prize", Some("audit"));
        assert!(schema.find_group("prize", "audit").is_none() && schema.find_group("prize", "payer").is_some());
        let error = schema.plan_changes(TEXT, &[], Some(true)).unwrap_err().to_string();
        assert!(error.contains("group \"prize/audit\" was dropped"), "{error}");
        drop_definition(&mut schema, "prize", None);
        assert_eq!(schema.plan_drop("prize", Some("payer")), Ok(None));
        let other_keyspace = "keyspaces.other = { type = 'max', triggers.prize = { at_least = 100, groups = ['x'] } }";
        let error = schema.plan_changes(other_keyspace, &[], Some(true)).unwrap_err().to_string();
        assert!(error.contains("trigger \"prize\" was dropped"), "{error}");
        assert!(schema.format_toml().ends_with("# dropped: prize\n# dropped: prize/audit\n"));
        assert_eq!(schema.plan_changes(&schema.format_toml(), &[], None), Ok(Vec::new()));
    }

    #[test]
    fn races_and_rules_are_dropped_only_with_their_trigger() {
        let mut schema = Schema::parse(TEXT, &[]).unwrap();
        let cases = [
            ("race", Some("payer"), "drop-trigger"),
            ("copy", Some("$rule"), "drop-trigger"),
            ("prize", Some("other"), "group \"prize/other\" does not exist"),
            ("other", None, "trigger \"other\" does not exist"),
        ];
        for (trigger, group, expected) in cases {
            let error = schema.plan_drop(trigger, group).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
        drop_definition(&mut schema, "copy", None);
        assert_eq!(schema.iter_rules().count(), 0);
        assert_eq!(schema.check_no_rule_writes("best"), Ok(()));
    }

    #[test]
    fn move_copies_no_dropped_definition_and_prevents_a_drop() {
        let mut schema = Schema::parse(TEXT, &[]).unwrap();
        [("copy", None), ("race", None), ("prize", Some("audit"))]
            .into_iter()
            .for_each(|(trigger, group)| drop_definition(&mut schema, trigger, group));
        let changes = schema.plan_move("wins", "moved", "keyspaces.moved.type = 'tally'", &[]).unwrap();
        changes.iter().for_each(|change| schema.apply_change(change).unwrap());
        assert!(schema.plan_drop("prize", None).unwrap_err().to_string().contains("unfinished move"));
        schema.apply_change(&SchemaChange::FinishMove { source: "wins".to_owned(), copy_timestamp: 1 }).unwrap();
        let table = schema.format_keyspace_table(schema.find_keyspace(b"moved").unwrap());
        assert!(table.ends_with("\"tally\"\ntriggers.prize = { at_least = 10, groups = [\"payer\"] }\n"), "{table}");
        assert!(schema.check_not_dropped("prize", Some("audit")).is_err());
    }
}
