//! `latchdb import`: validates a whole file, and then writes its rows as idempotent updates.

mod convert;
mod csv_records;
mod csv_rows;
mod disputes;
mod input;
mod joint_events;
mod json_rows;
mod mapping;
mod routing;
mod rulings;
mod truncation;
mod upload;
mod verified_reader;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use latchdb_command::Update;
use latchdb_command::admin::ImportMode;

use self::convert::Converter;
use self::disputes::DisputedSlots;
use self::input::Input;
use self::joint_events::JointEvents;
use self::mapping::Mapping;
use self::routing::ShardedUpload;
use self::rulings::Rulings;
use self::upload::Upload;
use crate::connection::ConnectionArguments;
use crate::row::{Format, RULING_STATE};
use crate::shard_schemas::{ShardSchema, require_compatible_schemas};
use crate::shards::Shards;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// A CSV file with a header, or a JSON Lines file. It can be a pipe, or - for standard input.
    input_file: PathBuf,
    /// The default follows a file's extension. A pipe is JSON Lines if it starts with {, and otherwise CSV.
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    interpretation: Interpretation,
    /// Validate the file, and write nothing.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    mapping: Mapping,
}

#[derive(clap::Args)]
struct Interpretation {
    /// Prefix each key with this keyspace and a colon.
    #[arg(long, value_name = "NAME")]
    keyspace: Option<String>,
    /// The event ID of tally rows without their own. Use the same one whenever you repeat the import.
    #[arg(long, value_name = "ID")]
    event_id: Option<String>,
    /// Deliver no event that the imported rows fire by themselves, such as a prize that was already paid.
    #[arg(long, conflicts_with = "deliver_events")]
    acknowledge_events: bool,
    /// Deliver the events that imported values fire.
    #[arg(long)]
    deliver_events: bool,
    /// The CSV file is complete, although its last row has no line end.
    #[arg(long)]
    allow_missing_line_end: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { input_file, interpretation, mapping, .. } = &arguments;
    mapping.validate_options(interpretation.keyspace.as_deref())?;
    let mut input = Input::open(input_file, arguments.format)?;
    ensure!(arguments.connection.shard.is_none(), "--shard does not apply to an import: each key selects its shard");
    let shards = Shards::discover(&arguments.connection)?;
    let mut schemas = shards.run_on_all(|_, connection| {
        ensure!(connection.get_status()?.is_serving, "the replica is catching up, so its schema may lack a trigger");
        ShardSchema::fetch_confirmed(connection)
    });
    let is_failure_deferred = !schemas.values.is_empty() && !arguments.dry_run;
    let mut shard_errors = BTreeMap::from_iter(schemas.errors.extract_if(.., |_| is_failure_deferred));
    let schemas = schemas.require_success()?;
    require_compatible_schemas(&Vec::from_iter(schemas.iter().map(|(index, shard)| (*index, shard.text.clone()))))?;
    let schema = &schemas[0].1.schema;

    let (mut converter, mut disputes) = (Converter::new(schema, interpretation), DisputedSlots::default());
    let (mut read_count, mut row_count, mut rulings) = (0, 0, Rulings::default());
    let (mut joint_events, mut lacks_line_end) = (JointEvents::new(schema), false);
    let repeated_header_count = input
        .visit_rows(mapping, |line_number, row| {
            read_count += 1;
            lacks_line_end = row.unterminated_cell.is_some();
            let is_ruling = row.state.as_deref() == Some(RULING_STATE);
            let record_update = |update: &Update<'_>| {
                row_count += 1;
                if is_ruling {
                    return rulings.add_row(line_number, update);
                }
                disputes.record_update(update);
                if interpretation.acknowledge_events { joint_events.record_update(update) } else { Ok(()) }
            };
            converter.convert_row(row, record_update).with_context(|| format!("line {line_number}"))
        })
        .and_then(|count| joint_events.validate_acknowledgements().map(|()| count))
        .and_then(|count| rulings.validate_updates(schema).map(|()| count))
        .with_context(|| format!("nothing was imported from {input_file:?}"))?;
    ensure!(read_count > 0, "{input_file:?} has no rows");
    if lacks_line_end && !interpretation.allow_missing_line_end {
        eprintln!(
            "warning: the last row has no line end: if the file is truncated, import the complete one afterwards"
        );
    }
    if repeated_header_count > 0 {
        println!("Skipped {repeated_header_count} lines that repeat the header.");
    }
    if read_count > row_count {
        println!("Skipped {} rows of keys without a value.", read_count - row_count);
    }
    if let repeated_count @ 1.. = converter.repeated_event_count {
        println!("{repeated_count} rows repeat the key and event ID of an earlier row, and count once with it.");
    }
    if let large_count @ 1.. = converter.large_amount_count {
        println!("{large_count} rows exceed max_amount, so the import needs the admin right.");
    }
    if arguments.dry_run {
        println!("{row_count} rows are valid. Nothing was written.");
        return Ok(ExitCode::SUCCESS);
    }

    let style = ProgressStyle::with_template("{bar:40} {human_pos} of {human_len} rows, {eta} left")?;
    let progress = ProgressBar::new(row_count).with_style(style);
    let mode = match (interpretation.acknowledge_events, converter.large_amount_count) {
        (true, _) => ImportMode::Baseline,
        (false, 1..) => ImportMode::Admin,
        (false, 0) => ImportMode::Client,
    };
    let find_group_count = |index| {
        let (_, shard) = schemas.iter().find(|(found_index, _)| *found_index == index)?;
        shard.group_count.filter(|_| !interpretation.deliver_events)
    };
    let create_upload = |index| match shard_errors.remove(&index) {
        Some(error) => Err(error),
        None => Ok(Upload::new(
            shards.get_connection(index)?,
            mode,
            find_group_count(index),
            &joint_events,
            progress.clone(),
        )),
    };
    let mut upload =
        ShardedUpload { shards: &shards, uploads: shards.list_selected().into_iter().map(create_upload).collect() };
    converter = Converter::new(schema, interpretation);
    let rejected_count = input
        .visit_rows(mapping, |line_number, row| {
            let is_ruling = row.state.as_deref() == Some(RULING_STATE);
            let send_update = |update: &Update<'_>| match is_ruling || disputes.postpone_update(line_number, update) {
                true => Ok(()),
                false => upload.push_row(line_number, update),
            };
            converter.convert_row(row, send_update).with_context(|| format!("stopped at line {line_number}"))
        })
        .and_then(|_| disputes.visit_batches(|rows| upload.push_inseparable_rows(rows)))
        .and_then(|()| rulings.visit_updates(schema, |line_number, update| upload.push_row(line_number, update)))
        .and_then(|()| upload.finish_upload())
        .context("the import is incomplete, and is safe to repeat")?;
    ensure!(rejected_count == 0, "{rejected_count} of {row_count} rows were rejected; the others are imported");
    println!("Imported {row_count} rows.");
    Ok(ExitCode::SUCCESS)
}
