//! Reads the members of split maps: to raise their totals for a query, or to load one for a validation.
//!
//! An update needs no read. A query waits only for the changes that precede it, so a steady load cannot starve it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Operation, Timestamp, Update};
use latchdb_disk::{ColdError, ColdLookup};
use latchdb_lattice::{Lattice, Member, Value};

use super::split_record::{get_member, iter_members, raise_total};
use super::{ColdLane, LoadPriority, Series, Task};
use crate::Store;
use crate::keyspace::cell::Cell;
use crate::keyspace::{ChangedMembers, Keyspace, Requirement, SplitMap, Target};
use crate::query::watch::WatchId;

/// For this long after a query, the totals of a map with `EAGER_MEMBER_COUNT` members are raised whenever that many have
/// changed. So the next query waits for few reads.
const EAGER_PERIOD: Timestamp = 600_000_000;
const EAGER_MEMBER_COUNT: usize = 1024;
/// The totals that one step raises, and the cost of each in units of `STEP_BUDGET`.
const STEP_MEMBER_COUNT: usize = 128;
const MEMBER_COST: usize = 150;

#[derive(Default)]
struct ReadResult {
    /// Only those that have risen.
    totals: Vec<(Member, i64)>,
    tallies: Vec<(Vec<u8>, Value)>,
}

/// A read of one map. It ends with its `SplitMap`, which a flush replaces.
pub struct SplitRead {
    task: Task<ReadResult>,
    result: Option<ReadResult>,
    /// The `SplitMap::totals_version` after it, if it reads the changed members.
    totals_version: Option<u64>,
}

#[derive(Default)]
struct Demand {
    needs_totals: bool,
    members: BTreeSet<Vec<u8>>,
    eager_until: Timestamp,
}

/// By the keyspace index and the name of each map that has a read, or may need one.
#[derive(Default)]
pub struct SplitDemands(RefCell<BTreeMap<(u32, Vec<u8>), Demand>>);

/// `value` is that of the cell. `totals` has the changed members and the current totals, if those are to be raised.
fn read_members(
    series: &Series,
    (name, value): (&[u8], &Value),
    totals: Option<(Value, Value)>,
    members: BTreeSet<Vec<u8>>,
) -> Result<ReadResult, ColdError> {
    let (mut lookup, mut result) = (ColdLookup::new(&series.files), ReadResult::default());
    let (changes, totals) = totals.unwrap_or_default();
    for (member, _) in iter_members(&changes) {
        let total = series.read_member(&mut lookup, name, member, value)?.get_score();
        if total > get_member(&totals, member).get_score() {
            result.totals.push((member.into(), total));
        }
    }
    for member in members {
        let tally = series.read_member(&mut lookup, name, &member, Value::BOTTOM)?;
        result.tallies.push((member, tally));
    }
    Ok(result)
}

impl Store {
    /// Returns whether the split map `target` fails `is_ready`, and then passes its demand to `add_demand`.
    fn request_split_read(
        &self,
        target: &Target<'_>,
        is_ready: impl FnOnce(&SplitMap) -> bool,
        add_demand: impl FnOnce(&mut Demand),
    ) -> bool {
        let (keyspace, name) = (&self.keyspaces[target.keyspace_index as usize], target.key.name);
        match keyspace.cold.split_maps.find_map(name).map(is_ready) {
            Some(true) => return false,
            Some(false) => {
                add_demand(self.cold.split_demands.0.borrow_mut().entry((keyspace.index, name.to_vec())).or_default())
            }
            None => keyspace.cold.requests.borrow_mut().add_name(name, LoadPriority::Request, false),
        }
        true
    }

    /// Returns whether the totals of the split map `target` may lack a change up to `min_version`, a result of `get_version`.
    /// A read is then requested, which triggers the key's watch.
    pub(crate) fn request_split_totals(&self, target: &Target<'_>, min_version: u64) -> bool {
        let is_ready = |map: &SplitMap| {
            let is_reading = map.read.as_ref().is_some_and(|read| read.totals_version.is_some());
            map.totals_version >= min_version || !map.has_changed_members() && !is_reading
        };
        let is_outdated = self.request_split_read(target, is_ready, |demand| {
            (demand.needs_totals, demand.eager_until) = (true, self.wall_clock.saturating_add(EAGER_PERIOD))
        });
        // A query that is undecided with these totals waits for the watch, which only a read of later changes can decide.
        if !is_outdated {
            self.request_split_read(target, |map| !map.has_changed_members(), |demand| demand.needs_totals = true);
        }
        is_outdated
    }

    /// Does the same for the whole tally of `member`.
    pub(crate) fn request_split_member(&self, target: &Target<'_>, member: &[u8]) -> bool {
        let is_ready = |map: &SplitMap| map.loaded_members.contains(member);
        self.request_split_read(target, is_ready, |demand| _ = demand.members.insert(member.to_vec()))
    }

