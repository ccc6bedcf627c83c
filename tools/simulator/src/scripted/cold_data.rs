//! Crashes during eviction, damaged cold files, and a disk that fills.

use std::cell::Cell;

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::{
    Answer, Condition, Dot, FinalValue, Operation, Path, Query, QueryPacker, Request, ResponseBody, Threshold,
};
use latchdb_disk::{COLD_FILE_PREFIX, FileSystem, LABEL_BYTES};
use latchdb_replica::Settings;

use super::backups::apply_schema;
use super::counters::{commit_increment, create_dot};
use super::script::{Script, run_scripts};
use crate::cluster::{NodeIndex, Reply, StopKind};
use crate::time::{MILLISECOND, SECOND};

fn build_settings() -> Settings {
    Settings { eviction_threshold_bytes: Some(0), checkpoint_interval_ms: 500, ..Settings::default() }
}

fn commit_round(script: &mut Script, node: NodeIndex) {
    let update = script.submit_round(node);
    script.wait_for_acknowledgement(update);
}

fn wait_for_eviction(script: &mut Script) {
    script.wait_until(|script| script.list_statuses().all(|status| status.cold_key_count == script.key_count as u64));
}

fn has_alarm(script: &Script, node: NodeIndex, text: &str) -> bool {
    script.get_status(node).alarms.iter().any(|alarm| alarm.contains(text))
}

/// Whether the server would stop the process of `node`.
fn has_discarded_file(script: &Script, node: NodeIndex) -> bool {
    script.cluster.get_node(node).process.as_ref().unwrap().checkpoint_worker.get_directory().verify_files().is_err()
}

/// A second call undoes the first.
fn flip_cold_bits(script: &mut Script, node: NodeIndex) {
    let disk = script.cluster.get_node(node).disk.clone();
    let mut names = disk.list_files().unwrap().into_iter().filter(|name| name.starts_with(COLD_FILE_PREFIX));
    assert!(names.all(|name| disk.flip_bit_and_parity(&name, LABEL_BYTES + 62, 0)));
}

fn damage_cold_files(script: &mut Script, node: NodeIndex) {
    flip_cold_bits(script, node);
    script.wait_until(|script| has_alarm(script, node, "is damaged"));
}

/// Node 3 is a learner, so its disk sees only flushes, merges, checkpoints and deletions.
#[test]
fn crash_after_any_disk_operation_of_eviction_loses_no_checkpointed_key() {
    let mut settings = build_settings();
    settings.replication.origins_per_failure_group = Some(std::num::NonZeroUsize::MIN);
    let seed = Cell::new(0);
    run_scripts(&[4], &settings, |script| {
        let mut merged_bytes = 0;
        // Each of the four seeds takes a quarter of the counts.
        for operation_count in (seed.replace(seed.get() + 1)..60).step_by(4) {
            let checkpointed_key_count = script.key_count as u64;
            script.cluster.get_node(3).disk.crash_after_operations(Some(operation_count));
            for _ in 0..4 {
                commit_round(script, 0);
                script.run_for(300 * MILLISECOND);
            }
            merged_bytes += script.get_status(3).counters.cold_merged_bytes;
            script.cluster.stop_process(3, [StopKind::Kill, StopKind::PowerLoss][script.key_count / 4 % 2]).unwrap();
            script.cluster.start_process(3, 0).unwrap();
            let status = script.get_status(3);
            assert!(status.alarms.is_empty() && status.key_count >= checkpointed_key_count, "{status:?}");
            script.wait_for_keys();
            script.wait_until(|script| script.get_status(3).counters.checkpoints > 0);
        }
        assert!(merged_bytes > 0);
        wait_for_eviction(script);
        script.wait_until(|script| {
            let names = script.cluster.get_node(3).disk.list_files().unwrap();
            names.iter().filter(|name| name.starts_with(COLD_FILE_PREFIX)).count() as u64
                == script.get_status(3).cold_file_count
        });
    });
}

