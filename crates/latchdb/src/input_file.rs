//! File arguments that may be pipes, or `-` for standard input.

use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};

use anyhow::Context;

/// A file that can be read repeatedly. A pipe is copied to a temporary file without a name.
pub struct InputFile {
    pub file: File,
    /// Opens the same contents while `file` is open.
    pub path: PathBuf,
    pub is_pipe: bool,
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
            return Ok(InputFile { file: source, path: path.to_owned(), is_pipe: false });
        }
        let mut file = tempfile::tempfile().context("cannot create a temporary file: set TMPDIR")?;
        io::copy(&mut source, &mut file).with_context(|| format!("cannot read {path:?}"))?;
        file.rewind()?;
        Ok(InputFile { path: format!("/dev/fd/{}", file.as_raw_fd()).into(), file, is_pipe: true })
    }
}
