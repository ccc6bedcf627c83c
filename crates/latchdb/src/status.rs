//! `latchdb status`: prints the state of one replica, and a summary of every shard.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Instant;

use clap::Args;
use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::{AdminRequest, AdminResponse, LinkStatus, LinkTransport, SealBlocker, Status};
use latchdb_command::shards::{ShardDefinition, ShardMap};
use serde::Serialize;

use crate::connection::{Connection, ConnectionArguments, build_response_error};
use crate::shards::Shards;
use crate::table::format_table;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print every field as one JSON object.
    #[arg(long)]
    json: bool,
    /// Omit the digest, which costs the replica a scan of every key.
    #[arg(long)]
    no_digest: bool,
}

#[derive(Serialize)]
struct Report<'a> {
    /// That of the replica at `--address`, or of one in `--shard`.
    #[serde(flatten)]
    status: Option<&'a Status>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    shards: Vec<ShardReport<'a>>,
}

/// The status of one replica of a shard, or the reason why there is none.
#[derive(Serialize)]
struct ShardReport<'a> {
    index: usize,
    #[serde(flatten)]
    definition: ShardDefinition,
    status: Option<&'a Status>,
    error: Option<String>,
}

/// Omits the digest if it outlasts the timeout, as that of a store with millions of cold tallies can, and then
/// returns `true`.
fn fetch_status(connection: &Connection, include_digest: bool) -> anyhow::Result<(Status, bool)> {
    let (status, started_at) = (connection.get_status()?, Instant::now());
    if !include_digest {
        return Ok((status, false));
    }
    match connection.retry_request(&AdminRequest::GetStatus { include_digest }) {
        Err(_) if started_at.elapsed() >= connection.get_timeout() => {
            eprintln!("the digest was not ready in time: raise --timeout-seconds, or pass --no-digest");
            Ok((status, true))
        }
        Err(error) => Err(error.into()),
        Ok(AdminResponse::Status(status)) => Ok((*status, false)),
        Ok(response) => Err(build_response_error(&response)),
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let shards = Shards::discover(&arguments.connection)?;
    let results = shards.run_on_all(|_, connection| fetch_status(connection, !arguments.no_digest));
    let find_status = |index| results.values.iter().find(|value| value.0 == index).map(|(_, (status, _))| status);
    let build_report = |(index, &definition)| {
        let error = results.errors.iter().find(|error| error.0 == index).map(|(_, error)| format!("{error:#}"));
        ShardReport { index, definition, status: find_status(index), error }
    };
    let map = shards.get_map().filter(|_| arguments.connection.shard.is_none());
    let report = Report {
        status: find_status(arguments.connection.shard.unwrap_or(shards.get_addressed_index())),
        shards: map.into_iter().flat_map(ShardMap::get_shards).enumerate().map(build_report).collect(),
    };
    if !arguments.json {
        print!("{}{}", report.status.map(format_status).unwrap_or_default(), format_shard_reports(&report.shards));
    } else if !results.values.is_empty() {
        println!("{}", serde_json::to_string_pretty(&report)?);
    }
    let is_digest_missing = results.require_success()?.iter().any(|&(_, (_, is_timed_out))| is_timed_out);
    Ok(if is_digest_missing { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

fn format_shard_reports(reports: &[ShardReport<'_>]) -> String {
    if reports.is_empty() {
        return String::new();
    }
    let format_row = |ShardReport { index, definition, status, .. }: &ShardReport<'_>| {
        let format_field = |format: fn(&Status) -> String| status.map_or_else(|| "-".to_owned(), format);
        [
            index.to_string(),
            format!("{}-{}", definition.first_slot, definition.last_slot),
            format_field(|status| status.name.clone()),
            status.map_or_else(|| "failed".to_owned(), describe_state),
            format_field(|status| status.key_count.to_string()),
            format_field(|status| format_bytes(status.memory_bytes)),
            format_field(|status| {
                status.feed_backlogs.iter().map(|backlog| backlog.event_count).sum::<u64>().to_string()
            }),
            format_field(|status| status.digest.clone().unwrap_or_else(|| "-".to_owned())),
        ]
    };
    let header = ["SHARD", "SLOTS", "REPLICA", "STATE", "KEYS", "MEMORY", "UNACKNOWLEDGED", "DIGEST"];
    let mut text = format!("\n{}", format_table(header, reports.iter().map(format_row)));
    for (index, status) in reports.iter().filter_map(|report| Some((report.index, report.status?))) {
        let unreachable = status.members.iter().filter(|member| member.is_reachable == Some(false));
        let names = Vec::from_iter(unreachable.map(|member| member.name.as_str())).join(", ");
        text.extend((!names.is_empty()).then(|| format!("shard {index}: unreachable members: {names}\n")));
        text.extend(describe_spanning_shortage(status).map(|warning| format!("shard {index}: warning: {warning}\n")));
        text.extend(status.alarms.iter().map(|alarm| format!("shard {index}: alarm: {alarm}\n")));
    }
    text
}

/// Says which keyspaces an outage affects.
fn describe_outage(status: &Status) -> String {
    let spanning_state = match &status.spanning {
        None => "are not available, since the cluster has no spanning members",
        Some(spanning) if !spanning.accepts_updates => "refuse updates here",
        Some(spanning) if !spanning.seal_blockers.is_empty() => "accept updates, but their seals wait",
        Some(_) => "accept updates and seal",
    };
    format!(
        "\nUnreachable regions: {}\n\
         Keyspaces with survives = \"region\" {spanning_state}.\n\
         Keyspaces with a home_region work if that is reachable. The others accept updates, but their seals wait.\n",
        status.unreachable_regions.join(", ")
    )
}

/// Returns a warning if removals have left spanning members in too few regions for a majority to outlast an outage.
fn describe_spanning_shortage(status: &Status) -> Option<String> {
    const MIN_REGION_COUNT: usize = 3;
    let members = status.members.iter().filter(|member| member.region == SPANNING_REGION_NAME);
    // The failure group of a spanning member is the region in which it runs.
    let regions = Vec::from_iter(BTreeSet::from_iter(members.map(|member| member.failure_group.as_str())));
    (1..MIN_REGION_COUNT).contains(&regions.len()).then(|| {
        format!(
            "spanning members remain only in {}, so keyspaces with survives = \"region\" do not survive a region's outage: \
             use `latchdb replica add` until {MIN_REGION_COUNT} regions have one",
            regions.join(" and ")
        )
    })
}

fn format_bytes(bytes: u64) -> String {
    indicatif::HumanBytes(bytes).to_string()
}

/// A replica cannot tell that its region has not started before it has reached its peers.
const EMPTY_REPLICA_NOTE: &str = "if this cluster is new, start its other replicas, and then run `latchdb bootstrap`";

fn describe_state(status: &Status) -> String {
    let state = match (status.is_ready, status.is_serving) {
        (true, _) => "ready",
        (false, true) => "serving queries, not ready for all updates",
        (false, false) => "catching up",
    };
    format!("{state}{}", if status.is_repairing { ", repairing" } else { "" })
}

/// Has one row for each other region, with the worst figures of this replica's links to it.
fn format_links(links: &[LinkStatus]) -> String {
    let format_row = |region: &str| {
        let links = links.iter().filter(|link| link.peer_region == region);
        let format_maximum = |get_value: fn(&LinkStatus) -> Option<f64>, unit: &str| {
            let maximum = links.clone().filter_map(get_value).reduce(f64::max);
            maximum.map_or_else(|| "-".to_owned(), |value| format!("{value:.1}{unit}"))
        };
        let quic_count = links.clone().filter(|link| link.transport == LinkTransport::Quic).count();
        [
            region.to_owned(),
            format!("{quic_count} of {}", links.clone().count()),
            format_maximum(|link| link.round_trip_ms, " ms"),
            format_maximum(|link| link.queue_delay_ms, " ms"),
            format_maximum(|link| link.loss_percent, "%"),
            format_maximum(
                |link| Some(link.capacity_bytes_per_s.filter(|_| link.lane == "broadcast")? as f64 * 8e-6),
                " Mbit/s",
            ),
        ]
    };
    let regions = BTreeSet::from_iter(links.iter().map(|link| link.peer_region.as_str()));
    format_table(
        ["LINKS TO", "ON QUIC", "ROUND TRIP", "QUEUE", "LOSS", "FRAMES LIMITED TO"],
        regions.into_iter().map(format_row),
    )
}

fn format_status(status: &Status) -> String {
    let counters = &status.counters;
    let update_counts = format!(
        "{} acknowledged, {} refused, {} unknown, {} applied",
        counters.acknowledged_updates, counters.refused_updates, counters.unknown_updates, counters.applied_updates
    );
    let refusing_keyspaces =
        Vec::from_iter(status.refusing_keyspaces.iter().map(|(name, reason)| format!("{name} ({reason})")));
    let fields = [
        ("name", Some(status.name.clone())),
        ("region", Some(status.region.clone())),
        ("failure_group", Some(status.failure_group.clone())),
        ("cluster_id", Some(status.cluster_id.clone())),
        ("shard", status.shard.as_ref().map(|shard| shard.index.to_string())),
        ("release", Some(status.release.clone())),
        ("wire_version", Some(format!("{} (supports up to {})", status.wire_version, status.newest_wire_version))),
        ("state", Some(describe_state(status))),
        ("role", Some(if status.is_origin { "origin" } else { "learner" }.to_owned())),
        ("routable", Some(if status.is_routable { "yes" } else { "no" }.to_owned())),
        ("impairment", status.impairment.as_ref().map(|impairment| impairment.reason.clone())),
        ("refusal_reason", status.refusal_reason.clone()),
        ("note", (!status.is_serving && status.key_count == 0).then(|| EMPTY_REPLICA_NOTE.to_owned())),
        ("WARNING", describe_spanning_shortage(status)),
        ("refusing_keyspaces", (!refusing_keyspaces.is_empty()).then(|| refusing_keyspaces.join(", "))),
        ("restart_blocker", status.restart_blocker.clone()),
        ("digest", status.digest.clone()),
        ("key_count", Some(status.key_count.to_string())),
        ("closed_key_count", Some(status.closed_key_count.to_string())),
        ("memory", Some(format_bytes(status.memory_bytes))),
        ("memory_limit", status.memory_limit_bytes.map(format_bytes)),
        ("cold_files", (status.cold_file_count > 0).then(|| format_bytes(status.cold_file_bytes))),
        ("log", Some(format_bytes(status.log_bytes))),
        ("updates", Some(update_counts)),
    ];
    let alarms = status.alarms.iter().map(|alarm| ("ALARM", Some(alarm.clone())));
    let lines = fields.into_iter().chain(alarms).filter_map(|(name, value)| Some(format!("{name:17} {}\n", value?)));
    let mut text: String = lines.collect();
    if !status.unreachable_regions.is_empty() {
        text += &describe_outage(status);
    }

    let member_rows = status.members.iter().cloned().map(|member| {
        let reachability = member.is_reachable.map_or("-", |is_reachable| if is_reachable { "yes" } else { "no" });
        [member.name, member.region, member.failure_group, reachability.into(), format!("{} ms", member.lag_ms)]
    });
    text += &format!("\n{}", format_table(["MEMBER", "REGION", "FAILURE GROUP", "REACHABLE", "LAG"], member_rows));
    if !status.links.is_empty() {
        text += &format!("\n{}", format_links(&status.links));
    }
    text.extend(status.detours.iter().map(|(region, via)| format!("Updates go to {region} through {via}.\n")));
    if !status.feed_backlogs.is_empty() {
        let rows = status.feed_backlogs.iter().cloned().map(|backlog| {
            [
                backlog.trigger,
                backlog.group,
                backlog.event_count.to_string(),
                format!("{} s", backlog.oldest_age_ms / 1000),
            ]
        });
        text += &format!("\n{}", format_table(["TRIGGER", "GROUP", "UNACKNOWLEDGED", "OLDEST"], rows));
    }
    if !status.seal_blockers.is_empty() {
        text += &format!("\nSeals are waiting for these streams:\n{}", format_seal_blockers(&status.seal_blockers));
    }
    text
}

pub fn format_seal_blockers(blockers: &[SealBlocker]) -> String {
    let rows = blockers
        .iter()
        .map(|blocker| [blocker.replica.clone(), format!("{} ms", blocker.lag_ms), blocker.holders.join(", ")]);
    format_table(["ORIGIN", "LAG", "HOLDERS"], rows)
}
