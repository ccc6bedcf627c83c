//! Logs the claims of triggers with `first`. Each origin has at most one undecided batch with claims, so it repeats a
//! claim only if that batch is discarded.

use latchdb_command::{RegionId, Timestamp};
use latchdb_replication::{Replicator, SECOND};
use latchdb_store::RankGroup;
use latchdb_stream::{BatchOutcome, Scope};

use super::ReplicatedState;

/// How far the timestamp of new ranks is ahead. An owner refuses a finisher that it gets later. If the claims are not
/// confirmed, their keys rank this much later, and their acknowledgements wait, so it is well below `REQUEST_TIMEOUT`.
const RANK_DELAY: Timestamp = 2 * SECOND;
/// A batch of this size confirms no further group.
const MAX_CLAIM_BYTES: usize = 1 << 20;

/// The groups of ranks that this origin has assigned.
#[derive(Default)]
pub(super) struct RankGroups {
    last_timestamp: Timestamp,
    /// Those whose finishers all have their outcome, and whose claims can thus be confirmed.
    complete: Vec<RankGroup>,
}

impl RankGroups {
    pub fn record_assignment(&mut self, group: RankGroup) {
        self.last_timestamp = group.timestamp;
    }

    /// Returns a group that differs from every assigned one, and is no earlier than `group`.
    pub fn get_unused_group(&self, group: RankGroup) -> RankGroup {
        RankGroup { timestamp: group.timestamp.max(self.last_timestamp + 1), ..group }
    }
}

/// Whether an origin in `region` may log claims for the keyspaces with `home_region`.
///
/// A claim changes no key, so it needs no admission. Its timestamp exceeds every bound that its stream has inherited or
/// shown, so no watermark passes it before it is applied.
fn can_log_claims(replicator: &Replicator, region: RegionId, home_region: Option<RegionId>) -> bool {
    match home_region {
        None => replicator.is_counted(Scope::Global),
        Some(home_region) => home_region == region && replicator.is_counted(Scope::Regional),
    }
}

impl ReplicatedState {
    /// Makes the claims for the keys of a state delta follow the updates that it includes.
    pub fn observe_delta_timestamp(&mut self, timestamp: Timestamp) {
        self.replicator.observe_delta_timestamp(timestamp);
    }

    /// Returns the earliest group of ranks that the updates of a batch with `batch_timestamp` may get.
    pub(super) fn get_rank_group(&self, batch_timestamp: Timestamp) -> RankGroup {
        RankGroup { timestamp: batch_timestamp + RANK_DELAY, origin: self.get_id() }
    }

    /// Makes the next batches confirm the provisional claims of `group`.
    pub fn complete_rank_group(&mut self, group: RankGroup) {
        self.rank_groups.complete.push(group);
        self.remove_confirmed_groups();
    }

    fn remove_confirmed_groups(&mut self) {
        let observed_timestamp = self.replicator.get_max_observed_timestamp();
        (self.rank_groups.complete)
            .retain(|&group| group.timestamp > observed_timestamp && self.store.has_due_confirmations(group, |_| true));
    }

    /// Whether the acknowledgement of an update of `key` has to wait for the confirmation of a provisional claim.
    pub fn is_awaiting_confirmation(&self, key: &[u8]) -> bool {
        self.store.is_awaiting_confirmation(key, self.replicator.get_max_observed_timestamp(), None)
    }

    /// The same for an update with a rank in `own_group`.
    pub fn is_awaiting_earlier_group(&self, key: &[u8], own_group: RankGroup) -> bool {
        self.store.is_awaiting_confirmation(key, self.replicator.get_max_observed_timestamp(), Some(own_group))
    }

    pub fn has_provisional_claims(&self) -> bool {
        self.store.has_provisional_claims(self.replicator.get_max_observed_timestamp())
    }

    /// Whether the next batch carries claims.
    pub fn has_due_claims(&self) -> bool {
        let is_decided =
            |(stream, sequence)| self.get_table().get_batch_outcome(stream, sequence) != BatchOutcome::Undecided;
        let can_log_claims = |home_region| can_log_claims(&self.replicator, self.region, home_region);
        (self.store.has_due_claims(can_log_claims)
            || self.rank_groups.complete.iter().any(|&group| self.store.has_due_confirmations(group, can_log_claims)))
            && self.last_claim_batch.is_none_or(is_decided)
            && self.replicator.find_refusal().is_none()
            && self.replicator.find_forwarding_target().is_none()
    }

    /// Adds the due claims to the payload, and returns whether there were any.
    pub(super) fn add_due_claims(&mut self) -> bool {
        self.remove_confirmed_groups();
        let has_claims = self.has_due_claims();
        if has_claims {
            let can_log_claims = |home_region| can_log_claims(&self.replicator, self.region, home_region);
            self.store.prepare_claims(can_log_claims, &mut self.payload);
            for &group in &self.rank_groups.complete {
                if self.payload.get_size() < MAX_CLAIM_BYTES {
                    self.store.prepare_confirmations(group, can_log_claims, &mut self.payload);
                }
            }
        }
        has_claims
    }
}
