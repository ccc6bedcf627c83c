//! An origin that has applied an update receives it again, while disks are lost without notice.
//!
//! The original is on disks 1 and 2, and the origin has disk 0. No protocol can keep a disk from being lost just after its
//! last report. The invariant is therefore the one that holds for a new update: two disks have had an acknowledged update at
//! some time after its request arrived. An increment also has at most one record.
//!
//! A redelivered win can be acknowledged by either rule. Its auditor may be a member of another region, which reports nothing
//! missing while it has not applied the original.

use crate::explorer::{Model, Scenario, Search, Violation};

const DISK_COUNT: usize = 4;
const ORIGIN: usize = 0;
const MAX_AUDIT_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    /// An increment waits for an audit that began after its arrival. Any other update is logged again.
    Sound,
    /// The rule of release 0.2.0: a repetition is dropped while no loss has been detected.
    TrustUndetectedLoss,
    TrustEarlierAudit,
    AcceptEarlierReport,
    AcknowledgeBeforeMirror,
    LogIncrementAgain,
    AuditBeforeOriginalIsApplied,
}

/// Each set has one bit for each disk.
#[derive(Clone, Copy, Default, Hash)]
struct State {
    lost_disks: u8,
    is_loss_detected: bool,
    /// The disks with the original, and those with a second record.
    original_disks: u8,
    repetition_disks: u8,
    has_request: bool,
    /// The disks that have had the update since the request arrived.
    witness_disks: u8,
    /// The number of the running audit, and the disks that have reported the original to it.
    audit_number: u8,
    reported_disks: u8,
    /// The number of the first audit after the arrival.
    requested_number: u8,
    /// For each disk, the audit that its last report of the original answers.
    report_numbers: [u8; DISK_COUNT],
    is_acknowledged: bool,
    /// Whether the auditor has applied the original, and whether it had when the running audit began.
    is_applied_by_auditor: bool,
    is_original_audited: bool,
    /// Whether the auditor has chosen `requested_number`.
    is_audit_requested: bool,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    LoseDisk {
        disk: usize,
    },
    DetectLoss,
    ReceiveRequest,
    LogRepetition {
        disk: usize,
    },
    ApplyAtAuditor,
    RequestAudit,
    BeginAudit,
    SendReport {
        disk: usize,
    },
    ReceiveReport {
        disk: usize,
    },
    /// The origin has the original in memory, so it can supply a copy or a checkpoint.
    CopyOriginal {
        disk: usize,
    },
    Acknowledge,
}

#[derive(Clone, Copy, PartialEq)]
enum UpdateKind {
    Idempotent,
    Increment,
    RedeliveredWin,
}

struct Repetitions {
    variant: Variant,
    kind: UpdateKind,
}

impl Repetitions {
    fn is_logged_again(&self) -> bool {
        self.kind != UpdateKind::Increment || self.variant == Variant::LogIncrementAgain
    }

