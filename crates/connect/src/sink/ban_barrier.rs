//! Proves that a read of a ban is current.
//!
//! An isolated replica, or a cluster that waits for a replay, answers that it knows of no ban. Neither makes a new key
//! final. So a ban is read with the token of a key in its shard that was filled after the event arrived, and is final.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use latchdb_client::{Client, Finality};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::verdict::FINALITY_WAIT;

/// Bounds the number of keys, which remain in the keyspace of the verdicts.
const MIN_BARRIER_INTERVAL: Duration = Duration::from_millis(100);

struct Barrier {
    start_time: Instant,
    /// The session token, or the text of the error.
    result: Result<String, String>,
}

/// The last barrier of one shard. It serves all events that had arrived when it started.
pub struct ShardBarrier {
    shard_index: usize,
    last_barrier: Mutex<Option<Barrier>>,
}

impl ShardBarrier {
    pub fn new(shard_index: usize) -> ShardBarrier {
        ShardBarrier { shard_index, last_barrier: Mutex::default() }
    }

    /// Returns a new session that has seen the finality of a key in `keyspace` that was filled after `arrival_time`.
    pub async fn create_session(
        &self,
        client: &Client,
        keyspace: &str,
        arrival_time: Instant,
    ) -> anyhow::Result<Client> {
        let mut last_barrier = self.last_barrier.lock().await;
        let barrier = match &mut *last_barrier {
            Some(barrier) if barrier.start_time > arrival_time => barrier,
            last_barrier => {
                if let Some(barrier) = last_barrier {
                    tokio::time::sleep_until(barrier.start_time + MIN_BARRIER_INTERVAL).await;
                }
                let start_time = Instant::now();
                let result = self.seal_new_key(client.create_related_session(), keyspace).await;
                last_barrier.insert(Barrier { start_time, result: result.map_err(|error| format!("{error:#}")) })
            }
        };
        let session = client.create_related_session();
        session.join_session(barrier.result.as_ref().map_err(|error| anyhow!("{error}"))?)?;
        Ok(session)
    }

    async fn seal_new_key(&self, session: Client, keyspace: &str) -> anyhow::Result<String> {
        let mut keys = std::iter::repeat_with(|| format!("{keyspace}:barrier-{:032x}", rand::random::<u128>()));
        let key = keys.find(|key| session.find_shard(key) == self.shard_index).expect("the iterator is endless");
        session.fill_slot(&key, 0, "barrier").await.into_result().with_context(|| format!("cannot fill key {key}"))?;
        let finality = session.get_final(key.as_str(), FINALITY_WAIT).await?;
        ensure!(matches!(finality, Finality::Final(_)), "seals are delayed: see `latchdb explain {key}`");
        Ok(session.export_session())
    }
}
