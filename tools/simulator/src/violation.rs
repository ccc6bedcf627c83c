//! A broken guarantee or invariant.

use std::fmt;

use crate::time::{MILLISECOND, Micros};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    /// A check without a deadline has failed.
    Safety,
    /// A condition held only after `duration`, which exceeds `timeout`. The rest of the schedule had no other kind.
    Slow { duration: Micros, timeout: Micros },
    /// A condition still did not hold after `duration`.
    Hang { duration: Micros },
}

impl fmt::Display for ViolationKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            ViolationKind::Safety => write!(formatter, "safety"),
            ViolationKind::Slow { duration, timeout } => {
                write!(formatter, "slow ({} ms, limit {} ms)", duration / MILLISECOND, timeout / MILLISECOND)
            }
            ViolationKind::Hang { duration } => write!(formatter, "hang (over {} ms)", duration / MILLISECOND),
        }
    }
}

/// The check that ended a schedule, or else the first deadline that it missed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check}: {kind}: {detail}")]
pub struct Violation {
    /// The name of the check, such as `forked_stream`.
    pub check: &'static str,
    pub kind: ViolationKind,
    pub detail: String,
}

/// Builds a `Violation` from a check name and format arguments.
macro_rules! violation {
    ($check:expr, $($detail:tt)*) => {
        $crate::Violation { check: $check, kind: $crate::ViolationKind::Safety, detail: format!($($detail)*) }
    };
}

/// Returns a `Violation` from the enclosing function unless `$condition` holds.
macro_rules! ensure {
    ($condition:expr, $check:expr, $($detail:tt)*) => {
        if !$condition {
            return Err($crate::violation::violation!($check, $($detail)*));
        }
    };
}

pub(crate) use {ensure, violation};
