//! What a stream promises about its later batches, so that keys can become final.

use latchdb_command::Timestamp;
use serde::{Deserialize, Serialize};

/// The streams that a seal waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Global,
    /// Only the streams of one region, for keyspaces that have it as their home.
    Regional,
}

impl Scope {
    pub const BOTH: [Scope; 2] = [Scope::Global, Scope::Regional];

    pub(crate) fn get_index(self) -> usize {
        self as usize
    }
}

/// Two promises of a stream about its later batches. Over all counted streams, the minimum `timestamp` is a replica's
/// watermark, and the minimum `watermark` is its finality watermark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// Later batches have greater timestamps.
    pub timestamp: Timestamp,
    /// Later batches change no key whose close timestamp is at most this.
    pub watermark: Timestamp,
}

impl Marks {
    /// The minimum over no streams.
    pub(crate) const MAX: Marks = Marks { timestamp: Timestamp::MAX, watermark: Timestamp::MAX };

    pub(crate) fn join(self, other: Marks) -> Marks {
        Marks { timestamp: self.timestamp.max(other.timestamp), watermark: self.watermark.max(other.watermark) }
    }

    pub(crate) fn meet(self, other: Marks) -> Marks {
        Marks { timestamp: self.timestamp.min(other.timestamp), watermark: self.watermark.min(other.watermark) }
    }
}
