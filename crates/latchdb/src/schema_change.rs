//! Sends a schema request to every shard, in an order that keeps their schemas from diverging for good.
//!
//! Each shard has its own catalog, so no change is atomic. Every request is idempotent, and a repetition resumes it.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use latchdb_command::admin::{AdminRequest, AdminResponse, FeedStatus};
use latchdb_command::{CommandError, ErrorCode};

use crate::connection::{Connection, build_response_error, retry_until_timeout};
use crate::retired_keyspaces::RetiredKeyspaces;
use crate::shard_option::check_shard_option;
use crate::shard_schemas::{ShardSchema, check_missing_moves, extract_keyspace, fetch_shard_schemas};
use crate::shards::Shards;
use crate::survival_default::{list_ordinary_shards, resolve_survival};

/// This shard gets each addition and move before the others, so its catalog decides between contradictory requests.
pub const ARBITER_INDEX: usize = 0;
const INCOMPLETE_MESSAGE: &str = "the change is incomplete, so repeat the command";

/// What one shard has replied.
pub struct ChangeReport {
    pub changes: Vec<String>,
    /// Whether an earlier attempt, whose report is lost, may have made changes too.
    pub is_partial: bool,
}

/// A request, and its form for each shard that needs another.
struct ShardRequests<'a> {
    original: &'a AdminRequest,
    resolved: BTreeMap<usize, AdminRequest>,
}

impl ShardRequests<'_> {
    fn get_request(&self, index: usize) -> &AdminRequest {
        self.resolved.get(&index).unwrap_or(self.original)
    }

    fn omit_keyspaces(mut self, retired: &RetiredKeyspaces) -> anyhow::Result<Self> {
        for index in retired.iter_shard_indexes() {
            let request = retired.adapt_request(index, self.get_request(index))?;
            self.resolved.insert(index, request);
        }
        Ok(self)
    }
}

