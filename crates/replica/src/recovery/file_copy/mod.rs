//! Fills an empty replica with the checkpoint and the cold files of a member of its region, instead of a state delta with
//! every record.
//!
//! A member with many cold files adds an offer to its answer to a delta request. A receiver that accepts it stops applying entries,
//! and copies the files. It then starts again from them, as if they were its own old disk, and catches up as usual. Until then
//! it reports and answers nothing of the copy.
//!
//! The source keeps no state and no file for a receiver. If a merge or a checkpoint replaces a file, the receiver lists them
//! again, and keeps those that are still named. `journal/file-copy.md` has the alternatives.

mod download;
mod receiver;
mod source;
mod staging_jobs;
mod transfer;
mod verifier;

use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::ReplicaId;
use latchdb_disk::{ColdFileId, DataDirectory, FileIdentity};
use latchdb_state_transfer::{DeltaExchange, DeltaMessage, SnapshotPosition};
use latchdb_store::{ColdJob, Store};
use serde::{Deserialize, Serialize};

use self::receiver::FileReceiver;
use self::source::FileSource;
use super::state_transfer_host::RepairHost;
use crate::monitoring::alarms::Alarms;
use crate::persistence::checkpoint::Checkpointer;
use crate::settings::Settings;

const PIECE_BYTES: u64 = 512 << 10;

/// Since wire version 8.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FileMessage {
    Offer(FileOffer),
    /// With `needs_checkpoint`, the last listing was behind the requester.
    RequestListing {
        needs_checkpoint: bool,
    },
    Listing(Box<Listing>),
    RequestPiece {
        identity: FileIdentity,
        offset: u64,
        length: u32,
    },
    /// `bytes` is `None` if the file was replaced, or cannot be read.
    Piece {
        identity: FileIdentity,
        offset: u64,
        bytes: Option<Bytes>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FileOffer {
    /// In memory and on disk.
    key_count: u64,
    /// The memory limit that the load of the source's checkpoint needs. That load evicts nothing.
    required_memory_bytes: u64,
}

/// The checkpoint on the disk of a source, and the cold files that it names. Each has its size.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Listing {
    position: SnapshotPosition,
    checkpoint_salt: u64,
    checkpoint_bytes: u64,
    cold_files: Vec<(ColdFileId, u64)>,
}

impl Listing {
    fn get_checkpoint(&self) -> FileIdentity {
        FileIdentity::Checkpoint { salt: self.checkpoint_salt }
    }

    fn list_cold_files(&self) -> Vec<FileIdentity> {
        self.cold_files.iter().map(|&(id, _)| FileIdentity::Cold(id)).collect()
    }
}

fn count_keys(store: &Store) -> u64 {
    store.get_key_count() + store.get_cold_statistics().key_count
}

/// Both roles of a replica in copies of files.
pub(crate) struct FileExchange {
    source: FileSource,
    receiver: FileReceiver,
}

impl FileExchange {
    /// Lists the directory with blocking I/O.
    pub fn load(directory: Arc<DataDirectory>, settings: &Settings) -> std::io::Result<FileExchange> {
        let source = FileSource::new(directory.clone(), settings);
        Ok(FileExchange { source, receiver: FileReceiver::load(directory, settings)? })
    }

    /// Whether the next start loads the copied files.
    pub fn is_committed(&self) -> bool {
        self.receiver.is_committed
    }

    /// Call it before `DeltaExchange` gets `message`, so that an offer of files precedes that of a state delta.
    pub fn inspect_delta_message(&self, host: &mut RepairHost<'_>, sender: ReplicaId, message: &DeltaMessage) {
        if matches!(message, DeltaMessage::Request(_) | DeltaMessage::RequestWithForgottenStreams { .. }) {
            self.source.offer_files(host.state, host.outbox, sender);
        }
    }

    pub fn handle_message(
        &mut self,
        host: &mut RepairHost<'_>,
        (deltas, checkpointer): (&mut DeltaExchange, &mut Checkpointer),
        sender: ReplicaId,
        message: FileMessage,
    ) {
        match message {
            FileMessage::Offer(offer) if deltas.can_suspend() => {
                self.receiver.handle_offer(host.state, sender, offer);
                deltas.set_suspended(host, self.receiver.is_active());
            }
            FileMessage::Offer(_) => {}
            FileMessage::RequestListing { needs_checkpoint } => {
                if needs_checkpoint {
                    checkpointer.request_checkpoint(host.state.get_time());
                }
                self.source.handle_listing_request(host.state, sender)
            }
            FileMessage::RequestPiece { identity, offset, length } => {
                self.source.handle_piece_request(host.state, sender, identity, (offset, length))
            }
            FileMessage::Listing(_) | FileMessage::Piece { .. } => {
                self.receiver.handle_reply(host.state, sender, message)
            }
        }
    }

    pub fn run_turn(&mut self, host: &mut RepairHost<'_>, deltas: &mut DeltaExchange, alarms: &mut Alarms) {
        self.source.run_turn(host.state, host.outbox);
        self.receiver.run_turn(host.state, host.outbox, alarms);
        deltas.set_suspended(host, self.receiver.is_active());
    }

    pub fn take_jobs(&self) -> impl Iterator<Item = ColdJob> + use<> {
        self.source.take_jobs().into_iter().chain(self.receiver.take_jobs())
    }
}
