//! Ranks the race finishers of a request in the order of their updates.
//!
//! The origin applies the updates to a copy of each key, which shows the finishers. It logs each with its claim, so no other
//! origin claims that key. The finishers of one race may leave this validation on several routes only if they have
//! `FinisherRanks`. Otherwise the later ones are blocked. So is an update that could make its key finish on another route than its
//! finisher takes: the other updates of a finishing key are applied before that finisher, or after it. Such an update keeps its
//! rank if it can have one, and then blocks no other key.

use hashbrown::HashMap;
use latchdb_command::{CommandError, ErrorCode, Operation, ReasonCode, StreamId, Timestamp, Update};
use latchdb_lattice::{self as lattice, Threshold};
use latchdb_schema::Trigger;
use serde::{Deserialize, Serialize};

use super::outcome::refuse_update;
use super::{Preparation, ValidationOutcome};
use crate::deduplication::writers::WriterOwner;
use crate::finality::decision::{FinisherRanks, RankGroup};
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Requirement, Target, is_firing_when_final};

/// Each blocked increment is a gap in its writer's window, until it is logged. A window keeps those of a few requests.
const MAX_BLOCKED_COUNT: u32 = 1024;
/// Bounds the size of a batch whose updates finish many races each.
const MAX_CLAIM_COUNT: u32 = 16_384;

const RANKED_BY_OTHER_ATTEMPT: CommandError = CommandError::new_static(
    ErrorCode::Unknown,
    "the key has finished a race in another request, whose position is not confirmed yet; retry the same update",
);

/// The size of the schema by which a connection has ordered a request after its earlier ones. It has done so for the races
/// of that schema, and for every later keyspace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionSchema {
    pub keyspace_count: u32,
    pub trigger_count: u32,
    /// Set for an import, whose acknowledgements cover only this many groups. The other fields are then 0.
    pub import_group_count: Option<u32>,
}

/// What an origin needs to order the finishers of one request.
#[derive(Clone, Copy, Default)]
pub struct RaceContext<'a> {
    pub ranking: Ranking<'a>,
    /// The timestamp that the batch will have.
    pub batch_timestamp: Timestamp,
    /// See `Store::is_awaiting_confirmation`.
    pub observed_timestamp: Timestamp,
    /// Whether the origin lacks batches of any region that the sender of the request has applied.
    pub is_behind_sender_globally: bool,
    /// The same for the batches of the origin's region.
    pub is_behind_sender_regionally: bool,
    /// Set if earlier updates of the request's connection were in flight.
    pub connection_schema: Option<ConnectionSchema>,
}

#[derive(Clone, Copy, Default)]
pub enum Ranking<'a> {
    #[default]
    Unavailable,
    /// The origin may give the updates ranks in this group.
    Available(RankGroup),
    /// An earlier validation has given them ranks.
    Assigned(&'a FinisherRanks),
}

/// Where an update is logged, or what it waits for. The updates of one route stay in one sub-request, and keep their order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    Local,
    Owner(StreamId),
    OtherRegion,
    UnknownOwner(WriterOwner),
    Deferred,
    Loading,
    Blocked,
}

impl Route {
    /// Returns `None` if an update with `outcome` does not change its key.
    fn from_outcome(outcome: &ValidationOutcome) -> Option<Route> {
        match *outcome {
            ValidationOutcome::Undecided(WriterOwner::Stream(stream)) => Some(Route::Owner(stream)),
            ValidationOutcome::Undecided(owner) => Some(Route::UnknownOwner(owner)),
            ValidationOutcome::Forward(_) => Some(Route::OtherRegion),
            ValidationOutcome::Deferred => Some(Route::Deferred),
            ValidationOutcome::Loading => Some(Route::Loading),
            ValidationOutcome::Blocked => Some(Route::Blocked),
            ValidationOutcome::Rejected(_)
            | ValidationOutcome::Late { .. }
            | ValidationOutcome::AwaitsRuling
            | ValidationOutcome::RepeatsRuling
            | ValidationOutcome::RepeatsIncrement => None,
        }
    }

    fn accepts_ranks(self) -> bool {
        matches!(self, Route::Local | Route::Owner(_))
    }
}

/// The routes of the finishers of one race so far.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FinisherRoutes {
    Empty,
    Single(Route),
    Ranked,
    /// Every later finisher is blocked.
    Blocked,
}

