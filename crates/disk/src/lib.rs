//! The write-ahead log, the checkpoint and the cold files.
//!
//! All I/O goes through [`FileSystem`], so the same code runs on a disk ([`DiskFileSystem`]) and under simulated faults
//! ([`MemoryFileSystem`]). A replica uses either through a [`DataDirectory`].
//! `docs/storage-format.md` specifies the formats.

mod backup;
mod checkpoint;
mod cold;
mod cold_descriptors;
mod compression;
mod data_directory;
mod disk;
mod file_system;
mod header;
mod label;
mod log;
mod manifest;
mod memory;
mod migration;
mod parity;
mod quarantine;
mod segment;
mod segment_pool;
mod small_file;
mod spool;
mod staging;

pub use backup::{create_backup_file, open_backup_file};
pub use checkpoint::{CheckpointError, CheckpointReader, CheckpointWriter, MAX_CHUNK_BYTES, quarantine_checkpoint};
pub use cold::{
    BlockCursor, COLD_FILE_PREFIX, ColdBlock, ColdError, ColdFile, ColdFileId, ColdLayout, ColdLookup, ColdMerger,
    ColdRecord, ColdWriter, remove_other_cold_files,
};
pub use cold_descriptors::set_spare_descriptor_count;
pub use data_directory::DataDirectory;
pub use disk::{DiskFileSystem, create_durable_directory, get_failed_sync_count};
pub use file_system::{File, FileSystem};
pub use label::{FORMAT_VERSION, LABEL_BYTES, Owner};
pub use log::{Log, LogOptions};
pub use memory::MemoryFileSystem;
pub use migration::{IDENTITY_FILE, Migration, relabel_files};
pub use parity::PARITY_MARKER;
pub use quarantine::{LOG_ID_FILE, invalidate_log_id, list_quarantined_files, quarantine_files};
pub use segment::{LogRecord, MAX_PAYLOAD_BYTES};
pub use small_file::{read_small_file, write_small_file};
pub use spool::SpoolFile;
pub use staging::{FileIdentity, MAX_STAGED_APPEND_BYTES, StagingArea, activate_staged_files};