#[test]
fn damaged_cold_file_is_discarded_only_while_the_region_is_healthy() {
    run_scripts(&[3], &build_settings(), |script| {
        commit_round(script, 0);
        wait_for_eviction(script);
        script.cluster.stop_process(2, StopKind::Kill).unwrap();
        script.run_for(4 * SECOND);
        damage_cold_files(script, 0);
        script.run_for(3 * SECOND);
        assert!(!has_discarded_file(script, 0));

        script.cluster.start_process(2, 0).unwrap();
        script.wait_until(|script| has_discarded_file(script, 0));
        script.cluster.damage_disk(0, |_| {});
        script.restart_node(0);
        assert!(has_alarm(script, 0, "quarantined a corrupt checkpoint"));
        script.wait_for_keys();
        wait_for_eviction(script);
    });
}

#[test]
fn status_answers_during_an_outage_of_cold_reads_and_the_replicas_recover_without_a_restart() {
    run_scripts(&[3], &build_settings(), |script| {
        let schema = "keyspaces.wins.type = 'tally'".to_owned();
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
        let submit_events = |script: &mut Script, event_ids: std::ops::Range<u8>| {
            for event_id in event_ids {
                script.submit_update(0, "wins:ada", Operation::Tally { event_id: &[event_id], amount: 1 });
            }
            script.run_for(5 * SECOND);
        };
        submit_events(script, 0..100);
        script.cut(&[2], &[0, 1]);
        script.run_for(3 * SECOND);
        (0..2).for_each(|node| damage_cold_files(script, node));
        script.run_for(3 * SECOND);
        script.heal(&[2], &[0, 1]);
        // The digest and this query now need the damaged record.
        submit_events(script, 100..101);
        let threshold = Threshold::AtLeast(101);
        let query = Query::Condition(Condition::Threshold { key: b"wins:ada", path: Path::ROOT, threshold });
        for is_damaged in [true, false] {
            let id = script.cluster.submit_admin_request(0, AdminRequest::GetStatus { include_digest: true });
            assert!(
                matches!(script.wait_for_reply(id), Reply::Admin(Ok(AdminResponse::Status(status))) if status.digest.is_none() == is_damaged)
            );
            assert_eq!(script.run_query(0, &query).ok(), (!is_damaged).then_some(Answer::Yes));
            if is_damaged {
                script.cut(&[2], &[0, 1]);
                script.run_for(3 * SECOND);
                (0..2).for_each(|node| flip_cold_bits(script, node));
                script.wait_until(|script| (0..2).all(|node| !has_alarm(script, node, "is damaged")));
                script.heal(&[2], &[0, 1]);
                script.wait_until(|script| script.list_statuses().all(|status| status.restart_blocker.is_none()));
            }
        }
        assert!((0..3).all(|node| !has_discarded_file(script, node)));
    });
}

#[test]
fn filling_disk_raises_an_alarm_before_eviction_stops() {
    let settings =
        Settings { eviction_threshold_bytes: Some(100), memory_limit_bytes: Some(1 << 30), ..build_settings() };
    run_scripts(&[3], &settings, |script| {
        let disk = script.cluster.get_node(0).disk.clone();
        disk.set_available_bytes(99);
        commit_round(script, 0);
        wait_for_eviction(script);
        script.wait_until(|script| has_alarm(script, 0, "eviction stops at 50"));
        disk.set_available_bytes(49);
        commit_round(script, 0);
        script.wait_until(|script| has_alarm(script, 0, "cannot move cold data to disk"));
        assert_eq!(script.get_status(0).cold_key_count, 1);
        disk.set_available_bytes(u64::MAX);
        wait_for_eviction(script);
        script.wait_until(|script| script.get_status(0).alarms.is_empty());
    });
}

#[test]
fn evicting_more_than_memory_holds_causes_a_checkpoint() {
    run_scripts(&[3], &Settings { checkpoint_interval_ms: 3_600_000, ..build_settings() }, |script| {
        script.run_for(2 * SECOND);
        for _ in 0..10 {
            commit_round(script, 0);
            wait_for_eviction(script);
        }
        script.restart_node(1);
        assert!(script.get_status(1).cold_key_count >= 5, "{:?}", script.get_status(1));
    });
}

