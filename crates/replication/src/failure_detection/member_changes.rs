//! Shortens an origin's report of the members to those that it has heard from since its last report to the same learner.
//!
//! An origin probes a fixed number of members per second, so the size of such a report does not depend on the region.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::failure_detection::detector::MemberReport;
use crate::view::ClusterView;

/// Identifies a report by the process that has built it, and the time on that process's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportVersion {
    incarnation: u64,
    built_at: Micros,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberChanges {
    /// Without it, `changed` is the whole report.
    base: Option<ReportVersion>,
    version: ReportVersion,
    changed: Vec<MemberReport>,
    omitted: Vec<ReplicaId>,
}

impl MemberChanges {
    /// `base` is the report that the learner has.
    pub(crate) fn new(view: &ClusterView, base: ReportVersion) -> MemberChanges {
        let version = ReportVersion { incarnation: view.status.incarnation, built_at: view.now };
        let base = Some(base).filter(|base| base.incarnation == version.incarnation);
        let (mut changed, mut omitted) = (Vec::new(), Vec::new());
        for peer in view.list_local_peers() {
            match view.detector.build_report(peer, view.now) {
                Some(_) if base.is_some_and(|base| view.detector.get_change_time(peer) < base.built_at) => {}
                Some(report) => changed.push(report),
                None => omitted.push(peer),
            }
        }
        MemberChanges { base, version, changed, omitted }
    }
}

/// The last whole report at a learner.
#[derive(Default)]
pub(crate) struct ReportCache {
    version: ReportVersion,
    reports: BTreeMap<ReplicaId, MemberReport>,
}

impl ReportCache {
    pub fn get_version(&self) -> ReportVersion {
        self.version
    }

    /// Returns the whole report, unless `changes` are outdated or follow a report that is no longer here.
    pub fn apply_changes(&mut self, changes: MemberChanges) -> Option<impl Iterator<Item = &MemberReport>> {
        let MemberChanges { base, version, changed, omitted } = changes;
        match base {
            None => self.reports.clear(),
            Some(base)
                if base.incarnation == self.version.incarnation
                    && (base.built_at..version.built_at).contains(&self.version.built_at) =>
            {
                self.reports.values_mut().for_each(|report| report.add_age(version.built_at - self.version.built_at));
            }
            Some(_) => return None,
        }
        self.version = version;
        self.reports.extend(changed.into_iter().map(|report| (report.get_replica(), report)));
        for member in &omitted {
            self.reports.remove(member);
        }
        Some(self.reports.values())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::clock::{MILLISECOND, SECOND};
    use crate::failure_detection::detector::ProbeTarget;
    use crate::failure_detection::health::PeerStatus;
    use crate::replicator::testing::build_view;
    use crate::view::Random;

    #[test]
    fn changes_yield_the_whole_report_despite_lost_and_reordered_replies() {
        let (mut view, mut cache, mut random) = (build_view(&[8]), ReportCache::default(), Random::seed_from_u64(0));
        let (mut replies, mut shortened_count) = (Vec::new(), 0);
        for step in 0..10_000 {
            view.now += random.random_range(0..3) * 20 * MILLISECOND;
            let (now, replica) = (view.now, ReplicaId(random.random_range(2..8)));
            let status = PeerStatus { incarnation: 1, joined_bytes: step, ..PeerStatus::default() };
            view.detector.poll_probe(&ProbeTarget { replica, interval: SECOND, lease: SECOND }, now, &mut random);
            match random.random_range(0..20) {
                0 => view.detector.handle_disconnect(replica, now),
                1 => view.detector.handle_restart(replica, now),
                2 => view.detector.handle_local_stall(SECOND, now),
                3 => view.status.incarnation += 1,
                4..12 => view.detector.handle_reply(replica, now, status, now),
                _ => {}
            }
            let whole_report = view.detector.build_reports(view.list_local_peers(), now);
            replies.push((MemberChanges::new(&view, cache.get_version()), whole_report));
            if replies.len() > 2 {
                let (changes, expected) = replies.remove(random.random_range(0..replies.len()));
                let is_shortened = changes.changed.len() < expected.len();
                if random.random_bool(0.8)
                    && let Some(reports) = cache.apply_changes(changes)
                {
                    assert_eq!(Vec::from_iter(reports.cloned()), expected);
                    shortened_count += usize::from(is_shortened);
                }
            }
        }
        assert!(shortened_count > 1000, "{shortened_count} reports were shortened");
    }
}
