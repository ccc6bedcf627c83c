//! Selects one of the instances of a sink to deliver, through heartbeats in one key of type `max`.
//!
//! The election only avoids duplicate calls. Correctness rests on the idempotency key, so an instance that sees no
//! heartbeat delivers, even if it cannot write its own. Each side of a partition has a leader. No clocks are compared.
//! A heartbeat does not prove that the leader can deliver every event, so a standby also watches the feeds: see `standby`.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::join_all;
use latchdb_client::{AdminRequest, Client, Progress};
use latchdb_schema::Schema;
use serde::Deserialize;
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::monitoring::format_single_line;
use crate::schema_reader::SchemaReader;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
/// A claim must stand this long, so that a simultaneous one has arrived from any region.
const CLAIM_DELAY: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const KEYSPACE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FailoverConfig {
    #[serde(rename = "enabled")]
    is_enabled: bool,
    pub keyspace: String,
}

impl Default for FailoverConfig {
    fn default() -> FailoverConfig {
        FailoverConfig { is_enabled: true, keyspace: "connect_heartbeats".to_owned() }
    }
}

impl FailoverConfig {
    /// Returns the table of the keyspace, if the shard at `shard_index` has it.
    async fn fetch_definition(&self, client: &Client, shard_index: usize) -> anyhow::Result<Option<String>> {
        let text = timeout(REQUEST_TIMEOUT, SchemaReader::new(client.clone(), shard_index).fetch_text()).await??;
        let schema = Schema::parse_formatted(&text)?;
        Ok(schema.find_keyspace(self.keyspace.as_bytes()).map(|keyspace| schema.format_keyspace_table(keyspace)))
    }

    /// Returns whether the shard at `shard_index` lacked the keyspace. Shard 0 decides its definition.
    async fn add_missing_keyspace(&self, client: &Client, shard_index: usize) -> anyhow::Result<bool> {
        if self.fetch_definition(client, shard_index).await?.is_some() {
            return Ok(false);
        }
        let keyspace = &self.keyspace;
        let schema = match shard_index {
            // A sealable keyspace is not shed with the statistics during an overload.
            0 => format!("keyspaces.{keyspace:?} = {{ type = \"max\", sealable = true, progress_cap = {} }}", i64::MAX),
            _ => self.fetch_definition(client, 0).await?.context("shard 0 lacks the keyspace")?,
        };
        let context = format!("cannot add `{schema}` to the schema");
        let request = client.send_shard_request(shard_index, AdminRequest::ApplySchema { schema, backfill: None });
        timeout(REQUEST_TIMEOUT, request).await.context(context.clone())?.map(|_| true).context(context)
    }

    /// Returns once each of several shards has the keyspace. `latchdb` requires equal schemas.
    pub async fn add_keyspace_to_shards(self, client: Client) {
        let (config, client) = (&self, &client);
        let shard_indexes = (0..client.get_shard_count()).filter(|_| self.is_enabled && client.get_shard_count() > 1);
        join_all(shard_indexes.map(|index| async move {
            while let Err(error) = config.add_missing_keyspace(client, index).await {
                tracing::debug!(
                    "shard {index} may lack the keyspace of the heartbeats: {}",
                    format_single_line(&error)
                );
                tokio::time::sleep(KEYSPACE_RETRY_INTERVAL).await;
            }
        }))
        .await;
    }
}

/// The value of the key. The greatest wins, in the order of these fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Heartbeat {
    term: i64,
    /// 0 if the term has no leader.
    leader_id: i64,
    /// Odd if the leader has slow calls.
    sequence: i64,
}

/// The number of leader IDs, and of sequence numbers in a term.
const FIELD_RANGE: i64 = 1 << 16;

impl Heartbeat {
    fn decode_value(value: i64) -> Heartbeat {
        let (upper_fields, sequence) = (value / FIELD_RANGE, value % FIELD_RANGE);
        Heartbeat { term: upper_fields / FIELD_RANGE, leader_id: upper_fields % FIELD_RANGE, sequence }
    }

