//! Decides whether to copy the files of a source, and when to give up on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_command::ReplicaId;
use latchdb_disk::{DataDirectory, StagingArea};
use latchdb_store::{ColdJob, ColdLane, Jobs, Task};

use super::transfer::{Transfer, TransferState};
use super::{FileMessage, FileOffer, count_keys};
use crate::monitoring::alarms::Alarms;
use crate::outbox::Outbox;
use crate::settings::Settings;
use crate::state::ReplicatedState;

/// A replica with more than this fraction of the source's keys gets a state delta.
const MAX_KEY_SHARE_DIVISOR: u64 = 8;
/// After this many failed transfers, the offers of a source are ignored, so that its state delta proceeds.
const MAX_FAILURE_COUNT: u32 = 2;
const DISK_ALARM: &str = "file_copy_disk";

pub(super) struct FileReceiver {
    memory_limit_bytes: u64,
    disk_reserve_bytes: u64,
    directory: Arc<DataDirectory>,
    jobs: Jobs,
    transfer: Option<Transfer>,
    failure_counts: BTreeMap<ReplicaId, u32>,
    /// The source of the staged files, if there may be any.
    staged_source: Option<ReplicaId>,
    removal: Option<Task<()>>,
    has_served: bool,
    pub is_committed: bool,
}

impl FileReceiver {
    pub fn load(directory: Arc<DataDirectory>, settings: &Settings) -> std::io::Result<FileReceiver> {
        Ok(FileReceiver {
            memory_limit_bytes: settings.memory_limit_bytes.unwrap_or(u64::MAX),
            disk_reserve_bytes: settings.get_disk_reserve(),
            staged_source: StagingArea::find_source_id(&*directory)?.map(ReplicaId),
            directory,
            jobs: Jobs::default(),
            transfer: None,
            failure_counts: BTreeMap::new(),
            removal: None,
            has_served: false,
            is_committed: false,
        })
    }

    /// While it holds, no entry and no state delta may be applied.
    pub fn is_active(&self) -> bool {
        self.transfer.is_some() || self.is_committed
    }

    fn get_failure_count(&self, source: ReplicaId) -> u32 {
        self.failure_counts.get(&source).copied().unwrap_or(0)
    }

    fn create_staging_area(&self, source: ReplicaId) -> StagingArea {
        StagingArea { file_system: self.directory.clone(), source_id: source.0 }
    }

    /// Call it only while every running state delta can be abandoned.
    pub fn handle_offer(&mut self, state: &ReplicatedState, sender: ReplicaId, offer: FileOffer) {
        let replicator = state.get_replicator();
        self.has_served |= replicator.is_serving();
        if self.is_active()
            || self.has_served
            || replicator.is_suspended()
            || !state.is_local(sender)
            || !replicator.may_copy_from(sender)
            || self.removal.as_ref().is_some_and(|task| !task.is_finished())
        {
            return;
        }
        // The keys of a recovery dependency may exist only here, and no position covers them.
        if state.get_table().list_active_streams().any(|stream| stream.is_recovery_dependency())
            || count_keys(state.get_store()) > offer.key_count / MAX_KEY_SHARE_DIVISOR
            || self.memory_limit_bytes < offer.required_memory_bytes
            || self.get_failure_count(sender) >= MAX_FAILURE_COUNT
        {
            return self.remove_staged_files();
        }
        let can_resume = |source: &ReplicaId| self.get_failure_count(*source) == 0 && replicator.may_copy_from(*source);
        let source = self.staged_source.filter(can_resume).unwrap_or(sender);
        tracing::info!(source = state.get_member_name(source), "copying the files of another replica");
        self.staged_source = Some(source);
        self.transfer =
            Some(Transfer::new(state.get_time(), self.create_staging_area(source), self.disk_reserve_bytes));
    }

    pub fn handle_reply(&mut self, state: &ReplicatedState, sender: ReplicaId, reply: FileMessage) {
        if let Some(transfer) = self.transfer.as_mut().filter(|transfer| transfer.get_source() == sender) {
            transfer.handle_reply(state, &self.jobs, reply);
        }
    }

    fn remove_staged_files(&mut self) {
        if let Some(source) = self.staged_source.take() {
            let staging = self.create_staging_area(source);
            self.removal = Some(self.jobs.spawn_job(ColdLane::Repair, move || {
                let result = staging.retain_files(&[]);
                Ok(result.inspect_err(|error| tracing::warn!(%error, "cannot delete the copied files"))?)
            }));
        }
    }

    pub fn run_turn(&mut self, state: &ReplicatedState, outbox: &mut Outbox, alarms: &mut Alarms) {
        self.has_served |= state.get_replicator().is_serving();
        let Some(transfer) = &mut self.transfer else {
            if self.has_served && !self.is_committed {
                self.remove_staged_files();
            }
            return;
        };
        let source = transfer.get_source();
        match transfer.advance_transfer(state, outbox, &self.jobs) {
            TransferState::Running => {
                return match &transfer.disk_error {
                    Some(error) => alarms.raise_alarm(
                        DISK_ALARM,
                        format!("cannot store the files of replica {:?}: {error}", state.get_member_name(source)),
                    ),
                    None => alarms.clear_alarm(DISK_ALARM),
                };
            }
            TransferState::Committed => self.is_committed = true,
            TransferState::Failed(reason) => {
                tracing::warn!(source = state.get_member_name(source), reason, "abandoned a copy of files");
                *self.failure_counts.entry(source).or_default() += 1;
            }
        }
        alarms.clear_alarm(DISK_ALARM);
        self.transfer = None;
    }

    pub fn take_jobs(&self) -> Vec<ColdJob> {
        self.jobs.take_jobs()
    }
}
