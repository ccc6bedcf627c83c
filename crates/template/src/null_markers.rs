//! Recognizes what other programs write into a cell that has no value.

/// The markers of databases and their clients, of programming languages, of spreadsheets, and of people.
#[rustfmt::skip]
const NULL_MARKERS: &[&str] = &[
    r"\N", r"\\N", "NULL", "ᴺᵁᴸᴸ",
    "NA", "NaN", "NaT", "None", "nil", "undefined", "missing",
    "#N/A", "#NV", "#N/D", "#N/B", "#Н/Д", "#NULL!", "#REF!", "#VALUE!", "#NAME?", "#NUM!", "#DIV/0!", "#ERROR!", "#SPILL!", "#CALC!",
    "N/A", "N.A.", "TBD", "TBA", "TBC", "-", "--", "–", "—", "?", ".",
];

/// Ignores letter case, and the brackets of forms such as `(nil)`, `<NA>` and `[NULL]`.
fn is_null_marker(cell: &str) -> bool {
    let cell = cell.trim();
    let strip_brackets = |(open, close)| cell.strip_prefix(open)?.strip_suffix(close);
    let text = [('(', ')'), ('<', '>'), ('[', ']')].into_iter().find_map(strip_brackets).unwrap_or(cell);
    NULL_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(text))
}

/// Whether `cell` is empty or a marker, and is not one of `literals`.
pub fn is_missing_value(cell: &str, literals: &[String]) -> bool {
    (cell.is_empty() || is_null_marker(cell)) && !literals.iter().any(|literal| literal == cell)
}
