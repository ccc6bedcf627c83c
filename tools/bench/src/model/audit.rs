//! Checks a finished run against the outcomes of all its updates.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::replay::{replay_in_parallel, replay_lanes};
use super::{Finding, Ledger, Observation, Observations, Outcome, WrongAnswers};
use crate::workload::{Cell, Family, KeyNamer, Schedule, Series, SeriesKind, Source, Write};

/// The size of a filter that spares most updates a hash table lookup.
const FILTER_LENGTH: usize = 1 << 16;

/// The exact values of sampled cells.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBack {
    /// One for each of [`ReadBack::list_cells`].
    pub values_before: Vec<u64>,
    /// Each distinct list of values that a replica returned after convergence, and one replica that returned it. A
    /// cell of another shard has no value.
    pub values_after: Vec<(String, Vec<Option<u64>>)>,
}

impl ReadBack {
    pub fn list_cells(schedule: &Schedule) -> Vec<Cell> {
        schedule.sample_cells(4_000)
    }

    pub fn add_values(&mut self, replica: String, values: Vec<impl Into<Option<u64>>>) {
        let values = Vec::from_iter(values.into_iter().map(Into::into));
        if self.values_after.iter().all(|known| known.1 != values) {
            self.values_after.push((replica, values));
        }
    }
}

#[derive(Debug, Default)]
pub struct Audit {
    pub wrong_answers: WrongAnswers,
    pub read_back_count: u64,
    /// Cells without an update of unknown outcome, for which only one value is right.
    pub exact_read_back_count: u64,
}

/// The join of some updates to one cell.
#[derive(Clone, Default)]
struct Total {
    amount: u64,
    /// Limited to as many events as the cap, because more do not change the value.
    events: BTreeSet<u64>,
}

impl Total {
    fn add_amount(&mut self, family: Family, amount: u64) {
        self.amount = if family.is_maximum() { self.amount.max(amount) } else { self.amount.saturating_add(amount) };
    }

    fn add_write(&mut self, family: Family, cap: u64, amount: u32, event: u64) {
        if family != Family::Wins {
            self.add_amount(family, amount.into());
        } else if (self.events.len() as u64) < cap {
            self.events.insert(event);
        }
    }

    fn merge_total(&mut self, family: Family, other: &Total) {
        self.add_amount(family, other.amount);
        self.events.extend(&other.events);
    }

    fn compute_value(mut self, family: Family, value_before: u64) -> u64 {
        self.add_amount(family, value_before);
        self.amount.saturating_add(self.events.len() as u64)
    }
}

/// `are_feeds_drained` asserts that every feed was read to its end after convergence.
pub fn audit_run(
    schedule: &Schedule,
    ledger: &Ledger,
    observations: &Observations,
    read_back: &ReadBack,
    are_feeds_drained: bool,
) -> Audit {
    let namer = KeyNamer::new(&schedule.plan.workload.dataset, schedule.plan.run_number);
    let mut audit = Audit::default();
    for (kind, number, observation) in observations.iter() {
        let has_feed = are_feeds_drained && kind != SeriesKind::HomeRound;
        if let Err(problem) = audit_observation(schedule.get_series(kind), number, observation, ledger, has_feed) {
            audit.wrong_answers.record_answer(format!("{} {problem}", namer.describe_series_key(kind, number)));
        }
    }
    if !read_back.values_after.is_empty() {
        audit_read_back(schedule, &namer, ledger, read_back, &mut audit);
    }
    audit
}

