//! Selects the shards whose losses `replica accept-loss` gives up. Each shard has its own updates to replay.

use anyhow::ensure;
use latchdb_command::admin::AdminRequest;

use crate::connection::Connection;
use crate::shards::{ShardResults, Shards, format_shards};

/// Returns the shards that the options select, with an error for each that cannot be asked. Without an option, those are the
/// shard of `--address` and the restored ones, and it fails if another has lost logs.
pub fn select_accepting_shards(shards: &Shards<'_>, is_all_shards: bool) -> anyhow::Result<ShardResults<()>> {
    let selected = shards.list_selected();
    if is_all_shards || selected.len() == 1 {
        return Ok(shards.collect_results(selected.into_iter().map(|index| (index, Ok(())))));
    }
    let (statuses, own_index) =
        (shards.run_on_all(|_, connection| connection.get_status()), shards.get_addressed_index());
    let others = statuses.values.iter().filter(|(index, status)| *index != own_index && status.has_unaccepted_loss);
    let lossy_indexes = Vec::from_iter(others.map(|(index, _)| *index));
    ensure!(
        lossy_indexes.is_empty(),
        "nothing was accepted: --address is in shard {own_index}, and logs are lost in {}. Replay the updates of each \
         shard, and then pass --shard INDEX or --all-shards",
        format_shards(&lossy_indexes)
    );
    let accepting =
        statuses.values.iter().filter(|(index, status)| *index == own_index || status.is_restore_unaccepted);
    let errors = statuses.errors.into_iter().map(|(index, error)| (index, Err(error)));
    Ok(shards.collect_results(accepting.map(|(index, _)| (*index, Ok(()))).chain(errors)))
}

/// Prints the losses that the replica knows, and returns the request that accepts only those.
pub fn prepare_loss_acceptance(connection: &Connection) -> anyhow::Result<AdminRequest> {
    let status = connection.get_status()?;
    if !status.lost_stream_origins.is_empty() {
        eprintln!("Updates in the streams of {} may be lost.", status.lost_stream_origins.join(", "));
    }
    Ok(AdminRequest::AcceptNamedLosses { loss_ids: status.loss_ids })
}
