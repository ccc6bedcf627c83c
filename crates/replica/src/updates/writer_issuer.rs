//! Answers `WRITER`.
//!
//! A writer ID is random, and is returned only once the batch that registers it is applied. Whichever replica comes to
//! own the writer can therefore tell it from an invented one, and knows that its unlogged dots have not counted.

use std::collections::VecDeque;

use latchdb_command::admin::AdminResponse;
use latchdb_command::{CommandError, ErrorCode, StreamId, WriterId};
use latchdb_replication::Micros;
use latchdb_stream::BatchOutcome;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::state::{OpenBatch, ReplicatedState};
use crate::timing::REQUEST_TIMEOUT;

/// The writers of one batch are forgotten together, so this is a small part of the smallest writer table.
const MAX_BATCH_WRITER_COUNT: usize = 256;

/// The writers that one batch registers.
struct WriterBatch {
    stream: StreamId,
    sequence: u64,
    /// Later, its writers are not issued, because they would be forgotten sooner than new ones.
    expires_at: Micros,
    writer_count: usize,
    unissued_ids: Vec<WriterId>,
}

pub(crate) struct WriterIssuer {
    /// The unanswered requests, with their deadlines.
    requests: VecDeque<(RequestId, Micros)>,
    last_batch: Option<WriterBatch>,
    random: ChaCha8Rng,
}

impl WriterIssuer {
    pub fn new(random: ChaCha8Rng) -> WriterIssuer {
        WriterIssuer { requests: VecDeque::new(), last_batch: None, random }
    }

    pub fn submit_request(&mut self, id: RequestId, now: Micros) {
        self.requests.push_back((id, now + REQUEST_TIMEOUT));
    }

    /// Whether requests are waiting for `register_writers`.
    pub fn needs_batch(&self) -> bool {
        !self.requests.is_empty() && self.last_batch.as_ref().is_none_or(|batch| batch.unissued_ids.is_empty())
    }

    /// Adds new writers to `batch` if any are needed, and returns them for `record_append`. While batches are used up
    /// before they expire, each is twice as large as the last, so that a burst of requests waits for few commits.
    pub fn register_writers(&mut self, batch: &mut OpenBatch<'_>) -> Vec<WriterId> {
        if !self.needs_batch() {
            return Vec::new();
        }
        let last_count = self.last_batch.as_ref().map_or(0, |batch| batch.writer_count);
        let writer_count = self.requests.len().max(2 * last_count).min(MAX_BATCH_WRITER_COUNT);
        (0..writer_count).map(|_| batch.register_writer(self.random.random())).collect()
    }

    pub fn record_append(&mut self, unissued_ids: Vec<WriterId>, (stream, sequence): (StreamId, u64), now: Micros) {
        if !unissued_ids.is_empty() {
            let (expires_at, writer_count) = (now + REQUEST_TIMEOUT, unissued_ids.len());
            self.last_batch = Some(WriterBatch { stream, sequence, expires_at, writer_count, unissued_ids });
        }
    }

    pub fn answer_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        if self.requests.is_empty() {
            return;
        }
        let (now, replicator) = (state.get_time(), state.get_replicator());
        self.last_batch.take_if(|batch| now >= batch.expires_at || replicator.get_own_stream() != Some(batch.stream));
        if let Some(batch) = &mut self.last_batch
            && state.get_table().get_batch_outcome(batch.stream, batch.sequence) == BatchOutcome::Applied
        {
            let member = state.get_catalog().get_member(state.get_id());
            let count = self.requests.len().min(batch.unissued_ids.len());
            for ((id, _), writer_id) in self.requests.drain(..count).zip(batch.unissued_ids.drain(..count)) {
                let (writer_id, region, replica) =
                    (writer_id.0.to_string(), member.region.clone(), member.name.clone());
                outbox.send_admin_response(id, Ok(AdminResponse::Writer { writer_id, region, replica }));
            }
        }
        let refusal = replicator.find_refusal();
        while let Some((id, _)) = self.requests.pop_front_if(|request| refusal.is_some() || now >= request.1) {
            let reason =
                refusal.map_or("no new writer has reached two disks".to_owned(), |refusal| refusal.to_string());
            outbox.send_admin_response(id, Err(CommandError::new(ErrorCode::Refused, reason)));
        }
    }
}
