//! The meaning of each lattice, which the laws alone do not fix.

use latchdb_lattice::{
    Counter, Lattice, LatticeType, MAX_TOTAL, RankSelection, RankingBuilder, Reader, Slots, Tally, Threshold, TopK,
    Update, Value,
};

fn parse_type(text: &str) -> LatticeType {
    text.parse().unwrap()
}

fn build_map(lattice_type: &LatticeType, member_count: i64, create_update: impl Fn(i64) -> Update<'static>) -> Value {
    let mut value = Value::Bottom;
    for number in 0..member_count {
        value.apply_update(lattice_type, [format!("{number:05}").as_bytes()], &create_update(number)).unwrap();
    }
    value
}

#[test]
fn value_takes_three_words() {
    assert_eq!(size_of::<Value>(), 24);
}

#[test]
fn tally_counts_larger_amount_of_event_and_drops_events_at_cap() {
    let mut tally = Tally::default();
    let changes = [(1, 1), (1, 1), (1, 5), (1, 3), (2, 0), (2, 4)].map(|(hash, amount)| tally.add(hash, amount, 10));
    assert_eq!((changes, tally.get_total()), ([true, false, true, false, false, true], 9));
    assert!(tally.add(3, 7, 10));
    assert_eq!((tally.get_total(), tally.get_heap_size()), (10, 0));
    assert!(tally.contains(4, 1));
}

#[test]
fn frozen_tally_ignores_events_without_claiming_to_contain_them() {
    let frozen_encoding = [1, 3, 1];
    let Ok(Value::Tally(mut tally)) = Value::decode(&parse_type("tally"), &mut Reader::new(&frozen_encoding)) else {
        panic!("expected a tally");
    };
    assert!(!tally.add(2, 1, MAX_TOTAL) && !tally.contains(2, 1) && !tally.contains(1, 1));
    assert_eq!((tally.get_total(), tally.get_heap_size()), (1, 0));
}

#[test]
fn large_tally_takes_under_ten_bytes_per_event_and_leaves_snapshot_unchanged() {
    const EVENT_COUNT: u64 = 200_000;
    let hash_event = |id: u64| xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes());
    let mut tally = Tally::default();
    (0..EVENT_COUNT).for_each(|id| assert!(tally.add(hash_event(id), 1, MAX_TOTAL)));
    assert!((8 * EVENT_COUNT..10 * EVENT_COUNT).contains(&(tally.get_heap_size() as u64)));
    let snapshot = tally.clone();
    (0..EVENT_COUNT).for_each(|id| assert_eq!(tally.add(hash_event(id), 1 + id % 2, MAX_TOTAL), id % 2 == 1));
    assert_eq!((snapshot.get_total(), tally.get_total()), (EVENT_COUNT, EVENT_COUNT * 3 / 2));
    assert!((0..EVENT_COUNT).all(|id| snapshot.contains(hash_event(id), 1) && !snapshot.contains(hash_event(id), 2)));
}

#[test]
fn small_tally_takes_eight_bytes_per_unit_event_beside_a_weighted_one() {
    let mut tally = Tally::default();
    tally.add(0, 50, MAX_TOTAL);
    assert_eq!(tally.get_heap_size(), 0);
    (1..99).for_each(|event_hash| _ = tally.add(event_hash, 1, MAX_TOTAL));
    assert_eq!((tally.get_total(), tally.get_heap_size()), (148, 800));
}

#[test]
fn tally_encodes_its_events_in_hash_order_at_every_length_and_amount() {
    let lattice_type = parse_type("tally");
    for (event_count, last_amount) in [1, 2, 3, 127, 128].into_iter().flat_map(|n| [1, 2, 127, 128].map(|a| (n, a))) {
        let (mut value, mut expected, mut encoding) = (Value::Bottom, vec![1, u8::from(last_amount > 1)], Vec::new());
        latchdb_encoding::put_varint(&mut expected, event_count);
        for number in 1..=event_count {
            let (event_hash, amount) = (number << 40 | 7, if number == event_count { last_amount } else { 1 });
            value.apply_update(&lattice_type, std::iter::empty(), &Update::Tally { event_hash, amount }).unwrap();
            expected.extend(event_hash.to_le_bytes());
            if last_amount > 1 {
                latchdb_encoding::put_varint(&mut expected, amount);
            }
        }
        value.encode(&mut encoding);
        assert_eq!(encoding, expected, "event_count {event_count}, last_amount {last_amount}");
    }
}

#[test]
fn counter_saturates() {
    let mut counter = Counter::default();
    assert!(counter.add(0, u64::MAX) && !counter.add(0, 1) && counter.add(31, MAX_TOTAL));
    assert_eq!(counter.get_total(), MAX_TOTAL);
}

#[test]
fn column_mask_applies_to_members_that_are_absent() {
    let lattice_type = parse_type("map(counter)");
    let source = build_map(&lattice_type, 2, |number| Update::Increment { column: number as u8, amount: 7 });
    let mut target = Value::Bottom;
    assert!(!target.join_columns(&source, &lattice_type, 0b100));
    assert!(target.join_columns(&source, &lattice_type, 0b001));
    assert_eq!(target, build_map(&lattice_type, 1, |_| Update::Increment { column: 0, amount: 7 }));
}

