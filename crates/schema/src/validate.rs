//! The rules for one name or one definition.

use latchdb_lattice::{LatticeType, Threshold, TypeError};

use crate::progress::check_progress_cap;
use crate::ranked::check_rank_trigger;
use crate::{Keyspace, KeyspaceDefinition, RuleWrites, SchemaError, SealState, Trigger, TriggerCondition};

const NAME_LIMIT: usize = 64;
/// The greatest value of `first`. Every replica keeps about 160 bytes for each winner.
const WINNER_LIMIT: u32 = 1_000_000;
/// The greatest length of a path segment or a `contains` member, in bytes.
const MEMBER_LIMIT: usize = 1024;

pub fn check_name(kind: &'static str, name: &str) -> Result<(), SchemaError> {
    let is_allowed = |character: &char| character.is_ascii_alphanumeric() || matches!(character, '_' | '-' | '.');
    let reason = if name.starts_with('$') {
        "the prefix \"$\" is reserved for built-in names".to_owned()
    } else if let Some(character) = name.chars().find(|character| !is_allowed(character)) {
        format!("it contains {character:?}; expected ASCII letters, digits, \"_\", \"-\" and \".\"")
    } else if !(1..=NAME_LIMIT).contains(&name.len()) {
        format!("it has {} characters; expected 1 to {NAME_LIMIT}", name.len())
    } else {
        return Ok(());
    };
    Err(SchemaError::InvalidName { kind, name: name.chars().take(2 * NAME_LIMIT).collect(), reason })
}

/// Validates `definition` and returns its keyspace, without triggers.
pub fn resolve_keyspace(index: u32, name: &str, definition: &KeyspaceDefinition) -> Result<Keyspace, SchemaError> {
    let reject = |reason| SchemaError::InvalidKeyspace { keyspace: name.to_owned(), reason };
    let KeyspaceDefinition { lattice_type: text, is_sealable, home_region, progress_cap } = definition.clone();
    let lattice_type: LatticeType = text
        .parse()
        .map_err(|error| reject(format!("invalid type {:?}: {error}", &text[..text.floor_char_boundary(256)])))?;
    if let Some(cap) = progress_cap {
        check_progress_cap(&lattice_type, cap).map_err(reject)?;
    }
    Ok(Keyspace {
        index,
        name: name.to_owned(),
        is_sealable: is_sealable || matches!(lattice_type, LatticeType::Slots { .. }),
        lattice_type,
        home_region,
        progress_cap,
        progress_top: None,
        progress_above: None,
        is_ranked: false,
        requires_seal: false,
        max_amount: None,
        hash_tag: None,
        seal_state: SealState::Open,
        closes_at: None,
        seal_after: None,
        is_retiring: false,
        is_retired: false,
        moved_to: None,
        moved_from: None,
        trigger_indexes: Vec::new(),
        is_derived: false,
        has_rules: false,
        rule_writes: RuleWrites::Absent,
    })
}

pub fn check_trigger(keyspace: &Keyspace, trigger: &Trigger) -> Result<(), SchemaError> {
    match trigger.condition.as_threshold() {
        Some(threshold) => check_threshold(keyspace, trigger, &threshold),
        None if let Some(max_rank) = trigger.get_max_rank() => check_rank_trigger(keyspace, trigger, max_rank),
        None => check_outcome(keyspace, trigger),
    }
    .map_err(|reason| SchemaError::InvalidTrigger { trigger: trigger.name.clone(), reason })
}

pub fn check_winner_count(trigger: &Trigger, winner_count: u32) -> Result<(), SchemaError> {
    let reason = if trigger.condition.as_threshold().is_none() {
        format!("first does not apply to {}: expected at_least, at_most or contains", trigger.condition)
    } else if !(1..=WINNER_LIMIT).contains(&winner_count) {
        format!("first is {winner_count}: expected 1 to {WINNER_LIMIT}")
    } else {
        return Ok(());
    };
    Err(SchemaError::InvalidTrigger { trigger: trigger.name.clone(), reason })
}

/// A trigger has no effect until it has a group, so a race without one would record no order.
pub fn check_race_has_group(trigger: &Trigger) -> Result<(), SchemaError> {
    if trigger.winner_count.is_none() || !trigger.group_indexes.is_empty() {
        return Ok(());
    }
    let reason = "groups is empty: a trigger with first needs a group to record the order of its keys".to_owned();
    Err(SchemaError::InvalidTrigger { trigger: trigger.name.clone(), reason })
}

fn check_threshold(keyspace: &Keyspace, trigger: &Trigger, threshold: &Threshold<'_>) -> Result<(), String> {
    let member = if let Threshold::Contains(member) = threshold { Some(*member) } else { None };
    if let Some(length) = trigger.iter_path().chain(member).map(<[u8]>::len).find(|&length| length > MEMBER_LIMIT) {
        return Err(format!("a member in `at` or `contains` has {length} bytes: expected at most {MEMBER_LIMIT}"));
    }
    let declared_type = keyspace.get_declared_type();
    let target = declared_type.resolve_path(trigger.iter_path()).map_err(|error| error.to_string())?;
    target.check_threshold(threshold).map_err(|error| match error {
        TypeError::WrongOperation { .. } => {
            let alternative = match target {
                LatticeType::Max | LatticeType::Counter | LatticeType::Tally { .. } => "use at_least",
                LatticeType::Min => "use at_most",
                LatticeType::Set | LatticeType::Map(_) => "use at_least or contains",
                LatticeType::Slots { .. } | LatticeType::Top { .. } => "use outcome",
                LatticeType::Record(_) => "select a field with `at`",
            };
            format!("{} does not apply to type {target}: {alternative}", trigger.condition)
        }
        other => other.to_string(),
    })?;
    // A feed lists keys that have been written, so it cannot deliver a condition that holds for all others too.
    if latchdb_lattice::Value::Bottom.meets_threshold(target, threshold) {
        return Err(format!("{} holds for every key before its first update: expected 1 or more", trigger.condition));
    }
    Ok(())
}

fn check_outcome(keyspace: &Keyspace, trigger: &Trigger) -> Result<(), String> {
    let is_slots = matches!(keyspace.lattice_type, LatticeType::Slots { .. });
    if !trigger.path.is_empty() && trigger.condition == TriggerCondition::Disputed {
        Err("`at` does not apply to disputed, which covers every slot of a key".to_owned())
    } else if !trigger.path.is_empty() {
        Err("`at` does not apply to an outcome, because a key is sealed as a whole".to_owned())
    } else if trigger.condition != TriggerCondition::Sealed && !is_slots {
        Err(format!("{} requires type slots(n), but the type is {}", trigger.condition, keyspace.lattice_type))
    } else if !keyspace.is_sealable {
        Err(format!("{} requires sealable = true on keyspace {:?}", trigger.condition, keyspace.name))
    } else {
        Ok(())
    }
}

impl Keyspace {
    pub(crate) fn check_not_retired(&self) -> Result<(), SchemaError> {
        if self.is_retired { Err(SchemaError::Retired { keyspace: self.name.clone() }) } else { Ok(()) }
    }
}
