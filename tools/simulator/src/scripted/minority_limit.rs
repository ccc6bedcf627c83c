//! The write limit of a minority, across restarts.

use latchdb_command::ResponseBody;
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes};
use crate::time::SECOND;

const LIMIT_BYTES: u64 = 40_000;
const KEYS_PER_REQUEST: usize = 100;
const MAX_REQUEST_COUNT: usize = 40;

/// Without copies, each member of a minority logs only the streams that it holds.
fn build_settings() -> Settings {
    let mut settings = Settings::default();
    settings.replication.minority_backlog_bytes = LIMIT_BYTES;
    settings.replication.minority_copy_bytes = 0;
    settings
}

/// Returns how many requests `node` acknowledges in a row, up to `MAX_REQUEST_COUNT`.
fn count_acknowledged_requests(script: &mut Script, node: usize) -> usize {
    let is_acknowledged = |_: &usize| {
        let update = script.submit_scores(node, KEYS_PER_REQUEST);
        script.wait_for_response(update).body == ResponseBody::Updates { failures: Vec::new() }
    };
    (0..MAX_REQUEST_COUNT).take_while(is_acknowledged).count()
}

/// Returns the origins, which are a minority, and the learners.
fn list_sides(script: &Script) -> (Vec<usize>, Vec<usize>) {
    let (origins, learners): (Vec<_>, Vec<_>) = (0..15).partition(|&node| script.get_status(node).is_origin);
    assert_eq!(origins.len(), 6);
    (origins, learners)
}

fn restart_nodes(script: &mut Script, nodes: &[usize]) {
    stop_nodes(script, nodes);
    start_nodes(script, nodes);
    script.run_for(6 * SECOND);
}

#[test]
fn limit_holds_at_replicas_that_restart_or_were_down_without_the_written_stream() {
    run_scripts(&[15], &build_settings(), |script| {
        let (origins, learners) = list_sides(script);
        script.cut(&origins, &learners);
        stop_nodes(script, &origins[5..]);
        script.run_for(4 * SECOND);
        assert!((1..MAX_REQUEST_COUNT).contains(&count_acknowledged_requests(script, origins[0])));

        start_nodes(script, &origins[5..]);
        script.run_for(6 * SECOND);
        assert_eq!(count_acknowledged_requests(script, origins[5]), 0, "after a start");
        restart_nodes(script, &origins);
        for &node in &origins {
            assert!(script.get_status(node).is_serving, "n{node}");
            assert_eq!(count_acknowledged_requests(script, node), 0, "after the restart of n{node}");
        }
    });
}

#[test]
fn limit_excludes_the_writes_from_before_the_cut_after_a_restart() {
    run_scripts(&[15], &build_settings(), |script| {
        let (origins, learners) = list_sides(script);
        assert_eq!(count_acknowledged_requests(script, origins[0]), MAX_REQUEST_COUNT);
        script.cut(&origins, &learners);
        restart_nodes(script, &origins);
        assert!((1..MAX_REQUEST_COUNT).contains(&count_acknowledged_requests(script, origins[0])));
    });
}

#[test]
fn limit_counts_only_the_minority_while_both_sides_reach_another_region() {
    run_scripts(&[5, 3], &build_settings(), |script| {
        script.cut(&[0, 4], &[1, 2, 3]);
        script.run_for(4 * SECOND);
        assert_eq!(count_acknowledged_requests(script, 1), MAX_REQUEST_COUNT);
        script.run_for(4 * SECOND);
        assert!((1..MAX_REQUEST_COUNT).contains(&count_acknowledged_requests(script, 0)));
    });
}
