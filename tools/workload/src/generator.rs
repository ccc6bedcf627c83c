//! Chooses updates and queries that contend.
//!
//! A key's name contains the number of the current *generation*, a short interval of wall-clock time. All sessions of
//! all recorders therefore write to the same few keys without coordinating, and move on when those are full or sealed.

use latchdb_checker::history::{Condition, Operation, Request, StandingsQuery, Threshold};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

const GENERATION_US: u64 = 250_000;
/// The number of `hits` keys, which make snapshots and state deltas span several chunks.
const WIDE_KEY_COUNT: u32 = 5_000;

/// An update that has not been sent. An increment has no dot yet.
#[derive(Clone, Debug)]
pub(crate) struct PlannedUpdate {
    pub key: String,
    pub path: Vec<String>,
    pub operation: Operation,
}

/// An update, and the queries that can observe it.
#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub update: PlannedUpdate,
    pub requests: Vec<Request>,
}

pub(crate) struct Generator<'a> {
    pub rng: &'a mut ChaCha8Rng,
    pub run_name: &'a str,
    /// The region that receives the update, which a disputed slot value names.
    pub region: &'a str,
    pub time_us: u64,
    /// The name of the keys that last the whole run, and so span every fault.
    pub permanent_name: &'a str,
}

/// What a keyspace lets the generator do with a key.
#[derive(Clone, Copy)]
enum Lifetime {
    /// A key lasts a few generations, and an update to it is a `SEAL` with this probability.
    Sealable(f64),
    /// A key closes by itself, or never.
    Unsealable,
}

