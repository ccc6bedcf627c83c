//! Tells a connection that the race updates of its unanswered request have their outcomes. It can then submit later finishers,
//! while the other updates of that request wait for seals or for another region.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use latchdb_command::get_keyspace;

use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::open_requests::SubRequest;

/// The keyspaces of a request that have an undecided race. Each sub-request that may finish a key in one has a reference.
pub(crate) type RaceKeyspaces = BTreeSet<Vec<u8>>;

#[derive(Default)]
pub(super) struct RaceReports {
    divided_requests: Vec<(RequestId, Weak<RaceKeyspaces>)>,
}

impl RaceReports {
    /// Call it before validation divides `sub_request`.
    pub fn watch_sub_request(&mut self, state: &ReplicatedState, sub_request: &mut SubRequest) {
        if let Some(id) = sub_request.race_report_id.take() {
            let names = BTreeSet::from_iter(sub_request.updates.iter().map(|update| get_keyspace(update.key)));
            let races = state.get_store().iter_race_keyspaces().map(str::as_bytes).filter(|name| names.contains(name));
            let keyspaces = Arc::new(races.map(<[u8]>::to_vec).collect());
            self.divided_requests.push((id, Arc::downgrade(&keyspaces)));
            sub_request.race_keyspaces = Some(keyspaces);
        }
    }

    /// A report may follow the response to its request.
    pub fn send_reports(&mut self, outbox: &mut Outbox) {
        for (id, _) in self.divided_requests.extract_if(.., |(_, keyspaces)| keyspaces.strong_count() == 0) {
            outbox.report_resolved_races(id);
        }
    }
}
