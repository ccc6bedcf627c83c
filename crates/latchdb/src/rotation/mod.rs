//! `latchdb schema rotate`: creates the keyspaces of this period and the next, and retires those of past periods.

mod clocks;
mod period;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use chrono::{DateTime, Datelike, NaiveDate, NaiveTime, TimeDelta, Utc};
use latchdb_command::admin::AdminRequest;
use latchdb_schema::Schema;

use self::clocks::select_earliest_time;
use self::period::{PeriodLength, YEARS};
use crate::connection::ConnectionArguments;
use crate::schema::read_schema_file;
use crate::schema_change::change_schema;
use crate::shards::Shards;

const PLACEHOLDER: &str = "{period}";

#[derive(clap::Args)]
pub struct Arguments {
    /// A schema file with {period} in the name of each keyspace and trigger.
    file: PathBuf,
    /// The length of a period, in UTC.
    #[arg(long)]
    period: PeriodLength,
    /// Irreversibly retire a keyspace this long after its period, once its events are acknowledged.
    #[arg(long, value_name = "HOURS")]
    grace_hours: u16,
    /// A replica of another failure group than that of --address. A retirement needs the clocks of both.
    #[arg(long, value_name = "HOST:PORT")]
    witness_address: Option<String>,
    /// Use this time instead of the clock, as in 2027-01-31T12:00:00Z. A future time retires nothing early.
    #[arg(long)]
    time: Option<DateTime<Utc>>,
    /// The clock is right, although the command has not run for longer than the grace period.
    #[arg(long)]
    allow_gap: bool,
    /// Print the changes, and make none.
    #[arg(long)]
    dry_run: bool,
}

/// The text before and after the placeholder in a name.
struct NameTemplate {
    prefix: String,
    suffix: String,
}

/// Returns the templates of the keyspaces in `text`. Fails if a keyspace or trigger has no placeholder.
fn parse_name_templates(text: &str) -> anyhow::Result<Vec<NameTemplate>> {
    // It is valid in a name, and as long as the placeholder, so that an error has the right column.
    const MARKER: &str = "-PERIOD-";
    let schema = Schema::parse_formatted(&text.replace(PLACEHOLDER, MARKER))?;
    let split_name = |name: &str| {
        let (prefix, suffix) =
            name.split_once(MARKER).filter(|(_, suffix)| !suffix.contains(MARKER)).with_context(|| {
                format!("the name {:?} must contain {PLACEHOLDER} once", name.replace(MARKER, PLACEHOLDER))
            })?;
        anyhow::Ok(NameTemplate { prefix: prefix.to_owned(), suffix: suffix.to_owned() })
    };
    schema.iter_named_triggers().try_for_each(|trigger| split_name(&trigger.name).map(drop))?;
    schema.get_keyspaces().iter().map(|keyspace| split_name(&keyspace.name)).collect()
}

fn print_changes(shards: &Shards<'_>, indexes: Vec<usize>, request: &AdminRequest) -> anyhow::Result<usize> {
    change_schema(shards, indexes, request, |report| report.changes.iter().for_each(|change| println!("{change}")))
}

/// Returns each keyspace of `schema` that one of `templates` names, with the first day of its period.
fn list_periods(schema: &Schema, templates: &[NameTemplate], period: PeriodLength) -> Vec<(String, NaiveDate)> {
    let parse_name = |name: &str, NameTemplate { prefix, suffix }: &NameTemplate| {
        Some((name.to_owned(), period.parse_label(name.strip_prefix(prefix)?.strip_suffix(suffix)?)?))
    };
    let keyspaces = schema.get_keyspaces().iter();
    keyspaces
        .filter_map(|keyspace| templates.iter().find_map(|template| parse_name(&keyspace.name, template)))
        .collect()
}

