//! Applies the seal of a keyspace to each of its keys.

use crate::claim::{Claim, ClaimCollector, KeyClaim};
use crate::history::{Event, Operation, Outcome};
use crate::record::Record;

/// Adds each request to seal a keyspace as a `SEAL` of every key of that keyspace that `collector` has a claim for.
pub(super) fn add_keyspace_seals<'a>(shared_records: &[Record<'a>], collector: &mut ClaimCollector<'a, '_>) {
    let schema = collector.schema;
    for &record in shared_records {
        let Event::KeyspaceSeal(seal) = record.event else { continue };
        let mut seal_claims = Vec::new();
        for KeyClaim { key, claim, .. } in &mut collector.claims {
            let Some(keyspace) = schema.find_keyspace_of(key).filter(|keyspace| keyspace.name == seal.keyspace) else {
                continue;
            };
            if let Claim::LateUpdate { may_have_empty_slot } = claim {
                *may_have_empty_slot |= !matches!(seal.outcome, Outcome::Refused(_));
            }
            let claim = Claim::Write { operation: &Operation::Seal, outcome: &seal.outcome, is_first: false };
            seal_claims.push(KeyClaim { record, key, path: &[], value_type: &keyspace.value_type, claim });
        }
        seal_claims.sort_by_key(|claim| claim.key);
        seal_claims.dedup_by_key(|claim| claim.key);
        collector.claims.append(&mut seal_claims);
    }
}
