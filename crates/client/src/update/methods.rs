//! The update methods of `Client`.

use futures::future::join_all;
use latchdb_command::{CommandError, Operation, Update, UpdateTokens, get_keyspace};

use super::sharding::{divide_batch, merge_outcomes};
use super::submission::run_submission;
use crate::shards::ShardClient;
use crate::{BatchOutcome, Client, Target, UpdateBatch, UpdateOutcome};

/// Dropping the future of an update leaves its outcome unknown.
impl Client {
    /// Sends `batch` as one request for each shard, with retries and hedging. It first waits while `max_pending_bytes`
    /// are in use.
    pub async fn submit_updates(&self, batch: UpdateBatch) -> BatchOutcome {
        if self.get_shard_count() == 1 {
            return self.get_shard_client(0).submit_updates(batch).await;
        }
        let (parts, shard_indexes) = divide_batch(batch, &self.shards);
        let submissions = (parts.into_iter().enumerate())
            .map(|(shard_index, part)| async move { self.get_shard_client(shard_index).submit_updates(part).await });
        merge_outcomes(join_all(submissions).await, &shard_indexes)
    }

    /// Sends `update` in one request with the concurrent calls for its keyspace. An increment keeps the caller's dot.
    pub async fn submit_update(&self, update: &Update<'_>) -> UpdateOutcome {
        let operand_bytes = match update.operation {
            Operation::Tally { event_id: bytes, .. }
            | Operation::Add { member: bytes }
            | Operation::Score { member: bytes, .. }
            | Operation::Fill { value: bytes, .. } => bytes.len(),
            Operation::Rule(ruling) => ruling.as_bytes().len(),
            _ => 0,
        };
        // A ruling waits for every region, and the other updates of its keyspace do not.
        let partition =
            if matches!(update.operation, Operation::Rule(_)) { update.key } else { get_keyspace(update.key) };
        self.get_shard_client(self.find_shard(update.key))
            .submit_batched_update(partition, update.key.len() + operand_bytes, |batch| batch.push(update))
            .await
    }

    /// Counts `amount` once for `event_id`, however often and wherever it is submitted.
    pub async fn tally_event(
        &self,
        target: impl Into<Target<'_>>,
        event_id: impl AsRef<[u8]>,
        amount: u64,
    ) -> UpdateOutcome {
        self.submit_operation(target.into(), Operation::Tally { event_id: event_id.as_ref(), amount }).await
    }

    /// Adds `amount` to a counter. Each call is a new increment: retry an unknown one through its `retry` batch.
    pub async fn increment_counter(&self, target: impl Into<Target<'_>>, amount: u64) -> UpdateOutcome {
        let target = target.into();
        self.get_shard_client(self.find_shard(target.key))
            .submit_batched_update(get_keyspace(target.key), target.key.len(), |batch| {
                batch.push_increment(target.key, target.get_path(), amount)
            })
            .await
    }

    pub async fn raise_max(&self, target: impl Into<Target<'_>>, value: i64) -> UpdateOutcome {
        self.submit_operation(target.into(), Operation::Max(value)).await
    }

    pub async fn lower_min(&self, target: impl Into<Target<'_>>, value: i64) -> UpdateOutcome {
        self.submit_operation(target.into(), Operation::Min(value)).await
    }

    /// Adds `member` to a set.
    pub async fn add_member(&self, target: impl Into<Target<'_>>, member: impl AsRef<[u8]>) -> UpdateOutcome {
        self.submit_operation(target.into(), Operation::Add { member: member.as_ref() }).await
    }

    /// Offers `score` for `member` to a `top(k)`.
    pub async fn submit_score(
        &self,
        target: impl Into<Target<'_>>,
        member: impl AsRef<[u8]>,
        score: i64,
    ) -> UpdateOutcome {
        self.submit_operation(target.into(), Operation::Score { member: member.as_ref(), score }).await
    }

    pub async fn fill_slot(&self, target: impl Into<Target<'_>>, index: u32, value: impl AsRef<[u8]>) -> UpdateOutcome {
        self.submit_operation(target.into(), Operation::Fill { index, value: value.as_ref() }).await
    }

    /// Closes a key of a sealable keyspace.
    pub async fn seal_key(&self, key: impl AsRef<[u8]>) -> UpdateOutcome {
        self.submit_operation(Target::new(&key), Operation::Seal).await
    }

    async fn submit_operation(&self, target: Target<'_>, operation: Operation<'_>) -> UpdateOutcome {
        self.submit_update(&Update { key: target.key, path: target.get_path(), operation }).await
    }
}

impl ShardClient {
    async fn submit_updates(&self, mut batch: UpdateBatch) -> BatchOutcome {
        // An empty part of a batch must not wait behind the requests to a failed shard.
        let _permit = match batch.get_count() {
            0 => None,
            count => Some(self.shared.request_limit.acquire_permit(count, batch.packer.get_byte_count()).await),
        };
        batch.session_tokens = UpdateTokens::from_token(self.session.get_token());
        let outcome = run_submission(&self.shared, batch).await;
        outcome.token.get_parts().iter().for_each(|token| self.record_update_token(token));
        outcome
    }

    /// A request returns as a whole. Each keyspace therefore has its own requests, so that one whose home region is
    /// distant or unreachable, or whose seals are stalled, delays no other.
    async fn submit_batched_update(
        &self,
        partition: &[u8],
        byte_count: usize,
        push_update: impl FnOnce(&mut UpdateBatch) -> Result<(), CommandError>,
    ) -> UpdateOutcome {
        let permit = self.shared.request_limit.acquire_permit(1, byte_count).await;
        let build_executor = || {
            let shared = self.shared.clone();
            |batch| async move { run_submission(&shared, UpdateBatch { is_merged: true, ..batch }).await }
        };
        let token = self.session.get_token();
        let push_update = |batch: &mut UpdateBatch| {
            let index = batch.get_count();
            push_update(batch).map(|()| batch.session_tokens.push_token(index, token.as_ref()))
        };
        let ticket = match self.shared.update_batcher.add_item(partition, permit, push_update, build_executor) {
            Ok(ticket) => ticket,
            Err(error) => return UpdateOutcome::Refused(error),
        };
        let outcome = ticket.wait_for_result().await;
        if let Some(token) = &outcome.item_tokens[ticket.item_index as usize] {
            self.record_update_token(token);
        }
        outcome.get_outcome(ticket.item_index)
    }
}
