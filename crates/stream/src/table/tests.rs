use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{Ballot, Control, DiskReport, Effect, HeldStreams, HolderState, RegionDisks, Request};
use latchdb_command::{Frontier, RegionSet};

fn build_membership() -> Membership {
    let mut membership = Membership::default();
    for failure_group in ["a", "b", "c"] {
        membership.add_member(RegionId(0), failure_group);
    }
    membership
}

fn build_three_regions() -> Membership {
    let mut membership = build_membership();
    for (region, failure_group) in [1, 2].into_iter().flat_map(|region| ["a", "b", "c"].map(|name| (region, name))) {
        membership.add_member(RegionId(region), failure_group);
    }
    membership
}

/// Returns a random entry that may follow in `table`. Admissions name any stream, so paths join and form cycles.
fn draw_entry(table: &StreamTable, random: &mut ChaCha8Rng, timestamp: Timestamp) -> Entry {
    let open = Vec::from_iter(table.get_streams().iter().filter(|state| state.close.is_none()));
    let state = open[random.random_range(0..open.len())];
    let new_stream = StreamId::new(state.descriptor.stream.get_origin(), timestamp);
    let new = Descriptor { stream: new_stream, generation: timestamp, ..state.descriptor };
    let known = table.get_streams()[random.random_range(0..table.get_streams().len())].descriptor;
    let admitted = match random.random_range(0..8) {
        0 | 1 => {
            return Entry::Close(Box::new(Close {
                descriptor: state.descriptor,
                length: state.sequence,
                successor: Some(new),
                loss: None,
                is_unverified: false,
                admitted: Vec::new(),
            }));
        }
        2 => vec![new],
        3 => vec![known],
        _ => Vec::new(),
    };
    // Concurrent batches may retire the same stream.
    let closed = table.get_streams().iter().filter(|other| other.region == state.region && other.close.is_some());
    let retired = closed.filter(|_| random.random_ratio(1, 6)).map(|other| other.descriptor.stream).collect();
    Entry::Batch(Batch {
        stream: state.descriptor.stream,
        sequence: state.sequence + 1,
        timestamp,
        watermark_lags: state.bounds.map(|bounds| random.random_range(0..=timestamp - bounds.watermark)),
        has_sealable_update: false,
        checksum: None,
        control: Some(Control { admitted, retired, ..Control::default() }.into()),
        payload: Default::default(),
    })
}

/// Applies the definition: relaxes every edge until nothing changes.
fn compute_counted_bounds(table: &StreamTable, scope: Scope) -> BTreeMap<StreamId, StreamBounds> {
    let root_count = if scope == Scope::Global { table.initial_region_count } else { table.genesis_indexes.len() };
    let roots = table.genesis_indexes[..root_count].iter().map(|&index| table.streams[index].descriptor.stream);
    let mut inherited = BTreeMap::from_iter(roots.map(|root| (root, StreamBounds::default())));
    let get_state = |stream| table.get_stream(stream).unwrap();
    let mut previous = BTreeMap::new();
    while previous != inherited {
        previous = inherited.clone();
        for (state, known) in previous.iter().map(|(&stream, &known)| (get_state(stream), known)) {
            for (target, bounds) in state.list_edges() {
                if scope == Scope::Global || get_state(target).region == state.region {
                    let offered = known.join(bounds[scope.get_index()]);
                    inherited.entry(target).and_modify(|lowest| *lowest = lowest.meet(offered)).or_insert(offered);
                }
            }
        }
    }
    let open = inherited.into_iter().filter(|&(stream, _)| get_state(stream).close.is_none());
    open.map(|(stream, bounds)| (stream, bounds.join(get_state(stream).bounds[scope.get_index()]))).collect()
}

