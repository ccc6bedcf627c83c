//! Answers the only pending command of a connection on its socket thread, without a request or a group.

use latchdb_command::limits::DEFAULT_PAGE_COUNT;
use latchdb_command::{Query, QueryPacker, ResponseBody, ShardedToken};

use super::context::Context;
use super::group::build_reply_token;
use crate::gateway::reserve_results;
use crate::metrics::Listener;

impl Context<'_> {
    /// Writes the reply to `query`, which has no `WAIT` and follows no unanswered command. Returns `None`, and writes
    /// nothing, if the query has to wait or gets an error. The pipeline then handles it.
    pub fn answer_query_immediately(&mut self, query: &Query<'_>, after: &Option<ShardedToken>) -> Option<()> {
        let (gateway, rights) = (self.gateway, &self.identity.as_ref().ok()?.rights);
        if matches!(query, Query::Feed { .. }) {
            return None;
        }
        if !rights.allows_all_queries() {
            rights.authorize_query(query, &gateway.engine.triggers.read().unwrap(), 0).ok()?;
        }
        gateway.start_ownership_check(Listener::Resp).map_or(Ok(()), |mut check| check.check_query(query)).ok()?;
        let token = match after {
            Some(session) => gateway.accept_session_parts(session).ok()?,
            None => self.session.require_started().map(|()| self.session.get_required_token()).ok()?,
        };
        let mut packer = QueryPacker::default();
        packer.push(query).ok()?;
        let queries = Some(packer.finish()).filter(|queries| queries.get_page_element_count() <= DEFAULT_PAGE_COUNT)?;
        let mut response = gateway.engine.answer_immediately(&queries, token.clone())?;
        let _reservation = reserve_results(&gateway.client_buffers, &mut response.body);
        self.session.record_response(token.as_ref(), &response);
        let reply_token = build_reply_token(after, &response.body, &Some(response.token));
        let ResponseBody::Queries(results) = &mut response.body else { return None };
        queries.reject_unrequested_pages(results);
        self.get_writer().write_result(results[0].as_ref().map(Some), reply_token.as_ref());
        Some(())
    }
}
