//! Runs seeded schedules on all cores, or replays one.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use indicatif::{ProgressBar, ProgressStyle};
use latchdb_simulator::{
    CampaignOptions, FIRST_DATAGRAM_SEED, FIRST_SPANNING_SEED, Summary, ViolationKind, run_campaign, run_schedule,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates clusters under faults, and checks every guarantee. Exits with 1 if a schedule fails.
#[derive(Parser)]
#[command(name = "latchdb-simulator")]
struct Arguments {
    /// Runs only this schedule.
    #[arg(long, conflicts_with_all = ["first_seed", "count"])]
    seed: Option<u64>,
    /// Prints the scenario and every event.
    #[arg(long, requires = "seed")]
    trace: bool,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Adds 1,000,000,000 to --first-seed. The schedules from that seed on have a spanning region.
    #[arg(long, conflicts_with = "seed")]
    spanning: bool,
    /// Adds 250,000,000 to --first-seed. Those schedules lose and reorder datagrams, and have narrow links.
    #[arg(long, conflicts_with = "seed")]
    datagrams: bool,
    /// The number of schedules.
    #[arg(long, default_value_t = 10_000)]
    count: u64,
    /// Skips the schedules that do not time a seal after a failure, which are about 19 in 20.
    #[arg(long)]
    timed_only: bool,
    /// Skips the schedules that lose neither two failure groups nor a region, which are about 14 in 15.
    #[arg(long)]
    double_loss_only: bool,
    /// Skips the schedules without a round of this name, such as Move, ColdDamage or RegionRemoval.
    #[arg(long)]
    round: Option<String>,
    /// Skips the schedules that start with more replicas. Those with more than 12 take most of the time.
    #[arg(long)]
    max_replicas: Option<usize>,
    /// The number of threads [default: one per core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stops after this many failing schedules.
    #[arg(long, default_value = "10")]
    max_failures: NonZeroUsize,
    /// Starts no schedule after this many seconds.
    #[arg(long)]
    time_limit_s: Option<u64>,
    /// Prints how often each fault, protocol step and check occurred.
    #[arg(long)]
    coverage: bool,
    /// Prints a hash of the messages and replies of each schedule, for `scripts/compare-fingerprints`.
    #[arg(long)]
    fingerprints: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(seed) = arguments.seed.filter(|_| arguments.trace) {
        // Puts the log of the replicas between the events that caused it.
        tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).without_time().with_ansi(false).init();
        let violation = run_schedule(seed, true).violation;
        println!("seed {seed}: {}", violation.as_ref().map_or("passed".to_owned(), ToString::to_string));
        return ExitCode::from(u8::from(violation.is_some()));
    }
    let first_seed = arguments.first_seed.saturating_add(if arguments.spanning { FIRST_SPANNING_SEED } else { 0 });
    let first_seed = first_seed.saturating_add(if arguments.datagrams { FIRST_DATAGRAM_SEED } else { 0 });
    let (first_seed, count) = arguments.seed.map_or((first_seed, arguments.count), |seed| (seed, 1));
    let options = CampaignOptions {
        seeds: first_seed..first_seed.saturating_add(count),
        is_timed_only: arguments.timed_only,
        is_double_loss_only: arguments.double_loss_only,
        round_name: arguments.round,
        max_replica_count: arguments.max_replicas,
        thread_count: arguments.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get),
        max_failure_count: arguments.max_failures.get(),
        time_limit: arguments.time_limit_s.map(Duration::from_secs),
    };
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} schedules, {eta} left");
    let progress = ProgressBar::new(count).with_style(style.expect("the template is valid"));
    let started_at = Instant::now();
    let summary = run_campaign(&options, |seed, outcome| {
        progress.update(|state| state.set_pos(state.pos().max(seed - first_seed + 1)));
        if arguments.fingerprints {
            progress.suspend(|| println!("fingerprint {seed} {:016x}", outcome.fingerprint));
        }
        if let Some(violation) = &outcome.violation {
            progress.suspend(|| println!("seed {seed}: {violation}"));
        }
    });
    progress.finish_and_clear();
    print_summary(&summary, started_at.elapsed(), arguments.coverage);
    ExitCode::from(u8::from(!summary.failures.is_empty()))
}

fn print_summary(summary: &Summary, elapsed: Duration, is_coverage_shown: bool) {
    if is_coverage_shown {
        summary.coverage.list_counts().for_each(|(name, count)| println!("{name:<44} {count:>14}"));
    }
    println!(
        "{} schedules in {:.1} s, {} failed; slowest convergence {} ms, slowest seal after a failure {} ms",
        summary.schedule_count,
        elapsed.as_secs_f64(),
        summary.failures.len(),
        summary.max_convergence_time / 1_000,
        summary.max_seal_delay / 1_000,
    );
    if let Some((seed, _)) = summary.failures.first() {
        let (mut safety_count, mut hang_count, mut slow_count) = (0, 0, 0);
        for (_, violation) in &summary.failures {
            match violation.kind {
                ViolationKind::Safety => safety_count += 1,
                ViolationKind::Hang { .. } => hang_count += 1,
                ViolationKind::Slow { .. } => slow_count += 1,
            }
        }
        println!("failures by kind: {safety_count} safety, {hang_count} hang, {slow_count} slow");
        println!("replay with: --seed {seed} --trace");
    }
}
