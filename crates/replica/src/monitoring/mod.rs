//! What a replica reports to operators: its status, its alarms and its memory usage.

pub(crate) mod alarms;
pub(crate) mod memory;
mod outage;
pub(crate) mod overload_alarm;
pub(crate) mod replication_alarms;
pub(crate) mod schema_confirmations;
pub(crate) mod status;
pub mod sync_checks;
pub mod unknown_explanations;
