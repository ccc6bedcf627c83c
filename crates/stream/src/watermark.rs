//! Lower bounds on the later batches of a stream, so that keys can become final.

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

    pub fn get_index(self) -> usize {
        self as usize
    }
}

/// Two bounds on the later batches of a stream. Over all counted streams, the minimum `timestamp` is a replica's
/// watermark, and the minimum `watermark` is its finality watermark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamBounds {
    /// Later batches have greater timestamps.
    pub timestamp: Timestamp,
    /// Later batches change no key whose close timestamp is at most this.
    pub watermark: Timestamp,
}

impl StreamBounds {
    /// The minimum over no streams.
    pub const MAX: StreamBounds = StreamBounds { timestamp: Timestamp::MAX, watermark: Timestamp::MAX };

    pub fn join(self, other: StreamBounds) -> StreamBounds {
        StreamBounds { timestamp: self.timestamp.max(other.timestamp), watermark: self.watermark.max(other.watermark) }
    }

    pub fn meet(self, other: StreamBounds) -> StreamBounds {
        StreamBounds { timestamp: self.timestamp.min(other.timestamp), watermark: self.watermark.min(other.watermark) }
    }
}
