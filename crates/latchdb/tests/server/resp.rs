//! RESP connections.

use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;

use latchdb_cluster::{ClusterOptions, TestCluster, wait_until};
use latchdb_command::{QueryPacker, SessionToken, StreamId};
use latchdb_protocol::{BatchRequest, BatchRequestEncoder, SessionStart};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::clients::{HttpClient, RawConnection, run_redis_cli, wait_for_waiting_requests};
use crate::common::{BINARY, assert_contains};
use crate::{build_options, start_cluster};

#[tokio::test]
async fn serves_stock_clients_in_both_protocol_versions() {
    let cluster = start_cluster().await;
    for version in [2, 3] {
        let key = format!("wins:cli{version}");
        let script =
            format!("PING\nATLEAST {key} 2\nSESSION NEW\nTALLY {key} a\nTALLY {key} b\nATLEAST {key} 2\nINFO\n");
        let lines = run_redis_cli(&cluster, &[&format!("-{version}")], &script);
        assert_eq!(lines[0], "PONG");
        assert!(lines[1].starts_with("NOSESSION"), "{lines:?}");
        assert_eq!(lines[2..6], ["OK", "OK", "OK", "1"]);
        assert_contains(&lines[6..].join("\n"), "replica:eu-1");

        let address = cluster.find_replica("eu-2").unwrap().resp_address;
        let client = redis::Client::open(format!("redis://{address}/?protocol=resp{version}")).unwrap();
        let mut connection = client.get_connection().unwrap();
        let writer_id: u64 = redis::cmd("WRITER").query(&mut connection).unwrap();
        let key = format!("shots:rust{version}");
        let mut pipeline = redis::pipe();
        pipeline.cmd("SESSION").arg("NEW").ignore();
        for sequence in [1, 1, 2] {
            pipeline.cmd("INCRBY").arg(&key).arg(5).arg("DOT").arg(writer_id).arg(sequence).ignore();
            pipeline.cmd("ATLEAST").arg(&key).arg(10);
        }
        assert_eq!(pipeline.query::<Vec<Option<i64>>>(&mut connection).unwrap(), [None, None, Some(1)]);

        let error = redis::pipe().atomic().cmd("MAX").arg(("best:atomic", 1)).exec(&mut connection).unwrap_err();
        assert_contains(&error.to_string(), "transactions are not supported");
        let reply = redis::cmd("ATLEAST").arg(("best:atomic", 1, "AFTER", "new")).query(&mut connection);
        assert_eq!(reply, Ok(None::<(i64, String)>));
        let reply = redis::cmd("ATLEAST").arg(("wins:atomic", 0, "AFTER", "new")).query(&mut connection);
        assert!(matches!(reply, Ok(Some::<(i64, String)>((1, _)))), "{reply:?}");
    }
}

#[tokio::test]
async fn answers_a_large_pipeline_that_is_sent_before_any_reply_is_read() {
    let cluster = start_cluster().await;
    let mut connection = RawConnection::open(&cluster, "eu-1");
    let format_commands = |index| format!("MAX best:{index} 1\r\nATLEAST best:{index} 1\r\nATLEAST best:{index} 2\r\n");
    connection.send_bytes(format!("SESSION NEW\r\n{}", (0..300_000).map(format_commands).collect::<String>()));
    connection.0.get_ref().shutdown(Shutdown::Write).unwrap();
    assert!(connection.read_until_closed() == format!("+OK\r\n{}", "+OK\r\n:1\r\n$-1\r\n".repeat(300_000)));
}

#[tokio::test]
async fn cancels_a_waiting_query_when_its_client_disconnects() {
    let cluster = start_cluster().await;
    let mut connection = RawConnection::open(&cluster, "eu-1");
    connection.send_bytes("ATLEAST best:a 1 WAIT 3600000 AFTER new\r\nSESSION NEW\r\n");
    let client = cluster.connect_pinned_client("eu-1").await.unwrap();
    let waiting_batch =
        tokio::spawn(async move { client.check_at_least("best:a", 1, Duration::from_secs(3600)).await });
    wait_for_waiting_requests(&cluster, "eu-1", 2).await;
    drop(connection);
    wait_for_waiting_requests(&cluster, "eu-1", 1).await;
    waiting_batch.abort();
    wait_for_waiting_requests(&cluster, "eu-1", 0).await;
}

/// With work that is quadratic in the number of queries, the replica would stop answering for minutes.
#[tokio::test]
async fn cancels_any_number_of_queries_of_a_closed_connection() {
    const QUERY_COUNT: u64 = 200_000;
    let cluster = start_cluster().await;
    let mut connection = RawConnection::open(&cluster, "eu-1");
    connection.run_command("SESSION NEW");
    connection.run_command("SESSION");
    let token = SessionToken::parse_text(connection.read_line()).unwrap();
    let uncovered_token = SessionToken { frontier: vec![(StreamId(12345), 1)].into(), ..token };
    let session = Some(SessionStart::After(uncovered_token.into()));
    let request = BatchRequest::Queries { queries: QueryPacker::default().finish(), wait_ms: 3_600_000, session };
    let (mut encoder, mut input) = (BatchRequestEncoder::default(), Vec::new());
    (0..QUERY_COUNT).for_each(|id| encoder.write_request(&mut input, id, &request));
    connection.send_bytes(input);
    wait_for_waiting_requests(&cluster, "eu-1", QUERY_COUNT).await;
    drop(connection);
    wait_for_waiting_requests(&cluster, "eu-1", 0).await;
}

