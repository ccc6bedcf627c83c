//! The numbering of a store's tables, which is the same on every replica.

/// A part of the replicated state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableId {
    /// The writers of each region, with their dots.
    Dots,
    /// The keys of the keyspace with this index. The catalog is 0, and user keyspaces follow in order of creation.
    Keyspace(u32),
    /// The acknowledgements of the consumer group with this index, in order of creation over all triggers.
    Group(u32),
    /// The rulings and the claims of all keyspaces.
    Proposals,
}

/// No walk reaches it, because a snapshot clones the proposals at its start.
const PROPOSALS_ORDINAL: u32 = u32::MAX - 1;

impl TableId {
    /// Returns the position of the table in a scan, which also identifies it in a snapshot chunk.
    #[inline(always)]
    pub fn get_ordinal(self) -> u32 {
        match self {
            TableId::Dots => 0,
            TableId::Proposals => PROPOSALS_ORDINAL,
            TableId::Keyspace(index) => 2 * index + 1,
            TableId::Group(index) => 2 * index + 2,
        }
    }

    #[inline(always)]
    pub fn from_ordinal(ordinal: u32) -> TableId {
        match ordinal {
            0 => TableId::Dots,
            PROPOSALS_ORDINAL => TableId::Proposals,
            _ if ordinal % 2 == 1 => TableId::Keyspace(ordinal / 2),
            _ => TableId::Group(ordinal / 2 - 1),
        }
    }
}
