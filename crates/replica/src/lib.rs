//! One replica as a deterministic state machine: replication, store and requests.
//!
//! The driver (the server or the simulator) repeats: `handle_input` for every available input, `run_turn`,
//! `poll_output` until `None`, `take_cold_jobs`, `check_wire_version`, then wait for an input or for `get_next_deadline`.

mod alarms;
mod audit;
mod awaited_rulings;
mod backup;
mod catalog;
mod checkpoint;
mod cold_monitor;
mod confirmed_removals;
mod departure;
mod disk;
mod disk_losses;
mod divergence;
mod encoding;
#[cfg(test)]
mod formats;
mod forward;
mod frame_router;
mod genesis;
mod genesis_confirmation;
mod identity;
mod inspection;
mod interface;
mod join_catalog;
mod loss_alarm;
mod memory;
mod migration_check;
mod open_requests;
mod operations;
mod outbox;
mod peer_reports;
mod quarantine_cleaner;
mod queries;
mod region_start;
mod remote_log;
mod removal;
mod removal_marker;
mod repair_host;
mod replica;
mod replication_alarms;
mod reserved_tag;
mod settings;
mod shedding;
mod startup;
mod state;
mod status;
mod stored_value;
mod timing;
mod updates;
mod wire;
mod wire_version;

pub use alarms::Alarms;
pub use backup::{BACKUP_VERSION, BackupHeader};
pub use catalog::validate_genesis;
pub use disk::{CheckpointCommand, CheckpointWorker, DiskEvent, LogCommand, LogWorker};
pub use frame_router::FrameRouter;
pub use genesis::{Genesis, StartError};
pub use identity::{derive_owner, initialize_data_directory};
pub use inspection::{read_checkpointed_batch_counts, read_log_records};
pub use interface::{Input, Output, RequestId, UpdateContext};
pub use join_catalog::{encode_initial_catalog, merge_join_catalogs};
pub use latchdb_replication::{Lane, MILLISECOND, Micros, ReplicationSettings, SECOND};
pub use latchdb_store::{ColdJob, ColdLane};
pub use removal_marker::{describe_removal, write_removal_marker};
pub use replica::Replica;
pub use settings::Settings;
pub use startup::StartOptions;
pub use wire::{MAX_MESSAGE_BYTES, describe_message, is_catalog_message};
pub use wire_version::WireVersions;
