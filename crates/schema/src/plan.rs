//! The changes that add a schema file to a schema.

use latchdb_command::SPANNING_REGION_NAME;
use latchdb_encoding::describe_text_error;
use latchdb_lattice::LatticeType;

use crate::file::{KeyspaceTable, SchemaFile, TriggerTable, format_condition};
use crate::survival::HomeRegions;
use crate::validate::{check_name, check_race_has_group, resolve_keyspace};
use crate::{Keyspace, Schema, SchemaChange, SchemaError};

impl Schema {
    /// Returns the schema that the TOML `text` defines. `regions` lists the valid values of `home_region`, and the
    /// spanning region if the cluster has one.
    pub fn parse(text: &str, regions: &[String]) -> Result<Schema, SchemaError> {
        let file = SchemaFile::parse(text)?;
        Schema::default().build_plan(&file, HomeRegions::new(regions), None).map(|planner| planner.planned)
    }

    /// Whether `text` has the syntax and the keys of a schema file.
    pub fn has_valid_syntax(text: &str) -> bool {
        SchemaFile::parse(text).is_ok()
    }

    /// Parses the output of `format_toml`, whose home regions are known to be valid. Indexes are not preserved.
    ///
    /// It also parses a file that adds to some schema. A rule is omitted if its validity depends on that schema or its cluster.
    pub fn parse_formatted(text: &str) -> Result<Schema, SchemaError> {
        let file = SchemaFile { skips_invalid_rules: true, ..SchemaFile::parse_accepted(text)? };
        Schema::build_accepted_plan(&file, false).map(|planner| planner.planned)
    }

    /// Returns the changes that add the definitions in the TOML `text` to this schema. A definition that the schema
    /// already has needs no change, and one that `text` omits is kept.
    ///
    /// A group that is added to an existing keyspace requires `backfill`. With `Some(false)` it is added as inactive:
    /// the caller acknowledges the events that have already fired, and then applies `ActivateGroup`.
    pub fn plan_changes(
        &self,
        text: &str,
        regions: &[String],
        backfill: Option<bool>,
    ) -> Result<Vec<SchemaChange>, SchemaError> {
        let planner = self.build_plan(&SchemaFile::parse(text)?, HomeRegions::new(regions), backfill)?;
        planner.planned.get_triggers()[self.get_triggers().len()..].iter().try_for_each(check_race_has_group)?;
        Ok(planner.changes)
    }

    /// Returns the changes that create the schema `text` of an existing cluster's genesis. It may have what
    /// `plan_changes` rejects: a home region that a restored cluster lacks, or a trigger with `first` and no group.
    /// `has_spanning_default` is whether the cluster for which `text` was written had spanning members from the start.
    pub fn plan_genesis(text: &str, has_spanning_default: bool) -> Result<Vec<SchemaChange>, SchemaError> {
        Schema::build_accepted_plan(&SchemaFile::parse_accepted(text)?, has_spanning_default)
            .map(|planner| planner.changes)
    }

    fn build_accepted_plan(file: &SchemaFile, has_spanning_default: bool) -> Result<Planner, SchemaError> {
        let home_regions = file.keyspaces.values().filter_map(|table| table.home_region.clone());
        let names = Vec::from_iter(home_regions.chain([SPANNING_REGION_NAME.to_owned()]));
        Schema::default().build_plan(file, HomeRegions { names: &names, has_spanning_default }, None)
    }

