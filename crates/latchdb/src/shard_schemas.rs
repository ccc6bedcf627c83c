//! Reads the schema of each shard, and compares them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_schema::{Keyspace, KeyspaceDefinition, SEAL_REQUEST_COMMENT, Schema, SchemaChange, parse_move_sources};

use crate::connection::{Connection, build_response_error};
use crate::shards::{ShardResults, Shards, format_shards};

const RETIRED_PREFIX: &str = "# retired: ";
const DESTINATION_PREFIX: &str = "# destination of an unfinished move: ";

/// The reply of one shard to `GetSchema`.
pub struct ShardSchema {
    pub text: String,
    /// It omits `retired_names` and `destination_names`.
    pub schema: Schema,
    /// See `AdminResponse::ConfirmedSchema`. `None` if the schema is not confirmed.
    pub group_count: Option<u32>,
    pub retired_names: BTreeSet<String>,
    /// The destinations of unfinished moves.
    pub destination_names: BTreeSet<String>,
    /// The source of each finished move, by its destination.
    move_sources: BTreeMap<String, String>,
}

impl ShardSchema {
    pub fn fetch(connection: &Connection) -> anyhow::Result<ShardSchema> {
        ShardSchema::parse_text(connection.fetch_schema_text()?, None)
    }

    fn parse_text(text: String, group_count: Option<u32>) -> anyhow::Result<ShardSchema> {
        let [retired_names, destination_names] = [RETIRED_PREFIX, DESTINATION_PREFIX]
            .map(|prefix| text.lines().filter_map(|line| line.strip_prefix(prefix)).map(str::to_owned).collect());
        let move_sources = parse_move_sources(&text);
        Ok(ShardSchema {
            schema: Schema::parse_formatted(&text)?,
            text,
            group_count,
            retired_names,
            destination_names,
            move_sources,
        })
    }

    /// Like `fetch`, but the result has every change that the shard had made before the call.
    pub fn fetch_confirmed(connection: &Connection) -> anyhow::Result<ShardSchema> {
        match connection.retry_request(&AdminRequest::GetConfirmedSchema)? {
            AdminResponse::ConfirmedSchema { text, group_count } => ShardSchema::parse_text(text, Some(group_count)),
            response => Err(build_response_error(&response)),
        }
    }

    /// Finds neither a retired keyspace nor the destination of an unfinished move.
    pub fn find_keyspace(&self, name: &str) -> Option<&Keyspace> {
        self.schema.find_keyspace(name.as_bytes())
    }

    /// Whether the shard has ever created a keyspace with `name`.
    pub fn has_name(&self, name: &str) -> bool {
        self.find_keyspace(name).is_some() || self.retired_names.contains(name) || self.destination_names.contains(name)
    }

    /// Whether the shard has moved `source` to `destination`, and has since moved or retired that too.
    pub fn is_move_superseded(&self, source: &str, destination: &str) -> bool {
        self.retired_names.contains(destination)
            && self.move_sources.get(destination).is_some_and(|name| name == source)
    }

    /// Yields the source and the destination of each finished move that has led to the keyspace `name`, newest first.
    fn iter_moves_into(&self, name: &str) -> impl Iterator<Item = (&String, &String)> {
        let find_move =
            |name: &str| self.move_sources.get_key_value(name).map(|(destination, source)| (source, destination));
        std::iter::successors(find_move(name), move |(source, _)| find_move(source))
    }

    /// Yields each name for which `has_name` holds.
    pub fn iter_names(&self) -> impl Iterator<Item = &String> {
        let names = self.schema.get_keyspaces().iter().map(|keyspace| &keyspace.name);
        names.chain(&self.retired_names).chain(&self.destination_names)
    }
}

/// Asks every shard, whatever `--shard` selects.
pub fn fetch_shard_schemas(shards: &Shards<'_>) -> ShardResults<ShardSchema> {
    shards.run_on_shards(shards.list_indexes(), |_, connection| ShardSchema::fetch(connection))
}

