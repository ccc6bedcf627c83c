//! The session of a connection.

use std::sync::Arc;

use latchdb_command::{ClusterId, CommandError, ErrorCode, Response, ResponseBody, SessionToken};

/// Covers every response on its connection, including those from before `SESSION`.
///
/// The token of a response describes the state of this process, which never moves backward. It therefore replaces the
/// previous one without a join, and is never sent back to the engine.
#[derive(Default)]
pub(super) struct Session {
    is_started: bool,
    /// The token of the newest response.
    local: Option<Arc<SessionToken>>,
    /// The token that the client gave, until this process has answered a query after it.
    imported: Option<Arc<SessionToken>>,
}

impl Session {
    pub fn start_after(&mut self, token: Option<Arc<SessionToken>>) {
        (self.is_started, self.imported) = (true, token);
    }

    /// Makes later queries fail until the next `start_after`.
    pub fn end_session(&mut self) {
        self.is_started = false;
    }

    pub fn require_started(&self) -> Result<(), CommandError> {
        const MESSAGE: &str =
            "a query needs a session: send SESSION NEW or SESSION token, or add AFTER new or AFTER token";
        if self.is_started { Ok(()) } else { Err(CommandError::new(ErrorCode::NoSession, MESSAGE)) }
    }

    /// Returns the `after` field for a query of this session.
    pub fn get_required_token(&self) -> Option<Arc<SessionToken>> {
        self.imported.clone()
    }

    pub fn get_token(&self, cluster_id: ClusterId) -> Arc<SessionToken> {
        match (&self.local, &self.imported) {
            // `imported` may be the newer one even if this process issued it, on another connection.
            (Some(local), Some(imported)) if !local.covers(imported) => {
                let mut token = SessionToken::clone(local);
                token.join(imported);
                Arc::new(token)
            }
            (Some(token), _) | (None, Some(token)) => token.clone(),
            (None, None) => Arc::new(SessionToken { cluster_id, ..SessionToken::default() }),
        }
    }

    /// Call it in the order of arrival. `sent` is the `after` field of the request.
    pub fn record_response(&mut self, sent: Option<&Arc<SessionToken>>, response: &Response) {
        if let (Some(sent), ResponseBody::Queries(_)) = (sent, &response.body) {
            self.imported.take_if(|imported| Arc::ptr_eq(sent, imported));
        }
        self.local = Some(response.token.clone());
    }
}