    /// Returns the changes that begin the move of `source` to `destination`, which the TOML `text` defines, or none if
    /// that move has begun. Other keyspaces in `text` are not added.
    pub fn plan_move(
        &self,
        source: &str,
        destination: &str,
        text: &str,
        regions: &[String],
    ) -> Result<Vec<SchemaChange>, SchemaError> {
        let reject = |reason| Err(SchemaError::InvalidMove { keyspace: source.to_owned(), reason });
        let Some(table) = SchemaFile::parse(text)?.keyspaces.remove(destination) else {
            return reject(format!("the schema file does not define keyspace {destination:?}"));
        };
        let has_begun = self.require_keyspace(source)?.moved_to.as_deref() == Some(destination);
        if !has_begun && self.find_keyspace(destination.as_bytes()).is_some() {
            return reject(format!("the name {destination:?} is taken, and a move creates its destination"));
        }
        let mut groups =
            self.iter_triggers(self.require_keyspace(source)?).flat_map(|trigger| self.iter_groups(trigger));
        if let Some(group) = groups.find(|group| !has_begun && !group.is_active) {
            return reject(format!("group {:?} is not active yet: repeat its `schema apply`", group.name));
        }
        let mut planner = Planner { planned: self.clone(), changes: Vec::new(), existing_group_indexes: Vec::new() };
        let regions = HomeRegions::new(regions);
        if !has_begun {
            if let Some(reason) = self.require_keyspace(source)?.find_seal_conflict(&table) {
                return reject(reason.to_owned());
            }
            let inherits_trigger = !self.require_keyspace(source)?.trigger_indexes.is_empty();
            let home_region = regions.resolve_home_region(destination, &table, None, inherits_trigger)?;
            planner.add_change(SchemaChange::BeginMove {
                source: source.to_owned(),
                destination: destination.to_owned(),
                definition: table.build_definition(home_region),
            })?;
            planner.plan_update_limits(destination, &table)?;
        }
        let changes = std::mem::take(&mut planner.changes);
        if planner.planned.find_move_destination(source).is_some() {
            planner.planned.finish_move(source, 0)?;
            let planned = &planner.planned;
            let [old, new] = [source, destination].map(|name| planned.find_keyspace(name.as_bytes()));
            if let Some(Err(error)) = old.zip(new).map(|(old, new)| planned.check_moved_rules(old, new)) {
                return reject(error.to_string());
            }
        }
        // The table must agree with the result of the move.
        planner.plan_keyspace(destination, &table, regions)?;
        for (trigger, trigger_table) in &table.triggers {
            planner.plan_trigger(destination, trigger, trigger_table)?;
            planner.plan_groups(destination, trigger, &trigger_table.groups, true, None)?;
        }
        let has_new_rule = table.triggers.iter().any(|(name, trigger_table)| {
            let existing = planner.planned.find_trigger(name).and_then(|trigger| planner.planned.format_rule(trigger));
            trigger_table.build_rule_definition().is_some_and(|definition| existing != Some(definition.to_string()))
        });
        if !planner.changes.is_empty() || has_new_rule {
            return reject(format!(
                "{destination:?} has a new trigger or group, or new updates, ranked, progress_top or progress_above: add it after the move, with `schema apply`"
            ));
        }
        Ok(changes)
    }

    fn build_plan(
        &self,
        file: &SchemaFile,
        regions: HomeRegions<'_>,
        backfill: Option<bool>,
    ) -> Result<Planner, SchemaError> {
        let mut planner = Planner { planned: self.clone(), changes: Vec::new(), existing_group_indexes: Vec::new() };
        for (name, table) in &file.keyspaces {
            let is_new = self.find_keyspace(name.as_bytes()).is_none();
            planner.plan_keyspace(name, table, regions)?;
            for (trigger, trigger_table) in &table.triggers {
                planner.plan_trigger(name, trigger, trigger_table)?;
                planner.plan_groups(name, trigger, &trigger_table.groups, is_new, backfill)?;
            }
        }
        // A rule can name any keyspace of the file.
        for (name, table) in &file.keyspaces {
            let can_backfill = backfill == Some(true) || self.find_keyspace(name.as_bytes()).is_none();
            for (trigger, trigger_table) in &table.triggers {
                planner.plan_rule(file, [name, trigger], trigger_table, can_backfill)?;
            }
        }
        backfill.map_or(Ok(()), |backfill| planner.check_backfill(self.get_groups().len(), backfill))?;
        Ok(planner)
    }
}

/// Validates each change by applying it to a copy of the schema.
struct Planner {
    planned: Schema,
    changes: Vec<SchemaChange>,
    /// The groups that both the file and the schema have.
    existing_group_indexes: Vec<u32>,
}

impl Planner {
    /// Rejects a `backfill` that contradicts an earlier attempt at the same change, which may have taken effect although
    /// it failed. The choice refers to the file's newest group that needed one, and to its inactive groups.
    fn check_backfill(&self, existing_group_count: usize, backfill: bool) -> Result<(), SchemaError> {
        let groups = self.planned.get_groups();
        let existing = self.existing_group_indexes.iter().map(|&index| &groups[index as usize]);
        let chosen = existing.chain(&groups[existing_group_count..]).filter(|group| group.backfill.is_some());
        let newest = chosen.clone().max_by_key(|group| group.index);
        match chosen.filter(|group| !group.is_active).chain(newest).find(|group| group.backfill != Some(backfill)) {
            None => Ok(()),
            Some(group) => Err(SchemaError::BackfillMismatch {
                trigger: self.planned.get_triggers()[group.trigger_index as usize].name.clone(),
                group: group.name.clone(),
                has_backfill: !backfill,
            }),
        }
    }

