//! The heal of a partition, whose backlog reaches one origin seconds after its peers.

use latchdb_replica::{Lane, Settings};

use crate::cluster::{NodeIndex, list_links};
use crate::scripted::script::{Script, run_scripts};
use crate::time::{MILLISECOND, Micros, SECOND};

const LOCAL_NODES: [NodeIndex; 3] = [0, 1, 2];
const REMOTE_NODES: [NodeIndex; 3] = [3, 4, 5];
const MAX_ACKNOWLEDGEMENT_DELAY: Micros = 100 * MILLISECOND;

/// Closes a round in each region every 10 ms for `duration`, and checks that node 0 promptly acknowledges its own.
fn write_rounds(script: &mut Script, duration: Micros) {
    let end = script.cluster.get_time() + duration;
    while script.cluster.get_time() < end {
        script.submit_round(3);
        let (update, submitted_at) = (script.submit_round(0), script.cluster.get_time());
        script.run_for(10 * MILLISECOND);
        script.wait_for_acknowledgement(update);
        assert!(script.cluster.get_time() < submitted_at + MAX_ACKNOWLEDGEMENT_DELAY);
    }
}

/// Cuts the regions apart for 3 s. After the heal, node 0 gets no reply to a fetch for `delay`.
fn heal_with_delayed_origin(script: &mut Script, delay: Micros) {
    script.cut(&LOCAL_NODES, &REMOTE_NODES);
    write_rounds(script, 3 * SECOND);
    script.heal(&LOCAL_NODES, &REMOTE_NODES);
    let end = script.cluster.get_time() + delay;
    for link in list_links(&[1, 2, 3, 4, 5], &[0]) {
        script.cluster.network.stall_lane(link, Lane::Repair, end);
    }
}

#[test]
fn origin_that_trails_its_peers_after_a_heal_keeps_its_stream_and_accepts_rounds() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let closed_count = script.get_status(1).counters.closed_streams;
        // An origin that lacks the batches of its peers for 2 s gives up its role.
        heal_with_delayed_origin(script, 2 * SECOND);
        write_rounds(script, 1900 * MILLISECOND);
        assert!(script.get_status(1).key_count > script.get_status(0).key_count + 200, "node 0 does not trail node 1");
        write_rounds(script, SECOND);
        assert_eq!(script.get_status(1).counters.closed_streams, closed_count);
        script.wait_for_keys();
        script.time_seal(0);
    });
}

#[test]
fn replica_that_trails_after_a_heal_stays_routable_and_delays_seals_for_a_limited_time() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        heal_with_delayed_origin(script, 30 * SECOND);
        let heal_time = script.cluster.get_time();
        let mut run_until = |time: Micros| {
            while script.cluster.get_time() < heal_time + time {
                script.submit_round(3);
                script.run_for(250 * MILLISECOND);
            }
            (script.get_status(0), script.get_status(1))
        };
        let (trailing, current) = run_until(9 * SECOND);
        assert!(trailing.is_routable && trailing.impairment.is_some());
        assert!(current.seal_wait_ms < 1000, "seals have waited for {} ms", current.seal_wait_ms);
        assert!(!run_until(18 * SECOND).0.is_routable);
    });
}
