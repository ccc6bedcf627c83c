//! An in-memory data directory with seeded disk faults, for tests and the simulator.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{File, FileSystem, PARITY_MARKER};

/// The unit in which a write tears. It is far below a real sector, so that short records tear too.
const SECTOR_BYTES: usize = 16;

type InodeNumber = u64;

#[derive(Clone, Default)]
struct Inode {
    /// What reads return.
    cached: Vec<u8>,
    /// What is certain to survive a power loss.
    durable: Vec<u8>,
    /// Counts the changes of `durable`.
    version: u64,
    unsynced_writes: Vec<(usize, Vec<u8>)>,
    /// Whether `cached` holds writes that a failed sync has dropped.
    has_lost_writes: bool,
    unreadable_offset: Option<usize>,
    handle_count: usize,
}

fn apply_write(contents: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    contents.resize(contents.len().max(end), 0);
    contents[offset..end].copy_from_slice(bytes);
}

impl Inode {
    /// Drops each unsynced write, persists it, or persists a random subset of its sectors.
    fn tear_unsynced_writes(&mut self, random: &mut ChaCha8Rng) {
        for (offset, bytes) in self.unsynced_writes.drain(..) {
            let probability = [0.0, 1.0, 0.5, 0.9][random.random_range(0..4)];
            for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                if random.random_bool(probability) {
                    apply_write(&mut self.durable, offset + index * SECTOR_BYTES, sector);
                    self.version += 1;
                }
            }
        }
    }

    fn reload_cache(&mut self) {
        self.cached.clone_from(&self.durable);
        for (offset, bytes) in &self.unsynced_writes {
            apply_write(&mut self.cached, *offset, bytes);
        }
        self.has_lost_writes = false;
    }
}

/// An atomic change to the directory: a creation, a removal, or both for a rename.
#[derive(Clone)]
struct DirectoryChange {
    removed: Option<String>,
    added: Option<(String, InodeNumber)>,
}

impl DirectoryChange {
    fn apply_to(&self, entries: &mut BTreeMap<String, InodeNumber>) {
        if let Some(name) = &self.removed {
            entries.remove(name);
        }
        if let Some((name, number)) = &self.added {
            // An earlier rename may have been lost, and a file has only one name.
            entries.retain(|_, existing| existing != number);
            entries.insert(name.clone(), *number);
        }
    }
}

#[derive(Clone)]
struct State {
    inodes: BTreeMap<InodeNumber, Inode>,
    next_inode_number: InodeNumber,
    entries: BTreeMap<String, InodeNumber>,
    durable_entries: BTreeMap<String, InodeNumber>,
    unsynced_changes: Vec<DirectoryChange>,
    /// A file handle is valid only in the boot that opened it.
    boot_count: u64,
    random: ChaCha8Rng,
    is_sync_failing: bool,
    is_full: bool,
    /// The number of reads that succeed before the next outage, and the number that then fail.
    read_outage: (u64, u64),
    available_bytes: u64,
    remaining_operation_count: Option<u64>,
}

