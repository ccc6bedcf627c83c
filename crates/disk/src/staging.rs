//! The copies of another replica's checkpoint and cold files, until a start makes them its own.
//!
//! A file names its owner only in its label, so the bytes after it are copied as they are. A staged file has the name
//! `copy.SOURCE.SALT.NAME`, and no start reads it. The file `copy.committed` is the new checkpoint. It is created last, once every
//! staged cold file is verified and durable. A start that finds it renames all of them, and can repeat that after a crash.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::cold::{format_file_name, is_cold_file_name};
use crate::file_system::open_durable_file;
use crate::header::{HEADER_BYTES, Header};
use crate::{
    CheckpointError, CheckpointReader, CheckpointWriter, ColdError, ColdFile, ColdFileId, FileSystem, checkpoint,
};

const PREFIX: &str = "copy.";
const COMMITTED_NAME: &str = "copy.committed";

/// The greatest size of one `StagingArea::append_pieces`. Only that much of a staged file can be unsynced.
pub const MAX_STAGED_APPEND_BYTES: u64 = 16 << 20;

/// Names one version of an immutable file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileIdentity {
    Checkpoint { salt: u64 },
    Cold(ColdFileId),
}

impl FileIdentity {
    fn get_salt(self) -> u64 {
        match self {
            FileIdentity::Checkpoint { salt } | FileIdentity::Cold(ColdFileId { salt, .. }) => salt,
        }
    }

    fn format_name(self) -> String {
        match self {
            FileIdentity::Checkpoint { .. } => checkpoint::NAME.to_owned(),
            FileIdentity::Cold(id) => format_file_name(id.number),
        }
    }

    fn open_file(self, file_system: &dyn FileSystem) -> io::Result<Box<dyn crate::File>> {
        let build_error = || io::Error::new(io::ErrorKind::NotFound, format!("{self:?} was deleted or replaced"));
        let (file, mut header) =
            (file_system.open_file(&self.format_name())?.ok_or_else(build_error)?, [0; HEADER_BYTES]);
        file.read_exact_at(&mut header, 0)?;
        Header::decode(&header).filter(|header| header.salt == self.get_salt()).map(|_| file).ok_or_else(build_error)
    }

    /// Fails if `file_system` no longer has this version.
    pub fn read_size(self, file_system: &dyn FileSystem) -> io::Result<u64> {
        self.open_file(file_system)?.get_size()
    }

    /// Fails if `file_system` no longer has this version. The bytes are not verified.
    pub fn read_piece(self, file_system: &dyn FileSystem, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut piece = vec![0; length];
        self.open_file(file_system)?.read_exact_at(&mut piece, offset)?;
        Ok(piece)
    }
}

/// The staged files that come from one replica. Except for `open_cold_file`, one operation runs at a time.
#[derive(Clone)]
pub struct StagingArea {
    pub file_system: Arc<dyn FileSystem>,
    pub source_id: u16,
}

/// Returns the source and the final name of a staged file.
fn parse_name(staged_name: &str) -> Option<(u16, &str)> {
    let (source_id, remainder) = staged_name.strip_prefix(PREFIX)?.split_once('.')?;
    Some((source_id.parse().ok()?, remainder.split_once('.')?.1))
}

impl StagingArea {
    /// Returns the source of the files that an earlier process has staged.
    pub fn find_source_id(file_system: &dyn FileSystem) -> io::Result<Option<u16>> {
        Ok(file_system.list_files()?.iter().find_map(|name| Some(parse_name(name)?.0)))
    }

    fn format_name(&self, identity: FileIdentity) -> String {
        format!("{PREFIX}{}.{:016x}.{}", self.source_id, identity.get_salt(), identity.format_name())
    }

    /// Removes every other staged file, of any source.
    pub fn retain_files(&self, identities: &[FileIdentity]) -> io::Result<()> {
        let kept_names = BTreeSet::from_iter(identities.iter().map(|&identity| self.format_name(identity)));
        let mut names = self.file_system.list_files()?;
        names.retain(|name| name.starts_with(PREFIX) && !kept_names.contains(name));
        names.iter().try_for_each(|name| self.file_system.remove_file(name))
    }

    pub fn remove_file(&self, identity: FileIdentity) -> io::Result<()> {
        self.file_system.remove_file(&self.format_name(identity))
    }

