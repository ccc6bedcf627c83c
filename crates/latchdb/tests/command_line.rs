//! `latchdb cluster`, `status`, `explain`, `schema` and `demo`, run as a user would.

mod common;

use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};

use common::{BINARY, RespConnection, SCHEMA, WAIT_MS, assert_contains, run_latchdb, start_cluster};
use latchdb_cluster::{Cluster, ClusterOptions, Placement, TestCluster, WAIT_TIMEOUT, acquire_test_slot, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// A working directory with `schema.toml`. Dropping it stops the cluster in its subdirectory `c`.
struct WorkingDirectory(TempDir);

impl WorkingDirectory {
    fn create() -> WorkingDirectory {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("schema.toml"), SCHEMA).unwrap();
        WorkingDirectory(directory)
    }

    fn run_cluster_command(&self, arguments: &str) -> Result<String, String> {
        run_latchdb(self.0.path(), &format!("cluster {arguments} --directory c"))
    }

    fn read_replicas(&self) -> Vec<Value> {
        let manifest: Value =
            serde_json::from_slice(&std::fs::read(self.0.path().join("c/cluster.json")).unwrap()).unwrap();
        manifest["replicas"].as_array().unwrap().clone()
    }
}

impl Drop for WorkingDirectory {
    fn drop(&mut self) {
        let _ = self.run_cluster_command("stop");
    }
}

fn is_listening(address: SocketAddr) -> bool {
    TcpStream::connect(address).is_ok()
}

#[tokio::test]
async fn resumes_a_restored_cluster_only_with_its_own_backup() {
    let _slot = acquire_test_slot().await;
    let directory = WorkingDirectory::create();
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.3.0");
    let start_from = |name: &str| {
        let backup_file = fixtures.join(name).join("cluster.backup");
        directory.run_cluster_command(&format!("start --regions eu --restore {}", backup_file.display()))
    };
    for _ in 0..2 {
        start_from("restored").unwrap();
        directory.run_cluster_command("stop").unwrap();
    }
    assert_contains(&start_from("original").unwrap_err(), "whose restore cannot be changed");
}

#[tokio::test]
async fn manages_a_cluster_through_faults_and_a_full_restart() {
    let _slot = acquire_test_slot().await;
    let directory = WorkingDirectory::create();
    let start =
        "start --regions eu,us --replicas-per-region 3 --schema schema.toml --round-trip-ms 20 --loss-percent 1";
    assert_contains(&directory.run_cluster_command(start).unwrap(), "us-3");
    assert_contains(&directory.run_cluster_command(start).unwrap_err(), "a cluster is running");
    let replicas = directory.read_replicas();
    assert_eq!((replicas.len(), &replicas[4]["name"], &replicas[4]["region"]), (6, &"us-2".into(), &"us".into()));
    assert_eq!(replicas[4]["failure_group"], "us-b");
    assert!(Path::new(replicas[4]["data_directory"].as_str().unwrap()).is_dir());

    let cluster = Cluster::open(Path::new(BINARY), &directory.0.path().join("c")).unwrap();
    let connections = RespConnection::open_all(&cluster).await;
    assert_contains(&directory.run_cluster_command("partition eu us,mars").unwrap_err(), "named \"mars\"");
    assert_contains(&directory.run_cluster_command("partition eu us,eu-1").unwrap_err(), "on two sides");
    directory.run_cluster_command("partition eu us-1,us-2,us-3").unwrap();
    connections[0].retry_update("MAX best:ada 7").await;
    assert_eq!(connections[3].run_command::<Option<i64>>("ATLEAST best:ada 7 WAIT 1000").await, None);
    directory.run_cluster_command("heal").unwrap();
    assert_eq!(connections[3].run_command::<i64>(&format!("ATLEAST best:ada 7 WAIT {WAIT_MS}")).await, 1);

    directory.run_cluster_command("pause us-1").unwrap();
    connections[4].retry_update("MAX best:bob 8").await;
    directory.run_cluster_command("resume us-1").unwrap();
    directory.run_cluster_command("kill eu-2").unwrap();
    assert!(!is_listening(cluster.find_replica("eu-2").unwrap().resp_address));
    assert_contains(&directory.run_cluster_command("list").unwrap(), "stopped");
    directory.run_cluster_command("restart eu-2").unwrap();
    let restarted = &directory.read_replicas()[1];
    assert_eq!(restarted["resp_address"], replicas[1]["resp_address"]);
    assert_ne!(restarted["pid"], replicas[1]["pid"]);
    assert!(cluster.get_status("eu-2", false).await.unwrap().is_ready);

    let digest = cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap().digest;
    directory.run_cluster_command("stop").unwrap();
    assert!(cluster.list_names().unwrap().iter().all(|name| !cluster.is_running(name)));
    assert_contains(&directory.run_cluster_command("start --schema schema.toml").unwrap_err(), "cannot be changed");
    directory.run_cluster_command(start).unwrap();
    assert_eq!(cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap().digest, digest);
}

