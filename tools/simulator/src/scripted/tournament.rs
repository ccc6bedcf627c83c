//! Rulings, races and the seal of a keyspace, while a pair of replicas commits updates on a stream that is not counted.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{Answer, ErrorCode, FinalValue, Operation, Path, Query, RegionId, Ruling};
use latchdb_disk::MemoryFileSystem;
use latchdb_replica::Settings;
use latchdb_stream::Scope;

use super::script::{Script, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, wipe_disk};
use crate::cluster::{NodeIndex, StopKind};
use crate::time::{MILLISECOND, SECOND};

const SCHEMA: &str = r#"
    [keyspaces]
    laps = { type = "tally", triggers.race = { at_least = 2, first = 3, groups = ["payer"] } }
    matches = { type = "slots(1)", requires_seal = true }
"#;
const REGION_SIZES: [usize; 2] = [3, 6];
const FIRST_REGION: [NodeIndex; 3] = [0, 1, 2];
const SECOND_REGION: [NodeIndex; 6] = [3, 4, 5, 6, 7, 8];
const MAJORITY: [NodeIndex; 7] = [0, 1, 2, 3, 4, 5, 6];
const PAIR: [NodeIndex; 2] = [7, 8];
const FINAL_LAP_COUNT: Query<'static> = Query::Final { key: b"laps:ada", path: Path::ROOT, cursor: None, count: None };
const FINAL_SCORE: Query<'static> = Query::Final { key: b"best:ada", path: Path::ROOT, cursor: None, count: None };
const OUTCOME: Query<'static> = Query::Outcome { key: b"matches:1", cursor: None, count: None };

fn run_tournaments(test: impl Fn(&mut Script)) {
    run_tournaments_with_settings(&Settings::default(), test);
}

fn run_tournaments_with_settings(settings: &Settings, test: impl Fn(&mut Script)) {
    run_scripts(&REGION_SIZES, settings, |script| {
        script.run_admin_request(0, AdminRequest::ApplySchema { schema: SCHEMA.to_owned(), backfill: None }).unwrap();
        test(script);
    });
}

fn build_seal() -> AdminRequest {
    AdminRequest::SealKeyspace { keyspace: "laps".to_owned() }
}

fn build_lap(event_id: &str) -> Operation<'_> {
    Operation::Tally { event_id: event_id.as_bytes(), amount: 1 }
}

/// Raises the key of `name` to the threshold, with one lap at each of `nodes`.
fn finish_race(script: &mut Script, name: &str, nodes: [NodeIndex; 2]) {
    for (node, event_id) in nodes.into_iter().zip(["1", "2"]) {
        assert_eq!(script.run_update(node, &format!("laps:{name}"), build_lap(event_id)), None);
    }
    script.run_for(SECOND);
}

/// Makes `matches:1` final in conflict.
fn dispute_match(script: &mut Script) {
    let [first, second] = [b"ada", b"bob"].map(|value| Operation::Fill { index: 0, value });
    for operation in [first, second, Operation::Seal] {
        assert_eq!(script.run_update(0, "matches:1", operation), None);
    }
    script.run_for(SECOND);
}

fn restart_with_old_disk(script: &mut Script, node: NodeIndex, old_disk: MemoryFileSystem) {
    stop_nodes(script, &[node]);
    old_disk.lose_power();
    script.cluster.damage_disk(node, |disk| *disk = Arc::new(old_disk));
    start_nodes(script, &[node]);
}

/// Returns the position and the key of each event at `node`, or none if it does not answer.
fn list_winners(script: &mut Script, node: NodeIndex) -> Vec<(u32, String)> {
    let query = Query::Feed { trigger: "race", group: "payer", shard_index: 0, shard_count: 1, cursor: b"", count: 9 };
    let Ok(Answer::Feed { mut events, .. }) = script.run_query(node, &query) else { return Vec::new() };
    events.sort_by_key(|event| event.position);
    events.into_iter().map(|event| (event.position.unwrap(), String::from_utf8(event.key).unwrap())).collect()
}

