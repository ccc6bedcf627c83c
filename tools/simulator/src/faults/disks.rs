//! The faults that lose the contents of a disk, or put foreign files on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_disk::{COLD_FILE_PREFIX, FileSystem, MemoryFileSystem};
use latchdb_replica::{Replica, initialize_data_directory};

use super::{Action, FaultInjector, FaultKind};
use crate::cluster::{Cluster, NodeIndex};
use crate::durability::write_file;
use crate::time::Micros;
use crate::violation::{Violation, ensure};

const MAX_DISK_COPY_COUNT: usize = 4;

impl FaultInjector {
    /// With `is_allowed`, the present nodes may lose disk contents from now on. Nodes that join later may not.
    pub fn allow_disk_loss(&mut self, cluster: &Cluster, is_allowed: bool) {
        self.disk_copies = cluster.list_nodes().filter(|_| is_allowed).map(|node| (node, Vec::new())).collect();
        cluster.list_nodes().for_each(|node| self.copy_disk(cluster, node));
    }

    /// Keeps the present state of the disk of `node` for a rollback.
    pub(super) fn copy_disk(&mut self, cluster: &Cluster, node: NodeIndex) {
        if let Some(copies) = self.disk_copies.get_mut(&node).filter(|copies| copies.len() < MAX_DISK_COPY_COUNT)
            && self.options.kinds.iter().any(|enabled| enabled.0 == FaultKind::DiskRollback)
        {
            copies.push(cluster.get_node(node).disk.clone_disk());
        }
    }

    /// Wipes the disk of `node`. For the rest of the fault phase, wipes follow repairs even if the swarm omits them.
    pub fn begin_successive_disk_losses(&mut self, cluster: &mut Cluster, node: NodeIndex) -> Result<(), Violation> {
        self.is_wipe_forced = true;
        self.inject_disk_loss(cluster, node, FaultKind::DiskWipe, 1)
    }

    /// Often loses the next disk of the region of `node` at once, since the replicas report that they can survive it.
    pub fn handle_repair(&mut self, cluster: &mut Cluster, node: NodeIndex) -> Result<(), Violation> {
        let kinds = self.options.kinds.iter().map(|enabled| enabled.0).filter(|kind| kind.is_disk_loss());
        if self.phase_end > 0
            && let Some(kind) = self.random.choose_from(kinds.chain(self.is_wipe_forced.then_some(FaultKind::DiskWipe)))
            && let Some(next) = self.random.choose_from(cluster.list_region_nodes(cluster.get_region(node)))
            && self.random.draw_percent(70)
        {
            cluster.coverage.count_event("disk.loss_right_after_repair");
            let duration = self.random.draw_logarithmic(1..=self.options.max_duration);
            self.inject_disk_loss(cluster, next, kind, duration)?;
        }
        Ok(())
    }

    /// Damages the disk of `node`, or that of the unrepaired node of its region if it has one.
    pub(super) fn inject_disk_loss(
        &mut self,
        cluster: &mut Cluster,
        node: NodeIndex,
        kind: FaultKind,
        duration: Micros,
    ) -> Result<(), Violation> {
        let region = cluster.get_region(node);
        let node = cluster.list_unrepaired_nodes().find(|&other| cluster.is_repaired_by(other, region)).unwrap_or(node);
        if !self.disk_copies.contains_key(&node) || cluster.get_node(node).is_lost {
            return Ok(());
        }
        self.lose_disk_contents(cluster, node, kind, duration)
    }

