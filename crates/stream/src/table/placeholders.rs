//! Streams without holders, which record the effects of two lost disks in the table. They need wire version 5.
//!
//! | Stream | Entries | Meaning |
//! |---|---|---|
//! | A lost stream | A lossy `Close` of length 0 | A surviving entry or frontier names it, and no member knows it |
//! | A **marker** | One batch that no replica can supply, and a `Close` | The state has keys of lost batches |
//! | A **pin** | Two batches that no replica can supply, and a `Close` | Only a merge with this state, or its adoption, dominates it |
//!
//! A state delta can bring keys ahead of their batches. If those batches are then lost, the receiver adds a marker, which
//! its peers can reach only by a state delta. State thus stays a function of the frontier. The keys have no counter
//! columns, so states with different markers can be joined.

use latchdb_command::{RegionId, StreamId};

use super::{StreamState, StreamTable};
use crate::entry::{Close, Descriptor, Holder, Loss};
use crate::membership::Membership;

const MARKER_SEQUENCE: u64 = 2;
const PIN_SEQUENCE: u64 = 3;
/// The ID of a marker is a multiple of this.
const MARKER_ID_ALIGNMENT: u64 = 1 << 16;

impl Descriptor {
    pub fn new_placeholder(stream: StreamId) -> Descriptor {
        Descriptor { stream, generation: 1, holders: [Holder { replica: stream.get_origin(), incarnation: 0 }; 3] }
    }

    /// Returns the descriptor of a new marker of `region`.
    pub fn new_marker(membership: &Membership, region: RegionId, random_bits: u64) -> Descriptor {
        let founder = membership.get_genesis_descriptor(region).stream.get_origin();
        let number = (random_bits | MARKER_ID_ALIGNMENT) & !(MARKER_ID_ALIGNMENT - 1);
        Descriptor::new_placeholder(StreamId::new(founder, number))
    }

    /// Whether this stream is a pin, if it has `sequence` entries.
    pub fn is_pin(&self, sequence: u64) -> bool {
        sequence == PIN_SEQUENCE && self.is_placeholder()
    }

    pub fn is_placeholder(&self) -> bool {
        *self == Descriptor::new_placeholder(self.stream)
    }
}

impl Close {
    /// Every replica that finds `stream` lost builds the same `Close`, so it needs no ballot.
    pub fn new_lost_stream(stream: StreamId) -> Close {
        let descriptor = Descriptor::new_placeholder(stream);
        Close { descriptor, length: 0, successor: None, loss: Some(Loss::Detected), admitted: Vec::new() }
    }
}

impl StreamState {
    pub fn new_marker(descriptor: Descriptor, region: RegionId) -> StreamState {
        StreamState {
            sequence: MARKER_SEQUENCE,
            close: Some(Close { descriptor, length: 1, successor: None, loss: None, admitted: Vec::new() }),
            byte_count: 1,
            ..StreamState::new(descriptor, region)
        }
    }

    /// It counts as a stream with updates.
    pub fn new_pin(descriptor: Descriptor, region: RegionId) -> StreamState {
        let marker = StreamState::new_marker(descriptor, region);
        let close = marker.close.clone().map(|close| Close { length: PIN_SEQUENCE - 1, ..close });
        StreamState { sequence: PIN_SEQUENCE, close, update_timestamp: 1, ..marker }
    }

    pub fn is_pin(&self) -> bool {
        self.descriptor.is_pin(self.sequence)
    }

    pub fn is_marker(&self) -> bool {
        self.sequence == MARKER_SEQUENCE && self.descriptor.is_placeholder()
    }
}

impl StreamTable {
    /// Returns the markers that a `Close` has admitted, and whose keys this replica lacks.
    pub fn list_open_placeholders(&self) -> impl Iterator<Item = StreamId> {
        let open = self.list_regions().flat_map(|region| self.counted.get_open_streams(region));
        let descriptors = open.map(|&index| self.streams[index].descriptor);
        descriptors.filter(Descriptor::is_placeholder).map(|descriptor| descriptor.stream)
    }

    /// Whether a position of a peer's frontier has the form of a marker, and this table has no entry of that stream. The
    /// result may only affect the timing of a state delta, since one stream in 65,536 has such an ID by chance.
    pub fn is_foreign_marker(&self, stream: StreamId, sequence: u64) -> bool {
        sequence == MARKER_SEQUENCE
            && stream.0.is_multiple_of(MARKER_ID_ALIGNMENT)
            && self.get_stream(stream).is_none_or(|state| state.descriptor.is_placeholder())
    }
}