impl FinisherRoutes {
    fn add_route(self, route: Route, has_ranks: bool) -> FinisherRoutes {
        let is_rankable = has_ranks && route.accepts_ranks();
        match self {
            _ if route == Route::Blocked => FinisherRoutes::Blocked,
            FinisherRoutes::Empty => FinisherRoutes::Single(route),
            FinisherRoutes::Single(earlier) if earlier == route => self,
            FinisherRoutes::Single(earlier) if is_rankable && earlier.accepts_ranks() => FinisherRoutes::Ranked,
            FinisherRoutes::Ranked if is_rankable => self,
            _ => FinisherRoutes::Blocked,
        }
    }
}

struct Race<'a> {
    trigger: &'a Trigger,
    routes: FinisherRoutes,
    /// After `first` claims in this batch, a further key can only lose.
    claim_count: u32,
}

/// The earlier updates of one key.
struct KeyProgress {
    /// The value with those updates. Of a cold key, it has only the part in memory.
    cell: Cell,
    tally_amount: u64,
    first_route: Option<Route>,
    /// Whether one of them is blocked, or takes another route than the first.
    is_divided: bool,
    has_finisher: bool,
    /// The indexes of the races whose finisher is not in the batch. If that update fails, a later one can finish the key.
    uncertain_race_indexes: Vec<usize>,
}

impl KeyProgress {
    fn new(keyspace: &Keyspace, target: &Target<'_>) -> KeyProgress {
        let cell = keyspace.read_key(target).into_owned();
        KeyProgress {
            cell,
            tally_amount: 0,
            first_route: None,
            is_divided: false,
            has_finisher: false,
            uncertain_race_indexes: Vec::new(),
        }
    }
}

#[derive(Default)]
pub(super) struct FinisherOrder<'a> {
    context: RaceContext<'a>,
    is_enabled: bool,
    /// By keyspace index, the races that a finisher could still win.
    races: HashMap<u32, Vec<Race<'a>>>,
    keys: HashMap<(u32, &'a [u8]), KeyProgress>,
    /// The index of the update that was recorded last.
    recorded_index: Option<u32>,
    blocked_count: u32,
    /// See `PreparedUpdates::ranked_block_end`.
    ranked_block_end: u32,
    /// Whether an update is blocked until the ranks are confirmed. Every later blocked update then is, too.
    has_unranked_block: bool,
    claim_count: u32,
    first_owner: Option<StreamId>,
    has_multiple_owners: bool,
    has_finisher: bool,
}

