//! Checks that digests become equal within 10 s of the last heal and update.
//!
//! Updates, retirements and faults make the cluster *busy*. After each `Quiesce`, the digests must become equal, and
//! stay equal, in the first quiet period that is long enough.

use std::collections::BTreeMap;

use crate::history::{Digest, Event, Outcome, Update};
use crate::record::Record;
use crate::{Check, Report};

/// The time that G2 allows for convergence.
pub const CONVERGENCE_LIMIT_US: u64 = 10_000_000;

/// Busy intervals that are closer than this are merged, which bounds their number.
const MIN_QUIET_PERIOD_US: u64 = 1_000;

type Interval = (u64, u64);

pub(super) fn merge_update_intervals(records: &[Record]) -> Vec<Interval> {
    let is_update = |record: &&Record| {
        matches!(record.event, Event::Update(Update { outcome: Outcome::Acknowledged | Outcome::Unknown(_), .. }))
    };
    merge_intervals(records.iter().filter(is_update).map(Record::get_interval).collect())
}

fn merge_intervals(mut intervals: Vec<Interval>) -> Vec<Interval> {
    intervals.sort_unstable();
    intervals.dedup_by(|next, merged| {
        let is_adjacent = next.0 <= merged.1.saturating_add(MIN_QUIET_PERIOD_US);
        if is_adjacent {
            merged.1 = merged.1.max(next.1);
        }
        is_adjacent
    });
    intervals.shrink_to_fit();
    intervals
}

pub(super) fn check_convergence(shared_records: &[Record], mut busy_intervals: Vec<Interval>, report: &mut Report) {
    let mut markers: Vec<Record> =
        shared_records.iter().copied().filter(|record| !matches!(record.event, Event::Query(_))).collect();
    markers.sort_by_key(|record| record.get_interval().1);
    // A fault that never ends is reported at the `Quiesce`, so that a missing `Heal` cannot disable the check.
    let mut next_heal_us = u64::MAX;
    for record in markers.iter().rev() {
        match *record.event {
            Event::Heal { time_us } => next_heal_us = time_us,
            Event::Fault { time_us, .. } => busy_intervals.push((time_us, next_heal_us)),
            _ => {}
        }
        if matches!(
            record.event,
            Event::Heal { .. } | Event::Retirement(_) | Event::GroupAddition(_) | Event::KeyspaceSeal(_)
        ) {
            busy_intervals.push(record.get_interval());
        }
    }
    let busy_intervals = merge_intervals(busy_intervals);
    let skew_us = markers.iter().map(|record| record.source.clock_uncertainty_us).max().unwrap_or(0).saturating_mul(2);

    for &record in &markers {
        if let Event::Quiesce { time_us, replicas } = record.event {
            let check = QuiesceCheck { quiesce: record, replicas, markers: &markers, skew_us };
            check.check_quiet_periods(*time_us, &busy_intervals, report);
        }
    }
}

struct QuiesceCheck<'m, 'a> {
    quiesce: Record<'a>,
    replicas: &'a [String],
    /// In order of completion.
    markers: &'m [Record<'a>],
    /// The largest difference between two clocks.
    skew_us: u64,
}

impl<'a> QuiesceCheck<'_, 'a> {
    fn check_quiet_periods(&self, quiesce_us: u64, busy_intervals: &[Interval], report: &mut Report) {
        report.count_observation(Check::DigestsConverge);
        let mut start_us = quiesce_us;
        let later_intervals = busy_intervals.iter().filter(|&&(_, end_us)| end_us >= quiesce_us);
        for &(busy_start_us, busy_end_us) in later_intervals.chain([&(u64::MAX, u64::MAX)]) {
            let deadline_us = start_us.saturating_add(CONVERGENCE_LIMIT_US).saturating_add(self.skew_us);
            let (equal_since_us, last_digests) = self.replay_digests(start_us, busy_start_us);
            let outcome = match equal_since_us {
                Some(equal_us) if equal_us <= deadline_us => {
                    return report.convergence_times_us.push(equal_us.saturating_sub(start_us));
                }
                _ if busy_start_us <= deadline_us && busy_end_us != u64::MAX => {
                    start_us = start_us.max(busy_end_us);
                    continue;
                }
                _ if busy_start_us <= deadline_us => "a fault was never followed by a heal".to_owned(),
                Some(equal_us) => format!("the digests were equal only after {} us", equal_us - start_us),
                None if last_digests.len() < self.replicas.len() => {
                    let missing: Vec<_> =
                        self.replicas.iter().filter(|name| !last_digests.contains_key(&name[..])).collect();
                    format!("replicas {missing:?} reported no digest")
                }
                None => "the last digests differ".to_owned(),
            };
            let mut evidence = vec![self.quiesce.to_evidence("quiesce")];
            evidence.extend(last_digests.values().map(|(_, record)| record.to_evidence("last digest")));
            let message = format!("in the quiet period that began at {start_us} us, {outcome}");
            return report.add_violation(Check::DigestsConverge, message, evidence);
        }
    }

    /// Returns the time since which all digests of a quiet period were equal, and each replica's last digest.
    fn replay_digests(&self, start_us: u64, end_us: u64) -> (Option<u64>, BTreeMap<&'a str, (&'a str, Record<'a>)>) {
        let mut last_digests = BTreeMap::new();
        let mut equal_since_us = None;
        for &record in self.markers {
            if let Event::Digest(Digest { replica, complete_us, digest, .. }) = record.event
                && (start_us.saturating_sub(self.skew_us)..end_us.saturating_sub(self.skew_us)).contains(complete_us)
                && self.replicas.contains(replica)
            {
                last_digests.insert(replica.as_str(), (digest.as_str(), record));
                let are_equal = last_digests.len() == self.replicas.len()
                    && last_digests.values().all(|(other, _)| other == digest);
                equal_since_us = equal_since_us.or(Some(*complete_us)).filter(|_| are_equal);
            }
        }
        (equal_since_us, last_digests)
    }
}
