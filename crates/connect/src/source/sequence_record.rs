//! Which messages of a NATS stream a source has finished, and which the stream has deleted before that.
//!
//! The server moves the consumer past a deleted message as if that were acknowledged. So every instance adds its finished
//! messages to one shared record before it acknowledges them. A deleted message that the record lacks is lost.

use anyhow::Context;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

/// Beyond this size, only the number of the lost messages is kept.
const MAX_LOST_SET_BYTES: usize = 64 << 10;
/// The server stores a slightly later creation time than it reports until its restart.
const CREATION_TOLERANCE_US: u64 = 100_000;

/// The state of the stream and its consumer. It must be read before the record to which it is applied.
#[derive(Clone, Copy, Default)]
pub struct Observation {
    /// Those of the stream and of its consumer. Only a new stream changes both: after the update of either, a restart of the server
    /// can change its time.
    pub creation_times_us: [i64; 2],
    /// The consumer will deliver no message up to this sequence number.
    pub settled_sequence: u64,
    pub delivered_sequence: u64,
    /// Up to this sequence number, a message that nobody has finished was deleted.
    pub deleted_sequence: u64,
    /// Whether the stream has lost its end, and so uses sequence numbers again.
    pub is_truncated: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SequenceRecord {
    header: Header,
    /// Only those above `audited_sequence`.
    finished: RoaringTreemap,
    /// A message leaves this set if some instance had already received it, and finishes it.
    lost: RoaringTreemap,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Header {
    creation_times_us: [i64; 2],
    audited_sequence: u64,
    /// The lost messages that are no longer in `lost`.
    earlier_lost_count: u64,
}

impl SequenceRecord {
    /// The encoding is a line of JSON, and then both sets in the portable format of Roaring.
    pub fn encode_bytes(&self) -> Vec<u8> {
        let mut bytes = serde_json::to_vec(&self.header).expect("the header has only numbers");
        bytes.push(b'\n');
        for set in [&self.finished, &self.lost] {
            set.serialize_into(&mut bytes).expect("writing to a vector succeeds");
        }
        bytes
    }

    pub fn decode_bytes(bytes: &[u8]) -> anyhow::Result<SequenceRecord> {
        let index = bytes.iter().position(|byte| *byte == b'\n').context("the header has no end")?;
        let (header, mut sets) = (serde_json::from_slice(&bytes[..index])?, &bytes[index + 1..]);
        let finished = RoaringTreemap::deserialize_from(&mut sets)?;
        Ok(SequenceRecord { header, finished, lost: RoaringTreemap::deserialize_from(sets)? })
    }

    pub fn get_audited_sequence(&self) -> u64 {
        self.header.audited_sequence
    }

    pub fn count_lost_messages(&self) -> u64 {
        self.header.earlier_lost_count.saturating_add(self.lost.len())
    }

    /// Returns the lowest and the highest sequence number of the recently lost messages.
    pub fn get_lost_bounds(&self) -> Option<(u64, u64)> {
        self.lost.min().zip(self.lost.max())
    }

    pub fn add_finished_messages(&mut self, sequences: &RoaringTreemap) {
        self.lost -= sequences;
        self.finished |= sequences;
        self.finished.remove_range(..=self.header.audited_sequence);
        self.finished.optimize();
    }

    pub fn apply_observation(&mut self, observation: Observation) {
        let Observation { creation_times_us, settled_sequence, delivered_sequence, deleted_sequence, is_truncated } =
            observation;
        let previous_times_us = std::mem::replace(&mut self.header.creation_times_us, creation_times_us);
        let is_new = |index: usize| previous_times_us[index].abs_diff(creation_times_us[index]) > CREATION_TOLERANCE_US;
        if is_new(0) && is_new(1) || is_truncated {
            // Nothing is known about the messages that precede the record.
            let audited_sequence = delivered_sequence.max(deleted_sequence);
            let header = Header { creation_times_us, audited_sequence, earlier_lost_count: self.count_lost_messages() };
            *self = SequenceRecord { header, ..SequenceRecord::default() };
            return;
        }
        if deleted_sequence > self.header.audited_sequence {
            let mut deleted = RoaringTreemap::new();
            deleted.insert_range(self.header.audited_sequence + 1..=deleted_sequence);
            self.lost |= deleted - &self.finished;
            self.lost.optimize();
        }
        if self.lost.serialized_size() > MAX_LOST_SET_BYTES {
            self.header.earlier_lost_count += std::mem::take(&mut self.lost).len();
        }
        self.header.audited_sequence = self.header.audited_sequence.max(settled_sequence).max(deleted_sequence);
        self.finished.remove_range(..=self.header.audited_sequence);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_observation(settled_sequence: u64, deleted_sequence: u64) -> Observation {
        Observation { creation_times_us: [1_000_000; 2], settled_sequence, deleted_sequence, ..Observation::default() }
    }

    #[test]
    fn only_deleted_messages_that_nobody_finishes_are_lost() {
        let mut record = SequenceRecord::default();
        record.apply_observation(build_observation(0, 10));
        record.add_finished_messages(&RoaringTreemap::from_iter([11, 12, 15, 40]));
        record.apply_observation(build_observation(12, 20));
        assert_eq!((record.count_lost_messages(), record.get_lost_bounds()), (7, Some((13, 20))));
        record.add_finished_messages(&RoaringTreemap::from_iter([13]));
        // The consumer has passed these messages while the stream had them, as a filter does.
        record.apply_observation(build_observation(30, 20));
        record.apply_observation(build_observation(30, 30));
        assert_eq!(record.count_lost_messages(), 6);
        assert_eq!(SequenceRecord::decode_bytes(&record.encode_bytes()).unwrap(), record);
    }

    #[test]
    fn count_outlasts_a_new_stream() {
        let mut record = SequenceRecord::default();
        record.apply_observation(build_observation(0, 0));
        record.apply_observation(build_observation(0, 1_000_000_000));
        for deleted_sequence in [0, 5] {
            record.apply_observation(Observation {
                creation_times_us: [2_000_000; 2],
                ..build_observation(0, deleted_sequence)
            });
        }
        assert_eq!(record.count_lost_messages(), 1_000_000_005);
    }
}
