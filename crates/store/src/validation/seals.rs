//! Validation of the `SEAL` of one key. That of a round with `requires_seal` is a fill instead.

use latchdb_command::{ErrorCode, Update};
use latchdb_lattice::LatticeType;

use super::Preparation;
use super::outcome::{ValidationOutcome, reject_update};
use crate::codec::payload::Change;
use crate::keyspace::{Keyspace, Target};

impl Preparation<'_> {
    #[cold]
    pub(super) fn prepare_seal(
        &mut self,
        update: &Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        if !keyspace.accepts_seal() {
            let problem = match keyspace.get_type() {
                LatticeType::Slots { .. } => {
                    "closes only when every slot is filled: use FILL, with a value for a forfeit"
                }
                _ => "is not in a sealable keyspace",
            };
            return Err(reject_update(ErrorCode::WrongType, update.key, problem));
        }
        self.check_home_region(keyspace)?;
        let cell = keyspace.read_key(target);
        if cell.get_close_timestamp().is_none() {
            self.admit_update(update, keyspace, &cell)?;
        } else if self.context.is_state_durable {
            return Ok(());
        } else {
            self.admit_repetition(keyspace)?;
        }
        self.put_marks_once(keyspace, target.key.name);
        self.builder.put_record(keyspace.index, target.key.name, update.path, &Change::Seal { timestamp: 0 }, None);
        Ok(())
    }
}
