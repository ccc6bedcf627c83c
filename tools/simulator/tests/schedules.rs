//! The quick set of schedules that every change must pass.

use std::ops::Range;

use latchdb_checker::Check;
use latchdb_simulator::{
    CampaignOptions, DATAGRAM_FAULT_KINDS, FAULT_KINDS, FIRST_DATAGRAM_SEED, FIRST_RULE_SEED, FIRST_SPANNING_SEED,
    Summary, run_campaign, run_schedule,
};

/// Protocol steps and checks that the quick set must reach, besides every fault and every check of the history.
const EXPECTED_COUNTERS: &[&str] = &[
    "answer.conflict",
    "answer.feed_events",
    "answer.final",
    "answer.lagging",
    "answer.never",
    "answer.retired",
    "check.answers_after_double_loss",
    "check.copies_at_acknowledgement",
    "check.digest_at_equal_frontiers",
    "check.foreign_start_refused",
    "check.idle_cluster_is_quiet",
    "check.removed_replica_stays_stopped",
    "check.reported_repair",
    "check.seals_resume_after_outage",
    "check.seals_resume_after_isolations",
    "client.hedge",
    "client.retry",
    "disk.discarded_cold_file",
    "disk.interrupted_write",
    "disk.loss_right_after_repair",
    "operator.address_changed",
    "operator.backup_restored",
    "operator.deadline_added",
    "operator.declared_destroyed",
    "operator.feed_dropped",
    "operator.home_region_destroyed",
    "operator.keyspace_moved",
    "operator.keyspace_retired",
    "operator.keyspace_sealed",
    "operator.loss_accepted",
    "operator.region_added",
    "operator.region_removed",
    "operator.replica_added",
    "operator.replica_removed",
    "operator.schema_applied",
    "protocol.checkpoint",
    "cold.load",
    "cold.merged_bytes",
    "disk.interrupted_cold_job",
    "protocol.closed_stream",
    "protocol.fetched_batch",
    "protocol.handover",
    "protocol.state_delta",
    "protocol.truncation",
    "protocol.watermark_promised_ahead",
    "update.acknowledged",
    "update.refused",
    "update.sealed",
    "update.unknown",
];

fn run_passing_schedules(seeds: Range<u64>, max_replica_count: Option<usize>) -> Summary {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    let options = CampaignOptions {
        is_timed_only: false,
        is_double_loss_only: false,
        round_name: None,
        max_replica_count,
        seeds,
        thread_count,
        max_failure_count: 5,
        time_limit: None,
    };
    let summary = run_campaign(&options, |_, _| {});
    assert_eq!(summary.failures, [], "replay with: cargo run --release -p latchdb-simulator -- --seed SEED --trace");
    summary
}

#[test]
fn spanning_set_keeps_every_guarantee_and_seals_without_a_site() {
    let summary = run_passing_schedules(FIRST_SPANNING_SEED..FIRST_SPANNING_SEED + 50, Some(12));
    for name in ["fault.site", "check.seals_resume_without_site"] {
        assert!(summary.coverage.get_count(name) > 0, "no schedule reached {name}");
    }
}

#[test]
fn datagram_set_keeps_every_guarantee_on_lossy_and_narrow_links() {
    let summary = run_passing_schedules(FIRST_DATAGRAM_SEED..FIRST_DATAGRAM_SEED + 100, Some(12));
    let faults = DATAGRAM_FAULT_KINDS.iter().map(|fault| fault.0.get_name());
    for name in faults.chain(["protocol.narrow_link_detour"]) {
        assert!(summary.coverage.get_count(name) > 0, "no schedule reached {name}");
    }
    let first_spanning_seed = FIRST_SPANNING_SEED + FIRST_DATAGRAM_SEED;
    run_passing_schedules(first_spanning_seed..first_spanning_seed + 10, Some(12));
}

#[test]
fn rule_set_derives_exactly_the_decided_rounds() {
    run_passing_schedules(FIRST_RULE_SEED..FIRST_RULE_SEED + 100, Some(12));
    let first_spanning_seed = FIRST_SPANNING_SEED + FIRST_RULE_SEED;
    run_passing_schedules(first_spanning_seed..first_spanning_seed + 10, Some(12));
}

#[test]
fn quick_set_keeps_every_guarantee_and_reaches_every_counter() {
    let summary = run_passing_schedules(0..500, None);
    assert_eq!(summary.schedule_count, 500);

    let faults = FAULT_KINDS.iter().map(|fault| fault.0.get_name());
    // The simulator compares the digests itself, and records none in the history.
    let checks = Check::ALL.iter().filter(|&&check| check != Check::DigestsConverge).map(|check| check.get_name());
    let counters = faults.chain(checks).chain(EXPECTED_COUNTERS.iter().copied());
    let unreached: Vec<_> = counters.filter(|name| summary.coverage.get_count(name) == 0).collect();
    assert!(unreached.is_empty(), "no schedule reached {unreached:?}");
}

#[test]
fn equal_seeds_give_equal_messages() {
    let mut fingerprints = Vec::new();
    for seed in 1_000..1_030 {
        // Another thread has other keys for its hash maps.
        let replayed = std::thread::spawn(move || run_schedule(seed, false));
        let outcome = run_schedule(seed, false);
        assert_eq!(outcome, replayed.join().unwrap(), "seed {seed}");
        assert!(!fingerprints.contains(&outcome.fingerprint), "seed {seed} repeats an earlier schedule");
        fingerprints.push(outcome.fingerprint);
    }
}

/// A change to the protocol changes these schedules, and they may then miss the states that they were chosen for.
#[test]
fn checks_accept_rare_states() {
    for (seed, state) in [
        (260_816, "an undecided keyspace seal after the last reply"),
        (224_552, "a forgotten stream that has lost applied batches"),
        (268_865, "a repeated keyspace definition after a restore"),
    ] {
        assert_eq!(run_schedule(seed, false).violation, None, "seed {seed}: {state}");
    }
}

/// See `journal/bugs/minority_rejects_schema_with_new_region.md`. After a change to the protocol, it needs another seed.
#[test]
fn cut_off_replica_does_not_reject_a_move_to_a_new_region() {
    assert_eq!(run_schedule(190_001_420, false).violation, None);
}

/// This seed once showed `journal/bugs/slow_repairs_in_schedules.md`, which is open.
#[test]
fn repair_after_the_destruction_of_a_site_is_reported_in_time() {
    assert_eq!(run_schedule(1_082_000_016, false).violation, None);
}

/// See `journal/bugs/move_hangs_after_flapping_site.md`. After a change to the protocol, it needs another seed.
#[test]
fn move_finishes_after_the_flapping_outage_of_a_site() {
    assert_eq!(run_schedule(1_193_007_344, false).violation, None);
}
