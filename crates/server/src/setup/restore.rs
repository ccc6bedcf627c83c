//! Turns a backup into the first checkpoint of a replica.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;

use latchdb_disk::{CheckpointWriter, FileSystem, open_backup_file};
use latchdb_replica::{BackupHeader, Genesis};

use crate::ServerError;

/// Checks every checksum, so that a damaged backup is rejected before any directory is created.
pub(super) fn verify_backup(path: &Path) -> Result<BackupHeader, ServerError> {
    let verify = || {
        let mut reader = open_backup_file(path)?;
        let header = BackupHeader::decode(&reader.read_chunk()?.unwrap_or_default())?;
        while reader.read_chunk()?.is_some() {}
        Ok::<_, Box<dyn Error>>(header)
    };
    verify().map_err(|error| ServerError::from_file(path, error))
}

pub(super) fn restore_checkpoint(
    backup_path: &Path,
    genesis: &Genesis,
    data_directory: Arc<dyn FileSystem>,
) -> Result<(), ServerError> {
    let copy = || {
        let (mut reader, mut writer) = (open_backup_file(backup_path)?, CheckpointWriter::create(data_directory)?);
        let header = BackupHeader::decode(&reader.read_chunk()?.unwrap_or_default())?;
        writer.write_chunk(&header.encode_checkpoint_header(genesis)?)?;
        let (store, regions) = (header.create_store()?, genesis.list_regions()?);
        while let Some(chunk) = reader.read_chunk()? {
            store.convert_chunk(&chunk, &regions)?.iter().try_for_each(|chunk| writer.write_chunk(chunk))?;
        }
        Ok(writer.finish_file()?)
    };
    copy().map_err(|reason| ServerError::System { operation: "restore the backup", reason })
}
