//! The state that all commands of a connection share.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, PackedQueries, Request, Response, ResponseBody, SessionToken};
use latchdb_protocol::{ReplyWriter, RespVersion};
use latchdb_replica::RequestId;

use super::arrivals::ArrivalTimes;
use super::session::Session;
use crate::engine::{Delivery, ReplySender, RequestKind};
use crate::gateway::{Gateway, Ticket};
use crate::metrics::Listener;
use crate::security::Identity;

pub(super) struct Context<'a> {
    pub gateway: &'a Gateway,
    pub connection_id: u64,
    pub sender: ReplySender,
    /// The error says why the connection is not authenticated.
    pub identity: Result<Identity, CommandError>,
    pub session: Session,
    pub version: RespVersion,
    pub arrivals: ArrivalTimes,
    /// Replies that are ready to be written.
    pub output: Vec<u8>,
}

/// A request that the engine has not answered.
pub(super) struct Submission {
    pub ticket: Ticket,
    pub kind: RequestKind,
    /// It excludes `update_token_bytes`.
    pub charged_bytes: usize,
    pub update_token_bytes: usize,
    after: Option<Arc<SessionToken>>,
    /// The queries of plain commands, if the answer to any can be a page.
    paged_queries: Option<Box<PackedQueries>>,
}

impl Submission {
    pub fn get_query_id(&self) -> Option<RequestId> {
        (self.kind != RequestKind::Updates).then_some(self.ticket.id)
    }
}

impl Context<'_> {
    pub fn get_identity(&self) -> Result<&Identity, CommandError> {
        self.identity.as_ref().map_err(CommandError::clone)
    }

    pub fn get_writer(&mut self) -> ReplyWriter<'_> {
        ReplyWriter::new(&mut self.output, self.version)
    }

    pub fn submit_request(&self, request: Request, mut delivery: Delivery) -> Result<Submission, CommandError> {
        delivery.update_context.connection_id = self.connection_id;
        let (kind, charged_bytes) = RequestKind::classify_request(&request);
        let update_token_bytes = delivery.update_context.tokens.get_heap_size();
        let after = match &request {
            Request::Queries { after, .. } => after.clone(),
            Request::Updates(_) => None,
        };
        // Only `BATCH` requests can fail over, and their replies mark a page.
        let paged_queries = match &request {
            Request::Queries { queries, .. } if !delivery.can_fail_over && queries.get_page_element_count() > 0 => {
                Some(Box::new(queries.clone()))
            }
            _ => None,
        };
        let ticket =
            self.gateway.submit_request(self.get_identity()?, Listener::Resp, request, &self.sender, delivery)?;
        Ok(Submission { ticket, kind, charged_bytes, update_token_bytes, after, paged_queries })
    }

    pub fn submit_admin(&self, request: AdminRequest, byte_count: usize) -> Result<RequestId, CommandError> {
        self.gateway.submit_admin(self.get_identity()?, Listener::Resp, request, byte_count, &self.sender)
    }

    /// Advances the session, and returns the response to the items that the client sent.
    pub fn complete_request(&mut self, submission: Submission, response: Response) -> Response {
        self.session.record_response(submission.after.as_ref(), &response);
        let mut response = self.gateway.complete_request(submission.ticket, response);
        if let (Some(queries), ResponseBody::Queries(results)) = (submission.paged_queries, &mut response.body) {
            queries.reject_unrequested_pages(results);
        }
        response
    }
}
