//! Offers the files of this replica, and reads them for the members of its region.

use std::io;
use std::sync::Arc;

use latchdb_command::ReplicaId;
use latchdb_disk::{CheckpointReader, DataDirectory, FileIdentity};
use latchdb_store::{ColdJob, ColdLane, Jobs, Task};

use super::{FileMessage, FileOffer, Listing, PIECE_BYTES, count_keys};
use crate::WireVersions;
use crate::outbox::Outbox;
use crate::persistence::checkpoint::CheckpointHeader;
use crate::settings::Settings;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

const FILE_COPY_WIRE_VERSION: u16 = 8;
/// A state delta of this size takes a few seconds.
const DEFAULT_THRESHOLD_BYTES: u64 = 256 << 20;
/// Further requests are dropped, and repeated by their senders. That bounds the pieces in memory to 64 MiB.
const MAX_READ_COUNT: usize = 128;

pub(super) struct FileSource {
    threshold_bytes: u64,
    memory_limit_bytes: u64,
    directory: Arc<DataDirectory>,
    jobs: Jobs,
    /// Each with its requester.
    reads: Vec<(ReplicaId, Task<FileMessage>)>,
}

fn can_serve_files(state: &ReplicatedState, requester: ReplicaId) -> bool {
    state.get_wire_version() >= FILE_COPY_WIRE_VERSION
        && state.is_local(requester)
        && state.get_replicator().is_serving()
        && state.get_store().get_cold_damage().is_none()
}

fn read_listing(directory: Arc<DataDirectory>, wire_versions: WireVersions) -> io::Result<Listing> {
    let reader = CheckpointReader::open(directory.clone()).map_err(io::Error::other)?;
    let mut reader = reader.ok_or_else(|| io::Error::other("there is no checkpoint"))?;
    let (header, _, _, manifest, ..) = CheckpointHeader::read(&mut reader, wire_versions).map_err(io::Error::other)?;
    let cold_files = manifest.iter_file_ids().map(|id| Ok((id, FileIdentity::Cold(id).read_size(&*directory)?)));
    Ok(Listing {
        position: header.position,
        checkpoint_salt: reader.get_salt(),
        checkpoint_bytes: reader.get_size(),
        cold_files: cold_files.collect::<io::Result<_>>()?,
    })
}

impl FileSource {
    pub fn new(directory: Arc<DataDirectory>, settings: &Settings) -> FileSource {
        FileSource {
            threshold_bytes: settings.file_copy_threshold_bytes.unwrap_or(DEFAULT_THRESHOLD_BYTES),
            memory_limit_bytes: settings.memory_limit_bytes.unwrap_or(u64::MAX),
            directory,
            jobs: Jobs::default(),
            reads: Vec::new(),
        }
    }

    pub fn offer_files(&self, state: &ReplicatedState, outbox: &mut Outbox, requester: ReplicaId) {
        let store = state.get_store();
        if can_serve_files(state, requester) && store.get_cold_statistics().file_bytes > self.threshold_bytes {
            // Equal machines have slightly different default limits, and eviction starts at 70% of a limit.
            let required_memory_bytes = (self.memory_limit_bytes / 10 * 9).min(2 * store.get_statistics().memory_bytes);
            let offer = FileOffer { key_count: count_keys(store), required_memory_bytes };
            outbox.send_message(state, requester, PeerMessage::FileCopy(FileMessage::Offer(offer)));
        }
    }

    fn spawn_read(
        &mut self,
        state: &ReplicatedState,
        requester: ReplicaId,
        read: impl FnOnce(Arc<DataDirectory>) -> io::Result<FileMessage> + Send + 'static,
    ) {
        if can_serve_files(state, requester) && self.reads.len() < MAX_READ_COUNT {
            let directory = self.directory.clone();
            self.reads.push((requester, self.jobs.spawn_job(ColdLane::Repair, || Ok(read(directory)?))));
        }
    }

    pub fn handle_listing_request(&mut self, state: &ReplicatedState, requester: ReplicaId) {
        let wire_versions = state.get_supported_wire_versions();
        self.spawn_read(state, requester, move |directory| {
            read_listing(directory, wire_versions).map(|listing| FileMessage::Listing(Box::new(listing)))
        });
    }

    pub fn handle_piece_request(
        &mut self,
        state: &ReplicatedState,
        requester: ReplicaId,
        identity: FileIdentity,
        (offset, length): (u64, u32),
    ) {
        self.spawn_read(state, requester, move |directory| {
            let bytes = identity.read_piece(&*directory, offset, PIECE_BYTES.min(length.into()) as usize);
            let bytes = bytes.inspect_err(|error| tracing::info!(%error, "cannot read a file for another replica"));
            Ok(FileMessage::Piece { identity, offset, bytes: bytes.ok().map(Into::into) })
        });
    }

    pub fn run_turn(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        self.reads.retain(|(requester, task)| {
            match task.take_result() {
                None => return true,
                Some(Ok(message)) => outbox.send_message(state, *requester, PeerMessage::FileCopy(message)),
                Some(Err(error)) => tracing::info!(%error, "cannot list the files for another replica"),
            }
            false
        });
    }

    pub fn take_jobs(&self) -> Vec<ColdJob> {
        self.jobs.take_jobs()
    }
}
