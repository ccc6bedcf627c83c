//! The target for type expressions and schema files.

use latchdb_lattice::LatticeType;
use latchdb_schema::Schema;

use crate::samples::{REGIONS, SCHEMA};

/// An accepted type or schema can be formatted, and its text parses to the same text again.
pub(crate) fn check_schema_text(input: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(input) else { return false };
    if let Ok(lattice_type) = text.parse::<LatticeType>() {
        assert_eq!(lattice_type.to_string().parse::<LatticeType>().unwrap(), lattice_type);
        return true;
    }
    let regions = REGIONS.map(str::to_owned);
    let Ok(schema) = Schema::parse(text, &regions) else { return false };
    let formatted = schema.format_toml();
    assert_eq!(Schema::parse(&formatted, &regions).unwrap().format_toml(), formatted);
    true
}

pub(crate) fn build_schema_seeds() -> Vec<Vec<u8>> {
    let types = ["tally(100)", "slots(64)", "top(10)", "map(map(min))", "record(a: counter, b: map(set), c: max)"];
    let nested_trigger =
        r#"keyspaces.a = { type = "map(set)", triggers.t = { contains = "x", at = ["y"], groups = ["g"] } }"#;
    types.into_iter().chain([SCHEMA, nested_trigger]).map(Vec::from).collect()
}
