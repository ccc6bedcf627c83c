//! Completes the schema changes that need a barrier, whether or not their request is still open.
//!
//! The catalog records what is incomplete, so the work resumes after any restart. The first member does it: a barrier
//! needs every member, so no other could succeed while that one is down. Two members that both try do no harm.
//! If the majority of its region does not reach it, it can report through another region but not propose, and has a substitute.
//!
//! The votes that follow an addition or a removal change the same way, but each region proposes its own.

use std::ops::ControlFlow;

use latchdb_command::{CommandError, Operation, Path, ReplicaId, Update, UpdatePacker};
use latchdb_schema::SchemaChange;

use super::barrier::send_stream_report;
use super::bulk_pacer::EVICTION_CHECK_GROUPS;
use super::keyspace_seal::{has_open_stream_of_removed_origin, is_finality_held};
use super::members::{plan_catalog_home, plan_voter_change};
use super::task::Task;
use crate::catalog::CatalogChange;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::UpdatePipeline;
use crate::wire::OldEventCheck;

pub(super) struct Completion<'a> {
    pub task: &'a mut Task,
    pub state: &'a mut ReplicatedState,
    pub outbox: &'a mut Outbox,
    pub updates: &'a mut UpdatePipeline,
}

/// Whether this is the completing member or its substitute.
pub(super) fn should_complete_changes(state: &ReplicatedState) -> bool {
    is_completing_member(state) || is_substitute(state)
}

/// A draining member refuses every update, so it could propose nothing.
pub(super) fn is_completing_member(state: &ReplicatedState) -> bool {
    find_completing_member(state) == Some(state.get_id())
}

pub(super) fn find_completing_member(state: &ReplicatedState) -> Option<ReplicaId> {
    state.get_membership().list_members().find(|&member| !state.get_catalog().is_draining(member))
}

/// Whether a change is incomplete, and this is the first member of a majority that is cut off from the completing member.
fn is_substitute(state: &ReplicatedState) -> bool {
    let (replicator, store, catalog) = (state.get_replicator(), state.get_store(), state.get_catalog());
    let has_incomplete_change = || {
        catalog.is_rekeying_undecided()
            || store.find_unfinished_move().is_some()
            || !(store.list_sealing_keyspaces().is_empty()
                && store.list_retiring_keyspaces().is_empty()
                && store.list_marking_groups().is_empty()
                && catalog.get_unconfirmed_race_keyspaces().is_empty())
    };
    find_completing_member(state).is_some_and(|member| {
        state.is_local(member)
            && replicator.is_reachable(member) == Some(false)
            && !replicator.is_in_minority()
            && state.list_reachable_members(state.get_region()).first() == Some(&state.get_id())
            && has_incomplete_change()
            // This call requests probes.
            && replicator.find_peer_that_may_reach(member).is_none()
    })
}

