//! The reply to `INFO`.

use latchdb_command::admin::Status;

use crate::gateway::Gateway;
use crate::metrics::{Listener, list_counters};

/// Has the fields that stock clients read, and the replica's own.
pub(super) fn format_info(status: &Status, gateway: &Gateway) -> String {
    let mut lines = vec![
        "# Server".to_owned(),
        // Clients select their handshake by this field.
        "redis_version:7.0.0".to_owned(),
        format!("redis_mode:{}", if gateway.shards.is_some() { "cluster" } else { "standalone" }),
        format!("latchdb_version:{}", env!("CARGO_PKG_VERSION")),
        format!("process_id:{}", std::process::id()),
        format!("uptime_in_seconds:{}", gateway.started_at.elapsed().as_secs()),
        "\r\n# Clients".to_owned(),
        format!("connected_clients:{}", gateway.metrics.client_connections[Listener::Resp as usize].get()),
        format!("waiting_requests:{}", status.waiting_request_count),
        "\r\n# Memory".to_owned(),
        format!("used_memory:{}", status.memory_bytes),
        format!("key_count:{}", status.key_count),
        "\r\n# Persistence".to_owned(),
        // The ready check of ioredis holds commands back while this is 1.
        format!("loading:{}", u8::from(!status.is_serving)),
        format!("log_bytes:{}", status.log_bytes),
        "\r\n# Replication".to_owned(),
        "role:master".to_owned(),
        format!("cluster_id:{}", status.cluster_id),
        format!("replica:{}", status.name),
        format!("region:{}", status.region),
        format!("failure_group:{}", status.failure_group),
        format!("origin:{}", u8::from(status.is_origin)),
        format!("ready:{}", u8::from(status.is_ready)),
        "\r\n# Cluster".to_owned(),
        format!("cluster_enabled:{}", u8::from(gateway.shards.is_some())),
        "\r\n# Stats".to_owned(),
    ];
    lines.extend(list_counters(status).map(|(name, value)| format!("{name}:{value}")));
    lines.join("\r\n") + "\r\n"
}
