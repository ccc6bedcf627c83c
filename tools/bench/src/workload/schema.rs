//! The keyspaces and feeds that the workload uses.

use super::SeriesKind;

pub const TALLY_CAP: u32 = 100;
pub const SLOT_COUNT: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Feed {
    pub trigger: &'static str,
    pub group: &'static str,
    /// Whether an event means that a round is disputed.
    pub is_conflict: bool,
    pub series: SeriesKind,
}

pub const FEEDS: [Feed; 3] = [
    Feed { trigger: "prize", group: "payer", is_conflict: false, series: SeriesKind::Probe },
    Feed { trigger: "round_sealed", group: "brackets", is_conflict: false, series: SeriesKind::Round },
    Feed { trigger: "round_disputed", group: "referee", is_conflict: true, series: SeriesKind::Round },
];

/// Returns the schema as TOML. With `home_region`, it has a keyspace for rounds that seal within that region.
/// `survives` is the setting of `wins` and `rounds`.
pub fn format_schema(home_region: Option<&str>, survives: &str) -> String {
    let mut schema = format!(
        r#"[keyspaces.wins]
type = "tally({TALLY_CAP})"
survives = "{survives}"
triggers.prize = {{ at_least = {TALLY_CAP}, groups = ["payer"] }}

[keyspaces.shots]
type = "counter"

[keyspaces.best]
type = "max"

[keyspaces.board]
type = "map(max)"

[keyspaces.rounds]
type = "slots({SLOT_COUNT})"
survives = "{survives}"
triggers.round_sealed = {{ outcome = "sealed", groups = ["brackets"] }}
triggers.round_disputed = {{ outcome = "conflict", groups = ["referee"] }}

# One key for each preload and run, so that a later run can model what they wrote.
[keyspaces.runs]
type = "slots(1)"
survives = "failure_group"

# Only `bench commands` uses these.
[keyspaces.fastest]
type = "min"

[keyspaces.badges]
type = "set"

[keyspaces.podium]
type = "top(10)"
sealable = true
survives = "failure_group"

[keyspaces.duels]
type = "slots(1)"
survives = "failure_group"
triggers.duel_sealed = {{ outcome = "sealed", groups = ["judge"] }}
"#
    );
    if let Some(region) = home_region {
        let region = serde_json::Value::from(region);
        schema += &format!("\n[keyspaces.home_rounds]\ntype = \"slots({SLOT_COUNT})\"\nhome_region = {region}\n");
    }
    schema
}
