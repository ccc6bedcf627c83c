//! The status page, in a real browser.

use std::time::{Duration, Instant};

use latchdb_cluster::{ClusterOptions, TestCluster, wait_until};
use serde_json::json;

use crate::browser::Browser;
use crate::clients::{HttpClient, RawConnection};
use crate::common::{BINARY, RespConnection, assert_contains, run_against_cluster, start_cluster};
use crate::security::{read_secret, start_secure_cluster};

const HOSTILE_TEXT: &str =
    r#""'><img/src=x/onerror=window.isCompromised=1></code><script>window.isCompromised=1</script>&amp;#%"#;

/// Also asserts that the page has loaded nothing from another origin.
#[track_caller]
fn assert_no_errors(browser: &mut Browser, client: &HttpClient) {
    assert_eq!(
        browser.evaluate_script("[window.isCompromised, document.images.length, document.scripts.length]"),
        json!([null, 1, 1])
    );
    assert!(browser.errors.is_empty(), "{:#?}", browser.errors);
    assert!(!browser.requested_urls.is_empty());
    for url in &browser.requested_urls {
        assert!(url.starts_with(&client.base_url), "the page requested {url}");
    }
}

/// Checks both color schemes at a narrow and a wide viewport, and saves a screenshot of each.
#[track_caller]
fn assert_legible(browser: &mut Browser, screenshot_name: &str) {
    let backgrounds = ["dark", "light"].map(|scheme| {
        let features = json!([{"name": "prefers-color-scheme", "value": scheme}]);
        browser.send_command("Emulation.setEmulatedMedia", json!({ "features": features }));
        for width in [320, 1280] {
            browser.set_width(width);
            browser.save_screenshot(&format!("{screenshot_name}-{scheme}-{width}"));
            let defects = browser.evaluate_script(include_str!("legibility.js"));
            assert_eq!(defects, json!({"clipped": [], "faint": []}), "{scheme} scheme, width {width}");
        }
        browser.evaluate_script("getComputedStyle(document.body).backgroundColor")
    });
    assert_ne!(backgrounds[0], backgrounds[1]);
}

async fn fill_slots(connection: &RespConnection, indexes: impl Iterator<Item = u32>) {
    for index in indexes {
        connection.retry_update(&format!("FILL rounds:1 {index} ada")).await;
    }
}

#[tokio::test]
async fn follows_a_round_through_a_partition_to_its_conflict() {
    let cluster = start_cluster(&["eu", "us"]).await;
    let (client, mut browser) = (HttpClient::new(&cluster, "eu-1"), Browser::start());
    let (eu, us) = (RespConnection::open(&cluster, "eu-2").await, RespConnection::open(&cluster, "us-1").await);
    browser.open_url(&client.base_url);
    browser.wait_for_text("#replica-state", "Ready").await;
    browser.wait_for_count(".region", 2).await;
    browser.wait_for_count(".replica.reachable", 6).await;
    browser.submit_text("#key-input", "rounds:1");
    browser.wait_for_text("#key-report .badge", "No update seen").await;
    browser.wait_for_count(".slots", 0).await;

    cluster.partition_network(&["eu", "us"]).await.unwrap();
    fill_slots(&eu, 0..32).await;
    us.retry_update("FILL rounds:1 5 bob").await;
    browser.wait_for_text("#key-report", "32 of 64").await;
    browser.wait_for_text(".slots .missing", "32").await;
    browser.wait_for_count(".replica.unreachable[data-name^=us-]", 3).await;
    // The rate of applied updates has left the baseline, which is at y = 100.
    browser.wait_for_value("document.querySelector('#charts .line').getBBox().y < 100", json!(true)).await;
    browser.wait_for_text("#notices", "Unreachable regions us").await;
    browser.wait_for_text("#replica-state", "with problems").await;

    fill_slots(&eu, 32..64).await;
    browser.wait_for_text("#key-report .badge", "Closed").await;
    browser.wait_for_text("#blockers", "us-2").await;
    browser.wait_for_text("#notices", "Seals have waited for").await;
    assert_legible(&mut browser, "status-page-partition");

    cluster.heal_network().await.unwrap();
    browser.wait_for_text("#key-report .badge", "Conflict").await;
    browser.wait_for_value("[...document.querySelectorAll('.disputed')].map(x => x.innerText)", json!(["5"])).await;
    browser.wait_for_text("#blockers", "No stream").await;

    cluster.kill_replicas(&["eu-1"]).unwrap();
    browser.wait_for_text("#replica-state", "No response").await;
    assert_legible(&mut browser, "status-page-stale");
    cluster.spawn_replicas(&["eu-1"]).await.unwrap();
    browser.wait_for_text("#replica-state", "Ready").await;
    assert_no_errors(&mut browser, &client);
}

