//! Learns the catalog changes that have become final, and whether the schema is current.

use latchdb_command::{CommandError, RegionId, ReplicaId, Timestamp};
use latchdb_replication::Micros;
use latchdb_store::find_unknown_name_error;
use latchdb_stream::Scope;

use super::ReplicatedState;
use crate::catalog::proposals::{format_version_key, list_possible_races, list_proposals, resolve_proposals};

impl ReplicatedState {
    /// Returns the spanning region, if it decides the next catalog version. Once all its streams have ended, and any loss of
    /// them is accepted, none of its keys can change, so the later versions have global keys again.
    pub fn find_catalog_home(&self) -> Option<RegionId> {
        let region = self.get_membership().get_spanning_region().filter(|_| self.catalog.has_spanning_home())?;
        let watermark = self.get_table().get_finality_watermark(Scope::Regional, region);
        (watermark < Timestamp::MAX || self.limit_finality(watermark, Scope::Regional, region) < Timestamp::MAX)
            .then_some(region)
    }

    /// Returns the first working spanning origin, if this replica is another spanning member. Any of them may log a proposal,
    /// but two that do so within a commit between sites conflict.
    pub fn find_proposal_target(&self) -> Option<ReplicaId> {
        let region = self.get_membership().get_spanning_region().filter(|&region| region == self.region)?;
        let members = self.get_membership().get_region_members(region).iter().copied();
        (members.take_while(|&member| member != self.id))
            .find(|&member| self.replicator.is_working_origin(member) && self.replicator.is_responsive(member))
    }

    /// Returns the scope of the key that decides the next catalog version.
    pub fn get_catalog_scope(&self) -> Scope {
        if self.find_catalog_home().is_some() { Scope::Regional } else { Scope::Global }
    }

    /// Returns the scope and the close timestamp of the next version's key, if that has a proposal.
    fn find_proposal_timestamp(&self) -> Option<(Scope, Timestamp)> {
        let scopes = &Scope::BOTH[..1 + usize::from(self.catalog.has_spanning_home())];
        scopes.iter().find_map(|&scope| {
            let key = format_version_key(self.catalog.get_version() + 1, scope);
            Some((scope, self.store.find_catalog_close_timestamp(&key)?))
        })
    }

    /// Whether this replica has applied a proposal for the next catalog version.
    pub fn has_catalog_proposal(&self) -> bool {
        self.find_proposal_timestamp().is_some()
    }

    /// Whether this is a spanning member, and another replica may know the next catalog version as final.
    pub fn is_deciding_spanning_proposal(&self) -> bool {
        self.get_membership().is_spanning(self.id) && self.has_catalog_proposal()
    }

    /// Applies the catalog changes that have become final here.
    pub fn learn_final_changes(&mut self) {
        while self
            .find_proposal_timestamp()
            .is_some_and(|(scope, timestamp)| timestamp <= self.get_catalog_watermark(scope))
        {
            self.apply_catalog_changes([resolve_proposals(&list_proposals(
                &self.store,
                self.catalog.get_version() + 1,
            ))]);
        }
        self.check_schema_currency();
    }

    /// If `error` rejects a name that only a spanning member can confirm to be unknown, asks those, and returns `true`.
    pub fn request_name_confirmation(&mut self, error: &CommandError) -> bool {
        let is_needed = find_unknown_name_error(error).is_some() && self.find_catalog_home().is_some();
        if is_needed {
            self.replicator.request_schema_confirmation();
        }
        is_needed
    }

    /// Whether this replica has every catalog change that was final anywhere at `time`. If that is not known, it asks.
    pub fn poll_schema_confirmation(&mut self, time: Micros) -> bool {
        let is_confirmed = self.store.is_schema_current() || self.replicator.is_schema_confirmed_since(time);
        if !is_confirmed && self.find_catalog_home().is_some() {
            self.replicator.request_schema_confirmation();
        }
        is_confirmed
    }

    /// A catalog change becomes final only after the origin of every counted stream of its scope has applied its proposal.
    /// So a replica that has such a stream, can still append to it, and knows no proposal, has the newest schema.
    pub(super) fn check_schema_currency(&mut self) {
        let is_current = self.replicator.find_refusal().is_none()
            && self.replicator.has_responsive_mirror_since(self.resumed_at)
            && self.find_catalog_home().is_none_or(|home| home == self.region)
            && self.replicator.is_admitted(self.get_catalog_scope())
            && !self.has_catalog_proposal();
        self.store.set_schema_current(is_current);
        self.replicator.set_schema_current(is_current);
        let races =
            self.is_deciding_spanning_proposal().then(|| list_possible_races(&self.store, self.catalog.get_version()));
        self.store.set_proposed_races(races.into_iter().flatten().filter_map(|(_, keyspace)| keyspace).collect());
    }
}
