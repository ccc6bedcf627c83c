//! Broadcast through hubs, relays and forwarders.

use std::cell::Cell;

use latchdb_command::RegionId;
use latchdb_command::admin::AdminRequest;
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use crate::cluster::NodeIndex;
use crate::time::{MILLISECOND, Micros, SECOND};

const REGION_SIZE: usize = 13;
/// The hubs of the first region, and their relays in the second.
const HUBS: [NodeIndex; 2] = [12, 10];
const RELAYS: [NodeIndex; 2] = [REGION_SIZE + 11, REGION_SIZE + 9];
/// Half of it exceeds the simulated delays and jitter on the way from a hub to a leaf.
const LONG_TICK: Micros = 40 * MILLISECOND;
/// The polling interval of a script and a hub's tick. Failure detection and repair each take longer.
const DELAY_TOLERANCE: Micros = 40 * MILLISECOND;

/// Submits one key at every running replica, and returns the time until all of them have all keys.
fn broadcast_keys(script: &mut Script) -> u64 {
    for node in Vec::from_iter(script.cluster.list_running_nodes()) {
        script.submit_scores(node, 1);
    }
    script.wait_for_keys()
}

fn count_fetched_batches(script: &Script) -> u64 {
    script.list_statuses().map(|status| status.counters.fetched_batches).sum()
}

#[test]
fn frames_reach_large_and_small_regions_without_repair() {
    run_scripts(&[REGION_SIZE, REGION_SIZE + 1, 3], &Settings::default(), |script| {
        let fetched_count = count_fetched_batches(script);
        for _ in 0..12 {
            broadcast_keys(script);
        }
        assert_eq!(count_fetched_batches(script), fetched_count);
    });
}

#[test]
fn briefly_reordered_datagrams_cause_no_repair_and_a_cut_stops_them() {
    run_scripts(&[REGION_SIZE, 3], &Settings::default(), |script| {
        let (fetched_count, network) = (count_fetched_batches(script), &mut script.cluster.network);
        network.uses_datagrams = true;
        (network.conditions.reorder_percent, network.conditions.max_reorder_delay) = (50, 10 * MILLISECOND);
        for _ in 0..100 {
            script.submit_scores(0, 1);
            script.run_for(2 * MILLISECOND);
        }
        script.run_for(SECOND);
        script.wait_for_keys();
        assert_eq!(count_fetched_batches(script), fetched_count);

        let (first_region, key_count) = (Vec::from_iter(0..REGION_SIZE), script.get_status(0).key_count);
        script.cut(&first_region, &list_other_nodes(script, &first_region));
        script.submit_scores(0, 1);
        script.run_for(SECOND);
        assert_eq!([0, REGION_SIZE].map(|node| script.get_status(node).key_count), [key_count + 1, key_count]);
    });
}

/// Submits one key at the first replica that is not in `lost_nodes`, and returns the time until all of those have it.
fn time_broadcast(script: &mut Script, lost_nodes: &[NodeIndex]) -> Micros {
    let nodes = list_other_nodes(script, lost_nodes);
    let key_count = script.get_status(nodes[0]).key_count;
    script.submit_scores(nodes[0], 1);
    script.wait_until(|script| nodes.iter().all(|&node| script.get_status(node).key_count > key_count))
}

fn list_other_nodes(script: &Script, nodes: &[NodeIndex]) -> Vec<NodeIndex> {
    script.cluster.list_nodes().filter(|node| !nodes.contains(node)).collect()
}

fn assert_loss_delays_nobody(script: &mut Script, lost_nodes: &[NodeIndex]) {
    let other_nodes = list_other_nodes(script, lost_nodes);
    let expected = time_broadcast(script, &[]);
    script.cut(lost_nodes, &other_nodes);
    let duration = time_broadcast(script, lost_nodes);
    assert!(duration <= expected + DELAY_TOLERANCE, "{duration} us without {lost_nodes:?}, expected {expected}");
    script.heal(lost_nodes, &other_nodes);
    script.wait_for_keys();
    script.run_for(SECOND);
}

#[test]
fn loss_of_any_replica_delays_nobody_else() {
    for region_sizes in [[REGION_SIZE, 3], [3, REGION_SIZE]] {
        run_scripts(&region_sizes, &Settings::default(), |script| {
            (0..REGION_SIZE + 3).for_each(|lost_node| assert_loss_delays_nobody(script, &[lost_node]));
        });
    }
}

#[test]
fn loss_of_any_failure_group_delays_nobody_else() {
    run_scripts(&[REGION_SIZE, REGION_SIZE], &Settings::default(), |script| {
        for (first_node, group) in [0, REGION_SIZE].into_iter().flat_map(|node| [(node, 0), (node, 1), (node, 2)]) {
            let lost_nodes = Vec::from_iter((first_node + group..first_node + REGION_SIZE).step_by(3));
            assert_loss_delays_nobody(script, &lost_nodes);
        }
    });
}

#[test]
fn frames_use_substitutes_after_the_loss_of_both_replicas_with_a_role() {
    let forwarders = [REGION_SIZE + 11, REGION_SIZE + 8];
    for lost_nodes in [HUBS, RELAYS, forwarders] {
        let delayed_count = Cell::new(0);
        run_scripts(&[REGION_SIZE, REGION_SIZE], &Settings::default(), |script| {
            let expected = time_broadcast(script, &[]);
            script.cut(&lost_nodes, &list_other_nodes(script, &lost_nodes));
            let end = script.cluster.get_time() + 800 * MILLISECOND;
            let is_delayed = time_broadcast(script, &lost_nodes) > expected + DELAY_TOLERANCE;
            delayed_count.update(|count| count + usize::from(is_delayed));
            // Only a second update reveals the heartbeats that were lost after the first, and it waits for their repair.
            time_broadcast(script, &lost_nodes);
            while script.cluster.get_time() < end {
                time_broadcast(script, &lost_nodes);
            }
            let duration = (0..3).map(|_| time_broadcast(script, &lost_nodes)).max().unwrap();
            assert!(
                duration <= expected + DELAY_TOLERANCE,
                "{duration} us without {lost_nodes:?}, expected {expected}"
            );
        });
        // A probe can reveal the loss before the first frame, but not in every run.
        assert!(delayed_count.get() > 0, "{lost_nodes:?} share no role");
    }
}

