//! Partitions.

use crate::run::{GLOBAL_PROBES, HOME_PROBES, Run, build_cluster_options, count_state_deltas};

/// Enough updates that a region's share exceeds both the cache and the threshold for a state delta.
const UPDATES_BEYOND_CACHE: u64 = 6_000;

#[tokio::test(flavor = "multi_thread")]
async fn converges_by_state_delta_after_all_regions_are_partitioned() {
    let run = Run::start_in_regions(&["ap", "eu", "us"]).await;
    run.partition_network(&["ap", "eu", "us"]).await;
    run.wait_for_seal("ap-2", HOME_PROBES).await;
    run.apply_updates(10, UPDATES_BEYOND_CACHE).await;
    assert!(count_state_deltas(&run.heal_and_check_history().await) > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_heal_of_region_partition_under_load() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    run.partition_network(&["eu", "us"]).await;
    run.apply_updates(8, UPDATES_BEYOND_CACHE).await;
    run.heal_faults().await;
    run.apply_load(4).await;
    assert!(count_state_deltas(&run.check_history().await) > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_isolation_of_one_replica_after_another() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    for sides in [["eu-1", "eu-2,eu-3,us"], ["eu-2", "eu-1,eu-3,us"], ["us-3", "eu,us-1,us-2"]] {
        run.partition_network(&sides).await;
        run.wait_for_seal("us-1", GLOBAL_PROBES).await;
        run.apply_load(3).await;
    }
    run.heal_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_one_way_partitions() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    // A replica that cannot send, a replica that cannot receive, and a region that cannot send.
    for (sides, name, keyspace) in [
        (["eu-1", "eu-2,eu-3,us"], "us-1", GLOBAL_PROBES),
        (["eu,us-1,us-3", "us-2"], "eu-3", GLOBAL_PROBES),
        (["eu", "us"], "eu-3", HOME_PROBES),
    ] {
        run.partition_network_one_way(&sides).await;
        run.wait_for_seal(name, keyspace).await;
        run.apply_load(4).await;
    }
    run.heal_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_partition_that_only_some_replicas_observe() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    for sides in [["eu-1", "eu-2"], ["eu-1,eu-2", "us"]] {
        run.partition_network(&sides).await;
        run.wait_for_seal("eu-3", GLOBAL_PROBES).await;
        run.apply_load(4).await;
    }
    run.heal_and_check_history().await;
}

/// Each half has all three failure groups, so both keep adding to the region's counter column.
#[tokio::test(flavor = "multi_thread")]
async fn survives_split_of_region_into_writable_halves() {
    let run = Run::start_with_options(&build_cluster_options(&["eu"], 6), |_| {}).await;
    run.partition_network(&["eu-1,eu-2,eu-3", "eu-4,eu-5,eu-6"]).await;
    run.apply_load(6).await;
    run.heal_faults().await;
    run.apply_load(2).await;
    run.partition_network(&["eu-1,eu-5,eu-3", "eu-4,eu-2,eu-6"]).await;
    run.apply_load(6).await;
    run.heal_and_check_history().await;
}