#[test]
fn counted_streams_match_their_definition_after_every_entry_and_after_adoption() {
    let membership = build_three_regions();
    for seed in 0..30 {
        let (mut table, mut random) = (StreamTable::new(&membership, 2), ChaCha8Rng::seed_from_u64(seed));
        // The follower skips the entries of its paused regions, and adopts those regions when it resumes them.
        let (mut follower, mut paused_regions) = (StreamTable::new(&membership, 2), RegionSet::EMPTY);
        for timestamp in 1..100 {
            let entry = draw_entry(&table, &mut random, timestamp);
            table.apply_entry(&entry, &membership);
            table.refresh_watermarks();
            if !paused_regions.contains(membership.get_stream_region(entry.get_stream())) {
                follower.apply_entry(&entry, &membership);
                follower.refresh_watermarks();
            }
            if random.random_ratio(1, 10) {
                let previous_regions = std::mem::replace(&mut paused_regions, RegionSet(random.random_range(0..8)));
                follower.adopt_streams(table.get_streams(), previous_regions.difference(paused_regions));
            }
            let mut adopter = StreamTable::new(&membership, 2);
            adopter.adopt_streams(table.get_streams(), RegionSet::ALL);
            for (table, scope) in
                [&table, &adopter, &follower].into_iter().flat_map(|table| Scope::BOTH.map(|scope| (table, scope)))
            {
                let expected = compute_counted_bounds(table, scope);
                let counted = table.list_regions().flat_map(|region| table.list_counted_streams(region, scope));
                assert_eq!(
                    BTreeMap::from_iter(counted.map(|(state, bounds)| (state.descriptor.stream, bounds))),
                    expected
                );
                let lowest = table.list_regions().map(|region| table.get_lowest_bounds(scope, region));
                assert_eq!(
                    lowest.reduce(StreamBounds::meet),
                    expected.into_values().reduce(StreamBounds::meet),
                    "seed {seed}"
                );
            }
        }
    }
}

/// Applies the definition: follows every retirement within `frontier` until nothing changes.
fn compute_implied_frontier(table: &StreamTable, frontier: &Frontier) -> Frontier {
    let retirements = table.get_streams().iter().flat_map(|state| {
        state.retirements.iter().filter(|retirement| retirement.0 <= frontier.get_sequence(state.descriptor.stream))
    });
    let mut implied: Frontier = retirements.map(|&(_, retired)| (retired, table.get_sequence(retired))).collect();
    implied.join(frontier);
    if implied == *frontier { implied } else { compute_implied_frontier(table, &implied) }
}

#[test]
fn implied_streams_and_origin_timestamps_match_their_definitions() {
    let membership = build_membership();
    for seed in 0..30 {
        let (mut table, mut random) = (StreamTable::new(&membership, 1), ChaCha8Rng::seed_from_u64(seed));
        let mut frontiers = Vec::new();
        for timestamp in 1..100 {
            table.apply_entry(&draw_entry(&table, &mut random, timestamp), &membership);
            let mut partial = table.get_full_frontier();
            partial.retain(|_, _| random.random_ratio(1, 4));
            frontiers.extend([table.get_frontier(), partial]);
        }
        let mut adopter = StreamTable::new(&membership, 1);
        adopter.adopt_streams(table.get_streams(), RegionSet::ALL);
        for table in [&table, &adopter] {
            for frontier in &frontiers {
                let expanded = table.expand_frontier(frontier, table.get_full_frontier().list_streams());
                assert_eq!(expanded, compute_implied_frontier(table, frontier), "seed {seed}");
            }
            let unimplied = table.list_unimplied_streams(&table.get_frontier(), RegionSet::ALL);
            assert_eq!(unimplied, Vec::from_iter(table.list_active_streams()));
            let expected = table.list_open_streams(RegionId(0)).map(StreamState::get_timestamp).max();
            assert_eq!(Some(table.get_origin_timestamp(ReplicaId(0))), expected);
            assert_eq!(table.get_origin_timestamp(ReplicaId(1)), 0);
        }
    }
}

fn forget_random_streams(table: &mut StreamTable, random: &mut ChaCha8Rng) {
    let region = RegionId(random.random_range(0..3));
    let forgettable = table.list_forgettable_streams(region, 0).into_iter();
    table.forget_streams(region, &forgettable.filter(|_| random.random_ratio(2, 3)).collect());
}

