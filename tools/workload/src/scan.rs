//! A consumer's position in one shard of a feed.

use latchdb_checker::history::Request;

use crate::recorder::Recorder;

#[derive(Clone, Debug)]
pub(crate) struct ShardScan {
    /// Always a `Request::Feed`.
    pub request: Request,
    pub serving_shard: usize,
    pub cursor: Vec<u8>,
}

/// Starts a scan of `feed`, which is an element of `FEEDS`, and returns its parts: `part_count` in each shard of the
/// cluster. Shard `i % shard_count` serves part `i`.
pub(crate) fn start_scan(recorder: &Recorder, feed: (&str, &str), part_count: u32) -> Vec<ShardScan> {
    let (scan_id, shard_count) = (recorder.allocate_id(), part_count * recorder.get_shard_count() as u32);
    let start_shard = |shard_index| {
        let (trigger, group) = (recorder.qualify_name(feed.0), feed.1.to_owned());
        let serving_shard = shard_index as usize % recorder.get_shard_count();
        ShardScan {
            serving_shard,
            request: Request::Feed { trigger, group, shard_index, shard_count, scan_id },
            cursor: Vec::new(),
        }
    };
    (0..shard_count).map(start_shard).collect()
}
