//! Prometheus metrics: those that the server measures, and those of the replica's `Status`.

use std::sync::atomic::AtomicU64;

use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::{LinkStatus, LinkTransport, Status};
use prometheus_client::encoding::text::{encode_eof, encode_registry};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::engine::RequestKind;
use crate::gateway::Gateway;

const PREFIX: &str = "latchdb";
const LISTENER_NAMES: [&str; 2] = ["resp", "http"];
pub(crate) const LANE_NAMES: [&str; 3] = ["control", "broadcast", "repair"];

type Label = [(&'static str, &'static str); 1];

#[derive(Clone, Copy)]
pub(crate) enum Listener {
    Resp,
    Http,
}

pub(crate) struct Metrics {
    registry: Registry,
    /// Indexed by `RequestKind`.
    pub request_seconds: [Histogram; RequestKind::ALL.len()],
    pub engine_turn_seconds: Histogram,
    pub log_sync_seconds: Histogram,
    pub cold_read_seconds: Histogram,
    /// Indexed by `Listener`.
    pub client_connections: [Gauge; 2],
    pub client_connection_limits: [Gauge; 2],
    pub rejected_client_connections: Counter,
    pub failed_authentications: Counter,
    pub denied_commands: Counter,
    /// Indexed by `Lane`.
    pub dropped_peer_messages: [Counter; 3],
    pub failed_peer_connections: Counter,
    pub rejected_peer_connections: Counter,
    pub ignored_quic_handshakes: Counter,
    pub dropped_second_copies: Counter,
    pub restored_peer_blocks: Counter,
    pub retransmitted_peer_blocks: Counter,
}

impl Metrics {
    pub fn new() -> Metrics {
        let mut registry = Registry::with_prefix(PREFIX);

        let requests = Family::<Label, Histogram>::new_with_constructor(create_histogram);
        registry.register(
            "request_duration_seconds",
            "Time from submission to the replica's response",
            requests.clone(),
        );
        let connections = Family::<Label, Gauge>::default();
        registry.register("client_connections", "Open client connections", connections.clone());
        let limits = Family::<Label, Gauge>::default();
        registry.register("client_connection_limit", "The limit on client connections", limits.clone());
        let dropped = Family::<Label, Counter>::default();
        registry.register(
            "dropped_peer_messages",
            "Messages dropped from a full or disconnected queue",
            dropped.clone(),
        );
        let (engine_turn_seconds, log_sync_seconds) = (create_histogram(), create_histogram());
        registry.register("engine_turn_duration_seconds", "Busy time of each engine turn", engine_turn_seconds.clone());
        registry.register("log_sync_duration_seconds", "Time to write and sync one group", log_sync_seconds.clone());
        let cold_read_seconds = create_histogram();
        registry.register("cold_read_duration_seconds", "Time to read a group of cold keys", cold_read_seconds.clone());
        let mut register_counter = |name: &str, help: &str| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };

