//! Split maps and rank indexes: their answers equal those of a store that evicts nothing, and their costs are bounded.

use std::ops::Range;
use std::sync::Arc;

use latchdb_command::{Answer, Condition, ErrorCode, Operation, Path, Query, RegionSet, StandingsQuery, Threshold};
use latchdb_disk::MemoryFileSystem;
use latchdb_store::{ColdJob, Epoch, FeedWait};
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::cold::evaluate_once;
use crate::harness::{Batch, Outcome, Replica, TestUpdate, create_update};

const SCHEMA: &str = r#"
    [keyspaces]
    ladder = { type = "map(tally)", sealable = true, progress_cap = 1000000, progress_top = 3 }
    quests = { type = "map(tally(4))", sealable = true, triggers.quest_sealed = { outcome = "sealed", groups = ["g"] } }
    clans = { type = "map(tally)" }
    laps = { type = "map(min)", sealable = true }
"#;
const THRESHOLD_TRIGGER: &str = r#"
    [keyspaces.clans]
    type = "map(tally)"
    triggers.clan_grew = { at_least = 3, at = ["p1"], groups = ["g"] }
"#;
const KEYS: [&str; 5] = ["ladder:a", "ladder:b", "quests:a", "clans:a", "laps:a"];
const MEMBER_COUNT: u64 = 4;
const TOP: Query<'_> = Query::Standings { key: b"ladder:a", query: StandingsQuery::Top { count: 3 } };

fn create_store() -> Replica {
    let mut replica = Replica::new(0);
    replica.extend_schema(SCHEMA, None);
    replica
}

fn enable_formats(replica: &mut Replica) {
    replica.enable_stamped_records();
    replica.enable_event_stamps();
    replica.enable_paged_files();
    replica.enable_sealed_keyspace_eviction();
    replica.enable_auxiliary_records();
}

fn create_evicting_store(threshold_bytes: u64) -> (Replica, Arc<MemoryFileSystem>) {
    let (mut replica, disk) = (create_store(), Arc::new(MemoryFileSystem::new(0)));
    replica.enable_eviction(disk.clone(), threshold_bytes, 0);
    enable_formats(&mut replica);
    (replica, disk)
}

fn create_win(key: &str, member: u64, event: u64, amount: u64) -> TestUpdate {
    let operation = match key {
        "laps:a" => Operation::Min(event as i64),
        _ => Operation::Tally { event_id: event.to_string().leak().as_bytes(), amount },
    };
    create_update(key, operation).with_path([format!("p{member}")])
}

/// Returns a batch from an origin that has none of `updates`.
fn create_batch(updates: &[TestUpdate], timestamp: u64) -> Batch {
    create_store().commit_updates(updates, timestamp)
}

fn create_wins(members: Range<u64>, events: Range<u64>) -> Batch {
    let wins = members.flat_map(|member| events.clone().map(move |event| create_win("ladder:a", member, event, 1)));
    create_batch(&Vec::from_iter(wins), 1)
}

/// Repeats `query` while the store reads or sorts for it.
fn run_query(replica: &mut Replica, query: &Query<'_>) -> Result<Answer, ErrorCode> {
    let mut results = (0..10).map(|_| replica.run_query(query).inspect_err(|_| replica.finish_maintenance()));
    results.find(|result| *result != Err(ErrorCode::Lagging)).expect("the query stays LAGGING")
}

fn validate_update(replica: &mut Replica, update: &TestUpdate) -> Outcome {
    loop {
        let outcome = replica.validate_update(update.clone());
        if !replica.finish_loads() {
            return outcome;
        }
    }
}

fn list_member_answers(replica: &mut Replica, key: &[u8], member: &str) -> Vec<Result<Answer, ErrorCode>> {
    let mut buffer = Vec::new();
    let (path, member) = (Path::pack([member], &mut buffer), member.as_bytes());
    let create_condition = |path, threshold| Query::Condition(Condition::Threshold { key, path, threshold });
    let queries = [
        Query::Rank { key, path: Path::ROOT, member },
        Query::Progress { key, path },
        Query::Final { key, path, cursor: None, count: None },
        create_condition(path, Threshold::AtLeast(3)),
        create_condition(path, Threshold::AtMost(3)),
        create_condition(Path::ROOT, Threshold::Contains(member)),
    ];
    Vec::from_iter(queries.iter().map(|query| run_query(replica, query)))
}

