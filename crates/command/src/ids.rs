//! Identifiers of clusters, regions, replicas, streams and writers.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A hybrid logical clock value, in microseconds.
pub type Timestamp = u64;

/// The random identity that initialization gives to a cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// The index of a region in order of creation, which is also its counter column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RegionId(pub u8);

impl RegionId {
    /// The maximum number of regions in a cluster.
    pub const LIMIT: usize = 32;
}

/// A set of regions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionSet(pub u32);

impl RegionSet {
    pub const EMPTY: RegionSet = RegionSet(0);
    pub const ALL: RegionSet = RegionSet(u32::MAX);

    pub fn contains(self, region: RegionId) -> bool {
        self.0.checked_shr(region.0.into()).is_some_and(|bits| bits & 1 == 1)
    }

    pub fn insert(&mut self, region: RegionId) {
        self.0 |= 1 << region.0;
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn union(self, other: RegionSet) -> RegionSet {
        RegionSet(self.0 | other.0)
    }

    pub fn intersection(self, other: RegionSet) -> RegionSet {
        RegionSet(self.0 & other.0)
    }

    pub fn difference(self, other: RegionSet) -> RegionSet {
        RegionSet(self.0 & !other.0)
    }

    pub fn iter(self) -> impl Iterator<Item = RegionId> {
        (0..RegionId::LIMIT as u8).map(RegionId).filter(move |&region| self.contains(region))
    }
}

impl FromIterator<RegionId> for RegionSet {
    fn from_iter<I: IntoIterator<Item = RegionId>>(regions: I) -> RegionSet {
        RegionSet(regions.into_iter().fold(0, |bits, region| bits | 1 << region.0))
    }
}

/// The index of a replica in order of creation. The index of a removed replica is never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(pub u16);

impl ReplicaId {
    /// The maximum number of replicas that a cluster can create.
    pub const LIMIT: usize = 1 << 12;
}

/// Identifies a stream: its origin in the high 12 bits and a random number in the low 52.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

impl StreamId {
    const NUMBER_BITS: u32 = 52;

    pub fn new(origin: ReplicaId, number: u64) -> StreamId {
        StreamId(u64::from(origin.0) << Self::NUMBER_BITS | number & ((1 << Self::NUMBER_BITS) - 1))
    }

    pub fn get_origin(self) -> ReplicaId {
        ReplicaId((self.0 >> Self::NUMBER_BITS) as u16)
    }
}

/// Identifies a source of counter increments. It is below 2^63, and its issuer determines its region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId(pub u64);

impl WriterId {
    const NUMBER_BITS: u32 = 51;

    pub fn new(issuer: ReplicaId, number: u64) -> WriterId {
        WriterId(u64::from(issuer.0) << Self::NUMBER_BITS | number & ((1 << Self::NUMBER_BITS) - 1))
    }

    pub fn get_issuer(self) -> ReplicaId {
        ReplicaId((self.0 >> Self::NUMBER_BITS) as u16)
    }
}

/// Identifies one counter increment. Sequences start at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Dot {
    pub writer_id: WriterId,
    pub sequence: u64,
}