/// Waits until every node has three winners, and returns their keys. No node may ever report another one.
fn wait_for_winners(script: &mut Script) -> Vec<String> {
    let mut reported = Vec::new();
    script.wait_until(|script| {
        let winners = Vec::from_iter((0..9).flat_map(|node| list_winners(script, node)));
        reported.extend_from_slice(&winners);
        winners.len() >= 9 * 3
    });
    reported.sort();
    reported.dedup();
    assert!(reported.iter().map(|(position, _)| *position).eq(1..=3), "{reported:?}");
    reported.into_iter().map(|(_, key)| key).collect()
}

/// Returns the number of nodes that answer `query` with a final value, which must be `expected`.
fn count_final_answers(script: &mut Script, query: &Query<'_>, expected: &FinalValue) -> usize {
    let answers = (0..9).map(|node| script.run_query(node, query));
    let values = answers.filter_map(|answer| if let Ok(Answer::Final(value)) = answer { Some(value) } else { None });
    values.inspect(|value| assert_eq!(value, expected)).count()
}

fn wait_for_final_value(script: &mut Script, query: &Query<'_>, expected: FinalValue) {
    script.wait_until(|script| count_final_answers(script, query, &expected) == 9);
}

#[test]
fn race_ranks_the_finishers_of_a_cut_off_region_by_their_claims() {
    run_tournaments(|script| {
        finish_race(script, "zed", [0, 4]);
        script.cut(&FIRST_REGION, &SECOND_REGION);
        for (name, node) in [("yan", 4), ("bob", 1), ("ada", 5), ("cy", 2)] {
            finish_race(script, name, [node; 2]);
        }
        assert_eq!([0, 4].map(|node| list_winners(script, node).len()), [1, 1]);
        script.heal(&FIRST_REGION, &SECOND_REGION);
        assert_eq!(wait_for_winners(script), ["laps:zed", "laps:yan", "laps:bob"]);
        (0..9).for_each(|node| script.restart_node(node));
        assert_eq!(wait_for_winners(script), ["laps:zed", "laps:yan", "laps:bob"]);
    });
}

/// Each origin of the pair accepts one lap, since neither has applied the other's.
#[test]
fn finisher_on_an_uncounted_stream_displaces_no_winner() {
    run_tournaments(|script| {
        script.isolate_pair(PAIR, &MAJORITY);
        script.submit_update(7, "laps:ada", build_lap("1"));
        script.submit_update(8, "laps:ada", build_lap("2"));
        script.wait_until(|script| script.get_status(7).closed_key_count == 1);
        for (name, node) in [("bob", 0), ("cy", 4)] {
            finish_race(script, name, [node; 2]);
        }
        assert_eq!(list_winners(script, 0).len(), 2);
        script.heal(&MAJORITY, &PAIR);
        assert_eq!(wait_for_winners(script), ["laps:bob", "laps:cy", "laps:ada"]);
    });
}

#[test]
fn uncounted_origin_refuses_only_the_lap_that_would_finish_a_key() {
    run_tournaments(|script| {
        script.isolate_pair(PAIR, &MAJORITY);
        let first_lap = script.submit_update(7, "laps:ada", build_lap("1"));
        // The first lap is appended and not applied.
        script.run_for(MILLISECOND / 100);
        assert_eq!(script.run_update(7, "laps:ada", build_lap("2")), Some(ErrorCode::Refused));
        script.wait_for_acknowledgement(first_lap);
        assert_eq!(script.run_update(8, "laps:ada", build_lap("2")), Some(ErrorCode::Refused));
        for key in ["laps:ada", "laps:bob"] {
            assert_eq!(script.run_update(8, key, build_lap("1")), None);
        }
    });
}

