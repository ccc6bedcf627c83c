//! The metrics and alarms of real replicas, and the alert rules and the manual against them.

use std::collections::BTreeSet;
use std::ops::RangeBounds;
use std::process::Stdio;

use latchdb_cluster::{Cluster, LinkConditions, wait_until};
use tokio::process::Command;

use crate::clients::HttpClient;
use crate::common::{BINARY, RespConnection, assert_contains, run_against_cluster};
use crate::start_cluster;

const ALERT_RULES: &str = include_str!("../../../../deploy/alerts.yml");
const MANUAL: &str = include_str!("../../../../docs/monitoring.md");

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("latchdb_")).collect()
}

pub fn read_metric(cluster: &Cluster, name: &str, series: &str) -> Option<f64> {
    let (_, text) = HttpClient::new(cluster, name).get_text("/metrics");
    text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

pub async fn wait_for_metric(cluster: &Cluster, name: &str, series: &str, expected: impl RangeBounds<f64>) {
    wait_until(&format!("{series} of {name} is in its expected range"), async || {
        let value = read_metric(cluster, name, series);
        value.filter(|value| expected.contains(value)).map(drop).ok_or(format!("{value:?}"))
    })
    .await
}

fn list_series_names(text: &str) -> BTreeSet<&str> {
    text.lines().filter_map(|line| line.split(['{', ' ']).next()).collect()
}

/// Waits until a cluster with three regions and one cut link has exported each of `expected_names`.
async fn wait_for_link_metrics(expected_names: Vec<&str>) {
    let cluster = crate::common::start_cluster(&["eu", "us", "ap"]).await;
    let cut_links = vec![["eu".into(), "ap".into()]];
    cluster.set_conditions(LinkConditions { cut_links, ..LinkConditions::default() }).await.unwrap();
    wait_until("eu exports every link metric of docs/monitoring.md", async || {
        let text = ["eu-1", "eu-2", "eu-3"].map(|name| HttpClient::new(&cluster, name).get_text("/metrics").1).concat();
        let series = list_series_names(&text);
        let absent_names = Vec::from_iter(expected_names.iter().filter(|name| !series.contains(*name)));
        absent_names.is_empty().then_some(()).ok_or(format!("{absent_names:?} are not exported"))
    })
    .await
}

#[tokio::test]
async fn alert_rules_and_manual_name_only_exported_metrics() {
    let cluster = start_cluster().await;
    let (_, text) = HttpClient::new(&cluster, "eu-1").get_text("/metrics");
    let series = list_series_names(&text);

    let limit_bytes = cluster.get_status("eu-1", false).await.unwrap().memory_limit_bytes.unwrap_or(0);
    let expected_line = format!("latchdb_store_memory_limit_bytes {limit_bytes}");
    assert!(text.lines().any(|line| line == expected_line), "expected {expected_line:?} in:\n{text}");

    let alert_names = list_metric_names(ALERT_RULES);
    assert!(!alert_names.is_empty());
    for name in alert_names {
        assert!(series.contains(name), "deploy/alerts.yml names {name}, which is not exported");
    }
    let (mut link_names, other_names): (Vec<_>, Vec<_>) =
        list_metric_names(MANUAL).into_iter().partition(|name| name.starts_with("latchdb_link_"));
    for name in other_names {
        let is_exported = series.contains(name) || series.contains(&*format!("{name}_bucket"));
        assert!(is_exported, "docs/monitoring.md names {name}, which is not exported");
    }
    // Only a congested link has this metric. A unit test of `latchdb_server::metrics` compares it with the manual.
    link_names.retain(|&name| name != "latchdb_link_capacity_bytes_per_second");
    assert!(!link_names.is_empty());
    wait_for_link_metrics(link_names).await;
}

#[tokio::test]
async fn age_of_a_backlog_follows_its_oldest_unacknowledged_event() {
    const AGE: &str = r#"latchdb_feed_oldest_event_age_seconds{trigger="prize",group="payer"}"#;
    let cluster = start_cluster().await;
    let connection = RespConnection::open(&cluster, "eu-1").await;
    let get_backlog = async || {
        cluster
            .get_status("eu-1", false)
            .await
            .unwrap()
            .feed_backlogs
            .into_iter()
            .find(|backlog| backlog.group == "payer")
            .unwrap()
    };
    connection.retry_update("TALLY wins:old first 2").await;
    wait_for_metric(&cluster, "eu-2", AGE, 2.0..).await;

    let started_at = std::time::Instant::now();
    connection.retry_update("TALLY wins:new first 2").await;
    assert_eq!(get_backlog().await.event_count, 2);
    assert_contains(&run_against_cluster(&cluster, "status --no-digest").unwrap(), "payer");
    connection.retry_update("FEEDACK prize payer wins:old").await;
    let backlog = get_backlog().await;
    assert!(
        backlog.event_count == 1 && u128::from(backlog.oldest_age_ms) <= started_at.elapsed().as_millis(),
        "{backlog:?}"
    );
    wait_for_metric(&cluster, "eu-1", AGE, 1.0..).await;
    connection.retry_update("FEEDACK prize payer wins:new").await;
    assert_eq!(read_metric(&cluster, "eu-1", AGE), Some(0.0));
}

#[tokio::test]
async fn running_clone_raises_an_alarm_until_it_stops() {
    let cluster = start_cluster().await;
    let (replica, clone_directory) = (cluster.find_replica("eu-1").unwrap(), cluster.get_directory().join("clone"));
    cluster.stop_replicas(&["eu-1"]).await.unwrap();
    let copy = Command::new("cp").arg("-r").args([replica.config_file.parent().unwrap(), &clone_directory]).status();
    assert!(copy.await.unwrap().success());
    cluster.restart_replicas(&["eu-1"]).await.unwrap();
    let config_file = clone_directory.join(replica.config_file.file_name().unwrap());
    let mut config = std::fs::read_to_string(&config_file).unwrap();
    for address in [replica.resp_address, replica.http_address, replica.peer_listen_address] {
        config = config.replace(&address.to_string(), "127.0.0.1:0");
    }
    std::fs::write(&config_file, config).unwrap();
    let mut command = Command::new(BINARY);
    let mut clone =
        command.args(["serve", "--config"]).arg(config_file).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();

    let wait_for_alarm = async |is_expected: bool| {
        wait_until(&format!("the presence of the alarm is {is_expected}"), async || {
            let alarms = cluster.get_status("eu-2", false).await.unwrap().alarms.concat();
            (alarms.contains("two processes are running as replica \"eu-1\"") == is_expected)
                .then_some(())
                .ok_or(alarms)
        })
        .await
    };
    wait_for_alarm(true).await;
    clone.kill().await.unwrap();
    wait_for_alarm(false).await;
}
