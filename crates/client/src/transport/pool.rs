//! The connections of a client, and the choice among them.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use latchdb_command::{ClusterId, CommandError, ErrorCode, SessionToken};
use latchdb_protocol::ReplicaIdentity;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use super::connection::Connection;
use super::endpoint::{EndpointState, Endpoints};
use super::hedge_budget::HedgeBudget;
use super::origins::{LEARNER_RANK, OriginList};
use super::overload_budget::OverloadBudget;
use super::{ConnectError, LatencyClass, RequestCounters, RetrySchedule, lock_mutex};
use crate::ClientOptions;

/// How long `connect` waits for more preferred replicas after the first one has answered.
const PREFERENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// How long one attempt waits for a connection when there is none. It spans a reconnect delay.
const CONNECTION_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A region of at most this size has no learners, and its addresses are tried in their order.
const MAX_SMALL_REGION_SIZE: usize = 6;
/// How often a request fails in a region before the penalties of other requests can move it to a later one.
const MIN_REGION_ATTEMPT_COUNT: usize = 2;

/// Whether a replica is stalled, how often the request has tried it, and whether it is penalized. Lower is better.
type Rank = (bool, usize, bool);

/// A connection, and the index of its address.
#[derive(Clone)]
pub(crate) struct Route {
    pub(super) index: usize,
    pub(super) connection: Arc<Connection>,
}

/// Identifies a connection without keeping it open.
#[derive(Debug)]
pub(crate) struct ConnectionId(Weak<Connection>);

impl ConnectionId {
    pub(crate) fn is_of_route(&self, route: &Route) -> bool {
        self.0.as_ptr() == Arc::as_ptr(&route.connection)
    }

    pub(crate) fn is_dropped(&self) -> bool {
        self.0.strong_count() == 0
    }
}

impl Route {
    pub(crate) fn get_connection_id(&self) -> ConnectionId {
        ConnectionId(Arc::downgrade(&self.connection))
    }

    pub(crate) fn get_identity(&self) -> &ReplicaIdentity {
        &self.connection.identity
    }

    /// Makes later requests prefer other replicas, because this one is isolated or lagging.
    pub(crate) fn record_staleness(&self) {
        self.connection.access_health(|health| health.record_staleness(Instant::now()));
    }

    pub(crate) fn is_known_to_cover(&self, token: Option<&SessionToken>) -> bool {
        self.connection.is_known_to_cover(token)
    }
}

pub(crate) struct Pool {
    endpoints: Arc<Endpoints>,
    origins: Mutex<OriginList>,
    pub(super) hedge_budget: HedgeBudget,
    pub(crate) overload_budget: OverloadBudget,
    pub(super) counters: Arc<RequestCounters>,
    /// The only replica that is selected, if any.
    pinned_replica: Option<String>,
    /// Dropping the set aborts the tasks, which closes the sockets.
    connection_tasks: Arc<JoinSet<()>>,
}

impl Pool {
    /// Starts to connect. Without a `cluster_id`, the first replica that answers determines it.
    pub(crate) fn start(options: ClientOptions, cluster_id: Option<ClusterId>, counters: Arc<RequestCounters>) -> Pool {
        let endpoints = Arc::new(Endpoints::new(options, cluster_id));
        let connection_tasks: JoinSet<()> =
            (0..endpoints.options.addresses.len()).map(|index| endpoints.clone().maintain_connection(index)).collect();
        Pool {
            endpoints,
            origins: Mutex::default(),
            hedge_budget: HedgeBudget::default(),
            overload_budget: OverloadBudget::default(),
            counters,
            pinned_replica: None,
            connection_tasks: Arc::new(connection_tasks),
        }
    }

