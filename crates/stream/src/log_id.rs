//! Identifies the log that a process writes to.

use serde::{Deserialize, Serialize};

/// The low bits of an incarnation, which tell the processes of one log apart. The high 24 are the `LogId`.
const PROCESS_BITS: u32 = 40;
/// The lowest of those, if the others are a `ProcessTag`.
const CHECK_BITS: u32 = 12;
/// The largest value of a `ProcessTag`. The smallest is 1.
const MAX_TAG: u32 = (1 << (PROCESS_BITS - CHECK_BITS)) - 1;
/// The number of tags that follow a stored one, and count as stored with it.
const SPARE_TAG_COUNT: u32 = 15;
/// The bit of a `LogId` that is set if its data directory was empty. Release 0.2.0 sets it at random.
const EMPTY_DIRECTORY_BIT: u32 = 1;

/// Chosen at random when a log starts empty, and again whenever it is found to have lost records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId(u32);

impl LogId {
    /// A log that has records but no ID, such as one of storage version 1. It never counts as lost.
    pub const UNKNOWN: LogId = LogId(0);

    pub fn from_random_bits(random_bits: u64) -> LogId {
        LogId(LogId::from_incarnation(random_bits).0.max(1))
    }

    /// Returns an ID that tells the peers whether the data directory was empty. The result is never `UNKNOWN`.
    pub fn with_empty_directory_flag(self, is_directory_empty: bool) -> LogId {
        LogId((self.0 & !EMPTY_DIRECTORY_BIT).max(EMPTY_DIRECTORY_BIT << 1) | u32::from(is_directory_empty))
    }

    /// Whether the log started in an empty data directory. A damaged one gets a new ID too, but may keep its state.
    pub fn has_empty_directory_flag(self) -> bool {
        self.0 & EMPTY_DIRECTORY_BIT != 0
    }

    pub fn from_incarnation(incarnation: u64) -> LogId {
        LogId((incarnation >> PROCESS_BITS) as u32)
    }

    /// Returns the ID that stands for the log of the process `incarnation`, once an older copy has replaced that log.
    pub fn from_rolled_back_process(incarnation: u64) -> LogId {
        LogId::from_random_bits(incarnation << (u64::BITS - PROCESS_BITS))
    }

    /// Returns an incarnation without a `ProcessTag`. It is never 0.
    pub fn create_incarnation(self, random_bits: u64) -> u64 {
        let incarnation = u64::from(self.0) << PROCESS_BITS | (random_bits >> (u64::BITS - PROCESS_BITS)).max(1);
        if ProcessTag::from_incarnation(incarnation).is_some() { incarnation ^ 2 } else { incarnation }
    }

    /// Returns the incarnation of the process that has stored `tag` together with this ID.
    pub fn create_tagged_incarnation(self, tag: ProcessTag) -> u64 {
        u64::from(self.0) << PROCESS_BITS | u64::from(tag.0) << CHECK_BITS | tag.compute_check()
    }
}

/// Identifies a process that has recorded its start. Check bits tell its incarnation from the random ones of release
/// 0.2.0, and from those that could not be recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessTag(u32);

impl ProcessTag {
    pub fn from_random_bits(random_bits: u64) -> ProcessTag {
        ProcessTag(((random_bits >> (u64::BITS - PROCESS_BITS + CHECK_BITS)) as u32).max(1))
    }

    pub fn from_incarnation(incarnation: u64) -> Option<ProcessTag> {
        let tag = ProcessTag(((incarnation % (1 << PROCESS_BITS)) >> CHECK_BITS) as u32);
        (tag.0 != 0 && incarnation % (1 << CHECK_BITS) == tag.compute_check()).then_some(tag)
    }

    /// Returns the tags that the process of this one can use without a write.
    pub fn list_spare_tags(self) -> Vec<ProcessTag> {
        (self.0 + 1..=MAX_TAG.min(self.0 + SPARE_TAG_COUNT)).map(ProcessTag).collect()
    }

    /// Whether `other` is this tag, or one of `list_spare_tags`.
    pub fn includes_tag(self, other: ProcessTag) -> bool {
        other.0.checked_sub(self.0).is_some_and(|offset| offset <= SPARE_TAG_COUNT)
    }

    fn compute_check(self) -> u64 {
        u64::from(self.0.wrapping_mul(0x9e37_79b1) >> (u32::BITS - CHECK_BITS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spare_tags_are_valid_and_included_only_in_their_own_tag() {
        for (value, spare_count) in [(1, 15), (MAX_TAG - 3, 3), (MAX_TAG, 0)] {
            let (tag, spare_tags) = (ProcessTag(value), ProcessTag(value).list_spare_tags());
            assert_eq!(spare_tags.len(), spare_count);
            for spare in spare_tags {
                assert_eq!(ProcessTag::from_incarnation(LogId(2).create_tagged_incarnation(spare)), Some(spare));
                assert!(tag.includes_tag(spare) && !spare.includes_tag(tag));
            }
        }
        assert!(!ProcessTag(1).includes_tag(ProcessTag(2 + SPARE_TAG_COUNT)));
    }

    #[test]
    fn only_a_tagged_incarnation_has_a_tag() {
        let log_id = LogId::from_random_bits(7 << 60);
        for random_bits in (0..100_000u64).map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15)) {
            let tag = ProcessTag::from_random_bits(random_bits);
            let incarnation = log_id.create_tagged_incarnation(tag);
            assert_eq!(
                (LogId::from_incarnation(incarnation), ProcessTag::from_incarnation(incarnation)),
                (log_id, Some(tag))
            );
            assert_eq!(ProcessTag::from_incarnation(log_id.create_incarnation(random_bits)), None);
        }
    }
}
