//! Two disks are rolled back to snapshots of their last processes, which only the other members can reveal.

use std::sync::Arc;

use latchdb_command::{ReplicaId, ResponseBody, SessionToken};
use latchdb_disk::MemoryFileSystem;
use latchdb_replica::Settings;

use super::lost_logs::check_suspension_and_accept_loss;
use super::script::{Script, run_scripts};
use super::two_copies::{count_loss_alarms, start_nodes, stop_nodes, write_scores};
use crate::cluster::NodeIndex;
use crate::time::SECOND;

const PAIR: [NodeIndex; 2] = [0, 1];
const LOCAL_NODES: [NodeIndex; 3] = [0, 1, 2];
const REMOTE_NODES: [NodeIndex; 3] = [3, 4, 5];

pub type Snapshots = Vec<(NodeIndex, MemoryFileSystem)>;

pub fn take_snapshots(script: &Script, nodes: &[NodeIndex]) -> Snapshots {
    nodes.iter().map(|&node| (node, script.cluster.get_node(node).disk.clone_disk())).collect()
}

/// Leaves the nodes stopped.
pub fn roll_back_nodes(script: &mut Script, snapshots: Snapshots) {
    for (node, snapshot) in snapshots {
        stop_nodes(script, &[node]);
        script.cluster.damage_disk(node, |disk| *disk = Arc::new(snapshot));
    }
}

fn roll_back_pair(script: &mut Script, snapshots: Snapshots) {
    script.cluster.suspend_region_checks(0, true);
    roll_back_nodes(script, snapshots);
}

/// Leaves the first region stopped, with a key that only the other regions have.
fn lose_witnessed_update(script: &mut Script) {
    stop_nodes(script, &[2]);
    script.run_for(3 * SECOND);
    let snapshots = take_snapshots(script, &PAIR);
    write_scores(script, 0, 1);
    script.wait_for_keys();
    roll_back_pair(script, snapshots);
}

#[test]
fn rollback_that_another_region_has_witnessed_raises_the_alarm_and_keeps_its_batches() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        lose_witnessed_update(script);
        // The holders reach each other long before they reach a witness.
        script.cut(&LOCAL_NODES, &REMOTE_NODES);
        start_nodes(script, &LOCAL_NODES);
        script.run_for(SECOND * 3 / 4);
        script.heal(&LOCAL_NODES, &REMOTE_NODES);
        check_suspension_and_accept_loss(script);
        script.wait_for_keys();
    });
}

#[test]
fn witnessed_rollback_is_remembered_after_the_catch_up_and_another_restart() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        lose_witnessed_update(script);
        start_nodes(script, &PAIR);
        script.run_for(8 * SECOND);
        stop_nodes(script, &PAIR);
        start_nodes(script, &LOCAL_NODES);
        check_suspension_and_accept_loss(script);
    });
}

#[test]
fn rollback_of_a_learner_is_detected_after_its_catch_up_and_another_restart() {
    run_scripts(&[3, 3], &Settings { checkpoint_interval_ms: 1_000, ..Settings::default() }, |script| {
        let normal_latency = std::mem::replace(&mut script.cluster.get_node_mut(1).max_disk_latency, SECOND / 4);
        script.wait_until(|script| {
            script.submit_round(0);
            !script.get_status(1).is_origin
        });
        script.run_for(3 * SECOND);
        lose_witnessed_update(script);
        script.cluster.get_node_mut(1).max_disk_latency = normal_latency;
        start_nodes(script, &PAIR);
        script.run_for(8 * SECOND);
        script.restart_node(1);
        script.run_for(3 * SECOND);
        start_nodes(script, &[2]);
        check_suspension_and_accept_loss(script);
    });
}

#[test]
fn rollback_to_before_a_witnessed_close_decides_no_second_one() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let snapshots = take_snapshots(script, &PAIR);
        stop_nodes(script, &[2]);
        script.run_for(3 * SECOND);
        write_scores(script, 0, 1);
        script.wait_for_keys();
        roll_back_pair(script, snapshots);
        script.cut(&LOCAL_NODES, &REMOTE_NODES);
        start_nodes(script, &LOCAL_NODES);
        script.run_for(SECOND * 3 / 4);
        script.heal(&LOCAL_NODES, &REMOTE_NODES);
        check_suspension_and_accept_loss(script);
        let [local, remote] = [0, 3].map(|node| script.cluster.get_replica(node).unwrap().get_replicator().get_table());
        for state in remote.get_streams().iter().filter(|state| state.close.is_some()) {
            assert_eq!(local.get_close(state.descriptor.stream), state.close.as_ref());
        }
    });
}

