//! Takes a backup amid faults, and continues the schedule on a cluster that is restored from it.

use std::error::Error;

use latchdb_command::ClusterId;
use latchdb_replica::Replica;

use super::{POLL_INTERVAL, Simulation};
use crate::backup::Backup;
use crate::backup_chain::{Chain, ChainWriter};
use crate::cluster::{Cluster, NodeIndex};
use crate::operator::OperationKind;
use crate::scenario::{OutageExtent, generate_members};
use crate::time::{Micros, SECOND};
use crate::violation::{Violation, violation};
use crate::workload::Resender;

impl Simulation {
    /// The restored cluster may contradict no yes of the original, and omit none of its acknowledged updates from a final
    /// value, until the operator accepts the loss.
    pub(super) fn run_restore_round(&mut self) -> Result<(), Violation> {
        let [before_backup, after_backup, before_acceptance] = [(); 3].map(|()| self.random.draw_range(1..=3 * SECOND));
        self.begin_fault_phase(before_backup + after_backup);
        self.run_for(before_backup)?;
        let backup = self.take_backup()?;
        self.run_for(after_backup)?;
        self.end_fault_phase()?;
        self.finish_round()?;
        let backup = match backup {
            Ok(backup) => backup,
            Err(_) => {
                self.take_backup()?.map_err(|reason| violation!("backup_failed", "after convergence: {reason}"))?
            }
        };
        self.check_history()?;
        self.clients.forget_final_answers(backup.requested_at..=self.cluster.get_time());

        self.restore_backup(&backup).map_err(|error| violation!("restore_failed", "{error}"))?;
        self.faults.start_stopped_nodes(&mut self.cluster)?;
        self.faults.allow_disk_loss(&self.cluster, false);
        self.begin_fault_phase(before_acceptance);
        self.clients.redeliver_updates(&mut self.cluster, before_acceptance);
        self.run_for(before_acceptance)?;
        self.end_fault_phase()?;
        self.give_up_history(backup.requested_at)?;
        self.accept_loss()?;
        self.finish_round()?;
        self.cluster.coverage.count_event("operator.backup_restored");

        self.faults.allow_disk_loss(&self.cluster, true);
        self.run_fault_round(2 * SECOND, &[OperationKind::AddRegion])?;
        self.clients.redeliver_updates(&mut self.cluster, SECOND);
        self.run_fault_round(SECOND, &[])
    }

    /// Returns the reason instead if the backup fails.
    pub(super) fn take_backup(&mut self) -> Result<Result<Backup, String>, Violation> {
        let (node, requested_at) = (self.choose_victims(OutageExtent::Replica)[0], self.cluster.get_time());
        if self.chain_writer.is_some() {
            return Ok(self.extend_chain(node)?.map(|writer| writer.chain.take().expect("it has succeeded").backup));
        }
        Backup::download(requested_at, false, |request| self.run_admin_request(node, request))
    }

    /// Adds a complete backup from `node` to the chain. Returns the reason instead if that fails.
    fn extend_chain(&mut self, node: NodeIndex) -> Result<Result<&mut ChainWriter, String>, Violation> {
        self.get_chain_writer().next_backup_at = Micros::MAX;
        self.wait_for_chain_writer()?;
        self.chain_writer.iter_mut().for_each(|writer| writer.begin_backup(&mut self.cluster, node, false));
        self.wait_for_chain_writer()?;
        let writer = self.get_chain_writer();
        writer.next_backup_at = 0;
        Ok(writer.failure.take().map_or(Ok(writer), Err))
    }

    fn get_chain_writer(&mut self) -> &mut ChainWriter {
        self.chain_writer.as_mut().expect("the schedule has a chain of backups")
    }

    fn wait_for_chain_writer(&mut self) -> Result<(), Violation> {
        while !self.get_chain_writer().is_idle() {
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(())
    }

    /// Checks that the chain has exactly the state of a replica, unless that changes during the backup.
    pub(super) fn check_backup_chain(&mut self) -> Result<(), Violation> {
        let Some(node) = self.cluster.list_running_nodes().next().filter(|_| self.chain_writer.is_some()) else {
            return Ok(());
        };
        let compute_digest = |cluster: &mut Cluster| cluster.get_replica_mut(node).and_then(Replica::compute_digest);
        let expected = compute_digest(&mut self.cluster);
        let digest = self.extend_chain(node)?.ok().and_then(|writer| writer.chain.as_ref().map(Chain::compute_digest));
        if digest.is_none() || expected.is_none() || expected != compute_digest(&mut self.cluster) {
            return Ok(());
        }
        self.cluster.coverage.count_event("check.backup_chain");
        (digest == expected)
            .then_some(())
            .ok_or_else(|| violation!("backup_chain", "it differs from the state of n{node}"))
    }

    /// Replaces the cluster with one of another topology, whose processes are not started yet.
    fn restore_backup(&mut self, backup: &Backup) -> Result<(), Box<dyn Error>> {
        self.chain_writer.iter_mut().for_each(|writer| *writer = ChainWriter::new(self.random.draw_u64()));
        let (cluster_id, members) = (ClusterId(self.random.draw_u64()), generate_members(&mut self.random));
        backup.restore_cluster(&mut self.cluster, cluster_id, members)?;
        self.clients.end_sessions();
        self.resender = Resender::new(self.random.fork());
        self.operator.switch_cluster(self.random.fork(), self.cluster.get_node_count());
        Ok(())
    }
}
