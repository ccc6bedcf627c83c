//! Targets for the store's encodings: batches and snapshot chunks.

use std::sync::LazyLock;

use latchdb_command::{ClusterId, PackedQueries, PackedUpdates, RegionId, RegionSet, StreamId, WriterId};
use latchdb_schema::{Schema, SchemaChange};
use latchdb_store::{MemoryPressure, OriginContext, PayloadBuilder, SnapshotStep, Store, UpdateBatch};

use crate::parts::{join_parts, split_parts};
use crate::samples::{QUERIES, REGIONS, SCHEMA, UPDATES, pack_commands};

const STREAM: StreamId = StreamId(1);

fn create_store() -> Store {
    static CHANGES: LazyLock<Vec<SchemaChange>> =
        LazyLock::new(|| Schema::default().plan_changes(SCHEMA, &REGIONS.map(str::to_owned), None).unwrap());
    let mut store = Store::new(ClusterId(11), 22);
    REGIONS.iter().for_each(|region| store.add_region(region));
    CHANGES.iter().for_each(|change| store.apply_schema_change(change).unwrap());
    store.set_own_region(RegionId(0));
    let mut builder = PayloadBuilder::default();
    builder.register_writer(WriterId(1), STREAM);
    assert!(try_join_payload(&mut store, &builder.take_payload()));
    store
}

/// Returns a store with a value of every type, so that an input is joined into existing keys as well as new ones.
pub(crate) fn create_filled_store() -> Store {
    static DELTA: LazyLock<Vec<u8>> =
        LazyLock::new(|| prepare_payload(&mut create_store(), &pack_commands(&UPDATES).0));
    let mut store = create_store();
    assert!(try_join_payload(&mut store, &DELTA));
    store
}

pub(crate) fn prepare_payload(store: &mut Store, updates: &PackedUpdates) -> Vec<u8> {
    let context = OriginContext {
        region: RegionId(0),
        stream: STREAM,
        streams: &STREAM,
        replica_regions: &[RegionId(0), RegionId(1)],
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
    let mut builder = PayloadBuilder::default();
    store.prepare_updates(updates, &context, &mut builder, &mut Vec::new());
    store.prepare_claims(|_| true, &mut builder);
    builder.take_payload()
}

pub(crate) fn try_join_payload(store: &mut Store, payload: &[u8]) -> bool {
    store.join_batches(&[UpdateBatch { region: RegionId(0), timestamp: 1, payload }]).is_ok()
}

fn take_snapshot(store: &mut Store) -> Vec<Vec<u8>> {
    let (scan, mut chunks) = (store.begin_snapshot(0), Vec::new());
    loop {
        match store.poll_snapshot(scan) {
            SnapshotStep::Chunk(chunk) => chunks.push(chunk),
            SnapshotStep::InProgress => {}
            SnapshotStep::Finished => return chunks,
        }
    }
}

fn compute_digest(store: &mut Store) -> u128 {
    let scan = store.begin_digest();
    std::iter::repeat_with(|| store.poll_digest(scan)).flatten().next().unwrap()
}

/// Asserts that the state can be finalized and queried, and that its snapshot has the same digest.
pub(crate) fn verify_store(store: &mut Store) {
    static PACKED_QUERIES: LazyLock<PackedQueries> = LazyLock::new(|| pack_commands(&QUERIES).1);
    store.advance_finality(u64::MAX, &[u64::MAX; REGIONS.len()]);
    while store.run_maintenance() {}
    store.evaluate_queries(&PACKED_QUERIES, false, &mut Vec::new(), None);
    let mut copy = create_store();
    take_snapshot(store).iter().for_each(|chunk| copy.install_chunk(chunk, RegionSet::ALL).unwrap());
    assert_eq!(compute_digest(&mut copy), compute_digest(store));
}

/// A replica discards its store after an error, so only the state after accepted parts must be valid.
fn check_parts(input: &[u8], try_join_part: fn(&mut Store, &[u8]) -> bool) -> bool {
    let mut store = create_filled_store();
    let is_accepted = split_parts(input).into_iter().all(|part| try_join_part(&mut store, part));
    if is_accepted {
        verify_store(&mut store);
    }
    is_accepted
}

pub(crate) fn check_payloads(input: &[u8]) -> bool {
    check_parts(input, try_join_payload)
}

pub(crate) fn check_chunks(input: &[u8]) -> bool {
    check_parts(input, |store, chunk| store.install_chunk(chunk, RegionSet::ALL).is_ok())
}

pub(crate) fn build_payload_seeds() -> Vec<Vec<u8>> {
    let mut store = create_store();
    let mut commit_commands = |commands| {
        let batch = prepare_payload(&mut store, &pack_commands(commands).0);
        assert!(try_join_payload(&mut store, &batch));
        batch
    };
    UPDATES.chunks(4).map(|commands| join_parts(commands.chunks(2).map(&mut commit_commands))).collect()
}

pub(crate) fn build_chunk_seeds() -> Vec<Vec<u8>> {
    let build_store = |batch: Vec<u8>| {
        let mut store = create_store();
        assert!(split_parts(&batch).into_iter().all(|part| try_join_payload(&mut store, part)));
        store
    };
    let mut final_store = create_filled_store();
    final_store.advance_finality(1, &[]);
    let commands = ["SEAL season:1", "SEAL podium:1", "RULE rounds:1 0 forfeit"];
    let seal = prepare_payload(&mut final_store, &pack_commands(&commands).0);
    assert!(try_join_payload(&mut final_store, &seal));
    verify_store(&mut final_store);
    let stores = build_payload_seeds().into_iter().map(build_store).chain([final_store]);
    stores.map(|mut store| join_parts(take_snapshot(&mut store))).collect()
}
