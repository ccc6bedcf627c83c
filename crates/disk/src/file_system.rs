//! The interface to the files of one data directory.

use std::io;

/// The files of one flat data directory.
///
/// A write survives power loss only after [`File::sync_data`], and a creation, rename or removal only after
/// [`FileSystem::sync_directory`].
pub trait FileSystem: Send + Sync {
    /// Creates an empty file, replacing any file of that name.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>>;

    /// Opens a file for reading and writing. Returns `None` if it does not exist.
    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>>;

    /// Returns the file names in ascending order, without subdirectories.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Atomically replaces `destination`. Open files stay valid.
    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()>;

    /// Gives the file `source` the additional name `destination`. The file must not be written afterward.
    fn link_file(&self, source: &str, destination: &str) -> io::Result<()>;

    /// Succeeds if the file does not exist.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    fn sync_directory(&self) -> io::Result<()>;

    /// Returns how many more bytes this process may write to the disk.
    fn get_available_bytes(&self) -> io::Result<u64>;

    /// Returns a random number that seeds the checksums of one file.
    fn generate_salt(&self) -> u64;

    /// Returns `true` if callers must not use background threads, because the order of operations has to be repeatable.
    fn is_deterministic(&self) -> bool;
}

pub trait File: Send + Sync {
    fn get_size(&self) -> io::Result<u64>;

    /// The error kind is `InvalidData` only if the range is permanently unreadable, while the disk works otherwise.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Shortens a file that has no name any more, to release its blocks.
    fn truncate_unlinked(&self, size: u64) -> io::Result<()>;

    /// After an error, the unsynced writes may stay readable and yet never reach the disk, even if a later sync succeeds.
    fn sync_data(&self) -> io::Result<()>;

    /// Evicts the clean pages of the file from the page cache, so that later reads return what the disk holds.
    fn evict_cache(&self) -> io::Result<()>;

    /// Whether the name under which the file was opened still leads to it.
    fn has_original_name(&self) -> io::Result<bool>;

    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut contents = vec![0; self.get_size()? as usize];
        self.read_exact_at(&mut contents, 0)?;
        Ok(contents)
    }
}

/// Opens a file whose contents the caller will rely on after a power loss.
///
/// The previous process may have crashed before a sync, or seen one fail. Syncing and then evicting the cache makes
/// every byte that is read afterward durable.
pub(crate) fn open_durable_file(file_system: &dyn FileSystem, name: &str) -> io::Result<Option<Box<dyn File>>> {
    let Some(file) = file_system.open_file(name)? else { return Ok(None) };
    file.sync_data()?;
    file.evict_cache()?;
    Ok(Some(file))
}

/// Makes `file`, which is named `temporary_name`, the durable contents of `name`. A crash leaves the old or new file.
pub(crate) fn install_file(
    file_system: &dyn FileSystem,
    file: &dyn File,
    temporary_name: &str,
    name: &str,
) -> io::Result<()> {
    file.sync_data()?;
    file_system.rename_file(temporary_name, name)?;
    file_system.sync_directory()
}

/// Writes `contents` under `temporary_name`, and installs that file as `name`.
pub(crate) fn replace_file(
    file_system: &dyn FileSystem,
    temporary_name: &str,
    name: &str,
    contents: &[u8],
) -> io::Result<()> {
    let file = file_system.create_file(temporary_name)?;
    file.write_all_at(contents, 0)?;
    install_file(file_system, &*file, temporary_name, name)
}

/// Bulk writers sync after this many bytes, which bounds the dirty data that a log sync can queue behind.
pub(crate) const WRITEBACK_BYTES: u64 = 1 << 20;
