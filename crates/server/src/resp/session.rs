//! The session of a connection.

use std::sync::Arc;

use latchdb_command::{ClusterId, CommandError, ErrorCode, Response, ResponseBody, SessionToken, ShardedToken};

/// Covers every response on its connection, including those from before `SESSION`.
///
/// A token with an issuer describes the whole state of this process, which never moves backward. It therefore replaces
/// the previous one without a join, and is never sent back to the engine. A token without an issuer may omit some of
/// that state, or name batches that this process has not joined yet.
#[derive(Default)]
pub(super) struct Session {
    is_started: bool,
    /// Covers the token of every response, except for the positions that a query has sent.
    local: Option<Arc<SessionToken>>,
    /// The join of the tokens that the client gave, until a response shows that the state of this process covers it.
    imported: Option<Arc<SessionToken>>,
    /// The parts of those tokens that belong to other shards.
    other_parts: ShardedToken,
}

impl Session {
    /// Forgets the imported tokens.
    pub fn start_new_session(&mut self) {
        (self.is_started, self.imported, self.other_parts) = (true, None, ShardedToken::default());
    }

    /// Adds `token` to the session. Replacing the earlier tokens would move other users of the connection backward.
    pub fn join_token(&mut self, token: ShardedToken, cluster_id: ClusterId) -> Result<(), CommandError> {
        let mut parts = self.other_parts.clone();
        parts.extend(self.imported.clone());
        self.other_parts = parts.join_token(token)?;
        (self.is_started, self.imported) = (true, self.other_parts.remove_part(cluster_id));
        Ok(())
    }

    /// Makes later queries fail until the next `start_new_session` or `join_token`.
    pub fn end_session(&mut self) {
        self.is_started = false;
    }

    pub fn require_started(&self) -> Result<(), CommandError> {
        const MESSAGE: &str = "a query needs a session: add AFTER token with the token of your last reply, or AFTER \
            new at first. Use SESSION only on a dedicated connection: in a pool, reads would miss earlier writes";
        if self.is_started { Ok(()) } else { Err(CommandError::new(ErrorCode::NoSession, MESSAGE)) }
    }

    /// Returns the `after` field for a query of this session.
    pub fn get_required_token(&self) -> Option<Arc<SessionToken>> {
        self.imported.clone()
    }

    pub fn get_token(&self, cluster_id: ClusterId) -> ShardedToken {
        let create_empty_part = || Arc::new(SessionToken { cluster_id, ..SessionToken::default() });
        self.other_parts.clone().with_part(self.find_token().unwrap_or_else(create_empty_part))
    }

    /// Returns `None` until the connection has had a response or a token.
    pub fn find_token(&self) -> Option<Arc<SessionToken>> {
        match (&self.local, &self.imported) {
            // `imported` may be the newer one even if this process issued it, on another connection.
            (Some(local), Some(imported)) if !local.covers(imported) => {
                let mut token = SessionToken::clone(local);
                token.join(imported);
                Some(Arc::new(token))
            }
            (local, imported) => local.as_ref().or(imported.as_ref()).cloned(),
        }
    }

    pub fn get_imported_bytes(&self) -> usize {
        let parts = self.imported.iter().chain(self.other_parts.get_parts());
        parts.map(|token| size_of_val(token.frontier.get_positions())).sum()
    }

    /// Call it in the order of arrival. `sent` is the `after` field of the request.
    pub fn record_response(&mut self, sent: Option<&Arc<SessionToken>>, response: &Response) {
        let token = &response.token;
        if token.issuer == 0 {
            let mut token = token.clone();
            // The reply repeats the positions that the request has skipped. They belong to `imported`, or to the session of
            // an `AFTER`, and must not outlive it.
            if let (Some(sent), ResponseBody::Queries(_)) = (sent, &response.body) {
                Arc::make_mut(&mut token)
                    .frontier
                    .retain(|stream, sequence| sequence > sent.frontier.get_sequence(stream));
            }
            match &mut self.local {
                Some(local) if !token.covers(local) => Arc::make_mut(local).join(&token),
                local => *local = Some(token),
            }
            return;
        }
        if let (Some(sent), ResponseBody::Queries(_)) = (sent, &response.body) {
            self.imported.take_if(|imported| Arc::ptr_eq(sent, imported));
        }
        self.local = Some(token.clone());
    }
}
