//! The origin's validation of updates, which decides what enters a batch.

use arrayvec::ArrayVec;
use hashbrown::HashSet;
use latchdb_command::{
    CommandError, ErrorCode, Operation, PackedUpdates, Path, RegionId, Ruling, StreamId, Timestamp, Update,
};
use latchdb_encoding::Reader;
use latchdb_lattice::{self as lattice, Lattice, LatticeType};
use latchdb_schema::SealState;

use crate::cell::Cell;
use crate::codec::payload::{Change, PayloadBuilder};
use crate::decision::{Proposal, includes_ruling};
use crate::feed::EventState;
use crate::keyspace::{Access, Keyspace, Layout, Requirement, Target, get_inline_number};
use crate::request_order::RequestOrder;
use crate::store::{build_key_error, convert_type_error};
use crate::writers::{DotValidator, StreamSuccession, WriterOwner, compute_fingerprint};
use crate::{GROUP_LENGTH, Store};

/// Which updates that allocate memory are refused with `OVERLOADED`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryPressure {
    Normal,
    /// Those to keyspaces that have neither triggers nor seals.
    High,
    /// All of them.
    Exhausted,
}

/// What the origin knows when it validates updates.
pub struct OriginContext<'a> {
    pub region: RegionId,
    /// The stream to which the batch will be appended.
    pub stream: StreamId,
    pub streams: &'a dyn StreamSuccession,
    /// The region of each replica, indexed by `ReplicaId`, to check the issuer of a writer ID.
    pub replica_regions: &'a [RegionId],
    /// Whether the stream may carry updates to sealable keyspaces without a home region.
    pub is_admitted_globally: bool,
    /// Whether the stream may carry updates to sealable keyspaces whose home is `region`.
    pub is_admitted_regionally: bool,
    /// Whether the stream may carry the claims of keyspaces without a home region.
    pub is_counted_globally: bool,
    /// Whether the stream may carry the claims of keyspaces whose home is `region`.
    pub is_counted_regionally: bool,
    /// Whether the origin has applied the session token of the update at an index, as far as it can cover the claims of a
    /// keyspace with a given home region.
    pub is_token_applied: &'a dyn Fn(u32, Option<RegionId>) -> bool,
    pub memory_pressure: MemoryPressure,
    /// Whether the request comes from the replica itself: it may name `$catalog` and acknowledge inactive groups.
    pub is_privileged: bool,
    /// Whether each update also acknowledges the events that it would fire by itself, in the same batch, and whether a
    /// `FeedAck` may precede its event.
    pub is_baseline: bool,
    /// Whether the request is an admin's import, to which `max_amount` does not apply.
    pub is_import: bool,
    /// Whether all that the state contains of these updates is on two disks. Otherwise such an update enters the batch
    /// again, unless it is an increment.
    pub is_state_durable: bool,
}

/// Why an update is not simply acknowledged, with the batch or as contained in the state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exception {
    Rejected(CommandError),
    /// The stream is not admitted, or cannot order a race that the update could finish. The caller submits the update again later.
    Deferred,
    /// The key is being loaded. The caller submits the update again later.
    Loading,
    /// The key is closed but not final. The caller submits the update again once finality has passed `close_timestamp`.
    Late {
        close_timestamp: Timestamp,
        has_home_region: bool,
    },
    /// The outcome depends on earlier updates of the request. The caller submits it again once those have theirs.
    Blocked,
    /// The keyspace has another home region, or a restore has moved the writer there.
    Forward(RegionId),
    /// This origin cannot tell whether the dot has counted.
    Undecided(WriterOwner),
    /// The key has a ruling, in the state or in the batch. `Store::find_ruling_result` has the reply once one has won.
    AwaitsRuling,
    /// The ruling has won, and is in the batch again. The token of its acknowledgement must cover that decision.
    RepeatsRuling,
    /// The dot has counted. The caller submits the update again once the applied batches of this region have two copies.
    RepeatsIncrement,
}

impl From<CommandError> for Exception {
    fn from(error: CommandError) -> Exception {
        Exception::Rejected(error)
    }
}

