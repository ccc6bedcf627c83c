//! What a replica does with the keys, tokens, writers, files and peers of another shard.

use std::fs;
use std::net::SocketAddr;

use latchdb_cluster::{Cluster, ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};
use latchdb_command::admin::{AdminRequest, Binary};
use latchdb_command::{Operation, Path, ShardedToken, Update, UpdatePacker};
use serde_json::{Value, json};

use crate::clients::{HttpClient, RawConnection};
use crate::{build_options, common};

/// It belongs to shard 0, which has the tag `{b}`. The tag `{a}` is slot 15495, in shard 1.
const LOCAL: &str = "eu-s0-1";
const FOREIGN: &str = "eu-s1-1";

async fn start_shards(is_secure: bool, replicas_per_region: usize) -> TestCluster {
    let options = ClusterOptions { shard_count: 2, is_secure, replicas_per_region, ..build_options() };
    let cluster = TestCluster::start(common::BINARY, &options).await;
    wait_for_redirect(&cluster, Some(FOREIGN)).await;
    cluster
}

fn create_http_client(cluster: &Cluster, name: &str) -> HttpClient {
    let client = HttpClient::new(cluster, name);
    match cluster.load_manifest().unwrap().token_file {
        Some(path) => client.with_token(fs::read_to_string(path).unwrap().trim()),
        None => client,
    }
}

fn build_tally(key: &str, after: &str) -> Value {
    json!({"after": after, "updates": [{"command": "tally", "key": key, "event_id": "m1"}]})
}

/// Waits until `LOCAL` redirects to the replica `name`, or with `None` reports that shard 1 is unavailable.
async fn wait_for_redirect(cluster: &Cluster, name: Option<&str>) {
    let expected = match name {
        Some(name) => json!([421, cluster.find_replica(name).unwrap().http_address, null]),
        None => json!([503, null, "shard_unavailable"]),
    };
    let client = create_http_client(cluster, LOCAL);
    wait_until(&format!("the reply is {expected}"), async || {
        let (status, body) = client.post_json("/v1/updates", build_tally("wins:{a}", "new"));
        let actual = json!([status, body["error"]["address"], body["error"]["reason"]]);
        if actual == expected { Ok(()) } else { Err(body) }
    })
    .await;
}

#[tokio::test]
async fn every_command_for_another_shard_is_redirected_without_effect() {
    let cluster = start_shards(false, 3).await;
    let address: SocketAddr = cluster.find_replica(FOREIGN).unwrap().resp_address;
    let mut connection = RawConnection::open(&cluster, LOCAL);
    assert_eq!(connection.run_command("TALLY wins:{b} m1"), "+OK");
    let key_count = cluster.get_status(LOCAL, false).await.unwrap().key_count;
    for command in [
        "TALLY wins:{a} m1",
        "FILL rounds:{a} 0 x AFTER new",
        "SEAL best:{a}",
        "RULE rounds:{a} 0 x",
        "INCRBY shots:{a} 1 DOT 1 1",
        "FEEDACK prize payer wins:{a} wins:{a}2",
        "ATLEAST wins:{a} 1",
        "FINAL rounds:{a} WAIT 50000 AFTER new",
        "ALLOF 2 ATLEAST wins:{a} 1 ATLEAST wins:{a}2 1 AFTER new",
        "WRITER shots:{a}",
        "EXPLAIN wins:{a}",
    ] {
        assert_eq!(connection.run_command(command), format!("-MOVED 15495 {address}"), "{command}");
    }
    for (command, expected) in [
        ("FEED prize payer SHARD 3 4 AFTER new", "-MOVED 8192 "),
        ("FEED prize payer AFTER new", "-ERR this cluster has 2 shards"),
        ("FEED prize payer SHARD 0 3 AFTER new", "-ERR this cluster has 2 shards"),
        ("ANYOF 2 ATLEAST wins:{b} 1 ALLOF 1 ATLEAST wins:{a} 1 AFTER new", "-CROSSSLOT "),
        ("FEEDACK prize payer wins:{b} wins:{a}", "-CROSSSLOT "),
    ] {
        let reply = connection.run_command(command);
        assert!(reply.starts_with(expected), "{command}: {reply}");
    }

    let (http, mut packer) = (create_http_client(&cluster, LOCAL), UpdatePacker::default());
    for key in [b"best:{b}", b"best:{a}"] {
        packer.push(&Update { key, path: Path::ROOT, operation: Operation::Max(1) }).unwrap();
    }
    let updates = Binary(packer.finish().as_bytes().clone());
    for request in [AdminRequest::ImportBaseline { updates: updates.clone() }, AdminRequest::ImportUpdates { updates }]
    {
        assert_eq!(http.post_json("/v1/admin", json!(request)).0, 421);
    }
    let [local, foreign] =
        ["wins:{b}", "wins:{a}"].map(|key| json!({"command": "atleast", "key": key, "threshold": 1}));
    assert_eq!(http.post_json("/v1/queries", json!({"after": "new", "queries": [foreign]})).0, 421);
    let (_, body) = http.post_json("/v1/queries", json!({"after": "new", "queries": [foreign, local]}));
    assert_eq!(json!([body["results"][0]["error"]["code"], body["results"][1]["status"]]), json!(["MOVED", "yes"]));
    let updates = ["wins:{a}", "wins:{b}"].map(|key| json!({"command": "tally", "key": key, "event_id": "m2"}));
    let (status, body) = http.post_json("/v1/updates", json!({"updates": updates}));
    let actual = json!([status, body["results"][0]["status"], body["results"][1]["status"]]);
    assert_eq!(actual, json!([421, "refused", "acknowledged"]));
    assert_eq!(http.get_text("/v1/feeds/prize/payer?after=new&shard_index=1&shard_count=2").0, 421);
    assert_eq!(cluster.get_status(LOCAL, false).await.unwrap().key_count, key_count);
}