    fn add_change(&mut self, change: SchemaChange) -> Result<(), SchemaError> {
        self.planned.apply_change(&change)?;
        self.changes.push(change);
        Ok(())
    }

    fn plan_keyspace(
        &mut self,
        name: &str,
        table: &KeyspaceTable,
        regions: HomeRegions<'_>,
    ) -> Result<(), SchemaError> {
        check_name("keyspace", name)?;
        let reject = |reason| Err(SchemaError::InvalidKeyspace { keyspace: name.to_owned(), reason });
        let home_region =
            regions.resolve_home_region(name, table, self.planned.find_keyspace(name.as_bytes()), false)?;
        let definition = table.build_definition(home_region);
        let mut requested = Keyspace { progress_top: table.progress_top, ..resolve_keyspace(0, name, &definition)? };
        (requested.max_amount, requested.progress_above) = (table.max_amount, table.progress_above);
        (requested.hash_tag, requested.is_derived) = (table.hash_tag.clone(), table.derived);
        requested.is_ranked = table.ranked;
        (requested.closes_at, requested.seal_after) = (table.closes_at, table.seal_after);
        // A later `closes_at` cannot make a keyspace sealable: the watermarks do not cover its earlier updates.
        if table.sealable.is_none() && table.closes_at.is_some() {
            requested.is_sealable &= self.planned.find_keyspace(name.as_bytes()).is_none_or(|found| found.is_sealable);
        }
        if table.seal_after.is_some() && requested.get_slot_count().is_none() {
            return reject(format!("seal_after does not apply to type {}: expected slots(n)", requested.lattice_type));
        }
        if table.needs_seal_slot() {
            requested.add_seal_slot()?;
        }
        if table.sealable == Some(false) && matches!(requested.lattice_type, LatticeType::Slots { .. }) {
            return reject("sealable = false does not apply to slots, which always seal when full".to_owned());
        }
        if table.sealable == Some(false) && table.derived {
            return reject("sealable = false contradicts derived, which seals the keyspace".to_owned());
        }
        if self.planned.find_keyspace(name.as_bytes()).is_none() {
            self.add_change(SchemaChange::AddKeyspace { keyspace: name.to_owned(), definition })?;
            if table.needs_seal_slot() {
                self.add_change(SchemaChange::RequireSeal { keyspace: name.to_owned() })?;
            }
            if table.derived {
                self.add_change(SchemaChange::SetDerived { keyspace: name.to_owned() })?;
            }
            self.plan_update_limits(name, table)?;
        }
        self.plan_closes_at(name, table)?;
        self.plan_progress_settings(name, table)?;
        let existing = self.planned.require_keyspace(name)?;
        existing.check_not_retired()?;
        let mut settings = existing.list_settings().into_iter().zip(requested.list_settings());
        let Some((current, requested)) = settings.find(|(current, requested)| current != requested) else {
            return Ok(());
        };
        let [current, requested] = [current, requested]
            .map(|(key, value)| value.map_or_else(|| format!("no {key} setting"), |value| format!("{key} = {value}")));
        Err(SchemaError::Redefined { kind: "keyspace", name: name.to_owned(), current, requested })
    }

    fn plan_closes_at(&mut self, name: &str, table: &KeyspaceTable) -> Result<(), SchemaError> {
        match (self.planned.require_keyspace(name)?.closes_at, table.closes_at) {
            (None, Some(closes_at)) => {
                self.add_change(SchemaChange::SetClosesAt { keyspace: name.to_owned(), closes_at })
            }
            _ => Ok(()),
        }
    }

    fn plan_update_limits(&mut self, name: &str, table: &KeyspaceTable) -> Result<(), SchemaError> {
        self.plan_closes_at(name, table)?;
        if let Some(seal_after) = table.seal_after {
            self.add_change(SchemaChange::SetSealAfter { keyspace: name.to_owned(), seal_after })?;
        }
        if let Some(hash_tag) = table.hash_tag.clone() {
            self.add_change(SchemaChange::SetHashTag { keyspace: name.to_owned(), hash_tag })?;
        }
        let Some(max_amount) = table.max_amount else { return Ok(()) };
        self.add_change(SchemaChange::LimitAmount { keyspace: name.to_owned(), max_amount })
    }

