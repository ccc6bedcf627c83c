//! A process replaces the incarnation that it has taken after a failed write.

use latchdb_replica::Settings;

use super::script::{Script, TIMEOUT, run_scripts};
use super::two_copies::{stop_nodes, write_scores};
use crate::time::SECOND;

fn get_incarnation(script: &Script) -> u64 {
    script.cluster.get_replica(1).unwrap().get_replicator().get_incarnation()
}

/// The sequence of seed 12000296 at `c252d9e`.
#[test]
fn seals_resume_after_a_failure_during_the_renewal_of_an_incarnation() {
    for victim in [0, 2] {
        run_scripts(&[3], &Settings::default(), |script| {
            let first_incarnation = get_incarnation(script);
            script.cluster.get_node(1).disk.set_sync_failing(true);
            script.submit_scores(1, 1);
            script.wait_until(|script| get_incarnation(script) != first_incarnation);
            script.cluster.get_node(1).disk.set_sync_failing(false);
            write_scores(script, 0, 1);
            let (untagged_incarnation, deadline) = (get_incarnation(script), script.cluster.get_time() + TIMEOUT);
            while get_incarnation(script) == untagged_incarnation {
                assert!(script.cluster.get_time() < deadline, "n1 kept its incarnation for {TIMEOUT} us");
                script.run_for(40);
            }
            stop_nodes(script, &[victim]);

            script.run_for(3 * SECOND);
            assert!(script.time_seal(1) < SECOND);
        });
    }
}