#[tokio::test]
async fn delivers_updates_in_only_one_direction_of_a_one_way_partition() {
    let cluster = start_cluster(&["eu", "us"]).await;
    run_latchdb(cluster.get_directory(), "cluster partition eu us --one-way --directory .").unwrap();
    let (eu, us) = (RespConnection::open(&cluster, "eu-1").await, RespConnection::open(&cluster, "us-1").await);
    eu.retry_update("MAX best:eu 1").await;
    us.retry_update("MAX best:us 1").await;
    assert_eq!(eu.run_command::<i64>(&format!("ATLEAST best:us 1 WAIT {WAIT_MS}")).await, 1);
    assert_eq!(us.run_command::<Option<i64>>("ATLEAST best:eu 1 WAIT 1000").await, None);
    cluster.heal_network().await.unwrap();
    assert_eq!(cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap().key_count, 2);
}

#[tokio::test]
async fn isolates_flaps_and_destroys_a_region() {
    let cluster = start_cluster(&["eu", "us"]).await;
    let run_action = |action: &str| run_latchdb(cluster.get_directory(), &format!("cluster {action} --directory ."));
    assert_contains(&run_action("isolate eu us").unwrap_err(), "every replica");
    run_action("isolate us --direction inbound").unwrap();
    let (eu, us) = (RespConnection::open(&cluster, "eu-1").await, RespConnection::open(&cluster, "us-1").await);
    eu.retry_update("MAX best:eu 1").await;
    us.retry_update("MAX best:us 1").await;
    assert_eq!(eu.run_command::<i64>(&format!("ATLEAST best:us 1 WAIT {WAIT_MS}")).await, 1);
    assert_eq!(us.run_command::<Option<i64>>("ATLEAST best:eu 1 WAIT 1000").await, None);

    let start = std::time::Instant::now();
    run_action("flap us --cut-ms 200 --healed-ms 100 --count 2").unwrap();
    assert!(start.elapsed().as_millis() >= 500);
    assert_eq!(cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap().key_count, 2);

    run_action("destroy us").unwrap();
    for replica in cluster.load_manifest().unwrap().replicas {
        let is_intact = replica.region == "eu";
        assert_eq!((cluster.is_running(&replica.name), replica.data_directory.exists()), (is_intact, is_intact));
    }
}

#[tokio::test]
async fn gives_a_joining_replica_a_proxy_listener() {
    let cluster = start_cluster(&["eu"]).await;
    let placement = Placement {
        name: "eu-4".into(),
        region: "eu".into(),
        failure_group: "eu-a".into(),
        is_spanning: false,
        shard: 0,
    };
    let replica = cluster.allocate_replica(placement.clone()).await.unwrap();
    assert!(is_listening(replica.peer_address) && !is_listening(replica.resp_address));
    assert_eq!(cluster.list_names().unwrap(), ["eu-1", "eu-2", "eu-3", "eu-4"]);
    assert_contains(&cluster.allocate_replica(placement).await.unwrap_err().to_string(), "in use");
}

