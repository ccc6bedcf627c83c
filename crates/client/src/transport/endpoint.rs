//! Keeps one address connected.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use latchdb_command::ClusterId;
use latchdb_dialer::{Dialer, create_system_resolver};
use tokio::sync::Notify;

use super::connection::Connection;
use super::handshake::open_socket;
use super::health::Health;
use super::retry::add_jitter;
use super::{ConnectError, lock_mutex};
use crate::ClientOptions;

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) enum EndpointState {
    /// The first attempt to connect has not ended.
    Connecting,
    Connected(Arc<Connection>),
    Failed(ConnectError),
}

/// The state of every address, shared between the pool and the tasks that reconnect.
pub(super) struct Endpoints {
    pub(super) options: ClientOptions,
    /// Indexed like `options.addresses`.
    pub(super) states: Mutex<Vec<EndpointState>>,
    /// Indexed likewise.
    pub(super) replica_names: Mutex<Vec<Option<String>>>,
    pub(super) state_changed: Notify,
    /// By default, the cluster of the first replica that answered. A replica of any other cluster is never used.
    pub(super) cluster_id: OnceLock<ClusterId>,
}

impl Endpoints {
    pub(super) fn new(options: ClientOptions, cluster_id: Option<ClusterId>) -> Endpoints {
        let states = Mutex::new(vec![EndpointState::Connecting; options.addresses.len()]);
        let replica_names = Mutex::new(vec![None; options.addresses.len()]);
        let cluster_id = cluster_id.map_or_else(OnceLock::new, OnceLock::from);
        Endpoints { options, states, replica_names, state_changed: Notify::new(), cluster_id }
    }

    /// Returns the first `Some` that `check` gives for the current or a later state.
    pub(super) async fn wait_until<T>(&self, mut check: impl FnMut(&[EndpointState]) -> Option<T>) -> T {
        loop {
            let state_changed = self.state_changed.notified();
            if let Some(value) = check(&lock_mutex(&self.states)) {
                return value;
            }
            state_changed.await;
        }
    }

    /// Connects to the address at `index`, and reconnects after every failure, until the task is aborted.
    pub(super) async fn maintain_connection(self: Arc<Self>, index: usize) {
        let dialer = Dialer::new(&self.options.addresses[index], create_system_resolver());
        let mut delay = MIN_RECONNECT_DELAY;
        loop {
            let started_at = tokio::time::Instant::now();
            self.run_connection(index, &dialer).await;
            delay = if started_at.elapsed() > MAX_RECONNECT_DELAY { MIN_RECONNECT_DELAY } else { 2 * delay };
            delay = delay.min(MAX_RECONNECT_DELAY);
            tokio::time::sleep(add_jitter(delay)).await;
        }
    }

    async fn run_connection(&self, index: usize, dialer: &Dialer) {
        let address = &self.options.addresses[index];
        let build_state =
            |reason| EndpointState::Failed(ConnectError::Unreachable { address: address.clone(), reason });
        let (socket, identity) = match open_socket(dialer, &self.options).await {
            Ok(handshake) => handshake,
            Err(error) => return self.set_state(index, EndpointState::Failed(error)),
        };
        lock_mutex(&self.replica_names)[index] = Some(identity.name.clone());
        let (cluster_id, expected_id) = (identity.cluster_id, *self.cluster_id.get_or_init(|| identity.cluster_id));
        if cluster_id != expected_id {
            let reason = format!("it belongs to cluster {cluster_id}, expected {expected_id}");
            return self.set_state(index, build_state(reason));
        }
        let connection = Arc::new(Connection::new(identity, Health::new(self.options.min_hedge_delay)));
        self.set_state(index, EndpointState::Connected(connection.clone()));
        let cause = connection.drive_socket(socket, self.options.silence_timeout).await;
        // In this order, so that no retry selects the closed connection.
        self.set_state(index, build_state(cause.to_string()));
        connection.fail_requests(&cause);
    }

    fn set_state(&self, index: usize, state: EndpointState) {
        if let EndpointState::Failed(error) = &state {
            tracing::debug!(%error, "replica connection failed");
        }
        lock_mutex(&self.states)[index] = state;
        self.state_changed.notify_waiters();
    }
}