#[tokio::test]
async fn token_keeps_the_parts_of_other_shards_and_their_writers_are_rejected() {
    let cluster = start_shards(false, 3).await;
    let [local, foreign] = [LOCAL, FOREIGN].map(|name| create_http_client(&cluster, name));
    let add_win = |client: &HttpClient, key, after: &str| {
        ShardedToken::parse_text(client.post_json("/v1/updates", build_tally(key, after)).1["token"].as_str().unwrap())
    };
    let first = add_win(&foreign, "wins:{a}", "new").unwrap();
    let (text, mut connection) = (first.format_text(), RawConnection::open(&cluster, LOCAL));
    let mut tokens = vec![add_win(&local, "wins:{b}", &text).unwrap()];
    for (commands, line_count) in [
        (format!("TALLY wins:{{b}} m2 AFTER {text}\r\n"), 4),
        (format!("ATLEAST wins:{{b}} 1 AFTER {text}\r\n"), 4),
        (format!("SESSION {text}\r\nSESSION\r\n"), 3),
    ] {
        connection.send_bytes(commands);
        let lines = Vec::from_iter((0..line_count).map(|_| connection.read_line()));
        tokens.push(ShardedToken::parse_text(&lines[line_count - 1]).unwrap());
    }
    for token in &tokens {
        assert!(token.get_parts().len() == 2 && token.get_parts().contains(&first.get_parts()[0]), "{token:?}");
    }
    let unknown = first.with_part(Default::default()).format_text();
    let reply = connection.run_command(&format!("TALLY wins:{{b}} m3 AFTER {unknown}"));
    assert!(reply.starts_with("-ERR session token belongs to another cluster"), "{reply}");

    for (client, expected) in [(local, "+OK"), (foreign, "-")] {
        let (_, writer) = client.post_json("/v1/writers", "");
        let reply = connection.run_command(&format!("INCRBY shots:{{b}} 1 DOT {} 1", writer["writer_id"]));
        assert!(reply.starts_with(expected) && !reply.starts_with("-UNKNOWN"), "{reply}");
    }
}

#[tokio::test]
async fn redirects_follow_failures_beyond_the_monitored_replicas_with_tls() {
    let cluster = start_shards(true, 5).await;
    cluster.pause_replicas(&[FOREIGN]).unwrap();
    cluster.kill_replicas(&["eu-s1-2", "eu-s1-3", "eu-s1-4"]).unwrap();
    wait_for_redirect(&cluster, Some("eu-s1-5")).await;
    cluster.partition_network(&["shard-0", "shard-1"]).await.unwrap();
    wait_for_redirect(&cluster, None).await;
    assert_eq!(create_http_client(&cluster, LOCAL).post_json("/v1/updates", build_tally("wins:{b}", "new")).0, 200);
    cluster.heal_network().await.unwrap();
    cluster.restart_replicas(&["eu-s1-2", "eu-s1-3", "eu-s1-4"]).await.unwrap();
    cluster.resume_replicas(&[FOREIGN]).unwrap();
    wait_for_redirect(&cluster, Some(FOREIGN)).await;
}

#[tokio::test]
async fn replica_with_another_map_keeps_its_files_and_never_serves() {
    let cluster = start_shards(false, 3).await;
    let replica = cluster.find_replica(LOCAL).unwrap();
    cluster.kill_replicas(&[LOCAL]).unwrap();
    // Its own check of the genesis would precede those of the data files and of the peers.
    fs::remove_file(replica.config_file.with_file_name("join-catalog.bin")).unwrap();
    let list_files = || {
        let entries = fs::read_dir(&replica.data_directory).unwrap().map(Result::unwrap);
        std::collections::BTreeSet::from_iter(entries.map(|entry| (entry.path(), entry.metadata().unwrap().len())))
    };
    let (genesis_path, files) = (replica.config_file.with_file_name("genesis.json"), list_files());
    let mut wider: Value = serde_json::from_slice(&fs::read(&genesis_path).unwrap()).unwrap();
    (wider["shard"]["map"][0]["last_slot"], wider["shard"]["map"][1]["first_slot"]) = (json!(16_000), json!(16_001));
    let mut unsharded = wider.clone();
    unsharded["shard"].take();
    for genesis in [unsharded, wider] {
        fs::write(&genesis_path, genesis.to_string()).unwrap();
        cluster.spawn_replicas(&[LOCAL]).await.unwrap();
        let error = cluster.wait_until_responding(&[LOCAL], WAIT_TIMEOUT).await.unwrap_err().to_string();
        assert!(error.contains("was written under a genesis"), "{error}");
        assert_eq!(list_files(), files);
    }

    cluster.destroy_replicas(&[LOCAL]).unwrap();
    cluster.spawn_replicas(&[LOCAL]).await.unwrap();
    wait_until("its peers reject it", async || {
        let log = fs::read_to_string(cluster.get_log_path(LOCAL)).unwrap();
        if log.contains("different genesis files") { Ok(()) } else { Err(log) }
    })
    .await;
    let reply = RawConnection::open(&cluster, LOCAL).run_command("TALLY wins:{a} m1");
    assert!(reply.starts_with("-REFUSED"), "{reply}");
}
