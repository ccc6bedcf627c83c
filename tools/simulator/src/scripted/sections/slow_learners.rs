//! A learner that cannot join the statistics of its cluster.

use latchdb_command::Dot;
use latchdb_replica::Settings;

use crate::cluster::NodeIndex;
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
