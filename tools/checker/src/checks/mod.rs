//! Runs every check on a history.
//!
//! Almost every event concerns one key, and keys are checked independently, so a large history is checked in
//! partitions. The few *shared* events (compound queries, feed pages, markers) contribute claims to several keys, and
//! their own checks run last, on what the keys' checks found.

mod appeal_windows;
mod backfill;
mod compound;
mod convergence;
mod feeds;
mod key;
mod keyspace_seal;
mod lower_bound;
mod races;
mod retirement;
mod rulings;
mod sweep;
mod upper_bound;

pub use convergence::CONVERGENCE_LIMIT_US;

use crate::claim::{ClaimCollector, KeyClaim, get_single_key};
use crate::history::Event;
use crate::record::{Record, Source};
use crate::{CheckError, Report, Schema, ranked, rules};
use backfill::AddedGroups;
use compound::CompoundQueries;
use feeds::Feeds;
pub(crate) use feeds::Firing;
use races::Winners;
use retirement::Retirements;

/// Checks `events`, which may be in any order and whose times come from one clock.
pub fn check_events(schema: &Schema, events: &[Event]) -> Result<Report, CheckError> {
    let source = Source { location_prefix: "event ".to_owned(), clock_uncertainty_us: 0 };
    let records = (0..).zip(events).map(|(position, event)| Record { event, source: &source, position });
    records.clone().try_for_each(|record| record.validate())?;
    check_records(schema, &Vec::from_iter(records))
}

/// Checks a whole history as one partition, with the events that its rules and its ranked keyspaces imply.
pub(crate) fn check_records(schema: &Schema, records: &[Record<'_>]) -> Result<Report, CheckError> {
    let implied_events = rules::list_implied_events(schema, records)?;
    let implied_records = implied_events.iter().map(|(event, cause)| Record { event, ..records[*cause] });
    let (known_records, mut report) =
        (Vec::from_iter(records.iter().copied().chain(implied_records)), Report::default());
    let mirror_events = ranked::list_implied_events(schema, &known_records, &mut report);
    let mirror_records = mirror_events.iter().map(|(event, cause)| Record { event, ..known_records[*cause] });
    let (keyed_records, shared_records): (Vec<_>, Vec<_>) =
        known_records.iter().copied().chain(mirror_records).partition(|record| get_single_key(record.event).is_some());

    rules::check_derived_keyspaces(schema, records, &mut report);
    let checker = Checker::new(schema, &shared_records);
    let claims = checker.collect_shared_claims(&mut report);
    let mut findings = checker.check_partition(keyed_records, claims);
    findings.firings.extend(ranked::check_ranks(schema, &known_records, &mut report));
    Ok(Report { event_count: records.len() as u64, ..checker.finish_report(report, vec![findings]) })
}

/// The result of checking some keys.
#[derive(Default)]
pub(crate) struct Findings {
    report: Report,
    firings: Vec<Firing>,
    winners: Winners,
    /// The intervals of the updates that can postpone a convergence deadline.
    update_intervals: Vec<(u64, u64)>,
}

/// Call `collect_shared_claims`, then `check_partition` for each partition, and then `finish_report`.
pub(crate) struct Checker<'a> {
    schema: &'a Schema,
    shared_records: &'a [Record<'a>],
    compound_queries: CompoundQueries<'a>,
    feeds: Feeds<'a>,
    retirements: Retirements<'a>,
}

impl<'a> Checker<'a> {
    pub fn new(schema: &'a Schema, shared_records: &'a [Record<'a>]) -> Checker<'a> {
        Checker {
            schema,
            shared_records,
            compound_queries: CompoundQueries::new(shared_records),
            feeds: Feeds::new(shared_records),
            retirements: Retirements::new(schema, shared_records),
        }
    }

    pub fn collect_shared_claims(&self, report: &mut Report) -> Vec<KeyClaim<'_>> {
        let mut collector = ClaimCollector { schema: self.schema, claims: Vec::new(), report };
        self.compound_queries.collect_claims(&mut collector);
        self.feeds.collect_claims(&mut collector);
        collector.claims
    }

    /// `records` and `shared_claims` must hold everything that concerns their keys.
    pub fn check_partition<'p>(&'p self, records: Vec<Record<'p>>, shared_claims: Vec<KeyClaim<'p>>) -> Findings {
        let mut findings = Findings::default();
        findings.report.event_count = records.len() as u64;
        findings.update_intervals = convergence::merge_update_intervals(&records);
        let implied_seals = appeal_windows::list_implied_seals(self.schema, &records);
        let mut collector = ClaimCollector { schema: self.schema, claims: shared_claims, report: &mut findings.report };
        implied_seals.iter().for_each(|(event, fill)| collector.add_record(Record { event, ..*fill }));
        for record in records {
            collector.add_record(record);
            self.retirements.check_record(record, collector.report);
        }

        keyspace_seal::add_keyspace_seals(self.shared_records, &mut collector);
        let mut claims = collector.claims;
        findings.winners.add_acknowledged_keys(self.schema, &claims);
        claims.sort_by_key(|claim| (claim.key, claim.record.get_start_us()));
        for key_claims in claims.chunk_by_mut(|left, right| left.key == right.key) {
            if let Some(keyspace) = self.schema.find_keyspace_of(key_claims[0].key) {
                let needs_firings = self.feeds.has_finished_scan() || self.retirements.has_attempts();
                let firings = key::check_key(keyspace, key_claims, &mut findings.report);
                findings.firings.extend(firings.into_iter().filter(|_| needs_firings));
            }
        }
        findings
    }

    pub fn finish_report(&self, mut report: Report, partitions: Vec<Findings>) -> Report {
        let (mut firings, mut update_intervals, mut winners) = (Vec::new(), Vec::new(), Winners::default());
        for findings in partitions {
            report.merge(findings.report);
            firings.extend(findings.firings);
            winners.merge(findings.winners);
            update_intervals.extend(findings.update_intervals);
        }
        report.event_count += self.shared_records.len() as u64;
        for &record in self.shared_records {
            self.retirements.check_record(record, &mut report);
        }
        self.compound_queries.check_answers(&mut report);
        self.feeds.check_event_ids(&mut report);
        let added_groups = AddedGroups::new(self.shared_records);
        self.feeds.check_old_events(&firings, &added_groups, &mut report);
        winners.check_positions(self.schema, self.shared_records, &mut report);
        let possible_winners = winners.add_hidden_keys(self.schema, &firings, &added_groups, &self.retirements);
        firings.retain(|firing| added_groups.is_required(firing) && !winners.may_have_lost(self.schema, firing));
        firings.retain(|firing| !possible_winners.may_have_lost(self.schema, firing));
        firings.iter().for_each(|firing| self.retirements.check_firing(firing, &mut report));
        firings.retain(|firing| !self.retirements.may_be_removed(firing));
        self.feeds.check_completeness(&firings, &mut report);
        convergence::check_convergence(self.shared_records, update_intervals, &mut report);
        report
    }
}
