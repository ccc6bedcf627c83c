//! What a replicator tells operators.

use latchdb_command::{RegionId, ReplicaId, Timestamp};

use crate::entry::Descriptor;
use crate::table::StreamTable;
use crate::watermark::Scope;

#[derive(Clone, Copy, Debug, Default)]
pub struct ReplicationCounters {
    pub closed_streams: u64,
    pub fetched_batches: u64,
}

/// A counted stream that holds a finality watermark back.
#[derive(Clone, Debug)]
pub struct BlockingStream {
    pub descriptor: Descriptor,
    pub lag_us: u64,
}

impl BlockingStream {
    pub fn get_origin(&self) -> ReplicaId {
        self.descriptor.stream.get_origin()
    }
}

impl StreamTable {
    /// Returns the streams that keep a key with `close_timestamp` from being final, most lagging first.
    ///
    /// A stream whose timestamp is behind holds back the watermark of every origin, so if there are any such streams,
    /// only they are returned.
    pub fn list_blocking_streams(
        &self,
        close_timestamp: Timestamp,
        home_region: Option<RegionId>,
    ) -> Vec<BlockingStream> {
        let scope = if home_region.is_some() { Scope::Regional } else { Scope::Global };
        let counted = || {
            let regions = self.list_regions().filter(|&region| home_region.is_none_or(|home| home == region));
            regions.flat_map(|region| self.list_counted_streams(region, scope))
        };
        let is_timestamp_behind = counted().any(|(_, marks)| marks.timestamp < close_timestamp);
        let mut blocking: Vec<BlockingStream> = counted()
            .map(|(state, marks)| {
                (state.descriptor, if is_timestamp_behind { marks.timestamp } else { marks.watermark })
            })
            .filter(|&(_, mark)| mark < close_timestamp)
            .map(|(descriptor, mark)| BlockingStream {
                descriptor,
                lag_us: self.get_max_timestamp().saturating_sub(mark),
            })
            .collect();
        blocking.sort_by_key(|stream| std::cmp::Reverse(stream.lag_us));
        blocking
    }
}
