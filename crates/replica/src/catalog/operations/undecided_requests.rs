//! Keeps the repetition of a request from being rejected while the proposal of an earlier attempt can still take effect.
//! Another replica or process may have made that attempt, so only the proposal itself identifies it.
//! A replica in a minority may not know that attempt, or any other recent change, so it rejects no schema permanently.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_schema::SchemaChange;

use super::seal_requests::is_seal_requested;
use crate::catalog::CatalogChange;
use crate::catalog::proposals::list_proposals;
use crate::state::ReplicatedState;

/// Returns the error for the client of `request`, which has ended with `error`.
pub(super) fn adjust_error(state: &ReplicatedState, request: &AdminRequest, error: CommandError) -> CommandError {
    let values = list_proposals(state.get_store(), state.get_catalog().get_version() + 1);
    let mut proposals = values.iter().filter_map(|value| postcard::from_bytes(value).ok());
    let is_undecided = proposals.any(|change| is_proposal_of_request(state, &change, request))
        || matches!(request, AdminRequest::SealKeyspace { keyspace } if is_seal_requested(state, keyspace));
    if error.code == ErrorCode::Unknown {
        return error;
    }
    if !is_undecided {
        return adjust_rejection_in_minority(state, request, error);
    }
    CommandError::new(ErrorCode::Unknown, format!("an earlier attempt is not final yet, and {}", error.message))
}

/// A schema can name a region or keyspace that was added after this replica was cut off, so its rejection is not final.
fn adjust_rejection_in_minority(state: &ReplicatedState, request: &AdminRequest, error: CommandError) -> CommandError {
    let has_schema = matches!(
        request,
        AdminRequest::ApplySchema { .. }
            | AdminRequest::PlanSchema { .. }
            | AdminRequest::MoveKeyspace { .. }
            | AdminRequest::PrepareMove { .. }
            | AdminRequest::PlanMove { .. }
    );
    if error.code != ErrorCode::Malformed || !has_schema || !state.get_replicator().is_in_minority() {
        return error;
    }
    let cause = "this replica reaches no majority of its region, so its schema may be outdated";
    CommandError::new(ErrorCode::Lagging, format!("{cause}, and {}", error.message))
}

fn is_proposal_of_request(state: &ReplicatedState, change: &CatalogChange, request: &AdminRequest) -> bool {
    match (change, request) {
        (CatalogChange::Schema(changes), AdminRequest::ApplySchema { schema, backfill }) => {
            let regions = state.get_catalog().list_home_regions();
            (state.get_store().get_schema().plan_changes(schema, &regions, *backfill))
                .is_ok_and(|planned| planned == *changes)
        }
        (CatalogChange::Schema(changes), _) => changes.iter().any(|change| is_change_of_request(change, request)),
        (CatalogChange::AddReplicas(added), AdminRequest::AddReplicas { replicas }) => {
            added.iter().all(|member| replicas.contains(member))
        }
        (CatalogChange::SetAddresses(addresses), AdminRequest::SetAddresses { replicas }) => {
            (addresses.iter()).all(|(name, address)| {
                replicas.iter().any(|member| member.name == *name && member.peer_address == *address)
            })
        }
        (
            CatalogChange::BeginDrain(region) | CatalogChange::FinishDrain { region, .. },
            AdminRequest::DrainRegion { region: name },
        ) => state.get_catalog().get_regions().get(usize::from(region.0)) == Some(name),
        (
            CatalogChange::ActivateWireVersion(proposed),
            AdminRequest::ActivateWireVersion { version, is_dry_run: false },
        ) => proposed == version,
        (CatalogChange::DropInitialVoters(_), AdminRequest::ActivateWireVersion { is_dry_run: false, .. })
        | (CatalogChange::SetHoldEnd(_), AdminRequest::AcceptLoss) => true,
        _ => false,
    }
}

fn is_change_of_request(change: &SchemaChange, request: &AdminRequest) -> bool {
    match (change, request) {
        (
            SchemaChange::BeginMove { source: proposed_source, destination: proposed_destination, .. },
            AdminRequest::MoveKeyspace { source, destination, .. }
            | AdminRequest::PrepareMove { source, destination, .. },
        ) => proposed_source == source && proposed_destination == destination,
        (
            SchemaChange::BeginRetirement { keyspace: proposed } | SchemaChange::RetireKeyspace { keyspace: proposed },
            AdminRequest::RetireKeyspace { keyspace, .. },
        )
        | (SchemaChange::BeginSeal { keyspace: proposed }, AdminRequest::SealKeyspace { keyspace })
        | (SchemaChange::CancelMove { source: proposed }, AdminRequest::CancelMove { source: keyspace }) => {
            proposed == keyspace
        }
        _ => false,
    }
}
