//! The members and the schema of a cluster, as a sequence of changes that is the same on every replica.
//!
//! Change `n` is the final value of the `slots(1)` key `$catalog:n`. Two proposals for one `n` end in a conflict, which
//! decides `Void`, and both proposers try again. A decided change is a fact, so a replica may learn it from any peer.
//! After `SetCatalogHome`, the key is `$catalog:spanning-n`, and the spanning region alone decides it.

pub(crate) mod genesis;
pub(crate) mod join_catalog;
pub(crate) mod operations;
pub(crate) mod proposals;
pub(crate) mod shard_requests;
mod spanning_members;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use latchdb_command::admin::MemberDefinition;
use latchdb_command::shards::ShardAssignment;
use latchdb_command::{Frontier, RegionId, ReplicaId, SPANNING_REGION_NAME, Timestamp};
use latchdb_schema::{Schema, SchemaChange, SchemaError};
use latchdb_store::Store;
use latchdb_stream::{Checksummed, Membership, Voters};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Serialize, Serializer};

use crate::catalog::genesis::{Genesis, StartError};
use crate::catalog::proposals::{iter_ordinary_race_keyspaces, list_proposals};
use crate::membership::region_departure::Departure;
use crate::wire::encoding::encode_value;
use crate::wire::version::WireVersions;

/// A message ends with the change that reaches this size. Its receiver asks for the rest.
const PAGE_BYTES: usize = 4 << 20;
/// A keyspace that is added after the activation of this version hashes event IDs with SipHash.
const KEYED_EVENT_HASH_WIRE_VERSION: u16 = 5;
/// Its activation switches the earlier keyspaces to that hash too.
const REKEYING_WIRE_VERSION: u16 = 7;
/// From this wire version on, the catalog names the voters of each region.
pub(crate) const VOTERS_WIRE_VERSION: u16 = 5;
/// From this wire version on, a new race waits for `CatalogChange::ConfirmRaces`.
const RACE_ORDER_WIRE_VERSION: u16 = 6;
/// From this wire version on, a drained region closes its streams itself.
const DRAINED_CLOSE_WIRE_VERSION: u16 = 5;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CatalogChange {
    Void,
    Schema(Vec<SchemaChange>),
    /// `ActivateGroup`, `FinishSeal` or `FinishRekeying` changes. A replica defers them until it has applied `frontier`, which covers the
    /// acknowledgements of the events that the groups must not see, or every update to the keyspaces.
    Activate {
        changes: Vec<SchemaChange>,
        frontier: Frontier,
    },
    AddReplicas(Vec<MemberDefinition>),
    /// The first change of a restored cluster. See `Store::suspend_finality`.
    HoldFinality {
        watermarks: Vec<Timestamp>,
    },
    /// Replicas send this wire version from now on. Later changes may have variants that only it has.
    ActivateWireVersion(u16),
    /// The name and the new `peer_address` of some members.
    SetAddresses(Vec<(String, String)>),
    /// See `Departure`.
    BeginDrain(RegionId),
    FinishDrain {
        region: RegionId,
        frontier: Frontier,
    },
    /// See `Voters`.
    BeginVoterChange {
        region: RegionId,
        voters: Vec<ReplicaId>,
    },
    FinishVoterChange(RegionId),
    /// See `Store::set_suspension_end`.
    SetHoldEnd(Timestamp),
    /// Follows the activation of `VOTERS_WIRE_VERSION`. Every member knew before it that these replicas are removed, so they
    /// had no share in any majority.
    DropInitialVoters(Vec<ReplicaId>),
    /// The next change finishes no seal and no move, so their keyspaces can accept the replay of a loss.
    HoldSeals,
    /// `FinishVoterChange` follows it.
    BeginTieLoserChange {
        region: RegionId,
        tie_loser: ReplicaId,
    },
    /// The spanning region decides the later versions. Its members exist only from wire version 6 on.
    SetCatalogHome,
    /// Every member has synced the races of the earlier changes.
    ConfirmRaces,
}

