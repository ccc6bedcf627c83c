//! Ties a data directory to one replica of one genesis.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use latchdb_command::ClusterId;
use latchdb_disk::{DataDirectory, FileSystem, IDENTITY_FILE, LOG_ID_FILE, Owner, read_small_file, write_small_file};
use latchdb_stream::{LogId, ProcessTag};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::genesis::{Genesis, StartError};
use crate::wire::encoding::encode_value;

/// Has `StreamTable::get_history_ids`. The dot keeps it out of the manifest, where release 0.3.0 expects no such name.
pub(crate) const HISTORY_IDS_FILE: &str = "history.ids";

/// The contents of the identity file. In storage version 1, no other file names its owner.
#[derive(Serialize, Deserialize)]
pub(crate) struct Identity {
    cluster_id: ClusterId,
    name: String,
    /// Releases up to 0.2.0 set it. It outlives the start of the region, and so is ignored.
    may_vote_on_genesis: bool,
}

/// Returns the owner that the files of replica `name` carry.
pub fn derive_owner(genesis: &Genesis, name: &str) -> Owner {
    // Every data file stores this hash, so its input must never change. No data depends on the addresses.
    let members =
        Vec::from_iter(genesis.members.iter().map(|member| (&member.name, &member.region, &member.failure_group)));
    let input = encode_value(&(genesis.event_seed, members, &genesis.schema));
    let genesis_hash = xxh3_64(&[&input[..], &genesis.encode_shard()].concat());
    Owner { cluster_id: genesis.cluster_id.0, genesis_hash, replica_name: name.to_owned() }
}

/// Assigns an empty directory to replica `name`.
pub fn initialize_data_directory(
    file_system: Arc<dyn FileSystem>,
    genesis: &Genesis,
    name: &str,
) -> Result<Arc<DataDirectory>, StartError> {
    let owner = derive_owner(genesis, name);
    let (directory, _) = DataDirectory::open(file_system, &owner)?;
    update_identity(&directory, &owner)?;
    Ok(Arc::new(directory))
}

/// Decodes the small file `name`. Returns `None` if it is absent or corrupt.
pub(crate) fn read_value<T: DeserializeOwned>(file_system: &dyn FileSystem, name: &str) -> io::Result<Option<T>> {
    match read_small_file(file_system, name) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(None),
        result => Ok(result?.and_then(|bytes| postcard::from_bytes(&bytes).ok())),
    }
}

/// Returns those of the small files `names` that are corrupt.
pub(crate) fn list_corrupt_files<'a>(file_system: &dyn FileSystem, names: &[&'a str]) -> io::Result<Vec<&'a str>> {
    let mut corrupt_names = Vec::new();
    for &name in names {
        match read_small_file(file_system, name) {
            Err(error) if error.kind() == ErrorKind::InvalidData => corrupt_names.push(name),
            result => drop(result?),
        }
    }
    Ok(corrupt_names)
}

/// The contents of `LOG_ID_FILE`. Release 0.2.0 writes and reads only the ID.
pub(crate) type LogIdFile = (LogId, Vec<ProcessTag>);

pub(crate) fn write_log_id(file_system: &dyn FileSystem, log_id: LogId, process_tags: &[ProcessTag]) -> io::Result<()> {
    write_small_file(file_system, LOG_ID_FILE, &encode_value(&(log_id, process_tags)))
}

/// Needs no space if the file has `history_ids` already.
pub(crate) fn write_history_ids(file_system: &dyn FileSystem, history_ids: &[u8]) -> io::Result<()> {
    match read_value::<Vec<u8>>(file_system, HISTORY_IDS_FILE) {
        Ok(Some(stored_ids)) if stored_ids == history_ids => file_system.sync_directory(),
        _ => write_small_file(file_system, HISTORY_IDS_FILE, &encode_value(&history_ids)),
    }
}

/// Returns `None` if the file is absent or corrupt. Fails if it names another replica than `owner`.
pub(crate) fn read_identity(file_system: &dyn FileSystem, owner: &Owner) -> Result<Option<Identity>, StartError> {
    let identity = read_value(file_system, IDENTITY_FILE)?;
    if let Some(Identity { cluster_id, name, .. }) = &identity {
        Owner { cluster_id: cluster_id.0, replica_name: name.clone(), ..*owner }.check_equal(owner, IDENTITY_FILE)?;
    }
    Ok(identity)
}

/// Writes the identity file if it is absent or corrupt.
pub(crate) fn update_identity(directory: &DataDirectory, owner: &Owner) -> Result<(), StartError> {
    if read_identity(directory, owner)?.is_none() {
        let (cluster_id, name) = (ClusterId(owner.cluster_id), owner.replica_name.clone());
        let identity = Identity { cluster_id, name, may_vote_on_genesis: false };
        write_small_file(directory, IDENTITY_FILE, &encode_value(&identity))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use latchdb_command::admin::MemberDefinition;

    use super::*;

    #[test]
    fn genesis_hash_has_the_documented_input() {
        let [name, region, failure_group, peer_address] = ["n", "r", "g", "host:1"].map(str::to_owned);
        let members = vec![MemberDefinition { name, region, failure_group, peer_address }];
        let genesis = Genesis { cluster_id: ClusterId(5), event_seed: 7, members, schema: "s".into(), shard: None };
        assert_eq!(derive_owner(&genesis, "n").genesis_hash, xxh3_64(b"\x07\x01\x01n\x01r\x01g\x01s"));
    }
}
