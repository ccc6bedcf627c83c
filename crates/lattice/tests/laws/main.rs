//! One suite of laws, for every lattice and for randomly composed types.

mod strategies;

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::fmt::Debug;

use latchdb_lattice::{
    Counter, Digester, DotSet, Lattice, LatticeType, MAX_TOTAL, Reader, Slots, Splitter, Tally, Update, Value,
    inline_counter,
};
use proptest::prelude::*;
use strategies::{Seed, build_value, generate_composed_type, generate_history};

/// Returns the join, and checks that it reports a change exactly when there is one.
fn compute_join<L: Lattice + Debug>(left: &L, right: &L, parameters: &L::Parameters) -> L {
    let mut joined = left.clone();
    let is_changed = joined.join_with(right, parameters);
    assert_eq!(is_changed, joined != *left, "change reporting");
    assert_eq!(joined.is_bottom(), joined == L::default(), "is_bottom");
    joined
}

fn check_join_laws<L: Lattice + Debug>([a, b, c]: &[L; 3], parameters: &L::Parameters) {
    let join = |left: &L, right: &L| compute_join(left, right, parameters);
    assert_eq!(join(a, &L::default()), *a, "identity");
    assert_eq!(join(&L::default(), a), *a, "identity");
    assert_eq!(join(a, a), *a, "idempotence");
    assert_eq!(join(a, b), join(b, a), "commutativity");
    assert_eq!(join(&join(a, b), c), join(a, &join(b, c)), "associativity");
}

fn encode_value(value: &Value) -> Vec<u8> {
    let mut encoding = Vec::new();
    value.encode(&mut encoding);
    encoding
}

fn decode_value(lattice_type: &LatticeType, encoding: &[u8]) -> Value {
    let mut input = Reader::new(encoding);
    let value = Value::decode(lattice_type, &mut input).unwrap();
    assert!(input.is_empty(), "decode leaves {} bytes", input.get_remainder().len());
    value
}

fn check_updates(lattice_type: &LatticeType, history: &[Seed]) {
    let mut value = Value::Bottom;
    for seed in history.iter().take(40) {
        let (path, update) = seed.build_update(lattice_type);
        let (snapshot, snapshot_encoding) = (value.clone(), encode_value(&value));
        let was_contained = value.contains_update(lattice_type, path.clone(), &update);
        let is_changed = value.apply_update(lattice_type, path.clone(), &update).unwrap();
        assert_eq!(is_changed, value != snapshot, "change reporting");
        assert_eq!(encode_value(&snapshot), snapshot_encoding, "snapshot isolation");
        assert_eq!(compute_join(&snapshot, &value, lattice_type), value, "inflation");
        if !matches!(update, Update::Increment { .. }) {
            assert!(value.contains_update(lattice_type, path, &update));
            assert_eq!(value, compute_join(&snapshot, &build_value(lattice_type, [seed]), lattice_type));
        }
        if !matches!(update, Update::Increment { .. } | Update::Fill { .. }) {
            assert_eq!(was_contained, !is_changed, "contains_update");
        }
    }
}

/// Returns the answer to each query that `probes` define, as a number that must not fall when the value grows.
fn evaluate_queries(lattice_type: &LatticeType, value: &Value, probes: &[Seed]) -> Vec<Option<i64>> {
    let mut answers = Vec::new();
    for probe in probes.iter().take(12) {
        let (path, _) = probe.build_path(lattice_type);
        for prefix in (0..=path.len()).map(|length| path[..length].iter().copied()) {
            let target_type = lattice_type.resolve_path(prefix.clone()).unwrap();
            let target = value.get_path(lattice_type, prefix);
            let thresholds = probe.list_thresholds();
            answers.extend(
                thresholds.iter().map(|threshold| Some(i64::from(target.meets_threshold(target_type, threshold)))),
            );
            answers.extend(target.get_progress(target_type, Some(1000)).ok());
        }
    }
    answers
}

