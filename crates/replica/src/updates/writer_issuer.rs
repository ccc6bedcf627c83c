//! Answers `WRITER`.
//!
//! A writer ID is random, and is returned only once the batch that registers it is applied. Whichever replica comes to
//! own the writer can therefore tell it from an invented one, and knows that its unlogged dots have not counted.
//! A learner asks its origin for one. A spanning writer comes from the spanning member that will receive its increments.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::admin::{ANY_REGION, AdminResponse};
use latchdb_command::{CommandError, ReasonCode, ReplicaId, StreamId, WriterId};
use latchdb_replication::{Micros, Refusal};
use latchdb_stream::BatchOutcome;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::forward::select_receiver;
use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::state::{OpenBatch, ReplicatedState};
use crate::timing::REQUEST_TIMEOUT;
use crate::wire::PeerMessage;

/// The writers of one batch are forgotten together, so this is a small part of the smallest writer table.
const MAX_BATCH_WRITER_COUNT: usize = 256;
/// A batch registers one spare writer for this many that its burst has issued. Spare writers that expire stay in every
/// writer table, and take the entries of issued ones.
const ISSUED_WRITERS_PER_SPARE: usize = 8;

/// The writers that one batch registers.
struct WriterBatch {
    stream: StreamId,
    sequence: u64,
    /// Later, its writers are not issued, because they would be forgotten sooner than new ones.
    expires_at: Micros,
    /// The number of writers of this batch, and of those that were used up just before it.
    burst_writer_count: usize,
    unissued_ids: Vec<WriterId>,
}

#[derive(Clone, Copy)]
pub(crate) enum WriterRequester {
    Client(RequestId),
    /// A client that has sent `CreateSpanningWriter`.
    SpanningClient(RequestId),
    Peer {
        source: ReplicaId,
        id: u64,
    },
}

struct ForwardedRequest {
    requester: WriterRequester,
    deadline: Micros,
    target: ReplicaId,
}

pub(crate) struct WriterIssuer {
    /// The unanswered requests, with their deadlines.
    requests: VecDeque<(WriterRequester, Micros)>,
    /// By a random ID, so that no reply to an earlier process answers one.
    forwarded: BTreeMap<u64, ForwardedRequest>,
    last_batch: Option<WriterBatch>,
    random: ChaCha8Rng,
}

impl WriterIssuer {
    pub fn new(random: ChaCha8Rng) -> WriterIssuer {
        WriterIssuer { requests: VecDeque::new(), forwarded: BTreeMap::new(), last_batch: None, random }
    }

    pub fn submit_request(&mut self, requester: WriterRequester, now: Micros) {
        self.requests.push_back((requester, now + REQUEST_TIMEOUT));
    }

    pub fn submit_spanning_request(&mut self, state: &ReplicatedState, outbox: &mut Outbox, client_id: RequestId) {
        let (requester, now) = (WriterRequester::SpanningClient(client_id), state.get_time());
        let target = match state.get_membership().get_spanning_region() {
            None => {
                Err(CommandError::new_refused(ReasonCode::WriterUnavailable, "this replica knows no spanning member"))
            }
            Some(region) if region == state.get_region() => return self.submit_request(requester, now),
            Some(region) => select_receiver(state, region, &mut self.random),
        };
        match target {
            Ok(target) => self.send_request(
                state,
                outbox,
                ForwardedRequest { requester, deadline: now + REQUEST_TIMEOUT, target },
            ),
            Err(error) => send_result(state, outbox, requester, Err(error)),
        }
    }

    fn send_request(&mut self, state: &ReplicatedState, outbox: &mut Outbox, request: ForwardedRequest) {
        let id = self.random.random();
        outbox.send_message(state, request.target, PeerMessage::RequestWriter { id });
        self.forwarded.insert(id, request);
    }

    pub fn handle_reply(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        id: u64,
        result: Result<WriterId, CommandError>,
    ) {
        if let Some(request) = self.forwarded.remove(&id) {
            send_result(state, outbox, request.requester, result);
        }
    }

    /// Whether requests are waiting for `register_writers`.
    pub fn needs_batch(&self) -> bool {
        !self.requests.is_empty() && self.last_batch.as_ref().is_none_or(|batch| batch.unissued_ids.is_empty())
    }

