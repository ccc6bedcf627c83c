//! The files of a replica: how they are loaded at a start, and written while it runs.

pub(crate) mod checkpoint;
pub(crate) mod checkpoint_pacer;
pub(crate) mod delta_log;
mod delta_replay;
pub(crate) mod disk;
pub(crate) mod genesis_confirmation;
pub(crate) mod identity;
pub(crate) mod inspection;
mod migration_check;
pub(crate) mod remote_log;
mod remote_record;
mod remote_replay;
pub(crate) mod reserved_tag;
mod resumed_replay;
pub(crate) mod startup;
pub(crate) mod stored_value;
