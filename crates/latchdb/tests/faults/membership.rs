//! Replicas and regions that join, leave and restart under load.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use latchdb_client::{Finality, Verdict};
use latchdb_cluster::{ClusterOptions, WAIT_TIMEOUT, wait_until};
use latchdb_command::admin::{AdminRequest, MemberDefinition};

use crate::disk::wipe_disk;
use crate::operator::{add_replicas, prepare_addition, record_removals, run_operator_command};
use crate::run::{GLOBAL_PROBES, Run, build_cluster_options};

async fn list_member_names(run: &Run, name: &str) -> Vec<String> {
    run.cluster.get_status(name, false).await.unwrap().members.into_iter().map(|member| member.name).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn adds_replica_and_removes_another() {
    let mut run = Run::start_in_regions(&["eu", "us"]).await;
    let removal = "replica remove --no-cluster-directory eu-1 --timeout-seconds 1";
    assert!(run_operator_command(&run.cluster, "eu-2", removal).await.unwrap_err().contains("stop it first"));
    add_replicas(&mut run, "us-1", "eu", &[("eu-4", "eu-a")]).await;
    run.apply_load(1).await;

    run.record_fault("stop", &["eu-1"]);
    run.cluster.stop_replicas(&["eu-1"]).await.unwrap();
    run_operator_command(&run.cluster, "eu-2", "replica remove --no-cluster-directory eu-1").await.unwrap();
    // The command has returned, so the removal must not depend on the disk of the replica that made it.
    run.kill_replicas(&run.names.clone());
    wipe_disk(&run, "eu-2");
    record_removals(&mut run, &["eu-1"]);
    run.heal_faults().await;
    let check_members = async || match run.cluster.get_status("eu-2", false).await {
        Ok(status) if status.is_ready && status.members.iter().all(|member| member.name != "eu-1") => Ok(()),
        result => Err(format!("{result:?}")),
    };
    wait_until("eu-2 learns of the removal", check_members).await;
    run.apply_load(2).await;
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replaces_dead_replica_of_secure_cluster() {
    let options = ClusterOptions { is_secure: true, ..build_cluster_options(&["eu"], 3) };
    let mut run = Run::start_with_options(&options, |_| {}).await;
    run.kill_replicas(&["eu-3"]);
    run.apply_load(2).await;
    let removal =
        run_operator_command(&run.cluster, "eu-1", "replica remove --no-cluster-directory eu-3 --timeout-seconds 1")
            .await;
    assert!(removal.unwrap_err().contains("fewer than 3 failure groups"));

    let addition = prepare_addition(&run, "eu", &[("eu-4", "eu-c")]).await;
    let command = format!("replica replace eu-3 {addition} --start-timeout-seconds 60");
    let start_replica = async {
        let config_file = run.cluster.find_replica("eu-4").unwrap().config_file;
        wait_until("the directory of eu-4 is written", async || std::fs::metadata(&config_file)).await;
        run.cluster.spawn_replicas(&["eu-4"]).await.unwrap();
    };
    let (output, ()) = tokio::join!(run_operator_command(&run.cluster, "eu-1", &command), start_replica);
    assert!(output.unwrap().contains("removed replica eu-3"));
    run_operator_command(&run.cluster, "eu-1", &command).await.unwrap();
    run_operator_command(&run.cluster, "eu-1", &command.replace("replace eu-3", "replace eu-9")).await.unwrap_err();
    run.names.push("eu-4".into());
    record_removals(&mut run, &["eu-3"]);
    assert_eq!(list_member_names(&run, "eu-1").await, ["eu-1", "eu-2", "eu-4"]);

    // The region survives the loss of another replica again.
    run.wait_until_restartable().await;
    run.kill_replicas(&["eu-1"]);
    run.wait_for_seal("eu-4", GLOBAL_PROBES).await;
    run.heal_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn adds_region() {
    let mut run = Run::start_in_regions(&["eu"]).await;
    add_replicas(&mut run, "eu-1", "us", &[("us-1", "us-a"), ("us-2", "us-b"), ("us-3", "us-c")]).await;
    run.wait_for_seal("us-2", GLOBAL_PROBES).await;
    run.apply_load(2).await;
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn adds_replicas_and_a_region_after_4096_removals() {
    let mut run = Run::start_in_regions(&["eu"]).await;
    let client = run.cluster.connect_pinned_client("eu-1").await.unwrap();
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for first_index in (0..4096).step_by(512) {
        let replicas = Vec::from_iter((first_index..first_index + 512).map(|index| MemberDefinition {
            name: format!("spare-{index}"),
            region: "spare".into(),
            failure_group: (index % 3).to_string(),
            peer_address: silent_listener.local_addr().unwrap().to_string(),
        }));
        let names = Vec::from_iter(replicas.iter().map(|replica| replica.name.as_str())).join(" ");
        client.send_admin_request(AdminRequest::AddReplicas { replicas }).await.unwrap();
        run_operator_command(
            &run.cluster,
            "eu-1",
            &format!("replica declare-destroyed --no-cluster-directory {names} --yes"),
        )
        .await
        .unwrap();
    }
    add_replicas(&mut run, "eu-1", "eu", &[("eu-4", "eu-a")]).await;
    add_replicas(&mut run, "eu-1", "us", &[("us-1", "us-a"), ("us-2", "us-b"), ("us-3", "us-c")]).await;
    let client = run.cluster.connect_pinned_client("us-2").await.unwrap();
    for key in ["check_shots:added", "check_home_shots:added"] {
        client.increment_counter(key, 1).await.into_result().unwrap();
    }
    run.kill_replicas(&["us-1"]);
    run.wait_for_seal("us-2", GLOBAL_PROBES).await;
    run.heal_and_check_history().await;
}

/// The workload sends nothing to the replicas that are destroyed, so every acknowledged update survives.
#[tokio::test(flavor = "multi_thread")]
async fn resumes_seals_after_two_failure_groups_are_declared_destroyed() {
    let options = build_cluster_options(&["eu", "us"], 3);
    let mut run = Run::start_with_options(&options, |workload| workload.client_options.addresses.truncate(4)).await;
    run.kill_replicas(&["us-2", "us-3"]);
    let client = run.cluster.connect_client(&["eu"]).await.unwrap();
    let key = format!("{GLOBAL_PROBES}:stuck");
    client.fill_slot(&key, 0, "value").await.into_result().unwrap();
    assert_eq!(client.get_final(&key, Duration::from_secs(3)).await.unwrap(), Finality::Pending);

    let command = "replica declare-destroyed --no-cluster-directory us-2 us-3";
    let refusal = run_operator_command(&run.cluster, "us-1", command).await.unwrap_err();
    assert!(refusal.contains("gives up every acknowledged update") && refusal.contains("--yes"));
    assert_eq!(list_member_names(&run, "us-1").await.len(), 6);
    run_operator_command(&run.cluster, "us-1", &format!("{command} --yes")).await.unwrap();
    run_operator_command(&run.cluster, "us-1", "replica accept-loss --yes").await.unwrap();
    assert!(matches!(client.get_final(&key, WAIT_TIMEOUT).await.unwrap(), Finality::Final(_)));

    add_replicas(&mut run, "eu-1", "us", &[("us-4", "us-b"), ("us-5", "us-c")]).await;
    record_removals(&mut run, &["us-2", "us-3"]);
    run.apply_load(2).await;
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuilds_lost_region() {
    let mut options = build_cluster_options(&["eu", "us"], 3);
    options.schema += "\n[keyspaces.us_rounds]\ntype = 'slots(1)'\nhome_region = 'us'\n";
    let mut run = Run::start_with_options(&options, |workload| workload.client_options.addresses.truncate(3)).await;
    run.kill_replicas(&["us"]);
    run_operator_command(&run.cluster, "eu-1", "replica declare-destroyed --no-cluster-directory us-1 us-2 us-3 --yes")
        .await
        .unwrap();
    run_operator_command(&run.cluster, "eu-1", "replica accept-loss --yes").await.unwrap();
    run.wait_for_seal("eu-2", GLOBAL_PROBES).await;
    add_replicas(&mut run, "eu-1", "us", &[("us-4", "us-a"), ("us-5", "us-b"), ("us-6", "us-c")]).await;
    record_removals(&mut run, &["us-1", "us-2", "us-3"]);
    run.wait_for_seal("us-5", GLOBAL_PROBES).await;
    let client = run.cluster.connect_pinned_client("us-5").await.unwrap();
    let error = client.fill_slot("us_rounds:1", 0, "value").await.into_result().unwrap_err();
    assert!(error.message.contains("its home region was declared destroyed"), "{error}");
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fails_no_request_during_rolling_restart() {
    let mut options = build_cluster_options(&["eu", "us"], 3);
    options.schema += "\n[keyspaces.requests]\ntype = 'counter'\n";
    let run = Run::start_with_options(&options, |_| {}).await;
    let is_restarting = AtomicBool::new(true);
    let send_requests = async |region: &str| {
        let (client, mut count) = (run.cluster.connect_client(&[region]).await.unwrap(), 0);
        let counter = format!("requests:{region}");
        while is_restarting.load(Ordering::Relaxed) {
            count += 1;
            let round = format!("{GLOBAL_PROBES}:{region}-{count}");
            client.increment_counter(&counter, 1).await.into_result().unwrap();
            client.fill_slot(&round, 0, "value").await.into_result().unwrap();
            assert_eq!(client.check_at_least(&counter, count, Duration::ZERO).await.unwrap(), Verdict::Yes);
        }
        let last_round = format!("{GLOBAL_PROBES}:{region}-{count}");
        assert!(matches!(client.get_final(&last_round, WAIT_TIMEOUT).await.unwrap(), Finality::Final(_)));
        assert_eq!(client.check_at_least(&counter, count + 1, Duration::ZERO).await.unwrap(), Verdict::NotYetKnown);
    };
    let restart_replicas = async {
        for name in &run.names {
            run_operator_command(&run.cluster, name, "replica check-restart").await.unwrap();
            run.record_fault("restart", &[name]);
            run.cluster.restart_replicas(&[name]).await.unwrap();
            run.get_workload().record_heal();
        }
        is_restarting.store(false, Ordering::Relaxed);
    };
    tokio::join!(send_requests("eu"), send_requests("us"), restart_replicas);
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn exits_on_sigterm_when_no_handover_is_possible() {
    let mut options = build_cluster_options(&["eu", "us"], 3);
    options.config_overrides.push("limits.shutdown_timeout_ms = 3600000".into());
    let run = Run::start_with_options(&options, |_| {}).await;
    run.partition_network(&["eu-1", "eu-2,eu-3,us"]).await;
    run.cluster.stop_replicas(&["eu-1"]).await.unwrap();
    let check = run_operator_command(&run.cluster, "eu-2", "replica check-restart --timeout-seconds 1").await;
    assert!(check.unwrap_err().contains("eu-1"));

    run.record_fault("stop", &["us"]);
    run.cluster.stop_replicas(&["us"]).await.unwrap();
    run.heal_faults().await;
    run.apply_load(2).await;
    run.check_history().await;
}