impl CatalogChange {
    /// Whether the change finishes a barrier or needs every member, so that it must not overtake a loss in any region.
    /// A race on an existing keyspace needs every origin of that keyspace, since one that lacks it does not order its finishers.
    pub fn needs_global_finality(&self, schema: &Schema) -> bool {
        let deletes_keys = |change: &SchemaChange| {
            matches!(change, SchemaChange::FinishMove { .. } | SchemaChange::RetireKeyspace { .. })
        };
        // Its decision must show that the updates of the rules have reached a surviving replica.
        let finishes_ordinary_target = |change: &SchemaChange| {
            matches!(change, SchemaChange::FinishRules { keyspace }
                if schema.find_keyspace(keyspace.as_bytes()).is_some_and(|target| !target.is_spanning()))
        };
        match self {
            CatalogChange::Schema(changes) => {
                changes.iter().any(|change| deletes_keys(change) || finishes_ordinary_target(change))
                    || iter_ordinary_race_keyspaces(changes, schema).next().is_some()
            }
            CatalogChange::Void
            | CatalogChange::Activate { .. }
            | CatalogChange::ActivateWireVersion(_)
            | CatalogChange::FinishDrain { .. } => true,
            _ => false,
        }
    }

    pub fn is_finishing_seals(&self) -> bool {
        matches!(self, CatalogChange::Activate { changes, .. } if are_finishing_seals(changes))
    }

    fn is_voter_change(&self) -> bool {
        use CatalogChange::{BeginTieLoserChange, BeginVoterChange, FinishVoterChange};
        matches!(self, BeginVoterChange { .. } | BeginTieLoserChange { .. } | FinishVoterChange(_))
    }

    /// Release 0.4.0 proposes a `FinishMove` after a `Void` without another barrier.
    fn may_finish_move(&self) -> bool {
        match self {
            CatalogChange::Schema(changes) => matches!(changes[..], [SchemaChange::FinishMove { .. }]),
            other => *other == CatalogChange::Void,
        }
    }
}

fn are_finishing_seals(changes: &[SchemaChange]) -> bool {
    matches!(changes, [SchemaChange::FinishSeal { .. }, ..])
}

fn are_ending_replay(changes: &[SchemaChange]) -> bool {
    are_finishing_seals(changes) || changes.contains(&SchemaChange::FinishRekeying)
}

/// A `CatalogChange` as the history keeps it. In postcard, both have the same encoding.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "CatalogChange")]
pub(crate) struct EncodedChange(Checksummed<Arc<[u8]>>);

impl From<CatalogChange> for EncodedChange {
    fn from(change: CatalogChange) -> EncodedChange {
        EncodedChange(Arc::<[u8]>::from(&encode_value(&change)[..]).into())
    }
}

