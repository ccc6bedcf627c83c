//! Selects the replicas to which clients are redirected.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, OnceLock, RwLock};

use latchdb_command::shards::{ShardAssignment, ShardListing, ShardReplica};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

use super::address_book::{AddressBook, Member};
use crate::engine::EngineHandle;
use crate::{ServerError, Topology};

/// How many replicas of each shard a replica monitors, whatever the size of its region.
pub(super) const MONITORS_PER_SHARD: usize = 5;
/// This many of them stay with the first candidates. While one of those is ready, all replicas select the same master.
pub(super) const FIXED_MONITORS_PER_SHARD: usize = 3;
/// The accepted connections beyond two for each member of the region at the start.
const SPARE_CONNECTION_COUNT: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Health {
    Unreachable,
    CatchingUp,
    /// It answers queries, but is impaired or refuses updates.
    Serving,
    Ready,
}

pub(crate) struct ShardDirectory {
    pub assignment: ShardAssignment,
    pub local: Arc<Member>,
    pub(super) local_health: watch::Sender<Health>,
    /// Its lock is taken before that of `monitored`.
    pub(super) book: RwLock<AddressBook>,
    /// By replica name. Each entry belongs to one monitor.
    pub(super) monitored: RwLock<HashMap<String, Health>>,
    /// By replica name, for the members in the topology file. Reports carry no failure groups.
    failure_groups: HashMap<String, String>,
    pub(super) connection_permits: Arc<Semaphore>,
    /// It handles the requests of the rules of other shards.
    pub(super) engine: OnceLock<Arc<EngineHandle>>,
}

impl ShardDirectory {
    /// `members_path` is a topology file that has the replica `name`.
    pub fn load(assignment: ShardAssignment, members_path: &Path, name: &str) -> Result<ShardDirectory, ServerError> {
        let replicas = Topology::load(members_path)?.replicas;
        let failure_groups =
            replicas.iter().map(|replica| (replica.name.clone(), replica.failure_group.clone())).collect();
        let seeds = Vec::from_iter(replicas.into_iter().map(Member::from));
        let Some(local) = seeds.iter().find(|seed| seed.name == name && seed.shard == assignment.index).cloned() else {
            let reason = format!("expected a replica with name = {name:?} and shard = {}", assignment.index);
            return Err(ServerError::from_file(members_path, reason));
        };
        let regional_count = seeds.iter().filter(|seed| seed.region == local.region).count();
        let mut book = AddressBook::new(local.clone(), assignment.map.get_shard_count());
        book.join_members(seeds);
        Ok(ShardDirectory {
            assignment,
            local: Arc::new(local),
            local_health: watch::Sender::new(Health::CatchingUp),
            book: RwLock::new(book),
            monitored: RwLock::default(),
            failure_groups,
            engine: OnceLock::new(),
            connection_permits: Arc::new(Semaphore::new(2 * regional_count + SPARE_CONNECTION_COUNT)),
        })
    }

    /// Returns the most descriptors that exchanges use. Call it before any is accepted.
    pub fn count_descriptors(&self) -> usize {
        self.connection_permits.available_permits()
            + (MONITORS_PER_SHARD + 1) * self.assignment.map.get_shard_count()
            + 1
    }

    /// Returns the members of `shard` in this region, in order of name.
    pub(super) fn list_candidates(&self, shard: usize) -> Vec<Arc<Member>> {
        self.book.read().unwrap().get_regional_members(shard).to_vec()
    }

    /// Returns `false` if the failure group of either is unknown.
    pub(super) fn is_same_failure_group(&self, left: &Member, right: &Member) -> bool {
        let [left, right] = [left, right].map(|member| self.failure_groups.get(&member.name));
        left.is_some() && left == right
    }

    pub fn is_local_replica_ready(&self) -> bool {
        *self.local_health.borrow() == Health::Ready
    }

    /// Returns `None` if `name` is not monitored.
    pub(super) fn find_health(&self, name: &str) -> Option<Health> {
        if name == self.local.name {
            return Some(*self.local_health.borrow());
        }
        self.monitored.read().unwrap().get(name).copied()
    }

    /// Returns the members of `shard` in this region, the healthiest first. The first is the master for stock clients, which
    /// keep the order of a key's commands only if no reply to `CLUSTER SLOTS` and no redirect names another.
    pub fn list_targets(&self, shard: usize) -> Vec<(Arc<Member>, Health)> {
        let mut targets = Vec::from_iter(self.list_candidates(shard).into_iter().map(|member| {
            let health = self.find_health(&member.name).unwrap_or(Health::Unreachable);
            (member, health)
        }));
        targets.sort_by_key(|target| std::cmp::Reverse(target.1));
        targets
    }

    /// Returns one of the healthiest members of `shard`. The replicas of one shard select different ones.
    pub(super) fn select_balanced_target(&self, shard: usize) -> Option<(Arc<Member>, Health)> {
        let rank = self.list_candidates(self.local.shard).partition_point(|peer| peer.name < self.local.name);
        let mut targets = self.list_targets(shard);
        let healthiest_count = targets.partition_point(|target| target.1 == targets[0].1);
        Some(targets.swap_remove(rank.checked_rem(healthiest_count)?))
    }

    /// Like `select_balanced_target`, but selects a random member in any region if none in this one serves.
    pub(super) fn select_rule_target(&self, shard: usize) -> Option<Arc<Member>> {
        let regional = self.select_balanced_target(shard).filter(|target| target.1 >= Health::Serving);
        regional.map(|target| target.0).or_else(|| {
            let book = self.book.read().unwrap();
            book.iter_members().filter(|member| member.shard == shard).choose(&mut rand::rng()).cloned()
        })
    }

    pub fn build_listing(&self) -> ShardListing {
        let mut replicas = Vec::from_iter(self.book.read().unwrap().iter_members().map(|member| ShardReplica {
            name: member.name.clone(),
            shard: member.shard,
            region: member.region.clone(),
            is_spanning: member.is_spanning,
            resp_address: member.resp_address.clone(),
            http_address: member.http_address.clone(),
            is_ready: self.find_health(&member.name).map(|health| health == Health::Ready),
            is_reachable: self.find_health(&member.name) > Some(Health::Unreachable),
        }));
        replicas.sort_by_key(|replica| replica.shard);
        let removed_replicas = self.book.read().unwrap().list_removed_replicas();
        ShardListing {
            assignment: self.assignment.clone(),
            region: self.local.region.clone(),
            replicas,
            removed_replicas,
        }
    }
}
