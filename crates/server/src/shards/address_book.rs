//! The addresses of the replicas of all shards, as a lattice that replicas gossip.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::TopologyReplica;
use crate::security::compute_sha256;

/// Of two values with one name, the greater one wins, so the order of the first two fields matters.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Member {
    /// Only the member itself raises it.
    pub version: u64,
    pub is_removed: bool,
    pub name: String,
    pub shard: usize,
    /// Where it stands, even if it is a spanning member.
    pub region: String,
    pub is_spanning: bool,
    pub peer_address: String,
    pub resp_address: String,
    pub http_address: String,
}

impl From<TopologyReplica> for Member {
    fn from(replica: TopologyReplica) -> Member {
        let TopologyReplica { name, shard, region, is_spanning, peer_address, resp_address, http_address, .. } =
            replica;
        let shard = shard.unwrap_or(0);
        Member { name, shard, region, is_spanning, peer_address, resp_address, http_address, ..Member::default() }
    }
}

pub(super) type Digest = [u8; 32];

pub(super) struct AddressBook {
    local: Member,
    shard_count: usize,
    members: BTreeMap<String, Arc<Member>>,
    /// For each shard, its members in the region of `local`, without the spanning ones, in order of name.
    regional_members: Vec<Vec<Arc<Member>>>,
    digest: Digest,
}

impl AddressBook {
    pub fn new(local: Member, shard_count: usize) -> AddressBook {
        let (members, regional_members, digest) = Default::default();
        let mut book = AddressBook { local: local.clone(), shard_count, members, regional_members, digest };
        book.join_members([local]);
        book
    }

    pub fn join_members(&mut self, members: impl IntoIterator<Item = Member>) {
        let mut has_changed = false;
        for mut member in members {
            if member.shard >= self.shard_count || self.members.get(&member.name).is_some_and(|known| **known >= member)
            {
                continue;
            }
            if member.name == self.local.name {
                self.local.version = member.version;
                if member != self.local && !member.is_removed {
                    self.local.version = member.version.saturating_add(1);
                    member = self.local.clone();
                }
            }
            self.members.insert(member.name.clone(), Arc::new(member));
            has_changed = true;
        }
        if has_changed {
            let mut regional_members = vec![Vec::new(); self.shard_count];
            for member in self.iter_members().filter(|member| member.region == self.local.region && !member.is_spanning)
            {
                regional_members[member.shard].push(member.clone());
            }
            self.regional_members = regional_members;
            self.digest = compute_sha256(&postcard::to_stdvec(&self.list_entries()).expect("members are serializable"));
        }
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Includes the removed members.
    pub fn list_entries(&self) -> Vec<Member> {
        self.members.values().map(|member| Member::clone(member)).collect()
    }

    pub fn list_removed_members(&self) -> Vec<Member> {
        self.members.values().filter(|member| member.is_removed).map(|member| Member::clone(member)).collect()
    }

    pub fn list_removed_replicas(&self) -> BTreeMap<String, usize> {
        self.list_removed_members().into_iter().map(|member| (member.name, member.shard)).collect()
    }

    pub fn is_removed(&self, name: &str) -> bool {
        self.members.get(name).is_some_and(|member| member.is_removed)
    }

    pub fn find_member(&self, name: &str) -> Option<&Arc<Member>> {
        self.members.get(name).filter(|member| !member.is_removed)
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.members.values().filter(|member| !member.is_removed)
    }

    pub fn get_regional_members(&self, shard: usize) -> &[Arc<Member>] {
        &self.regional_members[shard]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_member(name: &str, resp_address: &str) -> Member {
        Member { name: name.to_owned(), resp_address: resp_address.to_owned(), ..Member::default() }
    }

    #[test]
    fn member_overrides_an_outdated_address_in_either_sort_order() {
        for outdated_address in ["a:1", "z:1"] {
            let mut moved = AddressBook::new(build_member("moved", "m:1"), 1);
            let mut other = AddressBook::new(build_member("other", "o:1"), 1);
            other.join_members([build_member("moved", outdated_address)]);
            moved.join_members(other.list_entries());
            other.join_members(moved.list_entries());
            assert_eq!(other.find_member("moved").unwrap().resp_address, "m:1");
            assert_eq!(other.get_digest(), moved.get_digest());
        }
    }

    #[test]
    fn outdated_seed_does_not_restore_a_removed_member_and_unknown_shard_is_ignored() {
        let (mut book, seed) = (AddressBook::new(build_member("local", "l:1"), 1), build_member("removed", "r:1"));
        let unknown = Member { shard: 1, ..build_member("unknown", "u:1") };
        book.join_members([Member { is_removed: true, ..seed.clone() }, seed, unknown]);
        assert_eq!(Vec::from_iter(book.iter_members().map(|member| &member.name)), ["local"]);
    }
}
