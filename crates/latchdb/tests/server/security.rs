//! TLS, access tokens and rights.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use latchdb_client::{Client, UpdateBatch};
use latchdb_cluster::{Cluster, ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};
use latchdb_command::{ErrorCode, Operation, Path, Update};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::build_options;
use crate::clients::{HttpClient, RawConnection, run_redis_cli};
use crate::common::{BINARY, assert_contains, run_latchdb};

pub async fn start_secure_cluster() -> TestCluster {
    TestCluster::start(BINARY, &ClusterOptions { is_secure: true, ..build_options() }).await
}

pub fn read_secret(cluster: &Cluster, token_name: &str) -> String {
    fs::read_to_string(cluster.open_deployment().unwrap().get_token_path(token_name)).unwrap().trim().to_owned()
}

fn get_replica_directory(cluster: &Cluster) -> PathBuf {
    cluster.open_deployment().unwrap().get_replica_directory("eu-1")
}

/// Sends SIGHUP to `eu-1`, and waits until it has logged `expected_message` once more.
async fn reload_credentials(cluster: &Cluster, expected_message: &str) {
    let count_messages = || fs::read_to_string(cluster.get_log_path("eu-1")).unwrap().matches(expected_message).count();
    let initial_count = count_messages();
    let pid = cluster.find_replica("eu-1").unwrap().pid.unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
    wait_until(expected_message, async || (count_messages() > initial_count).then_some(()).ok_or("not logged")).await;
}

/// Returns the secret of a new token at `eu-1`.
async fn create_token(cluster: &Cluster, grants: &str) -> String {
    let arguments = format!("token --tokens-file tokens.toml --name limited {grants}");
    let secret = run_latchdb(&get_replica_directory(cluster), &arguments).unwrap().trim().to_owned();
    reload_credentials(cluster, "reloaded").await;
    secret
}

async fn connect_client(cluster: &Cluster, secret: &str) -> Client {
    let mut options = cluster.get_client_options(&["eu-1"]).unwrap();
    options.auth_token = Some(secret.to_owned());
    Client::connect(options).await.unwrap()
}

/// Runs each command after `AUTH`, and compares the first word of its reply.
#[track_caller]
fn assert_replies(cluster: &Cluster, secret: &str, cases: &[(&str, &str)]) {
    for (command, expected) in cases {
        let lines = run_redis_cli(cluster, &[], &format!("AUTH {secret}\nSESSION NEW\n{command}\n"));
        assert_eq!(lines[2].split(' ').next().unwrap(), *expected, "{command}: {lines:?}");
    }
}

#[tokio::test]
async fn requires_tls_and_a_valid_token_and_logs_no_secret() {
    let cluster = start_secure_cluster().await;
    let secret = read_secret(&cluster, "application");
    let script = format!(
        "PING\nMAX best:a 1\nAUTH {secret}x\nHELLO 3\nAUTH default {secret}\nMAX best:a 2\nRESET\nMAX best:a 3\n"
    );
    let lines = run_redis_cli(&cluster, &[], &script);
    let first_words: Vec<_> = lines.iter().map(|line| line.split(' ').next().unwrap()).collect();
    assert_eq!(first_words, ["NOAUTH", "NOAUTH", "NOAUTH", "NOAUTH", "OK", "OK", "RESET", "NOAUTH"]);
    let mut cleartext = RawConnection::open(&cluster, "eu-1");
    assert!(!cleartext.run_command(&format!("AUTH {secret}")).contains("OK"));

    let anonymous = HttpClient::new(&cluster, "eu-2");
    for path in ["/metrics", "/status", "/v1/feeds/prize/payer?after=new"] {
        assert_eq!([anonymous.get_text(path).0, anonymous.with_token("wrong").get_text(path).0], [401; 2], "{path}");
    }
    for path in ["/v1/updates", "/v1/queries", "/v1/writers", "/v1/admin"] {
        assert_eq!(anonymous.post_json(path, "{}").0, 401, "{path}");
    }
    assert_eq!([anonymous.get_text("/health").0, anonymous.get_text("/ready").0], [200; 2]);
    let metrics = anonymous.with_token(&read_secret(&cluster, "monitor")).get_text("/metrics").1;
    assert_contains(&metrics, "latchdb_failed_authentications_total 3\n");

    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    let build_query = |threshold| json!({"command": "atleast", "key": "best:a", "threshold": threshold});
    let queries = json!({"queries": [build_query(2), build_query(3)], "after": "new"});
    let (_, reply) = anonymous.with_token(&secret).post_json("/v1/queries", queries);
    assert_eq!(reply["results"], json!([{"status": "yes"}, {"status": "not_yet_known"}]));

    let tokens_file = get_replica_directory(&cluster).join("tokens.toml");
    assert!(!fs::read_to_string(&tokens_file).unwrap().contains(&secret));
    fs::write(tokens_file, format!("[[tokens]]\nname = \"pasted\"\nsha256 = \"{secret}\"\n")).unwrap();
    reload_credentials(&cluster, "line 3 is invalid").await;
    assert_replies(&cluster, &secret, &[("PING", "PONG")]);
    for name in cluster.list_names().unwrap() {
        assert!(!fs::read_to_string(cluster.get_log_path(&name)).unwrap().contains(&secret));
    }
}

