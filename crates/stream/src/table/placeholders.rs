//! Streams without holders, which record the effects of two lost disks in the table. They need wire version 5.
//!
//! | Stream | Entries | Meaning |
//! |---|---|---|
//! | A lost stream | A lossy `Close` of length 0 | A surviving entry or frontier names it, and no member knows it |
//! | A **recovery dependency** | One batch that no replica can supply, and a `Close` | The state has keys of lost batches |
//! | A **merge dependency** | Two batches that no replica can supply, and a `Close` | Only a merge with this state, or its adoption, dominates it |
//!
//! A state delta can bring keys ahead of their batches. If those batches are then lost, the receiver adds a recovery
//! dependency, which its peers can reach only by a state delta. State thus stays a function of the frontier. The keys
//! have no counter columns, so states with different recovery dependencies can be joined.

use latchdb_command::{RegionId, StreamId};

use super::{StreamState, StreamTable};
use crate::entry::{Close, Descriptor, Holder, Loss};
use crate::membership::Membership;

const RECOVERY_DEPENDENCY_SEQUENCE: u64 = 2;
const MERGE_DEPENDENCY_SEQUENCE: u64 = 3;
/// The ID of a recovery dependency is a multiple of this.
const RECOVERY_DEPENDENCY_ID_ALIGNMENT: u64 = 1 << 16;

impl Descriptor {
    pub fn new_placeholder(stream: StreamId) -> Descriptor {
        Descriptor { stream, generation: 1, holders: [Holder { replica: stream.get_origin(), incarnation: 0 }; 3] }
    }

    /// Returns the descriptor of a new recovery dependency of `region`.
    pub fn new_recovery_dependency(membership: &Membership, region: RegionId, random_bits: u64) -> Descriptor {
        let initial_member = membership.get_genesis_descriptor(region).stream.get_origin();
        let number = (random_bits | RECOVERY_DEPENDENCY_ID_ALIGNMENT) & !(RECOVERY_DEPENDENCY_ID_ALIGNMENT - 1);
        Descriptor::new_placeholder(StreamId::new(initial_member, number))
    }

    /// Whether this stream is a merge dependency, if it has `sequence` entries.
    pub fn is_merge_dependency(&self, sequence: u64) -> bool {
        sequence == MERGE_DEPENDENCY_SEQUENCE && self.is_placeholder()
    }

    pub fn is_placeholder(&self) -> bool {
        *self == Descriptor::new_placeholder(self.stream)
    }
}

impl Close {
    /// Every replica that finds `stream` lost builds the same `Close`, so it needs no ballot.
    pub fn new_lost_stream(stream: StreamId) -> Close {
        let descriptor = Descriptor::new_placeholder(stream);
        Close {
            descriptor,
            length: 0,
            successor: None,
            loss: Some(Loss::Detected),
            is_unverified: false,
            admitted: Vec::new(),
        }
    }
}

impl StreamState {
    pub fn new_recovery_dependency(descriptor: Descriptor, region: RegionId) -> StreamState {
        StreamState {
            sequence: RECOVERY_DEPENDENCY_SEQUENCE,
            close: Some(Close {
                descriptor,
                length: 1,
                successor: None,
                loss: None,
                is_unverified: false,
                admitted: Vec::new(),
            })
            .into(),
            byte_count: 1,
            ..StreamState::new(descriptor, region)
        }
    }

    /// It counts as a stream with updates.
    pub fn new_merge_dependency(descriptor: Descriptor, region: RegionId) -> StreamState {
        let recovery_dependency = StreamState::new_recovery_dependency(descriptor, region);
        let close = recovery_dependency
            .close
            .as_ref()
            .map(|close| Close { length: MERGE_DEPENDENCY_SEQUENCE - 1, ..close.clone() })
            .into();
        StreamState { sequence: MERGE_DEPENDENCY_SEQUENCE, close, update_timestamp: 1, ..recovery_dependency }
    }

    pub fn is_merge_dependency(&self) -> bool {
        self.descriptor.is_merge_dependency(self.sequence)
    }

    pub fn is_recovery_dependency(&self) -> bool {
        self.sequence == RECOVERY_DEPENDENCY_SEQUENCE && self.descriptor.is_placeholder()
    }
}

impl StreamTable {
    /// Returns the recovery dependencies that a `Close` has admitted, and whose keys this replica lacks.
    pub fn list_open_placeholders(&self) -> impl Iterator<Item = StreamId> {
        let open = self.list_regions().flat_map(|region| self.counted.get_open_streams(region));
        let descriptors = open.map(|&index| self.streams[index].descriptor);
        descriptors.filter(Descriptor::is_placeholder).map(|descriptor| descriptor.stream)
    }

    /// Whether a position of a peer's frontier has the form of a recovery dependency, and this table has no entry of
    /// that stream. The result may only affect the timing of a state delta, since one stream in 65,536 has such an ID
    /// by chance.
    pub fn is_foreign_recovery_dependency(&self, stream: StreamId, sequence: u64) -> bool {
        sequence == RECOVERY_DEPENDENCY_SEQUENCE
            && stream.0.is_multiple_of(RECOVERY_DEPENDENCY_ID_ALIGNMENT)
            && self.get_stream(stream).is_none_or(|state| state.descriptor.is_placeholder())
    }
}
