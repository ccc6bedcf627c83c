//! The named checks and their results.

use std::fmt;

use serde::{Serialize, Serializer};

use crate::history::Event;

/// The number of counterexamples that a report keeps for each check.
const MAX_EXAMPLES_PER_CHECK: u64 = 5;
/// The number of characters of an event that `Display` prints.
const MAX_PRINTED_EVENT_CHARS: usize = 1000;

macro_rules! define_checks {
    ($($variant:ident, $name:literal, $guarantee:literal, $promise:literal;)*) => {
        /// One promise that a history can break.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Check {
            $(#[doc = $promise] $variant,)*
        }

        impl Check {
            pub const ALL: &[Check] = &[$(Check::$variant,)*];

            pub fn get_name(self) -> &'static str {
                [$($name,)*][self as usize]
            }

            /// `G1` to `G6`, or the feature that makes the promise.
            pub fn get_guarantee(self) -> &'static str {
                [$($guarantee,)*][self as usize]
            }
        }
    };
}

define_checks! {
    AcknowledgedUpdatesPersist, "acknowledged_updates_persist", "G1",
        "After convergence, every replica reflects every acknowledged update.";
    RefusedUpdatesHaveNoEffect, "refused_updates_have_no_effect", "G1", "No answer reflects a refused update.";
    DigestsConverge, "digests_converge", "G2", "All digests are equal within 10 s of the last heal and update.";
    AnswersAreJustified, "answers_are_justified", "G3", "An answer reflects only updates sent before it arrived.";
    AnswersPersist, "answers_persist", "G3", "After convergence, every replica confirms every earlier answer.";
    YesExcludesNo, "yes_excludes_no", "G3", "No NEVER or final value contradicts a yes or a progress value.";
    MonotonicReads, "monotonic_reads", "G4", "The answers of a session never move backward.";
    ReadYourWrites, "read_your_writes", "G4", "The answers of a session reflect its acknowledged updates.";
    PendingUntilClosed, "pending_until_closed", "G5", "A key is final only after its last slot or a SEAL was sent.";
    OutcomesAreIdentical, "outcomes_are_identical", "G5", "A final key has one outcome everywhere and forever.";
    OutcomesIncludeAcknowledged, "outcomes_include_acknowledged", "G5",
        "The outcome of a final key accounts for every acknowledged update to it.";
    ClosedKeysBecomeFinal, "closed_keys_become_final", "G5", "After convergence, a full or sealed key is final.";
    RulingsDecideConflicts, "rulings_decide_conflicts", "G5",
        "A round with a disputed slot has an outcome only through a ruling that names every such slot.";
    RetriesCountOnce, "retries_count_once", "G6", "A repeated dot or event ID counts once.";
    FeedEventsAreJustified, "feed_events_are_justified", "feeds",
        "A feed delivers a key, and FEEDACK accepts it, only if the trigger can have fired.";
    FeedsAreComplete, "feeds_are_complete", "feeds", "A scan delivers every fired event that is not acknowledged.";
    FeedEventIdsAreStable, "feed_event_ids_are_stable", "feeds", "An event has one ID, which no other key has.";
    RaceWinnersAreIdentical, "race_winners_are_identical", "feeds",
        "A trigger with first gives each position up to that number to one key, which has no other position.";
    OldEventsAreExcluded, "old_events_are_excluded", "feeds",
        "A group without backfill receives no event of a key whose updates all preceded it.";
    RetirementPreservesEvents, "retirement_preserves_events", "schema",
        "A retirement that may not discard events succeeds only if every event was acknowledged.";
    RetirementIsJustified, "retirement_is_justified", "schema", "RETIRED is returned only after a retirement.";
    RetirementPersists, "retirement_persists", "schema", "After convergence, a retired keyspace answers RETIRED.";
    RepliesAreWellFormed, "replies_are_well_formed", "types",
        "Only requests that fit the key's type succeed, and answers have the documented shape and order.";
}

impl Serialize for Check {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.get_name())
    }
}

