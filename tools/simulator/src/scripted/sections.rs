//! A replica whose bulk sections stay queued.

mod early_outputs;
mod slow_learners;

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{
    Answer, Condition, Dot, ErrorCode, Operation, Path, Query, QueryPacker, Request, Response, ResponseBody,
    SessionToken, Threshold, Update, UpdatePacker,
};
use latchdb_replica::{RequestId, Settings, WireVersions};

use super::counters::{commit_increment, create_counter_dot, submit_increment};
use super::script::{Script, run_scripts};
use crate::cluster::NodeIndex;
use crate::time::{MILLISECOND, SECOND};

const FILLED: Query<'_> = Query::Filled { key: b"rounds:a" };

fn build_threshold(score: i64) -> Query<'static> {
    Query::Condition(Condition::Threshold { key: b"best:a", path: Path::ROOT, threshold: Threshold::AtLeast(score) })
}

fn commit_score(script: &mut Script, node: NodeIndex, score: i64) -> Arc<SessionToken> {
    let mut packer = UpdatePacker::default();
    packer.push(&Update { key: b"best:a", path: Path::ROOT, operation: Operation::Max(score) }).unwrap();
    let id = script.cluster.submit_request(node, Request::Updates(packer.finish()));
    script.wait_for_acknowledgement(id)
}

fn submit_query(
    script: &mut Script,
    node: NodeIndex,
    query: &Query<'_>,
    after: Option<Arc<SessionToken>>,
) -> RequestId {
    let mut packer = QueryPacker::default();
    packer.push(query).unwrap();
    script.cluster.submit_request(node, Request::Queries { queries: packer.finish(), after, wait_ms: 0 })
}

fn run_query(script: &mut Script, node: NodeIndex, query: &Query<'_>, after: Option<Arc<SessionToken>>) -> Response {
    let id = submit_query(script, node, query, after);
    script.wait_for_response(id)
}

#[track_caller]
fn assert_answer(response: &Response, expected: Answer) {
    assert_eq!(response.body, ResponseBody::Queries(vec![Ok(expected)]));
}

#[track_caller]
fn assert_lagging(response: &Response) {
    assert!(matches!(&response.body, ResponseBody::Failed(error) if error.code == ErrorCode::Lagging), "{response:?}");
}

#[test]
fn seals_and_acknowledgements_do_not_wait_for_bulk_sections() {
    run_scripts(&[7, 3], &Settings::default(), |script| {
        (0..10).for_each(|node| script.cluster.pause_bulk_joins(node, true));
        let check_seals = |script: &mut Script, is_ready: bool| {
            assert!((0..10).all(|node| script.time_seal(node) < SECOND));
            for status in script.list_statuses() {
                assert!(status.key_count < script.key_count as u64 && status.is_ready == is_ready, "{status:?}");
            }
        };
        for id in Vec::from_iter((0..10).map(|node| script.submit_scores(node, 5))) {
            script.wait_for_acknowledgement(id);
        }
        check_seals(script, true);
        // Unlike one burst, a queue that keeps growing is overload.
        for node in [0, 7].into_iter().cycle().take(20) {
            let id = script.submit_scores(node, 5);
            match script.wait_for_response(id).body {
                ResponseBody::Failed(error) if error.code == ErrorCode::Overloaded => script.key_count -= 5,
                body => assert_eq!(body, ResponseBody::Updates { failures: Vec::new() }),
            }
            script.run_for(50 * MILLISECOND);
        }
        check_seals(script, false);
        (0..10).for_each(|node| script.cluster.pause_bulk_joins(node, false));
        script.wait_for_keys();
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
    });
}

#[test]
fn query_waits_only_for_the_bulk_sections_that_its_session_has_seen() {
    run_scripts(&[3], &Settings::default(), |script| {
        let old_token = commit_score(script, 0, 1);
        assert_answer(&run_query(script, 2, &build_threshold(1), Some(old_token.clone())), Answer::Yes);
        script.cluster.pause_bulk_joins(2, true);
        let new_token = commit_score(script, 0, 2);

        let response = run_query(script, 2, &build_threshold(1), Some(new_token));
        assert_answer(&response, Answer::Yes);
        let response = run_query(script, 2, &FILLED, Some(response.token));
        assert_answer(&response, Answer::Filled(Vec::new()));
        assert_eq!(response.token.issuer, 0);
        assert_lagging(&run_query(script, 2, &build_threshold(2), Some(response.token.clone())));

        let old_token = run_query(script, 2, &FILLED, Some(old_token)).token;
        assert_answer(&run_query(script, 2, &build_threshold(2), Some(old_token)), Answer::Pending);

        let id = submit_query(script, 2, &build_threshold(2), Some(response.token));
        script.run_for(SECOND);
        script.cluster.pause_bulk_joins(2, false);
        assert_answer(&script.wait_for_response(id), Answer::Yes);
    });
}