fn check_pieces(lattice_type: &LatticeType, value: &Value, size_limit: usize) {
    /// One element and a path of up to five levels, with members of up to 69 bytes.
    const OVERSHOOT_LIMIT: usize = 600;
    let (mut splitter, mut piece, mut pieces) = (Splitter::new(value.clone()), Vec::new(), Vec::new());
    while splitter.write_next_piece(&mut piece, size_limit) {
        assert!(piece.len() <= size_limit + OVERSHOOT_LIMIT, "a piece has {} bytes", piece.len());
        pieces.push(decode_value(lattice_type, &std::mem::take(&mut piece)));
    }
    let mut joined = Value::Bottom;
    pieces.iter().rev().for_each(|piece| _ = joined.join_with(piece, lattice_type));
    assert_eq!(joined, *value, "split and join");
}

/// Drops the timestamps of full slots, or replaces a tally with the frozen form of storage version 1.
fn freeze_value(value: &mut Value, lattice_type: &LatticeType) {
    const VALUE_TAG: u8 = 1;
    const FROZEN_TALLY_TAG: u8 = 3;
    match (&mut *value, lattice_type) {
        (Value::Slots(slots), LatticeType::Slots { slot_count }) => _ = slots.freeze(*slot_count),
        (Value::Tally(tally), LatticeType::Tally { cap })
            if (1..cap.unwrap_or(128).min(128)).contains(&tally.get_total()) =>
        {
            *value = decode_value(lattice_type, &[VALUE_TAG, FROZEN_TALLY_TAG, tally.get_total() as u8]);
        }
        _ => {}
    }
}

fn check_freezing(lattice_type: &LatticeType, value: &Value, history: &[Seed]) -> Value {
    let mut frozen = value.clone();
    freeze_value(&mut frozen, lattice_type);
    let partial = build_value(lattice_type, history.iter().step_by(2));
    assert_eq!(compute_join(&partial, &frozen, lattice_type), frozen, "frozen is above every earlier state");
    assert_eq!(evaluate_queries(lattice_type, &frozen, history), evaluate_queries(lattice_type, value, history));
    assert_eq!(frozen.compute_digest(true), value.compute_digest(true));
    frozen
}

/// Whether the values differ at most in the events of saturated tallies.
fn is_equal_for_digest(left: &Value, right: &Value, lattice_type: &LatticeType) -> bool {
    let is_child_equal = |name: &[u8], child_type| {
        is_equal_for_digest(left.get_path(lattice_type, [name]), right.get_path(lattice_type, [name]), child_type)
    };
    match (left, right, lattice_type) {
        (Value::Tally(left), Value::Tally(right), _) if left.get_total() == MAX_TOTAL => right.get_total() == MAX_TOTAL,
        (Value::Map(left), Value::Map(right), LatticeType::Map(element)) => {
            left.iter().chain(right.iter()).all(|(name, _)| is_child_equal(name, element))
        }
        (Value::Record(_), Value::Record(_), LatticeType::Record(fields)) => {
            fields.iter().all(|field| is_child_equal(field.name.as_bytes(), &field.lattice_type))
        }
        _ => left == right,
    }
}

