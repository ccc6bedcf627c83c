//! The replies to `CLUSTER`. They name the replicas of this region, and the best target of each shard as its master.

use std::sync::Arc;

use latchdb_command::shards::{SLOT_COUNT, ShardDefinition};
use latchdb_protocol::{ClusterReport, ReplyWriter};

use crate::security::compute_sha256;
use crate::shards::{Health, Member, ShardDirectory};

struct ShardNodes {
    definition: ShardDefinition,
    /// The master, and the others that answer queries, since ioredis closes its connection to an omitted one.
    /// A master is listed even if all are unreachable, because stock clients
    /// refuse to use any shard while a slot has no node.
    nodes: Vec<(Arc<Member>, Health)>,
}

pub(super) fn write_cluster_report(writer: &mut ReplyWriter<'_>, directory: &ShardDirectory, report: ClusterReport) {
    let shards = directory.assignment.map.get_shards().iter().enumerate().map(|(index, &definition)| {
        let mut nodes = directory.list_targets(index);
        nodes.truncate(nodes.partition_point(|node| node.1 >= Health::Serving).max(1));
        if nodes.first().is_none_or(|master| master.1 == Health::Unreachable && report == ClusterReport::Slots) {
            nodes = vec![(build_missing_master(directory, index, report), Health::Unreachable)];
        }
        ShardNodes { definition, nodes }
    });
    let shards = Vec::from_iter(shards);
    match report {
        ClusterReport::Slots => write_slots(writer, &shards),
        ClusterReport::Shards => write_shards(writer, &shards),
        ClusterReport::Nodes => writer.write_bulk(format_nodes(&shards, &directory.local.name)),
        ClusterReport::Info => writer.write_bulk(format_cluster_info(&shards)),
    }
}

/// Returns the master to report for a `shard` that has no member in this region, or for `SLOTS` no reachable one.
fn build_missing_master(directory: &ShardDirectory, shard: usize, report: ClusterReport) -> Arc<Member> {
    if report == ClusterReport::Slots {
        // That reply cannot mark a node as failed. This replica refuses the shard's keys with `shard_unavailable`.
        return directory.local.clone();
    }
    // No replica's name has a space.
    let (name, resp_address) = (format!("shard {shard}"), String::new());
    Arc::new(Member { name, shard, resp_address, ..Member::clone(&directory.local) })
}

fn format_node_id(member: &Member) -> String {
    hex::encode(&compute_sha256(member.name.as_bytes())[..20])
}

fn get_endpoint(member: &Member) -> (&str, i64) {
    let (host, port) = member.resp_address.rsplit_once(':').unwrap_or_default();
    (host.trim_matches(['[', ']']), port.parse().unwrap_or(0))
}

fn write_slots(writer: &mut ReplyWriter<'_>, shards: &[ShardNodes]) {
    writer.write_array_header(shards.len());
    for ShardNodes { definition, nodes } in shards {
        writer.write_array_header(2 + nodes.len());
        writer.write_integer(definition.first_slot.into());
        writer.write_integer(definition.last_slot.into());
        for (member, _) in nodes {
            let (host, port) = get_endpoint(member);
            writer.write_array_header(3);
            writer.write_bulk(host);
            writer.write_integer(port);
            writer.write_bulk(format_node_id(member));
        }
    }
}

fn write_shards(writer: &mut ReplyWriter<'_>, shards: &[ShardNodes]) {
    writer.write_array_header(shards.len());
    for ShardNodes { definition, nodes } in shards {
        writer.write_map_header(2);
        writer.write_bulk("slots");
        writer.write_array_header(2);
        writer.write_integer(definition.first_slot.into());
        writer.write_integer(definition.last_slot.into());
        writer.write_bulk("nodes");
        writer.write_array_header(nodes.len());
        for (index, (member, health)) in nodes.iter().enumerate() {
            let ((host, port), id) = (get_endpoint(member), format_node_id(member));
            let role = if index == 0 { "master" } else { "replica" };
            let health = match health {
                Health::Unreachable => "failed",
                Health::CatchingUp => "loading",
                Health::Serving | Health::Ready => "online",
            };
            let text_fields = [("id", &*id), ("ip", host), ("endpoint", host), ("role", role), ("health", health)];
            let integer_fields = [("port", port), ("replication-offset", 0)];
            writer.write_map_header(text_fields.len() + integer_fields.len());
            text_fields.into_iter().flat_map(<[&str; 2]>::from).for_each(|text| writer.write_bulk(text));
            for (name, value) in integer_fields {
                writer.write_bulk(name);
                writer.write_integer(value);
            }
        }
    }
}

fn format_nodes(shards: &[ShardNodes], local_name: &str) -> String {
    let mut text = String::new();
    for ShardNodes { definition, nodes } in shards {
        for (index, (member, health)) in nodes.iter().enumerate() {
            let ((host, port), id) = (get_endpoint(member), format_node_id(member));
            let myself = if member.name == local_name { "myself," } else { "" };
            let (failure, link) =
                if *health == Health::Unreachable { (",fail", "disconnected") } else { ("", "connected") };
            let no_address = if host.is_empty() { ",noaddr" } else { "" };
            let (role, master_id, slots) = match index {
                0 => ("master", "-".to_owned(), format!(" {}-{}", definition.first_slot, definition.last_slot)),
                _ => ("slave", format_node_id(&nodes[0].0), String::new()),
            };
            text +=
                &format!("{id} {host}:{port}@0 {myself}{role}{failure}{no_address} {master_id} 0 0 1 {link}{slots}\n");
        }
    }
    text
}

fn format_cluster_info(shards: &[ShardNodes]) -> String {
    let reachable = shards.iter().filter(|shard| shard.nodes[0].1 > Health::Unreachable);
    let reachable_slot_count: u16 =
        reachable.map(|shard| shard.definition.last_slot - shard.definition.first_slot + 1).sum();
    let lines = [
        // With any other state, ioredis sends no command, not even to the shards that work.
        "cluster_state:ok".to_owned(),
        format!("cluster_slots_assigned:{SLOT_COUNT}"),
        format!("cluster_slots_ok:{reachable_slot_count}"),
        "cluster_slots_pfail:0".to_owned(),
        format!("cluster_slots_fail:{}", SLOT_COUNT - reachable_slot_count),
        format!("cluster_known_nodes:{}", shards.iter().map(|shard| shard.nodes.len()).sum::<usize>()),
        format!("cluster_size:{}", shards.len()),
        "cluster_current_epoch:1".to_owned(),
        "cluster_my_epoch:1".to_owned(),
    ];
    lines.join("\r\n") + "\r\n"
}
