//! The threads that read and write cold files. The store limits how many jobs it has outstanding.

use std::sync::Arc;
use std::time::Instant;

use latchdb_replica::{ColdJob, ColdLane};

use super::job_queue::JobQueue;
use super::{EngineHandle, Event};
use crate::ServerError;
use crate::metrics::Metrics;
use crate::system::{lower_thread_priority, spawn_thread};

/// The threads of each lane mostly wait for the disk.
const THREADS_PER_LANE: usize = 4;

pub(super) struct ColdWorkers {
    read: Arc<JobQueue<ColdJob>>,
    repair: Arc<JobQueue<ColdJob>>,
    background: Arc<JobQueue<ColdJob>>,
}

impl ColdWorkers {
    pub fn start_threads(engine: &Arc<EngineHandle>, metrics: &Arc<Metrics>) -> Result<ColdWorkers, ServerError> {
        Ok(ColdWorkers {
            read: start_lane(ColdLane::Read, "cold-read", engine, metrics)?,
            repair: start_lane(ColdLane::Repair, "cold-repair", engine, metrics)?,
            background: start_lane(ColdLane::Background, "cold-write", engine, metrics)?,
        })
    }

    pub fn submit_job(&self, job: ColdJob) {
        let queue = match job.lane {
            ColdLane::Read => &self.read,
            ColdLane::Repair => &self.repair,
            ColdLane::Background => &self.background,
        };
        queue.push_job(job);
    }
}

fn start_lane(
    lane: ColdLane,
    thread_name: &'static str,
    engine: &Arc<EngineHandle>,
    metrics: &Arc<Metrics>,
) -> Result<Arc<JobQueue<ColdJob>>, ServerError> {
    let queue = Arc::new(JobQueue::<ColdJob>::new());
    for _ in 0..THREADS_PER_LANE {
        let (queue, engine, metrics) = (queue.clone(), engine.clone(), metrics.clone());
        spawn_thread(thread_name, move || {
            if lane == ColdLane::Background {
                lower_thread_priority();
            }
            loop {
                let job = queue.wait_for_job();
                let started_at = Instant::now();
                job.execute();
                engine.push_event(Event::Wake);
                if lane == ColdLane::Read {
                    metrics.cold_read_seconds.observe(started_at.elapsed().as_secs_f64());
                }
            }
        })?;
    }
    Ok(queue)
}