#[test]
fn forgetting_changes_no_watermark_and_implies_no_further_stream() {
    let (membership, mut forgotten_count, mut unresolved_count) = (build_three_regions(), 0, 0);
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // In each pair, only the second table forgets. The followers adopt a region when they resume it.
        let [mut leaders, mut followers] = [(); 2].map(|()| [(); 2].map(|()| StreamTable::new(&membership, 2)));
        let (mut paused_regions, mut frontiers) = (RegionSet::EMPTY, Vec::new());
        for timestamp in 1..150 {
            let entry = draw_entry(&leaders[0], &mut random, timestamp);
            let is_paused = paused_regions.contains(membership.get_stream_region(entry.get_stream()));
            for table in leaders.iter_mut().chain(followers.iter_mut().filter(|_| !is_paused)) {
                table.apply_entry(&entry, &membership);
                table.refresh_watermarks();
            }
            if random.random_ratio(1, 20) {
                let previous_regions = std::mem::replace(&mut paused_regions, RegionSet(random.random_range(0..8)));
                for (follower, leader) in followers.iter_mut().zip(&leaders) {
                    assert!(are_valid_streams(leader.get_streams(), &membership));
                    assert_eq!(follower.find_dominating_regions(leader.get_streams()), RegionSet::ALL);
                    follower.adopt_streams(leader.get_streams(), previous_regions.difference(paused_regions));
                }
                unresolved_count += followers[1].unresolved_admissions.len();
            }
            for [reference, table] in [&mut leaders, &mut followers] {
                forget_random_streams(table, &mut random);
                let describe_table = |table: &StreamTable| {
                    let get_bounds = |region| Scope::BOTH.map(|scope| table.get_lowest_bounds(scope, region));
                    let bounds = Vec::from_iter(table.list_regions().map(get_bounds));
                    (bounds, table.get_frontier(), table.get_region_bytes().to_vec())
                };
                assert_eq!(describe_table(table), describe_table(reference), "seed {seed}");
            }
            frontiers.push((leaders[0].get_frontier(), leaders[0].get_full_frontier()));
        }
        let [reference, table] = &leaders;
        let mut forgotten = reference.get_full_frontier();
        forgotten.retain(|stream, _| table.is_forgotten(stream));
        forgotten_count += forgotten.get_positions().len();
        let is_covered = |frontier| table.expand_frontier(frontier, forgotten.list_streams()).dominates(&forgotten);
        assert!(is_covered(&frontiers.last().unwrap().0), "seed {seed}");
        for (frontier, applied) in &frontiers {
            assert!(
                table.dominates(frontier) && (!is_covered(frontier) || applied.dominates(&forgotten)),
                "seed {seed}"
            );
            let remaining = table.get_full_frontier();
            let [expected, actual] =
                [reference, table].map(|own| own.expand_frontier(frontier, remaining.list_streams()));
            assert!(expected.dominates(&actual), "seed {seed}");
            assert!(*frontier != table.get_frontier() || actual == remaining, "seed {seed}");
        }
    }
    assert!(forgotten_count > 1000 && unresolved_count > 0, "{forgotten_count}, {unresolved_count}");
}

#[test]
fn rejects_a_snapshot_whose_numbers_could_overflow() {
    let membership = build_membership();
    let valid = StreamState::new_restored(&membership, RegionId(0), 5);
    assert!(are_valid_streams(std::slice::from_ref(&valid), &membership));
    for state in [
        StreamState { sequence: u64::MAX, ..valid.clone() },
        StreamState { byte_count: u64::MAX, ..valid.clone() },
        StreamState::new_restored(&membership, RegionId(0), u64::MAX),
    ] {
        assert!(!are_valid_streams(&[state], &membership));
    }
}

