//! The health of each component, the metrics, and the HTTP listener for both.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use anyhow::Context;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Deserialize;

/// A component is unhealthy once it has had no success for this long after a failure.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MonitoringConfig {
    pub listen: Option<SocketAddr>,
}

/// Whether a source, a sink or the cluster connection works.
pub struct Health {
    component: String,
    state: Mutex<HealthState>,
    gauge: Gauge,
}

#[derive(Default)]
struct HealthState {
    has_succeeded: bool,
    first_failure_time: Option<Instant>,
    last_log_time: Option<Instant>,
    task_failure_times: Vec<Weak<Instant>>,
    children: Vec<Arc<Health>>,
}

/// The failure of one of a component's tasks. It lasts until it is dropped, even if the other tasks succeed.
pub struct TaskFailure {
    _start_time: Arc<Instant>,
}

impl Health {
    /// Returns a separate state that logs under the same name, and does not affect `/health`.
    pub fn create_unlisted_copy(&self) -> Arc<Health> {
        Arc::new(Health { component: self.component.clone(), state: Mutex::default(), gauge: Gauge::default() })
    }

    /// Like `create_unlisted_copy`, but this component also fails while the returned one does.
    pub fn create_child(&self) -> Arc<Health> {
        let child = self.create_unlisted_copy();
        child.record_success();
        self.lock_state().children.push(child.clone());
        child
    }

    fn lock_state(&self) -> MutexGuard<'_, HealthState> {
        self.state.lock().expect("a panic aborts the process")
    }

    pub fn record_success(&self) {
        let mut state = self.lock_state();
        (state.has_succeeded, state.first_failure_time) = (true, None);
    }

    pub fn record_failure(&self, error: &dyn Display) {
        self.lock_state().first_failure_time.get_or_insert_with(Instant::now);
        self.log_warning(error);
    }

    pub fn record_result<T>(&self, result: &anyhow::Result<T>) {
        match result {
            Ok(_) => self.record_success(),
            Err(error) => self.record_failure(error),
        }
    }

    /// Affects `/health` and the gauge, but not `has_lasting_failure`.
    pub fn begin_task_failure(&self) -> TaskFailure {
        let (start_time, mut state) = (Arc::new(Instant::now()), self.lock_state());
        state.task_failure_times.retain(|time| time.strong_count() > 0);
        state.task_failure_times.push(Arc::downgrade(&start_time));
        TaskFailure { _start_time: start_time }
    }

    fn has_lasting_task_failure(&self) -> bool {
        let state = self.lock_state();
        state.task_failure_times.iter().filter_map(Weak::upgrade).any(|time| time.elapsed() >= FAILURE_TIMEOUT)
    }

    /// Logs at most one warning in each `MIN_LOG_INTERVAL`, and does not affect the health.
    pub fn log_warning(&self, warning: &dyn Display) {
        let mut state = self.lock_state();
        if state.last_log_time.is_none_or(|time| time.elapsed() >= MIN_LOG_INTERVAL) {
            state.last_log_time = Some(Instant::now());
            tracing::warn!("{}: {}", self.component, format_single_line(warning));
        }
    }

    pub fn has_lasting_failure(&self) -> bool {
        self.lock_state().first_failure_time.is_some_and(|time| time.elapsed() >= FAILURE_TIMEOUT)
    }

    fn is_healthy(&self) -> bool {
        let has_failure = self.has_lasting_failure() || self.has_lasting_task_failure();
        let state = self.lock_state();
        !has_failure && state.has_succeeded && state.children.iter().all(|child| child.is_healthy())
    }
}

/// Formats text that may quote a message, for a log line or a header: without control characters, and of bounded length.
pub fn format_single_line(text: &dyn Display) -> String {
    const MAX_CHARACTER_COUNT: usize = 1000;
    let replace_control = |character: char| if character.is_control() { ' ' } else { character };
    format!("{text:#}").chars().take(MAX_CHARACTER_COUNT).map(replace_control).collect()
}

type Labels = Vec<(&'static str, String)>;

/// Label values are validated names, so they need no escaping.
#[derive(Default)]
pub struct Monitor {
    components: Vec<Arc<Health>>,
    healthy: Family<Labels, Gauge>,
    messages: Family<Labels, Counter>,
    lag_messages: Family<Labels, Gauge>,
    lost_messages: Family<Labels, Gauge>,
    events: Family<Labels, Counter>,
    active_triggers: Family<Labels, Gauge>,
}

impl Monitor {
    pub fn add_component(&mut self, component: String) -> Arc<Health> {
        let gauge = self.healthy.get_or_create_owned(&vec![("component", component.clone())]);
        let health = Arc::new(Health { component, state: Mutex::default(), gauge });
        self.components.push(health.clone());
        health
    }

    pub fn add_message_counter(&self, source: &str, result: &str) -> Counter {
        self.messages.get_or_create_owned(&vec![("source", source.to_owned()), ("result", result.to_owned())])
    }

    pub fn add_lag_gauge(&self, source: &str, queue: &str) -> Gauge {
        self.lag_messages.get_or_create_owned(&vec![("source", source.to_owned()), ("queue", queue.to_owned())])
    }

    pub fn add_loss_gauge(&self, source: &str) -> Gauge {
        self.lost_messages.get_or_create_owned(&vec![("source", source.to_owned())])
    }

    pub fn add_event_counter(&self, sink: &str, result: &str) -> Counter {
        self.events.get_or_create_owned(&vec![("sink", sink.to_owned()), ("result", result.to_owned())])
    }

    pub fn add_trigger_gauge(&self, sink: &str) -> Gauge {
        self.active_triggers.get_or_create_owned(&vec![("sink", sink.to_owned())])
    }

    pub async fn start_server(self, address: SocketAddr) -> anyhow::Result<()> {
        let listener = (tokio::net::TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen on monitoring.listen {address}"))?;
        tracing::info!("serving /health and /metrics on {}", listener.local_addr()?);
        let router = Router::new().route("/health", get(get_health)).route("/metrics", get(get_metrics));
        tokio::spawn(axum::serve(listener, router.with_state(Arc::new(self))).into_future());
        Ok(())
    }
}

async fn get_health(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    let states: BTreeMap<_, _> =
        monitor.components.iter().map(|health| (health.component.clone(), health.is_healthy())).collect();
    let is_healthy = states.values().all(|is_healthy| *is_healthy);
    (if is_healthy { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, Json(states))
}

async fn get_metrics(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    for health in &monitor.components {
        health.gauge.set(health.is_healthy().into());
    }
    let (mut registry, mut text) = (Registry::with_prefix("latchdb_connect"), String::new());
    registry.register("healthy", "Whether the component works", monitor.healthy.clone());
    registry.register("messages", "Attempts to apply a message, by result", monitor.messages.clone());
    registry.register("lag_messages", "Messages that no instance has acknowledged", monitor.lag_messages.clone());
    registry.register(
        "lost_messages",
        "Messages that the queue deleted before they were applied, beyond accepted_loss_count",
        monitor.lost_messages.clone(),
    );
    registry.register("events", "Attempts to deliver an event, by result", monitor.events.clone());
    registry.register(
        "active_triggers",
        "Triggers whose events this instance delivers",
        monitor.active_triggers.clone(),
    );
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string succeeds");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
