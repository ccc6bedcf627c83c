//! A local directory or an S3 prefix with a chain of backups. See `journal/incremental-backups.md`.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Context;
use latchdb_server::{Backup, BackupManifest};
use tempfile::TempDir;

use crate::output_file::OutputFile;
use crate::s3_object::S3Object;

pub enum BackupDirectory {
    Local(PathBuf),
    /// Files pass through `staging_directory`. `url` has no final slash.
    S3 {
        url: String,
        staging_directory: TempDir,
    },
}

impl BackupDirectory {
    /// Returns `None` unless `argument` ends with a slash, or is an existing directory.
    pub fn parse_argument(argument: &Path) -> anyhow::Result<Option<BackupDirectory>> {
        let text = argument.to_str().unwrap_or_default();
        match text.strip_prefix("s3://") {
            Some(location) => match location.strip_suffix('/').filter(|prefix| prefix.contains('/')) {
                Some(prefix) => BackupDirectory::open_prefix(format!("s3://{prefix}")).map(Some),
                None => Ok(None),
            },
            None => Ok((text.ends_with('/') || argument.is_dir()).then(|| BackupDirectory::Local(argument.to_owned()))),
        }
    }

    pub fn open_prefix(url: String) -> anyhow::Result<BackupDirectory> {
        let staging_directory = tempfile::tempdir().context("cannot create a temporary directory: set TMPDIR")?;
        Ok(BackupDirectory::S3 { url, staging_directory })
    }

    /// Returns the argument that names the file `name` in other commands.
    pub fn format_location(&self, name: &str) -> PathBuf {
        match self {
            BackupDirectory::Local(path) => path.join(name),
            BackupDirectory::S3 { url, .. } => format!("{url}/{name}").into(),
        }
    }

    /// Returns where the file `name` is after `fetch_file`, or before `store_part`.
    pub fn get_local_path(&self, name: &str) -> PathBuf {
        match self {
            BackupDirectory::Local(path) => path.join(name),
            BackupDirectory::S3 { staging_directory, .. } => staging_directory.path().join(name),
        }
    }

    fn find_object(&self, name: &str) -> anyhow::Result<Option<S3Object>> {
        match self {
            BackupDirectory::Local(_) => Ok(None),
            BackupDirectory::S3 { .. } => S3Object::parse_argument(&self.format_location(name)),
        }
    }

    /// Creates a local directory that does not exist, in one that does.
    pub fn create_if_absent(&self) -> anyhow::Result<()> {
        if let BackupDirectory::Local(path) = self
            && !path.is_dir()
        {
            let sync_parent = |()| File::open(path.join("..")).and_then(|parent| parent.sync_all());
            std::fs::create_dir(path).and_then(sync_parent).with_context(|| format!("cannot create {path:?}"))?;
        }
        Ok(())
    }

    /// Returns the size of each file, by its name.
    pub fn list_files(&self) -> anyhow::Result<BTreeMap<String, u64>> {
        let path = match self {
            BackupDirectory::Local(path) => path,
            BackupDirectory::S3 { url, .. } => {
                return S3Object::parse_argument(url.as_ref())?.context("expected an S3 URL")?.list_children();
            }
        };
        let entries = std::fs::read_dir(path).with_context(|| format!("cannot read {path:?}"))?;
        // A simultaneous backup can rename a file meanwhile.
        let describe_file = |entry: std::fs::DirEntry| {
            Some((entry.file_name().into_string().ok()?, entry.path().metadata().ok()?.len()))
        };
        Ok(entries.collect::<Result<Vec<_>, _>>()?.into_iter().filter_map(describe_file).collect())
    }

    /// Returns the local path of the file `name`.
    pub fn fetch_file(&self, name: &str) -> anyhow::Result<PathBuf> {
        let path = self.get_local_path(name);
        if let Some(object) = self.find_object(name)? {
            let context = || format!("cannot read {:?}", self.format_location(name));
            object.download_object(&mut File::create(&path)?).with_context(context)?;
        }
        Ok(path)
    }

    /// Returns the local path of the backup `name`, beside which are its parts if it is a manifest.
    pub fn fetch_backup(&self, name: &str) -> anyhow::Result<PathBuf> {
        let path = self.fetch_file(name)?;
        if let (BackupDirectory::S3 { .. }, Ok(Some(manifest))) = (self, BackupManifest::read_file(&path)) {
            let sizes = self.list_files()?;
            let problem = manifest.check_parts(|name| sizes.get(name).copied()).map_err(anyhow::Error::msg);
            problem.with_context(|| format!("cannot use {:?}", self.format_location(name)))?;
            manifest.part_sizes.keys().try_for_each(|name| self.fetch_file(name).map(drop))?;
        }
        Ok(path)
    }

    /// Reads the whole part `name`, and checks its checksums. The local copy of an S3 object is deleted afterwards.
    pub fn verify_part(&self, name: &str) -> anyhow::Result<()> {
        let result =
            self.fetch_file(name).and_then(|path| Backup::verify_part(&path, name).map_err(anyhow::Error::msg));
        if let BackupDirectory::S3 { .. } = self {
            // The file is absent if `fetch_file` could not create it.
            _ = std::fs::remove_file(self.get_local_path(name));
        }
        result
    }

    pub fn find_last_backup(&self) -> anyhow::Result<String> {
        let number = BackupManifest::find_last_number(self.list_files()?.keys());
        let example = BackupManifest::format_name(1);
        let context = || format!("{:?} has no backup: expected a name such as {example:?}", self.format_location(""));
        number.map(BackupManifest::format_name).with_context(context)
    }

    pub fn store_part(&self, name: &str) -> anyhow::Result<()> {
        let Some(object) = self.find_object(name)? else { return Ok(()) };
        object.upload_file(&File::open(self.get_local_path(name))?)
    }

    /// Fails if another backup has taken `name`.
    pub fn store_manifest(&self, name: &str, manifest: &BackupManifest) -> anyhow::Result<()> {
        let output_file = OutputFile::new(&self.get_local_path(name))?;
        manifest.write_file(output_file.get_partial_path())?;
        output_file.publish_file()?;
        self.store_part(name)
    }
}