impl<'a> FinisherOrder<'a> {
    /// Without `needs_order` or ranks, a finisher gets its claim once it is applied.
    pub fn new(context: RaceContext<'a>, needs_order: bool) -> FinisherOrder<'a> {
        let is_enabled = needs_order || matches!(context.ranking, Ranking::Assigned(_));
        FinisherOrder { context, is_enabled, ..FinisherOrder::default() }
    }

    #[inline(always)]
    pub fn is_enabled_for(&self, keyspace: &Keyspace) -> bool {
        self.is_enabled && keyspace.triggers.iter().any(|trigger| trigger.winner_count.is_some())
    }

    /// Whether `update` is blocked because the batch has reached a limit. No later increment then adds a gap.
    #[inline(always)]
    pub fn is_remainder_blocked(&self, update: &Update<'_>, keyspace: &Keyspace) -> bool {
        (self.blocked_count >= MAX_BLOCKED_COUNT || self.claim_count >= MAX_CLAIM_COUNT)
            && (matches!(update.operation, Operation::Increment { .. })
                || !update.operation.is_order_sensitive() && self.is_enabled_for(keyspace))
    }

    /// Returns the group of `Ranking::Available` if the order depends on it.
    pub fn find_used_group(&self) -> Option<RankGroup> {
        let Ranking::Available(group) = self.context.ranking else { return None };
        let is_divided = self.has_multiple_owners || self.first_owner.is_some() && self.claim_count > 0;
        (is_divided && self.has_finisher || self.ranked_block_end > 0).then_some(group)
    }

    /// Whether a finisher in `keyspace` could overtake one of an earlier request of its connection.
    pub fn has_unordered_race(&self, keyspace: &Keyspace) -> bool {
        self.context.connection_schema.is_some_and(|schema| {
            let is_new_race =
                |trigger: &Trigger| trigger.winner_count.is_some() && trigger.index >= schema.trigger_count;
            keyspace.definition.index < schema.keyspace_count && keyspace.triggers.iter().any(is_new_race)
        })
    }

    pub fn get_ranked_block_end(&self) -> u32 {
        self.ranked_block_end
    }

    /// Records that the update at `offset` has the outcome `Blocked`.
    pub fn record_block(&mut self, offset: u32) {
        self.has_unranked_block |= offset >= self.ranked_block_end;
    }

    /// Returns the rank of the provisional claim that a finisher at `offset` needs, if it needs one.
    fn find_rank(&self, offset: u32) -> Option<(RankGroup, u32)> {
        match self.context.ranking {
            Ranking::Unavailable => None,
            Ranking::Available(group) => {
                (self.first_owner.is_some() || self.ranked_block_end > 0).then_some((group, offset))
            }
            Ranking::Assigned(ranks) => Some((ranks.group, ranks.indexes[offset as usize])),
        }
    }
}

impl<'a> Preparation<'a> {
    /// Returns whether a finisher could win any race of `keyspace`. Provisional claims may still be overtaken, and so may
    /// any undecided one by a finisher with a rank.
    fn load_races(&mut self, keyspace: &'a Keyspace) -> bool {
        let (decisions, context) = (&self.store.observers.decisions, self.finishers.context);
        let is_open = |trigger: &&Trigger| {
            keyspace.accepts_claims()
                && decisions.is_race_undecided(trigger)
                && (decisions.is_race_open(trigger)
                    || matches!(context.ranking, Ranking::Assigned(_))
                    || decisions.has_provisional_claims(trigger, context.observed_timestamp))
        };
        let build_race = |trigger| Race { trigger, routes: FinisherRoutes::Empty, claim_count: 0 };
        let list_races = || keyspace.triggers.iter().filter(is_open).map(build_race).collect();
        !self.finishers.races.entry(keyspace.index).or_insert_with(list_races).is_empty()
    }

    /// Blocks the later finishers of the races of `keyspace`.
    pub(super) fn block_finishers(&mut self, keyspace: &'a Keyspace) {
        if self.load_races(keyspace) {
            let races = self.finishers.races.entry(keyspace.index).or_default();
            races.iter_mut().for_each(|race| race.routes = FinisherRoutes::Blocked);
        }
    }

    /// Records an update that the state contains. It may be the retry of a finisher, which the later ones must follow.
    #[cold]
    pub(super) fn order_repetition(&mut self, update: &Update<'_>, keyspace: &'a Keyspace) {
        if self.store.is_awaiting_claim(update.key)
            || self.store.is_awaiting_confirmation(update.key, self.finishers.context.observed_timestamp, None)
                && !matches!(self.finishers.context.ranking, Ranking::Assigned(_))
        {
            self.block_finishers(keyspace);
        }
    }

    /// Fails a ranked update that the state contains if its first attempt has left a later rank, as one at an origin whose
    /// clock is ahead does. The later finishers of this request are logged elsewhere, and would rank before its key.
    #[cold]
    pub(super) fn check_repeated_rank(
        &self,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        let Ranking::Assigned(ranks) = self.finishers.context.ranking else { return Ok(()) };
        let decisions = &self.store.observers.decisions;
        let has_later_rank = |trigger| decisions.has_claim_of_later_group(trigger, target.key.name, ranks.group);
        if keyspace.triggers.iter().any(has_later_rank) { Err(RANKED_BY_OTHER_ATTEMPT.into()) } else { Ok(()) }
    }

    /// Adds the claims of the races that `update` finishes. On success, the caller must add `update` to the batch.
    #[inline(never)]
    pub(super) fn order_local_update(
        &mut self,
        (update, lattice_update): (&Update<'a>, &lattice::Update<'_>),
        keyspace: &'a Keyspace,
        target: &Target<'a>,
    ) -> Result<(), ValidationOutcome> {
        self.order_update((update, lattice_update), keyspace, target, Route::Local)
    }