    fn encode_value(self) -> i64 {
        (self.term * FIELD_RANGE + self.leader_id).saturating_mul(FIELD_RANGE).saturating_add(self.sequence)
    }

    fn begin_next_term(self, leader_id: i64) -> Heartbeat {
        Heartbeat { term: self.term + 1, leader_id, sequence: 0 }
    }
}

/// The decisions of one instance, without I/O.
struct Candidate {
    id: i64,
    /// The greatest heartbeat that was read, or that this instance has tried to write.
    latest: Heartbeat,
    change_time: Instant,
    claim_time: Option<Instant>,
    has_slow_calls: bool,
}

impl Candidate {
    fn new(now: Instant) -> Candidate {
        Candidate {
            id: draw_leader_id(),
            latest: Heartbeat::default(),
            change_time: now,
            claim_time: None,
            has_slow_calls: false,
        }
    }

    /// `observed` is `None` if the key could not be read. Returns the heartbeat to write.
    fn plan_heartbeat(&mut self, observed: Option<Heartbeat>, can_deliver: bool, now: Instant) -> Option<Heartbeat> {
        // A greater heartbeat is that of another instance, even if it has drawn the same ID.
        if let Some(heartbeat) = observed.filter(|heartbeat| *heartbeat > self.latest) {
            (self.latest, self.change_time, self.claim_time) = (heartbeat, now, None);
        }
        if self.claim_time.is_none() {
            let is_vacant = observed.is_some() && self.latest.leader_id == 0;
            if !is_vacant && now - self.change_time < LEADER_TIMEOUT {
                return None;
            }
            (self.latest, self.claim_time) = (self.latest.begin_next_term(self.id), Some(now));
        } else if !can_deliver {
            // It keeps trying to deliver, until another instance takes over.
            return None;
        } else if self.latest.sequence + 2 >= FIELD_RANGE {
            self.latest = self.latest.begin_next_term(self.id);
        } else {
            self.latest.sequence = (self.latest.sequence | 1) + 1;
        }
        self.latest.sequence += i64::from(self.has_slow_calls);
        Some(self.latest)
    }

    fn is_active(&self, now: Instant) -> bool {
        self.claim_time.is_some_and(|time| now.saturating_duration_since(time) >= CLAIM_DELAY)
    }
}

fn draw_leader_id() -> i64 {
    rand::random_range(1..FIELD_RANGE)
}

pub struct Election {
    cluster: Cluster,
    config: FailoverConfig,
    key: String,
    candidate: Candidate,
    next_warning_time: Instant,
}

impl Election {
    /// All instances with the same `name` take part in one election for the shard at `shard_index`. Its key is in that
    /// shard, so that it depends on no other.
    pub fn new(cluster: Cluster, config: FailoverConfig, name: &str, shard_index: usize) -> Election {
        let (first_key, now) = (format!("{}:{name}", config.keyspace), Instant::now());
        let mut keys = std::iter::once(first_key.clone()).chain((0..).map(|number| format!("{first_key}/{number}")));
        let key = keys.find(|key| cluster.find_shard(key.as_bytes()) == shard_index).expect("each shard has a slot");
        Election { cluster, config, key, candidate: Candidate::new(now), next_warning_time: now + LEADER_TIMEOUT }
    }

    /// Call it every `HEARTBEAT_INTERVAL`. Returns whether this instance must deliver.
    pub async fn update_role(&mut self, can_deliver: bool, has_slow_calls: bool) -> bool {
        if !self.config.is_enabled {
            return true;
        }
        self.candidate.has_slow_calls = has_slow_calls;
        let read_time = Instant::now();
        let observed = self.read_heartbeat().await.inspect_err(|error| self.log_failure(error)).ok();
        if let Some(heartbeat) = self.candidate.plan_heartbeat(observed, can_deliver, Instant::now())
            && let Err(error) = self.write_heartbeat(heartbeat).await
        {
            self.log_failure(&error);
        }
        self.candidate.is_active(read_time)
    }

