//! Randomized model checker for stream closing and sealing. See README.md.

mod draft;
mod explorer;
mod replica;
mod revised;
mod state;

use explorer::{run_execution, shrink_counterexample, Scenario, MAX_STEP_COUNT};
use state::{Rules, Violation};
use std::collections::BTreeMap;

const SHRINK_SEED_COUNT: usize = 40;

/// Configurations named `revised_*` must have no violation. All others must have at least one.
fn list_configurations() -> Vec<(&'static str, Rules, Scenario)> {
    use Scenario::*;
    let revised = Rules::default();
    let draft = Rules { use_draft: true, ignore_finality_regression: true, ..revised };
    let patched_draft = Rules { allow_live_origin_fence: true, ..draft };
    vec![
        ("revised_network_only", revised, NetworkOnly),
        ("revised_restarts", revised, Restarts),
        ("revised_rollback", revised, Rollback),
        ("revised_permanent_outage", revised, PermanentOutage),
        ("revised_outage_after_recovery", revised, OutageAfterRecovery),
        ("draft_monotonic_reads", Rules { ignore_finality_regression: false, ..draft }, NetworkOnly),
        ("draft_restarts", draft, Restarts),
        ("draft_patched_restarts", patched_draft, Restarts),
        ("draft_patched_rollback", patched_draft, Rollback),
        ("draft_patched_permanent_outage", patched_draft, PermanentOutage),
        ("draft_patched_initial_identity", Rules { reuse_initial_identity: true, ..patched_draft }, Rollback),
        ("mutant_first_order_finality", Rules { use_first_order_finality: true, ..revised }, Rollback),
        ("mutant_no_admission", Rules { skip_admission: true, ..revised }, Rollback),
        ("mutant_no_inherited_watermark", Rules { skip_inherited_watermark: true, ..revised }, Rollback),
        ("mutant_no_accept_phase", Rules { skip_accept_phase: true, ..revised }, Rollback),
        ("mutant_no_generation_check", Rules { skip_generation_check: true, ..revised }, Rollback),
        ("mutant_trust_restarted_holders", Rules { trust_restarted_holders: true, ..revised }, Rollback),
        ("mutant_validate_at_enqueue", Rules { validate_at_enqueue: true, ..revised }, Rollback),
        ("mutant_refuse_before_finality", Rules { refuse_before_finality: true, ..revised }, Rollback),
        ("mutant_initial_identity", Rules { reuse_initial_identity: true, ..revised }, Rollback),
        ("mutant_mirrors_in_one_group", Rules { allow_mirrors_in_one_group: true, ..revised }, PermanentOutage),
        ("mutant_physical_timestamps", Rules { ignore_remote_timestamps: true, ..revised }, Rollback),
    ]
}

#[derive(Default)]
struct Summary {
    seeds_by_violation: BTreeMap<Violation, Vec<u64>>,
    final_during_faults_count: u64,
    conflict_count: u64,
    closed_stream_count: usize,
}

fn explore_seeds(rules: Rules, scenario: Scenario, execution_count: u64) -> Summary {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = std::sync::Mutex::new(Summary::default());
    std::thread::scope(|scope| {
        for thread_index in 0..thread_count {
            let summary = &summary;
            scope.spawn(move || {
                for seed in (thread_index as u64..execution_count).step_by(thread_count) {
                    let execution = run_execution(rules, scenario, seed, &[false; MAX_STEP_COUNT], false);
                    let world = &execution.world;
                    let mut summary = summary.lock().unwrap();
                    summary.final_during_faults_count += u64::from(execution.was_final_during_faults);
                    summary.conflict_count += u64::from(
                        world.outcome.is_some_and(|slots| slots.iter().any(|values| values.count_ones() > 1)),
                    );
                    summary.closed_stream_count +=
                        world.histories.iter().filter(|history| history.close.is_some()).count();
                    if let Some(violation) = world.violation {
                        summary.seeds_by_violation.entry(violation).or_default().push(seed);
                    }
                }
            });
        }
    });
    let mut summary = summary.into_inner().unwrap();
    summary.seeds_by_violation.values_mut().for_each(|seeds| seeds.sort_unstable());
    summary
}

#[cfg(test)]
const TEST_EXECUTION_COUNT: u64 = 5_000;

#[test]
fn verify_only_revised_configurations_satisfy_invariants() {
    for (name, rules, scenario) in list_configurations() {
        let violations = explore_seeds(rules, scenario, TEST_EXECUTION_COUNT).seeds_by_violation;
        assert_eq!(
            violations.is_empty(),
            name.starts_with("revised"),
            "configuration={name} violations={violations:?}"
        );
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let name_prefix = arguments.first().map(|prefix| if prefix == "all" { "" } else { prefix });
    let execution_count = arguments.get(1).and_then(|count| count.parse::<u64>().ok());
    let configurations: Vec<_> = list_configurations()
        .into_iter()
        .filter(|entry| name_prefix.is_some_and(|prefix| entry.0.starts_with(prefix)))
        .collect();
    let (Some(execution_count), false) = (execution_count, configurations.is_empty()) else {
        eprintln!("invalid arguments {arguments:?}; usage: seal_model <all|name_prefix> <execution_count> [--trace]");
        std::process::exit(2);
    };
    let mut has_unexpected_result = false;
    for (name, rules, scenario) in configurations {
        let summary = explore_seeds(rules, scenario, execution_count);
        let is_expected = summary.seeds_by_violation.is_empty() == name.starts_with("revised");
        has_unexpected_result |= !is_expected;
        println!(
            "{name}: {} executions={execution_count} final_during_faults={} conflicts={} closed_streams={}",
            if is_expected { "EXPECTED" } else { "UNEXPECTED" },
            summary.final_during_faults_count,
            summary.conflict_count,
            summary.closed_stream_count
        );
        for (&violation, seeds) in &summary.seeds_by_violation {
            println!("  {violation:?}: count={} first_seed={}", seeds.len(), seeds[0]);
            if arguments.iter().any(|argument| argument == "--trace") {
                let traces = seeds
                    .iter()
                    .take(SHRINK_SEED_COUNT)
                    .map(|&seed| (seed, shrink_counterexample(rules, scenario, seed, violation)));
                let (seed, trace) = traces.min_by_key(|(_, trace)| trace.len()).unwrap();
                println!("    shortest trace, from seed {seed}:");
                trace.iter().for_each(|line| println!("      {line}"));
            }
        }
    }
    std::process::exit(i32::from(has_unexpected_result));
}