#[tokio::test]
async fn resumes_a_cluster_only_with_the_same_overrides() {
    let (_slot, directory) = (acquire_test_slot().await, WorkingDirectory::create());
    let start_cluster = |interval_ms| {
        directory.run_cluster_command(&format!(
            "start --schema schema.toml --set settings.checkpoint_interval_ms={interval_ms}"
        ))
    };
    start_cluster(1000).unwrap();
    directory.run_cluster_command("stop").unwrap();
    assert_contains(&start_cluster(2000).unwrap_err(), "whose set cannot be changed");
    start_cluster(1000).unwrap();
}

#[test]
fn names_the_options_that_the_restore_of_a_spanning_backup_needs() {
    let directory = WorkingDirectory::create();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.4.0/spanning/cluster.backup");
    std::fs::copy(fixture, directory.0.path().join("cluster.backup")).unwrap();
    let error = directory.run_cluster_command("start --restore cluster.backup --regions eu,us").unwrap_err();
    assert_contains(&error, "pass --spanning and 3 or more --regions");
}

#[test]
fn rejects_invalid_start_arguments_without_creating_a_cluster() {
    let directory = WorkingDirectory::create();
    std::fs::write(directory.0.path().join("invalid.toml"), "[keyspaces.x]\ntype = \"register\"").unwrap();
    let occupied = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let occupied_port = format!("--schema schema.toml --base-port {}", occupied.local_addr().unwrap().port());
    for (arguments, expected) in [
        ("--schema absent.toml", "absent.toml"),
        ("--schema invalid.toml", "register"),
        ("--schema /dev/null", "defines no keyspace"),
        ("--schema schema.toml --replicas-per-region 2", "replicas_per_region is 2"),
        ("--schema schema.toml --regions eu,eu", "lists \"eu\" twice"),
        ("--schema schema.toml --regions ../eu", "../eu"),
        ("--schema schema.toml --loss-percent 101", "loss_percent is 101"),
        ("--schema schema.toml --link local:mars=5", "unknown region \"mars\""),
        ("--schema schema.toml --no-proxy --round-trip-ms 5", "need the proxy"),
        ("--schema schema.toml --set settings.absent=1", "absent"),
        ("--schema schema.toml --base-port 0", "port 0"),
        (&occupied_port, "cannot bind"),
    ] {
        assert_contains(&directory.run_cluster_command(&format!("start {arguments}")).unwrap_err(), expected);
        assert!(!directory.0.path().join("c").exists(), "{arguments}");
    }
    assert_contains(&directory.run_cluster_command("heal").unwrap_err(), "cluster.json");
}

#[tokio::test]
async fn reports_status_explains_keys_and_changes_the_schema() {
    let cluster = start_cluster(&["eu"]).await;
    let address = cluster.find_replica("eu-1").unwrap().resp_address;
    let run_admin_command = |command| run_latchdb(cluster.get_directory(), &format!("{command} --address {address}"));
    let read_status = || serde_json::from_str::<Value>(&run_admin_command("status --json").unwrap()).unwrap();
    let connection = RespConnection::open(&cluster, "eu-1").await;

    let empty_status = read_status();
    connection.retry_update("FILL rounds:1 2 ada").await;
    let status = read_status();
    assert_eq!((&empty_status["key_count"], &status["key_count"]), (&0.into(), &1.into()));
    assert_ne!(status["digest"], empty_status["digest"]);
    assert_contains(&run_admin_command("status").unwrap(), status["digest"].as_str().unwrap());
    assert_contains(&run_admin_command("explain rounds:1").unwrap(), "Missing slots: 0-1, 3-63");
    assert_contains(&run_admin_command("explain best:ada").unwrap(), "not sealable");

    std::fs::write(cluster.get_directory().join("laps.toml"), "[keyspaces.laps]\ntype = \"min\"").unwrap();
    assert_contains(&run_admin_command("schema apply laps.toml").unwrap(), "laps");
    assert_contains(&run_admin_command("schema apply laps.toml").unwrap(), "No changes");
    assert_contains(&run_admin_command("schema show").unwrap(), "[keyspaces.laps]");
    connection.retry_update("MIN laps:ada 61").await;
    assert_contains(&run_admin_command("schema retire laps").unwrap_err(), "pass --yes");
    run_admin_command("schema retire laps --yes").unwrap();
    assert_eq!(connection.get_error_code("ATMOST laps:ada 61").await.as_deref(), Some("RETIRED"));

    cluster.kill_replicas(&["eu-1"]).unwrap();
    assert_contains(&run_admin_command("status").unwrap_err(), &address.to_string());
}

