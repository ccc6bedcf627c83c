//! `latchdb schema`: shows and changes the schema of a running cluster.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_schema::Schema;

use crate::confirmation::require_confirmation;
use crate::connection::ConnectionArguments;
use crate::input_file::InputFile;
use crate::replay_order::{check_event_ids_are_kept, check_moves_are_repeated, check_no_replay_is_pending};
use crate::rotation;
use crate::schema_change::{ChangeReport, change_schema, copy_missing_keyspace};
use crate::shard_schemas::{ShardSchema, fetch_shard_schemas, require_equal_schemas};
use crate::shards::Shards;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Print the current schema as TOML.
    Show,
    /// Add the keyspaces, triggers and groups of a schema file that do not exist yet.
    Apply {
        /// The schema file.
        file: PathBuf,
        /// Deliver to a new trigger or group the keys that have already fired. Old prizes can be paid again.
        #[arg(long, conflicts_with = "no_backfill")]
        backfill: bool,
        /// Deliver to a new trigger or group only the keys that fire from now on.
        #[arg(long)]
        no_backfill: bool,
        /// Allow --no-backfill between a restore and `accept-loss`: the updates that preceded the group have been sent again.
        #[arg(long, requires = "no_backfill")]
        earlier_updates_replayed: bool,
        /// Between a restore and `accept-loss` in a cluster from before release 0.5.0: each new keyspace has the name under
        /// which the lost cluster created it, and not that of a later move.
        #[arg(long)]
        original_keyspace_names: bool,
        /// Validate the file against the cluster's schema, print the changes, and make none.
        #[arg(long)]
        dry_run: bool,
    },
    /// Create the keyspaces of this period and the next, and retire past ones. It is safe to repeat, as from a timer.
    Rotate(rotation::Arguments),
    /// Move every key and trigger of SOURCE to a new keyspace, and retire SOURCE. It is safe to interrupt and repeat.
    Move {
        source: String,
        destination: String,
        /// A schema file that defines DESTINATION.
        #[arg(long, value_name = "FILE")]
        schema: PathBuf,
        /// Do not ask for confirmation.
        #[arg(long)]
        yes: bool,
    },
    /// Reopen the SOURCE of an unfinished move, and retire its destination.
    CancelMove { source: String },
    /// Irreversibly close every key of a keyspace, written or not, and wait until all are final. It needs every replica.
    Seal {
        keyspace: String,
        /// Do not ask for confirmation.
        #[arg(long)]
        yes: bool,
    },
    /// Irreversibly delete the data of a keyspace. Its keys then answer RETIRED.
    Retire {
        keyspace: String,
        /// Do not ask for confirmation.
        #[arg(long)]
        yes: bool,
        /// Also delete the feed events that a group has not acknowledged. They are never delivered.
        #[arg(long)]
        discard_events: bool,
    },
    /// Irreversibly remove a consumer group from a trigger. Its name cannot be used there again.
    DropGroup {
        trigger: String,
        group: String,
        #[command(flatten)]
        options: DropOptions,
    },
    /// Irreversibly remove a trigger, with its groups and its updates. Its name cannot be used again.
    DropTrigger {
        trigger: String,
        #[command(flatten)]
        options: DropOptions,
    },
}

#[derive(Args)]
struct DropOptions {
    /// Do not ask for confirmation.
    #[arg(long)]
    yes: bool,
    /// Also delete the feed events that are not acknowledged. They are never delivered.
    #[arg(long)]
    discard_events: bool,
}

