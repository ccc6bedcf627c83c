//! A file that appears under its name only when it is complete.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tempfile::TempPath;

/// Dropping it removes the partial file.
pub struct OutputFile {
    path: PathBuf,
    /// Unique, so that two commands with the same `path` cannot publish each other's partial file.
    partial_path: TempPath,
    directory: File,
}

impl OutputFile {
    pub fn new(path: &Path) -> anyhow::Result<OutputFile> {
        let path = std::path::absolute(path)?;
        ensure!(!path.try_exists()?, "{path:?} exists, and is not overwritten");
        let directory_path = path.parent().unwrap_or(&path);
        let directory = File::open(directory_path).with_context(|| format!("cannot create {path:?}"))?;
        let partial =
            tempfile::Builder::new().prefix("latchdb-").suffix(".partial").make_in(directory_path, |_| Ok(()));
        Ok(OutputFile { partial_path: partial?.into_temp_path(), path, directory })
    }

    /// Returns where the caller creates, writes and syncs the file.
    pub fn get_partial_path(&self) -> &Path {
        &self.partial_path
    }

    /// Gives the file its final name, unless another file has taken it.
    pub fn publish_file(self) -> anyhow::Result<()> {
        self.partial_path.persist_noclobber(&self.path).with_context(|| format!("cannot create {:?}", self.path))?;
        Ok(self.directory.sync_all()?)
    }
}