    /// Adds new writers to `batch` if any are needed, and returns them for `record_append`. While batches are used up
    /// before they expire, they grow exponentially, so that a burst of requests waits for few commits.
    pub fn register_writers(&mut self, batch: &mut OpenBatch<'_>) -> Vec<WriterId> {
        if !self.needs_batch() {
            return Vec::new();
        }
        let spare_count = self.count_burst_writers() / ISSUED_WRITERS_PER_SPARE;
        let writer_count = (self.requests.len() + spare_count).min(MAX_BATCH_WRITER_COUNT);
        (0..writer_count).map(|_| batch.register_writer(self.random.random())).collect()
    }

    fn count_burst_writers(&self) -> usize {
        self.last_batch.as_ref().map_or(0, |batch| batch.burst_writer_count)
    }

    pub fn record_append(&mut self, unissued_ids: Vec<WriterId>, (stream, sequence): (StreamId, u64), now: Micros) {
        if !unissued_ids.is_empty() {
            let (expires_at, burst_writer_count) =
                (now + REQUEST_TIMEOUT, self.count_burst_writers() + unissued_ids.len());
            self.last_batch = Some(WriterBatch { stream, sequence, expires_at, burst_writer_count, unissued_ids });
        }
    }

    pub fn answer_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        if self.requests.is_empty() && self.forwarded.is_empty() {
            return;
        }
        let (now, replicator) = (state.get_time(), state.get_replicator());
        let target = replicator.find_forwarding_target();
        // A writer that is never used costs nothing, so a request is simply repeated at the next origin.
        let has_failed = |receiver| match state.is_local(receiver) {
            true => Some(receiver) != target,
            false => replicator.is_reachable(receiver) != Some(true),
        };
        for (_, request) in self.forwarded.extract_if(.., |_, sent| has_failed(sent.target) || now >= sent.deadline) {
            if !state.is_local(request.target) {
                let error =
                    CommandError::new_refused(ReasonCode::WriterUnavailable, "the spanning member did not reply");
                send_result(state, outbox, request.requester, Err(error));
                continue;
            }
            let index = self.requests.partition_point(|queued| queued.1 <= request.deadline);
            self.requests.insert(index, (request.requester, request.deadline));
        }
        self.last_batch.take_if(|batch| now >= batch.expires_at || replicator.get_own_stream() != Some(batch.stream));
        if let Some(batch) = &mut self.last_batch
            && state.get_table().get_batch_outcome(batch.stream, batch.sequence) == BatchOutcome::Applied
        {
            let count = self.requests.len().min(batch.unissued_ids.len());
            for ((requester, _), writer_id) in self.requests.drain(..count).zip(batch.unissued_ids.drain(..count)) {
                send_result(state, outbox, requester, Ok(writer_id));
            }
        }
        let refusal = replicator.find_refusal();
        while let Some((requester, _)) = self.requests.pop_front_if(|request| refusal.is_some() || now >= request.1) {
            let timeout_error =
                CommandError::new_refused(ReasonCode::WriterUnavailable, "no new writer has reached two disks");
            send_result(state, outbox, requester, Err(refusal.map_or(timeout_error, |refusal| refusal.to_error())));
        }
        if let Some(target) = target {
            self.forward_requests(state, outbox, target);
        }
    }

    fn forward_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox, target: ReplicaId) {
        for (requester, deadline) in std::mem::take(&mut self.requests) {
            if !matches!(requester, WriterRequester::Peer { .. }) {
                self.send_request(state, outbox, ForwardedRequest { requester, deadline, target });
            } else {
                send_result(state, outbox, requester, Err(Refusal::NoOrigin.to_error()));
            }
        }
    }
}

fn send_result(
    state: &ReplicatedState,
    outbox: &mut Outbox,
    requester: WriterRequester,
    result: Result<WriterId, CommandError>,
) {
    match requester {
        WriterRequester::Peer { source, id } => outbox.send_message(state, source, PeerMessage::Writer { id, result }),
        WriterRequester::Client(id) | WriterRequester::SpanningClient(id) => {
            let is_spanning = matches!(requester, WriterRequester::SpanningClient(_));
            let keyspaces = (state.get_store().get_schema().get_keyspaces().iter()).filter(|keyspace| {
                !keyspace.is_retired && keyspace.is_spanning() && keyspace.lattice_type.has_counter()
            });
            let member = state.get_catalog().get_member(state.get_id());
            let build_response = |writer_id: WriterId| AdminResponse::Writer {
                writer_id: writer_id.0.to_string(),
                region: if is_spanning { ANY_REGION } else { &member.region }.to_owned(),
                replica: member.name.clone(),
                spanning_keyspaces: keyspaces.map(|keyspace| keyspace.name.clone()).collect(),
            };
            outbox.send_admin_response(id, result.map(build_response));
        }
    }
}
