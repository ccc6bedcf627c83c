//! Decides whether a valid update may enter the batch now, under the rules of sealing, memory and race order.

use latchdb_command::{CommandError, ErrorCode, MEMORY_FULL, Operation, ReasonCode, Timestamp, Update};
use latchdb_lattice::{self as lattice, Lattice, LatticeType};
use latchdb_schema::SealState;

use super::outcome::{ValidationOutcome, refuse_update, reject_update};
use super::{MemoryPressure, Preparation};
use crate::Store;
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Target};
use crate::ranked::RANKED_MEMORY_FULL;

impl Store {
    /// Whether `key` is closed and not final. A new update of it waits for finality at any origin, and finishes no race.
    pub fn is_key_awaiting_finality(&self, key: &[u8]) -> bool {
        let target = self.keyspaces.locate_key(key, false);
        target.is_some_and(|target| {
            self.is_target_awaiting_finality(&self.keyspaces[target.keyspace_index as usize], &target)
        })
    }

    pub(super) fn is_target_awaiting_finality(&self, keyspace: &Keyspace, target: &Target<'_>) -> bool {
        keyspace.definition.is_sealable && {
            let cell = keyspace.read_key(target);
            cell.get_close_timestamp().is_some()
                && !keyspace.is_final(&cell)
                && !self.accepts_replayed_updates(keyspace, &cell)
        }
    }
}

impl Preparation<'_> {
    pub(super) fn is_admitted(&self, keyspace: &Keyspace) -> bool {
        if keyspace.home_region.is_some() {
            self.context.is_admitted_regionally
        } else {
            self.context.is_admitted_globally
        }
    }

    /// Admits an update that the state contains. It changes a key only if the original is lost, and seals must then
    /// account for it.
    #[cold]
    pub(super) fn admit_repetition(&mut self, keyspace: &Keyspace) -> Result<(), ValidationOutcome> {
        if keyspace.definition.is_sealable {
            if !self.is_admitted(keyspace) {
                return Err(ValidationOutcome::Deferred);
            }
            self.builder.mark_sealable();
        }
        Ok(())
    }

    /// Returns `false` only if `admit_update` accepts every update of `keyspace`, so a new rule there needs its condition here.
    #[inline(always)]
    pub(super) fn has_admission_rules(&self, keyspace: &Keyspace) -> bool {
        keyspace.definition.is_sealable
            || keyspace.definition.is_retiring
            || keyspace.is_seal_requested
            || keyspace.definition.seal_state != SealState::Open
            || self.context.memory_pressure != MemoryPressure::Normal
            || self.store.is_refusing_new_keys(keyspace)
    }

    /// Admits an update that the state does not contain. Reads its key only if `has_admission_rules`.
    #[inline(always)]
    pub(super) fn admit_new_update(
        &mut self,
        update: &Update<'_>,
        lattice_update: &lattice::Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        // An increment of 0 changes no key.
        let is_changing_key = !matches!(lattice_update, lattice::Update::Increment { amount: 0, .. });
        if is_changing_key && self.has_admission_rules(keyspace) {
            self.admit_update(update, keyspace, &keyspace.read_key(target))?;
        }
        Ok(())
    }

    /// Applies the rules of sealing and the memory limit to an update that would change `cell`.
    pub(super) fn admit_update(
        &mut self,
        update: &Update<'_>,
        keyspace: &Keyspace,
        cell: &Cell,
    ) -> Result<(), ValidationOutcome> {
        let context = self.context;
        if keyspace.is_final(cell) {
            return Err(reject_late_update(update, keyspace, cell));
        }
        check_keyspace_writable(self.store, update, keyspace)?;
        // The seal can wait for hours, and a whole keyspace's updates must not be deferred meanwhile.
        if keyspace.get_seal_state() == SealState::Sealing
            && !(context.is_admitted_globally && self.store.accepts_replayed_updates(keyspace, cell))
        {
            return Err(refuse_update(ReasonCode::KeyspaceUnavailable, "key is in a keyspace that is being sealed"));
        }
        let is_admitted = self.is_admitted(keyspace);
        // Another origin may have accepted a copy of an update to a closed key, so only the final value can answer it.
        if keyspace.definition.is_sealable
            && (!is_admitted || cell.get_close_timestamp().is_some())
            && !(is_admitted && context.is_admitted_globally && self.store.accepts_replayed_updates(keyspace, cell))
        {
            return Err(match cell.get_close_timestamp().filter(|_| is_admitted) {
                Some(close_timestamp) => {
                    ValidationOutcome::Late { close_timestamp, has_home_region: keyspace.home_region.is_some() }
                }
                None => ValidationOutcome::Deferred,
            });
        }
        if self.is_growth_refused(keyspace) && is_allocating(update, keyspace.get_type(), cell) {
            return Err(self.reject_growth());
        }
        if self.store.is_refusing_new_keys(keyspace) && cell.is_bottom() && !context.is_rule && !context.is_privileged {
            return Err(RANKED_MEMORY_FULL.into());
        }
        if keyspace.definition.is_sealable {
            self.builder.mark_sealable();
        }
        Ok(())
    }

    /// On success, the caller must add `update` to the batch, because its gain in a race may be recorded.
    #[inline(always)]
    pub(super) fn check_race_order(
        &mut self,
        update: &Update<'_>,
        lattice_update: &lattice::Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        if keyspace.triggers.iter().all(|trigger| trigger.winner_count.is_none()) {
            return Ok(());
        }
        let permission = self.check_claim_permission(keyspace);
        if permission.is_ok() && !self.store.has_race_backfills() {
            return Ok(());
        }
        let gains = self.builder.get_unapplied_gains();
        match self.store.admit_race_update(target, (update.path, lattice_update), permission.is_ok(), gains) {
            Err(ValidationOutcome::Deferred) => permission.and(Err(ValidationOutcome::Deferred)),
            result => result,
        }
    }

    pub(super) fn is_counted(&self, keyspace: &Keyspace) -> bool {
        match keyspace.home_region {
            Some(_) => self.context.is_counted_regionally,
            None => self.context.is_counted_globally,
        }
    }

    /// Fails with the outcome of the current update if that is a finisher whose order this origin cannot record.
    pub(super) fn check_claim_permission(&self, keyspace: &Keyspace) -> Result<(), ValidationOutcome> {
        if !(self.context.is_token_applied)(self.update_index, keyspace.home_region) {
            return Err(refuse_update(
                ReasonCode::Lagging,
                "key would finish a race, and this replica is behind the session token: retry, or try another replica",
            ));
        }
        if self.finishers.has_unordered_race(keyspace) {
            let message = "key would finish a new race, which its replica lacked when it ordered the pipeline: retry";
            return Err(refuse_update(ReasonCode::Lagging, message));
        }
        if self.is_counted(keyspace) { Ok(()) } else { Err(ValidationOutcome::Deferred) }
    }

    /// The rows of a baseline and their acknowledgements are refused together, although only some of them allocate.
    #[inline(always)]
    pub(super) fn check_baseline_memory(&self, keyspace: &Keyspace) -> Result<(), ValidationOutcome> {
        if self.context.is_baseline && !keyspace.triggers.is_empty() && self.is_growth_refused(keyspace) {
            return Err(self.reject_growth());
        }
        Ok(())
    }

    pub(super) fn is_growth_refused(&self, keyspace: &Keyspace) -> bool {
        // Pending events leave memory only after the updates of their rule, which has a higher limit of its own.
        !self.context.is_privileged
            && !self.context.is_rule
            && match self.context.memory_pressure {
                MemoryPressure::Normal => false,
                MemoryPressure::High => !keyspace.is_urgent(),
                MemoryPressure::Exhausted => !self.store.has_memory_reserve(keyspace),
            }
    }

    pub(super) fn reject_growth(&self) -> ValidationOutcome {
        let message = match self.store.get_eviction_error() {
            None => return MEMORY_FULL.into(),
            Some(error) if error.kind() == std::io::ErrorKind::StorageFull => {
                "key cannot grow: the memory limit is reached, and the disk has less free space than eviction needs"
            }
            Some(_) => {
                "key cannot grow: the memory limit is reached, and nothing can move to disk: see the alarm cold_disk"
            }
        };
        CommandError::new_overloaded(ReasonCode::MemoryLimit, message).into()
    }
}

