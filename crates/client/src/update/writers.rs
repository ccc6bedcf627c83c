//! Writer IDs and their sequences.
//!
//! Other replicas forward an increment to the one that issued its writer, so each connection has its own writers. To
//! keep sequences consecutive, so do the increments for each home region. No sequence is ever used for two increments.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use latchdb_command::admin::{ANY_REGION, AdminRequest, AdminResponse};
use latchdb_command::limits::MAX_AMOUNT;
use latchdb_command::{CommandError, ErrorCode, ReasonCode, SPANNING_REGION_NAME, WriterId};
use tokio::time::Instant;

use crate::admin::exchange_admin_request;
use crate::transport::{ConnectionId, LatencyClass, Pool, Route, build_unexpected_reply_error, lock_mutex};

/// An unknown keyspace causes at most one schema request in this interval.
const SCHEMA_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A refusal that concerns a key retires only a writer of this age, whose owner may have changed. Each new writer evicts an
/// old one.
const MIN_RETIREMENT_AGE: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct Writer {
    pub(super) id: WriterId,
    /// The only region to which this writer's increments are sent, or `ANY_REGION`.
    region: String,
    home_region: Option<String>,
    connection: ConnectionId,
    created_at: Instant,
    next_sequence: AtomicU64,
    is_retired: AtomicBool,
}

impl Writer {
    pub(super) fn is_accepted_in(&self, region: &str) -> bool {
        self.region == region || self.region == ANY_REGION
    }

    /// Returns `count` sequences that have never been returned.
    pub(super) fn reserve_sequences(&self, count: usize) -> Range<u64> {
        let first = self.next_sequence.fetch_add(count as u64, Ordering::Relaxed);
        first..first + count as u64
    }

    /// Gives later increments another writer, if this one or its owner may be the cause of `error`. Those that may have
    /// counted keep their dots.
    pub(super) fn record_failure(&self, error: &CommandError) {
        let is_key_failure = error.reason.is_some_and(ReasonCode::is_key_specific);
        if matches!(error.code, ErrorCode::Refused | ErrorCode::Unknown | ErrorCode::Expired)
            && (!is_key_failure || self.created_at.elapsed() >= MIN_RETIREMENT_AGE)
        {
            self.is_retired.store(true, Ordering::Relaxed);
        }
    }

    fn is_retired(&self) -> bool {
        self.is_retired.load(Ordering::Relaxed) || self.connection.is_dropped()
    }

    /// Whether new increments on `route` may have this writer.
    pub(super) fn is_current(&self, route: &Route) -> bool {
        self.connection.is_of_route(route) && !self.is_retired()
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
    fn find_writer(&self, route: &Route, keyspace: &[u8]) -> Result<Arc<Writer>, CacheMiss> {
        let home_region = match self.home_regions.get(keyspace) {
            Some(home_region) => home_region,
            // The replica reports an unknown keyspace, or this client may not read the schema. Any writer is correct.
            None if self.schema_fetched_at.is_some_and(|time| time.elapsed() < SCHEMA_REFRESH_INTERVAL) => &None,
            None => return Err(CacheMiss::Schema),
        };
        let writer = self.writers.iter().find(|writer| writer.is_current(route) && writer.home_region == *home_region);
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
    /// Returns the writer for increments to `keyspace` that are sent on `route`.
    pub(super) async fn get_writer(
        &self,
        pool: &Pool,
        route: &Route,
        keyspace: &[u8],
        deadline: Instant,
    ) -> Result<Arc<Writer>, CommandError> {
        let mut fetch_guard = None;
        loop {
            let miss = match lock_mutex(&self.cache).find_writer(route, keyspace) {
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
                |request, class| exchange_admin_request(pool, route.clone(), request, Some(class), deadline);
            match miss {
                CacheMiss::Schema => {
                    self.store_schema(send_request(AdminRequest::GetSchema, LatencyClass::Read).await)?
                }
                CacheMiss::Writer { home_region } => {
                    let request = match home_region.as_deref() {
                        Some(SPANNING_REGION_NAME) => AdminRequest::CreateSpanningWriter,
                        _ => AdminRequest::CreateWriter,
                    };
                    let response = send_request(request, LatencyClass::Update).await?;
                    let writer = parse_writer(response, route, home_region).ok_or_else(build_unexpected_reply_error)?;
                    let writers = &mut lock_mutex(&self.cache).writers;
                    writers.retain(|writer| !writer.is_retired());
                    return Ok(writers.push_mut(Arc::new(writer)).clone());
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

fn parse_writer(response: AdminResponse, route: &Route, home_region: Option<String>) -> Option<Writer> {
    let AdminResponse::Writer { writer_id, region, replica, .. } = response else { return None };
    Some(Writer {
        id: WriterId(writer_id.parse().ok().filter(|&id| id <= MAX_AMOUNT)?),
        region,
        home_region,
        connection: route.get_connection_id(),
        created_at: Instant::now(),
        next_sequence: AtomicU64::new(1),
        // The writer that a hedge got from another replica serves one batch.
        is_retired: AtomicBool::new(replica != route.get_identity().name),
    })
}

fn parse_home_regions(schema: &str) -> Option<HashMap<Vec<u8>, Option<String>>> {
    let schema: toml::Table = schema.parse().ok()?;
    let get_home_region = |keyspace: &toml::Value| match keyspace.get("survives").and_then(toml::Value::as_str) {
        Some("region") => Some(SPANNING_REGION_NAME.to_owned()),
        _ => Some(keyspace.get("home_region")?.as_str()?.to_owned()),
    };
    let keyspaces = schema.get("keyspaces")?.as_table()?;
    Some(keyspaces.iter().map(|(name, keyspace)| (name.clone().into_bytes(), get_home_region(keyspace))).collect())
}
