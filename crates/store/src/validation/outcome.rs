//! The results of validation other than an acknowledgement.

use latchdb_command::{CommandError, ErrorCode, ReasonCode, RegionId, Timestamp};

use crate::deduplication::writers::WriterOwner;
use crate::store::build_key_error;

/// Why an update is not simply acknowledged, with the batch or as contained in the state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ValidationOutcome {
    Rejected(CommandError),
    /// The stream is not admitted, or cannot order a race that the update could finish. The caller submits the update again later.
    Deferred,
    /// The key is being loaded, or would finish a race whose earlier finishers lack claims. The caller submits the update again later.
    Loading,
    /// The key is closed but not final. The caller submits the update again once finality has passed `close_timestamp`.
    Late {
        close_timestamp: Timestamp,
        has_home_region: bool,
    },
    /// The outcome depends on earlier updates of the request. The caller submits it again once those have theirs.
    Blocked,
    /// The keyspace has another home region, or a restore has moved the writer there.
    Forward(RegionId),
    /// This origin cannot tell whether the dot has counted.
    Undecided(WriterOwner),
    /// The key has a ruling, in the state or in the batch. `Store::find_ruling_result` has the reply once one has won.
    AwaitsRuling,
    /// The ruling has won, and is in the batch again. The token of its acknowledgement must cover that decision.
    RepeatsRuling,
    /// The dot has counted. The caller submits the update again once the applied batches of this region have two copies.
    RepeatsIncrement,
}

impl From<CommandError> for ValidationOutcome {
    fn from(error: CommandError) -> ValidationOutcome {
        ValidationOutcome::Rejected(error)
    }
}

#[cold]
pub(super) fn reject_update(code: ErrorCode, key: &[u8], problem: &str) -> ValidationOutcome {
    build_key_error(code, key, problem).into()
}

/// Every update of a keyspace may get this refusal, so `message` does not name the key: formatting costs more than an update.
pub(super) fn refuse_update(reason: ReasonCode, message: &'static str) -> ValidationOutcome {
    CommandError::new_refused(reason, message).into()
}
