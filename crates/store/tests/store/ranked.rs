//! The standings, the ranks and the rank triggers of ranked keyspaces.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use latchdb_command::{Answer, ErrorCode, Operation, Query, QueryPacker, RankedQuery, RegionSet, StandingsQuery};
use latchdb_disk::MemoryFileSystem;
use latchdb_schema::{SchemaChange, merge_top_scores};
use proptest::prelude::*;

use crate::harness::{Outcome, Replica, create_feed_query, create_increment, create_tally, create_update};

const CAP: i64 = 40;
const KEYSPACES: [&str; 5] = ["tallies", "counters", "maxima", "sealable_counters", "sealable_maxima"];

fn format_schema(is_ranked: bool) -> String {
    let types =
        ["'tally', sealable = true", "'counter'", "'max'", "'counter', sealable = true", "'max', sealable = true"];
    let format_keyspace =
        |(name, text)| format!("keyspaces.{name} = {{ type = {text}, progress_cap = {CAP}, ranked = {is_ranked} }}\n");
    KEYSPACES.into_iter().zip(types).map(format_keyspace).collect()
}

fn query_standings(replica: &mut Replica, keyspace: &str, query: RankedQuery<'_>) -> Result<Answer, ErrorCode> {
    replica.run_query(&Query::Ranked { keyspace: keyspace.as_bytes(), shard_index: None, query })
}

fn query_rank(replica: &mut Replica, key: &str) -> Result<Answer, ErrorCode> {
    replica.run_query(&Query::KeyRank { key: key.as_bytes(), shard_index: None })
}

/// Reads all pages of `REACHED score`, each from the next of `replicas`.
fn read_rows(replicas: &mut [&mut Replica], keyspace: &str, score: i64, is_descending: bool) -> Vec<(String, i64)> {
    let (mut rows, mut cursor) = (Vec::new(), Box::<str>::from("0"));
    loop {
        replicas.rotate_left(1);
        let query = RankedQuery::Reached { score, is_descending, cursor: Some(&cursor), count: Some(3) };
        let Ok(Answer::Reached { members, next_cursor }) = query_standings(replicas[0], keyspace, query) else {
            panic!("expected a page of {keyspace}");
        };
        rows.extend(members.into_iter().map(|(name, score)| (String::from_utf8(name).unwrap(), score)));
        cursor = next_cursor.unwrap();
        if &*cursor == "0" {
            return rows;
        }
    }
}

#[track_caller]
fn assert_standings(replica: &mut Replica, keyspace: &str, scores: &BTreeMap<String, i64>) {
    if query_standings(replica, keyspace, RankedQuery::Top { count: 1 }) == Err(ErrorCode::Lagging) {
        replica.execute_cold_jobs();
        replica.finish_cold_work();
    }
    let mut expected = Vec::from_iter(scores.iter().map(|(name, &score)| (name.clone(), score.min(CAP))));
    expected.sort_by_key(|&(_, score)| -score);
    let top_scores = expected.iter().take(4).map(|&(_, score)| score).collect();
    assert_eq!(query_standings(replica, keyspace, RankedQuery::Top { count: 4 }), Ok(Answer::Scores(top_scores)));
    for (bound, is_descending) in [(i64::MIN, false), (12, true), (CAP, false)] {
        let above_count = expected.iter().filter(|&&(_, score)| score > bound).count() as i64;
        let answer = query_standings(replica, keyspace, RankedQuery::Above { score: bound });
        assert_eq!(answer, Ok(Answer::Progress(above_count)));
        let rows = read_rows(&mut [replica], keyspace, bound, is_descending);
        assert!(rows.is_sorted_by_key(|&(_, score)| if is_descending { -score } else { score }), "{rows:?}");
        let reached = BTreeSet::from_iter(expected.iter().filter(|&&(_, score)| score >= bound));
        assert_eq!((rows.len(), BTreeSet::from_iter(&rows)), (reached.len(), reached));
    }
}

fn seal_keyspace(replica: &mut Replica, keyspace: &str) {
    replica.apply_schema_change(&SchemaChange::FinishSeal { keyspace: keyspace.into() }).unwrap();
}