#[inline]
pub(super) fn check_keyspace_writable(
    store: &Store,
    update: &Update<'_>,
    keyspace: &Keyspace,
) -> Result<(), ValidationOutcome> {
    if keyspace.definition.is_sealable && keyspace.home_region.is_some() && keyspace.watermark == Timestamp::MAX {
        let message = "key can no longer change: its home region was declared destroyed";
        return Err(refuse_update(ReasonCode::KeyspaceUnavailable, message));
    }
    if keyspace.definition.is_retiring && !store.gate.are_retirements_suspended() {
        return Err(refuse_update(ReasonCode::KeyspaceUnavailable, "key is in a keyspace that is being retired"));
    }
    if keyspace.is_seal_requested && !matches!(update.operation, Operation::Rule(_)) {
        return Err(refuse_update(
            ReasonCode::KeyspaceUnavailable,
            "key is in a keyspace whose seal has been requested",
        ));
    }
    Ok(())
}

#[cold]
pub(super) fn reject_late_update(update: &Update<'_>, keyspace: &Keyspace, cell: &Cell) -> ValidationOutcome {
    let problem = match cell.value.get_path(keyspace.get_type(), update.path.iter()) {
        lattice::Value::Tally(tally) if tally.is_frozen() => {
            "was sealed by a release that dropped its event IDs: an earlier delivery of this event may have counted"
        }
        _ => "is sealed",
    };
    reject_update(ErrorCode::Sealed, update.key, problem)
}

/// Returns whether `update` creates a key, a member or an event, rather than changing a number that exists. An
/// existing key counts as having two values in each slot, so that a started round can become final, and in conflict if
/// a slot is disputed.
fn is_allocating(update: &Update<'_>, lattice_type: &LatticeType, cell: &Cell) -> bool {
    match update.operation {
        Operation::Increment { .. } | Operation::Max(_) | Operation::Min(_) | Operation::Seal => {
            cell.value.get_path(lattice_type, update.path.iter()).is_bottom()
        }
        Operation::Fill { index, .. } | Operation::ConcurrentFill { index, .. } => {
            !matches!(&cell.value, lattice::Value::Slots(slots) if !slots.is_disputed(index))
        }
        _ => true,
    }
}
