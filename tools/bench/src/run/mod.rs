//! One generator's part of an open-loop run.

mod context;
mod feeds;
mod observer;
mod pacer;
mod queries;
mod read_back;
mod sender;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use clap::Args;
use futures::future::try_join_all;
use indicatif::HumanCount;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::deployment::{Deployment, DeploymentOptions, Target};
use crate::model::{Bounds, ReadBack, Step};
use crate::progress::create_progress_bar;
use crate::registry::Registry;
use crate::report::{Count, GeneratorResult, RESULT_FORMAT_VERSION};
use crate::round_trips::RoundTrips;
use crate::workload::{KeyNamer, Plan, Schedule, SeriesKind, Workload, WorkloadOptions};
use context::{Context, Records};

/// Lets the last barrier's reply reach every generator before the first query is due.
const START_DELAY_US: u64 = 1_000_000;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Args)]
pub struct RunOptions {
    /// The time between two requests to one replica, in microseconds. An update's wait counts in its latency
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(50..=1_000_000))]
    pub send_interval_us: u64,
    /// The round trips between regions: one number, a list of REGION:REGION=MS, or `peak` for us-east, us-west, eu,
    /// ap and sa. It only determines the one-way delay that the report subtracts
    #[arg(long, default_value = "0")]
    pub round_trip_ms: RoundTrips,
    /// A threshold or sealed answer that takes longer is a miss, in seconds
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3_000))]
    pub answer_timeout_s: u64,
    /// Submits each update again until it is acknowledged or has a permanent error, as the consumer of a queue does
    #[arg(long)]
    pub retry: bool,
    /// How long --retry continues after the end of the schedule, in seconds
    #[arg(long, default_value_t = 300, requires = "retry", value_parser = clap::value_parser!(u64).range(..=3_000))]
    pub retry_timeout_s: u64,
    /// Starts the warm-up no earlier than this Unix time, in seconds, so that faults can be scheduled against it
    #[arg(long, value_name = "SECONDS")]
    pub start_time: Option<u32>,
    #[command(flatten)]
    pub deployment: DeploymentOptions,
    #[command(flatten)]
    pub workload: WorkloadOptions,
}

/// Every generator of the group must call it.
pub async fn run_workload(options: &RunOptions) -> anyhow::Result<GeneratorResult> {
    let cluster = Cluster::read_file(&options.deployment.cluster.cluster_file)?;
    let mut workload = options.workload.resolve_workload(&options.deployment.dataset, &cluster.list_regions())?;
    let one_way_delays_us = options.round_trip_ms.compute_delays(&workload.regions)?;
    let mut deployment = Deployment::connect(&options.deployment, &cluster).await?;
    workload.dataset.is_uncapped = deployment.has_uncapped_wins;
    deployment.compare_parameters(&(&workload, &one_way_delays_us)).await?;

    let (plan, earlier_steps) = register_run(&mut deployment, workload).await?;
    let namer = KeyNamer::new(&plan.workload.dataset, plan.run_number);
    let build_model = move || (Bounds::new(&plan.workload.dataset, &earlier_steps), Schedule::new(plan));
    let (bounds, schedule) = spawn_blocking(build_model).await?;
    let mut read_back = ReadBack::default();
    if deployment.group.index == 0 {
        let cells = ReadBack::list_cells(&schedule);
        read_back.values_before = read_back::read_initial_values(&deployment, &namer, &cells).await?;
    }
    let ready_times_us = deployment.group.gather_values(deployment.group.clock.get_time_us()).await?;
    let ready_us = ready_times_us.into_iter().max().unwrap_or(0) + START_DELAY_US;
    let start_time = deployment.group.broadcast_value(Some(options.start_time.unwrap_or(0))).await?;
    let context = Arc::new(Context {
        records: Records::new(&schedule.plan.workload).into(),
        retry_deadline_us: options
            .retry
            .then(|| schedule.plan.workload.get_end_us() + options.retry_timeout_s * 1_000_000),
        schedule,
        namer,
        router: deployment.router.clone(),
        bounds,
        modelled_until_us: Default::default(),
        clock: deployment.group.clock.clone(),
        start_us: ready_us.max(u64::from(start_time) * 1_000_000),
        history: deployment.history.clone(),
        one_way_delays_us,
        send_interval_us: options.send_interval_us,
        answer_timeout: Duration::from_secs(options.answer_timeout_s),
    });

    let end_us = context.start_us + context.get_end_us();
    let monitors = deployment.list_monitors();
    let _pollers = Vec::from_iter(monitors.iter().map(|monitor| monitor.start_polling(end_us)));
    let consumers = feeds::assign_consumers(&context, &deployment);
    let observers = start_observers(&context, &deployment);
    let checks = tokio::join!(generate_load(&context, &deployment, &consumers), show_progress(&context)).0?;
    eprintln!("the load has ended");

    // From here on an error is part of the result, so that it does not cost the run's measurements.
    let mut errors = Vec::new();
    let convergence = deployment.wait_for_convergence(end_us).await.map_err(|error| errors.push(error)).ok().flatten();
    try_join_all(checks.into_iter().chain(observers)).await.context("a generator task panicked")?;
    let replicas = monitors.iter().map(|monitor| monitor.get_usage()).collect();
    if convergence.is_some() {
        errors.extend(read_back::read_final_values(&context, &monitors, &mut read_back).await.err());
        errors.extend(try_join_all(consumers.iter().map(|consumer| consumer.drain_feed())).await.err());
        // A following run must not write while another generator still reads back.
        errors.extend(deployment.group.gather_values(()).await.err());
    }
    errors.extend(deployment.history.finish_file().err());

    let Records { measurements, ledger, observations, wrong_answers } = std::mem::take(&mut *context.lock_records());
    let result = GeneratorResult {
        format_version: RESULT_FORMAT_VERSION,
        generator_index: deployment.group.index,
        generator_count: deployment.group.count,
        plan: context.schedule.plan.clone(),
        start_time_us: context.start_us,
        send_interval_us: options.send_interval_us,
        clock_error: context.clock.get_error(),
        measurements,
        ledger,
        observations,
        wrong_answers,
        read_back,
        are_feeds_drained: convergence.is_some() && errors.is_empty() && options.workload.feed_consumers > 0,
        generator_errors: errors
            .iter()
            .map(|error| format!("generator {}: {error:#}", deployment.group.index))
            .collect(),
        convergence,
        replicas,
    };
    deployment.group.leave_group().await;
    Ok(result)
}

