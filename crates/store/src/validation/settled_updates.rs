//! Tells whether the retry of a failed update could still change its key. Any replica can do so, without a batch.

use latchdb_command::{Operation, Update};
use latchdb_lattice as lattice;

use crate::Store;

impl Store {
    /// Whether the state contains `update`, or its retry would be rejected permanently. A cold key is loaded for a later call.
    pub fn is_update_settled(&self, update: &Update<'_>) -> bool {
        let Some(target) = self.keyspaces.locate_key(update.key, false) else { return false };
        let keyspace = &self.keyspaces[target.keyspace_index as usize];
        let mut lattice_update = match update.operation {
            Operation::Increment { dot, .. } if self.writers.has_applied_dot(dot) => return true,
            Operation::Tally { amount, .. } if keyspace.definition.max_amount.is_some_and(|max| amount > max) => {
                return true;
            }
            Operation::Tally { event_id, amount } => {
                lattice::Update::Tally { event_hash: self.hash_event_id(keyspace, event_id), amount }
            }
            Operation::Increment { amount, .. } => lattice::Update::Increment { column: 0, amount },
            Operation::Max(number) => lattice::Update::Max(number),
            Operation::Min(number) => lattice::Update::Min(number),
            Operation::Add { member } => lattice::Update::Add { member },
            Operation::Score { member, score } => lattice::Update::Score { member, score },
            Operation::Fill { index, value } | Operation::ConcurrentFill { index, value } => {
                lattice::Update::Fill { index, value, timestamp: 0 }
            }
            _ => return true,
        };
        if !keyspace.definition.is_sealable
            || keyspace.definition.get_declared_type().check_update(update.path.iter(), &lattice_update).is_err()
        {
            return true;
        }
        if self.request_updated_value(keyspace, &target, update) {
            return false;
        }
        let cell = keyspace.read_key(&target);
        if let (Operation::Tally { event_id, .. }, lattice::Update::Tally { event_hash, .. }) =
            (update.operation, &mut lattice_update)
        {
            let tally = cell.value.get_path(keyspace.get_type(), update.path.iter());
            *event_hash = self.select_event_hash(keyspace, tally, event_id);
        }
        keyspace.is_final(&cell) || cell.value.contains_update(keyspace.get_type(), update.path.iter(), &lattice_update)
    }
}