    /// Returns 0 for a file that is not staged. The last `MAX_STAGED_APPEND_BYTES` may be torn.
    pub fn read_size(&self, identity: FileIdentity) -> io::Result<u64> {
        self.file_system.open_file(&self.format_name(identity))?.map_or(Ok(0), |file| file.get_size())
    }

    /// Writes and syncs `pieces` from `offset` on. An `offset` of 0 creates the file.
    pub fn append_pieces(
        &self,
        identity: FileIdentity,
        mut offset: u64,
        pieces: &[impl AsRef<[u8]>],
    ) -> io::Result<()> {
        let name = self.format_name(identity);
        let file = match offset {
            0 => self.file_system.create_file(&name)?,
            _ => self.file_system.open_file(&name)?.ok_or_else(|| build_missing_error(&name))?,
        };
        for piece in pieces.iter().map(AsRef::as_ref) {
            file.write_all_at(piece, offset)?;
            offset += piece.len() as u64;
        }
        file.sync_data()?;
        file.evict_cache()
    }

    fn open_durable_file(&self, identity: FileIdentity) -> io::Result<Box<dyn crate::File>> {
        let name = self.format_name(identity);
        open_durable_file(&*self.file_system, &name)?.ok_or_else(|| build_missing_error(&name))
    }

    /// Opens a complete file, so that `ColdFile::verify_blocks` reads what the disk holds.
    pub fn open_cold_file(&self, id: ColdFileId) -> Result<ColdFile, ColdError> {
        ColdFile::read_index(self.open_durable_file(FileIdentity::Cold(id))?, id)
    }

    pub fn open_checkpoint(&self, salt: u64) -> Result<CheckpointReader, CheckpointError> {
        let file = self.open_durable_file(FileIdentity::Checkpoint { salt })?;
        CheckpointReader::read_header(file, checkpoint::MAGIC, "copied checkpoint")
    }

    /// Commits a checkpoint of `first_chunk` and the remaining chunks of `reader`. `cold_files` must be those that it names, all
    /// verified. After an error nothing is committed. Otherwise the process must not change its state any more, since the next
    /// start may replace it.
    pub fn commit_files(
        &self,
        first_chunk: &[u8],
        reader: CheckpointReader,
        cold_files: &[FileIdentity],
    ) -> Result<(), CheckpointError> {
        let mut writer =
            CheckpointWriter::create_named(self.file_system.clone(), checkpoint::MAGIC, COMMITTED_NAME.to_owned())?;
        writer.write_chunk(first_chunk)?;
        let copied_checkpoint = FileIdentity::Checkpoint { salt: reader.get_salt() };
        reader.visit_chunks(self.file_system.is_deterministic(), |chunk| Ok(writer.write_chunk(chunk)?))?;
        self.remove_file(copied_checkpoint)?;
        let names = self.file_system.list_files()?;
        let staged_names = BTreeSet::from_iter(names.into_iter().filter(|name| parse_name(name).is_some()));
        if staged_names != BTreeSet::from_iter(cold_files.iter().map(|&identity| self.format_name(identity))) {
            return Err(io::Error::other("the staged files are not those that their checkpoint names").into());
        }
        self.file_system.sync_directory()?;
        match writer.finish_file() {
            Err(error) if matches!(self.file_system.open_file(COMMITTED_NAME), Ok(None)) => Err(error.into()),
            _ => Ok(()),
        }
    }
}

fn build_missing_error(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("file {name:?} is missing"))
}

/// Replaces the checkpoint by that of `StagingArea::commit_files`, if there is one. Call it before the checkpoint is read.
pub fn activate_staged_files(file_system: &dyn FileSystem) -> io::Result<()> {
    if file_system.open_file(COMMITTED_NAME)?.is_none() {
        return Ok(());
    }
    // The cold files of the old checkpoint can have the same numbers, so the commit must be durable first.
    file_system.sync_directory()?;
    for name in file_system.list_files()? {
        if let Some((_, final_name)) = parse_name(&name).filter(|(_, final_name)| is_cold_file_name(final_name)) {
            file_system.rename_file(&name, final_name)?;
        }
    }
    file_system.sync_directory()?;
    file_system.rename_file(COMMITTED_NAME, checkpoint::NAME)?;
    file_system.sync_directory()
}