        Metrics {
            request_seconds: RequestKind::ALL.map(|kind| requests.get_or_create_owned(&[("kind", kind.get_name())])),
            engine_turn_seconds,
            log_sync_seconds,
            cold_read_seconds,
            client_connections: LISTENER_NAMES.map(|name| connections.get_or_create_owned(&[("listener", name)])),
            client_connection_limits: LISTENER_NAMES.map(|name| limits.get_or_create_owned(&[("listener", name)])),
            rejected_client_connections: register_counter("rejected_client_connections", "Connections over the limit"),
            failed_authentications: register_counter("failed_authentications", "Access tokens that were not valid"),
            denied_commands: register_counter("denied_commands", "Commands whose token lacked a right"),
            dropped_peer_messages: LANE_NAMES.map(|name| dropped.get_or_create_owned(&[("lane", name)])),
            failed_peer_connections: register_counter("failed_peer_connections", "Outbound connections that failed"),
            rejected_peer_connections: register_counter("rejected_peer_connections", "Bad handshakes and frames"),
            ignored_quic_handshakes: register_counter(
                "ignored_quic_handshakes",
                "First packets without a valid ticket",
            ),
            dropped_second_copies: register_counter(
                "dropped_second_copies",
                "Redundant frames that a link had no room for",
            ),
            restored_peer_blocks: register_counter("restored_peer_blocks", "Received blocks that needed their parity"),
            retransmitted_peer_blocks: register_counter("retransmitted_peer_blocks", "Sent blocks that were repeated"),
            registry,
        }
    }

    pub fn is_at_connection_limit(&self) -> bool {
        let mut listeners = self.client_connections.iter().zip(&self.client_connection_limits);
        // A limit is 0 until its listener has started.
        listeners.any(|(count, limit)| (1..=count.get()).contains(&limit.get()))
    }

    /// Returns all metrics in the OpenMetrics text format.
    pub fn format_text(&self, status: &Status, gateway: &Gateway) -> String {
        let mut text = String::new();
        encode_registry(&mut text, &self.registry)
            .and_then(|()| encode_registry(&mut text, &build_status_registry(status, gateway)))
            .and_then(|()| encode_eof(&mut text))
            .expect("writing to a String cannot fail");
        text
    }
}

/// Has buckets from 25 microseconds to 6.5 seconds.
fn create_histogram() -> Histogram {
    Histogram::new(exponential_buckets(25e-6, 2.0, 19))
}

