//! The table of the sub-requests that validation has neither logged nor failed, and what ends each wait at its deadline.
//!
//! `retries` decides when the kinds up to `WaitKind::Owner` are validated again. The others are never validated again:
//! `unknown_names`, `awaited_rulings` and `awaited_claims` decide when they are answered.

use std::collections::VecDeque;

use latchdb_command::{CommandError, ErrorCode, NOT_FINAL, ReasonCode, Timestamp};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_stream::Scope;

use super::UpdatePipeline;
use super::awaited_claims::{UnclaimedKeys, answer_claims};
use super::awaited_rulings::answer_rulings;
use super::open_requests::SubRequest;
use super::retries::Admission;
use super::unknown_names::{CONFIRMATION_TIMEOUT, Rejection, answer_rejection};
use super::writer_routing::OWNER_TIMEOUT;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;

/// How long sealable updates wait for a replica that is behind the watermark that it has advertised.
const WATERMARK_WAIT_TIMEOUT: Micros = 200 * MILLISECOND;
/// Admission normally takes milliseconds. After this long, the client is better off at another replica.
const ADMISSION_TIMEOUT: Micros = SECOND;
const COPIES_NOT_CONFIRMED: CommandError = CommandError::new_static(
    ErrorCode::Unknown,
    "an increment with this dot is not confirmed to be on two disks yet; retry the same update",
);

pub(super) enum WaitReason {
    /// It waits for admission, for its sender's frontier, or for the decision or the backfill of a race. The value is the
    /// incomplete admission under which it would be deferred again, if that is known.
    Admission(Option<Admission>),
    /// It waits for cold keys. The value is the `compute_retry_version` of its last validation.
    Load(u64),
    /// Its keys are closed, and the last one at this timestamp.
    Finality(Scope, Timestamp),
    /// Its increments have counted, and a second record would count them twice. The value is the number of the first audit
    /// that can confirm two copies of their originals.
    Audit(u64),
    /// The writer of its increments has no available owner. The value is its error at the deadline.
    Owner(CommandError),
    Schema(Rejection),
    Ruling,
    Claims(UnclaimedKeys),
}

/// The index of a list in `WaitTable`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WaitKind {
    Admission,
    Load,
    GlobalFinality,
    RegionalFinality,
    Audit,
    Owner,
    Schema,
    Ruling,
    Claims,
}

impl WaitKind {
    const COUNT: usize = WaitKind::Claims as usize + 1;

    pub fn from_scope(scope: Scope) -> WaitKind {
        if scope == Scope::Global { WaitKind::GlobalFinality } else { WaitKind::RegionalFinality }
    }

    /// An outage fills these lists, so a run of the timers must not scan them. The others are in the order of insertion.
    fn is_ordered_by_deadline(self) -> bool {
        matches!(self, WaitKind::GlobalFinality | WaitKind::RegionalFinality)
    }
}

impl WaitReason {
    /// Returns the list and the deadline of `sub_request`.
    fn classify_wait(&self, sub_request: &SubRequest) -> (WaitKind, Micros) {
        let deadline = sub_request.deadlines.update;
        match self {
            WaitReason::Admission(_) => (WaitKind::Admission, deadline),
            WaitReason::Load(_) => (WaitKind::Load, deadline),
            WaitReason::Finality(scope, _) => (WaitKind::from_scope(*scope), deadline),
            WaitReason::Audit(_) => (WaitKind::Audit, deadline),
            WaitReason::Owner(_) => (WaitKind::Owner, deadline.min(sub_request.received_at + OWNER_TIMEOUT)),
            WaitReason::Schema(rejection) => {
                (WaitKind::Schema, deadline.min(rejection.rejected_at + CONFIRMATION_TIMEOUT))
            }
            WaitReason::Ruling => (WaitKind::Ruling, sub_request.deadlines.ruling),
            WaitReason::Claims(_) => (WaitKind::Claims, deadline),
        }
    }
}

pub(super) struct Wait {
    pub sub_request: SubRequest,
    pub reason: WaitReason,
    /// A wait for admission or for a load can end earlier: see `ValidationDelay`.
    deadline: Micros,
}

impl UpdatePipeline {
    /// Answers the sub-requests of `kinds` whose deadline has passed, and the rejections that are decided.
    pub(super) fn expire_waits(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, kinds: &[WaitKind]) {
        for &kind in kinds {
            for wait in self.waits.take_expired_waits(state, kind) {
                self.answer_wait(state, outbox, wait);
            }
        }
    }

