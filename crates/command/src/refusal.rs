//! The causes of transient errors, which programs may rely on.

use strum::{EnumCount, EnumString, IntoStaticStr, VariantArray};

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
