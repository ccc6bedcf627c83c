//! Paces the admin requests whose response the replica builds at once, at a cost that grows with the schema or a key.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode, ReasonCode};
use latchdb_replica::RequestId;

/// A turn starts no further report after this time.
const TURN_DURATION: Duration = Duration::from_millis(1);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);

/// Whether `request` has no effect, and goes through `ReportQueue`.
pub(crate) fn is_report(request: &AdminRequest) -> bool {
    use AdminRequest::{Explain, GetConfirmedSchema, GetJoinCatalog, GetSchema, GetStatus, PlanSchema};
    matches!(
        request,
        GetStatus { .. } | GetSchema | GetConfirmedSchema | Explain { .. } | GetJoinCatalog | PlanSchema { .. }
    )
}

/// Reports get at most half of the engine's time.
#[derive(Default)]
pub(super) struct ReportQueue {
    /// Each has its deadline.
    requests: VecDeque<(RequestId, AdminRequest, Instant)>,
    /// Those of the monitoring endpoints never expire, and run in addition to the others.
    monitoring_requests: Vec<(RequestId, AdminRequest)>,
    paused_until: Option<Instant>,
}

impl ReportQueue {
    pub fn push_request(&mut self, id: RequestId, request: AdminRequest, submitted_at: Instant, is_monitoring: bool) {
        match is_monitoring {
            true => self.monitoring_requests.push((id, request)),
            false => self.requests.push_back((id, request, submitted_at + QUEUE_TIMEOUT)),
        }
    }

    fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.monitoring_requests.is_empty()
    }

    /// Returns when `run_requests` has work.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        (!self.is_empty()).then(|| self.paused_until.unwrap_or_else(Instant::now))
    }

    /// Passes the requests of one turn to `handle_request`, or an error for each that has waited too long.
    pub fn run_requests(&mut self, mut handle_request: impl FnMut(RequestId, Result<AdminRequest, CommandError>)) {
        if self.is_empty() {
            return;
        }
        let start = Instant::now();
        if self.paused_until.is_some_and(|end| start < end) {
            return;
        }
        self.monitoring_requests.drain(..).for_each(|(id, request)| handle_request(id, Ok(request)));
        while let Some((id, request, deadline)) = self.requests.pop_front() {
            if deadline < start {
                let message = format!("the request has waited {QUEUE_TIMEOUT:?} behind other admin requests");
                handle_request(
                    id,
                    Err(CommandError::new(ErrorCode::Overloaded, message).with_reason(ReasonCode::WaitingLimit)),
                );
                continue;
            }
            handle_request(id, Ok(request));
            if start.elapsed() >= TURN_DURATION {
                break;
            }
        }
        self.paused_until = Some(start + 2 * start.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turn_runs_one_slow_report_after_refusing_the_expired_ones() {
        let (mut queue, now) = (ReportQueue::default(), Instant::now());
        queue.push_request(1, AdminRequest::GetSchema, now - 2 * QUEUE_TIMEOUT, false);
        (2..4).for_each(|id| queue.push_request(id, AdminRequest::GetSchema, now + QUEUE_TIMEOUT, false));
        let mut handled = Vec::new();
        queue.run_requests(|id, request| {
            std::thread::sleep(TURN_DURATION);
            handled.push((id, request.is_ok()));
        });
        assert_eq!(handled, [(1, false), (2, true)]);
        assert!(queue.get_next_deadline().unwrap() >= now + 4 * TURN_DURATION);
    }

    #[test]
    fn monitoring_request_never_expires_and_displaces_no_other() {
        let (mut queue, now) = (ReportQueue::default(), Instant::now());
        queue.push_request(1, AdminRequest::GetSchema, now + QUEUE_TIMEOUT, false);
        queue.push_request(2, AdminRequest::GetSchema, now - 2 * QUEUE_TIMEOUT, true);
        let mut handled = Vec::new();
        queue.run_requests(|id, request| {
            std::thread::sleep(TURN_DURATION);
            handled.push((id, request.is_ok()));
        });
        assert_eq!(handled, [(2, true), (1, true)]);
    }
}
