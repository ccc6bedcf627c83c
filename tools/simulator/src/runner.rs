//! Runs schedules, one at a time or many in parallel.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::backup_chain::add_backup_chain;
use crate::coverage::Coverage;
use crate::scenario::{Round, Scenario};
use crate::simulation::Simulation;
use crate::time::Micros;
use crate::violation::{Violation, violation};
use crate::workload::rule::add_ranked_keyspaces;

/// The result of one schedule. Equal seeds give equal outcomes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub violation: Option<Violation>,
    pub coverage: Coverage,
    /// A hash of every message and reply, with its time.
    pub fingerprint: u64,
    /// The longest time from the end of the faults to convergence.
    pub max_convergence_time: Micros,
    /// The longest time from a permanent failure until a new seal was final at every replica.
    pub max_seal_delay: Micros,
}

fn generate_scenario(seed: u64) -> Scenario {
    add_backup_chain(add_ranked_keyspaces(Scenario::generate(seed), seed), seed)
}

/// Runs the schedule `seed`. With `is_tracing`, prints every event to standard output.
pub fn run_schedule(seed: u64, is_tracing: bool) -> Outcome {
    let scenario = generate_scenario(seed);
    if is_tracing {
        println!("{scenario:#?}");
    }
    catch_unwind(AssertUnwindSafe(|| Simulation::new(scenario, is_tracing).run())).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Outcome { violation: Some(violation!("panic", "{}", text.unwrap_or("no message"))), ..Outcome::default() }
    })
}

#[derive(Clone, Debug)]
pub struct CampaignOptions {
    pub seeds: Range<u64>,
    /// Whether to skip the schedules that do not time a seal after a failure.
    pub is_timed_only: bool,
    /// Whether to skip the schedules that lose neither two failure groups nor a region.
    pub is_double_loss_only: bool,
    /// The schedules without a round of this name are skipped.
    pub round_name: Option<String>,
    /// The schedules that start with more replicas are skipped.
    pub max_replica_count: Option<usize>,
    pub thread_count: usize,
    /// No further schedule starts after this many failures.
    pub max_failure_count: usize,
    /// No further schedule starts after this time.
    pub time_limit: Option<Duration>,
}

/// The totals of consecutive schedules, starting at the first seed.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    pub schedule_count: u64,
    /// The failing seeds, in order.
    pub failures: Vec<(u64, Violation)>,
    pub coverage: Coverage,
    pub max_convergence_time: Micros,
    pub max_seal_delay: Micros,
}

/// Runs the schedules of `options`, and calls `report_outcome` with each seed and its outcome.
pub fn run_campaign(options: &CampaignOptions, report_outcome: impl Fn(u64, &Outcome) + Sync) -> Summary {
    let (next_seed, is_stopped) = (AtomicU64::new(options.seeds.start), AtomicBool::new(false));
    let (summary, started_at) = (Mutex::new(Summary::default()), Instant::now());
    let run_worker = || {
        while !is_stopped.load(Ordering::Relaxed) && options.time_limit.is_none_or(|limit| started_at.elapsed() < limit)
        {
            let seed = next_seed.fetch_add(1, Ordering::Relaxed);
            if !options.seeds.contains(&seed) {
                return;
            }
            let scenario = generate_scenario(seed);
            if (options.is_timed_only && !scenario.rounds.iter().any(Round::is_timed))
                || (options.is_double_loss_only && !scenario.rounds.iter().any(Round::is_double_loss))
                || (options.round_name.as_ref())
                    .is_some_and(|name| scenario.rounds.iter().all(|round| round.format_name() != *name))
                || options.max_replica_count.is_some_and(|limit| scenario.genesis.members.len() > limit)
            {
                continue;
            }
            let outcome = run_schedule(seed, false);
            report_outcome(seed, &outcome);
            let mut summary = summary.lock().expect("no worker panics while it holds the summary");
            summary.schedule_count += 1;
            summary.coverage.add_coverage(&outcome.coverage);
            summary.max_convergence_time = summary.max_convergence_time.max(outcome.max_convergence_time);
            summary.max_seal_delay = summary.max_seal_delay.max(outcome.max_seal_delay);
            summary.failures.extend(outcome.violation.map(|violation| (seed, violation)));
            is_stopped.fetch_or(summary.failures.len() >= options.max_failure_count, Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| (0..options.thread_count).for_each(|_| drop(scope.spawn(run_worker))));
    let mut summary = summary.into_inner().expect("every worker has finished");
    summary.failures.sort_by_key(|failure| failure.0);
    summary
}
