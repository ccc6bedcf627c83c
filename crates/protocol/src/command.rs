//! A parsed command.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::limits::MAX_TOKEN_STREAMS;
use latchdb_command::{CommandError, Query, SessionToken, Update};
use latchdb_encoding::describe_json_error;

use crate::ConnectionCommand;

/// The page size of a `FEED` without `COUNT`.
pub const DEFAULT_FEED_COUNT: u32 = 100;

/// A command with valid syntax. The limits of an `Update` or a `Query` are checked when it is packed.
///
/// A command with `after` is answered with `[result, token]` unless it is undecided, and does not use the connection's session.
#[derive(Debug, PartialEq, Eq)]
pub enum Command<'a> {
    Update {
        update: Update<'a>,
        after: Option<SessionStart>,
    },
    /// One update per key, each within the limits. The command takes a single reply.
    FeedAck {
        updates: Vec<Update<'a>>,
        after: Option<SessionStart>,
    },
    Query {
        query: Query<'a>,
        wait_ms: u32,
        after: Option<SessionStart>,
    },
    /// The payload for `BatchRequestDecoder`.
    Batch(&'a [u8]),
    /// Starts or extends the session of the connection, or with `None` returns its token.
    Session(Option<SessionStart>),
    Writer,
    /// `ADMIN` or `EXPLAIN`.
    Admin(AdminRequest),
    Connection(ConnectionCommand<'a>),
}

/// The argument of `SESSION` and `AFTER`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionStart {
    New,
    After(Arc<SessionToken>),
}

impl SessionStart {
    /// Parses `new` in any letter case, or the text of a token.
    pub fn parse_text(text: &[u8]) -> Result<SessionStart, CommandError> {
        if text.eq_ignore_ascii_case(b"new") {
            return Ok(SessionStart::New);
        }
        SessionToken::parse_text(text).map(|token| SessionStart::After(Arc::new(token)))
    }

    /// Returns a session that covers both `self` and `other`.
    pub fn join_session(self, other: SessionStart) -> Result<SessionStart, CommandError> {
        let (mut token, other) = match (self, other) {
            (SessionStart::New, session) | (session, SessionStart::New) => return Ok(session),
            (SessionStart::After(token), SessionStart::After(other)) => (token, other),
        };
        if token.cluster_id != other.cluster_id {
            let message = format!("session tokens belong to clusters {} and {}", token.cluster_id, other.cluster_id);
            return Err(CommandError::new_malformed(message));
        }
        Arc::make_mut(&mut token).join(&other);
        if token.frontier.get_positions().len() > MAX_TOKEN_STREAMS {
            let message = format!("the joined session tokens exceed the limit of {MAX_TOKEN_STREAMS} streams");
            return Err(CommandError::new_malformed(message));
        }
        Ok(SessionStart::After(token))
    }

    /// Returns the `after` field of a `Request`.
    pub fn into_token(self) -> Option<Arc<SessionToken>> {
        match self {
            SessionStart::New => None,
            SessionStart::After(token) => Some(token),
        }
    }
}

pub(crate) fn parse_admin_request(json: &[u8]) -> Result<AdminRequest, CommandError> {
    serde_json::from_slice(json).map_err(|error| {
        CommandError::new_malformed(format!("invalid admin request: {}", describe_json_error(json, error)))
    })
}