/// Returns the plan of this run, and the steps that wrote to its dataset before.
async fn register_run(deployment: &mut Deployment, workload: Workload) -> anyhow::Result<(Plan, Vec<Step>)> {
    let mut registration = None;
    if deployment.group.index == 0 {
        let mut registry = Registry::read_steps(deployment, &workload.dataset.name).await?;
        let (plan, earlier_steps) = (registry.plan_run(workload.clone()), registry.steps.clone());
        registry.append_step(Step::Run(Box::new(plan.clone()))).await?;
        registration = Some((plan, earlier_steps));
    }
    deployment.group.broadcast_value(registration).await
}

fn start_observers(context: &Arc<Context>, deployment: &Deployment) -> Vec<JoinHandle<()>> {
    let observe_target = |target: &Arc<Target>| {
        SeriesKind::ALL.map(|kind| tokio::spawn(observer::observe_series(context.clone(), target.clone(), kind)))
    };
    deployment.targets.iter().flat_map(observe_target).collect()
}

/// Returns when every scheduled update has completed, with the tasks that model them and check the answers. Those can
/// be minutes behind on a busy machine, which must not count as time to converge.
async fn generate_load(
    context: &Arc<Context>,
    deployment: &Deployment,
    consumers: &[Arc<feeds::Consumer>],
) -> anyhow::Result<Vec<JoinHandle<()>>> {
    let model_context = context.clone();
    let model = spawn_blocking(move || model_context.advance_model());
    let drive_lane = |targets: &[Arc<Target>]| tokio::spawn(sender::drive_lane(context.clone(), targets.to_vec()));
    let lanes = try_join_all(deployment.targets.chunks(context.router.get_shard_count()).map(drive_lane));
    let feeds = try_join_all(consumers.iter().map(|consumer| tokio::spawn(consumer.clone().consume_feed())));
    let (mut checks, _) = tokio::try_join!(lanes, feeds).context("a generator task panicked")?;
    checks.push(model);
    Ok(checks)
}

async fn show_progress(context: &Context) {
    let progress = create_progress_bar("run", context.get_end_us());
    while context.get_elapsed_us() < context.get_end_us() {
        let (acknowledged_count, wrong_count) = {
            let records = context.lock_records();
            (records.measurements.get_count(Count::AcknowledgedUpdates), records.wrong_answers.count)
        };
        progress.set_message(format!(
            "{} updates acknowledged, {wrong_count} wrong answers",
            HumanCount(acknowledged_count)
        ));
        progress.set_position(context.get_elapsed_us());
        sleep(PROGRESS_INTERVAL).await;
    }
}
