//! Reads the rows of a CSV file, and stops at what a spreadsheet adds to its data.

use std::io::{BufRead, Read};

use anyhow::{Context, anyhow, bail, ensure};
use latchdb_template::normalize_column_name;

use super::csv_records::{Record, RecordReader};
use super::input::MAX_LINE_BYTES;
use super::mapping::{CellUsage, Cells, FIELD_NAMES, Layout, Mapping, Row};
use crate::row::{find_damage_indicator, has_outer_white_space, unescape_formula};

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

/// Returns the number of skipped lines that repeat the header.
pub fn visit_csv_rows(
    mut text: impl BufRead,
    has_tsv_extension: bool,
    mapping: &Mapping,
    mut visit: impl FnMut(u64, Row) -> anyhow::Result<()>,
) -> anyhow::Result<u64> {
    let mut prefix = Vec::new();
    text.by_ref().take(MAX_LINE_BYTES).read_to_end(&mut prefix)?;
    let delimiter = find_delimiter(&prefix);
    let mut reader = RecordReader::new(prefix.as_slice().chain(text), delimiter, MAX_LINE_BYTES);
    let mut read_nonblank_record = || loop {
        match reader.read_record() {
            Ok(Some(record)) if record.cells.iter().all(|cell| cell.trim().is_empty()) => {}
            result => return result,
        }
    };
    let Some(Record { line_number, cells, quoted_indexes, .. }) = read_nonblank_record()? else { return Ok(0) };
    let is_tsv = delimiter == b'\t' || has_tsv_extension && cells.len() == 1;
    let may_be_database_text = is_tsv && quoted_indexes.is_empty();
    let layout = mapping.resolve_layout(list_column_names(&cells).collect()).map_err(|error| {
        anyhow!("the header in line {line_number} {error}. If it is a title, remove every line above the header")
    })?;
    let mut repeated_header_count = 0;
    while let Some(Record { line_number, cells, quoted_indexes, has_line_end }) = read_nonblank_record()? {
        // Concatenated files repeat their header.
        if list_column_names(&cells).eq(layout.columns.iter().map(String::as_str)) {
            ensure!(
                layout.columns.iter().filter(|name| !name.is_empty()).count() > 1,
                "line {line_number} is {:?}, which can be a value or a second header: remove the line, or give the \
                 column another name",
                cells.concat()
            );
            repeated_header_count += 1;
            continue;
        }
        ensure!(
            !is_header(&cells, &layout),
            "line {line_number} is a second header with other columns: import each file by itself"
        );
        let is_export = layout.is_export();
        let unterminated_cell = (!has_line_end).then(|| layout.classify_last_cell(&cells));
        let row = check_cell_count(&cells, &layout, mapping)
            .and_then(|()| {
                layout.build_row(
                    &CsvCells { cells, quoted_indexes, may_be_database_text, is_export },
                    layout.has_tally_total(),
                )
            })
            .with_context(|| format!("line {line_number}"))?;
        visit(line_number, Row { may_have_padding: !is_export, unterminated_cell, ..row })?;
    }
    Ok(repeated_header_count)
}

/// Returns the delimiter that the first line has most often outside quotes. A comma is likeliest within a name.
fn find_delimiter(text: &[u8]) -> u8 {
    let unquoted_bytes = text.trim_ascii_start().split(|&byte| byte == b'"').step_by(2).flatten();
    let header = Vec::from_iter(unquoted_bytes.copied().take_while(|byte| !b"\r\n".contains(byte)));
    let count_delimiter = |delimiter: &u8| header.iter().filter(|byte| *byte == delimiter).count();
    b",;\t".iter().copied().filter(|delimiter| header.contains(delimiter)).max_by_key(count_delimiter).unwrap_or(b',')
}

/// A byte order mark remains in the header of every concatenated file but the first.
fn list_column_names(cells: &[String]) -> impl Iterator<Item = String> {
    cells.iter().map(|cell| normalize_column_name(cell.trim_start_matches('\u{feff}').trim().trim_matches('"')))
}

fn is_header(cells: &[String], layout: &Layout) -> bool {
    let names = Vec::from_iter(list_column_names(cells).filter(|name| !name.is_empty()));
    let has_only_fields = names.iter().all(|name| FIELD_NAMES.contains(&name.as_str()));
    let mut used_columns = layout.iter_used_columns().peekable();
    (has_only_fields && names.iter().any(|name| name == "key"))
        || (used_columns.peek().is_some() && used_columns.all(|name| names.contains(name)))
}

