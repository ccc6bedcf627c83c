//! The origin's validation of updates, which decides what enters a batch.
//!
//! This module iterates over a request. `stages` has the order of the checks of one update, and the reasons for that order.

mod acknowledgements;
mod admission;
mod catalog_keys;
mod cold_keys;
mod context;
mod finisher_order;
mod home_region;
mod key_reads;
mod moves;
mod outcome;
mod redeliveries;
mod replayed_positions;
mod request_order;
mod rules;
mod rulings;
mod seals;
mod settled_updates;
mod stages;
mod urgency;

use arrayvec::ArrayVec;
use hashbrown::HashSet;
use latchdb_command::{PackedUpdates, Update};

pub use self::context::{MemoryPressure, OriginContext};
use self::finisher_order::FinisherOrder;
pub use self::finisher_order::{ConnectionSchema, RaceContext, Ranking};
use self::key_reads::KeyLookup;
pub use self::outcome::ValidationOutcome;
pub use self::redeliveries::EventSample;
use self::replayed_positions::ReplayOrder;
use crate::codec::payload::PayloadBuilder;
use crate::deduplication::writers::DotValidator;
use crate::finality::decision::RankGroup;
use crate::keyspace::{Keyspace, Target};
use crate::validation::request_order::RequestOrder;
use crate::{GROUP_LENGTH, Store};

/// The state of one `prepare_updates` call.
struct Preparation<'a> {
    store: &'a Store,
    context: &'a OriginContext<'a>,
    builder: &'a mut PayloadBuilder,
    dots: DotValidator<'a>,
    order: RequestOrder<'a>,
    finishers: FinisherOrder<'a>,
    replay_order: ReplayOrder,
    /// The index of the update that is being validated.
    update_index: u32,
    /// The keyspace index and the name of each key whose marks are in the batch. No division of a request separates the
    /// fills of a round that has a `ConcurrentFill`, so a record for each of them and each group would have no bound.
    marked_keys: HashSet<(u32, Vec<u8>)>,
}

pub struct PreparedUpdates {
    /// Whether any update depends on the batch being committed.
    pub depends_on_batch: bool,
    /// Set if the updates need the ranks of `Ranking::Available`, wherever they are logged.
    pub rank_group: Option<RankGroup>,
    /// The `Blocked` updates below this offset keep their ranks, and must be validated again before those are confirmed.
    pub ranked_block_end: u32,
}

impl Store {
    /// Validates `updates` against the current state without changing it, and adds to `builder` those that the state
    /// does not contain. Appends to `exceptions`, in item order, each update that is neither added nor contained.
    /// Returns whether any update depends on that batch being committed.
    pub fn prepare_updates(
        &mut self,
        updates: &PackedUpdates,
        context: &OriginContext<'_>,
        builder: &mut PayloadBuilder,
        exceptions: &mut Vec<(u32, ValidationOutcome)>,
    ) -> bool {
        self.prepare_ranked_updates(updates, context, RaceContext::default(), builder, exceptions).depends_on_batch
    }

