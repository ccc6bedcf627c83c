//! Restarts in a region of six with one failure group cut off, while a cut between the regions allows no new tie loser.

use super::member_changes::{build_settings, get_replicator, write_and_checkpoint};
use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes, wipe_disk};
use crate::time::SECOND;

/// A region keeps a small log while another is unreachable, unless it is near this limit.
const LOG_LIMIT_BYTES: usize = 36_000;

fn run_after_group_failure(failed_nodes: [usize; 2], test: impl Fn(&mut Script)) {
    let mut settings = build_settings();
    settings.replication.log_limit_bytes = LOG_LIMIT_BYTES;
    run_scripts(&[6, 3], &settings, |script| {
        script.cut(&[0, 1, 2, 3, 4, 5], &[6, 7, 8]);
        script.cut(&failed_nodes, &Vec::from_iter((0..6).filter(|node| !failed_nodes.contains(node))));
        test(script);
    });
}

fn run_without_group(failed_nodes: [usize; 2], test: impl Fn(&mut Script)) {
    run_after_group_failure(failed_nodes, |script| {
        script.run_for(4 * SECOND);
        test(script);
    });
}

#[test]
fn logs_are_truncated_after_successive_crashes_and_a_disk_loss() {
    run_without_group([0, 3], |script| {
        for (node, is_wiped) in [(2, false), (1, false), (2, true)] {
            stop_nodes(script, &[node]);
            if is_wiped {
                wipe_disk(script, node);
            }
            start_nodes(script, &[node]);
            script.run_for(4 * SECOND);
            assert!(!write_and_checkpoint(script, node), "after the crash of node {node}");
        }
    });
}

#[test]
fn pledged_voter_wins_no_tie_until_a_witness_releases_it() {
    run_without_group([0, 3], |script| {
        // Node 2 restarts, and regains its vote without its witnesses, nodes 1 and 4.
        script.cut(&[2], &[1, 4]);
        script.restart_node(2);
        script.heal(&[0, 3], &[2]);
        script.run_for(4 * SECOND);
        script.cut(&[2], &[5]);
        script.run_for(2 * SECOND);
        assert!(write_and_checkpoint(script, 0), "a pledged vote has won a tie");

        // Node 0 does not reach node 1, so its rounds still need the tie.
        script.heal(&[2], &[1]);
        script.wait_until(|script| get_replicator(script, 0).get_held_bytes() < 5000);
    });
}

#[test]
fn tie_winner_ends_its_pledge_after_a_third_failure() {
    run_without_group([2, 5], |script| {
        stop_nodes(script, &[4]);
        script.run_for(4 * SECOND);
        assert!(!write_and_checkpoint(script, 0));
    });
}

#[test]
#[should_panic(expected = "the log is not truncated")]
fn logs_are_truncated_after_a_crash_that_precedes_the_pledge() {
    run_after_group_failure([0, 3], |script| {
        script.restart_node(2);
        script.run_for(8 * SECOND);
        assert!(!write_and_checkpoint(script, 2), "the log is not truncated");
    });
}

#[test]
#[should_panic(expected = "the log is not truncated")]
fn logs_are_truncated_after_the_simultaneous_crash_of_a_voter_and_its_witness() {
    run_without_group([0, 3], |script| {
        stop_nodes(script, &[1, 2]);
        start_nodes(script, &[1, 2]);
        script.run_for(8 * SECOND);
        assert!(!write_and_checkpoint(script, 2), "the log is not truncated");
    });
}