    /// Records an update that is not in the batch because of `outcome`. Replaces that if the update could overtake a finisher.
    #[inline(never)]
    pub(super) fn order_exception(
        &mut self,
        update: &Update<'a>,
        keyspace: &'a Keyspace,
        target: &Target<'a>,
        outcome: &mut ValidationOutcome,
    ) {
        if *outcome == ValidationOutcome::RepeatsIncrement {
            self.order_repetition(update, keyspace);
        } else if self.finishers.recorded_index != Some(self.update_index)
            && let Some(route) = Route::from_outcome(outcome)
            && let Some(lattice_update) = self.find_lattice_update(update, keyspace)
            && let Err(replacement) = self.order_update((update, &lattice_update), keyspace, target, route)
        {
            *outcome = replacement;
        }
    }

    fn order_update(
        &mut self,
        (update, lattice_update): (&Update<'a>, &lattice::Update<'_>),
        keyspace: &'a Keyspace,
        target: &Target<'a>,
        mut route: Route,
    ) -> Result<(), ValidationOutcome> {
        self.finishers.recorded_index = Some(self.update_index);
        if !self.load_races(keyspace) {
            return Ok(());
        }
        let (original_route, context) = (route, self.finishers.context);
        let race_indexes = self.list_finished_races((update, lattice_update), keyspace, target, &mut route);
        let rank = self.finishers.find_rank(self.update_index);
        if route == Route::Local && !race_indexes.is_empty() {
            let is_late = rank.is_some_and(|(group, _)| group.timestamp < context.batch_timestamp);
            match self.check_claim_permission(keyspace) {
                Ok(()) if !is_late => {
                    if !self.claim_candidates(keyspace, &race_indexes) {
                        route = Route::Loading;
                    }
                }
                Err(ValidationOutcome::Deferred) => route = Route::Deferred,
                result => {
                    // `KeyProgress::cell` has this update, so it no longer shows the finisher of this key.
                    self.block_finishers(keyspace);
                    let key = self.get_key_progress(keyspace, target);
                    (key.is_divided, key.has_finisher) = (true, true);
                    let message = "key would finish a race, and its rank in the request has expired: retry";
                    return result.and(Err(refuse_update(ReasonCode::Lagging, message)));
                }
            }
        }
        let has_ranks = match context.ranking {
            Ranking::Unavailable => false,
            Ranking::Available(_) => self.is_counted(keyspace),
            Ranking::Assigned(_) => true,
        };
        let key = self.get_key_progress(keyspace, target);
        key.has_finisher |= !race_indexes.is_empty();
        key.is_divided |= *key.first_route.get_or_insert(route) != route;
        let is_key_divided = key.has_finisher && key.is_divided;
        let races = self.finishers.races.entry(keyspace.index).or_default();
        let is_overtaking = |&index: &usize| races[index].routes.add_route(route, has_ranks) == FinisherRoutes::Blocked;
        let can_keep_rank = has_ranks && route.accepts_ranks() && !self.finishers.has_unranked_block;
        if is_key_divided && !can_keep_rank || race_indexes.iter().any(is_overtaking) {
            route = Route::Blocked;
        }
        let race_route = route;
        if is_key_divided && route != Route::Blocked {
            (route, self.finishers.ranked_block_end) = (Route::Blocked, self.update_index + 1);
        }
        for &race_index in &race_indexes {
            let race = &mut races[race_index];
            race.routes = race.routes.add_route(race_route, has_ranks);
            self.finishers.has_finisher |= has_ranks && route.accepts_ranks();
            if route == Route::Local && Some(race.claim_count) < race.trigger.winner_count {
                race.claim_count += 1;
                self.finishers.claim_count += 1;
                let rank = rank.filter(|_| has_ranks);
                self.builder.put_ordered_claim(keyspace, Some(race.trigger.index), target.key.name, rank);
            }
        }
        if route != Route::Local && !race_indexes.is_empty() {
            let uncertain_indexes = &mut self.get_key_progress(keyspace, target).uncertain_race_indexes;
            uncertain_indexes.retain(|index| !race_indexes.contains(index));
            uncertain_indexes.extend(race_indexes);
        }
        match route {
            Route::Owner(stream) => {
                self.finishers.has_multiple_owners |= *self.finishers.first_owner.get_or_insert(stream) != stream;
                Ok(())
            }
            Route::Blocked => {
                self.finishers.blocked_count += 1;
                self.get_key_progress(keyspace, target).is_divided = true;
                Err(ValidationOutcome::Blocked)
            }
            Route::Loading if route != original_route => Err(ValidationOutcome::Loading),
            Route::Deferred if route != original_route => Err(ValidationOutcome::Deferred),
            _ => Ok(()),
        }
    }