#[derive(Clone, Debug)]
enum Step {
    Update { keyspace_index: usize, key_index: u8, number: u8 },
    Seal { keyspace_index: usize, key_index: u8 },
    Deliver,
    InstallSnapshot,
    ExecuteColdJob(prop::sample::Index),
    Evict,
    Restart,
    Compare,
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        24 => (0..5_usize, 0..8_u8, 0..20_u8)
            .prop_map(|(keyspace_index, key_index, number)| Step::Update { keyspace_index, key_index, number }),
        2 => (0..5_usize, 0..8_u8).prop_map(|(keyspace_index, key_index)| Step::Seal { keyspace_index, key_index }),
        6 => Just(Step::Deliver),
        1 => Just(Step::InstallSnapshot),
        4 => any::<prop::sample::Index>().prop_map(Step::ExecuteColdJob),
        3 => Just(Step::Evict),
        1 => Just(Step::Restart),
        2 => Just(Step::Compare),
    ]
}

fn create_replica(region: u8, is_ranked: bool) -> Replica {
    let mut replica = Replica::new(region);
    replica.extend_schema(&format_schema(is_ranked), None);
    replica.enable_sealed_keyspace_eviction();
    replica.enable_sealed_number_eviction();
    replica
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    /// `reader` evicts all that it can, and becomes ranked at step `ranked_index`.
    #[test]
    fn standings_and_ranks_match_a_model_through_evictions_snapshots_and_restarts(
        steps in prop::collection::vec(generate_step(), 1..250),
        ranked_index in prop_oneof![Just(0), 0..300_usize],
    ) {
        let (mut origin, mut reader, disk) = (create_replica(0, true), create_replica(1, false), Arc::new(MemoryFileSystem::new(0)));
        reader.enable_eviction(disk.clone(), 0, 0);
        let mut scores: [BTreeMap<String, i64>; 5] = Default::default();
        let (mut batches, mut events, mut sequence) = (Vec::new(), BTreeSet::new(), 0);
        for (step_index, step) in steps.iter().enumerate() {
            let timestamp = 10 + step_index as u64;
            if step_index == ranked_index {
                reader.extend_schema(&format_schema(true), None);
            }
            match *step {
                Step::Update { keyspace_index, key_index, number } => {
                    let event_id = format!("event {number}").leak().as_bytes();
                    let operation = match keyspace_index {
                        0 => Operation::Tally { event_id, amount: number.into() },
                        1 | 3 => create_increment(0, sequence + 1, number.into()),
                        _ => Operation::Max(i64::from(number) * 3 - 9),
                    };
                    let update = create_update(format!("{}:p{key_index}", KEYSPACES[keyspace_index]), operation);
                    if origin.validate_update(update.clone()) != Outcome::Added {
                        continue;
                    }
                    batches.push(origin.commit_updates(&[update], timestamp));
                    sequence += u64::from(matches!(operation, Operation::Increment { .. }));
                    let (name, scores) = (format!("p{key_index}"), &mut scores[keyspace_index]);
                    if let Operation::Max(score) = operation {
                        scores.entry(name).and_modify(|old| *old = score.max(*old)).or_insert(score);
                    } else if number > 0 && (keyspace_index > 0 || events.insert((key_index, number))) {
                        *scores.entry(name).or_default() += i64::from(number);
                    }
                }
                Step::Seal { keyspace_index: keyspace_index @ (0 | 3 | 4), key_index } => {
                    let key = format!("{}:p{key_index}", KEYSPACES[keyspace_index]);
                    batches.push(origin.commit_update(&key, Operation::Seal, timestamp));
                    batches.pop_if(|batch| batch.payload.is_empty());
                }
                Step::Seal { .. } => {}
                Step::Deliver | Step::Compare => {
                    reader.apply_batches(&std::mem::take(&mut batches));
                    reader.advance_finality(timestamp, &[timestamp; 3]);
                    if matches!(step, Step::Compare) && step_index >= ranked_index {
                        KEYSPACES.iter().zip(&scores).for_each(|(name, scores)| assert_standings(&mut reader, name, scores));
                    }
                }
                Step::InstallSnapshot => {
                    batches.clear();
                    reader.install_snapshot(&origin.take_snapshot(0), RegionSet::ALL);
                }
                Step::ExecuteColdJob(choice) => reader.execute_one_cold_job(choice),
                Step::Evict => reader.finish_eviction(),
                Step::Restart => {
                    let checkpoint = reader.take_checkpoint(Vec::new());
                    reader = create_replica(1, step_index >= ranked_index);
                    reader.load_checkpoint(&disk, &checkpoint).unwrap();
                }
            }
        }
        reader.apply_batches(&batches);
        KEYSPACES.iter().for_each(|name| seal_keyspace(&mut reader, name));
        reader.finish_eviction();
        reader.extend_schema(&format_schema(true), None);
        for (name, scores) in KEYSPACES.iter().zip(&scores) {
            assert_standings(&mut origin, name, scores);
            assert_standings(&mut reader, name, scores);
            prop_assert_eq!(read_rows(&mut [&mut origin, &mut reader], name, 0, true), read_rows(&mut [&mut origin], name, 0, true));
            reader.finish_eviction();
            for key_name in (0..8).map(|index| format!("p{index}")) {
                let compute_rank = |&score| Answer::Rank { rank: 1 + scores.values().filter(|&&other| other > score).count() as u64, score };
                let key = format!("{name}:{key_name}");
                prop_assert_eq!(query_rank(&mut reader, &key), scores.get(&key_name).map(compute_rank).ok_or(ErrorCode::Never));
                prop_assert_eq!(query_rank(&mut origin, &key), Ok(Answer::Pending));
            }
        }
    }
}

