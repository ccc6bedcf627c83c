//! The HTTP API.

use std::io::{BufRead, BufReader};

use latchdb_cluster::wait_until;
use serde_json::{Value, json};

use crate::clients::{HttpClient, wait_for_waiting_requests};
use crate::common::{BINARY, WAIT_MS, assert_contains};
use crate::{build_options, start_cluster};

/// Returns the session token.
fn apply_updates(client: &HttpClient, updates: Value) -> Value {
    let (status, reply) = client.post_json("/v1/updates", json!({ "updates": updates }));
    assert_eq!(status, 200, "{reply}");
    reply["token"].clone()
}

#[track_caller]
fn assert_error((status, reply): (u16, Value), expected_status: u16, expected_text: &str) {
    assert_eq!(status, expected_status, "{reply}");
    let error = &reply["error"];
    assert_contains(
        &format!("{} {}", error["code"].as_str().unwrap(), error["message"].as_str().unwrap()),
        expected_text,
    );
}

/// Returns the ID and the data of the next server-sent event.
fn read_message(stream: &mut impl BufRead) -> (String, Value) {
    let (mut id, mut data) = (String::new(), Value::Null);
    for line in stream.lines().map(Result::unwrap) {
        match line.split_once(": ") {
            Some(("id", text)) => id = text.to_owned(),
            Some(("data", text)) => data = text.parse().unwrap(),
            None if line.is_empty() && !data.is_null() => return (id, data),
            _ => {}
        }
    }
    panic!("the stream ended");
}

#[tokio::test]
async fn answers_every_kind_of_query_at_another_replica_with_exact_integers_and_bytes() {
    let cluster = start_cluster().await;
    let writer = HttpClient::new(&cluster, "eu-1");
    let writer_id = writer.post_json("/v1/writers", "").1["writer_id"].clone();
    let increment = json!({"command": "incrby", "key": "shots:a", "amount": 5, "writer_id": writer_id, "sequence": 1});
    let token = apply_updates(
        &writer,
        json!([
            increment,
            increment,
            {"command": "tally", "key": "wins:a", "event_id": "match-1"},
            {"command": "max", "key": "board:s1", "at": ["ada"], "value": "9223372036854775807"},
            {"command": "max", "key": "board:s1", "at": ["bob"], "value": -3},
            {"command": "seal", "key": "board:s1"},
            {"command": "fill", "key": "rounds:1", "index": 0, "value": "ada"},
            {"command": "fill", "key": "rounds:1", "index": 1, "value": {"base64": "/wA="}},
            {"command": "fill", "key": "rounds:2", "index": 0, "value": "ada"},
            {"command": "fill", "key": "rounds:2", "index": 0, "value": "bob"},
            {"command": "fill", "key": "rounds:2", "index": 1, "value": "eve"},
        ]),
    );

    let reader = HttpClient::new(&cluster, "eu-2");
    let assert_results = |wait_ms, cases: Value| {
        let list_column =
            |index: usize| cases.as_array().unwrap().iter().map(|case| case[index].clone()).collect::<Value>();
        let (status, reply) =
            reader.post_json("/v1/queries", json!({"queries": list_column(0), "after": token, "wait_ms": wait_ms}));
        assert_eq!((status, &reply["results"]), (200, &list_column(1)), "{reply}");
    };
    let build_threshold = |key, threshold| json!({"command": "atleast", "key": key, "threshold": threshold});
    let conditions = [build_threshold("shots:a", 5), build_threshold("wins:a", 2)];
    assert_results(
        0,
        json!([
            [build_threshold("shots:a", 5), {"status": "yes"}],
            [build_threshold("shots:a", 6), {"status": "not_yet_known"}],
            [{"command": "allof", "conditions": conditions}, {"status": "not_yet_known"}],
            [{"command": "anyof", "conditions": conditions}, {"status": "yes"}],
            [{"command": "progress", "key": "wins:a"}, {"status": "progress", "lower_bound": "1"}],
            [{"command": "filled", "key": "rounds:1"}, {"status": "filled", "indexes": [0, 1]}],
        ]),
    );
    let ranking = json!([{"name": "ada", "value": "9223372036854775807"}, {"name": "bob", "value": "-3"}]);
    assert_results(
        WAIT_MS,
        json!([
            [{"command": "final", "key": "rounds:1"}, {"status": "final", "value": ["ada", {"base64": "/wA="}]}],
            [{"command": "final", "key": "rounds:2"}, {"status": "conflict"}],
            [
                {"command": "conflicts", "key": "rounds:2"},
                {"status": "conflicts", "slots": [{"index": 0, "candidates": ["ada", "bob"]}]},
            ],
            [{"command": "final", "key": "board:s1", "cursor": "0"}, {"status": "final", "value": ranking, "next_cursor": "0"}],
            [{"command": "rank", "key": "board:s1", "member": "bob"}, {"status": "rank", "rank": "2", "score": "-3"}],
            [{"command": "atleast", "key": "board:s1", "at": ["bob"], "threshold": 0}, {"status": "never"}],
        ]),
    );
    assert_results(0, json!([]));
}

