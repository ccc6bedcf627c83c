//! Reading and writing the TOML form of a schema.

use std::collections::BTreeMap;
use std::fmt;

use latchdb_encoding::describe_text_error;
use latchdb_lattice::LatticeType;
use latchdb_template::{UpdateConfig, UpdateEntry};
use serde::Deserialize;
use toml::Spanned;

use crate::deadline::{deserialize_duration, deserialize_time, format_duration, format_time};
use crate::string_literal::find_character_offset;
use crate::survival::Survives;
use crate::{
    Keyspace, KeyspaceDefinition, RuleDefinition, Schema, SchemaError, SealState, Trigger, TriggerCondition,
    TriggerDefinition,
};

/// The greatest size of a schema file, in bytes.
const FILE_LIMIT: usize = 1 << 20;

/// Tables are sorted by name, so the indexes that a file produces do not depend on its layout.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SchemaFile {
    #[serde(default)]
    pub keyspaces: BTreeMap<String, KeyspaceTable>,
    /// For the positions of errors.
    #[serde(skip)]
    pub text: String,
    /// See `Schema::parse_formatted`.
    #[serde(skip)]
    pub skips_invalid_rules: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a keyspace table with a `type`")]
pub struct KeyspaceTable {
    #[serde(rename = "type")]
    lattice_type: Spanned<String>,
    pub sealable: Option<bool>,
    #[serde(default)]
    requires_seal: bool,
    #[serde(default, deserialize_with = "deserialize_time")]
    pub closes_at: Option<u64>,
    #[serde(default, deserialize_with = "deserialize_duration")]
    pub seal_after: Option<u64>,
    #[serde(default)]
    pub derived: bool,
    #[serde(default)]
    pub ranked: bool,
    pub max_amount: Option<u64>,
    pub hash_tag: Option<String>,
    pub home_region: Option<String>,
    pub(crate) survives: Option<Survives>,
    pub progress_cap: Option<u64>,
    pub progress_top: Option<u32>,
    pub progress_above: Option<u32>,
    #[serde(default)]
    pub triggers: BTreeMap<String, TriggerTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a trigger table with a condition and `groups` or `updates`")]
pub struct TriggerTable {
    at_least: Option<i64>,
    at_most: Option<i64>,
    contains: Option<String>,
    outcome: Option<Outcome>,
    disputed: Option<bool>,
    rank_at_most: Option<u32>,
    pub first: Option<u32>,
    #[serde(default)]
    at: Vec<String>,
    #[serde(default)]
    pub groups: Vec<String>,
    pub updates: Option<Vec<Spanned<UpdateConfig>>>,
    #[serde(default)]
    literals: Vec<String>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Outcome {
    Sealed,
    Conflict,
    Decided,
}

impl SchemaFile {
    pub fn parse(text: &str) -> Result<SchemaFile, SchemaError> {
        if text.len() > FILE_LIMIT {
            return Err(SchemaError::InvalidFile(format!(
                "it has {} bytes: expected at most {FILE_LIMIT}",
                text.len()
            )));
        }
        SchemaFile::parse_accepted(text)
    }

    /// Parses the schema of a cluster. It is the sum of many files, so `FILE_LIMIT` does not apply.
    pub fn parse_accepted(text: &str) -> Result<SchemaFile, SchemaError> {
        let build_error = |offset, reason: &str| SchemaError::InvalidFile(describe_text_error(text, offset, reason));
        let file: SchemaFile = toml::from_str(text)
            .map_err(|error| build_error(error.span().unwrap_or_default().start, error.message()))?;
        for (name, KeyspaceTable { lattice_type, .. }) in &file.keyspaces {
            if let Err(error) = lattice_type.get_ref().parse::<LatticeType>() {
                let offset =
                    lattice_type.span().start + find_character_offset(&text[lattice_type.span()], error.column - 1);
                return Err(build_error(offset, &format!("keyspace {name:?} has an invalid type: {}", error.reason)));
            }
        }
        Ok(SchemaFile { text: text.to_owned(), ..file })
    }
}

impl KeyspaceTable {
    pub fn needs_seal_slot(&self) -> bool {
        self.requires_seal || self.seal_after.is_some()
    }

    pub fn build_definition(&self, home_region: Option<String>) -> KeyspaceDefinition {
        KeyspaceDefinition {
            lattice_type: self.lattice_type.get_ref().clone(),
            is_sealable: self.sealable.unwrap_or(self.closes_at.is_some()) || self.derived,
            home_region,
            progress_cap: self.progress_cap,
        }
    }
}

impl TriggerTable {
    pub fn build_rule_definition(&self) -> Option<RuleDefinition> {
        let updates = self.updates.as_ref()?.iter().map(|config| UpdateEntry::from(config.get_ref())).collect();
        Some(RuleDefinition { updates, literals: self.literals.clone() })
    }

