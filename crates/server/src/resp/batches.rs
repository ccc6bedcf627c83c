//! `BATCH` requests. Each is independent of every other command, and is answered as soon as its response arrives.

use std::collections::BTreeMap;

use bytes::Bytes;
use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode, ReasonCode, Request, ResponseBody, UpdateTokens};
use latchdb_protocol::{BatchRequest, FrameError, ServerBatchCodec, SessionStart};
use latchdb_replica::RequestId;

use super::context::{Context, Submission};
use super::handler::{MAX_OUTPUT_BYTES, MAX_UNANSWERED_BYTES};
use crate::engine::{Completion, Delivery, REQUEST_OVERHEAD_BYTES, RequestKind, is_report};

/// An empty query follows this many waiting ones. The engine answers it once it has evaluated them.
pub(super) const WAITS_PER_FENCE: usize = 1024;
/// A waiting request counts as one more for each multiple of this size, so that large ones get a fence earlier.
const BYTES_PER_WAIT: usize = MAX_UNANSWERED_BYTES / WAITS_PER_FENCE;
/// Bounds the time for which a closing connection occupies its network thread.
const CANCELLATIONS_PER_CALL: usize = 256;
/// Freeing more batches would delay the other connections of a network thread by milliseconds.
const MAX_INLINE_ABANDONED_COUNT: usize = 1 << 14;
/// What a report is charged for its response, so that a connection has at most 16 in flight.
const REPORT_BYTES: usize = MAX_UNANSWERED_BYTES / 16;

#[derive(Default)]
pub(super) struct Batches {
    codec: ServerBatchCodec,
    /// A hash table would stall the network thread when it grows.
    unanswered: BTreeMap<RequestId, Batch>,
    /// The waits since the last fence.
    submitted_wait_count: usize,
    unanswered_fences: Vec<RequestId>,
    charged_bytes: usize,
}

struct Batch {
    /// The ID that the client chose.
    batch_id: u64,
    charged_bytes: usize,
    /// `None` for an admin request.
    submission: Option<Submission>,
}

impl Batches {
    pub fn is_empty(&self) -> bool {
        self.unanswered.is_empty()
    }

    /// Waiting queries are not counted, because they must not stop the connection from reading other commands.
    pub fn get_charged_bytes(&self) -> usize {
        self.charged_bytes
    }

    pub fn get_token_bytes(&self) -> usize {
        self.codec.decoder.get_token_bytes()
    }

    /// Whether further waiting queries would only lengthen the engine's queue, ahead of those of other connections.
    pub fn is_ahead_of_engine(&self) -> bool {
        self.unanswered_fences.len() > 1
    }

    fn count_wait(&mut self, context: &Context<'_>, charged_bytes: usize) {
        self.submitted_wait_count += 1 + charged_bytes / BYTES_PER_WAIT;
        if self.submitted_wait_count >= WAITS_PER_FENCE {
            self.submitted_wait_count = 0;
            let fence = Request::Queries { queries: Default::default(), after: None, wait_ms: 0 };
            self.unanswered_fences.extend(context.gateway.engine.submit_request(
                fence,
                &context.sender,
                Delivery::default(),
            ));
        }
    }

    pub fn submit_batch(&mut self, context: &mut Context<'_>, payload: &[u8]) -> Result<(), FrameError> {
        let (batch_id, request) = self.codec.decoder.decode_request(Bytes::copy_from_slice(payload))?;
        let admin_reply_bytes = match &request {
            Ok(BatchRequest::Admin(request)) => estimate_admin_reply_bytes(context, request),
            _ => 0,
        };
        match request.and_then(|request| submit_request(context, request, payload.len())) {
            Ok((id, submission)) => {
                let charged_bytes = match &submission {
                    Some(Submission { kind: RequestKind::WaitingQueries, charged_bytes, .. }) => {
                        self.count_wait(context, *charged_bytes);
                        0
                    }
                    Some(submission) => submission.charged_bytes + submission.update_token_bytes,
                    None => payload.len() + admin_reply_bytes,
                };
                self.charged_bytes += charged_bytes;
                self.unanswered.insert(id, Batch { batch_id, charged_bytes, submission });
            }
            Err(error) => self.codec.encoder.write_error(&mut context.output, batch_id, &error),
        }
        Ok(())
    }