#[tokio::test]
async fn enforces_rights_per_keyspace_on_every_interface() {
    let cluster = start_secure_cluster().await;
    let secret = create_token(&cluster, "--grant wins=read --grant best=write --grant board=seal,admin").await;
    assert_replies(
        &cluster,
        &secret,
        &[
            ("MAX best:a 1", "OK"),
            ("TALLY wins:a e", "NOPERM"),
            ("MAX board:a 1 AT ada", "NOPERM"),
            ("SEAL best:a", "NOPERM"),
            ("SEAL board:a", "OK"),
            ("PROGRESS wins:a", "0"),
            ("ATLEAST best:a 1", "NOPERM"),
            ("FINAL board:a", "NOPERM"),
            ("ANYOF 2 ATLEAST wins:a 1 ATLEAST best:a 1", "NOPERM"),
            ("FEED round_sealed brackets", "NOPERM"),
            ("FEED undefined payer", "NOPERM"),
            ("FEEDACK prize payer wins:a", "NOPERM"),
            ("EXPLAIN rounds:1", "NOPERM"),
            (r#"ADMIN '{"request": "get_status", "include_digest": true}'"#, "NOPERM"),
            (r#"ADMIN '{"request": "remove_replica", "name": "eu-3"}'"#, "NOPERM"),
            (r#"ADMIN '{"request": "retire_keyspace", "keyspace": "best"}'"#, "NOPERM"),
        ],
    );
    assert_replies(&cluster, &read_secret(&cluster, "monitor"), &[("WRITER", "NOPERM"), ("PROGRESS wins:a", "NOPERM")]);
    let apply_schema = r#"ADMIN '{"request": "apply_schema", "schema": ""}'"#;
    assert_replies(&cluster, &read_secret(&cluster, "application"), &[(apply_schema, "NOPERM")]);

    let mut batch = UpdateBatch::default();
    for (key, operation) in [
        ("board:b", Operation::Max(1)),
        ("best:b", Operation::Max(1)),
        ("best:b", Operation::Seal),
        ("best:b", Operation::Min(1)),
        ("best:c", Operation::Max(1)),
    ] {
        batch.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
    }
    let outcome = connect_client(&cluster, &secret).await.submit_updates(batch).await;
    let codes = [0, 1, 2, 3, 4].map(|index| outcome.get_outcome(index).into_result().err().map(|error| error.code));
    assert_eq!(codes, [Some(ErrorCode::NoPerm), None, Some(ErrorCode::NoPerm), Some(ErrorCode::WrongType), None]);

    let client = HttpClient::new(&cluster, "eu-1").with_token(&secret);
    let queries = json!([
        {"command": "filled", "key": "rounds:1"},
        {"command": "feed", "trigger": "prize", "group": "payer"},
        {"command": "atleast", "key": "best:b", "threshold": 1},
        {"command": "progress", "key": "wins:a"},
    ]);
    let (_, reply) = client.post_json("/v1/queries", json!({"queries": queries, "after": "new"}));
    assert_eq!([0, 1, 2, 3].map(|index| &reply["results"][index]["status"]), ["error", "feed", "error", "progress"]);
    let updates = json!([{"command": "seal", "key": "best:a"}, {"command": "tally", "key": "wins:a", "event_id": "e"}]);
    assert_eq!(client.post_json("/v1/updates", json!({ "updates": updates })).0, 403);
    assert_eq!(client.get_text("/v1/feeds/round_sealed/brackets?after=new").0, 403);
    assert_eq!(client.post_json("/v1/writers", "").0, 200);
    assert_eq!(client.post_json("/v1/admin", json!({"request": "retire_keyspace", "keyspace": "board"})).0, 200);
}

#[tokio::test]
async fn authorizes_a_feed_whose_trigger_was_added_later() {
    let cluster = start_secure_cluster().await;
    let secret = create_token(&cluster, "--grant kills=read").await;
    let client = HttpClient::new(&cluster, "eu-1");
    let schema = "[keyspaces.kills]\ntype = 'max'\ntriggers.spree = { at_least = 5, groups = ['badges'] }";
    let request = json!({"request": "apply_schema", "schema": schema});
    assert_eq!(client.with_token(&read_secret(&cluster, "admin")).post_json("/v1/admin", request).0, 200);
    assert_eq!(client.with_token(&secret).send_request("GET", "/v1/feeds/spree/badges?after=new", ()).status(), 200);
}

#[tokio::test]
async fn revokes_a_token_on_an_open_connection() {
    let cluster = start_secure_cluster().await;
    let tokens_file = get_replica_directory(&cluster).join("tokens.toml");
    let initial_tokens = fs::read(&tokens_file).unwrap();
    let client = connect_client(&cluster, &create_token(&cluster, "--grant *=read,write").await).await;
    assert!(client.raise_max("best:a", 1).await.is_acknowledged());

    fs::write(tokens_file, initial_tokens).unwrap();
    reload_credentials(&cluster, "reloaded").await;
    assert_eq!(client.raise_max("best:a", 2).await.into_result().unwrap_err().code, ErrorCode::NoAuth);
    assert_eq!(client.check_at_least("best:a", 1, Duration::ZERO).await.unwrap_err().code, ErrorCode::NoAuth);
}