    fn plan_progress_settings(&mut self, name: &str, table: &KeyspaceTable) -> Result<(), SchemaError> {
        let &Keyspace {
            progress_cap: existing_cap, progress_top: existing_top, progress_above: existing_above, ..
        } = self.planned.require_keyspace(name)?;
        if let (None, Some(progress_cap)) = (existing_cap, table.progress_cap) {
            self.add_change(SchemaChange::AddProgressCap { keyspace: name.to_owned(), progress_cap })?;
        }
        if table.ranked && !self.planned.require_keyspace(name)?.is_ranked {
            self.add_change(SchemaChange::SetRanked { keyspace: name.to_owned() })?;
        }
        if let (None, Some(progress_top)) = (existing_top, table.progress_top) {
            self.add_change(SchemaChange::AddProgressTop { keyspace: name.to_owned(), progress_top })?;
        }
        if let (None, Some(progress_above)) = (existing_above, table.progress_above) {
            self.add_change(SchemaChange::AddProgressAbove { keyspace: name.to_owned(), progress_above })?;
        }
        Ok(())
    }

    fn plan_trigger(&mut self, keyspace: &str, name: &str, table: &TriggerTable) -> Result<(), SchemaError> {
        let definition = table.build_definition(name)?;
        let keyspaces = self.planned.get_keyspaces();
        match self.planned.find_trigger(name).filter(|found| keyspaces[found.keyspace_index as usize].name == keyspace)
        {
            Some(existing)
                if existing.condition == definition.condition
                    && existing.path == definition.path
                    && existing.winner_count == table.first =>
            {
                Ok(())
            }
            Some(existing) => Err(SchemaError::Redefined {
                kind: "trigger",
                name: name.to_owned(),
                current: format_condition(&existing.condition, &existing.path, existing.winner_count),
                requested: format_condition(&definition.condition, &definition.path, table.first),
            }),
            None => {
                self.add_change(SchemaChange::AddTrigger {
                    keyspace: keyspace.into(),
                    trigger: name.into(),
                    definition,
                })?;
                let limit =
                    table.first.map(|winner_count| SchemaChange::LimitTrigger { trigger: name.into(), winner_count });
                limit.map_or(Ok(()), |change| self.add_change(change))
            }
        }
    }

    /// A table without `updates` keeps the rule that its trigger has.
    fn plan_rule(
        &mut self,
        file: &SchemaFile,
        [keyspace, trigger]: [&String; 2],
        table: &TriggerTable,
        can_backfill: bool,
    ) -> Result<(), SchemaError> {
        let (Some(definition), Some(entries)) = (table.build_rule_definition(), &table.updates) else { return Ok(()) };
        let existing = self.planned.find_trigger(trigger).expect("the trigger is planned");
        if let Some(rule) = &existing.rule {
            let (current, requested) = (rule.definition.to_string(), definition.to_string());
            if current == requested || self.planned.format_rule(existing).as_ref() == Some(&requested) {
                return Ok(());
            }
            return Err(SchemaError::Redefined { kind: "trigger", name: trigger.clone(), current, requested });
        }
        let result = self.add_change(SchemaChange::AddRule { trigger: trigger.clone(), definition });
        if file.skips_invalid_rules {
            return Ok(());
        }
        result.and_then(|()| self.planned.check_targets_open(trigger)).map_err(|error| match error {
            SchemaError::InvalidRule { entry_index, .. } => {
                let offset = entries[entry_index].span().start;
                SchemaError::InvalidFile(describe_text_error(&file.text, offset, &error.to_string()))
            }
            other => other,
        })?;
        let backfill_error = SchemaError::RuleBackfillRequired { keyspace: keyspace.clone(), trigger: trigger.clone() };
        if can_backfill { Ok(()) } else { Err(backfill_error) }
    }

    fn plan_groups(
        &mut self,
        keyspace: &str,
        trigger: &str,
        groups: &[String],
        is_new_keyspace: bool,
        backfill: Option<bool>,
    ) -> Result<(), SchemaError> {
        for group in groups {
            if let Some(existing) = self.planned.find_group(trigger, group) {
                self.existing_group_indexes.push(existing.index);
                continue;
            }
            self.planned.check_not_dropped(trigger, Some(group))?;
            let (trigger, group) = (trigger.to_owned(), group.clone());
            self.add_change(match backfill {
                // A new keyspace has no old events, so its groups start active whatever the choice.
                _ if is_new_keyspace => SchemaChange::AddGroup { trigger, group, is_active: true },
                Some(false) => SchemaChange::AddGroup { trigger, group, is_active: false },
                Some(true) => SchemaChange::AddGroupWithBackfill { trigger, group },
                None => return Err(SchemaError::BackfillRequired { keyspace: keyspace.to_owned(), trigger, group }),
            })?;
        }
        Ok(())
    }
}