impl Generator<'_> {
    pub fn generate_plan(&mut self) -> Plan {
        use Lifetime::{Sealable, Unsealable};
        let is_permanent = self.rng.random_bool(0.4);
        let (keyspace, lifetime, can_be_permanent, path, operation) = match self.rng.random_range(0..100) {
            0..10 => ("wins", Sealable(0.01), false, vec![], self.generate_tally(16)),
            10..17 => {
                ("earnings", Sealable(0.02), true, vec![], self.generate_tally(if is_permanent { 1 << 16 } else { 16 }))
            }
            17..27 => ("shots", Sealable(0.02), true, vec![], self.generate_increment()),
            27..31 => ("home_shots", Sealable(0.04), true, vec![], self.generate_increment()),
            31..46 => {
                let key = format!("{}_hits:{}", self.run_name, self.rng.random_range(0..WIDE_KEY_COUNT));
                let operation = self.generate_increment();
                return self.build_plan(PlannedUpdate { key, path: vec![], operation }, false);
            }
            46..51 => ("best", Sealable(0.04), true, vec![], Operation::Max(self.generate_score(is_permanent))),
            51..54 => ("laps", Sealable(0.04), true, vec![], Operation::Min(-self.generate_score(is_permanent))),
            54..59 => {
                ("badges", Sealable(0.04), true, vec![], self.generate_add(if is_permanent { 1 << 16 } else { 12 }))
            }
            59..64 => {
                let operation =
                    Operation::Score { member: self.generate_name("p", 6), score: self.generate_score(false) };
                ("podium", Sealable(0.1), false, vec![], operation)
            }
            64..70 => {
                let member = self.generate_name("p", if is_permanent { 2_000 } else { 6 });
                let score = self.generate_score(is_permanent);
                ("board", Sealable(0.05), true, vec![member], Operation::Max(score))
            }
            70..84 => {
                let (path, operation) = self.generate_player_update(if is_permanent { 50 } else { 2 });
                ("players", Sealable(0.02), true, path, operation)
            }
            84..93 => ("rounds", Unsealable, false, vec![], self.generate_fill()),
            93..98 => ("home_rounds", Unsealable, false, vec![], self.generate_fill()),
            _ => ("season", Unsealable, true, vec![self.generate_name("p", 8)], self.generate_increment()),
        };
        if is_permanent && can_be_permanent {
            let key = format!("{}_{keyspace}:{}", self.run_name, self.permanent_name);
            return self.build_plan(PlannedUpdate { key, path, operation }, false);
        }
        let generation = self.choose_generation();
        let key = format!("{}_{keyspace}:{generation}", self.run_name);
        match lifetime {
            Sealable(probability) if self.rng.random_bool(probability) => {
                self.build_plan(PlannedUpdate { key, path: vec![], operation: Operation::Seal }, true)
            }
            _ => self.build_plan(PlannedUpdate { key, path, operation }, matches!(lifetime, Sealable(_))),
        }
    }

    /// Mostly the current generation. The others race with finality, or arrive after it.
    fn choose_generation(&mut self) -> u64 {
        let age = match self.rng.random_range(0..100) {
            0..80 => 0,
            80..95 => 1,
            _ => self.rng.random_range(2..60),
        };
        self.time_us / GENERATION_US - age
    }

    fn generate_name(&mut self, prefix: &str, name_count: u32) -> String {
        format!("{prefix}{}", self.rng.random_range(0..name_count))
    }

    fn generate_tally(&mut self, event_count: u32) -> Operation {
        let amount = if self.rng.random_bool(0.9) { 1 } else { self.rng.random_range(0..4) };
        Operation::Tally { event_id: self.generate_name("e", event_count), amount }
    }

    fn generate_increment(&mut self) -> Operation {
        Operation::Increment { amount: self.rng.random_range(1..8), dot: None }
    }

    fn generate_add(&mut self, member_count: u32) -> Operation {
        Operation::Add { member: self.generate_name("m", member_count) }
    }

    /// A rising score keeps a permanent key changing. The others are often equal or negative.
    fn generate_score(&mut self, is_rising: bool) -> i64 {
        if !is_rising {
            return self.rng.random_range(-6..4);
        }
        (self.time_us / 1_000 % 100_000_000_000) as i64 + self.rng.random_range(0..50)
    }

    fn generate_fill(&mut self) -> Operation {
        let index = self.rng.random_range(0..4);
        let value =
            if self.rng.random_bool(0.08) { format!("{}-{index}", self.region) } else { format!("result-{index}") };
        Operation::Fill { index, value }
    }

    fn generate_player_update(&mut self, player_count: u32) -> (Vec<String>, Operation) {
        let (field, operation) = match self.rng.random_range(0..6) {
            0 => ("wins", self.generate_tally(6)),
            1 => ("lap", Operation::Min(-self.generate_score(true))),
            2 => ("badges", self.generate_add(12)),
            3 => ("arenas", self.generate_increment()),
            _ => ("shots", self.generate_increment()),
        };
        let mut path = vec![self.generate_name("p", player_count), field.to_owned()];
        if field == "arenas" {
            path.push(self.generate_name("a", 3));
        }
        (path, operation)
    }

    fn build_plan(&mut self, update: PlannedUpdate, is_sealable: bool) -> Plan {
        let PlannedUpdate { key, path, operation } = &update;
        let build_threshold = |path: &[String], threshold| {
            Request::Condition(Condition::Threshold { key: key.clone(), path: path.to_vec(), threshold })
        };
        let build_final = |path: &[String]| Request::Final { key: key.clone(), path: path.to_vec() };
        let build_rank = |member: &String| Request::Rank { key: key.clone(), path: vec![], member: member.clone() };
        let progress = Request::Progress { key: key.clone(), path: path.clone() };
        let mut requests = match operation {
            Operation::Tally { .. } => vec![progress, build_threshold(path, Threshold::AtLeast(4))],
            Operation::Increment { .. } if !is_sealable => vec![progress],
            Operation::Increment { .. } => {
                vec![progress, build_threshold(path, Threshold::AtLeast(10 * self.rng.random_range(1..5)))]
            }
            Operation::Max(value) if path.is_empty() => {
                vec![progress, build_threshold(path, Threshold::AtLeast(*value))]
            }
            Operation::Max(value) => vec![build_threshold(path, Threshold::AtLeast(*value))],
            Operation::Min(value) => vec![build_threshold(path, Threshold::AtMost(*value))],
            Operation::Add { member } => {
                vec![
                    build_threshold(path, Threshold::Contains(member.clone())),
                    build_threshold(path, Threshold::AtLeast(5)),
                ]
            }
            Operation::Score { member, .. } => vec![build_rank(member)],
            Operation::Fill { .. } => {
                vec![Request::Filled { key: key.clone() }, build_final(&[]), Request::Conflicts { key: key.clone() }]
            }
            Operation::Rule { .. } => vec![Request::Outcome { key: key.clone() }],
            Operation::Seal | Operation::FeedAck { .. } => vec![],
        };
        requests.extend(path.first().map(|member| build_threshold(&[], Threshold::Contains(member.clone()))));
        // Every map of numbers has `progress_top = 3`.
        if path.len() == 1 {
            let score = if let Operation::Max(value) = operation { *value } else { self.rng.random_range(1..40) };
            let queries = [StandingsQuery::Top(3), StandingsQuery::Reached(score), StandingsQuery::Above(score - 1)];
            requests
                .push(Request::Standings { key: key.clone(), query: queries[self.rng.random_range(0..queries.len())] });
        }
        if is_sealable {
            requests.push(build_final(&[]));
            match (&path[..], operation) {
                ([], _) => {}
                ([member], Operation::Max(_)) => requests.push(build_rank(member)),
                _ => requests.push(build_final(path)),
            }
        }
        Plan { update, requests }
    }
}
