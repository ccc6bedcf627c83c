//! Keeps the order of one request's updates to a key.
//!
//! Order matters only between an update that can close a key, or a `FEEDACK`, and the other updates to that key. The store
//! shows no effect of the request until its batch is applied, and some updates leave that batch for another origin.

use hashbrown::{HashMap, HashSet};
use latchdb_command::limits::MAX_AMOUNT;
use latchdb_command::{ErrorCode, Operation, PackedUpdates, Path};
use latchdb_lattice::{LatticeType, Value};

use crate::keyspace::{Keyspace, Target};
use crate::{Exception, WriterOwner};

/// Each blocked finisher is a gap in its writer's window, until it is logged. A window keeps those of a few requests.
const MAX_BLOCKED_FINISHER_COUNT: u32 = 1024;

/// The index of a keyspace, and a name.
type KeyId<'a> = (u32, &'a [u8]);

fn get_key_id<'a>(target: &Target<'a>) -> KeyId<'a> {
    (target.keyspace_index, target.key.name)
}

#[derive(Default)]
pub struct RequestOrder<'a> {
    /// The keys that an earlier update closes, or may close once it is validated.
    closing_keys: HashSet<KeyId<'a>>,
    /// The keys with an earlier `SEAL` that is in the batch or in the state. Another one has the same outcome.
    sealed_keys: HashSet<KeyId<'a>>,
    /// The keys with an earlier `SEAL` that goes to their home region.
    forwarded_seal_keys: HashSet<KeyId<'a>>,
    /// The keys with an earlier update that is validated later or elsewhere.
    postponed_keys: HashSet<KeyId<'a>>,
    /// The slots that are empty in the store and that the request fills, and their number for each key.
    added_slots: HashSet<(KeyId<'a>, u32)>,
    added_slot_counts: HashMap<KeyId<'a>, u32>,
}

/// The routes of some updates. See `DotValidator::find_route`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Routes {
    Single(Option<WriterOwner>),
    Multiple,
}

impl Routes {
    fn join_routes(&mut self, other: Routes) {
        if *self != other {
            *self = Routes::Multiple;
        }
    }
}

/// Orders the updates that finish keys of a race. Only those that take one route keep their order by themselves.
#[derive(Default)]
pub struct FinisherOrder<'a> {
    /// The sum of the amounts, and the routes, of each key's updates so far.
    keys: HashMap<KeyId<'a>, (u64, Routes)>,
    /// The paths of each key's updates so far that add a member to the stored value.
    added_member_paths: HashMap<KeyId<'a>, HashSet<Path<'a>>>,
    /// By keyspace index, the routes of the keys that these updates finish.
    finisher_routes: HashMap<u32, Routes>,
    blocked_count: u32,
}

impl<'a> FinisherOrder<'a> {
    /// Whether all further increments, and all updates that share a race with increments, have to wait. They then add no
    /// gap, and none of them overtakes another.
    #[inline]
    pub fn is_remainder_blocked(&self) -> bool {
        self.blocked_count >= MAX_BLOCKED_FINISHER_COUNT
    }

    /// Records an update, and returns whether it has to wait for earlier ones. `would_finish` tests a sum of increments.
    /// `missing_member_count` is the result of `Store::count_missing_members`.
    pub fn record_update(
        &mut self,
        (target, path): (&Target<'a>, Path<'a>),
        amount: u64,
        route: Option<WriterOwner>,
        missing_member_count: Option<i64>,
        would_finish: impl FnOnce(u64) -> bool,
    ) -> bool {
        let (total, routes) = self.keys.entry(get_key_id(target)).or_insert((0, Routes::Single(route)));
        *total = total.saturating_add(amount).min(MAX_AMOUNT);
        routes.join_routes(Routes::Single(route));
        let has_all_members = missing_member_count.is_some_and(|missing_count| {
            let paths = self.added_member_paths.entry(get_key_id(target)).or_default();
            paths.insert(path);
            paths.len() as i64 >= missing_count
        });
        if !has_all_members && !would_finish(*total) {
            return false;
        }
        let finisher_routes = self.finisher_routes.entry(target.keyspace_index).or_insert(*routes);
        finisher_routes.join_routes(*routes);
        let is_blocked = *finisher_routes == Routes::Multiple;
        self.blocked_count += u32::from(is_blocked);
        is_blocked
    }
}

/// Orders each `FEEDACK` whose event has not fired, or is not loaded, with the updates that could fire it.
pub struct AcknowledgementOrder<'a> {
    updates: &'a PackedUpdates,
    /// By key, the index of the first update that is no `FEEDACK`. It is built for the first undecided `FEEDACK`.
    first_change_indexes: Option<HashMap<&'a [u8], u32>>,
    /// The keys with an earlier `FEEDACK` that may be validated again.
    undecided_keys: HashSet<&'a [u8]>,
    /// The indexes of the keyspaces with an open race in which such a key's update is blocked.
    blocked_races: HashSet<u32>,
}

