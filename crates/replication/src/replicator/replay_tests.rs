//! Fetches and the send window of a replica that lacks the backlog of another region.

use std::collections::VecDeque;

use latchdb_command::{RegionId, ReplicaId, StreamId};
use latchdb_stream::{Batch, Descriptor, Entry};

use super::Replicator;
use super::testing::{build_batch, build_replicator};
use crate::Output;
use crate::clock::{MILLISECOND, SECOND};
use crate::fetch::{CHUNK_BYTES, FetchRange, FetchReply};
use crate::message::Message;
use crate::outbox::Outbox;

const BACKLOG_LENGTH: u64 = 10_000;

/// Advertises a backlog for `duration_ms`, and answers no fetch. Returns `last` and `max_bytes` of each fetch.
fn advertise_backlog(replicator: &mut Replicator, duration_ms: u64) -> Vec<(u64, u32)> {
    let Replicator { view, outbox, inbox, held, repairer, .. } = replicator;
    let origin = view.membership.get_region_members(RegionId(1))[0];
    for _ in 0..duration_ms {
        view.now += MILLISECOND;
        repairer.record_supplier(view, StreamId::new(origin, 1), BACKLOG_LENGTH, origin);
        repairer.run_timers(view, outbox, inbox, held);
    }
    let extract_limits = |output| match output {
        Output::Send { message: Message::Fetch { last, max_bytes, .. }, .. } => Some((last, max_bytes)),
        _ => None,
    };
    std::iter::from_fn(|| outbox.pop_output()).filter_map(extract_limits).collect()
}

#[test]
fn fetch_does_not_cover_the_batches_that_are_committed_during_a_cut() {
    let fetches = advertise_backlog(&mut build_replicator(&[3, 3]), 1_000);
    assert!(!fetches.is_empty() && fetches.iter().all(|&(last, _)| last < BACKLOG_LENGTH + 100), "{fetches:?}");
}

#[test]
fn only_the_first_unanswered_fetch_of_each_route_is_large() {
    let fetches = advertise_backlog(&mut build_replicator(&[3, 3]), 20_000);
    let large_count = fetches.iter().filter(|&&(_, max_bytes)| max_bytes > 64 << 10).count();
    assert!(fetches.len() > 10 && large_count == 2, "{fetches:?}");
}

#[test]
fn fetch_of_a_few_large_batches_is_not_repeated_during_a_retransmission() {
    let Replicator { view, outbox, inbox, held, repairer, .. } = &mut build_replicator(&[3, 3]);
    let source = view.membership.get_region_members(RegionId(1))[0];
    let stream = StreamId::new(source, 1);
    let (mut fetch_count, mut end) = (0, 5 * SECOND);
    while view.now < end {
        view.now += MILLISECOND;
        repairer.record_supplier(view, stream, 10, source);
        repairer.run_timers(view, outbox, inbox, held);
        let outputs = std::iter::from_fn(|| outbox.pop_output());
        let count =
            outputs.filter(|output| matches!(output, Output::Send { message: Message::Fetch { .. }, .. })).count();
        if fetch_count == 0 && count > 0 {
            let descriptor = Descriptor { stream, ..view.membership.get_genesis_descriptor(RegionId(1)) };
            inbox.insert_entry(view, Entry::Batch(build_batch(descriptor, 1)));
            let reply = FetchReply {
                source,
                stream,
                first: 1,
                entry_count: 1,
                byte_count: CHUNK_BYTES,
                applied: 10,
                descriptor: None,
            };
            repairer.handle_fetched(view, outbox, inbox, held, reply);
            end = view.now + SECOND;
        }
        fetch_count += count;
    }
    assert_eq!(fetch_count, 1);
}

/// Returns each fetch with its addressee, without the entries after `length`.
fn take_fetches(outbox: &mut Outbox, length: u64) -> Vec<(ReplicaId, FetchRange)> {
    let fetches = std::iter::from_fn(|| outbox.pop_output()).filter_map(|output| match output {
        Output::Send { destinations, message: Message::Fetch { stream, first, last, committed, max_bytes } } => {
            Some((destinations[0], FetchRange { stream, first, last: last.min(length), committed, max_bytes }))
        }
        _ => None,
    });
    fetches.collect()
}

/// Replays `length` entries of `CHUNK_BYTES`, of which frames have brought those that `is_received` selects. Checks that each
/// other one is fetched once, and returns the number of round trips.
fn count_replay_round_trips(length: u64, is_received: impl Fn(&u64) -> bool) -> usize {
    let Replicator { view, outbox, inbox, held, repairer, .. } = &mut build_replicator(&[3, 3]);
    let sources = view.membership.get_region_members(RegionId(1)).to_vec();
    let stream = StreamId::new(sources[0], 1);
    let descriptor = Descriptor { stream, ..view.membership.get_genesis_descriptor(RegionId(1)) };
    for sequence in (1..=length).filter(&is_received) {
        inbox.insert_entry(view, Entry::Batch(build_batch(descriptor, sequence)));
    }
    let (mut fetched, mut round_trip_count) = (Vec::new(), 0);
    for _ in 0..300 {
        view.now += 10 * MILLISECOND;
        sources.iter().for_each(|&source| repairer.record_supplier(view, stream, length, source));
        repairer.run_timers(view, outbox, inbox, held);
        let fetches = take_fetches(outbox, length);
        round_trip_count += usize::from(fetches.iter().any(|fetch| sources.contains(&fetch.0)));
        for (source, range) in fetches {
            let (entry_count, applied) = if view.is_local(source) { (0, 0) } else { (1, length) };
            let byte_count = entry_count * CHUNK_BYTES;
            for FetchRange { first, .. } in
                std::iter::successors(Some(range), |range| range.skip_chunk(entry_count, byte_count))
            {
                if entry_count > 0 {
                    inbox.insert_entry(view, Entry::Batch(build_batch(descriptor, first)));
                    fetched.push(first);
                }
                let reply = FetchReply { source, stream, first, entry_count, byte_count, applied, descriptor: None };
                repairer.handle_fetched(view, outbox, inbox, held, reply);
            }
        }
    }
    assert_eq!(fetched, Vec::from_iter((1..=length).filter(|sequence| !is_received(sequence))));
    round_trip_count
}

