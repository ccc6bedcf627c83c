//! What was seen of each probe and round, and the answers that are known to be wrong.

use std::collections::BTreeMap;
use std::fmt;

use latchdb_command::{Answer, CommandError, ErrorCode, FinalValue};
use serde::{Deserialize, Serialize};

use crate::workload::{SLOT_COUNT, SeriesKind, format_slot_value};

const MAX_EXAMPLE_COUNT: usize = 20;

/// One fact about a probe or round. The values are bit positions in a result file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// A live replica did not answer in time.
    Missed = 0,
    /// A probe reached its threshold, or a round sealed with its regular values.
    Decided = 1,
    /// A round sealed with the rival value in slot 0.
    DecidedForRival = 2,
    Conflict = 3,
    /// The feed of thresholds or of sealed rounds delivered the key.
    DecidedEvent = 4,
    ConflictEvent = 5,
}

/// Merges over replicas and generators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u8, u32, u32)", into = "(u8, u32, u32)")]
pub struct Observation {
    findings: u8,
    pub slowest_us: u32,
    /// The maximum of the latency minus the one-way delay to the replica.
    pub slowest_excess_us: u32,
}

impl Observation {
    pub fn new(finding: Finding) -> Observation {
        Observation { findings: 1 << finding as u8, ..Observation::default() }
    }

    pub fn with_latency(self, latency_us: u64, excess_us: u64) -> Observation {
        let narrow = |value: u64| u32::try_from(value).unwrap_or(u32::MAX);
        Observation { slowest_us: narrow(latency_us), slowest_excess_us: narrow(excess_us), ..self }
    }

    pub fn has_finding(self, finding: Finding) -> bool {
        self.findings >> finding as u8 & 1 == 1
    }

    /// Whether a query, as opposed to a feed, got a decided answer.
    pub fn is_answered(self) -> bool {
        [Finding::Decided, Finding::DecidedForRival, Finding::Conflict].iter().any(|&finding| self.has_finding(finding))
    }
}

impl From<(u8, u32, u32)> for Observation {
    fn from((findings, slowest_us, slowest_excess_us): (u8, u32, u32)) -> Observation {
        Observation { findings, slowest_us, slowest_excess_us }
    }
}

impl From<Observation> for (u8, u32, u32) {
    fn from(observation: Observation) -> Self {
        (observation.findings, observation.slowest_us, observation.slowest_excess_us)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observations(BTreeMap<SeriesKind, BTreeMap<u64, Observation>>);

impl Observations {
    pub fn add_observation(&mut self, kind: SeriesKind, number: u64, observation: Observation) {
        let merged = self.0.entry(kind).or_default().entry(number).or_default();
        merged.findings |= observation.findings;
        merged.slowest_us = merged.slowest_us.max(observation.slowest_us);
        merged.slowest_excess_us = merged.slowest_excess_us.max(observation.slowest_excess_us);
    }

    pub fn iter(&self) -> impl Iterator<Item = (SeriesKind, u64, Observation)> {
        self.0.iter().flat_map(|(&kind, keys)| keys.iter().map(move |(&number, &seen)| (kind, number, seen)))
    }
}

/// Returns what `answer` says about key `number` of a series, `None` if it says nothing, or why it is wrong.
pub fn classify_answer(
    kind: SeriesKind,
    run_number: u64,
    number: u64,
    answer: &Result<Answer, CommandError>,
) -> Result<Option<Finding>, String> {
    let is_round = kind != SeriesKind::Probe;
    match answer {
        Ok(Answer::Pending) => Ok(None),
        Ok(Answer::Yes) if !is_round => Ok(Some(Finding::Decided)),
        Ok(Answer::Final(FinalValue::List(values))) if is_round && values.len() == SLOT_COUNT as usize => {
            let has_value =
                |slot: u8, step: u8| values[usize::from(slot)] == format_slot_value(run_number, number, step);
            let is_rival = has_value(0, 0);
            match (u8::from(is_rival)..SLOT_COUNT as u8).find(|&slot| !has_value(slot, slot + 1)) {
                Some(slot) => Err(format!("sealed with a value in slot {slot} that was not written there")),
                None => Ok(Some(if is_rival { Finding::DecidedForRival } else { Finding::Decided })),
            }
        }
        Err(error) if error.code == ErrorCode::Conflict && is_round => Ok(Some(Finding::Conflict)),
        Err(error) if !matches!(error.code, ErrorCode::Never | ErrorCode::Conflict) => Ok(None),
        _ => Err(format!("answered {answer:?}")),
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrongAnswers {
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

impl fmt::Display for WrongAnswers {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{} wrong answers", self.count)?;
        self.examples.iter().try_for_each(|example| writeln!(formatter, "  {example}"))
    }
}

impl WrongAnswers {
    pub fn record_answer(&mut self, description: String) {
        self.merge_answers(WrongAnswers { count: 1, examples: vec![description] });
    }

    pub fn merge_answers(&mut self, other: WrongAnswers) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLE_COUNT);
    }
}
