//! The files of one replica. This module owns two invariants:
//!
//! - Every file names its owner, and a directory with a file of another owner is neither opened nor changed.
//! - A sync succeeds only if a restart would find the file. Once another program has deleted, renamed or replaced a
//!   file, every later operation fails.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};

use crate::header::Header;
use crate::label::{LABEL_BYTES, Label, Owner, read_prefix};
use crate::manifest::{self, read_manifest, write_manifest};
use crate::segment_pool::SPARE_PREFIX;
use crate::{File, FileSystem, checkpoint};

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

#[derive(Clone, Copy, PartialEq, Eq)]
struct TrackedFile {
    /// Distinguishes the file from any other of the same name.
    salt: u64,
    minimum_size: u64,
    is_name_durable: bool,
}

/// Excludes spares, partial files and whatever else an operator keeps here, none of which is ever read.
fn is_final_name(name: &str) -> bool {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
    name.bytes().all(is_allowed) && !name.starts_with(SPARE_PREFIX)
}

fn read_salt(file: &dyn File) -> io::Result<Option<u64>> {
    Ok(read_prefix(file)?.get(LABEL_BYTES..).and_then(Header::decode).map(|header| header.salt))
}

/// Returns the label of each file, or `None` for a checkpoint that cannot be read. Fails if a file has another owner.
pub(crate) fn check_labels(file_system: &dyn FileSystem, owner: &Owner) -> io::Result<Vec<(String, Option<Label>)>> {
    let mut labels = Vec::new();
    for name in file_system.list_files()?.into_iter().filter(|name| is_final_name(name)) {
        let Some(file) = file_system.open_file(&name)? else { continue };
        let label = match read_prefix(&*file) {
            Err(_) if name == checkpoint::NAME => None,
            prefix => Some(Label::decode(&name, &prefix?)?),
        };
        if let Some(Label::Owner(actual)) = &label {
            actual.check_equal(owner, &name)?;
        }
        labels.push((name, label));
    }
    Ok(labels)
}

impl DataDirectory {
    /// Fails, and changes nothing, unless every file belongs to `owner`. Also returns a description of each file that
    /// has been deleted or truncated since the last run, or cannot be read.
    pub fn open(file_system: Arc<dyn FileSystem>, owner: &Owner) -> io::Result<(DataDirectory, Vec<String>)> {
        let (label, labels) = (owner.encode_label()?, check_labels(&*file_system, owner)?);
        if let Some((name, _)) = labels.iter().find(|(_, label)| *label == Some(Label::Version1)) {
            return Err(io::Error::other(format!(
                "file {name:?} has storage version 1, so it does not belong to this data directory: move it away"
            )));
        }
        file_system.sync_directory()?;
        let mut expected_sizes = read_manifest(&*file_system);
        let (mut files, mut damage) = (BTreeMap::new(), Vec::new());
        for (name, label) in labels.into_iter().filter(|(name, _)| name != manifest::NAME) {
            let Some(file) = file_system.open_file(&name)? else { continue };
            let (size, expected_size) = (file.get_size()?, expected_sizes.remove(&name).unwrap_or(0));
            if size < expected_size {
                damage.push(format!("{name} has {size} bytes, expected at least {expected_size}"));
            }
            if label.is_none() {
                file_system.remove_file(&name)?;
                damage.push(format!("{name} cannot be read"));
            } else if let Some(salt) = read_salt(&*file)? {
                files.insert(name, TrackedFile { salt, minimum_size: size.min(expected_size), is_name_durable: true });
            }
        }
        damage.extend(expected_sizes.keys().map(|name| format!("{name} is missing")));
        let (manifest_lock, loss) = Default::default();
        let shared = Shared { file_system, label, files: Mutex::new(files), manifest_lock, loss };
        shared.update_manifest()?;
        Ok((DataDirectory(Arc::new(shared)), damage))
    }

    /// Removes the file `name`, and makes `verify_files` fail. The next start finds the file missing.
    pub fn discard_damaged_file(&self, name: &str) -> io::Result<()> {
        self.remove_file(name)?;
        self.sync_directory()?;
        self.0
            .loss
            .get_or_init(|| format!("file {name:?} was damaged: start the replica again to repair it from its peers"));
        Ok(())
    }

    /// Fails if, and only if, a file was discarded, or another program has deleted, renamed, truncated or replaced one.
    /// The process must then stop, because its memory no longer describes its disk.
    pub fn verify_files(&self) -> io::Result<()> {
        let files = self.0.files.lock().unwrap().clone();
        for (name, tracked) in files {
            // An I/O error, such as a lack of descriptors, proves no loss.
            let _ = self.0.verify_file(&name, tracked);
        }
        self.0.check_no_loss()
    }
}

impl Shared {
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
        let is_present = match self.file_system.open_file(name)? {
            Some(file) => file.get_size()? >= tracked.minimum_size && read_salt(&*file)? == Some(tracked.salt),
            None => false,
        };
        self.record_presence(name, tracked.salt, is_present)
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
        Ok(Box::new(LabeledFile { file, directory: self.0.clone(), name: name.to_owned(), salt: None }))
    }

    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        let (salt, file) = (self.0.get_salt(name), self.0.file_system.open_file(name)?);
        salt.map_or(Ok(()), |salt| self.0.record_presence(name, salt, file.is_some()))?;
        Ok(file.map(|file| Box::new(LabeledFile { file, directory: self.0.clone(), name: name.to_owned(), salt }) as _))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.file_system.list_files()
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let file = self.0.file_system.open_file(source)?.filter(|_| is_final_name(destination));
        let (salt, minimum_size) = match file {
            Some(file) => (read_salt(&*file)?, file.get_size()?),
            None => (None, 0),
        };
        self.0.release_names(&[source, destination], || self.0.file_system.rename_file(source, destination))?;
        let tracked = salt.map(|salt| TrackedFile { salt, minimum_size, is_name_durable: false });
        self.0.files.lock().unwrap().extend(tracked.map(|tracked| (destination.to_owned(), tracked)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.release_names(&[name], || self.0.file_system.remove_file(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        let synced_files = self.0.files.lock().unwrap().clone();
        self.0.file_system.sync_directory()?;
        self.verify_files()?;
        let mut has_new_name = false;
        for (name, tracked) in self.0.files.lock().unwrap().iter_mut() {
            if !tracked.is_name_durable && synced_files.get(name) == Some(tracked) {
                (tracked.is_name_durable, has_new_name) = (true, true);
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
}

impl File for LabeledFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.file.get_size()?.saturating_sub(LABEL_BYTES as u64))
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        // A truncated file may end inside its label.
        if buffer.is_empty() { Ok(()) } else { self.file.read_exact_at(buffer, offset + LABEL_BYTES as u64) }
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.directory.check_no_loss()?;
        self.file.write_all_at(bytes, offset + LABEL_BYTES as u64)
    }

    fn truncate_unlinked(&self, size: u64) -> io::Result<()> {
        self.file.truncate_unlinked(size + LABEL_BYTES as u64)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()?;
        let Some(salt) = self.salt else { return self.directory.check_no_loss() };
        // A copy over an existing file keeps the inode, and changes the salt.
        let is_present = self.file.has_original_name()? && read_salt(&*self.file)? == Some(salt);
        self.directory.record_presence(&self.name, salt, is_present)
    }

    fn evict_cache(&self) -> io::Result<()> {
        self.file.evict_cache()
    }

    fn has_original_name(&self) -> io::Result<bool> {
        self.file.has_original_name()
    }
}
