//! Replies state what happened, in the order in which the updates were sent.

use std::time::Duration;

use latchdb_client::Verdict;
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};
use serde_json::json;

use crate::clients::{HttpClient, RawConnection, wait_for_waiting_requests};
use crate::common::{BINARY, RespConnection, WAIT_MS, run_against_cluster};

const SCHEMA: &str = r#"
[keyspaces]
points = { type = "tally", sealable = true }
points_us = { type = "tally", sealable = true, home_region = "us" }
duels = { type = "slots(1)" }
duels_us = { type = "slots(1)", home_region = "us" }
board = { type = "map(tally)", sealable = true }
best = { type = "max", sealable = true }
badges = { type = "set", sealable = true }
shots = { type = "counter", sealable = true }
"#;

async fn start_two_regions() -> TestCluster {
    let mut options = ClusterOptions::new(&["eu", "us"], SCHEMA);
    (options.conditions.round_trip_ms, options.conditions.loss_percent) = (20, 2.0);
    TestCluster::start(BINARY, &options).await
}

/// Sends `commands` in one write, or `interval` apart, and then returns the first word of each reply.
async fn run_pipeline(connection: &mut RawConnection, commands: &[String], interval: Option<Duration>) -> String {
    let lines = commands.iter().map(|command| format!("{command}\r\n"));
    match interval {
        None => connection.send_bytes(String::from_iter(lines)),
        Some(interval) => {
            for line in lines {
                connection.send_bytes(line);
                tokio::time::sleep(interval).await;
            }
        }
    }
    Vec::from_iter(commands.iter().map(|_| connection.read_line().split(' ').next().unwrap().to_owned())).join(" ")
}

#[tokio::test]
async fn pipeline_keeps_its_order_around_the_update_that_closes_a_key() {
    let cluster = start_two_regions().await;
    let reader = RespConnection::open(&cluster, "eu-2").await;
    // Another replica owns this writer, so its increments are forwarded and the seal is not.
    let writer_id: String = reader.run_command("WRITER").await;
    let mut connection = RawConnection::open(&cluster, "eu-1");
    connection.0.get_ref().set_nodelay(true).unwrap();
    for (name, interval) in (1..=6).zip([None, Some(Duration::from_millis(1))].into_iter().cycle()) {
        for (keyspace, commands, expected_replies) in [
            ("points", "TALLY # a 1,SEAL #,TALLY # b 8,TALLY # a 1", "+OK +OK -SEALED +OK"),
            ("points_us", "TALLY # a 1,SEAL #,TALLY # b 8,TALLY # a 1", "+OK +OK -SEALED +OK"),
            ("duels", "FILL # 0 1,FILL # 0 2,FILL # 0 1", "+OK -SEALED +OK"),
            ("duels_us", "FILL # 0 1,FILL # 0 2,FILL # 0 1", "+OK -SEALED +OK"),
            ("shots", "INCRBY # 1 DOT @1,SEAL #,INCRBY # 8 DOT @2", "+OK +OK -SEALED"),
        ] {
            let key = format!("{keyspace}:{name}");
            let commands = commands.replace('#', &key).replace('@', &format!("{writer_id} {name}"));
            let commands = Vec::from_iter(commands.split(',').map(str::to_owned));
            assert_eq!(run_pipeline(&mut connection, &commands, interval).await, expected_replies, "{key}");
            let value: redis::Value = reader.run_command(&format!("FINAL {key} WAIT {WAIT_MS}")).await;
            let slots = redis::Value::Array(vec![redis::Value::BulkString(b"1".into())]);
            assert!([redis::Value::Int(1), slots].contains(&value), "{key} is {value:?}");
        }
    }
}

