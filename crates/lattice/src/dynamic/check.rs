//! Updates and thresholds, and their validation against a type.

use super::lattice_type::{LatticeType, find_field};
use crate::{Counter, MAX_TOTAL};

/// One update to a value that is not a map or a record. An amount of 0 changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Update<'a> {
    Tally {
        event_hash: u64,
        amount: u64,
    },
    /// The only update that is not idempotent: see [`Counter`].
    Increment {
        column: u8,
        amount: u64,
    },
    Max(i64),
    Min(i64),
    Add {
        member: &'a [u8],
    },
    Score {
        member: &'a [u8],
        score: i64,
    },
    Fill {
        index: u32,
        value: &'a [u8],
        timestamp: u64,
    },
}

/// A monotone predicate: once it holds, it holds for every greater value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Threshold<'a> {
    /// For `max`, `counter` and `tally`, and for the number of members of a `set` or `map`.
    AtLeast(i64),
    /// For `min`.
    AtMost(i64),
    /// For `set` and `map`.
    Contains(&'a [u8]),
}

/// An update, a query or a path is not valid for a type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TypeError {
    #[error("{operation} does not apply to type {lattice_type}: {alternative}")]
    WrongOperation { operation: &'static str, lattice_type: String, alternative: &'static str },
    #[error("path segment \"{segment}\" cannot descend into type {lattice_type}: expected a map or record")]
    PathTooLong { segment: String, lattice_type: String },
    #[error("path segment \"{segment}\" is not a field of {lattice_type}")]
    UnknownField { segment: String, lattice_type: String },
    #[error("{name} {value} is out of range: expected 0..{limit}")]
    OutOfRange { name: &'static str, value: u64, limit: u64 },
    #[error("threshold {threshold} can never be reached: it is above the cap {cap}")]
    AboveCap { threshold: i64, cap: u64 },
}

impl TypeError {
    /// Returns whether the operation applies to the type, but one of its numbers is invalid.
    pub fn is_out_of_range(&self) -> bool {
        matches!(self, TypeError::OutOfRange { .. } | TypeError::AboveCap { .. })
    }
}

#[inline]
fn check_range(name: &'static str, value: u64, limit: u64) -> Result<(), TypeError> {
    if value < limit { Ok(()) } else { Err(TypeError::OutOfRange { name, value, limit }) }
}

