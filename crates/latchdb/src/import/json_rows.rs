//! Reads the rows of a JSON Lines file. The names in each object are its columns.

use std::fmt;
use std::io::{BufRead, Read};

use anyhow::{Context, anyhow, bail, ensure};
use latchdb_encoding::locate_json_error;
use latchdb_template::normalize_column_name;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use super::input::MAX_LINE_BYTES;
use super::mapping::{CellUsage, Cells, FIELD_NAMES, Layout, Mapping, Row};
use crate::row::{EXPORT_STATES, TALLY_TOTAL_COLUMN};

/// Unlike a map, it keeps a name that occurs twice, so that the layout can reject it.
#[derive(Default)]
struct Object {
    names: Vec<String>,
    values: Vec<Value>,
}

impl<'de> Visitor<'de> for Object {
    type Value = Object;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Object, A::Error> {
        while let Some((name, value)) = map.next_entry::<String, Value>()? {
            self.names.push(normalize_column_name(&name));
            self.values.push(value);
        }
        Ok(self)
    }
}

impl<'de> Deserialize<'de> for Object {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Object, D::Error> {
        deserializer.deserialize_map(Object::default())
    }
}

impl Cells for Vec<Value> {
    fn get_text(&self, index: usize, _: CellUsage) -> anyhow::Result<Option<String>> {
        match &self[index] {
            Value::Null => Ok(None),
            Value::String(text) => Ok(Some(text.clone())),
            Value::Number(number) if !number.is_f64() => Ok(Some(number.to_string())),
            other => bail!("{other} is not a string or a 64-bit integer"),
        }
    }

    fn get_path(&self, index: usize) -> anyhow::Result<Vec<String>> {
        Vec::deserialize(&self[index]).map_err(|_| anyhow!("is {}: expected an array of strings", self[index]))
    }
}

pub fn visit_json_rows(
    mut text: impl BufRead,
    mapping: &Mapping,
    mut visit: impl FnMut(u64, Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (mut line, mut previous_layout) = (Vec::new(), None::<Layout>);
    for line_number in 1.. {
        line.clear();
        match text.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? as u64 {
            0 => break,
            MAX_LINE_BYTES => bail!("line {line_number} exceeds the limit of {MAX_LINE_BYTES} bytes"),
            _ if line.trim_ascii().is_empty() => continue,
            _ => ensure!(line.trim_ascii().starts_with(b"{"), "line {line_number}: expected one JSON object per line"),
        }
        let Object { names, values } = parse_object(&line).with_context(|| format!("line {line_number}"))?;
        let layout = match previous_layout.take().filter(|layout| layout.columns == names) {
            Some(layout) => layout,
            None => mapping.resolve_layout(names).map_err(|error| anyhow!("line {line_number} {error}"))?,
        };
        let is_export = has_export_form(&layout.columns, &values, mapping);
        visit(line_number, layout.build_row(&values, is_export).with_context(|| format!("line {line_number}"))?)?;
        previous_layout = Some(layout);
    }
    Ok(())
}

/// Whether a row has only the fields of an export, and one of its states, which no option takes for another system's.
fn has_export_form(names: &[String], values: &[Value], mapping: &Mapping) -> bool {
    let is_export_state = |(name, value): (&String, &Value)| {
        name == "state"
            && !mapping.mentions_column(name)
            && value.as_str().is_some_and(|state| EXPORT_STATES.contains(&state))
    };
    names.iter().zip(values).any(is_export_state)
        && names.iter().all(|name| name == TALLY_TOTAL_COLUMN || FIELD_NAMES.contains(&name.as_str()))
}

fn parse_object(line: &[u8]) -> anyhow::Result<Object> {
    ensure!(
        !line.utf8_chunks().any(|chunk| chunk.valid().contains(char::REPLACEMENT_CHARACTER)),
        "the character U+FFFD indicates invalid text: correct it, or write it as \\ufffd to keep it"
    );
    serde_json::from_slice(line.trim_ascii_end()).map_err(|error| {
        let (reason, position) = locate_json_error(line, error);
        anyhow!("{reason} at column {}", position.column)
    })
}
