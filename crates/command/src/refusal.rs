//! The causes for which a replica refuses a valid request.

use strum::{EnumCount, IntoStaticStr, VariantArray};

/// The label `reason` of the metric `latchdb_refusals_total`, which `docs/monitoring.md` describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum RefusalKind {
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
}

impl RefusalKind {
    pub const ALL: [RefusalKind; RefusalKind::COUNT] = *RefusalKind::VARIANTS.as_array().unwrap();

    pub fn get_name(self) -> &'static str {
        self.into()
    }
}
