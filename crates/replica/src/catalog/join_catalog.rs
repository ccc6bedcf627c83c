//! What a replica with an empty disk knows about the members, besides the genesis.

use std::collections::BTreeSet;

use bytes::Bytes;
use latchdb_command::admin::MemberDefinition;
use latchdb_command::{ReplicaId, SPANNING_REGION_NAME};

use crate::backup::BackupHeader;
use crate::catalog::genesis::{Genesis, StartError};
use crate::catalog::{CatalogChange, EncodedChange};
use crate::persistence::checkpoint::CheckpointHeader;
use crate::state::ReplicatedState;
use crate::wire::encoding::encode_value;
use crate::wire::version::WireVersions;

/// Returns `StartOptions::join_catalog` for the initial members of a new cluster. It activates the newest wire version,
/// so that version's rules hold from the first message, and an older release refuses to start.
/// If there are spanning `members`, they decide every later change.
pub fn encode_initial_catalog(members: &[MemberDefinition]) -> Vec<u8> {
    let mut changes = vec![CatalogChange::ActivateWireVersion(WireVersions::SUPPORTED.newest)];
    changes.extend(
        members.iter().any(|member| member.region == SPANNING_REGION_NAME).then_some(CatalogChange::SetCatalogHome),
    );
    encode_value(&(changes, Vec::<ReplicaId>::new())).into()
}

/// Returns a join catalog with the changes and the removals of both `left` and `right`, which are of one cluster.
pub fn merge_join_catalogs(left: &[u8], right: &[u8]) -> Result<Vec<u8>, StartError> {
    let (left, right) = (JoinCatalog::decode(left)?, JoinCatalog::decode(right)?);
    let removed = Vec::from_iter(BTreeSet::from_iter(left.removed.into_iter().chain(right.removed)));
    Ok(encode_value(&(std::cmp::max_by_key(left.changes, right.changes, Vec::len), removed)).into())
}

/// Whether `recorded` has every addition, address and removal of a member that `current` has. Both are of one cluster.
pub fn has_member_changes_of(recorded: &[u8], current: &[u8]) -> Result<bool, StartError> {
    let (recorded, current) = (JoinCatalog::decode(recorded)?, JoinCatalog::decode(current)?);
    let changes_members = |change: &EncodedChange| {
        matches!(change.decode(), CatalogChange::AddReplicas(_) | CatalogChange::SetAddresses(_))
    };
    Ok(current.removed.iter().all(|replica| recorded.removed.contains(replica))
        && !current.changes.iter().skip(recorded.changes.len()).any(changes_members))
}

impl BackupHeader {
    /// Returns `StartOptions::join_catalog` for the members of `genesis`, which is a result of `derive_genesis`. It tells
    /// a replica with an empty data directory that it lacks the restored data.
    pub fn encode_join_catalog(&self, genesis: &Genesis) -> Result<Vec<u8>, StartError> {
        let header: CheckpointHeader = postcard::from_bytes(&self.encode_checkpoint_header(genesis)?)
            .expect("the bytes were encoded from a CheckpointHeader");
        Ok(encode_value(&(header.catalog, header.removed)).into())
    }
}

#[derive(Debug, Default, PartialEq)]
pub(crate) struct JoinCatalog {
    pub changes: Vec<EncodedChange>,
    pub removed: Vec<ReplicaId>,
}

impl JoinCatalog {
    pub fn encode(state: &ReplicatedState) -> Bytes {
        encode_value(&(state.get_catalog().get_changes(), state.get_membership().list_removed()))
    }

    /// `bytes` is empty if the replica has no join catalog, and ends after the changes in storage version 1.
    pub fn decode(bytes: &[u8]) -> Result<JoinCatalog, StartError> {
        let describe_error = |error| StartError::Failed(format!("the join catalog is malformed: {error}"));
        if bytes.is_empty() {
            return Ok(JoinCatalog::default());
        }
        let (changes, remainder) = postcard::take_from_bytes(bytes).map_err(describe_error)?;
        let removed = if remainder.is_empty() { Ok(Vec::new()) } else { postcard::from_bytes(remainder) };
        Ok(JoinCatalog { changes, removed: removed.map_err(describe_error)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_a_join_catalog_with_and_without_removals() {
        let build_expected = |removed| JoinCatalog { changes: vec![CatalogChange::Void.into()], removed };
        assert_eq!(JoinCatalog::decode(&[1, 0]).unwrap(), build_expected(Vec::new()));
        assert_eq!(JoinCatalog::decode(&[1, 0, 1, 5]).unwrap(), build_expected(vec![ReplicaId(5)]));
        assert!(JoinCatalog::decode(&[1, 0, 2, 5]).is_err());
    }

    #[test]
    fn merges_the_longer_catalog_with_the_removals_of_both() {
        let (longer, shorter) = ([2, 0, 0, 1, 7], [1, 0, 2, 5, 7]);
        for (left, right) in [(longer, shorter), (shorter, longer)] {
            assert_eq!(merge_join_catalogs(&left, &right).unwrap(), [2, 0, 0, 2, 5, 7]);
        }
    }
}
