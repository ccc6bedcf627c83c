//! The alert rules and the manual, against the metrics of a real replica.

use std::collections::BTreeSet;

use crate::clients::HttpClient;
use crate::start_cluster;

const ALERT_RULES: &str = include_str!("../../../../deploy/alerts.yml");
const MANUAL: &str = include_str!("../../../../docs/monitoring.md");

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("latchdb_")).collect()
}

#[tokio::test]
async fn alert_rules_and_manual_name_only_exported_metrics() {
    let cluster = start_cluster().await;
    let (_, text) = HttpClient::new(&cluster, "eu-1").get_text("/metrics");
    let series: BTreeSet<&str> = text.lines().filter_map(|line| line.split(['{', ' ']).next()).collect();

    let limit_bytes = cluster.get_status("eu-1", false).await.unwrap().memory_limit_bytes.unwrap_or(0);
    let expected_line = format!("latchdb_store_memory_limit_bytes {limit_bytes}");
    assert!(text.lines().any(|line| line == expected_line), "expected {expected_line:?} in:\n{text}");

    let alert_names = list_metric_names(ALERT_RULES);
    assert!(!alert_names.is_empty());
    for name in alert_names {
        assert!(series.contains(name), "deploy/alerts.yml names {name}, which is not exported");
    }
    for name in list_metric_names(MANUAL) {
        let is_exported = series.contains(name) || series.contains(&*format!("{name}_bucket"));
        assert!(is_exported, "docs/monitoring.md names {name}, which is not exported");
    }
}
