//! `replica accept-loss`: ends the suspensions that follow a loss of logs or a restore.
//!
//! This replica may not know of a loss whose stream is still open. So the request succeeds only once a catalog key that
//! was not final at its start has become final, which no such stream allows.

use latchdb_command::{CommandError, ErrorCode, Operation, Path, Update, UpdatePacker};
use latchdb_store::CATALOG_KEYSPACE;

use super::{CatalogOperation, Step};
use crate::catalog::CatalogChange;
use crate::membership::confirmed_removals::find_unfilled_removal_key;
use crate::recovery::loss_alarm::list_members_blocking_close;
use crate::recovery::loss_ids::{check_named_losses, list_named_removals};
use crate::state::ReplicatedState;

pub(super) fn plan_fills(keys: impl IntoIterator<Item = impl AsRef<[u8]>>, value: &[u8]) -> Result<Step, CommandError> {
    let mut packer = UpdatePacker::default();
    for key in keys {
        packer.push(&Update { key: key.as_ref(), path: Path::ROOT, operation: Operation::Fill { index: 0, value } })?;
    }
    Ok(Step::Submit(packer.finish()))
}

pub(super) fn is_key_final(state: &ReplicatedState, key: &[u8]) -> bool {
    let (watermark, _) = state.get_finality_watermarks();
    state.get_store().find_catalog_close_timestamp(key).is_some_and(|timestamp| timestamp <= watermark)
}

/// Requests that time out share one key.
pub(super) fn find_unused_check_key(state: &ReplicatedState) -> Vec<u8> {
    let mut keys = (0u64..).map(|index| format!("{CATALOG_KEYSPACE}:finality-check-{index}").into_bytes());
    keys.find(|key| !is_key_final(state, key)).expect("the store has finitely many keys")
}

impl CatalogOperation {
    /// Without `loss_ids`, it accepts every loss.
    pub(super) fn plan_loss_acceptance(
        &mut self,
        state: &ReplicatedState,
        loss_ids: Option<&[String]>,
    ) -> Result<Step, CommandError> {
        let plan_wait = |message| Ok(Step::Wait(CommandError::new(ErrorCode::Unknown, message)));
        let (store, acceptance_keys) = (state.get_store(), state.list_unfilled_acceptance_keys());
        if !acceptance_keys.is_empty() {
            loss_ids.map_or(Ok(()), |ids| check_named_losses(state, ids))?;
            let removed =
                loss_ids.map_or_else(|| state.get_membership().list_removed(), |ids| list_named_removals(state, ids));
            let removal_keys = removed.into_iter().filter_map(|replica| find_unfilled_removal_key(state, replica));
            return plan_fills(removal_keys.chain(acceptance_keys), b"accepted");
        }
        // A request that waited or was retried would accept the loss as soon as the member returns, before any replay to a closed key.
        let missing_names = list_members_blocking_close(state).join(", ");
        if !missing_names.is_empty() {
            return Err(CommandError::new_malformed(format!(
                "a stream with lost logs is not closed yet, which needs every member: start {missing_names}, or declare them \
                 destroyed. Closed keys accept no replay until then: replay afterwards, and only then repeat the request"
            )));
        }
        if state.is_loss_suspected() {
            return plan_wait(
                "a stream with lost logs is not closed yet, which needs every member; repeat the request",
            );
        }
        if let Some(timestamp) = store.find_unrecorded_suspension_end() {
            return Ok(Step::Propose(CatalogChange::SetHoldEnd(timestamp), Vec::new()));
        }
        if let Some(key) = store.get_suspension_release_key() {
            return plan_fills([key], b"");
        }
        let check_key = self.finality_check_key.get_or_insert_with(|| find_unused_check_key(state));
        if store.find_catalog_close_timestamp(check_key).is_none() {
            return plan_fills([check_key], b"");
        }
        if is_key_final(state, check_key) && state.list_unaccepted_losses().next().is_none() {
            return Ok(Step::Done);
        }
        plan_wait(
            "final answers have not resumed: `latchdb status` lists the streams that they wait for. One with lost logs \
             is closed only while every member is reachable; repeat the request",
        )
    }
}
