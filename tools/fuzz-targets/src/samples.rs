//! A schema with every type, and valid commands for it.

use latchdb_command::{PackedQueries, PackedUpdates, QueryPacker, UpdatePacker};
use latchdb_protocol::{Command, CommandParser, RequestParser};

pub(crate) const REGIONS: [&str; 2] = ["eu", "us"];

pub(crate) const SCHEMA: &str = r#"[keyspaces]
wins = { type = "tally(2)", triggers.prize = { at_least = 2, groups = ["payer"] } }
shots = { type = "counter", progress_cap = 1000 }
best = { type = "max" }
lap = { type = "min" }
friends = { type = "set" }
podium = { type = "top(2)", sealable = true, home_region = "eu" }
board = { type = "map(max)", sealable = true }
rounds.type = "slots(2)"
rounds.triggers.disputed = { outcome = "conflict", groups = ["referee"] }
rounds.triggers.result = { outcome = "decided", groups = ["brackets"] }
matches = { type = "slots(1)", requires_seal = true, triggers.dispute = { disputed = true, groups = ["referee"] } }
sprints = { type = "max", triggers.race = { at_least = 1, first = 2, groups = ["payer"] } }
season = { type = "map(record(shots: counter, wins: tally, items: set))", sealable = true }
"#;

/// Replica 0, in `eu`, issued writer 1.
pub(crate) const UPDATES: [&str; 25] = [
    "TALLY wins:ada match-1",
    "TALLY wins:ada match-2 1",
    "INCRBY shots:ada 5 DOT 1 1",
    "INCRBY shots:1234 70000 DOT 1 2",
    "MAX best:123e4567-e89b-12d3-a456-426614174000 -7",
    "MIN lap:ada 9223372036854775807",
    "SADD friends:ada bob",
    "SADD friends:ada 'eve and mallory'",
    "SCORE podium:1 ada 10",
    "SCORE podium:1 bob 20",
    "MAX board:1 3 AT ada",
    "MAX board:1 4 AT bob",
    "FILL rounds:1 0 ada",
    "FILL rounds:1 0 bob",
    "FILL rounds:1 1 eve",
    "INCRBY season:1 2 DOT 1 4 AT ada AT shots",
    "TALLY season:1 match-1 AT ada AT wins",
    "SADD season:1 sword AT ada AT items",
    "SEAL board:1",
    "FILL matches:1 0 ada",
    "SEAL matches:1",
    "RULE rounds:1 0 forfeit",
    "MAX sprints:ada 1",
    "MAX sprints:bob 1",
    "FEEDACK prize payer wins:ada",
];

pub(crate) const QUERIES: [&str; 20] = [
    "ATLEAST wins:ada 2 WAIT 10",
    "ATMOST lap:ada 60",
    "CONTAINS friends:ada bob AFTER new",
    "ALLOF 2 ATLEAST shots:ada 1 ANYOF 1 CONTAINS friends:ada bob",
    "ATLEAST season:1 1 AT ada AT shots",
    "PROGRESS shots:ada",
    "FILLED rounds:1",
    "FINAL rounds:1",
    "FINAL board:1 CURSOR 0 COUNT 1",
    "FINAL podium:1",
    "FINAL season:1",
    "FINAL season:1 AT ada AT items",
    "RANK board:1 ada",
    "CONFLICTS rounds:1",
    "DISPUTED rounds:1",
    "OUTCOME rounds:1 CURSOR 0 COUNT 1",
    "OUTCOME matches:1",
    "FEED race payer",
    "FEED prize payer SHARD 0 2 COUNT 10",
    "FEED disputed referee",
];

pub(crate) const OTHER_COMMANDS: [&str; 12] = [
    "HELLO 3 AUTH default secret SETNAME game",
    "CLIENT SETINFO lib-name redis-py",
    "COMMAND DOCS",
    "SESSION NEW",
    "WRITER",
    "WRITER shots:{ann}",
    "CLUSTER SLOTS",
    "CLUSTER KEYSLOT wins:{ann}",
    "COMMAND GETKEYS ANYOF 1 ATLEAST wins:ann 2",
    "EXPLAIN rounds:1",
    r#"ADMIN '{"request":"get_status","include_digest":true}'"#,
    r#"ECHO "a\x00\n""#,
];

/// Packs valid inline commands.
pub(crate) fn pack_commands(commands: &[impl AsRef<str>]) -> (PackedUpdates, PackedQueries) {
    let (mut updates, mut queries) = (UpdatePacker::default(), QueryPacker::default());
    for command in commands {
        let (line, mut request_parser) = (format!("{}\r\n", command.as_ref()), RequestParser::default());
        let (arguments, _) = request_parser.parse(line.as_bytes()).unwrap().unwrap();
        match CommandParser::default().parse(arguments) {
            Ok(Command::Update { update, .. }) => updates.push(&update).unwrap(),
            Ok(Command::FeedAck { updates: items, .. }) => items.iter().for_each(|item| updates.push(item).unwrap()),
            Ok(Command::Query { query, .. }) => queries.push(&query).unwrap(),
            other => panic!("{line:?} is neither an update nor a query: {other:?}"),
        }
    }
    (updates.finish(), queries.finish())
}