    /// Damages the disk of `node` whatever the fault model allows, and restarts its process after `duration`.
    pub fn lose_disk_contents(
        &mut self,
        cluster: &mut Cluster,
        node: NodeIndex,
        kind: FaultKind,
        duration: Micros,
    ) -> Result<(), Violation> {
        cluster.trace_event(node, || format!("DISK {kind:?}"));
        self.repair_disk(cluster, node);
        match kind {
            FaultKind::DeletedDataDirectory => self.schedule_action(cluster, duration, Action::Restart(node)),
            _ => self.stop_node(cluster, node, duration)?,
        }
        cluster.damage_disk(node, |disk| match kind {
            FaultKind::BitFlip => {
                let name = disk.flip_random_bit(self.random.choose_item(&["log-", "checkpoint", ""]));
                // A start reads no block of a cold file, so this skips ahead to when the replica has discarded it.
                if let Some(name) = name.filter(|name| name.starts_with(COLD_FILE_PREFIX)) {
                    disk.remove_file(&name).and_then(|()| disk.sync_directory()).expect("the disk has no faults");
                }
            }
            FaultKind::DiskRollback => {
                let copies = &self.disk_copies[&node];
                *disk = Arc::new(copies[self.random.draw_index(copies.len())].clone_disk());
                disk.lose_power();
            }
            FaultKind::DeletedDataDirectory => delete_files(disk).expect("a disk without faults can be emptied"),
            _ => *disk = Arc::new(MemoryFileSystem::new(self.random.draw_u64())),
        });
        // A copy has the faults that its disk had.
        self.repair_disk(cluster, node);
        Ok(())
    }

    /// Starts a replica on a copy of the disk of `node` that does not match its configuration.
    pub(super) fn check_foreign_start(
        &mut self,
        cluster: &mut Cluster,
        node: NodeIndex,
        kind: FaultKind,
    ) -> Result<(), Violation> {
        let source = if kind == FaultKind::FileOfOtherReplica { self.choose_node(cluster) } else { node };
        let mut options = cluster.build_start_options(node, 0);
        let state = cluster.get_node(source);
        // A corrupt file may name no replica.
        let files = state.contents.list_data_files().filter(|_| state.disk_losses.is_empty());
        let Some(name) = self.random.choose_from(files) else { return Ok(()) };
        let mut disk = Arc::new(MemoryFileSystem::new(0));
        cluster.get_node(node).disk.visit_durable_files(|name, _, bytes| write_file(&disk, name, bytes));
        match kind {
            FaultKind::FileOfOtherReplica if source == node => return Ok(()),
            FaultKind::FileOfOtherReplica => {}
            FaultKind::FileOfOtherCluster => {
                options.genesis.cluster_id.0 ^= 1;
                disk = Arc::new(MemoryFileSystem::new(0));
                initialize_data_directory(disk.clone(), &options.genesis, &options.name)
                    .expect("an empty disk without faults can be initialized");
            }
            _ if self.random.draw_percent(50) => options.genesis.members.swap(0, 1),
            _ => options.genesis.schema.insert_str(0, "[keyspaces.added]\ntype = \"set\"\n"),
        }
        write_file(&disk, name, &read_files(&state.disk)[name]);
        let files = read_files(&disk);
        let is_started = Replica::start(options, disk.clone(), 0).is_ok();
        ensure!(!is_started, "foreign_file_accepted", "n{node} starts despite {kind:?}, with {name} of n{source}");
        disk.sync_directory().expect("a disk without faults can be synced");
        let remaining_files = read_files(&disk);
        let changed = files.iter().find(|&(name, bytes)| remaining_files.get(name) != Some(bytes)).map(|file| file.0);
        ensure!(changed.is_none(), "foreign_file_changed", "n{node} refuses {kind:?}, but changes {changed:?}");
        cluster.coverage.count_event("check.foreign_start_refused");
        Ok(())
    }
}

fn delete_files(disk: &MemoryFileSystem) -> std::io::Result<()> {
    disk.list_files()?.iter().try_for_each(|name| disk.remove_file(name))?;
    disk.sync_directory()
}

fn read_files(disk: &MemoryFileSystem) -> BTreeMap<String, Vec<u8>> {
    let mut files = BTreeMap::new();
    disk.visit_durable_files(|name, _, bytes| drop(files.insert(name.to_owned(), bytes.to_vec())));
    files
}
