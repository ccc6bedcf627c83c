//! Reports the losses that hold final answers back: a restore, and streams whose logs two holders have lost.

use std::collections::BTreeSet;

use latchdb_command::StreamId;
use latchdb_replication::Micros;

use crate::monitoring::alarms::Alarms;
use crate::monitoring::status::list_unreachable_members;
use crate::outbox::Outbox;
use crate::state::{LOSS_REPORT_LIFETIME, ReplicatedState};
use crate::wire::PeerMessage;

const ALARM: &str = "logs_lost";
const REPORT_INTERVAL: Micros = LOSS_REPORT_LIFETIME / 4;

/// Only the holders of a stream notice that its logs are lost, and its `Close` may have to wait for an absent member.
#[derive(Default)]
pub(crate) struct LossReporter {
    next_report_at: Micros,
}

impl LossReporter {
    pub fn run_timers(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        let streams = Vec::from_iter(state.get_replicator().list_unclosed_losses().map(|descriptor| descriptor.stream));
        if !streams.is_empty() && state.get_time() >= self.next_report_at {
            self.next_report_at = state.get_time() + REPORT_INTERVAL;
            let peers = state.get_membership().list_members().filter(|&member| member != state.get_id());
            outbox.multicast_message(state, peers.collect(), &PeerMessage::ReportUnclosedLosses(streams));
        }
    }
}

/// Returns the streams that the alarm concerns.
pub(crate) fn list_lost_streams(state: &ReplicatedState) -> impl Iterator<Item = StreamId> {
    state.list_unaccepted_losses().map(|descriptor| descriptor.stream).chain(state.list_unclosed_losses())
}

/// Returns the name of each origin of `streams` once.
pub(crate) fn list_origin_names(state: &ReplicatedState, streams: impl Iterator<Item = StreamId>) -> Vec<String> {
    let names = BTreeSet::from_iter(streams.map(|stream| state.get_member_name(stream.get_origin())));
    names.into_iter().map(str::to_owned).collect()
}

/// Returns the names of the unreachable members, if a lossy `Close` may be waiting for their votes.
pub(crate) fn list_members_blocking_close(state: &ReplicatedState) -> Vec<String> {
    if state.is_loss_suspected() { list_unreachable_members(state) } else { Vec::new() }
}

/// Raises or clears the alarm.
pub(crate) fn check_lost_logs(state: &ReplicatedState, alarms: &mut Alarms) {
    let origins = list_origin_names(state, list_lost_streams(state));
    if origins.is_empty() {
        return alarms.clear_alarm(ALARM);
    }
    let mut description = format!(
        "at least two replicas have lost their logs, or were declared destroyed, so acknowledged updates in the streams \
         of {} may be lost. Final answers that depend on them wait: replay those updates, and then run \
         `latchdb replica accept-loss`",
        origins.join(", ")
    );
    let unreachable_names = list_members_blocking_close(state).join(", ");
    if !unreachable_names.is_empty() {
        description += &format!(
            ". Closed keys accept the replay only once every member has answered: first start {unreachable_names}, or \
             declare them destroyed"
        );
    }
    alarms.raise_alarm(ALARM, description);
}

pub(crate) fn check_rollback(state: &ReplicatedState, alarms: &mut Alarms) {
    if let Some((peer, stream)) = state.get_rollback_evidence() {
        let [peer, origin] = [peer, stream.get_origin()].map(|replica| state.get_member_name(replica));
        let description = format!(
            "{peer} has updates of {origin} that the holders of their stream have dropped: two disks were rolled back. \
             The two sides cannot converge. Stop the clients, back up at {peer} with --allow-incomplete, and restore that"
        );
        alarms.raise_alarm("disks_rolled_back", description);
    }
}

pub(crate) fn check_restore_suspension(state: &ReplicatedState, alarms: &mut Alarms) {
    const RESTORE_ALARM: &str = "restore_not_accepted";
    let description = "this cluster was restored, so updates since its backup may be lost. No further key becomes final: \
                       send those updates again, and then run `latchdb replica accept-loss`";
    match state.get_store().get_suspension_release_key() {
        Some(_) => alarms.raise_alarm(RESTORE_ALARM, description.to_owned()),
        None => alarms.clear_alarm(RESTORE_ALARM),
    }
}