#[test]
fn members_of_the_own_region_are_witnesses() {
    for region_size in [3, 9] {
        run_scripts(&[region_size], &Settings::default(), |script| {
            let snapshots = take_snapshots(script, &PAIR);
            script.time_seal(0);
            script.wait_for_keys();
            roll_back_pair(script, snapshots);
            start_nodes(script, &PAIR);
            check_suspension_and_accept_loss(script);
            script.wait_for_keys();
        });
    }
}

#[test]
fn close_whose_batches_a_rollback_has_lost_is_superseded() {
    run_scripts(&[3], &Settings::default(), |script| {
        stop_nodes(script, &[2]);
        script.run_for(3 * SECOND);
        let snapshots = take_snapshots(script, &PAIR);
        script.time_seal(0);
        let stream = script.cluster.get_replica(0).unwrap().get_replicator().get_own_stream().unwrap();
        // Node 2 logs the `Close`, and has the batches only in memory.
        start_nodes(script, &[2]);
        script
            .wait_until(|script| script.cluster.get_replica(2).unwrap().get_replicator().get_table().is_closed(stream));
        script.run_for(SECOND / 50);
        stop_nodes(script, &[2]);
        roll_back_pair(script, snapshots);
        start_nodes(script, &LOCAL_NODES);
        check_suspension_and_accept_loss(script);
    });
}

#[test]
fn one_witnessed_rollback_during_a_power_loss_raises_no_alarm() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let snapshots = take_snapshots(script, &[0]);
        script.time_seal(0);
        script.wait_for_keys();
        let incarnation =
            script.cluster.get_replica(1).unwrap().get_replicator().find_incarnation(ReplicaId(0)).unwrap();
        stop_nodes(script, &[1, 2]);
        roll_back_nodes(script, snapshots);
        start_nodes(script, &LOCAL_NODES);
        script.wait_until(|script| script.get_status(0).is_ready);
        script.time_seal(0);
        assert!(script.cluster.get_replica(0).unwrap().get_replicator().is_rolled_back(incarnation));
        assert_eq!(count_loss_alarms(script), 0);
    });
}

#[test]
fn restarted_region_closes_its_streams_while_another_region_is_cut_off() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let stream = script.cluster.get_replica(0).unwrap().get_replicator().get_own_stream().unwrap();
        stop_nodes(script, &LOCAL_NODES);
        script.cut(&LOCAL_NODES, &REMOTE_NODES);
        start_nodes(script, &LOCAL_NODES);
        let duration = script
            .wait_until(|script| script.cluster.get_replica(0).unwrap().get_replicator().get_table().is_closed(stream));
        assert!(duration < 2 * SECOND, "the Close took {duration} us");
    });
}

#[test]
fn watermark_in_the_log_of_the_third_holder_reveals_batches_that_no_disk_has() {
    run_scripts(&[3], &Settings::default(), |script| {
        script.run_for(3 * SECOND);
        let snapshots = take_snapshots(script, &PAIR);
        // Node 2 is the second mirror of node 0, and has its batches only in memory.
        script.time_seal(0);
        stop_nodes(script, &[2]);
        roll_back_pair(script, snapshots);
        start_nodes(script, &LOCAL_NODES);
        check_suspension_and_accept_loss(script);
    });
}

