//! One replica as a deterministic state machine: replication, store and requests.
//!
//! The driver (the server or the simulator) repeats: `handle_input` for every available input, `run_turn`,
//! `poll_output` until `None`, `take_cold_jobs`, `check_wire_version`, then wait for an input or for `get_next_deadline`.
//!
//! | Module | Job |
//! |---|---|
//! | `replica`, `interface`, `outbox` | Routes inputs to the other parts, and queues their outputs |
//! | `state` | The stream table, the store and the catalog, which change only together |
//! | `updates`, `queries` | Takes a client's request from its arrival to its response |
//! | `catalog` | The schema and the members, and the operations that change them |
//! | `rules` | Sends the updates of triggers, and seals derived keyspaces |
//! | `membership` | Starts regions, and removes replicas and regions |
//! | `persistence` | Loads and writes the data directory |
//! | `recovery` | Detects lost, damaged and divergent data, and drives its repair |
//! | `backup` | Serves backups |
//! | `monitoring` | Status, alarms and memory usage |
//! | `wire` | The encoding and the versions of peer messages |

mod backup;
mod catalog;
#[cfg(test)]
mod formats;
mod interface;
mod membership;
mod monitoring;
mod outbox;
mod persistence;
mod queries;
mod recovery;
mod replica;
mod rules;
mod settings;
mod state;
mod timing;
mod updates;
mod wire;

pub use backup::{BACKUP_VERSION, BackupHeader, BackupLink};
pub use catalog::genesis::{Genesis, StartError};
pub use catalog::join_catalog::{encode_initial_catalog, has_member_changes_of, merge_join_catalogs};
pub use catalog::validate_genesis;
pub use interface::{Input, Output, RequestId, UpdateContext};
pub use latchdb_replication::{Lane, MILLISECOND, Micros, ReplicationSettings, SECOND};
pub use latchdb_store::{ColdJob, ColdLane, ConnectionSchema};
pub use membership::removal_marker::{describe_removal, write_removal_marker};
pub use monitoring::alarms::Alarms;
pub use persistence::disk::{CheckpointCommand, CheckpointWorker, DiskEvent, LogCommand, LogWorker};
pub use persistence::identity::{derive_owner, initialize_data_directory};
pub use persistence::inspection::{read_checkpointed_batch_counts, read_log_records};
pub use persistence::startup::StartOptions;
pub use replica::Replica;
pub use settings::Settings;
pub use updates::compact_response::CompactResponse;
pub use wire::frame_router::FrameRouter;
pub use wire::version::WireVersions;
pub use wire::{MAX_MESSAGE_BYTES, decode_last_updates, describe_message, is_catalog_message};
