//! Keeps a sender that does not know of shards from making an irreversible change in only one of them.

use latchdb_command::CommandError;
use latchdb_command::admin::AdminRequest;

use crate::state::ReplicatedState;

/// Returns `request` without its `InShard`. Fails if that names another shard, or is needed and missing.
pub(crate) fn unwrap_shard_request(
    state: &ReplicatedState,
    request: AdminRequest,
) -> Result<AdminRequest, CommandError> {
    let own_index = state.get_catalog().get_shard().map(|shard| shard.index);
    let message = match (request, own_index) {
        (AdminRequest::InShard { inner, .. }, _) if !inner.needs_shard_index() => {
            "in_shard takes only a request that seals, retires or moves a keyspace, drops a definition, or accepts a loss".to_owned()
        }
        (AdminRequest::InShard { shard, inner }, _) if shard == own_index.unwrap_or(0) => return Ok(*inner),
        (AdminRequest::InShard { shard, .. }, _) => {
            format!("shard is {shard}, and this replica belongs to shard {}", own_index.unwrap_or(0))
        }
        (request, Some(index)) if request.needs_shard_index() => {
            format!(
                "this request would change only shard {index} of several: use the command line of release 0.5.0 or later, or \
                 send it to each shard within the request in_shard"
            )
        }
        (request, _) => return Ok(request),
    };
    Err(CommandError::new_malformed(message))
}
