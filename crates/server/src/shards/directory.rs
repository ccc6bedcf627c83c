//! Selects the replicas to which clients are redirected.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, RwLock};

use latchdb_command::shards::{ShardAssignment, ShardListing, ShardReplica};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

use super::address_book::{AddressBook, Member};
use crate::{ServerError, Topology};

/// How many replicas of each shard a replica monitors, whatever the size of its region.
pub(super) const MONITORS_PER_SHARD: usize = 3;
/// The accepted connections beyond one for each member of the region at the start.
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
    pub(super) connection_permits: Arc<Semaphore>,
}

impl ShardDirectory {
    /// `members_path` is a topology file that has the replica `name`.
    pub fn load(assignment: ShardAssignment, members_path: &Path, name: &str) -> Result<ShardDirectory, ServerError> {
        let seeds = Vec::from_iter(Topology::load(members_path)?.replicas.into_iter().map(Member::from));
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
            connection_permits: Arc::new(Semaphore::new(regional_count + SPARE_CONNECTION_COUNT)),
        })
    }

    /// Returns the most descriptors that exchanges use. Call it before any is accepted.
    pub fn count_descriptors(&self) -> usize {
        self.connection_permits.available_permits() + MONITORS_PER_SHARD * self.assignment.map.get_shard_count() + 1
    }

    /// Returns the members of `shard` in this region. The first differs between the replicas of one shard, which spreads
    /// their monitors and their redirects.
    pub(super) fn list_candidates(&self, shard: usize) -> Vec<Arc<Member>> {
        let book = self.book.read().unwrap();
        let rank = book.get_regional_members(self.local.shard).partition_point(|peer| peer.name < self.local.name);
        let mut candidates = book.get_regional_members(shard).to_vec();
        let offset = rank.checked_rem(candidates.len()).unwrap_or(0);
        candidates.rotate_left(offset);
        candidates
    }

    /// Returns `None` if `name` is not monitored.
    fn find_health(&self, name: &str) -> Option<Health> {
        if name == self.local.name {
            return Some(*self.local_health.borrow());
        }
        self.monitored.read().unwrap().get(name).copied()
    }

    /// Returns the members of `shard` in this region, the best target for clients first.
    pub fn list_targets(&self, shard: usize) -> Vec<(Arc<Member>, Health)> {
        let mut targets = Vec::from_iter(self.list_candidates(shard).into_iter().map(|member| {
            let health = self.find_health(&member.name).unwrap_or(Health::Unreachable);
            (member, health)
        }));
        targets.sort_by_key(|target| std::cmp::Reverse(target.1));
        targets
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
        let removed_names = self.book.read().unwrap().list_removed_names();
        ShardListing { assignment: self.assignment.clone(), region: self.local.region.clone(), replicas, removed_names }
    }
}
