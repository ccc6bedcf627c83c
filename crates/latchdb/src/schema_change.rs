//! Sends a schema request to every shard, in an order that keeps their schemas from diverging for good.
//!
//! Each shard has its own catalog, so no change is atomic. Every request is idempotent, and a repetition resumes it.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use latchdb_command::admin::{AdminRequest, AdminResponse, FeedStatus};
use latchdb_command::{CommandError, ErrorCode};
use latchdb_schema::Schema;

use crate::connection::{Connection, build_response_error, retry_until_timeout};
use crate::shards::{Shards, format_shards};

/// This shard gets each addition and move before the others, so its catalog decides between contradictory requests.
const ARBITER_INDEX: usize = 0;

/// What one shard has replied.
pub struct ChangeReport {
    pub changes: Vec<String>,
    /// Whether an earlier attempt, whose report is lost, may have made changes too.
    pub is_partial: bool,
}

/// Sends `request` to the shards `pending`, and calls `print_report` for each success. Returns the number of changes.
pub fn change_schema(
    shards: &Shards<'_>,
    mut pending: Vec<usize>,
    request: &AdminRequest,
    print_report: impl Fn(&ChangeReport) + Sync,
) -> anyhow::Result<usize> {
    let has_several_shards = shards.list_selected().len() > 1;
    let change_shard = |index, connection: &Connection| {
        let report = match request {
            AdminRequest::CancelMove { source } if has_several_shards => cancel_move(shards, index, source),
            _ => send_change(connection, request),
        };
        report.inspect(&print_report).map(|report| report.changes.len())
    };
    let mut results = shards.collect_results([]);
    if has_several_shards && !pending.is_empty() {
        let is_move = matches!(request, AdminRequest::MoveKeyspace { .. } | AdminRequest::CancelMove { .. });
        let needs_every_shard =
            is_move || matches!(request, AdminRequest::RetireKeyspace { discard_events: false, .. });
        let needs_arbiter = is_move || matches!(request, AdminRequest::ApplySchema { .. });
        let mut checks = shards.run_on_all(|_, connection| check_change(connection, request));
        let is_blocking = |(index, error): &(usize, anyhow::Error)| {
            needs_every_shard || needs_arbiter && *index == ARBITER_INDEX || is_rejection(error)
        };
        if checks.errors.iter().any(is_blocking) {
            return checks.require_success().map(|_| 0).context("nothing was changed");
        }
        results.errors.extend(checks.errors.extract_if(.., |(index, _)| pending.contains(index)));
        pending.retain(|index| checks.values.contains(&(*index, ())));
        if let AdminRequest::MoveKeyspace { source, destination, schema } = request.clone() {
            prepare_move(shards, &source.clone(), &AdminRequest::PrepareMove { source, destination, schema })?;
        }
        if needs_arbiter && pending.first() == Some(&ARBITER_INDEX) {
            let first = shards.run_on_shards([pending.remove(0)], change_shard);
            // A concurrent `cancel-move` may have reached the other shards before they were prepared.
            if let AdminRequest::MoveKeyspace { source, .. } = request {
                cancel_rejected_move(shards, source, &first.errors);
            }
            results.values = first.require_success().context("the request was sent to no other shard")?;
        }
    }
    results.append_results(shards.run_on_shards(pending, change_shard));
    let is_partial = !results.values.is_empty() && !matches!(request, AdminRequest::PlanSchema { .. });
    match results.require_success() {
        Err(error) if is_partial => Err(error.context("the change is incomplete, so repeat the command")),
        result => Ok(result?.iter().map(|(_, change_count)| change_count).sum()),
    }
}

/// Succeeds once no shard accepts updates to `source`, and each can finish the move. If one cannot, all cancel it.
fn prepare_move(shards: &Shards<'_>, source: &str, request: &AdminRequest) -> anyhow::Result<()> {
    let (arbiter, others): (Vec<_>, Vec<_>) =
        shards.list_selected().into_iter().partition(|&index| index == ARBITER_INDEX);
    for indexes in [arbiter, others] {
        let results = shards.run_on_shards(indexes, |_, connection| Ok(connection.retry_request(request)?));
        let is_cancelled = cancel_rejected_move(shards, source, &results.errors);
        results.require_success().with_context(|| match is_cancelled {
            true => format!("the move is cancelled, and keyspace {source:?} accepts updates again"),
            false => format!(
                "keyspace {source:?} may refuse updates until you repeat the command, or run `schema cancel-move`"
            ),
        })?;
    }
    Ok(())
}

