//! The steps that must succeed: creating the keyspaces, and coordinating recorders through the cluster itself.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use latchdb_checker::history::{Answer, Condition, Operation, Request, Threshold};
use latchdb_client::{AdminRequest, AdminResponse, ErrorCode};

use crate::WorkloadError;
use crate::endpoint::{Endpoint, NEW_TOKEN, QueryBatch};
use crate::generator::PlannedUpdate;
use crate::recorder::{Recorder, lock_mutex};

/// Long enough for recorders that started at different times.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
const UPDATES_PER_REQUEST: usize = 1_000;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Calls `attempt` with one replica after another, until it succeeds.
async fn retry_at_each_replica<'a, T, F: Future<Output = Result<T, String>>>(
    recorder: &'a Recorder,
    action: &'static str,
    attempt: impl Fn(&'a Endpoint) -> F,
) -> Result<T, WorkloadError> {
    retry_at_replicas(recorder, recorder.endpoints.iter().collect(), action, attempt).await
}

async fn retry_at_replicas<'a, T, F: Future<Output = Result<T, String>>>(
    recorder: &Recorder,
    endpoints: Vec<&'a Endpoint>,
    action: &'static str,
    attempt: impl Fn(&'a Endpoint) -> F,
) -> Result<T, WorkloadError> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    let mut index = recorder.options.recorder_index as usize;
    loop {
        match attempt(endpoints[index % endpoints.len()]).await {
            Ok(value) => return Ok(value),
            Err(cause) if Instant::now() >= deadline => return Err(WorkloadError::Cluster { action, cause }),
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
        index += 1;
    }
}

/// Applies `schema`, unless the cluster has it, and waits until every replica has it.
pub(crate) async fn install_schema(recorder: &Recorder, schema: &str) -> Result<(), WorkloadError> {
    // A schema takes effect as a whole, and this keyspace is never retired.
    let table_header = format!("[keyspaces.{}]", recorder.qualify_name("recorders"));
    let has_schema = async |endpoint: &Endpoint| {
        let reply = endpoint.send_admin(AdminRequest::GetSchema, REQUEST_TIMEOUT).await;
        matches!(reply, Ok(AdminResponse::Schema(installed)) if installed.contains(&table_header))
    };
    // The inner error is a rejection, which a retry would not change.
    let apply_schema = async |endpoint: &Endpoint| {
        if has_schema(endpoint).await {
            return Ok(Ok(()));
        }
        let request = AdminRequest::ApplySchema { schema: schema.to_owned(), backfill: None };
        match endpoint.send_admin(request, REQUEST_TIMEOUT).await {
            Ok(_) => Ok(Ok(())),
            Err(error) if matches!(error.code, ErrorCode::Malformed | ErrorCode::NoPerm) => Ok(Err(error.to_string())),
            Err(error) => Err(error.to_string()),
        }
    };
    let action = "apply the schema";
    for shard_index in 0..recorder.get_shard_count() {
        let endpoints = recorder.endpoints.iter().filter(|endpoint| endpoint.get_shard_index() == shard_index);
        retry_at_replicas(recorder, endpoints.collect(), action, apply_schema)
            .await?
            .map_err(|cause| WorkloadError::Cluster { action, cause })?;
    }
    for endpoint in &recorder.endpoints {
        let check_schema = async |_| {
            has_schema(endpoint).await.then_some(()).ok_or_else(|| format!("replica {} lacks it", endpoint.name))
        };
        retry_at_each_replica(recorder, action, check_schema).await?;
    }
    Ok(())
}

/// Claims this recorder's index. Keys that an earlier run wrote would look like violations.
pub(crate) async fn register_recorder(recorder: &Recorder) -> Result<(), WorkloadError> {
    let (run_name, index) = (&recorder.options.run_name, recorder.options.recorder_index);
    let request = build_request(recorder, "started", Threshold::Contains(index.to_string()));
    let read_registration = async |endpoint: &Endpoint| match send_query(recorder, endpoint, &request).await {
        Answer::Error(code) => Err(code),
        answer => Ok(answer == Answer::Yes),
    };
    if retry_at_each_replica(recorder, "look for an earlier run", read_registration).await? {
        let message =
            format!("run_name {run_name:?} already had a recorder {index} on this cluster: expected a new name");
        return Err(WorkloadError::InvalidOption(message));
    }
    announce_phase(recorder, "started").await
}

/// Adds this recorder to the set `phase`.
pub(crate) async fn announce_phase(recorder: &Recorder, phase: &str) -> Result<(), WorkloadError> {
    let operation = Operation::Add { member: recorder.options.recorder_index.to_string() };
    let update = PlannedUpdate { key: build_key(recorder, phase), path: vec![], operation };
    settle_updates(recorder, "announce the recorder's phase", vec![update]).await
}

/// Sends `updates` until each is acknowledged, or is too late for its key.
pub(crate) async fn settle_updates(
    recorder: &Recorder,
    action: &'static str,
    updates: Vec<PlannedUpdate>,
) -> Result<(), WorkloadError> {
    let unsettled_updates = Mutex::new(updates);
    let send_unsettled = async |endpoint: &Endpoint| {
        let updates =
            Vec::from_iter(lock_mutex(&unsettled_updates).extract_if(.., |update| endpoint.serves_key(&update.key)));
        for updates in updates.chunks(UPDATES_PER_REQUEST) {
            let (are_settled, _) = recorder.send_updates(endpoint, None, updates, REQUEST_TIMEOUT).await;
            let failed_updates = updates.iter().zip(are_settled).filter(|(_, is_settled)| !is_settled);
            lock_mutex(&unsettled_updates).extend(failed_updates.map(|(update, _)| update.clone()));
        }
        lock_mutex(&unsettled_updates).first().map_or(Ok(()), |update| Err(format!("no replica accepts {update:?}")))
    };
    retry_at_each_replica(recorder, action, send_unsettled).await
}

/// Waits until every recorder has announced `phase`.
pub(crate) async fn wait_for_recorders(recorder: &Recorder, phase: &str) -> Result<(), WorkloadError> {
    let recorder_count = recorder.options.recorder_count;
    let request = build_request(recorder, phase, Threshold::AtLeast(recorder_count.into()));
    let count_recorders = async |endpoint: &Endpoint| match send_query(recorder, endpoint, &request).await {
        Answer::Yes => Ok(()),
        answer => Err(format!("fewer than {recorder_count} recorders have {phase}: the last answer was {answer:?}")),
    };
    retry_at_each_replica(recorder, "wait for the other recorders", count_recorders).await
}

fn build_key(recorder: &Recorder, phase: &str) -> String {
    format!("{}:{phase}", recorder.qualify_name("recorders"))
}

fn build_request(recorder: &Recorder, phase: &str, threshold: Threshold) -> Request {
    Request::Condition(Condition::Threshold { key: build_key(recorder, phase), path: vec![], threshold })
}

async fn send_query(recorder: &Recorder, endpoint: &Endpoint, request: &Request) -> Answer {
    let batch = QueryBatch {
        requests: std::slice::from_ref(request),
        feed_cursor: &[],
        token: NEW_TOKEN,
        wait: Duration::ZERO,
    };
    endpoint.send_queries(&recorder.log, batch, REQUEST_TIMEOUT).await.queries.swap_remove(0).answer
}