    /// Answers without another validation. An update whose condition has not come true gets an error.
    pub(super) fn answer_wait(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, wait: Wait) {
        let (Wait { sub_request, reason, .. }, open) = (wait, &mut self.open);
        let error = match reason {
            WaitReason::Admission(_) | WaitReason::Load(_) => self.waits.validation_delay.build_error(),
            WaitReason::Finality(..) => NOT_FINAL,
            WaitReason::Audit(_) => COPIES_NOT_CONFIRMED,
            WaitReason::Owner(error) => error,
            WaitReason::Schema(rejection) => return answer_rejection(state, outbox, open, sub_request, rejection),
            WaitReason::Ruling => return answer_rulings(state, outbox, open, &sub_request),
            WaitReason::Claims(keys) => return answer_claims(state, outbox, open, &sub_request, keys),
        };
        open.fail_sub_request(state, outbox, &sub_request, &error);
    }
}

/// Why this replica cannot validate the updates that wait for admission or for a load.
#[derive(Clone, Copy, Default)]
enum ValidationDelay {
    /// It has been behind its advertised watermark for `WATERMARK_WAIT_TIMEOUT`.
    Behind,
    Unadmitted,
    #[default]
    Other,
}

impl ValidationDelay {
    /// Returns how long after its arrival such an update fails.
    fn get_timeout(self) -> Micros {
        match self {
            ValidationDelay::Behind => 0,
            ValidationDelay::Unadmitted => ADMISSION_TIMEOUT,
            ValidationDelay::Other => REQUEST_TIMEOUT,
        }
    }

    fn build_error(self) -> CommandError {
        let refuse_update = |message| CommandError::new_refused(ReasonCode::NotAdmitted, message);
        match self {
            ValidationDelay::Behind => refuse_update("this replica is behind, and accepts no updates to sealable keys"),
            ValidationDelay::Unadmitted => {
                refuse_update("this replica does not yet accept updates to sealable keys, or one that finishes a race")
            }
            ValidationDelay::Other => {
                CommandError::new(ErrorCode::Unknown, "the update cannot be validated yet; retry the same update")
            }
        }
    }
}

#[derive(Default)]
pub(super) struct WaitTable {
    lists: [VecDeque<Wait>; WaitKind::COUNT],
    behind_watermark_since: Option<Micros>,
    validation_delay: ValidationDelay,
}

impl WaitTable {
    pub fn insert_wait(&mut self, sub_request: SubRequest, reason: WaitReason) {
        let (kind, deadline) = reason.classify_wait(&sub_request);
        let list = &mut self.lists[kind as usize];
        let index = list.partition_point(|other| !kind.is_ordered_by_deadline() || other.deadline <= deadline);
        list.insert(index, Wait { sub_request, reason, deadline });
    }

    pub fn get_waits(&self, kind: WaitKind) -> &VecDeque<Wait> {
        &self.lists[kind as usize]
    }

    /// Removes the first wait of `kind` if it `is_selected`.
    pub fn pop_wait(&mut self, kind: WaitKind, is_selected: impl FnOnce(&mut Wait) -> bool) -> Option<Wait> {
        self.lists[kind as usize].pop_front_if(is_selected)
    }

    /// Removes and returns the selected waits of `kind`. Both parts keep their order.
    pub fn take_waits(&mut self, kind: WaitKind, mut is_selected: impl FnMut(&mut Wait) -> bool) -> Vec<Wait> {
        let mut waits = Vec::from(std::mem::take(&mut self.lists[kind as usize]));
        let selected = waits.extract_if(.., &mut is_selected).collect();
        self.lists[kind as usize] = waits.into();
        selected
    }

    /// Call it with the timers, before `UpdatePipeline::expire_waits`.
    pub fn update_validation_delay(&mut self, state: &ReplicatedState) {
        let (now, replicator) = (state.get_time(), state.get_replicator());
        self.behind_watermark_since =
            replicator.is_behind_announced_watermark().then(|| self.behind_watermark_since.unwrap_or(now));
        let is_admitted = replicator.list_required_scopes().all(|scope| replicator.is_admitted(scope));
        self.validation_delay = match self.behind_watermark_since {
            Some(since) if now >= since + WATERMARK_WAIT_TIMEOUT => ValidationDelay::Behind,
            None if !is_admitted => ValidationDelay::Unadmitted,
            _ => ValidationDelay::Other,
        };
    }

    fn take_expired_waits(&mut self, state: &ReplicatedState, kind: WaitKind) -> Vec<Wait> {
        let (now, timeout) = (state.get_time(), self.validation_delay.get_timeout());
        if kind.is_ordered_by_deadline() {
            return std::iter::from_fn(|| self.pop_wait(kind, |wait| now >= wait.deadline)).collect();
        }
        self.take_waits(kind, |wait| {
            now >= wait.deadline
                || match &wait.reason {
                    WaitReason::Admission(_) | WaitReason::Load(_) => wait.sub_request.is_wait_over(now, timeout),
                    WaitReason::Schema(rejection) => rejection.is_decided(state),
                    _ => false,
                }
        })
    }
}
