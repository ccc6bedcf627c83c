//! Replaces an incarnation whose streams could not reveal a rollback of the disk.
//!
//! That takes a `ProcessTag` which no earlier copy of the disk has. An incarnation has none if it follows a failed write, and
//! that of a deposit is in every copy from after the stop. A new incarnation ends the streams of the old one, so it is taken only
//! while their holders work. One may have failed unnoticed, so the process still counts in a quorum of two on their `Close`.

use latchdb_command::ReplicaId;
use latchdb_stream::{LogId, ProcessTag};
use rand::RngExt;

use super::Replicator;
use crate::clock::{Micros, SECOND};
use crate::message::Message;

/// Separates the renewals of two failure groups, so that the streams of the first are closed before the second.
const RENEWAL_INTERVAL: Micros = SECOND;

#[derive(Default)]
pub(super) struct IncarnationRenewal {
    /// The incarnation that this process has taken from a deposit.
    pub reserved_incarnation: Option<u64>,
    /// Since when a renewal has been needed and possible.
    possible_since: Option<Micros>,
    /// The tag of the next incarnation, until the caller has tried to store it.
    pub unstored_tag: Option<ProcessTag>,
}

impl Replicator {
    fn is_renewal_due(&self) -> bool {
        let (view, incarnation) = (&self.view, self.view.status.incarnation);
        let is_working = |replica: ReplicaId| {
            view.get_live_status(replica)
                .is_some_and(|status| status.can_vote && status.has_two_copies && !status.is_leaving)
        };
        (self.renewal.reserved_incarnation == Some(incarnation) || ProcessTag::from_incarnation(incarnation).is_none())
            && is_working(view.replica)
            // The first sync of the log may write the same file.
            && self.outbox.get_sync_progress().1 > 0
            && view.membership.is_majority(view.region, |member| member != view.replica && is_working(member))
            && self.closer.list_open_streams().flat_map(|open| open.list_replicas()).all(is_working)
    }

    pub(super) fn begin_renewal(&mut self) {
        let (now, is_due) = (self.view.now, self.renewal.unstored_tag.is_none() && self.is_renewal_due());
        self.renewal.possible_since = is_due.then(|| self.renewal.possible_since.unwrap_or(now));
        let rank = self.view.membership.get_failure_group(self.view.replica) as u64;
        if self.renewal.possible_since.is_some_and(|since| now >= since + (rank + 1) * RENEWAL_INTERVAL) {
            self.renewal.unstored_tag = Some(ProcessTag::from_random_bits(self.random.random()));
        }
    }

    pub(super) fn finish_renewal(&mut self, is_tag_stored: bool) {
        if let Some(tag) = self.renewal.unstored_tag.take().filter(|_| is_tag_stored && self.is_renewal_due()) {
            self.disk.history.add_process(tag);
            self.origin.abandon_stream();
            let previous = self.view.status.incarnation;
            self.view.status.incarnation = LogId::from_incarnation(previous).create_tagged_incarnation(tag);
            self.view.last_renewal = Some([previous, self.view.status.incarnation]);
            self.outbox.multicast_message(self.view.list_local_peers().collect(), Message::RequestProbe);
        }
    }
}
