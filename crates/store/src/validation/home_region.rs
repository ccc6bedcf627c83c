//! Decides which region validates an update.

use latchdb_command::{CommandError, Operation, ReasonCode, Update};

use super::{Preparation, ValidationOutcome};
use crate::deduplication::writers::compute_fingerprint;
use crate::keyspace::{Keyspace, Target};

impl Preparation<'_> {
    /// Whether the home region validates `update`. Waiting for a load here would separate it from the other updates of its key.
    pub(super) fn is_forwarded(&self, update: &Update<'_>, keyspace: &Keyspace) -> bool {
        keyspace.home_region.is_some_and(|region| region != self.context.region)
            && (!matches!(update.operation, Operation::FeedAck { .. }) || self.is_acknowledged_at_home(keyspace))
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
