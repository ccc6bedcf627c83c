//! Backups. A backup is a [`BackupHeader`], followed by the chunks of one point-in-time snapshot of the store.
//! The keys that undecided batches change occur a second time, with those batches applied.

mod header;
mod logs;
mod position;
mod source;
mod survey;

pub use header::{BACKUP_VERSION, BackupHeader};
pub use position::BackupLink;
pub(crate) use source::{BackupOptions, BackupSource};