    /// Adds the claims of the keys that have finished the races at `race_indexes` earlier. Returns whether each has one.
    fn claim_candidates(&mut self, keyspace: &Keyspace, race_indexes: &[usize]) -> bool {
        let (decisions, races) = (&self.store.observers.decisions, &self.finishers.races[&keyspace.index]);
        race_indexes.iter().all(|&index| decisions.claim_all_candidates(keyspace, races[index].trigger, self.builder))
    }

    fn get_key_progress(&mut self, keyspace: &Keyspace, target: &Target<'a>) -> &mut KeyProgress {
        let key = self.finishers.keys.entry((keyspace.index, target.key.name));
        key.or_insert_with(|| KeyProgress::new(keyspace, target))
    }

    /// Returns the indexes of the races that `update` finishes, or that it may finish if this origin cannot tell. Changes a
    /// local `route` if a wait would let it tell.
    fn list_finished_races(
        &mut self,
        (update, lattice_update): (&Update<'a>, &lattice::Update<'_>),
        keyspace: &'a Keyspace,
        target: &Target<'a>,
        route: &mut Route,
    ) -> Vec<usize> {
        let (decisions, context) = (&self.store.observers.decisions, self.finishers.context);
        let is_forwarded = self.is_forwarded(update, keyspace);
        let is_closed = *route != Route::Local && self.store.is_target_awaiting_finality(keyspace, target);
        let FinisherOrder { races, keys, .. } = &mut self.finishers;
        let races = races[&keyspace.index].iter().map(|race| race.trigger).enumerate();
        let races = races.filter(|(_, trigger)| !decisions.has_claim(trigger, target.key.name));
        if is_closed || races.clone().next().is_none() {
            return Vec::new();
        }
        let key = keys.entry((keyspace.index, target.key.name)).or_insert_with(|| KeyProgress::new(keyspace, target));
        if let Operation::Tally { amount, .. } = update.operation {
            key.tally_amount = key.tally_amount.saturating_add(amount);
        }
        let is_cold = !is_forwarded
            && keyspace.cold.has_files()
            && !races.clone().all(|(_, trigger)| is_tally_below_bound(keyspace, target, trigger, key.tally_amount))
            && keyspace.request_if_cold(target, Requirement::Value);
        // The sender has applied the earlier updates of a key that this one finishes.
        let is_behind_sender = match keyspace.home_region {
            Some(_) => context.is_behind_sender_regionally,
            None => context.is_behind_sender_globally,
        };
        let lacks_updates = is_behind_sender && matches!(context.ranking, Ranking::Assigned(_));
        let may_be_logged = *route == Route::UnknownOwner(WriterOwner::UnappliedBatch);
        if is_forwarded || is_cold || lacks_updates || may_be_logged || *route == Route::Loading {
            if *route == Route::Local {
                *route = if is_cold { Route::Loading } else { Route::Deferred };
            }
            return races.filter(|(_, trigger)| keyspace.may_finish_key(trigger, update)).map(|race| race.0).collect();
        }
        let is_met = |trigger, cell: &Cell| is_firing_when_final(keyspace.get_type(), trigger, cell);
        let met_indexes = Vec::from_iter(races.clone().filter(|race| is_met(race.1, &key.cell)).map(|race| race.0));
        keyspace.apply_to_copy(&mut key.cell, update.path, lattice_update);
        let finished = races.filter(|(index, trigger)| match key.uncertain_race_indexes.contains(index) {
            true => keyspace.may_finish_key(trigger, update),
            false => is_met(trigger, &key.cell) && !met_indexes.contains(index),
        });
        finished.map(|race| race.0).collect()
    }
}

/// Whether `target` is a tally that stays below the bound of `trigger` with events of `amount` in total. A stub can tell.
fn is_tally_below_bound(keyspace: &Keyspace, target: &Target<'_>, trigger: &Trigger, amount: u64) -> bool {
    let Some(Threshold::AtLeast(bound)) = trigger.condition.as_threshold() else { return false };
    let bound = bound.saturating_sub_unsigned(amount);
    matches!(keyspace.get_type(), lattice::LatticeType::Tally { .. })
        && !keyspace.request_if_cold(target, Requirement::Bound(bound))
        && !keyspace.read_summary(target).value.meets_threshold(keyspace.get_type(), &Threshold::AtLeast(bound))
}
