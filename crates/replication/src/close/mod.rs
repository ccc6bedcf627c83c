//! Ends streams, and forgets those that have ended.

pub(crate) mod closer;
pub(crate) mod forgetter;
