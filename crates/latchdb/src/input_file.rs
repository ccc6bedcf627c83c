//! File arguments that may be pipes, or `-` for standard input.

use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};

use anyhow::Context;
use latchdb_server::BackupManifest;

use crate::backup_directory::BackupDirectory;
use crate::s3_object::S3Object;

/// A file that can be read repeatedly. A pipe is copied to a temporary file without a name.
pub struct InputFile {
    pub file: File,
    /// Opens the same contents while `file` is open.
    pub path: PathBuf,
    pub is_pipe: bool,
    /// Keeps the downloaded parts of a backup.
    _directory: Option<BackupDirectory>,
}

pub fn is_standard_stream(path: &Path) -> bool {
    path == Path::new("-")
}

impl InputFile {
    pub fn open(path: &Path) -> anyhow::Result<InputFile> {
        let source = match is_standard_stream(path) {
            true => io::stdin().as_fd().try_clone_to_owned().map(File::from),
            false => File::open(path),
        };
        let mut source = source.with_context(|| format!("cannot open {path:?}"))?;
        if source.metadata()?.is_file() && !is_standard_stream(path) {
            return Ok(InputFile { file: source, path: path.to_owned(), is_pipe: false, _directory: None });
        }
        InputFile::create_copy(path, |file| Ok(io::copy(&mut source, file).map(drop)?))
    }

    /// Like `open`, but `path` can also be an S3 URL, or a directory of backups.
    pub fn open_backup(path: &Path) -> anyhow::Result<InputFile> {
        if let Some(directory) = BackupDirectory::parse_argument(path)? {
            return InputFile::open_chain(&directory.find_last_backup()?, directory);
        }
        let Some(object) = S3Object::parse_argument(path)? else { return InputFile::open(path) };
        let input = InputFile::create_copy(path, |file| object.download_object(file))?;
        match (BackupManifest::read_file(&input.path), path.to_str().and_then(|url| url.rsplit_once('/'))) {
            (Ok(Some(_)), Some((url, name))) => {
                InputFile::open_chain(name, BackupDirectory::open_prefix(url.to_owned())?)
            }
            _ => Ok(input),
        }
    }

    fn open_chain(name: &str, directory: BackupDirectory) -> anyhow::Result<InputFile> {
        let input = InputFile::open(&directory.fetch_backup(name)?)?;
        Ok(InputFile { _directory: Some(directory), ..input })
    }

    fn create_copy(
        path: &Path,
        write_contents: impl FnOnce(&mut File) -> anyhow::Result<()>,
    ) -> anyhow::Result<InputFile> {
        let mut file = tempfile::tempfile().context("cannot create a temporary file: set TMPDIR")?;
        write_contents(&mut file).with_context(|| format!("cannot read {path:?}"))?;
        file.rewind()?;
        Ok(InputFile { path: format!("/dev/fd/{}", file.as_raw_fd()).into(), file, is_pipe: true, _directory: None })
    }
}