/// Cancels the unfinished move of `source` in the shard `index`, once the arbiter has cancelled that same move. The arbiter's
/// earlier reply does not show that, since another command may have begun and finished a move after it.
fn cancel_move(shards: &Shards<'_>, index: usize, source: &str) -> anyhow::Result<ChangeReport> {
    let (connection, source) = (shards.get_connection(index)?, source.to_owned());
    if !(connection.supports_shard_requests()? && shards.get_connection(ARBITER_INDEX)?.supports_shard_requests()?) {
        return send_change(connection, &AdminRequest::CancelMove { source });
    }
    let destination = match connection.retry_request(&AdminRequest::PlanMoveCancellation { source: source.clone() })? {
        AdminResponse::Done(names) => names.into_iter().next(),
        response => return Err(build_response_error(&response)),
    };
    let Some(destination) = destination else { return Ok(ChangeReport { changes: Vec::new(), is_partial: false }) };
    let request = AdminRequest::CancelNamedMove { source, destination };
    if index != ARBITER_INDEX {
        send_change(shards.get_connection(ARBITER_INDEX)?, &request).with_context(|| {
            format!("shard {ARBITER_INDEX} has not cancelled the move. If only this shard has it, pass --shard {index}")
        })?;
    }
    send_change(connection, &request)
}

/// Cancels the move of `source` on every shard if one of `errors` is a rejection. Returns whether it is cancelled.
fn cancel_rejected_move(shards: &Shards<'_>, source: &str, errors: &[(usize, anyhow::Error)]) -> bool {
    let request = AdminRequest::CancelMove { source: source.to_owned() };
    errors.iter().any(|(_, error)| is_rejection(error))
        && change_schema(shards, shards.list_selected(), &request, |_| {}).is_ok()
}

/// Whether a shard has answered with an error that a repetition would get too.
fn is_rejection(error: &anyhow::Error) -> bool {
    error.downcast_ref::<CommandError>().is_some_and(|error| !error.code.is_transient())
}

/// Fails if the shard of `connection` is known to reject `request`. It changes nothing.
fn check_change(connection: &Connection, request: &AdminRequest) -> anyhow::Result<()> {
    if let AdminRequest::RetireKeyspace { keyspace, .. } | AdminRequest::SealKeyspace { keyspace } = request
        && connection.supports_shard_requests()?
    {
        connection.retry_request(&AdminRequest::CheckKeyspace { keyspace: keyspace.clone() })?;
    }
    match request.clone() {
        AdminRequest::ApplySchema { schema, backfill } => {
            connection.retry_request(&AdminRequest::PlanSchema { schema, backfill })?;
        }
        AdminRequest::MoveKeyspace { source, destination, schema } => {
            connection.retry_request(&AdminRequest::PlanMove { source, destination, schema })?;
        }
        AdminRequest::RetireKeyspace { keyspace: name, discard_events: false } => {
            let schema = connection.fetch_schema()?;
            let Some(keyspace) = schema.find_keyspace(name.as_bytes()) else { return Ok(()) };
            for FeedStatus { trigger, group, event_count, .. } in connection.get_status()?.feed_backlogs {
                ensure!(
                    event_count == 0 || schema.iter_triggers(keyspace).all(|definition| definition.name != trigger),
                    "keyspace {name:?} has {event_count} unacknowledged events for group {group} of trigger {trigger}: \
                     consume them, or pass --discard-events"
                );
            }
        }
        _ => {}
    }
    Ok(())
}

fn send_change(connection: &Connection, request: &AdminRequest) -> anyhow::Result<ChangeReport> {
    let mut is_outcome_unknown = false;
    let send_request = || {
        connection
            .send_request(request.clone())
            .inspect_err(|error| is_outcome_unknown |= error.code == ErrorCode::Unknown)
    };
    let is_read_only = matches!(request, AdminRequest::PlanSchema { .. });
    match retry_until_timeout(connection.get_timeout(), send_request) {
        // The last attempt may have reached a replica that is cut off from the proposal of an earlier one.
        Err(error) if is_outcome_unknown && !is_read_only && error.code != ErrorCode::Unknown => {
            let message = format!("an earlier attempt may take effect, and the last one failed: {}", error.message);
            Err(CommandError::new(ErrorCode::Unknown, message).into())
        }
        Err(error) => Err(error.into()),
        Ok(AdminResponse::Done(changes)) => Ok(ChangeReport { changes, is_partial: is_outcome_unknown }),
        Ok(response) => Err(build_response_error(&response)),
    }
}

/// Fails with every definition, seal and unfinished move that only some of `schemas` have. Each is the text of one shard.
pub fn require_equal_schemas(schemas: &[(usize, String)]) -> anyhow::Result<()> {
    // The key is a description, and the details that the description omits.
    let mut shards_by_property = BTreeMap::<(String, String), Vec<usize>>::new();
    for (index, text) in schemas {
        let definitions =
            Schema::plan_genesis(text, false)?.into_iter().map(|change| (change.to_string(), format!("{change:?}")));
        let is_state =
            |line: &&str| line.starts_with("# destination") || line.starts_with('[') && line.contains("] # ");
        let states = text.lines().filter(is_state).map(|line| (line.to_owned(), String::new()));
        definitions.chain(states).for_each(|property| shards_by_property.entry(property).or_default().push(*index));
    }
    shards_by_property.retain(|_, indexes| indexes.len() < schemas.len());
    if shards_by_property.is_empty() {
        return Ok(());
    }
    let format_line =
        |((description, _), indexes): (_, Vec<usize>)| format!("\n  only {}: {description}", format_shards(&indexes));
    bail!(
        "the shards have different schemas, so repeat the interrupted `latchdb schema` command:{}",
        String::from_iter(shards_by_property.into_iter().map(format_line))
    )
}
