//! The client handle and its sessions. `update`, `query`, `feed` and `admin` add the other methods.

use std::fmt;
use std::sync::Arc;

use latchdb_command::CommandError;
use latchdb_protocol::SessionStart;

use crate::backpressure::ByteLimit;
use crate::batcher::Batcher;
use crate::session::Session;
use crate::transport::Pool;
use crate::update::WriterRegistry;
use crate::{BatchOutcome, ClientOptions, ConnectError, Statistics, UpdateBatch};

/// What all sessions of one `Client::connect` share.
pub(crate) struct Shared {
    pub(crate) pool: Pool,
    pub(crate) writers: WriterRegistry,
    pub(crate) update_batcher: Batcher<UpdateBatch, BatchOutcome>,
    pub(crate) request_limit: ByteLimit,
    /// Separate, so that waiting queries cannot block the updates that they wait for.
    pub(crate) waiting_query_limit: ByteLimit,
}

/// A handle to a cluster, within one session. A clone shares the connections and the session.
///
/// Within a session, a query reflects every update that was acknowledged, and every answer that was returned, before
/// the query was called, whichever replica serves it.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) session: Arc<Session>,
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Client").field(self.shared.pool.get_options()).finish()
    }
}

impl Client {
    /// Returns once one replica is connected. Tasks on the current runtime maintain the connections until the last
    /// handle is dropped.
    pub async fn connect(options: ClientOptions) -> Result<Client, ConnectError> {
        let shared = Shared {
            request_limit: ByteLimit::new(options.max_pending_bytes),
            waiting_query_limit: ByteLimit::new(options.max_pending_bytes),
            pool: Pool::connect(options).await?,
            writers: WriterRegistry::default(),
            update_batcher: Batcher::default(),
        };
        Ok(Client { shared: Arc::new(shared), session: Arc::default() })
    }

    pub fn get_statistics(&self) -> Statistics {
        self.shared.pool.get_statistics()
    }

    /// Returns a handle with the same connections and a new, empty session.
    pub fn create_session(&self) -> Client {
        Client { shared: self.shared.clone(), session: Arc::default() }
    }

    /// Returns the session's token as URL-safe text, which `SESSION` and `AFTER` accept too. An empty session is `new`.
    pub fn export_session(&self) -> String {
        self.session.get_token().map_or_else(|| "new".to_owned(), |token| token.format_text())
    }

    /// Returns a handle with the same connections and a separate session that continues from `token_text`.
    pub fn import_session(&self, token_text: &str) -> Result<Client, CommandError> {
        let client = self.create_session();
        client.join_session(token_text).map(|()| client)
    }

    /// Makes this session's later queries reflect everything that the session of `token_text` had seen.
    pub fn join_session(&self, token_text: &str) -> Result<(), CommandError> {
        let Some(token) = SessionStart::parse_text(token_text.as_bytes())?.into_token() else { return Ok(()) };
        let (cluster_id, expected_id) = (token.cluster_id, self.shared.pool.get_cluster_id());
        if cluster_id != expected_id {
            let message = format!("session token belongs to cluster {cluster_id}, expected {expected_id}");
            return Err(CommandError::new_malformed(message));
        }
        self.session.join_token(&token);
        Ok(())
    }
}
