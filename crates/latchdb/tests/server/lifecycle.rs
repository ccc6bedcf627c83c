//! Initialization, start-up checks and shutdown.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use latchdb_cluster::{WAIT_TIMEOUT, wait_until};
use tempfile::TempDir;

use crate::clients::{RawConnection, wait_for_waiting_requests};
use crate::common::{assert_contains, run_latchdb};
use crate::{SCHEMA, start_cluster};

const INIT: &str = "init --topology topology.toml --schema schema.toml --output-directory out";

/// Returns a topology whose replicas would bind `0.0.0.0`. Its host names are reserved, and no test resolves them.
fn format_topology() -> String {
    let format_replica = |index| {
        format!(
            "[[replicas]]\nname = 'eu-{index}'\nregion = 'eu'\nfailure_group = 'zone-{index}'\n\
             peer_address = 'db{index}.invalid:7400'\nresp_address = 'db{index}.invalid:7379'\n\
             http_address = 'db{index}.invalid:7380'\n"
        )
    };
    (1..=3).map(format_replica).collect()
}

fn create_working_directory(topology: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("topology.toml"), topology).unwrap();
    fs::write(directory.path().join("schema.toml"), SCHEMA).unwrap();
    directory
}

#[test]
fn init_keeps_secrets_private_and_never_overwrites_a_cluster() {
    let directory = create_working_directory(&format_topology());
    let report = run_latchdb(directory.path(), INIT).unwrap();
    assert_contains(&report, "out/replicas/eu-3");
    let output_directory = directory.path().join("out");
    for name in ["secrets/ca.key", "secrets/admin.token", "replicas/eu-1/replica.key"] {
        assert_eq!(fs::metadata(output_directory.join(name)).unwrap().permissions().mode() & 0o077, 0, "{name}");
    }
    assert!(!report.contains(fs::read_to_string(output_directory.join("secrets/admin.token")).unwrap().trim()));

    let genesis = fs::read(output_directory.join("genesis.json")).unwrap();
    assert_contains(&run_latchdb(directory.path(), INIT).unwrap_err(), "not empty");
    assert_eq!(fs::read(output_directory.join("genesis.json")).unwrap(), genesis);
}

#[test]
fn init_names_the_error_in_a_topology_and_writes_nothing() {
    for (original, replacement, expected_error) in [
        ("'eu-2'", "'../eu-2'", "name must have"),
        ("'eu-2'", "'eu-1'", "eu-1"),
        ("'zone-2'", "'zone-1'", "failure group"),
        ("db2.invalid:7379", "db2.invalid", "resp_address \"db2.invalid\" is not a host:port"),
        ("db2.invalid:7400", "0.0.0.0:7400", "peer_address \"0.0.0.0:7400\""),
        ("db2.invalid:7380", "db1.invalid:7380", "is used twice"),
        (
            "[[replicas]]\nname = 'eu-1'",
            "load_balancer_hosts = ['lb:1']\n[[replicas]]\nname = 'eu-1'",
            "without a port",
        ),
        ("region", "zone", "unknown field `zone`"),
    ] {
        let directory = create_working_directory(&format_topology().replace(original, replacement));
        assert_contains(&run_latchdb(directory.path(), INIT).unwrap_err(), expected_error);
        assert!(!directory.path().join("out").exists());
    }
}

#[test]
fn serve_refuses_an_insecure_listener_or_another_replicas_certificate() {
    let directory = create_working_directory(&format_topology());
    run_latchdb(directory.path(), INIT).unwrap();
    let replica_directory = directory.path().join("out/replicas/eu-1");
    // Without its genesis file the replica stops before it binds an address, whatever the checks decide.
    fs::remove_file(replica_directory.join("genesis.json")).unwrap();
    let original: toml::Table = fs::read_to_string(replica_directory.join("latchdb.toml")).unwrap().parse().unwrap();
    let run_serve = |config: &toml::Table, flags: &str| {
        fs::write(replica_directory.join("latchdb.toml"), config.to_string()).unwrap();
        run_latchdb(&replica_directory, &format!("serve --config .{flags}")).unwrap_err()
    };

    assert_contains(&run_serve(&original, ""), "genesis.json");
    for key in ["peer_tls", "client_tls", "tokens_file"] {
        let mut config = original.clone();
        config.remove(key).unwrap();
        assert_contains(&run_serve(&config, ""), &format!("is not a loopback address and {key} is not configured"));
        assert_contains(&run_serve(&config, " --allow-insecure"), "genesis.json");
    }
    for name in ["replica.pem", "replica.key"] {
        fs::copy(replica_directory.join("../eu-2").join(name), replica_directory.join(name)).unwrap();
    }
    assert_contains(&run_serve(&original, ""), "not usable as the peer certificate of replica \"eu-1\"");
}

#[tokio::test]
async fn serve_refuses_a_data_directory_that_is_in_use() {
    let cluster = start_cluster().await;
    let replica_directory = cluster.open_deployment().unwrap().get_replica_directory("eu-1");
    assert_contains(&run_latchdb(&replica_directory, "serve --config .").unwrap_err(), "locked by another process");
    assert_eq!(RawConnection::open(&cluster, "eu-1").run_command("MAX best:a 1"), "+OK");
}

#[tokio::test]
async fn sigterm_answers_waiting_queries_and_hands_over_streams() {
    let cluster = start_cluster().await;
    let mut connection = RawConnection::open(&cluster, "eu-1");
    connection.send_bytes("SESSION NEW\r\nMAX best:a 1\r\nATLEAST best:a 2 WAIT 3600000\r\nPING\r\n");
    wait_for_waiting_requests(&cluster, "eu-1", 1).await;
    cluster.stop_replicas(&["eu-1"]).await.unwrap();
    assert_eq!(
        connection.read_until_closed(),
        "+OK\r\n+OK\r\n-REFUSED the replica is shutting down [reason=shutting_down]\r\n+PONG\r\n"
    );
    let log = fs::read_to_string(cluster.get_log_path("eu-1")).unwrap();
    assert!(log.contains("replica stopped") && !log.contains("not handed over"), "{log}");
}

#[tokio::test]
async fn rolling_restart_fails_no_update() {
    let cluster = start_cluster().await;
    let client = cluster.connect_client(&["eu"]).await.unwrap();
    let (increment_count, is_finished) = (AtomicU64::new(0), AtomicBool::new(false));
    let send_increments = async || {
        while !is_finished.load(Ordering::Relaxed) {
            client.increment_counter("shots:a", 1).await.into_result().unwrap();
            increment_count.fetch_add(1, Ordering::Relaxed);
        }
    };
    let restart_replicas = async {
        for name in cluster.list_names().unwrap() {
            wait_until("a restart is safe", async || {
                cluster.get_status(&name, false).await.unwrap().restart_blocker.map_or(Ok(()), Err)
            })
            .await;
            cluster.stop_replicas(&[&name]).await.unwrap();
            cluster.spawn_replicas(&[&name]).await.unwrap();
            cluster.wait_until_ready(&[&name], WAIT_TIMEOUT).await.unwrap();
        }
        is_finished.store(true, Ordering::Relaxed);
    };
    tokio::join!(send_increments(), send_increments(), restart_replicas);

    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    let mut connection = RawConnection::open(&cluster, "eu-1");
    let count = increment_count.into_inner();
    let replies =
        ["SESSION NEW".to_owned(), format!("ATLEAST shots:a {count}"), format!("ATLEAST shots:a {}", count + 1)];
    assert_eq!(replies.map(|command| connection.run_command(&command)), ["+OK", ":1", "$-1"]);
}