fn build_status_registry(status: &Status, gateway: &Gateway) -> Registry {
    let engine = &gateway.engine;
    let mut registry = Registry::with_prefix(PREFIX);
    let unreachable_count = status.members.iter().filter(|member| member.is_reachable == Some(false)).count();
    let unanswered_bytes: usize = RequestKind::ALL.into_iter().map(|kind| engine.get_unanswered_bytes(kind)).sum();
    let gauges = [
        ("serving", "1 if the replica answers queries", status.is_serving.into()),
        (
            "ready",
            "1 if the replica accepts updates, unless their keyspace refuses them",
            (status.is_ready && !status.has_reached_memory_limit).into(),
        ),
        ("routable", "1 if /ready answers 200", status.is_routable.into()),
        ("refusing_updates", "1 if the replica refuses updates", status.refusal_reason.is_some().into()),
        ("safe_to_restart", "1 if a restart would stall nothing", status.restart_blocker.is_none().into()),
        ("repairing", "1 if the replica is fetching a state delta", status.is_repairing.into()),
        ("alarms", "Active alarms, which /status describes", status.alarms.len() as u64),
        ("keys", "Keys in the store", status.key_count),
        ("closed_keys", "Keys that are closed and not yet final", status.closed_key_count),
        ("store_memory_bytes", "Memory used by the store", status.memory_bytes),
        (
            "store_memory_limit_bytes",
            "memory_limit_bytes, or 0 without a limit",
            status.memory_limit_bytes.unwrap_or(0),
        ),
        ("cold_keys", "Keys that are only on disk", status.cold_key_count),
        ("cold_files", "Cold files in use", status.cold_file_count),
        ("cold_file_bytes", "Size of the cold files in use", status.cold_file_bytes),
        ("cold_index_bytes", "Memory used by the filters and indexes of cold files", status.cold_index_bytes),
        ("log_bytes", "Size of the log", status.log_bytes),
        ("catalog_version", "Applied schema and membership changes", status.catalog_version.into()),
        ("wire_version", "The active wire version", status.wire_version.into()),
        ("newest_wire_version", "The newest wire version of the executable", status.newest_wire_version.into()),
        ("waiting_requests", "Queries that wait for an answer or a session token", status.waiting_request_count),
        ("unanswered_request_bytes", "Size of the requests that have no response yet", unanswered_bytes as u64),
        ("writers", "Writers in the dot tables", status.writer_count),
        ("frontier_streams", "Streams in the frontier", status.frontier_stream_count),
        ("spanning_member", "1 if the replica has spanning = true", (status.region == SPANNING_REGION_NAME).into()),
        ("members", "Members of the cluster", status.members.len() as u64),
        ("unreachable_members", "Members that do not respond", unreachable_count as u64),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    let build = Family::<_, Gauge>::default();
    build.get_or_create(&[("release", status.release.clone())]).set(1);
    registry.register("build_info", "1, with the version of the executable", build);
    let (index, shard_count) = status.shard.as_ref().map_or((0, 1), |shard| (shard.index, shard.map.get_shard_count()));
    let shard = Family::<_, Gauge>::default();
    shard.get_or_create(&[("index", index as u64), ("shard_count", shard_count as u64)]).set(1);
    registry.register("shard_info", "1, with the shard of the replica", shard);
    let lags = [
        (
            "seal_lag_seconds",
            "Lag of the slowest stream that holds seals back",
            status.seal_blockers.iter().map(|blocker| blocker.lag_ms).max(),
        ),
        (
            "spanning_seal_lag_seconds",
            "seal_lag_seconds for the keyspaces that survive a region",
            status.spanning.iter().flat_map(|spanning| &spanning.seal_blockers).map(|blocker| blocker.lag_ms).max(),
        ),
        ("seal_wait_seconds", "Age of the oldest closed key that is not final", Some(status.seal_wait_ms)),
        ("member_lag_seconds", "Lag of the slowest member", status.members.iter().map(|member| member.lag_ms).max()),
    ];
    for (name, help, lag_ms) in lags {
        registry.register(name, help, ConstGauge::new(lag_ms.unwrap_or(0) as f64 / 1e3));
    }
    let regions = Family::<_, Gauge>::default();
    for member in status.members.iter().filter(|member| member.region != SPANNING_REGION_NAME) {
        let is_unreachable = status.unreachable_regions.contains(&member.region);
        regions.get_or_create(&[("peer_region", member.region.clone())]).set(is_unreachable.into());
    }
    registry.register("region_unreachable", "1 for each region in which no member responds", regions);
    let backlogs = Family::<[(&str, String); 2], Gauge>::default();
    let ages = Family::<[(&str, String); 2], Gauge>::default();
    for backlog in &status.feed_backlogs {
        let labels = [("trigger", backlog.trigger.clone()), ("group", backlog.group.clone())];
        backlogs.get_or_create(&labels).set(backlog.event_count as i64);
        ages.get_or_create(&labels).set((backlog.oldest_age_ms / 1000) as i64);
    }
    registry.register("feed_backlog", "Events that have fired and are not acknowledged", backlogs);
    registry.register("feed_oldest_event_age_seconds", "Age of the oldest unacknowledged event", ages);
    let rules = Family::<[(&str, String); 2], Gauge>::default();
    for rule in &status.rules {
        rules
            .get_or_create(&[("trigger", rule.trigger.clone()), ("state", <&str>::from(rule.state).to_owned())])
            .set(1);
    }
    if status.rules.is_empty() {
        rules.get_or_create(&[("trigger", String::new()), ("state", "none".to_owned())]).set(0);
    }
    registry.register("rule_state", "1 for each rule, with what it waits for in this shard", rules);
    register_reasons(&mut registry, status, gateway);
    register_links(&mut registry, &status.links);
    let detours = Family::<_, Gauge>::default();
    for (region, via) in &status.detours {
        detours.get_or_create(&[("peer_region", region.clone()), ("via_region", via.clone())]).set(1);
    }
    registry.register("link_detour", "1 for each region that frames reach through a third one", detours);
    for (name, value) in list_counters(status) {
        let help = format!("Total of {} since the process started", name.replace('_', " "));
        registry.register(name, help, ConstCounter::new(value));
    }
    registry
}

/// Registers the metrics of each link to another region.
fn register_links(registry: &mut Registry, links: &[LinkStatus]) {
    let mut register_gauge = |name: &str, help: &str, get_value: fn(&LinkStatus) -> Option<f64>| {
        let family = Family::<_, Gauge<f64, AtomicU64>>::default();
        for (link, value) in links.iter().filter_map(|link| Some((link, get_value(link)?))) {
            let labels = [("peer", &link.peer), ("peer_region", &link.peer_region), ("lane", &link.lane)];
            family.get_or_create(&labels.map(|(label, text)| (label, text.clone()))).set(value);
        }
        registry.register(name, help, family);
    };
    register_gauge("link_uses_quic", "1 over QUIC, and 0 over TCP", |link| {
        Some((link.transport == LinkTransport::Quic).into())
    });
    register_gauge("link_round_trip_seconds", "Round trip, with any queue", |link| Some(link.round_trip_ms? / 1e3));
    register_gauge("link_queue_delay_seconds", "Standing queue on the path", |link| Some(link.queue_delay_ms? / 1e3));
    register_gauge("link_loss_ratio", "Share of the recent bytes that were lost", |link| {
        Some(link.loss_percent? / 1e2)
    });
    register_gauge("link_capacity_bytes_per_second", "The rate to which congestion limits the link", |link| {
        Some(link.capacity_bytes_per_s? as f64)
    });
}

/// Registers the metrics that have the label `reason`.
fn register_reasons(registry: &mut Registry, status: &Status, gateway: &Gateway) {
    let build_label = |reason: &str| [("reason", reason.to_owned())];
    let impaired = Family::<_, Gauge>::default();
    let reason = status.impairment.as_ref().map_or("none", |impairment| &impairment.reason);
    impaired.get_or_create(&build_label(reason)).set(status.impairment.is_some().into());
    registry.register("impaired", "1 with the worst reason why another replica may serve clients better", impaired);

    let keyspaces = Family::<_, Gauge>::default();
    for (keyspace, reason) in &status.refusing_keyspaces {
        keyspaces.get_or_create(&[("keyspace", keyspace.clone()), ("reason", reason.clone())]).set(1);
    }
    if status.refusing_keyspaces.is_empty() {
        keyspaces.get_or_create(&[("keyspace", String::new()), ("reason", "none".to_owned())]).set(0);
    }
    registry.register("keyspace_refusing_updates", "1 for each open keyspace that refuses updates", keyspaces);

    let refusals = Family::<_, Counter>::default();
    let server_counts = [
        ("request_budget", gateway.engine.count_refused_requests()),
        ("buffer_budget", gateway.client_buffers.get_refusal_count()),
    ];
    for (reason, count) in status.refusals.iter().map(|(reason, &count)| (&**reason, count)).chain(server_counts) {
        refusals.get_or_create(&build_label(reason)).inc_by(count);
    }
    registry.register("refusals", "Updates and query requests that this replica refused", refusals);
}

/// Returns the name and value of each field of `status.counters`.
pub(crate) fn list_counters(status: &Status) -> impl Iterator<Item = (String, u64)> {
    let fields = match serde_json::to_value(&status.counters) {
        Ok(serde_json::Value::Object(fields)) => fields,
        _ => unreachable!("counters serialize as an object"),
    };
    fields.into_iter().filter_map(|(name, value)| Some((name, value.as_u64()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn congested_link_exports_the_capacity_metric_of_the_manual() {
        const NAME: &str = "latchdb_link_capacity_bytes_per_second";
        let link = LinkStatus {
            peer: "us-1".into(),
            peer_region: "us".into(),
            lane: "broadcast".into(),
            transport: LinkTransport::Quic,
            round_trip_ms: None,
            queue_delay_ms: None,
            loss_percent: None,
            capacity_bytes_per_s: Some(5000),
        };
        let (mut registry, mut text) = (Registry::with_prefix("latchdb"), String::new());
        register_links(&mut registry, &[link]);
        encode_registry(&mut text, &registry).unwrap();
        assert!(text.contains(&format!(r#"{NAME}{{peer="us-1",peer_region="us",lane="broadcast"}} 5000"#)), "{text}");
        // It is read at run time, because the tree of `scripts/run-mutations` has no manual.
        let manual = std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/monitoring.md")).unwrap();
        assert!(manual.contains(&format!("`{NAME}`")));
    }
}