#[tokio::test]
async fn http_request_keeps_its_order_around_a_seal() {
    let cluster = start_two_regions().await;
    let build_max = |value| json!({"command": "max", "key": "best:a", "value": value});
    let updates = [build_max(1), json!({"command": "seal", "key": "best:a"}), build_max(9)];
    let (status, reply) = HttpClient::new(&cluster, "eu-1").post_json("/v1/updates", json!({"updates": updates}));
    assert_eq!((status, &reply["results"][2]["error"]["code"]), (409, &json!("SEALED")));
    assert!(reply["error"]["message"].as_str().unwrap().ends_with("2 of the 3 updates took effect"), "{reply}");
    let reader = RespConnection::open(&cluster, "eu-1").await;
    assert_eq!(reader.run_command::<i64>("FINAL best:a").await, 1);
}

#[tokio::test]
async fn redelivery_to_a_final_key_gets_the_reply_of_the_first_delivery() {
    let cluster = start_two_regions().await;
    let connection = RespConnection::open(&cluster, "eu-1").await;
    let increment = format!("INCRBY shots:a 3 DOT {} 1", connection.run_command::<String>("WRITER").await);
    for update in
        ["TALLY points:a match 3", "TALLY board:a match 3 AT ada", "MAX best:a 3", "SADD badges:a gold", &increment]
    {
        let key = update.split(' ').nth(1).unwrap();
        let first_reply: redis::Value = connection.run_command(update).await;
        connection.run_command::<()>(&format!("SEAL {key}")).await;
        assert_ne!(
            connection.run_command::<redis::Value>(&format!("FINAL {key} WAIT {WAIT_MS}")).await,
            redis::Value::Nil
        );
        assert_eq!(connection.run_command::<redis::Value>(update).await, first_reply, "{update}");
    }
}

#[tokio::test]
async fn unknown_name_is_a_permanent_error_only_where_the_schema_is_current() {
    let cluster = crate::start_cluster().await;
    let connection = RespConnection::open(&cluster, "eu-3").await;
    let commands = ["MAX new:a 1", "ATLEAST new:a 1", "FEED record mailer"];
    for command in commands {
        assert_eq!(connection.get_error_code(command).await.as_deref(), Some("ERR"), "{command}");
    }
    cluster.partition_network(&["eu-3", "eu-1,eu-2"]).await.unwrap();
    let schema = "[keyspaces.new]\ntype = 'max'\ntriggers.record = { at_least = 1, groups = ['mailer'] }";
    std::fs::write(cluster.get_directory().join("new.toml"), schema).unwrap();
    wait_until("the schema is applied", async || run_against_cluster(&cluster, "schema apply new.toml")).await;
    wait_until("eu-3 refuses updates", async || match connection.get_error_code(commands[0]).await {
        Some(code) if code == "REFUSED" => Ok(()),
        code => Err(format!("{code:?}")),
    })
    .await;
    for command in &commands[1..] {
        assert_eq!(connection.get_error_code(command).await.as_deref(), Some("LAGGING"), "{command}");
    }
    let client = cluster.connect_client(&["eu-3", "eu-1"]).await.unwrap();
    assert_eq!(client.check_at_least("new:a", 1, Duration::ZERO).await, Ok(Verdict::NotYetKnown));
}

#[tokio::test]
async fn library_moves_its_waiting_query_off_an_isolated_replica_and_a_plain_query_keeps_waiting() {
    let cluster = crate::start_cluster().await;
    let client = cluster.connect_client(&["eu-1", "eu-2"]).await.unwrap();
    let waiter = tokio::spawn(async move { client.check_at_least("best:a", 1, Duration::from_secs(3600)).await });
    let mut connection = RawConnection::open(&cluster, "eu-1");
    connection.send_bytes("ATLEAST best:a 1 WAIT 3600000 AFTER new\r\n");
    wait_for_waiting_requests(&cluster, "eu-1", 2).await;
    cluster.partition_network(&["eu-1", "eu-2,eu-3"]).await.unwrap();
    RespConnection::open(&cluster, "eu-2").await.retry_update("MAX best:a 1").await;
    assert_eq!(tokio::time::timeout(WAIT_TIMEOUT, waiter).await.unwrap().unwrap(), Ok(Verdict::Yes));
    cluster.heal_network().await.unwrap();
    assert_eq!([connection.read_line(), connection.read_line()], ["*2", ":1"]);
}
