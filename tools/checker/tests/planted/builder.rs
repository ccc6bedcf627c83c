//! Builds sequential histories.

use latchdb_checker::history::*;
use latchdb_checker::{Check, Report, Schema, check_events};

pub const SCHEMA: &str = r#"
[keyspaces.wins]
type = "tally(3)"
sealable = true
triggers.prize = { at_least = 2, groups = ["payer", "auditor"] }

[keyspaces.rounds]
type = "slots(2)"
triggers.round_sealed = { outcome = "sealed", groups = ["brackets"] }
triggers.round_disputed = { outcome = "conflict", groups = ["referee"] }

[keyspaces.matches]
type = "slots(2)"
requires_seal = true

[keyspaces.appeals]
type = "slots(1)"
seal_after = "1s"

[keyspaces.laps]
type = "tally"
triggers.race = { at_least = 1, first = 2, groups = ["payer"] }

[keyspaces.sprints]
type = "tally"
triggers.sprint = { at_least = 1, first = 1, groups = ["payer", "auditor"] }

[keyspaces.shots]
type = "counter"
sealable = true
progress_cap = 100

[keyspaces.best]
type = "max"
progress_cap = 100
sealable = true

[keyspaces.board]
type = "map(max)"
sealable = true
progress_cap = 100
progress_top = 2

[keyspaces.season]
type = "max"
sealable = true
ranked = true
progress_cap = 100
triggers.top = { rank_at_most = 2, groups = ["payer"] }

[keyspaces.quests]
type = "map(tally(1))"
sealable = true

[keyspaces.arenas]
type = "map(counter)"

[keyspaces.podium]
type = "top(2)"
sealable = true

[keyspaces.players]
type = "map(record(lap: min, badges: set))"
sealable = true
"#;

/// Each event completes before the next one is invoked. A `target` is a key followed by `/`-separated path segments.
#[derive(Clone, Default)]
pub struct History {
    pub events: Vec<Event>,
    session_id: Option<u64>,
    is_converged: bool,
}

impl History {
    pub fn set_session(mut self, session_id: u64) -> History {
        self.session_id = Some(session_id);
        self
    }

    /// Makes the following queries final reads without a session.
    pub fn begin_final_reads(mut self) -> History {
        (self.session_id, self.is_converged) = (None, true);
        self
    }

    pub fn add_event(mut self, event: Event) -> History {
        self.events.push(event);
        self
    }

    pub fn add_update(self, target: &str, operation: Operation, outcome: Outcome) -> History {
        let (key, path) = split_target(target);
        let (session, invoke_us, complete_us) = self.get_next_position();
        let replica = String::new();
        self.add_event(Event::Update(Update {
            session,
            replica,
            invoke_us,
            complete_us,
            key,
            path,
            operation,
            outcome,
        }))
    }

    pub fn add_acknowledged(self, target: &str, operation: Operation) -> History {
        self.add_update(target, operation, Outcome::Acknowledged)
    }

    pub fn add_unknown(self, target: &str, operation: Operation) -> History {
        self.add_update(target, operation, Outcome::Unknown("TIMEOUT".into()))
    }

    pub fn add_refused(self, target: &str, operation: Operation, code: &str) -> History {
        self.add_update(target, operation, Outcome::Refused(code.into()))
    }

    pub fn add_query(&self, request: Request, answer: Answer) -> History {
        let (session, invoke_us, complete_us) = self.get_next_position();
        let (replica, is_final_read) = (String::new(), self.is_converged);
        let query = Query { session, replica, invoke_us, complete_us, is_final_read, request, answer };
        self.clone().add_event(Event::Query(query))
    }

    pub fn add_at_least(&self, target: &str, bound: i64, answer: Answer) -> History {
        self.add_query(Request::Condition(build_at_least(target, bound)), answer)
    }

    pub fn add_progress(&self, target: &str, value: i64) -> History {
        let (key, path) = split_target(target);
        self.add_query(Request::Progress { key, path }, Answer::Progress(value))
    }

    pub fn add_final(&self, target: &str, answer: Answer) -> History {
        let (key, path) = split_target(target);
        self.add_query(Request::Final { key, path }, answer)
    }

    /// Checks the events in both orders, which must not matter.
    pub fn build_report(&self) -> Report {
        let schema = Schema::parse(SCHEMA).unwrap();
        let report = check_events(&schema, &self.events).unwrap();
        let reversed_events: Vec<_> = self.events.iter().rev().cloned().collect();
        assert_eq!(check_events(&schema, &reversed_events).unwrap().is_valid(), report.is_valid());
        report
    }

    #[track_caller]
    pub fn assert_valid(&self) {
        let report = self.build_report();
        assert!(report.is_valid(), "{report}");
    }

    /// Asserts that the history is valid, and that `check` had something to check.
    #[track_caller]
    pub fn assert_passes(&self, check: Check) {
        let report = self.build_report();
        assert!(report.is_valid() && report.get_observation_count(check) > 0, "{report}");
    }

    #[track_caller]
    pub fn assert_violates(&self, check: Check) {
        self.assert_violates_all(&[check]);
    }

    /// Asserts that exactly the `expected` checks fail. They are in the order of `Check::ALL`.
    #[track_caller]
    pub fn assert_violates_all(&self, expected: &[Check]) {
        let report = self.build_report();
        let violated = report.counts.iter().filter(|counts| counts.violation_count > 0).map(|counts| counts.check);
        assert_eq!(violated.collect::<Vec<_>>(), expected, "{report}");
    }

    pub fn get_next_position(&self) -> (Option<SessionOrder>, u64, u64) {
        let step = self.events.len() as u64;
        (self.session_id.map(|id| SessionOrder::sequential(id, step)), step * 100, step * 100 + 50)
    }
}

pub fn split_target(target: &str) -> (String, Vec<String>) {
    let mut parts = target.split('/').map(str::to_owned);
    (parts.next().unwrap(), parts.collect())
}

pub fn build_threshold(target: &str, threshold: Threshold) -> Condition {
    let (key, path) = split_target(target);
    Condition::Threshold { key, path, threshold }
}

pub fn build_at_least(target: &str, bound: i64) -> Condition {
    build_threshold(target, Threshold::AtLeast(bound))
}

pub fn build_tally(event_id: &str) -> Operation {
    Operation::Tally { event_id: event_id.into(), amount: 1 }
}

pub fn build_increment(amount: u64, sequence: u64) -> Operation {
    Operation::Increment { amount, dot: Some(Dot { writer_id: 7, sequence }) }
}

pub fn build_fill(index: u32, value: &str) -> Operation {
    Operation::Fill { index, value: value.into() }
}

pub fn build_integer(value: i64) -> Answer {
    Answer::Final(FinalValue::Integer(value))
}

pub fn build_list(values: &[&str]) -> Answer {
    Answer::Final(FinalValue::List(values.iter().map(|&value| value.into()).collect()))
}