#[cold]
fn reject_update(code: ErrorCode, key: &[u8], problem: &str) -> Exception {
    build_key_error(code, key, problem).into()
}

#[cold]
fn reject_amount(key: &[u8], amount: u64, max_amount: u64) -> Exception {
    let problem = format!("has max_amount = {max_amount}, and the amount of this event is {amount}");
    reject_update(ErrorCode::Malformed, key, &problem)
}

#[cold]
fn reject_late_update(update: &Update<'_>, keyspace: &Keyspace, cell: &Cell) -> Exception {
    let problem = match cell.value.get_path(keyspace.get_type(), update.path.iter()) {
        lattice::Value::Tally(tally) if tally.is_frozen() => {
            "was sealed by a release that dropped its event IDs: an earlier delivery of this event may have counted"
        }
        _ => "is sealed",
    };
    reject_update(ErrorCode::Sealed, update.key, problem)
}

#[inline]
fn check_keyspace_writable(update: &Update<'_>, keyspace: &Keyspace) -> Result<(), Exception> {
    if keyspace.definition.is_sealable && keyspace.home_region.is_some() && keyspace.watermark == Timestamp::MAX {
        let problem = "can no longer change: its home region was declared destroyed";
        return Err(reject_update(ErrorCode::Refused, update.key, problem));
    }
    if keyspace.definition.is_retiring {
        return Err(reject_update(ErrorCode::Refused, update.key, "is in a keyspace that is being retired"));
    }
    if keyspace.is_seal_requested && !matches!(update.operation, Operation::Rule(_)) {
        return Err(reject_update(ErrorCode::Refused, update.key, "is in a keyspace whose seal has been requested"));
    }
    Ok(())
}

#[inline(always)]
fn get_access<'a>(update: &Update<'a>) -> Access<'a> {
    let root_access =
        if let Operation::Add { member } = update.operation { Access::Member(member) } else { Access::Content };
    Access::from_path(update.path, root_access)
}

/// A ruling never leaves memory, so a larger one is refused at the memory limit.
const MAX_SMALL_RULING_BYTES: usize = 4 << 10;

/// The state of one `prepare_updates` call.
struct Preparation<'a> {
    store: &'a Store,
    context: &'a OriginContext<'a>,
    builder: &'a mut PayloadBuilder,
    dots: DotValidator<'a>,
    order: RequestOrder<'a>,
    /// The index of the update that is being validated.
    update_index: u32,
    /// The keyspace index and the name of each key whose marks are in the batch. No division of a request separates the
    /// fills of a round that has a `ConcurrentFill`, so a record for each of them and each group would have no bound.
    marked_keys: HashSet<(u32, Vec<u8>)>,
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
        exceptions: &mut Vec<(u32, Exception)>,
    ) -> bool {
        self.advance_race_backfills();
        let initial_size = builder.get_size();
        let mut preparation = Preparation {
            store: self,
            context,
            builder,
            dots: DotValidator::new(&self.writers, context),
            order: RequestOrder::new(updates),
            update_index: 0,
            marked_keys: HashSet::new(),
        };
        let mut remaining_updates = updates.iter();
        for first_index in (0..updates.get_count()).step_by(GROUP_LENGTH) {
            let mut group = ArrayVec::<_, GROUP_LENGTH>::new();
            let (mut targets, mut accesses) = (ArrayVec::<_, GROUP_LENGTH>::new(), ArrayVec::<_, GROUP_LENGTH>::new());
            for update in remaining_updates.by_ref().take(GROUP_LENGTH) {
                let target = self.keyspaces.locate_key(update.key, context.is_privileged);
                // An increment is validated by its dot, so its key is read only under the rules of `admit_update`.
                let read_target = target.filter(|target| {
                    !matches!(update.operation, Operation::Increment { .. })
                        || self.keyspaces[target.keyspace_index as usize].layout == Layout::Cell
                });
                if let Some(target) = read_target {
                    targets.push(target);
                    accesses.push(get_access(&update));
                }
                group.push((update, target, read_target.is_some()));
            }
            self.keyspaces.prefetch_targets(&mut targets, |index| accesses[index]);
            let mut read_targets = targets.iter();
            for (index, (update, target, is_read)) in (first_index..).zip(&group) {
                let result = match if *is_read { read_targets.next() } else { target.as_ref() } {
                    Some(target) => preparation.prepare_in_order(index, update, target),
                    None => Err(self.keyspaces.reject_key(update.key, context.is_privileged).into()),
                };
                if let Err(exception) = result {
                    exceptions.push((index, exception));
                }
            }
        }
        preparation.dots.finish_run(preparation.builder);
        preparation.builder.get_size() > initial_size
    }
}