#[test]
fn slots_close_at_latest_of_earliest_writes_even_after_freezing() {
    let mut slots = Slots::default();
    slots.fill(0, b"b", 50);
    slots.fill(0, b"a", 10);
    assert_eq!(slots.get_close_timestamp(2), None);
    assert!(!slots.freeze(2));
    slots.fill(1, b"c", 40);
    let mut earlier_state = slots.clone();
    slots.fill(1, b"c", 30);
    assert!(slots.freeze(2) && earlier_state.join(&slots));
    assert_eq!(earlier_state.get_close_timestamp(2), Some(30));
    assert_eq!(slots.list_candidates(), [(0, vec![b"a".as_slice(), b"b"]), (1, vec![b"c".as_slice()])]);
    assert!(slots.has_conflict() && slots.iter_filled_indexes().eq([0, 1]));
}

#[test]
fn top_keeps_best_score_of_each_member_and_breaks_ties_by_member() {
    let mut top = TopK::default();
    for (member, score) in [(b"d", 5), (b"c", 5), (b"a", 1), (b"b", 5), (b"a", 9), (b"a", 7)] {
        top.insert(member, score, 3);
    }
    let entries: Vec<_> = top.get_entries().iter().map(|entry| (entry.member[0], entry.score)).collect();
    assert_eq!(entries, [(b'a', 9), (b'b', 5), (b'c', 5)]);
}

#[test]
fn ranking_orders_best_first_and_then_by_member() {
    for (text, create_update, sign) in [("map(max)", Update::Max as fn(i64) -> _, -1), ("map(min)", Update::Min, 1)] {
        let lattice_type = parse_type(text);
        let value = build_map(&lattice_type, 5000, |number| create_update(number % 97 - 40));
        let mut expected: Vec<_> = (0..5000).map(|number| (number % 97 - 40, format!("{number:05}"))).collect();
        expected.sort_by_key(|(score, _)| sign * score);
        let ranking = RankingBuilder::new(value.clone(), &lattice_type).finish();
        assert!(ranking.iter_from(0).eq(expected.iter().map(|(score, member)| (member.as_bytes(), *score))));
        for (index, (score, member)) in expected.iter().enumerate() {
            assert_eq!(ranking.iter_from(index).next(), Some((member.as_bytes(), *score)));
            assert_eq!(ranking.find_member(&value, member.as_bytes()), Some((index, *score)));
        }
        assert_eq!(ranking.find_member(&value, b"absent"), None);
    }
}

#[test]
fn ranking_has_small_blocks_when_scores_follow_the_iteration_order() {
    let lattice_type = parse_type("map(min)");
    for member_count in [1, 4096, 4097, 16_384, 16_385, 100_000] {
        let Value::Map(map) = build_map(&lattice_type, member_count, Update::Min) else { panic!("expected a map") };
        let expected = Vec::from_iter(map.iter().map(|(member, _)| member).zip(0..));
        let mut value = Value::Bottom;
        for &(member, score) in &expected {
            value.apply_update(&lattice_type, [member], &Update::Min(score)).unwrap();
        }
        let mut ranking = RankingBuilder::new(value, &lattice_type).finish();
        assert!(ranking.iter_from(0).eq(expected.iter().copied()));
        let mut remaining_count = expected.len();
        while remaining_count > 0 {
            ranking.release_block();
            let previous_count = std::mem::replace(&mut remaining_count, ranking.iter_from(0).count());
            assert!((1..=16_384).contains(&(previous_count - remaining_count)));
        }
    }
}

#[test]
fn members_compare_like_their_bytes() {
    let prefixes = (0..24).flat_map(|length| [0, 7].map(|byte| vec![byte; length]));
    let strings =
        Vec::from_iter(prefixes.flat_map(|prefix| [&[][..], &[1], &[255]].map(|end| [&prefix, end].concat())));
    for (left, right) in strings.iter().flat_map(|left| strings.iter().map(move |right| (&left[..], &right[..]))) {
        assert_eq!(latchdb_lattice::Member::from(left).cmp(&right.into()), left.cmp(right), "{left:?}, {right:?}");
    }
}

#[test]
fn rejects_invalid_update_without_changing_value() {
    let nested = "map(record(a: max, b: counter))";
    for (text, path, update, expected) in [
        (nested, "x a", Update::Min(1), "MIN does not apply to type max: use MAX"),
        (nested, "x", Update::Max(1), "select a field with AT"),
        (nested, "x c", Update::Max(1), "\"c\" is not a field"),
        (nested, "x a y", Update::Max(1), "\"y\" cannot descend into type max"),
        (nested, "x b", Update::Increment { column: 32, amount: 1 }, "column 32 is out of range"),
        ("tally", "", Update::Tally { event_hash: 1, amount: 1 << 63 }, "amount 9223372036854775808"),
        ("slots(2)", "", Update::Fill { index: 2, value: b"", timestamp: 1 }, "slot index 2 is out of range"),
    ] {
        let (lattice_type, path, mut value) =
            (parse_type(text), path.split_whitespace().map(str::as_bytes), Value::Bottom);
        let error = value.apply_update(&lattice_type, path.clone(), &update).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert_eq!((lattice_type.check_update(path, &update), value), (Err(error), Value::Bottom));
    }
}

