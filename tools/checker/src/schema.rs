//! The checker's own reading of a schema file.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::CheckError;
use crate::history::Threshold;
use crate::ranked::define_mirror;
use crate::rules::UpdateTemplate;

const MAX_TYPE_DEPTH: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct Schema {
    keyspaces: BTreeMap<String, Keyspace>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Keyspace {
    pub name: String,
    pub value_type: Type,
    pub is_sealable: bool,
    pub requires_seal: bool,
    pub seal_after_us: Option<u64>,
    pub progress_cap: Option<i64>,
    pub progress_top: Option<usize>,
    /// The greater of the settings `progress_above` and `progress_top`.
    pub progress_above: Option<usize>,
    pub triggers: Vec<Trigger>,
    pub is_derived: bool,
    pub is_ranked: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Type {
    Tally { cap: Option<i64> },
    Counter,
    Max,
    Min,
    Set,
    Slots(u32),
    Top(usize),
    Map(Box<Type>),
    Record(Vec<(String, Type)>),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Trigger {
    pub name: String,
    pub path: Vec<String>,
    pub condition: TriggerCondition,
    pub winner_count: Option<u32>,
    pub groups: Vec<String>,
    pub updates: Vec<UpdateTemplate>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum TriggerCondition {
    Threshold(Threshold),
    Sealed,
    Conflict,
    Disputed,
    Decided,
    RankAtMost(u32),
}

#[derive(Deserialize)]
struct SchemaFile {
    #[serde(default)]
    keyspaces: BTreeMap<String, KeyspaceTable>,
}

/// Unknown fields are errors, because they could change what the answers mean.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyspaceTable {
    #[serde(rename = "type")]
    type_text: String,
    #[serde(default)]
    sealable: bool,
    #[serde(default)]
    requires_seal: bool,
    seal_after: Option<String>,
    /// The clock of a history has an arbitrary origin, so its recorder adds a `KeyspaceSeal` that begins at this time.
    closes_at: Option<toml::Value>,
    progress_cap: Option<i64>,
    progress_top: Option<usize>,
    progress_above: Option<usize>,
    /// A home region changes where updates are accepted, and none of the guarantees.
    #[serde(default, rename = "home_region")]
    _home_region: Option<String>,
    /// It changes which faults are survived, and no answer.
    #[serde(default, rename = "survives")]
    _survives: Option<String>,
    /// An update above it is rejected, and the history says so.
    #[serde(default, rename = "max_amount")]
    _max_amount: Option<u64>,
    /// Likewise for a key without it.
    #[serde(default, rename = "hash_tag")]
    _hash_tag: Option<String>,
    #[serde(default)]
    triggers: BTreeMap<String, TriggerTable>,
    #[serde(default)]
    derived: bool,
    #[serde(default)]
    ranked: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TriggerTable {
    #[serde(default, rename = "at")]
    path: Vec<String>,
    at_least: Option<i64>,
    at_most: Option<i64>,
    contains: Option<String>,
    outcome: Option<String>,
    #[serde(default)]
    disputed: bool,
    first: Option<u32>,
    rank_at_most: Option<u32>,
    #[serde(default)]
    groups: Vec<String>,
    #[serde(default)]
    updates: Vec<UpdateTemplate>,
    /// It changes only which updates are rejected.
    #[serde(default, rename = "literals")]
    _literals: Vec<String>,
}

impl Schema {
    /// Parses the TOML text of a schema file.
    pub fn parse(text: &str) -> Result<Schema, CheckError> {
        let file: SchemaFile = toml::from_str(text).map_err(|error| CheckError::Schema(error.to_string()))?;
        let mut schema = Schema::default();
        for (name, table) in file.keyspaces {
            let keyspace = build_keyspace(&name, table)
                .map_err(|message| CheckError::Schema(format!("keyspace {name:?}: {message}")))?;
            let mirror = keyspace.is_ranked.then(|| define_mirror(&keyspace));
            schema.keyspaces.extend(mirror.map(|mirror| (mirror.name.clone(), mirror)));
            schema.keyspaces.insert(name, keyspace);
        }
        Ok(schema)
    }

    /// Adds the keyspaces of `other`. A keyspace that both define must have one definition.
    pub(crate) fn merge(&mut self, other: Schema) -> Result<(), CheckError> {
        for (name, keyspace) in other.keyspaces {
            if self.keyspaces.get(&name).is_some_and(|existing| *existing != keyspace) {
                return Err(CheckError::Schema(format!("two history files define keyspace {name:?} differently")));
            }
            self.keyspaces.insert(name, keyspace);
        }
        Ok(())
    }

    pub(crate) fn iter_keyspaces(&self) -> impl Iterator<Item = &Keyspace> {
        self.keyspaces.values()
    }

    pub(crate) fn find_keyspace_of(&self, key: &str) -> Option<&Keyspace> {
        self.keyspaces.get(key.split_once(':')?.0)
    }

    pub(crate) fn find_trigger(&self, name: &str) -> Option<(&Keyspace, &Trigger)> {
        self.keyspaces.values().find_map(|keyspace| Some((keyspace, keyspace.find_trigger(name)?)))
    }
}

impl Keyspace {
    pub fn find_trigger(&self, name: &str) -> Option<&Trigger> {
        self.triggers.iter().find(|trigger| trigger.name == name)
    }
}

impl Type {
    /// The type that the `AT` segment `segment` leads to.
    pub fn get_child(&self, segment: &str) -> Option<&Type> {
        match self {
            Type::Map(member_type) => Some(member_type),
            Type::Record(fields) => fields.iter().find(|(name, _)| name == segment).map(|(_, field_type)| field_type),
            _ => None,
        }
    }

    pub fn resolve_path(&self, path: &[String]) -> Option<&Type> {
        path.iter().try_fold(self, |current, segment| current.get_child(segment))
    }

    pub fn is_number(&self) -> bool {
        matches!(self, Type::Tally { .. } | Type::Counter | Type::Max | Type::Min)
    }

    /// The type of the scores, if the members of this type have ranks.
    pub fn get_score_type(&self) -> Option<&Type> {
        match self {
            Type::Top(_) => Some(&Type::Max),
            Type::Map(member_type) if member_type.is_number() => Some(member_type),
            _ => None,
        }
    }
}

fn build_keyspace(name: &str, mut table: KeyspaceTable) -> Result<Keyspace, String> {
    table.requires_seal |= table.seal_after.is_some();
    table.sealable |= table.closes_at.is_some();
    let seal_after = table.seal_after.as_deref().map(humantime::parse_duration).transpose();
    let seal_after = seal_after.map_err(|error| format!("cannot parse seal_after: {error}"))?;
    let text = &table.type_text;
    let value_type = parse_type(text, 0).ok_or_else(|| format!("cannot parse type {text:?}"))?;
    let triggers = table.triggers.into_iter().map(|(name, table)| build_trigger(name, table, &value_type));
    Ok(Keyspace {
        name: name.to_owned(),
        seal_after_us: seal_after.map(|duration| duration.as_micros() as u64),
        triggers: triggers.collect::<Result<_, _>>()?,
        value_type,
        is_sealable: table.sealable || table.derived,
        is_derived: table.derived,
        is_ranked: table.ranked,
        requires_seal: table.requires_seal,
        progress_cap: table.progress_cap,
        progress_top: table.progress_top,
        progress_above: table.progress_above.max(table.progress_top),
    })
}

fn build_trigger(name: String, table: TriggerTable, value_type: &Type) -> Result<Trigger, String> {
    let condition = match (table.at_least, table.at_most, table.contains, table.outcome.as_deref()) {
        (Some(bound), None, None, None) => TriggerCondition::Threshold(Threshold::AtLeast(bound)),
        (None, Some(bound), None, None) => TriggerCondition::Threshold(Threshold::AtMost(bound)),
        (None, None, Some(member), None) => TriggerCondition::Threshold(Threshold::Contains(member)),
        (None, None, None, Some("sealed")) => TriggerCondition::Sealed,
        (None, None, None, Some("conflict")) => TriggerCondition::Conflict,
        (None, None, None, Some("decided")) => TriggerCondition::Decided,
        (None, None, None, None) if table.disputed => TriggerCondition::Disputed,
        (None, None, None, None) if let Some(max_rank) = table.rank_at_most => TriggerCondition::RankAtMost(max_rank),
        _ => {
            return Err(format!(
                "trigger {name:?} needs one of at_least, at_most, contains, disputed, outcome and rank_at_most"
            ));
        }
    };
    if value_type.resolve_path(&table.path).is_none() {
        return Err(format!("trigger {name:?} has path {:?}, which the type does not contain", table.path));
    }
    table.updates.iter().try_for_each(UpdateTemplate::check_fields)?;
    Ok(Trigger {
        name,
        path: table.path,
        condition,
        winner_count: table.first,
        groups: table.groups,
        updates: table.updates,
    })
}

fn parse_type(text: &str, depth: usize) -> Option<Type> {
    if depth > MAX_TYPE_DEPTH {
        return None;
    }
    let (name, argument) = match text.split_once('(') {
        Some((name, rest)) => (name, Some(rest.trim_end().strip_suffix(')')?.trim())),
        None => (text, None),
    };
    Some(match (name.trim(), argument) {
        ("tally", None) => Type::Tally { cap: None },
        ("tally", Some(cap)) => Type::Tally { cap: Some(cap.parse().ok()?) },
        ("counter", None) => Type::Counter,
        ("max", None) => Type::Max,
        ("min", None) => Type::Min,
        ("set", None) => Type::Set,
        ("slots", Some(slot_count)) if depth == 0 => Type::Slots(slot_count.parse().ok()?),
        ("top", Some(capacity)) => Type::Top(capacity.parse().ok()?),
        ("map", Some(member_type)) => Type::Map(Box::new(parse_type(member_type, depth + 1)?)),
        ("record", Some(fields)) => Type::Record(parse_fields(fields, depth + 1)?),
        _ => return None,
    })
}

fn parse_fields(text: &str, depth: usize) -> Option<Vec<(String, Type)>> {
    let mut open_count = 0_i32;
    let is_separator = |character| {
        open_count += i32::from(character == '(') - i32::from(character == ')');
        character == ',' && open_count == 0
    };
    let parse_field = |field: &str| {
        let (name, type_text) = field.split_once(':')?;
        Some((name.trim().to_owned(), parse_type(type_text, depth)?))
    };
    text.split(is_separator).map(parse_field).collect()
}
