//! An operator removes replicas, or declares them destroyed, whether or not they have stopped.

use std::collections::BTreeSet;

use latchdb_checker::CONVERGENCE_LIMIT_US;
use latchdb_replica::write_removal_marker;

use super::{POLL_INTERVAL, Simulation};
use crate::cluster::{Link, NodeIndex, StopKind, list_two_way_links};
use crate::durability::has_removed;
use crate::scenario::{DestructionKind, OutageExtent};
use crate::time::SECOND;
use crate::violation::{Violation, ensure, violation};

impl Simulation {
    /// Requests the removal of one or two replicas that run, are cut off together, or are down for a while.
    pub(super) fn run_removal_round(&mut self) -> Result<(), Violation> {
        let victims = self.choose_removable_nodes();
        let [before_request, request_period] = [(); 2].map(|()| self.random.draw_range(1..=4 * SECOND));
        self.begin_fault_phase(before_request + request_period);
        let links = if self.random.draw_percent(60) { self.cut_off_nodes(&victims) } else { Vec::new() };
        self.run_for(before_request)?;
        for &node in &victims {
            self.cluster.get_node_mut(node).is_removal_requested = true;
            if self.random.draw_percent(30) {
                self.cluster.stop_process(node, StopKind::Kill)?;
            }
        }
        for _ in 0..request_period.div_ceil(2 * POLL_INTERVAL) {
            let remaining =
                Vec::from_iter(victims.iter().copied().filter(|&node| !self.cluster.get_node(node).is_removed));
            remaining.into_iter().for_each(|node| self.operator.remove_nodes(&mut self.cluster, &[node], false));
            self.run_for(2 * POLL_INTERVAL)?;
        }
        self.cluster.network.restore_links(&links);
        self.end_fault_phase()?;
        self.wait_for_replies()?;
        // A coordinator that has only just restarted can still complete a removal from its disk.
        self.run_for(2 * SECOND)?;

        // A removal with an unknown outcome may have taken effect, and the operator then completes it.
        let is_removed = |&node: &NodeIndex| {
            self.cluster.get_replica(node).is_none() || self.list_replicas().any(|replica| has_removed(replica, node))
        };
        let removed = Vec::from_iter(victims.iter().copied().filter(is_removed));
        if let Some(node) =
            victims.iter().find(|node| self.cluster.get_node(**node).is_removed && !removed.contains(node))
        {
            return Err(violation!("removal_forgotten", "no replica knows of the confirmed removal of n{node}"));
        }
        victims.iter().for_each(|node| self.cluster.get_node_mut(*node).is_removal_requested = removed.contains(node));
        removed.iter().for_each(|&node| self.cluster.lose_node(node));
        self.stop_removed_nodes(&removed)?;
        self.remove_nodes(&removed, false)?;
        self.finish_round()
    }

    /// Chooses up to two nodes of one region, without which it still has three failure groups.
    fn choose_removable_nodes(&mut self) -> Vec<NodeIndex> {
        let regions = (0..self.cluster.get_region_count()).map(|region| self.cluster.list_region_nodes(region));
        let (mut remaining, mut victims) = (regions.max_by_key(Vec::len).unwrap_or_default(), Vec::new());
        for _ in 0..self.random.choose_weighted(&[(1, 1), (2, 2)]) {
            let is_removable = |node: &NodeIndex| {
                let others = remaining.iter().filter(|&other| other != node);
                BTreeSet::from_iter(others.map(|&other| &self.cluster.get_definition(other).failure_group)).len() >= 3
            };
            victims.extend(self.random.choose_from(remaining.iter().copied().filter(is_removable)));
            remaining.retain(|node| !victims.contains(node));
        }
        victims
    }

    fn cut_off_nodes(&mut self, nodes: &[NodeIndex]) -> Vec<Link> {
        let others = Vec::from_iter((0..self.cluster.get_node_count()).filter(|node| !nodes.contains(node)));
        let links = list_two_way_links(nodes, &others);
        self.cluster.trace_phase(|| format!("cut off {nodes:?}"));
        self.cluster.network.cut_links(&links);
        links
    }

