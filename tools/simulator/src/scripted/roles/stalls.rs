//! Origins whose process or disk stalls briefly and often. In a region of 12, node `index` is in failure group `index % 3`.

use latchdb_replica::Settings;

use super::list_stream_origins;
use crate::cluster::NodeIndex;
use crate::scripted::script::{Script, run_scripts};
use crate::time::{MILLISECOND, Micros, SECOND};

const INITIAL_ORIGINS: [u16; 6] = [0, 1, 2, 3, 4, 5];

/// No origin is replaced within 10 s of the last change of roles, such as those of the start.
fn run_settled_scripts(test: impl Fn(&mut Script)) {
    run_scripts(&[12], &Settings::default(), |script| {
        script.run_for(10 * SECOND);
        test(script);
    });
}

/// Pauses `nodes` for `pause` in every `period`, for `duration`, under a light load.
fn repeat_pauses(script: &mut Script, nodes: &[NodeIndex], pause: Micros, period: Micros, duration: Micros) {
    for _ in 0..duration / period {
        nodes.iter().for_each(|&node| script.cluster.pause_process(node, pause));
        script.submit_scores(2, 1);
        script.run_for(period);
    }
}

#[test]
fn stalling_origin_is_replaced_once_and_by_a_learner_that_does_not_stall() {
    for (pause, period) in [(45 * MILLISECOND, 66 * MILLISECOND), (150 * MILLISECOND, 830 * MILLISECOND)] {
        run_settled_scripts(|script| {
            repeat_pauses(script, &[0, 6], pause, period, 10 * SECOND);
            assert_eq!(list_stream_origins(script, 11), [1, 2, 3, 4, 5, 9]);
            let closed_count = script.get_status(11).counters.closed_streams;
            repeat_pauses(script, &[0, 6], pause, period, 10 * SECOND);
            script.run_for(30 * SECOND);
            assert_eq!(script.get_status(11).counters.closed_streams, closed_count);
        });
    }
}

#[test]
fn stalling_origins_are_replaced_although_they_are_the_majority() {
    run_settled_scripts(|script| {
        repeat_pauses(script, &[0, 1, 3, 4], 150 * MILLISECOND, 830 * MILLISECOND, 50 * SECOND);
        assert_eq!(list_stream_origins(script, 11), [2, 5, 6, 7, 9, 10]);
    });
}

#[test]
fn origin_whose_disk_stalls_every_second_is_replaced() {
    run_settled_scripts(|script| {
        let normal_latency = script.cluster.get_node(0).max_disk_latency;
        for step in 0..500 {
            let is_stalled = step % 50 < 3;
            script.cluster.get_node_mut(0).max_disk_latency =
                if is_stalled { 500 * MILLISECOND } else { normal_latency };
            script.submit_round(2);
            script.run_for(20 * MILLISECOND);
        }
        assert_eq!(list_stream_origins(script, 11), [1, 2, 3, 4, 5, 6]);
    });
}

#[test]
fn stalls_change_no_role_if_they_are_rare_or_common_or_no_learner_is_better() {
    let cases: [(&[NodeIndex], Micros); 3] =
        [(&[0], 15 * SECOND), (&[0, 1, 2, 3, 4, 5], 830 * MILLISECOND), (&[0, 6, 9], 830 * MILLISECOND)];
    for (nodes, period) in cases {
        run_settled_scripts(|script| {
            repeat_pauses(script, nodes, 150 * MILLISECOND, period, 30 * SECOND);
            assert_eq!(list_stream_origins(script, 11), INITIAL_ORIGINS, "with pauses of {nodes:?}");
        });
    }
}

#[test]
fn stalling_hub_of_a_large_region_sends_no_frames_and_is_not_routable_until_it_recovers() {
    const HUB: NodeIndex = 12;
    run_scripts(&[13], &Settings::default(), |script| {
        let measure_sent_bytes = |script: &mut Script| {
            let initial_bytes = script.get_status(HUB).counters.peer_bytes_sent;
            let update = script.submit_scores(2, 10_000);
            script.wait_for_acknowledgement(update);
            script.wait_for_keys();
            script.get_status(HUB).counters.peer_bytes_sent - initial_bytes
        };
        let list_unroutable_nodes = |script: &Script| {
            let is_routable = |node| script.cluster.get_replica(node).unwrap().get_replicator().is_routable();
            Vec::from_iter(script.cluster.list_nodes().filter(|&node| !is_routable(node)))
        };
        let hub_bytes = measure_sent_bytes(script);
        repeat_pauses(script, &[HUB], 45 * MILLISECOND, 66 * MILLISECOND, 4 * SECOND);
        assert!(measure_sent_bytes(script) < hub_bytes / 10);
        repeat_pauses(script, &[HUB], 45 * MILLISECOND, 66 * MILLISECOND, 4 * SECOND);
        assert_eq!(list_unroutable_nodes(script), [HUB]);
        script.run_for(40 * SECOND);
        assert!(list_unroutable_nodes(script).is_empty());
        assert!(measure_sent_bytes(script) > hub_bytes / 2);
    });
}
