//! Hash slots, shard maps, and session tokens with several parts.

use latchdb_command::shards::{MAX_SHARD_COUNT, SLOT_COUNT, ShardDefinition, ShardMap, ShardMapError, compute_slot};
use latchdb_command::{ClusterId, SessionToken, ShardedToken, StreamId};

fn build_part(cluster_id: u64, sequence: u64) -> SessionToken {
    let frontier = vec![(StreamId(7), sequence)].into();
    SessionToken { cluster_id: ClusterId(cluster_id), frontier, ..SessionToken::default() }
}

#[test]
fn slots_are_those_of_redis_cluster() {
    for (key, expected) in [("123456789", 0x31c3), ("foo", 12182), ("somekey", 11058), ("foo{hash_tag}", 2515)] {
        assert_eq!(compute_slot(key.as_bytes()), expected, "{key}");
    }
    for (key, tag) in [("foo{{bar}}zap", "{bar"), ("foo{bar}{zap}", "bar"), ("}{a}", "a")] {
        assert_eq!(compute_slot(key.as_bytes()), compute_slot(tag.as_bytes()), "{key}");
    }
    assert_eq!(compute_slot(b"foo{}{bar}"), 8363);
}

#[test]
fn even_division_gives_each_slot_one_owner() {
    for shard_count in [1, 3, 13, MAX_SHARD_COUNT as u64] {
        let map = ShardMap::divide_evenly(&Vec::from_iter((1..=shard_count).map(ClusterId))).unwrap();
        for slot in 0..SLOT_COUNT {
            let shard = map.get_shards()[map.find_slot_owner(slot)];
            assert!((shard.first_slot..=shard.last_slot).contains(&slot));
            assert!(u64::from(shard.last_slot - shard.first_slot) <= u64::from(SLOT_COUNT) / shard_count);
        }
    }
}

#[test]
fn map_rejects_gaps_overlaps_and_repeated_cluster_ids() {
    for (shards, expected) in [
        (vec![], ShardMapError::ShardCount(0)),
        (vec![(1, 0, 9), (2, 11, 16_383)], ShardMapError::SlotRange(1)),
        (vec![(1, 0, 9), (2, 9, 16_383)], ShardMapError::SlotRange(1)),
        (vec![(1, 0, 9), (2, 10, 16_382)], ShardMapError::SlotRange(1)),
        (vec![(1, 0, 9), (2, 10, 9), (3, 10, 16_383)], ShardMapError::SlotRange(1)),
        (vec![(1, 0, u16::MAX), (2, 0, 16_383)], ShardMapError::SlotRange(0)),
        (vec![(1, 0, 9), (1, 10, 16_383)], ShardMapError::DuplicateClusterId(ClusterId(1))),
    ] {
        let build_shard =
            |(id, first_slot, last_slot)| ShardDefinition { cluster_id: ClusterId(id), first_slot, last_slot };
        assert_eq!(ShardMap::new(shards.into_iter().map(build_shard).collect()), Err(expected));
    }
}

#[test]
fn token_keeps_one_joined_part_for_each_shard() {
    let token = ShardedToken::from_iter([build_part(9, 5), build_part(2, 1), build_part(9, 3)]);
    assert_eq!(token.get_parts(), [build_part(2, 1).into(), build_part(9, 5).into()]);
    let text = token.format_text();
    assert_eq!(ShardedToken::parse_text(&text).unwrap(), token);
    assert!((0..text.len()).all(|length| ShardedToken::parse_text(&text[..length]).is_err()));
    assert!(SessionToken::parse_text(&text).is_err());

    let replaced = token.with_part(build_part(9, 4).into());
    assert_eq!(replaced, ShardedToken::from_iter([build_part(2, 1), build_part(9, 4)]));
}

#[test]
fn token_with_one_part_has_the_text_of_that_part() {
    let (part, token) = (build_part(2, 1), ShardedToken::from_iter([build_part(2, 1)]));
    assert_eq!(token.format_text(), part.format_text());
    assert_eq!(ShardedToken::parse_text(part.format_text()).unwrap(), token);
}
