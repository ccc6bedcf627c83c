//! Validation of the catalog keys that have a home: the spanning region, or that of the keyspace which they close.

use latchdb_command::{ErrorCode, Path, Update};
use latchdb_lattice as lattice;

use super::Preparation;
use super::admission::check_keyspace_writable;
use super::outcome::{ValidationOutcome, reject_update};
use crate::keyspace::{Keyspace, Target};

impl Preparation<'_> {
    /// Routes and admits the fill of a close key like an update of the keyspace that it closes.
    #[cold]
    pub(super) fn prepare_keyspace_close(
        &mut self,
        update: &Update<'_>,
        catalog: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        let Some(keyspace) = self.store.find_keyspace_of_close_key(update.key) else {
            return Err(reject_update(ErrorCode::Malformed, update.key, "names no sealable keyspace"));
        };
        keyspace.check_not_retired()?;
        if keyspace.close.timestamp.is_some() {
            return Ok(());
        }
        if keyspace.is_moving {
            return Err(keyspace.build_moving_error().into());
        }
        self.check_home_region(keyspace)?;
        check_keyspace_writable(self.store, update, keyspace)?;
        if !self.is_admitted(keyspace) {
            return Err(ValidationOutcome::Deferred);
        }
        self.builder.mark_sealable();
        let fill = lattice::Update::Fill { index: 0, value: &self.store.encode_close_value(keyspace), timestamp: 0 };
        self.builder.put_update(catalog, target.key.name, Path::ROOT, fill, None);
        Ok(())
    }

    /// A closed key rejects `value` at once, since its proposer only waits for the decision.
    #[cold]
    pub(super) fn prepare_spanning_catalog_fill(
        &mut self,
        update: &Update<'_>,
        value: &[u8],
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        match self.store.find_spanning_region() {
            None => return Err(reject_update(ErrorCode::Malformed, update.key, "needs a spanning region")),
            Some(region) if region != self.context.region => return Err(ValidationOutcome::Forward(region)),
            Some(_) if !self.context.is_admitted_regionally => return Err(ValidationOutcome::Deferred),
            Some(_) => {}
        }
        if keyspace.read_key(target).get_close_timestamp().is_some() {
            return Err(reject_update(ErrorCode::Sealed, update.key, "has a proposal already"));
        }
        self.builder.mark_sealable();
        let fill = lattice::Update::Fill { index: 0, value, timestamp: 0 };
        self.builder.put_update(keyspace, target.key.name, Path::ROOT, fill, None);
        Ok(())
    }
}