/// Sends `request` to the shards `pending`, and calls `print_report` for each success. Returns the number of changes.
pub fn change_schema(
    shards: &Shards<'_>,
    mut pending: Vec<usize>,
    request: &AdminRequest,
    print_report: impl Fn(&ChangeReport) + Sync,
) -> anyhow::Result<usize> {
    let has_several_shards = shards.list_indexes().len() > 1;
    let change_shards = |indexes: Vec<usize>, requests: &ShardRequests<'_>| {
        shards.run_on_shards(indexes, |index, connection| {
            let report = match requests.get_request(index) {
                AdminRequest::CancelMove { source } if has_several_shards => cancel_move(shards, index, source),
                request => send_change(connection, request),
            };
            report.inspect(&print_report).map(|report| report.changes.len())
        })
    };
    let mut results = shards.collect_results([]);
    let mut requests = ShardRequests { original: request, resolved: BTreeMap::new() };
    if has_several_shards && !pending.is_empty() {
        let is_move = matches!(request, AdminRequest::MoveKeyspace { .. } | AdminRequest::CancelMove { .. });
        let needs_arbiter = is_move || matches!(request, AdminRequest::ApplySchema { .. });
        let (mut schemas, mut selected) = (fetch_shard_schemas(shards), shards.list_selected());
        let awaited_rule_depth = compute_awaited_rule_depth(request, &schemas.values);
        let needs_every_shard = is_move
            || request.is_drop()
            || matches!(request, AdminRequest::RetireKeyspace { .. })
            || awaited_rule_depth > 0;
        // A shard from a fallback backup can be several moves behind the others, which would reject the repetition.
        if let AdminRequest::MoveKeyspace { source, destination, .. } = request {
            let ahead = schemas.values.iter().filter(|(_, schema)| schema.is_move_superseded(source, destination));
            let ahead_indexes = Vec::from_iter(ahead.map(|&(index, _)| index));
            if selected.iter().any(|index| !ahead_indexes.contains(index)) {
                selected.retain(|index| !ahead_indexes.contains(index));
            }
        }
        let ordinary_indexes = list_ordinary_shards(shards, &schemas.values);
        let retired = RetiredKeyspaces::find(shards, &schemas.values, request);
        if let Some(index) = shards.arguments.shard {
            let arbiter_request = retired.adapt_request(ARBITER_INDEX, request)?;
            check_shard_option(shards, &schemas.values, index, &arbiter_request).context("nothing was changed")?;
        }
        if let AdminRequest::ApplySchema { schema, .. } | AdminRequest::PlanSchema { schema, .. } = request {
            check_missing_moves(&schemas.values, &pending, schema).context("nothing was changed")?;
        }
        requests.resolved = resolve_survival(shards, &schemas.values, &ordinary_indexes, request)?;
        requests = requests.omit_keyspaces(&retired)?;
        // A shard that `--shard` excludes may still know a reason against the change.
        let reachable_indexes = schemas.values.iter().map(|&(index, _)| index);
        let checked_indexes = Vec::from_iter(reachable_indexes.filter(|index| !is_move || selected.contains(index)));
        let check_shards = || {
            shards.run_on_shards(checked_indexes.clone(), |index, connection| {
                check_change(connection, requests.get_request(index), selected.contains(&index))
            })
        };
        let mut checks = check_shards();
        for _ in 1..awaited_rule_depth {
            checks = if checks.errors.is_empty() { check_shards() } else { break };
        }
        checks.errors.append(&mut schemas.errors);
        checks.errors.retain(|(index, error)| selected.contains(index) || is_rejection(error));
        let is_blocking = |(index, error): &(usize, anyhow::Error)| {
            needs_every_shard || needs_arbiter && *index == ARBITER_INDEX || is_rejection(error)
        };
        if checks.errors.iter().any(is_blocking) {
            // The arbiter accepts the request, so it is a repetition of the move that the arbiter has begun.
            let outcome = match (request, schemas.values.first()) {
                (AdminRequest::MoveKeyspace { source, destination, .. }, Some((ARBITER_INDEX, arbiter)))
                    if arbiter.destination_names.contains(destination)
                        && checks.values.contains(&(ARBITER_INDEX, ()))
                        && cancel_rejected_move(shards, source, &checks.errors) =>
                {
                    describe_cancellation(source)
                }
                _ => "nothing was changed".to_owned(),
            };
            return checks.require_success().map(|_| 0).context(outcome);
        }
        results.errors.extend(checks.errors.extract_if(.., |(index, _)| pending.contains(index)));
        pending.retain(|index| checks.values.contains(&(*index, ())));
        // A concurrent command may give the arbiter another `survives`.
        let mut follow_arbiter = || {
            if ordinary_indexes.len() == shards.list_indexes().len() {
                return Ok(ShardRequests { original: request, resolved: BTreeMap::new() });
            }
            schemas.values[ARBITER_INDEX].1 = ShardSchema::fetch(shards.get_connection(ARBITER_INDEX)?)?;
            let resolved = resolve_survival(shards, &schemas.values, &ordinary_indexes, request);
            resolved.map(|resolved| ShardRequests { original: request, resolved }).context(INCOMPLETE_MESSAGE)
        };
        if let AdminRequest::MoveKeyspace { source, .. } = request {
            let (arbiter, others) = selected.into_iter().partition(|&index| index == ARBITER_INDEX);
            prepare_move(shards, arbiter, source, &requests)?;
            requests = follow_arbiter()?;
            prepare_move(shards, others, source, &requests)?;
        }
        if needs_arbiter && pending.first() == Some(&ARBITER_INDEX) {
            let first = change_shards(vec![pending.remove(0)], &requests);
            // A concurrent `cancel-move` may have reached the other shards before they were prepared.
            if let AdminRequest::MoveKeyspace { source, .. } = request {
                cancel_rejected_move(shards, source, &first.errors);
            }
            results.values = first.require_success().context("the request was sent to no other shard")?;
            if !is_move {
                requests = follow_arbiter()?.omit_keyspaces(&retired)?;
            }
        }
    }
    results.append_results(change_shards(pending, &requests));
    let is_partial = !results.values.is_empty() && !matches!(request, AdminRequest::PlanSchema { .. });
    match results.require_success() {
        Err(error) if is_partial => Err(error.context(INCOMPLETE_MESSAGE)),
        result => Ok(result?.iter().map(|(_, change_count)| change_count).sum()),
    }
}