impl<'a> AcknowledgementOrder<'a> {
    pub fn new(updates: &'a PackedUpdates) -> AcknowledgementOrder<'a> {
        AcknowledgementOrder {
            updates,
            first_change_indexes: None,
            undecided_keys: HashSet::new(),
            blocked_races: HashSet::new(),
        }
    }

    /// Whether `operation` has to wait for the outcome of an earlier `FEEDACK` of `key`, or could overtake an update that
    /// does in a race.
    #[inline]
    pub fn is_blocked(
        &mut self,
        key: &[u8],
        target: &Target<'_>,
        operation: &Operation<'_>,
        has_open_race: impl FnOnce() -> bool,
    ) -> bool {
        if self.undecided_keys.is_empty() || matches!(operation, Operation::FeedAck { .. }) {
            return false;
        }
        let is_key_blocked = self.undecided_keys.contains(key);
        if is_key_blocked && has_open_race() {
            self.blocked_races.insert(target.keyspace_index);
        }
        is_key_blocked || self.blocked_races.contains(&target.keyspace_index)
    }

    /// Returns the exception of the `FEEDACK` at `index`, for which the validation has found `exception`.
    #[cold]
    pub fn order_exception(&mut self, index: u32, key: &'a [u8], exception: Exception) -> Exception {
        // An origin that is behind the sender of the request defers the update instead of replying `LAGGING`.
        if matches!(&exception, Exception::Rejected(error) if error.code != ErrorCode::Lagging) {
            return exception;
        }
        self.undecided_keys.insert(key);
        let first_change_indexes = self.first_change_indexes.get_or_insert_with(|| {
            let mut indexes = HashMap::new();
            for (update, index) in self.updates.iter().zip(0..) {
                if !matches!(update.operation, Operation::FeedAck { .. }) {
                    indexes.entry(update.key).or_insert(index);
                }
            }
            indexes
        });
        if first_change_indexes.get(key).is_some_and(|&first| first < index) { Exception::Blocked } else { exception }
    }
}

impl<'a> RequestOrder<'a> {
    /// Whether `operation` has to wait for the outcome of earlier updates.
    #[inline]
    pub fn is_blocked(&self, target: &Target<'a>, operation: &Operation<'_>) -> bool {
        let key = get_key_id(target);
        if *operation == Operation::Seal && self.sealed_keys.contains(&key) {
            return false;
        }
        !matches!(operation, Operation::ConcurrentFill { .. }) && self.closing_keys.contains(&key)
            || *operation == Operation::Seal && self.postponed_keys.contains(&key)
    }

    /// Blocks an increment that would reach the home region on another route than an earlier `SEAL`.
    #[inline]
    pub fn record_result(
        &mut self,
        keyspace: &Keyspace,
        target: &Target<'a>,
        operation: &Operation<'_>,
        result: &mut Result<(), Exception>,
    ) {
        let key = get_key_id(target);
        if matches!(result, Err(Exception::Undecided(_))) && self.forwarded_seal_keys.contains(&key) {
            *result = Err(Exception::Blocked);
        }
        match (*operation, &*result) {
            // The client retries it, and a later increment could be accepted at another origin meanwhile.
            (Operation::Seal, Err(Exception::Rejected(error))) if error.code.is_transient() => {
                _ = self.closing_keys.insert(key)
            }
            (_, Err(Exception::Rejected(_))) => {}
            // These updates go to the home region in one request, and keep their order there.
            (Operation::Seal, Err(Exception::Forward(_))) => _ = self.forwarded_seal_keys.insert(key),
            (_, Err(Exception::Forward(_))) if keyspace.home_region.is_some() => {}
            (Operation::Seal, Ok(())) => {
                self.closing_keys.insert(key);
                self.sealed_keys.insert(key);
            }
            (Operation::Seal | Operation::Rule(_), _) => _ = self.closing_keys.insert(key),
            // The fills of one key are all postponed for the same reason, so they stay together.
            (_, Err(_)) => _ = self.postponed_keys.insert(key),
            (Operation::Fill { index, .. } | Operation::ConcurrentFill { index, .. }, Ok(())) => {
                self.record_fill(keyspace, target, index);
            }
            _ => {}
        }
    }

    fn record_fill(&mut self, keyspace: &Keyspace, target: &Target<'a>, index: u32) {
        let LatticeType::Slots { slot_count } = *keyspace.get_type() else { return };
        let stored_count = match &keyspace.read_key(target).value {
            Value::Slots(slots) if slots.is_filled(index) => return,
            Value::Slots(slots) => slots.get_filled_count(),
            _ => 0,
        };
        let key = get_key_id(target);
        let added_count = self.added_slot_counts.entry(key).or_default();
        *added_count += u32::from(self.added_slots.insert((key, index)));
        if stored_count + *added_count == slot_count {
            self.closing_keys.insert(key);
        }
    }
}