#[test]
fn withheld_query_is_answered_when_its_last_section_is_joined() {
    run_scripts(&[3], &Settings::default(), |script| {
        for pause_ms in [400, 500, 600] {
            script.cluster.pause_bulk_joins(2, true);
            commit_score(script, 1, pause_ms - 1);
            let token = commit_score(script, 0, pause_ms);
            let id = submit_query(script, 2, &build_threshold(pause_ms), Some(token));
            script.run_for(pause_ms as u64 * MILLISECOND);
            script.cluster.pause_bulk_joins(2, false);
            let resumed_at = script.cluster.get_time();
            assert_answer(&script.wait_for_response(id), Answer::Yes);
            let delay = script.cluster.get_time() - resumed_at;
            assert!(delay <= 50 * MILLISECOND, "the response took {delay} us after a pause of {pause_ms} ms");
        }
    });
}

#[test]
fn token_covers_the_urgent_sections_that_are_ahead_of_the_bulk_ones() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        script.cluster.pause_bulk_joins(2, true);
        commit_score(script, 0, 1);
        let id = script.submit_round(0);
        let written = script.wait_for_acknowledgement(id);
        script.wait_until(|script| script.get_status(2).closed_key_count == 1);
        let mut token = Arc::unwrap_or_clone(run_query(script, 2, &FILLED, None).token);
        assert!(!token.covers(&written));
        token.frontier.retain(|stream, _| stream.get_origin().0 == 0);
        assert_lagging(&run_query(script, 3, &FILLED, Some(Arc::new(token))));
    });
}

#[test]
fn query_without_a_token_sees_the_updates_that_its_learner_has_forwarded() {
    run_scripts(&[7], &Settings::default(), |script| {
        let learner = script.list_statuses().position(|status| !status.is_origin).unwrap();
        script.cluster.pause_bulk_joins(learner, true);
        commit_score(script, learner, 1);
        assert_lagging(&run_query(script, learner, &build_threshold(1), None));
        script.cluster.pause_bulk_joins(learner, false);
        assert_answer(&run_query(script, learner, &build_threshold(1), None), Answer::Yes);
    });
}

#[test]
fn acknowledgement_in_a_replay_covers_a_redundant_update_and_no_remote_batch() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        (0..2).for_each(|node| script.cluster.pause_bulk_joins(node, true));
        script.run_for(SECOND);
        commit_score(script, 3, 2);
        script.cluster.pause_bulk_joins(0, false);
        script.wait_until(|script| script.get_status(0).key_count == 1);
        let token = commit_score(script, 0, 1);
        let complete_token = run_query(script, 0, &FILLED, None).token;
        assert!(!token.covers(&complete_token));
        let id = submit_query(script, 1, &build_threshold(1), Some(token));
        script.run_for(SECOND);
        script.cluster.pause_bulk_joins(1, false);
        assert_answer(&script.wait_for_response(id), Answer::Yes);
    });
}

#[test]
fn token_implies_the_bulk_sections_of_a_retired_stream() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let stream = script.cluster.get_replica(0).unwrap().get_replicator().get_own_stream().unwrap();
        script.cluster.pause_bulk_joins(3, true);
        commit_score(script, 0, 1);
        script.restart_node(0);
        script.wait_until(|script| {
            (0..3).for_each(|node| _ = script.submit_round(node));
            run_query(script, 1, &build_threshold(1), None).token.frontier.get_sequence(stream) == 0
        });
        let token = run_query(script, 1, &build_threshold(1), None).token;
        assert_lagging(&run_query(script, 3, &build_threshold(1), Some(token)));
    });
}

#[test]
fn queue_that_never_empties_delays_a_checkpoint_only_until_its_timeout() {
    run_scripts(&[3], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
        script.cluster.pause_bulk_joins(2, true);
        commit_score(script, 0, 1);
        script.run_for(SECOND);
        let checkpoint_count = script.get_status(2).counters.checkpoints;
        script.run_for(25 * SECOND);
        assert_eq!(script.get_status(2).counters.checkpoints, checkpoint_count);
        script.wait_until(|script| script.get_status(2).counters.checkpoints > checkpoint_count);
        assert_eq!(script.get_status(2).key_count, 1);
    });
}

#[test]
fn replica_that_trails_its_region_does_not_serve_as_if_current() {
    run_scripts(&[3], &Settings::default(), |script| {
        let list_readiness = |script: &Script| Vec::from_iter(script.list_statuses().map(|status| status.is_ready));
        let token = commit_score(script, 0, 1);
        run_query(script, 2, &build_threshold(1), Some(token));
        // The backlog does not grow, so only a comparison with the peers shows it.
        script.cluster.pause_bulk_joins(2, true);
        commit_score(script, 0, 2);
        script.run_for(2 * SECOND);
        assert!(script.cluster.get_replica(2).unwrap().is_stale());
        assert_eq!(list_readiness(script), [true, true, false]);

        script.run_for(3 * SECOND);
        assert_lagging(&run_query(script, 2, &build_threshold(2), None));
        assert_answer(&run_query(script, 2, &build_threshold(1), None), Answer::Yes);
        assert_answer(&run_query(script, 2, &FILLED, None), Answer::Filled(Vec::new()));

        script.cluster.pause_bulk_joins(2, false);
        script.wait_until(|script| list_readiness(script) == [true; 3]);
        assert_answer(&run_query(script, 2, &build_threshold(3), None), Answer::Pending);
    });
}

