//! Plans the catalog changes that add members, change their addresses or their votes, and drain a region.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use latchdb_command::admin::{AdminRequest, AdminResponse, MemberDefinition};
use latchdb_command::{CommandError, ErrorCode, SPANNING_REGION_NAME, quote_bytes};
use latchdb_replication::VoterChange;
use latchdb_schema::{Keyspace, SealState};
use latchdb_store::MoveCursor;
use latchdb_stream::Scope;

use super::keyspace_seal::is_finality_held;
use super::loss_acceptance::plan_fills;
use super::{CatalogOperation, Operations, Step};
use crate::catalog::CatalogChange;
use crate::catalog::spanning_members::check_spanning_members;
use crate::membership::region_departure::{check_new_region_name, find_other_region};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

fn find_current_member<'a>(state: &'a ReplicatedState, name: &str) -> Option<&'a MemberDefinition> {
    let id = state.get_catalog().find_member(name).filter(|&id| state.get_membership().is_member(id))?;
    Some(state.get_catalog().get_member(id))
}

/// Returns those of `replicas` that differ from the current members, unless one takes the address of another member.
fn list_changed_members(
    state: &ReplicatedState,
    replicas: &[MemberDefinition],
) -> Result<Vec<MemberDefinition>, String> {
    let changed = replicas.iter().filter(|&replica| find_current_member(state, &replica.name) != Some(replica));
    let changed = Vec::from_iter(changed.cloned());
    for member in state.get_membership().list_members().map(|id| state.get_catalog().get_member(id)) {
        let address = &member.peer_address;
        if let Some(replica) = changed
            .iter()
            .find(|replica| replica.peer_address.eq_ignore_ascii_case(address) && replica.name != member.name)
        {
            return Err(format!("replica {:?}: peer_address {address:?} belongs to {:?}", replica.name, member.name));
        }
    }
    Ok(changed)
}

pub(super) fn plan_additions(state: &ReplicatedState, replicas: &[MemberDefinition]) -> Result<Step, String> {
    let (catalog, membership) = (state.get_catalog(), state.get_membership());
    let added = list_changed_members(state, replicas)?;
    if added.is_empty() {
        return Ok(Step::Done);
    }
    check_spanning_members(membership.list_members().map(|id| catalog.get_member(id)), &added)?;
    catalog.validate_members(&added)?;
    added.iter().try_for_each(|replica| check_new_region_name(state, &replica.region))?;
    for (region, name) in membership.list_regions().zip(catalog.get_regions()) {
        let joining = added.iter().filter(|replica| replica.region == *name);
        let group_count = BTreeSet::from_iter(joining.map(|replica| &replica.failure_group)).len();
        match (membership.get_region_members(region), group_count) {
            ([], 1 | 2) => {
                return Err(format!("region {name:?} has {group_count} failure groups; expected at least 3"));
            }
            ([member, ..], 1..) if catalog.is_draining(*member) => {
                return Err(format!("region {name:?} is being removed: repeat `replica remove-region` first"));
            }
            _ => {}
        }
    }
    let has_single_group = |member| {
        membership.has_single_failure_group(member)
            && added.iter().any(|replica| replica.region == catalog.get_member(member).region)
    };
    // Such a region accepts no replay, so this change cannot wait for `accept-loss`.
    let release_keys = state.list_unfilled_catalog_release_keys();
    if !release_keys.is_empty() && membership.list_members().any(has_single_group) {
        return plan_fills(release_keys, b"").map_err(|error| error.message.into_owned());
    }
    let description =
        added.iter().map(|replica| format!("added replica {} to region {}", replica.name, replica.region)).collect();
    Ok(Step::Propose(CatalogChange::AddReplicas(added), description))
}