    /// Whether the last heartbeat reports slow calls.
    pub fn is_leader_slow(&self) -> bool {
        self.candidate.latest.sequence % 2 == 1
    }

    /// Lets another instance take over without waiting for `LEADER_TIMEOUT`.
    pub async fn resign_leadership(mut self) {
        if self.candidate.claim_time.is_some()
            && self.read_heartbeat().await.is_ok_and(|heartbeat| heartbeat <= self.candidate.latest)
            && let Err(error) = self.write_heartbeat(self.candidate.latest.begin_next_term(0)).await
        {
            self.log_failure(&error);
        }
    }

    async fn read_heartbeat(&self) -> anyhow::Result<Heartbeat> {
        let client = self.cluster.create_session();
        let result = timeout(REQUEST_TIMEOUT, client.get_progress(self.key.as_str())).await?;
        if result.as_ref().is_err_and(|error| !error.code.is_transient())
            && self.config.add_missing_keyspace(&client, client.find_shard(&self.key)).await?
        {
            return Ok(Heartbeat::default());
        }
        Ok(match result? {
            Progress::AtLeast(value) => Heartbeat::decode_value(value),
            Progress::NotYetKnown | Progress::Never => Heartbeat::default(),
        })
    }

    async fn write_heartbeat(&self, heartbeat: Heartbeat) -> anyhow::Result<()> {
        let client = self.cluster.create_session();
        Ok(timeout(REQUEST_TIMEOUT, client.raise_max(self.key.as_str(), heartbeat.encode_value()))
            .await?
            .into_result()?)
    }

    fn log_failure(&mut self, error: &anyhow::Error) {
        if Instant::now() >= self.next_warning_time {
            self.next_warning_time = Instant::now() + WARNING_INTERVAL;
            let (key, error) = (&self.key, format_single_line(error));
            tracing::warn!("heartbeats in key {key:?} fail, so each instance may deliver every event: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Simulation {
        candidates: [Candidate; 2],
        value: i64,
        now: Instant,
    }

    impl Simulation {
        fn new() -> Simulation {
            let now = Instant::now();
            Simulation { candidates: [1, 2].map(|id| Candidate { id, ..Candidate::new(now) }), value: 0, now }
        }

        /// Both candidates read, and then both write. Returns which are active after each step.
        fn run_steps(&mut self, step_count: i64, can_deliver: [bool; 2]) -> Vec<[bool; 2]> {
            let run_step = |_| {
                self.now += HEARTBEAT_INTERVAL;
                let observed = Some(Heartbeat::decode_value(self.value));
                [0, 1].map(|index| {
                    let heartbeat = self.candidates[index].plan_heartbeat(observed, can_deliver[index], self.now);
                    self.value = self.value.max(heartbeat.map_or(0, Heartbeat::encode_value));
                    self.candidates[index].is_active(self.now)
                })
            };
            let mut roles = Vec::from_iter((0..step_count).map(run_step));
            roles.dedup();
            roles
        }
    }

    #[test]
    fn simultaneous_claims_give_one_leader_beyond_the_last_sequence_number() {
        assert_eq!(Simulation::new().run_steps(2 * FIELD_RANGE, [true; 2]), [[false, false], [false, true]]);
    }

    #[test]
    fn a_leader_that_cannot_deliver_is_replaced_without_overlap() {
        let mut simulation = Simulation::new();
        simulation.run_steps(10, [true; 2]);
        assert_eq!(simulation.run_steps(100, [true, false]), [[false, true], [false, false], [true, false]]);
    }

    #[test]
    fn an_instance_that_cannot_read_heartbeats_delivers_after_the_timeout() {
        let start_time = Instant::now();
        let mut candidate = Candidate::new(start_time);
        assert_eq!(candidate.plan_heartbeat(None, true, start_time + LEADER_TIMEOUT / 2), None);
        assert!(candidate.plan_heartbeat(None, true, start_time + LEADER_TIMEOUT).is_some());
        assert!(candidate.is_active(start_time + LEADER_TIMEOUT + CLAIM_DELAY));
    }
}