fn list_answers(replica: &mut Replica, key: &str) -> Vec<Result<Answer, ErrorCode>> {
    let (key, path) = (key.as_bytes(), Path::ROOT);
    let mut answers = Vec::new();
    (0..=MEMBER_COUNT).for_each(|member| answers.extend(list_member_answers(replica, key, &format!("p{member}"))));
    let mut buffer = Vec::new();
    let queries = [
        Query::Final { key, path, cursor: None, count: None },
        Query::UnrankedFinal { key, path, cursor: Some(1), count: Some(2) },
        Query::Standings { key, query: StandingsQuery::Top { count: 3 } },
        Query::Condition(Condition::Threshold { key, path, threshold: Threshold::AtLeast(3) }),
        Query::Condition(Condition::Threshold {
            key,
            path: Path::pack(["p1"], &mut buffer),
            threshold: Threshold::Contains(b"2"),
        }),
    ];
    answers.extend(queries.iter().map(|query| run_query(replica, query)));
    answers
}

#[derive(Clone, Debug)]
enum Action {
    Write(Vec<TestUpdate>),
    Seal(&'static str),
    Acknowledge,
    Finalize,
    Validate(TestUpdate),
    Query(&'static str),
    /// Starts the reads of a query, and executes none.
    BeginQuery(&'static str),
    ExecuteColdJob(Index),
    FinishEviction,
    /// Lets idle keys leave memory.
    WaitMinutes,
    CheckDigest,
    CheckDelta,
    Restart,
    AddTrigger,
}

fn generate_action() -> impl Strategy<Value = Action> {
    let generate_win = || {
        let fields = (select(&KEYS[..]), 0..MEMBER_COUNT, 0..8u64, select(vec![1, 1, 1, 2]));
        fields.prop_map(|(key, member, event, amount)| create_win(key, member, event, amount))
    };
    prop_oneof![
        20 => prop::collection::vec(generate_win(), 1..12).prop_map(Action::Write),
        3 => select(vec!["ladder:a", "quests:a", "laps:a"]).prop_map(Action::Seal),
        2 => Just(Action::Acknowledge),
        3 => Just(Action::Finalize),
        5 => generate_win().prop_map(Action::Validate),
        8 => select(&KEYS[..]).prop_map(Action::Query),
        4 => select(&KEYS[..]).prop_map(Action::BeginQuery),
        14 => any::<Index>().prop_map(Action::ExecuteColdJob),
        8 => Just(Action::FinishEviction),
        2 => Just(Action::WaitMinutes),
        4 => Just(Action::CheckDigest),
        3 => Just(Action::CheckDelta),
        3 => Just(Action::Restart),
        1 => Just(Action::AddTrigger),
    ]
}

struct Comparison {
    replica: Replica,
    disk: Arc<MemoryFileSystem>,
    reference: Replica,
    /// It gets only the state deltas of `replica`, from `delta_epoch` on.
    receiver: Replica,
    delta_epoch: Epoch,
    timestamp: u64,
    watermark: u64,
    /// Each with the timestamp of its seal. No origin updates one that is final.
    closed_keys: Vec<(&'static str, u64)>,
    has_trigger: bool,
}

impl Comparison {
    fn apply_updates(&mut self, mut updates: Vec<TestUpdate>) {
        let is_final =
            |key: &[u8]| self.closed_keys.iter().any(|closed| closed.0.as_bytes() == key && closed.1 <= self.watermark);
        updates.retain(|update| !is_final(&update.key));
        self.timestamp += 1;
        let batch = create_batch(&updates, self.timestamp);
        [&mut self.replica, &mut self.reference].into_iter().for_each(|replica| replica.apply_batches([&batch]));
    }

    fn run_action(&mut self, action: Action) {
        match action {
            Action::Write(updates) => self.apply_updates(updates),
            Action::Seal(key) => {
                self.apply_updates(vec![create_update(key, Operation::Seal)]);
                self.closed_keys.push((key, self.timestamp));
            }
            Action::Acknowledge if !self.reference.read_feed("quest_sealed", "g").is_empty() => {
                let operation = Operation::FeedAck { trigger: "quest_sealed", group: "g" };
                let batch = self.reference.commit_update("quests:a", operation, self.timestamp);
                self.replica.apply_batches([&batch]);
            }
            Action::Acknowledge => {}
            Action::Finalize => {
                self.watermark = self.timestamp;
                [&mut self.replica, &mut self.reference]
                    .into_iter()
                    .for_each(|replica| replica.finalize_keys(self.watermark));
            }
            Action::Validate(update) => {
                let outcomes =
                    [&mut self.replica, &mut self.reference].map(|replica| validate_update(replica, &update));
                let is_closed = self.closed_keys.iter().any(|closed| closed.0.as_bytes() == update.key);
                // An open key logs an event again that is only on disk.
                assert!(
                    outcomes[0] == outcomes[1] || !is_closed && outcomes == [Outcome::Added, Outcome::Contained],
                    "{outcomes:?}"
                );
            }
            Action::Query(key) => {
                assert_eq!(list_answers(&mut self.replica, key), list_answers(&mut self.reference, key), "{key}")
            }
            Action::BeginQuery(key) => {
                let query = Query::Condition(crate::harness::create_threshold(key, Threshold::AtLeast(3)));
                _ = evaluate_once(&mut self.replica, &query, &mut FeedWait::default());
                let jobs = self.replica.take_cold_jobs();
                self.replica.cold_jobs.extend(jobs);
            }
            Action::ExecuteColdJob(choice) => self.replica.execute_one_cold_job(choice),
            Action::FinishEviction => self.replica.finish_eviction(),
            Action::WaitMinutes => (0..40).for_each(|_| self.replica.advance_cold_clock()),
            Action::CheckDigest => assert_eq!(self.replica.compute_digest(), self.reference.compute_digest()),
            Action::CheckDelta => {
                let since = std::mem::replace(&mut self.delta_epoch, self.replica.advance_epoch());
                self.receiver.install_snapshot(&self.replica.take_snapshot(since), RegionSet::ALL);
                assert_eq!(self.receiver.compute_digest(), self.reference.compute_digest());
                self.receiver.finish_eviction();
            }
            Action::Restart => {
                let (checkpoint, mut restarted) = (self.replica.take_checkpoint(Vec::new()), create_store());
                if self.has_trigger {
                    restarted.extend_schema(THRESHOLD_TRIGGER, Some(true));
                }
                enable_formats(&mut restarted);
                restarted.load_checkpoint(&self.disk, &checkpoint).unwrap();
                restarted.finalize_keys(self.watermark);
                (self.replica, self.delta_epoch) = (restarted, 0);
            }
            Action::AddTrigger => {
                self.has_trigger = true;
                for replica in [&mut self.replica, &mut self.reference, &mut self.receiver] {
                    replica.extend_schema(THRESHOLD_TRIGGER, Some(true));
                }
            }
        }
    }
}

proptest! {
    #[test]
    fn answers_and_digests_equal_those_without_eviction(actions in prop::collection::vec(generate_action(), 1..80)) {
        let ((replica, disk), (receiver, _)) = (create_evicting_store(0), create_evicting_store(0));
        let mut comparison = Comparison {
            replica,
            disk,
            reference: create_store(),
            receiver,
            delta_epoch: 0,
            timestamp: 1,
            watermark: 0,
            closed_keys: Vec::new(),
            has_trigger: false,
        };
        let checks = [Action::Finalize, Action::CheckDigest, Action::CheckDelta, Action::FinishEviction];
        for action in actions.into_iter().chain(checks).chain(KEYS.map(Action::Query)) {
            comparison.run_action(action);
        }
        let Comparison { replica, reference, has_trigger, .. } = &mut comparison;
        for trigger in ["quest_sealed"].into_iter().chain(has_trigger.then_some("clan_grew")) {
            replica.finish_eviction();
            reference.finish_maintenance();
            prop_assert_eq!(replica.read_feed(trigger, "g"), reference.read_feed(trigger, "g"));
        }
    }
}

#[test]
fn memory_of_a_leaderboard_stays_flat_while_its_wins_need_no_read() {
    let ((mut replica, _), mut reference) = (create_evicting_store(512 << 10), create_store());
    for start in (0..2000).step_by(50) {
        // Each batch repeats ten wins of the previous one.
        let batch = create_wins(0..200, start..start + 60);
        [&mut replica, &mut reference].into_iter().for_each(|replica| replica.apply_batches([&batch]));
        replica.finish_eviction();
        assert!(replica.measure_memory() < 700 << 10, "{} bytes after win {start}", replica.measure_memory());
    }
    assert!(reference.measure_memory() > 3 << 20);
    assert_eq!(run_query(&mut replica, &TOP), Ok(Answer::Scores(vec![2010; 3])));
    assert_eq!(replica.compute_digest(), reference.compute_digest());
    replica.commit_update("ladder:a", Operation::Seal, 2);
    replica.finalize_keys(2);
    assert_eq!(validate_update(&mut replica, &create_win("ladder:a", 7, 0, 1)), Outcome::Contained);
    assert_eq!(
        validate_update(&mut replica, &create_win("ladder:a", 7, 2010, 1)),
        Outcome::Rejected(ErrorCode::Sealed)
    );
    let rank = Query::Rank { key: b"ladder:a", path: Path::ROOT, member: b"p1" };
    assert_eq!(run_query(&mut replica, &rank), Ok(Answer::Rank { rank: 2, score: 2010 }));
    assert!(replica.measure_memory() < 700 << 10, "the sealed leaderboard takes {} bytes", replica.measure_memory());
}

#[test]
fn standings_wait_only_for_the_wins_before_their_first_evaluation() {
    let (mut replica, _) = create_evicting_store(0);
    replica.apply_batches([&create_wins(0..3, 0..10)]);
    replica.finish_eviction();
    replica.apply_batches([&create_wins(0..1, 5..15)]);
    let mut wait = FeedWait::default();
    assert_eq!(evaluate_once(&mut replica, &TOP, &mut wait), Err(ErrorCode::Lagging));
    let reads = replica.take_cold_jobs();
    replica.apply_batches([&create_wins(1..2, 10..12)]);
    reads.into_iter().for_each(ColdJob::execute);
    replica.finish_maintenance();
    assert_eq!(evaluate_once(&mut replica, &TOP, &mut wait), Ok(Answer::Scores(vec![15, 10, 10])));
    assert_eq!(evaluate_once(&mut replica, &TOP, &mut FeedWait::default()), Err(ErrorCode::Lagging));
    assert_eq!(run_query(&mut replica, &TOP), Ok(Answer::Scores(vec![15, 12, 10])));
}

#[test]
fn state_delta_of_a_split_map_has_only_the_new_events() {
    let (mut replica, _) = create_evicting_store(0);
    replica.apply_batches([&create_wins(0..50, 0..200)]);
    replica.finish_eviction();
    let since = replica.advance_epoch();
    replica.apply_batches([&create_wins(0..50, 200..202)]);
    replica.finish_eviction();
    let [full_bytes, delta_bytes] = [0, since].map(|since| replica.take_snapshot(since).concat().len());
    assert!(delta_bytes < full_bytes / 20, "the delta has {delta_bytes} of {full_bytes} bytes");
}

#[test]
fn final_board_on_disk_answers_without_a_load() {
    let ((mut replica, _), mut reference) = (create_evicting_store(0), create_store());
    let create_score =
        |member: i64| create_update("board:a", Operation::Max(member * 7919 % 5000)).with_path([format!("p{member}")]);
    let scores = Vec::from_iter((0..20_000).map(create_score).chain([create_update("board:a", Operation::Seal)]));
    for replica in [&mut replica, &mut reference] {
        scores.chunks(10_000).for_each(|updates| drop(replica.commit_updates(updates, 1)));
        replica.finalize_keys(1);
    }
    replica.finish_eviction();
    let key = b"board:a";
    for member in ["p0", "p12345", "p19999", "p20000"] {
        assert_eq!(list_member_answers(&mut replica, key, member), list_member_answers(&mut reference, key, member));
    }
    let pages =
        [(None, 1000), (Some(255), 1), (Some(300), 19_699), (Some(19_990), 10), (Some(20_000), 5), (Some(u64::MAX), 5)];
    for (cursor, count) in pages {
        let query = Query::Final { key, path: Path::ROOT, cursor, count: Some(count) };
        assert_eq!(run_query(&mut replica, &query), run_query(&mut reference, &query), "cursor {cursor:?}");
    }
    assert_eq!(replica.get_load_count(), 0);
}

#[test]
fn rank_index_of_a_closed_board_follows_a_concurrent_score() {
    let (mut replica, _) = create_evicting_store(0);
    let create_score = |member: &str, score| create_update("board:a", Operation::Max(score)).with_path([member]);
    replica.commit_updates(
        &[create_score("ada", 2), create_score("bob", 1), create_update("board:a", Operation::Seal)],
        2,
    );
    replica.finish_eviction();
    replica.apply_batches([&create_batch(&[create_score("bob", 3)], 1)]);
    replica.finalize_keys(2);
    replica.finish_eviction();
    let load_count = replica.get_load_count();
    let rank = Query::Rank { key: b"board:a", path: Path::ROOT, member: b"ada" };
    assert_eq!(
        (run_query(&mut replica, &rank), replica.get_load_count()),
        (Ok(Answer::Rank { rank: 2, score: 2 }), load_count)
    );
}

#[test]
fn full_disk_keeps_the_events_of_a_leaderboard_in_memory() {
    let (mut replica, disk) = create_evicting_store(0);
    replica.apply_batches([&create_wins(0..3, 0..10)]);
    replica.finish_eviction();
    disk.set_available_bytes(999);
    replica.enable_eviction(disk, 0, 1000);
    replica.apply_batches([&create_wins(0..2, 5..15)]);
    replica.finish_eviction();
    assert_eq!(replica.get_eviction_error().map(std::io::Error::kind), Some(std::io::ErrorKind::StorageFull));
    assert_eq!(run_query(&mut replica, &TOP), Ok(Answer::Scores(vec![15, 15, 10])));
}
