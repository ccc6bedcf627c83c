//! Decides which region validates an update.

use latchdb_command::{CommandError, Operation, ReasonCode, Update};
use latchdb_lattice as lattice;
use latchdb_schema::SealState;

use super::admission::reject_late_update;
use super::{Preparation, ValidationOutcome};
use crate::deduplication::writers::compute_fingerprint;
use crate::keyspace::{Keyspace, Target};

impl Preparation<'_> {
    /// Whether the home region validates `update`. Waiting for a load here would separate it from the other updates of its key.
    pub(super) fn is_forwarded(&self, update: &Update<'_>, keyspace: &Keyspace) -> bool {
        keyspace.home_region.is_some_and(|region| region != self.context.region)
            && (!matches!(update.operation, Operation::FeedAck { .. }) || self.is_acknowledged_at_home(keyspace))
            && !self.is_sealed_without_home(keyspace)
    }

    /// Whether `keyspace` is sealed, its home region was removed or omitted by a restore, and this replica has all of its updates.
    #[inline(always)]
    pub(super) fn is_sealed_without_home(&self, keyspace: &Keyspace) -> bool {
        let (definition, streams) = (&keyspace.definition, self.context.streams);
        definition.seal_state == SealState::Sealed
            && definition.home_region.is_some()
            && !definition.is_spanning()
            && match keyspace.home_region {
                Some(region) => region != self.context.region && streams.is_region_closed(region),
                None => streams.has_all_restored_batches(),
            }
    }

    /// Succeeds if the final value of a keyspace that `is_sealed_without_home` contains `update`. A repetition needs no record,
    /// because checkpoints had that value before the seal finished.
    #[cold]
    pub(super) fn check_final_containment(
        &self,
        update: &Update<'_>,
        lattice_update: &lattice::Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        let cell = keyspace.read_key(target);
        let is_contained = match update.operation {
            Operation::Increment { amount, dot } => {
                self.dots.has_counted_before_seal(dot, keyspace, compute_fingerprint(target, update.path, amount))?
            }
            _ => cell.value.contains_update(keyspace.get_type(), update.path.iter(), lattice_update),
        };
        if is_contained { Ok(()) } else { Err(reject_late_update(update, keyspace, &cell)) }
    }

    /// Whether a `FEEDACK` must survive a region. One of a catalog operation is followed by a barrier instead.
    pub(super) fn is_acknowledged_at_home(&self, keyspace: &Keyspace) -> bool {
        keyspace.definition.is_spanning() && !self.context.is_privileged
    }

    #[inline(always)]
    pub(super) fn check_home_region(&self, keyspace: &Keyspace) -> Result<(), ValidationOutcome> {
        match (&keyspace.definition.home_region, keyspace.home_region) {
            (None, _) => Ok(()),
            (_, Some(region)) if region == self.context.region => Ok(()),
            (Some(name), Some(_)) if self.context.is_baseline && !keyspace.definition.is_spanning() => {
                let message = format!("import keyspace {:?} in its home region {name:?}", keyspace.definition.name);
                Err(CommandError::new_malformed(message).into())
            }
            (_, Some(region)) => Err(ValidationOutcome::Forward(region)),
            (Some(_), None) => Err(CommandError::new_refused(
                ReasonCode::KeyspaceUnavailable,
                "home region of the keyspace has no replicas",
            )
            .into()),
        }
    }

    /// Like `check_home_region`, but forwards an increment only if its dot passes `check_forwarded_dot`.
    #[inline(always)]
    pub(super) fn route_update(
        &self,
        update: &Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        if let Err(exception) = self.check_home_region(keyspace) {
            if let (ValidationOutcome::Forward(_), Operation::Increment { amount, dot }) =
                (&exception, update.operation)
            {
                self.dots.check_forwarded_dot(dot, keyspace, compute_fingerprint(target, update.path, amount))?;
            }
            return Err(exception);
        }
        Ok(())
    }
}
