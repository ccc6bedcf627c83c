//! Makes a retried update count once: an increment by its dot, and a tally's event by the hash of its ID.

pub mod event_hash;
pub(crate) mod writers;
