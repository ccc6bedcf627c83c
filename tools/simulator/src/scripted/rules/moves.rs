//! Moves of the source and of the target of a rule.

use std::ops::Range;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{Answer, FinalValue, Operation, Path, Query};

use super::{ShardedScript, declare_destroyed, destroy_second_region, run_in_shard, write_update};
use crate::time::SECOND;

const PLAYER_COUNT: usize = 6;
const SCHEMA: &str = r#"
[keyspaces.wins]
type = "tally"
derived = true

[keyspaces.results]
type = "slots(1)"
triggers.count = { outcome = "decided", updates = [{ key = "wins:{{{value}}}", event_id = "{event_id}" }] }
"#;

fn report_matches(script: &mut ShardedScript, keyspace: &str, indexes: Range<usize>) {
    for index in indexes {
        let (key, winner) = (format!("{keyspace}:{{{index}}}"), format!("player{}", index % PLAYER_COUNT));
        write_update(script, &key, Operation::Fill { index: 0, value: winner.as_bytes() });
    }
}

/// Returns the requests that prepare and that commit a move in one shard.
fn build_move_requests(schema: &str, source: &str, destination: &str) -> [AdminRequest; 2] {
    let (schema, source, destination) =
        (schema.replace(source, destination), source.to_owned(), destination.to_owned());
    [
        AdminRequest::PrepareMove { source: source.clone(), destination: destination.clone(), schema: schema.clone() },
        AdminRequest::MoveKeyspace { source, destination, schema },
    ]
}

fn seal_keyspace(script: &mut ShardedScript, shard: usize, name: &str) {
    run_in_shard(script, shard, AdminRequest::SealKeyspace { keyspace: name.to_owned() });
}

#[track_caller]
fn check_final_totals(script: &mut ShardedScript, keyspace: &str, expected_total: i64) {
    for key in (0..PLAYER_COUNT).map(|index| format!("{keyspace}:{{player{index}}}")) {
        let query = Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None };
        script.wait_until(|script| matches!(script.get_owner(&key).run_query(0, &query), Ok(Answer::Final(_))));
        let total = script.get_owner(&key).run_query(0, &query);
        assert_eq!(total, Ok(Answer::Final(FinalValue::Integer(expected_total))), "{key}");
    }
}

#[test]
fn results_count_in_a_target_that_only_another_shard_has_moved() {
    let script = &mut ShardedScript::start(0, 2, &[3], SCHEMA);
    report_matches(script, "results", 0..12);
    script.run_for(SECOND);
    let [preparation, commit] = build_move_requests(SCHEMA, "wins", "totals");
    (0..2).for_each(|shard| run_in_shard(script, shard, preparation.clone()));
    run_in_shard(script, 0, commit.clone());
    // Shard 1 sends these wins to the old keyspace of shard 0.
    report_matches(script, "results", 12..48);
    (0..2).for_each(|shard| seal_keyspace(script, shard, "results"));
    script.run_for(8 * SECOND);
    run_in_shard(script, 1, commit);
    check_final_totals(script, "totals", 8);
}

#[test]
fn moved_target_waits_for_a_shard_that_reports_its_old_name() {
    let script = &mut ShardedScript::start(0, 2, &[3], SCHEMA);
    let [preparation, commit] = build_move_requests(SCHEMA, "wins", "totals");
    (0..2).for_each(|shard| run_in_shard(script, shard, preparation.clone()));
    run_in_shard(script, 0, commit.clone());
    seal_keyspace(script, 0, "results");
    let indexes = (0..96).filter(|index| script.find_shard(&format!("results:{{{index}}}")) == 1);
    let indexes = Vec::from_iter(indexes.take(PLAYER_COUNT));
    script.run_for(8 * SECOND);
    run_in_shard(script, 1, commit);
    for (player, index) in indexes.into_iter().enumerate() {
        let (key, winner) = (format!("results:{{{index}}}"), format!("player{player}"));
        write_update(script, &key, Operation::Fill { index: 0, value: winner.as_bytes() });
    }
    seal_keyspace(script, 1, "results");
    check_final_totals(script, "totals", 1);
}

#[test]
fn moved_source_counts_its_pending_results_and_no_result_twice() {
    let script = &mut ShardedScript::start(0, 2, &[3], SCHEMA);
    report_matches(script, "results", 0..12);
    script.run_for(SECOND);
    script.cut_links.extend([(0, 1), (1, 0)]);
    report_matches(script, "results", 12..24);
    for request in build_move_requests(SCHEMA, "results", "matches") {
        (0..2).for_each(|shard| run_in_shard(script, shard, request.clone()));
    }
    script.cut_links.clear();
    report_matches(script, "matches", 18..36);
    (0..2).for_each(|shard| seal_keyspace(script, shard, "matches"));
    check_final_totals(script, "wins", 6);
}

#[test]
fn target_gets_every_win_after_its_move_from_a_destroyed_home() {
    let add_home = |region| SCHEMA.replace("derived = true", &format!("derived = true\nhome_region = '{region}'"));
    let script = &mut ShardedScript::start(0, 1, &[3, 3], &add_home("r1"));
    report_matches(script, "results", 0..12);
    script.run_for(SECOND);
    script.shards[0].cut(&[0, 1, 2], &[3, 4, 5]);
    report_matches(script, "results", 12..24);
    destroy_second_region(&mut script.shards[0]);
    declare_destroyed(&mut script.shards[0], &[3, 4, 5], 0);
    let [_, commit] = build_move_requests(&add_home("r0"), "wins", "totals");
    for request in [AdminRequest::AcceptLoss, commit, AdminRequest::SealKeyspace { keyspace: "results".into() }] {
        run_in_shard(script, 0, request);
    }
    check_final_totals(script, "totals", 4);
}
