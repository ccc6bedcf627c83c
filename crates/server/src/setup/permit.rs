//! A permit lets one new replica vote on the start of its region, once.
//!
//! It stays outside the replica's directory, so no copy of that directory can start the region a second time. A replica
//! uses the original file by itself. A copy of that file may outlive the start, so only `latchdb bootstrap` uses one.
//! Either deletes the file once the region has started, and nothing else stores the right to vote.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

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

/// Returns a line that differs for a copy of the file `path`, and after a reboot, which a copy of a whole disk needs. It is
/// a TOML comment, because release 0.2.0 rejects unknown keys.
fn identify_file(path: &Path) -> Result<String, ServerError> {
    let metadata = fs::metadata(path).map_err(|error| ServerError::from_file(path, error))?;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let created_at = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
    let created_ns = created_at.unwrap_or_default().as_nanos();
    Ok(format!("# file_id {}:{}:{}:{created_ns}\n", boot_id.trim(), metadata.dev(), metadata.ino()))
}

impl Permit {
    /// Returns `None` if the permit has been consumed, or is on another machine.
    pub(crate) fn find(path: &Path) -> Result<Option<Permit>, ServerError> {
        match files::read_toml(path) {
            Err(_) if !path.exists() => Ok(None),
            result => Ok(Some(Permit { path: path.to_owned(), ..result? })),
        }
    }

    pub(super) fn create_file(&self) -> Result<(), ServerError> {
        files::create_file(&self.path, "", files::PUBLIC_MODE)?;
        let text = toml::to_string(self).map_err(|error| ServerError::from_file(&self.path, error))?;
        let result = fs::write(&self.path, identify_file(&self.path)? + &text)
            .and_then(|()| fs::File::open(&self.path)?.sync_all());
        result.map_err(|error| ServerError::from_file(&self.path, error))
    }

    /// Whether the file is no copy, and the machine has not restarted since its creation.
    pub(crate) fn is_original(&self) -> bool {
        let text = fs::read_to_string(&self.path).unwrap_or_default();
        identify_file(&self.path).is_ok_and(|first_line| text.starts_with(&first_line))
    }

    /// Durably removes the file.
    pub fn remove_file(&self) -> Result<(), ServerError> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(ServerError::from_file(&self.path, error)),
            _ => files::sync_directory(&self.path.with_file_name(".")),
        }
    }
}
