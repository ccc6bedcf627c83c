//! A store with the few duties of a replica that the tests need.

use std::ops::{Deref, DerefMut};

use latchdb_command::{
    Answer, ClusterId, Condition, Dot, ErrorCode, FeedEvent, Operation, Path, Query, QueryPacker, RegionId, RegionSet,
    ReplicaId, StreamId, Threshold, Timestamp, Update, UpdatePacker, WriterId,
};
use latchdb_schema::SchemaChange;
use latchdb_store::{
    ColdJob, Epoch, MemoryPressure, OriginContext, PayloadBuilder, ScanId, SnapshotStep, Store, UpdateBatch,
    ValidationOutcome, WatchId, WriterOwner,
};

pub const REGION_NAMES: [&str; 3] = ["eu", "us", "ap"];
/// Replica `i` is in region `i`.
const REPLICA_REGIONS: [RegionId; 3] = [RegionId(0), RegionId(1), RegionId(2)];
/// The genesis stream of every region, and initially the stream of every replica.
pub const STREAM: StreamId = StreamId(1);

pub const SCHEMA: &str = r#"
    [keyspaces]
    wins = { type = "tally(3)", triggers.prize = { at_least = 3, groups = ["payer", "auditor"] } }
    shots = { type = "counter", progress_cap = 1000, triggers.veteran = { at_least = 500, groups = ["badges"] } }
    best = { type = "max", progress_cap = 100 }
    fastest = { type = "min" }
    friends = { type = "set" }
    board = { type = "map(max)", sealable = true }
    podium = { type = "top(2)", sealable = true }
    prizes = { type = "tally", sealable = true, triggers.closed = { outcome = "sealed", groups = ["ledger"] } }
    spend = { type = "counter", sealable = true }
    spend_eu = { type = "counter", sealable = true, home_region = "eu" }
    [keyspaces.rounds]
    type = "slots(2)"
    triggers.round_sealed = { outcome = "sealed", groups = ["brackets"] }
    triggers.round_disputed = { outcome = "conflict", groups = ["referee"] }
    [keyspaces.season_statistics]
    type = "map(record(shots: counter, wins: tally(4), lap: min, items: set))"
    sealable = true
    triggers.ada_shot = { at_least = 2, at = ["ada", "shots"], groups = ["fans"] }
"#;

#[derive(Clone, Debug)]
pub struct TestUpdate {
    pub key: Vec<u8>,
    pub path: Vec<Vec<u8>>,
    pub operation: Operation<'static>,
}

pub fn create_update(key: impl AsRef<[u8]>, operation: Operation<'static>) -> TestUpdate {
    TestUpdate { key: key.as_ref().to_vec(), path: Vec::new(), operation }
}

impl TestUpdate {
    pub fn with_path<S: AsRef<[u8]>>(self, path: impl IntoIterator<Item = S>) -> TestUpdate {
        TestUpdate { path: path.into_iter().map(|segment| segment.as_ref().to_vec()).collect(), ..self }
    }
}

pub fn create_tally(event_id: &'static str) -> Operation<'static> {
    Operation::Tally { event_id: event_id.as_bytes(), amount: 1 }
}

pub fn create_fill(index: u32, value: &'static str) -> Operation<'static> {
    Operation::Fill { index, value: value.as_bytes() }
}

/// Returns an increment by the writer of `region`.
pub fn create_increment(region: u8, sequence: u64, amount: u64) -> Operation<'static> {
    Operation::Increment { amount, dot: Dot { writer_id: WriterId::new(ReplicaId(region.into()), 1), sequence } }
}

/// Returns a batch of `STREAM` that issues the writer with `number` in `region`.
pub fn create_registration(region: u8, number: u64, timestamp: Timestamp) -> Batch {
    let mut builder = PayloadBuilder::default();
    builder.register_writer(WriterId::new(ReplicaId(region.into()), number), STREAM);
    Batch { region: RegionId(region), timestamp, payload: builder.take_payload() }
}

pub fn create_threshold(key: &str, threshold: Threshold<'static>) -> Condition<'static> {
    Condition::Threshold { key: key.as_bytes().to_vec().leak(), path: Path::ROOT, threshold }
}

pub fn create_final_query(key: &str) -> Query<'_> {
    Query::Final { key: key.as_bytes(), path: Path::ROOT, cursor: None, count: None }
}

pub fn create_feed_query<'a>(trigger: &'a str, group: &'a str, cursor: &'a [u8], count: u32) -> Query<'a> {
    Query::Feed { trigger, group, shard_index: 0, shard_count: 1, cursor, count }
}

#[derive(Clone, Debug)]
pub struct Batch {
    pub region: RegionId,
    pub timestamp: Timestamp,
    pub payload: Vec<u8>,
}

/// What the origin did with one update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Added,
    Contained,
    Deferred,
    AwaitsRuling,
    Forwarded(u8),
    Undecided(WriterOwner),
    Rejected(ErrorCode),
}

