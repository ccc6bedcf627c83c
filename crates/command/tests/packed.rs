//! The packed item format and its limits.

use bytes::Bytes;
use latchdb_command::limits::*;
use latchdb_command::*;
use proptest::collection::vec;
use proptest::prelude::*;

/// The owned fields from which an update or a query of any kind is built.
#[derive(Clone, Debug)]
struct Fields {
    kind: u8,
    key: Vec<u8>,
    path: PathBuffer,
    member: Vec<u8>,
    name: String,
    number: i64,
    dot: Dot,
}

prop_compose! {
    fn generate_fields()(
        kind in 0..18u8,
        key in vec(any::<u8>(), 0..200),
        segments in vec(vec(any::<u8>(), 0..40), 0..=MAX_PATH_DEPTH),
        member in vec(any::<u8>(), 1..200),
        name in ".{0,20}",
        number in prop_oneof![any::<i64>(), -70..70i64, Just(i64::MIN), Just(i64::MAX)],
        writer_id in prop_oneof![Just(0), Just(MAX_AMOUNT)],
        sequence in prop_oneof![4 => 1..4u64, 1 => Just(MAX_AMOUNT)],
    ) -> Fields {
        let mut path = PathBuffer::default();
        segments.iter().for_each(|segment| path.push(segment));
        Fields { kind, key, path, member, name, number, dot: Dot { writer_id: WriterId(writer_id), sequence } }
    }
}

impl Fields {
    fn build_update(&self) -> Update<'_> {
        let (member, amount) = (&self.member[..], self.number as u64 >> 1);
        let operation = match self.kind {
            0 => Operation::Tally { event_id: member, amount },
            1 => Operation::Max(self.number),
            2 => Operation::Min(self.number),
            3 => Operation::Add { member },
            4 => Operation::Score { member, score: self.number },
            5 => Operation::Fill { index: self.number as u32, value: member },
            6 => Operation::Seal,
            7 => Operation::FeedAck { trigger: &self.name, group: "group" },
            _ => Operation::Increment { amount, dot: self.dot },
        };
        Update { key: &self.key, path: self.path.as_path(), operation }
    }

    fn build_query(&self) -> Query<'_> {
        let (key, path, member) = (&self.key[..], self.path.as_path(), &self.member[..]);
        let build_leaf = |threshold| Condition::Threshold { key, path, threshold };
        let (at_least, at_most) = (Threshold::AtLeast(self.number), Threshold::AtMost(self.number));
        let build_ranked = |query| Query::Ranked { keyspace: self.name.as_bytes(), shard_index: Some(u32::MAX), query };
        match self.kind {
            0 => Query::Condition(build_leaf(at_least)),
            1 => Query::Condition(build_leaf(at_most)),
            2 => Query::Condition(build_leaf(Threshold::Contains(member))),
            3 => Query::Condition(Condition::AllOf(vec![
                build_leaf(at_least),
                Condition::AnyOf(vec![build_leaf(at_most)]),
            ])),
            4 => Query::Progress { key, path },
            5 => Query::Filled { key },
            6 => Query::Final { key, path, cursor: Some(self.number as u64), count: None },
            7 => Query::Final { key, path, cursor: None, count: Some(7) },
            8 => Query::Final { key, path, cursor: Some(0), count: Some(MAX_PAGE_COUNT) },
            9 => Query::Rank { key, path, member },
            10 => Query::Conflicts { key },
            11 => Query::KeyRank { key, shard_index: self.number.try_into().ok() },
            12 => Query::Standings { key, query: StandingsQuery::Leaders { score: self.number, count: 3 } },
            13 => build_ranked(RankedQuery::Top { count: 3 }),
            14 => build_ranked(RankedQuery::Above { score: self.number }),
            15 => build_ranked(RankedQuery::FinalAbove { score: self.number }),
            16 => build_ranked(RankedQuery::Reached {
                score: self.number,
                is_descending: self.number & 1 == 0,
                cursor: (self.number & 2 == 0).then_some(&self.name),
                count: (self.number & 4 == 0).then_some(9),
            }),
            _ => Query::Feed {
                trigger: &self.name,
                group: "g",
                shard_index: 2,
                shard_count: 3,
                cursor: member,
                count: 9,
            },
        }
    }
}

