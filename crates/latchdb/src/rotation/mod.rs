//! `latchdb schema rotate`: creates the keyspaces of this period and the next, and retires those of past periods.

mod clocks;
mod inventory;
mod period;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use chrono::{DateTime, Datelike, NaiveDate, NaiveTime, TimeDelta, Utc};
use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode};

use self::clocks::select_earliest_time;
use self::inventory::{PLACEHOLDER, list_missed_periods, list_periods, parse_name_templates};
use self::period::{PeriodLength, YEARS};
use crate::connection::{Connection, ConnectionArguments, retry_until_timeout};
use crate::schema::read_schema_file;
use crate::schema_change::{
    ARBITER_INDEX, ChangeReport, add_retired_keyspace, build_addition, change_schema, copy_missing_keyspace,
};
use crate::shard_schemas::ShardSchema;
use crate::shards::Shards;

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

fn print_report(report: &ChangeReport) {
    report.changes.iter().for_each(|change| println!("{change}"));
}

/// Fails unless each shard reaches all its members. One that is cut off would acknowledge updates that a retirement deletes.
fn require_reachable_members(shards: &Shards<'_>) -> anyhow::Result<()> {
    let check_members = |connection: &Connection| {
        let refuse = |reason| CommandError::new(ErrorCode::Refused, reason);
        let mut members = connection.get_status().map_err(|error| refuse(format!("{error:#}")))?.members;
        members.retain(|member| member.is_reachable != Some(true));
        match Vec::from_iter(members.into_iter().map(|member| member.name)).join(", ") {
            names if names.is_empty() => Ok(()),
            names => Err(refuse(format!("these replicas are unreachable: {names}"))),
        }
    };
    let results = shards
        .run_on_all(|_, connection| Ok(retry_until_timeout(connection.get_timeout(), || check_members(connection))?));
    results.require_success().map(drop)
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
    let is_expired = |start_date| is_past_grace(period.compute_end_date(start_date));

    let mut fetch_results =
        shards.run_on_shards(shards.list_indexes(), |_, connection| ShardSchema::fetch_confirmed(connection));
    // The other shards must not get a period that the arbiter lacks, or has with other definitions.
    if fetch_results.errors.iter().any(|(index, _)| *index == ARBITER_INDEX) {
        return fetch_results.require_success().map(|_| ExitCode::FAILURE).context("nothing was changed");
    }
    let schemas = std::mem::take(&mut fetch_results.values);
    fetch_results.errors.retain(|(index, _)| shards.list_selected().contains(index));
    let periods = list_periods(&schemas, &templates, period);
    let start_dates = BTreeSet::from_iter(periods.values().copied());
    // The last run was before the newest period. Either the timer has failed, or the clock has jumped ahead.
    let has_keyspace = |name: &str| schemas.iter().any(|(_, schema)| schema.find_keyspace(name).is_some());
    let counted_periods = periods.iter().filter(|&(name, &date)| date <= now.date_naive() || has_keyspace(name));
    if let Some(newest_date) = counted_periods.map(|(_, &start_date)| start_date).max() {
        ensure!(
            allow_gap || now.date_naive() < period.compute_end_date(newest_date) || !is_past_grace(newest_date),
            "nothing was changed: the time is {now}, but the newest period is {}. Check the clock, and pass --allow-gap",
            period.format_label(newest_date)
        );
    }

    let (mut change_count, mut failures) = (0, Vec::new());
    let mut record_result = |result: anyhow::Result<usize>| match result {
        Ok(count) => change_count += count,
        Err(error) => failures.push(format!("{error:#}")),
    };
    // A shard without a schema here gets no period, even if it answers the later requests.
    record_result(fetch_results.require_success().map(|_| 0).context("cannot read the schema"));
    let find_rule_depth = |name: &str| {
        let compute_depth =
            |holder: &ShardSchema| Some(holder.schema.compute_rule_depth(holder.find_keyspace(name)?.index));
        schemas.iter().filter_map(|(_, schema)| compute_depth(schema)).max()
    };
    // The source of a rule can be added only after its targets.
    let mut existing_periods = Vec::from_iter(&periods);
    existing_periods.sort_by_cached_key(|(name, _)| std::cmp::Reverse(find_rule_depth(name)));
    // A period that exists keeps its definitions, so an edit of the file applies to the periods that are created later.
    for (name, &start_date) in existing_periods {
        let mut result = copy_missing_keyspace(&shards, &schemas, name, dry_run, print_report);
        if is_expired(start_date) && matches!(result, Ok(0)) {
            let period_text = text.replace(PLACEHOLDER, &period.format_label(start_date));
            result = add_retired_keyspace(&shards, &schemas, (name, &period_text), dry_run, print_report);
        }
        record_result(result.with_context(|| format!("cannot give every shard keyspace {name:?}")));
    }
    let indexes = Vec::from_iter(
        shards.list_selected().into_iter().filter(|index| schemas.iter().any(|(found, _)| found == index)),
    );
    let missed_dates = list_missed_periods(&start_dates, period, now.min(replica_time).date_naive(), is_expired);
    for date in [now.date_naive(), period.compute_end_date(now.date_naive())].into_iter().chain(missed_dates) {
        let label = period.format_label(date);
        if period.parse_label(&label).is_none_or(|start_date| !start_dates.contains(&start_date)) {
            let request = build_addition(text.replace(PLACEHOLDER, &label), dry_run);
            let result = change_schema(&shards, indexes.clone(), &request, print_report);
            record_result(result.with_context(|| format!("cannot create period {label}")));
        }
    }

    let retire_expired_keyspaces = || {
        // A failed shard may have unacknowledged events.
        let schemas = shards.run_on_all(|_, connection| ShardSchema::fetch_confirmed(connection)).require_success()?;
        let list_holders = |name: &str| {
            Vec::from_iter(
                schemas.iter().filter(|(_, schema)| schema.find_keyspace(name).is_some()).map(|&(index, _)| index),
            )
        };
        let mut expired = list_periods(&schemas, &templates, period);
        expired.retain(|name, start_date| is_expired(*start_date) && !list_holders(name).is_empty());
        let Some(first_name) = expired.keys().next() else { return Ok(0) };
        if let Err(error) = &witness_status {
            bail!("keyspace {first_name:?} is not retired: {error:#}");
        }
        require_reachable_members(&shards).with_context(|| format!("keyspace {first_name:?} is not retired"))?;
        let mut failure_count = 0;
        // The target of a rule can be retired only after its source.
        let mut names = Vec::from_iter(expired.keys());
        names.sort_by_cached_key(|name| find_rule_depth(name));
        for name in names {
            let request = AdminRequest::RetireKeyspace { keyspace: name.clone(), discard_events: false };
            if dry_run {
                println!("would have retired keyspace {name}, if its events are acknowledged");
            } else if let Err(error) = change_schema(&shards, list_holders(name), &request, print_report) {
                eprintln!("warning: keyspace {name:?} is not retired yet: {error:#}");
                failure_count += 1;
            }
        }
        ensure!(failure_count == 0, "{failure_count} expired keyspaces remain");
        Ok(expired.len())
    };
    record_result(retire_expired_keyspaces());
    ensure!(failures.is_empty(), "the rotation is incomplete, so repeat the command:\n{}", failures.join("\n"));
    if change_count == 0 {
        println!("No changes.");
    }
    Ok(ExitCode::SUCCESS)
}
