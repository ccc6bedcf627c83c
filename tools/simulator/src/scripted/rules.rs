//! Rules and derived keyspaces, through restarts, partitions, losses and restores.

mod moves;
mod ranks;

use std::ops::Range;

use latchdb_command::admin::AdminRequest;
use latchdb_command::rule_status::RuleState;
use latchdb_command::{Answer, ClusterId, ErrorCode, FinalValue, Operation, Path, Query, Ruling};

use super::backups::{download_backup, list_event_keys, restore_backup};
use super::loss_recovery::{declare_destroyed, destroy_second_region};
use super::script::Script;
use super::sharded_script::ShardedScript;
use crate::random::Random;
use crate::time::{MILLISECOND, SECOND};

const PLAYER_COUNT: usize = 6;
const SCHEMA: &str = r#"
[keyspaces.results]
type = "slots(1)"
requires_seal = true
triggers.count = { outcome = "decided", updates = [{ key = "wins:{value}", event_id = "{name}" }] }

[keyspaces.wins]
type = "tally"
derived = true
progress_cap = 1000
"#;

fn format_winner(match_index: usize) -> String {
    format!("player{}", match_index % PLAYER_COUNT)
}

/// Repeats the update at the first running replica of its shard until it is acknowledged.
fn write_update(script: &mut ShardedScript, key: &str, operation: Operation<'_>) {
    let run_update = |script: &mut ShardedScript| {
        let owner = script.get_owner(key);
        let node = owner.cluster.list_running_nodes().next().unwrap();
        owner.run_update(node, key, operation).is_none()
    };
    if !run_update(script) {
        script.wait_until(run_update);
    }
}

fn report_match(script: &mut ShardedScript, index: usize, is_disputed: bool) {
    let (key, winner) = (format!("results:{index}"), format_winner(index));
    for value in [winner.as_bytes()].into_iter().chain(is_disputed.then_some(&b"cheat"[..])) {
        write_update(script, &key, Operation::Fill { index: 0, value });
    }
    write_update(script, &key, Operation::Seal);
}

fn rule_match(script: &mut ShardedScript, index: usize) {
    let mut buffer = Vec::new();
    write_update(
        script,
        &format!("results:{index}"),
        Operation::Rule(Ruling::pack([(0, format_winner(index))], &mut buffer)),
    );
}

fn run_in_shard(script: &mut ShardedScript, shard: usize, request: AdminRequest) {
    let request =
        if request.needs_shard_index() { AdminRequest::InShard { shard, inner: Box::new(request) } } else { request };
    script.wait_until(|script| script.shards[shard].run_admin_request(0, request.clone()).is_ok());
}

fn seal_results(script: &mut ShardedScript, shards: Range<usize>) {
    shards.for_each(|shard| run_in_shard(script, shard, AdminRequest::SealKeyspace { keyspace: "results".into() }));
}

/// Returns the final total of each player, and then that of the losers of the disputes.
fn list_final_totals(script: &mut ShardedScript) -> Vec<Option<i64>> {
    let keys = (0..PLAYER_COUNT).map(format_winner).chain(["cheat".to_owned()]).map(|name| format!("wins:{name}"));
    let query_total = |key: String| {
        let query = Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None };
        let Ok(Answer::Final(FinalValue::Integer(total))) = script.get_owner(&key).run_query(0, &query) else {
            return None;
        };
        Some(total)
    };
    keys.map(query_total).collect()
}

#[track_caller]
fn check_nothing_final(script: &mut ShardedScript) {
    script.run_for(8 * SECOND);
    assert_eq!(list_final_totals(script), [None; PLAYER_COUNT + 1]);
}

#[track_caller]
fn check_final_totals(script: &mut ShardedScript, match_count: usize) {
    script.wait_until(|script| list_final_totals(script).iter().all(Option::is_some));
    let expected = (0..PLAYER_COUNT).map(|player| (player..match_count).step_by(PLAYER_COUNT).count() as i64);
    assert_eq!(list_final_totals(script), Vec::from_iter(expected.chain([0]).map(Some)));
}

