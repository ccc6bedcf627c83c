//! Decides which updates are validated without reading their key. See `journal/engine-time.md`.
//!
//! A client's update enters the batch even if the state contains it, because its original may have lost a disk. Containment
//! then only exempts it from the rules for new updates, and most keyspaces have none.

use latchdb_command::{Operation, Path, Update};
use latchdb_lattice::{self as lattice, MAX_TOTAL};

use super::Preparation;
use crate::Store;
use crate::keyspace::{Access, Keyspace, Layout};

/// How validation finds the key of an update, with its keyspace and its name.
#[derive(Clone, Copy)]
pub(super) enum KeyLookup<'a> {
    /// The key is an inline number, and is a candidate for `append_plain_number`.
    PlainNumber(&'a Keyspace, &'a [u8]),
    /// The stages probably do not read the key. If they do, that only costs time.
    Unread(&'a Keyspace, &'a [u8]),
    Prefetched(&'a Keyspace, &'a [u8]),
    /// See `Keyspaces::reject_key`.
    Invalid,
}

impl<'a> Preparation<'a> {
    /// Returns `false` only if an update of a value in `keyspace` has the same outcome and record, contained or not.
    #[inline(always)]
    pub(super) fn needs_containment(&self, keyspace: &Keyspace) -> bool {
        self.context.is_state_durable
            || self.context.may_lack_race.is_some()
            || self.has_admission_rules(keyspace)
            || keyspace.definition.has_rules
            || keyspace.definition.is_spanning()
            || keyspace.triggers.iter().any(|trigger| trigger.winner_count.is_some())
    }

    #[inline(always)]
    pub(super) fn plan_lookup(&self, update: &Update<'a>) -> KeyLookup<'a> {
        let Some((keyspace, name)) = self.store.keyspaces.split_valid_key(update.key, self.context.is_privileged)
        else {
            return KeyLookup::Invalid;
        };
        let is_read = keyspace.cold.has_files() || self.needs_containment(keyspace);
        match update.operation {
            _ if !is_read && self.has_plain_numbers(keyspace) => KeyLookup::PlainNumber(keyspace, name),
            // An increment is validated by its dot, so its key is read only under the rules of `admit_update`.
            Operation::Increment { .. } if keyspace.layout != Layout::Cell => KeyLookup::Unread(keyspace, name),
            _ if is_read || matches!(update.operation, Operation::FeedAck { .. }) => {
                KeyLookup::Prefetched(keyspace, name)
            }
            _ => KeyLookup::Unread(keyspace, name),
        }
    }

    /// Whether no stage but the type and the dot applies to `keyspace`, given that its keys need not be read.
    #[inline(always)]
    fn has_plain_numbers(&self, keyspace: &Keyspace) -> bool {
        keyspace.layout != Layout::Cell
            && keyspace.definition.trigger_indexes.is_empty()
            && keyspace.definition.home_region.is_none()
            && !keyspace.definition.is_derived
            && !keyspace.is_moving
            && !self.context.is_baseline
    }

    /// Does what `prepare_in_order` does for a valid update with `KeyLookup::PlainNumber`, without hashing its name. Returns
    /// `false`, and changes nothing, if `update` needs that function.
    #[inline(always)]
    pub(super) fn append_plain_number(&mut self, update: &Update<'a>, keyspace: &Keyspace, name: &[u8]) -> bool {
        let (lattice_update, logged_dot) = match (update.operation, keyspace.layout) {
            _ if !update.path.is_root() || self.finishers.is_remainder_blocked(update, keyspace) => return false,
            (Operation::Max(number), Layout::Max) => (lattice::Update::Max(number), None),
            (Operation::Min(number), Layout::Min) => (lattice::Update::Min(number), None),
            (Operation::Increment { amount: amount @ ..=MAX_TOTAL, dot }, Layout::Counter) => {
                let Some(logged_dot) = self.dots.find_dot_in_run(dot, keyspace) else { return false };
                self.dots.consume_dot();
                (lattice::Update::Increment { column: self.context.region.0, amount }, Some(logged_dot))
            }
            _ => return false,
        };
        self.builder.put_update(keyspace, name, Path::ROOT, lattice_update, logged_dot);
        true
    }
}

impl Store {
    /// Returns the part of a value of `keyspace` that the validation of `update` reads.
    #[inline(always)]
    pub(super) fn get_update_access<'a>(&self, update: &Update<'a>, keyspace: &Keyspace) -> Access<'a> {
        let root_access = match update.operation {
            Operation::Add { member } => Access::Member(member),
            Operation::Tally { event_id, .. } => Access::Event(self.hash_event_id(keyspace, event_id)),
            _ => Access::Content,
        };
        Access::from_path(update.path, root_access)
    }
}
