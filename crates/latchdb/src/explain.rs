//! `latchdb explain`: says why a key is pending.

use std::ffi::OsString;
use std::process::ExitCode;

use anyhow::Context;
use clap::Args;
use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::explanation::{Explanation, KeySummary, ValueExcerpt};
use latchdb_protocol::unquote_text;

use crate::connection::{ConnectionArguments, build_response_error};
use crate::shards::Shards;
use crate::status::format_seal_blockers;

#[derive(Args)]
pub struct Arguments {
    /// The key, as keyspace:name. Within double quotes, \xFF stands for any byte.
    key: OsString,
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print the explanation as one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let key = unquote_text(arguments.key.as_encoded_bytes()).context("cannot parse KEY")?;
    let shards = Shards::discover(&arguments.connection)?;
    let (index, request) = (shards.find_shard(&key), AdminRequest::Explain { key });
    let results = shards.run_on_shards([index], |_, connection| Ok(connection.retry_request(&request)?));
    match results.require_success()?.remove(0).1 {
        AdminResponse::Explanation(explanation) if arguments.json => {
            println!("{}", serde_json::to_string_pretty(&explanation)?)
        }
        AdminResponse::Explanation(explanation) => println!("{}", format_explanation(&explanation)),
        response => return Err(build_response_error(&response)),
    }
    Ok(ExitCode::SUCCESS)
}

fn format_explanation(explanation: &Explanation) -> String {
    let Explanation {
        key, state, slot_count, missing_slots, waiting_for, is_held, unreachable_members, summary, ..
    } = explanation;
    let mut description = match (state.as_str(), slot_count) {
        ("not_sealable", _) => "is not sealable: it becomes final only through `latchdb schema seal`.".to_owned(),
        ("open", _) if explanation.is_derived && missing_slots.is_empty() => {
            "is pending: its keyspace is derived, and seals once its rules have finished in every shard.".to_owned()
        }
        ("open", Some(slot_count)) if !missing_slots.is_empty() => format!(
            "is pending: this replica has no value for {} of its {slot_count} slots.\nMissing slots: {}",
            missing_slots.len(),
            format_ranges(missing_slots)
        ),
        ("sealing", _) => {
            "is pending: its keyspace is being sealed. `latchdb schema seal` names what that waits for.".to_owned()
        }
        ("open", _) => "is pending: this replica has not seen a SEAL for it.".to_owned(),
        ("closed", _) if *is_held => {
            "is pending: it is closed, but updates to it may be lost. Replay them, and run `latchdb replica accept-loss`.".to_owned()
        }
        ("closed", _) => format!(
            "is pending: it is closed, but these streams may still carry an update to it.\n\n{}\n\
             Each must advance, or be closed by two of its holders. If two have lost their logs, that needs every member.",
            format_seal_blockers(waiting_for)
        ),
        (state, _) => format!("is {state}."),
    };
    if !explanation.unreachable_regions.is_empty() {
        description +=
            &format!("\nIt waits for these unreachable regions: {}", explanation.unreachable_regions.join(", "));
    }
    if !unreachable_members.is_empty() {
        description += &format!("\nUnreachable members: {}", unreachable_members.join(", "));
    }
    description.extend(explanation.waiting_rules.iter().map(|sentence| format!("\n{sentence}")));
    format!("{} {description}{}", format_bytes(key), format_summary(summary))
}

fn format_summary(summary: &KeySummary) -> String {
    let mut text = if summary.has_updates { "" } else { "\nThis replica has seen no update to it." }.to_owned();
    text.extend(summary.progress.iter().map(|progress| format!("\nProgress: {progress} in {}", summary.lattice_type)));
    if !summary.disputed_slots.is_empty() {
        text += &format!("\nDisputed slots: {}", format_ranges(&summary.disputed_slots));
    }
    let format_value = |value: &ValueExcerpt| format_bytes(&value.prefix) + if value.is_truncated { "..." } else { "" };
    for dispute in &summary.disputes {
        let values = Vec::from_iter(dispute.values.iter().map(format_value)).join(", ");
        text += &format!("\nSlot {} has {} values: {values}", dispute.index, dispute.value_count);
        text.extend(dispute.ruled_value.iter().map(|value| format!("; ruled: {}", format_value(value))));
    }
    for trigger in &summary.triggers {
        let state = match (trigger.has_fired, trigger.pending_groups.as_slice()) {
            (false, _) => "has not fired".to_owned(),
            (true, []) => "has fired, and is acknowledged".to_owned(),
            (true, groups) => format!("has fired, and is not acknowledged by {}", groups.join(", ")),
        };
        text += &format!("\nTrigger {} ({}) {state}.", trigger.name, trigger.condition);
    }
    text
}

/// Returns printable text as it is, and anything else in the quoted form that `unquote_text` reads.
fn format_bytes(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) if !text.is_empty() && text.escape_debug().eq(text.chars()) => text.to_owned(),
        _ => format!("\"{}\"", bytes.escape_ascii()),
    }
}

/// Formats ascending `indexes` as in `0-3, 7`.
fn format_ranges(indexes: &[u32]) -> String {
    let format_run = |run: &[u32]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    indexes.chunk_by(|&a, &b| a.checked_add(1) == Some(b)).map(format_run).collect::<Vec<_>>().join(", ")
}
