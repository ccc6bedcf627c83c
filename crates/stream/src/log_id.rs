//! Identifies the log that a process writes to.

use serde::{Deserialize, Serialize};

/// The low bits of an incarnation, which tell the processes of one log apart. The high 24 are the `LogId`.
const PROCESS_BITS: u32 = 40;
/// The bit of a `LogId` that is set if its data directory was empty. Release 0.2.0 sets it at random.
const EMPTY_DIRECTORY_BIT: u32 = 1;

/// Chosen at random when a log starts empty, and again whenever it is found to have lost records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

    /// The result is never 0.
    pub fn create_incarnation(self, random_bits: u64) -> u64 {
        u64::from(self.0) << PROCESS_BITS | (random_bits >> (u64::BITS - PROCESS_BITS)).max(1)
    }
}