#[tokio::test]
async fn follows_an_incomplete_round_through_the_seal_of_its_keyspace() {
    let cluster = start_cluster(&["eu", "us"]).await;
    let (client, mut browser) = (HttpClient::new(&cluster, "eu-1"), Browser::start());
    fill_slots(&RespConnection::open(&cluster, "eu-1").await, 0..3).await;
    browser.open_url(&format!("{}/#key=rounds:1", client.base_url));
    browser.wait_for_text("#key-report .badge", "Open").await;
    cluster.stop_replicas(&["us-1", "us-2", "us-3"]).await.unwrap();
    wait_until("the seal waits for the stopped region", async || {
        let (_, reply) = client.post_json("/v1/admin", json!({"request": "seal_keyspace", "keyspace": "rounds"}));
        reply.to_string().contains("waits for these replicas: us-").then_some(()).ok_or(reply)
    })
    .await;
    browser.wait_for_text("#key-report", "Not final yet").await;
    browser.wait_for_text("#key-report", "3 of 64").await;
    cluster.spawn_replicas(&["us-1", "us-2", "us-3"]).await.unwrap();
    browser.wait_for_text("#key-report .badge", "No value").await;
    browser.wait_for_text("#key-report", "3 of 64").await;
    assert_no_errors(&mut browser, &client);
}

#[tokio::test]
async fn shows_hostile_key_names_as_text() {
    let cluster = crate::start_cluster().await;
    let (client, mut browser) = (HttpClient::new(&cluster, "eu-1"), Browser::start());
    let (key, connection) = (format!("rounds:{HOSTILE_TEXT}"), RespConnection::open(&cluster, "eu-1").await);
    for index in 0..2 {
        connection.retry_update(&format!("FILL {key} {index} {HOSTILE_TEXT}")).await;
    }
    browser.open_url(&format!("{}/#key=%3Cimg%20src%3Dx%3E:1", client.base_url));
    browser.wait_for_text("#key-report .error", "<img src=x>").await;
    browser.submit_text("#key-input", &key);
    browser.wait_for_text("#key-report .badge", "Sealed").await;
    assert_eq!(browser.evaluate_script("document.querySelector('#key-report code').textContent"), key);
    let quoted_key = r#""wins:\xff\x00\"""#;
    assert_eq!(RawConnection::open(&cluster, "eu-1").run_command(&format!("TALLY {quoted_key} first")), "+OK");
    browser.submit_text("#key-input", quoted_key);
    browser.wait_for_text("#key-report", "1 of 2").await;
    browser.wait_for_text("#key-report code", quoted_key).await;
    assert_no_errors(&mut browser, &client);

    // The policy would stop a script of the page that did treat text as markup.
    let result = browser.evaluate_script("document.body.innerHTML = '<b>'");
    assert_contains(result.as_str().unwrap(), "TrustedHTML");
}

#[tokio::test]
async fn prompts_for_a_token_and_respects_its_rights() {
    let cluster = start_secure_cluster().await;
    let (client, mut browser) = (HttpClient::new(&cluster, "eu-1"), Browser::start());
    browser.open_url(&format!("{}/#key=rounds:1", client.base_url));
    browser.wait_for_text("#token-form", "Access token").await;
    browser.submit_text("#token-input", "incorrect");
    browser.wait_for_text("#token-error", "not valid").await;
    browser.wait_for_count(".replica", 0).await;

    let secrets = ["monitor", "application"].map(|name| read_secret(&cluster, name));
    browser.submit_text("#token-input", &secrets[0]);
    browser.wait_for_text("#replica-state", "Ready").await;
    browser.wait_for_text("#key-report", "NOPERM").await;

    browser.evaluate_script("document.querySelector('#token-button').click()");
    assert_eq!(browser.evaluate_script("sessionStorage.length + localStorage.length"), 0);
    browser.submit_text("#token-input", &secrets[1]);
    browser.wait_for_text("#key-report", "No update seen").await;
    assert_no_errors(&mut browser, &client);
    assert!(!browser.requested_urls.iter().any(|url| secrets.iter().any(|secret| url.contains(secret))));
}

#[tokio::test]
async fn fits_200_replicas_and_65536_slots_in_both_color_schemes() {
    let cluster =
        TestCluster::start(BINARY, &ClusterOptions::new(&["eu"], "keyspaces.huge.type = 'slots(65536)'")).await;
    let (client, mut browser) = (HttpClient::new(&cluster, "eu-1"), Browser::start());
    RespConnection::open(&cluster, "eu-1").await.retry_update("FILL huge:1 70 ada").await;
    // The page gets a real status whose members and alarms are replaced.
    let describe_member = |index: usize| {
        let region = ["eu", "us", "ap", "sa", "af"][index / 40];
        json!({
            "name": format!("{region}-{}", index % 40 + 1),
            "region": region,
            "failure_group": format!("{region}-zone-{}", index % 40 % 3),
            "is_reachable": index != 7,
            "lag_ms": if region == "sa" { 14_000 } else { 80 },
        })
    };
    let fields = json!({"members": (0..200).map(describe_member).collect::<Vec<_>>(), "alarms": [HOSTILE_TEXT]});
    let source = format!(
        "const fetchOriginal = fetch;
         window.fetch = async (path, options) => {{
           const response = await fetchOriginal(path, options);
           return path === 'status' ? Response.json({{ ...await response.json(), ...{fields} }}) : response;
         }};"
    );
    browser.send_command("Page.addScriptToEvaluateOnNewDocument", json!({ "source": source }));
    browser.open_url(&format!("{}/#key=huge:1", client.base_url));
    browser.wait_for_count(".replica", 200).await;
    browser.wait_for_count(".replica.lagging", 40).await;
    browser.wait_for_text(".replica.unreachable", "eu-8").await;
    browser.wait_for_text("#key-report", "Missing: 0–69, 71–65535").await;
    browser.wait_for_text("#notices", HOSTILE_TEXT).await;
    browser.wait_for_value("document.querySelector('.slots .partial').title", json!("Slots 64 to 127: partial")).await;

    assert_legible(&mut browser, "status-page-200");
    assert_no_errors(&mut browser, &client);
}

