//! The two files that describe a cluster to a starting replica: `genesis.json` and `join-catalog.bin`.

use std::path::Path;

use latchdb_command::shards::ShardAssignment;
use latchdb_disk::{FORMAT_VERSION, Owner};
use latchdb_encoding::describe_json_error;
use latchdb_replica::{Genesis, derive_owner};
use serde::{Deserialize, Serialize};

use crate::ServerError;
use crate::files::{PUBLIC_MODE, create_file, read_bytes};

const JOIN_CATALOG_MAGIC: &[u8; 8] = b"LTCHJOIN";

#[derive(Serialize, Deserialize)]
pub(crate) struct GenesisFile {
    /// Absent in version 1, whose join catalog does not name its cluster.
    storage_version: Option<u32>,
    /// `Genesis::shard`, which the serialized form of that type omits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    shard: Option<ShardAssignment>,
    #[serde(flatten)]
    pub genesis: Genesis,
}

#[derive(Serialize, Deserialize)]
struct JoinCatalog<'a> {
    cluster_id: u64,
    genesis_hash: u64,
    catalog: &'a [u8],
}

/// Reads a `genesis.json` that `initialize_cluster` wrote.
pub fn read_genesis(path: &Path) -> Result<Genesis, ServerError> {
    GenesisFile::load(path).map(|file| file.genesis)
}

pub(crate) fn create_genesis_file(path: &Path, genesis: &Genesis) -> Result<(), ServerError> {
    let file =
        GenesisFile { storage_version: Some(FORMAT_VERSION), shard: genesis.shard.clone(), genesis: genesis.clone() };
    let text = serde_json::to_string_pretty(&file).map_err(|error| ServerError::from_file(path, error))?;
    create_file(path, text + "\n", PUBLIC_MODE)
}

/// Returns the contents of a `join-catalog.bin`. All replicas of `genesis` share it, so it names none.
pub(crate) fn encode_join_catalog(genesis: &Genesis, catalog: &[u8]) -> Vec<u8> {
    let Owner { cluster_id, genesis_hash, .. } = derive_owner(genesis, "");
    let body = postcard::to_stdvec(&JoinCatalog { cluster_id, genesis_hash, catalog }).expect("bytes are serializable");
    [&JOIN_CATALOG_MAGIC[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat()
}

impl GenesisFile {
    pub fn load(path: &Path) -> Result<GenesisFile, ServerError> {
        let text = read_bytes(path)?;
        let mut file: GenesisFile = serde_json::from_slice(&text)
            .map_err(|error| ServerError::from_file(path, describe_json_error(&text, error)))?;
        file.genesis.shard = file.shard.take();
        Ok(file)
    }

    /// Returns the catalog in the file `path`. Fails unless it continues this genesis.
    pub fn read_join_catalog(&self, path: &Path) -> Result<Vec<u8>, ServerError> {
        let contents = read_bytes(path)?;
        let Some(remainder) = contents.strip_prefix(JOIN_CATALOG_MAGIC) else {
            let reason = "it has storage version 1, so it belongs to an older cluster than genesis_file: move it away";
            return self
                .storage_version
                .is_none()
                .then_some(contents)
                .ok_or_else(|| ServerError::from_file(path, reason));
        };
        let JoinCatalog { cluster_id, genesis_hash, catalog } = (remainder.split_first_chunk())
            .filter(|(checksum, body)| u32::from_le_bytes(**checksum) == crc32fast::hash(body))
            .and_then(|(_, body)| postcard::from_bytes(body).ok())
            .ok_or_else(|| ServerError::from_file(path, "checksum mismatch: copy the file from another replica"))?;
        let owner = Owner { cluster_id, genesis_hash, replica_name: String::new() };
        let result = owner.check_equal(&derive_owner(&self.genesis, ""), &path.to_string_lossy());
        result.map(|()| catalog.to_vec()).map_err(ServerError::wrap_system("read join_catalog_file"))
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::ClusterId;

    use super::*;

    #[test]
    fn accepts_only_join_catalog_of_its_genesis() {
        let genesis =
            Genesis { cluster_id: ClusterId(1), event_seed: 2, members: vec![], schema: String::new(), shard: None };
        let read_catalog = |storage_version, contents: &[u8]| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, contents).unwrap();
            let result =
                GenesisFile { storage_version, shard: None, genesis: genesis.clone() }.read_join_catalog(file.path());
            result.map_err(|error| error.to_string())
        };
        let contents = encode_join_catalog(&genesis, b"catalog");
        for (storage_version, contents) in [(Some(2), &contents[..]), (None, &contents), (None, b"catalog")] {
            assert_eq!(read_catalog(storage_version, contents).unwrap(), b"catalog");
        }
        for (contents, expected) in [
            (b"catalog".to_vec(), "has storage version 1"),
            (contents[..contents.len() - 1].to_vec(), "checksum mismatch"),
            (encode_join_catalog(&Genesis { cluster_id: ClusterId(7), ..genesis.clone() }, b""), "belongs to cluster"),
            (encode_join_catalog(&Genesis { event_seed: 7, ..genesis.clone() }, b""), "was written under a genesis"),
        ] {
            let message = read_catalog(Some(2), &contents).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
