//! Damages cold files beyond their parity, and follows each damaged file until its replica has discarded or replaced it.

use std::ops::Range;

use latchdb_disk::{COLD_FILE_PREFIX, FileSystem, LABEL_BYTES, MemoryFileSystem};
use latchdb_replica::Replica;

use super::{Cluster, NodeIndex};

/// Bytes that are in the first block of any cold file: its checksum, its lengths and its first data. A start reads no block.
const FIRST_BLOCK_OFFSETS: Range<usize> = LABEL_BYTES + 48..LABEL_BYTES + 64;

pub struct ColdDamage {
    file_name: String,
    /// The version of the damaged file, since a later one can have the same name.
    version: (u64, u64),
    offset: usize,
    bit_index: u32,
}

impl ColdDamage {
    /// A deleted file stays durable until its directory is synced.
    fn is_present(&self, disk: &MemoryFileSystem) -> bool {
        find_version(disk, &self.file_name) == Some(self.version)
            && disk.list_files().is_ok_and(|names| names.contains(&self.file_name))
    }
}

fn find_version(disk: &MemoryFileSystem, file_name: &str) -> Option<(u64, u64)> {
    let mut found = None;
    disk.visit_durable_files(|name, version, _| found = found.or((name == file_name).then_some(version)));
    found
}

pub fn reports_cold_damage(replica: &Replica) -> bool {
    replica.get_status(None).alarms.iter().any(|alarm| alarm.contains("the keys in that block are unavailable"))
}

impl Cluster {
    /// Returns the name of each undamaged cold file of `node`.
    fn list_intact_cold_files(&self, node: NodeIndex) -> Vec<String> {
        let (state, mut files) = (&self.nodes[node], Vec::new());
        state.disk.visit_durable_files(|name, _, bytes| {
            let is_intact = state.cold_damage.iter().all(|damage| damage.file_name != name);
            if name.starts_with(COLD_FILE_PREFIX) && is_intact && bytes.len() >= FIRST_BLOCK_OFFSETS.end {
                files.push(name.to_owned());
            }
        });
        files
    }

    fn flip_cold_bit(&mut self, node: NodeIndex, file_name: String) {
        let offset = FIRST_BLOCK_OFFSETS.start + self.random.draw_index(FIRST_BLOCK_OFFSETS.len());
        let (disk, bit_index) = (self.nodes[node].disk.clone(), self.random.draw_index(8) as u32);
        if disk.flip_bit_and_parity(&file_name, offset, bit_index) {
            self.trace_event(node, || format!("DISK bit {bit_index} of byte {offset} of {file_name}"));
            self.coverage.count_event("disk.damaged_cold_file");
            let version = find_version(&disk, &file_name).expect("the file is durable");
            self.nodes[node].cold_damage.push(ColdDamage { file_name, version, offset, bit_index });
        }
    }

    /// Flips one bit of a block of one cold file of `node`, if it has any.
    pub fn damage_random_cold_bit(&mut self, node: NodeIndex) {
        if let Some(file_name) = self.random.choose_from(&self.list_intact_cold_files(node)) {
            self.flip_cold_bit(node, file_name.clone());
        }
    }

    pub fn damage_first_cold_blocks(&mut self, node: NodeIndex) {
        for file_name in self.list_intact_cold_files(node) {
            self.flip_cold_bit(node, file_name);
        }
    }

    /// Undoes the damage of the files that `node` still has.
    pub fn restore_cold_bits(&mut self, node: NodeIndex) {
        let state = &self.nodes[node];
        for damage in state.cold_damage.iter().filter(|damage| damage.is_present(&state.disk)) {
            state.disk.flip_bit_and_parity(&damage.file_name, damage.offset, damage.bit_index);
        }
    }

    /// Returns the nodes whose server would exit because it has discarded a damaged file. The others forget the damage
    /// of the files that are gone.
    pub fn poll_cold_discards(&mut self) -> Vec<NodeIndex> {
        let mut nodes = Vec::new();
        for (node, state) in self.nodes.iter_mut().enumerate().filter(|(_, state)| !state.cold_damage.is_empty()) {
            let Some(process) = &state.process else { continue };
            if process.checkpoint_worker.get_directory().verify_files().is_err() {
                self.coverage.count_event("disk.discarded_cold_file");
                nodes.push(node);
            } else if !reports_cold_damage(&process.replica) {
                state.cold_damage.retain(|damage| damage.is_present(&state.disk));
            }
        }
        nodes
    }
}
