//! Refuses a `schema apply` after a restore if it could deliver an event that the lost cluster has skipped or delivered, or
//! if a move must precede it.

use anyhow::{Context, bail, ensure};
use latchdb_command::admin::Status;
use latchdb_schema::Schema;

use crate::shard_schemas::ShardSchema;
use crate::shards::Shards;

/// Fails if the schema file `text` adds a group to an existing keyspace of a restored cluster that awaits `accept-loss`. Each
/// update that is replayed afterwards would count as later than the group, and deliver an event that the lost cluster skipped.
pub fn check_no_replay_is_pending(shards: &Shards<'_>, text: &str) -> anyhow::Result<()> {
    // The change itself reports an invalid file and an unreachable shard.
    let Ok(requested) = Schema::parse_formatted(text) else { return Ok(()) };
    for current in list_schemas(shards, |status| status.is_restore_unaccepted)? {
        for group in requested.get_groups().iter().filter(|group| !group.is_built_in()) {
            let trigger = &requested.get_triggers()[group.trigger_index as usize];
            let keyspace = &requested.get_keyspaces()[trigger.keyspace_index as usize];
            ensure!(
                current.find_keyspace(&keyspace.name).is_none()
                    || current.schema.find_group(&trigger.name, &group.name).is_some(),
                "nothing was changed: this cluster is restored, and group {:?} of trigger {:?} would receive the events of \
                 all updates that are replayed later. First send those that preceded the group in the lost cluster, and then \
                 repeat this command with --earlier-updates-replayed. If `schema seal` of its keyspace preceded the group, add \
                 it after `replica accept-loss` and that seal instead",
                group.name,
                trigger.name
            );
        }
    }
    Ok(())
}

/// Fails if the schema file `text` adds a keyspace with a trigger to a restored cluster that awaits `accept-loss`, and whose
/// event IDs contain the first name of their keyspace. Nothing tells whether the lost cluster created it under that name.
pub fn check_event_ids_are_kept(shards: &Shards<'_>, text: &str) -> anyhow::Result<()> {
    let Ok(requested) = Schema::parse_formatted(text) else { return Ok(()) };
    if requested.get_triggers().is_empty()
        || shards.get_connection(shards.get_addressed_index())?.get_status()?.has_trigger_event_ids
    {
        return Ok(());
    }
    for current in list_schemas(shards, |status| status.is_restore_unaccepted && !status.has_trigger_event_ids)? {
        for trigger in requested.get_triggers() {
            let name = &requested.get_keyspaces()[trigger.keyspace_index as usize].name;
            ensure!(
                current.has_name(name),
                "nothing was changed: this cluster is restored, and its event IDs depend on the name under which a keyspace was \
                 created. If {name:?} was the destination of a move, trigger {:?} would deliver its events again under other \
                 IDs. Use the file that first created each keyspace, and repeat this command with --original-keyspace-names",
                trigger.name
            );
        }
    }
    Ok(())
}

/// Fails if the schema file `text` has a new keyspace with a trigger of another keyspace of a restored cluster that awaits
/// `accept-loss`. Only a move can have given it that trigger.
pub fn check_moves_are_repeated(shards: &Shards<'_>, text: &str) -> anyhow::Result<()> {
    let Ok(requested) = Schema::parse_formatted(text) else { return Ok(()) };
    if requested.get_triggers().is_empty() {
        return Ok(());
    }
    for current in list_schemas(shards, |status| status.is_restore_unaccepted)? {
        for trigger in requested.get_triggers() {
            let destination = &requested.get_keyspaces()[trigger.keyspace_index as usize].name;
            if let Some(existing) = current.schema.find_trigger(&trigger.name)
                && !current.has_name(destination)
            {
                bail!(
                    "nothing was changed: this cluster is restored, and trigger {:?} belongs to keyspace {:?}. First repeat \
                     each `schema move` that has led to {destination:?}",
                    trigger.name,
                    current.schema.get_keyspaces()[existing.keyspace_index as usize].name
                );
            }
        }
    }
    Ok(())
}

/// Returns the confirmed schemas of the reachable shards whose status `is_selected`.
fn list_schemas(shards: &Shards<'_>, is_selected: fn(&Status) -> bool) -> anyhow::Result<Vec<ShardSchema>> {
    let statuses = shards.run_on_all(|_, connection| connection.get_status()).values;
    let indexes = statuses.iter().filter(|(_, status)| is_selected(status)).map(|&(index, _)| index);
    let schemas = shards.run_on_shards(indexes, |_, connection| ShardSchema::fetch_confirmed(connection));
    Ok(schemas.require_success().context("nothing was changed")?.into_iter().map(|(_, schema)| schema).collect())
}
