//! Validation of `RULE`.

use latchdb_command::{ErrorCode, Path, Ruling, Update};

use super::Preparation;
use super::admission::check_keyspace_writable;
use super::outcome::{ValidationOutcome, reject_update};
use crate::codec::payload::Change;
use crate::finality::decision::{Proposal, includes_ruling};
use crate::keyspace::{Keyspace, Target};

/// A ruling never leaves memory, so a larger one is refused at the memory limit.
const MAX_SMALL_RULING_BYTES: usize = 4 << 10;

impl Preparation<'_> {
    /// A key that has a ruling gets no other one from this origin, which would have a later timestamp. The winner is logged
    /// again like any repeated update, with its own timestamp.
    #[cold]
    pub(super) fn prepare_ruling(
        &mut self,
        update: &Update<'_>,
        ruling: Ruling<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        if keyspace.definition.get_slot_count().is_none() {
            let problem = format!("has type {}, but RULE requires slots(n)", keyspace.get_type());
            return Err(reject_update(ErrorCode::WrongType, update.key, &problem));
        }
        if !self.can_rule_without_home(keyspace, target) {
            self.check_home_region(keyspace)?;
        }
        let cell = keyspace.read_key(target);
        keyspace.check_ruling(update.key, &cell, ruling)?;
        let decisions = &self.store.observers.decisions;
        let lowest_timestamp = decisions.find_ruling_timestamp(keyspace, target.key.name, &cell);
        let exception = match lowest_timestamp {
            None => {
                check_keyspace_writable(self.store, update, keyspace)?;
                if self.is_growth_refused(keyspace) && ruling.as_bytes().len() > MAX_SMALL_RULING_BYTES {
                    return Err(self.reject_growth());
                }
                ValidationOutcome::AwaitsRuling
            }
            Some(_) if self.context.is_state_durable => return Err(ValidationOutcome::AwaitsRuling),
            Some(timestamp) => match decisions.find_winning_ruling(keyspace, target.key.name, &cell) {
                Some(winner) if includes_ruling(winner, ruling) => ValidationOutcome::RepeatsRuling,
                Some(_) => return Err(ValidationOutcome::AwaitsRuling),
                None => {
                    let has_home_region = keyspace.home_region.is_some();
                    return Err(ValidationOutcome::Late { close_timestamp: timestamp, has_home_region });
                }
            },
        };
        self.is_admitted(keyspace).then_some(()).ok_or(ValidationOutcome::Deferred)?;
        let (timestamp, mut buffer) = (lowest_timestamp.unwrap_or(0), Vec::new());
        let ruling = decisions.extend_ruling(keyspace, target.key.name, &cell, ruling, &mut buffer);
        let change = Change::Proposal(Proposal { trigger_index: None, timestamp, content: ruling.as_bytes() });
        self.builder.mark_sealable();
        self.put_marks_once(keyspace, target.key.name);
        self.builder.put_record(keyspace.index, target.key.name, Path::ROOT, &change, None);
        Err(exception)
    }

    /// Whether any origin validates a ruling on `target`. If a restore has omitted the home, global finality decides it, as in a
    /// keyspace without one. The watermark of a closed home is infinite, and cannot order a new ruling.
    fn can_rule_without_home(&self, keyspace: &Keyspace, target: &Target<'_>) -> bool {
        let decisions = &self.store.observers.decisions;
        self.is_sealed_without_home(keyspace)
            && (keyspace.home_region.is_none()
                || decisions.find_winning_ruling(keyspace, target.key.name, &keyspace.read_key(target)).is_some())
    }
}