    fn can_acknowledge(&self, state: &State) -> bool {
        let mirror_count = state.repetition_disks.count_ones().saturating_sub(1);
        let is_audit_passed =
            state.audit_number > 0 && !state.is_original_audited || state.reported_disks.count_ones() >= 2;
        let is_audit_requested = state.is_audit_requested && state.audit_number >= state.requested_number;
        match self.variant {
            Variant::TrustUndetectedLoss if !state.is_loss_detected => true,
            Variant::AcknowledgeBeforeMirror => state.repetition_disks != 0,
            _ if mirror_count > 0 => true,
            _ if self.kind == UpdateKind::Idempotent => false,
            Variant::TrustEarlierAudit => is_audit_passed,
            _ => is_audit_passed && is_audit_requested,
        }
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, mut state: State, action: Action) -> Option<State> {
        let exists = |disk: usize| state.lost_disks & 1 << disk == 0;
        match action {
            Action::LoseDisk { disk } if disk != ORIGIN => state.lost_disks |= 1 << disk,
            Action::DetectLoss if state.lost_disks != 0 => state.is_loss_detected = true,
            Action::ReceiveRequest if !state.has_request => state.has_request = true,
            Action::ApplyAtAuditor if !state.is_applied_by_auditor => state.is_applied_by_auditor = true,
            Action::RequestAudit
                if state.has_request
                    && !state.is_audit_requested
                    && (state.is_applied_by_auditor || self.variant == Variant::AuditBeforeOriginalIsApplied) =>
            {
                (state.is_audit_requested, state.requested_number) = (true, state.audit_number + 1);
            }
            Action::LogRepetition { disk }
                if state.has_request
                    && self.is_logged_again()
                    && exists(disk)
                    && (disk == ORIGIN || state.repetition_disks != 0) =>
            {
                state.repetition_disks |= 1 << disk;
            }
            Action::BeginAudit if state.audit_number < MAX_AUDIT_COUNT => {
                (state.audit_number, state.reported_disks) = (state.audit_number + 1, 0);
                state.is_original_audited = state.is_applied_by_auditor;
            }
            Action::SendReport { disk } if exists(disk) && state.original_disks & 1 << disk != 0 => {
                state.report_numbers[disk] = state.audit_number;
            }
            Action::ReceiveReport { disk }
                if state.report_numbers[disk] > 0
                    && (state.report_numbers[disk] == state.audit_number
                        || self.variant == Variant::AcceptEarlierReport) =>
            {
                state.reported_disks |= 1 << disk;
            }
            Action::CopyOriginal { disk } if exists(disk) && state.audit_number > 0 => {
                state.original_disks |= 1 << disk
            }
            Action::Acknowledge if state.has_request && self.can_acknowledge(&state) => state.is_acknowledged = true,
            _ => return None,
        }
        if state.has_request {
            state.witness_disks |= (state.original_disks | state.repetition_disks) & !state.lost_disks;
        }
        Some(state)
    }
}

impl Model for Repetitions {
    type State = State;
    type Action = Action;

    fn build_initial_state(&self) -> State {
        State {
            original_disks: 0b110,
            is_applied_by_auditor: self.kind != UpdateKind::RedeliveredWin,
            ..State::default()
        }
    }

    fn list_transitions(&self, state: &State) -> Vec<(Action, State)> {
        use Action::*;
        let disk_actions = (0..DISK_COUNT).flat_map(|disk| {
            [
                LoseDisk { disk },
                LogRepetition { disk },
                SendReport { disk },
                ReceiveReport { disk },
                CopyOriginal { disk },
            ]
        });
        let actions = [DetectLoss, ReceiveRequest, ApplyAtAuditor, RequestAudit, BeginAudit, Acknowledge]
            .into_iter()
            .chain(disk_actions);
        actions.filter_map(|action| Some((action, self.apply_action(*state, action)?))).collect()
    }

    fn find_violation(&self, state: &State) -> Option<Violation> {
        if state.is_acknowledged && state.witness_disks.count_ones() < 2 {
            Some("an acknowledged repetition was not on two disks after its arrival")
        } else {
            (self.kind == UpdateKind::Increment && state.repetition_disks != 0).then_some("an increment counts twice")
        }
    }

    fn is_goal_state(&self, state: &State) -> bool {
        state.is_acknowledged && state.witness_disks & 0b110 == 0
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    use UpdateKind::*;
    use Variant::*;
    let build_model = |variant, kind| Repetitions { variant, kind };
    let mut scenarios = vec![
        Scenario::expect_safety("idempotent_update", build_model(Sound, Idempotent), Search::Exhaustive),
        Scenario::expect_safety("increment", build_model(Sound, Increment), Search::Exhaustive),
        Scenario::expect_safety("redelivered_win", build_model(Sound, RedeliveredWin), Search::Exhaustive),
    ];
    let mutants = [
        (TrustUndetectedLoss, Idempotent),
        (AcknowledgeBeforeMirror, Idempotent),
        (TrustEarlierAudit, Increment),
        (AcceptEarlierReport, Increment),
        (LogIncrementAgain, Increment),
        (AuditBeforeOriginalIsApplied, RedeliveredWin),
    ];
    scenarios.extend(mutants.map(|(variant, kind)| Scenario::expect_violation(variant, build_model(variant, kind))));
    scenarios
}
