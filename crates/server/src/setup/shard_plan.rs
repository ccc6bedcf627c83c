//! Decides the identity, the members and the initial data of each shard of a new cluster, before any file is written.

use std::collections::BTreeSet;

use latchdb_command::admin::MemberDefinition;
use latchdb_command::shards::{SLOT_COUNT, ShardAssignment, ShardDefinition, ShardMap, validate_shard_count};
use latchdb_command::{ClusterId, SPANNING_REGION_NAME};
use latchdb_replica::{Genesis, encode_initial_catalog, validate_genesis};

use super::restore::validate_division;
use super::{Backup, BackupSnapshot, Topology, TopologyReplica};
use crate::ServerError;

pub(super) struct ShardPlan<'a> {
    pub genesis: Genesis,
    pub join_catalog: Vec<u8>,
    /// The snapshot that has the keys of this shard, and after a division also those of others.
    pub snapshot: Option<&'a BackupSnapshot>,
}

/// Gives each replica of `topology` a shard. `backup` replaces `schema`. A `shard_count` of 0 stands
/// for that of `backup`, or else for 1.
pub(super) fn plan_shards<'a>(
    topology: &mut Topology,
    shard_count: usize,
    schema: &str,
    backup: Option<&'a Backup>,
) -> Result<Vec<ShardPlan<'a>>, ServerError> {
    if let Some(index) = backup.into_iter().flat_map(Backup::list_missing_shards).next() {
        let message =
            format!("the backup lacks shard {index}: give `latchdb restore` an earlier one as --fallback-backup");
        return Err(ServerError::InvalidConfiguration(message));
    }
    let old_sizes = match backup.and_then(|backup| backup.map.as_ref()) {
        Some(map) => map.get_shards().iter().map(|shard| shard.last_slot - shard.first_slot + 1).collect(),
        None => vec![SLOT_COUNT],
    };
    let shard_count = if shard_count == 0 { old_sizes.len() } else { shard_count };
    let (old_indexes, definitions): (Vec<_>, Vec<_>) = divide_ranges(&old_sizes, shard_count)?.into_iter().unzip();
    let map = ShardMap::new(definitions).map_err(|error| ServerError::InvalidConfiguration(error.to_string()))?;
    topology.assign_shards(vec![Vec::new(); shard_count])?;
    let snapshots = Vec::from_iter(backup.into_iter().flat_map(Backup::iter_snapshots));
    for (snapshot, parts) in snapshots.iter().zip(old_indexes.chunk_by(PartialEq::eq)) {
        if parts.len() > 1 {
            validate_division(snapshot)?;
        }
    }

    let event_seed = rand::random();
    let plan_shard = |index: usize| {
        let replicas = topology.replicas.iter().filter(|replica| replica.shard.unwrap_or(0) == index);
        let members: Vec<MemberDefinition> = replicas.map(TopologyReplica::to_member).collect();
        let cluster_id = map.get_shards()[index].cluster_id;
        let shard = (shard_count > 1).then(|| ShardAssignment { index, map: map.clone() });
        if let Some(&snapshot) = snapshots.get(old_indexes[index]) {
            let genesis = Genesis { shard, ..snapshot.header.derive_genesis(cluster_id, members)? };
            return Ok(ShardPlan {
                join_catalog: snapshot.header.encode_join_catalog(&genesis)?,
                genesis,
                snapshot: Some(snapshot),
            });
        }
        let mut genesis = Genesis { cluster_id, event_seed, members, shard, schema: schema.to_owned() };
        genesis.enable_trigger_event_ids();
        genesis.enable_keyed_event_hash();
        genesis.record_spanning_default();
        validate_genesis(&genesis)?;
        Ok(ShardPlan { join_catalog: encode_initial_catalog(&genesis.members), genesis, snapshot: None })
    };
    let name_shard = |index: usize, error: ServerError| match shard_count {
        1 => error,
        _ => ServerError::InvalidConfiguration(format!("shard {index} of {shard_count}: {error}")),
    };
    let plans = (0..shard_count).map(|index| plan_shard(index).map_err(|error| name_shard(index, error)));
    let plans = plans.collect::<Result<Vec<_>, _>>()?;
    check_regions(&plans, backup.is_some()).map(|()| plans)
}

/// Fails if a region lacks a shard. So do the spanning members, which decide the default of `survives`, unless `is_restore`.
fn check_regions(plans: &[ShardPlan<'_>], is_restore: bool) -> Result<(), ServerError> {
    let regions = BTreeSet::from_iter(plans.iter().flat_map(|plan| &plan.genesis.members).map(|member| &member.region));
    for region in regions {
        let lacks_region = |plan: &ShardPlan<'_>| plan.genesis.members.iter().all(|member| member.region != *region);
        let Some(index) = plans.iter().position(lacks_region) else { continue };
        let message = match region.as_str() {
            SPANNING_REGION_NAME if is_restore => continue,
            SPANNING_REGION_NAME => {
                format!("shard {index} has no replica with spanning = true: expected some in every shard, or in none")
            }
            _ => format!("region {region:?} has no replica of shard {index}: expected 3 failure groups for each shard"),
        };
        return Err(ServerError::InvalidConfiguration(message));
    }
    Ok(())
}

/// Divides adjacent ranges of `old_sizes` slots into `shard_count` ranges, such that the largest is as small as possible.
/// Returns each with a new cluster ID, and with the index of the old range that contains it.
fn divide_ranges(old_sizes: &[u16], shard_count: usize) -> Result<Vec<(usize, ShardDefinition)>, ServerError> {
    validate_shard_count(shard_count).map_err(|error| ServerError::InvalidConfiguration(error.to_string()))?;
    let old_count = old_sizes.len();
    if shard_count < old_count {
        let message = format!("shard count is {shard_count}: expected at least {old_count}, as in the backup");
        return Err(ServerError::InvalidConfiguration(message));
    }
    let mut ranges = Vec::from_iter(old_sizes.iter().map(|&size| (usize::from(size), 1)));
    for _ in old_count..shard_count {
        ranges.iter_mut().max_by_key(|(size, part_count)| size / part_count).expect("there is a range").1 += 1;
    }
    let (mut definitions, mut start) = (Vec::new(), 0);
    for (old_index, (size, part_count)) in ranges.into_iter().enumerate() {
        for part in 0..part_count {
            let [first_slot, end_slot] = [part, part + 1].map(|part| (start + size * part / part_count) as u16);
            let cluster_id = ClusterId(rand::random_range(1..=u64::MAX));
            definitions.push((old_index, ShardDefinition { cluster_id, first_slot, last_slot: end_slot - 1 }));
        }
        start += size;
    }
    Ok(definitions)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divides_the_largest_ranges_and_never_joins_two() {
        let list_ranges = |old_sizes: &[u16], shard_count| {
            let ranges = divide_ranges(old_sizes, shard_count).unwrap().into_iter();
            Vec::from_iter(ranges.map(|(old_index, shard)| (old_index, shard.first_slot, shard.last_slot)))
        };
        assert_eq!(list_ranges(&[16_384], 3), [(0, 0, 5_460), (0, 5_461, 10_921), (0, 10_922, 16_383)]);
        let expected = [(0, 0, 4_095), (1, 4_096, 8_191), (1, 8_192, 12_287), (2, 12_288, 16_383)];
        assert_eq!(list_ranges(&[4_096, 8_192, 4_096], 4), expected);
        assert!(divide_ranges(&[8_192, 8_192], 1).is_err() && divide_ranges(&[16_384], 129).is_err());
    }
}