#[test]
fn large_backlog_is_fetched_once_with_several_fetches_in_flight() {
    let round_trip_count = count_replay_round_trips(300, |_| false);
    assert!(round_trip_count <= 7, "75 MiB took {round_trip_count} round trips, and take 10 at one fetch each");
}

#[test]
fn runs_between_received_entries_are_fetched_together() {
    let round_trip_count = count_replay_round_trips(200, |&sequence| sequence > 80 && sequence % 10 != 0);
    assert!(round_trip_count <= 6, "a backlog and 12 further runs took {round_trip_count} round trips");
}

#[test]
fn backlog_crosses_a_slow_link_about_once() {
    let Replicator { view, outbox, inbox, held, repairer, .. } = &mut build_replicator(&[3, 3]);
    let source = view.membership.get_region_members(RegionId(1))[0];
    let (stream, length) = (StreamId::new(source, 1), 100);
    let descriptor = Descriptor { stream, ..view.membership.get_genesis_descriptor(RegionId(1)) };
    let (mut queue, mut chunk_count) = (VecDeque::new(), 0);
    while inbox.get_received_sequence(view, held, stream) < length {
        view.now += 20 * MILLISECOND;
        repairer.record_supplier(view, stream, length, source);
        repairer.run_timers(view, outbox, inbox, held);
        for (supplier, range) in take_fetches(outbox, length) {
            if supplier == source {
                queue.extend(std::iter::successors(Some(range), |range| range.skip_chunk(1, CHUNK_BYTES)));
            }
        }
        if view.now % (2 * SECOND) == 0
            && let Some(FetchRange { first, .. }) = queue.pop_front()
        {
            inbox.insert_entry(view, Entry::Batch(build_batch(descriptor, first)));
            let reply = FetchReply {
                source,
                stream,
                first,
                entry_count: 1,
                byte_count: CHUNK_BYTES,
                applied: length,
                descriptor: None,
            };
            repairer.handle_fetched(view, outbox, inbox, held, reply);
            chunk_count += 1;
        }
        assert!(chunk_count < length * 3 / 2 && view.now < 400 * SECOND, "{chunk_count} chunks have crossed");
    }
}

#[test]
fn gap_expires_after_a_late_empty_reply_of_its_only_supplier() {
    let mut replicator = build_replicator(&[3, 3]);
    advertise_backlog(&mut replicator, 1);
    let Replicator { view, outbox, inbox, held, repairer, .. } = &mut replicator;
    let source = view.membership.get_region_members(RegionId(1))[0];
    let stream = StreamId::new(source, 1);
    let reply = FetchReply { source, stream, first: 1, entry_count: 0, byte_count: 0, applied: 0, descriptor: None };
    repairer.handle_fetched(view, outbox, inbox, held, reply);
    view.now += 4 * SECOND;
    repairer.run_timers(view, outbox, inbox, held);
    assert!(!repairer.is_fetching());
}

#[test]
fn deferred_fetch_of_a_lost_batch_is_answered_once_its_gap_expires() {
    let count_replies = |replicator: &mut Replicator| {
        let outputs = std::iter::from_fn(|| replicator.outbox.pop_output());
        outputs.filter(|output| matches!(output, Output::Send { message: Message::Fetched { .. }, .. })).count()
    };
    let mut replicator = build_replicator(&[3, 3]);
    let Replicator { view, outbox, inbox, held, repairer, .. } = &mut replicator;
    let (origin, child) = (view.membership.get_region_members(RegionId(1))[0], view.list_local_peers().next().unwrap());
    // Each stream has another tree.
    assert!((1..100).any(|number| {
        let range = FetchRange { stream: StreamId::new(origin, number), first: 1, last: 1, committed: 1, max_bytes: 1 };
        repairer.defer_fetch(view, child, range, 0)
    }));
    view.now += 4 * SECOND;
    repairer.run_timers(view, outbox, inbox, held);
    assert_eq!(count_replies(&mut replicator), 0);
    replicator.run_timers();
    assert_eq!(count_replies(&mut replicator), 1);
}

#[test]
fn late_batches_shrink_the_send_window_only_outside_a_replay() {
    let get_window_bytes = |has_late_batch: bool, is_replaying: bool| {
        let mut replicator = build_replicator(&[15, 3]);
        if has_late_batch {
            let Replicator { view, broadcaster, .. } = &mut replicator;
            let genesis = view.membership.get_genesis_descriptor(view.region);
            let batch = build_batch(Descriptor { stream: StreamId::new(view.replica, 1), ..genesis }, 1);
            broadcaster.publish_entry(view, Entry::Batch(Batch { payload: vec![0; 1000].into(), ..batch }));
            broadcaster.confirm_all_entries(SECOND);
            view.now = 2 * SECOND;
            broadcaster.run_timers(view, true);
        }
        advertise_backlog(&mut replicator, if is_replaying { 300 } else { 0 });
        assert_eq!(replicator.is_replaying(), is_replaying);
        replicator.get_window_bytes()
    };
    let initial_bytes = get_window_bytes(false, false);
    assert!(get_window_bytes(true, false) < initial_bytes);
    assert!(get_window_bytes(true, true) >= initial_bytes);
    assert_eq!(get_window_bytes(true, true), get_window_bytes(false, true));
}
