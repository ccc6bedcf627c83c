//! Keeps the repetition of a request from being rejected while the proposal of an earlier attempt can still take effect.
//! Another replica or process may have made that attempt, so only the proposal itself identifies it.
//! A replica in a minority may not know that attempt, or any other recent change, so it rejects no schema permanently.
//! Any other replica does so only once it knows that its catalog is the newest.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_schema::{Schema, SchemaChange};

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

/// Whether `error` is a permanent rejection of `request` that a newer catalog could avoid.
pub(super) fn depends_on_catalog(request: &AdminRequest, error: &CommandError) -> bool {
    error.code == ErrorCode::Malformed
        && match request {
            AdminRequest::ApplySchema { schema, .. }
            | AdminRequest::PlanSchema { schema, .. }
            | AdminRequest::MoveKeyspace { schema, .. }
            | AdminRequest::PrepareMove { schema, .. }
            | AdminRequest::PlanMove { schema, .. } => Schema::has_valid_syntax(schema),
            AdminRequest::SealKeyspace { .. }
            | AdminRequest::CheckKeyspace { .. }
            | AdminRequest::RetireKeyspace { .. }
            | AdminRequest::DropGroup { .. }
            | AdminRequest::DropTrigger { .. }
            | AdminRequest::CancelMove { .. }
            | AdminRequest::PlanMoveCancellation { .. }
            | AdminRequest::CancelNamedMove { .. } => true,
            _ => false,
        }
}

/// Returns the transient form of an error for which `depends_on_catalog` holds.
pub(super) fn build_outdated_schema_error(error: &CommandError) -> CommandError {
    CommandError::new(ErrorCode::Lagging, format!("this replica may lack a schema change, and {}", error.message))
}

/// A schema can name a region or keyspace that was added after this replica was cut off, so its rejection is not final.
fn adjust_rejection_in_minority(state: &ReplicatedState, request: &AdminRequest, error: CommandError) -> CommandError {
    if !state.get_replicator().is_in_minority() || !depends_on_catalog(request, &error) {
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
        (CatalogChange::DropInitialVoters(_), AdminRequest::ActivateWireVersion { is_dry_run: false, .. }) => true,
        (CatalogChange::SetHoldEnd(_), _) => request.is_loss_acceptance(),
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
        (
            SchemaChange::DropGroup { trigger: proposed_trigger, group: proposed_group },
            AdminRequest::DropGroup { trigger, group, is_dry_run: false, .. },
        ) => proposed_trigger == trigger && proposed_group == group,
        (
            SchemaChange::DropTrigger { trigger: proposed },
            AdminRequest::DropTrigger { trigger, is_dry_run: false, .. },
        ) => proposed == trigger,
        _ => false,
    }
}
