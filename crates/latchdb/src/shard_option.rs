//! Keeps `--shard` from giving one shard a change that the others could never follow.

use anyhow::{Context, ensure};
use latchdb_command::admin::{AdminRequest, AdminResponse};

use crate::connection::{Connection, build_response_error};
use crate::schema_change::ARBITER_INDEX;
use crate::shard_schemas::{ShardSchema, extract_keyspace};
use crate::shards::Shards;

/// Fails unless the shard `index` may get `request` alone. `schemas` are those of the reachable shards.
pub fn check_shard_option(
    shards: &Shards<'_>,
    schemas: &[(usize, ShardSchema)],
    index: usize,
    request: &AdminRequest,
) -> anyhow::Result<()> {
    match request {
        AdminRequest::ApplySchema { schema, backfill } if index != ARBITER_INDEX => {
            require_definitions(shards.get_connection(ARBITER_INDEX)?, schema.clone(), *backfill)
        }
        // A shard that lacks `source` cannot take part in a move, so this also reunites a keyspace that has two names.
        AdminRequest::MoveKeyspace { source, destination, schema } => {
            let deciding_indexes = if index == ARBITER_INDEX { shards.list_indexes() } else { 0..ARBITER_INDEX + 1 };
            for other_index in deciding_indexes.filter(|&other_index| other_index != index) {
                let is_reachable = schemas.iter().any(|(found_index, _)| *found_index == other_index);
                let fetch_schema = || ShardSchema::fetch_confirmed(shards.get_connection(other_index)?);
                let other =
                    is_reachable.then(fetch_schema).transpose().with_context(|| format!("shard {other_index}"))?;
                ensure!(
                    other.is_some_and(|other| {
                        other.find_keyspace(source).is_none() && !other.destination_names.contains(source)
                    }),
                    "shard {other_index} has not finished a move of keyspace {source:?}: run the command without --shard"
                );
            }
            match index {
                ARBITER_INDEX => Ok(()),
                _ => require_definitions(
                    shards.get_connection(ARBITER_INDEX)?,
                    extract_keyspace(schema, destination)?,
                    None,
                ),
            }
        }
        AdminRequest::CancelMove { source } if index != ARBITER_INDEX => {
            let arbiter = ShardSchema::fetch_confirmed(shards.get_connection(ARBITER_INDEX)?)?;
            for name in ShardSchema::fetch(shards.get_connection(index)?)?.destination_names {
                ensure!(
                    !arbiter.destination_names.contains(&name),
                    "shard {ARBITER_INDEX} has not cancelled the move to {name:?}: run the command without --shard"
                );
                ensure!(
                    arbiter.find_keyspace(&name).is_none() || arbiter.find_keyspace(source).is_some(),
                    "shard {ARBITER_INDEX} has finished the move to {name:?}: repeat `schema move`"
                );
            }
            Ok(())
        }
        _ => Ok(()),
    }
}

/// Fails unless `arbiter` has every definition of the file `schema`.
fn require_definitions(arbiter: &Connection, schema: String, backfill: Option<bool>) -> anyhow::Result<()> {
    let response = arbiter.retry_request(&AdminRequest::PlanSchema { schema, backfill });
    match response.with_context(|| format!("shard {ARBITER_INDEX}"))? {
        AdminResponse::Done(changes) => {
            ensure!(
                changes.is_empty(),
                "shard {ARBITER_INDEX} must change first, and {}: run the command without --shard",
                changes[0]
            );
            Ok(())
        }
        response => Err(build_response_error(&response)),
    }
}
