//! Idle data leaves memory below the eviction threshold.

use std::ops::Range;
use std::sync::Arc;

use latchdb_command::Operation;
use latchdb_disk::MemoryFileSystem;
use latchdb_store::{ColdJob, SnapshotStep};

use crate::cold_harness::Checkpoint;
use crate::harness::{Replica, create_fill, create_final_query, create_tally, create_update};

const ACKNOWLEDGEMENT: Operation<'static> = Operation::FeedAck { trigger: "round_sealed", group: "brackets" };
/// Longer than a period of a small store.
const PERIOD: u64 = 31_000_000;

/// A store with routine eviction, and a reference that applies the same batches without it.
struct Fixture {
    replica: Replica,
    reference: Replica,
    disk: Arc<MemoryFileSystem>,
    wall_clock: u64,
}

impl Fixture {
    fn new(min_memory_bytes: u64) -> Fixture {
        let (mut replica, disk) = (Replica::new(0), Arc::new(MemoryFileSystem::new(0)));
        replica.enable_eviction(disk.clone(), 1 << 40, 0);
        replica.enable_sealed_keyspace_eviction();
        replica.enable_routine_eviction(min_memory_bytes);
        replica.finish_cold_work();
        Fixture { replica, reference: Replica::new(0), disk, wall_clock: 0 }
    }

    fn run_periods(&mut self, period_count: usize) {
        // A false match of a filter loads a new key, which must count as a use in the current period.
        self.replica.finish_cold_work();
        for _ in 0..period_count {
            self.wall_clock += PERIOD;
            self.replica.set_wall_clock(self.wall_clock);
            self.replica.finish_cold_work();
        }
    }

    fn update_rounds(&mut self, rounds: Range<u64>, operation: Operation<'static>) {
        let timestamp = self.wall_clock + 1;
        let updates = Vec::from_iter(rounds.map(|round| create_update(format!("rounds:{round}"), operation)));
        self.replica.apply_batches([&self.reference.commit_updates(&updates, timestamp)]);
        self.replica.finalize_keys(timestamp);
        self.reference.finalize_keys(timestamp);
    }

    fn complete_rounds(&mut self, rounds: Range<u64>) {
        for operation in [create_fill(0, "ada"), create_fill(1, "bob"), ACKNOWLEDGEMENT] {
            self.update_rounds(rounds.clone(), operation);
        }
    }

    fn add_events(&mut self, key: &str, events: Range<u64>) {
        let updates = Vec::from_iter(events.map(|event| create_update(key, create_tally(event.to_string().leak()))));
        self.replica.apply_batches([&self.reference.commit_updates(&updates, 1)]);
    }

    fn count_cold_keys(&self) -> u64 {
        self.replica.get_cold_statistics().key_count
    }

    fn assert_equal_digests(&mut self) {
        assert_eq!(self.replica.compute_digest(), self.reference.compute_digest());
    }
}

fn measure_checkpoint(replica: &mut Replica) -> usize {
    replica.take_checkpoint(Vec::new()).chunks.iter().map(Vec::len).sum()
}

#[test]
fn checkpoint_does_not_grow_with_old_rounds_and_events() {
    let (mut fixture, mut sizes) = (Fixture::new(0), Vec::new());
    for period in 0..30 {
        fixture.complete_rounds(period * 500..(period + 1) * 500);
        (0..50).for_each(|key| fixture.add_events(&format!("prizes:{key}"), period * 20..(period + 1) * 20));
        fixture.run_periods(2);
        sizes.push(measure_checkpoint(&mut fixture.replica));
    }
    assert_eq!(fixture.count_cold_keys(), 15_000);
    let full_size = measure_checkpoint(&mut fixture.reference);
    assert!(sizes.iter().all(|&size| size < full_size / 30), "sizes {sizes:?}, full_size {full_size}");
    fixture.assert_equal_digests();
}

#[test]
fn recent_keys_and_small_stores_stay_in_memory() {
    for (min_memory_bytes, expected_counts) in [(0, [0, 100]), (1 << 30, [0, 0])] {
        let mut fixture = Fixture::new(min_memory_bytes);
        fixture.complete_rounds(0..100);
        for expected_count in expected_counts {
            fixture.run_periods(1);
            assert_eq!(fixture.count_cold_keys(), expected_count);
        }
    }
}

#[test]
fn large_tally_is_not_rewritten_for_a_few_events() {
    let mut fixture = Fixture::new(0);
    let flushed_sizes = [0..10_000, 10_000..10_100, 10_100..11_000].map(|events| {
        fixture.add_events("prizes:pool", events);
        fixture.run_periods(2);
        fixture.replica.get_cold_statistics().flushed_bytes
    });
    assert!(flushed_sizes[0] > 0 && flushed_sizes[1] == flushed_sizes[0] && flushed_sizes[2] > flushed_sizes[1]);
    fixture.replica.assert_total("prizes:pool", 11_000);
}

