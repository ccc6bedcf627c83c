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

/// The region whose failure groups are named after the other regions, in which their members stand. Releases up to 0.3.0
/// reject this name, so none of their regions has it.
pub const SPANNING_REGION_NAME: &str = "$spanning";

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
    /// The number of IDs. The last one is reserved for log records that belong to no stream.
    pub const LIMIT: usize = 1 << 16;
}

/// Identifies a stream: its origin in the high 12 bits, and a random number in the low 52.
///
/// For an origin from 4,095 on, the high 12 bits are all set, the origin takes the next 16, and the number has 36.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

impl StreamId {
    const NUMBER_BITS: u32 = 52;
    const EXTENDED_NUMBER_BITS: u32 = 36;
    const EXTENDED_PREFIX: u64 = 0xfff;

    pub fn new(origin: ReplicaId, number: u64) -> StreamId {
        let (prefix, number_bits) = match u64::from(origin.0) {
            origin @ ..Self::EXTENDED_PREFIX => (origin, Self::NUMBER_BITS),
            origin => (Self::EXTENDED_PREFIX << u16::BITS | origin, Self::EXTENDED_NUMBER_BITS),
        };
        StreamId(prefix << number_bits | number & ((1 << number_bits) - 1))
    }

    pub fn get_origin(self) -> ReplicaId {
        match self.0 >> Self::NUMBER_BITS {
            Self::EXTENDED_PREFIX => ReplicaId((self.0 >> Self::EXTENDED_NUMBER_BITS) as u16),
            origin => ReplicaId(origin as u16),
        }
    }
}

/// Identifies a source of counter increments. It is below 2^63, and its issuer determines its region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId(pub u64);

impl WriterId {
    const NUMBER_BITS: u32 = 47;
    /// The low 12 bits of the issuer come first, so that no writer of storage version 1 seems to be another member's.
    const ISSUER_ROTATION: u32 = 4;

    pub fn new(issuer: ReplicaId, number: u64) -> WriterId {
        WriterId(
            u64::from(issuer.0.rotate_left(Self::ISSUER_ROTATION)) << Self::NUMBER_BITS
                | number & ((1 << Self::NUMBER_BITS) - 1),
        )
    }

    pub fn get_issuer(self) -> ReplicaId {
        ReplicaId(((self.0 >> Self::NUMBER_BITS) as u16).rotate_right(Self::ISSUER_ROTATION))
    }
}

/// A hash of the name of the access token that has created a writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CreatorId(pub u64);

/// Identifies one counter increment. Sequences start at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Dot {
    pub writer_id: WriterId,
    pub sequence: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stream_and_writer_ids_name_every_replica() {
        for (replica, number) in (0..=u16::MAX).flat_map(|index| [0, u64::MAX].map(|bits| (ReplicaId(index), bits))) {
            assert_eq!(StreamId::new(replica, number).get_origin(), replica);
            assert_eq!(WriterId::new(replica, number).get_issuer(), replica);
            assert!(WriterId::new(replica, number).0 < 1 << 63);
        }
    }

    #[test]
    fn stream_ids_of_storage_version_1_keep_their_origin() {
        assert_eq!(StreamId(0xffef_ffff_ffff_fffd).get_origin(), ReplicaId(4094));
        assert_eq!(StreamId::new(ReplicaId(3), 0), StreamId(3 << 52));
    }
}
