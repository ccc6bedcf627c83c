//! Stores the removed members of the address book, so that a restart does not make their certificates valid again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::{Member, ShardDirectory};
use crate::ServerError;
use crate::files::{read_bytes, replace_file};

const FILE_NAME: &str = "shard_removals.json";
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct RemovalFile {
    data_directory: PathBuf,
    directory: Arc<ShardDirectory>,
    stored_members: Vec<Member>,
}

fn read_members(path: &Path) -> Result<Vec<Member>, ServerError> {
    if !path.exists() {
        return Ok(Vec::new());
    }
    serde_json::from_slice(&read_bytes(path)?).map_err(|error| ServerError::from_file(path, error))
}

impl RemovalFile {
    /// Joins the stored removals into `directory`. Call it before any exchange. Gossip replaces a damaged file.
    pub fn load(data_directory: &Path, directory: Arc<ShardDirectory>) -> RemovalFile {
        let stored_members = read_members(&data_directory.join(FILE_NAME))
            .inspect_err(|error| tracing::warn!(%error, "cannot read the removed members of the shards"))
            .unwrap_or_default();
        directory.book.write().unwrap().join_members(stored_members.clone());
        RemovalFile { data_directory: data_directory.to_owned(), directory, stored_members }
    }

    pub async fn store_changes(mut self) {
        let mut has_failed = false;
        loop {
            let result = self.store_members().await;
            if let Err(error) = &result
                && !has_failed
            {
                tracing::warn!(%error, "cannot store the removed members of the shards");
            }
            has_failed = result.is_err();
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    async fn store_members(&mut self) -> Result<(), ServerError> {
        let members = self.directory.book.read().unwrap().list_removed_members();
        if members != self.stored_members {
            let content = serde_json::to_vec(&members).expect("members are serializable");
            let data_directory = self.data_directory.clone();
            let write = tokio::task::spawn_blocking(move || replace_file(&data_directory, FILE_NAME, &content));
            write.await.map_err(|error| ServerError::from_file(&self.data_directory, error))??;
            self.stored_members = members;
        }
        Ok(())
    }
}