impl<'a> Preparation<'a> {
    #[inline(always)]
    fn prepare_in_order(&mut self, index: u32, update: &Update<'a>, target: &Target<'a>) -> Result<(), Exception> {
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        self.update_index = index;
        let mut result = match self.order.is_blocked(update, keyspace, target) {
            true => Err(Exception::Blocked),
            false
                if keyspace.cold.has_files()
                    && !self.is_closed_by_move(keyspace)
                    && !self.is_forwarded(update, keyspace) =>
            {
                self.prepare_unless_cold(update, keyspace, target)
            }
            false => self.prepare_update(update, target),
        };
        self.order.record_result((index, update), keyspace, target, &mut result);
        result
    }

    /// Whether `keyspace` is part of a move, and this request cannot be the replay of a loss to its source.
    #[inline(always)]
    fn is_closed_by_move(&self, keyspace: &Keyspace) -> bool {
        let context = self.context;
        keyspace.is_moving
            && (context.is_privileged
                || context.is_baseline
                || !context.is_admitted_globally
                || !self.store.is_move_source_reopened(keyspace))
    }

    /// Whether the home region validates `update`. Waiting for a load here would separate it from the other updates of its key.
    fn is_forwarded(&self, update: &Update<'_>, keyspace: &Keyspace) -> bool {
        keyspace.home_region.is_some_and(|region| region != self.context.region)
            && !matches!(update.operation, Operation::FeedAck { .. })
    }

    #[inline(always)]
    fn put_marks_once(&mut self, keyspace: &Keyspace, name: &[u8]) {
        if self.store.is_marking_keys(keyspace) && self.marked_keys.insert((keyspace.index, name.to_vec())) {
            self.store.put_marks(keyspace.index, name, self.builder);
        }
    }

    /// Defers an update until its key is loaded. The stub of an open tally accepts an event that its record may have,
    /// since joining that again changes nothing, but it refuses none.
    #[inline(never)]
    fn prepare_unless_cold(
        &mut self,
        update: &Update<'a>,
        keyspace: &Keyspace,
        target: &Target<'a>,
    ) -> Result<(), Exception> {
        let requirement = match update.operation {
            Operation::Tally { .. } if !self.store.is_marking_keys(keyspace) => Requirement::OpenTally,
            Operation::FeedAck { trigger, group }
                if !self.context.is_baseline && self.has_event(trigger, group, target) =>
            {
                Requirement::Events
            }
            _ => Requirement::Value,
        };
        if keyspace.request_if_cold(target, requirement) {
            return Err(Exception::Loading);
        }
        match self.prepare_update(update, target) {
            Err(Exception::Rejected(_) | Exception::Deferred | Exception::Late { .. })
                if keyspace.request_if_cold(target, Requirement::Value) =>
            {
                Err(Exception::Loading)
            }
            result => result,
        }
    }

    fn has_event(&self, trigger: &str, group: &str, target: &Target<'_>) -> bool {
        let group = self.store.schema.find_group(trigger, group);
        group.is_some_and(|group| self.store.observers.feeds.has_event(group.trigger_index, target.key))
    }