impl Serialize for EncodedChange {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl EncodedChange {
    pub fn decode(&self) -> CatalogChange {
        postcard::from_bytes(&self.0).expect("the bytes were encoded from a CatalogChange")
    }
}

#[derive(Debug, Default)]
pub(crate) struct Catalog {
    /// The changes since genesis.
    changes: Vec<EncodedChange>,
    /// Indexed by `ReplicaId`, removed members included.
    members: Vec<MemberDefinition>,
    member_ids: BTreeMap<String, ReplicaId>,
    /// Indexed by `RegionId`.
    regions: Vec<String>,
    departures: BTreeMap<RegionId, Departure>,
    /// Empty before `VOTERS_WIRE_VERSION`.
    voters: BTreeMap<RegionId, Voters>,
    /// Increases whenever `members` changes.
    member_version: usize,
    /// The number of changes of the voters that follow the last other change.
    trailing_voter_change_count: u32,
    deferred_activations: Vec<(Frontier, Vec<SchemaChange>)>,
    is_restored: bool,
    shard: Option<ShardAssignment>,
    has_spanning_home: bool,
    /// The keyspaces with a race that a member may lack, and whose finishers it would then accept in no order.
    unconfirmed_race_keyspaces: BTreeSet<String>,
    /// Whether the store has begun its rekeying, and the catalog lacks `FinishRekeying`.
    is_rekeying_undecided: bool,
    /// 0 until the first `ActivateWireVersion`.
    activated_wire_version: u16,
}

/// Checks the members and the schema of `genesis`.
pub fn validate_genesis(genesis: &Genesis) -> Result<(), StartError> {
    spanning_members::check_spanning_members([].iter(), &genesis.members).map_err(StartError::Failed)?;
    let (catalog, _, _) = Catalog::load_genesis(&Genesis { schema: String::new(), ..genesis.clone() })?;
    let schema = Schema::default();
    let changes =
        schema.plan_changes(genesis.get_schema_text(), &catalog.regions, None).map_err(describe_schema_error)?;
    if catalog.is_sharded() { schema.check_sharded_races(&changes).map_err(describe_schema_error) } else { Ok(()) }
}

fn describe_schema_error(error: SchemaError) -> StartError {
    StartError::Failed(format!("invalid schema: {error}"))
}

/// Returns those of `changes`, which follow `previous_version`, that follow `version`. There are none after a gap.
pub(crate) fn select_new_changes(
    version: u32,
    previous_version: u32,
    changes: Vec<EncodedChange>,
) -> impl Iterator<Item = EncodedChange> {
    changes
        .into_iter()
        .skip(version.checked_sub(previous_version).map_or(usize::MAX, |known_count| known_count as usize))
}

/// Fails if the list of changes that starts `encoded` activates a wire version beyond `supported`. It reads nothing
/// after that change, so it tells the data of a newer release from damage.
pub(crate) fn check_encoded_changes(encoded: &[u8], supported: WireVersions) -> Result<(), StartError> {
    let (change_count, mut remainder) = postcard::take_from_bytes::<usize>(encoded).unwrap_or_default();
    for _ in 0..change_count {
        let Ok((change, rest)) = postcard::take_from_bytes(remainder) else { break };
        if let CatalogChange::ActivateWireVersion(version) = change {
            supported.check_activation(version)?;
        }
        remainder = rest;
    }
    Ok(())
}

impl Catalog {
    /// Returns the catalog, the membership and the empty store of a new cluster.
    pub fn load_genesis(genesis: &Genesis) -> Result<(Catalog, Membership, Store), StartError> {
        let mut catalog = Catalog { shard: genesis.shard.clone(), ..Catalog::default() };
        let mut store = Store::new(genesis.cluster_id, genesis.event_seed);
        let mut membership = Membership::default();
        catalog.validate_members(&genesis.members).map_err(StartError::Failed)?;
        for (region, member) in catalog.add_members(&genesis.members, &mut store).into_iter().zip(&genesis.members) {
            membership.add_member(region, &member.failure_group);
        }
        membership.assign_sites(&catalog.regions);
        if genesis.has_keyed_event_hash() {
            store.enable_keyed_event_hash();
        }
        if genesis.has_trigger_event_ids() {
            store.enable_trigger_event_ids();
        }
        for change in Schema::plan_genesis(genesis.get_schema_text(), genesis.has_spanning_default())
            .map_err(describe_schema_error)?
        {
            store.apply_schema_change(&change).map_err(describe_schema_error)?;
        }
        Ok((catalog, membership, store))
    }

    /// Returns the version for session tokens. No answer depends on the voters, which a partition changes by itself.
    pub fn get_session_version(&self) -> u32 {
        self.get_version() - self.trailing_voter_change_count
    }

    pub fn get_version(&self) -> u32 {
        self.changes.len() as u32
    }

    pub fn get_activated_wire_version(&self) -> u16 {
        self.activated_wire_version
    }

    /// Whether this cluster is one of several shards.
    pub fn is_sharded(&self) -> bool {
        self.shard.is_some()
    }