pub(super) fn plan_address_changes(state: &ReplicatedState, replicas: &[MemberDefinition]) -> Result<Step, String> {
    let (mut addresses, mut description) = (Vec::new(), Vec::new());
    if BTreeSet::from_iter(replicas.iter().map(|replica| &replica.name)).len() < replicas.len() {
        return Err("a replica is listed twice".to_owned());
    }
    for MemberDefinition { name, region, failure_group, peer_address } in list_changed_members(state, replicas)? {
        let member = find_current_member(state, &name).ok_or_else(|| format!("no member is named {name:?}"))?;
        if (&member.region, &member.failure_group) != (&region, &failure_group) {
            return Err(format!(
                "replica {name:?} has region {:?} and failure_group {:?}, which cannot change: use `replica replace`",
                member.region, member.failure_group
            ));
        }
        description.push(format!("set the peer_address of {name} to {peer_address}"));
        addresses.push((name, peer_address));
    }
    Ok(if addresses.is_empty() {
        Step::Done
    } else {
        Step::Propose(CatalogChange::SetAddresses(addresses), description)
    })
}

/// These plan a change and discard it, so they need no operation.
impl Operations {
    pub fn check_additions(
        state: &ReplicatedState,
        replicas: &[MemberDefinition],
    ) -> Result<AdminResponse, CommandError> {
        discard_step(plan_additions(state, replicas))
    }

    pub fn check_addresses(
        state: &ReplicatedState,
        replicas: &[MemberDefinition],
    ) -> Result<AdminResponse, CommandError> {
        discard_step(plan_address_changes(state, replicas))
    }
}

fn discard_step(plan: Result<Step, String>) -> Result<AdminResponse, CommandError> {
    plan.map(|_| AdminResponse::Done(Vec::new())).map_err(CommandError::new_malformed)
}

/// Returns the next change that makes the running members of this region its voters, if this replica should propose it.
pub(super) fn plan_voter_change(state: &ReplicatedState) -> Option<CatalogChange> {
    let (change, region) = (state.get_replicator().plan_voter_change()?, state.get_region());
    let has_local_loss = state.list_unaccepted_losses().any(|loss| state.is_local(loss.stream.get_origin()));
    (!has_local_loss && !state.is_catalog_suspended()).then_some(match change {
        VoterChange::Begin(voters) => CatalogChange::BeginVoterChange { region, voters },
        // While a region is unreachable, no global key becomes final.
        VoterChange::BeginTieLoser(_)
            if state.find_catalog_home().is_none() && state.get_replicator().has_unreachable_region() =>
        {
            return None;
        }
        VoterChange::BeginTieLoser(tie_loser) => CatalogChange::BeginTieLoserChange { region, tie_loser },
        VoterChange::Finish => CatalogChange::FinishVoterChange(region),
    })
}

/// Returns the change that moves the catalog to the spanning region, if this replica is the first working origin there.
pub(super) fn plan_catalog_home(state: &ReplicatedState) -> Option<CatalogChange> {
    let (membership, replicator) = (state.get_membership(), state.get_replicator());
    (membership.is_spanning(state.get_id())
        && !state.get_catalog().has_spanning_home()
        && Scope::BOTH.into_iter().all(|scope| replicator.is_admitted(scope))
        && replicator.list_origins().into_iter().min() == Some(state.get_id()))
    .then_some(CatalogChange::SetCatalogHome)
}

/// Fails if `name` is the spanning region, or a region in which a spanning member stands.
fn check_spanning_departure(state: &ReplicatedState, name: &str) -> Result<(), CommandError> {
    let mut members = state.get_membership().list_members().map(|id| state.get_catalog().get_member(id));
    let message = if name == SPANNING_REGION_NAME {
        "the spanning members cannot be removed as a region, because they decide the catalog".to_owned()
    } else if let Some(member) =
        members.find(|member| member.region == SPANNING_REGION_NAME && member.failure_group == name)
    {
        format!("the spanning member {:?} stands in region {name:?}: first run `replica remove` on it", member.name)
    } else {
        return Ok(());
    };
    Err(CommandError::new_malformed(message))
}

/// Whether a removed replica still has a vote in a region that has members.
pub(super) fn has_removed_voter(state: &ReplicatedState) -> bool {
    let membership = state.get_membership();
    state.get_catalog().list_voters().any(|(region, voters)| {
        !membership.get_region_members(region).is_empty()
            && voters.current.iter().any(|&voter| !membership.is_member(voter))
    })
}

