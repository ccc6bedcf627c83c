//! Takes a backup amid faults, and continues the schedule on a cluster that is restored from it.

use std::error::Error;

use latchdb_command::ClusterId;
use latchdb_command::admin::{AdminRequest, AdminResponse, Binary};
use latchdb_replica::{BackupHeader, Genesis, initialize_data_directory};
use latchdb_storage::CheckpointWriter;

use super::Simulation;
use crate::cluster::Node;
use crate::operator::{OperationKind, Operator};
use crate::scenario::{OutageExtent, generate_members};
use crate::time::{Micros, SECOND};
use crate::violation::{Violation, violation};
use crate::workload::Resender;

struct Backup {
    /// It has every update that was acknowledged before this time.
    requested_at: Micros,
    header: BackupHeader,
    chunks: Vec<Binary>,
}

impl Backup {
    fn write_checkpoint(&self, genesis: &Genesis, node: &Node) -> Result<(), Box<dyn Error>> {
        let directory = initialize_data_directory(node.disk.clone(), genesis, &node.definition.name)?;
        let (mut writer, store) = (CheckpointWriter::create(directory)?, self.header.create_store()?);
        writer.write_chunk(&self.header.encode_checkpoint_header(genesis)?)?;
        let regions = genesis.list_regions()?;
        for chunk in &self.chunks {
            store.convert_chunk(&chunk.0, &regions)?.iter().try_for_each(|chunk| writer.write_chunk(chunk))?;
        }
        Ok(writer.finish()?)
    }
}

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
    fn take_backup(&mut self) -> Result<Result<Backup, String>, Violation> {
        let (node, requested_at) = (self.choose_victims(OutageExtent::Replica)[0], self.cluster.get_time());
        let (backup_id, header) =
            match self.run_admin_request(node, AdminRequest::BeginBackup { allow_incomplete: false })? {
                Ok(AdminResponse::BackupStarted { backup_id, header }) => (backup_id, header),
                response => return Ok(Err(format!("{response:?}"))),
            };
        let header = BackupHeader::decode(&header.0).map_err(|error| violation!("malformed_reply", "{error}"))?;
        let mut backup = Backup { requested_at, header, chunks: Vec::new() };
        loop {
            let request = AdminRequest::ReadBackup { backup_id, chunk_index: backup.chunks.len() as u64 };
            let (chunks, is_finished) = match self.run_admin_request(node, request)? {
                Ok(AdminResponse::BackupChunks { chunks, is_finished }) => (chunks, is_finished),
                response => return Ok(Err(format!("{response:?}"))),
            };
            backup.chunks.extend(chunks);
            if is_finished {
                return Ok(Ok(backup));
            }
        }
    }

    /// Replaces the cluster with one of another topology, whose processes are not started yet.
    fn restore_backup(&mut self, backup: &Backup) -> Result<(), Box<dyn Error>> {
        let genesis =
            backup.header.derive_genesis(ClusterId(self.random.draw_u64()), generate_members(&mut self.random))?;
        self.cluster.trace_phase(|| format!("restore as {genesis:?}"));
        self.cluster.replace_machines(genesis.clone());
        self.clients.end_sessions();
        self.resender = Resender::new(self.random.fork());
        self.operator = Operator::new(self.random.fork(), genesis.members.len());
        let mut nodes = self.cluster.list_nodes().map(|node| self.cluster.get_node(node));
        nodes.try_for_each(|node| backup.write_checkpoint(&genesis, node))
    }
}
