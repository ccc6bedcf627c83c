//! Typed answers. None converts to `bool` or `Option`, so a caller must handle "not yet known" by name.

use latchdb_command::FinalValue;

/// The answer to a threshold or a combination of thresholds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Verdict {
    /// It holds, on every replica from now on.
    Yes,
    /// It may hold already, or later, or never.
    NotYetKnown,
    /// It can never hold, because a key is final.
    Never,
}

/// A lower bound of a value that has a cap. Only a `max` that has no value gives a variant other than `AtLeast`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Progress {
    AtLeast(i64),
    NotYetKnown,
    /// The key is final without a value.
    Never,
}

/// An answer that exists only once its key is final.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Finality<T> {
    Pending,
    Final(T),
}

/// How a final key ended.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Outcome {
    Sealed(FinalValue),
    /// A slot holds two values. `Client::get_conflicts` lists them.
    Conflict,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalPage {
    /// A part of a sealed collection, the whole of any other value, or a conflict.
    pub outcome: Outcome,
    /// `None` after the last page.
    pub next_cursor: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rank {
    /// 1 is the best.
    pub rank: u64,
    pub score: i64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DisputedSlot {
    pub index: u32,
    /// In byte order.
    pub candidates: Vec<Vec<u8>>,
}
