//! Does for a simulated cluster what `latchdb backup` and `latchdb restore` do.

use std::error::Error;

use latchdb_command::admin::{AdminRequest, AdminResponse, Binary, MemberDefinition};
use latchdb_command::{ClusterId, CommandError};
use latchdb_disk::CheckpointWriter;
use latchdb_replica::{BackupHeader, Genesis, initialize_data_directory};

use crate::cluster::{Cluster, Node};
use crate::time::Micros;
use crate::violation::{Violation, violation};

pub struct Backup {
    /// It has every update that was acknowledged before this time.
    pub requested_at: Micros,
    pub header: BackupHeader,
    pub chunks: Vec<Binary>,
}

impl Backup {
    /// Returns the reason instead if the backup fails.
    pub fn download(
        requested_at: Micros,
        allow_incomplete: bool,
        run_request: impl FnMut(AdminRequest) -> Result<Result<AdminResponse, CommandError>, Violation>,
    ) -> Result<Result<Backup, String>, Violation> {
        Backup::download_chunks(requested_at, (allow_incomplete, None), run_request)
    }

    /// With a `base_position`, the chunks include the link and the empty chunk of a chain.
    pub fn download_chunks(
        requested_at: Micros,
        (allow_incomplete, base_position): (bool, Option<Binary>),
        mut run_request: impl FnMut(AdminRequest) -> Result<Result<AdminResponse, CommandError>, Violation>,
    ) -> Result<Result<Backup, String>, Violation> {
        let (backup_id, header) = match run_request(AdminRequest::BeginBackup {
            allow_incomplete,
            is_spanning_only: false,
            base_position,
        })? {
            Ok(AdminResponse::BackupStarted { backup_id, header }) => (backup_id, header),
            response => return Ok(Err(format!("{response:?}"))),
        };
        let header = BackupHeader::decode(&header.0).map_err(|error| violation!("malformed_reply", "{error}"))?;
        let mut backup = Backup { requested_at, header, chunks: Vec::new() };
        loop {
            let request = AdminRequest::ReadBackup { backup_id, chunk_index: backup.chunks.len() as u64 };
            let (chunks, is_finished) = match run_request(request)? {
                Ok(AdminResponse::BackupChunks { chunks, is_finished }) => (chunks, is_finished),
                response => return Ok(Err(format!("{response:?}"))),
            };
            backup.chunks.extend(chunks);
            if is_finished {
                return Ok(Ok(backup));
            }
        }
    }

    /// Replaces the machines of `cluster` with `members`, whose processes are not started yet.
    pub fn restore_cluster(
        &self,
        cluster: &mut Cluster,
        cluster_id: ClusterId,
        members: Vec<MemberDefinition>,
    ) -> Result<(), Box<dyn Error>> {
        let genesis = self.header.derive_genesis(cluster_id, members)?;
        cluster.trace_phase(|| format!("restore as {genesis:?}"));
        cluster.replace_machines(genesis.clone());
        let join_catalog = self.header.encode_join_catalog(&genesis)?;
        (0..cluster.get_node_count())
            .for_each(|node| cluster.get_node_mut(node).join_catalog.clone_from(&join_catalog));
        cluster.list_nodes().try_for_each(|node| self.write_checkpoint(&genesis, cluster.get_node(node)))
    }

    fn write_checkpoint(&self, genesis: &Genesis, node: &Node) -> Result<(), Box<dyn Error>> {
        let directory = initialize_data_directory(node.disk.clone(), genesis, &node.definition.name)?;
        let (mut writer, store) = (CheckpointWriter::create(directory)?, self.header.create_store()?);
        writer.write_chunk(&self.header.encode_checkpoint_header(genesis)?)?;
        let regions = genesis.list_regions()?;
        for chunk in &self.chunks {
            store.convert_chunk(&chunk.0, &regions)?.iter().try_for_each(|chunk| writer.write_chunk(chunk))?;
        }
        Ok(writer.finish_file()?)
    }
}