/// A cell beyond the header usually means that a delimiter inside a value has shifted the others. A missing one means
/// that the file is truncated, or that an omitted cell has shifted the others.
fn check_cell_count(cells: &[String], layout: &Layout, mapping: &Mapping) -> anyhow::Result<()> {
    if let Some(name) = layout.columns.iter().skip(cells.len()).find(|name| !name.is_empty()) {
        bail!(
            "the row ends with {:?}, before the column {name:?}: check that the file is complete, and write a \
             delimiter for each empty cell",
            cells.last().expect("a record has a cell")
        );
    }
    let is_unnamed =
        |index| layout.columns.get(index).is_none_or(|name: &String| name.is_empty() && !mapping.ignore_others);
    match cells.iter().enumerate().find(|(index, cell)| !cell.is_empty() && is_unnamed(*index)) {
        Some((index, cell)) => bail!("cell {} is {cell:?}, but the header names no column for it", index + 1),
        None => Ok(()),
    }
}

fn is_total_label(cell: &str) -> bool {
    let label = cell.trim_end_matches([':', ' ']);
    let last_word = label.rsplit(' ').next().unwrap_or_default();
    // A key with its keyspace, as an export writes it, is never a label.
    !label.contains(':') && TOTAL_LABELS.contains(&last_word.to_lowercase().as_str())
}

/// Whether `cell` has the form of `7.65612E+16`, with the decimal separator of any locale.
fn has_exponent_notation(cell: &str) -> bool {
    let is_integer = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let Some((mantissa, exponent)) = cell.split_once("E+").or_else(|| cell.split_once("e+")) else { return false };
    mantissa.trim_start_matches('-').splitn(2, ['.', ',']).all(is_integer) && is_integer(exponent)
}

/// PostgreSQL and MySQL write TSV with backslash escapes and without quoting, and spreadsheets do the opposite. Fails if the
/// two dialects give `cell` different values. Only a spreadsheet doubles the quotes inside a quoted cell.
fn check_tsv_dialect(cell: &str, is_quoted: bool) -> anyhow::Result<()> {
    const REMEDY: &str = "save the file with commas as delimiters, for example with COPY .. (FORMAT csv, HEADER)";
    ensure!(
        !cell.contains('\\') || cell == "\\N",
        "{cell:?} has a backslash, which is an escape in the TSV of a database, and data in that of a spreadsheet: {REMEDY}"
    );
    ensure!(
        !is_quoted || cell.contains('"'),
        "{cell:?} is enclosed in quotes, which are data in the TSV of a database, but not in that of a spreadsheet: {REMEDY}"
    );
    Ok(())
}

struct CsvCells {
    cells: Vec<String>,
    quoted_indexes: Vec<usize>,
    /// Whether the file is TSV, and has no quotes in its header that would reveal its dialect.
    may_be_database_text: bool,
    is_export: bool,
}

/// An empty cell is an absent value.
impl Cells for CsvCells {
    fn get_text(&self, index: usize, usage: CellUsage) -> anyhow::Result<Option<String>> {
        let Some(cell) = self.cells.get(index).filter(|cell| !cell.is_empty()) else { return Ok(None) };
        if let Some(character) = find_damage_indicator(cell) {
            bail!(
                "{cell:?} has the character U+{:04X}, which indicates invalid text or a damaged file: correct it, or \
                 escape it in JSON Lines to keep it",
                u32::from(character)
            );
        }
        if self.may_be_database_text {
            check_tsv_dialect(cell, self.quoted_indexes.contains(&index))?;
        }
        ensure!(
            self.is_export || !has_exponent_notation(cell),
            "{cell:?} is in exponent notation, so a spreadsheet may have rounded it: save the column as text from the \
             original data, or use JSON Lines to keep it"
        );
        ensure!(
            usage != CellUsage::Subject || !is_total_label(cell),
            "{cell:?} looks like a row of totals: remove the row, or use JSON Lines if it is a name"
        );
        ensure!(
            usage == CellUsage::Content || !has_outer_white_space(cell),
            "{cell:?} starts or ends with white space: remove it, or use JSON Lines to keep it"
        );
        let text = unescape_formula(cell);
        ensure!(
            self.is_export || text == cell,
            "{cell:?} starts with an apostrophe that may only escape a formula: remove it, or use JSON Lines to keep it"
        );
        Ok(Some(text.to_owned()))
    }

    fn get_path(&self, index: usize) -> anyhow::Result<Vec<String>> {
        let Some(cell) = self.get_text(index, CellUsage::Content)? else { return Ok(Vec::new()) };
        serde_json::from_str(&cell).map_err(|_| anyhow!("is {cell:?}: expected a JSON array of strings"))
    }
}
