//! The state that the tasks of a run share. Unless named otherwise, times count from the start of the warm-up.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;

use crate::coordination::Clock;
use crate::history::History;
use crate::model::{Bounds, Finding, Ledger, Observations, WrongAnswers};
use crate::report::Measurements;
use crate::router::Router;
use crate::workload::{Cell, KeyNamer, Schedule, SeriesKind, Workload};

/// How far the upper bounds run ahead of the clock. A smaller lead makes them tighter.
const MODEL_LEAD_US: u64 = 200_000;
const MODEL_STEP_US: u64 = 20_000;
/// The updates per second that one thread adds to the bounds.
const MODEL_THREAD_RATE: u64 = 6_000_000;
/// Added to the estimated clock errors before an answer is judged to precede its cause.
const CLOCK_MARGIN_US: u64 = 25_000;

#[derive(Default)]
pub(super) struct Records {
    pub measurements: Measurements,
    pub ledger: Ledger,
    pub observations: Observations,
    pub wrong_answers: WrongAnswers,
}

impl Records {
    pub fn new(workload: &Workload) -> Records {
        Records { measurements: Measurements::new(workload), ..Records::default() }
    }
}

pub(super) struct Context {
    pub schedule: Schedule,
    pub namer: KeyNamer,
    pub router: Router,
    pub bounds: Bounds,
    /// `bounds` includes every update that is scheduled before this time.
    pub modelled_until_us: watch::Sender<u64>,
    pub clock: Clock,
    /// The start of the warm-up on `clock`.
    pub start_us: u64,
    pub history: Arc<History>,
    /// By source and destination region.
    pub one_way_delays_us: Vec<Vec<u64>>,
    pub send_interval_us: u64,
    pub answer_timeout: Duration,
    /// With `--retry`, the time from which no update is submitted again.
    pub retry_deadline_us: Option<u64>,
    pub records: Mutex<Records>,
}

impl Context {
    pub fn get_elapsed_us(&self) -> u64 {
        self.convert_clock_time(self.clock.get_time_us())
    }

    pub fn convert_clock_time(&self, clock_time_us: u64) -> u64 {
        clock_time_us.saturating_sub(self.start_us)
    }

    pub fn get_end_us(&self) -> u64 {
        self.schedule.plan.workload.get_end_us()
    }

    pub fn may_retry(&self) -> bool {
        self.retry_deadline_us.is_some_and(|deadline_us| self.get_elapsed_us() < deadline_us)
    }

    /// Returns the duration until `lead_us` before `time_us`.
    pub fn get_duration_until(&self, time_us: u64, lead_us: u64) -> Duration {
        self.clock.get_duration_until(self.start_us + time_us - lead_us)
    }

    pub fn lock_records(&self) -> MutexGuard<'_, Records> {
        self.records.lock().expect("a generator task panicked")
    }

    pub fn record_wrong_answer(&self, subject: &str, replica: &str, problem: &str) {
        let elapsed_s = self.get_elapsed_us() as f64 / 1e6;
        self.lock_records().wrong_answers.record_answer(format!("{subject} {problem} ({replica}, {elapsed_s:.3} s)"));
    }

    /// Adds every generator's updates to the bounds shortly before they are due. Blocks until the run ends.
    pub fn advance_model(&self) {
        let workload = &self.schedule.plan.workload;
        let thread_count =
            1 + (workload.family_rates.iter().sum::<u64>() + workload.burst.get_rate()) / MODEL_THREAD_RATE;
        for start_us in (0..self.get_end_us()).step_by(MODEL_STEP_US as usize) {
            std::thread::sleep(self.get_duration_until(start_us, MODEL_LEAD_US));
            let get_boundary_us = |part: u64| start_us + MODEL_STEP_US * part / thread_count;
            let add_part =
                |part| self.bounds.add_updates(&self.schedule, get_boundary_us(part)..get_boundary_us(part + 1));
            std::thread::scope(|scope| {
                (1..thread_count).for_each(|part| drop(scope.spawn(move || add_part(part))));
                add_part(0);
            });
            self.modelled_until_us.send_replace(start_us + MODEL_STEP_US);
        }
    }

    /// Returns the upper bound of `cell` if no generator can yet have raised it to `threshold`.
    pub async fn refute_threshold(&self, cell: Cell, threshold: u64) -> Option<u64> {
        let find_refutation = || self.bounds.get_upper_bound(cell).filter(|&upper| upper < threshold);
        find_refutation()?;
        let required_us = self.get_latest_elapsed_us().min(self.get_end_us());
        // The sender lives as long as `self`, so the wait cannot fail.
        drop(self.modelled_until_us.subscribe().wait_for(|&modelled_us| modelled_us >= required_us).await);
        find_refutation()
    }

    /// Checks what is known about a probe or round before the outcomes of its updates are.
    pub fn verify_finding(&self, kind: SeriesKind, number: u64, finding: Finding, replica: &str) {
        let series = self.schedule.get_series(kind);
        let (scheduled_us, _) = series.locate_deciding_update(number);
        if scheduled_us > self.get_latest_elapsed_us().min(self.get_end_us()) {
            let problem = format!("is {finding:?} before its deciding update at {:.3} s", scheduled_us as f64 / 1e6);
            self.record_wrong_answer(&self.namer.describe_series_key(kind, number), replica, &problem);
        }
    }

    /// Returns the latest time that any generator's clock may show now.
    fn get_latest_elapsed_us(&self) -> u64 {
        self.get_elapsed_us() + 2 * self.clock.get_error().estimate_us + CLOCK_MARGIN_US
    }
}