    /// Returns `Ok` if the update is contained in the state or was added to the batch.
    #[inline(always)]
    fn prepare_update(&mut self, update: &Update<'a>, target: &Target<'a>) -> Result<(), Exception> {
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        if self.is_closed_by_move(keyspace) {
            return self.prepare_copy(update, keyspace, target);
        }
        // The rows of a baseline and their acknowledgements are refused together, although only some of them allocate.
        if self.context.is_baseline && !keyspace.triggers.is_empty() && self.is_growth_refused(keyspace) {
            return Err(self.reject_growth(update));
        }
        let mut dot = None;
        let lattice_update = match update.operation {
            Operation::Tally { event_id, amount } => {
                if let Some(max_amount) = keyspace.definition.max_amount
                    && amount > max_amount
                    && !self.context.is_import
                {
                    return Err(reject_amount(update.key, amount, max_amount));
                }
                lattice::Update::Tally { event_hash: self.store.hash_event_id(keyspace, event_id), amount }
            }
            Operation::Increment { amount, dot: increment_dot } => {
                dot = Some(increment_dot);
                lattice::Update::Increment { column: self.context.region.0, amount }
            }
            Operation::Max(number) => lattice::Update::Max(number),
            Operation::Min(number) => lattice::Update::Min(number),
            Operation::Add { member } => lattice::Update::Add { member },
            Operation::Score { member, score } => lattice::Update::Score { member, score },
            Operation::Fill { index, value } | Operation::ConcurrentFill { index, value } => {
                let fill = lattice::Update::Fill { index, value, timestamp: 0 };
                if keyspace.definition.requires_seal {
                    let declared_type = keyspace.definition.get_declared_type();
                    declared_type.check_update(update.path.iter(), &fill).map_err(convert_type_error)?;
                }
                fill
            }
            Operation::Seal | Operation::Rule(_) | Operation::FeedAck { .. } if !update.path.is_root() => {
                return Err(reject_update(
                    ErrorCode::Malformed,
                    update.key,
                    "is sealed, ruled and acknowledged without AT",
                ));
            }
            Operation::Join { .. } | Operation::JoinProposal { .. } => {
                return Err(reject_update(ErrorCode::Malformed, update.key, "is not in the destination of a move"));
            }
            Operation::Seal
                if keyspace.definition.seal_state == SealState::Sealed
                    && (keyspace.accepts_seal() || keyspace.definition.requires_seal) =>
            {
                return Ok(());
            }
            Operation::Seal => match keyspace.definition.get_slot_count() {
                Some(index) if keyspace.definition.requires_seal => {
                    lattice::Update::Fill { index, value: &[], timestamp: 0 }
                }
                _ => return self.prepare_seal(update, keyspace, target),
            },
            Operation::Rule(ruling) => return self.prepare_ruling(update, ruling, keyspace, target),
            Operation::FeedAck { trigger, group } => {
                return self.prepare_acknowledgement(update, target, trigger, group);
            }
        };
        if let Err(error) = keyspace.get_type().check_update(update.path.iter(), &lattice_update) {
            let declared_error =
                keyspace.definition.get_declared_type().check_update(update.path.iter(), &lattice_update);
            return Err(convert_type_error(declared_error.err().unwrap_or(error)).into());
        }
        if let Err(exception) = self.check_home_region(keyspace) {
            if let (Exception::Forward(_), Operation::Increment { amount, dot }) = (&exception, update.operation) {
                self.dots.check_forwarded_dot(dot, keyspace, compute_fingerprint(target, update.path, amount))?;
            }
            return Err(exception);
        }
        let is_contained = match (dot, lattice_update) {
            (Some(client_dot), lattice::Update::Increment { amount, .. }) => {
                let fingerprint = || compute_fingerprint(target, update.path, amount);
                let result = self.dots.validate_dot(client_dot, keyspace, fingerprint, self.builder);
                let has_counted = match &result {
                    Err(Exception::Rejected(error)) => error.code == ErrorCode::Duplicate,
                    result => matches!(result, Ok(None)),
                };
                // A second record of an increment would count twice.
                if has_counted && !self.context.is_state_durable {
                    return Err(Exception::RepeatsIncrement);
                }
                dot = result?;
                dot.is_none()
            }
            (_, lattice::Update::Max(number) | lattice::Update::Min(number)) if keyspace.layout != Layout::Cell => {
                keyspace
                    .find_entry(target)
                    .is_some_and(|(_, entry)| keyspace.layout.has_reached(get_inline_number(entry.value), number))
            }
            _ => {
                let cell = keyspace.read_key(target);
                cell.value.contains_update(keyspace.get_type(), update.path.iter(), &lattice_update)
            }
        };
        if is_contained && self.context.is_state_durable {
            if self.context.is_baseline {
                self.acknowledge_baseline(update, &lattice_update, keyspace, target, true);
            }
            return Ok(());
        }
        // An increment of 0 changes no key.
        let is_changing_key = !matches!(lattice_update, lattice::Update::Increment { amount: 0, .. });
        if is_contained {
            self.admit_repetition(keyspace)?;
        } else if is_changing_key
            && (keyspace.definition.is_sealable
                || keyspace.definition.is_retiring
                || keyspace.is_seal_requested
                || keyspace.definition.seal_state != SealState::Open
                || self.context.memory_pressure != MemoryPressure::Normal)
        {
            self.admit_update(update, keyspace, &keyspace.read_key(target))?;
        }
        if !keyspace.triggers.is_empty() && !is_contained {
            self.check_race_order(update, &lattice_update, keyspace, target)?;
        }
        if self.context.is_baseline {
            self.acknowledge_baseline(update, &lattice_update, keyspace, target, false);
        }
        self.put_marks_once(keyspace, target.key.name);
        self.builder.put_update(keyspace, target.key.name, update.path, lattice_update, dot);
        if dot.is_some() {
            self.dots.consume_dot();
        }
        Ok(())
    }

