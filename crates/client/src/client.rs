//! The client handle and its sessions. `update`, `query`, `feed` and `admin` add the other methods.

use std::fmt;
use std::sync::{Arc, Mutex};

use latchdb_command::{CommandError, ShardedToken};

use crate::session::Session;
use crate::shards::{ShardClient, ShardTable};
use crate::transport::lock_mutex;
use crate::{ClientOptions, ConnectError, Statistics};

const NEW_SESSION_TEXT: &str = "new";

struct SessionParts {
    /// Indexed by shard.
    sessions: Vec<Arc<Session>>,
    /// The parts of other shards, which a client without `is_shard_routing_enabled` only carries.
    carried_parts: Mutex<ShardedToken>,
}

/// A handle to a cluster, within one session. A clone shares the connections and the session.
///
/// Within a session, a query reflects every update that was acknowledged, and every answer that was returned, before
/// the query was called, whichever replica serves it.
#[derive(Clone)]
pub struct Client {
    pub(crate) shards: Arc<ShardTable>,
    parts: Arc<SessionParts>,
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Client").field(self.shards.get_options()).finish()
    }
}

impl Client {
    /// Returns once one replica is connected. Tasks on the current runtime maintain the connections until the last
    /// handle is dropped.
    pub async fn connect(options: ClientOptions) -> Result<Client, ConnectError> {
        // The address is not quoted, because it may be a URL with an access token.
        if options.addresses.iter().any(|address| address.contains('@')) {
            let message = "an address has user information: expected host:port, and the access token separately";
            return Err(ConnectError::InvalidOptions(message.to_owned()));
        }
        Ok(Client::start_session(ShardTable::connect(options).await?))
    }

    fn start_session(shards: Arc<ShardTable>) -> Client {
        let sessions = (0..shards.get_shard_count()).map(|_| Arc::default()).collect();
        Client { shards, parts: Arc::new(SessionParts { sessions, carried_parts: Mutex::default() }) }
    }

    /// Returns the number of shards among which this client divides the keys.
    pub fn get_shard_count(&self) -> usize {
        self.shards.get_shard_count()
    }

    /// Returns the index of the shard to which this client sends `key`.
    pub fn find_shard(&self, key: impl AsRef<[u8]>) -> usize {
        self.shards.find_shard(key.as_ref())
    }

    pub(crate) fn get_shard_client(&self, shard_index: usize) -> ShardClient {
        ShardClient { shared: self.shards.get_shared(shard_index), session: self.parts.sessions[shard_index].clone() }
    }

    pub fn get_statistics(&self) -> Statistics {
        self.shards.get_statistics()
    }

    /// Returns a handle with the same connections and a new, empty session.
    pub fn create_session(&self) -> Client {
        Client::start_session(self.shards.clone())
    }

    /// Like `create_session`, but once one of the related sessions has left a region because of `LAGGING`, the queries of
    /// all start in the region that has answered. It suits short sessions that read the same keyspaces.
    pub fn create_related_session(&self) -> Client {
        let sessions = self.parts.sessions.iter().map(|session| Arc::new(session.create_related())).collect();
        let parts = Arc::new(SessionParts { sessions, carried_parts: Mutex::default() });
        Client { shards: self.shards.clone(), parts }
    }

    /// Like `create_session`, but the requests for the shard at `shard_index` go only to `replica_name`, which is one of
    /// `list_connected_replicas`. The handle does not follow a replacement of replicas.
    pub fn create_replica_session(&self, shard_index: usize, replica_name: &str) -> Client {
        Client::start_session(Arc::new(self.shards.pin_replica(shard_index, replica_name)))
    }

    /// Returns the session's token as URL-safe text, which `SESSION` and `AFTER` accept too. An empty session is `new`.
    pub fn export_session(&self) -> String {
        let mut token = lock_mutex(&self.parts.carried_parts).clone();
        token.extend(self.parts.sessions.iter().filter_map(|session| session.get_token()));
        if token.get_parts().is_empty() { NEW_SESSION_TEXT.to_owned() } else { token.format_text() }
    }

    /// Returns a handle with the same connections and a separate session that continues from `token_text`.
    pub fn import_session(&self, token_text: &str) -> Result<Client, CommandError> {
        let client = self.create_session();
        client.join_session(token_text).map(|()| client)
    }

    /// Makes this session's later queries reflect everything that the session of `token_text` had seen.
    pub fn join_session(&self, token_text: &str) -> Result<(), CommandError> {
        if token_text.eq_ignore_ascii_case(NEW_SESSION_TEXT) {
            return Ok(());
        }
        let token = ShardedToken::parse_text(token_text)?;
        let shard_indexes = token.get_parts().iter().map(|part| self.shards.find_token_shard(part.cluster_id));
        for (part, shard_index) in token.get_parts().iter().zip(shard_indexes.collect::<Result<Vec<_>, _>>()?) {
            match shard_index {
                Some(shard_index) => _ = self.parts.sessions[shard_index].join_token(part),
                None => lock_mutex(&self.parts.carried_parts).join_part(part.clone()),
            }
        }
        Ok(())
    }
}