    pub fn build_definition(&self, name: &str) -> Result<TriggerDefinition, SchemaError> {
        let reject = |reason| Err(SchemaError::InvalidTrigger { trigger: name.to_owned(), reason });
        let conditions = [
            self.at_least.map(TriggerCondition::AtLeast),
            self.at_most.map(TriggerCondition::AtMost),
            self.contains.clone().map(TriggerCondition::Contains),
            self.outcome.map(|outcome| match outcome {
                Outcome::Sealed => TriggerCondition::Sealed,
                Outcome::Conflict => TriggerCondition::Conflict,
                Outcome::Decided => TriggerCondition::Decided,
            }),
            self.disputed.map(|_| TriggerCondition::Disputed),
            self.rank_at_most.map(TriggerCondition::RankAtMost),
        ];
        if self.disputed == Some(false) {
            return reject(
                "disputed = false can stop holding: use disputed = true, or outcome = \"sealed\"".to_owned(),
            );
        }
        if self.updates.is_none() && !self.literals.is_empty() {
            return reject("literals requires updates".to_owned());
        }
        let mut conditions: Vec<_> = conditions.into_iter().flatten().collect();
        if conditions.len() != 1 {
            let count = conditions.len();
            return reject(format!(
                "it has {count} conditions: expected one of at_least, at_most, contains, disputed, outcome or rank_at_most"
            ));
        }
        let mut groups: Vec<_> = self.groups.iter().collect();
        groups.sort_unstable();
        if let Some(pair) = groups.windows(2).find(|pair| pair[0] == pair[1]) {
            return reject(format!("group {:?} is listed twice", pair[0]));
        }
        Ok(TriggerDefinition { path: self.at.clone(), condition: conditions.remove(0) })
    }
}

fn quote_string(text: &str) -> toml::Value {
    text.into()
}

/// Omits the spaces if they would exceed `TEXT_LIMIT`. The result is then no longer than the text that was accepted.
fn format_type(lattice_type: &LatticeType) -> String {
    let text = lattice_type.to_string();
    if text.len() > LatticeType::TEXT_LIMIT { text.replace(' ', "") } else { text }
}

fn quote_key(name: &str) -> String {
    if name.contains('.') { quote_string(name).to_string() } else { name.to_owned() }
}

/// Formats the condition as a TOML key and value.
impl fmt::Display for TriggerCondition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            TriggerCondition::AtLeast(bound) => write!(formatter, "at_least = {bound}"),
            TriggerCondition::AtMost(bound) => write!(formatter, "at_most = {bound}"),
            TriggerCondition::Contains(member) => write!(formatter, "contains = {}", quote_string(member)),
            TriggerCondition::RankAtMost(max_rank) => write!(formatter, "rank_at_most = {max_rank}"),
            TriggerCondition::Disputed => formatter.write_str("disputed = true"),
            TriggerCondition::Decided => formatter.write_str("outcome = \"decided\""),
            TriggerCondition::Sealed => formatter.write_str("outcome = \"sealed\""),
            TriggerCondition::Conflict => formatter.write_str("outcome = \"conflict\""),
        }
    }
}

/// Formats a trigger's condition, path and `first` as the content of an inline table.
pub fn format_condition(condition: &TriggerCondition, path: &[String], winner_count: Option<u32>) -> String {
    let limit = winner_count.map(|count| format!(", first = {count}")).unwrap_or_default();
    match path {
        [] => format!("{condition}{limit}"),
        _ => format!("{condition}, at = {}{limit}", toml::Value::from(path.to_vec())),
    }
}

