//! Crashes and partitions while a leaderboard of tallies is split, and while its rank index is written.

use std::cell::Cell;

use latchdb_command::{Answer, Operation, Path, Query, Request, StandingsQuery, Update, UpdatePacker};
use latchdb_replica::Settings;

use super::backups::apply_schema;
use super::script::{Script, run_scripts};
use crate::cluster::{NodeIndex, StopKind};
use crate::time::{MILLISECOND, SECOND};

const SCHEMA: &str =
    "keyspaces.ladder = { type = 'map(tally)', sealable = true, progress_cap = 100000, progress_top = 3 }";
const KEY: &[u8] = b"ladder:1";

fn build_settings() -> Settings {
    Settings { eviction_threshold_bytes: Some(0), checkpoint_interval_ms: 500, ..Settings::default() }
}

/// Gives both members the event `round`, and delivers their first event again.
fn commit_wins(script: &mut Script, node: NodeIndex, round: i64) {
    let (mut packer, mut buffer) = (UpdatePacker::default(), Vec::new());
    for (member, event_id) in [("ada", round), ("bob", round), ("ada", 1), ("bob", 1)] {
        let event_id = event_id.to_string();
        let operation = Operation::Tally { event_id: event_id.as_bytes(), amount: 1 };
        packer.push(&Update { key: KEY, path: Path::pack([member], &mut buffer), operation }).unwrap();
    }
    let id = script.cluster.submit_request(node, Request::Updates(packer.finish()));
    script.wait_for_acknowledgement(id);
}

/// No answer may be above `total`.
fn wait_for_totals(script: &mut Script, node: NodeIndex, total: i64) {
    script.wait_until(|script| {
        match script.run_query(node, &Query::Standings { key: KEY, query: StandingsQuery::Top { count: 3 } }) {
            Ok(Answer::Scores(scores)) => {
                assert!(scores.iter().all(|&score| score <= total), "{scores:?} exceeds {total}");
                scores == [total; 2]
            }
            _ => false,
        }
    });
}

fn check_final_ranks(script: &mut Script, total: i64) {
    assert_eq!(script.run_update(0, "ladder:1", Operation::Seal), None);
    script.wait_until(|script| script.list_statuses().all(|status| status.cold_key_count == 1));
    let query = Query::Rank { key: KEY, path: Path::ROOT, member: b"bob" };
    for node in Vec::from_iter(script.cluster.list_running_nodes()) {
        script.wait_until(|script| script.run_query(node, &query) == Ok(Answer::Rank { rank: 2, score: total }));
    }
    script.wait_for_keys();
}

/// Node 3 is a learner, so its disk sees only flushes, merges, checkpoints and deletions.
#[test]
fn crash_after_any_disk_operation_keeps_every_event_of_a_split_map() {
    let mut settings = build_settings();
    settings.replication.origins_per_failure_group = Some(std::num::NonZeroUsize::MIN);
    let seed = Cell::new(0);
    run_scripts(&[4], &settings, |script| {
        apply_schema(script, SCHEMA);
        let mut round = 0;
        // Each of the four seeds takes a quarter of the counts.
        for operation_count in (seed.replace(seed.get() + 1)..60).step_by(4) {
            script.cluster.get_node(3).disk.crash_after_operations(Some(operation_count));
            for _ in 0..4 {
                round += 1;
                commit_wins(script, 0, round);
                script.run_for(300 * MILLISECOND);
            }
            script.cluster.stop_process(3, [StopKind::Kill, StopKind::PowerLoss][round as usize / 4 % 2]).unwrap();
            script.cluster.start_process(3, 0).unwrap();
            assert_eq!(script.get_status(3).alarms, [""; 0]);
            wait_for_totals(script, 3, round);
            script.wait_until(|script| script.get_status(3).counters.checkpoints > 0);
        }
        // An open map has files only if it is split.
        assert!(script.get_status(3).cold_file_count > 0);
        check_final_ranks(script, round);
    });
}

#[test]
fn split_map_with_wins_on_both_sides_of_a_partition_converges_through_a_state_delta() {
    let mut settings = build_settings();
    settings.replication.state_delta_threshold_bytes = Some(1);
    run_scripts(&[3, 3], &settings, |script| {
        apply_schema(script, SCHEMA);
        commit_wins(script, 0, 1);
        script.run_for(2 * SECOND);
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        for round in 2..=20 {
            commit_wins(script, round as usize % 2 * 3, round);
            script.run_for(SECOND);
        }
        script.heal(&[0, 1, 2], &[3, 4, 5]);
        (0..6).for_each(|node| wait_for_totals(script, node, 20));
        assert!(script.list_statuses().any(|status| status.counters.state_deltas > 0));
        check_final_ranks(script, 20);
    });
}