    /// Returns a pool with the same connections, which selects only the replica `replica_name`.
    pub(crate) fn pin_replica(&self, replica_name: &str) -> Pool {
        Pool {
            endpoints: self.endpoints.clone(),
            origins: Mutex::default(),
            hedge_budget: HedgeBudget::default(),
            overload_budget: OverloadBudget::default(),
            counters: self.counters.clone(),
            pinned_replica: Some(replica_name.to_owned()),
            connection_tasks: self.connection_tasks.clone(),
        }
    }

    fn list_selectable_routes(&self, states: &[EndpointState]) -> impl Iterator<Item = Route> {
        list_routes(states)
            .filter(|route| self.pinned_replica.as_ref().is_none_or(|name| *name == route.get_identity().name))
    }

    /// Returns the identity of a replica once it is connected, or fails once the first attempt on every address has.
    pub(crate) async fn connect(
        options: ClientOptions,
        counters: Arc<RequestCounters>,
    ) -> Result<(Pool, ReplicaIdentity), ConnectError> {
        if options.addresses.is_empty() {
            return Err(ConnectError::InvalidOptions("addresses is empty: expected at least one host:port".into()));
        }
        let pool = Pool::start(options, None, counters);
        let identity = (pool.endpoints)
            .wait_until(|states| match list_routes(states).next() {
                Some(route) => Some(Ok(route.get_identity().clone())),
                None if states.iter().any(|state| matches!(state, EndpointState::Connecting)) => None,
                None => find_connect_error(states).map(Err),
            })
            .await?;
        pool.wait_for_preferred_connection().await;
        Ok((pool, identity))
    }

    pub(crate) async fn wait_for_preferred_connection(&self) {
        let preferred_connection = self.endpoints.wait_until(|states| {
            let preferred_state = states.iter().find(|state| !matches!(state, EndpointState::Failed(_)));
            (!matches!(preferred_state, Some(EndpointState::Connecting))).then_some(())
        });
        let _ = timeout(PREFERENCE_TIMEOUT, preferred_connection).await;
    }

    pub(crate) fn get_options(&self) -> &ClientOptions {
        &self.endpoints.options
    }

    pub(crate) fn get_cluster_id(&self) -> ClusterId {
        *self.endpoints.cluster_id.get().expect("a pool without a cluster_id is used only after its first connection")
    }

    /// Returns the replica that has last answered at each address, whatever its cluster.
    pub(crate) fn list_replica_names(&self) -> Vec<Option<String>> {
        lock_mutex(&self.endpoints.replica_names).clone()
    }

    /// Returns the addresses whose last attempt to connect has failed.
    pub(crate) fn list_failed_addresses(&self) -> Vec<&String> {
        let states = lock_mutex(&self.endpoints.states);
        let entries = self.get_options().addresses.iter().zip(states.iter());
        entries.filter(|entry| matches!(entry.1, EndpointState::Failed(_))).map(|entry| entry.0).collect()
    }

    /// Returns the open connections, in the order of their addresses.
    pub(crate) fn list_connected_routes(&self) -> Vec<Route> {
        list_routes(&lock_mutex(&self.endpoints.states)).collect()
    }

    pub(crate) fn count_connections(&self) -> usize {
        list_routes(&lock_mutex(&self.endpoints.states)).count()
    }

    pub(crate) fn is_fully_connected(&self) -> bool {
        self.count_connections() == self.get_options().addresses.len().max(1)
    }

    /// Selects the replica for the next attempt of `schedule`, among those that `is_eligible` accepts.
    ///
    /// It prefers, in this order: not stalled, fewer attempts of this request, no recent refusal, an earlier address.
    /// `find_skipped_region` overrides that. In a large region, a random learner is the substitute for the first address.
    pub(crate) async fn select_route(
        &self,
        schedule: &mut RetrySchedule<'_>,
        is_eligible: impl Fn(&ReplicaIdentity) -> bool,
    ) -> Result<Route, CommandError> {
        let route = self.find_preferred_route(schedule, is_eligible).await?;
        schedule.record_attempt(route.index);
        Ok(route)
    }