#[test]
fn retry_counts_once_at_a_successor_that_has_the_original_queued() {
    run_scripts(&[3], &Settings::default(), |script| {
        let dot = create_counter_dot(script);
        (1..3).for_each(|node| script.cluster.pause_bulk_joins(node, true));
        commit_increment(script, 0, dot);
        script.cluster.begin_shutdown(0);
        for _ in 0..10 {
            script.run_for(SECOND / 10);
            (1..3).for_each(|node| _ = submit_increment(script, node, dot));
        }
        (1..3).for_each(|node| script.cluster.pause_bulk_joins(node, false));
        script.run_for(SECOND);
        commit_increment(script, 1, dot);
        let threshold = Condition::Threshold { key: b"hits:a", path: Path::ROOT, threshold: Threshold::AtLeast(2) };
        assert_answer(&run_query(script, 1, &Query::Condition(threshold), None), Answer::Pending);
    });
}

#[test]
fn queued_increment_counts_once_although_a_state_delta_has_it_too() {
    let mut settings = Settings::default();
    settings.replication.state_delta_threshold_bytes = Some(20_000);
    run_scripts(&[3, 3], &settings, |script| {
        let dot = create_counter_dot(script);
        script.cluster.pause_bulk_joins(3, true);
        commit_increment(script, 0, dot);
        script.run_for(SECOND);
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        commit_increment(script, 0, Dot { sequence: 2, ..dot });
        let id = script.submit_scores(0, 5_000);
        script.wait_for_acknowledgement(id);
        script.run_for(3 * SECOND);
        script.heal(&[0, 1, 2], &[3, 4, 5]);
        script.wait_until(|script| script.get_status(3).counters.state_deltas > 0);
        script.cluster.pause_bulk_joins(3, false);
        script.run_for(SECOND);
        script.wait_for_keys();
    });
}

#[test]
fn keyspace_is_not_sealed_at_a_replica_that_has_its_updates_queued() {
    run_scripts(&[4], &Settings::default(), |script| {
        script.cluster.pause_bulk_joins(3, true);
        commit_score(script, 0, 1);
        script.cluster.submit_admin_request(0, AdminRequest::SealKeyspace { keyspace: "best".to_owned() });
        script.wait_until(|script| {
            let body = run_query(script, 0, &build_threshold(2), None).body;
            matches!(body, ResponseBody::Queries(results) if results[0].is_err())
        });
        script.run_for(SECOND);
        assert_answer(&run_query(script, 3, &build_threshold(1), None), Answer::Pending);
    });
}

#[test]
fn one_short_lag_moves_no_traffic_but_repeated_ones_do() {
    run_scripts(&[3], &Settings::default(), |script| {
        let list_routable = |script: &Script| Vec::from_iter(script.list_statuses().map(|status| status.is_routable));
        for score in 1..=10 {
            script.cluster.pause_bulk_joins(2, true);
            commit_score(script, 0, score);
            script.wait_until(|script| script.get_status(2).impairment.is_some());
            script.run_for(SECOND * 3 / 4);
            script.cluster.pause_bulk_joins(2, false);
            script.wait_until(|script| script.get_status(2).impairment.is_none());
            assert!(score > 1 || list_routable(script) == [true; 3]);
        }
        assert_eq!(list_routable(script), [true, true, false]);
        script.run_for(11 * SECOND);
        assert_eq!(list_routable(script), [true; 3]);
    });
}

#[test]
fn large_cluster_packs_numbers_from_wire_version_8() {
    const KEY_COUNT: u64 = 5000;
    for (newest, region_size, is_packed) in [(8, 6, true), (7, 6, false), (8, 3, false)] {
        let settings = Settings { wire_versions: WireVersions { oldest: 7, newest }, ..Settings::default() };
        run_scripts(&[region_size; 2], &settings, |script| {
            let count_bytes = |script: &Script| -> u64 {
                script.cluster.get_replica(0).unwrap().get_replicator().get_table().get_region_bytes().iter().sum()
            };
            let (initial_bytes, key_count) = (count_bytes(script), script.get_status(0).key_count);
            let mut packer = UpdatePacker::default();
            for key in (0..KEY_COUNT).map(|index| format!("best:player:{index}")) {
                packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation: Operation::Max(1) }).unwrap();
            }
            let update = script.cluster.submit_request(0, Request::Updates(packer.finish()));
            script.wait_for_acknowledgement(update);
            script.wait_until(|script| script.list_statuses().all(|status| status.key_count == key_count + KEY_COUNT));
            // A record has at least a header, the lengths of its name, a digit and its operand.
            let byte_count = count_bytes(script) - initial_bytes;
            assert_eq!(byte_count < 3 * KEY_COUNT, is_packed, "{byte_count} bytes in wire version {newest}");
        });
    }
}