/// Before a group without backfill, the check of a shard waits for its own rules. Those can fire the rules of another shard, so all
/// shards need one check for each rule of the longest chain.
fn compute_awaited_rule_depth(request: &AdminRequest, schemas: &[(usize, ShardSchema)]) -> usize {
    let AdminRequest::ApplySchema { backfill: Some(false), .. } = request else { return 0 };
    let depths = schemas.iter().flat_map(|(_, ShardSchema { schema, .. })| {
        schema.get_keyspaces().iter().map(|keyspace| schema.compute_rule_depth(keyspace.index))
    });
    depths.max().unwrap_or(0)
}

/// Returns the request that adds the new keyspaces of the file `schema`, or only lists the changes if `is_dry_run`.
pub fn build_addition(schema: String, is_dry_run: bool) -> AdminRequest {
    match is_dry_run {
        true => AdminRequest::PlanSchema { schema, backfill: None },
        false => AdminRequest::ApplySchema { schema, backfill: None },
    }
}

/// Gives the selected shards of `schemas` that lack the keyspace `name` the definition of the first that has it, unless one has
/// retired it. Returns the number of changes.
pub fn copy_missing_keyspace(
    shards: &Shards<'_>,
    schemas: &[(usize, ShardSchema)],
    name: &str,
    is_dry_run: bool,
    print_report: impl Fn(&ChangeReport) + Sync,
) -> anyhow::Result<usize> {
    let pending = list_lacking_shards(shards, schemas, name);
    if pending.is_empty() || schemas.iter().any(|(_, schema)| schema.retired_names.contains(name)) {
        return Ok(0);
    }
    let Some((_, holder)) = schemas.iter().find(|(_, schema)| schema.find_keyspace(name).is_some()) else {
        return Ok(0);
    };
    change_schema(shards, pending, &build_addition(extract_keyspace(&holder.text, name)?, is_dry_run), print_report)
}

/// Gives the selected shards of `schemas` that lack the keyspace `name` its definition in the file `text`, if another has retired
/// it. The caller then retires it there too, so that its keys get `RETIRED` instead of `ERR`. Returns the number of changes.
pub fn add_retired_keyspace(
    shards: &Shards<'_>,
    schemas: &[(usize, ShardSchema)],
    (name, text): (&str, &str),
    is_dry_run: bool,
    print_report: impl Fn(&ChangeReport) + Sync,
) -> anyhow::Result<usize> {
    let pending = list_lacking_shards(shards, schemas, name);
    if pending.is_empty() || !schemas.iter().any(|(_, schema)| schema.retired_names.contains(name)) {
        return Ok(0);
    }
    let request = build_addition(extract_keyspace(text, name)?, is_dry_run);
    let results = shards.run_on_shards(pending, |_, connection| {
        send_change(connection, &request).inspect(&print_report).map(|report| report.changes.len())
    });
    Ok(results.require_success()?.iter().map(|(_, change_count)| change_count).sum())
}

/// Returns the selected shards of `schemas` that have never created the keyspace `name`.
fn list_lacking_shards(shards: &Shards<'_>, schemas: &[(usize, ShardSchema)], name: &str) -> Vec<usize> {
    let lacking = schemas.iter().filter(|(_, schema)| !schema.has_name(name)).map(|&(index, _)| index);
    lacking.filter(|index| shards.list_selected().contains(index)).collect()
}