    /// Like `prepare_updates`, which has no ranks, and so blocks each race finisher that takes another route than an earlier one.
    pub fn prepare_ranked_updates(
        &mut self,
        updates: &PackedUpdates,
        context: &OriginContext<'_>,
        race_context: RaceContext<'_>,
        builder: &mut PayloadBuilder,
        exceptions: &mut Vec<(u32, ValidationOutcome)>,
    ) -> PreparedUpdates {
        self.advance_race_backfills();
        // The rows of a baseline must stay in one batch with their acknowledgements.
        let needs_order = (updates.get_count() > 1 || self.has_claim_backlog()) && !context.is_baseline;
        let initial_size = builder.get_size();
        let mut preparation = Preparation {
            store: self,
            context,
            builder,
            dots: DotValidator::new(self, context),
            order: RequestOrder::new(updates, context.is_baseline),
            finishers: FinisherOrder::new(race_context, needs_order),
            replay_order: ReplayOrder::new(race_context.batch_timestamp),
            update_index: 0,
            marked_keys: HashSet::new(),
        };
        let mut remaining_updates = updates.iter();
        for first_index in (0..updates.get_count()).step_by(GROUP_LENGTH) {
            let mut group = ArrayVec::<_, GROUP_LENGTH>::new();
            let (mut targets, mut accesses) = (ArrayVec::<_, GROUP_LENGTH>::new(), ArrayVec::<_, GROUP_LENGTH>::new());
            for update in remaining_updates.by_ref().take(GROUP_LENGTH) {
                let lookup = preparation.plan_lookup(&update);
                if let KeyLookup::Prefetched(keyspace, name) = lookup {
                    let target = self.keyspaces.locate_name(keyspace.index, name);
                    targets.push(target);
                    accesses.push(self.get_update_access(&update, keyspace));
                }
                group.push((update, lookup));
            }
            self.keyspaces.prefetch_targets(&mut targets, |index| accesses[index]);
            let mut prefetched_targets = targets.iter();
            for (index, (update, lookup)) in (first_index..).zip(&group) {
                let target = match *lookup {
                    KeyLookup::PlainNumber(keyspace, name)
                        if preparation.append_plain_number(update, keyspace, name) =>
                    {
                        continue;
                    }
                    KeyLookup::Prefetched(..) => prefetched_targets.next().copied(),
                    KeyLookup::PlainNumber(keyspace, name) | KeyLookup::Unread(keyspace, name) => {
                        Some(self.keyspaces.locate_name(keyspace.index, name))
                    }
                    KeyLookup::Invalid => None,
                };
                let result = match &target {
                    Some(target) => preparation.prepare_in_order(index, update, target),
                    None => Err(preparation.reject_invalid_key(update.key)),
                };
                if let Err(exception) = result {
                    exceptions.push((index, exception));
                }
            }
        }
        preparation.dots.finish_run(preparation.builder);
        PreparedUpdates {
            depends_on_batch: preparation.builder.get_size() > initial_size,
            rank_group: preparation.finishers.find_used_group(),
            ranked_block_end: preparation.finishers.get_ranked_block_end(),
        }
    }
}

impl<'a> Preparation<'a> {
    #[inline(always)]
    fn prepare_in_order(
        &mut self,
        index: u32,
        update: &Update<'a>,
        target: &Target<'a>,
    ) -> Result<(), ValidationOutcome> {
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        self.update_index = index;
        let is_remainder_blocked = self.finishers.is_remainder_blocked(update, keyspace);
        let is_replayed = self.store.is_replayed_acknowledgement(update, keyspace) && self.can_replay_positions();
        let is_replay_blocked = is_replayed && self.is_replay_blocked(keyspace, target);
        let mut result =
            match is_remainder_blocked || is_replay_blocked || self.order.is_blocked(update, keyspace, target) {
                true => Err(ValidationOutcome::Blocked),
                false
                    if keyspace.cold.has_files()
                        && !self.is_closed_by_move(keyspace)
                        && !self.is_forwarded(update, keyspace) =>
                {
                    self.prepare_unless_cold(update, keyspace, target)
                }
                false => self.prepare_update(update, target),
            };
        let mut is_postponed_in_race = false;
        if let Err(outcome) = &mut result
            && !is_remainder_blocked
            && !update.operation.is_order_sensitive()
            && self.finishers.is_enabled_for(keyspace)
        {
            self.order_exception(update, keyspace, target, outcome);
            is_postponed_in_race = *outcome != ValidationOutcome::Blocked;
        }
        // The acknowledgements of a baseline must stay in one request with its rows. Their receiver orders them.
        if !(self.context.is_baseline && matches!(result, Err(ValidationOutcome::Forward(_)))) {
            self.order.record_result((index, update), keyspace, target, &mut result);
        }
        if is_replayed && let Err(outcome) = &mut result {
            self.record_replay_outcome(update, keyspace, outcome);
        }
        if matches!(result, Err(ValidationOutcome::Blocked)) {
            self.finishers.record_block(index);
            if is_postponed_in_race {
                self.block_finishers(keyspace);
            }
        }
        result
    }

    #[inline(always)]
    fn put_marks_once(&mut self, keyspace: &Keyspace, name: &[u8]) {
        if self.store.is_marking_keys(keyspace) && self.marked_keys.insert((keyspace.index, name.to_vec())) {
            self.store.put_marks(keyspace.index, name, self.builder);
        }
    }
}