fn count_pending_events(script: &Script) -> u64 {
    script.get_status(0).feed_backlogs.iter().map(|backlog| backlog.event_count).sum()
}

fn list_matches_of_shard(script: &ShardedScript, shard: usize, match_count: usize) -> Vec<usize> {
    (0..match_count).filter(|index| script.find_shard(&format!("results:{index}")) == shard).collect()
}

#[test]
fn each_result_counts_once_through_random_restarts_and_partitions() {
    for (seed, (shard_count, region_sizes)) in (0..6).zip([(2, &[3, 3][..]), (1, &[9]), (3, &[3])].into_iter().cycle())
    {
        let (script, mut random) =
            (&mut ShardedScript::start(seed, shard_count, region_sizes, SCHEMA), Random::new(seed));
        let nodes = Vec::from_iter(1..region_sizes.iter().sum());
        for first_index in (0..48).step_by(8) {
            (first_index..first_index + 8).for_each(|index| report_match(script, index, index % 8 == 0));
            script.run_for(random.choose_item(&[0, 5, 20, 100]) * MILLISECOND);
            let (shard, node) = (first_index / 8 % shard_count, random.choose_item(&nodes));
            let others = Vec::from_iter(nodes.iter().copied().chain([0]).filter(|&other| other != node));
            let fault_kind = random.choose_item(&[0, 1, 2]);
            match fault_kind {
                0 => script.shards[shard].restart_node(node),
                1 => script.shards[shard].cut(&[node], &others),
                _ => script.cut_links.push((shard, (shard + 1) % shard_count)),
            }
            script.run_for(2 * SECOND);
            if fault_kind == 1 {
                script.shards[shard].heal(&[node], &others);
            }
            script.cut_links.clear();
            rule_match(script, first_index);
        }
        seal_results(script, 0..shard_count);
        check_final_totals(script, 48);
    }
}

#[test]
fn derived_keyspace_waits_for_the_seal_the_disputes_and_the_events_of_every_shard() {
    let script = &mut ShardedScript::start(0, 2, &[3], SCHEMA);
    let late_matches = list_matches_of_shard(script, 1, 24);
    list_matches_of_shard(script, 0, 24).into_iter().for_each(|index| report_match(script, index, false));
    seal_results(script, 0..1);
    check_nothing_final(script);

    late_matches.iter().for_each(|&index| report_match(script, index, true));
    seal_results(script, 1..2);
    check_nothing_final(script);
    assert_eq!(script.shards[1].get_status(0).rules[0].state, RuleState::Disputed);

    // Shard 0 still gets the reports of shard 1, but not its updates.
    script.cut_links.push((1, 0));
    late_matches.iter().for_each(|&index| rule_match(script, index));
    check_nothing_final(script);
    assert_eq!(script.shards[1].get_status(0).rules[0].state, RuleState::Pending);
    script.cut_links.clear();
    check_final_totals(script, 24);
}

#[test]
fn rules_of_another_shard_run_again_before_a_shard_with_a_loss_seals() {
    let script = &mut ShardedScript::start(0, 2, &[3, 3], SCHEMA);
    script.shards[1].cut(&[0, 1, 2], &[3, 4, 5]);
    list_matches_of_shard(script, 0, 48).into_iter().for_each(|index| report_match(script, index, false));
    seal_results(script, 0..1);
    script.wait_until(|script| script.shards[0].get_status(0).rules[0].state == RuleState::Finished);
    assert!(script.shards[1].get_status(3).counters.applied_updates > 0);

    // Shard 0 does not learn of the loss, and keeps reporting that it has finished.
    script.cut_links.push((0, 1));
    destroy_second_region(&mut script.shards[1]);
    declare_destroyed(&mut script.shards[1], &[3, 4, 5], 0);
    run_in_shard(script, 1, AdminRequest::AcceptLoss);
    list_matches_of_shard(script, 1, 48).into_iter().for_each(|index| report_match(script, index, false));
    seal_results(script, 1..2);
    check_nothing_final(script);
    script.cut_links.clear();
    check_final_totals(script, 48);
    for shard in &script.shards {
        let groups = Vec::from_iter(shard.get_status(0).feed_backlogs.into_iter().map(|backlog| backlog.group));
        assert!(groups.len() == 1 && groups[0] != "$rule", "the rerun has left the groups {groups:?}");
    }
}