fn pack_updates<'a>(updates: impl IntoIterator<Item = Update<'a>>) -> Result<PackedUpdates, CommandError> {
    let mut packer = UpdatePacker::default();
    updates.into_iter().try_for_each(|update| packer.push(&update)).map(|()| packer.finish())
}

fn pack_queries<'a>(queries: impl IntoIterator<Item = Query<'a>>) -> Result<PackedQueries, CommandError> {
    let mut packer = QueryPacker::default();
    queries.into_iter().try_for_each(|query| packer.push(&query)).map(|()| packer.finish())
}

fn build_update<'a>(key: &'a [u8], operation: Operation<'a>) -> Update<'a> {
    Update { key, path: Path::ROOT, operation }
}

fn build_increment(writer_id: u64, sequence: u64, amount: u64) -> Update<'static> {
    build_update(b"c:a", Operation::Increment { amount, dot: Dot { writer_id: WriterId(writer_id), sequence } })
}

proptest! {
    #[test]
    fn items_round_trip(items in vec(generate_fields(), 0..30)) {
        let updates = pack_updates(items.iter().map(Fields::build_update))?;
        prop_assert_eq!(&PackedUpdates::parse(updates.as_bytes().clone())?, &updates);
        prop_assert!(updates.iter().eq(items.iter().map(Fields::build_update)));
        let queries = pack_queries(items.iter().map(Fields::build_query))?;
        prop_assert_eq!(&PackedQueries::parse(queries.as_bytes().clone())?, &queries);
        prop_assert!(queries.iter().eq(items.iter().map(Fields::build_query)));
    }

    #[test]
    fn corrupted_bytes_are_rejected_or_yield_valid_items(
        items in vec(generate_fields(), 1..4),
        edits in vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let corrupt_bytes = |bytes: &Bytes| {
            let mut bytes = bytes.to_vec();
            edits.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
            Bytes::from(bytes)
        };
        let bytes = corrupt_bytes(pack_updates(items.iter().map(Fields::build_update))?.as_bytes());
        if let Ok(updates) = PackedUpdates::parse(bytes) {
            prop_assert_eq!(pack_updates(updates.iter())?.get_count(), updates.get_count());
        }
        let bytes = corrupt_bytes(pack_queries(items.iter().map(Fields::build_query))?.as_bytes());
        if let Ok(queries) = PackedQueries::parse(bytes) {
            prop_assert_eq!(pack_queries(queries.iter())?.get_count(), queries.get_count());
        }
    }
}

#[test]
fn consecutive_dots_are_packed_once() {
    let updates =
        pack_updates([build_increment(7, 1, 5), build_update(b"m:a", Operation::Max(-1)), build_increment(7, 2, 300)]);
    let expected = b"\x02\x03c:a\x05\x07\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x03\x03m:a\x01\x01\x03c:a\xac\x02";
    assert_eq!(updates.unwrap().as_bytes(), &expected[..]);
}

#[test]
fn rejects_run_without_a_dot_or_past_the_last_sequence() {
    let continuation = b"\x01\x03c:a\x01";
    assert!(PackedUpdates::parse(Bytes::from_static(continuation)).is_err());
    let last = pack_updates([build_increment(7, MAX_AMOUNT, 1)]).unwrap();
    let error = PackedUpdates::parse([last.as_bytes(), &continuation[..]].concat().into()).unwrap_err();
    assert!(error.message.starts_with("packed item 1: sequence 9223372036854775808 is out of range"), "{error}");
}

