//! `status`, `explain` and `schema`.

use latchdb_client::AdminRequest;
use latchdb_cluster::wait_until;

use crate::common::{SCHEMA, assert_contains};
use crate::harness::ShardedCluster;

#[tokio::test(flavor = "multi_thread")]
async fn names_failed_shard_and_resumes_interrupted_change() {
    let mut cluster = ShardedCluster::start(&["eu"], 3, SCHEMA).await;
    let key = cluster.find_key("rounds:#", 2);
    cluster.write_update(&format!("FILL {key} 0 ada")).await;
    assert_contains(&cluster.run_command(&format!("explain {key}")).unwrap(), "Missing slots: 1-63");
    let status: serde_json::Value = serde_json::from_str(&cluster.run_command("status --json").unwrap()).unwrap();
    assert_eq!(status["name"], cluster.connections[0].replica_name);
    assert_eq!([0, 1, 2].map(|index| status["shards"][index]["status"]["key_count"].clone()), [0, 0, 1]);

    cluster.kill_replicas(&["shard-1"]).unwrap();
    assert_contains(
        &cluster.run_command("status").unwrap_err(),
        "1 of 3 shards failed:\n  shard 1: no replica answers",
    );
    assert_contains(&cluster.run_command("status --shard 2").unwrap(), "eu-s2-");
    cluster.write_file("added.toml", "keyspaces.goals.type = 'tally(5)'");
    assert_contains(&cluster.run_command("schema apply added.toml").unwrap_err(), "the change is incomplete");
    assert_contains(&cluster.run_command("schema seal best --yes").unwrap_err(), "shard 1: ");
    assert_contains(&cluster.run_command("schema retire wins --yes").unwrap_err(), "nothing was changed");

    cluster.restart_shard(1).await;
    let differences = cluster.run_command("schema show").unwrap_err();
    assert_contains(&differences, "only shards 0, 2: added keyspace goals: tally(5)");
    assert_contains(&differences, "only shards 0, 2: [keyspaces.best] # sealed");
    cluster.write_file("rival.toml", "keyspaces.goals.type = 'tally(6)'");
    assert_contains(&cluster.run_command("schema apply rival.toml").unwrap_err(), "nothing was changed");
    assert_contains(
        &cluster.run_command("schema apply added.toml").unwrap(),
        "shard 1: added keyspace goals: tally(5)",
    );
    cluster.run_command("schema seal best --yes").unwrap();
    assert_contains(&cluster.run_command("schema show").unwrap(), "[keyspaces.wins]");

    cluster.write_file("daily.toml", "keyspaces.'quests_{period}'.type = 'max'");
    let witness = cluster.find_replica("eu-s2-2").unwrap().resp_address;
    let rotation = format!("schema rotate daily.toml --period day --grace-hours 1 --witness-address {witness} --time");
    cluster.run_command(&format!("{rotation} 2025-01-01T12:00:00Z --shard 0")).unwrap();
    cluster.run_command(&format!("{rotation} 2025-01-02T12:00:00Z")).unwrap();
    assert_eq!(cluster.run_command("schema show").unwrap().matches("[keyspaces.quests_").count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn retires_and_moves_on_no_shard_unless_all_allow_it() {
    let cluster = ShardedCluster::start(&["eu"], 2, SCHEMA).await;
    let winner = cluster.find_key("wins:#", 1);
    cluster.write_update(&format!("TALLY {winner} season 100")).await;
    assert_contains(
        &cluster.run_command("schema retire wins --yes").unwrap_err(),
        "shard 1: keyspace \"wins\" has 1 unack",
    );
    cluster.write_file("moved.toml", "keyspaces.won.type = 'tally(100)'\nkeyspaces.top.type = 'max'");
    assert_contains(
        &cluster.run_command("schema move wins won --schema moved.toml --yes").unwrap_err(),
        "nothing was changed",
    );
    cluster.write_update(&format!("TALLY {} match 1", cluster.find_key("wins:#", 0))).await;
    cluster.write_update(&format!("FEEDACK prize payer {winner}")).await;
    cluster.run_command("schema retire wins --yes").unwrap();

    let keys = [0, 1].map(|shard| cluster.find_key("best:{#}", shard));
    for key in &keys {
        cluster.write_update(&format!("MAX {key} 7")).await;
    }
    // A command that is interrupted after this request leaves the keyspace open in shard 1.
    let schema = "keyspaces.abandoned.type = 'max'".to_owned();
    let request = AdminRequest::PrepareMove { source: "best".into(), destination: "abandoned".into(), schema };
    let client = cluster.connect_pinned_client("eu-s0-1").await.unwrap();
    wait_until("shard 0 is prepared", async || client.send_admin_request(request.clone()).await).await;
    assert_contains(
        &cluster.run_command("schema show").unwrap_err(),
        "only shard 0: # destination of an unfinished move",
    );
    cluster.run_command("schema cancel-move best").unwrap();

    // A delayed request of that cancellation leaves the next move alone.
    let schema = "keyspaces.top.type = 'max'".to_owned();
    let request = AdminRequest::PrepareMove { source: "best".into(), destination: "top".into(), schema };
    wait_until("shard 0 is prepared again", async || client.send_admin_request(request.clone()).await).await;
    let request = AdminRequest::CancelNamedMove { source: "best".into(), destination: "abandoned".into() };
    client.send_admin_request(request).await.unwrap();
    assert_contains(
        &cluster.run_command("schema show").unwrap_err(),
        "only shard 0: # destination of an unfinished move",
    );

    // This is the state after a later interruption.
    let error = cluster.run_command("schema move best top --schema moved.toml --yes --shard 0").unwrap_err();
    assert_contains(&error, "run the command without --shard");
    let schema = "keyspaces.top.type = 'max'".to_owned();
    let inner = Box::new(AdminRequest::MoveKeyspace { source: "best".into(), destination: "top".into(), schema });
    let request = AdminRequest::InShard { shard: 0, inner };
    wait_until("shard 0 has finished", async || client.send_admin_request(request.clone()).await).await;
    assert_contains(&cluster.run_command("schema cancel-move best").unwrap_err(), "sent to no other shard");
    cluster.run_command("schema move best top --schema moved.toml --yes").unwrap();
    for key in keys.map(|key| key.replace("best", "top")) {
        assert!(cluster.find_connection(&key).is_at_least(&key, 7).await);
    }
    cluster.run_command("schema show").unwrap();
}

/// Release 0.4.0 could leave each of these states.
#[tokio::test(flavor = "multi_thread")]
async fn reunites_shards_with_different_schemas() {
    let cluster = ShardedCluster::start(&["eu"], 2, SCHEMA).await;
    let send_request = async |shard: usize, mut request: AdminRequest| {
        if request.needs_shard_index() {
            request = AdminRequest::InShard { shard, inner: Box::new(request) };
        }
        let client = cluster.connect_pinned_client(&format!("eu-s{shard}-1")).await.unwrap();
        wait_until("the shard has changed", async || client.send_admin_request(request.clone()).await).await;
    };
    for (shard, schema) in [
        (0, "keyspaces = { rival.type = 'tally(5)', season.type = 'max' }"),
        (1, "keyspaces = { rival.type = 'tally(6)', stray.type = 'max' }"),
    ] {
        send_request(shard, AdminRequest::ApplySchema { schema: schema.to_owned(), backfill: None }).await;
    }
    for command in ["seal season", "retire stray", "retire rival"] {
        cluster.run_command(&format!("schema {command} --yes")).unwrap();
    }
    assert_contains(&cluster.run_command("schema show").unwrap(), "[keyspaces.season] # sealed");

    let keys = [0, 1].map(|shard| cluster.find_key("best:{#}", shard));
    for key in &keys {
        cluster.write_update(&format!("MAX {key} 7")).await;
    }
    let [source, destination, schema] = ["best", "top", "keyspaces.top.type = 'max'"].map(str::to_owned);
    let preparation =
        AdminRequest::PrepareMove { source: source.clone(), destination: destination.clone(), schema: schema.clone() };
    send_request(1, preparation).await;
    cluster.run_command("schema cancel-move best --shard 1").unwrap();
    send_request(0, AdminRequest::MoveKeyspace { source, destination, schema }).await;
    assert_contains(&cluster.run_command("export --keyspace best").unwrap_err(), "its keys have two names");
    cluster.write_file("united.toml", "keyspaces.united.type = 'max'");
    cluster.run_command("schema move top united --schema united.toml --yes --shard 0").unwrap();
    cluster.run_command("schema move best united --schema united.toml --yes --shard 1").unwrap();
    cluster.run_command("schema show").unwrap();
    for key in keys.map(|key| key.replace("best", "united")) {
        assert!(cluster.find_connection(&key).is_at_least(&key, 7).await);
    }
}