    /// Loses machines while other faults occur, so that streams may stay open until an operator declares the disks
    /// destroyed. More faults then race with the forced closes.
    pub(super) fn run_destruction_round(
        &mut self,
        extent: OutageExtent,
        kind: DestructionKind,
    ) -> Result<(), Violation> {
        let victims = self.choose_victims(extent);
        self.destroy_nodes(victims, extent, kind)
    }

    pub(super) fn destroy_nodes(
        &mut self,
        victims: Vec<NodeIndex>,
        extent: OutageExtent,
        kind: DestructionKind,
    ) -> Result<(), Violation> {
        let [before_loss, before_declaration, after_declaration] =
            [(); 3].map(|()| self.random.draw_range(1..=3 * SECOND));
        let is_survivable = matches!(extent, OutageExtent::Replica | OutageExtent::FailureGroup);
        let may_lose_updates = !is_survivable && kind != DestructionKind::AfterCheckpoints;
        self.faults.allow_disk_loss(&self.cluster, false);
        if is_survivable || may_lose_updates {
            self.begin_fault_phase(before_loss + before_declaration);
            self.run_for(before_loss)?;
        } else {
            self.wait_until_checkpointed()?;
            self.begin_fault_phase(before_declaration);
        }
        if !is_survivable {
            self.cluster.suspend_region_checks(self.cluster.get_region(victims[0]), may_lose_updates);
        }
        let lost_at = self.cluster.get_time();
        let mut links = Vec::new();
        if kind == DestructionKind::Partitioned {
            links = self.cut_off_nodes(&victims);
            victims.iter().for_each(|&node| self.cluster.lose_node(node));
        } else {
            self.lose_nodes(&victims)?;
        }
        self.run_for(before_declaration)?;
        self.end_fault_phase()?;
        if may_lose_updates {
            self.wait_for_replies()?;
            let history = self.clients.history.clone();
            victims.iter().for_each(|&node| self.clients.forget_rulings(self.cluster.get_name(node), lost_at));
            self.check_history()?;
            self.clients.history = history;
        }
        self.resender.is_running = true;
        self.remove_nodes(&victims, true)?;
        self.cluster.network.restore_links(&links);
        self.faults.allow_disk_loss(&self.cluster, true);
        self.begin_fault_phase(after_declaration);
        self.run_for(after_declaration)?;
        self.end_fault_phase()?;
        self.stop_removed_nodes(&victims)?;
        if !is_survivable {
            self.recover_from_loss()?;
        }
        if extent != OutageExtent::Region {
            self.replace_nodes(&victims)?;
        }
        if may_lose_updates { self.finish_loss_round() } else { self.finish_round() }
    }

    /// Does for those of the removed `nodes` that still run what the server does once a peer's handshake reports the
    /// removal, only much later. They must then refuse to start.
    fn stop_removed_nodes(&mut self, nodes: &[NodeIndex]) -> Result<(), Violation> {
        for &node in nodes {
            let Some(process) = &self.cluster.get_node(node).process else { continue };
            write_removal_marker(&*process.checkpoint_worker.get_directory(), "a peer")
                .map_err(|error| violation!("removed_replica_starts", "n{node} cannot record its removal: {error}"))?;
            self.cluster.stop_process(node, StopKind::PowerLoss)?;
            self.cluster.start_process(node, 0)?;
            ensure!(self.cluster.get_replica(node).is_none(), "removed_replica_starts", "n{node} forgot its removal");
            self.cluster.coverage.count_event("check.removed_replica_stays_stopped");
        }
        Ok(())
    }

    /// Repeats the request until every replica has removed `nodes`.
    pub(super) fn remove_nodes(&mut self, nodes: &[NodeIndex], is_declared_destroyed: bool) -> Result<(), Violation> {
        nodes.iter().for_each(|&node| self.cluster.get_node_mut(node).is_removal_requested = true);
        self.wait_until(CONVERGENCE_LIMIT_US, |simulation| {
            let has_member = |replica: &&_| nodes.iter().any(|&node| !has_removed(replica, node));
            let id = simulation.list_replicas().find(has_member)?.get_id();
            simulation.operator.remove_nodes(&mut simulation.cluster, nodes, is_declared_destroyed);
            Some(violation!("removal_stalled", "{id:?} still has one of {nodes:?} as a member"))
        })
        .map(drop)
    }
}
