//! Reads the staged cold files back from the disk, and checks every checksum, while later files are downloaded.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_disk::{BlockCursor, ColdError, ColdFile, ColdFileId, FileIdentity, StagingArea};
use latchdb_store::{ColdLane, Jobs, Task};

/// About 32 MiB.
const STEP_BLOCK_COUNT: usize = 4096;

/// `None` after the last block.
type Position = Option<Box<(ColdFile, BlockCursor)>>;

fn verify_step(mut position: Box<(ColdFile, BlockCursor)>) -> Result<Position, ColdError> {
    let (file, cursor) = &mut *position;
    file.verify_blocks(cursor, STEP_BLOCK_COUNT)?;
    Ok((!file.is_at_end(cursor)).then_some(position))
}

#[derive(Default)]
pub(super) struct Verifier {
    /// Whether each file that this process has downloaded to its end is verified.
    complete_files: BTreeMap<ColdFileId, bool>,
    running: Option<(ColdFileId, Task<Position>)>,
}

impl Verifier {
    pub fn add_file(&mut self, id: ColdFileId) {
        self.complete_files.insert(id, false);
    }

    pub fn has_file(&self, id: ColdFileId) -> bool {
        self.complete_files.contains_key(&id)
    }

    pub fn retain_files(&mut self, identities: &[FileIdentity]) {
        let kept = BTreeSet::from_iter(identities);
        self.complete_files.retain(|&id, _| kept.contains(&FileIdentity::Cold(id)));
        self.running.take_if(|(id, _)| !self.complete_files.contains_key(id));
    }

    pub fn is_finished(&self) -> bool {
        self.complete_files.values().all(|&is_verified| is_verified)
    }

    /// A file that fails is forgotten, and returned with its error.
    pub fn advance_verification(&mut self, jobs: &Jobs, staging: &StagingArea) -> Result<(), (ColdFileId, ColdError)> {
        if let Some((id, task)) = self.running.take_if(|(_, task)| task.is_finished()) {
            match task.take_result().expect("the task is finished") {
                Ok(Some(position)) => {
                    self.running = Some((id, jobs.spawn_job(ColdLane::Repair, || verify_step(position))))
                }
                Ok(None) => drop(self.complete_files.insert(id, true)),
                Err(error) => {
                    self.complete_files.remove(&id);
                    return Err((id, error));
                }
            }
        }
        if self.running.is_none()
            && let Some((&id, _)) = self.complete_files.iter().find(|(_, is_verified)| !**is_verified)
        {
            let staging = staging.clone();
            let verify_file = move || verify_step(Box::new((staging.open_cold_file(id)?, BlockCursor::default())));
            self.running = Some((id, jobs.spawn_job(ColdLane::Repair, verify_file)));
        }
        Ok(())
    }
}