#[test]
fn pages_of_equal_scores_have_each_key_once_although_entries_differ_between_replicas() {
    let updates = Vec::from_iter((0..2000).map(|index| create_update(format!("maxima:p{index}"), Operation::Max(7))));
    let [mut first, mut second] = [0, 1].map(|region| create_replica(region, true));
    first.commit_updates(&updates, 10);
    second.commit_updates(&Vec::from_iter(updates.into_iter().rev()), 10);
    for is_descending in [false, true] {
        let rows = read_rows(&mut [&mut first, &mut second], "maxima", 7, is_descending);
        assert_eq!((rows.len(), BTreeSet::from_iter(&rows).len()), (2000, 2000));
    }
}

#[test]
fn pages_have_each_key_above_the_cap_once_although_the_last_key_of_each_page_rises() {
    for is_descending in [false, true] {
        let (mut replica, mut names, mut cursor) = (create_replica(0, true), Vec::new(), Box::<str>::from("0"));
        let create_score = |index: i64| create_update(format!("maxima:p{index:02}"), Operation::Max(CAP - 4 + index));
        replica.commit_updates(&Vec::from_iter((0..20).map(create_score)), 10);
        for page_index in 0..7 {
            let query = RankedQuery::Reached { score: 0, is_descending, cursor: Some(&cursor), count: Some(3) };
            let Ok(Answer::Reached { members, next_cursor }) = query_standings(&mut replica, "maxima", query) else {
                panic!("expected page {page_index}");
            };
            if let Some((name, CAP)) = members.last() {
                let key = format!("maxima:{}", str::from_utf8(name).unwrap());
                replica.commit_update(&key, Operation::Max(1000 + page_index), 11 + page_index as u64);
            }
            names.extend(members.into_iter().map(|(name, _)| String::from_utf8(name).unwrap()));
            cursor = next_cursor.unwrap();
            if &*cursor == "0" {
                break;
            }
        }
        names.sort();
        let expected = Vec::from_iter((0..20).map(|index| format!("p{index:02}")));
        assert_eq!((names, &*cursor), (expected, "0"), "is_descending: {is_descending}");
    }
}

#[test]
fn pages_have_each_key_above_the_cap_once_although_exact_scores_differ_between_replicas() {
    let mut replicas = [(0, 100), (1, -1)].map(|(region, step)| {
        let mut replica = create_replica(region, true);
        let create_score = |index: i64| create_update(format!("maxima:p{index}"), Operation::Max(100 + step * index));
        replica.commit_updates(&Vec::from_iter((0..20).map(create_score)), 10);
        replica
    });
    for is_descending in [false, true] {
        let rows = read_rows(&mut replicas.each_mut(), "maxima", CAP, is_descending);
        assert_eq!((rows.len(), BTreeSet::from_iter(&rows).len()), (20, 20));
    }
}

