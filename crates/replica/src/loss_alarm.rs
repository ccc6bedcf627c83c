//! Reports the losses that hold final answers back: a restore, and streams whose logs two holders have lost.

use std::collections::BTreeSet;

use crate::alarms::Alarms;
use crate::state::ReplicatedState;

const ALARM: &str = "logs_lost";

/// Raises or clears the alarm.
pub(crate) fn check_lost_logs(state: &ReplicatedState, alarms: &mut Alarms) {
    let streams = state.list_unaccepted_losses().chain(state.get_replicator().list_unclosed_losses());
    let origins = BTreeSet::from_iter(streams.map(|descriptor| state.get_member_name(descriptor.stream.get_origin())));
    if origins.is_empty() {
        return alarms.clear_alarm(ALARM);
    }
    let description = format!(
        "two replicas have lost their logs of the streams of {}, so acknowledged updates may be lost. Final answers \
         that depend on them wait: replay those updates to open keys, and then run `latchdb replica accept-loss`",
        Vec::from_iter(origins).join(", ")
    );
    alarms.raise_alarm(ALARM, description);
}

pub(crate) fn check_restore_hold(state: &ReplicatedState, alarms: &mut Alarms) {
    const RESTORE_ALARM: &str = "restore_not_accepted";
    let description = "this cluster was restored, so updates since its backup may be lost. No further key becomes final: \
                       send those updates again, and then run `latchdb replica accept-loss`";
    match state.get_store().get_hold_release_key() {
        Some(_) => alarms.raise_alarm(RESTORE_ALARM, description.to_owned()),
        None => alarms.clear_alarm(RESTORE_ALARM),
    }
}