    /// Replaces `route`, the last attempt of `schedule`, by a replica of its region that has recently answered reads faster.
    pub(crate) fn select_faster_route(&self, mut route: Route, schedule: &mut RetrySchedule<'_>) -> Route {
        let (now, mut visited_indexes) = (Instant::now(), Vec::new());
        while let Some(index) = route.connection.access_health(|health| health.find_read_substitute(now))
            && schedule.count_attempts(index) == 0
            && !visited_indexes.contains(&index)
            && let Some(substitute) =
                self.list_selectable_routes(&lock_mutex(&self.endpoints.states)).find(|other| other.index == index)
            && substitute.get_identity().region == route.get_identity().region
            && substitute.connection.access_health(|health| !health.is_stalled(now) && !health.is_penalized(now))
        {
            visited_indexes.push(std::mem::replace(&mut route, substitute).index);
            schedule.forget_last_attempt();
            schedule.record_attempt(index);
        }
        route
    }

    /// Like `select_route`, but prefers an origin of the selected region that has neither failed nor been tried.
    pub(crate) async fn select_update_route(
        &self,
        schedule: &mut RetrySchedule<'_>,
        is_eligible_region: impl Fn(&str) -> bool,
    ) -> Result<Route, CommandError> {
        let mut route = self.find_preferred_route(schedule, |replica| is_eligible_region(&replica.region)).await?;
        if self.get_options().is_origin_routing_enabled && self.get_options().addresses.len() > 1 {
            let (now, mut origins) = (Instant::now(), lock_mutex(&self.origins));
            origins.refresh_names(&route, now);
            let origin = self
                .list_selectable_routes(&lock_mutex(&self.endpoints.states))
                .filter(|other| other.get_identity().region == route.get_identity().region)
                .filter(|other| origins.rank_route(other) < origins.rank_route(&route))
                .filter(|other| schedule.count_attempts(other.index) == 0)
                .filter(|other| {
                    other.connection.access_health(|health| !health.is_stalled(now) && !health.is_penalized(now))
                })
                .min_by_key(|other| origins.rank_route(other));
            route = origin.unwrap_or(route);
        }
        schedule.record_attempt(route.index);
        Ok(route)
    }

    async fn find_preferred_route(
        &self,
        schedule: &RetrySchedule<'_>,
        is_eligible: impl Fn(&ReplicaIdentity) -> bool,
    ) -> Result<Route, CommandError> {
        let selection = self.endpoints.wait_until(|states| {
            let now = Instant::now();
            let mut ranked_routes = Vec::new();
            for route in self.list_selectable_routes(states).filter(|route| is_eligible(route.get_identity())) {
                let attempt_count = schedule.count_attempts(route.index);
                let rank = route
                    .connection
                    .access_health(|health| (health.is_stalled(now), attempt_count, health.is_penalized(now)));
                if rank == (false, 0, false) && route.index == 0 {
                    return Some((route, Vec::new()));
                }
                ranked_routes.push((route, rank));
            }
            if let Some(region) = find_skipped_region(&ranked_routes, now) {
                ranked_routes.retain(|(route, _)| route.get_identity().region == region);
            }
            let (best, best_rank) = ranked_routes.iter().min_by_key(|ranked| ranked.1)?.clone();
            ranked_routes.retain(|(route, _)| route.get_identity().region == best.get_identity().region);
            let is_large_region = ranked_routes.len() > MAX_SMALL_REGION_SIZE;
            ranked_routes.retain(|&(_, rank)| is_large_region && rank == best_rank);
            Some((best, ranked_routes))
        });
        let deadline = schedule.deadline.min(Instant::now() + CONNECTION_WAIT_TIMEOUT);
        let (best, substitutes) = timeout_at(deadline, selection).await.map_err(|_| self.build_unavailable_error())?;
        if substitutes.is_empty() {
            return Ok(best);
        }
        let mut origins = lock_mutex(&self.origins);
        let substitutes = substitutes.into_iter().map(|(route, _)| route);
        let route = substitutes.min_by_key(|route| origins.rank_substitute(route)).unwrap_or(best);
        origins.refresh_names(&route, Instant::now());
        Ok(route)
    }