#[test]
fn standings_wait_for_the_load_of_a_tally_whose_new_event_may_repeat_a_cold_one() {
    let (mut origin, mut reader) = (create_replica(0, true), create_replica(1, true));
    reader.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 0);
    let events = (0..30).map(|index| create_update("tallies:ada", create_tally(index.to_string().leak())));
    reader.apply_batches([&origin.commit_updates(&Vec::from_iter(events), 10)]);
    reader.finish_eviction();
    reader.apply_batches([&origin.commit_update("tallies:ada", create_tally("new"), 11)]);
    let (query, mut packer, mut results) = (RankedQuery::Top { count: 1 }, QueryPacker::default(), Vec::new());
    packer.push(&Query::Ranked { keyspace: b"tallies", shard_index: None, query }).unwrap();
    reader.evaluate_queries(&packer.finish(), false, &mut results, None);
    assert_eq!(results[0].as_ref().map_err(|error| error.code), Err(ErrorCode::Lagging));
    assert_eq!(query_standings(&mut reader, "tallies", query), Ok(Answer::Scores(vec![31])));
}

const PODIUM_SCHEMA: &str = "[keyspaces.season]
    type = 'tally'
    ranked = true
    progress_cap = 2
    triggers.top = { rank_at_most = 4, groups = ['payer'] }";

fn read_positions(replica: &mut Replica) -> Result<BTreeMap<String, u32>, ErrorCode> {
    let Answer::Feed { events, .. } = replica.run_query(&create_feed_query("top", "payer", b"", 100))? else {
        panic!()
    };
    Ok(events.into_iter().map(|event| (String::from_utf8(event.key).unwrap(), event.position.unwrap())).collect())
}

#[test]
fn rank_trigger_fires_with_shared_ranks_once_the_keyspace_is_sealed_and_the_ranks_are_decided() {
    let (disk, mut replicas) = (Arc::new(MemoryFileSystem::new(0)), [0, 1].map(Replica::new));
    replicas.iter_mut().for_each(|replica| replica.extend_schema(PODIUM_SCHEMA, None));
    let [origin, lagging] = &mut replicas;
    lagging.enable_eviction(disk, 0, 0);
    let totals = [("ada", 5), ("bob", 3), ("cy", 3), ("dee", 3), ("eve", 2)];
    let batches = Vec::from_iter(["1", "2", "3", "4", "5"].into_iter().zip(1..).map(|(event_id, number)| {
        let winners = totals.iter().filter(|&&(_, total)| total >= number);
        let updates = winners.map(|(name, _)| create_update(format!("season:{name}"), create_tally(event_id)));
        origin.commit_updates(&Vec::from_iter(updates), 10)
    }));
    let definition = origin.get_schema().find_keyspace(b"season").unwrap().clone();
    assert_eq!((origin.find_top_scores(&definition, 4), read_positions(origin)), (None, Ok(BTreeMap::new())));
    seal_keyspace(origin, "season");
    assert_eq!(read_positions(origin), Err(ErrorCode::Lagging));
    let shard_scores = [origin.find_top_scores(&definition, 4).unwrap(), vec![(9, 1), (4, 1), (1, 2)]];
    assert_eq!(origin.find_top_scores(&definition, 2), Some(vec![(5, 1), (3, 3)]));
    let decision = SchemaChange::DecideRanks { trigger: "top".into(), scores: merge_top_scores(shard_scores, 4) };
    // The decision overtakes the last updates and the seal.
    lagging.apply_batches(&batches[..3]);
    lagging.apply_schema_change(&decision).unwrap();
    lagging.finish_eviction();
    assert_eq!(read_positions(lagging), Ok(BTreeMap::new()));
    lagging.apply_batches(&batches[3..]);
    lagging.finish_eviction();
    seal_keyspace(lagging, "season");
    origin.apply_schema_change(&decision).unwrap();
    let expected = [("ada", 2), ("bob", 4), ("cy", 4), ("dee", 4)].map(|(name, rank)| (format!("season:{name}"), rank));
    for replica in &mut replicas {
        replica.finish_maintenance();
        assert_eq!(read_positions(replica), Ok(BTreeMap::from(expected.clone())));
        let acknowledgement = create_update("season:eve", Operation::FeedAck { trigger: "top", group: "payer" });
        assert_eq!(replica.validate_update(acknowledgement), Outcome::Rejected(ErrorCode::Malformed));
    }
}

