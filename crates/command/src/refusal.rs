//! The causes of transient errors, which programs may rely on.

use strum::{EnumCount, EnumString, IntoStaticStr, VariantArray};

use crate::CommandError;

// Under overload, millions of updates a second get these errors. Each is therefore short, and decoded without an allocation.
pub const QUEUE_FULL: CommandError =
    CommandError::new_overloaded(ReasonCode::UpdateQueue, "update_queue_bytes is reached");
pub const QUEUE_TIMED_OUT: CommandError = CommandError::new_overloaded(ReasonCode::UpdateQueue, "queued for too long");
pub const BACKLOGGED: CommandError = CommandError::new_overloaded(ReasonCode::Backlogged, "behind on applying updates");
pub const LOG_NEARLY_FULL: CommandError =
    CommandError::new_overloaded(ReasonCode::LogFull, "the log is near log_limit_bytes");
pub const MEMORY_FULL: CommandError =
    CommandError::new_overloaded(ReasonCode::MemoryLimit, "key cannot grow: the memory limit is reached");
pub const LINK_FULL: CommandError =
    CommandError::new_overloaded(ReasonCode::NarrowLink, "a link between regions is full");
pub(crate) static SHEDDING_ERRORS: [CommandError; 6] =
    [QUEUE_FULL, QUEUE_TIMED_OUT, BACKLOGGED, LOG_NEARLY_FULL, MEMORY_FULL, LINK_FULL];

/// The cause of a transient error, and the label `reason` of the metric `latchdb_refusals_total`. `docs/monitoring.md`
/// describes each. A name never changes, and a later release may add others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumString, IntoStaticStr, VariantArray)]
#[non_exhaustive]
#[strum(serialize_all = "snake_case")]
pub enum ReasonCode {
    LogFailed,
    LogFull,
    ShuttingDown,
    CatchingUp,
    RegionNotStarted,
    NoMirror,
    NoOrigin,
    SingleFailureGroup,
    MinorityBacklog,
    NotAdmitted,
    MemoryLimit,
    Backlogged,
    UpdateQueue,
    KeyspaceUnavailable,
    HomeRegionUnreachable,
    WriterUnavailable,
    Lagging,
    WaitingLimit,
    RequestBudget,
    BufferBudget,
    ConnectionLimit,
    EarlierUpdate,
    AwaitingFinality,
    ShardUnavailable,
    /// Only for `ErrorCode::Expired`: no attempt with this dot has counted, and none can.
    NotCounted,
    NarrowLink,
}

impl ReasonCode {
    pub const ALL: [ReasonCode; ReasonCode::COUNT] = *ReasonCode::VARIANTS.as_array().unwrap();

    pub fn get_name(self) -> &'static str {
        self.into()
    }

    /// Whether the cause lies in the update's key or keyspace, so that an increment would fail with a new writer too.
    pub fn is_key_specific(self) -> bool {
        use ReasonCode::*;
        matches!(self, KeyspaceUnavailable | NotAdmitted | Lagging | EarlierUpdate | AwaitingFinality)
    }
}
