//! Validation of the catalog keys whose home is the spanning region. The other keys of their keyspace have no home.

use latchdb_command::{ErrorCode, Path, Update};
use latchdb_lattice as lattice;

use super::Preparation;
use super::outcome::{ValidationOutcome, reject_update};
use crate::keyspace::{Keyspace, Target};

impl Preparation<'_> {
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
