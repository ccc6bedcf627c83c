//! `latchdb status`: prints the state of one replica.

use std::process::ExitCode;
use std::time::Instant;

use clap::Args;
use latchdb_command::admin::{AdminRequest, AdminResponse, SealBlocker, Status};

use crate::connection::{ConnectionArguments, build_response_error};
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

/// Omits the digest if it outlasts the timeout, as that of a store with millions of cold tallies can.
fn fetch_status(arguments: &Arguments) -> anyhow::Result<(AdminResponse, ExitCode)> {
    let response = arguments.connection.send_request(AdminRequest::GetStatus { include_digest: false })?;
    if arguments.no_digest {
        return Ok((response, ExitCode::SUCCESS));
    }
    let (connection, started_at) = (arguments.connection.open_connection()?, Instant::now());
    match connection.retry_request(&AdminRequest::GetStatus { include_digest: true }) {
        Err(_) if started_at.elapsed() >= connection.get_timeout() => {
            eprintln!("the digest was not ready in time: raise --timeout-seconds, or pass --no-digest");
            Ok((response, ExitCode::FAILURE))
        }
        result => Ok((result?, ExitCode::SUCCESS)),
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (response, exit_code) = fetch_status(&arguments)?;
    match response {
        AdminResponse::Status(status) if arguments.json => println!("{}", serde_json::to_string_pretty(&status)?),
        AdminResponse::Status(status) => print!("{}", format_status(&status)),
        response => return Err(build_response_error(&response)),
    }
    Ok(exit_code)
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

fn format_status(status: &Status) -> String {
    let format_bytes = |bytes: u64| indicatif::HumanBytes(bytes).to_string();
    let state = match (status.is_ready, status.is_serving) {
        (true, _) => "ready",
        (false, true) => "serving queries, not ready for all updates",
        (false, false) => "catching up",
    };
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
        ("release", Some(status.release.clone())),
        ("wire_version", Some(format!("{} (supports up to {})", status.wire_version, status.newest_wire_version))),
        ("state", Some(format!("{state}{}", if status.is_repairing { ", repairing" } else { "" }))),
        ("role", Some(if status.is_origin { "origin" } else { "learner" }.to_owned())),
        ("routable", Some(if status.is_routable { "yes" } else { "no" }.to_owned())),
        ("impairment", status.impairment.as_ref().map(|impairment| impairment.reason.clone())),
        ("refusal_reason", status.refusal_reason.clone()),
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
