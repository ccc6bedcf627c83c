//! What keeps working while a region or a failure group is gone.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{ErrorCode, Operation, Path, Request, ResponseBody, Update, UpdatePacker};
use latchdb_replica::{RequestId, Settings};

use super::script::{Script, run_scripts};
use crate::cluster::{NodeIndex, StopKind};
use crate::scenario::define_members;
use crate::time::{MILLISECOND, SECOND};

fn submit_update(script: &mut Script, node: NodeIndex, key: &str, operation: Operation<'_>) -> RequestId {
    let mut packer = UpdatePacker::default();
    packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
    script.cluster.submit_request(node, Request::Updates(packer.finish()))
}

fn submit_fill(script: &mut Script, node: NodeIndex, key: &str, value: &[u8]) -> RequestId {
    submit_update(script, node, key, Operation::Fill { index: 0, value })
}

fn wait_for_error_code(script: &mut Script, id: RequestId) -> ErrorCode {
    match script.wait_for_response(id).body {
        ResponseBody::Updates { failures } => failures[0].1.code,
        body => panic!("an update got {body:?}"),
    }
}

fn add_keyspace(script: &mut Script, definition: &str) {
    let request = AdminRequest::ApplySchema { schema: format!("[keyspaces]\n{definition}"), backfill: None };
    script.run_admin_request(0, request).unwrap();
    script.run_for(3 * SECOND);
}

fn add_home_keyspace(script: &mut Script) {
    let region = script.get_status(0).region;
    add_keyspace(script, &format!("home = {{ type = \"slots(1)\", home_region = {region:?} }}"));
}

fn kill_nodes(script: &mut Script, nodes: std::ops::Range<NodeIndex>) {
    nodes.for_each(|node| script.cluster.stop_process(node, StopKind::Kill).unwrap());
}

#[test]
fn restart_in_a_region_of_two_failure_groups_needs_no_other_region() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        add_home_keyspace(script);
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

#[test]
fn updates_for_a_home_region_avoid_its_replica_with_a_failed_disk() {
    for is_blocked in [false, true] {
        run_scripts(&[3, 3], &Settings::default(), |script| {
            add_home_keyspace(script);
            match is_blocked {
                true => script.cluster.get_node_mut(1).max_disk_latency = 100 * SECOND,
                false => script.cluster.get_node(1).disk.set_sync_failing(true),
            }
            for _ in 0..30 {
                script.submit_round(0);
                script.run_for(100 * MILLISECOND);
            }
            for index in 0..30 {
                let id = submit_fill(script, 3 + index % 3, &format!("home:{index}"), b"result");
                script.wait_for_acknowledgement(id);
            }
        });
    }
}

#[test]
fn replica_that_cannot_send_to_another_region_delays_no_seal() {
    for node in 0..3 {
        run_scripts(&[3, 3], &Settings::default(), |script| {
            let time_seals = |script: &mut Script| (0..10).map(|_| script.time_seal(3)).sum::<u64>();
            let normal_duration = time_seals(script);
            script.cluster.network.cut_links(&[3, 4, 5].map(|destination| (node, destination)));
            script.run_for(5 * SECOND);
            assert!(time_seals(script) <= 3 * normal_duration);
        });
    }
}

#[test]
fn seal_takes_two_trips_between_regions_although_one_clock_is_ahead() {
    run_scripts(&[3, 3, 3], &Settings::default(), |script| {
        let delay = 150 * MILLISECOND;
        script.cluster.network.region_delays =
            vec![vec![500, delay, delay], vec![delay, 500, delay], vec![delay, delay, 500]];
        kill_nodes(script, 0..9);
        for node in 0..9 {
            script.cluster.start_process(node, if node == 0 { 5_000_000 } else { 0 }).unwrap();
        }
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.run_for(3 * SECOND);
        // The first seal starts the heartbeats.
        let [_, duration] = [(); 2].map(|()| {
            script.submit_round(0);
            script.run_for(delay + 50 * MILLISECOND);
            delay
                + 50 * MILLISECOND
                + script.wait_until(|script| script.list_statuses().all(|status| status.closed_key_count == 0))
        });
        println!("sealed after {duration} us");
        assert!(duration < 3 * delay);
    });
}

