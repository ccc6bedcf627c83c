//! Proposals in snapshots, digests and moves.

use latchdb_encoding::{Reader, put_varint};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::table::{Block, StoredProposal};
use super::{Proposal, Selection, Subject};
use crate::keyspace::{Keyspace, Keyspaces, Observers};
use crate::{Epoch, Store};

impl StoredProposal {
    fn encode(&self, trigger_index: Option<u32>, output: &mut Vec<u8>) {
        Proposal { trigger_index, timestamp: self.timestamp, content: &self.content }.encode(output);
    }
}

/// A copy-on-write clone of all proposals.
#[derive(Default)]
pub struct ProposalScan {
    since: Epoch,
    blocks: Vec<(Subject, Block)>,
    /// The index of the next proposal in the last of `blocks`.
    next_index: usize,
}

impl ProposalScan {
    /// Advances by one proposal, or returns `None` after the last. If the scan selects the proposal, `put_record` gets
    /// its keyspace index, its epoch, its name and its snapshot payload. Returns the size of that payload, or 0.
    pub fn visit_next(&mut self, put_record: impl FnOnce(u32, Epoch, &[u8], &[u8])) -> Option<usize> {
        let &((keyspace_index, trigger_index), ref block) = self.blocks.last()?;
        let ((epoch, proposal), mut payload) = (&block[self.next_index], Vec::new());
        if *epoch >= self.since {
            put_varint(&mut payload, keyspace_index.into());
            proposal.encode(trigger_index, &mut payload);
            put_record(keyspace_index, *epoch, &proposal.name, &payload);
        }
        self.next_index = (self.next_index + 1) % block.len();
        self.blocks.pop_if(|_| self.next_index == 0);
        Some(payload.len())
    }
}

impl Keyspaces {
    /// Joins the proposal of a snapshot record. Returns `None` if it is corrupt, or not valid for the schema.
    #[cold]
    pub fn install_proposal(&mut self, name: &[u8], payload: &[u8], observers: &mut Observers) -> Option<()> {
        let (mut reader, key) = (Reader::new(payload), self.hash_name(name));
        let keyspace = self.get_mut(reader.read_u32()? as usize)?;
        let proposal = Proposal::decode(&mut reader, 0).filter(|_| reader.is_empty())?;
        if keyspace.is_retired() { Some(()) } else { keyspace.join_proposal(key, proposal, observers) }
    }
}

impl Store {
    fn iter_live_selections(&self) -> impl Iterator<Item = (&Subject, &Selection)> {
        self.observers
            .decisions
            .selections
            .iter()
            .filter(|((index, _), _)| !self.keyspaces[*index as usize].is_retired())
    }

    /// Selects the proposals that changed in `since` or later.
    pub(crate) fn scan_proposals(&self, since: Epoch) -> ProposalScan {
        let blocks = self.iter_live_selections().flat_map(|(&subject, selection)| {
            selection.proposals.get_blocks().iter().map(move |block| (subject, block.clone()))
        });
        ProposalScan { since, blocks: blocks.collect(), next_index: 0 }
    }

    /// Returns what the proposals add to the digest.
    pub(crate) fn hash_proposals(&self) -> u128 {
        let selections = self.iter_live_selections().filter(|(_, selection)| selection.proposals.get_key_count() > 0);
        selections.fold(0, |sum, (&(keyspace_index, trigger_index), selection)| {
            let trigger_name = trigger_index.map_or("", |index| &self.schema.get_triggers()[index as usize].name);
            let subject = format!("{}:{trigger_name}", self.keyspaces[keyspace_index as usize].definition.name);
            let hash_sum = selection.proposals.get_hash_sum().to_le_bytes();
            sum.wrapping_add(xxh3_128_with_seed(&hash_sum, xxh3_64(subject.as_bytes())))
        })
    }

    /// Encodes proposal number `index` of `source` into `payload`, as one of `destination`, and returns its name.
    pub(crate) fn encode_moved_proposal(
        &self,
        [source, destination]: [&Keyspace; 2],
        mut index: usize,
        payload: &mut Vec<u8>,
    ) -> Option<&[u8]> {
        for (&(_, trigger_index), selection) in self.observers.decisions.iter_keyspace_selections(source.index) {
            if source.dropped.triggers.iter().any(|trigger| Some(trigger.index) == trigger_index) {
                continue;
            }
            if let Some(proposal) = selection.proposals.get_proposal(index) {
                let mut pairs = source.triggers.iter().zip(&destination.triggers);
                let copy = pairs.find(|(trigger, _)| Some(trigger.index) == trigger_index);
                payload.clear();
                proposal.encode(copy.map(|(_, trigger)| trigger.index), payload);
                return Some(&proposal.name);
            }
            index -= selection.proposals.get_key_count();
        }
        None
    }
}
