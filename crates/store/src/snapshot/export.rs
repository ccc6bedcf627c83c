//! Iteration over all keys, for offline tools.

use latchdb_command::Ruling;
use latchdb_lattice::Value;
use latchdb_schema::Keyspace as Definition;

use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Keyspaces};
use crate::ranked::get_score;
use crate::{Epoch, RoundOutcome, Store};

pub struct StoredKey<'a> {
    /// The key without its keyspace and the colon.
    pub name: &'a [u8],
    /// A `counter` at the root may be presented as a `Max` of its total. `Value::get_number` reads both.
    pub value: &'a Value,
    /// `None` unless the key is final.
    pub outcome: Option<RoundOutcome>,
    pub winning_ruling: Option<Ruling<'a>>,
    /// The name of each trigger with `first` or `rank_at_most` that the key has fired, and its position there.
    pub positions: Vec<(&'a str, u32)>,
}

impl Store {
    fn describe_stored_key<'a>(&'a self, keyspace: &'a Keyspace, name: &'a [u8], cell: &'a Cell) -> StoredKey<'a> {
        let decisions = &self.observers.decisions;
        let positions = keyspace.triggers.iter().filter_map(|trigger| {
            let find_rank = || keyspace.find_trigger_rank(trigger, get_score(keyspace.get_type(), cell));
            Some((trigger.name.as_str(), decisions.find_position(trigger, name).or_else(find_rank)?))
        });
        StoredKey {
            name,
            value: &cell.value,
            outcome: keyspace.find_outcome(cell),
            winning_ruling: decisions.find_winning_ruling(keyspace, name, cell),
            positions: positions.collect(),
        }
    }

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
                    result = visit(self.describe_stored_key(keyspace, entry.name, &cell));
                }
                1
            });
        }
        result
    }
}
