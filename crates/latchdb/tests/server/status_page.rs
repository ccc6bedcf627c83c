//! The status page, in a real browser.

use latchdb_cluster::{ClusterOptions, TestCluster, wait_until};
use serde_json::json;

use crate::browser::Browser;
use crate::clients::HttpClient;
use crate::common::{BINARY, RespConnection, assert_contains, start_cluster};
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
    browser.wait_for_count(".slots .missing", 64).await;

    cluster.partition_network(&["eu", "us"]).await.unwrap();
    fill_slots(&eu, 0..32).await;
    us.retry_update("FILL rounds:1 5 bob").await;
    browser.wait_for_text("#key-report", "32 of 64").await;
    browser.wait_for_text(".slots .missing", "32").await;
    browser.wait_for_count(".replica.unreachable[data-name^=us-]", 3).await;
    // The rate of applied updates has left the baseline, which is at y = 100.
    browser.wait_for_value("document.querySelector('#charts .line').getBBox().y < 100", json!(true)).await;
    browser.save_screenshot("status-page-partition");

    fill_slots(&eu, 32..64).await;
    browser.wait_for_text("#key-report .badge", "Closed").await;
    browser.wait_for_text("#blockers", "us-2").await;

    cluster.heal_network().await.unwrap();
    browser.wait_for_text("#key-report .badge", "Conflict").await;
    browser.wait_for_value("[...document.querySelectorAll('.disputed')].map(x => x.innerText)", json!(["5"])).await;
    browser.wait_for_text("#blockers", "No stream").await;

    cluster.kill_replicas(&["eu-1"]).unwrap();
    browser.wait_for_text("#replica-state", "No response").await;
    cluster.spawn_replicas(&["eu-1"]).await.unwrap();
    browser.wait_for_text("#replica-state", "Ready").await;
    assert_no_errors(&mut browser, &client);
}

#[tokio::test]
async fn follows_an_incomplete_round_through_the_seal_of_its_keyspace() {
    let cluster = start_cluster(&["eu"]).await;
    let (client, mut browser) = (HttpClient::new(&cluster, "eu-1"), Browser::start());
    fill_slots(&RespConnection::open(&cluster, "eu-1").await, 0..3).await;
    browser.open_url(&format!("{}/#key=rounds:1", client.base_url));
    browser.wait_for_text("#key-report .badge", "Open").await;
    cluster.stop_replicas(&["eu-3"]).await.unwrap();
    wait_until("the seal waits for the stopped replica", async || {
        let (_, reply) = client.post_json("/v1/admin", json!({"request": "seal_keyspace", "keyspace": "rounds"}));
        reply.to_string().contains("waits for these replicas: eu-3").then_some(()).ok_or(reply)
    })
    .await;
    browser.wait_for_text("#key-report", "Not final yet").await;
    browser.wait_for_text("#key-report", "3 of 64").await;
    cluster.spawn_replicas(&["eu-3"]).await.unwrap();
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
    browser.wait_for_text("#key-report", "0 of 2").await;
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
            "is_reachable": (region == "eu").then_some(index != 7),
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
    browser.wait_for_text(".problem.unreachable", "eu-8").await;
    browser.wait_for_text("#notices", HOSTILE_TEXT).await;
    browser.wait_for_value("document.querySelector('.slots .partial').title", json!("Slots 64 to 127: partial")).await;

    let backgrounds = [("light", 400), ("dark", 1280)].map(|(scheme, width)| {
        let features = json!([{"name": "prefers-color-scheme", "value": scheme}]);
        browser.send_command("Emulation.setEmulatedMedia", json!({ "features": features }));
        browser.set_width(width);
        browser.save_screenshot(&format!("status-page-200-{scheme}"));
        assert_eq!(
            browser.evaluate_script("document.documentElement.scrollWidth <= innerWidth"),
            true,
            "width {width}"
        );
        browser.evaluate_script("getComputedStyle(document.body).backgroundColor")
    });
    assert_ne!(backgrounds[0], backgrounds[1]);
    assert_no_errors(&mut browser, &client);
}
