//! A stream table that takes several chunks of a checkpoint.

use latchdb_replica::Settings;
use latchdb_stream::{StreamTable, TableScan};

use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes, wipe_disk};
use crate::cluster::NodeIndex;
use crate::time::SECOND;

fn get_table(script: &Script, node: NodeIndex) -> &StreamTable {
    script.cluster.get_replica(node).unwrap().get_replicator().get_table()
}

#[test]
fn retired_streams_survive_a_restart_and_reach_an_empty_replica() {
    run_scripts(&[3], &Settings { checkpoint_interval_ms: 500, ..Settings::default() }, |script| {
        while TableScan::begin(get_table(script, 0)).0.get_step_count() == 0 {
            script.restart_node(2);
            script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
            script.submit_scores(0, 1);
        }
        let expected = get_table(script, 0).get_full_frontier();
        script.run_for(5 * SECOND);
        script.restart_node(0);
        assert!(get_table(script, 0).dominates(&expected));
        script.run_for(5 * SECOND);
        stop_nodes(script, &[1]);
        wipe_disk(script, 1);
        start_nodes(script, &[1]);
        script.wait_until(|script| script.get_status(1).is_ready);
        assert!(get_table(script, 1).dominates(&expected));
    });
}
