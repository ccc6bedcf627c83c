//! Iteration over all keys, for offline tools.

use latchdb_lattice::Value;
use latchdb_schema::Keyspace as Definition;

use crate::keyspace::Keyspaces;
use crate::{Epoch, Store};

pub struct StoredKey<'a> {
    /// The key without its keyspace and the colon.
    pub name: &'a [u8],
    /// A `counter` at the root may be presented as a `Max` of its total. `Value::get_number` reads both.
    pub value: &'a Value,
    pub is_final: bool,
}

impl Store {
    /// Calls `visit` for each key of `definition`, in no particular order, until it fails. The work is not bounded, so a
    /// running replica must not call it.
    pub fn visit_keys<E>(
        &self,
        definition: &Definition,
        mut visit: impl FnMut(StoredKey<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(definition.index)];
        let (mut cursor, mut result, mut is_finished) = (0, Ok(()), keyspace.is_retired());
        while !is_finished && result.is_ok() {
            let mut budget = crate::STEP_BUDGET;
            is_finished = keyspace.table.visit_entries(&mut cursor, 1..Epoch::MAX, &mut budget, |_, entry| {
                if result.is_ok() {
                    let cell = keyspace.read_entry(entry);
                    let is_final = cell.is_final(keyspace.watermark);
                    result = visit(StoredKey { name: entry.name, value: &cell.value, is_final });
                }
                1
            });
        }
        result
    }
}