#[test]
fn frames_take_a_detour_around_a_cut_link_and_need_no_repair() {
    for sizes in [[3, 3, 3], [REGION_SIZE; 3]] {
        run_scripts(&sizes, &Settings::default(), |script| {
            let [first, _, third] = [0, 1, 2].map(|index| Vec::from_iter(index * sizes[0]..(index + 1) * sizes[0]));
            script.cut(&first, &third);
            for _ in 0..4 {
                broadcast_keys(script);
                script.run_for(SECOND);
            }
            let (fetched_count, network) = (count_fetched_batches(script), &script.cluster.network);
            let detour_delay = network.get_delay(0, 1) + network.get_delay(1, 2);
            let duration = (0..5).map(|_| time_broadcast(script, &[])).max().unwrap();
            assert!(duration <= detour_delay + 2 * DELAY_TOLERANCE, "{duration} us on a detour of {detour_delay}");
            assert_eq!(count_fetched_batches(script), fetched_count);
        });
    }
}

/// Writes in the first region for ten ticks. Returns the bytes that a leaf of the second region has received and that its
/// first relay has sent, in percent of one copy.
fn measure_traffic(script: &mut Script, is_first_relay_stalled: bool) -> [u64; 2] {
    let read_counters = |script: &Script| {
        let [leaf, first, second] = [REGION_SIZE, RELAYS[0], RELAYS[1]].map(|node| script.get_status(node).counters);
        [leaf.peer_bytes_received, first.peer_bytes_sent, second.cross_region_bytes_received]
    };
    let (before, end) = (read_counters(script), script.cluster.get_time() + 10 * LONG_TICK);
    if is_first_relay_stalled {
        script.cluster.network.stall_links(&[(HUBS[0], RELAYS[0])], end);
    }
    while script.cluster.get_time() < end {
        script.submit_scores(0, 150);
        script.run_for(LONG_TICK / 8);
    }
    script.wait_for_keys();
    script.run_for(2 * LONG_TICK);
    let after = read_counters(script);
    [0, 1].map(|index| 100 * (after[index] - before[index]) / (after[2] - before[2]))
}

#[test]
fn forwarders_drop_duplicates_and_a_relay_drops_overtaken_frames() {
    let mut settings = Settings::default();
    settings.replication.wide_area_tick_us = Some(LONG_TICK);
    run_scripts(&[REGION_SIZE, REGION_SIZE], &settings, |script| {
        let [leaf_percent, relay_percent] = measure_traffic(script, false);
        assert!(leaf_percent < 125, "a leaf received {leaf_percent}% of one copy");
        let [_, stalled_percent] = measure_traffic(script, true);
        assert!(4 * stalled_percent < relay_percent, "the relay sent {stalled_percent}%, and {relay_percent}% before");
    });
}

#[test]
fn mirrors_broadcast_the_last_batches_of_a_lost_origin() {
    let mut settings = Settings::default();
    settings.replication.gossip_interval_ms = 3_600_000;
    run_scripts(&[3, 3], &settings, |script| {
        script.cut(&[0], &[3, 4, 5]);
        let update = script.submit_scores(0, 1);
        script.wait_for_acknowledgement(update);
        script.destroy_node(0);
        let fetched_count = script.get_status(3).counters.fetched_batches;
        script.wait_for_keys();
        assert_eq!(script.get_status(3).counters.fetched_batches, fetched_count);
    });
}

#[test]
fn region_that_shrinks_to_one_column_keeps_broadcasting() {
    run_scripts(&[REGION_SIZE, 3], &Settings::default(), |script| {
        broadcast_keys(script);
        script.destroy_node(12);
        script.run_for(3 * SECOND);
        let removal = AdminRequest::RemoveReplica { name: "n12".to_owned() };
        script.wait_until(|script| script.run_admin_request(0, removal.clone()).is_ok());
        script.run_for(SECOND);
        let fetched_count = count_fetched_batches(script);
        broadcast_keys(script);
        assert_eq!(count_fetched_batches(script), fetched_count);
    });
}

#[test]
fn origins_stop_appending_while_their_batches_do_not_return_from_the_hubs() {
    let mut settings = Settings::default();
    // A hub sends its first frame at once, and the second hub sends the next after half of this tick.
    settings.replication.wide_area_tick_us = Some(1_600 * MILLISECOND);
    settings.replication.broadcast_tick_us = Some(MILLISECOND);
    run_scripts(&[REGION_SIZE], &settings, |script| {
        time_broadcast(script, &[]);
        let applied_count = script.get_status(4).key_count;
        for _ in 0..15 {
            script.submit_scores(4, 3_000);
            script.run_for(20 * MILLISECOND);
        }
        // The region's window holds 30 requests, and an origin stops after the one that exceeds its share.
        let table = script.cluster.get_replica(4).unwrap().get_replicator().get_table();
        let max_count = 3_000 * (30 / table.list_open_streams(RegionId(0)).count() as u64 + 1);
        let appended_count = script.get_status(4).key_count - applied_count;
        assert!((3_000..=max_count).contains(&appended_count), "appended {appended_count} of 45,000 updates");
        script.wait_for_keys();
    });
}
