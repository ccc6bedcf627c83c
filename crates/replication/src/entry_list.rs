//! The encoding of a list of entries: all headers, then all payloads in one block.
//!
//! A replica receives tens of thousands of batches a second. Decoded this way, those of one frame share one allocation.

use bytes::Bytes;
use latchdb_stream::Entry;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(crate) fn serialize<S: Serializer>(entries: &[Entry], serializer: S) -> Result<S::Ok, S::Error> {
    let mut payloads = Vec::with_capacity(entries.iter().map(Entry::get_size).sum());
    let split_payload = |entry: &Entry| match entry {
        Entry::Batch(batch) => {
            payloads.extend_from_slice(&batch.payload);
            (Entry::Batch(batch.clone_header()), batch.payload.len())
        }
        Entry::Close(_) => (entry.clone(), 0),
    };
    let headers: Vec<(Entry, usize)> = entries.iter().map(split_payload).collect();
    (headers, Bytes::from(payloads)).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Entry>, D::Error> {
    let (headers, mut payloads) = <(Vec<(Entry, usize)>, Bytes)>::deserialize(deserializer)?;
    let attach_payload = |(mut entry, payload_length): (Entry, usize)| {
        if payload_length > payloads.len() {
            return Err(D::Error::custom("a payload length exceeds the frame"));
        }
        if let Entry::Batch(batch) = &mut entry {
            batch.payload = payloads.split_to(payload_length);
        }
        Ok(entry)
    };
    headers.into_iter().map(attach_payload).collect()
}