#[test]
fn region_that_restarts_in_a_partition_ranks_its_finishers_without_admission() {
    run_tournaments(|script| {
        script.run_for(15 * SECOND);
        script.time_seal(0);
        script.run_for(2 * SECOND);
        script.cut(&FIRST_REGION, &SECOND_REGION);
        SECOND_REGION.into_iter().for_each(|node| script.restart_without_remote_log(node));
        script.run_for(5 * SECOND);
        let replicator = script.cluster.get_replica(4).unwrap().get_replicator();
        assert!(replicator.is_counted(Scope::Global) && !replicator.is_admitted(Scope::Global));
        for (name, node) in [("zed", 0), ("yan", 4), ("ada", 1)] {
            finish_race(script, name, [node; 2]);
        }
        script.heal(&FIRST_REGION, &SECOND_REGION);
        assert_eq!(wait_for_winners(script), ["laps:zed", "laps:yan", "laps:ada"]);
    });
}

#[test]
fn acknowledged_finisher_keeps_its_position_through_an_immediate_power_loss() {
    run_tournaments(|script| {
        script.run_for(SECOND);
        let acknowledged_count = script.get_status(0).counters.acknowledged_updates;
        script.submit_update(0, "laps:zed", Operation::Tally { event_id: b"1", amount: 2 });
        while script.get_status(0).counters.acknowledged_updates == acknowledged_count {
            script.run_for(MILLISECOND / 100);
        }
        FIRST_REGION.into_iter().for_each(|node| script.cluster.stop_process(node, StopKind::PowerLoss).unwrap());
        script.cut(&FIRST_REGION, &SECOND_REGION);
        ["yan", "ada"].into_iter().for_each(|name| finish_race(script, name, [4; 2]));
        script.heal(&FIRST_REGION, &SECOND_REGION);
        start_nodes(script, &FIRST_REGION);
        assert_eq!(wait_for_winners(script), ["laps:zed", "laps:yan", "laps:ada"]);
    });
}

/// The home region's watermark does not count other regions' streams, so their claims could displace a winner.
#[test]
fn only_the_home_region_claims_a_finisher() {
    run_scripts(&REGION_SIZES, &Settings::default(), |script| {
        let settings = format!("laps = {{ home_region = {:?},", script.get_status(0).region);
        let schema = SCHEMA.replace("laps = {", &settings);
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
        script.submit_update(0, "laps:ada", Operation::Tally { event_id: b"1", amount: 2 });
        while FIRST_REGION.iter().all(|&node| script.get_status(node).key_count == 0) {
            script.run_for(MILLISECOND / 100);
        }
        // The home region has committed the update, and can commit no claim.
        FIRST_REGION.iter().for_each(|&node| script.cluster.get_node(node).disk.set_sync_failing(true));
        script.run_for(3 * SECOND);
        assert_eq!(script.get_status(3).key_count, 1);
        let table = script.cluster.get_replica(3).unwrap().get_replicator().get_table();
        assert!(
            table.list_active_streams().all(|state| state.region == RegionId(0) || state.get_update_timestamp() == 0)
        );
    });
}

#[test]
fn ruling_on_an_uncounted_stream_overturns_no_outcome() {
    run_tournaments(|script| {
        dispute_match(script);
        script.isolate_pair(PAIR, &MAJORITY);
        let mut buffers = [Vec::new(), Vec::new()];
        let [early_buffer, late_buffer] = &mut buffers;
        let early = Operation::Rule(Ruling::pack([(0, "ada")], early_buffer));
        let late = Operation::Rule(Ruling::pack([(0, "bob")], late_buffer));
        assert_eq!(script.run_update(7, "matches:1", early), Some(ErrorCode::Refused));
        assert_eq!(script.run_update(0, "matches:1", late), None);
        script.heal(&MAJORITY, &PAIR);
        wait_for_final_value(script, &OUTCOME, FinalValue::List(vec![b"bob".to_vec()]));
        assert_eq!(script.run_update(7, "matches:1", early), Some(ErrorCode::Sealed));
    });
}

