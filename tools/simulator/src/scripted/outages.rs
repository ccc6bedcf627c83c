//! What keeps working while a region or a failure group is gone.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{Operation, Path, Request, Update, UpdatePacker};
use latchdb_replica::{RequestId, Settings};

use super::script::{Script, run_scripts};
use crate::cluster::{NodeIndex, StopKind};
use crate::time::{MILLISECOND, SECOND};

fn submit_update(script: &mut Script, node: NodeIndex, key: &str, operation: Operation<'_>) -> RequestId {
    let mut packer = UpdatePacker::default();
    packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
    script.cluster.submit_request(node, Request::Updates(packer.finish()))
}

fn submit_fill(script: &mut Script, node: NodeIndex, key: &str, value: &[u8]) -> RequestId {
    submit_update(script, node, key, Operation::Fill { index: 0, value })
}

fn add_keyspace(script: &mut Script, definition: &str) {
    let request = AdminRequest::ApplySchema { schema: format!("[keyspaces]\n{definition}"), backfill: None };
    script.run_admin_request(0, request).unwrap();
    script.run_for(3 * SECOND);
}

fn kill_nodes(script: &mut Script, nodes: std::ops::Range<NodeIndex>) {
    nodes.for_each(|node| script.cluster.stop_process(node, StopKind::Kill).unwrap());
}

#[test]
fn restart_in_a_region_of_two_failure_groups_needs_no_other_region() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let region = script.get_status(0).region;
        add_keyspace(script, &format!("home = {{ type = \"slots(1)\", home_region = {region:?} }}"));
        script.destroy_node(2);
        let declaration = AdminRequest::DeclareDestroyed { names: vec!["n2".to_owned()] };
        script.wait_until(|script| script.run_admin_request(0, declaration.clone()).is_ok());
        kill_nodes(script, 5..6);
        script.run_for(SECOND);
        for node in [0, 1] {
            script.restart_node(node);
            script.wait_until(|script| script.get_status(node).is_ready);
            let id = submit_fill(script, node, &format!("home:{node}"), b"result");
            script.wait_for_acknowledgement(id);
            script.time_seal(node);
        }
    });
}

#[test]
fn fills_that_close_no_round_cause_no_more_heartbeats_than_scores() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        add_keyspace(script, "pairs = { type = \"slots(2)\" }");
        let count_batches = |script: &Script| -> u64 {
            let frontier = script.cluster.get_replica(0).unwrap().get_replicator().get_table().get_frontier();
            frontier.get_positions().iter().map(|position| position.1).sum()
        };
        let updates = [("best", Operation::Max(1)), ("pairs", Operation::Fill { index: 0, value: b"result" })];
        let [score_count, fill_count] = updates.map(|(keyspace, operation)| {
            let initial_count = count_batches(script);
            for index in 0..6 {
                submit_update(script, 0, &format!("{keyspace}:{index}"), operation);
                script.run_for(500 * MILLISECOND);
            }
            count_batches(script) - initial_count
        });
        assert!(2 * fill_count <= 3 * score_count, "{fill_count} batches for fills, and {score_count} for scores");
    });
}