    /// Acknowledges, for every group, the thresholds that `lattice_update` meets on an empty key. An outcome would hold
    /// for any key of a sealed keyspace.
    ///
    /// An update that enters the batch repeats acknowledgements that this replica has applied, because another replica
    /// may apply this batch before theirs.
    #[cold]
    fn acknowledge_baseline(
        &mut self,
        update: &Update<'_>,
        lattice_update: &lattice::Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
        is_contained: bool,
    ) {
        let mut cell = Cell::default();
        let _ = cell.value.apply_update(keyspace.get_type(), update.path.iter(), lattice_update);
        let decisions = &self.store.observers.decisions;
        for trigger in &keyspace.triggers {
            let is_fired = trigger.condition.as_threshold().is_some()
                && keyspace.meets_condition(trigger, target.key.name, &cell, decisions);
            for &group_index in &trigger.group_indexes {
                let state = self.store.observers.feeds.get_feed(group_index).get_event_state(target.key);
                let is_needed = if state == EventState::Acknowledged { !is_contained } else { is_fired };
                if is_needed {
                    let change = Change::FeedAck { group_index };
                    self.builder.put_record(keyspace.index, target.key.name, Path::ROOT, &change, None);
                }
            }
        }
    }

    #[inline(always)]
    fn check_home_region(&self, keyspace: &Keyspace) -> Result<(), Exception> {
        match (&keyspace.definition.home_region, keyspace.home_region) {
            (None, _) => Ok(()),
            (_, Some(region)) if region == self.context.region => Ok(()),
            (Some(name), Some(_)) if self.context.is_baseline => {
                let message = format!("import keyspace {:?} in its home region {name:?}", keyspace.definition.name);
                Err(CommandError::new_malformed(message).into())
            }
            (_, Some(region)) => Err(Exception::Forward(region)),
            (Some(name), None) => {
                Err(CommandError::new(ErrorCode::Refused, format!("home region {name:?} has no replicas")).into())
            }
        }
    }

    fn is_admitted(&self, keyspace: &Keyspace) -> bool {
        if keyspace.home_region.is_some() {
            self.context.is_admitted_regionally
        } else {
            self.context.is_admitted_globally
        }
    }