impl CatalogOperation {
    /// A barrier also precedes `BeginDrain`, so that a drain that cannot finish refuses no update.
    pub(super) fn plan_drain(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        name: &str,
    ) -> Result<Step, CommandError> {
        check_spanning_departure(state, name)?;
        let (region, catalog, membership) =
            (find_other_region(state, name)?, state.get_catalog(), state.get_membership());
        let Some(&member) = membership.get_region_members(region).first() else { return Ok(Step::Done) };
        let is_check = matches!(self.request, AdminRequest::CheckDrain { .. });
        if catalog.is_drained(member) || (is_check && catalog.is_draining(member)) {
            return Ok(Step::Done);
        }
        let keyspaces = state.get_store().get_schema().get_keyspaces().iter();
        let keyspaces = Vec::from_iter(
            keyspaces.filter(|keyspace| !keyspace.is_retired && keyspace.home_region.as_deref() == Some(name)),
        );
        if let Some(keyspace) = keyspaces.iter().find(|keyspace| keyspace.seal_state != SealState::Sealed) {
            return Err(CommandError::new_malformed(format!(
                "region {name:?} is the home_region of keyspace {:?}: first run `schema move` or `schema retire` on it",
                keyspace.name
            )));
        }
        let code = if catalog.is_draining(member) { ErrorCode::Unknown } else { ErrorCode::Refused };
        // An addition may have released the catalog, and the losses of a drained region hold nothing back.
        if is_finality_held(state) {
            let message = format!(
                "cannot drain region {name:?} while updates may be lost: replay them, and run `replica accept-loss` first"
            );
            return Ok(Step::Wait(CommandError::new(code, message)));
        }
        if let Some(names) = self.task.poll_barrier(state, outbox, None) {
            let message = format!("cannot drain region {name:?} without these replicas: {names}. Start or remove them");
            return Ok(Step::Wait(CommandError::new(code, message)));
        }
        if is_check {
            return Ok(Step::Done);
        }
        if !catalog.is_draining(member) {
            let describe_need =
                |keyspace: &Keyspace| format!("only the home_region of keyspace {:?} can decide it", keyspace.name);
            if let Some(keyspace) = self.find_unchecked_keyspace(state, &keyspaces, describe_need)? {
                let message = format!("the rulings and races of the sealed keyspace {keyspace:?} are being checked");
                return Ok(Step::Wait(CommandError::new(code, message)));
            }
            return Ok(Step::Propose(CatalogChange::BeginDrain(region), Vec::new()));
        }
        let mut frontier = state.get_table().get_frontier();
        frontier.retain(|stream, _| membership.get_stream_region(stream) == region);
        Ok(Step::Propose(CatalogChange::FinishDrain { region, frontier }, vec![format!("drained region {name}")]))
    }

    /// Returns the name of the first of the sealed `keyspaces` that may have a dispute without a ruling. Fails if one does, with
    /// `describe_need` of it as the reason why the request needs that ruling.
    pub(super) fn find_unchecked_keyspace<'a>(
        &mut self,
        state: &ReplicatedState,
        keyspaces: &[&'a Keyspace],
        describe_need: fn(&Keyspace) -> String,
    ) -> Result<Option<&'a str>, CommandError> {
        for keyspace in keyspaces {
            let cursor = self.dispute_cursors.entry(keyspace.index).or_insert_with(|| Some(MoveCursor::default()));
            match cursor.as_mut().map(|cursor| state.get_store().find_unruled_dispute(keyspace, cursor)) {
                Some(ControlFlow::Continue(())) => return Ok(Some(&keyspace.name)),
                Some(ControlFlow::Break(Some(key))) => {
                    self.dispute_cursors.remove(&keyspace.index);
                    return Err(CommandError::new_malformed(format!(
                        "key {} is disputed, and {}: first send its RULE",
                        quote_bytes(&key),
                        describe_need(keyspace)
                    )));
                }
                _ => *cursor = None,
            }
        }
        Ok(None)
    }
}