    pub fn get_shard(&self) -> Option<&ShardAssignment> {
        self.shard.as_ref()
    }

    /// Whether this cluster starts from a backup.
    pub fn is_restored(&self) -> bool {
        self.is_restored
    }

    /// Whether the changes include `SetCatalogHome`.
    pub fn has_spanning_home(&self) -> bool {
        self.has_spanning_home
    }

    pub fn get_unconfirmed_race_keyspaces(&self) -> &BTreeSet<String> {
        &self.unconfirmed_race_keyspaces
    }

    /// Returns the encoded size of all changes.
    pub fn get_byte_count(&self) -> usize {
        self.changes.iter().map(|change| change.0.len()).sum()
    }

    pub fn get_changes(&self) -> &[EncodedChange] {
        &self.changes
    }

    /// Returns as many of the changes after `previous_version` as one message carries. The activation of a wire version
    /// ends the page, so that a receiver which is too old for it can still decode it.
    pub fn list_page(&self, previous_version: u32) -> Vec<EncodedChange> {
        let (mut page, mut byte_count) = (Vec::new(), 0);
        for change in &self.changes[previous_version as usize..] {
            page.push(change.clone());
            byte_count += change.0.len();
            if byte_count >= PAGE_BYTES || matches!(change.decode(), CatalogChange::ActivateWireVersion(_)) {
                break;
            }
        }
        page
    }

    pub fn get_members(&self) -> &[MemberDefinition] {
        &self.members
    }

    pub fn get_member(&self, replica: ReplicaId) -> &MemberDefinition {
        &self.members[usize::from(replica.0)]
    }

    pub fn find_member(&self, name: &str) -> Option<ReplicaId> {
        self.member_ids.get(name).copied()
    }

    pub fn get_regions(&self) -> &[String] {
        &self.regions
    }

    /// Returns the regions that a new keyspace can have as its `home_region`.
    pub fn list_home_regions(&self) -> Vec<String> {
        let regions = self.regions.iter().zip(0..).filter(|(_, index)| self.get_departure(RegionId(*index)).is_none());
        regions.map(|(name, _)| name.clone()).collect()
    }

    pub fn list_voters(&self) -> impl Iterator<Item = (RegionId, &Voters)> {
        self.voters.iter().map(|(&region, voters)| (region, voters))
    }

    /// Returns every replica that was ever added to `region`.
    fn list_region_replicas(&self, region: RegionId) -> Vec<ReplicaId> {
        let name = self.regions.get(usize::from(region.0));
        let members = self.members.iter().zip(0..).filter(|(member, _)| Some(&member.region) == name);
        members.map(|(_, index)| ReplicaId(index)).collect()
    }

    /// Makes all replicas of a region without voters its voters. The catalog does not know which of them are removed, and
    /// a majority that counts those as absent is also a majority of the remaining members.
    fn assign_initial_voters(&mut self) {
        if self.activated_wire_version >= VOTERS_WIRE_VERSION {
            for region in (self.voters.len()..self.regions.len()).map(|index| RegionId(index as u8)) {
                self.voters.insert(region, Voters::new(self.list_region_replicas(region)));
            }
        }
    }

    pub fn get_member_version(&self) -> usize {
        self.member_version
    }

    pub fn get_departure(&self, region: RegionId) -> Option<&Departure> {
        self.departures.get(&region)
    }

    fn find_member_departure(&self, replica: ReplicaId) -> Option<&Departure> {
        let index = self.regions.iter().position(|region| *region == self.get_member(replica).region)?;
        self.get_departure(RegionId(index as u8)).filter(|departure| usize::from(replica.0) < departure.member_count)
    }

    /// Whether `replica` refuses updates for good.
    pub fn is_draining(&self, replica: ReplicaId) -> bool {
        self.find_member_departure(replica).is_some()
    }