#[tokio::test]
async fn reports_each_bad_request_with_a_status_and_a_json_error() {
    let cluster = start_cluster().await;
    let client = HttpClient::new(&cluster, "eu-1");
    let post_update = |update: Value| client.post_json("/v1/updates", json!({"updates": [update]}));
    let build_max = |value: Value| json!({"command": "max", "key": "best:a", "value": value});
    assert_error(
        post_update(build_max(json!(1u64 << 53))),
        400,
        "updates[0]: invalid value: integer `9007199254740992`",
    );
    assert_error(post_update(build_max(json!(1.5))), 400, "decimal string");
    assert_error(
        post_update(json!({"command": "max", "key": "best:a", "value": 1, "path": []})),
        400,
        "unknown field `path`",
    );
    assert_error(
        post_update(json!({"command": "tally", "key": "wins:a", "event_id": "e", "amount": -1})),
        400,
        "amount -1 is negative",
    );
    assert_error(client.post_json("/v1/queries", json!({"queries": []})), 400, "NOSESSION");
    assert_error(client.post_json("/v1/queries", json!({"queries": [], "after": "damaged"})), 400, "session token");
    assert_error(client.post_json("/v1/updates", r#"{"updates": []} {}"#), 400, "trailing characters");
    let nested_queries = r#"[{"command": "allof", "conditions": "#.repeat(10_000);
    assert_error(client.post_json("/v1/queries", format!(r#"{{"queries": {nested_queries}"#)), 400, "recursion limit");
    assert_error(client.post_json("/v1/updates", " ".repeat((4 << 20) + 1)), 413, "exceeds the limit");
    assert_error(client.post_json("/v1/unknown", ""), 404, "/openapi.json");
    assert_error(client.post_json("/health", ""), 405, "POST");

    let updates = [build_max(json!(1)), json!({"command": "sadd", "key": "best:a", "member": "m"})];
    let (status, reply) = client.post_json("/v1/updates", json!({ "updates": updates }));
    assert_eq!([&reply["results"][0]["status"], &reply["results"][1]["status"]], ["acknowledged", "refused"]);
    assert_error((status, reply), 400, "WRONGTYPE");
}

#[tokio::test]
async fn refuses_at_an_isolated_replica_and_rejects_another_clusters_token() {
    let cluster = start_cluster().await;
    cluster.partition_network(&["eu-1,eu-2", "eu-3"]).await.unwrap();
    let updates = json!([{"command": "max", "key": "best:a", "value": 1}]);
    let token = apply_updates(&HttpClient::new(&cluster, "eu-1"), updates.clone());
    let isolated = HttpClient::new(&cluster, "eu-3");
    let queries = json!({"queries": [{"command": "atleast", "key": "best:a", "threshold": 1}], "after": token});
    assert_error(isolated.post_json("/v1/queries", &queries), 503, "LAGGING");
    wait_until("the isolated replica is not ready", async || match isolated.get_text("/ready") {
        (503, _) => Ok(()),
        (_, text) => Err(text),
    })
    .await;
    assert_eq!(isolated.get_text("/health").0, 200);
    assert_error(isolated.post_json("/v1/updates", json!({ "updates": updates })), 503, "REFUSED");

    let other_cluster = cluster.start_sibling(BINARY, &build_options()).await;
    assert_error(HttpClient::new(&other_cluster, "eu-1").post_json("/v1/queries", &queries), 400, "another cluster");
}

#[tokio::test]
async fn streams_a_feed_and_resumes_after_the_last_event_id() {
    let cluster = start_cluster().await;
    let client = HttpClient::new(&cluster, "eu-1");
    let fire_prize =
        |key| apply_updates(&client, json!([{"command": "tally", "key": key, "event_id": "e", "amount": 2}]));
    let open_stream = |client: &HttpClient| {
        let response = client.send_request("GET", "/v1/feeds/prize/payer?after=new", ());
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        BufReader::new(response.into_body().into_reader())
    };
    let list_keys =
        |page: &Value| page["events"].as_array().unwrap().iter().map(|event| event["key"].clone()).collect::<Vec<_>>();

    let mut stream = open_stream(&client);
    fire_prize("wins:ada");
    assert_eq!(list_keys(&read_message(&mut stream).1), ["wins:ada"]);
    fire_prize("wins:bob");
    let (last_event_id, page) = read_message(&mut stream);
    assert_eq!(list_keys(&page), ["wins:bob"]);
    wait_for_waiting_requests(&cluster, "eu-1", 1).await;
    drop(stream);
    wait_for_waiting_requests(&cluster, "eu-1", 0).await;

    fire_prize("wins:eve");
    let mut resumed = open_stream(&client.with_header("last-event-id", &last_event_id));
    assert_eq!(list_keys(&read_message(&mut resumed).1), ["wins:eve"]);
    apply_updates(&client, json!([{"command": "feedack", "trigger": "prize", "group": "payer", "key": "wins:ada"}]));
    assert_eq!(list_keys(&read_message(&mut open_stream(&client)).1), ["wins:bob", "wins:eve"]);

    for path in ["prize/payer", "prize/unknown?after=new", "prize/payer?after=new&shard_index=0"] {
        assert_eq!(client.get_text(&format!("/v1/feeds/{path}")).0, 400, "{path}");
    }
    cluster.stop_replicas(&["eu-1"]).await.unwrap();
    assert_eq!(read_message(&mut resumed).1["error"]["code"], "REFUSED");
}

#[tokio::test]
async fn rejects_requests_that_a_browser_makes_for_another_site() {
    let cluster = start_cluster().await;
    let client = HttpClient::new(&cluster, "eu-1");
    let body = json!({"updates": [{"command": "max", "key": "best:a", "value": 1}]});
    for (name, value) in [
        ("origin", "http://site.example"),
        ("origin", "null"),
        ("host", "site.example"),
        ("host", "127.0.0.1.site.example"),
        ("sec-fetch-site", "cross-site"),
    ] {
        assert_error(client.with_header(name, value).post_json("/v1/updates", &body), 403, "NOPERM");
    }
    let response =
        client.with_header("content-type", "text/plain").send_request("POST", "/v1/updates", body.to_string());
    assert_eq!(response.status(), 415);
    assert_eq!(cluster.get_status("eu-1", false).await.unwrap().counters.acknowledged_updates, 0);
    assert_eq!(client.with_header("origin", &client.base_url).post_json("/v1/updates", &body).0, 200);
}

#[tokio::test]
async fn serves_status_metrics_and_a_complete_openapi_document() {
    let cluster = start_cluster().await;
    let client = HttpClient::new(&cluster, "eu-1");
    apply_updates(&client, json!([{"command": "max", "key": "best:a", "value": 1}]));
    assert_eq!(client.get_text("/ready"), (200, "ready\n".to_owned()));
    assert_eq!(client.get_text("/status").1.parse::<Value>().unwrap()["name"], "eu-1");
    let (_, reply) = client.post_json("/v1/admin", json!({"request": "explain", "key": "rounds:1"}));
    assert_eq!(reply["explanation"]["missing_slots"], json!([0, 1]));

    let metrics = client.get_text("/metrics").1;
    for line in [
        "latchdb_acknowledged_updates_total 1",
        "latchdb_ready 1",
        r#"latchdb_request_duration_seconds_count{kind="updates"} 1"#,
        "# EOF",
    ] {
        assert_contains(&metrics, &format!("\n{line}\n"));
    }

    let text = client.get_text("/openapi.json").1;
    let document: Value = text.parse().unwrap();
    assert!(document["paths"]["/v1/feeds/{trigger}/{group}"]["get"].is_object());
    let references: Vec<_> = text.split(r##""$ref":"#"##).skip(1).map(|rest| rest.split('"').next().unwrap()).collect();
    assert!(references.contains(&"/components/schemas/SealedValue"));
    for reference in references {
        assert!(document.pointer(reference).is_some(), "{reference} is not defined");
    }
}