pub fn run_command(connection_arguments: &ConnectionArguments, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { file, period, grace_hours, witness_address, time, allow_gap, dry_run } = arguments;
    let text = read_schema_file(&file)?;
    let templates = parse_name_templates(&text).with_context(|| format!("{file:?} is invalid"))?;
    let now = time.unwrap_or_else(Utc::now);
    ensure!(YEARS.contains(&now.year()), "the time is {now}: expected a year in {YEARS:?}");
    let shards = Shards::discover(connection_arguments)?;
    // Without a witness, the new periods are still created.
    let witness_status = witness_address
        .context("pass --witness-address to confirm the time")
        .and_then(|address| connection_arguments.open_connection_to_address(&address)?.get_status());
    let status = shards.get_connection(shards.get_addressed_index())?.get_status()?;
    let replica_time = select_earliest_time(&status, witness_status.as_ref().ok())?;
    let retirement_limit = now.min(Utc::now()).min(replica_time) - TimeDelta::hours(grace_hours.into());
    let is_past_grace = |date: NaiveDate| date.and_time(NaiveTime::MIN).and_utc() <= retirement_limit;

    let periods = shards.run_on_all(|_, connection| Ok(list_periods(&connection.fetch_schema()?, &templates, period)));
    let mut keyspaces = Vec::new();
    for keyspace in periods.values.iter().flat_map(|(_, keyspaces)| keyspaces) {
        keyspaces.extend((!keyspaces.contains(keyspace)).then(|| keyspace.clone()));
    }
    // The last run was before the newest period. Either the timer has failed, or the clock has jumped ahead.
    if let Some(newest_date) = keyspaces.iter().map(|&(_, start_date)| start_date).max() {
        ensure!(
            allow_gap || now.date_naive() < period.compute_end_date(newest_date) || !is_past_grace(newest_date),
            "nothing was changed: the time is {now}, but the newest period is {}. Check the clock, and pass --allow-gap",
            period.format_label(newest_date)
        );
    }

    let mut change_count = 0;
    for date in [now.date_naive(), period.compute_end_date(now.date_naive())] {
        let label = period.format_label(date);
        // A period that exists keeps its definitions, so an edit of the file applies to the periods that are created later.
        let lacks_period = |keyspaces: &[(String, NaiveDate)]| {
            keyspaces.iter().all(|&(_, start_date)| period.format_label(start_date) != label)
        };
        let indexes = periods.values.iter().filter(|(_, keyspaces)| lacks_period(keyspaces)).map(|&(index, _)| index);
        let (schema, backfill) = (text.replace(PLACEHOLDER, &label), None);
        let request = match dry_run {
            true => AdminRequest::PlanSchema { schema, backfill },
            false => AdminRequest::ApplySchema { schema, backfill },
        };
        change_count += print_changes(&shards, indexes.collect(), &request)
            .with_context(|| format!("cannot create period {label}"))?;
    }

    // A failed shard may have unacknowledged events.
    let (periods, mut failure_count) = (periods.require_success()?, 0);
    for keyspace @ (name, _) in
        keyspaces.iter().filter(|&&(_, start_date)| is_past_grace(period.compute_end_date(start_date)))
    {
        if let Err(error) = &witness_status {
            anyhow::bail!("the new periods exist, but keyspace {name:?} is not retired: {error:#}");
        }
        change_count += 1;
        let request = AdminRequest::RetireKeyspace { keyspace: name.clone(), discard_events: false };
        let indexes = periods.iter().filter(|(_, keyspaces)| keyspaces.contains(keyspace)).map(|&(index, _)| index);
        if dry_run {
            println!("would have retired keyspace {name}, if its events are acknowledged");
        } else if let Err(error) = print_changes(&shards, indexes.collect(), &request) {
            eprintln!("warning: keyspace {name:?} is not retired yet: {error:#}");
            failure_count += 1;
        }
    }
    ensure!(
        failure_count == 0,
        "the new periods exist, but {failure_count} expired keyspaces remain: repeat the command"
    );
    if change_count == 0 {
        println!("No changes.");
    }
    Ok(ExitCode::SUCCESS)
}
