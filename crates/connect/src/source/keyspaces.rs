//! Finds the keyspace of a key in the schema of its shard, and follows `schema move`.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use latchdb_client::{CommandError, ErrorCode};
use latchdb_command::get_keyspace;
use latchdb_schema::{Keyspace, Schema};

use crate::cluster::Cluster;

/// The destination of each moved keyspace.
type Moves = HashMap<Vec<u8>, String>;

/// The moves that each shard has reported. The text of a schema does not distinguish a move from a retirement.
pub struct KnownMoves {
    cluster: Cluster,
    shard_moves: Mutex<Vec<Arc<Moves>>>,
}

impl KnownMoves {
    pub fn new(cluster: Cluster) -> KnownMoves {
        KnownMoves { shard_moves: Mutex::new(vec![Arc::default(); cluster.get_shard_count()]), cluster }
    }

    fn lock_moves(&self) -> MutexGuard<'_, Vec<Arc<Moves>>> {
        self.shard_moves.lock().expect("a panic aborts the process")
    }

    /// Returns whether `error` says that the keyspace of `key` has moved.
    pub fn record_move(&self, key: &[u8], error: &CommandError) -> bool {
        let successor = error.message.split_once("its keys have moved to \"").and_then(|parts| parts.1.split_once('"'));
        let Some((destination, _)) = successor.filter(|_| error.code == ErrorCode::Retired) else { return false };
        let (source, mut shard_moves) = (get_keyspace(key), self.lock_moves());
        let moves = Arc::make_mut(&mut shard_moves[self.cluster.find_shard(key)]);
        if moves.insert(source.to_vec(), destination.to_owned()).is_none() {
            tracing::info!("keyspace \"{}\" has moved, so its requests go to {destination:?}", source.escape_ascii());
        }
        true
    }

    /// Returns `result`, the reply to a request for `key`, after recording any move that it reports.
    pub fn inspect_result<T>(&self, key: &[u8], result: Result<T, CommandError>) -> Result<T, CommandError> {
        result.inspect_err(|error| _ = self.record_move(key, error))
    }

    pub fn create_resolver(&self) -> KeyspaceResolver<'_> {
        let (schemas, shard_moves) = (self.cluster.list_schemas(), self.lock_moves().clone());
        KeyspaceResolver { cluster: &self.cluster, schemas, shard_moves }
    }
}

fn replace_keyspace(key: &[u8], keyspace: &str) -> Vec<u8> {
    [keyspace.as_bytes(), &key[get_keyspace(key).len()..]].concat()
}

/// A snapshot of the schemas and the moves, for one batch of messages.
pub struct KeyspaceResolver<'a> {
    cluster: &'a Cluster,
    schemas: Vec<Arc<Schema>>,
    shard_moves: Vec<Arc<Moves>>,
}

impl KeyspaceResolver<'_> {
    /// Returns the last destination of the keyspace of `key`. No name is used twice, so moves have no cycle.
    fn find_destination(&self, key: &[u8]) -> Option<&String> {
        let find_move = |key: &[u8]| self.shard_moves[self.cluster.find_shard(key)].get(get_keyspace(key));
        // A key without a hash tag can change its shard with each move.
        std::iter::successors(find_move(key), |name| find_move(&replace_keyspace(key, name))).last()
    }

    /// Replaces a moved keyspace in `key` by its last destination.
    pub fn follow_moves(&self, key: &mut Cow<'_, str>) {
        if let Some(destination) = self.find_destination(key.as_bytes()) {
            let source_length = get_keyspace(key.as_bytes()).len();
            key.to_mut().replace_range(..source_length, destination);
        }
    }

    /// Returns `key` in the last destination of its keyspace, if that has moved.
    pub fn find_moved_key(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.find_destination(key).map(|destination| replace_keyspace(key, destination))
    }

    /// Like `follow_moves`, for a key that may not be UTF-8.
    pub fn resolve_key(&self, key: &[u8]) -> Vec<u8> {
        self.find_moved_key(key).unwrap_or_else(|| key.to_vec())
    }

    pub fn get_schema(&self, key: &[u8]) -> &Schema {
        &self.schemas[self.cluster.find_shard(key)]
    }

    pub fn find_keyspace(&self, key: &[u8]) -> Option<&Keyspace> {
        self.get_schema(key).find_keyspace(get_keyspace(key))
    }
}
