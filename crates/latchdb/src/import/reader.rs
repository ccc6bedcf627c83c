//! Reads the rows of a CSV or JSON Lines file.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::{Deserialize, Deserializer};

use super::csv_records::{Record, RecordReader};
use crate::row::{Format, has_outer_white_space, unescape_formula};

const COLUMNS: [&str; 8] = ["key", "path", "member", "index", "value", "event_id", "encoding", "state"];
/// The last word of the label that spreadsheets put on a row of sums, as in "Grand Total", in common locales.
const TOTAL_LABELS: [&str; 14] = [
    "total",
    "totals",
    "subtotal",
    "sum",
    "totale",
    "totaal",
    "summe",
    "gesamt",
    "ergebnis",
    "gesamtergebnis",
    "итого",
    "合计",
    "合計",
    "합계",
];
/// Holds a slot value of the maximum size even if every byte is escaped.
const MAX_LINE_BYTES: u64 = 1 << 20;

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Row {
    #[serde(deserialize_with = "deserialize_scalar")]
    pub key: Option<String>,
    pub path: Vec<String>,
    #[serde(deserialize_with = "deserialize_scalar")]
    pub member: Option<String>,
    #[serde(deserialize_with = "deserialize_scalar")]
    pub index: Option<String>,
    #[serde(deserialize_with = "deserialize_scalar")]
    pub value: Option<String>,
    #[serde(deserialize_with = "deserialize_scalar")]
    pub event_id: Option<String>,
    pub encoding: Option<String>,
    /// Marks a row of an export. Its value is ignored.
    pub state: Option<String>,
}

fn deserialize_scalar<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    match serde_json::Value::deserialize(deserializer)? {
        serde_json::Value::Null => Ok(None),
        serde_json::Value::String(text) => Ok(Some(text)),
        serde_json::Value::Number(number) if !number.is_f64() => Ok(Some(number.to_string())),
        other => Err(serde::de::Error::custom(format!("{other} is not a string or a 64-bit integer"))),
    }
}

/// Calls `visit` with each row and its line number. An error of the file itself names its line.
pub fn visit_rows(
    path: &Path,
    format: Format,
    visit: impl FnMut(u64, Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    ensure!(file.metadata()?.is_file(), "{path:?} is not a regular file, and an import reads its file twice");
    let text = BufReader::new(DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file));
    match format {
        Format::Csv => visit_csv_rows(text, visit),
        Format::Jsonl => visit_json_rows(text, visit),
    }
}

fn visit_json_rows(
    mut text: impl BufRead,
    mut visit: impl FnMut(u64, Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut line = Vec::new();
    for line_number in 1.. {
        line.clear();
        match text.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? as u64 {
            0 => break,
            MAX_LINE_BYTES => bail!("line {line_number} exceeds the limit of {MAX_LINE_BYTES} bytes"),
            _ if line.trim_ascii().is_empty() => continue,
            // Serde would also accept an array, and assign its elements by position.
            _ => ensure!(line.trim_ascii().starts_with(b"{"), "line {line_number}: expected one JSON object per line"),
        }
        let row = serde_json::from_slice(line.trim_ascii_end())
            .map_err(|error| anyhow!("line {line_number}: {}", error.to_string().replace(" at line 1 ", " at ")))?;
        visit(line_number, row)?;
    }
    Ok(())
}

fn visit_csv_rows(mut text: impl BufRead, mut visit: impl FnMut(u64, Row) -> anyhow::Result<()>) -> anyhow::Result<()> {
    // No column name contains a delimiter, so the header shows which one the file uses.
    let mut prefix = Vec::new();
    text.by_ref().take(MAX_LINE_BYTES).read_to_end(&mut prefix)?;
    let first_line = prefix.trim_ascii_start().split(|byte| b"\r\n".contains(byte)).next().unwrap_or_default();
    let delimiter = first_line.iter().copied().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    let mut reader = RecordReader::new(prefix.as_slice().chain(text), delimiter, MAX_LINE_BYTES);
    let mut read_nonblank_record = || loop {
        match reader.read_record() {
            Ok(Some(record)) if record.cells.iter().all(|cell| cell.trim().is_empty()) => {}
            result => return result,
        }
    };
    let Some(Record { line_number, cells }) = read_nonblank_record()? else { return Ok(()) };
    let columns: Vec<String> = list_column_names(&cells).collect();
    for (index, name) in columns.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
        ensure!(
            COLUMNS.contains(&name.as_str()),
            "the header has the column {name:?}: expected some of {COLUMNS:?} in line {line_number}. Remove any other \
             column, and any line above the header"
        );
        ensure!(!columns[..index].contains(name), "the header has the column {name:?} twice");
    }
    ensure!(columns.iter().any(|name| name == "key"), "the header has no column \"key\"");
    while let Some(Record { line_number, cells }) = read_nonblank_record()? {
        if is_header(&cells) {
            // Concatenated files repeat their header.
            let is_repeated = list_column_names(&cells).eq(columns.iter().map(String::as_str));
            ensure!(
                is_repeated,
                "line {line_number} is a second header with other columns: import each file by itself"
            );
        } else {
            visit(line_number, parse_record(&columns, &cells).with_context(|| format!("line {line_number}"))?)?;
        }
    }
    Ok(())
}

/// A byte order mark remains in the header of every concatenated file but the first.
fn list_column_names(cells: &[String]) -> impl Iterator<Item = String> {
    cells.iter().map(|cell| cell.trim_start_matches('\u{feff}').trim().trim_matches('"').to_lowercase())
}

fn is_header(cells: &[String]) -> bool {
    let list_names = || list_column_names(cells).filter(|name| !name.is_empty());
    list_names().all(|name| COLUMNS.contains(&name.as_str())) && list_names().any(|name| name == "key")
}

fn is_total_label(cell: &str) -> bool {
    let label = cell.trim_end_matches([':', ' ']);
    let last_word = label.rsplit(' ').next().unwrap_or_default();
    // A key with its keyspace, as an export writes it, is never a label.
    !label.contains(':') && TOTAL_LABELS.contains(&last_word.to_lowercase().as_str())
}

/// An empty cell is an absent field.
fn parse_record(columns: &[String], cells: &[String]) -> anyhow::Result<Row> {
    let mut row = Row::default();
    for (index, cell) in cells.iter().enumerate().filter(|(_, cell)| !cell.is_empty()) {
        let column = columns.get(index).map_or("", String::as_str);
        let field = match column {
            "key" if is_total_label(cell) => {
                bail!("key {cell:?} looks like a row of totals: remove the row, or use JSON Lines if it is a key")
            }
            "key" | "member" | "event_id" if has_outer_white_space(cell) => {
                bail!("{column} {cell:?} starts or ends with white space: remove it, or use JSON Lines to keep it")
            }
            "key" => &mut row.key,
            "member" => &mut row.member,
            "event_id" => &mut row.event_id,
            "index" => &mut row.index,
            "value" => &mut row.value,
            "encoding" => &mut row.encoding,
            "state" => &mut row.state,
            "path" => {
                row.path = serde_json::from_str(cell)
                    .map_err(|_| anyhow!("path is {cell:?}: expected a JSON array of strings"))?;
                continue;
            }
            _ => bail!("cell {} is {cell:?}, but the header names no column for it", index + 1),
        };
        *field = Some(unescape_formula(cell).to_owned());
    }
    Ok(row)
}
