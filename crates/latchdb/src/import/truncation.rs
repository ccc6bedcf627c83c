//! Classifies the last row of a CSV file without a line end, whose last cell may be truncated.

/// What the last cell of a row without a line end gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnterminatedCell {
    /// No field that a longer cell could change.
    Irrelevant,
    /// A field. Even a number that is too small does harm: its key can fire an event or be sealed with it.
    Field,
}