impl State {
    fn begin_mutation(&mut self) -> io::Result<()> {
        match &mut self.remaining_operation_count {
            Some(0) => return Err(io::Error::other("simulated crash")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }

    fn begin_read(&mut self) -> io::Result<()> {
        match &mut self.read_outage {
            (_, 0) => {}
            (0, failure_count) => {
                *failure_count -= 1;
                return Err(io::Error::other("simulated read outage"));
            }
            (success_count, _) => *success_count -= 1,
        }
        Ok(())
    }

    fn check_space(&self) -> io::Result<()> {
        if self.is_full { Err(io::Error::new(ErrorKind::StorageFull, "simulated full disk")) } else { Ok(()) }
    }

    fn check_sync(&self) -> io::Result<()> {
        if self.is_sync_failing { Err(io::Error::other("simulated fsync failure")) } else { Ok(()) }
    }

    fn change_directory(&mut self, change: DirectoryChange) {
        change.apply_to(&mut self.entries);
        self.unsynced_changes.push(change);
    }

    /// Call only when `entries` equals `durable_entries`.
    fn free_unlinked_inodes(&mut self) {
        let entries = &self.entries;
        self.inodes.retain(|number, inode| inode.handle_count > 0 || entries.values().any(|linked| linked == number));
    }

    fn invalidate_handles(&mut self) {
        self.boot_count += 1;
        self.inodes.values_mut().for_each(|inode| inode.handle_count = 0);
    }
}

/// A data directory in memory. Equal seeds and equal calls give equal results.
pub struct MemoryFileSystem {
    state: Arc<Mutex<State>>,
}

fn lock_state(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().unwrap_or_else(|error| error.into_inner())
}

impl MemoryFileSystem {
    pub fn new(seed: u64) -> MemoryFileSystem {
        MemoryFileSystem::from_state(State {
            inodes: BTreeMap::new(),
            next_inode_number: 0,
            entries: BTreeMap::new(),
            durable_entries: BTreeMap::new(),
            unsynced_changes: Vec::new(),
            boot_count: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            is_sync_failing: false,
            is_full: false,
            read_outage: (0, 0),
            available_bytes: u64::MAX,
            remaining_operation_count: None,
        })
    }

    fn from_state(state: State) -> MemoryFileSystem {
        MemoryFileSystem { state: Arc::new(Mutex::new(state)) }
    }

    /// Returns an independent copy, unsynced state and injected faults included. Starting a replica on it later
    /// simulates a disk rollback.
    pub fn clone_disk(&self) -> MemoryFileSystem {
        let mut state = lock_state(&self.state).clone();
        state.invalidate_handles();
        state.random = ChaCha8Rng::seed_from_u64(state.random.random());
        MemoryFileSystem::from_state(state)
    }

    /// Drops, keeps or tears each unsynced write, and drops or keeps each unsynced directory change. Open files become
    /// invalid, and `crash_after_operations` is cancelled.
    pub fn lose_power(&self) {
        let state = &mut *lock_state(&self.state);
        for change in state.unsynced_changes.drain(..) {
            if state.random.random_bool(0.5) {
                change.apply_to(&mut state.durable_entries);
            }
        }
        state.entries.clone_from(&state.durable_entries);
        state.invalidate_handles();
        state.free_unlinked_inodes();
        for inode in state.inodes.values_mut() {
            if inode.has_lost_writes || !inode.unsynced_writes.is_empty() {
                inode.tear_unsynced_writes(&mut state.random);
                inode.reload_cache();
            }
        }
        state.remaining_operation_count = None;
    }

    /// With `Some(count)`, every mutating operation after the next `count` fails and has no effect.
    pub fn crash_after_operations(&self, operation_count: Option<u64>) {
        lock_state(&self.state).remaining_operation_count = operation_count;
    }

    /// While set, every sync fails. As on Linux, the affected writes stay readable but may never reach the disk.
    pub fn set_sync_failing(&self, is_failing: bool) {
        lock_state(&self.state).is_sync_failing = is_failing;
    }

    /// While set, creating or extending a file fails.
    pub fn set_full(&self, is_full: bool) {
        lock_state(&self.state).is_full = is_full;
    }

    /// Sets the result of `get_available_bytes`. It limits no write.
    pub fn set_available_bytes(&self, available_bytes: u64) {
        lock_state(&self.state).available_bytes = available_bytes;
    }

    /// Makes every read of the byte at `offset` of the existing file `name` fail, as a bad sector does.
    pub fn set_unreadable_offset(&self, name: &str, offset: usize) {
        let state = &mut *lock_state(&self.state);
        state.inodes.entry(state.entries[name]).and_modify(|inode| inode.unreadable_offset = Some(offset));
    }

    /// Lets the next `success_count` reads of any file succeed, and makes the `failure_count` reads after them fail.
    pub fn schedule_read_outage(&self, success_count: u64, failure_count: u64) {
        lock_state(&self.state).read_outage = (success_count, failure_count);
    }

    /// Passes the name, the version and the contents of each file that is certain to survive a power loss to `visit`. On
    /// one disk, equal versions imply equal contents.
    pub fn visit_durable_files(&self, mut visit: impl FnMut(&str, (u64, u64), &[u8])) {
        let state = lock_state(&self.state);
        for (name, number) in &state.durable_entries {
            let inode = &state.inodes[number];
            visit(name, (*number, inode.version), &inode.durable);
        }
    }

    /// Flips one bit of a file on the disk. Returns `false` if the file has no durable byte at `offset`.
    pub fn flip_bit(&self, name: &str, offset: usize, bit_index: u32) -> bool {
        let state = &mut *lock_state(&self.state);
        let Some(inode) = state.entries.get(name).and_then(|number| state.inodes.get_mut(number)) else { return false };
        let Some(byte) = inode.durable.get_mut(offset) else { return false };
        *byte ^= 1 << bit_index;
        inode.version += 1;
        inode.reload_cache();
        true
    }

    /// Like `flip_bit`, and also invalidates the parity that could restore the bit. A second call undoes the first.
    pub fn flip_bit_and_parity(&self, name: &str, offset: usize, bit_index: u32) -> bool {
        let marker_offset = {
            let state = lock_state(&self.state);
            let bytes = state.entries.get(name).map_or(&[][..], |number| &state.inodes[number].durable);
            (offset..bytes.len()).find(|&start| bytes[start..].starts_with(PARITY_MARKER))
        };
        marker_offset.is_none_or(|marker_offset| self.flip_bit(name, marker_offset + PARITY_MARKER.len(), 0))
            && self.flip_bit(name, offset, bit_index)
    }

    /// Flips a random bit, outside trailing zeros, of a random file whose name starts with `name_prefix`. Returns the
    /// name, or `None` if there is no such bit.
    pub fn flip_random_bit(&self, name_prefix: &str) -> Option<String> {
        let (name, offset, bit_index) = {
            let state = &mut *lock_state(&self.state);
            let candidates: Vec<_> = (state.entries.iter())
                .filter(|(name, _)| name.starts_with(name_prefix))
                .filter_map(|(name, number)| Some((name, state.inodes[number].durable.iter().rposition(|&x| x != 0)?)))
                .collect();
            let (name, last_offset) = *candidates.get(state.random.random_range(0..candidates.len().max(1)))?;
            (name.clone(), state.random.random_range(0..=last_offset), state.random.random_range(0..8))
        };
        self.flip_bit(&name, offset, bit_index).then_some(name)
    }

    fn open_inode(&self, state: &mut State, name: &str, number: InodeNumber) -> Box<dyn File> {
        state.inodes.entry(number).or_default().handle_count += 1;
        Box::new(MemoryFile { state: self.state.clone(), name: name.into(), number, boot_count: state.boot_count })
    }
}

impl FileSystem for MemoryFileSystem {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn File>> {
        let state = &mut *lock_state(&self.state);
        state.begin_mutation()?;
        state.check_space()?;
        let number = state.next_inode_number;
        state.next_inode_number += 1;
        state.change_directory(DirectoryChange { removed: None, added: Some((name.into(), number)) });
        Ok(self.open_inode(state, name, number))
    }

    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        let state = &mut *lock_state(&self.state);
        Ok(state.entries.get(name).copied().map(|number| self.open_inode(state, name, number)))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(lock_state(&self.state).entries.keys().cloned().collect())
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let state = &mut *lock_state(&self.state);
        state.begin_mutation()?;
        let number = *state.entries.get(source).ok_or(ErrorKind::NotFound)?;
        let change = DirectoryChange { removed: Some(source.into()), added: Some((destination.into(), number)) };
        state.change_directory(change);
        Ok(())
    }

    /// An inode has one name here, so `destination` gets a copy of it.
    fn link_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let state = &mut *lock_state(&self.state);
        state.begin_mutation()?;
        state.check_space()?;
        let inode = state.inodes[state.entries.get(source).ok_or(ErrorKind::NotFound)?].clone();
        let number = state.next_inode_number;
        state.next_inode_number += 1;
        state.inodes.insert(number, Inode { handle_count: 0, ..inode });
        state.change_directory(DirectoryChange { removed: None, added: Some((destination.into(), number)) });
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let state = &mut *lock_state(&self.state);
        state.begin_mutation()?;
        if state.entries.contains_key(name) {
            state.change_directory(DirectoryChange { removed: Some(name.into()), added: None });
        }
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let state = &mut *lock_state(&self.state);
        state.begin_mutation()?;
        state.check_sync()?;
        for change in state.unsynced_changes.drain(..) {
            change.apply_to(&mut state.durable_entries);
        }
        state.free_unlinked_inodes();
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let state = lock_state(&self.state);
        Ok(if state.is_full { 0 } else { state.available_bytes })
    }

