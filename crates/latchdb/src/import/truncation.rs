//! Decides whether the last row of a CSV file is safe to import without a line end, after which its last cell may be cut.

use latchdb_command::Operation;

/// What the last cell of a row without a line end gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnterminatedCell {
    /// No field that a longer cell could change.
    Irrelevant,
    /// Exactly the field `value`.
    Value,
    OtherField,
}

impl UnterminatedCell {
    /// Whether the update of the complete row would contain `operation`, so that importing that row repairs the key.
    pub fn is_repairable(self, operation: &Operation<'_>) -> bool {
        match (self, operation) {
            (Self::Irrelevant, _) => true,
            // Further digits move a number away from 0.
            (Self::Value, Operation::Tally { .. } | Operation::Max(0..) | Operation::Score { score: 0.., .. }) => true,
            (Self::Value, Operation::Min(..0)) => true,
            _ => false,
        }
    }
}