    /// Whether a `Departure` has a frontier that covers every update of `replica`.
    pub fn is_drained(&self, replica: ReplicaId) -> bool {
        self.find_member_departure(replica).is_some_and(|departure| departure.frontier.is_some())
    }

    /// Whether `replica` opens no further stream, and closes those of its region without a successor.
    pub fn is_closing_streams(&self, replica: ReplicaId) -> bool {
        self.activated_wire_version >= DRAINED_CLOSE_WIRE_VERSION && self.is_drained(replica)
    }

    pub fn get_deferred_activations(&self) -> &[(Frontier, Vec<SchemaChange>)] {
        &self.deferred_activations
    }

    pub fn is_rekeying_undecided(&self) -> bool {
        self.is_rekeying_undecided
    }

    pub fn has_deferred_activations(&self) -> bool {
        !self.deferred_activations.is_empty()
    }

    pub fn are_seals_held(&self) -> bool {
        self.changes.last().is_some_and(|change| change.decode() == CatalogChange::HoldSeals)
    }

    /// Whether a `FinishSeal` or `FinishRekeying` is deferred, or may be the next change. If not, the barrier of any is for a
    /// later version, and so covers every update that is validated now.
    pub fn may_finish_seals(&self, store: &Store) -> bool {
        self.deferred_activations.iter().any(|(_, changes)| are_ending_replay(changes))
            || self.may_finish_next(
                store,
                |next| matches!(next, CatalogChange::Activate { changes, .. } if are_ending_replay(changes)),
            )
    }

    /// Like `may_finish_seals`, for a `FinishMove`.
    pub fn may_finish_moves(&self, store: &Store) -> bool {
        self.may_finish_next(store, CatalogChange::may_finish_move)
    }

    /// Whether the next change may satisfy `is_finishing`, which must hold for no change that can follow `HoldSeals`.
    fn may_finish_next(&self, store: &Store, is_finishing: fn(&CatalogChange) -> bool) -> bool {
        let proposals = list_proposals(store, self.get_version() + 1);
        let is_rival = |value: &Vec<u8>| !postcard::from_bytes(value).is_ok_and(|next| is_finishing(&next));
        !(self.are_seals_held() || proposals.iter().any(is_rival))
    }

    /// Returns the frontiers that the deferred activations wait for.
    pub fn list_deferred_frontiers(&self) -> impl Iterator<Item = &Frontier> {
        self.deferred_activations.iter().map(|(frontier, _)| frontier)
    }