fn check_laws(lattice_type: &LatticeType, histories: &[Vec<Seed>; 3], size_limit: usize, frozen_mask: u8) {
    assert_eq!(lattice_type.to_string().parse().as_ref(), Ok(lattice_type));
    let history = &histories[0];
    check_updates(lattice_type, history);
    let values = histories.each_ref().map(|history| build_value(lattice_type, history));
    check_join_laws(&values, lattice_type);

    let [value, other, _] = &values;
    let joined = compute_join(value, other, lattice_type);
    let [before, after] = [value, &joined].map(|value| evaluate_queries(lattice_type, value, history));
    assert!(before.iter().zip(&after).all(|(before, after)| before <= after), "query monotonicity");

    let reordered = build_value(lattice_type, history.iter().rev());
    assert_eq!(encode_value(&reordered), encode_value(value), "canonical encoding");
    let mut digester = Digester::new(reordered, false);
    assert_eq!(std::iter::repeat_with(|| digester.poll()).flatten().next(), Some(value.compute_digest(false)));
    if !matches!(lattice_type, LatticeType::Slots { .. }) {
        assert_eq!(
            joined.compute_digest(false) == value.compute_digest(false),
            is_equal_for_digest(&joined, value, lattice_type)
        );
    }

    let mut masked = value.clone();
    masked.join_columns(other, lattice_type, 0x5555_5555);
    masked.join_columns(other, lattice_type, !0x5555_5555);
    assert_eq!(masked, joined, "complementary column masks");

    let partly_frozen: [Value; 3] = std::array::from_fn(|index| match frozen_mask >> index & 1 {
        0 => values[index].clone(),
        _ => check_freezing(lattice_type, &values[index], &histories[index]),
    });
    check_join_laws(&partly_frozen, lattice_type);
    for column_mask in [u32::MAX, 0x5555_5555] {
        let [mut expected, other, _] = partly_frozen.clone();
        let (mut actual, encoding) = (expected.clone(), encode_value(&other));
        let is_changed = expected.join_columns(&other, lattice_type, column_mask);
        assert_eq!(actual.join_encoded(lattice_type, &mut Reader::new(&encoding), column_mask), Ok(is_changed));
        assert_eq!(actual, expected, "join of an encoding");
    }
    for value in [&joined, &compute_join(&partly_frozen[0], &partly_frozen[1], lattice_type)] {
        assert_eq!(decode_value(lattice_type, &encode_value(value)), *value, "round trip");
        check_pieces(lattice_type, value, size_limit);
    }
}

/// Checks that damaged input gives an error or a valid value.
fn check_damaged_input(lattice_type: &LatticeType, value: &Value, edits: &[(usize, u8)]) {
    let mut encoding = encode_value(value);
    let length = encoding.len();
    for &(offset, byte) in edits {
        assert!(
            Value::decode(lattice_type, &mut Reader::new(&encode_value(value)[..offset % length])).is_err(),
            "truncation"
        );
        encoding[offset % length] = byte;
        if let Ok(decoded) = Value::decode(lattice_type, &mut Reader::new(&encoding)) {
            assert_eq!(decode_value(lattice_type, &encode_value(&decoded)), decoded);
            let mut rejoined = value.clone();
            rejoined.join_encoded(lattice_type, &mut Reader::new(&encoding), u32::MAX).unwrap();
            assert_eq!(encode_value(&rejoined), encode_value(&compute_join(value, &decoded, lattice_type)));
        }
    }
}

fn parse_types(texts: &[&str]) -> impl Strategy<Value = LatticeType> + use<> {
    prop::sample::select(texts.iter().map(|text| text.parse().unwrap()).collect::<Vec<_>>())
}

macro_rules! define_law_tests {
    ($($name:ident: $types:expr,)*) => {
        proptest! {$(
            #[test]
            fn $name(
                lattice_type in $types,
                histories in [generate_history(), generate_history(), generate_history()],
                size_limit in prop_oneof![0..4usize, 0..300usize],
                frozen_mask in 0..8u8,
                edits in prop::collection::vec((any::<usize>(), prop_oneof![0..4u8, any::<u8>()]), 4),
            ) {
                check_laws(&lattice_type, &histories, size_limit, frozen_mask);
                check_damaged_input(&lattice_type, &build_value(&lattice_type, &histories[0]), &edits);
            }
        )*}
    };
}