    #[inline(always)]
    fn check_race_order(
        &mut self,
        update: &Update<'_>,
        lattice_update: &lattice::Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), Exception> {
        let is_counted = match keyspace.home_region {
            Some(_) => self.context.is_counted_regionally,
            None => self.context.is_counted_globally,
        };
        let is_behind_token = keyspace.triggers.iter().any(|trigger| trigger.winner_count.is_some())
            && !(self.context.is_token_applied)(self.update_index, keyspace.home_region);
        let can_order = is_counted && !is_behind_token;
        if can_order && !self.store.has_race_backfills() {
            return Ok(());
        }
        let gains = self.builder.get_unapplied_gains();
        match self.store.admit_race_update(target, (update.path, lattice_update), can_order, gains) {
            Err(Exception::Deferred) if is_behind_token => Err(reject_update(
                ErrorCode::Refused,
                update.key,
                "would finish a race, and this replica is behind the session token: retry, or try another replica",
            )),
            result => result,
        }
    }

    /// Admits an update that the state contains. It changes a key only if the original is lost, and seals must then
    /// account for it.
    #[cold]
    fn admit_repetition(&mut self, keyspace: &Keyspace) -> Result<(), Exception> {
        if keyspace.definition.is_sealable {
            if !self.is_admitted(keyspace) {
                return Err(Exception::Deferred);
            }
            self.builder.mark_sealable();
        }
        Ok(())
    }

    fn is_growth_refused(&self, keyspace: &Keyspace) -> bool {
        !self.context.is_privileged
            && match self.context.memory_pressure {
                MemoryPressure::Normal => false,
                MemoryPressure::High => !keyspace.is_urgent(),
                MemoryPressure::Exhausted => true,
            }
    }

    #[cold]
    fn reject_growth(&self, update: &Update<'_>) -> Exception {
        let cause = self.store.get_eviction_error().map(|error| format!(", and nothing can move to disk: {error}"));
        let problem = format!("cannot grow: the memory limit is reached{}", cause.unwrap_or_default());
        reject_update(ErrorCode::Overloaded, update.key, &problem)
    }

    /// Applies the rules of sealing and the memory limit to an update that would change `cell`.
    fn admit_update(&mut self, update: &Update<'_>, keyspace: &Keyspace, cell: &Cell) -> Result<(), Exception> {
        let context = self.context;
        if keyspace.is_final(cell) {
            return Err(reject_late_update(update, keyspace, cell));
        }
        check_keyspace_writable(update, keyspace)?;
        // The seal can wait for hours, and a whole keyspace's updates must not be deferred meanwhile.
        if keyspace.definition.seal_state == SealState::Sealing
            && !(context.is_admitted_globally && self.store.accepts_replayed_updates(keyspace, cell))
        {
            return Err(reject_update(ErrorCode::Refused, update.key, "is in a keyspace that is being sealed"));
        }
        let is_admitted = self.is_admitted(keyspace);
        // Another origin may have accepted a copy of an update to a closed key, so only the final value can answer it.
        if keyspace.definition.is_sealable
            && (!is_admitted || cell.get_close_timestamp().is_some())
            && !(is_admitted && context.is_admitted_globally && self.store.accepts_replayed_updates(keyspace, cell))
        {
            return Err(match cell.get_close_timestamp().filter(|_| is_admitted) {
                Some(close_timestamp) => {
                    Exception::Late { close_timestamp, has_home_region: keyspace.home_region.is_some() }
                }
                None => Exception::Deferred,
            });
        }
        if self.is_growth_refused(keyspace) && is_allocating(update, keyspace.get_type(), cell) {
            return Err(self.reject_growth(update));
        }
        if keyspace.definition.is_sealable {
            self.builder.mark_sealable();
        }
        Ok(())
    }

    #[cold]
    fn prepare_seal(&mut self, update: &Update<'_>, keyspace: &Keyspace, target: &Target<'_>) -> Result<(), Exception> {
        if !keyspace.accepts_seal() {
            let problem = match keyspace.get_type() {
                LatticeType::Slots { .. } => {
                    "closes only when every slot is filled: use FILL, with a value for a forfeit"
                }
                _ => "is not in a sealable keyspace",
            };
            return Err(reject_update(ErrorCode::WrongType, update.key, problem));
        }
        self.check_home_region(keyspace)?;
        let cell = keyspace.read_key(target);
        if cell.get_close_timestamp().is_none() {
            self.admit_update(update, keyspace, &cell)?;
        } else if self.context.is_state_durable {
            return Ok(());
        } else {
            self.admit_repetition(keyspace)?;
        }
        self.put_marks_once(keyspace, target.key.name);
        self.builder.put_record(keyspace.index, target.key.name, update.path, &Change::Seal { timestamp: 0 }, None);
        Ok(())
    }

