//! Gives a keyspace the same `survives` in every shard, although each shard derives the default from its own members.

use std::collections::BTreeMap;

use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::AdminRequest;
use latchdb_schema::Schema;

use crate::connection::Connection;
use crate::schema_change::is_rejection;
use crate::shard_schemas::ShardSchema;
use crate::shards::{Shards, format_shards};

/// Returns the shards without spanning members. For one that `schemas` lacks, it relies on the replica at `--address`.
pub fn list_ordinary_shards(shards: &Shards<'_>, schemas: &[(usize, ShardSchema)]) -> Vec<usize> {
    let has_spanning_member = |_, connection: &Connection| {
        Ok(connection.get_status()?.members.iter().any(|member| member.region == SPANNING_REGION_NAME))
    };
    let replies =
        BTreeMap::from_iter(shards.run_on_shards(schemas.iter().map(|&(index, _)| index), has_spanning_member).values);
    let is_listed = |index| shards.get_replicas().iter().any(|replica| replica.shard == index && replica.is_spanning);
    let is_ordinary = |&index: &usize| !replies.get(&index).copied().unwrap_or_else(|| is_listed(index));
    shards.list_indexes().filter(is_ordinary).collect()
}

/// Returns the form of `request` for each shard of `schemas` that needs an explicit `survives`. A keyspace that the shard lacks
/// gets the value of the first shard that has it. If none does, the default is `"region"` only without `ordinary_indexes`.
pub fn resolve_survival(
    shards: &Shards<'_>,
    schemas: &[(usize, ShardSchema)],
    ordinary_indexes: &[usize],
    request: &AdminRequest,
) -> anyhow::Result<BTreeMap<usize, AdminRequest>> {
    let (text, destination) = match request {
        AdminRequest::ApplySchema { schema, .. } | AdminRequest::PlanSchema { schema, .. } => (schema, None),
        AdminRequest::MoveKeyspace { schema, destination, .. } => (schema, Some(destination)),
        _ => return Ok(BTreeMap::new()),
    };
    // A shard reports a syntax error with its position in the original text.
    if ordinary_indexes.len() == shards.list_indexes().len() || !Schema::has_valid_syntax(text) {
        return Ok(BTreeMap::new());
    }
    let (file, mut decisions): (toml::Table, _) = (text.parse()?, Vec::new());
    for (name, table) in file.get("keyspaces").and_then(toml::Value::as_table).into_iter().flatten() {
        let has_setting = table.get("survives").or(table.get("home_region")).is_some();
        let is_created = destination.is_none_or(|destination| destination == name)
            && schemas.iter().any(|(_, schema)| !schema.has_name(name));
        if has_setting || !is_created {
            continue;
        }
        let is_spanning = match schemas.iter().find(|(_, schema)| schema.has_name(name)) {
            None if ordinary_indexes.is_empty() => continue,
            None => {
                eprintln!(
                    "warning: keyspace {name:?} gets survives = \"failure_group\", for lack of spanning members in {}",
                    format_shards(ordinary_indexes)
                );
                false
            }
            Some((_, schema)) if let Some(keyspace) = schema.find_keyspace(name) => keyspace.is_spanning(),
            Some((index, _)) => is_spanning_destination(shards.get_connection(*index)?, request, &file)?,
        };
        decisions.push((name.as_str(), is_spanning));
    }
    let mut requests = BTreeMap::new();
    for (index, schema) in schemas {
        let missing = Vec::from_iter(decisions.iter().copied().filter(|(name, _)| !schema.has_name(name)));
        let mut request = request.clone();
        if let AdminRequest::ApplySchema { schema, .. }
        | AdminRequest::PlanSchema { schema, .. }
        | AdminRequest::MoveKeyspace { schema, .. } = &mut request
            && !missing.is_empty()
        {
            *schema = format_with_survival(file.clone(), &missing)?;
            requests.insert(*index, request);
        }
    }
    Ok(requests)
}

/// The schema of a shard omits the definition of an unfinished move's destination, but a dry run rejects any other.
fn is_spanning_destination(
    connection: &Connection,
    request: &AdminRequest,
    file: &toml::Table,
) -> anyhow::Result<bool> {
    let AdminRequest::MoveKeyspace { source, destination, .. } = request.clone() else { return Ok(false) };
    let schema = format_with_survival(file.clone(), &[(&destination, true)])?;
    match connection.retry_request(&AdminRequest::PlanMove { source, destination, schema }).map_err(Into::into) {
        Err(error) if is_rejection(&error) => Ok(false),
        result => result.map(|_| true),
    }
}

/// Each of `decisions` is the name of a keyspace of `file`, and whether it survives a region.
fn format_with_survival(mut file: toml::Table, decisions: &[(&str, bool)]) -> anyhow::Result<String> {
    for &(name, is_spanning) in decisions {
        if let Some(table) = file["keyspaces"][name].as_table_mut() {
            table.insert("survives".to_owned(), if is_spanning { "region" } else { "failure_group" }.into());
        }
    }
    Ok(toml::to_string(&file)?)
}