    fn generate_salt(&self) -> u64 {
        lock_state(&self.state).random.random()
    }

    fn is_deterministic(&self) -> bool {
        true
    }
}

struct MemoryFile {
    state: Arc<Mutex<State>>,
    name: String,
    number: InodeNumber,
    boot_count: u64,
}

impl MemoryFile {
    fn lock_valid_state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = lock_state(&self.state);
        if state.boot_count != self.boot_count {
            return Err(io::Error::other("the file was opened before a simulated power loss"));
        }
        Ok(state)
    }

    fn get_inode<'a>(&self, inodes: &'a mut BTreeMap<InodeNumber, Inode>) -> &'a mut Inode {
        inodes.get_mut(&self.number).expect("an inode with a valid handle is never freed")
    }
}

impl File for MemoryFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.lock_valid_state()?.inodes[&self.number].cached.len() as u64)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = self.lock_valid_state()?;
        state.begin_read()?;
        let range = offset as usize..offset as usize + buffer.len();
        let inode = &state.inodes[&self.number];
        if inode.unreadable_offset.is_some_and(|unreadable| range.contains(&unreadable)) {
            return Err(io::Error::other("simulated read error"));
        }
        buffer.copy_from_slice(inode.cached.get(range).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let state = &mut *self.lock_valid_state()?;
        state.begin_mutation()?;
        let offset = offset as usize;
        if offset + bytes.len() > state.inodes[&self.number].cached.len() {
            state.check_space()?;
        }
        let inode = self.get_inode(&mut state.inodes);
        // A disk replaces a bad sector when it is written.
        inode.unreadable_offset.take_if(|unreadable| (offset..offset + bytes.len()).contains(unreadable));
        apply_write(&mut inode.cached, offset, bytes);
        inode.unsynced_writes.push((offset, bytes.to_vec()));
        Ok(())
    }

    fn truncate_unlinked(&self, _size: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let state = &mut *self.lock_valid_state()?;
        state.begin_mutation()?;
        let result = state.check_sync();
        let inode = self.get_inode(&mut state.inodes);
        if result.is_err() {
            inode.has_lost_writes = true;
            inode.tear_unsynced_writes(&mut state.random);
        }
        for (offset, bytes) in inode.unsynced_writes.drain(..) {
            apply_write(&mut inode.durable, offset, &bytes);
            inode.version += 1;
        }
        result
    }

    fn evict_cache(&self) -> io::Result<()> {
        let state = &mut *self.lock_valid_state()?;
        let inode = self.get_inode(&mut state.inodes);
        if inode.has_lost_writes {
            inode.reload_cache();
        }
        Ok(())
    }

    fn has_original_name(&self) -> io::Result<bool> {
        Ok(self.lock_valid_state()?.entries.get(&self.name) == Some(&self.number))
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        if let Ok(mut state) = self.lock_valid_state() {
            self.get_inode(&mut state.inodes).handle_count -= 1;
        }
    }
}
