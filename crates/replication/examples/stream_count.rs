//! Measures how the cost of a batch, a `Close` and a timer run grows with the number of streams.

use std::time::Instant;

use latchdb_command::{RegionId, ReplicaId, StreamId};
use latchdb_replication::{Hop, MILLISECOND, Message, Replicator, ReplicatorOptions};
use latchdb_stream::{Batch, Close, Control, Descriptor, Entry, Holder, Membership};

const REGION_COUNT: u16 = 5;
/// The number of times that each stream is closed.
const ROUND_COUNT: u64 = 3;
const TIMER_RUN_COUNT: u64 = 1_000;

fn build_descriptor(origin: u16, generation: u64) -> Descriptor {
    let holder = Holder { replica: ReplicaId(origin), incarnation: 1 };
    Descriptor { stream: StreamId::new(holder.replica, generation), generation, holders: [holder; 3] }
}

fn build_first_batch(descriptor: Descriptor, admitted: Vec<Descriptor>) -> Entry {
    Entry::Batch(Batch {
        stream: descriptor.stream,
        sequence: 1,
        timestamp: descriptor.generation,
        watermark_lags: [1; 2],
        has_sealable_update: false,
        checksum: None,
        control: Some(Control { descriptor: Some(descriptor), admitted, retired: Vec::new() }.into()),
        payload: Default::default(),
    })
}

fn build_close(descriptor: Descriptor, length: u64) -> Entry {
    let successor = Some(build_descriptor(descriptor.stream.get_origin().0, descriptor.generation + 1));
    Entry::Close(Box::new(Close {
        descriptor,
        length,
        successor,
        loss: None,
        is_unverified: false,
        admitted: Vec::new(),
    }))
}

/// Applies each of `entries` in a turn of its own. Returns the mean time in microseconds.
fn time_entries(replicator: &mut Replicator, entries: Vec<Entry>) -> f64 {
    let (entry_count, started_at) = (entries.len(), Instant::now());
    for entry in entries {
        replicator.handle_message(ReplicaId(0), Message::Frame { hop: Hop::Leaf, entries: vec![entry], commit: None });
        replicator.apply_entries(usize::MAX, |_, _| 0);
    }
    started_at.elapsed().as_secs_f64() * 1e6 / entry_count as f64
}

fn measure_costs(region_size: u16) {
    let (mut membership, replica_count) = (Membership::default(), REGION_COUNT * region_size);
    for index in 0..replica_count {
        membership.add_member(RegionId((index / region_size) as u8), &(index % 3).to_string());
    }
    let mut genesis_entries = Vec::new();
    for (region, first) in membership.list_regions().zip((0..).step_by(region_size.into())) {
        let admitted = (first + 1..first + region_size).map(|origin| build_descriptor(origin, 1)).collect();
        genesis_entries.push(build_close(membership.get_genesis_descriptor(region), 0));
        genesis_entries.push(build_first_batch(build_descriptor(first, 1), admitted));
    }
    let options = ReplicatorOptions {
        replica: ReplicaId(4),
        membership,
        initial_region_count: REGION_COUNT.into(),
        may_vote_on_genesis: false,
        log_id: latchdb_stream::LogId::UNKNOWN,
        settings: Default::default(),
        seed: [0; 32],
        wall_clock: 0,
    };
    let mut replicator = Replicator::new(options, 0);
    time_entries(&mut replicator, genesis_entries);
    let (mut batch_us, mut close_us) = (0.0, 0.0);
    for generation in 1..=ROUND_COUNT {
        let descriptors = || (0..replica_count).map(|origin| build_descriptor(origin, generation));
        batch_us = time_entries(&mut replicator, descriptors().map(|own| build_first_batch(own, Vec::new())).collect());
        close_us = time_entries(&mut replicator, descriptors().map(|own| build_close(own, 1)).collect());
    }
    assert_eq!(
        replicator.get_counters().closed_streams,
        u64::from(REGION_COUNT) + ROUND_COUNT * u64::from(replica_count)
    );
    let started_at = Instant::now();
    for run_index in 0..TIMER_RUN_COUNT {
        replicator.set_time(run_index * 20 * MILLISECOND);
        replicator.run_timers();
        while replicator.poll_output().is_some() {}
    }
    let timer_us = started_at.elapsed().as_secs_f64() * 1e6 / TIMER_RUN_COUNT as f64;
    println!("{replica_count} replicas: batch {batch_us:.2} us, close {close_us:.2} us, timer run {timer_us:.1} us");
}

fn main() {
    [40, 200].into_iter().for_each(measure_costs);
}