pub struct Replica {
    store: Store,
    pub context: OriginContext<'static>,
    /// The jobs that were taken from the store and not executed yet.
    pub cold_jobs: Vec<ColdJob>,
    pub packs_numbers: bool,
}

impl Deref for Replica {
    type Target = Store;

    fn deref(&self) -> &Store {
        &self.store
    }
}

impl DerefMut for Replica {
    fn deref_mut(&mut self) -> &mut Store {
        &mut self.store
    }
}

impl Replica {
    pub fn new(region: u8) -> Replica {
        let context = OriginContext {
            region: RegionId(region),
            stream: STREAM,
            streams: &STREAM,
            replica_regions: &REPLICA_REGIONS,
            is_admitted_globally: true,
            is_admitted_regionally: true,
            is_counted_globally: true,
            is_counted_regionally: true,
            is_token_applied: &|_, _| true,
            may_lack_race: None,
            may_lack_proposal: false,
            memory_pressure: MemoryPressure::Normal,
            is_privileged: false,
            denied_creators: &[],
            is_baseline: false,
            is_import: false,
            is_rule: false,
            is_state_durable: true,
        };
        let mut replica =
            Replica { store: Store::new(ClusterId(11), 22), context, cold_jobs: Vec::new(), packs_numbers: false };
        REGION_NAMES.iter().for_each(|name| replica.add_region(name));
        replica.extend_schema(SCHEMA, None);
        replica.set_own_region(RegionId(region));
        for region in 0..3 {
            replica.apply_batches([&create_registration(region, 1, 1)]);
        }
        replica
    }

    pub fn extend_schema(&mut self, text: &str, backfill: Option<bool>) {
        for change in self.get_schema().plan_changes(text, &REGION_NAMES.map(str::to_owned), backfill).unwrap() {
            self.apply_schema_change(&change).unwrap();
        }
    }

    pub fn retire_keyspace(&mut self, keyspace: &str) {
        self.apply_schema_change(&SchemaChange::RetireKeyspace { keyspace: keyspace.to_owned() }).unwrap();
    }

    /// Returns the batch, which is not applied, and the exceptions.
    pub fn prepare_batch(
        &mut self,
        updates: &[TestUpdate],
        timestamp: Timestamp,
    ) -> (Batch, Vec<(u32, ValidationOutcome)>) {
        let (mut packer, mut buffer) = (UpdatePacker::default(), Vec::new());
        for TestUpdate { key, path, operation } in updates {
            packer.push(&Update { key, path: Path::pack(path, &mut buffer), operation: *operation }).unwrap();
        }
        let (mut builder, mut exceptions) = (PayloadBuilder::default(), Vec::new());
        let is_dependent = self.store.prepare_updates(&packer.finish(), &self.context, &mut builder, &mut exceptions);
        if self.finish_loads() {
            return self.prepare_batch(updates, timestamp);
        }
        assert_eq!(is_dependent, builder.get_size() > 0);
        if self.packs_numbers {
            builder.pack_bulk_numbers();
        }
        (Batch { region: self.context.region, timestamp, payload: builder.take_payload() }, exceptions)
    }

    pub fn validate_update(&mut self, update: TestUpdate) -> Outcome {
        match self.prepare_batch(&[update], 0) {
            (batch, exceptions) if exceptions.is_empty() && batch.payload.is_empty() => Outcome::Contained,
            (_, exceptions) if exceptions.is_empty() => Outcome::Added,
            (batch, exceptions) => {
                assert!(batch.payload.is_empty() || exceptions[0].1 == ValidationOutcome::AwaitsRuling);
                match &exceptions[0].1 {
                    ValidationOutcome::Blocked => unreachable!("the request has no earlier update"),
                    ValidationOutcome::RepeatsRuling | ValidationOutcome::RepeatsIncrement => {
                        unreachable!("the state is durable")
                    }
                    ValidationOutcome::AwaitsRuling => Outcome::AwaitsRuling,
                    ValidationOutcome::Deferred | ValidationOutcome::Loading | ValidationOutcome::Late { .. } => {
                        Outcome::Deferred
                    }
                    ValidationOutcome::Forward(region) => Outcome::Forwarded(region.0),
                    ValidationOutcome::Undecided(owner) => Outcome::Undecided(*owner),
                    ValidationOutcome::Rejected(error) => Outcome::Rejected(error.code),
                }
            }
        }
    }

    /// Prepares and applies a batch of valid updates.
    pub fn commit_updates(&mut self, updates: &[TestUpdate], timestamp: Timestamp) -> Batch {
        let (batch, exceptions) = self.prepare_batch(updates, timestamp);
        assert_eq!(exceptions, []);
        self.apply_batches([&batch]);
        batch
    }

    pub fn commit_update(&mut self, key: &str, operation: Operation<'static>, timestamp: Timestamp) -> Batch {
        self.commit_updates(&[create_update(key, operation)], timestamp)
    }

