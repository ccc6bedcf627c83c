//! Disk work that the store hands to other threads. Jobs may run in any order, and at the same time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use latchdb_disk::{ColdError, ColdFile};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColdLane {
    /// A few reads, which a request may be waiting for.
    Read,
    /// The scans of state deltas, which other replicas are waiting for, and the writes of urgent eviction.
    Repair,
    /// All other writes and scans.
    Background,
}

pub struct ColdJob {
    pub lane: ColdLane,
    work: Box<dyn FnOnce() + Send>,
}

impl ColdJob {
    pub fn new(lane: ColdLane, work: impl FnOnce() + Send + 'static) -> ColdJob {
        ColdJob { lane, work: Box::new(work) }
    }

    /// Blocks on I/O.
    pub fn execute(self) {
        (self.work)()
    }
}

#[derive(Clone, Debug)]
pub struct ColdDamage {
    pub file_name: String,
    pub description: String,
}

/// Receives the result of a job.
pub struct Task<T>(Arc<Mutex<Option<Result<T, ColdError>>>>);

impl<T> Task<T> {
    pub fn is_finished(&self) -> bool {
        self.0.lock().unwrap().is_some()
    }

    pub fn take_result(&self) -> Option<Result<T, ColdError>> {
        self.0.lock().unwrap().take()
    }
}

/// The first damage that was found in each file, by its name.
#[derive(Default)]
struct DamagedFiles(Mutex<BTreeMap<String, ColdDamage>>);

impl DamagedFiles {
    fn add_error(&self, error: &ColdError) {
        if let ColdError::Damaged { file_name, .. } = error {
            let create_damage = || ColdDamage { file_name: file_name.clone(), description: error.to_string() };
            self.0.lock().unwrap().entry(file_name.clone()).or_insert_with(create_damage);
        }
    }
}

#[derive(Default)]
pub struct Jobs {
    queue: RefCell<Vec<ColdJob>>,
    damage: Arc<DamagedFiles>,
}

impl Jobs {
    pub fn spawn_job<T: Send + 'static>(
        &self,
        lane: ColdLane,
        work: impl FnOnce() -> Result<T, ColdError> + Send + 'static,
    ) -> Task<T> {
        let task = Task(Arc::default());
        let (slot, damage) = (task.0.clone(), self.damage.clone());
        let job = ColdJob::new(lane, move || {
            let result = work().inspect_err(|error| damage.add_error(error));
            *slot.lock().unwrap() = Some(result);
        });
        self.queue.borrow_mut().push(job);
        task
    }

    pub fn take_jobs(&self) -> Vec<ColdJob> {
        self.queue.take()
    }

    /// Records the damage of an `error` that did not fail its job.
    pub fn report_error(&self, error: &ColdError) {
        self.damage.add_error(error);
    }

    /// Call it once every block of `file` that has failed is readable again.
    pub fn clear_damage(&self, file: &ColdFile) {
        self.damage.0.lock().unwrap().remove(&file.get_name());
    }

    pub fn get_damage(&self) -> Option<ColdDamage> {
        self.damage.0.lock().unwrap().values().next().cloned()
    }

    pub fn is_file_damaged(&self, file: &ColdFile) -> bool {
        self.damage.0.lock().unwrap().contains_key(&file.get_name())
    }
}
