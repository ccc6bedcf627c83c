//! Renders the updates of a rule, and checks in advance that this will succeed.

use anyhow::{Context, ensure};
use latchdb_command::{Operation, Update, get_keyspace, quote_bytes};
use latchdb_template::{extract_fields, is_missing_value};

use super::{Field, Rule};
use crate::{Keyspace, Schema};

/// It has the length of every event ID, and is no number.
pub(super) const SAMPLE_EVENT_ID: &[u8] = &[b'f'; 32];

/// The final fields of one event, or of one slot of its round.
#[derive(Clone, Copy)]
pub struct RuleInput<'a> {
    /// The key without its keyspace.
    pub name: &'a [u8],
    pub event_id: &'a [u8],
    pub position: Option<u32>,
    /// The index and the value. It is required if `Rule::is_per_slot`.
    pub slot: Option<(u32, &'a [u8])>,
}

impl Rule {
    fn check_not_missing(&self, field_name: &str, value: &[u8]) -> anyhow::Result<()> {
        let Ok(text) = str::from_utf8(value) else { return Ok(()) };
        ensure!(
            !is_missing_value(text.trim(), &self.definition.literals),
            "field {field_name:?} is {text:?}, which usually marks a missing value: list it in the trigger's literals if it is data"
        );
        Ok(())
    }
}

impl Schema {
    /// Calls `visit` with each update of `rule` for `input`, and with its keyspace. Stops at the first error.
    pub fn visit_rule_updates(
        &self,
        rule: &Rule,
        input: RuleInput<'_>,
        mut visit: impl FnMut(&Update<'_>, &Keyspace) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (index, value) = input.slot.unzip();
        let json_values = match rule.json_names.is_empty() {
            true => Vec::new(),
            false => extract_fields(value.unwrap_or_default(), &rule.json_names)?,
        };
        let (mut index_buffer, mut position_buffer) = (itoa::Buffer::new(), itoa::Buffer::new());
        let index = index.map(|index| index_buffer.format(index).as_bytes());
        let position = input.position.map(|position| position_buffer.format(position).as_bytes());
        let find_value = |column: usize| match rule.fields[column] {
            Field::Name => Some(input.name),
            Field::EventId => Some(input.event_id),
            Field::Position => position,
            Field::Index => index,
            Field::Value => value,
            Field::Json(json_index) => json_values[json_index].as_deref().map(str::as_bytes),
        };
        for (column, field_name) in rule.mapping.get_field_names().iter().enumerate() {
            if let (Field::Value | Field::Json(_), Some(value)) = (rule.fields[column], find_value(column)) {
                rule.check_not_missing(field_name, value)?;
            }
        }
        let mut path_buffer = Vec::new();
        for (template, &target_index) in rule.mapping.get_templates().iter().zip(&rule.target_indexes) {
            let Some(fields) = rule.mapping.render_update(template, find_value)? else { continue };
            let target = &self.keyspaces[target_index as usize];
            (target.build_update(&fields, &mut path_buffer).and_then(|update| visit(&update, target)))
                .with_context(|| format!("key {}", quote_bytes(&fields.key)))?;
        }
        Ok(())
    }

    /// Fails if `update` could give a rule of `keyspace`, or of a keyspace that those write to, an input that it cannot render.
    pub fn check_rule_inputs(&self, update: &Update<'_>, keyspace: &Keyspace) -> anyhow::Result<()> {
        if !keyspace.has_rules {
            return Ok(());
        }
        let name = update.key.get(get_keyspace(update.key).len() + 1..).unwrap_or_default();
        for trigger in self.iter_triggers(keyspace) {
            let Some(rule) = trigger.rule.as_deref() else { continue };
            let check_input = |slot| {
                let input = RuleInput { name, event_id: SAMPLE_EVENT_ID, position: trigger.get_max_position(), slot };
                self.visit_rule_updates(rule, input, |update, target| self.check_rule_inputs(update, target))
                    .with_context(|| format!("the updates of trigger {:?}", trigger.name))
            };
            match update.operation {
                _ if !rule.is_per_slot() => check_input(None)?,
                Operation::Fill { index, value } | Operation::ConcurrentFill { index, value } => {
                    check_input(Some((index, value)))?
                }
                Operation::Rule(ruling) => ruling.iter().try_for_each(|slot| check_input(Some(slot)))?,
                _ => {}
            }
        }
        Ok(())
    }
}
