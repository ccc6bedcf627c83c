//! A permit lets one new replica vote on the start of its region, once.
//!
//! It stays outside the replica's directory, so no copy of that directory can start the region a second time. It is
//! consumed by the replica if that runs where it was created, and otherwise by `latchdb bootstrap`.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{ServerError, files};

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Permit {
    #[serde(skip)]
    pub(super) path: PathBuf,
    pub cluster_id: String,
    pub name: String,
    pub region: String,
    pub resp_address: String,
}

impl Permit {
    /// Returns `None` if the permit has been consumed, or is on another machine.
    pub(crate) fn find(path: &Path) -> Result<Option<Permit>, ServerError> {
        match files::read_toml(path) {
            Err(_) if !path.exists() => Ok(None),
            result => Ok(Some(Permit { path: path.to_owned(), ..result? })),
        }
    }

    /// Durably removes the file.
    pub fn remove_file(&self) -> Result<(), ServerError> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(ServerError::from_file(&self.path, error)),
            _ => files::sync_directory(&self.path.with_file_name(".")),
        }
    }
}
