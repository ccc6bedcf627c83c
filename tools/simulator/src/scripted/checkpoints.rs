//! The checkpoints that filling logs cause.

use latchdb_replica::Settings;

use super::script::run_scripts;
use crate::time::MILLISECOND;

#[test]
fn filling_logs_make_a_region_checkpoint_in_rotation() {
    let mut settings = Settings { checkpoint_interval_ms: 3_600_000, ..Settings::default() };
    // A log fills in 40 s, and a rotation takes 12 s.
    settings.replication.log_limit_bytes = 384 << 10;
    run_scripts(&[9], &settings, |script| {
        script.run_for(3_000 * MILLISECOND);
        // The total number of checkpoints, twice a second.
        let mut totals = Vec::new();
        for step in 0..240 {
            let update = script.submit_scores(step % 9, 100);
            script.run_for(500 * MILLISECOND);
            script.wait_for_acknowledgement(update);
            totals.push(script.list_statuses().map(|status| status.counters.checkpoints).sum::<u64>());
        }
        assert!(totals[239] - totals[0] >= 9, "the logs did not fill: {totals:?}");
        assert!(totals.windows(3).all(|second| second[2] - second[0] <= 3), "checkpoints came at once: {totals:?}");
    });
}
