//! Measures the latency of log appends, alone and while checkpoints are written.
//!
//! Usage: `cargo run --release -p latchdb-disk --example append_latency -- [PARENT_DIRECTORY]`

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use latchdb_disk::{CheckpointWriter, DiskFileSystem, FileSystem, Log, LogOptions, LogRecord};

const RECORD_BYTES: usize = 4096;
const APPEND_INTERVAL: Duration = Duration::from_millis(1);
const CHUNK_BYTES: usize = 256 << 10;
const CHECKPOINT_BYTES: usize = 1 << 30;

/// Writes two incompressible checkpoints, so that the second replaces a full-size file.
fn write_checkpoints(file_system: Arc<dyn FileSystem>) -> io::Result<()> {
    let mut chunk = vec![0; CHUNK_BYTES];
    rand::fill(&mut chunk[..]);
    for _ in 0..2 {
        let mut writer = CheckpointWriter::create(file_system.clone())?;
        (0..CHECKPOINT_BYTES / CHUNK_BYTES).try_for_each(|_| writer.write_chunk(&chunk))?;
        writer.finish_file()?;
    }
    Ok(())
}

/// Appends on a fixed schedule while `background_job` runs. Latency counts from the scheduled time.
fn measure_appends(
    label: &str,
    log: &mut Log,
    background_job: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let record = LogRecord { stream: 0, sequence: 0, payload: vec![1; RECORD_BYTES].into() };
    let job = thread::spawn(background_job);
    let start_time = Instant::now();
    let get_scheduled_time = |index: usize| start_time + APPEND_INTERVAL * index as u32;
    let mut latencies = Vec::new();
    while !job.is_finished() {
        thread::sleep(get_scheduled_time(latencies.len()).saturating_duration_since(Instant::now()));
        let due_range = latencies.len()..start_time.elapsed().div_duration_f64(APPEND_INTERVAL) as usize + 1;
        log.append_and_sync(&vec![record.clone(); due_range.len()])?;
        latencies.extend(due_range.map(|index| get_scheduled_time(index).elapsed()));
        log.delete_segments(|_, _| true)?;
    }
    job.join().expect("the background job panicked")?;
    latencies.sort();
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|x| latencies[((latencies.len() - 1) as f64 * x) as usize]);
    println!("{label}: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, max {max:.2?} in {:.1?}", start_time.elapsed());
    Ok(())
}

fn main() -> io::Result<()> {
    let directory = tempfile::tempdir_in(std::env::args().nth(1).unwrap_or_else(|| ".".into()))?;
    let file_system: Arc<dyn FileSystem> = Arc::new(DiskFileSystem::open(directory.path())?);
    let (mut log, _) = Log::open(file_system.clone(), LogOptions::default(), drop)?;
    measure_appends("alone", &mut log, || {
        thread::sleep(Duration::from_secs(5));
        Ok(())
    })?;
    measure_appends("during two 1 GiB checkpoints", &mut log, || write_checkpoints(file_system))
}
