//! Writer IDs and their sequences.
//!
//! Replicas store applied dots as intervals, in the table of the region that accepted them. To keep one interval per
//! writer, the increments for each home region have a writer of their own, and refused sequences are used again.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::limits::MAX_AMOUNT;
use latchdb_command::{CommandError, ErrorCode, WriterId};
use tokio::time::Instant;

use crate::admin::exchange_admin_request;
use crate::transport::{LatencyClass, Pool, Route, build_unexpected_reply_error, lock_mutex};

/// An unknown keyspace causes at most one schema request in this interval.
const SCHEMA_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Writer {
    pub(super) id: WriterId,
    /// The only region to which this writer's increments are sent.
    pub(super) region: String,
    home_region: Option<String>,
    sequences: Mutex<Sequences>,
}

#[derive(Debug, Default)]
struct Sequences {
    last_issued: u64,
    /// Sequences of which every attempt was refused.
    released: Vec<u64>,
}

impl Writer {
    /// Returns `count` sequences that no other increment holds.
    pub(super) fn reserve_sequences(&self, count: usize) -> impl Iterator<Item = u64> + Send + use<> {
        let mut sequences = lock_mutex(&self.sequences);
        let retained_count = sequences.released.len().saturating_sub(count);
        let mut reused = sequences.released.split_off(retained_count);
        // Concurrent requests release their sequences interleaved, and consecutive ones are cheaper to encode and join.
        reused.sort();
        let first_new = sequences.last_issued + 1;
        sequences.last_issued += (count - reused.len()) as u64;
        reused.into_iter().chain(first_new..sequences.last_issued + 1)
    }

    /// Call it only if every attempt with `sequence` has been refused, and none is in flight.
    pub(super) fn release_sequence(&self, sequence: u64) {
        lock_mutex(&self.sequences).released.push(sequence);
    }
}

#[derive(Default)]
struct Cache {
    writers: Vec<Arc<Writer>>,
    /// The home region, if any, of each keyspace. It never changes.
    home_regions: HashMap<Vec<u8>, Option<String>>,
    schema_fetched_at: Option<Instant>,
}

/// What `Cache` lacks to name a writer.
enum CacheMiss {
    Schema,
    Writer { home_region: Option<String> },
}

impl Cache {
    fn find_writer(&self, region: &str, keyspace: &[u8]) -> Result<Arc<Writer>, CacheMiss> {
        let home_region = match self.home_regions.get(keyspace) {
            Some(home_region) => home_region,
            // The replica reports an unknown keyspace, or this client may not read the schema. Any writer is correct.
            None if self.schema_fetched_at.is_some_and(|time| time.elapsed() < SCHEMA_REFRESH_INTERVAL) => &None,
            None => return Err(CacheMiss::Schema),
        };
        let writer = self.writers.iter().find(|writer| writer.region == region && writer.home_region == *home_region);
        writer.cloned().ok_or_else(|| CacheMiss::Writer { home_region: home_region.clone() })
    }
}

#[derive(Default)]
pub(crate) struct WriterRegistry {
    cache: Mutex<Cache>,
    /// Held while a miss is resolved, so that concurrent batches create one writer.
    fetch_lock: tokio::sync::Mutex<()>,
}

impl WriterRegistry {
    /// Returns the writer for increments to `keyspace` that are sent to the region of `route`.
    pub(super) async fn get_writer(
        &self,
        pool: &Pool,
        route: &Route,
        keyspace: &[u8],
        deadline: Instant,
    ) -> Result<Arc<Writer>, CommandError> {
        let region = &route.get_identity().region;
        let mut fetch_guard = None;
        loop {
            let miss = match lock_mutex(&self.cache).find_writer(region, keyspace) {
                Ok(writer) => return Ok(writer),
                Err(miss) => miss,
            };
            if fetch_guard.is_none() {
                let guard = tokio::time::timeout_at(deadline, self.fetch_lock.lock()).await;
                fetch_guard = Some(
                    guard.map_err(|_| CommandError::new(ErrorCode::Refused, "no writer_id within request_timeout"))?,
                );
                continue;
            }
            let send_request =
                |request| exchange_admin_request(pool, route.clone(), request, Some(LatencyClass::Read), deadline);
            match miss {
                CacheMiss::Schema => self.store_schema(send_request(AdminRequest::GetSchema).await)?,
                CacheMiss::Writer { home_region } => {
                    let id = match send_request(AdminRequest::CreateWriter).await? {
                        AdminResponse::Writer { writer_id, .. } => {
                            writer_id.parse().ok().filter(|&id| id <= MAX_AMOUNT)
                        }
                        _ => None,
                    };
                    let id = WriterId(id.ok_or_else(build_unexpected_reply_error)?);
                    let writer = Writer { id, region: region.clone(), home_region, sequences: Mutex::default() };
                    lock_mutex(&self.cache).writers.push(Arc::new(writer));
                }
            }
        }
    }

    fn store_schema(&self, response: Result<AdminResponse, CommandError>) -> Result<(), CommandError> {
        let home_regions = match response {
            Ok(AdminResponse::Schema(schema)) => parse_home_regions(&schema),
            Err(error) if error.code.is_transient() => return Err(error),
            _ => None,
        };
        let mut cache = lock_mutex(&self.cache);
        cache.home_regions.extend(home_regions.into_iter().flatten());
        cache.schema_fetched_at = Some(Instant::now());
        Ok(())
    }
}

fn parse_home_regions(schema: &str) -> Option<HashMap<Vec<u8>, Option<String>>> {
    let schema: toml::Table = schema.parse().ok()?;
    let get_home_region = |keyspace: &toml::Value| Some(keyspace.get("home_region")?.as_str()?.to_owned());
    let keyspaces = schema.get("keyspaces")?.as_table()?;
    Some(keyspaces.iter().map(|(name, keyspace)| (name.clone().into_bytes(), get_home_region(keyspace))).collect())
}
