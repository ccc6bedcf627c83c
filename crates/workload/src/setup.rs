//! Creates the run's keyspaces, and coordinates its recorders through the cluster itself.

use std::time::{Duration, Instant};

use latchdb_checker::history::{Answer, Condition, Operation, Outcome, Request, Threshold};
use latchdb_client::{AdminRequest, AdminResponse};

use crate::WorkloadError;
use crate::endpoint::{Endpoint, NEW_TOKEN, QueryBatch};
use crate::generator::PlannedUpdate;
use crate::recorder::Recorder;
use crate::session::send_recorded_updates;

/// Long enough for recorders that started at different times.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Calls `attempt` with one replica after another, until it succeeds.
async fn retry_at_each_replica<'a, T, F: Future<Output = Result<T, String>>>(
    recorder: &'a Recorder,
    action: &'static str,
    attempt: impl Fn(&'a Endpoint) -> F,
) -> Result<T, WorkloadError> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    let mut index = recorder.options.recorder_index as usize;
    loop {
        match attempt(&recorder.endpoints[index % recorder.endpoints.len()]).await {
            Ok(value) => return Ok(value),
            Err(cause) if Instant::now() >= deadline => return Err(WorkloadError::Cluster { action, cause }),
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
        index += 1;
    }
}

/// Applies `schema`, unless the cluster has it, and waits until every replica has it.
pub(crate) async fn install_schema(recorder: &Recorder, schema: &str) -> Result<(), WorkloadError> {
    let has_schema =
        async |endpoint: &Endpoint| match endpoint.send_admin(AdminRequest::GetSchema, REQUEST_TIMEOUT).await {
            Ok(AdminResponse::Schema(installed)) => {
                let mut names = schema.lines().filter_map(|line| line.strip_prefix("[keyspaces.")?.strip_suffix(']'));
                names.all(|name| installed.contains(&format!("keyspaces.{name}]")))
            }
            _ => false,
        };
    for required in &recorder.endpoints {
        let apply_schema = async |endpoint: &Endpoint| {
            if !has_schema(required).await {
                let request = AdminRequest::ApplySchema { schema: schema.to_owned(), backfill: Some(true) };
                endpoint.send_admin(request, REQUEST_TIMEOUT).await?;
                return Err(format!("replica {} does not have the schema", required.name));
            }
            Ok(())
        };
        retry_at_each_replica(recorder, "apply the schema", |endpoint| apply_schema(endpoint)).await?;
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
    let updates = [PlannedUpdate { key: build_key(recorder, phase), path: vec![], operation }];
    let add_member =
        async |endpoint: &Endpoint| match &send_recorded_updates(recorder, endpoint, None, &updates, REQUEST_TIMEOUT)
            .await
            .0[..]
        {
            [Outcome::Acknowledged] => Ok(()),
            outcomes => Err(format!("replica {} replied {outcomes:?}", endpoint.name)),
        };
    retry_at_each_replica(recorder, "announce the recorder's phase", add_member).await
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