#[test]
fn seal_waits_for_a_cut_off_pair_and_includes_its_updates() {
    run_tournaments(|script| {
        script.isolate_pair(PAIR, &MAJORITY);
        let error = script.run_admin_request(1, build_seal()).unwrap_err();
        assert!(PAIR.iter().all(|&node| error.message.contains(script.cluster.get_name(node))), "{error}");
        assert_eq!(script.run_update(1, "laps:ada", build_lap("1")), Some(ErrorCode::Refused));
        assert_eq!(script.run_update(7, "laps:ada", build_lap("2")), None);
        script.restart_node(0);
        // The rest of the pair's region can learn that the seal is finished before it has the pair's update.
        script.heal(&FIRST_REGION, &PAIR);
        (0..30).for_each(|_| _ = count_final_answers(script, &FINAL_LAP_COUNT, &FinalValue::Integer(1)));
        script.heal(&MAJORITY[3..], &PAIR);
        wait_for_final_value(script, &FINAL_LAP_COUNT, FinalValue::Integer(1));
        assert_eq!(script.run_update(1, "laps:bob", build_lap("1")), Some(ErrorCode::Sealed));
    });
}

#[test]
fn seal_waits_while_a_wiped_pair_reports_through_another_region() {
    run_tournaments(|script| {
        script.isolate_pair(PAIR, &MAJORITY);
        assert_eq!(script.run_update(7, "laps:ada", build_lap("1")), None);
        stop_nodes(script, &PAIR);
        script.cluster.suspend_region_checks(1, true);
        PAIR.into_iter().for_each(|node| wipe_disk(script, node));
        script.heal(&FIRST_REGION, &PAIR);
        start_nodes(script, &PAIR);
        for _ in 0..4 {
            assert_eq!(script.run_admin_request(1, build_seal()).map_err(|error| error.code), Err(ErrorCode::Unknown));
        }
    });
}

#[test]
fn seal_waits_for_an_acknowledged_update_that_no_running_replica_has_applied() {
    run_tournaments(|script| {
        script.isolate_pair(PAIR, &MAJORITY);
        let update = script.submit_update(7, "laps:ada", build_lap("1"));
        while script.get_status(7).key_count == 0 {
            script.run_for(MILLISECOND / 100);
        }
        script.cut(&[7], &[8]);
        script.wait_for_acknowledgement(update);
        let replicator = script.cluster.get_replica(7).unwrap().get_replicator();
        let stream = replicator.get_table().get_stream(replicator.get_own_stream().unwrap()).unwrap();
        let third_holder = usize::from(stream.descriptor.holders[2].replica.0);
        script.cluster.stop_process(7, StopKind::PowerLoss).unwrap();
        script.cluster.start_process(7, 0).unwrap();
        // Only the holders of the stream stay apart, so the seal waits for nothing but its `Close`.
        script.cut(&[third_holder], &PAIR);
        script.heal(&MAJORITY, &PAIR);
        assert_eq!(script.run_admin_request(1, build_seal()).map_err(|error| error.code), Err(ErrorCode::Unknown));
        assert!(script.list_statuses().all(|status| status.key_count == 0));
        script.heal(&[7], &[8]);
        script.heal(&[third_holder], &PAIR);
        wait_for_final_value(script, &FINAL_LAP_COUNT, FinalValue::Integer(1));
    });
}

#[test]
fn seal_waits_until_every_member_has_it_on_disk() {
    run_tournaments(|script| {
        let old_version = script.get_status(0).catalog_version;
        script.cluster.submit_admin_request(0, build_seal());
        while script.get_status(8).catalog_version == old_version {
            script.run_for(MILLISECOND / 100);
        }
        script.cluster.get_node(8).disk.set_sync_failing(true);
        let error = script.run_admin_request(0, build_seal()).unwrap_err();
        assert!(error.message.contains(script.cluster.get_name(8)), "{error}");
        script.cluster.get_node(8).disk.set_sync_failing(false);
        wait_for_final_value(script, &FINAL_LAP_COUNT, FinalValue::Integer(0));
    });
}

#[test]
fn pair_that_restarts_in_isolation_after_a_seal_accepts_no_update() {
    run_tournaments(|script| {
        script.run_admin_request(0, build_seal()).unwrap();
        script.cut(&MAJORITY, &PAIR);
        PAIR.iter().for_each(|&node| script.cluster.stop_process(node, StopKind::PowerLoss).unwrap());
        PAIR.iter().for_each(|&node| script.cluster.start_process(node, 0).unwrap());
        script.wait_until(|script| script.run_update(7, "best:ada", Operation::Max(1)).is_none());
        assert!(script.run_update(7, "laps:ada", build_lap("1")).is_some());
    });
}