type CreateScore = fn(u64) -> Operation<'static>;

/// Returns a sealed store with decided ranks, whose keys had left memory before their keyspace was ranked.
fn create_late_ranked_replica(type_text: &str, create_score: CreateScore) -> Replica {
    let (mut replica, schema) =
        (create_replica(0, false), format!("[keyspaces.season]\n{type_text}\nprogress_cap = 9\n"));
    replica.extend_schema(&schema, None);
    replica.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 0);
    replica.commit_updates(&[1, 2, 3].map(|score| create_update(format!("season:p{score}"), create_score(score))), 10);
    seal_keyspace(&mut replica, "season");
    (0..2).for_each(|_| replica.finish_eviction());
    assert_eq!(replica.get_cold_statistics().key_count, 3, "{type_text}");
    let settings = "ranked = true\ntriggers.top = { rank_at_most = 2, groups = ['payer'] }";
    replica.extend_schema(&(schema + settings), Some(true));
    replica.finish_eviction();
    let decision = SchemaChange::DecideRanks { trigger: "top".into(), scores: vec![(3, 1), (2, 1)] };
    replica.apply_schema_change(&decision).unwrap();
    replica.finish_eviction();
    replica
}

#[test]
fn rank_trigger_fires_for_keys_that_left_memory_before_the_keyspace_was_ranked() {
    let cases: [(_, CreateScore); 3] = [
        ("type = 'tally'", |amount| Operation::Tally { event_id: b"match", amount }),
        ("type = 'counter'", |amount| create_increment(0, amount, amount)),
        ("type = 'max'", |score| Operation::Max(score as i64)),
    ];
    for (type_text, create_score) in cases {
        let mut replica = create_late_ranked_replica(type_text, create_score);
        assert_eq!(read_positions(&mut replica), Err(ErrorCode::Lagging), "{type_text}");
        replica.finish_eviction();
        let expected = BTreeMap::from([("season:p3".to_owned(), 1), ("season:p2".to_owned(), 2)]);
        assert_eq!(read_positions(&mut replica), Ok(expected), "{type_text}");

        // The end of a rule, and a retirement, depend on these.
        let replica = create_late_ranked_replica(type_text, create_score);
        let group = replica.get_schema().find_group("top", "payer").unwrap();
        let index = replica.get_schema().find_keyspace(b"season").unwrap().index;
        assert_eq!((replica.has_all_events(group), replica.check_backlogs_empty(index)), (false, None), "{type_text}");
    }
}

#[test]
fn leaders_of_a_map_are_its_highest_members_even_if_lower_ones_precede_them_by_name() {
    let mut replica = Replica::new(0);
    replica.extend_schema("keyspaces.league = { type = 'map(max)', progress_cap = 90, progress_top = 4 }", None);
    let scores = [("a", 5), ("b", 7), ("c", 7), ("d", 7), ("e", 99), ("f", 8)];
    replica.commit_updates(
        &scores.map(|(name, score)| create_update("league:x", Operation::Max(score)).with_path([name])),
        5,
    );
    let mut list_leaders = |score, count| {
        replica.run_query(&Query::Standings { key: b"league:x", query: StandingsQuery::Leaders { score, count } })
    };
    let leaders = [("e", 90), ("f", 8), ("b", 7), ("c", 7)].map(|(name, score)| (Vec::from(name), score));
    assert_eq!(list_leaders(0, 4), Ok(Answer::Reached { members: leaders.to_vec(), next_cursor: None }));
    assert_eq!(list_leaders(8, 4), Ok(Answer::Reached { members: leaders[..2].to_vec(), next_cursor: None }));
    assert_eq!(list_leaders(0, 5), Err(ErrorCode::Malformed));
}
