//! The tasks that keep a `ShardDirectory` current.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use latchdb_dialer::{Dialer, create_system_resolver};
use rand::seq::IteratorRandom;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::directory::{FIXED_MONITORS_PER_SHARD, MONITORS_PER_SHARD};
use super::exchange::{Exchange, REPORT_TIMEOUT};
use super::rule_link::start_rule_links;
use super::{Health, Member, ShardDirectory};
use crate::gateway::Gateway;
use crate::peer::Transport;

const HEALTH_INTERVAL: Duration = Duration::from_millis(250);
const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// Bounds the traffic between two replicas whose address books keep changing.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(50);
const GOSSIP_INTERVAL: Duration = Duration::from_secs(3);

/// The replicas among which one monitor chooses.
#[derive(Clone, Copy)]
struct Scope {
    shard: usize,
    /// Whether it has the first `FIXED_MONITORS_PER_SHARD` candidates, which are always monitored, or all others.
    is_preferred: bool,
}

struct Monitors {
    directory: Arc<ShardDirectory>,
    transport: Arc<Transport>,
    /// By peer address. Each keeps its last lookup through an outage of DNS.
    dialers: Mutex<HashMap<String, Arc<Dialer>>>,
}

pub(crate) fn start_monitors(runtime: &Handle, gateway: &Arc<Gateway>, transport: &Arc<Transport>) {
    let Some(directory) = &gateway.shards else { return };
    start_rule_links(runtime, &gateway.engine, transport);
    runtime.spawn(publish_local_health(directory.clone(), gateway.clone()));
    let monitors =
        Arc::new(Monitors { directory: directory.clone(), transport: transport.clone(), dialers: Mutex::default() });
    for shard in 0..directory.assignment.map.get_shard_count() {
        for index in 0..MONITORS_PER_SHARD {
            runtime
                .spawn(monitors.clone().monitor_shard(Scope { shard, is_preferred: index < FIXED_MONITORS_PER_SHARD }));
        }
    }
    runtime.spawn(monitors.gossip_addresses());
}

async fn publish_local_health(directory: Arc<ShardDirectory>, gateway: Arc<Gateway>) {
    loop {
        let health = match timeout(REPORT_TIMEOUT, gateway.get_status()).await {
            Ok(status) if status.is_ready && status.is_routable => Health::Ready,
            Ok(status) if status.is_serving => Health::Serving,
            _ => Health::CatchingUp,
        };
        directory.local_health.send_if_modified(|current| std::mem::replace(current, health) != health);
        sleep(HEALTH_INTERVAL).await;
    }
}

impl Monitors {
    /// Monitors one replica of `scope` at a time, and continues with the next whenever that one is not ready.
    async fn monitor_shard(self: Arc<Self>, scope: Scope) {
        let mut next_index = 0;
        loop {
            let Some(member) = self.claim_candidate(scope, &mut next_index) else {
                sleep(GOSSIP_INTERVAL).await;
                continue;
            };
            if let Err(error) = self.monitor_member(scope, &member).await {
                if self.record_health(&member, Health::Unreachable) > Some(Health::Unreachable) {
                    tracing::info!(shard = scope.shard, name = member.name, %error, "clients are no longer redirected to a replica");
                }
                sleep(RECONNECT_DELAY).await;
            }
            self.directory.monitored.write().unwrap().remove(&member.name);
        }
    }

    fn list_candidates(&self, scope: Scope) -> Vec<Arc<Member>> {
        let mut preferred = self.directory.list_candidates(scope.shard);
        let others = preferred.split_off(preferred.len().min(FIXED_MONITORS_PER_SHARD));
        if scope.is_preferred { preferred } else { others }
    }

    /// Returns the first candidate from `next_index` on, cyclically, that no other monitor has. It prefers one whose failure
    /// group has no ready target yet.
    fn claim_candidate(&self, scope: Scope, next_index: &mut usize) -> Option<Arc<Member>> {
        let (candidates, ready_targets) = (self.list_candidates(scope), self.list_ready_targets(scope.shard));
        let mut monitored = self.directory.monitored.write().unwrap();
        let indexes = (0..candidates.len()).map(|offset| (*next_index + offset) % candidates.len());
        let free_indexes = indexes.filter(|&index| !monitored.contains_key(&candidates[index].name));
        let index = free_indexes.min_by_key(|&index| self.shares_failure_group(&candidates[index], &ready_targets))?;
        *next_index = index + 1;
        monitored.insert(candidates[index].name.clone(), Health::Unreachable);
        Some(candidates[index].clone())
    }