    pub fn validate_members(&self, added: &[MemberDefinition]) -> Result<(), String> {
        if added.is_empty() || self.members.len() + added.len() > ReplicaId::LIMIT - 1 {
            return Err(format!(
                "expected 1 to {} replicas in all, got {}",
                ReplicaId::LIMIT - 1,
                self.members.len() + added.len()
            ));
        }
        let mut added_names = BTreeSet::new();
        let is_valid_name = |name: &str| {
            (1..=64).contains(&name.len())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte))
        };
        for member in added {
            for (field, value) in
                [("name", &member.name), ("region", &member.region), ("failure_group", &member.failure_group)]
            {
                if !is_valid_name(value) && (field, value.as_str()) != ("region", SPANNING_REGION_NAME) {
                    return Err(format!(
                        "invalid {field} {value:?}: expected 1 to 64 letters, digits, '_', '-' or '.'"
                    ));
                }
            }
            if self.member_ids.contains_key(&member.name) || !added_names.insert(&member.name) {
                return Err(format!(
                    "replica name {:?} is taken; the name of a removed replica is not reused",
                    member.name
                ));
            }
        }
        let new_regions: BTreeSet<&String> =
            added.iter().map(|member| &member.region).filter(|region| !self.regions.contains(region)).collect();
        if self.regions.len() + new_regions.len() > RegionId::LIMIT {
            return Err(format!("expected at most {} regions", RegionId::LIMIT));
        }
        for region in new_regions {
            let groups: BTreeSet<&String> =
                added.iter().filter(|member| member.region == *region).map(|member| &member.failure_group).collect();
            if groups.len() < 3 {
                return Err(format!("region {region:?} has {} failure groups; expected at least 3", groups.len()));
            }
        }
        Ok(())
    }

    /// Returns the region of each added member.
    fn add_members(&mut self, added: &[MemberDefinition], store: &mut Store) -> Vec<RegionId> {
        for member in added {
            self.member_ids.insert(member.name.clone(), ReplicaId(self.members.len() as u16));
            self.members.push(member.clone());
        }
        self.member_version += 1;
        let find_or_add_region = |member: &MemberDefinition| {
            let index = self.regions.iter().position(|region| *region == member.region).unwrap_or_else(|| {
                store.add_region(&member.region);
                self.regions.push(member.region.clone());
                self.regions.len() - 1
            });
            RegionId(index as u8)
        };
        added.iter().map(find_or_add_region).collect()
    }

    /// Applies the next change, and returns the region and the failure group of each member that it adds. Its proposer
    /// validated it against the same catalog; one that is invalid nevertheless has the same effect everywhere.
    pub fn apply_change(&mut self, change: CatalogChange, store: &mut Store) -> Vec<(RegionId, String)> {
        let mut added_members = Vec::new();
        self.trailing_voter_change_count =
            if change.is_voter_change() { self.trailing_voter_change_count + 1 } else { 0 };
        match &change {
            CatalogChange::Void | CatalogChange::HoldSeals => {}
            CatalogChange::Schema(changes) => {
                if self.activated_wire_version >= RACE_ORDER_WIRE_VERSION {
                    let keyspaces = iter_ordinary_race_keyspaces(changes, store.get_schema());
                    self.unconfirmed_race_keyspaces.extend(keyspaces.cloned());
                }
                apply_schema_changes(changes, store)
            }
            CatalogChange::ConfirmRaces => self.unconfirmed_race_keyspaces.clear(),
            CatalogChange::Activate { changes, frontier } => {
                for change in changes {
                    if let SchemaChange::ActivateGroup { trigger, group } = change {
                        store.stop_marking(trigger, group);
                    }
                }
                self.is_rekeying_undecided &= !changes.contains(&SchemaChange::FinishRekeying);
                self.deferred_activations.push((frontier.clone(), changes.clone()))
            }
            CatalogChange::AddReplicas(added) if self.validate_members(added).is_ok() => {
                let groups = added.iter().map(|member| member.failure_group.clone());
                added_members = self.add_members(added, store).into_iter().zip(groups).collect();
            }
            CatalogChange::AddReplicas(_) => {}
            CatalogChange::SetAddresses(addresses) => {
                for (name, address) in addresses {
                    if let Some(id) = self.find_member(name) {
                        self.members[usize::from(id.0)].peer_address = address.clone();
                    }
                }
                self.member_version += 1;
            }
            CatalogChange::BeginDrain(region) => {
                self.departures.insert(*region, Departure { member_count: self.members.len(), frontier: None });
            }
            CatalogChange::FinishDrain { region, frontier } => {
                self.departures.entry(*region).and_modify(|departure| departure.frontier = Some(frontier.clone()));
            }
            CatalogChange::BeginVoterChange { region, voters: next } => {
                let mut replicas = self.list_region_replicas(*region);
                replicas.retain(|replica| next.contains(replica));
                replicas.sort_by_key(|replica| Some(replica) != next.first());
                self.voters.entry(*region).and_modify(|voters| voters.begin_change(replicas));
            }
            CatalogChange::BeginTieLoserChange { region, tie_loser } => {
                self.voters.entry(*region).and_modify(|voters| voters.begin_tie_loser_change(*tie_loser));
            }
            CatalogChange::DropInitialVoters(removed) => {
                self.voters.values_mut().for_each(|voters| voters.current.retain(|voter| !removed.contains(voter)));
            }
            CatalogChange::FinishVoterChange(region) => {
                self.voters.entry(*region).and_modify(Voters::finish_change);
            }
            CatalogChange::HoldFinality { watermarks } => {
                self.is_restored = true;
                store.suspend_finality(self.get_version() + 1, watermarks.clone())
            }
            CatalogChange::SetCatalogHome => self.has_spanning_home = true,
            CatalogChange::SetHoldEnd(timestamp) => store.set_suspension_end(*timestamp),
            CatalogChange::ActivateWireVersion(version) => {
                // A catalog that starts with that version belongs to a new cluster.
                if self.activated_wire_version < REKEYING_WIRE_VERSION
                    && *version >= REKEYING_WIRE_VERSION
                    && !self.changes.is_empty()
                {
                    self.is_rekeying_undecided = store.begin_rekeying();
                }
                self.activated_wire_version = self.activated_wire_version.max(*version);
                if *version >= KEYED_EVENT_HASH_WIRE_VERSION {
                    store.enable_keyed_event_hash();
                }
            }
        }
        self.assign_initial_voters();
        self.changes.push(change.into());
        added_members
    }

    pub fn apply_due_activations(&mut self, store: &mut Store, is_applied: impl Fn(&Frontier) -> bool) {
        for (_, changes) in self.deferred_activations.extract_if(.., |(frontier, _)| is_applied(frontier)) {
            apply_schema_changes(&changes, store);
        }
    }
}

