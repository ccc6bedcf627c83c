//! The rows of `export` and `import`. A row is one number, member or slot value of a key.

use std::path::Path;

use anyhow::anyhow;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Csv,
    /// JSON Lines: one object per line.
    Jsonl,
}

impl Format {
    /// Returns `explicit`, or the format that the extension of `path` names.
    pub fn choose_for_file(explicit: Option<Format>, path: &Path) -> anyhow::Result<Format> {
        match (explicit, path.extension().unwrap_or_default().to_ascii_lowercase().to_str()) {
            (Some(format), _) => Ok(format),
            (None, Some("csv" | "tsv")) => Ok(Format::Csv),
            (None, Some("jsonl" | "ndjson")) => Ok(Format::Jsonl),
            _ => Err(anyhow!("the name {path:?} does not end in .csv or .jsonl: pass --format")),
        }
    }
}

/// The `state` of the rows with the value of a key that is not final.
pub const OPEN_STATE: &str = "open";
pub const FINAL_STATE: &str = "final";
pub const CONFLICT_STATE: &str = "conflict";
/// The `state` of a round whose keyspace was sealed while a slot was empty.
pub const NEVER_STATE: &str = "never";
/// The `state` of the first row of an export that may lack acknowledged updates. That row has an empty key.
pub const INCOMPLETE_STATE: &str = "incomplete";
/// The `state` of a row with one slot of the ruling that has won.
pub const RULING_STATE: &str = "ruling";
/// The `state` of a row whose `member` is a trigger with `first`, and whose `value` is the key's position there.
pub const POSITION_STATE: &str = "position";
/// Every `state` that an export can have.
pub const EXPORT_STATES: [&str; 7] =
    [OPEN_STATE, FINAL_STATE, CONFLICT_STATE, NEVER_STATE, INCOMPLETE_STATE, RULING_STATE, POSITION_STATE];
/// The total of a tally is in this column, so that it remains recognizable as part of an export after `state` is deleted.
/// JSON Lines has it in `value` too.
pub const TALLY_TOTAL_COLUMN: &str = "tally_total";
/// The `encoding` of a row whose key, path, member or slot value has no plain form. All of those are then in base64.
pub const BASE64_ENCODING: &str = "base64";
/// The empty text in a base64 row of a CSV file, where an empty cell is an absent field.
pub const EMPTY_BASE64_CELL: &str = "=";

/// Whether a key, member or event ID has white space at an end, which in a CSV file is taken for a typing error.
pub fn has_outer_white_space(text: &str) -> bool {
    text.trim() != text
}

/// Returns the first character of `text` that indicates a damaged file: the result of decoding invalid text, the NUL that
/// follows a crash, or the end-of-file mark of DOS.
pub fn find_damage_indicator(text: &str) -> Option<char> {
    text.chars().find(|character| matches!(character, &(char::REPLACEMENT_CHARACTER | '\0' | '\x1a')))
}

/// Whether a spreadsheet could evaluate `text` once its leading apostrophes are removed.
fn is_formula(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    text.starts_with(['\t', '\r', '\n']) || text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

/// Keeps a spreadsheet from evaluating the CSV cell `text`.
pub fn escape_formula(text: &str) -> String {
    if is_formula(text) { format!("'{text}") } else { text.to_owned() }
}

/// Inverts `escape_formula`.
pub fn unescape_formula(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| is_formula(text)).unwrap_or(cell)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_formulas_reversibly() {
        for (text, expected) in
            [("ada", "ada"), ("=1+1", "'=1+1"), (" @x", "' @x"), ("\t1", "'\t1"), ("'-1", "''-1"), ("'t", "'t")]
        {
            assert_eq!(escape_formula(text), expected);
            assert_eq!(unescape_formula(expected), text);
        }
    }
}