    pub fn apply_batches<'a>(&mut self, batches: impl IntoIterator<Item = &'a Batch>) {
        let convert_batch = |batch: &'a Batch| UpdateBatch {
            region: batch.region,
            timestamp: batch.timestamp,
            payload: &batch.payload,
        };
        self.join_batches(&batches.into_iter().map(convert_batch).collect::<Vec<_>>()).unwrap();
    }

    pub fn finish_maintenance(&mut self) {
        while self.run_maintenance() {}
    }

    /// Raises every watermark to `timestamp`.
    pub fn finalize_keys(&mut self, timestamp: Timestamp) {
        self.advance_finality(timestamp, &[timestamp; 3]);
        self.finish_maintenance();
    }

    /// Returns the result, and the watches that it depends on after registering them.
    pub fn watch_query(&mut self, query: &Query<'_>) -> (Result<Answer, ErrorCode>, Vec<WatchId>) {
        let (mut packer, mut results, mut watches) = (QueryPacker::default(), Vec::new(), Vec::new());
        packer.push(query).unwrap();
        self.store.evaluate_queries(&packer.finish(), self.context.is_privileged, &mut results, Some(&mut watches));
        if self.finish_loads() {
            return self.watch_query(query);
        }
        watches.iter().for_each(|&watch| self.add_watch(watch));
        (results.remove(0).map_err(|error| error.code), watches)
    }

    pub fn run_query(&mut self, query: &Query<'_>) -> Result<Answer, ErrorCode> {
        let (result, watches) = self.watch_query(query);
        watches.into_iter().for_each(|watch| self.remove_watch(watch));
        result
    }

    pub fn check_at_least(&mut self, key: &str, bound: i64) -> Result<Answer, ErrorCode> {
        let (key, threshold) = (key.as_bytes(), Threshold::AtLeast(bound));
        self.run_query(&Query::Condition(Condition::Threshold { key, path: Path::ROOT, threshold }))
    }

    #[track_caller]
    pub fn assert_total(&mut self, key: &str, total: i64) {
        assert_eq!(self.check_at_least(key, total), Ok(Answer::Yes), "{key} is below {total}");
        assert_ne!(self.check_at_least(key, total + 1), Ok(Answer::Yes), "{key} is above {total}");
    }

    pub fn read_page(&mut self, query: &Query<'_>) -> (Vec<u8>, Vec<FeedEvent>) {
        match self.run_query(query) {
            Ok(Answer::Feed { cursor, events }) => (cursor, events),
            other => panic!("expected a feed page, got {other:?}"),
        }
    }

    /// Returns the sorted keys of all pending events.
    pub fn read_feed(&mut self, trigger: &str, group: &str) -> Vec<String> {
        let (mut keys, mut cursor) = (Vec::new(), Vec::new());
        loop {
            let (next_cursor, events) = self.read_page(&create_feed_query(trigger, group, &cursor, 1000));
            if events.is_empty() {
                keys.sort();
                return keys;
            }
            keys.extend(events.into_iter().map(|event| String::from_utf8(event.key).unwrap()));
            cursor = next_cursor;
        }
    }

    pub fn finish_snapshot(&mut self, scan: ScanId, chunks: &mut Vec<Vec<u8>>) {
        while !self.step_snapshot(scan, chunks) {}
    }

    /// Returns whether the snapshot is finished.
    pub fn step_snapshot(&mut self, scan: ScanId, chunks: &mut Vec<Vec<u8>>) -> bool {
        match self.poll_snapshot(scan) {
            SnapshotStep::Chunk(chunk) => chunks.push(chunk),
            SnapshotStep::InProgress => self.execute_cold_jobs(),
            SnapshotStep::Finished => return true,
        }
        false
    }

    pub fn take_snapshot(&mut self, since: Epoch) -> Vec<Vec<u8>> {
        let (scan, mut chunks) = (self.begin_snapshot(since), Vec::new());
        self.finish_snapshot(scan, &mut chunks);
        chunks
    }

    /// Installs the chunks in reverse order, which is as valid as any other.
    pub fn install_snapshot(&mut self, chunks: &[Vec<u8>], adopted: RegionSet) {
        chunks.iter().rev().for_each(|chunk| self.install_chunk(chunk, adopted).unwrap());
        self.finish_install(adopted);
    }

    pub fn from_snapshot(region: u8, chunks: &[Vec<u8>]) -> Replica {
        let mut replica = Replica::new(region);
        replica.install_snapshot(chunks, RegionSet::ALL);
        replica
    }

    pub fn finish_digest(&mut self, scan: ScanId) -> u128 {
        loop {
            match self.poll_digest(scan) {
                Some(digest) => return digest,
                None => self.execute_cold_jobs(),
            }
        }
    }

    pub fn compute_digest(&mut self) -> u128 {
        let scan = self.begin_digest();
        self.finish_digest(scan)
    }
}