pub fn read_schema_file(path: &Path) -> anyhow::Result<String> {
    let text = std::io::read_to_string(InputFile::open(path)?.file)
        .with_context(|| format!("cannot read the schema {path:?}"))?;
    // Other errors depend on the cluster's regions and schema, so the user of `text` reports them.
    let is_empty = Schema::parse_formatted(&text).is_ok_and(|schema| schema == Schema::default());
    ensure!(!is_empty, "the schema {path:?} defines no keyspace: add a table such as [keyspaces.wins] with a type");
    Ok(text)
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let request = match arguments.action {
        Action::Show => return show_schema(&Shards::discover(&arguments.connection)?),
        Action::Apply { file, backfill, no_backfill, earlier_updates_replayed, original_keyspace_names, dry_run } => {
            let (schema, backfill) = (read_schema_file(&file)?, (backfill || no_backfill).then_some(backfill));
            let shards = Shards::discover(&arguments.connection)?;
            check_moves_are_repeated(&shards, &schema)?;
            if no_backfill && !earlier_updates_replayed {
                check_no_replay_is_pending(&shards, &schema)?;
            }
            if !original_keyspace_names {
                check_event_ids_are_kept(&shards, &schema)?;
            }
            let request = match dry_run {
                true => AdminRequest::PlanSchema { schema, backfill },
                false => AdminRequest::ApplySchema { schema, backfill },
            };
            return send_request(&shards, &request);
        }
        Action::Rotate(rotation) => return rotation::run_command(&arguments.connection, rotation),
        Action::Move { source, destination, schema, yes } => {
            let schema = read_schema_file(&schema)?;
            if !yes {
                let warning = format!(
                    "keyspace {source:?} will accept no more updates, and applications must use {destination:?}"
                );
                require_confirmation(&warning, &source)?;
            }
            AdminRequest::MoveKeyspace { source, destination, schema }
        }
        Action::CancelMove { source } => AdminRequest::CancelMove { source },
        Action::Seal { keyspace, yes } => {
            if !yes {
                let warning = format!("sealing keyspace {keyspace:?} ends all updates to it and cannot be undone");
                require_confirmation(&warning, &keyspace)?;
            }
            AdminRequest::SealKeyspace { keyspace }
        }
        Action::Retire { keyspace, yes, discard_events } => {
            if !yes {
                let warning =
                    format!("retiring keyspace {keyspace:?} deletes its data on every replica and cannot be undone");
                require_confirmation(&warning, &keyspace)?;
            }
            AdminRequest::RetireKeyspace { keyspace, discard_events }
        }
        Action::DropGroup { trigger, group, options: DropOptions { yes, discard_events } } => {
            if !yes {
                require_confirmation(
                    &format!("group {group:?} will never get an event of trigger {trigger:?} again"),
                    &group,
                )?;
            }
            AdminRequest::DropGroup { trigger, group, discard_events, is_dry_run: false }
        }
        Action::DropTrigger { trigger, options: DropOptions { yes, discard_events } } => {
            if !yes {
                require_confirmation(&format!("trigger {trigger:?} will never fire again"), &trigger)?;
            }
            AdminRequest::DropTrigger { trigger, discard_events, is_dry_run: false }
        }
    };
    send_request(&Shards::discover(&arguments.connection)?, &request)
}

fn send_request(shards: &Shards<'_>, request: &AdminRequest) -> anyhow::Result<ExitCode> {
    change_schema(shards, select_pending_shards(shards, request)?, request, print_report)?;
    Ok(ExitCode::SUCCESS)
}

fn print_report(report: &ChangeReport) {
    match report.changes[..] {
        [] if report.is_partial => println!("The change is complete."),
        [] => println!("No changes."),
        _ => println!("{}", report.changes.join("\n")),
    }
}

/// Returns the shards that get `request`. If an interrupted addition has left some without its keyspace, a seal or a move
/// first adds it there, and a retirement skips them.
fn select_pending_shards(shards: &Shards<'_>, request: &AdminRequest) -> anyhow::Result<Vec<usize>> {
    let mut pending = shards.list_selected();
    match request {
        _ if pending.len() == 1 => {}
        AdminRequest::SealKeyspace { keyspace } | AdminRequest::MoveKeyspace { source: keyspace, .. } => {
            copy_missing_keyspace(shards, &fetch_shard_schemas(shards).values, keyspace, false, print_report)?;
        }
        AdminRequest::RetireKeyspace { keyspace, .. } => {
            let schemas = fetch_shard_schemas(shards).values;
            if schemas.iter().any(|(_, schema)| schema.has_name(keyspace)) {
                let is_unknown = |index| {
                    let schema = shards.get_connection(index).and_then(ShardSchema::fetch_confirmed);
                    schema.is_ok_and(|schema| !schema.has_name(keyspace))
                };
                let lacking = schemas.iter().filter(|(index, schema)| !schema.has_name(keyspace) && is_unknown(*index));
                let lacking = Vec::from_iter(lacking.map(|&(index, _)| index));
                pending.retain(|index| !lacking.contains(index));
            }
        }
        _ => {}
    }
    Ok(pending)
}

/// Prints the schema of the first shard that answers. Fails unless every shard has the same, and confirms that it is current.
fn show_schema(shards: &Shards<'_>) -> anyhow::Result<ExitCode> {
    let schemas = shards.run_on_all(|_, connection| Ok(ShardSchema::fetch_confirmed(connection)?.text));
    // During an outage, the operator still needs the schema that a replica has.
    let is_lagging = |error: &anyhow::Error| {
        error.downcast_ref().is_some_and(|error: &CommandError| error.code == ErrorCode::Lagging)
    };
    if let Some((_, text)) = schemas.values.first() {
        println!("{}", text.trim_end());
    } else if let Some(&(index, _)) = schemas.errors.iter().find(|(_, error)| is_lagging(error)) {
        println!("# This schema may be outdated.\n{}", shards.get_connection(index)?.fetch_schema_text()?.trim_end());
    }
    let comparison = require_equal_schemas(&schemas.values).inspect_err(|error| eprintln!("error: {error:#}"));
    schemas.require_success()?;
    Ok(comparison.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS))
}
