//! Backups under load, and clusters that start from them.

use std::time::Duration;

use latchdb_client::{AdminRequest, AdminResponse, ErrorCode, Finality, Target, Verdict};
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

use crate::disk::wipe_disk;
use crate::operator::{add_replicas, run_operator_command};
use crate::run::{BINARY, GLOBAL_PROBES, Run, build_cluster_options, count_state_deltas};

const LEDGER_SCHEMA: &str = "\n[keyspaces.ledger]\ntype = 'counter'\n";

#[tokio::test(flavor = "multi_thread")]
async fn backs_up_updates_that_another_region_has_just_acknowledged() {
    let mut options = build_cluster_options(&["eu", "us"], 3);
    options.schema += LEDGER_SCHEMA;
    options.conditions.round_trip_ms = 400;
    let run = Run::start_with_options(&options, |_| {}).await;
    let client = run.cluster.connect_client(&["us"]).await.unwrap();
    for count in 1..=3 {
        client.increment_counter("ledger:a", 1).await.into_result().unwrap();
        let output = run_operator_command(&run.cluster, "eu-1", &format!("backup {count}.backup")).await.unwrap();
        assert!(!output.contains("warning"));
        let command = format!("export --backup-file {count}.backup --keyspace ledger");
        let rows = run_operator_command(&run.cluster, "eu-1", &command).await.unwrap();
        assert!(rows.contains(&format!(r#"{{"key":"ledger:a","value":"{count}","state":"open"}}"#)));
    }

    run.partition_network(&["eu", "us"]).await;
    let output = run_operator_command(&run.cluster, "eu-1", "backup partitioned.backup --allow-incomplete").await;
    assert!(output.unwrap().contains("the logs of us-1, us-2, us-3 are unreachable"));
    run_operator_command(&run.cluster, "eu-1", "backup strict.backup --timeout-seconds 5").await.unwrap_err();
    let entries = std::fs::read_dir(run.cluster.get_directory()).unwrap();
    let names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    let has_file = |part: &str| names.iter().any(|name| name.contains(part));
    assert!(has_file("partitioned.backup") && !has_file("strict.backup") && !has_file(".partial"), "{names:?}");
    run.heal_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restores_cluster_that_keeps_guarantees_and_repairs_wiped_replica() {
    let directory = tempfile::tempdir().unwrap();
    let backup_file = directory.path().join("source.backup");
    let mut source = Run::start_in_regions(&["eu", "us"]).await;
    // The catalog then holds a member, an activation and a retirement, each of which a restore must translate.
    add_replicas(&mut source, "eu-1", "eu", &[("eu-4", "eu-a")]).await;
    let trigger = "triggers.probe_sealed = { outcome = 'sealed', groups = ['late'] }";
    let schema = format!("[keyspaces.{GLOBAL_PROBES}]\ntype = 'slots(1)'\n{trigger}{LEDGER_SCHEMA}");
    std::fs::write(source.cluster.get_directory().join("added-schema.toml"), schema).unwrap();
    let apply_schema =
        async || run_operator_command(&source.cluster, "eu-1", "schema apply added-schema.toml --no-backfill").await;
    wait_until("the schema is applied", apply_schema).await;
    source.get_workload().retire_keyspace().await;
    let client = source.cluster.connect_client(&["us"]).await.unwrap();
    let sealed_key = format!("{GLOBAL_PROBES}:restored");
    client.increment_counter("ledger:a", 7).await.into_result().unwrap();
    client.fill_slot(&sealed_key, 0, "value").await.into_result().unwrap();
    run_operator_command(&source.cluster, "eu-2", &format!("backup {}", backup_file.display())).await.unwrap();
    let (source_session, source_id) =
        (client.export_session(), source.cluster.open_deployment().unwrap().get_genesis().cluster_id);
    source.check_history().await;

    // The order of the regions differs from the source, and the keyspaces of the workload are new.
    let options = ClusterOptions {
        regions: vec!["us".into(), "eu".into()],
        backup_file: Some(backup_file),
        has_proxy: false,
        conditions: Default::default(),
        ..build_cluster_options(&["eu"], 3)
    };
    let run = Run::start_with_options(&options, |workload| workload.run_name = "restored".into()).await;
    run_operator_command(&run.cluster, "us-1", "replica accept-loss --yes").await.unwrap();
    assert_ne!(run.cluster.open_deployment().unwrap().get_genesis().cluster_id, source_id);
    assert_eq!(run.cluster.get_status("us-1", false).await.unwrap().members.len(), 6);
    run.wait_until_repaired().await;
    run.kill_replicas(&["us-2"]);
    wipe_disk(&run, "us-2");
    run.heal_faults().await;
    run.cluster.wait_until_ready(&["us-2"], WAIT_TIMEOUT).await.unwrap();

    let client = run.cluster.connect_client(&["us-2"]).await.unwrap();
    assert!(client.import_session(&source_session).is_err());
    client.increment_counter("ledger:a", 1).await.into_result().unwrap();
    assert_eq!(client.check_at_least("ledger:a", 8, Duration::ZERO).await.unwrap(), Verdict::Yes);
    assert_eq!(client.check_at_least("ledger:a", 9, Duration::ZERO).await.unwrap(), Verdict::NotYetKnown);
    assert!(matches!(client.get_final(&sealed_key, WAIT_TIMEOUT).await.unwrap(), Finality::Final(_)));
    let mut consumer = client.create_feed_consumer(latchdb_client::FeedOptions::new("probe_sealed", "late"));
    assert_eq!(consumer.receive_events(WAIT_TIMEOUT).await.unwrap()[0].key, sealed_key.as_bytes());
    assert!(count_state_deltas(&run.check_history().await) > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn restores_digest_and_repairs_wiped_replica_of_idle_cluster() {
    let source = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], LEDGER_SCHEMA)).await;
    let client = source.connect_client(&["eu"]).await.unwrap();
    // Enough keys for a backup of several replies.
    for start in (0..150_000).step_by(10_000) {
        let mut batch = latchdb_client::UpdateBatch::default();
        for index in start..start + 10_000u64 {
            let key = format!("ledger:{:x}-player", index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            batch.push_increment(key.as_bytes(), latchdb_client::Path::ROOT, index + 1).unwrap();
        }
        client.submit_updates(batch).await.into_result().unwrap();
    }
    let expected = source.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    assert!(run_operator_command(&source, "eu-3", "backup idle.backup").await.unwrap().contains("150000 keys"));
    assert!(run_operator_command(&source, "eu-3", "backup idle.backup").await.unwrap_err().contains("exists"));

    let backup_file = Some(source.get_directory().join("idle.backup"));
    let restored =
        source.start_sibling(BINARY, &ClusterOptions { backup_file, ..ClusterOptions::new(&["eu"], "") }).await;
    assert_eq!(restored.wait_until_converged(WAIT_TIMEOUT).await.unwrap().digest, expected.digest);
    restored.kill_replicas(&["eu-1"]).unwrap();
    std::fs::remove_dir_all(restored.find_replica("eu-1").unwrap().data_directory).unwrap();
    restored.restart_replicas(&["eu-1"]).await.unwrap();
    let status = restored.get_status("eu-1", true).await.unwrap();
    assert_eq!((status.digest, status.counters.digest_mismatches), (expected.digest, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn cancels_scans_of_clients_that_vanish() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], LEDGER_SCHEMA)).await;
    let client = cluster.connect_pinned_client("eu-1").await.unwrap();
    let begin_backup = async || {
        client
            .send_admin_request(AdminRequest::BeginBackup {
                allow_incomplete: false,
                is_spanning_only: false,
                base_position: None,
            })
            .await
    };
    let Ok(AdminResponse::BackupStarted { backup_id, .. }) = begin_backup().await else { panic!("no backup started") };
    begin_backup().await.unwrap();
    assert_eq!(begin_backup().await.unwrap_err().code, ErrorCode::Overloaded);
    wait_until("an abandoned scan is cancelled", begin_backup).await;
    let error = client.send_admin_request(AdminRequest::ReadBackup { backup_id, chunk_index: 0 }).await.unwrap_err();
    assert!(error.message.contains("is not running"), "{error}");
}

/// A column of the region that is left out must neither be lost nor be taken over by a region that is added later.
#[tokio::test(flavor = "multi_thread")]
async fn restores_counters_into_fewer_regions() {
    let schema = format!("{LEDGER_SCHEMA}[keyspaces.teams]\ntype = 'map(record(best: max, shots: counter))'\n");
    let directory = tempfile::tempdir().unwrap();
    let backup_file = directory.path().join("source.backup");
    let add_everywhere = async |cluster: &TestCluster, regions: &[&str], amount| {
        for region in regions {
            let client = cluster.connect_client(&[region]).await.unwrap();
            for target in [Target::new("ledger:a"), Target::new("teams:a").at("ada").at("shots")] {
                client.increment_counter(target, amount).await.into_result().unwrap();
            }
        }
    };
    let source = TestCluster::start(BINARY, &ClusterOptions::new(&["ap", "us"], &schema)).await;
    add_everywhere(&source, &["ap", "us"], 300).await;
    run_operator_command(&source, "ap-1", &format!("backup {}", backup_file.display())).await.unwrap();
    drop(source);

    let options = ClusterOptions { backup_file: Some(backup_file), ..build_cluster_options(&["eu"], 3) };
    let mut run = Run::start_with_options(&options, |_| {}).await;
    run_operator_command(&run.cluster, "eu-1", "replica accept-loss --yes").await.unwrap();
    add_replicas(&mut run, "eu-1", "us", &[("us-1", "us-a"), ("us-2", "us-b"), ("us-3", "us-c")]).await;
    add_everywhere(&run.cluster, &["eu", "us"], 1).await;
    let rows = run_operator_command(&run.cluster, "us-2", "export --keyspace ledger --keyspace teams").await.unwrap();
    assert!(rows.contains(r#"{"key":"ledger:a","value":"602","#));
    assert!(rows.contains(r#"{"key":"teams:a","path":["ada","shots"],"value":"602","#));
    run.check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_command_leaves_no_file_under_its_final_name() {
    let cluster = TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], "[keyspaces.best]\ntype = 'max'")).await;
    let rows: String =
        (0..2_000u64).map(|index| format!("best:{:x},1\n", index.wrapping_mul(u64::MAX / 7919))).collect();
    std::fs::write(cluster.get_directory().join("rows.csv"), format!("key,value\n{rows}")).unwrap();
    run_operator_command(&cluster, "eu-1", "import rows.csv").await.unwrap();
    let address = cluster.find_replica("eu-1").unwrap().resp_address;
    for (command, name) in [("export --output-file", "all.csv"), ("backup", "all.backup")] {
        // The file size limit ends the process with a signal during a write.
        let script = format!("ulimit -c 0; ulimit -f 4; exec \"$0\" {command} {name} --address {address}");
        let mut shell = tokio::process::Command::new("sh");
        let status = shell.args(["-c", &script, BINARY]).current_dir(cluster.get_directory()).status().await.unwrap();
        assert!(!status.success() && !cluster.get_directory().join(name).exists(), "{command}: {status}");
        run_operator_command(&cluster, "eu-1", &format!("{command} {name}")).await.unwrap();
        let error = run_operator_command(&cluster, "eu-1", &format!("{command} {name}")).await.unwrap_err();
        assert!(error.contains("exists, and is not overwritten"), "{error}");
    }
}