    /// Calls `Keyspace::request_if_cold` for the value, but of a split map only for the part that `update` reads.
    pub(crate) fn request_updated_value(&self, keyspace: &Keyspace, target: &Target<'_>, update: &Update<'_>) -> bool {
        match update.operation {
            _ if !keyspace.is_key_split(target) => keyspace.request_if_cold(target, Requirement::Value),
            Operation::Tally { .. } => {
                update.path.iter().next().is_some_and(|member| self.request_split_member(target, member))
            }
            // Any other operation is invalid, or depends only on the close timestamp.
            _ => false,
        }
    }

    pub(super) fn start_split_reads(&mut self) {
        let mut demands = self.cold.split_demands.0.take();
        demands.retain(|(keyspace_index, name), demand| self.start_split_read(*keyspace_index, name, demand));
        self.cold.split_demands.0.replace(demands);
    }

    /// Returns whether `demand` is still needed. Whatever has removed the map has triggered its watch.
    fn start_split_read(&mut self, keyspace_index: u32, name: &[u8], demand: &mut Demand) -> bool {
        let (keyspace, target) =
            (&self.keyspaces[keyspace_index as usize], self.keyspaces.locate_name(keyspace_index, name));
        let Some(map) = keyspace.cold.split_maps.find_map(name).filter(|_| !keyspace.is_retired()) else {
            return false;
        };
        if map.read.is_some() {
            return true;
        }
        let is_eager = self.wall_clock < demand.eager_until && map.totals.count_members() >= EAGER_MEMBER_COUNT;
        let needs_totals = std::mem::take(&mut demand.needs_totals);
        let is_due = match &map.changed_members {
            ChangedMembers::Some(changes) if !needs_totals => {
                is_eager && changes.value.count_members() >= EAGER_MEMBER_COUNT
            }
            _ => map.has_changed_members() && (needs_totals || is_eager),
        };
        if !is_due && demand.members.is_empty() {
            return is_eager;
        }
        let (series, value) = (Series::new(keyspace), keyspace.read_key(&target).value.clone());
        let (key_name, members) = (name.to_vec(), std::mem::take(&mut demand.members));
        self.keyspaces[keyspace_index as usize].cold.split_maps.modify_map(name, |map| {
            let totals = is_due.then(|| {
                match std::mem::replace(&mut map.changed_members, ChangedMembers::Some(Cell::default())) {
                    ChangedMembers::Some(changes) => (changes.value, map.totals.clone()),
                    ChangedMembers::All => (value.clone(), map.totals.clone()),
                }
            });
            let read_members = move || read_members(&series, (&key_name, &value), totals, members);
            let task = self.cold.jobs.spawn_job(ColdLane::Read, read_members);
            map.read = Some(SplitRead { task, result: None, totals_version: is_due.then_some(self.observers.version) });
        });
        true
    }

    /// Applies one step of the result of one read.
    pub(super) fn finish_split_reads(&mut self) -> Option<usize> {
        let is_finished = |(keyspace_index, name): &&(u32, Vec<u8>)| {
            let read = self.keyspaces[*keyspace_index as usize]
                .cold
                .split_maps
                .find_map(name)
                .and_then(|map| map.read.as_ref());
            read.is_some_and(|read| read.result.is_some() || read.task.is_finished())
        };
        let (keyspace_index, name) = self.cold.split_demands.0.borrow().keys().find(is_finished)?.clone();
        let key = self.keyspaces.hash_name(&name);
        let keyspace = &mut self.keyspaces[keyspace_index as usize];
        let limits = keyspace.definition.get_standings_limits();
        let tallies = keyspace.cold.split_maps.modify_map(&name, |map| {
            let mut read = map.read.take()?;
            let Some(mut result) = read.result.take().or_else(|| read.task.take_result()?.ok()) else {
                // The queries that need the damaged block repeat the read.
                map.changed_members = ChangedMembers::All;
                self.cold.split_demands.0.borrow_mut().remove(&(keyspace_index, name.clone()));
                return None;
            };
            let (start, old_count) =
                (result.totals.len().saturating_sub(STEP_MEMBER_COUNT), map.totals.count_members());
            result.totals.drain(start..).for_each(|(member, total)| raise_total(&mut map.totals, &member, total));
            limits.into_iter().for_each(|limits| map.totals.update_standings(limits, old_count));
            if start > 0 {
                map.read = Some(SplitRead { result: Some(result), ..read });
                return None;
            }
            map.totals_version = read.totals_version.unwrap_or(map.totals_version);
            map.loaded_members.extend(result.tallies.iter().map(|(member, _)| member.clone()));
            Some(result.tallies)
        });
        if let Some(tallies) = tallies.flatten() {
            keyspace.join_members(key, tallies, &mut self.observers);
            self.observers.watches.trigger_watch(WatchId::new(keyspace.get_table_id(), key.hash));
            self.cold.counters.load_count += 1;
        }
        Some(STEP_MEMBER_COUNT * MEMBER_COST)
    }
}