/// Returns a table in which each of `stream_count` streams of one process has succeeded and retired the previous one.
fn build_aged_table(membership: &Membership, stream_count: u64) -> StreamTable {
    let (mut table, mut previous) = (StreamTable::new(membership, 1), membership.get_genesis_descriptor(RegionId(0)));
    for number in 1..=stream_count {
        let next = Descriptor { stream: StreamId(number), generation: number, ..previous };
        let length = table.get_sequence(previous.stream);
        let close = Close {
            descriptor: previous,
            length,
            successor: Some(next),
            loss: None,
            is_unverified: false,
            admitted: Vec::new(),
        };
        let control = Control { descriptor: Some(next), retired: vec![previous.stream], ..Control::default() };
        let batch = Batch {
            stream: next.stream,
            sequence: 1,
            timestamp: number,
            watermark_lags: [0; 2],
            has_sealable_update: false,
            checksum: None,
            control: Some(control.into()),
            payload: Default::default(),
        };
        [Entry::Close(close.into()), Entry::Batch(batch)].iter().for_each(|entry| table.apply_entry(entry, membership));
        if number % 100 == 0 {
            table.forget_streams(RegionId(0), &table.get_full_frontier().list_streams().collect());
        }
        previous = next;
    }
    table
}

#[test]
fn million_forgotten_streams_of_one_process_take_one_range() {
    let table = build_aged_table(&build_membership(), 1_000_000);
    let [genesis, open] = table.get_streams() else { panic!("{} streams remain", table.get_streams().len()) };
    let forgotten = genesis.forgotten.as_ref().unwrap();
    assert_eq!([forgotten.ids.get_range_count(), forgotten.roots.len(), forgotten.successors.len()], [1; 3]);
    assert_eq!(open.retirements.len(), 2);
    assert_eq!(table.find_open_successor(genesis.descriptor.stream), Some(open.descriptor.stream));
}

#[test]
fn forgotten_stream_gets_no_vote_and_needs_two_checkpoints() {
    let membership = build_membership();
    let table = &build_aged_table(&membership, 100);
    let genesis = membership.get_genesis_descriptor(RegionId(0));
    let (descriptor, identity) = (Descriptor { stream: StreamId(5), generation: 5, ..genesis }, genesis.holders[0]);
    let old_checkpoint = Frontier::from(vec![(genesis.stream, 1)]);
    let state = HolderState {
        identity,
        previous_identity: None,
        is_log_working: true,
        is_log_full: false,
        table,
        checkpoint: &old_checkpoint,
        history: &Default::default(),
        witnessed: Some(Default::default()),
    };
    let ballot = Ballot { round: 1, proposer: identity };
    let prepare = Request::Prepare { descriptor, ballot, forced: None, is_last_vote: false };
    assert_eq!(HeldStreams::new(false).handle_request(state, prepare), Effect::None);

    // Every log has the one batch of the open stream.
    let logged = crate::LoggedEntries { batches: std::iter::once(1..2).collect(), has_close: false };
    for (checkpoint, has_two_copies) in [(old_checkpoint.clone(), false), (table.get_frontier(), true)] {
        let report = DiskReport { checkpoint, is_voter: true, log: [(StreamId(100), logged.clone())].into() };
        let reports = membership.list_members().map(|member| (member, report.clone())).collect();
        let disks = RegionDisks::new(&membership, table, RegionId(0), reports);
        assert_eq!(disks.find_missing_copies(RegionId(0), &table.get_frontier()).is_empty(), has_two_copies);
    }
}

#[test]
fn every_position_of_a_session_frontier_is_decided_after_a_lossy_close() {
    let membership = build_membership();
    let [lagging, mut table] = [(); 2].map(|()| StreamTable::new(&membership, 1));
    let descriptor = membership.get_genesis_descriptor(RegionId(0));
    let close = Close {
        descriptor,
        length: 0,
        successor: None,
        loss: Some(crate::Loss::Detected),
        is_unverified: false,
        admitted: Vec::new(),
    };
    table.apply_entry(&Entry::Close(Box::new(close)), &membership);
    let [(alias, sequence)] = table.get_session_frontier().get_positions()[..] else { panic!("expected one position") };
    let outcomes = [lagging, table].map(|table| table.get_batch_outcome(alias, sequence));
    assert_eq!(outcomes, [BatchOutcome::Undecided, BatchOutcome::Discarded]);
}

