//! The latencies of one load.

use std::time::Duration;

use hdrhistogram::Histogram;

pub struct Recording {
    pub latencies_ns: Histogram<u64>,
    pub item_count: u64,
}

impl Default for Recording {
    fn default() -> Recording {
        Recording { latencies_ns: Histogram::new(3).unwrap(), item_count: 0 }
    }
}

impl Recording {
    pub fn record_latency(&mut self, latency: Duration, item_count: usize) {
        self.latencies_ns.record_n(latency.as_nanos() as u64, item_count as u64).unwrap();
        self.item_count += item_count as u64;
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.latencies_ns.value_at_quantile(quantile) as f64 / 1e6
    }
}