/// The old disk lacks the seal, so only the messages of the mirror tell the origin of it.
#[test]
fn origin_with_an_old_disk_learns_of_the_seal_from_its_mirror() {
    run_tournaments(|script| {
        let old_disk = script.cluster.get_node(7).disk.clone_disk();
        script.run_admin_request(0, build_seal()).unwrap();
        script.cut(&MAJORITY, &PAIR);
        script.restart_node(8);
        restart_with_old_disk(script, 7, old_disk);
        script.wait_until(|script| script.run_update(7, "best:ada", Operation::Max(1)).is_none());
        assert!(script.run_update(7, "laps:ada", build_lap("1")).is_some());
    });
}

/// An origin with an old disk can open a stream after its report, and its mirror can report before the first batch arrives.
/// The seal would miss an update in that stream.
#[test]
fn stream_carries_no_update_before_its_mirror_has_replied() {
    run_tournaments(|script| {
        script.restart_node(7);
        while script.cluster.get_replica(7).unwrap().get_replicator().get_own_stream().is_none() {
            script.run_for(MILLISECOND / 100);
        }
        script.cut(&[3, 4, 5, 6, 8], &[7]);
        // An update in a batch would end as `UNKNOWN`.
        let code = script.run_update(7, "laps:ada", build_lap("1"));
        assert!(matches!(code, Some(ErrorCode::Refused | ErrorCode::Overloaded)), "{code:?}");
    });
}

/// No origin sees its own lap reach the threshold, and no update follows the heal.
#[test]
fn concurrent_laps_finish_a_race() {
    run_tournaments(|script| {
        script.cut(&FIRST_REGION, &SECOND_REGION);
        ["ada", "bob", "cy"].into_iter().for_each(|name| finish_race(script, name, [0, 4]));
        script.heal(&FIRST_REGION, &SECOND_REGION);
        let mut winners = wait_for_winners(script);
        winners.sort();
        assert_eq!(winners, ["laps:ada", "laps:bob", "laps:cy"]);
    });
}

#[test]
fn ruling_at_an_origin_or_a_learner_outlasts_the_timeout_of_other_updates() {
    let mut settings = Settings::default();
    settings.replication.origins_per_failure_group = Some(std::num::NonZeroUsize::MIN);
    run_tournaments_with_settings(&settings, |script| {
        dispute_match(script);
        script.cut(&FIRST_REGION, &SECOND_REGION);
        let (learner, mut buffer) = (script.list_statuses().position(|status| !status.is_origin).unwrap(), Vec::new());
        let ruling = Operation::Rule(Ruling::pack([(0, "ada")], &mut buffer));
        for node in [0, learner] {
            let started_at = script.cluster.get_time();
            assert_eq!(script.run_update(node, "matches:1", ruling), Some(ErrorCode::Unknown));
            assert!(script.cluster.get_time() - started_at > 4500 * MILLISECOND);
        }
    });
}

#[test]
fn seal_names_the_replicas_of_a_cut_off_region() {
    run_tournaments(|script| {
        script.cut(&FIRST_REGION, &SECOND_REGION);
        let error = script.run_admin_request(4, build_seal()).unwrap_err();
        assert!(error.message.contains("waits for these replicas: n0, n1, n2;"), "{error}");
        script.heal(&FIRST_REGION, &SECOND_REGION);
        wait_for_final_value(script, &FINAL_LAP_COUNT, FinalValue::Integer(0));
    });
}

