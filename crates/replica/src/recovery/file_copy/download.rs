//! Requests the pieces of one file, and writes them in order.

use std::collections::BTreeMap;

use bytes::Bytes;
use latchdb_disk::{ColdError, FileIdentity, MAX_STAGED_APPEND_BYTES, StagingArea};
use latchdb_replication::{MILLISECOND, Micros};
use latchdb_store::{ColdLane, Jobs, Task};

use super::{FileMessage, PIECE_BYTES};

/// What may be requested and not yet synced.
const WINDOW_BYTES: u64 = MAX_STAGED_APPEND_BYTES;
/// In bytes a microsecond, or MB/s. The source keeps serving, and spends CPU time on every byte.
pub(super) const MAX_RATE: u64 = 500;
/// Requests may be this far ahead of `MAX_RATE`, which is more than the interval of the timers.
const MAX_BURST_DURATION: Micros = 20 * MILLISECOND;

pub(super) struct Download {
    pub identity: FileIdentity,
    size: u64,
    synced_offset: u64,
    /// The running write, and its end.
    write: Option<(Task<()>, u64)>,
    /// The pieces that no write has taken, by offset.
    pieces: BTreeMap<u64, Bytes>,
    request_offset: u64,
    next_request_at: Micros,
    requested_at: Micros,
}

impl Download {
    /// `offset` is a multiple of `PIECE_BYTES`.
    pub fn new(identity: FileIdentity, offset: u64, size: u64) -> Download {
        Download {
            identity,
            size,
            synced_offset: offset,
            write: None,
            pieces: BTreeMap::new(),
            request_offset: offset,
            next_request_at: 0,
            requested_at: 0,
        }
    }

    pub fn count_missing_bytes(&self) -> u64 {
        self.size.saturating_sub(self.synced_offset)
    }

    pub fn is_writing(&self) -> bool {
        self.write.is_some()
    }

    fn get_unwritten_offset(&self) -> u64 {
        self.write.as_ref().map_or(self.synced_offset, |&(_, end)| end)
    }

    fn get_piece_length(&self, offset: u64) -> u64 {
        PIECE_BYTES.min(self.size.saturating_sub(offset))
    }

    /// Ignores a piece that is repeated, or was not requested.
    pub fn add_piece(&mut self, offset: u64, bytes: Bytes) {
        if (self.get_unwritten_offset()..self.request_offset).contains(&offset)
            && offset.is_multiple_of(PIECE_BYTES)
            && bytes.len() as u64 == self.get_piece_length(offset)
        {
            self.pieces.insert(offset, bytes);
        }
    }

    /// Requests the missing pieces again after `retry_interval` without a request or a reply. `replied_at` must count duplicate
    /// pieces too: the missing ones are queued behind them, and a retry would add further duplicates.
    pub fn plan_requests(&mut self, now: Micros, replied_at: Micros, retry_interval: Micros) -> Vec<FileMessage> {
        let mut offsets = Vec::new();
        if now >= self.requested_at.max(replied_at) + retry_interval {
            let requested = (self.get_unwritten_offset()..self.request_offset).step_by(PIECE_BYTES as usize);
            offsets.extend(requested.filter(|offset| !self.pieces.contains_key(offset)));
        }
        while self.request_offset < self.size.min(self.synced_offset + WINDOW_BYTES)
            && self.next_request_at <= now + MAX_BURST_DURATION
        {
            offsets.push(self.request_offset);
            self.request_offset += self.get_piece_length(self.request_offset);
            self.next_request_at = self.next_request_at.max(now) + PIECE_BYTES / MAX_RATE;
        }
        if !offsets.is_empty() {
            self.requested_at = now;
        }
        let build_request = |offset| FileMessage::RequestPiece {
            identity: self.identity,
            offset,
            length: self.get_piece_length(offset) as u32,
        };
        offsets.into_iter().map(build_request).collect()
    }

    /// Collects the result of the running write, and starts the next. After an error, no write is running.
    pub fn advance_write(&mut self, jobs: &Jobs, staging: &StagingArea) -> Result<(), ColdError> {
        if let Some((task, end)) = self.write.take_if(|(task, _)| task.is_finished()) {
            task.take_result().transpose()?;
            self.synced_offset = end;
        }
        let (mut pieces, mut end) = (Vec::new(), self.synced_offset);
        while self.write.is_none()
            && let Some(piece) = self.pieces.remove(&end)
        {
            end += piece.len() as u64;
            pieces.push(piece);
        }
        if !pieces.is_empty() {
            let (staging, identity, offset) = (staging.clone(), self.identity, self.synced_offset);
            let append_pieces = move || Ok(staging.append_pieces(identity, offset, &pieces)?);
            self.write = Some((jobs.spawn_job(ColdLane::Repair, append_pieces), end));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use latchdb_replication::SECOND;

    use super::*;

    #[test]
    fn missing_piece_is_requested_again_only_after_the_replies_have_stopped() {
        let mut download = Download::new(FileIdentity::Checkpoint { salt: 1 }, 0, 2 * PIECE_BYTES);
        assert_eq!(download.plan_requests(0, 0, SECOND).len(), 2);
        // Only duplicates of the first piece arrive, one every half second.
        for replied_at in (1..=10).map(|index| index * SECOND / 2) {
            download.add_piece(0, vec![0; PIECE_BYTES as usize].into());
            assert!(download.plan_requests(replied_at + SECOND / 4, replied_at, SECOND).is_empty());
        }
        let requests = download.plan_requests(6 * SECOND, 5 * SECOND, SECOND);
        assert!(matches!(requests[..], [FileMessage::RequestPiece { offset: PIECE_BYTES, .. }]), "{requests:?}");
        assert!(download.plan_requests(7 * SECOND - 1, 5 * SECOND, SECOND).is_empty());
    }
}
