//! Splits CSV text into records, and rejects quotes that do not enclose a whole cell.
//!
//! The `csv` crate has no strict mode: it ends an unclosed quote at the end of the file, and drops a misplaced one.

use std::io::{BufRead, Bytes};

use anyhow::{anyhow, bail, ensure};

const QUOTING_RULE: &str = "enclose the whole cell in quotes, and write each quote inside it twice";

#[derive(Debug, PartialEq, Eq)]
pub struct Record {
    /// The line on which the record starts. As in an editor, LF, CRLF and CR each end a line, inside quotes too.
    pub line_number: u64,
    pub cells: Vec<String>,
    /// The indexes of the cells that are enclosed in quotes.
    pub quoted_indexes: Vec<usize>,
    /// Only the last record of a text can lack one.
    pub has_line_end: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CellState {
    Unquoted,
    Quoted,
    /// After a quote in a quoted cell, which either closes the cell or escapes the next quote.
    AfterQuote,
}

pub struct RecordReader<R> {
    bytes: Bytes<R>,
    delimiter: u8,
    max_record_bytes: u64,
    line_number: u64,
    previous_byte: Option<u8>,
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(text: R, delimiter: u8, max_record_bytes: u64) -> RecordReader<R> {
        RecordReader { bytes: text.bytes(), delimiter, max_record_bytes, line_number: 1, previous_byte: None }
    }

    /// Returns `None` at the end of the text. An empty line is a record with one empty cell.
    pub fn read_record(&mut self) -> anyhow::Result<Option<Record>> {
        let mut record =
            Record { line_number: self.line_number, cells: Vec::new(), quoted_indexes: Vec::new(), has_line_end: true };
        let (mut cell, mut cell_line_number, mut state) = (Vec::new(), self.line_number, CellState::Unquoted);
        for _ in 0..self.max_record_bytes {
            let byte = self.bytes.next().transpose()?;
            let ends_crlf = std::mem::replace(&mut self.previous_byte, byte) == Some(b'\r') && byte == Some(b'\n');
            self.line_number += u64::from(matches!(byte, Some(b'\r' | b'\n')) && !ends_crlf);
            let ends_record = matches!(byte, None | Some(b'\r' | b'\n'));
            let format_location = || format!("line {cell_line_number}: cell {}", record.cells.len() + 1);
            match (state, byte) {
                (CellState::Quoted, None) => bail!("{} has no closing quote: {QUOTING_RULE}", format_location()),
                (CellState::Quoted, Some(b'"')) => state = CellState::AfterQuote,
                (CellState::Quoted, _) | (CellState::AfterQuote, Some(b'"')) => {
                    cell.extend(byte);
                    state = CellState::Quoted;
                }
                (CellState::Unquoted, None) if record.cells.is_empty() && cell.is_empty() => return Ok(None),
                _ if ends_crlf => {}
                _ if ends_record || byte == Some(self.delimiter) => {
                    let text = String::from_utf8(std::mem::take(&mut cell))
                        .map_err(|_| anyhow!("{} is not UTF-8: save the file as CSV UTF-8", format_location()))?;
                    record.cells.push(text);
                    if ends_record {
                        return Ok(Some(Record { has_line_end: byte.is_some(), ..record }));
                    }
                    (cell_line_number, state) = (self.line_number, CellState::Unquoted);
                }
                (CellState::AfterQuote, _) => bail!(
                    "{} has text after its closing quote in line {}: {QUOTING_RULE}",
                    format_location(),
                    self.line_number
                ),
                (CellState::Unquoted, Some(b'"')) if cell.trim_ascii().is_empty() => {
                    ensure!(cell.is_empty(), "{} has white space before its opening quote", format_location());
                    record.quoted_indexes.push(record.cells.len());
                    state = CellState::Quoted;
                }
                (CellState::Unquoted, _) => cell.extend(byte),
            }
        }
        let (limit, cell_number) = (self.max_record_bytes, record.cells.len() + 1);
        ensure!(
            state != CellState::Quoted,
            "line {cell_line_number}: cell {cell_number} has no closing quote within {limit} bytes: {QUOTING_RULE}"
        );
        bail!("line {} exceeds the limit of {limit} bytes", record.line_number)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn read_records(text: &[u8]) -> anyhow::Result<Vec<Record>> {
        let mut reader = RecordReader::new(text, b',', 64);
        std::iter::from_fn(|| reader.read_record().transpose()).collect()
    }

    #[test]
    fn numbers_lines_as_an_editor_does() {
        for line_end in ["\n", "\r\n", "\r"] {
            let text = "a\n\n\"b\nc\",d\ne\n".replace('\n', line_end);
            let records = read_records(text.as_bytes()).unwrap();
            assert_eq!(Vec::from_iter(records.iter().map(|record| record.line_number)), [1, 2, 3, 5]);
            assert_eq!(records[2].cells, [&format!("b{line_end}c"), "d"]);
        }
    }

    #[test]
    fn rejects_malformed_cell_with_its_line() {
        for (text, expected) in [
            (&b"a\r\n\"b\r\n\",\"c\r\nd"[..], "line 3: cell 2 has no closing quote:"),
            (b"a\n\"Ace\" Smith", "line 2: cell 1 has text after its closing quote in line 2"),
            (b"a,\"b\nc,\"d\"\n", "line 1: cell 2 has text after its closing quote in line 2"),
            (b"a, \"b\"", "line 1: cell 2 has white space before its opening quote"),
            (b"a\nb,\xe9", "line 2: cell 2 is not UTF-8"),
            (&[b"a\n\"", &[b'\n'; 64][..]].concat(), "line 2: cell 1 has no closing quote within 64 bytes"),
            (&[b'a'; 64], "line 1 exceeds the limit of 64 bytes"),
        ] {
            let message = read_records(text).unwrap_err().to_string();
            assert!(message.starts_with(expected), "{message}");
        }
    }

    #[test]
    fn agrees_with_csv_crate_on_accepted_text() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut accepted_count = 0;
        for _ in 0..5_000 {
            let text: Vec<_> =
                (0..random.random_range(0..12)).map(|_| b"a,\"\r\n "[random.random_range(0..6)]).collect();
            let Ok(records) = read_records(&text) else { continue };
            let actual = records.into_iter().map(|record| record.cells);
            let reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(&text[..]);
            let expected = reader.into_deserialize::<Vec<String>>().map(Result::unwrap);
            let has_content = |cells: &Vec<String>| *cells != [""];
            assert!(actual.filter(has_content).eq(expected.filter(has_content)), "{text:?}");
            accepted_count += 1;
        }
        assert!(accepted_count > 1_000);
    }
}
