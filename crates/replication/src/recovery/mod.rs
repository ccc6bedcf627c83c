//! Restores the second copy of the batches of a lost disk, and finds the streams that no disk has.

pub(crate) mod audit_relay;
pub(crate) mod lost_streams;
pub(crate) mod minority_copier;
pub(crate) mod redundancy;
pub(crate) mod refill;
pub(crate) mod synced_report;
