//! The keyspaces and feeds that the workload uses.

use super::SeriesKind;

pub const TALLY_CAP: u32 = 100;
pub const SLOT_COUNT: u32 = 64;
const UNCAPPED_TYPE: &str = "tally";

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

/// Whether `schema` is a result of `format_schema` with `is_uncapped`.
pub fn has_uncapped_wins(schema: &str) -> bool {
    let find_type = || Some(schema.parse::<toml::Table>().ok()?.get("keyspaces")?.get("wins")?.get("type")?.clone());
    find_type() == Some(UNCAPPED_TYPE.into())
}

/// Returns the schema as TOML. With `home_region`, it has a keyspace for rounds that seal within that region.
/// `survives` is the setting of `wins` and `rounds`. With `is_uncapped`, `wins` keeps counting beyond the prize.
pub fn format_schema(home_region: Option<&str>, survives: &str, is_uncapped: bool) -> String {
    let tally_type = if is_uncapped { UNCAPPED_TYPE.to_owned() } else { format!("tally({TALLY_CAP})") };
    let mut schema = format!(
        r#"[keyspaces.wins]
type = "{tally_type}"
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
