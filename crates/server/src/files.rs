//! Reading and writing configuration files, with the path in every error.

use std::fs::{self, File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use latchdb_disk::{DiskFileSystem, FileSystem, create_durable_directory};
use latchdb_encoding::{TextPosition, describe_text_error};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ServerError;

/// The mode of a file that holds no secret.
pub(crate) const PUBLIC_MODE: u32 = 0o644;
/// The mode of a private key or an access token.
pub(crate) const SECRET_MODE: u32 = 0o600;

pub(crate) fn read_bytes(path: &Path) -> Result<Vec<u8>, ServerError> {
    fs::read(path).map_err(|error| ServerError::from_file(path, error))
}

pub(crate) fn read_text(path: &Path) -> Result<String, ServerError> {
    fs::read_to_string(path).map_err(|error| ServerError::from_file(path, error))
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ServerError> {
    let text = read_text(path)?;
    toml::from_str(&text).map_err(|error| {
        ServerError::from_file(
            path,
            describe_text_error(&text, error.span().unwrap_or_default().start, error.message()),
        )
    })
}

/// Like `read_toml`, but an error quotes nothing from the file, into which an operator may have pasted a secret.
pub(crate) fn read_sensitive_toml<T: DeserializeOwned>(path: &Path, expected: &str) -> Result<T, ServerError> {
    let text = read_text(path)?;
    toml::from_str(&text).map_err(|error| {
        let position = TextPosition::from_offset(text.as_bytes(), error.span().unwrap_or_default().start);
        ServerError::from_file(path, format!("{position} is invalid: expected {expected}"))
    })
}

/// Creates and syncs a file. It never overwrites one.
pub(crate) fn create_file(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> Result<(), ServerError> {
    let create = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(content.as_ref())?;
        file.sync_all()
    };
    create().map_err(|error| ServerError::from_file(path, error))
}

/// Creates or atomically replaces the public file `name` in `directory`.
pub(crate) fn replace_file(directory: &Path, name: &str, content: &[u8]) -> Result<(), ServerError> {
    replace_file_through(&directory.join(name), &directory.join(format!("{name}.partial")), content)
}

/// Like `replace_file`. Each program that may replace `path` concurrently needs its own `partial_path` in that directory.
pub(crate) fn replace_file_through(path: &Path, partial_path: &Path, content: &[u8]) -> Result<(), ServerError> {
    let _ = fs::remove_file(partial_path);
    create_file(partial_path, content, PUBLIC_MODE)?;
    fs::rename(partial_path, path).map_err(|error| ServerError::from_file(path, error))?;
    sync_directory(path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new(".")))
}

pub(crate) fn create_toml_file(path: &Path, value: &impl Serialize) -> Result<(), ServerError> {
    create_file(path, toml::to_string(value).map_err(|error| ServerError::from_file(path, error))?, PUBLIC_MODE)
}

/// Creates a directory that only its owner can read, or accepts an existing empty one.
pub(crate) fn create_empty_directory(path: &Path) -> Result<(), ServerError> {
    let create = || {
        create_durable_directory(path, 0o700)?;
        Ok::<_, std::io::Error>(fs::read_dir(path)?.next().is_none())
    };
    match create() {
        Ok(true) => Ok(()),
        Ok(false) => Err(ServerError::from_file(path, "the directory is not empty")),
        Err(error) => Err(ServerError::from_file(path, error)),
    }
}

/// Returns the sorted paths of the entries, or none if the directory is absent.
pub(crate) fn list_directory(path: &Path) -> Result<Vec<PathBuf>, ServerError> {
    let mut paths = match fs::read_dir(path).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result.map_err(|error| ServerError::from_file(path, error))?,
    };
    paths.sort();
    Ok(paths)
}

pub(crate) fn sync_directory(path: &Path) -> Result<(), ServerError> {
    File::open(path).and_then(|directory| directory.sync_all()).map_err(|error| ServerError::from_file(path, error))
}

/// Creates the directory if it is absent, and locks it until the result is dropped.
pub(crate) fn open_data_directory(path: &Path) -> Result<Arc<dyn FileSystem>, ServerError> {
    Ok(Arc::new(DiskFileSystem::open(path).map_err(ServerError::wrap_system("open data_directory"))?))
}
