//! A heal on machines that have almost no spare time.

use clap::Parser;
use latchdb_simulator::{LoadOptions, run_load};

const SECOND: u64 = 1_000_000;
const CUT_S: usize = 10;

/// The joins of the load take 92% of each engine, so the bulk sections of the cut are queued for over 30 s.
#[test]
fn backlog_that_drains_slowly_delays_no_later_answer() {
    let arguments = format!(
        "load --region-count 2 --region-size 3 --rate 100000 --update-weight 100 --key-count 100000 --cost-percent 100 \
         --join-cost-factor 44 --cost-spread-percent 0 --cut-s {CUT_S} --duration-s 45 --probe-rate 10 --cache-mib 64"
    );
    let report = run_load(&LoadOptions::parse_from(arguments.split(' '))).unwrap();
    let bulk_excesses = &report.outcomes_by_second[CUT_S + 31].bulk_threshold_excesses;
    assert!(bulk_excesses.iter().any(|&excess| excess > SECOND), "the backlog has drained too soon: {report}");
    for outcomes in &report.outcomes_by_second[CUT_S + 2..] {
        assert_eq!(outcomes.refused_update_count, 0, "{report}");
        assert!(outcomes.threshold_excesses.iter().all(|&excess| excess < SECOND), "{report}");
    }
}
