//! Logs the claims of triggers with `first`. Each origin has at most one undecided batch with claims, so it repeats a
//! claim only if that batch is discarded.

use latchdb_command::{RegionId, Timestamp};
use latchdb_replication::Replicator;
use latchdb_stream::{BatchOutcome, Scope};

use super::ReplicatedState;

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

    /// Whether the next batch carries claims.
    pub fn has_due_claims(&self) -> bool {
        let is_decided =
            |(stream, sequence)| self.get_table().get_batch_outcome(stream, sequence) != BatchOutcome::Undecided;
        self.store.has_due_claims(|home_region| can_log_claims(&self.replicator, self.region, home_region))
            && self.last_claim_batch.is_none_or(is_decided)
            && self.replicator.find_refusal().is_none()
            && self.replicator.find_forwarding_target().is_none()
    }

    /// Adds the due claims to the payload, and returns whether there were any.
    pub(super) fn add_due_claims(&mut self) -> bool {
        let has_claims = self.has_due_claims();
        if has_claims {
            let can_log_claims = |home_region| can_log_claims(&self.replicator, self.region, home_region);
            self.store.prepare_claims(can_log_claims, &mut self.payload);
        }
        has_claims
    }
}
