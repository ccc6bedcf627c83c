//! Fresh counters with known values.

use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::try_join_all;
use rand::distr::{Alphanumeric, SampleString};

use super::driver::Driver;
use crate::router::Router;
use crate::workload::{Cell, Dataset, Family, KeyNamer, NameStyle};

const CHUNK_LENGTH: u64 = 2_000;
const MAX_LOADING_DRIVER_COUNT: usize = 8;
/// G2 allows 10 s.
pub(super) const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const VISIBILITY_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns a random key prefix of the same length as the default dataset's. With several shards, it is a hash tag of
/// `shard`.
pub(super) fn generate_dataset_name(router: &Router, shard: usize) -> String {
    let generate_name = || match router.get_shard_count() {
        1 => Alphanumeric.sample_string(&mut rand::rng(), 6),
        _ => format!("{{{}}}", Alphanumeric.sample_string(&mut rand::rng(), 4)),
    };
    std::iter::repeat_with(generate_name)
        .find(|name| router.find_shard(name.as_bytes()) == shard)
        .expect("it is endless")
}

pub(super) struct Counters {
    pub namer: KeyNamer,
    pub count: u64,
}

impl Counters {
    pub fn new(dataset_name: String, count: u64, names: NameStyle) -> Counters {
        Counters { namer: KeyNamer::new(&Dataset::new(&dataset_name, count, names), 0), count }
    }

    /// Returns the counter of `player` and its value after [`Counters::load_values`].
    pub fn get_counter(player: u64) -> (Cell, u64) {
        let cell = Cell { family: Family::Shots, player };
        (cell, cell.get_preload_amount().into())
    }

    /// Returns chunks `first`, `first + stride` and so on of the counters and their loaded values.
    pub fn list_chunks(&self, first: usize, stride: usize) -> impl Iterator<Item = Vec<(Cell, u64)>> {
        let starts = (0..self.count).step_by(CHUNK_LENGTH as usize).skip(first).step_by(stride);
        starts.map(|start| (start..self.count.min(start + CHUNK_LENGTH)).map(Counters::get_counter).collect())
    }

    /// Creates the counters through some of `writers`, and waits until each of `readers` sees all of them.
    pub async fn load_values(&self, writers: &mut [Driver], readers: &mut [Driver]) -> anyhow::Result<()> {
        let stride = writers.len().min(MAX_LOADING_DRIVER_COUNT);
        let load_share = async |(first, writer): (usize, &mut Driver)| {
            for chunk in self.list_chunks(first, stride) {
                let failures = writer.increment_counters(&self.namer, &chunk).await?;
                ensure!(failures.is_empty(), "cannot create the counters: {}", failures[0].error);
            }
            Ok(())
        };
        try_join_all(writers[..stride].iter_mut().enumerate().map(load_share)).await?;
        let wait_for_values = async |reader: &mut Driver| {
            for chunk in self.list_chunks(0, 1) {
                let start = Instant::now();
                while reader.check_thresholds(&self.namer, &chunk).await??.contains(&false) {
                    ensure!(
                        start.elapsed() < VISIBILITY_TIMEOUT,
                        "a counter is not visible after {VISIBILITY_TIMEOUT:?}"
                    );
                    tokio::time::sleep(VISIBILITY_POLL_INTERVAL).await;
                }
            }
            Ok(())
        };
        try_join_all(readers.iter_mut().map(wait_for_values)).await.map(drop)
    }
}