#[test]
fn digest_reads_no_record_of_a_dormant_tally() {
    let mut fixture = Fixture::new(0);
    fixture.add_events("prizes:ada", 0..50);
    fixture.run_periods(2);
    fixture.add_events("prizes:ada", 50..51);
    let has_read = [2, 60].map(|period_count| {
        fixture.run_periods(period_count);
        let scan = fixture.replica.begin_digest();
        let digest = fixture.replica.poll_digest(scan);
        assert_eq!(digest.unwrap_or_else(|| fixture.replica.finish_digest(scan)), fixture.reference.compute_digest());
        digest.is_none()
    });
    assert_eq!(has_read, [true, false]);
}

#[test]
fn state_delta_reads_no_more_as_cold_files_accumulate() {
    let (mut fixture, mut job_counts) = (Fixture::new(0), Vec::new());
    let result = "r".repeat(10_000).leak();
    for period in 0..300 {
        let since = fixture.replica.advance_epoch();
        for operation in [create_fill(0, result), create_fill(1, "bob"), ACKNOWLEDGEMENT] {
            fixture.update_rounds(period * 10..(period + 1) * 10, operation);
        }
        fixture.run_periods(2);
        let (scan, mut job_count) = (fixture.replica.begin_snapshot(since), 0);
        while !matches!(fixture.replica.poll_snapshot(scan), SnapshotStep::Finished) {
            job_count += fixture.replica.take_cold_jobs().into_iter().map(ColdJob::execute).count();
        }
        job_counts.push(job_count);
    }
    // A job reads 1 MiB, and the rounds have 30 MB.
    assert!(job_counts.iter().all(|&count| count <= 4), "job_counts {job_counts:?}");
    assert!(fixture.replica.get_cold_statistics().file_count < 25);
    fixture.assert_equal_digests();
}

#[test]
fn rotation_waits_for_a_scan_and_then_frees_the_entries() {
    let mut fixture = Fixture::new(0);
    fixture.complete_rounds(0..1000);
    let (scan, mut chunks) = (fixture.replica.begin_snapshot(0), Vec::new());
    fixture.run_periods(2);
    assert_eq!(fixture.replica.get_cold_statistics().file_count, 0);
    fixture.replica.finish_snapshot(scan, &mut chunks);
    fixture.replica.finish_cold_work();
    assert_eq!(fixture.count_cold_keys(), 1000);
    assert_eq!(Replica::from_snapshot(0, &chunks).compute_digest(), fixture.reference.compute_digest());
}

#[test]
fn keys_leave_during_a_checkpoint_that_has_yet_to_report_them() {
    let mut fixture = Fixture::new(0);
    fixture.add_events("prizes:pool", 0..100);
    fixture.run_periods(2);
    fixture.add_events("prizes:pool", 50..200);
    fixture.complete_rounds(0..1000);
    let mut checkpoint = Checkpoint { manifest: fixture.replica.create_cold_manifest(&[]), chunks: Vec::new() };
    let scan = fixture.replica.begin_stamped_snapshot(Vec::new());
    fixture.run_periods(2);
    assert_eq!((fixture.count_cold_keys(), fixture.replica.get_cold_statistics().file_count), (1000, 3));
    fixture.replica.finish_snapshot(scan, &mut checkpoint.chunks);

    fixture.replica = Replica::new(0);
    fixture.replica.load_checkpoint(&fixture.disk, &checkpoint).unwrap();
    fixture.replica.finalize_keys(fixture.wall_clock);
    assert_eq!(fixture.replica.read_feed("round_sealed", "brackets"), [""; 0]);
    fixture.replica.assert_total("prizes:pool", 200);
    fixture.assert_equal_digests();
}

#[test]
fn abandoned_round_leaves_memory_and_can_still_seal() {
    let mut fixture = Fixture::new(0);
    fixture.update_rounds(0..100, create_fill(0, "ada"));
    fixture.run_periods(10);
    assert_eq!(fixture.count_cold_keys(), 0);
    fixture.run_periods(1);
    assert_eq!(fixture.count_cold_keys(), 100);

    fixture.update_rounds(7..8, create_fill(1, "bob"));
    fixture.update_rounds(8..9, create_fill(0, "eve"));
    fixture.update_rounds(8..9, create_fill(1, "bob"));
    let (checkpoint, mut restarted) = (fixture.replica.take_checkpoint(Vec::new()), Replica::new(0));
    fixture.assert_equal_digests();
    restarted.load_checkpoint(&fixture.disk, &checkpoint).unwrap();
    restarted.finalize_keys(fixture.wall_clock + 1);
    for replica in [&mut fixture.replica, &mut restarted] {
        assert_eq!(replica.read_feed("round_sealed", "brackets"), ["rounds:7"]);
        assert_eq!(replica.read_feed("round_disputed", "referee"), ["rounds:8"]);
        for query in ["rounds:6", "rounds:7", "rounds:8"].map(create_final_query) {
            assert_eq!(replica.run_query(&query), fixture.reference.run_query(&query));
        }
    }
}

#[test]
fn idle_keys_stay_in_memory_while_a_state_delta_is_expected() {
    let mut fixture = Fixture::new(0);
    fixture.complete_rounds(0..100);
    for (is_delta_expected, expected_count) in [(true, 0), (false, 100)] {
        fixture.replica.defer_routine_eviction(is_delta_expected);
        fixture.run_periods(3);
        assert_eq!(fixture.count_cold_keys(), expected_count);
    }
}
