//! A region leaves in four steps, none of which can lose an update.
//!
//! 1. `BeginDrain` makes its members refuse updates. They still commit heartbeats, so seals continue.
//! 2. After a barrier, `FinishDrain` names a frontier that covers every update that they accepted.
//! 3. The members close their streams without a successor. After their removal, each `Close` would need every member of
//!    the cluster, and discard the last heartbeats, which session tokens can name.
//! 4. Once two failure groups of another region have checkpointed all of that, the members are removed.

use latchdb_command::{CommandError, Frontier, RegionId, StreamId, Timestamp};
use latchdb_schema::SchemaChange;
use latchdb_stream::{Scope, StreamState};

use crate::state::ReplicatedState;

#[derive(Debug)]
pub(crate) struct Departure {
    /// The number of replicas that had been created at `BeginDrain`. Later ones rebuild the region, and stay.
    pub member_count: usize,
    /// `None` before `FinishDrain`.
    pub frontier: Option<Frontier>,
}

/// Returns the region `name`, if this replica can remove it.
pub(crate) fn find_other_region(state: &ReplicatedState, name: &str) -> Result<RegionId, CommandError> {
    let index = state.get_catalog().get_regions().iter().position(|region| region == name);
    match index.map(|index| RegionId(index as u8)) {
        None => Err(format!("no region is named {name:?}")),
        Some(region) if region == state.get_region() => {
            Err(format!("send the request to a replica outside region {name:?}"))
        }
        Some(_) if state.get_replicator().has_single_failure_group() => {
            Err("send the request to a region that has at least two failure groups".to_owned())
        }
        Some(region) => Ok(region),
    }
    .map_err(CommandError::new_malformed)
}

/// Fails if `changes` add a keyspace or a race to a home region that was declared destroyed. Its regional watermark stays
/// infinite even if it gets new members, so no key could close there and no race could be decided. Also fails if they add a race
/// to a sealed keyspace whose home region a restore has omitted, since no origin could log its claims.
pub(crate) fn check_home_regions(state: &ReplicatedState, changes: &[SchemaChange]) -> Result<(), CommandError> {
    for (index, change) in changes.iter().enumerate() {
        let is_race = matches!(changes.get(index + 1), Some(SchemaChange::LimitTrigger { .. }));
        let (keyspace, home_region) = match change {
            SchemaChange::AddKeyspace { keyspace, definition }
            | SchemaChange::BeginMove { destination: keyspace, definition, .. } => {
                (keyspace, definition.home_region.as_ref())
            }
            SchemaChange::AddTrigger { keyspace, .. } if is_race => {
                let existing = state.get_store().get_schema().find_keyspace(keyspace.as_bytes());
                (keyspace, existing.and_then(|existing| existing.home_region.as_ref()))
            }
            _ => continue,
        };
        if let Some(name) = home_region.filter(|name| is_race && !state.get_catalog().get_regions().contains(name)) {
            return Err(CommandError::new_malformed(format!(
                "keyspace {keyspace:?}: this cluster lacks its home_region {name:?}, which must decide a trigger with `first`"
            )));
        }
        if let Some(name) = home_region.filter(|name| is_destroyed_home(state, name)) {
            return Err(CommandError::new_malformed(format!(
                "keyspace {keyspace:?}: home_region {name:?} was declared destroyed, and cannot be a home region again. \
                 Use another region, or add its new replicas under a new region name"
            )));
        }
    }
    Ok(())
}

/// Fails if `region_name` is the home of sealed rounds that a restore has omitted. Every origin accepts their rulings, so the
/// watermark of a new region with that name could decide one before a lower one has arrived.
pub(crate) fn check_new_region_name(state: &ReplicatedState, region_name: &str) -> Result<(), String> {
    if state.get_catalog().get_regions().iter().any(|name| name == region_name) {
        return Ok(());
    }
    let mut keyspaces = state.get_store().get_schema().get_keyspaces().iter();
    let keyspace = keyspaces.find(|keyspace| {
        !keyspace.is_retired
            && keyspace.get_slot_count().is_some()
            && keyspace.home_region.as_deref() == Some(region_name)
    });
    keyspace.map_or(Ok(()), |keyspace| {
        Err(format!(
            "a restore has omitted region {region_name:?}, the home_region of the sealed keyspace {:?}: use another region name, \
             or first run `schema retire` on that keyspace",
            keyspace.name
        ))
    })
}

fn is_closing_streams(state: &ReplicatedState, region: RegionId) -> bool {
    let members = state.get_membership().get_region_members(region);
    members.first().is_some_and(|&member| state.get_catalog().is_closing_streams(member))
}

/// Returns an open stream that a drained region has yet to close. A region that has never started cannot close its
/// genesis stream.
pub(crate) fn find_unclosed_drained_stream(state: &ReplicatedState) -> Option<&StreamState> {
    let regions = state.get_membership().list_regions().filter(|&region| is_closing_streams(state, region));
    regions.flat_map(|region| state.get_table().list_open_streams(region)).find(|open| !open.descriptor.is_genesis())
}

/// Whether `stream`, from a session token, is an unknown stream of a drained region of which this replica has every update
/// and the `Close` of every counted stream.
///
/// A member can open a stream until it learns of `FinishDrain`. The removal does not wait for one that no survivor knows,
/// and it has only heartbeats, on which no answer depends.
pub(crate) fn is_empty_drained_stream(state: &ReplicatedState, stream: StreamId) -> bool {
    let (catalog, table, membership) = (state.get_catalog(), state.get_table(), state.get_membership());
    let is_drained = |stream: StreamId| catalog.is_closing_streams(stream.get_origin());
    if !(membership.is_valid_stream(stream) && is_drained(stream) && table.is_unused_id(stream)) {
        return false;
    }
    let region = membership.get_stream_region(stream);
    let drained = catalog.get_departure(region).and_then(|departure| departure.frontier.as_ref());
    let mut lossy_streams = table.list_lossy_closes().map(|close| close.descriptor.stream);
    drained.is_some_and(|drained| {
        let is_lost = |stream| {
            membership.get_stream_region(stream) == region
                && table.is_lost_position(stream, drained.get_sequence(stream))
        };
        table.dominates(drained) && !lossy_streams.any(is_lost)
    }) && !table.list_open_streams(region).any(|open| is_drained(open.descriptor.stream))
}

/// Returns whether this replica's checkpoint has the updates and the closed streams of every drained region that still
/// has members. Otherwise it requests one that does.
pub(crate) fn checkpoint_drained_updates(state: &mut ReplicatedState) -> bool {
    if find_unclosed_drained_stream(state).is_some() {
        return false;
    }
    let (membership, mut frontier) = (state.get_membership(), state.get_table().get_frontier());
    frontier.retain(|stream, _| is_closing_streams(state, membership.get_stream_region(stream)));
    let regions = membership.list_regions().filter(|&region| !membership.get_region_members(region).is_empty());
    for drained in regions.filter_map(|region| state.get_catalog().get_departure(region)?.frontier.as_ref()) {
        frontier.join(drained);
    }
    state.checkpoint_frontier(&frontier)
}

/// Whether the region `name` can never log an update as a home region again, even if it has new members.
pub(crate) fn is_destroyed_home(state: &ReplicatedState, name: &str) -> bool {
    let mut regions = state.get_membership().list_regions().zip(state.get_catalog().get_regions());
    regions.find(|(_, other)| *other == name).is_some_and(|(region, _)| {
        state.get_membership().get_region_members(region).is_empty()
            || state.get_table().get_watermark(Scope::Regional, region) == Timestamp::MAX
    })
}
