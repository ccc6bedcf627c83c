//! Validates rows against the schema, and turns them into idempotent updates.

use std::collections::HashSet;

use anyhow::{Context, anyhow, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use latchdb_command::limits::validate_update;
use latchdb_command::{Operation, Path, Update, get_keyspace, quote_bytes};
use latchdb_lattice::LatticeType;
use latchdb_schema::{Keyspace, Schema};
use latchdb_template::OperationFields;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::Interpretation;
use super::mapping::Row;
use super::truncation::UnterminatedCell;
use crate::row::{BASE64_ENCODING, EMPTY_BASE64_CELL, INCOMPLETE_STATE, POSITION_STATE, has_outer_white_space};

/// Converts the rows of one pass over a file.
pub struct Converter<'a> {
    schema: &'a Schema,
    options: &'a Interpretation,
    /// The hashes of the tallies that may have only one row.
    single_row_tallies: HashSet<u128>,
    event_hashes: HashSet<u64>,
    /// A round can close without a conflicting row that a truncation has removed.
    has_slot_rows: bool,
    /// It shows a template whose event IDs are not unique.
    pub repeated_event_count: u64,
    /// The rows whose amount exceeds the `max_amount` of their keyspace.
    pub large_amount_count: u64,
}

/// A row, with the encoding of its text fields.
struct Fields {
    row: Row,
    is_base64: bool,
}

impl Fields {
    fn decode_text(&self, name: &str, text: Option<String>) -> anyhow::Result<Vec<u8>> {
        let text = text.with_context(|| format!("{name} is missing"))?;
        match self.is_base64 {
            true if text == EMPTY_BASE64_CELL => Ok(Vec::new()),
            true => STANDARD.decode(&text).map_err(|_| anyhow!("{name} is {text:?}: expected base64")),
            false => Ok(text.into_bytes()),
        }
    }

    fn take_text(&mut self, name: &str, select: fn(&mut Row) -> &mut Option<String>) -> anyhow::Result<Vec<u8>> {
        let text = select(&mut self.row).take();
        self.decode_text(name, text)
    }

    fn is_empty_export_row(&self) -> bool {
        let Row { member, index, value, event_id, .. } = &self.row;
        self.row.has_export_state() && [member, index, value, event_id].iter().all(|field| field.is_none())
    }
}

