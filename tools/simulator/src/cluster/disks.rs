//! Follows the durable contents of the disks, and compares them with what the replicas report.

use std::sync::Arc;

use latchdb_command::admin::{MemberStatus, Redundancy};
use latchdb_disk::MemoryFileSystem;

use super::{Cluster, NodeIndex, Notice};
use crate::durability::{DiskContents, DiskLoss, check_copies, get_stream_region, has_removed, is_batch_stored_twice};
use crate::violation::{Violation, ensure};

impl Cluster {
    /// Call after every operation on the disk of `node`.
    pub(super) fn read_disk(&mut self, node: NodeIndex) -> Result<(), Violation> {
        let state = &mut self.nodes[node];
        if self.processor_model.is_some() || !state.contents.read_disk(&state.disk) {
            return Ok(());
        }
        self.check_applied_copies("single_copy")
    }

    fn check_applied_copies(&self, check: &'static str) -> Result<(), Violation> {
        check_copies(&self.nodes, &self.invariants.get_applied_updates(), None, check)
    }

    /// Lets `damage` delete or replace the contents of the disk of `node`.
    pub fn damage_disk(&mut self, node: NodeIndex, damage: impl FnOnce(&mut Arc<MemoryFileSystem>)) {
        let state = &mut self.nodes[node];
        let (contents, start_count) = (state.get_counted_contents().cloned(), state.start_count);
        state.disk_losses.extend(contents.map(|contents| DiskLoss { contents, start_count }));
        damage(&mut state.disk);
        state.contents = DiskContents::default();
        state.contents.read_disk(&state.disk);
    }

    /// Takes `node` out of the cluster for good. If its process keeps running, no check applies to it.
    pub fn lose_node(&mut self, node: NodeIndex) {
        self.damage_disk(node, |_| {});
        self.nodes[node].is_lost = true;
    }

    /// Call when `replica remove` has succeeded for `node`, after which its disk may be discarded.
    pub fn check_removal(&mut self, node: NodeIndex) -> Result<(), Violation> {
        self.nodes[node].is_removed = true;
        self.nodes[node].disk_losses.clear();
        self.check_applied_copies("unsafe_removal")
    }

    /// Call when `node` has acknowledged an update whose key no other update has, and that ends in `key_suffix`.
    pub fn check_acknowledgement(&self, node: NodeIndex, key_suffix: &str) -> Result<(), Violation> {
        let positions = Vec::from_iter(self.invariants.list_batches_containing(key_suffix.as_bytes()));
        let is_durable = |&position| is_batch_stored_twice(&self.nodes, position, self.get_replica(node));
        ensure!(
            positions.iter().any(is_durable),
            "acknowledged_single_copy",
            "n{node} acknowledged {key_suffix}, which is only in {positions:?}"
        );
        Ok(())
    }

    /// Returns the nodes with a disk loss that the replicas have not reported as repaired.
    pub fn list_unrepaired_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        (0..self.nodes.len()).filter(|&node| !self.nodes[node].disk_losses.is_empty())
    }

    /// Whether the replicas of `region` must make the copies that the loss of `node` has removed.
    pub fn is_repaired_by(&self, node: NodeIndex, region: usize) -> bool {
        self.get_region(node) == region || self.list_region_nodes(self.get_region(node)).is_empty()
    }

    fn passes_restart_check(&self, node: NodeIndex) -> bool {
        let Some(status) = self.get_replica(node).map(|replica| replica.get_status(None)) else { return false };
        let is_needed =
            |member: &&MemberStatus| member.region == status.region && member.failure_group != status.failure_group;
        status.is_ready
            && status.restart_blocker.is_none()
            && status.members.iter().filter(is_needed).all(|member| member.is_reachable != Some(false))
    }

    /// Call after each turn of `node`. Its own disk losses are repaired once it passes `check-restart`.
    pub(super) fn check_own_repair(&mut self, node: NodeIndex) -> Result<(), Violation> {
        let state = &self.nodes[node];
        if state.disk_losses.last().is_none_or(|loss| loss.start_count == state.start_count)
            || !self.passes_restart_check(node)
        {
            return Ok(());
        }
        self.finish_repair(node)
    }

    /// Checks the status of each replica that knows of an unrepaired disk loss. That of a destroyed node is repaired once
    /// every replica that has to make copies knows of it, and passes `check-restart`.
    pub(super) fn check_reported_redundancy(&mut self) -> Result<(), Violation> {
        for damaged in Vec::from_iter(self.list_unrepaired_nodes()) {
            let mut is_repaired = self.nodes[damaged].is_lost;
            for node in self.list_nodes().filter(|&node| self.is_repaired_by(damaged, self.get_region(node))) {
                let replica = self.get_replica(node).filter(|replica| node == damaged || has_removed(replica, damaged));
                is_repaired &= replica.is_some() && self.passes_restart_check(node);
                if let Some(replica) =
                    replica.filter(|replica| replica.get_status(None).redundancy == Redundancy::TwoCopies)
                {
                    let mut required = self.invariants.get_updates_in_table(replica.get_replicator().get_table());
                    required.retain(|stream, _| get_stream_region(&self.nodes, stream) == self.get_region(damaged));
                    check_copies(&self.nodes, &required, Some(replica), "missing_alarm")?;
                }
            }
            if is_repaired {
                self.finish_repair(damaged)?;
            }
        }
        Ok(())
    }

    fn finish_repair(&mut self, node: NodeIndex) -> Result<(), Violation> {
        self.trace_event(node, || "REPAIRED".to_owned());
        self.coverage.count_event("check.reported_repair");
        self.nodes[node].disk_losses.clear();
        self.notices.push_back(Notice::Repaired { node });
        self.check_applied_copies("false_repair")
    }
}
