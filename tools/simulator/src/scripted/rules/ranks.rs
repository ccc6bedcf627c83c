//! Triggers with `rank_at_most` across shards, and the random schedules with ranked keyspaces.

use std::collections::BTreeMap;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{Answer, ClusterId, Operation, Query};

use super::{ShardedScript, download_backup, restore_backup, run_in_shard, write_update};
use crate::time::SECOND;
use crate::workload::rule::FIRST_RANKED_SEED;
use crate::{CampaignOptions, run_campaign};

const PLAYER_COUNT: i64 = 12;
const SCHEMA: &str = r#"
[keyspaces.scores]
type = "max"
sealable = true
ranked = true
progress_cap = 2
triggers.podium = { rank_at_most = 3, groups = ["payer"] }
"#;

/// Each score belongs to two players. Of two shards, the second has rank 1, and the first has rank 3.
fn start_season(shard_count: usize, region_sizes: &[usize]) -> ShardedScript {
    let mut script = ShardedScript::start(0, shard_count, region_sizes, SCHEMA);
    (0..PLAYER_COUNT)
        .for_each(|index| write_update(&mut script, &format!("scores:p{index}"), Operation::Max(9 - index / 2)));
    script
}

fn seal_scores(script: &mut ShardedScript, shard: usize) {
    run_in_shard(script, shard, AdminRequest::SealKeyspace { keyspace: "scores".into() });
}

/// Returns the position of each event that `group` gets at `node` of any shard.
fn list_positions(script: &mut ShardedScript, node: usize, group: &str) -> BTreeMap<String, u32> {
    let query = Query::Feed { trigger: "podium", group, shard_index: 0, shard_count: 1, cursor: b"", count: 99 };
    let events = script.shards.iter_mut().flat_map(|shard| match shard.run_query(node, &query) {
        Ok(Answer::Feed { events, .. }) => events,
        _ => Vec::new(),
    });
    events.map(|event| (String::from_utf8(event.key).unwrap(), event.position.unwrap())).collect()
}

#[track_caller]
fn check_podium(script: &mut ShardedScript, node: usize, group: &str) {
    let expected = [(0, 1), (1, 1), (2, 3), (3, 3)].map(|(index, rank)| (format!("scores:p{index}"), rank));
    script.wait_until(|script| list_positions(script, node, group).len() >= expected.len());
    assert_eq!(list_positions(script, node, group), BTreeMap::from(expected));
}

#[test]
fn podium_waits_for_the_final_scores_of_every_shard_and_survives_restarts() {
    let script = &mut start_season(2, &[3]);
    seal_scores(script, 0);
    script.run_for(8 * SECOND);
    assert_eq!(list_positions(script, 0, "payer"), BTreeMap::new());
    seal_scores(script, 1);
    check_podium(script, 0, "payer");

    script.cut_links.extend([(0, 1), (1, 0)]);
    script.shards.iter_mut().for_each(|shard| shard.restart_node(1));
    check_podium(script, 1, "payer");
}

#[test]
fn restored_cluster_keeps_the_decided_ranks() {
    let script = &mut start_season(1, &[3]);
    seal_scores(script, 0);
    check_podium(script, 0, "payer");
    let backup = download_backup(&mut script.shards[0], 0, false).unwrap();
    restore_backup(&mut script.shards[0], &backup, ClusterId(9));
    check_podium(script, 0, "payer");
}

#[test]
fn group_that_is_being_activated_gets_the_podium_that_is_decided_afterwards() {
    let script = &mut start_season(2, &[3]);
    assert_eq!(script.find_shard("scores:p2"), 0);
    seal_scores(script, 0);
    // The activation needs every member.
    script.shards[0].cut(&[2], &[0, 1]);
    script.run_for(5 * SECOND);
    let schema = SCHEMA.replace(r#"["payer"]"#, r#"["payer", "auditor"]"#);
    let request = AdminRequest::ApplySchema { schema, backfill: Some(false) };
    script.shards[0].cluster.submit_admin_request(0, request.clone());
    script.shards[1].run_admin_request(0, request).unwrap();
    script.run_for(2 * SECOND);
    seal_scores(script, 1);
    script.run_for(5 * SECOND);
    script.shards[0].heal(&[2], &[0, 1]);
    check_podium(script, 0, "auditor");
}

#[test]
fn random_schedules_keep_the_guarantees_of_ranked_keyspaces() {
    let options = CampaignOptions {
        is_timed_only: false,
        is_double_loss_only: false,
        round_name: None,
        max_replica_count: Some(12),
        seeds: FIRST_RANKED_SEED..FIRST_RANKED_SEED + 60,
        thread_count: 4,
        max_failure_count: 5,
        time_limit: None,
    };
    assert_eq!(run_campaign(&options, |_, _| {}).failures, []);
}
