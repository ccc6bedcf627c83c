//! Turns the snapshot of a backup into the first checkpoint of a replica.

use std::error::Error;
use std::sync::Arc;

use latchdb_disk::{CheckpointWriter, FileSystem};
use latchdb_replica::Genesis;

use super::BackupSnapshot;
use crate::ServerError;

/// Fails if dividing `snapshot` among several shards could change an answer.
pub(super) fn validate_division(snapshot: &BackupSnapshot) -> Result<(), ServerError> {
    let validate = || -> Result<(), Box<dyn Error + Send + Sync>> {
        let mut store = snapshot.header.create_store()?;
        for chunk in snapshot.iter_chunks() {
            store.install_races(&chunk?)?;
        }
        snapshot.header.apply_finality(&mut store);
        store
            .find_division_obstacle()
            .map_or(Ok(()), |obstacle| Err(format!("{obstacle}, and take a new backup").into()))
    };
    validate().map_err(|reason| ServerError::System { operation: "divide the backup", reason })
}

/// Writes the keys of `snapshot` that belong to the shard of `genesis`.
pub(super) fn restore_checkpoint(
    snapshot: &BackupSnapshot,
    genesis: &Genesis,
    data_directory: Arc<dyn FileSystem>,
) -> Result<(), ServerError> {
    let copy = || {
        let mut writer = CheckpointWriter::create(data_directory)?;
        writer.write_chunk(&snapshot.header.encode_checkpoint_header(genesis)?)?;
        let (store, regions) = (snapshot.header.create_store()?, genesis.list_regions()?);
        for chunk in snapshot.iter_chunks() {
            let parts = match &genesis.shard {
                Some(shard) => store.divide_chunk(&chunk?, |key| shard.owns_key(key))?,
                None => vec![chunk?],
            };
            for part in parts {
                store.convert_chunk(&part, &regions)?.iter().try_for_each(|chunk| writer.write_chunk(chunk))?;
            }
        }
        Ok(writer.finish_file()?)
    };
    copy().map_err(|reason| ServerError::System { operation: "restore the backup", reason })
}
