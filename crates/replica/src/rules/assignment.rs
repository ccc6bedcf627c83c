//! Divides the partitions of a feed among the regions, and then among the origins of each.
//!
//! Each replica decides from its own probes. If their views differ, an event runs twice, or waits for `reader` to take it over.

use latchdb_command::RegionId;
use latchdb_schema::Keyspace;
use latchdb_store::Shard;

use crate::state::ReplicatedState;

pub(super) struct Assignment {
    /// The regions that have a member which can accept updates, as far as this replica knows.
    pub live_regions: Vec<RegionId>,
    /// This replica's share among the origins of its region, if it is one.
    regional_part: Option<Shard>,
}

impl Assignment {
    pub fn new(state: &ReplicatedState) -> Assignment {
        let (membership, replicator) = (state.get_membership(), state.get_replicator());
        let is_live = |&member| {
            replicator.is_reported_reachable(member) != Some(false) && !state.get_catalog().is_draining(member)
        };
        let live_regions =
            membership.list_regions().filter(|&region| membership.get_region_members(region).iter().any(is_live));
        let mut origins = replicator.list_origins();
        origins.sort_unstable();
        let own_index = origins.iter().position(|&origin| origin == state.get_id());
        Assignment {
            live_regions: live_regions.collect(),
            regional_part: own_index.map(|index| Shard { index: index as u32, count: origins.len() as u32 }),
        }
    }

    /// Returns the events of `source` that this replica runs first, or `None` if it runs none. The home region of a keyspace
    /// learns of its events first, and so runs them all while it is reachable.
    pub fn find_part(&self, state: &ReplicatedState, source: &Keyspace) -> Option<Shard> {
        let regional_part = self.regional_part?;
        let is_home = |region: &RegionId| {
            source.home_region.as_ref() == state.get_catalog().get_regions().get(usize::from(region.0))
        };
        let mut regions = self.live_regions.clone();
        match regions.iter().any(is_home) {
            true => regions.retain(is_home),
            false => regions.retain(|&region| Some(region) != state.get_membership().get_spanning_region()),
        }
        let (region_index, region_count) =
            (regions.iter().position(|&region| region == state.get_region())? as u32, regions.len() as u32);
        Some(Shard {
            index: region_index + region_count * regional_part.index,
            count: region_count * regional_part.count,
        })
    }
}
