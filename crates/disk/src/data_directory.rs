//! The files of one replica. This module owns three invariants:
//!
//! - Every file names its owner, and a directory with a file of another owner is neither opened nor changed.
//! - A sync succeeds only if a restart would find the file. Once another program has deleted, renamed or replaced a
//!   file, every later operation fails.
//! - A read error counts as damage only if it recurs after the disk has answered another read.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};

use crate::cold::is_cold_file_name;
use crate::header::Header;
use crate::label::{LABEL_BYTES, Label, Owner, read_prefix};
use crate::manifest::{self, read_manifest, write_manifest};
use crate::segment_pool::{SPARE_PREFIX, parse_segment_name};
use crate::{File, FileSystem, IDENTITY_FILE, LOG_ID_FILE, checkpoint, invalidate_log_id, migration, quarantine_files};

/// The tracked files that are neither log segments nor cold files. `latchdb-replica` writes the last five.
const FIXED_NAMES: &[&str] = &[
    checkpoint::NAME,
    manifest::NAME,
    migration::MARKER_NAME,
    IDENTITY_FILE,
    LOG_ID_FILE,
    "fences",
    "genesis_unconfirmed",
    "peer_logs",
    "removed",
    "tie_pledge",
];

/// Covers the tag, the checksum and the length of a log record.
const WRITE_PREFIX_BYTES: usize = 12;

/// A [`FileSystem`] that adds the label to each file, and hides it. A file is tracked from the rename that gives it its
/// final name.
#[derive(Clone)]
pub struct DataDirectory(Arc<Shared>);

struct Shared {
    file_system: Arc<dyn FileSystem>,
    label: Vec<u8>,
    /// Never locked during I/O, because every log append reads it.
    files: Mutex<BTreeMap<String, TrackedFile>>,
    /// Orders the writes of the manifest.
    manifest_lock: Mutex<()>,
    /// Describes the first loss of a file.
    loss: OnceLock<String>,
}

/// The start of a write, which an older copy of the same file lacks.
#[derive(Clone, Copy)]
struct WritePrefix {
    offset: u64,
    bytes: [u8; WRITE_PREFIX_BYTES],
}

#[derive(Clone, Copy)]
struct TrackedFile {
    /// Distinguishes the file from any other of the same name.
    salt: u64,
    minimum_size: u64,
    is_name_durable: bool,
    /// The last write before the last sync. A tracked file is only appended to, so that write is never overwritten.
    synced_write: Option<WritePrefix>,
}

impl TrackedFile {
    fn new(salt: u64, minimum_size: u64, is_name_durable: bool) -> TrackedFile {
        TrackedFile { salt, minimum_size, is_name_durable, synced_write: None }
    }
}

/// Excludes spares, partial files and whatever else an operator keeps here, none of which is ever read.
pub(crate) fn is_final_name(name: &str) -> bool {
    FIXED_NAMES.contains(&name) || parse_segment_name(name).is_some() || is_cold_file_name(name)
}

fn read_salt(file: &dyn File) -> io::Result<Option<u64>> {
    Ok(read_prefix(file)?.get(LABEL_BYTES..).and_then(Header::decode).map(|header| header.salt))
}

/// Returns the label of each file, or `None` for a file that cannot be read. Fails if a file has another owner.
fn read_labels(file_system: &dyn FileSystem, owner: &Owner) -> io::Result<Vec<(String, Option<Label>)>> {
    let mut labels = Vec::new();
    for name in file_system.list_files()?.into_iter().filter(|name| is_final_name(name)) {
        let Some(file) = file_system.open_file(&name)? else { continue };
        let label = read_prefix(&*file).ok().map(|prefix| Label::decode(&name, &prefix)).transpose()?;
        if let Some(Label::Owner(actual)) = &label {
            actual.check_equal(owner, &name)?;
        }
        labels.push((name, label));
    }
    Ok(labels)
}

/// Like `read_labels`, but also fails during an outage of the disk. A file counts as unreadable only if a second pass
/// has the same errors, and can read another file.
pub(crate) fn check_labels(file_system: &dyn FileSystem, owner: &Owner) -> io::Result<Vec<(String, Option<Label>)>> {
    let first_labels = read_labels(file_system, owner)?;
    if first_labels.iter().all(|(_, label)| label.is_some()) {
        return Ok(first_labels);
    }
    let labels = read_labels(file_system, owner)?;
    match labels.iter().find(|(_, label)| label.is_none()) {
        Some((name, _)) if labels != first_labels || labels.iter().all(|(_, label)| label.is_none()) => {
            Err(io::Error::other(format!("reads of file {name:?} and others fail: start again once the disk works")))
        }
        _ => Ok(labels),
    }
}