#[tokio::test]
async fn names_the_replicas_that_a_closed_round_waits_for() {
    let cluster = start_cluster(&["eu", "us"]).await;
    cluster.partition_network(&["eu", "us"]).await.unwrap();
    let connection = RespConnection::open(&cluster, "eu-1").await;
    for slot_index in 0..64 {
        connection.retry_update(&format!("FILL rounds:1 {slot_index} ada")).await;
    }
    let command = format!("explain rounds:1 --address {}", cluster.find_replica("eu-1").unwrap().resp_address);
    assert_contains(&run_latchdb(cluster.get_directory(), &command).unwrap(), "us-2");
    cluster.heal_network().await.unwrap();
    connection.run_command::<Vec<String>>(&format!("FINAL rounds:1 WAIT {WAIT_MS}")).await;
    assert_eq!(run_latchdb(cluster.get_directory(), &command).unwrap().lines().next(), Some("rounds:1 is final."));
}

#[tokio::test]
async fn needs_a_token_in_a_cluster_with_tls() {
    let options = ClusterOptions { is_secure: true, ..ClusterOptions::new(&["eu"], SCHEMA) };
    let cluster = TestCluster::start(BINARY, &options).await;
    let address = cluster.find_replica("eu-1").unwrap().resp_address;
    let command = format!("status --address {address} --ca-file deployment/ca.pem");
    assert_contains(&run_latchdb(cluster.get_directory(), &command).unwrap_err(), "NOAUTH");
    let command = format!("{command} --token-file deployment/secrets/admin.token");
    assert_contains(&run_latchdb(cluster.get_directory(), &command).unwrap(), "ready");
}

#[tokio::test]
async fn passes_the_demo_and_removes_its_files() {
    let _slot = acquire_test_slot().await;
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(BINARY).arg("demo").env("TMPDIR", directory.path()).output().unwrap();
    let transcript = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{transcript}\n{}", String::from_utf8_lossy(&output.stderr));
    assert_contains(&transcript, "checks passed");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn leaves_no_process_behind_when_the_demo_is_interrupted_or_killed() {
    let _slot = acquire_test_slot().await;
    for signal in [Signal::INT, Signal::KILL] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new(BINARY);
        let mut demo = command.arg("demo").env("TMPDIR", directory.path()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
        lines.find(|line| line.as_ref().unwrap().contains("replicas are ready")).unwrap().unwrap();
        let cluster_directory = directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
        // Each process holds the lock on its pid file until it exits.
        let pid_paths = cluster_directory.join("pids").read_dir().unwrap().map(|entry| entry.unwrap().path());
        let pid_files: Vec<_> = pid_paths.map(|path| std::fs::File::open(path).unwrap()).collect();
        assert_eq!(pid_files.iter().filter(|file| file.try_lock_shared().is_err()).count(), 13);

        kill_process(Pid::from_child(&demo), signal).unwrap();
        assert!(!demo.wait().unwrap().success());
        wait_until("every process exits", async || pid_files.iter().try_for_each(|file| file.try_lock_shared())).await;
        assert!(!cluster_directory.exists());
    }
}
