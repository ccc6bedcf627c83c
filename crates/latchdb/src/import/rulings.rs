//! Imports the rulings of an export. Each needs its round to be final, so they are sent after all other rows.

use std::collections::BTreeMap;

use anyhow::{Context, anyhow, bail};
use latchdb_command::limits::validate_update;
use latchdb_command::{Operation, Path, Ruling, Update, get_keyspace};
use latchdb_schema::Schema;

use crate::row::RULING_STATE;

struct RulingRows {
    first_line_number: u64,
    slots: Vec<(u32, Vec<u8>)>,
}

#[derive(Default)]
pub struct Rulings {
    rows_by_key: BTreeMap<Vec<u8>, RulingRows>,
}

impl Rulings {
    /// `update` is that of a row with `RULING_STATE`.
    pub fn add_row(&mut self, line_number: u64, update: &Update<'_>) -> anyhow::Result<()> {
        let Operation::Fill { index, value } = update.operation else {
            bail!("state is {RULING_STATE:?}, which requires type slots(n)")
        };
        let empty_rows = RulingRows { first_line_number: line_number, slots: Vec::new() };
        self.rows_by_key.entry(update.key.to_vec()).or_insert(empty_rows).slots.push((index, value.to_vec()));
        Ok(())
    }

    pub fn validate_updates(&self, schema: &Schema) -> anyhow::Result<()> {
        self.visit_updates(schema, |_, update| validate_update(update).map_err(|error| anyhow!(error.message)))
    }

    /// Calls `visit` with each `RULE` and its line number. A round with `requires_seal` gets its `SEAL` first.
    pub fn visit_updates(
        &self,
        schema: &Schema,
        mut visit: impl FnMut(u64, &Update<'_>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut buffer = Vec::new();
        for (key, RulingRows { first_line_number, slots }) in &self.rows_by_key {
            let requires_seal = schema.find_keyspace(get_keyspace(key)).is_some_and(|keyspace| keyspace.requires_seal);
            let ruling = Ruling::pack(slots.iter().map(|(index, value)| (*index, value)), &mut buffer);
            for operation in requires_seal.then_some(Operation::Seal).into_iter().chain([Operation::Rule(ruling)]) {
                visit(*first_line_number, &Update { key, path: Path::ROOT, operation })
                    .with_context(|| format!("the ruling from line {first_line_number} on"))?;
            }
        }
        Ok(())
    }
}