    /// A key that has a ruling gets no other one from this origin, which would have a later timestamp. The winner is logged
    /// again like any repeated update, with its own timestamp.
    #[cold]
    fn prepare_ruling(
        &mut self,
        update: &Update<'_>,
        ruling: Ruling<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), Exception> {
        if keyspace.definition.get_slot_count().is_none() {
            let problem = format!("has type {}, but RULE requires slots(n)", keyspace.get_type());
            return Err(reject_update(ErrorCode::WrongType, update.key, &problem));
        }
        self.check_home_region(keyspace)?;
        let cell = keyspace.read_key(target);
        keyspace.check_ruling(update.key, &cell, ruling)?;
        let decisions = &self.store.observers.decisions;
        let lowest_timestamp = decisions.find_ruling_timestamp(keyspace, target.key.name, &cell);
        let exception = match lowest_timestamp {
            None => {
                check_keyspace_writable(update, keyspace)?;
                if self.is_growth_refused(keyspace) && ruling.as_bytes().len() > MAX_SMALL_RULING_BYTES {
                    return Err(self.reject_growth(update));
                }
                Exception::AwaitsRuling
            }
            Some(_) if self.context.is_state_durable => return Err(Exception::AwaitsRuling),
            Some(timestamp) => match decisions.find_winning_ruling(keyspace, target.key.name, &cell) {
                Some(winner) if includes_ruling(winner, ruling) => Exception::RepeatsRuling,
                Some(_) => return Err(Exception::AwaitsRuling),
                None => {
                    let has_home_region = keyspace.home_region.is_some();
                    return Err(Exception::Late { close_timestamp: timestamp, has_home_region });
                }
            },
        };
        self.is_admitted(keyspace).then_some(()).ok_or(Exception::Deferred)?;
        let (timestamp, mut buffer) = (lowest_timestamp.unwrap_or(0), Vec::new());
        let ruling = decisions.extend_ruling(keyspace, target.key.name, &cell, ruling, &mut buffer);
        let change = Change::Proposal(Proposal { trigger_index: None, timestamp, content: ruling.as_bytes() });
        self.builder.mark_sealable();
        self.put_marks_once(keyspace, target.key.name);
        self.builder.put_record(keyspace.index, target.key.name, Path::ROOT, &change, None);
        Err(exception)
    }

    /// Accepts only the updates of `Store::read_moved_keys`. No key of the destination is final before all of them are
    /// applied, so they are not subject to its home region or to sealing.
    #[cold]
    fn prepare_copy(&mut self, update: &Update<'_>, keyspace: &Keyspace, target: &Target<'_>) -> Result<(), Exception> {
        let change = match update.operation {
            _ if !(self.context.is_privileged && keyspace.definition.is_receiving_keys()) => None,
            _ if !self.context.is_admitted_globally => return Err(Exception::Deferred),
            Operation::Join { payload } => Some(Change::Join { payload }),
            Operation::JoinProposal { payload } => Proposal::decode(&mut Reader::new(payload), 0).map(Change::Proposal),
            Operation::FeedAck { trigger, group } => (keyspace.triggers.iter().find(|own| own.name == trigger))
                .and_then(|trigger| self.store.schema.iter_groups(trigger).find(|own| own.name == group))
                .map(|group| Change::FeedAck { group_index: group.index }),
            _ => None,
        };
        let change = change.ok_or_else(|| keyspace.build_moving_error())?;
        self.builder.put_record(keyspace.index, target.key.name, Path::ROOT, &change, None);
        Ok(())
    }