impl LatticeType {
    /// Returns the type at `path`, each segment of which is a map's member or a record's field.
    #[inline(always)]
    pub fn resolve_path<'a>(&self, path: impl IntoIterator<Item = &'a [u8]>) -> Result<&LatticeType, TypeError> {
        // `try_fold` is not reliably inlined, which costs 25 instructions for each validated update.
        let mut lattice_type = self;
        for segment in path {
            (_, lattice_type) = lattice_type.resolve_segment(segment)?;
        }
        Ok(lattice_type)
    }

    /// Returns the field index, which is 0 in a map, and the type at `segment`.
    #[inline]
    pub(crate) fn resolve_segment(&self, segment: &[u8]) -> Result<(usize, &LatticeType), TypeError> {
        let child = match self {
            Self::Map(element) => Some((0, &**element)),
            Self::Record(fields) => find_field(fields, segment).map(|index| (index, &fields[index].lattice_type)),
            _ => None,
        };
        child.ok_or_else(|| self.reject_segment(segment))
    }

    /// Checks that [`Value::apply_update`](crate::Value::apply_update) accepts `update` at `path`.
    #[inline(always)]
    pub fn check_update<'a>(
        &self,
        path: impl IntoIterator<Item = &'a [u8]>,
        update: &Update<'_>,
    ) -> Result<(), TypeError> {
        match (self.resolve_path(path)?, *update) {
            (Self::Tally { .. }, Update::Tally { amount, .. }) => check_range("amount", amount, MAX_TOTAL + 1),
            (Self::Counter, Update::Increment { column, amount }) => {
                check_range("column", column.into(), Counter::COLUMN_LIMIT.into())?;
                check_range("amount", amount, MAX_TOTAL + 1)
            }
            (Self::Slots { slot_count }, Update::Fill { index, .. }) => {
                check_range("slot index", index.into(), (*slot_count).into())
            }
            (Self::Max, Update::Max(_))
            | (Self::Min, Update::Min(_))
            | (Self::Set, Update::Add { .. })
            | (Self::Top { .. }, Update::Score { .. }) => Ok(()),
            (leaf, _) => Err(leaf.reject_update(update)),
        }
    }

    /// Checks that `threshold` is monotone for this type, and that a value can reach it.
    #[inline]
    pub fn check_threshold(&self, threshold: &Threshold<'_>) -> Result<(), TypeError> {
        match (self, *threshold) {
            (&Self::Tally { cap: Some(cap) }, Threshold::AtLeast(threshold)) if threshold > cap as i64 => {
                Err(TypeError::AboveCap { threshold, cap })
            }
            (Self::Max | Self::Counter | Self::Tally { .. } | Self::Set | Self::Map(_), Threshold::AtLeast(_))
            | (Self::Min, Threshold::AtMost(_))
            | (Self::Set | Self::Map(_), Threshold::Contains(_)) => Ok(()),
            (_, Threshold::AtLeast(_)) => Err(self.reject_query("ATLEAST")),
            (_, Threshold::AtMost(_)) => Err(self.reject_query("ATMOST")),
            (_, Threshold::Contains(_)) => Err(self.reject_query("CONTAINS")),
        }
    }

    /// Checks that members of this type have scores: it is `top(k)` or a map of numbers.
    pub fn check_ranking(&self) -> Result<(), TypeError> {
        match self {
            Self::Top { .. } => Ok(()),
            Self::Map(element) if element.is_numeric() => Ok(()),
            _ => Err(self.reject_operation("RANK", "expected top(k), or a map of max, min, counter or tally")),
        }
    }

    #[cold]
    fn reject_segment(&self, segment: &[u8]) -> TypeError {
        const DISPLAYED_LENGTH: usize = 64;
        let segment = segment[..segment.len().min(DISPLAYED_LENGTH)].escape_ascii().to_string();
        match self {
            Self::Record(_) => TypeError::UnknownField { segment, lattice_type: self.to_string() },
            _ => TypeError::PathTooLong { segment, lattice_type: self.to_string() },
        }
    }

    #[cold]
    fn reject_update(&self, update: &Update<'_>) -> TypeError {
        let operation = match update {
            Update::Tally { .. } => "TALLY",
            Update::Increment { .. } => "INCRBY",
            Update::Max(_) => "MAX",
            Update::Min(_) => "MIN",
            Update::Add { .. } => "SADD",
            Update::Score { .. } => "SCORE",
            Update::Fill { .. } => "FILL",
        };
        let alternative = match self {
            Self::Max => "use MAX",
            Self::Min => "use MIN",
            Self::Counter => "use INCRBY",
            Self::Tally { .. } => "use TALLY",
            Self::Set => "use SADD",
            Self::Slots { .. } => "use FILL",
            Self::Top { .. } => "use SCORE",
            Self::Map(_) => "select a member with AT",
            Self::Record(_) => "select a field with AT",
        };
        self.reject_operation(operation, alternative)
    }

    #[cold]
    pub(crate) fn reject_query(&self, operation: &'static str) -> TypeError {
        let alternative = match self {
            Self::Max | Self::Counter | Self::Tally { .. } => "use ATLEAST",
            Self::Min => "use ATMOST",
            Self::Set | Self::Map(_) => "use ATLEAST or CONTAINS",
            Self::Slots { .. } => "use FINAL or FILLED",
            Self::Top { .. } => "a member can drop out of the ranking, so use FINAL or RANK after SEAL",
            Self::Record(_) => "select a field with AT",
        };
        self.reject_operation(operation, alternative)
    }

    pub(crate) fn reject_operation(&self, operation: &'static str, alternative: &'static str) -> TypeError {
        TypeError::WrongOperation { operation, lattice_type: self.to_string(), alternative }
    }
}
