//! Finds the shard of each replica that a `latchdb replica` action names, and validates the action for all those shards.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use latchdb_command::admin::{AdminRequest, MemberDefinition, MemberStatus};
use latchdb_command::shards::ShardMap;
use latchdb_server::Topology;

use crate::connection::Connection;
use crate::shards::{ShardResults, Shards, format_shards};

fn fetch_members(shards: &Shards<'_>) -> ShardResults<Vec<MemberStatus>> {
    shards.run_on_all(|_, connection| Ok(connection.get_status()?.members))
}

/// Groups `names` by their shard. That is `None` for a name that is unknown, or whose removal no listing has.
pub fn divide_names(shards: &Shards<'_>, names: &[String]) -> BTreeMap<Option<usize>, Vec<String>> {
    if let [index] = shards.list_selected()[..] {
        return BTreeMap::from([(Some(index), names.to_vec())]);
    }
    let mut indexes =
        BTreeMap::from_iter(shards.get_replicas().iter().map(|replica| (replica.name.clone(), replica.shard)));
    // A repeated declaration can wait for a member among the other names, so one request must have them all.
    indexes.extend(names.iter().filter_map(|name| Some((name.clone(), shards.find_removing_shard(name)?))));
    // A replica that has never run may have announced no address.
    if !names.iter().all(|name| indexes.contains_key(name)) {
        for (index, members) in fetch_members(shards).values {
            indexes.extend(members.into_iter().map(|member| (member.name, index)));
        }
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    names.iter().for_each(|name| groups.entry(indexes.get(name).copied()).or_default().push(name.clone()));
    groups
}

/// Returns the part of `topology` that belongs to each shard. A replica without `shard` gets `default_index`, that of
/// `--shard`, or else the choice of `Topology::assign_shards`.
pub fn divide_topology(
    shards: &Shards<'_>,
    mut topology: Topology,
    default_index: Option<usize>,
) -> anyhow::Result<BTreeMap<usize, Topology>> {
    let mut members_by_shard = vec![Vec::new(); shards.get_map().map_or(1, ShardMap::get_shard_count)];
    if members_by_shard.len() > 1 {
        topology.validate()?;
        topology
            .replicas
            .iter_mut()
            .for_each(|replica| replica.shard = replica.shard.or(default_index).or(shards.arguments.shard));
        if topology.replicas.iter().any(|replica| replica.shard.is_none()) {
            let convert_member = |MemberStatus { name, region, failure_group, .. }| MemberDefinition {
                name,
                region,
                failure_group,
                peer_address: String::new(),
            };
            for (index, members) in
                fetch_members(shards).require_success().context("give each replica in --topology its `shard`")?
            {
                members_by_shard[index] = members.into_iter().map(convert_member).collect();
            }
        }
    }
    topology.assign_shards(members_by_shard)?;
    let mut parts = BTreeMap::new();
    for replica in std::mem::take(&mut topology.replicas) {
        let (name, index) = (&replica.name, replica.shard.unwrap_or(0));
        ensure!(shards.list_selected().contains(&index), "replica {name:?} has shard = {index}, which is not --shard");
        ensure!(
            shards.find_removing_shard(name).is_none(),
            "replica name {name:?} is taken; the name of a removed replica is not reused"
        );
        parts.entry(index).or_insert_with(|| topology.clone()).replicas.push(replica);
    }
    Ok(parts)
}

/// Fails if the shard of `connection` would reject the addition, the new addresses or the drain of `request`. It changes nothing.
pub fn check_member_change(connection: &Connection, request: AdminRequest) -> anyhow::Result<()> {
    let check = match request {
        AdminRequest::AddReplicas { replicas } => AdminRequest::CheckAdditions { replicas },
        AdminRequest::SetAddresses { replicas } => AdminRequest::CheckAddresses { replicas },
        AdminRequest::DrainRegion { region } => AdminRequest::CheckDrain { region },
        _ => return Ok(()),
    };
    connection.retry_request(&check)?;
    Ok(())
}

/// Fails if the addition of `parts` creates a region that lacks a shard. It may complete a region that some shard has.
pub fn check_new_regions(shards: &Shards<'_>, parts: &BTreeMap<usize, Topology>) -> anyhow::Result<()> {
    let list_regions = |part: &Topology| {
        BTreeSet::from_iter(
            part.replicas.iter().filter(|replica| !replica.is_spanning).map(|replica| replica.region.clone()),
        )
    };
    for region in BTreeSet::from_iter(parts.values().flat_map(list_regions)) {
        let (added, lacking): (Vec<_>, Vec<_>) = (shards.list_indexes())
            .partition(|index| parts.get(index).is_some_and(|part| list_regions(part).contains(&region)));
        let has_region = |indexes: &[usize]| {
            let results = shards.run_on_shards(indexes.iter().copied(), |_, connection| {
                Ok(connection.get_status()?.members.iter().any(|member| member.region == region))
            });
            if results.values.iter().any(|&(_, has_region)| has_region) {
                Ok(true)
            } else {
                results.require_success().map(|_| false)
            }
        };
        ensure!(
            lacking.is_empty() || has_region(&added)? || has_region(&lacking)?,
            "the new region {region:?} has no replica of {}: expected 3 failure groups for each shard",
            format_shards(&lacking)
        );
    }
    Ok(())
}
