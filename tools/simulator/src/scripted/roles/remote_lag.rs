//! A link between two regions that delivers late, and unevenly to the members of a region.

use latchdb_replica::{Lane, Settings};

use crate::cluster::{NodeIndex, list_links};
use crate::scripted::script::{Script, run_scripts};
use crate::time::{MILLISECOND, Micros, SECOND};

const REMOTE_NODES: [NodeIndex; 3] = [3, 4, 5];

fn stall_lanes(script: &mut Script, sources: &[NodeIndex], destinations: &[NodeIndex], lane: Lane, end: Micros) {
    list_links(sources, destinations).into_iter().for_each(|link| script.cluster.network.stall_lane(link, lane, end));
}

/// Closes a round in each region every 20 ms until `end`, and checks that node 0 acknowledges its own.
fn write_rounds(script: &mut Script, end: Micros) {
    while script.cluster.get_time() < end {
        script.submit_round(3);
        let update = script.submit_round(0);
        script.run_for(20 * MILLISECOND);
        script.wait_for_acknowledgement(update);
    }
}

#[test]
fn origin_that_trails_its_mirrors_on_a_lagging_link_keeps_its_stream_and_accepts_rounds() {
    run_scripts(&[3, 3], &Settings::default(), |script| {
        let (closed_count, start) = (script.get_status(1).counters.closed_streams, script.cluster.get_time());
        let (delivery_time, end) = (start + 3 * SECOND, start + 4_600 * MILLISECOND);
        stall_lanes(script, &REMOTE_NODES, &[0, 1, 2], Lane::Broadcast, end);
        stall_lanes(script, &[1, 2, 3, 4, 5], &[0], Lane::Repair, end);
        // Only the mirrors of node 0 get replies to their fetches, and only once.
        stall_lanes(script, &REMOTE_NODES, &[1, 2], Lane::Repair, delivery_time);
        write_rounds(script, delivery_time - SECOND);
        stall_lanes(script, &REMOTE_NODES, &[1, 2], Lane::Repair, end);
        // An origin that lacks the batches of its peers for 2 s gives up its role.
        write_rounds(script, delivery_time + 1_500 * MILLISECOND);
        assert!(script.get_status(1).key_count > script.get_status(0).key_count, "node 0 does not trail node 1");
        assert_eq!(script.get_status(1).counters.closed_streams, closed_count);
        script.wait_for_keys();
        script.time_seal(0);
    });
}
