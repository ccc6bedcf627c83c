//! Answers `WRITER`.
//!
//! A writer ID is random, and is returned only once the batch that registers it is applied. Whichever replica comes to
//! own the writer can therefore tell it from an invented one, and knows that its unlogged dots have not counted.
//! A learner asks its origin for one. A spanning writer comes from the spanning member that will receive its increments.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::admin::{ANY_REGION, AdminResponse};
use latchdb_command::{CommandError, CreatorId, ReasonCode, ReplicaId, StreamId, WriterId};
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

/// A registered writer, with the access token to which it may be issued.
type UnissuedWriter = (Option<CreatorId>, WriterId);

/// The writers that one batch registers.
struct WriterBatch {
    stream: StreamId,
    sequence: u64,
    /// Later, its writers are not issued, because they would be forgotten sooner than new ones.
    expires_at: Micros,
    /// The number of writers of this batch, and of those that were used up just before it.
    burst_writer_count: usize,
    unissued_ids: Vec<UnissuedWriter>,
}

impl WriterBatch {
    fn find_unissued_index(&self, creator: Option<CreatorId>) -> Option<usize> {
        self.unissued_ids.iter().position(|unissued| unissued.0 == creator)
    }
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

#[derive(Clone, Copy)]
struct WriterRequest {
    requester: WriterRequester,
    creator: Option<CreatorId>,
    deadline: Micros,
}

struct ForwardedRequest {
    request: WriterRequest,
    target: ReplicaId,
}

pub(crate) struct WriterIssuer {
    /// The unanswered requests, by deadline.
    requests: VecDeque<WriterRequest>,
    /// By a random ID, so that no reply to an earlier process answers one.
    forwarded: BTreeMap<u64, ForwardedRequest>,
    last_batch: Option<WriterBatch>,
    random: ChaCha8Rng,
}

impl WriterIssuer {
    pub fn new(random: ChaCha8Rng) -> WriterIssuer {
        WriterIssuer { requests: VecDeque::new(), forwarded: BTreeMap::new(), last_batch: None, random }
    }

    pub fn submit_request(&mut self, requester: WriterRequester, creator: Option<CreatorId>, now: Micros) {
        self.requests.push_back(WriterRequest { requester, creator, deadline: now + REQUEST_TIMEOUT });
    }

    pub fn submit_bound_request(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        client_id: RequestId,
        is_spanning: bool,
        creator: CreatorId,
    ) {
        let creator = Some(creator);
        match is_spanning {
            true => self.submit_spanning_request(state, outbox, client_id, creator),
            false => self.submit_request(WriterRequester::Client(client_id), creator, state.get_time()),
        }
    }

    pub fn submit_spanning_request(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        client_id: RequestId,
        creator: Option<CreatorId>,
    ) {
        let (requester, now) = (WriterRequester::SpanningClient(client_id), state.get_time());
        let target = match state.get_membership().get_spanning_region() {
            None => {
                Err(CommandError::new_refused(ReasonCode::WriterUnavailable, "this replica knows no spanning member"))
            }
            Some(region) if region == state.get_region() => return self.submit_request(requester, creator, now),
            Some(region) => select_receiver(state, region, &mut self.random),
        };
        let request = WriterRequest { requester, creator, deadline: now + REQUEST_TIMEOUT };
        match target {
            Ok(target) => self.send_request(state, outbox, request, target),
            Err(error) => send_result(state, outbox, requester, Err(error)),
        }
    }

    fn send_request(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        request: WriterRequest,
        target: ReplicaId,
    ) {
        let id = self.random.random();
        let message = match request.creator {
            Some(creator) => PeerMessage::RequestBoundWriter { id, creator },
            None => PeerMessage::RequestWriter { id },
        };
        outbox.send_message(state, target, message);
        self.forwarded.insert(id, ForwardedRequest { request, target });
    }

    pub fn handle_reply(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        id: u64,
        result: Result<WriterId, CommandError>,
    ) {
        if let Some(ForwardedRequest { request, .. }) = self.forwarded.remove(&id) {
            send_result(state, outbox, request.requester, result);
        }
    }

    /// Whether requests are waiting for `register_writers`.
    pub fn needs_batch(&self) -> bool {
        self.requests.front().is_some_and(|request| {
            self.last_batch.as_ref().is_none_or(|batch| batch.find_unissued_index(request.creator).is_none())
        })
    }

    /// Adds new writers to `batch` if any are needed, and returns them for `record_append`. While batches are used up
    /// before they expire, they grow exponentially, so that a burst of requests waits for few commits.
    pub fn register_writers(&mut self, batch: &mut OpenBatch<'_>) -> Vec<UnissuedWriter> {
        if !self.needs_batch() {
            return Vec::new();
        }
        let spare_count = self.count_burst_writers() / ISSUED_WRITERS_PER_SPARE;
        let writer_count = (self.requests.len() + spare_count).min(MAX_BATCH_WRITER_COUNT);
        let creators = self.requests.iter().map(|request| request.creator).cycle().take(writer_count);
        creators.map(|creator| (creator, batch.register_writer(self.random.random(), creator))).collect()
    }

    /// A burst ends with a batch whose spare writers are for other access tokens than those of the next requests.
    fn count_burst_writers(&self) -> usize {
        self.last_batch
            .as_ref()
            .filter(|batch| batch.unissued_ids.is_empty())
            .map_or(0, |batch| batch.burst_writer_count)
    }

    pub fn record_append(
        &mut self,
        unissued_ids: Vec<UnissuedWriter>,
        (stream, sequence): (StreamId, u64),
        now: Micros,
    ) {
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
        let is_over = |_: &u64, sent: &mut ForwardedRequest| has_failed(sent.target) || now >= sent.request.deadline;
        for (_, ForwardedRequest { request, target: receiver }) in self.forwarded.extract_if(.., is_over) {
            if !state.is_local(receiver) {
                let error =
                    CommandError::new_refused(ReasonCode::WriterUnavailable, "the spanning member did not reply");
                send_result(state, outbox, request.requester, Err(error));
                continue;
            }
            let index = self.requests.partition_point(|queued| queued.deadline <= request.deadline);
            self.requests.insert(index, request);
        }
        self.last_batch.take_if(|batch| now >= batch.expires_at || replicator.get_own_stream() != Some(batch.stream));
        if let Some(batch) = &mut self.last_batch
            && state.get_table().get_batch_outcome(batch.stream, batch.sequence) == BatchOutcome::Applied
        {
            while let Some(&request) = self.requests.front()
                && let Some(index) = batch.find_unissued_index(request.creator)
            {
                self.requests.pop_front();
                send_result(state, outbox, request.requester, Ok(batch.unissued_ids.remove(index).1));
            }
        }
        let refusal = replicator.find_refusal();
        while let Some(WriterRequest { requester, .. }) =
            self.requests.pop_front_if(|request| refusal.is_some() || now >= request.deadline)
        {
            let timeout_error =
                CommandError::new_refused(ReasonCode::WriterUnavailable, "no new writer has reached two disks");
            send_result(state, outbox, requester, Err(refusal.map_or(timeout_error, |refusal| refusal.to_error())));
        }
        if let Some(target) = target {
            self.forward_requests(state, outbox, target);
        }
    }

    fn forward_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox, target: ReplicaId) {
        for request in std::mem::take(&mut self.requests) {
            if !matches!(request.requester, WriterRequester::Peer { .. }) {
                self.send_request(state, outbox, request, target);
            } else {
                send_result(state, outbox, request.requester, Err(Refusal::NoOrigin.to_error()));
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
