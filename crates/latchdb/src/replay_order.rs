//! Keeps a repeated `schema apply --no-backfill` from preceding the replay after a restore.

use anyhow::ensure;
use latchdb_schema::Schema;

use crate::shards::Shards;

/// Fails if the schema file `text` adds a group to an existing keyspace of a restored cluster that awaits `accept-loss`. Each
/// update that is replayed afterwards would count as later than the group, and deliver an event that the lost cluster skipped.
pub fn check_no_replay_is_pending(shards: &Shards<'_>, text: &str) -> anyhow::Result<()> {
    // The change itself reports an invalid file and an unreachable shard.
    let Ok(requested) = Schema::parse_formatted(text) else { return Ok(()) };
    let restored_schemas = shards.run_on_all(|_, connection| {
        connection.get_status()?.is_restore_unaccepted.then(|| connection.fetch_schema()).transpose()
    });
    for current in restored_schemas.values.iter().filter_map(|(_, schema)| schema.as_ref()) {
        for group in requested.get_groups() {
            let trigger = &requested.get_triggers()[group.trigger_index as usize];
            let keyspace = &requested.get_keyspaces()[trigger.keyspace_index as usize];
            ensure!(
                current.find_keyspace(keyspace.name.as_bytes()).is_none()
                    || current.find_group(&trigger.name, &group.name).is_some(),
                "nothing was changed: this cluster is restored, and group {:?} of trigger {:?} would receive the events of \
                 all updates that are replayed later. First send those that preceded the group in the lost cluster, and then \
                 repeat this command with --earlier-updates-replayed",
                group.name,
                trigger.name
            );
        }
    }
    Ok(())
}
