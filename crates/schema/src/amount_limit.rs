//! The setting `max_amount`, which guards a tally against a mistyped amount.

use latchdb_lattice::LatticeType;

use crate::{Schema, SchemaError};

impl Schema {
    pub(crate) fn limit_amount(&mut self, name: &str, max_amount: u64) -> Result<(), SchemaError> {
        let keyspace = self.require_keyspace(name)?;
        keyspace.check_not_retired()?;
        let (index, lattice_type) = (keyspace.index as usize, keyspace.get_declared_type());
        let reject = |reason| Err(SchemaError::InvalidKeyspace { keyspace: name.to_owned(), reason });
        if !lattice_type.has_leaf(&|leaf| matches!(leaf, LatticeType::Tally { .. })) {
            return reject(format!("max_amount does not apply to type {lattice_type}: expected a type with a tally"));
        }
        if max_amount == 0 {
            return reject("max_amount is 0: expected at least 1".to_owned());
        }
        self.keyspaces[index].max_amount = Some(max_amount);
        Ok(())
    }
}