#[test]
fn late_update_is_validated_again_only_once_its_key_is_final() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let count_validations = |script: &Script| script.cluster.get_replica(0).unwrap().get_validated_update_count();
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        let id = submit_fill(script, 0, "rounds:a", b"first");
        script.wait_for_acknowledgement(id);
        let initial_count = count_validations(script);
        let id = submit_fill(script, 0, "rounds:a", b"late");
        for _ in 0..100 {
            script.submit_round(1);
            script.run_for(10 * MILLISECOND);
        }
        assert_eq!(wait_for_error_code(script, id), ErrorCode::Unknown);
        assert_eq!(count_validations(script), initial_count + 1);

        let id = submit_fill(script, 0, "rounds:a", b"late");
        script.heal(&[0, 1, 2], &[3, 4, 5]);
        assert_eq!(wait_for_error_code(script, id), ErrorCode::Sealed);
    });
}

#[test]
fn region_that_restarts_while_another_is_down_keeps_its_final_keys_and_accepts_rounds() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        // The checkpoints that follow a start are written first.
        script.run_for(2 * SECOND);
        script.time_seal(3);
        script.time_seal(0);
        kill_nodes(script, 3..6);
        script.run_for(3 * SECOND);
        kill_nodes(script, 0..3);
        (0..3).for_each(|node| script.cluster.start_process(node, 0).unwrap());
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        script.wait_for_keys();
        assert!(script.list_statuses().all(|status| status.closed_key_count == 0));
        let id = script.submit_round(2);
        script.wait_for_acknowledgement(id);
    });
}

#[test]
fn replica_that_restarts_after_its_region_during_a_cut_accepts_rounds_of_its_home_region() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        add_home_keyspace(script);
        for node in 3..6 {
            script.time_seal(node);
        }
        script.cut(&[0, 1, 2], &[3, 4, 5]);
        script.run_for(SECOND);
        kill_nodes(script, 0..3);
        (0..3).for_each(|node| script.delete_remote_log(node));
        (0..3).for_each(|node| script.cluster.start_process(node, 0).unwrap());
        script.run_for(5 * SECOND);
        for node in 0..3 {
            kill_nodes(script, node..node + 1);
            script.run_for(3 * SECOND);
            script.cluster.start_process(node, 0).unwrap();
            script.run_for(5 * SECOND);
            let id = submit_fill(script, node, &format!("home:{node}"), b"result");
            script.wait_for_acknowledgement(id);
        }
        let id = script.submit_round(0);
        assert_eq!(wait_for_error_code(script, id), ErrorCode::Refused);
    });
}

#[test]
fn broken_link_within_a_region_refuses_no_round() {
    for (region_sizes, link) in [(&[3][..], [0, 1]), (&[3], [1, 2]), (&[6], [0, 4]), (&[3, 3], [0, 2])] {
        run_scripts(region_sizes, &Settings::default(), |script| {
            script.cut(&link[..1], &link[1..]);
            script.run_for(5 * SECOND);
            for node in (0..region_sizes[0]).cycle().take(30) {
                script.time_seal(node);
            }
        });
    }
}

fn run_beside_isolated_pair(pair: [NodeIndex; 2], others: &[NodeIndex], request: AdminRequest) {
    let schema = "keyspaces.best.type = 'max'".to_owned();
    let mut script = Script::new(0, define_members(&[6, 3]), schema, &Settings::default());
    script.start_processes();
    script.isolate_pair(pair, others);
    script.wait_until(|script| script.run_update(pair[0], "best:ada", Operation::Max(1)).is_none());
    script.wait_until(|script| script.run_admin_request(2, request.clone()).is_ok());
}

fn seal_beside_isolated_pair(pair: [NodeIndex; 2], others: &[NodeIndex]) {
    run_beside_isolated_pair(pair, others, AdminRequest::SealKeyspace { keyspace: "best".to_owned() });
}

#[test]
fn keyspace_seal_finishes_while_a_pair_is_reachable_only_through_another_region() {
    seal_beside_isolated_pair([1, 5], &[0, 2, 3, 4]);
}

#[test]
fn keyspace_seal_finishes_while_the_first_member_is_reachable_only_through_another_region() {
    seal_beside_isolated_pair([0, 4], &[1, 2, 3, 5]);
}

#[test]
fn move_finishes_while_the_first_member_is_reachable_only_through_another_region() {
    run_beside_isolated_pair([0, 4], &[1, 2, 3, 5], super::loss_recovery::build_move());
}
