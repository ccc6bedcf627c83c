//! What a backup contains during faults, and what a restored cluster may answer.

use latchdb_cluster::{Cluster, ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};

use crate::common::{BINARY, RespConnection, SCHEMA, WAIT_MS, assert_contains, start_cluster};
use crate::operator::run_operator_command;

const SEALABLE_SCHEMA: &str = "
[keyspaces.scores]
type = 'tally'
sealable = true
[keyspaces.local]
type = 'slots(1)'
home_region = 'eu'
";

async fn wait_until_final(connection: &RespConnection, key: &str) {
    assert_ne!(connection.run_command::<redis::Value>(&format!("FINAL {key} WAIT {WAIT_MS}")).await, redis::Value::Nil);
}

async fn assert_conflicts(connection: &RespConnection) {
    for key in ["rounds:closed", "rounds:open"] {
        assert_eq!(connection.get_error_code(&format!("FINAL {key} WAIT {WAIT_MS}")).await.unwrap(), "CONFLICT");
    }
}

async fn has_suspension_alarm(cluster: &Cluster, name: &str) -> bool {
    cluster.get_status(name, false).await.unwrap().alarms.iter().any(|alarm| alarm.contains("accept-loss"))
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_cluster_holds_finality_and_accepts_replays_until_loss_is_accepted() {
    let live =
        TestCluster::start(BINARY, &ClusterOptions::new(&["eu", "us"], &[SCHEMA, SEALABLE_SCHEMA].concat())).await;
    let (eu, us) = (RespConnection::open(&live, "eu-1").await, RespConnection::open(&live, "us-1").await);
    for index in 0..63 {
        eu.retry_update(&format!("FILL rounds:closed {index} same")).await;
        eu.retry_update(&format!("FILL rounds:open {index} same")).await;
    }
    eu.retry_update("SEAL scores:final").await;
    wait_until_final(&eu, "scores:final").await;
    live.partition_network(&["eu", "us"]).await.unwrap();
    for update in ["FILL rounds:closed 63 eu", "SEAL scores:closed", "FILL local:final 0 eu"] {
        eu.retry_update(update).await;
    }
    wait_until_final(&eu, "local:final").await;
    run_operator_command(&live, "eu-1", "backup side.backup --allow-incomplete").await.unwrap();
    let lost_updates =
        ["FILL rounds:open 63 eu", "FILL rounds:open 63 us", "FILL rounds:closed 63 us", "TALLY scores:closed match"];
    for (connection, update) in [&eu, &us, &us, &us].into_iter().zip(lost_updates) {
        connection.retry_update(update).await;
    }
    live.heal_network().await.unwrap();
    assert_conflicts(&eu).await;
    live.kill_replicas(&["eu", "us"]).unwrap();

    let backup_file = Some(live.get_directory().join("side.backup"));
    let restored =
        live.start_sibling(BINARY, &ClusterOptions { backup_file, ..ClusterOptions::new(&["eu"], "") }).await;
    // A schema change is final only once the watermark has passed every restored key.
    std::fs::write(restored.get_directory().join("added.toml"), "keyspaces.added.type = 'max'").unwrap();
    run_operator_command(&restored, "eu-1", "schema apply added.toml").await.unwrap();
    restored.kill_replicas(&["eu-2"]).unwrap();
    std::fs::remove_dir_all(restored.find_replica("eu-2").unwrap().data_directory).unwrap();
    restored.restart_replicas(&["eu-2"]).await.unwrap();
    assert_contains(&run_operator_command(&restored, "eu-1", "replica accept-loss").await.unwrap_err(), "--yes");
    for connection in RespConnection::open_all(&restored).await {
        assert_eq!(connection.run_command::<Option<Vec<String>>>("FINAL rounds:closed").await, None);
        assert!(!connection.is_at_least("scores:closed", 1).await);
        assert_eq!(connection.read_feed("round_sealed", "brackets", 0).await, []);
        assert_eq!(connection.run_command::<Vec<String>>("FINAL local:final").await, ["eu"]);
        assert_eq!(connection.get_error_code("TALLY scores:final late").await.unwrap(), "SEALED");
        assert!(has_suspension_alarm(&restored, &connection.replica_name).await);
    }
    assert_contains(&run_operator_command(&restored, "eu-1", "explain rounds:closed").await.unwrap(), "accept-loss");
    let rows = run_operator_command(&restored, "eu-1", "export --keyspace scores").await.unwrap();
    assert_contains(&rows, r#"{"key":"scores:closed","value":"0","state":"open","tally_total":"0"}"#);

    let connection = RespConnection::open(&restored, "eu-2").await;
    for update in lost_updates {
        connection.retry_update(update).await;
    }
    for _ in 0..2 {
        run_operator_command(&restored, "eu-3", "replica accept-loss --yes").await.unwrap();
    }
    restored.restart_replicas(&["eu"]).await.unwrap();
    for connection in RespConnection::open_all(&restored).await {
        assert_conflicts(&connection).await;
        assert_eq!(connection.run_command::<i64>(&format!("FINAL scores:closed WAIT {WAIT_MS}")).await, 1);
        let name = &connection.replica_name;
        wait_until("the alarm ends", async || (!has_suspension_alarm(&restored, name).await).then_some(()).ok_or(name))
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fails_or_marks_its_file_when_two_failure_groups_are_unreachable() {
    let cluster = start_cluster(&["eu", "us"]).await;
    let run_command = async |command: &str| run_operator_command(&cluster, "eu-1", command).await;
    cluster.kill_replicas(&["us-1"]).unwrap();
    run_command("backup complete.backup").await.unwrap();
    run_command("export --backup-file complete.backup").await.unwrap();
    cluster.kill_replicas(&["us-2"]).unwrap();
    for (command, name) in [("backup", "part.backup"), ("export --output-file", "part.csv")] {
        let error = run_command(&format!("{command} {name} --timeout-seconds 5")).await.unwrap_err();
        assert_contains(&error, "us-1, us-2");
        assert!(!cluster.get_directory().join(name).exists());
        assert_contains(&run_command(&format!("{command} {name} --allow-incomplete")).await.unwrap(), "incomplete");
    }
    assert_contains(&run_command("import part.csv").await.unwrap_err(), "marked as incomplete");
    assert_contains(&run_command("export --backup-file part.backup").await.unwrap_err(), "--allow-incomplete");
    let rows = run_command("export --backup-file part.backup --allow-incomplete").await.unwrap();
    assert!(rows.starts_with(r#"{"key":"","state":"incomplete"}"#), "{rows}");
}

/// Kills `names` before any holder has logged that the last batch is committed.
async fn write_and_kill(cluster: &Cluster, names: &[&str]) {
    let client = cluster.connect_pinned_client("eu-1").await.unwrap();
    RespConnection::open(cluster, "eu-1").await.retry_update("TALLY wins:ada match").await;
    for amount in [5, 7] {
        client.increment_counter("shots:ada", amount).await.into_result().unwrap();
    }
    cluster.kill_replicas(names).unwrap();
}

async fn assert_complete_backup(cluster: &Cluster, started_names: &[&str], source: &str) {
    cluster.spawn_replicas(started_names).await.unwrap();
    cluster.wait_until_responding(started_names, WAIT_TIMEOUT).await.unwrap();
    assert_contains(&run_operator_command(cluster, source, "backup all.backup").await.unwrap(), "Wrote 2 keys");
    let rows = run_operator_command(cluster, source, "export --backup-file all.backup").await.unwrap();
    assert_contains(&rows, r#"{"key":"shots:ada","value":"12","#);
}

#[tokio::test(flavor = "multi_thread")]
async fn backs_up_updates_that_only_the_logs_of_restarted_holders_have() {
    let cluster = start_cluster(&["eu", "us"]).await;
    cluster.partition_network(&["eu-1,eu-2", "eu-3,us"]).await.unwrap();
    let restarted_names = ["eu-1", "eu-2", "us-1", "us-2", "us-3"];
    write_and_kill(&cluster, &restarted_names).await;
    cluster.partition_network(&["eu-1,eu-2", "eu-3"]).await.unwrap();
    assert_complete_backup(&cluster, &restarted_names, "us-1").await;

    let backup_file = Some(cluster.get_directory().join("all.backup"));
    let restored =
        cluster.start_sibling(BINARY, &ClusterOptions { backup_file, ..ClusterOptions::new(&["eu"], "") }).await;
    assert_contains(&run_operator_command(&restored, "eu-1", "export").await.unwrap(), r#""shots:ada","value":"12","#);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_restarted_mirrors_give_only_a_marked_backup() {
    let (cluster, mirrors) = (start_cluster(&["eu"]).await, ["eu-2", "eu-3"]);
    write_and_kill(&cluster, &["eu"]).await;
    cluster.spawn_replicas(&mirrors).await.unwrap();
    cluster.wait_until_responding(&mirrors, WAIT_TIMEOUT).await.unwrap();
    let run_command = async |command: &str| run_operator_command(&cluster, "eu-3", command).await;
    let error = run_command("backup all.backup --timeout-seconds 5").await.unwrap_err();
    assert_contains(&error, "the logs of eu-1 are unreachable or lost");
    assert_contains(&run_command("backup all.backup --allow-incomplete").await.unwrap(), "Wrote 2 keys");
    let rows = run_command("export --backup-file all.backup --allow-incomplete").await.unwrap();
    assert_contains(&rows, r#"{"key":"shots:ada","value":"12","#);

    cluster.kill_replicas(&["eu-2"]).unwrap();
    std::fs::remove_dir_all(cluster.find_replica("eu-2").unwrap().data_directory).unwrap();
    cluster.spawn_replicas(&mirrors).await.unwrap();
    cluster.wait_until_responding(&mirrors, WAIT_TIMEOUT).await.unwrap();
    let error = run_operator_command(&cluster, "eu-3", "backup part.backup --timeout-seconds 5").await.unwrap_err();
    assert_contains(&error, "the logs of eu-1, eu-2 are unreachable or lost");
}
