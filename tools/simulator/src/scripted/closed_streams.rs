//! Replicas that forget closed streams, and replicas that return from before those were closed.

use latchdb_command::StreamId;
use latchdb_replica::Settings;
use latchdb_stream::StreamTable;

use super::script::{Script, run_scripts};
use super::two_copies::{start_nodes, stop_nodes, wipe_disk, write_scores};
use super::witnesses::{roll_back_nodes, take_snapshots};
use crate::cluster::NodeIndex;
use crate::time::SECOND;

fn build_settings() -> Settings {
    let mut settings = Settings { checkpoint_interval_ms: 500, ..Settings::default() };
    settings.replication.retained_stream_count = 2;
    settings
}

fn get_table(script: &Script, node: NodeIndex) -> &StreamTable {
    script.cluster.get_replica(node).unwrap().get_replicator().get_table()
}

fn get_own_stream(script: &Script, node: NodeIndex) -> StreamId {
    script.cluster.get_replica(node).unwrap().get_replicator().get_own_stream().unwrap()
}

/// Restarts node 2 until node 1 has forgotten `stream`.
fn forget_stream(script: &mut Script, stream: StreamId) {
    for _ in 0..30 {
        script.restart_node(2);
        script.run_for(3 * SECOND);
        write_scores(script, 1, 1);
        if get_table(script, 1).is_forgotten(stream) {
            return;
        }
    }
    panic!("node 1 has not forgotten {stream:?}");
}

#[test]
fn table_of_every_region_stays_small_and_serves_an_old_session() {
    run_scripts(&[3, 3], &build_settings(), |script| {
        let update = script.submit_scores(0, 1);
        let old_token = script.wait_for_acknowledgement(update);
        while script.get_status(0).counters.closed_streams < 100 {
            forget_stream(script, get_own_stream(script, 0));
        }
        script.run_for(10 * SECOND);
        stop_nodes(script, &[0]);
        wipe_disk(script, 0);
        start_nodes(script, &[0]);
        script.wait_for_keys();
        for node in 0..6 {
            let stream_count = get_table(script, node).get_streams().len();
            assert!(stream_count < 30, "node {node} has {stream_count} streams");
            assert!(get_table(script, node).dominates(&old_token.frontier));
        }
    });
}

#[test]
fn origin_replaces_a_stream_that_keeps_newer_ones_from_being_forgotten() {
    run_scripts(&[6], &build_settings(), |script| {
        for _ in 0..3 {
            forget_stream(script, get_own_stream(script, 2));
        }
    });
}

#[test]
fn replica_that_lacks_only_a_forgotten_close_takes_a_state_delta() {
    run_scripts(&[3, 3], &build_settings(), |script| {
        script.cut(&[5], &[0, 1, 2, 3, 4]);
        forget_stream(script, get_own_stream(script, 0));
        script.heal(&[5], &[0, 1, 2, 3, 4]);
        script.wait_until(|script| script.get_status(5).counters.state_deltas > 0);
        script.wait_for_keys();
    });
}

#[test]
fn updates_of_an_unknown_stream_arrive_after_newer_streams_are_forgotten() {
    run_scripts(&[6], &build_settings(), |script| {
        super::removal::write_to_unknown_stream(script);
        // A restart would cost the other side its majority of checkpoints, so pauses close its streams.
        let older_streams = get_table(script, 1).get_full_frontier();
        let mut newer_streams = Vec::new();
        for node in [2, 3, 5].repeat(3) {
            script.cluster.pause_process(node, 3 * SECOND);
            script.run_for(25 * SECOND);
            newer_streams.extend(get_table(script, 1).get_frontier().list_streams());
        }
        newer_streams.retain(|&stream| older_streams.get_sequence(stream) == 0);
        assert!(newer_streams.iter().any(|&stream| get_table(script, 1).is_forgotten(stream)));
        script.heal(&[0, 4], &[1, 2, 3, 5]);
        script.wait_for_keys();
        script.wait_until(|script| script.get_status(0).is_ready);
        script.time_seal(0);
    });
}

/// Node 1 gets the stream as forgotten, so its log has no `Close` of it when the two checkpoints with that are lost.
#[test]
fn forgotten_stream_gets_no_second_close_after_three_disk_faults() {
    run_scripts(&[3, 3], &build_settings(), |script| {
        let (local_nodes, remote_nodes, stream) = ([0, 1, 2], [3, 4, 5], get_own_stream(script, 0));
        let snapshots = take_snapshots(script, &[0]);
        write_scores(script, 0, 1);
        forget_stream(script, stream);
        script.wait_until(|script| local_nodes.iter().all(|&node| get_table(script, node).is_forgotten(stream)));
        stop_nodes(script, &[1]);
        wipe_disk(script, 1);
        start_nodes(script, &[1]);
        script.wait_until(|script| script.get_status(1).is_ready && script.get_status(1).restart_blocker.is_none());

        script.cut(&local_nodes, &remote_nodes);
        stop_nodes(script, &local_nodes);
        script.cluster.suspend_region_checks(0, true);
        roll_back_nodes(script, snapshots);
        wipe_disk(script, 2);
        start_nodes(script, &local_nodes);
        script.run_for(8 * SECOND);
        // Node 1 may have completed a checkpoint, and the stream is then forgotten again.
        assert!(local_nodes.iter().all(|&node| get_table(script, node).get_close(stream).is_none()));
        script.heal(&local_nodes, &remote_nodes);
        script.wait_for_keys();
    });
}