    /// Selects a replica that is in the region of `used_routes`, and preferably in none of their failure groups. An update
    /// goes to an origin, because a learner may forward it to the replica that has not answered.
    pub(super) fn select_hedge_route(&self, used_routes: &[Route], class: LatencyClass) -> Option<Route> {
        let region = &used_routes.first()?.get_identity().region;
        let (now, origins) = (Instant::now(), lock_mutex(&self.origins));
        let mut routes = Vec::from_iter(self.list_selectable_routes(&lock_mutex(&self.endpoints.states)));
        routes.retain(|route| route.get_identity().region == *region);
        let is_large_region = routes.len() > MAX_SMALL_REGION_SIZE;
        routes.retain(|route| used_routes.iter().all(|used| used.get_identity().name != route.get_identity().name));
        routes.into_iter().min_by_key(|route| {
            let failure_group = &route.get_identity().failure_group;
            let is_group_used = used_routes.iter().any(|used| used.get_identity().failure_group == *failure_group);
            let (has_other_role, rank) = match class {
                LatencyClass::Update => (origins.rank_route(route) == LEARNER_RANK, origins.rank_route(route)),
                LatencyClass::Read if is_large_region => origins.rank_substitute(route),
                LatencyClass::Read => (false, 0),
            };
            route.connection.access_health(|health| {
                let is_slow = class == LatencyClass::Read && health.find_read_substitute(now).is_some();
                (health.is_stalled(now), is_slow, has_other_role, is_group_used, health.is_penalized(now), rank)
            })
        })
    }

    fn build_unavailable_error(&self) -> CommandError {
        match find_connect_error(&lock_mutex(&self.endpoints.states)) {
            Some(ConnectError::Rejected { error, .. }) if error.code == ErrorCode::NoAuth => error,
            cause => {
                let cause = cause.map(|error| format!(": {error}")).unwrap_or_default();
                CommandError::new(ErrorCode::Refused, format!("no eligible replica is connected{cause}"))
            }
        }
    }
}

/// Returns a region that precedes the best of `ranked_routes`, and that the request has to try itself. The stalls and the
/// refusals there may concern only other keys or sessions, and a reply from across a partition would split this session.
fn find_skipped_region(ranked_routes: &[(Route, Rank)], now: Instant) -> Option<String> {
    let (best, _) = ranked_routes.iter().min_by_key(|ranked| ranked.1)?;
    let count_attempts = |region: &String| -> usize {
        ranked_routes.iter().filter(|ranked| ranked.0.get_identity().region == *region).map(|ranked| ranked.1.1).sum()
    };
    let untried_routes = ranked_routes.iter().filter(|(route, rank)| route.index < best.index && rank.1 == 0);
    let routes =
        untried_routes.filter(|(route, _)| !route.connection.access_health(|health| health.is_unresponsive(now)));
    let mut regions = routes.map(|(route, _)| &route.get_identity().region);
    regions.find(|region| count_attempts(region) < MIN_REGION_ATTEMPT_COUNT).cloned()
}

fn list_routes(states: &[EndpointState]) -> impl Iterator<Item = Route> {
    states.iter().enumerate().filter_map(|(index, state)| match state {
        EndpointState::Connected(connection) => Some(Route { index, connection: connection.clone() }),
        _ => None,
    })
}

/// Returns the most informative error: a rejection if there is one, else the failure of the most preferred address.
fn find_connect_error(states: &[EndpointState]) -> Option<ConnectError> {
    let errors = states.iter().filter_map(|state| match state {
        EndpointState::Failed(error) => Some(error),
        _ => None,
    });
    errors.min_by_key(|error| !matches!(error, ConnectError::Rejected { .. })).cloned()
}