#[tokio::test]
async fn names_every_dead_replica_of_another_region_without_writes() {
    let options = ClusterOptions {
        replicas_per_region: 13,
        has_proxy: false,
        ..ClusterOptions::new(&["eu", "us"], crate::SCHEMA)
    };
    let cluster = TestCluster::start(BINARY, &options).await;
    let (client, mut browser) = (HttpClient::new(&cluster, "eu-7"), Browser::start());
    browser.open_url(&client.base_url);
    browser.wait_for_count(".replica.reachable", 26).await;
    cluster.pause_replicas(&["us-7", "us-8"]).unwrap();
    cluster.kill_replicas(&["us-9"]).unwrap();
    browser.wait_for_text("#notices", "Unreachable replicas us-7, us-8, us-9").await;
    cluster.resume_replicas(&["us-7", "us-8"]).unwrap();
    browser.wait_for_text("#notices", "Unreachable replicas us-9").await;
    assert_no_errors(&mut browser, &client);
}

#[tokio::test]
async fn pause_in_the_updates_is_not_lag() {
    let mut options = ClusterOptions::new(&["eu", "us"], crate::SCHEMA);
    options.conditions.round_trip_ms = 200;
    let cluster = TestCluster::start(BINARY, &options).await;
    let connection = RespConnection::open(&cluster, "eu-1").await;
    connection.retry_update("SEAL best:before").await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    let started_at = Instant::now();
    connection.retry_update("SEAL best:after").await;
    let status = cluster.get_status("eu-1", false).await.unwrap();
    let lags = status
        .members
        .iter()
        .map(|member| member.lag_ms)
        .chain(status.seal_blockers.iter().map(|blocker| blocker.lag_ms));
    assert!(u128::from(lags.max().unwrap()) <= started_at.elapsed().as_millis(), "{status:#?}");
}

#[tokio::test]
async fn shows_the_progress_triggers_and_backlog_of_tallies() {
    let cluster = crate::start_cluster().await;
    let (client, mut browser) = (HttpClient::new(&cluster, "eu-1"), Browser::start());
    let connection = RespConnection::open(&cluster, "eu-2").await;
    browser.open_url(&format!("{}/#key=wins:0", client.base_url));
    browser.wait_for_text("#key-report .badge", "No update seen").await;
    connection.retry_update("TALLY wins:0 first").await;
    browser.wait_for_text("#key-report", "1 of 2").await;
    browser.wait_for_text("#key-report", "prize\tat_least = 2\tNot fired").await;
    for index in 0..5 {
        connection.retry_update(&format!("TALLY wins:{index} second 2")).await;
    }
    browser.wait_for_text("#key-report .badge", "Full").await;
    browser.wait_for_text("#key-report", "Fired, awaiting payer").await;
    for index in 0..2 {
        connection.retry_update(&format!("FEEDACK prize payer wins:{index}")).await;
    }
    browser.wait_for_text("#key-report", "Fired, acknowledged").await;
    browser.wait_for_text("#feeds", "prize\tpayer\t3\t").await;
    assert_no_errors(&mut browser, &client);
}

#[tokio::test]
async fn follows_a_dispute_through_its_ruling_to_retirement() {
    let cluster = crate::start_cluster().await;
    let (client, mut browser) = (HttpClient::new(&cluster, "eu-1"), Browser::start());
    let connection = RespConnection::open(&cluster, "eu-2").await;
    browser.open_url(&format!("{}/#key=rounds:1", client.base_url));
    for value in ["ada".to_owned(), "é".repeat(1000)] {
        connection.retry_update(&format!("FILL rounds:1 1 {value}")).await;
    }
    let expected_row = format!("1\tada{}…", "é".repeat(128));
    for (command, expected_state) in
        [("FILL rounds:1 1 ada", "Disputed"), ("FILL rounds:1 0 cy", "Conflict"), ("RULE rounds:1 1 ada", "Ruled")]
    {
        connection.retry_update(command).await;
        browser.wait_for_text("#key-report .badge", expected_state).await;
        browser.wait_for_text("#key-report table", &expected_row).await;
    }
    browser.wait_for_text("#key-report td:last-child", "ada").await;
    assert_legible(&mut browser, "status-page-ruling");
    run_against_cluster(&cluster, "schema retire rounds --yes --discard-events").unwrap();
    browser.wait_for_text("#key-report .badge", "Retired").await;
    assert_no_errors(&mut browser, &client);
}
