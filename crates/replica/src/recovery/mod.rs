//! Detects lost, damaged and divergent data, and drives its repair.

pub(crate) mod cold_monitor;
pub(crate) mod digest_check;
pub(crate) mod disk_losses;
pub(crate) mod divergence;
pub(crate) mod file_copy;
pub(crate) mod loss_alarm;
pub(crate) mod loss_ids;
pub(crate) mod partial_digest_check;
pub(crate) mod quarantine_cleaner;
pub(crate) mod removed_updates;
pub(crate) mod sample_check;
pub(crate) mod state_transfer_host;
