//! The inputs of validation that are not in the store.

use latchdb_command::{CreatorId, RegionId, StreamId};
use serde::{Deserialize, Serialize};

use crate::deduplication::writers::StreamSuccession;

/// Which updates that allocate memory are refused with `OVERLOADED`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemoryPressure {
    #[default]
    Normal,
    /// Those to keyspaces that have neither triggers nor seals.
    High,
    /// All of them.
    Exhausted,
}

type RaceTest<'a> = dyn Fn(u32, &str) -> bool + 'a;

/// What the origin knows when it validates updates.
pub struct OriginContext<'a> {
    pub region: RegionId,
    /// The stream to which the batch will be appended.
    pub stream: StreamId,
    pub streams: &'a dyn StreamSuccession,
    /// The region of each replica, indexed by `ReplicaId`, to check the issuer of a writer ID.
    pub replica_regions: &'a [RegionId],
    /// Whether the stream may carry updates to sealable keyspaces without a home region.
    pub is_admitted_globally: bool,
    /// Whether the stream may carry updates to sealable keyspaces whose home is `region`.
    pub is_admitted_regionally: bool,
    /// Whether the stream may carry the claims of keyspaces without a home region.
    pub is_counted_globally: bool,
    /// Whether the stream may carry the claims of keyspaces whose home is `region`.
    pub is_counted_regionally: bool,
    /// Whether the origin has applied the session token of the update at an index, as far as it can cover the claims of a
    /// keyspace with a given home region.
    pub is_token_applied: &'a dyn Fn(u32, Option<RegionId>) -> bool,
    /// Whether the token of the update at an index may cover a race of the named keyspace that this store's schema lacks.
    pub may_lack_race: Option<&'a RaceTest<'a>>,
    /// Whether the home region of the origin may have decided a catalog change of which it lacks even the proposal.
    pub may_lack_proposal: bool,
    pub memory_pressure: MemoryPressure,
    /// Whether the request comes from the replica itself: it may name `$catalog` and acknowledge inactive groups.
    pub is_privileged: bool,
    /// Whether each update also acknowledges the events that it would fire by itself, in the same batch, and whether a
    /// `FeedAck` may precede its event.
    pub is_baseline: bool,
    /// Whether the request is an admin's import, to which `max_amount` does not apply.
    pub is_import: bool,
    /// Whether a rule has sent the request: it may change derived keyspaces, and acknowledge for built-in groups.
    pub is_rule: bool,
    /// Whether all that the state contains of these updates is on two disks. Otherwise such an update enters the batch
    /// again, unless it is an increment.
    pub is_state_durable: bool,
    /// The increments of the writers of these access tokens are rejected.
    pub denied_creators: &'a [CreatorId],
}