impl DataDirectory {
    /// Fails, and changes nothing, unless every file belongs to `owner`. Also returns a description of each file that
    /// has been deleted or truncated since the last run, or cannot be read. An unreadable one is quarantined.
    pub fn open(file_system: Arc<dyn FileSystem>, owner: &Owner) -> io::Result<(DataDirectory, Vec<String>)> {
        let (label, labels) = (owner.encode_label()?, check_labels(&*file_system, owner)?);
        if let Some((name, _)) = labels.iter().find(|(_, label)| *label == Some(Label::Version1)) {
            return Err(io::Error::other(format!(
                "file {name:?} has storage version 1, so it does not belong to this data directory: move it away"
            )));
        }
        file_system.sync_directory()?;
        let mut expected_sizes = read_manifest(&*file_system);
        // Release 0.2.0 also listed the copies that an operator had made.
        expected_sizes.retain(|name, _| is_final_name(name));
        let (mut files, mut damage) = (BTreeMap::new(), Vec::new());
        let mut unreadable_names = Vec::new();
        for (name, label) in labels.into_iter().filter(|(name, label)| name != manifest::NAME || label.is_none()) {
            let Some(file) = file_system.open_file(&name)? else { continue };
            let (size, expected_size) = (file.get_size()?, expected_sizes.remove(&name).unwrap_or(0));
            if size < expected_size {
                damage.push(format!("{name} has {size} bytes, expected at least {expected_size}"));
            }
            if label.is_none() {
                damage.push(format!("{name} cannot be read"));
                unreadable_names.push(name);
            } else if let Some(salt) = read_salt(&*file)? {
                files.insert(name, TrackedFile::new(salt, size.min(expected_size), true));
            }
        }
        damage.extend(expected_sizes.keys().map(|name| format!("{name} is missing")));
        if !damage.is_empty() {
            quarantine_files(&*file_system, |name| unreadable_names.iter().any(|unreadable| unreadable == name))?;
            files.remove(LOG_ID_FILE);
        }
        let (manifest_lock, loss) = Default::default();
        let shared = Shared { file_system, label, files: Mutex::new(files), manifest_lock, loss };
        shared.update_manifest()?;
        Ok((DataDirectory(Arc::new(shared)), damage))
    }

    /// Quarantines the file `name`, and makes `verify_files` fail. The next start finds the file missing.
    pub fn discard_damaged_file(&self, name: &str) -> io::Result<()> {
        quarantine_files(self, |other| other == name)?;
        self.0
            .loss
            .get_or_init(|| format!("file {name:?} was damaged: start the replica again to repair it from its peers"));
        Ok(())
    }

    /// Fails if, and only if, a file was discarded, or another program has deleted, renamed, truncated or replaced one.
    /// The process must then stop, because its memory no longer describes its disk.
    pub fn verify_files(&self) -> io::Result<()> {
        self.0.verify_files(self.0.select_files(|_, _| true))
    }
}

impl Shared {
    fn select_files(&self, is_selected: impl Fn(&str, &TrackedFile) -> bool) -> Vec<(String, TrackedFile)> {
        let files = self.files.lock().unwrap();
        let selected = files.iter().filter(|(name, tracked)| is_selected(name, tracked));
        selected.map(|(name, tracked)| (name.clone(), *tracked)).collect()
    }

    fn verify_files(&self, files: Vec<(String, TrackedFile)>) -> io::Result<()> {
        for (name, tracked) in files {
            // An I/O error, such as a lack of descriptors, proves no loss.
            let _ = self.verify_file(&name, tracked);
        }
        self.check_no_loss()
    }

    fn check_no_loss(&self) -> io::Result<()> {
        self.loss.get().map_or(Ok(()), |description| Err(io::Error::other(description.clone())))
    }

    fn get_salt(&self, name: &str) -> Option<u64> {
        self.files.lock().unwrap().get(name).map(|tracked| tracked.salt)
    }