    /// Fails if the key of `update` rejects the changes of a baseline, so that its event is not one that those fire.
    #[cold]
    fn check_baseline_key(
        &self,
        update: &Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), Exception> {
        self.check_home_region(keyspace)?;
        let cell = keyspace.read_key(target);
        let is_closed = cell.get_close_timestamp().is_some() || keyspace.definition.seal_state != SealState::Open;
        if keyspace.is_final(&cell) || (is_closed && !self.store.accepts_replayed_updates(keyspace, &cell)) {
            return Err(reject_update(
                ErrorCode::Sealed,
                update.key,
                "is closed, so no imported row can fire its event",
            ));
        }
        check_keyspace_writable(update, keyspace)?;
        // The rows can wait for the admission too, or be refused without it.
        if (keyspace.definition.is_sealable || self.store.has_open_race(keyspace)) && !self.is_admitted(keyspace) {
            return Err(Exception::Deferred);
        }
        Ok(())
    }

    /// An acknowledgement changes no value, so every region accepts it, whatever the keyspace's home and sealing.
    #[inline(never)]
    fn prepare_acknowledgement(
        &mut self,
        update: &Update<'_>,
        target: &Target<'_>,
        trigger_name: &str,
        group_name: &str,
    ) -> Result<(), Exception> {
        let may_be_inactive = self.context.is_privileged || self.context.is_baseline;
        let (group, keyspace) = self.store.find_group(trigger_name, group_name, may_be_inactive)?;
        let trigger = &self.store.schema.get_triggers()[group.trigger_index as usize];
        if keyspace.index != target.keyspace_index {
            let problem = format!("is not in keyspace {:?} of trigger {trigger_name:?}", keyspace.definition.name);
            return Err(reject_update(ErrorCode::Malformed, update.key, &problem));
        }
        match self.store.observers.feeds.get_feed(group.index).get_event_state(target.key) {
            // The updates that fire the event follow, and their batch must have the acknowledgement.
            EventState::Acknowledged if self.context.is_baseline => {}
            _ if self.context.is_baseline => self.check_baseline_key(update, keyspace, target)?,
            EventState::Acknowledged if self.context.is_state_durable => return Ok(()),
            EventState::Acknowledged | EventState::Pending => {}
            EventState::Absent => {
                // Maintenance may not have added the event yet.
                let cell = keyspace.read_key(target);
                let (decisions, name) = (&self.store.observers.decisions, target.key.name);
                // `schema seal` makes an unwritten key final, but fires no event for it.
                let is_met =
                    keyspace.find_entry(target).is_some() && keyspace.meets_condition(trigger, name, &cell, decisions);
                if !is_met || trigger.winner_count.is_some() && decisions.find_position(trigger, name).is_none() {
                    // Another replica may have delivered the event, so only one that cannot fire is rejected permanently.
                    let (code, problem) = if decisions.has_lost_race(trigger, name) {
                        (ErrorCode::Malformed, format!("is not among the first keys of trigger {trigger_name:?}"))
                    } else if !is_met && keyspace.is_condition_settled(trigger, &cell) {
                        (ErrorCode::Malformed, format!("is final and has not fired trigger {trigger_name:?}"))
                    } else {
                        (ErrorCode::Lagging, format!("has not fired trigger {trigger_name:?} at this replica"))
                    };
                    return Err(reject_update(code, update.key, &problem));
                }
            }
        }
        self.builder.put_record(
            keyspace.index,
            target.key.name,
            update.path,
            &Change::FeedAck { group_index: group.index },
            None,
        );
        Ok(())
    }
}

/// Returns whether `update` creates a key, a member or an event, rather than changing a number that exists. An
/// existing key counts as having two values in each slot, so that a started round can become final, and in conflict if
/// a slot is disputed.
fn is_allocating(update: &Update<'_>, lattice_type: &LatticeType, cell: &Cell) -> bool {
    match update.operation {
        Operation::Increment { .. } | Operation::Max(_) | Operation::Min(_) | Operation::Seal => {
            cell.value.get_path(lattice_type, update.path.iter()).is_bottom()
        }
        Operation::Fill { index, .. } | Operation::ConcurrentFill { index, .. } => {
            !matches!(&cell.value, lattice::Value::Slots(slots) if !slots.is_disputed(index))
        }
        _ => true,
    }
}
