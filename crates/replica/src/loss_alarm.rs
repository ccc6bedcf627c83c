//! Reports streams whose logs two holders have lost.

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