fn audit_observation(
    series: &Series,
    number: u64,
    seen: Observation,
    ledger: &Ledger,
    has_feed: bool,
) -> Result<(), &'static str> {
    let get_outcome = |step: u64| {
        if step == 0 && series.kind != SeriesKind::Probe && !series.is_disputed(number) {
            return Outcome::Refused;
        }
        let (lane, block) = series.locate_step(number, step);
        ledger.get_outcome(lane, Source::Series(series.kind), block)
    };
    // Steps 0 and 1 write the same event or slot, and every later step writes one of its own.
    let (first, second) = (get_outcome(0), get_outcome(1));
    let is_complete = (first != Outcome::Refused || second != Outcome::Refused)
        && (2..series.kind.get_step_count()).all(|step| get_outcome(step) != Outcome::Refused);
    let allows_regular =
        series.kind == SeriesKind::Probe || (first != Outcome::Acknowledged && second != Outcome::Refused);
    let allows_rival = first != Outcome::Refused && second != Outcome::Acknowledged;
    let allows_conflict = first != Outcome::Refused && second != Outcome::Refused;

    let (is_regular, is_rival) = (seen.has_finding(Finding::Decided), seen.has_finding(Finding::DecidedForRival));
    let is_decided = is_regular || is_rival || seen.has_finding(Finding::DecidedEvent);
    let is_conflict = seen.has_finding(Finding::Conflict) || seen.has_finding(Finding::ConflictEvent);
    let has_event = seen.has_finding(Finding::DecidedEvent) || seen.has_finding(Finding::ConflictEvent);
    if (is_decided || is_conflict) && !is_complete {
        Err("was decided although a required update was refused")
    } else if (is_decided && is_conflict) || (is_regular && is_rival) {
        Err("has two different outcomes")
    } else if is_conflict && !allows_conflict {
        Err("is a conflict although no slot received two values")
    } else if (is_regular && !allows_regular)
        || (is_rival && !allows_rival)
        || (is_decided && !allows_regular && !allows_rival)
    {
        Err("sealed without an acknowledged value, or with a refused one")
    } else if has_feed && seen.is_answered() && !has_event {
        Err("was decided but its feed never delivered it")
    } else {
        Ok(())
    }
}

/// Returns, for each cell, the total of its acknowledged updates and the total of those that were not refused.
fn sum_updates(schedule: &Schedule, ledger: &Ledger, cells: &[Cell], range_us: Range<u64>) -> Vec<[Total; 2]> {
    let indexes: HashMap<Cell, usize> = cells.iter().copied().zip(0..).collect();
    let mut filter = vec![0u8; FILTER_LENGTH];
    cells.iter().for_each(|cell| filter[cell.player as usize % FILTER_LENGTH] |= 1 << cell.family as u8);
    let mut totals = vec![<[Total; 2]>::default(); cells.len()];
    replay_lanes(schedule, &schedule.list_lanes(), range_us, |lane, updates| {
        for update in updates {
            if let Write::Number { cell, amount, event, .. } = update.write
                && filter[cell.player as usize % FILTER_LENGTH] >> cell.family as u8 & 1 == 1
                && let Some(&index) = indexes.get(&cell)
            {
                let affected =
                    &mut totals[index][ledger.get_outcome(lane, update.source, update.block).get_affected_bounds()];
                let cap = schedule.plan.workload.dataset.get_cap(cell.family);
                affected.iter_mut().for_each(|total| total.add_write(cell.family, cap, amount, event));
            }
        }
    });
    totals
}

fn audit_read_back(schedule: &Schedule, namer: &KeyNamer, ledger: &Ledger, read_back: &ReadBack, audit: &mut Audit) {
    let cells = ReadBack::list_cells(schedule);
    let mut lengths = read_back.values_after.iter().map(|list| list.1.len()).chain([read_back.values_before.len()]);
    if let Some(length) = lengths.find(|&length| length != cells.len()) {
        let problem = format!("the read-back has {length} values: expected {}", cells.len());
        return audit.wrong_answers.record_answer(problem);
    }
    let list_values = |index: usize| {
        read_back.values_after.iter().filter_map(move |(replica, values)| Some((replica, values[index]?)))
    };
    // The lists are distinct, so two that have the same cell are those of diverged replicas of one shard.
    if let Some(((first, _), (second, _))) =
        (0..cells.len()).find_map(|index| list_values(index).next().zip(list_values(index).nth(1)))
    {
        audit.wrong_answers.record_answer(format!("replicas {first} and {second} return different values at rest"));
    }
    let parts = replay_in_parallel(schedule, |range_us| sum_updates(schedule, ledger, &cells, range_us));
    for (index, &cell) in cells.iter().enumerate() {
        let [lower, upper] = [0, 1].map(|bound| {
            let mut total = Total::default();
            parts.iter().for_each(|part| total.merge_total(cell.family, &part[index][bound]));
            total.compute_value(cell.family, read_back.values_before[index]).min(namer.dataset.get_cap(cell.family))
        });
        audit.read_back_count += 1;
        audit.exact_read_back_count += u64::from(lower == upper);
        for (replica, value) in list_values(index) {
            if !(lower..=upper).contains(&value) {
                let key = namer.describe_cell(cell);
                audit.wrong_answers.record_answer(format!("{key} is {value} at {replica}: expected {lower}..={upper}"));
            }
        }
    }
}
