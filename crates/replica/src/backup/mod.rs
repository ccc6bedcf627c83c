//! Backups. A backup is a [`BackupHeader`], followed by the chunks of one point-in-time snapshot of the store.

mod header;
mod source;

pub use header::{BACKUP_VERSION, BackupHeader};
pub(crate) use source::BackupSource;
