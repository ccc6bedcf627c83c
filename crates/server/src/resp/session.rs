//! The session of a connection.

use std::sync::Arc;

use latchdb_command::{CommandError, ErrorCode, Response, ResponseBody, SessionToken};

use crate::gateway::Gateway;

/// Covers every response on its connection, including those from before `SESSION`.
///
/// The state of this process never moves backward. A token that it issued therefore replaces the previous one without
/// a join, and is never sent back to the engine.
#[derive(Default)]
pub(super) struct Session {
    is_started: bool,
    /// The newest token that this process issued.
    local: Option<Arc<SessionToken>>,
    /// What this process may not cover yet: the client's token, and the tokens of forwarded updates.
    foreign: Option<Arc<SessionToken>>,
    /// The part of `foreign` that comes from this connection's own updates. A new session keeps it.
    forwarded: Option<Arc<SessionToken>>,
}

impl Session {
    pub fn start_after(&mut self, gateway: &Gateway, token: Option<Arc<SessionToken>>) {
        self.is_started = true;
        self.foreign = match self.forwarded.clone() {
            Some(forwarded) => Some(gateway.join_tokens(token.as_deref(), forwarded)),
            None => token,
        };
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
        self.foreign.clone()
    }

    pub fn get_token(&self, gateway: &Gateway) -> Arc<SessionToken> {
        match (&self.local, &self.foreign) {
            (Some(local), foreign) => gateway.join_tokens(foreign.as_deref(), local.clone()),
            (None, Some(foreign)) => foreign.clone(),
            (None, None) => {
                Arc::new(SessionToken { cluster_id: gateway.identity.cluster_id, ..SessionToken::default() })
            }
        }
    }

    /// Call it in the order of arrival. `sent` is the `after` field of the request.
    pub fn record_response(&mut self, gateway: &Gateway, sent: Option<&Arc<SessionToken>>, response: &Response) {
        if matches!(response.body, ResponseBody::Failed(_)) {
            return;
        }
        if sent.zip(self.foreign.as_ref()).is_some_and(|(sent, foreign)| Arc::ptr_eq(sent, foreign)) {
            (self.foreign, self.forwarded) = (None, None);
        }
        if response.token.issuer == gateway.issuer {
            self.local = Some(response.token.clone());
        } else {
            for token in [&mut self.foreign, &mut self.forwarded] {
                *token = Some(gateway.join_tokens(token.as_deref(), response.token.clone()));
            }
        }
    }
}