impl Keyspace {
    /// Returns the key of each setting, and its TOML value unless it has the default.
    pub(crate) fn list_settings(&self) -> [(&'static str, Option<String>); 14] {
        let home_region = self.home_region.as_deref().filter(|_| !self.is_spanning());
        let is_slots = matches!(self.lattice_type, LatticeType::Slots { .. });
        let states_sealable = (self.is_sealable || self.closes_at.is_some()) && !is_slots && !self.is_derived;
        [
            ("type", Some(quote_string(&format_type(&self.get_declared_type())).to_string())),
            ("requires_seal", self.requires_seal.then(|| true.to_string())),
            ("seal_after", self.seal_after.map(format_duration)),
            ("closes_at", self.closes_at.map(format_time)),
            ("max_amount", self.max_amount.map(|amount| amount.to_string())),
            ("hash_tag", self.hash_tag.as_deref().map(|tag| quote_string(tag).to_string())),
            ("derived", self.is_derived.then(|| true.to_string())),
            ("sealable", states_sealable.then(|| self.is_sealable.to_string())),
            ("survives", self.is_spanning().then(|| quote_string("region").to_string())),
            ("home_region", home_region.map(|region| quote_string(region).to_string())),
            ("progress_cap", self.progress_cap.map(|cap| cap.to_string())),
            ("ranked", self.is_ranked.then(|| true.to_string())),
            ("progress_top", self.progress_top.map(|count| count.to_string())),
            ("progress_above", self.progress_above.map(|count| count.to_string())),
        ]
    }
}

const MOVE_PREFIX: &str = "# moved: ";
/// Follows the table header of an open keyspace that `schema seal` will close.
pub const SEAL_REQUEST_COMMENT: &str = " # its seal is requested";

/// Returns the source of each finished move by its destination. `text` is a result of `Schema::format_toml`.
pub fn parse_move_sources(text: &str) -> BTreeMap<String, String> {
    let moves = text.lines().filter_map(|line| line.strip_prefix(MOVE_PREFIX)?.split_once(" to "));
    moves.map(|(source, destination)| (destination.to_owned(), source.to_owned())).collect()
}

impl Schema {
    /// Returns a schema file with every definition. A retired keyspace appears only as a comment.
    pub fn format_toml(&self) -> String {
        self.format_toml_with_seal_requests(&[])
    }

    /// Like `format_toml`, with a comment on each open keyspace whose name is in `requested_seals`.
    pub fn format_toml_with_seal_requests(&self, requested_seals: &[String]) -> String {
        let has_spanning_keyspace = self.get_keyspaces().iter().any(Keyspace::is_spanning);
        self.get_keyspaces()
            .iter()
            .map(|keyspace| self.format_keyspace(keyspace, has_spanning_keyspace, requested_seals))
            .chain(self.format_dropped_names())
            .collect::<Vec<_>>()
            .join("\n")
    }

    /// Returns the part of `format_toml` that defines `keyspace`.
    pub fn format_keyspace_table(&self, keyspace: &Keyspace) -> String {
        self.format_keyspace(keyspace, self.get_keyspaces().iter().any(Keyspace::is_spanning), &[])
    }

    fn format_keyspace(&self, keyspace: &Keyspace, has_spanning_keyspace: bool, requested_seals: &[String]) -> String {
        if keyspace.is_retired {
            let move_comment =
                keyspace.moved_to.as_ref().map(|name| format!("{MOVE_PREFIX}{} to {name}\n", keyspace.name));
            return format!("# retired: {}\n{}", keyspace.name, move_comment.unwrap_or_default());
        }
        if keyspace.is_receiving_keys() {
            return format!("# destination of an unfinished move: {}\n", keyspace.name);
        }
        let comment = match keyspace.seal_state {
            SealState::Open if requested_seals.contains(&keyspace.name) => SEAL_REQUEST_COMMENT,
            SealState::Open => "",
            SealState::Sealing => " # closed, and its seal is in progress",
            SealState::Sealed => " # sealed",
        };
        let header = format!("[keyspaces.{}]{comment}\n", quote_key(&keyspace.name));
        let settings =
            keyspace.list_settings().into_iter().filter_map(|(key, value)| Some(format!("{key} = {}\n", value?)));
        let triggers = self.iter_triggers(keyspace).map(|trigger| self.format_trigger(trigger));
        let is_override = keyspace.overrides_spanning_default() && has_spanning_keyspace;
        let settings = settings.chain(is_override.then(|| "survives = \"failure_group\"\n".to_owned()));
        std::iter::once(header).chain(settings).chain(triggers).collect()
    }

    fn format_trigger(&self, trigger: &Trigger) -> String {
        let groups = self.iter_groups(trigger).filter(|group| !group.is_built_in());
        let groups = toml::Value::from(Vec::from_iter(groups.map(|group| group.name.as_str())));
        let rule = self.format_rule(trigger).map(|text| format!(", {text}")).unwrap_or_default();
        let condition = format_condition(&trigger.condition, &trigger.path, trigger.winner_count);
        format!("triggers.{} = {{ {condition}, groups = {groups}{rule} }}\n", quote_key(&trigger.name))
    }
}