/// Fails if adding the file `text` to one of the shards `indexes` would create an empty destination of a move that another
/// shard has finished, while that shard still has the keys in its source. A restore from a fallback backup leaves such shards.
pub fn check_missing_moves(schemas: &[(usize, ShardSchema)], indexes: &[usize], text: &str) -> anyhow::Result<()> {
    // A shard reports a syntax error with its position.
    let Ok(file) = text.parse::<toml::Table>() else { return Ok(()) };
    let names =
        Vec::from_iter(file.get("keyspaces").and_then(toml::Value::as_table).into_iter().flat_map(toml::Table::keys));
    for (index, schema) in schemas.iter().filter(|(index, _)| indexes.contains(index)) {
        let missing_names = names.iter().filter(|name| !schema.has_name(name));
        let mut moves =
            missing_names.flat_map(|name| schemas.iter().flat_map(|(_, other)| other.iter_moves_into(name)));
        if let Some((source, destination)) =
            moves.find(|(source, _)| schema.has_name(source) && !schema.retired_names.contains(*source))
        {
            bail!(
                "shard {index} has not moved keyspace {source:?} to {destination:?}: repeat each `schema move` that it \
                 lacks, oldest first"
            );
        }
    }
    Ok(())
}

/// Returns the schema file `text` without the keyspaces other than `name`.
pub fn extract_keyspace(text: &str, name: &str) -> anyhow::Result<String> {
    filter_keyspaces(text, |other| other == name)
}

/// Returns the schema file `text` with only the keyspaces whose name `is_kept`.
pub fn filter_keyspaces(text: &str, is_kept: impl Fn(&str) -> bool) -> anyhow::Result<String> {
    let mut file: toml::Table = text.parse()?;
    if let Some(tables) = file.get_mut("keyspaces").and_then(toml::Value::as_table_mut) {
        tables.retain(|name, _| is_kept(name));
    }
    Ok(toml::to_string(&file)?)
}

/// Fails with every definition, seal and unfinished move that only some of `schemas` have. Each is the text of one shard.
pub fn require_equal_schemas(schemas: &[(usize, String)]) -> anyhow::Result<()> {
    compare_schemas(schemas, |_| {})
}

/// Like `require_equal_schemas`, but ignores `survives`, on which no update or event depends. It also ignores a requested seal,
/// which a restored shard begins only after the replay.
pub fn require_compatible_schemas(schemas: &[(usize, String)]) -> anyhow::Result<()> {
    let schemas = Vec::from_iter(schemas.iter().map(|(index, text)| (*index, text.replace(SEAL_REQUEST_COMMENT, ""))));
    compare_schemas(&schemas, |definition| drop(definition.home_region.take_if(|name| name == SPANNING_REGION_NAME)))
}

fn compare_schemas(
    schemas: &[(usize, String)],
    normalize_definition: fn(&mut KeyspaceDefinition),
) -> anyhow::Result<()> {
    let mut shards_by_property = BTreeMap::<String, Vec<usize>>::new();
    for (index, text) in schemas {
        let definitions = Schema::plan_genesis(text, false)?.into_iter().map(|mut change| {
            if let SchemaChange::AddKeyspace { definition, .. } = &mut change {
                normalize_definition(definition);
            }
            describe_definition(&change)
        });
        let is_state =
            |line: &&str| line.starts_with(DESTINATION_PREFIX) || line.starts_with('[') && line.contains("] # ");
        let states = text.lines().filter(is_state).map(str::to_owned);
        definitions.chain(states).for_each(|property| shards_by_property.entry(property).or_default().push(*index));
    }
    shards_by_property.retain(|_, indexes| indexes.len() < schemas.len());
    if shards_by_property.is_empty() {
        return Ok(());
    }
    let format_line =
        |(description, indexes): (_, Vec<usize>)| format!("\n  only {}: {description}", format_shards(&indexes));
    bail!(
        "the shards have different schemas, so repeat the interrupted `latchdb schema` command. If one keyspace has two \
         definitions, move or retire it:{}",
        String::from_iter(shards_by_property.into_iter().map(format_line))
    )
}

/// Adds the settings that the report of `change` omits.
fn describe_definition(change: &SchemaChange) -> String {
    let settings = match change {
        SchemaChange::AddKeyspace { definition, .. } => vec![
            definition.is_sealable.then(|| "sealable = true".to_owned()),
            definition.home_region.as_deref().map(|region| match region {
                SPANNING_REGION_NAME => "survives = \"region\"".to_owned(),
                _ => format!("home_region = {region:?}"),
            }),
            definition.progress_cap.map(|cap| format!("progress_cap = {cap}")),
        ],
        SchemaChange::AddTrigger { definition, .. } => vec![
            Some(definition.condition.to_string()),
            (!definition.path.is_empty()).then(|| format!("at = {:?}", definition.path)),
        ],
        SchemaChange::AddRule { definition, .. } => vec![Some(definition.to_string())],
        _ => Vec::new(),
    };
    Vec::from_iter(std::iter::once(change.to_string()).chain(settings.into_iter().flatten())).join(", ")
}
