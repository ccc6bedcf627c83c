//! Orders the chunks of a downloaded snapshot so that two threads can install them.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

use latchdb_command::RegionSet;

use crate::compression::EncodedChunk;
use crate::host::Host;
use crate::message::ChunkGroup;

/// About 3 ms, of which the start of the second thread is a small part.
const INLINE_CHUNKS_PER_TURN: usize = 3;
/// Chunks of larger values have fewer keys, so this many take as long.
const OTHER_CHUNKS_PER_TURN: usize = 5;

/// The chunks that are not installed yet, by the keyspace of their first record.
#[derive(Default)]
pub(crate) struct InstallQueue(BTreeMap<Option<u32>, VecDeque<EncodedChunk>>);

impl InstallQueue {
    pub fn new(groups: impl Iterator<Item = ChunkGroup>) -> InstallQueue {
        let mut queue = InstallQueue::default();
        for (keyspace_index, chunk) in groups.flat_map(|group| group.0) {
            queue.0.entry(keyspace_index).or_default().push_back(chunk);
        }
        queue
    }

    fn take_chunks(&mut self, keyspace_index: Option<u32>, count: usize) -> Vec<EncodedChunk> {
        let chunks = self.0.entry(keyspace_index).or_default();
        let taken = chunks.drain(..count.min(chunks.len())).collect();
        if chunks.is_empty() {
            self.0.remove(&keyspace_index);
        }
        taken
    }

    /// Installs the chunks of one turn. Returns `false` if there were none.
    pub fn install_chunks(&mut self, host: &mut impl Host, adopted: RegionSet) -> bool {
        let is_parallel = |key: &Option<u32>| key.is_some_and(|index| host.get_store().can_install_in_parallel(index));
        let keys = self.0.keys().copied();
        // The longest queue would otherwise remain at the end, with no work for the other thread.
        let longest = keys.clone().filter(is_parallel).max_by_key(|key| self.0[key].len());
        let Some(first) = keys.min_by_key(|&key| (is_parallel(&key), Some(key) == longest)) else { return false };
        let outcome = if let Some(Some(second)) = longest.filter(|&key| key != first) {
            let first_count = if is_parallel(&first) { INLINE_CHUNKS_PER_TURN } else { OTHER_CHUNKS_PER_TURN };
            let chunks = [self.take_chunks(first, first_count), self.take_chunks(Some(second), INLINE_CHUNKS_PER_TURN)];
            let decoded = chunks.each_ref().map(|chunks| Vec::from_iter(chunks.iter().map(decode_chunk)));
            let slices = decoded.each_ref().map(|chunks| Vec::from_iter(chunks.iter().map(Cow::as_ref)));
            host.install_in_parallel(&slices[0], second, &slices[1], adopted)
        } else {
            host.install_chunk(&decode_chunk(&self.take_chunks(first, 1)[0]), adopted)
        };
        // Some columns are already raised, so the only way back from a malformed chunk is the checkpoint.
        outcome.expect("a state delta chunk is malformed");
        true
    }
}

fn decode_chunk(chunk: &EncodedChunk) -> Cow<'_, [u8]> {
    chunk.decode().expect("a state delta chunk is not valid LZ4")
}