impl Completion<'_> {
    pub fn run_step(&mut self) -> Result<(), CommandError> {
        if !self.task.poll_ready(self.state, self.outbox, self.updates)? {
            return Ok(());
        }
        if let Some(key) = &self.state.get_pair_status().unfilled_version_key
            && self.state.get_replicator().find_refusal().is_none()
            && self.state.get_replicator().accepts_sealable_updates()
        {
            let mut packer = UpdatePacker::default();
            packer.push(&Update { key, path: Path::ROOT, operation: Operation::Fill { index: 0, value: b"" } })?;
            self.task.submit_updates(self.state, self.outbox, self.updates, packer.finish());
            return Ok(());
        }
        let regional_change = (plan_voter_change(self.state).or_else(|| plan_catalog_home(self.state)))
            .filter(|_| self.state.get_time() >= self.task.backoff_until && !self.state.has_catalog_proposal());
        if let Some(change) = regional_change.or_else(|| self.plan_schema_change()) {
            self.task.propose_change(self.state, change, Vec::new());
        }
        Ok(())
    }

    fn plan_schema_change(&mut self) -> Option<CatalogChange> {
        if !should_complete_changes(self.state) {
            return None;
        }
        if self.state.get_catalog().is_rekeying_undecided() {
            return self.plan_rekeying();
        }
        let group_indexes = self.state.get_store().list_marking_groups();
        if group_indexes.is_empty() {
            self.plan_requested_seal()
                .or_else(|| self.plan_seals())
                .or_else(|| self.plan_retirements())
                .or_else(|| self.plan_race_confirmation())
        } else {
            self.plan_activation(group_indexes)
        }
    }

    fn plan_rekeying(&mut self) -> Option<CatalogChange> {
        let is_held = self.state.list_unaccepted_losses().next().is_some();
        if let ControlFlow::Break(change) = self.poll_final_barrier(is_held) {
            return change;
        }
        (!self.state.is_installing()).then(|| {
            let frontier = self.state.get_visible_frontier();
            CatalogChange::Activate { changes: vec![SchemaChange::FinishRekeying], frontier }
        })
    }

    fn plan_race_confirmation(&mut self) -> Option<CatalogChange> {
        (!self.state.get_catalog().get_unconfirmed_race_keyspaces().is_empty()
            && self.task.poll_barrier(self.state, self.outbox, None).is_none())
        .then_some(CatalogChange::ConfirmRaces)
    }

    /// Activates groups without backfill once no member knows of an old event that is not acknowledged. This replica
    /// acknowledges first, so that the others are left with only the events that it cannot tell to be old.
    fn plan_activation(&mut self, group_indexes: Vec<u32>) -> Option<CatalogChange> {
        if !self.acknowledge_old_events(&group_indexes) {
            return None;
        }
        let frontier = self.state.get_visible_frontier();
        let check = OldEventCheck { group_indexes: group_indexes.clone(), frontier: frontier.clone() };
        if self.task.poll_barrier(self.state, self.outbox, Some(check)).is_some() {
            return None;
        }
        // The activation drops the marks, so nothing could repeat an acknowledgement that is lost after it.
        if self.state.get_store().has_keys_for_groups(&group_indexes)
            && !self.task.poll_checkpoints(self.state, self.outbox)
        {
            return None;
        }
        let schema = self.state.get_store().get_schema();
        let groups = group_indexes.into_iter().map(|index| &schema.get_groups()[index as usize]);
        let changes = groups.map(|group| SchemaChange::ActivateGroup {
            trigger: schema.get_triggers()[group.trigger_index as usize].name.clone(),
            group: group.name.clone(),
        });
        Some(CatalogChange::Activate { changes: changes.collect(), frontier })
    }

    /// Submits the next acknowledgements. Returns whether this replica knows of no old event that needs one.
    fn acknowledge_old_events(&mut self, group_indexes: &[u32]) -> bool {
        match self.state.list_old_events(group_indexes) {
            Some(packed) if packed.get_count() == 0 => return true,
            Some(packed) if self.task.poll_bulk_window(self.state, self.outbox) => {
                self.task.submit_bulk_updates(self.state, self.outbox, self.updates, packed)
            }
            _ => {}
        }
        false
    }

    /// Retires the keyspaces that refuse updates and have no unacknowledged event, and reopens those that have one.
    fn plan_retirements(&mut self) -> Option<CatalogChange> {
        let store = self.state.get_store();
        let keyspaces = store.list_retiring_keyspaces();
        // A lost update may fire an event when it is replayed, and a keyspace that is being retired refuses the replay.
        if !keyspaces.is_empty() && is_finality_held(self.state) {
            let names = keyspaces.into_iter().map(|definition| definition.name.clone());
            return Some(CatalogChange::Schema(
                names.map(|keyspace| SchemaChange::CancelRetirement { keyspace }).collect(),
            ));
        }
        if keyspaces.is_empty()
            || has_open_stream_of_removed_origin(self.state)
            || self.task.poll_barrier(self.state, self.outbox, None).is_some()
            || self.state.is_installing()
        {
            return None;
        }
        let changes = Vec::from_iter(keyspaces.into_iter().filter_map(|definition| {
            let keyspace = definition.name.clone();
            Some(match store.check_backlogs_empty(definition.index)? {
                true => SchemaChange::RetireKeyspace { keyspace },
                false => SchemaChange::CancelRetirement { keyspace },
            })
        }));
        (!changes.is_empty()).then_some(CatalogChange::Schema(changes))
    }

    /// Answers the barrier `id` of `requester` if this replica passes `check`, and otherwise does a step toward that.
    pub fn handle_stream_request(&mut self, requester: ReplicaId, id: u64, check: Option<OldEventCheck>) {
        let is_passed = |check: OldEventCheck| {
            check.frontier.get_positions().iter().all(|&position| self.state.is_decided(position))
                && if check.group_indexes.is_empty() {
                    self.state.expedite_checkpoint(&check.frontier)
                } else if check.group_indexes == EVICTION_CHECK_GROUPS {
                    !self.state.get_store().is_eviction_behind()
                } else {
                    self.task.poll_ready(self.state, self.outbox, self.updates) == Ok(true)
                        && self.acknowledge_old_events(&check.group_indexes)
                }
        };
        if check.is_none_or(is_passed) {
            send_stream_report(self.state, self.outbox, requester, id);
        }
    }
}
