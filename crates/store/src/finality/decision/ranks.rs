//! Claims that keep the order of a request's finishers, although several origins log them.
//!
//! Only the owner of a writer logs its increments. The origin that divides a request therefore gives its finishers *ranks*: one
//! future timestamp, and their indexes. Each owner logs a finisher with a *provisional* claim of that rank, so no other origin
//! claims the key. Once all have replied, the dividing origin *confirms* these claims: it logs them again in their order, with
//! the timestamp of its batch. If it fails to, they stay valid, and are decided later. See `journal/race-order.md`.

use latchdb_command::{Path, RegionId, ReplicaId, Timestamp};
use latchdb_schema::Trigger;
use serde::{Deserialize, Serialize};

use super::races::get_subject;
use super::table::StoredProposal;
use super::{Decisions, Proposal};
use crate::Store;
use crate::codec::payload::{Change, PayloadBuilder};
use crate::keyspace::{Keyspace, is_firing_when_final};

/// The first bytes of the contents of these claims. Of equal timestamps, they rank after those of `prepare_claims`.
const ORDERED_CLAIM_TAG: u8 = 0xfe;
const PROVISIONAL_CLAIM_TAG: u8 = 0xff;
/// Bounds the size of a batch.
const MAX_CONFIRMATION_COUNT: usize = 4096;

/// Identifies the provisional claims of one divided request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankGroup {
    pub timestamp: Timestamp,
    /// The origin that has divided the request. It uses each timestamp once.
    pub origin: ReplicaId,
}

impl RankGroup {
    fn build_content_prefix(self) -> [u8; 3] {
        let [high_byte, low_byte] = self.origin.0.to_be_bytes();
        [PROVISIONAL_CLAIM_TAG, high_byte, low_byte]
    }
}

/// The ranks of some updates, should they finish their keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinisherRanks {
    pub group: RankGroup,
    /// By offset, the index of each update in the divided request.
    pub indexes: Vec<u32>,
}

impl FinisherRanks {
    /// Returns the ranks of the updates at `offsets`.
    pub fn select_ranks(&self, offsets: &[u32]) -> FinisherRanks {
        let indexes = offsets.iter().map(|&offset| self.indexes[offset as usize]).collect();
        FinisherRanks { group: self.group, indexes }
    }
}

impl PayloadBuilder {
    /// Adds a claim for the key `name`. It has the `rank` of a provisional one, or else follows the earlier ones of this batch.
    pub(crate) fn put_ordered_claim(
        &mut self,
        keyspace: &Keyspace,
        trigger_index: Option<u32>,
        name: &[u8],
        rank: Option<(RankGroup, u32)>,
    ) {
        let (timestamp, content) = match rank {
            Some((group, index)) => {
                (group.timestamp, [&group.build_content_prefix()[..], &index.to_be_bytes()].concat())
            }
            None => (0, [&[ORDERED_CLAIM_TAG][..], &(self.get_size() as u32).to_be_bytes()].concat()),
        };
        let claim = Proposal { trigger_index, timestamp, content: &content };
        self.put_record(keyspace.index, name, Path::ROOT, &Change::Proposal(claim), None);
        self.mark_sealable();
    }
}

fn is_provisional(claim: &StoredProposal, observed_timestamp: Timestamp) -> bool {
    claim.timestamp > observed_timestamp && claim.content.first() == Some(&PROVISIONAL_CLAIM_TAG)
}

/// A claim stops being provisional once `observed_timestamp`, the highest of the applied batches, has reached its own. No
/// claim that follows from those batches can then precede it.
impl Decisions {
    pub(crate) fn has_provisional_claims(&self, trigger: &Trigger, observed_timestamp: Timestamp) -> bool {
        self.find_first_provisional_claim(trigger, observed_timestamp).is_some()
    }

    fn find_first_provisional_claim(
        &self,
        trigger: &Trigger,
        observed_timestamp: Timestamp,
    ) -> Option<&StoredProposal> {
        let selection = self.selections.get(&get_subject(trigger))?;
        let mut claims = selection.proposals.iter_undecided_from(observed_timestamp.saturating_add(1));
        claims.find(|claim| is_provisional(claim, observed_timestamp))
    }

