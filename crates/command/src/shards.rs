//! The division of keys among shards, by the hash slots of Redis Cluster.
//!
//! A shard is a cluster of its own, with its own `ClusterId`. A deployment with one shard has no `ShardMap`.

use std::collections::BTreeMap;

use crc::{CRC_16_XMODEM, Crc, Table};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ClusterId;

pub const SLOT_COUNT: u16 = 16_384;
pub const MAX_SHARD_COUNT: usize = 128;

static SLOT_HASH: Crc<u16, Table<16>> = Crc::<u16, Table<16>>::new(&CRC_16_XMODEM);

/// Returns the bytes between the first `{` of `key` and the next `}`, unless there are none.
#[inline]
pub fn find_hash_tag(key: &[u8]) -> Option<&[u8]> {
    let remainder = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    let length = remainder.iter().position(|&byte| byte == b'}')?;
    (length > 0).then(|| &remainder[..length])
}

/// Returns the hash slot of `key`, which includes the name of its keyspace.
#[inline]
pub fn compute_slot(key: &[u8]) -> u16 {
    SLOT_HASH.checksum(find_hash_tag(key).unwrap_or(key)) % SLOT_COUNT
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardDefinition {
    #[serde(serialize_with = "serialize_cluster_id", deserialize_with = "deserialize_cluster_id")]
    pub cluster_id: ClusterId,
    pub first_slot: u16,
    /// Inclusive.
    pub last_slot: u16,
}

// Hexadecimal text, because JavaScript rounds integers above 2^53.
fn serialize_cluster_id<S: Serializer>(cluster_id: &ClusterId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&cluster_id.to_string())
}

fn deserialize_cluster_id<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ClusterId, D::Error> {
    u64::from_str_radix(&String::deserialize(deserializer)?, 16).map(ClusterId).map_err(serde::de::Error::custom)
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShardMapError {
    #[error("shard count is {0}: expected 1 to {MAX_SHARD_COUNT}")]
    ShardCount(usize),
    #[error("shard {0} has an invalid slot range: the ranges must be adjacent, and cover 0 to 16383 in order")]
    SlotRange(usize),
    #[error("cluster_id {0} is used by two shards")]
    DuplicateClusterId(ClusterId),
    #[error("shard index is {index}: expected less than {shard_count}")]
    ShardIndex { index: usize, shard_count: usize },
}

/// The shards in order of their slot ranges. Each slot belongs to exactly one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<ShardDefinition>")]
pub struct ShardMap(Vec<ShardDefinition>);

impl TryFrom<Vec<ShardDefinition>> for ShardMap {
    type Error = ShardMapError;

    fn try_from(shards: Vec<ShardDefinition>) -> Result<ShardMap, ShardMapError> {
        ShardMap::new(shards)
    }
}

impl ShardMap {
    pub fn new(shards: Vec<ShardDefinition>) -> Result<ShardMap, ShardMapError> {
        validate_shard_count(shards.len())?;
        let mut next_slot = 0;
        for (index, shard) in shards.iter().enumerate() {
            let is_last = index + 1 == shards.len();
            if shard.first_slot != next_slot
                || !(next_slot..SLOT_COUNT).contains(&shard.last_slot)
                || is_last != (shard.last_slot == SLOT_COUNT - 1)
            {
                return Err(ShardMapError::SlotRange(index));
            }
            if shards[..index].iter().any(|earlier| earlier.cluster_id == shard.cluster_id) {
                return Err(ShardMapError::DuplicateClusterId(shard.cluster_id));
            }
            next_slot = shard.last_slot + 1;
        }
        Ok(ShardMap(shards))
    }

    /// Gives each of `cluster_ids` a range. Their sizes differ by at most one slot.
    pub fn divide_evenly(cluster_ids: &[ClusterId]) -> Result<ShardMap, ShardMapError> {
        validate_shard_count(cluster_ids.len())?;
        let get_first_slot = |index: usize| (index * usize::from(SLOT_COUNT) / cluster_ids.len()) as u16;
        let shards = cluster_ids.iter().enumerate().map(|(index, &cluster_id)| ShardDefinition {
            cluster_id,
            first_slot: get_first_slot(index),
            last_slot: get_first_slot(index + 1) - 1,
        });
        ShardMap::new(shards.collect())
    }

    pub fn get_shards(&self) -> &[ShardDefinition] {
        &self.0
    }

    pub fn get_shard_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the index of the shard that has `key`.
    #[inline]
    pub fn find_shard(&self, key: &[u8]) -> usize {
        self.find_slot_owner(compute_slot(key))
    }

    /// Returns the index of the shard that has `slot`, which is below `SLOT_COUNT`.
    #[inline]
    pub fn find_slot_owner(&self, slot: u16) -> usize {
        self.0[1..].partition_point(|shard| shard.first_slot <= slot)
    }

    pub fn find_cluster(&self, cluster_id: ClusterId) -> Option<usize> {
        self.0.iter().position(|shard| shard.cluster_id == cluster_id)
    }
}

pub fn validate_shard_count(shard_count: usize) -> Result<(), ShardMapError> {
    if (1..=MAX_SHARD_COUNT).contains(&shard_count) { Ok(()) } else { Err(ShardMapError::ShardCount(shard_count)) }
}

/// One shard of a map. It is a part of the identity of that shard's replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedAssignment")]
pub struct ShardAssignment {
    pub index: usize,
    pub map: ShardMap,
}

#[derive(Deserialize)]
struct UncheckedAssignment {
    index: usize,
    map: ShardMap,
}

impl TryFrom<UncheckedAssignment> for ShardAssignment {
    type Error = ShardMapError;

    fn try_from(UncheckedAssignment { index, map }: UncheckedAssignment) -> Result<ShardAssignment, ShardMapError> {
        let shard_count = map.get_shard_count();
        (index < shard_count)
            .then_some(ShardAssignment { index, map })
            .ok_or(ShardMapError::ShardIndex { index, shard_count })
    }
}

impl ShardAssignment {
    pub fn get_definition(&self) -> ShardDefinition {
        self.map.0[self.index]
    }

    #[inline]
    pub fn owns_key(&self, key: &[u8]) -> bool {
        let ShardDefinition { first_slot, last_slot, .. } = self.get_definition();
        (first_slot..=last_slot).contains(&compute_slot(key))
    }
}

/// What one replica knows of all shards. Only `assignment` is exact: addresses and readiness may be outdated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardListing {
    #[serde(flatten)]
    pub assignment: ShardAssignment,
    /// Where the answering replica stands.
    pub region: String,
    /// Of all regions, ordered by shard and name.
    pub replicas: Vec<ShardReplica>,
    /// The shard of each removed replica, by name. No shard may reuse a name, because listings would omit its new owner.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub removed_replicas: BTreeMap<String, usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReplica {
    pub name: String,
    pub shard: usize,
    /// Where it stands, even if it is a spanning member.
    pub region: String,
    #[serde(rename = "spanning")]
    pub is_spanning: bool,
    pub resp_address: String,
    pub http_address: String,
    /// `None` if the answering replica does not monitor it, as with every replica of another region.
    pub is_ready: Option<bool>,
    /// Whether the answering replica may redirect clients to it, although it may not be ready.
    #[serde(default)]
    pub is_reachable: bool,
}
