//! Encodes rows as CSV or JSON Lines.

use std::io::{self, Write};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;

use super::flatten::{Content, Row};
use crate::row::{
    BASE64_ENCODING, EMPTY_BASE64_CELL, Format, INCOMPLETE_STATE, TALLY_TOTAL_COLUMN, escape_formula,
    find_damage_indicator, has_outer_white_space,
};

const CSV_COLUMNS: [&str; 8] = ["key", "path", "member", "index", "value", "state", "encoding", TALLY_TOTAL_COLUMN];

/// A number is a decimal string, which a JSON reader with 53-bit integers cannot round.
#[derive(Default, Serialize)]
struct TextRow {
    key: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    path: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    member: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    index: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<String>,
    state: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    encoding: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tally_total: Option<String>,
}

impl TextRow {
    fn new(row: &Row<'_>, format: Format) -> TextRow {
        let mut tally_total = None;
        let (member, slot, number) = match row.content {
            Content::Empty => (None, None, None),
            Content::TallyTotal(total) => {
                tally_total = Some(total.to_string());
                (None, None, (format == Format::Jsonl).then_some(total))
            }
            Content::Number(number) => (None, None, Some(number)),
            Content::Member(member) => (Some(member), None, None),
            Content::Score(member, score) => (Some(member), None, Some(score)),
            Content::Slot(index, value) => (None, Some((index, value)), None),
        };
        let slot_value = slot.map(|slot| slot.1);
        let mut texts = row.path.iter().copied().chain([row.key]).chain(member).chain(slot_value);
        let is_plain = |text| format == Format::Jsonl || find_damage_indicator(text).is_none();
        let is_base64 = texts.any(|text| !str::from_utf8(text).is_ok_and(is_plain))
            || (format == Format::Csv && !has_plain_csv_form(row.key, member, slot_value));
        let encode_text =
            |bytes: &[u8]| if is_base64 { STANDARD.encode(bytes) } else { String::from_utf8_lossy(bytes).into_owned() };
        let escape_text = |bytes: &[u8]| match format {
            Format::Jsonl => encode_text(bytes),
            Format::Csv if bytes.is_empty() => escape_formula(EMPTY_BASE64_CELL),
            Format::Csv => escape_formula(&encode_text(bytes)),
        };
        TextRow {
            key: escape_text(row.key),
            path: row.path.iter().copied().map(encode_text).collect(),
            member: member.map(escape_text),
            index: slot.map(|slot| slot.0),
            value: number.map(|number| number.to_string()).or(slot_value.map(escape_text)),
            state: row.state,
            encoding: is_base64.then_some(BASE64_ENCODING),
            tally_total,
        }
    }
}

/// Whether `import` reads these UTF-8 texts back from plain CSV cells.
fn has_plain_csv_form(key: &[u8], member: Option<&[u8]>, slot_value: Option<&[u8]>) -> bool {
    let is_trimmed = |text| !has_outer_white_space(&String::from_utf8_lossy(text));
    is_trimmed(key) && member.is_none_or(is_trimmed) && !member.or(slot_value).is_some_and(<[u8]>::is_empty)
}

pub enum RowWriter<W: Write> {
    Csv(Box<csv::Writer<W>>),
    Jsonl(W),
}

/// Keeps the kind of an I/O error, which the conversion of the `csv` crate drops.
fn convert_csv_error(error: csv::Error) -> io::Error {
    match error.kind() {
        csv::ErrorKind::Io(cause) => io::Error::new(cause.kind(), error),
        _ => error.into(),
    }
}

impl<W: Write> RowWriter<W> {
    pub fn new(format: Format, output: W) -> io::Result<RowWriter<W>> {
        if format == Format::Jsonl {
            return Ok(RowWriter::Jsonl(output));
        }
        // Quoting every text keeps it in one cell even in a spreadsheet that also splits at semicolons or tabs.
        let mut writer = csv::WriterBuilder::new().quote_style(csv::QuoteStyle::NonNumeric).from_writer(output);
        writer.write_record(CSV_COLUMNS).map_err(convert_csv_error)?;
        Ok(RowWriter::Csv(Box::new(writer)))
    }

    pub fn write_row(&mut self, row: &Row<'_>) -> io::Result<()> {
        let format = if matches!(self, RowWriter::Csv(_)) { Format::Csv } else { Format::Jsonl };
        self.write_text_row(TextRow::new(row, format))
    }

    pub fn write_incomplete_marker(&mut self) -> io::Result<()> {
        self.write_text_row(TextRow { state: INCOMPLETE_STATE, ..TextRow::default() })
    }

    fn write_text_row(&mut self, row: TextRow) -> io::Result<()> {
        match self {
            RowWriter::Jsonl(output) => {
                writeln!(output, "{}", serde_json::to_string(&row)?.replace(char::REPLACEMENT_CHARACTER, "\\ufffd"))
            }
            RowWriter::Csv(writer) => {
                let TextRow { key, path, member, index, value, state, encoding, tally_total } = row;
                let path = if path.is_empty() { None } else { Some(serde_json::to_string(&path)?) };
                writer
                    .serialize((key, path, member, index, value, state, encoding, tally_total))
                    .map_err(convert_csv_error)
            }
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        match self {
            RowWriter::Csv(writer) => writer.flush(),
            RowWriter::Jsonl(output) => output.flush(),
        }
    }
}
