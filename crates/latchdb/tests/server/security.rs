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
use crate::clients::{HttpClient, RawConnection, run_redis_cli, wait_for_waiting_requests};
use crate::common::{BINARY, WAIT_MS, assert_contains, run_latchdb};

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

async fn get_alarms(cluster: &Cluster) -> String {
    cluster.get_status("eu-1", false).await.unwrap().alarms.concat()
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
    reload_credentials(&cluster, "line 3, column ").await;
    assert_replies(&cluster, &secret, &[("PING", "PONG")]);
    assert_contains(&get_alarms(&cluster).await, "cannot reload tokens_file");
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
async fn revokes_a_token_on_an_open_connection_although_the_certificate_does_not_load() {
    let cluster = start_secure_cluster().await;
    let tokens_file = get_replica_directory(&cluster).join("tokens.toml");
    let initial_tokens = fs::read(&tokens_file).unwrap();
    let secret = create_token(&cluster, "--grant *=read,write").await;
    let (client, http) =
        (connect_client(&cluster, &secret).await, HttpClient::new(&cluster, "eu-1").with_token(&secret));
    let queries = json!([{"command": "atleast", "key": "best:b", "threshold": 1}]);
    let request = json!({"queries": queries, "after": "new", "wait_ms": WAIT_MS});
    let waiting_query = std::thread::spawn(move || http.post_json("/v1/queries", request).0);
    wait_for_waiting_requests(&cluster, "eu-1", 1).await;
    reload_credentials(&cluster, "reloaded").await;
    assert!(client.raise_max("best:a", 1).await.is_acknowledged());

    fs::write(tokens_file, initial_tokens).unwrap();
    let certificate_file = get_replica_directory(&cluster).join("replica.pem");
    let certificate = fs::read(&certificate_file).unwrap();
    fs::write(&certificate_file, "").unwrap();
    reload_credentials(&cluster, "reloaded").await;
    assert_eq!(client.raise_max("best:a", 2).await.into_result().unwrap_err().code, ErrorCode::NoAuth);
    assert_eq!(client.check_at_least("best:a", 1, Duration::ZERO).await.unwrap_err().code, ErrorCode::NoAuth);
    assert_replies(&cluster, &read_secret(&cluster, "application"), &[("MAX best:b 1", "OK")]);
    assert_eq!(waiting_query.join().unwrap(), 401);
    for expected in ["cannot reload peer_tls", "cannot reload client_tls"] {
        assert_contains(&get_alarms(&cluster).await, expected);
    }
    let monitor = HttpClient::new(&cluster, "eu-1").with_token(&read_secret(&cluster, "monitor"));
    assert_contains(&monitor.get_text("/metrics").1, "latchdb_alarms 1\n");

    fs::write(certificate_file, certificate).unwrap();
    reload_credentials(&cluster, "reloaded").await;
    assert_eq!(get_alarms(&cluster).await, "");
}

#[tokio::test]
async fn raises_an_alarm_while_an_expired_certificate_is_loaded() {
    let cluster = start_secure_cluster().await;
    let ca_file = get_replica_directory(&cluster).join("ca.pem");
    let authority = fs::read_to_string(&ca_file).unwrap();
    let mut parameters = rcgen::CertificateParams::default();
    parameters.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let expired = parameters.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem();
    fs::write(&ca_file, expired + &authority).unwrap();
    reload_credentials(&cluster, "reloaded").await;
    assert_contains(&get_alarms(&cluster).await, "ca.pem expired on 2020-01-01");
    fs::write(&ca_file, authority).unwrap();
    reload_credentials(&cluster, "reloaded").await;
    assert_eq!(get_alarms(&cluster).await, "");
}

#[tokio::test]
async fn only_the_consume_right_of_a_group_acknowledges_its_events() {
    let cluster = start_secure_cluster().await;
    let payer = create_token(&cluster, "--grant wins=consume:payer --grant rounds=consume:referee").await;
    let (application, consumer) = (read_secret(&cluster, "application"), read_secret(&cluster, "consumer"));
    for key in ["wins:a", "wins:b", "wins:c"] {
        assert_replies(&cluster, &application, &[(&format!("TALLY {key} match 2"), "OK")]);
    }
    let http = HttpClient::new(&cluster, "eu-1");
    let count_events = || {
        let request = json!({"queries": [{"command": "feed", "trigger": "prize", "group": "payer"}], "after": "new"});
        http.with_token(&payer).post_json("/v1/queries", request).1["results"][0]["events"].as_array().unwrap().len()
    };
    for (secret, expected_reply, expected_code, expected_status, expected_count) in
        [(&application, "NOPERM", Some(ErrorCode::NoPerm), 403, 3), (&payer, "OK", None, 200, 0)]
    {
        assert_replies(&cluster, secret, &[("FEEDACK prize payer wins:a", expected_reply)]);
        let mut batch = UpdateBatch::default();
        for operation in [Operation::FeedAck { trigger: "prize", group: "payer" }, Operation::Max(1)] {
            batch.push(&Update { key: b"wins:b", path: Path::ROOT, operation }).unwrap();
        }
        let outcome = connect_client(&cluster, secret).await.submit_updates(batch).await;
        assert_eq!(outcome.get_outcome(0).into_result().err().map(|error| error.code), expected_code);
        let updates = json!([{"command": "feedack", "trigger": "prize", "group": "payer", "key": "wins:c"}]);
        assert_eq!(http.with_token(secret).post_json("/v1/updates", json!({ "updates": updates })).0, expected_status);
        assert_eq!(count_events(), expected_count);
    }
    let denied_commands = [
        "TALLY wins:d match",
        "PROGRESS wins:a",
        "WRITER",
        "FEED round_sealed brackets",
        "FEEDACK round_sealed brackets rounds:1",
        "FEEDACK round_sealed payer rounds:1",
    ];
    assert_replies(&cluster, &payer, &denied_commands.map(|command| (command, "NOPERM")));
    assert_replies(&cluster, &consumer, &[("FEEDACK prize payer wins:a", "OK"), ("TALLY wins:d match", "NOPERM")]);
    for right in ["consume", "consume:", "consume:pay*"] {
        let arguments = format!("token --tokens-file tokens.toml --name invalid --grant wins={right}");
        assert_contains(&run_latchdb(&get_replica_directory(&cluster), &arguments).unwrap_err(), "consume:GROUP");
    }
}

#[tokio::test]
async fn learner_denies_the_feed_of_an_undefined_trigger() {
    let options = ClusterOptions { is_secure: true, replicas_per_region: 7, ..build_options() };
    let cluster = TestCluster::start(BINARY, &options).await;
    let secret = create_token(&cluster, "--grant wins=read").await;
    // A replica that restarts is a learner.
    cluster.kill_replicas(&["eu-1"]).unwrap();
    let has_successor =
        async || cluster.get_status("eu-7", false).await.unwrap().is_origin.then_some(()).ok_or("learner");
    wait_until("eu-7 is an origin", has_successor).await;
    cluster.restart_replicas(&["eu-1"]).await.unwrap();
    cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
    assert!(!cluster.get_status("eu-1", false).await.unwrap().is_origin);
    assert_replies(&cluster, &secret, &[("FEED undefined payer", "NOPERM"), ("FEED round_sealed brackets", "NOPERM")]);
}