#[test]
fn rejects_threshold_that_is_not_monotone_or_not_reachable() {
    for (text, threshold) in [
        ("max", Threshold::AtMost(1)),
        ("min", Threshold::AtLeast(1)),
        ("slots(2)", Threshold::AtLeast(1)),
        ("top(2)", Threshold::Contains(b"a")),
        ("tally", Threshold::Contains(b"a")),
        ("tally(100)", Threshold::AtLeast(101)),
    ] {
        assert!(parse_type(text).check_threshold(&threshold).is_err(), "{text}");
    }
    assert_eq!(parse_type("tally(100)").check_threshold(&Threshold::AtLeast(100)), Ok(()));
}

#[test]
fn progress_requires_known_top_and_stops_there() {
    let value = build_map(&parse_type("map(max)"), 7, Update::Max);
    assert_eq!([5, 9].map(|cap| value.get_progress(&parse_type("map(max)"), Some(cap))), [Ok(Some(5)), Ok(Some(7))]);
    assert!(value.get_progress(&parse_type("map(max)"), None).is_err());
    assert_eq!(Value::Bottom.get_progress(&parse_type("tally(3)"), None), Ok(Some(0)));
}

#[test]
fn progress_of_max_never_exceeds_its_value() {
    assert_eq!(Value::Bottom.get_progress(&LatticeType::Max, Some(10)), Ok(None));
    assert_eq!(Value::from(latchdb_lattice::Max::new(-4)).get_progress(&LatticeType::Max, Some(10)), Ok(Some(-4)));
}

#[test]
fn rejects_invalid_type_with_column_and_cause() {
    let nest_maps = |depth| format!("{}max{}", "map(".repeat(depth), ")".repeat(depth));
    assert_eq!(parse_type(&nest_maps(8)).to_string(), nest_maps(8));
    assert_eq!(parse_type(" record( a :tally( 1_000 ),\n) ").to_string(), "record(a: tally(1000))");
    for (text, expected) in [
        ("", "column 1: expected counter, map"),
        ("map(é)", "column 5: expected counter, map"),
        ("tally(0)", "column 7: expected a cap from 1 to 9223372036854775807, found \"0\""),
        ("slots", "expected a slot count in parentheses, found the end of the type"),
        ("top(1001)", "from 1 to 1000"),
        ("max(3)", "column 4: expected the end of the type"),
        ("map(slots(2))", "column 5: slots cannot be nested"),
        ("record()", "expected a field name"),
        ("record(a: max, a: min)", "column 16: field \"a\" is defined twice"),
        (&nest_maps(9), "nested more than 8 deep"),
        (&nest_maps(100_000), "expected at most 4096"),
    ] {
        let error = text.parse::<LatticeType>().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn releasing_large_value_takes_several_steps_and_leaves_clones_intact() {
    let lattice_type = parse_type("map(max)");
    let mut value = build_map(&lattice_type, 5000, Update::Max);
    let (clone, digest) = (value.clone(), value.compute_digest(false));
    value.apply_update(&lattice_type, [b"new".as_slice()], &Update::Max(1)).unwrap();
    let count_steps = |value| {
        let mut releaser = latchdb_lattice::Releaser::default();
        releaser.push(value);
        std::iter::repeat_with(|| releaser.poll()).take_while(|&has_worked| has_worked).count()
    };
    assert!(count_steps(value) < 50);
    assert_eq!(clone.compute_digest(false), digest);
    assert!(count_steps(clone) > 150);
}

#[test]
fn ranking_sorts_only_what_is_read_and_orders_members_with_a_long_common_prefix() {
    let lattice_type: LatticeType = "map(max)".parse().unwrap();
    let format_member = |index: usize| format!("{}{index}", "x".repeat(index % 5 * 6)).into_bytes();
    let mut expected = Vec::from_iter((0..100_000).map(|index| (format_member(index), index as i64 % 3 - 1)));
    let mut value = Value::default();
    for (member, score) in &expected {
        value.apply_update(&lattice_type, [&member[..]], &Update::Max(*score)).unwrap();
    }
    expected.sort_by(|left, right| (right.1, &left.0).cmp(&(left.1, &right.0)));
    let mut builder = RankingBuilder::new(value.clone(), &lattice_type);
    let mut ranking = std::iter::repeat_with(|| builder.poll()).flatten().next().unwrap();

    let (member, score) = &expected[77_777];
    assert!((1..20_000).contains(&ranking.sort_selection(&value, RankSelection::Member(member))));
    assert_eq!(ranking.find_member(&value, member), Some((77_777, *score)));
    ranking.sort_selection(&value, RankSelection::Indexes(0..expected.len()));
    assert!(ranking.iter_from(0).eq(expected.iter().map(|(member, score)| (&member[..], *score))));
}