    /// This process stops tracking a file before it removes it, so the absence of a tracked file is a loss.
    fn record_presence(&self, name: &str, salt: u64, is_present: bool) -> io::Result<()> {
        if !is_present && self.get_salt(name) == Some(salt) {
            self.loss.get_or_init(|| {
                format!("file {name:?} was deleted, renamed or replaced while the replica was running")
            });
        }
        self.check_no_loss()
    }

    fn verify_file(&self, name: &str, tracked: TrackedFile) -> io::Result<()> {
        let Some(file) = self.file_system.open_file(name)? else {
            return self.record_presence(name, tracked.salt, false);
        };
        let is_present = file.get_size()? >= tracked.minimum_size && read_salt(&*file)? == Some(tracked.salt);
        self.record_presence(name, tracked.salt, is_present)?;
        self.verify_synced_write(name, &*file, tracked)
    }

    /// Detects that `file` has become an older copy of itself. No start could, so this also invalidates the log ID.
    fn verify_synced_write(&self, name: &str, file: &dyn File, tracked: TrackedFile) -> io::Result<()> {
        let Some(write) = tracked.synced_write else { return Ok(()) };
        let mut bytes = [0; WRITE_PREFIX_BYTES];
        let is_present = match file.read_exact_at(&mut bytes, write.offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => false,
            result => result.map(|()| bytes == write.bytes)?,
        };
        if !is_present && self.get_salt(name) == Some(tracked.salt) {
            self.loss.get_or_init(|| {
                let description = format!("file {name:?} was replaced by an older copy while the replica was running");
                match invalidate_log_id(&*self.file_system) {
                    Ok(()) => description,
                    Err(error) => format!("{description}, and {error}"),
                }
            });
        }
        self.check_no_loss()
    }

    /// Precedes each change of a name, so that a directory that has replaced this one keeps its files.
    fn verify_directory(&self) -> io::Result<()> {
        let last = self.files.lock().unwrap().last_key_value().map(|(name, tracked)| (name.clone(), *tracked));
        last.map_or_else(|| self.check_no_loss(), |(name, tracked)| self.verify_file(&name, tracked))
    }

    fn update_manifest(&self) -> io::Result<()> {
        let _guard = self.manifest_lock.lock().unwrap();
        let files = self.files.lock().unwrap().clone();
        let durable_files = files.iter().filter(|(_, tracked)| tracked.is_name_durable);
        write_manifest(&*self.file_system, &self.label, durable_files.map(|(name, file)| (&**name, file.minimum_size)))
    }

    /// Runs `change`, which takes `names` from their files. They leave the manifest first, so that no crash makes them
    /// look lost.
    fn release_names(&self, names: &[&str], change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.verify_directory()?;
        let released = Vec::from_iter(names.iter().filter_map(|&name| self.files.lock().unwrap().remove_entry(name)));
        let result = if released.is_empty() { Ok(()) } else { self.update_manifest() };
        result.and_then(|()| change()).inspect_err(|_| self.files.lock().unwrap().extend(released))
    }
}

