//! Decodes a data directory without starting a replica, so that the simulator can count the copies of a batch.

use std::sync::Arc;

use latchdb_command::Frontier;
use latchdb_disk::{CheckpointReader, FileSystem, Log, LogOptions};
use latchdb_stream::{Record, StreamIdSet, StreamState};

use crate::persistence::checkpoint::CheckpointHeader;
use crate::persistence::disk::LogPayload;
use crate::wire::version::WireVersions;

/// Returns the intact replication records of the log.
pub fn read_log_records(file_system: Arc<dyn FileSystem>) -> std::io::Result<Vec<Record>> {
    let mut records = Vec::new();
    Log::open(file_system, LogOptions::default(), |record| {
        if let Ok(Some(LogPayload::Replication { record, .. })) = LogPayload::decode(&record.payload) {
            records.push(record);
        }
    })?;
    Ok(records)
}

/// Returns the number of batches of each stream in the checkpoint, or `None` if it is absent or corrupt.
/// That of a forgotten stream is `u64::MAX`.
pub fn read_checkpointed_batch_counts(file_system: Arc<dyn FileSystem>) -> Option<Frontier> {
    let mut reader = CheckpointReader::open(file_system).ok()??;
    let (header, ..) = CheckpointHeader::read(&mut reader, WireVersions { oldest: 0, newest: u16::MAX }).ok()?;
    while reader.read_chunk().ok()?.is_some() {}
    let streams = header.position.streams.iter();
    let forgotten = streams.clone().filter_map(StreamState::get_forgotten_ids).flat_map(StreamIdSet::list_streams);
    let batch_counts = streams.map(|state| (state.descriptor.stream, state.get_batch_count()));
    Some(batch_counts.chain(forgotten.map(|stream| (stream, u64::MAX))).collect())
}