#[test]
fn wait_that_ends_during_a_load_is_answered_after_the_load() {
    run_scripts(&[3], &build_settings(), |script| {
        let schema = "keyspaces.wins.type = 'tally'".to_owned();
        script.run_admin_request(0, AdminRequest::ApplySchema { schema, backfill: None }).unwrap();
        for event_id in 0..100 {
            script.submit_update(0, "wins:ada", Operation::Tally { event_id: &[event_id], amount: 1 });
        }
        script.run_for(5 * SECOND);
        let load_count = script.get_status(0).counters.cold_loads;
        let condition = Condition::Threshold { key: b"wins:ada", path: Path::ROOT, threshold: Threshold::AtLeast(101) };
        let mut packer = QueryPacker::default();
        packer.push(&Query::Condition(condition)).unwrap();
        let queries = packer.finish();
        let requests =
            (1..200).map(|wait_ms| Request::Queries { queries: queries.clone(), after: None, wait_ms: 3000 + wait_ms });
        let ids = Vec::from_iter(requests.map(|request| script.cluster.submit_request(0, request)));
        script.run_for(3 * SECOND);
        // Only the cold record shows that this event is a repetition.
        script.submit_update(1, "wins:ada", Operation::Tally { event_id: &[0], amount: 1 });
        for id in ids {
            assert_eq!(script.wait_for_response(id).body, ResponseBody::Queries(vec![Ok(Answer::Pending)]));
        }
        assert!(script.get_status(0).counters.cold_loads > load_count);
    });
}

#[test]
fn replicas_that_find_damage_together_keep_their_files() {
    run_scripts(&[3], &build_settings(), |script| {
        commit_round(script, 0);
        wait_for_eviction(script);
        script.cut(&[0], &[1, 2]);
        script.cut(&[1], &[2]);
        script.run_for(3 * SECOND);
        (0..3).for_each(|node| damage_cold_files(script, node));
        script.heal(&[0], &[1, 2]);
        script.heal(&[1], &[2]);
        script.run_for(10 * SECOND);
        assert!(
            (0..3).all(|node| !has_discarded_file(script, node) && script.get_status(node).restart_blocker.is_some())
        );
    });
}

/// The end of the move deletes the damaged files. The replica that is slower at that may start its repair instead.
fn check_move_with_two_damaged_replicas(region_sizes: &[usize]) {
    run_scripts(region_sizes, &build_settings(), |script| {
        commit_round(script, 0);
        wait_for_eviction(script);
        script.cut(&[0], &[1, 2]);
        script.cut(&[1], &[2]);
        script.run_for(3 * SECOND);
        (0..2).for_each(|node| damage_cold_files(script, node));
        script.heal(&[0], &[1, 2]);
        script.heal(&[1], &[2]);
        let [source, destination, schema] = ["rounds", "moved", "keyspaces.moved.type = 'slots(1)'"].map(str::to_owned);
        let request = AdminRequest::MoveKeyspace { source, destination, schema };
        assert!((0..5).any(|_| script.run_admin_request(2, request.clone()).is_ok()), "the move does not finish");
        script.wait_until(|script| {
            (0..2).all(|node| !has_alarm(script, node, "is damaged") || has_discarded_file(script, node))
        });
        assert!((0..2).any(|node| !has_discarded_file(script, node)));
    });
}

#[test]
fn move_finishes_although_the_first_member_and_another_have_damaged_files() {
    check_move_with_two_damaged_replicas(&[3]);
}

#[test]
fn move_in_two_regions_finishes_although_the_first_member_and_another_have_damaged_files() {
    check_move_with_two_damaged_replicas(&[3, 3]);
}