    /// Returns them in order of name.
    fn list_ready_targets(&self, shard: usize) -> Vec<Arc<Member>> {
        let targets = self.directory.list_targets(shard).into_iter();
        targets.filter(|target| target.1 == Health::Ready).map(|target| target.0).collect()
    }

    fn shares_failure_group(&self, member: &Member, others: &[Arc<Member>]) -> bool {
        others.iter().any(|other| self.directory.is_same_failure_group(member, other))
    }

    /// Whether the failure group of `member` has a ready target before it, while that of a free candidate of `scope` has none.
    fn is_redundant(&self, scope: Scope, member: &Member) -> bool {
        let (candidates, ready_targets) = (self.list_candidates(scope), self.list_ready_targets(scope.shard));
        let earlier_targets = &ready_targets[..ready_targets.partition_point(|target| target.name < member.name)];
        let monitored = self.directory.monitored.read().unwrap();
        let mut free_candidates = candidates.iter().filter(|candidate| !monitored.contains_key(&candidate.name));
        self.shares_failure_group(member, earlier_targets)
            && free_candidates.any(|candidate| !self.shares_failure_group(candidate, &ready_targets))
    }

    /// Returns the previous value.
    fn record_health(&self, member: &Member, health: Health) -> Option<Health> {
        self.directory.monitored.write().unwrap().insert(member.name.clone(), health)
    }

    /// Returns once `member` has changed, or another candidate should be tried.
    async fn monitor_member(&self, scope: Scope, member: &Arc<Member>) -> io::Result<()> {
        let mut exchange = self.connect_exchange(&member.name, &member.peer_address).await?;
        loop {
            let next_request = sleep(MIN_REQUEST_INTERVAL);
            let health = exchange.request_health(&member.name).await?;
            let is_unchanged = self.record_health(member, health) == Some(health);
            let is_current = self.list_candidates(scope).contains(member);
            if !is_current
                || !scope.is_preferred && health < Health::Ready && is_unchanged && self.is_replaceable(member, health)
                || !scope.is_preferred && is_unchanged && self.is_redundant(scope, member)
            {
                return Ok(());
            }
            next_request.await;
        }
    }

    /// Whether the shard of `member` has a candidate without a monitor, and another target that is no worse meanwhile.
    fn is_replaceable(&self, member: &Member, health: Health) -> bool {
        let candidates = self.directory.list_candidates(member.shard);
        let monitored = self.directory.monitored.read().unwrap();
        let others = candidates.iter().filter(|other| other.name != member.name);
        let mut healths = others.map(|other| monitored.get(&other.name).copied());
        healths.clone().any(|other| other.is_none()) && healths.any(|other| other >= Some(health))
    }

    async fn connect_exchange(&self, name: &str, address: &str) -> io::Result<Exchange> {
        let create_dialer = || Arc::new(Dialer::new(address, create_system_resolver()));
        let dialer = self.dialers.lock().unwrap().entry(address.to_owned()).or_insert_with(create_dialer).clone();
        timeout(REPORT_TIMEOUT, Exchange::connect(&self.transport, self.directory.clone(), &dialer, name)).await?
    }

    /// Monitors carry addresses within a region. This carries them between regions, and from this shard's catalog.
    async fn gossip_addresses(self: Arc<Self>) {
        loop {
            if let Some((name, address)) = self.apply_catalog().or_else(|| self.choose_remote_member())
                && let Ok(mut exchange) = self.connect_exchange(&name, &address).await
            {
                // The first reply brings the acceptor's book, and the second request delivers this replica's.
                for _ in 0..2 {
                    let Ok(_) = exchange.request_health(&name).await else { break };
                }
            }
            sleep(GOSSIP_INTERVAL).await;
        }
    }

    /// Records the removals from this shard. Returns the name and the peer address of a member that the book lacks.
    fn apply_catalog(&self) -> Option<(String, String)> {
        let (peer_addresses, mut book) = (self.transport.list_peer_addresses(), self.directory.book.write().unwrap());
        let removed =
            peer_addresses.iter().filter(|entry| entry.1.is_none()).filter_map(|entry| book.find_member(&entry.0));
        let removed = Vec::from_iter(removed.map(|member| Member { is_removed: true, ..Member::clone(member) }));
        book.join_members(removed);
        let unknown = peer_addresses.into_iter().filter(|entry| book.find_member(&entry.0).is_none());
        unknown.filter_map(|(name, address)| Some((name, address?))).choose(&mut rand::rng())
    }

    fn choose_remote_member(&self) -> Option<(String, String)> {
        let book = self.directory.book.read().unwrap();
        let remote_members = book.iter_members().filter(|member| member.region != self.directory.local.region);
        remote_members.choose(&mut rand::rng()).map(|member| (member.name.clone(), member.peer_address.clone()))
    }
}
