//! The rule that some schedules add to the rounds. The checker predicts its updates from the history.

use latchdb_checker::history::{Request, StandingsQuery};
use latchdb_command::admin::Status;
use latchdb_command::rule_status::RuleState;
use latchdb_replica::Replica;
use latchdb_schema::SealState;

use super::generator::UpdateItem;
use super::keyspaces::{RANKED_KEYSPACES, ROUNDS_KEYSPACE};
use crate::scenario::Scenario;
use crate::spanning_scenario::FIRST_SPANNING_SEED;

/// The schedules from this seed on have the rule, and so do those from this many after `FIRST_SPANNING_SEED`.
pub const FIRST_RULE_SEED: u64 = 500_000_000;

/// Likewise, the schedules from this seed on also have ranked keyspaces.
pub const FIRST_RANKED_SEED: u64 = 700_000_000;

pub fn add_ranked_keyspaces(mut scenario: Scenario, seed: u64) -> Scenario {
    if seed % FIRST_SPANNING_SEED >= FIRST_RANKED_SEED {
        scenario.keyspaces.extend(RANKED_KEYSPACES);
        // None has a home region.
        scenario.genesis.schema.extend(RANKED_KEYSPACES.iter().map(|(keyspace, _)| keyspace.format_toml("")));
    }
    scenario
}

pub fn has_rule(seed: u64) -> bool {
    seed % FIRST_SPANNING_SEED >= FIRST_RULE_SEED
}

/// Returns the tables that follow a schema with `ROUNDS_KEYSPACE`.
pub fn format_rule_tables(is_spanning: bool) -> String {
    let survives = if is_spanning { "region" } else { "failure_group" };
    format!(
        r#"
[keyspaces.rounds.triggers.copy_round]
outcome = "decided"
updates = [
  {{ key = "counted:{{name}}", event_id = "{{index}}" }},
  {{ key = "copies:{{name}}", index = "{{index}}", value = "{{value}}" }},
]

[keyspaces.counted]
type = "tally(5)"
derived = true
survives = "{survives}"

[keyspaces.copies]
type = "slots(2)"
derived = true
survives = "{survives}"
"#
    )
}

/// Returns the queries that read what the rule derives from the key of `item`, or its rank.
pub fn list_derived_queries(item: &UpdateItem) -> Vec<Request> {
    if item.keyspace.is_ranked {
        let standings = Request::Ranked { keyspace: item.keyspace.name.to_owned(), query: StandingsQuery::Reached(0) };
        return vec![standings, Request::KeyRank { key: item.key.clone() }];
    }
    let Some(name) = item.key.strip_prefix(ROUNDS_KEYSPACE.name).and_then(|rest| rest.strip_prefix(':')) else {
        return Vec::new();
    };
    let [counted, copy] = ["counted", "copies"].map(|keyspace| format!("{keyspace}:{name}"));
    vec![
        Request::Outcome { key: item.key.clone() },
        Request::Progress { key: counted.clone(), path: Vec::new() },
        Request::Final { key: counted, path: Vec::new() },
        Request::Final { key: copy, path: Vec::new() },
    ]
}

/// Describes what a rule has yet to do without a further request.
pub fn find_unfinished_work(replica: &Replica, status: &Status) -> Option<String> {
    let has_backlog =
        status.feed_backlogs.iter().any(|backlog| backlog.group.starts_with('$') && backlog.event_count > 0);
    let keyspaces = replica.get_schema().get_keyspaces();
    let has_open_target =
        keyspaces.iter().any(|keyspace| keyspace.is_derived && keyspace.seal_state != SealState::Sealed);
    let rule = status.rules.iter().find(|rule| match rule.state {
        RuleState::Recovering | RuleState::Pending => true,
        RuleState::Open | RuleState::Disputed => has_backlog,
        RuleState::Finished => has_backlog || has_open_target,
    });
    rule.map(|rule| rule.description.clone())
}