#[test]
fn evicted_keys_keep_their_positions_and_take_a_ruling_and_a_seal() {
    let settings = Settings { eviction_threshold_bytes: Some(0), checkpoint_interval_ms: 500, ..Settings::default() };
    run_tournaments_with_settings(&settings, |script| {
        dispute_match(script);
        ["zed", "ada", "cy", "bob"].into_iter().for_each(|name| finish_race(script, name, [0, 4]));
        // A smaller tally stays in memory.
        (3..=20).for_each(|lap| assert_eq!(script.run_update(0, "laps:ada", build_lap(&lap.to_string())), None));
        let mut buffer = Vec::new();
        let ruling = Operation::Rule(Ruling::pack([(0, "cy")], &mut buffer));
        // Each keyspace has its own files.
        script.wait_until(|script| script.list_statuses().all(|status| status.cold_file_count >= 2));
        assert_eq!(script.run_update(4, "laps:ada", build_lap("1")), None);
        assert_eq!(script.run_update(4, "matches:1", ruling), None);
        script.run_admin_request(0, build_seal()).unwrap();
        script.run_for(2 * SECOND);
        (0..9).for_each(|node| script.restart_node(node));
        assert_eq!(wait_for_winners(script), ["laps:zed", "laps:ada", "laps:cy"]);
        wait_for_final_value(script, &OUTCOME, FinalValue::List(vec![b"cy".to_vec()]));
        wait_for_final_value(script, &FINAL_LAP_COUNT, FinalValue::Integer(20));
        script.wait_until(|script| script.run_update(1, "laps:ada", build_lap("2")).is_none());
        assert_eq!(script.run_update(1, "laps:ada", build_lap("21")), Some(ErrorCode::Sealed));
    });
}

#[test]
fn seal_includes_a_bulk_section_that_the_other_replicas_have_queued() {
    run_tournaments(|script| {
        (0..9).for_each(|node| script.cluster.pause_bulk_joins(node, true));
        assert_eq!(script.run_update(8, "best:ada", Operation::Max(7)), None);
        script.cluster.submit_admin_request(1, AdminRequest::SealKeyspace { keyspace: "best".to_owned() });
        // The origin does not queue its own sections.
        for node in 0..8 {
            script.run_for(SECOND);
            assert!(count_final_answers(script, &FINAL_SCORE, &FinalValue::Integer(7)) <= node + 1);
            script.cluster.pause_bulk_joins(node, false);
        }
        wait_for_final_value(script, &FINAL_SCORE, FinalValue::Integer(7));
    });
}

#[test]
fn seal_whose_updates_are_lost_waits_until_the_loss_is_accepted() {
    run_scripts(&[4], &Settings::default(), |script| {
        let is_final = |script: &mut Script, node| matches!(script.run_query(node, &FINAL_SCORE), Ok(Answer::Final(_)));
        // Node 3 neither logs nor joins the update, and all three checkpoints with it are lost.
        script.cluster.pause_bulk_joins(3, true);
        assert_eq!(script.run_update(0, "best:ada", Operation::Max(7)), None);
        script.run_admin_request(0, AdminRequest::SealKeyspace { keyspace: "best".to_owned() }).unwrap();
        script.time_seal(3);
        let sealed_version = script.get_status(0).catalog_version;
        stop_nodes(script, &[0, 1, 2, 3]);
        script.cluster.suspend_region_checks(0, true);
        [0, 1, 2].into_iter().for_each(|node| wipe_disk(script, node));
        start_nodes(script, &[0, 1, 2, 3]);
        script.cluster.pause_bulk_joins(3, false);

        script.wait_until(|script| count_loss_alarms(script) == 4);
        // An open stream in the frontier of the seal would also delay it, so all three lost streams must be closed first.
        let count_lossy_closes = |script: &Script, node| {
            script.cluster.get_replica(node).unwrap().get_replicator().get_table().list_lossy_closes().count()
        };
        script.wait_until(|script| (0..4).all(|node| count_lossy_closes(script, node) == 3));
        script.run_for(3 * SECOND);
        assert!(script.list_statuses().all(|status| status.catalog_version == sealed_version));
        assert!((0..4).all(|node| !is_final(script, node)));
        script.run_admin_request(1, AdminRequest::AcceptLoss).unwrap();
        script.wait_until(|script| (0..4).all(|node| is_final(script, node)));
    });
}