#[tokio::test]
async fn releases_a_connection_that_is_reset_behind_a_full_pipeline() {
    let cluster = start_cluster().await;
    let mut connection = RawConnection::open(&cluster, "eu-1");
    connection.send_bytes("SESSION NEW\r\nATLEAST best:a 1 WAIT 3600000\r\nSESSION\r\n");
    wait_for_waiting_requests(&cluster, "eu-1", 1).await;
    let mut socket = connection.0.into_inner();
    socket.set_write_timeout(Some(Duration::from_millis(200))).unwrap();
    while socket.write_all("PING\r\n".repeat(10_000).as_bytes()).is_ok() {}
    // The first reply is unread, so closing the socket resets the connection.
    drop(socket);
    wait_for_waiting_requests(&cluster, "eu-1", 0).await;
}

#[tokio::test]
async fn closes_a_connection_that_suppresses_replies() {
    let cluster = start_cluster().await;
    for mode in ["OFF", "SKIP"] {
        let mut connection = RawConnection::open(&cluster, "eu-1");
        connection.send_bytes(format!("CLIENT REPLY ON\r\nCLIENT REPLY {mode}\r\nPING\r\n"));
        let replies = connection.read_until_closed();
        assert!(replies.starts_with("+OK\r\n-ERR CLIENT REPLY") && replies.lines().count() == 2, "{replies:?}");
    }
}

#[tokio::test]
async fn isolated_replica_closes_the_connections_whose_updates_it_keeps_refusing() {
    let cluster = start_cluster().await;
    cluster.partition_network(&["eu-1", "eu-2,eu-3"]).await.unwrap();
    let mut connection = RawConnection::open(&cluster, "eu-1");
    let mut last_reply = String::new();
    wait_until("the connection is closed", async || match connection.run_command("TALLY wins:a match") {
        reply if reply.is_empty() => Ok(()),
        reply => Err(std::mem::replace(&mut last_reply, reply)),
    })
    .await;
    assert!(last_reply.starts_with("-REFUSED"), "{last_reply}");

    let client = HttpClient::new(&cluster, "eu-1").with_header("content-type", "application/json");
    let response = client.send_request("POST", "/v1/updates", r#"{"updates": [{"command": "seal", "key": "best:a"}]}"#);
    assert_eq!((response.status().as_u16(), response.headers()["connection"].as_bytes()), (503, &b"close"[..]));
}

#[tokio::test]
async fn rejects_malformed_input_and_keeps_serving() {
    let cluster = start_cluster().await;
    let fatal_inputs: [&[u8]; 9] = [
        b"*1\r\n$999999999\r\n",
        b"*999999999\r\n",
        b"*1\r\n*1\r\n",
        b"MAX \"best:a 1\r\n",
        b"BATCH x\r\n",
        b"PROXY TCP4 127.0.0.1 127.0.0.1 50000 7000\r\n",
        b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0",
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\nMAX best:posted 1\r\n",
    ];
    for input in fatal_inputs {
        let mut connection = RawConnection::open(&cluster, "eu-1");
        connection.send_bytes([b"MAX best:a 1\r\n", input, b"PING\r\n"].concat());
        let replies = connection.read_until_closed();
        assert!(replies.starts_with("+OK\r\n-ERR protocol error") && replies.lines().count() == 2, "{replies:?}");
    }

    let names = "TALLY INCRBY MAX MIN SADD SCORE FILL SEAL FEEDACK ATLEAST ATMOST CONTAINS PROGRESS FILLED FINAL RANK \
        CONFLICTS FEED ALLOF ANYOF SESSION EXPLAIN ADMIN CLIENT";
    let keys = "wins:a rounds:a shots:a best:b board:a $catalog:0 unknown:a nokeyspace : prize";
    let words =
        "0 1 2 -1 9223372036854775807 18446744073709551615 AT DOT AFTER new CURSOR COUNT SHARD payer ATLEAST \"\"";
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut choose_word = |text: &'static str| {
        let words: Vec<_> = text.split_whitespace().collect();
        words[random.random_range(0..words.len())]
    };
    let mut connection = RawConnection::open(&cluster, "eu-1");
    for index in 0..20_000 {
        let arguments: Vec<_> = (0..index % 6).map(|_| choose_word(words)).collect();
        connection.send_bytes(format!(
            "SESSION NEW\r\n{} {} {}\r\n",
            choose_word(names),
            choose_word(keys),
            arguments.join(" ")
        ));
    }
    connection.send_bytes("SESSION NEW\r\nATLEAST best:posted 1\r\nFILL $catalog:0 0 x\r\nPING\r\nQUIT\r\n");
    let replies = connection.read_until_closed();
    let last_replies: Vec<_> = replies.lines().rev().take(4).collect();
    assert!(matches!(last_replies[..], ["+OK", "+PONG", error, "$-1"] if error.starts_with('-')), "{last_replies:?}");
}

#[tokio::test]
async fn refuses_connections_beyond_the_limit_and_stays_observable() {
    let config_overrides = vec!["limits.max_resp_connections = 8".to_owned()];
    let cluster = TestCluster::start(BINARY, &ClusterOptions { config_overrides, ..build_options() }).await;
    let mut connections = Vec::new();
    let rejection = loop {
        let mut connection = RawConnection::open(&cluster, "eu-1");
        match connection.run_command("PING") {
            reply if reply == "+PONG" => connections.push(connection),
            reply => break reply,
        }
        assert!(connections.len() <= 8);
    };
    assert_eq!(rejection, "-OVERLOADED the limit of 8 connections is reached [reason=connection_limit]");
    assert_eq!(HttpClient::new(&cluster, "eu-1").get_text("/health").0, 200);

    connections.clear();
    wait_until("a connection is accepted again", async || {
        let reply = RawConnection::open(&cluster, "eu-1").run_command("PING");
        if reply == "+PONG" { Ok(()) } else { Err(reply) }
    })
    .await;
}
