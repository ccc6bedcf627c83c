//! The lowest proposal for each key, and the order in which the watermark decides them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use latchdb_command::Timestamp;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::Epoch;

/// The number of proposals that a change copies, if a snapshot shares them.
const BLOCK_LENGTH: usize = 256;
/// The memory of one proposal in all indexes, besides its name and content.
const PROPOSAL_BYTES: usize = 144;

/// Ordered by timestamp. Two streams can use one timestamp, so the content and the name break ties.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoredProposal {
    pub timestamp: Timestamp,
    pub content: Arc<[u8]>,
    pub name: Arc<[u8]>,
    /// The number of slots that a ruling names, or 0 for a claim.
    pub slot_count: u32,
}

impl StoredProposal {
    fn compute_hash(&self) -> u128 {
        xxh3_128_with_seed(&self.content, xxh3_64(&self.name))
    }

    fn get_memory_bytes(&self) -> usize {
        PROPOSAL_BYTES + self.name.len() + self.content.len()
    }
}

/// Proposals with the epochs of their last changes.
pub type Block = Arc<Vec<(Epoch, StoredProposal)>>;

struct Location {
    index: usize,
    /// From 1, in the order of decision. It is derived from the proposals, so snapshots omit it.
    position: Option<u32>,
}

#[derive(Default)]
pub struct ProposalTable {
    blocks: Vec<Block>,
    locations: BTreeMap<Arc<[u8]>, Location>,
    undecided: BTreeSet<StoredProposal>,
    decided_count: u32,
    hash_sum: u128,
    memory_bytes: usize,
}

impl ProposalTable {
    pub fn get_key_count(&self) -> usize {
        self.locations.len()
    }

    pub fn get_undecided_count(&self) -> usize {
        self.undecided.len()
    }

    pub fn get_decided_count(&self) -> u32 {
        self.decided_count
    }

    /// Covers names and contents, but no timestamp.
    pub fn get_hash_sum(&self) -> u128 {
        self.hash_sum
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get_blocks(&self) -> &[Block] {
        &self.blocks
    }

    /// Returns the proposal of the key that was inserted as number `index`.
    pub fn get_proposal(&self, index: usize) -> Option<&StoredProposal> {
        Some(&self.blocks.get(index / BLOCK_LENGTH)?.get(index % BLOCK_LENGTH)?.1)
    }

    pub fn find_proposal(&self, name: &[u8]) -> Option<&StoredProposal> {
        self.get_proposal(self.locations.get(name)?.index)
    }

    pub fn find_position(&self, name: &[u8]) -> Option<u32> {
        self.locations.get(name)?.position
    }

    pub fn find_awaited_timestamp(&self) -> Option<Timestamp> {
        self.undecided.last().map(|proposal| proposal.timestamp)
    }

    pub fn find_oldest_undecided_timestamp(&self) -> Option<Timestamp> {
        self.undecided.first().map(|proposal| proposal.timestamp)
    }

    /// Whether `watermark` has reached an undecided proposal.
    pub fn has_due_proposal(&self, watermark: Timestamp) -> bool {
        self.undecided.first().is_some_and(|proposal| proposal.timestamp <= watermark)
    }

    /// Yields the undecided proposals with at least `timestamp`, in their order.
    pub fn iter_undecided_from(&self, timestamp: Timestamp) -> impl Iterator<Item = &StoredProposal> {
        let first = StoredProposal { timestamp, content: Arc::default(), name: Arc::default(), slot_count: 0 };
        self.undecided.range(first..)
    }

    pub fn iter_undecided_names(&self) -> impl Iterator<Item = &[u8]> {
        self.undecided.iter().map(|proposal| &*proposal.name)
    }

    /// Keeps `proposal` if it is the lowest of those of its key with the most slots, and returns whether it is.
    pub fn join_proposal(&mut self, proposal: StoredProposal, epoch: Epoch) -> bool {
        match self.locations.get(&proposal.name) {
            Some(&Location { index, .. }) => {
                let block = &mut self.blocks[index / BLOCK_LENGTH];
                let (_, old) = &block[index % BLOCK_LENGTH];
                if old.slot_count > proposal.slot_count || (old.slot_count == proposal.slot_count && *old <= proposal) {
                    return false;
                }
                self.hash_sum = self.hash_sum.wrapping_sub(old.compute_hash());
                self.memory_bytes -= old.get_memory_bytes();
                if self.undecided.remove(old) || old.slot_count < proposal.slot_count {
                    self.undecided.insert(proposal.clone());
                }
                Arc::make_mut(block)[index % BLOCK_LENGTH] = (epoch, proposal.clone());
            }
            None => {
                let index = self.locations.len();
                self.blocks.resize_with(index / BLOCK_LENGTH + 1, Block::default);
                Arc::make_mut(&mut self.blocks[index / BLOCK_LENGTH]).push((epoch, proposal.clone()));
                self.locations.insert(proposal.name.clone(), Location { index, position: None });
                self.undecided.insert(proposal.clone());
            }
        }
        self.hash_sum = self.hash_sum.wrapping_add(proposal.compute_hash());
        self.memory_bytes += proposal.get_memory_bytes();
        true
    }

    /// Gives the next position to the lowest undecided proposal if `watermark` has reached it, and returns its name.
    pub fn decide_next(&mut self, watermark: Timestamp) -> Option<Arc<[u8]>> {
        self.has_due_proposal(watermark).then_some(())?;
        let name = self.undecided.pop_first()?.name;
        self.decided_count = self.decided_count.saturating_add(1);
        self.locations.get_mut(&name)?.position = Some(self.decided_count);
        Some(name)
    }

    /// Frees one block of proposals, and returns their number, or `None` if the table is empty.
    pub fn release_block(&mut self) -> Option<usize> {
        let block = self.blocks.pop()?;
        for (_, proposal) in block.iter() {
            self.locations.remove(&proposal.name);
            self.undecided.remove(proposal);
            self.memory_bytes -= proposal.get_memory_bytes();
        }
        Some(block.len())
    }
}
