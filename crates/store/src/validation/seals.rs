//! Validation of the `SEAL` of one key. That of a round with `requires_seal` is a fill instead.

use latchdb_command::{ErrorCode, Update};
use latchdb_lattice::LatticeType;

use super::Preparation;
use super::admission::reject_late_update;
use super::outcome::{ValidationOutcome, reject_update};
use crate::codec::payload::Change;
use crate::keyspace::{Keyspace, Target};

/// Validates a `SEAL` in a sealed keyspace, which needs no record. It is late if it would have fired an event that the seal of the
/// keyspace has not: that of an unwritten key. If it were acknowledged, its replay after a restore would fire that event.
#[cold]
pub(super) fn check_redundant_seal(
    update: &Update<'_>,
    keyspace: &Keyspace,
    target: &Target<'_>,
) -> Result<(), ValidationOutcome> {
    let would_fire = keyspace.accepts_seal()
        && keyspace.triggers.iter().any(|trigger| trigger.condition.is_outcome())
        && keyspace.find_entry(target).is_none();
    if would_fire { Err(reject_late_update(update, keyspace, &keyspace.read_key(target))) } else { Ok(()) }
}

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