    /// Writes the reply, or returns `completion` if `id` is not an unanswered batch.
    pub fn complete_batch(
        &mut self,
        context: &mut Context<'_>,
        id: RequestId,
        completion: Completion,
    ) -> Option<Completion> {
        let Some(Batch { batch_id, charged_bytes, submission }) = self.unanswered.remove(&id) else {
            let is_fence = self.unanswered_fences.extract_if(.., |fence| *fence == id).next().is_some();
            return (!is_fence).then_some(completion);
        };
        self.charged_bytes -= charged_bytes;
        let encoder = &mut self.codec.encoder;
        match completion {
            Completion::Response(response) => {
                let mut response =
                    context.complete_request(submission.expect("a response answers a request"), response.expand());
                // The requests that are in flight when the output fills up can still ask for gigabytes.
                if context.output.len() >= 2 * MAX_OUTPUT_BYTES && matches!(response.body, ResponseBody::Queries(_)) {
                    let message = "the client has not read the earlier replies on this connection";
                    response.body = ResponseBody::Failed(
                        CommandError::new(ErrorCode::Overloaded, message).with_reason(ReasonCode::BufferBudget),
                    );
                }
                encoder.write_response(&mut context.output, batch_id, &response);
            }
            Completion::Admin(Ok(response)) => encoder.write_admin_response(&mut context.output, batch_id, &response),
            Completion::RacesResolved => unreachable!("a batch asks for no race report"),
            Completion::Admin(Err(error)) => encoder.write_error(&mut context.output, batch_id, &error),
        }
        None
    }

    /// Forgets every batch without a reply, and cancels those of queries.
    pub fn abandon_batches(&mut self, context: &Context<'_>) {
        let (batches, engine) = (std::mem::take(&mut self.unanswered), context.gateway.engine.clone());
        let is_large = batches.len() > MAX_INLINE_ABANDONED_COUNT;
        let cancel_queries =
            move || engine.cancel_requests(batches.into_values().filter_map(|batch| batch.submission?.get_query_id()));
        match is_large {
            true => drop(tokio::task::spawn_blocking(cancel_queries)),
            false => cancel_queries(),
        }
    }

    /// Answers a bounded number of waiting queries with `error`. Call it again after their replies are written.
    pub fn cancel_waiting_queries(&mut self, context: &mut Context<'_>, error: &CommandError) {
        let is_waiting =
            |batch: &Batch| matches!(batch.submission, Some(Submission { kind: RequestKind::WaitingQueries, .. }));
        let mut ids = Vec::new();
        for (id, batch) in self.unanswered.extract_if(.., |_, batch| is_waiting(batch)).take(CANCELLATIONS_PER_CALL) {
            self.codec.encoder.write_error(&mut context.output, batch.batch_id, error);
            ids.push(id);
        }
        context.gateway.engine.cancel_requests(ids);
    }
}

fn estimate_admin_reply_bytes(context: &Context<'_>, request: &AdminRequest) -> usize {
    match request {
        AdminRequest::InShard { inner, .. } => estimate_admin_reply_bytes(context, inner),
        AdminRequest::CreateWriter | AdminRequest::CreateSpanningWriter => {
            REQUEST_OVERHEAD_BYTES + context.gateway.engine.triggers.read().unwrap().spanning_counter_name_bytes
        }
        // These replies grow with the members.
        AdminRequest::ListOrigins | AdminRequest::ListShards => REPORT_BYTES,
        _ if is_report(request) => REPORT_BYTES,
        _ => REQUEST_OVERHEAD_BYTES,
    }
}

fn submit_request(
    context: &Context<'_>,
    request: BatchRequest,
    byte_count: usize,
) -> Result<(RequestId, Option<Submission>), CommandError> {
    context.get_identity()?;
    let mut delivery = Delivery { can_fail_over: true, ..Delivery::default() };
    let request = match request {
        BatchRequest::Admin(request) => return Ok((context.submit_admin(request, byte_count)?, None)),
        BatchRequest::Updates(updates, tokens) => {
            let tokens = tokens.unwrap_or_else(|| UpdateTokens::from_token(context.session.find_token()));
            for token in tokens.iter_tokens() {
                context.gateway.accept_session(SessionStart::After(token.clone()))?;
            }
            delivery.update_context.tokens = tokens;
            Request::Updates(updates)
        }
        BatchRequest::Queries { queries, wait_ms, session } => {
            let after = match session {
                Some(session) => context.gateway.accept_session(session)?,
                None => context.session.require_started().map(|()| context.session.get_required_token())?,
            };
            Request::Queries { queries, after, wait_ms }
        }
    };
    let submission = context.submit_request(request, delivery)?;
    Ok((submission.ticket.id, Some(submission)))
}
