//! A broken guarantee or invariant.

/// The first check that failed in a schedule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check}: {detail}")]
pub struct Violation {
    /// The name of the check, such as `forked_stream`.
    pub check: &'static str,
    pub detail: String,
}

/// Builds a `Violation` from a check name and format arguments.
macro_rules! violation {
    ($check:expr, $($detail:tt)*) => {
        $crate::Violation { check: $check, detail: format!($($detail)*) }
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