define_law_tests! {
    max_obeys_laws: parse_types(&["max"]),
    min_obeys_laws: parse_types(&["min"]),
    counter_obeys_laws: parse_types(&["counter"]),
    tally_obeys_laws: parse_types(&["tally", "tally(1)", "tally(6)", "tally(400)"]),
    set_obeys_laws: parse_types(&["set"]),
    slots_obey_laws: parse_types(&["slots(1)", "slots(3)", "slots(64)"]),
    top_obeys_laws: parse_types(&["top(1)", "top(3)", "top(200)"]),
    map_obeys_laws: parse_types(&["map(max)", "map(counter)", "map(tally)"]),
    record_obeys_laws: parse_types(&["record(a: max, b: tally(5), c: counter, d: set)"]),
    composed_types_obey_laws: generate_composed_type(),
}

fn generate_runs() -> impl Strategy<Value = Vec<(u64, u64, u64)>> {
    let first = prop_oneof![4 => 0..30u64, 1 => u64::MAX - 8..=u64::MAX];
    let run = (prop_oneof![0..2u64, 0..200u64], first, 0..5u64);
    prop::collection::vec(run.prop_map(|(writer, first, span)| (writer, first, first.saturating_add(span))), 0..120)
}

/// Builds a set from `runs`, and checks each step against a set of single dots.
fn build_dot_set(runs: &[(u64, u64, u64)]) -> DotSet {
    let (mut dots, mut model) = (DotSet::default(), BTreeSet::new());
    for &(writer, first, last) in runs {
        let expected: Vec<u64> = (first..=last).filter(|&sequence| model.insert((writer, sequence))).collect();
        assert_eq!(dots.contains_run(writer, first..=last), expected.is_empty());
        assert_eq!(dots.intersects_run(writer, first..=last), expected.len() as u64 <= last - first);
        let mut inserted = Vec::new();
        assert_eq!(dots.insert_run(writer, first..=last, |new| inserted.extend(new)), !expected.is_empty());
        assert_eq!(inserted, expected);
    }
    let contents = dots.iter_runs().flat_map(|(writer, run)| run.map(move |sequence| (writer, sequence)));
    assert_eq!(contents.collect::<BTreeSet<_>>(), model);
    dots
}

