//! `latchdb explain`: says why a key is pending.

use std::process::ExitCode;

use clap::Args;
use latchdb_command::admin::{AdminRequest, AdminResponse, Explanation};

use crate::connection::{ConnectionArguments, build_response_error};
use crate::status::format_seal_blockers;

#[derive(Args)]
pub struct Arguments {
    /// The key, as keyspace:name.
    key: String,
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print the explanation as one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.connection.send_request(AdminRequest::Explain { key: arguments.key })? {
        AdminResponse::Explanation(explanation) if arguments.json => {
            println!("{}", serde_json::to_string_pretty(&explanation)?)
        }
        AdminResponse::Explanation(explanation) => println!("{}", format_explanation(&explanation)),
        response => return Err(build_response_error(&response)),
    }
    Ok(ExitCode::SUCCESS)
}

fn format_explanation(explanation: &Explanation) -> String {
    let Explanation { key, state, slot_count, missing_slots, waiting_for, is_held } = explanation;
    let description = match (state.as_str(), slot_count) {
        ("not_sealable", _) => "is not sealable: it becomes final only through `latchdb schema seal`.".to_owned(),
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
             Each must advance, or be closed by two of its holders.",
            format_seal_blockers(waiting_for)
        ),
        (state, _) => format!("is {state}."),
    };
    format!("{} {description}", key.escape_debug())
}

/// Formats ascending `indexes` as in `0-3, 7`.
fn format_ranges(indexes: &[u32]) -> String {
    let format_run = |run: &[u32]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    indexes.chunk_by(|&a, &b| a.checked_add(1) == Some(b)).map(format_run).collect::<Vec<_>>().join(", ")
}