/// An event that a counterexample refers to.
#[derive(Clone, Debug, Serialize)]
pub struct Evidence {
    pub role: &'static str,
    /// `FILE:LINE`, or the index of an in-memory event.
    pub location: String,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub check: Check,
    pub message: String,
    pub evidence: Vec<Evidence>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct CheckCounts {
    pub check: Check,
    /// How many observations were subject to the check. With 0, passing it shows nothing.
    pub observation_count: u64,
    /// A lower bound, because the checks of a key stop after its first violations.
    pub violation_count: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub event_count: u64,
    pub key_count: u64,
    /// One element for each of [`Check::ALL`], in that order.
    pub counts: Vec<CheckCounts>,
    /// For each `Quiesce` that was followed by equal digests, the time since the last heal or update.
    pub convergence_times_us: Vec<u64>,
    /// The first few counterexamples of each check.
    pub violations: Vec<Violation>,
}

impl Default for Report {
    fn default() -> Report {
        let counts = Check::ALL.iter().map(|&check| CheckCounts { check, observation_count: 0, violation_count: 0 });
        Report {
            event_count: 0,
            key_count: 0,
            counts: counts.collect(),
            convergence_times_us: vec![],
            violations: vec![],
        }
    }
}

impl Report {
    pub fn is_valid(&self) -> bool {
        self.violations.is_empty()
    }

    pub fn get_observation_count(&self, check: Check) -> u64 {
        self.counts[check as usize].observation_count
    }

    /// The checks that no observation was subject to.
    pub fn list_unexercised_checks(&self) -> Vec<Check> {
        self.counts.iter().filter(|counts| counts.observation_count == 0).map(|counts| counts.check).collect()
    }

    /// Adds the results of `other`, which covers other keys or another history.
    pub fn merge(&mut self, other: Report) {
        self.event_count += other.event_count;
        self.key_count += other.key_count;
        self.convergence_times_us.extend(other.convergence_times_us);
        for violation in other.violations {
            let kept_count = self.violations.iter().filter(|kept| kept.check == violation.check).count();
            if (kept_count as u64) < MAX_EXAMPLES_PER_CHECK {
                self.violations.push(violation);
            }
        }
        for (counts, added) in self.counts.iter_mut().zip(other.counts) {
            counts.observation_count += added.observation_count;
            counts.violation_count += added.violation_count;
        }
    }

    pub(crate) fn count_observation(&mut self, check: Check) {
        self.count_observation_if(check, true);
    }

    pub(crate) fn count_observation_if(&mut self, check: Check, is_exercised: bool) {
        self.counts[check as usize].observation_count += u64::from(is_exercised);
    }

    pub(crate) fn add_violation(&mut self, check: Check, message: String, evidence: Vec<Evidence>) {
        let counts = &mut self.counts[check as usize];
        counts.violation_count += 1;
        if counts.violation_count <= MAX_EXAMPLES_PER_CHECK {
            self.violations.push(Violation { check, message, evidence });
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({}): {}", self.check.get_name(), self.check.get_guarantee(), self.message)?;
        for Evidence { role, location, event } in &self.evidence {
            let json = serde_json::to_string(event).map_err(|_| fmt::Error)?;
            let ellipsis = if json.chars().count() > MAX_PRINTED_EVENT_CHARS { "..." } else { "" };
            write!(formatter, "\n  {role}, {location}:\n    {json:.MAX_PRINTED_EVENT_CHARS$}{ellipsis}")?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.violations {
            writeln!(formatter, "{violation}\n")?;
        }
        writeln!(formatter, "{:<7} {:<31} {:>12}  result", "promise", "check", "observations")?;
        for &CheckCounts { check, observation_count, violation_count } in &self.counts {
            let result = match (violation_count, observation_count) {
                (0, 0) => "not exercised".to_owned(),
                (0, _) => "ok".to_owned(),
                _ => format!("VIOLATED ({violation_count})"),
            };
            writeln!(
                formatter,
                "{:<7} {:<31} {observation_count:>12}  {result}",
                check.get_guarantee(),
                check.get_name()
            )?;
        }
        if let Some(&longest_us) = self.convergence_times_us.iter().max() {
            writeln!(formatter, "longest convergence time: {:.3} s", longest_us as f64 / 1e6)?;
        }
        let violation_count: u64 = self.counts.iter().map(|counts| counts.violation_count).sum();
        write!(formatter, "{} events, {} keys, {violation_count} violations", self.event_count, self.key_count)
    }
}
