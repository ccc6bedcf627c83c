//! The encoding of a list of entries: serde writes their headers, and their payloads follow the whole message.
//!
//! A replica receives tens of thousands of batches a second. Decoded this way, they are slices of the received message,
//! also in the inbox and in the cache.

use bytes::Bytes;
use latchdb_encoding::{Reader, put_bytes};
use latchdb_stream::Entry;
use serde::Serializer;

use crate::message::Message;

pub(crate) fn serialize_headers<S: Serializer>(entries: &[Entry], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(entries.iter().map(|entry| match entry {
        Entry::Batch(batch) => Entry::Batch(batch.clone_header()),
        Entry::Close(_) => entry.clone(),
    }))
}

impl Message {
    fn list_payloads(&self) -> impl Iterator<Item = &Bytes> {
        let entries = match self {
            Message::Frame { entries, .. }
            | Message::FrameWithFrontier { entries, .. }
            | Message::Fetched { entries, .. } => &entries[..],
            _ => &[],
        };
        entries.iter().filter_map(|entry| if let Entry::Batch(batch) = entry { Some(&batch.payload) } else { None })
    }

    /// Appends the payloads that serde omits.
    pub fn encode_payloads(&self, output: &mut Vec<u8>) {
        output.reserve_exact(self.list_payloads().map(|payload| size_of::<u32>() + payload.len()).sum());
        self.list_payloads().for_each(|payload| put_bytes(output, payload));
    }

    /// Completes a deserialized message. Returns `None` if `encoded` has too few payloads.
    pub fn attach_payloads(&mut self, encoded: &Bytes) -> Option<()> {
        let (Message::Frame { entries, .. }
        | Message::FrameWithFrontier { entries, .. }
        | Message::Fetched { entries, .. }) = self
        else {
            return Some(());
        };
        let mut reader = Reader::new(encoded);
        for entry in entries {
            if let Entry::Batch(batch) = entry {
                batch.payload = encoded.slice_ref(reader.read_bytes()?);
            }
        }
        Some(())
    }
}