    /// Whether the key `name` has an unconfirmed claim of another group that does not precede those of `group`.
    pub(crate) fn has_claim_of_later_group(&self, trigger: &Trigger, name: &[u8], group: RankGroup) -> bool {
        self.find_claim(trigger, name).is_some_and(|claim| {
            is_provisional(claim, group.timestamp.saturating_sub(1))
                && !(claim.timestamp == group.timestamp && claim.content.starts_with(&group.build_content_prefix()))
        })
    }

    pub(crate) fn has_claim(&self, trigger: &Trigger, name: &[u8]) -> bool {
        self.find_claim(trigger, name).is_some()
    }

    fn find_claim(&self, trigger: &Trigger, name: &[u8]) -> Option<&StoredProposal> {
        self.selections.get(&get_subject(trigger))?.proposals.find_proposal(name)
    }
}

impl Store {
    /// Returns `false` only if `is_awaiting_confirmation` holds for no key.
    pub fn has_provisional_claims(&self, observed_timestamp: Timestamp) -> bool {
        self.observers.decisions.find_awaited_timestamp() > Some(observed_timestamp)
    }

    /// Whether a later finisher could still rank before `key`: its claim is provisional, or it has got none because provisional
    /// ones fill the race. With `own_group`, only the claims of earlier groups count, so no two groups wait for each other.
    pub fn is_awaiting_confirmation(
        &self,
        key: &[u8],
        observed_timestamp: Timestamp,
        own_group: Option<RankGroup>,
    ) -> bool {
        let is_awaited = |claim: &StoredProposal| own_group.is_none_or(|group| claim.timestamp < group.timestamp);
        let Some(target) = self.keyspaces.locate_key(key, false) else { return false };
        let (keyspace, decisions) = (&self.keyspaces[target.keyspace_index as usize], &self.observers.decisions);
        let mut races = keyspace.triggers.iter().filter(|trigger| decisions.is_race_undecided(trigger));
        races.any(|trigger| match decisions.find_claim(trigger, target.key.name) {
            Some(claim) => is_provisional(claim, observed_timestamp) && is_awaited(claim),
            None => {
                decisions.find_first_provisional_claim(trigger, observed_timestamp).is_some_and(is_awaited)
                    && is_firing_when_final(keyspace.get_type(), trigger, &keyspace.read_summary(&target))
            }
        })
    }

    /// Yields the provisional claims of `group` in their order, each as a keyspace, a trigger index and a name.
    /// `is_counted` is that of `prepare_claims`.
    fn iter_group_claims(
        &self,
        group: RankGroup,
        is_counted: impl Fn(Option<RegionId>) -> bool,
    ) -> impl Iterator<Item = (&Keyspace, Option<u32>, &[u8])> {
        (self.observers.decisions.selections.iter())
            .map(|(&(index, trigger_index), selection)| (&self.keyspaces[index as usize], trigger_index, selection))
            .filter(move |(keyspace, trigger_index, _)| {
                trigger_index.is_some() && keyspace.accepts_claims() && is_counted(keyspace.home_region)
            })
            .flat_map(move |(keyspace, trigger_index, selection)| {
                (selection.proposals.iter_undecided_from(group.timestamp))
                    .take_while(move |claim| claim.timestamp == group.timestamp)
                    .filter(move |claim| claim.content.starts_with(&group.build_content_prefix()))
                    .map(move |claim| (keyspace, trigger_index, &*claim.name))
            })
    }

    /// Whether `prepare_confirmations` would add a claim.
    pub fn has_due_confirmations(&self, group: RankGroup, is_counted: impl Fn(Option<RegionId>) -> bool) -> bool {
        self.iter_group_claims(group, is_counted).next().is_some()
    }

    /// Confirms the first provisional claims of `group`. Call it only once each of its acknowledged finishers is applied.
    pub fn prepare_confirmations(
        &self,
        group: RankGroup,
        is_counted: impl Fn(Option<RegionId>) -> bool,
        builder: &mut PayloadBuilder,
    ) {
        for (keyspace, trigger_index, name) in self.iter_group_claims(group, is_counted).take(MAX_CONFIRMATION_COUNT) {
            builder.put_ordered_claim(keyspace, trigger_index, name, None);
        }
    }
}