#[test]
fn table_without_a_history_is_bound_to_the_first_that_it_meets() {
    let membership = build_membership();
    let genesis = membership.get_genesis_descriptor(RegionId(0));
    let closes = [1, 2].map(|number| {
        let successor = Descriptor { stream: StreamId::new(ReplicaId(0), number), generation: 1, ..genesis };
        Close {
            descriptor: genesis,
            length: 0,
            successor: Some(successor),
            loss: None,
            is_unverified: false,
            admitted: Vec::new(),
        }
    });
    let [first, second] = closes.clone().map(|close| {
        let mut table = StreamTable::new(&membership, 1);
        table.apply_entry(&Entry::Close(close.into()), &membership);
        table.get_history_ids().to_vec()
    });
    let [mut empty, mut restarted, mut peer] = [(); 3].map(|()| StreamTable::new(&membership, 1));
    assert_eq!(empty.bind_histories(peer.get_history_ids()), Ok(()));
    assert_eq!(empty.bind_histories(&first), Ok(()));
    assert_eq!(peer.bind_histories(empty.get_history_ids()), Ok(()));
    restarted.bind_logged_history(&closes[0], &membership);
    for mut table in [empty, restarted, peer] {
        table.adopt_streams(StreamTable::new(&membership, 1).get_streams(), RegionSet::ALL);
        assert_eq!(table.bind_histories(&second), Err(RegionId(0)));
        assert_eq!(table.bind_histories(&first), Ok(()));
    }
}

#[test]
fn lossy_close_counts_an_added_region_whose_admission_is_lost() {
    let membership = build_three_regions();
    let mut table = StreamTable::new(&membership, 1);
    let [first, added] = [0, 1].map(|region| {
        let descriptor = membership.get_genesis_descriptor(RegionId(region));
        let next = Descriptor { stream: StreamId::new(descriptor.stream.get_origin(), 1), generation: 1, ..descriptor };
        let close = Close {
            descriptor,
            length: 0,
            successor: Some(next),
            loss: None,
            is_unverified: false,
            admitted: Vec::new(),
        };
        table.apply_entry(&Entry::Close(close.into()), &membership);
        next
    });
    assert!(!table.is_counted(added.stream, Scope::Global));

    let admitted = HeldStreams::new(false).list_surviving_streams(&table, &membership, first.stream);
    let close = Close {
        descriptor: first,
        length: 0,
        successor: None,
        loss: Some(crate::Loss::Detected),
        is_unverified: false,
        admitted,
    };
    assert!(membership.is_valid_close(&close));
    table.apply_entry(&Entry::Close(close.into()), &membership);
    assert!(table.is_counted(added.stream, Scope::Global));
    // The third region has not started, so seals must not wait for it.
    assert!(!table.is_counted(membership.get_genesis_descriptor(RegionId(2)).stream, Scope::Global));
}

#[test]
fn restored_region_has_no_finality_without_the_counters_of_the_first_region() {
    let (membership, home_region) = (build_three_regions(), RegionId(1));
    let build_stream = |region| StreamState {
        bounds: [StreamBounds { timestamp: 9, watermark: 7 }; 2],
        ..StreamState::new_restored(&membership, region, 9)
    };
    let streams = Vec::from_iter(membership.list_regions().map(build_stream));
    let mut table = StreamTable::new(&membership, 3);
    for (adopted_region, expected_watermark) in [(home_region, 0), (RegionId(0), 7)] {
        table.adopt_streams(&streams, RegionSet::from_iter([adopted_region]));
        assert_eq!(table.get_finality_watermark(Scope::Regional, home_region), expected_watermark);
    }
}