proptest! {
    #[test]
    fn tally_keeps_largest_amount_of_each_event_in_every_representation(
        events in prop::collection::vec(
            (0..200u64, prop_oneof![40 => Just(1), 10 => 2..9u64, 3 => 65_534..65_538u64, 1 => 1u64 << 30..1 << 31]),
            0..300,
        ),
    ) {
        let (mut tally, mut amounts) = (Tally::default(), BTreeMap::new());
        for (event_index, amount) in events {
            let event_hash = event_index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let largest_amount = amounts.entry(event_hash).or_default();
            assert_eq!(tally.add(event_hash, amount, MAX_TOTAL), amount > *largest_amount);
            *largest_amount = amount.max(*largest_amount);
            assert_eq!(tally.get_total(), amounts.values().sum());
        }
        let mut expected = Tally::default();
        for (&event_hash, &amount) in &amounts {
            assert!(tally.contains(event_hash, amount) && !tally.contains(event_hash, amount + 1));
            expected.add(event_hash, amount, MAX_TOTAL);
        }
        assert_eq!(tally, expected);
    }

    /// The sizes cross the limits of the packed form: a conflict, 128 filled slots, and 4 KiB.
    #[test]
    fn slots_keep_every_value_and_the_earliest_timestamps_in_every_representation(
        slot_count in prop_oneof![1..6u32, 120..200u32],
        value_length in prop_oneof![0..40usize, 100..1500usize],
        fills in prop::collection::vec((any::<u32>(), prop::bool::weighted(0.003), any::<u64>(), 0..64u32), 0..500),
        part_length in 1..200usize,
    ) {
        let lattice_type = LatticeType::Slots { slot_count };
        let (mut filled, mut joined, mut model) = (Slots::default(), Value::Bottom, BTreeMap::new());
        for part_fills in fills.chunks(part_length) {
            let mut part = Slots::default();
            for &(bits, is_rival, timestamp, shift) in part_fills {
                let (index, timestamp) = (bits % slot_count, timestamp >> shift);
                let mut value = vec![index as u8; value_length];
                value.extend(is_rival.then_some(0));
                let (values, earliest) = model.entry(index).or_insert((BTreeSet::new(), u64::MAX));
                assert_eq!(filled.contains(index, &value), values.contains(&value));
                assert_eq!(filled.is_filled(index), !values.is_empty());
                part.fill(index, &value, timestamp);
                let is_changed = filled.fill(index, &value, timestamp);
                assert_eq!(is_changed, values.insert(value) | (timestamp < *earliest));
                *earliest = timestamp.min(*earliest);
            }
            joined.join_encoded(&lattice_type, &mut Reader::new(&encode_value(&part.into())), u32::MAX).unwrap();
        }
        let expected = model.iter().map(|(&index, slot)| (index, Vec::from_iter(slot.0.iter().map(Vec::as_slice))));
        assert_eq!(filled.list_candidates(), Vec::from_iter(expected));
        let disputed_indexes = model.iter().filter(|(_, slot)| slot.0.len() > 1).map(|(&index, _)| index);
        assert_eq!(filled.get_disputed_indexes(), Vec::from_iter(disputed_indexes));
        assert!(filled.iter_slot_values().all(|(index, value)| filled.find_value(index) == Some(value)));
        assert_eq!(filled.has_conflict(), model.values().any(|slot| slot.0.len() > 1));
        let latest_timestamp = model.values().map(|slot| slot.1).max();
        let close_timestamp = latest_timestamp.filter(|_| model.len() == slot_count as usize);
        assert_eq!(filled.get_close_timestamp(slot_count), close_timestamp);
        let mut filled = Value::from(filled);
        assert_eq!(encode_value(&joined), encode_value(&filled));
        if value_length < 500 {
            check_pieces(&lattice_type, &filled, 300);
        }
        freeze_value(&mut filled, &lattice_type);
        assert_eq!(joined.compute_digest(false), filled.compute_digest(false));
        joined.join_encoded(&lattice_type, &mut Reader::new(&encode_value(&filled)), u32::MAX).unwrap();
        assert_eq!(encode_value(&joined), encode_value(&filled));
    }

    #[test]
    fn dot_set_obeys_laws(runs in [generate_runs(), generate_runs(), generate_runs()], size_limit in 0..64usize) {
        let sets = runs.each_ref().map(|runs| build_dot_set(runs));
        check_join_laws(&sets, &());
        let (mut splitter, mut piece, mut joined) = (Splitter::new(sets[0].clone()), Vec::new(), DotSet::default());
        while splitter.write_next_piece(&mut piece, size_limit) {
            assert!(piece.len() <= size_limit + 32);
            joined.join(&DotSet::decode(&mut Reader::new(&std::mem::take(&mut piece))).unwrap());
        }
        assert_eq!(joined, sets[0]);
    }

    #[test]
    fn inline_counter_matches_counter(
        buffer_size in 0..20usize,
        increments in prop::collection::vec((0..7u8, any::<u64>(), prop_oneof![1 => 0..64u32, 6 => 54..64u32]), 0..40),
    ) {
        let (mut buffer, mut counter) = (vec![0; buffer_size], Counter::default());
        for (column, bits, shift) in increments {
            let (mut expected, mut expected_buffer) = (counter.clone(), buffer.clone());
            let is_changed = expected.add(column, bits >> shift);
            let has_space = inline_counter::encode(&expected, &mut expected_buffer);
            assert_eq!(inline_counter::add(&mut buffer, column, bits >> shift), has_space.then_some(is_changed));
            assert_eq!(buffer, expected_buffer);
            if has_space {
                counter = expected;
            }
            assert_eq!(inline_counter::decode(&buffer), counter);
            assert_eq!(inline_counter::get_total(&buffer), counter.get_total());
        }
    }
}
