//! The keyspaces that have not filled the memory may grow a little beyond its limit.

use latchdb_command::{ErrorCode, Operation};
use latchdb_store::MemoryPressure;

use crate::harness::{Outcome, Replica, TestUpdate, create_fill, create_tally, create_update};

/// A table allocates up to 1 MiB at once, which must be small against the reserve.
const LIMIT_BYTES: u64 = 32 << 20;
const STEP_KEY_COUNT: u64 = 200;
const REFUSAL: Outcome = Outcome::Rejected(ErrorCode::Overloaded);

fn create_win(index: u64) -> TestUpdate {
    create_update(format!("wins:{index}"), create_tally("match-1"))
}

fn create_round(index: u64) -> TestUpdate {
    create_update(format!("rounds:{index}"), create_fill(0, "ada"))
}

struct FillingStore {
    replica: Replica,
    key_count: u64,
    /// Whether the reserve sees the growth. It does not see that before a restart.
    is_tracking: bool,
}

impl FillingStore {
    /// The wins are the largest keyspace, but do not grow while the rounds fill the memory up to `percent`.
    fn new(percent: u64, is_tracking: bool) -> FillingStore {
        let mut store = FillingStore { replica: Replica::new(0), key_count: 0, is_tracking };
        for (create_update, end_percent) in [(create_win as fn(u64) -> TestUpdate, 60), (create_round, percent)] {
            while store.measure_percent() < end_percent {
                store.add_keys(create_update);
            }
        }
        store.is_tracking = true;
        store.measure_percent();
        store
    }

    fn measure_percent(&mut self) -> u64 {
        let percent = self.replica.measure_memory() * 100 / LIMIT_BYTES;
        if self.is_tracking {
            self.replica.update_memory_reserve(percent, LIMIT_BYTES);
        }
        percent
    }

    fn add_keys(&mut self, create_update: fn(u64) -> TestUpdate) {
        let updates = Vec::from_iter((self.key_count..self.key_count + STEP_KEY_COUNT).map(create_update));
        self.replica.context.memory_pressure = MemoryPressure::Normal;
        self.replica.commit_updates(&updates, 1);
        self.key_count += STEP_KEY_COUNT;
    }

    fn validate_new_key(&mut self, create_update: fn(u64) -> TestUpdate) -> Outcome {
        self.replica.context.memory_pressure = MemoryPressure::Exhausted;
        self.replica.validate_update(create_update(self.key_count))
    }

    /// Returns the percent at the first refusal. No key may be accepted above `max_percent`.
    #[track_caller]
    fn add_accepted_keys(&mut self, create_update: fn(u64) -> TestUpdate, max_percent: u64) -> u64 {
        loop {
            let percent = self.measure_percent();
            if self.validate_new_key(create_update) == REFUSAL {
                return percent;
            }
            assert!(percent <= max_percent, "a key is accepted at {percent}%: expected at most {max_percent}%");
            self.add_keys(create_update);
        }
    }
}

#[test]
fn urgent_keyspace_that_has_not_filled_the_memory_gets_a_bounded_reserve() {
    let mut store = FillingStore::new(100, true);
    assert_eq!(store.validate_new_key(create_round), REFUSAL);
    assert_eq!(store.validate_new_key(|_| create_update("friends:new", Operation::Add { member: b"ada" })), REFUSAL);
    let full_percent = store.measure_percent();
    let percent = store.add_accepted_keys(create_win, (full_percent + 5).min(109));
    assert!((full_percent + 4..115).contains(&percent), "the reserve ends at {percent}%, from {full_percent}%");
}

#[test]
fn largest_keyspace_keeps_its_reserve_after_a_start_with_a_full_store() {
    let mut store = FillingStore::new(100, false);
    assert_eq!(store.validate_new_key(create_win), Outcome::Added);
    let full_percent = store.measure_percent();
    store.add_accepted_keys(create_round, full_percent + 1);
    assert_eq!(store.validate_new_key(create_win), Outcome::Added);
}

#[test]
fn origin_below_its_limit_gives_a_bounded_reserve_to_the_updates_of_a_full_replica() {
    let mut store = FillingStore::new(90, true);
    assert_eq!((store.validate_new_key(create_round), store.validate_new_key(create_win)), (REFUSAL, Outcome::Added));
    let percent = store.measure_percent();
    store.add_accepted_keys(create_win, percent + 5);
    assert_eq!(FillingStore::new(70, true).validate_new_key(create_win), REFUSAL);
}

#[test]
fn sources_of_the_rules_that_have_filled_the_memory_get_no_reserve() {
    let mut store = FillingStore::new(60, true);
    let schema = "[keyspaces]
        replays = { type = 'set' }
        copies = { type = 'slots(1)', triggers.keep = { outcome = 'decided', updates = [{ key = 'replays:all', member = '{value}' }] } }
        results = { type = 'slots(1)', triggers.copy = { outcome = 'decided', updates = [{ key = 'copies:{name}', index = '0', value = '{value}' }] } }";
    store.replica.extend_schema(schema, None);
    while store.measure_percent() < 100 {
        store.add_keys(|index| create_update(format!("replays:{index}"), Operation::Add { member: &[7; 500] }));
    }
    assert_eq!(store.validate_new_key(|_| create_update("results:new", create_fill(0, "ada"))), REFUSAL);
    assert_eq!(store.validate_new_key(create_win), Outcome::Added);
}
