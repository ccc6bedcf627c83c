//! The keyspaces from which a schedule draws its schema.

use latchdb_command::SPANNING_REGION_NAME;

/// The type at the end of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leaf {
    Tally { cap: Option<u64> },
    Counter,
    Max,
    Min,
    Set,
    Top,
    Slots { slot_count: u32 },
}

/// In a path of `Keyspace::leaves`, stands for any member of a map.
pub const ANY_MEMBER: &str = "*";

/// The scores of a long schedule exceed it.
pub const STANDINGS_CAP: i64 = 200;
pub const STANDINGS_TOP: u32 = 2;

/// The consumer group of every trigger.
pub const FEED_GROUP: &str = "payer";
/// The group that an operator adds to the triggers of a keyspace.
pub const ADDED_FEED_GROUP: &str = "auditor";

#[derive(Debug, PartialEq, Eq)]
pub struct Keyspace {
    pub name: &'static str,
    pub type_text: &'static str,
    pub leaves: &'static [(&'static [&'static str], Leaf)],
    /// Whether `SEAL` closes its keys.
    pub is_sealable: bool,
    /// Whether the definition has a short `seal_after`. Several clocks can be wrong in a schedule, so a long one could end early.
    pub has_appeal_window: bool,
    pub has_home_region: bool,
    /// Whether the definition has a `progress_cap` that no value reaches, so that `PROGRESS` reads exact values.
    pub has_progress_cap: bool,
    /// Whether the definition has `STANDINGS_CAP` and `STANDINGS_TOP`.
    pub has_standings: bool,
    /// Whether the definition has `ranked` and `STANDINGS_CAP`.
    pub is_ranked: bool,
    /// Names and conditions.
    pub triggers: &'static [(&'static str, &'static str)],
}

const fn define_keyspace(
    name: &'static str,
    type_text: &'static str,
    leaves: &'static [(&'static [&'static str], Leaf)],
) -> Keyspace {
    Keyspace {
        name,
        type_text,
        leaves,
        is_sealable: false,
        has_appeal_window: false,
        has_home_region: false,
        has_progress_cap: false,
        has_standings: false,
        is_ranked: false,
        triggers: &[],
    }
}

const COUNTER: &[(&[&str], Leaf)] = &[(&[], Leaf::Counter)];
const STATISTICS: &[(&[&str], Leaf)] = &[
    (&[ANY_MEMBER, "kills"], Leaf::Counter),
    (&[ANY_MEMBER, "best"], Leaf::Max),
    (&[ANY_MEMBER, "wins"], Leaf::Tally { cap: None }),
];

pub const ROUNDS_KEYSPACE: &Keyspace = &Keyspace {
    triggers: &[
        ("round_sealed", "outcome = \"sealed\""),
        ("round_disputed", "outcome = \"conflict\""),
        ("round_decided", "outcome = \"decided\""),
    ],
    ..define_keyspace("rounds", "slots(2)", &[(&[], Leaf::Slots { slot_count: 2 })])
};

/// Each keyspace with its weight in the workload.
pub const KEYSPACES: &[(&Keyspace, u32)] = &[
    (
        &Keyspace {
            triggers: &[("prize", "at_least = 3")],
            ..define_keyspace("wins", "tally(5)", &[(&[], Leaf::Tally { cap: Some(5) })])
        },
        2,
    ),
    (
        &Keyspace {
            is_sealable: true,
            has_progress_cap: true,
            ..define_keyspace("events", "tally", &[(&[], Leaf::Tally { cap: None })])
        },
        1,
    ),
    (
        &Keyspace {
            has_progress_cap: true,
            triggers: &[("veteran", "at_least = 300")],
            ..define_keyspace("shots", "counter", COUNTER)
        },
        4,
    ),
    (&Keyspace { is_sealable: true, has_progress_cap: true, ..define_keyspace("points", "counter", COUNTER) }, 2),
    (
        &Keyspace {
            is_sealable: true,
            has_home_region: true,
            has_progress_cap: true,
            ..define_keyspace("home_points", "counter", COUNTER)
        },
        1,
    ),
    (&define_keyspace("best", "max", &[(&[], Leaf::Max)]), 1),
    (&Keyspace { is_sealable: true, ..define_keyspace("fastest", "min", &[(&[], Leaf::Min)]) }, 1),
    (&Keyspace { is_sealable: true, ..define_keyspace("badges", "set", &[(&[], Leaf::Set)]) }, 2),
    (ROUNDS_KEYSPACE, 4),
    (
        &Keyspace {
            is_sealable: true,
            triggers: &[("match_disputed", "disputed = true"), ("match_decided", "outcome = \"decided\"")],
            ..define_keyspace("matches", "slots(2)", &[(&[], Leaf::Slots { slot_count: 2 })])
        },
        3,
    ),
    (
        &Keyspace {
            triggers: &[("race", "at_least = 2, first = 8")],
            ..define_keyspace("laps", "tally(5)", &[(&[], Leaf::Tally { cap: Some(5) })])
        },
        3,
    ),
    (
        &Keyspace {
            has_home_region: true,
            triggers: &[("home_race", "at_least = 1, first = 5")],
            ..define_keyspace("home_laps", "max", &[(&[], Leaf::Max)])
        },
        1,
    ),
    (
        &Keyspace {
            triggers: &[("speed_race", "at_least = 1, first = 40")],
            ..define_keyspace("speeds", "max", &[(&[], Leaf::Max)])
        },
        3,
    ),
    (
        &Keyspace {
            has_home_region: true,
            ..define_keyspace("home_rounds", "slots(2)", &[(&[], Leaf::Slots { slot_count: 2 })])
        },
        2,
    ),
    (
        &Keyspace {
            is_sealable: true,
            has_standings: true,
            ..define_keyspace("board", "map(max)", &[(&[ANY_MEMBER], Leaf::Max)])
        },
        1,
    ),
    (&Keyspace { is_sealable: true, ..define_keyspace("podium", "top(2)", &[(&[], Leaf::Top)]) }, 1),
    (
        &Keyspace {
            is_sealable: true,
            ..define_keyspace("statistics", "map(record(kills: counter, best: max, wins: tally))", STATISTICS)
        },
        1,
    ),
    (
        &Keyspace {
            is_sealable: true,
            has_appeal_window: true,
            triggers: &[("appeal_decided", "outcome = \"decided\"")],
            ..define_keyspace("appeals", "slots(2)", &[(&[], Leaf::Slots { slot_count: 2 })])
        },
        2,
    ),
];

/// See `FIRST_RANKED_SEED`.
pub const RANKED_KEYSPACES: &[(&Keyspace, u32)] = &[
    (
        &Keyspace {
            is_sealable: true,
            is_ranked: true,
            triggers: &[("season_podium", "rank_at_most = 2")],
            ..define_keyspace("season", "tally", &[(&[], Leaf::Tally { cap: None })])
        },
        3,
    ),
    (
        &Keyspace {
            is_ranked: true,
            triggers: &[("damage_podium", "rank_at_most = 2")],
            ..define_keyspace("damage", "counter", COUNTER)
        },
        2,
    ),
    (&Keyspace { is_sealable: true, is_ranked: true, ..define_keyspace("records", "max", &[(&[], Leaf::Max)]) }, 2),
];

const MEMBER_TALLIES: &[(&[&str], Leaf)] = &[(&[ANY_MEMBER], Leaf::Tally { cap: None })];

/// Eviction splits their keys by member. See `FIRST_CHAIN_SEED`.
pub const TALLY_MAP_KEYSPACES: &[(&Keyspace, u32)] = &[
    (
        &Keyspace { is_sealable: true, has_standings: true, ..define_keyspace("ladder", "map(tally)", MEMBER_TALLIES) },
        3,
    ),
    (&Keyspace { has_progress_cap: true, ..define_keyspace("clans", "map(tally)", MEMBER_TALLIES) }, 3),
];

/// Every schema has this keyspace. The liveness checks use it to time seals.
pub const PROBE_KEYSPACE: &Keyspace = &define_keyspace("probes", "slots(1)", &[(&[], Leaf::Slots { slot_count: 1 })]);

/// The same in the spanning region, for the schemas that have one.
pub const HOME_PROBE_KEYSPACE: &Keyspace = &Keyspace { name: "home_probes", has_home_region: true, ..*PROBE_KEYSPACE };

/// Every schema has this keyspace. Only the `Resender` uses it, and the history omits it.
pub const RESENT_KEYSPACE: &Keyspace = &define_keyspace("resent", "max", &[(&[], Leaf::Max)]);

/// Two definitions of one name, which operators race to apply.
pub const RIVAL_KEYSPACES: [&Keyspace; 2] = [
    &Keyspace { has_progress_cap: true, ..define_keyspace("late", "counter", COUNTER) },
    &Keyspace { is_sealable: true, ..define_keyspace("late", "set", &[(&[], Leaf::Set)]) },
];

impl Keyspace {
    /// Whether its keys can become final.
    pub fn is_closable(&self) -> bool {
        self.is_sealable || matches!(self.leaves[0].1, Leaf::Slots { .. })
    }

    /// Whether a trigger has `first`.
    pub fn has_race(&self) -> bool {
        self.triggers.iter().any(|(_, condition)| condition.contains("first"))
    }

    /// Returns the definition with `ADDED_FEED_GROUP`.
    pub fn format_extended_toml(&self, home_region: &str) -> String {
        self.format_toml(home_region).replace("groups = [", &format!("groups = [{ADDED_FEED_GROUP:?}, "))
    }

    pub fn format_toml(&self, home_region: &str) -> String {
        let mut text = format!("[keyspaces.{}]\ntype = \"{}\"\n", self.name, self.type_text);
        if self.is_sealable {
            let is_round = matches!(self.leaves[0].1, Leaf::Slots { .. });
            text += if is_round { "requires_seal = true\n" } else { "sealable = true\n" };
        }
        if self.has_home_region && home_region == SPANNING_REGION_NAME {
            text += "survives = \"region\"\n";
        } else if self.has_home_region {
            text += &format!("home_region = \"{home_region}\"\n");
        }
        if self.has_appeal_window {
            text += "seal_after = \"1ms\"\n";
        }
        if self.has_progress_cap {
            text += "progress_cap = 1000000000\n";
        }
        if self.has_standings {
            text += &format!("progress_cap = {STANDINGS_CAP}\nprogress_top = {STANDINGS_TOP}\n");
        }
        if self.is_ranked {
            text += &format!("progress_cap = {STANDINGS_CAP}\nranked = true\n");
        }
        for (name, condition) in self.triggers {
            text += &format!("triggers.{name} = {{ {condition}, groups = [\"{FEED_GROUP}\"] }}\n");
        }
        text
    }
}