/// Succeeds once none of the shards `indexes` accepts updates to `source`, and each can finish the move of `requests`. If one
/// cannot, all cancel it.
fn prepare_move(
    shards: &Shards<'_>,
    indexes: Vec<usize>,
    source: &str,
    requests: &ShardRequests<'_>,
) -> anyhow::Result<()> {
    let results = shards.run_on_shards(indexes, |index, connection| {
        if let AdminRequest::MoveKeyspace { source, destination, schema } = requests.get_request(index).clone() {
            connection.retry_request(&AdminRequest::PrepareMove { source, destination, schema })?;
        }
        Ok(())
    });
    let is_cancelled = cancel_rejected_move(shards, source, &results.errors);
    results.require_success().map(drop).with_context(|| match is_cancelled {
        true => describe_cancellation(source),
        false => {
            format!("keyspace {source:?} may refuse updates until you repeat the command, or run `schema cancel-move`")
        }
    })
}

fn describe_cancellation(source: &str) -> String {
    format!("the move is cancelled, and keyspace {source:?} accepts updates again")
}

/// Cancels the unfinished move of `source` in the shard `index`, once the arbiter has cancelled that same move. The arbiter's
/// earlier reply does not show that, since another command may have begun and finished a move after it.
fn cancel_move(shards: &Shards<'_>, index: usize, source: &str) -> anyhow::Result<ChangeReport> {
    let (connection, source) = (shards.get_connection(index)?, source.to_owned());
    let destination = match connection.retry_request(&AdminRequest::PlanMoveCancellation { source: source.clone() })? {
        AdminResponse::Done(names) => names.into_iter().next(),
        response => return Err(build_response_error(&response)),
    };
    let Some(destination) = destination else { return Ok(ChangeReport { changes: Vec::new(), is_partial: false }) };
    let request = AdminRequest::CancelNamedMove { source, destination };
    // With `--shard`, `check_shard_option` has found that the arbiter cannot finish this move.
    if index != ARBITER_INDEX && shards.arguments.shard.is_none() {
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
pub fn is_rejection(error: &anyhow::Error) -> bool {
    error.downcast_ref::<CommandError>().is_some_and(|error| !error.code.is_transient())
}

/// Fails if the shard of `connection` is known to reject `request`. It changes nothing.
fn check_change(connection: &Connection, request: &AdminRequest, is_selected: bool) -> anyhow::Result<()> {
    if let AdminRequest::RetireKeyspace { keyspace, .. } | AdminRequest::SealKeyspace { keyspace } = request {
        connection.retry_request(&AdminRequest::CheckKeyspace { keyspace: keyspace.clone() })?;
    }
    match request.clone() {
        AdminRequest::ApplySchema { schema, backfill } => {
            connection.retry_request(&AdminRequest::PlanSchema { schema, backfill })?;
        }
        AdminRequest::MoveKeyspace { source, destination, schema } => {
            connection.retry_request(&AdminRequest::PlanMove { source, destination, schema })?;
        }
        AdminRequest::DropGroup { trigger, group, discard_events, .. } if is_selected => {
            connection.retry_request(&AdminRequest::DropGroup { trigger, group, discard_events, is_dry_run: true })?;
        }
        AdminRequest::DropTrigger { trigger, discard_events, .. } if is_selected => {
            connection.retry_request(&AdminRequest::DropTrigger { trigger, discard_events, is_dry_run: true })?;
        }
        AdminRequest::RetireKeyspace { keyspace: name, discard_events: false } if is_selected => {
            let schema = connection.fetch_schema()?;
            let Some(keyspace) = schema.find_keyspace(name.as_bytes()) else { return Ok(()) };
            // Each shard needs the scores of all others, so none may delete its keys before all have decided the ranks.
            for trigger in schema.iter_triggers(keyspace).filter(|trigger| trigger.get_max_rank().is_some()) {
                let trigger = trigger.name.clone();
                connection.retry_request(&AdminRequest::DropTrigger {
                    trigger,
                    discard_events: false,
                    is_dry_run: true,
                })?;
            }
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