fn apply_schema_changes(changes: &[SchemaChange], store: &mut Store) {
    for change in changes {
        if let Err(error) = store.apply_schema_change(change) {
            tracing::warn!(%error, "skipped a schema change");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_are_bounded_and_have_the_encoding_of_their_changes() {
        let change = CatalogChange::HoldFinality { watermarks: vec![1; PAGE_BYTES / 2] };
        let catalog = Catalog { changes: vec![change.clone().into(); 5], ..Catalog::default() };
        assert_eq!([0, 2, 4, 5].map(|version| catalog.list_page(version).len()), [2, 2, 1, 0]);
        assert_eq!(encode_value(&catalog.list_page(4)), encode_value(&vec![change]));
    }

    /// Release 0.3.0 proposes such changes to move the tie-breaker, and its catalogs keep them.
    #[test]
    fn voter_change_keeps_its_first_voter_first() {
        let define_member = |index| MemberDefinition {
            name: format!("eu-{index}"),
            region: "eu".to_owned(),
            failure_group: format!("group-{index}"),
            peer_address: format!("eu-{index}.invalid:1"),
        };
        let members = Vec::from_iter((0..3).map(define_member));
        let genesis = Genesis {
            cluster_id: latchdb_command::ClusterId(1),
            event_seed: 1,
            members,
            schema: String::new(),
            shard: None,
        };
        let (mut catalog, _, mut store) = Catalog::load_genesis(&genesis).unwrap();
        let change = CatalogChange::BeginVoterChange { region: RegionId(0), voters: [2, 1, 0].map(ReplicaId).to_vec() };
        for change in [CatalogChange::ActivateWireVersion(VOTERS_WIRE_VERSION), change] {
            catalog.apply_change(change, &mut store);
        }
        assert_eq!(catalog.voters[&RegionId(0)].next, Some([2, 0, 1].map(ReplicaId).to_vec()));
    }

    #[test]
    fn outdated_replica_reads_an_activation_without_the_changes_after_it() {
        let activation = CatalogChange::ActivateWireVersion(WireVersions::SUPPORTED.newest + 1);
        let unknown_change = EncodedChange(Arc::<[u8]>::from([127]).into());
        let changes = vec![CatalogChange::Void.into(), activation.into(), unknown_change];
        let result = check_encoded_changes(&encode_value(&changes), WireVersions::SUPPORTED);
        assert!(matches!(result, Err(StartError::Outdated { .. })), "{result:?}");
        assert_eq!(Catalog { changes: changes.clone(), ..Catalog::default() }.list_page(0), changes[..2]);
    }
}