#[test]
fn failed_discard_is_repeated_although_the_file_has_become_readable() {
    run_scripts(&[3], &build_settings(), |script| {
        commit_round(script, 0);
        wait_for_eviction(script);
        script.run_for(5 * SECOND);
        let disk = script.cluster.get_node(0).disk.clone();
        disk.set_sync_failing(true);
        damage_cold_files(script, 0);
        script.run_for(2 * SECOND);
        flip_cold_bits(script, 0);
        script.run_for(4 * SECOND);
        assert!(!has_discarded_file(script, 0));
        disk.set_sync_failing(false);
        script.wait_until(|script| has_discarded_file(script, 0));
    });
}

/// The first region seals and evicts the key during a cut, in which the second one increments it again.
#[test]
fn late_increment_counts_in_a_closed_key_that_has_left_memory() {
    for is_restarted in [false, true] {
        run_scripts(&[3, 3], &build_settings(), |script| {
            apply_schema(script, "keyspaces.hits = { type = 'counter', sealable = true }");
            let (dot, regions) = (create_dot(script, 3), [[0, 1, 2], [3, 4, 5]]);
            commit_increment(script, 3, dot);
            script.run_for(SECOND);
            script.cut(&regions[0], &regions[1]);
            assert_eq!(script.run_update(0, "hits:a", Operation::Seal), None);
            commit_increment(script, 3, Dot { sequence: 2, ..dot });
            script.wait_until(|script| regions[0].iter().all(|&node| script.get_status(node).cold_key_count == 1));
            if is_restarted {
                script.run_for(2 * SECOND);
                script.restart_node(1);
            }
            script.heal(&regions[0], &regions[1]);
            let query = Query::Final { key: b"hits:a", path: Path::ROOT, cursor: None, count: None };
            for node in 0..6 {
                script.wait_until(|script| matches!(script.run_query(node, &query), Ok(Answer::Final(_))));
                assert_eq!(script.run_query(node, &query), Ok(Answer::Final(FinalValue::Integer(2))), "node {node}");
            }
        });
    }
}

/// Node 2 is down, so that node 0 keeps its damaged file. Its checkpoint is then the only record of the increment.
#[test]
fn late_increment_of_a_damaged_key_stalls_no_stream_and_survives_a_restart() {
    run_scripts(&[3, 3], &build_settings(), |script| {
        apply_schema(script, "keyspaces.hits = { type = 'counter', sealable = true }");
        let (dot, regions) = (create_dot(script, 3), [[0, 1, 2], [3, 4, 5]]);
        commit_increment(script, 3, dot);
        script.run_for(SECOND);
        script.cut(&regions[0], &regions[1]);
        assert_eq!(script.run_update(0, "hits:a", Operation::Seal), None);
        commit_increment(script, 3, Dot { sequence: 2, ..dot });
        assert_eq!(script.run_update(3, "best:later", Operation::Max(1)), None);
        script.wait_until(|script| regions[0].iter().all(|&node| script.get_status(node).cold_key_count == 1));
        script.cluster.stop_process(2, StopKind::Kill).unwrap();
        script.run_for(2 * SECOND);
        damage_cold_files(script, 0);
        script.heal(&regions[0], &regions[1]);
        let later = Condition::Threshold { key: b"best:later", path: Path::ROOT, threshold: Threshold::AtLeast(1) };
        script.wait_until(|script| script.run_query(0, &Query::Condition(later.clone())) == Ok(Answer::Yes));
        let checkpoint_count = script.get_status(0).counters.checkpoints;
        script.wait_until(|script| script.get_status(0).counters.checkpoints > checkpoint_count);
        script.cluster.stop_process(0, StopKind::Kill).unwrap();
        flip_cold_bits(script, 0);
        [0, 2].into_iter().for_each(|node| script.cluster.start_process(node, 0).unwrap());
        let query = Query::Final { key: b"hits:a", path: Path::ROOT, cursor: None, count: None };
        script.wait_until(|script| matches!(script.run_query(0, &query), Ok(Answer::Final(_))));
        assert_eq!(script.run_query(0, &query), Ok(Answer::Final(FinalValue::Integer(2))));
    });
}