#[test]
fn restored_cluster_derives_replayed_results_and_keeps_the_positions_that_were_paid() {
    let race = "triggers.race = { at_least = 2, first = 1, groups = ['payer'] }";
    let script = &mut ShardedScript::start(0, 1, &[3], &format!("{SCHEMA}{race}"));
    (0..3).for_each(|index| report_match(script, index, false));
    script.run_for(2 * SECOND);
    let backup = download_backup(&mut script.shards[0], 0, false).unwrap();
    restore_backup(&mut script.shards[0], &backup, ClusterId(9));
    (3..12).for_each(|index| report_match(script, index, false));
    // In the lost cluster, this player finished first. No replayed result counts before the acceptance.
    write_update(script, "wins:player5", Operation::FeedAck { trigger: "race", group: "payer" });
    run_in_shard(script, 0, AdminRequest::AcceptLoss);
    seal_results(script, 0..1);
    check_final_totals(script, 12);
    script.wait_until(|script| list_event_keys(&mut script.shards[0], "race", "payer").is_some());
    assert_eq!(list_event_keys(&mut script.shards[0], "race", "payer"), Some(Vec::new()));
    script.wait_until(|script| count_pending_events(&script.shards[0]) == 0);
}

#[test]
fn old_result_that_does_not_fit_a_new_rule_holds_the_seal_until_a_client_discards_it() {
    let script =
        &mut ShardedScript::start(0, 1, &[3], "keyspaces.results = { type = 'slots(1)', requires_seal = true }");
    (0..12).for_each(|index| report_match(script, index, false));
    write_update(script, "results:void", Operation::Fill { index: 0, value: b"" });
    let request = AdminRequest::ApplySchema { schema: SCHEMA.to_owned(), backfill: Some(true) };
    script.shards[0].run_admin_request(0, request).unwrap();
    let empty_fill = Operation::Fill { index: 0, value: b"" };
    assert_eq!(script.shards[0].run_update(0, "results:new", empty_fill), Some(ErrorCode::Malformed));
    seal_results(script, 0..1);
    check_nothing_final(script);
    let description = script.shards[0].get_status(0).rules.remove(0).description;
    assert!(description.contains("results:void"), "{description}");

    let acknowledgement = Operation::FeedAck { trigger: "count", group: "$rule" };
    assert_eq!(script.shards[0].run_update(0, "results:1", acknowledgement), Some(ErrorCode::Malformed));
    write_update(script, "results:void", acknowledgement);
    check_final_totals(script, 12);
}

#[test]
fn client_discards_an_invalid_event_under_the_first_group_name_after_a_restore() {
    let script =
        &mut ShardedScript::start(0, 1, &[3], "keyspaces.results = { type = 'slots(1)', requires_seal = true }");
    (0..12).for_each(|index| report_match(script, index, false));
    write_update(script, "results:void", Operation::Fill { index: 0, value: b"" });
    let request = AdminRequest::ApplySchema { schema: SCHEMA.to_owned(), backfill: Some(true) };
    script.shards[0].run_admin_request(0, request).unwrap();
    let backup = download_backup(&mut script.shards[0], 0, false).unwrap();
    restore_backup(&mut script.shards[0], &backup, ClusterId(9));
    run_in_shard(script, 0, AdminRequest::AcceptLoss);
    seal_results(script, 0..1);
    check_nothing_final(script);

    let build_acknowledgement = |group| Operation::FeedAck { trigger: "count", group };
    for (key, group) in [("results:1", "$rule"), ("results:void", "$rule-99")] {
        assert_eq!(script.shards[0].run_update(0, key, build_acknowledgement(group)), Some(ErrorCode::Malformed));
    }
    write_update(script, "results:void", build_acknowledgement("$rule"));
    check_final_totals(script, 12);
}