impl FileSystem for DataDirectory {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.0.release_names(&[name], || Ok(()))?;
        let file = self.0.file_system.create_file(name)?;
        file.write_all_at(&self.0.label, 0)?;
        Ok(LabeledFile::wrap_file(file, self, name, None))
    }

    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        let (salt, file) = (self.0.get_salt(name), self.0.file_system.open_file(name)?);
        salt.map_or(Ok(()), |salt| self.0.record_presence(name, salt, file.is_some()))?;
        Ok(file.map(|file| LabeledFile::wrap_file(file, self, name, salt)))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.file_system.list_files()
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        debug_assert!(
            is_final_name(destination) || destination.contains('.') || destination.starts_with(SPARE_PREFIX),
            "file {destination:?} would not be tracked: add it to FIXED_NAMES"
        );
        let file = self.0.file_system.open_file(source)?.filter(|_| is_final_name(destination));
        let (salt, minimum_size) = match file {
            Some(file) => (read_salt(&*file)?, file.get_size()?),
            None => (None, 0),
        };
        self.0.release_names(&[source, destination], || self.0.file_system.rename_file(source, destination))?;
        let tracked = salt.map(|salt| TrackedFile::new(salt, minimum_size, false));
        self.0.files.lock().unwrap().extend(tracked.map(|tracked| (destination.to_owned(), tracked)));
        Ok(())
    }

    fn link_file(&self, source: &str, destination: &str) -> io::Result<()> {
        self.0.release_names(&[destination], || self.0.file_system.link_file(source, destination))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.release_names(&[name], || self.0.file_system.remove_file(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        let new_files = self.0.select_files(|_, tracked| !tracked.is_name_durable);
        self.0.file_system.sync_directory()?;
        // There can be thousands of cold files. Only a checkpoint relies on the old ones, and its sync verifies them.
        let has_only_cold_files = !new_files.is_empty() && new_files.iter().all(|(name, _)| is_cold_file_name(name));
        let is_skipped = |name: &str, tracked: &TrackedFile| {
            has_only_cold_files && tracked.is_name_durable && is_cold_file_name(name)
        };
        self.0.verify_files(self.0.select_files(|name, tracked| !is_skipped(name, tracked)))?;
        let mut has_new_name = false;
        for (name, synced) in new_files {
            if let Some(tracked) = self.0.files.lock().unwrap().get_mut(&name)
                && tracked.salt == synced.salt
            {
                has_new_name |= !std::mem::replace(&mut tracked.is_name_durable, true);
            }
        }
        if has_new_name { self.0.update_manifest() } else { Ok(()) }
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.0.file_system.get_available_bytes()
    }

    fn generate_salt(&self) -> u64 {
        self.0.file_system.generate_salt()
    }

    fn is_deterministic(&self) -> bool {
        self.0.file_system.is_deterministic()
    }
}

/// The part of a file that follows its label.
struct LabeledFile {
    file: Box<dyn File>,
    directory: Arc<Shared>,
    name: String,
    /// `None` if the file was not tracked when it was opened.
    salt: Option<u64>,
    last_write: Mutex<Option<WritePrefix>>,
}

impl LabeledFile {
    fn wrap_file(file: Box<dyn File>, directory: &DataDirectory, name: &str, salt: Option<u64>) -> Box<dyn File> {
        let (directory, name) = (directory.0.clone(), name.to_owned());
        Box::new(LabeledFile { file, directory, name, salt, last_write: Mutex::default() })
    }

    /// Fails unless the disk answers a read of the label.
    fn probe_disk(&self) -> io::Result<()> {
        self.file.evict_cache()?;
        read_prefix(&*self.file).map(drop)
    }
}

impl File for LabeledFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.file.get_size()?.saturating_sub(LABEL_BYTES as u64))
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        // A truncated file may end inside its label.
        if buffer.is_empty() {
            return Ok(());
        }
        let mut read_range = || self.file.read_exact_at(buffer, offset + LABEL_BYTES as u64);
        match read_range() {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => self.probe_disk()?,
            result => return result,
        }
        let Err(error) = read_range() else { return Ok(()) };
        self.probe_disk()?;
        Err(io::Error::new(io::ErrorKind::InvalidData, error))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.directory.check_no_loss()?;
        let offset = offset + LABEL_BYTES as u64;
        *self.last_write.lock().unwrap() = bytes.first_chunk().map(|&bytes| WritePrefix { offset, bytes });
        self.file.write_all_at(bytes, offset)
    }

    fn truncate_unlinked(&self, size: u64) -> io::Result<()> {
        self.file.truncate_unlinked(size + LABEL_BYTES as u64)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()?;
        let Some(salt) = self.salt else { return self.directory.check_no_loss() };
        // A copy of another file over this one keeps the inode, and changes the salt.
        let is_present = self.file.has_original_name()? && read_salt(&*self.file)? == Some(salt);
        self.directory.record_presence(&self.name, salt, is_present)?;
        let last_write = self.last_write.lock().unwrap().take();
        let previous = match self.directory.files.lock().unwrap().get_mut(&self.name) {
            Some(tracked) if tracked.salt == salt => {
                let synced_write = last_write.or(tracked.synced_write);
                std::mem::replace(tracked, TrackedFile { synced_write, ..*tracked })
            }
            _ => return Ok(()),
        };
        self.directory.verify_synced_write(&self.name, &*self.file, previous)
    }

    fn evict_cache(&self) -> io::Result<()> {
        self.file.evict_cache()
    }

    fn has_original_name(&self) -> io::Result<bool> {
        self.file.has_original_name()
    }
}
