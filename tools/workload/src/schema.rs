//! The workload's keyspaces and feeds.

use latchdb_checker::history::FinalValue;

const TEMPLATE: &str = include_str!("schema.toml");

const ORDINARY_KEYSPACES: [&str; 4] = ["earnings", "best", "board", "players"];

/// Every trigger, without the run's prefix, and its groups.
pub(crate) const FEEDS: &[(&str, &str)] = &[
    ("prize", "payer"),
    ("prize", "auditor"),
    ("sharpshooter", "payer"),
    ("collector", "payer"),
    ("board_sealed", "payer"),
    ("veteran", "payer"),
    ("round_sealed", "payer"),
    ("round_disputed", "payer"),
    ("home_round_sealed", "payer"),
];

/// Returns the TOML schema of the run `run_name`. Every keyspace and trigger name starts with `run_name`.
pub fn build_schema(run_name: &str, home_region: &str) -> String {
    let (_comment, keyspaces) = TEMPLATE.split_once("\n\n").expect("the template starts with a comment");
    keyspaces.replace("HOME", home_region).replace("RUN", run_name)
}

/// Adapts the result of `build_schema` to a cluster with spanning members, whose default would make every sealable keyspace
/// without a home region survive a region.
pub(crate) fn keep_ordinary_keyspaces(schema: String, run_name: &str) -> String {
    ORDINARY_KEYSPACES.iter().fold(schema, |schema, name| {
        let header = format!("[keyspaces.{run_name}_{name}]\n");
        schema.replace(&header, &format!("{header}survives = \"failure_group\"\n"))
    })
}

/// What an empty RESP array means as the final value of `key`, at a path that ends with `last_segment`.
pub(crate) fn get_empty_value(key: &str, last_segment: Option<&str>) -> FinalValue {
    let keyspace = key.split(['_', ':']).nth(1).unwrap_or_default();
    match (keyspace, last_segment) {
        ("best" | "laps", _) | ("board", Some(_)) | (_, Some("lap")) => FinalValue::Empty,
        ("badges", _) | (_, Some("badges")) => FinalValue::List(Vec::new()),
        _ => FinalValue::Entries(Vec::new()),
    }
}
