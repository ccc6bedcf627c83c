//! A parsed command.

use std::sync::Arc;

use latchdb_command::admin::AdminRequest;
use latchdb_command::limits::MAX_ADMIN_ELEMENTS;
use latchdb_command::{CommandError, Query, SessionToken, ShardedToken, Update};
use latchdb_encoding::{JsonElementCounter, describe_json_error};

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
        after: Option<ShardedToken>,
    },
    /// One update per key, each within the limits. The command takes a single reply.
    FeedAck {
        updates: Vec<Update<'a>>,
        after: Option<ShardedToken>,
    },
    Query {
        query: Query<'a>,
        wait_ms: u32,
        after: Option<ShardedToken>,
    },
    /// The payload for `BatchRequestDecoder`.
    Batch(&'a [u8]),
    /// Starts or extends the session of the connection, or with `None` returns its token.
    Session(Option<ShardedToken>),
    /// `key` only selects the shard.
    Writer {
        key: Option<&'a [u8]>,
    },
    /// `ADMIN` or `EXPLAIN`.
    Admin(AdminRequest),
    Connection(ConnectionCommand<'a>),
}

/// The session of a `BATCH` request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionStart {
    New,
    After(Arc<SessionToken>),
}

impl SessionStart {
    /// Returns the `after` field of a `Request`.
    pub fn into_token(self) -> Option<Arc<SessionToken>> {
        match self {
            SessionStart::New => None,
            SessionStart::After(token) => Some(token),
        }
    }
}

pub(crate) fn parse_admin_request(json: &[u8]) -> Result<AdminRequest, CommandError> {
    let mut elements = JsonElementCounter::default();
    elements.add_bytes(json);
    if elements.get_element_count() > MAX_ADMIN_ELEMENTS {
        let count = elements.get_element_count();
        let message = format!("admin request has {count} JSON names and values: expected at most {MAX_ADMIN_ELEMENTS}");
        return Err(CommandError::new_malformed(message));
    }
    serde_json::from_slice(json).map_err(|error| {
        CommandError::new_malformed(format!("invalid admin request: {}", describe_json_error(json, error)))
    })
}
