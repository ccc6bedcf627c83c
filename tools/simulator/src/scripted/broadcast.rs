//! Broadcast in regions that are large enough for a grid and a hub.

use latchdb_command::ReplicaId;
use latchdb_command::admin::AdminRequest;
use latchdb_replica::Settings;

use super::script::{Script, run_scripts};
use crate::time::{MILLISECOND, SECOND};

const REGION_SIZE: usize = 13;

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
fn frames_bypass_a_lost_hub_before_its_failure_is_detected() {
    // Without gossip nothing is repaired, so the keys can arrive only by broadcast.
    let mut settings = Settings::default();
    settings.replication.gossip_interval_ms = 3_600_000;
    // Any of these may be the hub. The first three are forwarders, whose columns rely on repair.
    for lost_node in 3..REGION_SIZE {
        run_scripts(&[REGION_SIZE], &settings, |script| {
            script.cut(&[lost_node], &Vec::from_iter((0..REGION_SIZE).filter(|&node| node != lost_node)));
            script.destroy_node(lost_node);
            let duration = broadcast_keys(script);
            assert!(duration < 300 * MILLISECOND, "without replica {lost_node}, the keys took {duration} us");
        });
    }
}

#[test]
fn frames_bypass_the_only_relay_before_its_failure_is_detected() {
    let mut settings = Settings::default();
    settings.replication.wide_area_copies = 1;
    run_scripts(&[3, 3], &settings, |script| {
        // Replica 3 is the relay of replica 0.
        script.destroy_node(3);
        script.run_for(1_200 * MILLISECOND);
        assert_eq!(script.cluster.get_replica(0).unwrap().get_replicator().is_reachable(ReplicaId(3)), Some(true));
        script.submit_scores(0, 1);
        let duration = script.wait_for_keys();
        assert!(duration < 700 * MILLISECOND, "the key took {duration} us");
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
fn origin_stops_appending_while_its_batches_do_not_return_from_the_hub() {
    let mut settings = Settings::default();
    // The hub sends its first frame at once, and the next only after this tick.
    settings.replication.wide_area_tick_us = Some(600 * MILLISECOND);
    settings.replication.broadcast_tick_us = Some(MILLISECOND);
    run_scripts(&[REGION_SIZE], &settings, |script| {
        broadcast_keys(script);
        let applied_count = script.get_status(4).key_count;
        for _ in 0..10 {
            script.submit_scores(4, 3_000);
            script.run_for(20 * MILLISECOND);
        }
        let appended_count = script.get_status(4).key_count - applied_count;
        assert!((3_000..=9_000).contains(&appended_count), "the origin appended {appended_count} of 30,000 updates");
        script.wait_for_keys();
    });
}