/// The sequence of seed 41000672.
#[test]
fn forgotten_stream_that_a_state_delta_brings_back_proves_no_rollback() {
    let mut settings = Settings { checkpoint_interval_ms: 500, log_segment_bytes: 1, ..Settings::default() };
    settings.replication.cache_bytes_per_region = 0;
    run_scripts(&[4], &settings, |script| {
        script.cluster.settings.replication.retained_stream_count = 1;
        script.restart_node(0);
        script.run_for(3 * SECOND);
        (0..10).for_each(|_| write_scores(script, 0, 1));
        let replicator = script.cluster.get_replica(0).unwrap().get_replicator();
        let (incarnation, stream) = (replicator.get_incarnation(), replicator.get_own_stream().unwrap());
        let is_forgotten = |script: &mut Script| {
            script.cluster.get_replica(0).unwrap().get_replicator().get_table().is_forgotten(stream)
        };
        script.cluster.settings.replication.retained_stream_count = settings.replication.retained_stream_count;
        for node in [1, 2] {
            script.restart_node(node);
            script.run_for(5 * SECOND);
        }
        script.wait_until(is_forgotten);
        write_scores(script, 0, 1);
        script.run_for(2 * SECOND);
        stop_nodes(script, &[0]);
        script.run_for(2 * SECOND);
        write_scores(script, 1, 1);
        script.run_for(5 * SECOND);
        // Node 3 reports the stream only after the state delta.
        stop_nodes(script, &[3]);
        start_nodes(script, &[0]);
        script.run_for(3 * SECOND);
        assert!(!is_forgotten(script));
        start_nodes(script, &[3]);
        script.run_for(2 * SECOND);
        assert!(!script.cluster.get_replica(0).unwrap().get_replicator().is_rolled_back(incarnation));
    });
}

#[test]
fn every_stream_of_two_rolled_back_holders_closes_with_a_loss() {
    for start_delay in (0..200).step_by(20).map(|delay_ms| delay_ms * SECOND / 1000) {
        run_scripts(&[3], &Settings::default(), |script| {
            script.run_for(3 * SECOND);
            let snapshots = take_snapshots(script, &PAIR);
            script.time_seal(0);
            script.run_for(2 * SECOND);
            let streams = LOCAL_NODES
                .map(|node| script.cluster.get_replica(node).unwrap().get_replicator().get_own_stream().unwrap());
            roll_back_pair(script, snapshots);
            script.run_for(SECOND + start_delay);
            start_nodes(script, &PAIR);
            script.wait_until(|script| {
                let table = script.cluster.get_replica(2).unwrap().get_replicator().get_table();
                streams.iter().all(|&stream| table.is_closed(stream))
            });
            let table = script.cluster.get_replica(2).unwrap().get_replicator().get_table();
            let losses = streams.map(|stream| table.get_close(stream).unwrap().loss);
            assert!(losses.iter().all(Option::is_some), "{losses:?} with start_delay {start_delay}");
        });
    }
}

/// Returns whether `node` tells the session with `token` that its updates are lost. Otherwise it must answer.
pub fn is_session_ended(script: &mut Script, node: NodeIndex, token: &Arc<SessionToken>) -> bool {
    let query = script.submit_query(node, token.clone());
    match script.wait_for_response(query).body {
        ResponseBody::Queries(_) => false,
        ResponseBody::Failed(error) if error.message.contains("covers updates that were lost") => true,
        body => panic!("n{node} replied {body:?}"),
    }
}

#[test]
fn undetected_rollback_of_one_batch_ends_its_session_even_after_its_stream_is_forgotten() {
    let mut settings = Settings { checkpoint_interval_ms: 500, ..Settings::default() };
    settings.replication.retained_stream_count = 0;
    run_scripts(&[3], &settings, |script| {
        stop_nodes(script, &[2]);
        script.run_for(3 * SECOND);
        let update = script.submit_scores(0, 1);
        let earlier_token = script.wait_for_acknowledgement(update);
        script.run_for(15 * SECOND);
        let snapshots = take_snapshots(script, &PAIR);
        let stream = script.cluster.get_replica(0).unwrap().get_replicator().get_own_stream().unwrap();
        let update = script.submit_scores(0, 1);
        let lost_token = script.wait_for_acknowledgement(update);
        roll_back_pair(script, snapshots);
        start_nodes(script, &LOCAL_NODES);
        script.wait_until(|script| script.list_statuses().all(|status| status.is_ready));
        for is_forgotten in [false, true] {
            script.wait_until(|script| {
                let table = script.cluster.get_replica(0).unwrap().get_replicator().get_table();
                table.dominates(&lost_token.frontier) && table.is_forgotten(stream) == is_forgotten
            });
            for node in LOCAL_NODES {
                assert!(is_session_ended(script, node, &lost_token), "n{node}, is_forgotten {is_forgotten}");
                assert!(!is_session_ended(script, node, &earlier_token));
            }
        }
        assert_eq!(count_loss_alarms(script), 0);
    });
}