#[test]
fn update_limits_accept_the_maximum_and_name_the_parameter_beyond_it() {
    let bytes = vec![b'x'; MAX_SYSTEM_SLOT_VALUE_BYTES + 1];
    let check_limit = |parameter: &str, limit: usize, pack: &dyn Fn(usize) -> Result<PackedUpdates, CommandError>| {
        assert_eq!(pack(limit).map(|updates| updates.get_count()), Ok(1), "{parameter}");
        let error = pack(limit + 1).unwrap_err();
        assert!(error.message.starts_with(&format!("{parameter} {} is out of range", limit + 1)), "{error}");
    };
    let pack_one = |key, operation| pack_updates([build_update(key, operation)]);
    let pack_path = |segments: Vec<&[u8]>| {
        pack_updates([Update {
            key: b"a:b",
            path: Path::pack(segments, &mut Vec::new()),
            operation: Operation::Max(1),
        }])
    };
    check_limit("key length", MAX_KEY_BYTES, &|size| pack_one(&bytes[..size], Operation::Seal));
    check_limit("member length", MAX_MEMBER_BYTES, &|size| pack_one(b"a:b", Operation::Add { member: &bytes[..size] }));
    check_limit("event_id length", MAX_MEMBER_BYTES, &|size| {
        pack_one(b"a:b", Operation::Tally { event_id: &bytes[..size], amount: 1 })
    });
    for (key, limit) in [(&b"a:b"[..], MAX_SLOT_VALUE_BYTES), (b"$catalog:1", MAX_SYSTEM_SLOT_VALUE_BYTES)] {
        check_limit("value length", limit, &|size| pack_one(key, Operation::Fill { index: 0, value: &bytes[..size] }));
    }
    check_limit("path depth", MAX_PATH_DEPTH, &|depth| pack_path(vec![b"x"; depth]));
    check_limit("path segment length", MAX_MEMBER_BYTES, &|size| pack_path(vec![&bytes[..size]]));
    check_limit("amount", MAX_AMOUNT as usize, &|amount| pack_updates([build_increment(1, 1, amount as u64)]));
    assert!(pack_updates([build_increment(1, 0, 1)]).is_err());
    assert!(pack_one(b"a:b", Operation::Tally { event_id: b"", amount: 1 }).is_err());
}

#[test]
fn rejected_push_leaves_the_packer_unchanged() {
    let value = vec![0; MAX_SLOT_VALUE_BYTES];
    let mut packer = UpdatePacker::default();
    while packer.push(&build_update(b"a:b", Operation::Fill { index: 0, value: &value })).is_ok() {}
    assert!(packer.is_full());
    packer.push(&build_increment(1, 1, 1)).unwrap();
    assert!(packer.push(&build_increment(1, 2, u64::MAX)).is_err());
    packer.push(&build_increment(1, 3, 1)).unwrap();
    let updates = PackedUpdates::parse(packer.finish().as_bytes().clone()).unwrap();
    assert!(updates.iter().skip(63).eq([build_increment(1, 1, 1), build_increment(1, 3, 1)]));
}

#[test]
fn rejects_request_with_too_many_items() {
    let full = pack_updates((0..MAX_REQUEST_ITEMS).map(|_| build_update(b"", Operation::Seal))).unwrap();
    assert!(pack_updates(full.iter().chain(full.iter().take(1))).is_err());
    assert!(PackedUpdates::parse([full.as_bytes(), &b"\x08\x00"[..]].concat().into()).is_err());
}

#[test]
fn condition_limits_bound_depth_size_and_emptiness() {
    let (key, mut buffer) = ([b'k'; MAX_KEY_BYTES], Vec::new());
    let path = Path::pack([&key; MAX_PATH_DEPTH], &mut buffer);
    let leaf = Condition::Threshold { key: &key, path, threshold: Threshold::Contains(&key) };
    let nest_leaf = |depth| (0..depth).fold(leaf.clone(), |inner, _| Condition::AnyOf(vec![inner]));
    let pack_condition = |condition| pack_queries([Query::Condition(condition)]);
    let largest =
        pack_condition(Condition::AllOf(vec![nest_leaf(MAX_CONDITION_DEPTH - 1); MAX_CONDITION_THRESHOLDS])).unwrap();
    assert!(largest.as_bytes().len() <= MAX_ITEM_BYTES);
    assert_eq!(PackedQueries::parse(largest.as_bytes().clone()), Ok(largest));
    assert!(pack_condition(nest_leaf(MAX_CONDITION_DEPTH + 1)).is_err());
    assert!(pack_condition(Condition::AllOf(vec![Condition::AnyOf(vec![leaf.clone(); 65]); 2])).is_err());
    assert!(pack_condition(Condition::AllOf(Vec::new())).is_err());
    assert!(PackedQueries::parse(b"\x03\x01".repeat(1_000_000).into()).is_err());
}

#[test]
fn error_codes_round_trip_through_text_and_number() {
    for (number, &code) in ErrorCode::ALL.iter().enumerate() {
        let error = CommandError::new(code, "some reason");
        assert_eq!((code as usize, CommandError::parse_text(&error.to_string())), (number, error));
    }
}