impl<'a> Converter<'a> {
    pub fn new(schema: &'a Schema, options: &'a Interpretation) -> Converter<'a> {
        Converter {
            schema,
            options,
            single_row_tallies: HashSet::new(),
            event_hashes: HashSet::new(),
            has_slot_rows: false,
            repeated_event_count: 0,
            large_amount_count: 0,
        }
    }

    /// Calls `visit` with the one update of `row`, unless the row stands for a key that was sealed without a value.
    pub fn convert_row(
        &mut self,
        mut row: Row,
        visit: impl FnOnce(&Update<'_>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        ensure!(
            row.state.as_deref() != Some(INCOMPLETE_STATE),
            "the export is marked as incomplete, so a round could seal without one of its values"
        );
        ensure!(
            row.state.as_deref() != Some(POSITION_STATE),
            "the winners of a trigger with first cannot be imported: use `latchdb schema move`, or a backup for \
             another cluster"
        );
        let (encoding, segments) = (row.encoding.take(), std::mem::take(&mut row.path));
        if let Some(encoding) = encoding.as_ref().filter(|encoding| *encoding != BASE64_ENCODING) {
            bail!("encoding is {encoding:?}: expected {BASE64_ENCODING:?} or none");
        }
        let mut fields = Fields { row, is_base64: encoding.is_some() };
        let mut key = fields.take_text("key", |row| &mut row.key)?;
        if let Some(keyspace) = &self.options.keyspace {
            let prefix = [keyspace.as_bytes(), b":"].concat();
            ensure!(
                !key.starts_with(&prefix),
                "key {} already starts with its keyspace: omit --keyspace, and write every key in full",
                quote_bytes(&key)
            );
            key = [prefix, key].concat();
        }
        let keyspace = self.find_keyspace(&key)?;
        if fields.row.state.is_some() {
            check_export_row(keyspace)?;
        }
        if segments.is_empty() && fields.is_empty_export_row() && may_be_exported_without_value(keyspace) {
            return Ok(());
        }
        self.check_triggers(keyspace)?;
        let segments: Vec<_> =
            segments.into_iter().map(|segment| fields.decode_text("path", Some(segment))).collect::<Result<_, _>>()?;
        let mut path_buffer = Vec::new();
        let path = Path::pack(&segments, &mut path_buffer);
        let declared_type = keyspace.requires_seal.then(|| keyspace.get_declared_type());
        let leaf_type = declared_type.as_ref().unwrap_or(&keyspace.lattice_type).resolve_path(path.iter())?;

        let member = fields.row.member.take().map(|text| fields.decode_text("member", Some(text))).transpose()?;
        let value = match fields.row.value.take() {
            Some(value) if matches!(leaf_type, LatticeType::Slots { .. }) => {
                ensure!(
                    !(fields.row.may_have_padding && has_outer_white_space(&value)),
                    "value {value:?} starts or ends with white space: remove it, or use JSON Lines to keep it"
                );
                self.has_slot_rows = true;
                Some(fields.decode_text("value", Some(value))?)
            }
            value => value.map(String::into_bytes),
        };
        let event_id = match leaf_type {
            LatticeType::Tally { .. } => Some(self.select_event_id(&mut fields, &key, path)?),
            _ => fields.row.event_id.take().map(String::into_bytes),
        };
        let operation_fields = OperationFields {
            member: member.as_deref(),
            index: fields.row.index.as_deref().map(str::as_bytes),
            value: value.as_deref(),
            event_id: event_id.as_deref(),
        };
        let operation = operation_fields.build_operation(&key, leaf_type)?;
        if let Operation::Tally { amount, .. } = operation {
            self.large_amount_count += u64::from(keyspace.max_amount.is_some_and(|limit| amount > limit));
        }
        // A missing row can be the conflict of a round, or the count of a player whose prize has been paid.
        let requires_all_rows = self.has_slot_rows || self.options.acknowledge_events;
        let is_harmless = |cell| cell == UnterminatedCell::Irrelevant && !requires_all_rows;
        ensure!(
            self.options.allow_missing_line_end || fields.row.unterminated_cell.is_none_or(is_harmless),
            "the row has no line end, so the file may be truncated, which a later import may not correct: check that \
             it is complete, and pass --allow-missing-line-end"
        );
        let update = Update { key: &key, path, operation };
        validate_update(&update).map_err(|error| anyhow!(error.message))?;
        visit(&update)
    }

    fn find_keyspace(&self, key: &[u8]) -> anyhow::Result<&'a Keyspace> {
        let name = get_keyspace(key);
        ensure!(key.len() > name.len() + 1, "key is {}: expected keyspace:name, or --keyspace", quote_bytes(key));
        let keyspace =
            self.schema.find_keyspace(name).with_context(|| format!("no keyspace is named {}", quote_bytes(name)))?;
        match keyspace.describe_missing_tag(key) {
            Some(problem) => bail!("key {} {problem}", quote_bytes(key)),
            None => Ok(keyspace),
        }
    }

    /// An import must not fire a trigger unless the operator asks for that.
    fn check_triggers(&self, keyspace: &Keyspace) -> anyhow::Result<()> {
        for trigger in self.schema.iter_triggers(keyspace).filter(|_| !self.options.deliver_events) {
            let (name, trigger_name) = (&keyspace.name, &trigger.name);
            ensure!(
                self.options.acknowledge_events,
                "keyspace {name:?} has the trigger {trigger_name:?}: pass --acknowledge-events if the old system has \
                 already acted on these values, or --deliver-events"
            );
            ensure!(
                !(keyspace.requires_seal && trigger.condition.is_outcome()),
                "trigger {trigger_name:?} fires only after a SEAL, which --acknowledge-events does not cover: import \
                 into a keyspace without it, send SEAL for the old rounds, and add it with `schema apply --no-backfill`. \
                 That discards the event of every final round, so applications must not write to the keyspace before"
            );
        }
        Ok(())
    }

    fn select_event_id(&mut self, fields: &mut Fields, key: &[u8], path: Path<'_>) -> anyhow::Result<Vec<u8>> {
        let has_own_id = fields.row.event_id.is_some();
        let hash = xxh3_128(&[&key.len().to_le_bytes(), key, path.as_bytes()].concat());
        if !has_own_id || self.options.acknowledge_events {
            ensure!(
                self.single_row_tallies.insert(hash),
                "key {} has an earlier row: with --event-id or --acknowledge-events, give each tally's total in one row",
                quote_bytes(key)
            );
        }
        match &self.options.event_id {
            _ if has_own_id => {
                let event_id = fields.take_text("event_id", |row| &mut row.event_id)?;
                let is_new = self.event_hashes.insert(xxh3_64_with_seed(&event_id, hash as u64));
                self.repeated_event_count += u64::from(!is_new);
                Ok(event_id)
            }
            Some(event_id) => Ok(event_id.clone().into_bytes()),
            None => bail!("a tally needs an event_id: add that column, or pass --event-id"),
        }
    }
}

/// Rejects a row of an export if `keyspace` needs what an export lacks.
fn check_export_row(keyspace: &Keyspace) -> anyhow::Result<()> {
    let problem = if keyspace.lattice_type.has_leaf(&|leaf| matches!(leaf, LatticeType::Tally { .. })) {
        "has a tally, and an export lacks event IDs, so a redelivered event would count twice"
    } else if !keyspace.trigger_indexes.is_empty() {
        "has a trigger, and an export lacks acknowledgements, so an event would be delivered twice or never"
    } else {
        return Ok(());
    };
    bail!("keyspace {:?} {problem}: use `latchdb schema move`, or a backup for another cluster", keyspace.name)
}

/// Slots are sealed without a value only with `requires_seal`, and an empty `counter` is exported as 0.
fn may_be_exported_without_value(keyspace: &Keyspace) -> bool {
    keyspace.requires_seal
        || keyspace.is_sealable && !matches!(keyspace.lattice_type, LatticeType::Slots { .. } | LatticeType::Counter)
}
