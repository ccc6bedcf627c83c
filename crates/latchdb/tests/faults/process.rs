//! Replicas that crash, pause and restart.

use std::cell::Cell;
use std::time::Duration;

use crate::run::{GLOBAL_PROBES, Run, build_cluster_options};

#[tokio::test(flavor = "multi_thread")]
async fn keeps_guarantees_without_faults() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    assert!(run.get_workload().retire_keyspace().await);
    run.apply_load(2).await;
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_kill_of_one_replica_after_another() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    for name in ["eu-1", "us-2", "eu-2"] {
        run.wait_until_restartable().await;
        run.kill_replicas(&[name]);
        run.wait_for_seal("us-1", GLOBAL_PROBES).await;
        run.apply_load(2).await;
        run.heal_faults().await;
        run.apply_load(1).await;
    }
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_kill_of_every_replica() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    run.kill_replicas(&run.names);
    run.heal_faults().await;
    run.apply_load(3).await;
    run.kill_replicas(&run.names);
    run.heal_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_kill_of_failure_group() {
    let run = Run::start_with_options(&build_cluster_options(&["eu"], 6), |_| {}).await;
    run.kill_replicas(&["eu-1", "eu-4"]);
    run.wait_for_seal("eu-2", GLOBAL_PROBES).await;
    run.apply_load(5).await;
    run.heal_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_replica_that_restarts_repeatedly() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    let is_probing = Cell::new(true);
    let restart_replica = async {
        for uptime_ms in [50, 700, 200, 1200, 100, 400, 20, 900].into_iter().cycle().take_while(|_| is_probing.get()) {
            run.kill_replicas(&["eu-2"]);
            run.heal_faults().await;
            tokio::time::sleep(Duration::from_millis(uptime_ms)).await;
        }
    };
    let probe_seals = async {
        for _ in 0..4 {
            run.wait_for_seal("us-1", GLOBAL_PROBES).await;
            run.apply_load(1).await;
        }
        is_probing.set(false);
    };
    tokio::join!(restart_replica, probe_seals);
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_pauses_of_minority_and_majority() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    run.pause_replicas(&["eu-1"]);
    run.wait_for_seal("us-1", GLOBAL_PROBES).await;
    run.apply_load(4).await;
    run.heal_faults().await;
    run.apply_load(1).await;
    run.pause_replicas(&["us-1", "us-3"]);
    run.apply_load(4).await;
    run.heal_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_graceful_rolling_restart() {
    let run = Run::start_in_regions(&["eu", "us"]).await;
    for name in &run.names {
        run.wait_until_restartable().await;
        run.get_workload().record_fault(&format!("restart {name}"));
        run.cluster.restart_replicas(&[name]).await.unwrap();
        run.get_workload().record_heal();
    }
    run.check_history().await;
}
