//! How updates end.

use std::sync::Arc;

use latchdb_command::{CommandError, ErrorCode, PackedUpdates, SessionToken, ShardedToken};

use super::batch::{ItemHistory, pack_selection};
use super::seal_order::SealOrder;
use super::writers::Writer;
use crate::UpdateBatch;

#[derive(Clone, Debug)]
#[must_use = "an update may be refused or unknown"]
pub enum UpdateOutcome {
    /// The update is on disk in two failure groups.
    Acknowledged,
    /// Every attempt was refused: the update will never take effect.
    Refused(CommandError),
    /// The update may or may not take effect. Submit `retry` to find out; it counts at most once with the original.
    /// Calling `increment_counter` again instead would be a second increment.
    Unknown {
        /// The error of the last attempt.
        error: CommandError,
        /// `None` if `error` is permanent, such as `SEALED`, so that no retry can learn more.
        retry: Option<Box<UpdateBatch>>,
    },
}

impl UpdateOutcome {
    pub fn is_acknowledged(&self) -> bool {
        matches!(self, UpdateOutcome::Acknowledged)
    }

    /// Converts the outcome for use with `?`. The error's code is `Unknown` exactly when the outcome is.
    pub fn into_result(self) -> Result<(), CommandError> {
        match self {
            UpdateOutcome::Acknowledged => Ok(()),
            UpdateOutcome::Refused(error) => Err(error),
            UpdateOutcome::Unknown { error, .. } => Err(wrap_as_unknown(error)),
        }
    }
}

fn wrap_as_unknown(error: CommandError) -> CommandError {
    match error.code {
        ErrorCode::Unknown => error,
        _ => CommandError::new(ErrorCode::Unknown, format!("an earlier attempt may have taken effect; then: {error}")),
    }
}

/// An update of a batch that was not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpdateFailure {
    pub index: u32,
    /// `true` if the outcome is unknown, and `false` if it is refused, whatever the code of `error`.
    pub is_unknown: bool,
    /// The error of the last attempt.
    pub error: CommandError,
}

impl UpdateFailure {
    /// Whether the outcome is unknown and a retry may settle it. Exactly these updates are in `build_retry`.
    pub fn needs_retry(&self) -> bool {
        self.is_unknown && self.error.code.is_transient()
    }
}

#[derive(Clone, Debug)]
#[must_use = "an update may be refused or unknown"]
pub struct BatchOutcome {
    pub(super) updates: PackedUpdates,
    pub(super) histories: Vec<ItemHistory>,
    pub(super) writers: Vec<Arc<Writer>>,
    pub(super) failures: Vec<UpdateFailure>,
    /// Covers everything that the outcome reveals.
    pub(super) token: ShardedToken,
    /// If `UpdateBatch::is_merged`, what the outcome of each update reveals. The others may have ended across a partition.
    pub(super) item_tokens: Vec<Option<Arc<SessionToken>>>,
    /// The `UpdateBatch::required_token` of a retry.
    pub(super) required_token: ShardedToken,
}

impl BatchOutcome {
    /// Returns the updates that were not acknowledged, in order of index.
    pub fn get_failures(&self) -> &[UpdateFailure] {
        &self.failures
    }

    /// Returns the updates with the dots that they were last sent with.
    pub fn get_updates(&self) -> &PackedUpdates {
        &self.updates
    }

    /// Returns the outcome of the update at `index`.
    ///
    /// # Panics
    ///
    /// If the batch has no such update.
    pub fn get_outcome(&self, index: u32) -> UpdateOutcome {
        let count = self.updates.get_count();
        assert!(index < count, "index {index} is out of range: the batch has {count} updates");
        let Ok(position) = self.failures.binary_search_by_key(&index, |failure| failure.index) else {
            return UpdateOutcome::Acknowledged;
        };
        let failure = &self.failures[position];
        if !failure.is_unknown {
            return UpdateOutcome::Refused(failure.error.clone());
        }
        let retry = failure.needs_retry().then(|| Box::new(self.select_updates(std::iter::once(index as usize))));
        UpdateOutcome::Unknown { error: failure.error.clone(), retry }
    }

    /// Returns the unknown updates whose last error is transient, with their dots, or `None` if there are none.
    pub fn build_retry(&self) -> Option<UpdateBatch> {
        let indexes =
            self.failures.iter().filter(|failure| failure.needs_retry()).map(|failure| failure.index as usize);
        Some(self.select_updates(indexes)).filter(|batch| !batch.is_empty())
    }

    /// Succeeds if every update was acknowledged. Otherwise it returns an `Unknown` error if any outcome is unknown,
    /// else the first refusal.
    pub fn into_result(self) -> Result<(), CommandError> {
        match self.failures.into_iter().min_by_key(|failure| !failure.is_unknown) {
            None => Ok(()),
            Some(failure) => Err(if failure.is_unknown { wrap_as_unknown(failure.error) } else { failure.error }),
        }
    }

    fn select_updates(&self, ascending_indexes: impl Iterator<Item = usize> + Clone) -> UpdateBatch {
        // The selection lacks an acknowledged `SEAL`, so the later updates of its key need a replica that has applied it.
        let is_acknowledged =
            |index| self.failures.binary_search_by_key(&index, |failure| failure.index as usize).is_err();
        let sealed_indexes = SealOrder::new(&self.updates).list_sealed_indexes(is_acknowledged);
        let (mut histories, mut required_token) = (Vec::new(), self.required_token.clone());
        for index in ascending_indexes.clone() {
            let is_late_fill = self.histories[index].is_late_fill || sealed_indexes.contains(&index);
            histories.push(ItemHistory { is_late_fill, ..self.histories[index] });
        }
        if !sealed_indexes.is_empty() {
            required_token.extend(self.token.get_parts().iter().cloned());
        }
        UpdateBatch {
            packer: pack_selection(&self.updates, ascending_indexes),
            histories,
            writers: self.writers.clone(),
            increment_count: 0,
            session_tokens: Default::default(),
            required_token,
            is_merged: false,
        }
    }
}
