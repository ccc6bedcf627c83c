//! A learner that cannot join the statistics of its cluster.

use std::sync::Arc;

use latchdb_command::{Answer, Dot, ErrorCode, ResponseBody, SessionToken};
use latchdb_replica::Settings;

use super::{build_threshold, commit_score, submit_query};
use crate::cluster::{NodeIndex, list_two_way_links};
use crate::scripted::counters::{commit_increment, create_counter_dot};
use crate::scripted::script::{Script, run_scripts};
use crate::time::{MILLISECOND, SECOND};

fn build_settings(inbox_bytes: usize, threshold_bytes: u64) -> Settings {
    let mut settings = Settings::default();
    settings.replication.inbox_bytes = inbox_bytes;
    settings.replication.state_delta_threshold_bytes = Some(threshold_bytes);
    settings
}

/// Returns an origin and a learner of the first region.
fn find_origin_and_learner(script: &Script) -> (NodeIndex, NodeIndex) {
    let is_origin = |&node: &NodeIndex| script.cluster.get_replica(node).unwrap().get_replicator().is_origin();
    ((0..9).find(is_origin).unwrap(), (0..9).rfind(|node| !is_origin(node)).unwrap())
}

#[test]
fn state_delta_replaces_a_backlog_and_counts_each_increment_once() {
    run_scripts(&[9, 3], &build_settings(64 << 10, 16 << 10), |script| {
        script.run_for(3 * SECOND);
        let ((origin, learner), dot) = (find_origin_and_learner(script), create_counter_dot(script));
        script.cluster.pause_bulk_joins(learner, true);
        let applied_count = script.get_status(learner).counters.applied_updates;
        for sequence in 1.. {
            commit_increment(script, origin, Dot { sequence, ..dot });
            [origin, 9].into_iter().for_each(|node| _ = script.submit_scores(node, 200));
            script.run_for(100 * MILLISECOND);
            if script.get_status(learner).counters.state_deltas > 0 {
                break;
            }
            assert!(sequence < 200, "no state delta has replaced the backlog");
        }
        assert_eq!(script.get_status(learner).counters.applied_updates, applied_count);
        script.cluster.pause_bulk_joins(learner, false);
        script.run_for(SECOND);
        script.wait_for_keys();
    });
}

/// The learner is cut off until it needs a delta for the later updates, which it requests from the frontier of its table.
#[test]
fn state_delta_does_not_replace_the_sections_within_its_base() {
    run_scripts(&[9], &build_settings(1 << 20, 16 << 10), |script| {
        script.run_for(3 * SECOND);
        let (origin, learner) = find_origin_and_learner(script);
        let others = Vec::from_iter((0..9).filter(|&node| node != learner));
        script.cluster.pause_bulk_joins(learner, true);
        for key_count in [10, 1] {
            script.submit_scores(origin, key_count);
            script.run_for(2 * SECOND);
        }
        script.cut(&others, &[learner]);
        script.submit_scores(origin, 20_000);
        script.run_for(3 * SECOND);
        script.heal(&others, &[learner]);
        script.wait_until(|script| script.get_status(learner).counters.state_deltas > 0);
        script.cluster.pause_bulk_joins(learner, false);
        script.wait_for_keys();
    });
}

/// Requires that `learner` answers a session that has seen `score` with yes or `LAGGING`. Advances `token` after a yes.
fn check_session(script: &mut Script, learner: NodeIndex, score: i64, token: &mut Arc<SessionToken>) {
    let id = submit_query(script, learner, &build_threshold(score), Some(token.clone()));
    let response = script.wait_for_response(id);
    match response.body {
        ResponseBody::Queries(results) if results == [Ok(Answer::Yes)] => Arc::make_mut(token).join(&response.token),
        ResponseBody::Failed(error) if error.code == ErrorCode::Lagging => {}
        body => panic!("the session reads {body:?} for score {score}"),
    }
}

/// Each restart of the origin closes a stream whose sections are queued, and its next stream retires that one.
#[test]
fn state_delta_replaces_a_backlog_with_retired_streams_and_cold_keys() {
    for eviction_threshold_bytes in [None, Some(0)] {
        let mut settings =
            Settings { eviction_threshold_bytes, checkpoint_interval_ms: 500, ..build_settings(64 << 10, 16 << 10) };
        settings.replication.retained_stream_count = 0;
        run_scripts(&[9, 3], &settings, |script| {
            script.run_for(3 * SECOND);
            let ((_, learner), dot) = (find_origin_and_learner(script), create_counter_dot(script));
            commit_increment(script, 0, dot);
            script.run_for(3 * SECOND);
            script.cluster.pause_bulk_joins(learner, true);
            for sequence in 2.. {
                commit_increment(script, 0, Dot { sequence, ..dot });
                let mut token = commit_score(script, 9, sequence as i64);
                script.submit_scores(9, 400);
                check_session(script, learner, sequence as i64, &mut token);
                if sequence % 3 == 0 && sequence < 10 {
                    script.run_for(SECOND);
                    script.restart_node(9);
                    script.wait_until(|script| script.get_status(9).is_ready);
                }
                if script.get_status(learner).counters.state_deltas > 0 {
                    check_session(script, learner, sequence as i64, &mut token);
                    break;
                }
                assert!(sequence < 100, "no state delta has replaced the backlog");
            }
            script.cluster.pause_bulk_joins(learner, false);
            script.run_for(3 * SECOND);
            script.wait_for_keys();
            script.restart_node(learner);
            script.wait_until(|script| script.get_status(learner).is_ready);
            script.wait_for_keys();
        });
    }
}

/// The simulator fails a replica whose next turn is always due.
#[test]
fn learner_sleeps_while_it_waits_for_the_chunks_of_a_state_delta() {
    run_scripts(&[9], &build_settings(256 << 10, 16 << 10), |script| {
        script.run_for(3 * SECOND);
        let (origin, learner) = find_origin_and_learner(script);
        script.cluster.pause_bulk_joins(learner, true);
        for step in 0.. {
            assert!(step < 50_000, "no state delta has replaced the backlog");
            if step % 100 == 0 {
                script.submit_scores(origin, 2000);
            }
            script.run_for(MILLISECOND / 5);
            if script.get_status(learner).counters.state_delta_bytes > 0 {
                break;
            }
        }
        script.cluster.pause_bulk_joins(learner, false);
        let links = list_two_way_links(&Vec::from_iter((0..9).filter(|&node| node != learner)), &[learner]);
        script.cluster.network.stall_links(&links, script.cluster.get_time() + 400 * MILLISECOND);
        script.run_for(300 * MILLISECOND);
        assert_eq!(script.get_status(learner).counters.state_deltas, 0);
        script.wait_for_keys();
    });
}
