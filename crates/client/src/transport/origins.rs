//! The replicas that own streams. An update that is sent to one of them is not forwarded.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_protocol::{BatchReply, BatchRequest};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{AttemptResult, Route};

/// About as long as the replacement of an origin takes. An outdated list only costs a hop.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const LEARNER_RANK: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct OriginList {
    /// The first logs the updates of the replica that was asked.
    names: Vec<String>,
    /// Gives each client its own order of replicas, so that the clients of a failed one do not all move to the same.
    hasher: RandomState,
    requested_at: Option<Instant>,
    reply_receiver: Option<oneshot::Receiver<AttemptResult>>,
}

impl OriginList {
    /// Takes the reply to the last request if it has arrived, and asks the replica of `route` again when that is due.
    pub(super) fn refresh_names(&mut self, route: &Route, now: Instant) {
        if let Some(Ok(Ok(BatchReply::Admin(AdminResponse::Origins(names))))) =
            self.reply_receiver.as_mut().map(oneshot::Receiver::try_recv)
        {
            self.names = names;
        }
        if self.requested_at.is_none_or(|requested_at| now >= requested_at + REFRESH_INTERVAL) {
            self.requested_at = Some(now);
            self.reply_receiver =
                Some(route.connection.send_request(&BatchRequest::Admin(AdminRequest::ListOrigins), None));
        }
    }

    /// Ranks `route` for an update. Lower is better, and all learners are equal.
    pub(super) fn rank_route(&self, route: &Route) -> u64 {
        let name = &route.get_identity().name;
        match self.names.iter().position(|origin| origin == name) {
            Some(0) => 0,
            Some(_) => self.hasher.hash_one(name).clamp(1, LEARNER_RANK - 1),
            None => LEARNER_RANK,
        }
    }

    /// Ranks `route` as a substitute for the preferred replica. Lower is better. Origins have the least time for queries.
    pub(super) fn rank_substitute(&self, route: &Route) -> (bool, u64) {
        let name = &route.get_identity().name;
        (self.names.contains(name), self.hasher.hash_one(name))
    }
}
