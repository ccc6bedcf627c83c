//! The stages that validate one update, and their order.

use latchdb_command::{Dot, ErrorCode, Operation, ReasonCode, Ruling, Update};
use latchdb_lattice as lattice;
use latchdb_schema::SealState;

use super::Preparation;
use super::outcome::{ValidationOutcome, refuse_update, reject_update};
use super::seals::check_redundant_seal;
use crate::deduplication::writers::compute_fingerprint;
use crate::finality::keyspace_close::CLOSE_KEY_PREFIX;
use crate::keyspace::{Keyspace, Layout, SPANNING_CATALOG_PREFIX, Target, get_inline_number};
use crate::store::convert_type_error;

/// An operation, classified by the record that it needs.
enum ConvertedOperation<'a> {
    Lattice(lattice::Update<'a>),
    Seal,
    /// A `SEAL` in a sealed keyspace, which needs no record.
    RedundantSeal,
    Rule(Ruling<'a>),
    SpanningCatalogFill(&'a [u8]),
    KeyspaceClose,
    FeedAck {
        trigger: &'a str,
        group: &'a str,
    },
}

struct Containment {
    /// Whether the state contains the update.
    is_contained: bool,
    /// The dot under which a new increment is logged. It can be that of an alias of the client's writer.
    logged_dot: Option<Dot>,
}

impl<'a> Preparation<'a> {
    /// Returns `Ok` if the update is contained in the state or was added to the batch.
    ///
    /// The first stage that fails determines the reply. The stages have this order:
    ///
    /// 1. **Move.** A copy is exempt from all later rules, and any other update is refused even if it is contained.
    ///    So is a client's update of a derived keyspace.
    /// 2. **Baseline memory** precedes conversion, which separates the acknowledgements from their rows. An acknowledgement
    ///    that is accepted without its row would suppress an event that a later update fires.
    /// 3. **Conversion.** An operation that is not a lattice update continues in its own function.
    /// 4. **Type** precedes routing, so that an invalid update is rejected without its home region. It precedes containment,
    ///    which assumes the type, and can add a writer's registration to the batch.
    /// 5. **Routing** precedes containment, because the dots and the `OriginContext` of the home region decide the reply.
    ///    If a sealed keyspace has lost that region, its final value decides it.
    /// 6. **Containment** precedes admission, so that the retry of an applied update succeeds after a seal or at the memory
    ///    limit. `SEALED` would tell the client that it has not counted.
    /// 7. **Admission** precedes race order, so that an update of a final key is rejected instead of deferred.
    /// 8. **Race order** is the last stage that can fail, because it adds the gain and the claims of the update to the batch.
    /// 9. **Append** consumes the dot, so an increment that fails earlier can be retried with the same one.
    ///
    /// A new stage needs its condition in `needs_containment` if it exempts contained updates, and in `has_plain_numbers`.
    #[inline(always)]
    pub(super) fn prepare_update(&mut self, update: &Update<'a>, target: &Target<'a>) -> Result<(), ValidationOutcome> {
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        if self.is_closed_by_move(keyspace) {
            return self.prepare_copy(update, keyspace, target);
        }
        self.check_rule_permissions(update, keyspace)?;
        self.check_baseline_memory(keyspace)?;
        let mut lattice_update = match self.convert_operation(update, keyspace)? {
            ConvertedOperation::Lattice(lattice_update) => lattice_update,
            ConvertedOperation::Seal => return self.prepare_seal(update, keyspace, target),
            ConvertedOperation::RedundantSeal => return check_redundant_seal(update, keyspace, target),
            ConvertedOperation::Rule(ruling) => return self.prepare_ruling(update, ruling, keyspace, target),
            ConvertedOperation::SpanningCatalogFill(value) => {
                return self.prepare_spanning_catalog_fill(update, value, keyspace, target);
            }
            ConvertedOperation::KeyspaceClose => return self.prepare_keyspace_close(update, keyspace, target),
            ConvertedOperation::FeedAck { trigger, group } => {
                return self.prepare_acknowledgement(update, target, trigger, self.resolve_group_name(trigger, group));
            }
        };
        check_update_type(update, &lattice_update, keyspace)?;
        let is_sealed_without_home = self.is_sealed_without_home(keyspace);
        if !is_sealed_without_home {
            self.route_update(update, keyspace, target)?;
        }
        let mut is_rekeying = false;
        if self.store.has_two_event_hashes(keyspace)
            && let (Operation::Tally { event_id, .. }, lattice::Update::Tally { event_hash, .. }) =
                (update.operation, &mut lattice_update)
        {
            let cell = keyspace.read_key(target);
            let tally = cell.value.get_path(keyspace.get_type(), update.path.iter());
            *event_hash = self.store.select_event_hash(keyspace, tally, event_id);
            is_rekeying = self.store.is_rekeying() && !self.store.is_replaying_unkeyed_events();
        }
        if is_sealed_without_home {
            self.check_final_containment(update, &lattice_update, keyspace, target)?;
            if self.context.is_baseline {
                self.acknowledge_baseline(update, &lattice_update, keyspace, target, true);
            }
            return Ok(());
        }
        let Containment { is_contained, logged_dot } =
            self.find_containment(update, &lattice_update, keyspace, target)?;
        if is_contained && self.finishers.is_enabled_for(keyspace) {
            self.check_repeated_rank(keyspace, target)?;
            self.order_repetition(update, keyspace);
        }
        if is_contained && self.context.is_state_durable {
            if self.context.is_baseline {
                self.acknowledge_baseline(update, &lattice_update, keyspace, target, true);
            }
            return Ok(());
        }
        if is_rekeying {
            return Err(ValidationOutcome::Deferred);
        }
        if is_contained {
            self.admit_repetition(keyspace)?;
        } else {
            self.check_rule_inputs(update, keyspace)?;
            self.admit_new_update(update, &lattice_update, keyspace, target)?;
            if self.context.may_lack_race.is_some_and(|test| test(self.update_index, &keyspace.definition.name)) {
                let message = "key may finish a new race, and this replica is behind the session token: retry, or try another replica";
                return Err(refuse_update(ReasonCode::Lagging, message));
            }
            // A race is added to a spanning keyspace once every admitted spanning stream has its proposal.
            if (self.context.may_lack_proposal
                || self.store.keyspaces.proposed_races.contains(&keyspace.definition.name))
                && keyspace.definition.is_spanning()
            {
                return Err(ValidationOutcome::Deferred);
            }
            if !keyspace.triggers.is_empty() {
                self.check_race_order(update, &lattice_update, keyspace, target)?;
                if self.finishers.is_enabled_for(keyspace) {
                    self.order_local_update((update, &lattice_update), keyspace, target)?;
                }
            }
        }
        self.append_update(update, &lattice_update, logged_dot, keyspace, target);
        Ok(())
    }

    /// Returns `None` unless `update` is a valid change of a value.
    pub(super) fn find_lattice_update(&self, update: &Update<'a>, keyspace: &Keyspace) -> Option<lattice::Update<'a>> {
        let Ok(ConvertedOperation::Lattice(lattice_update)) = self.convert_operation(update, keyspace) else {
            return None;
        };
        check_update_type(update, &lattice_update, keyspace).ok().map(|()| lattice_update)
    }

    #[inline(always)]
    fn convert_operation(
        &self,
        update: &Update<'a>,
        keyspace: &Keyspace,
    ) -> Result<ConvertedOperation<'a>, ValidationOutcome> {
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
            Operation::Increment { amount, .. } => lattice::Update::Increment { column: self.context.region.0, amount },
            Operation::Max(number) => lattice::Update::Max(number),
            Operation::Min(number) => lattice::Update::Min(number),
            Operation::Add { member } => lattice::Update::Add { member },
            Operation::Score { member, score } => lattice::Update::Score { member, score },
            Operation::Fill { value, .. }
                if self.context.is_privileged && update.key.starts_with(SPANNING_CATALOG_PREFIX.as_bytes()) =>
            {
                return Ok(ConvertedOperation::SpanningCatalogFill(value));
            }
            Operation::Fill { .. }
                if self.context.is_privileged && update.key.starts_with(CLOSE_KEY_PREFIX.as_bytes()) =>
            {
                return Ok(ConvertedOperation::KeyspaceClose);
            }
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
                return Ok(ConvertedOperation::RedundantSeal);
            }
            Operation::Seal => match keyspace.definition.get_slot_count() {
                Some(index) if keyspace.definition.requires_seal => {
                    lattice::Update::Fill { index, value: &[], timestamp: 0 }
                }
                _ => return Ok(ConvertedOperation::Seal),
            },
            Operation::Rule(ruling) => return Ok(ConvertedOperation::Rule(ruling)),
            Operation::FeedAck { trigger, group } => {
                return Ok(ConvertedOperation::FeedAck { trigger, group });
            }
        };
        Ok(ConvertedOperation::Lattice(lattice_update))
    }

    /// Looks up an increment by its dot, and any other update in the value of its key, if the result can matter.
    #[inline(always)]
    fn find_containment(
        &mut self,
        update: &Update<'_>,
        lattice_update: &lattice::Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<Containment, ValidationOutcome> {
        let is_contained = match update.operation {
            Operation::Increment { amount, dot } => {
                let fingerprint = || compute_fingerprint(target, update.path, amount);
                let result = self.dots.validate_dot(dot, keyspace, fingerprint, self.builder);
                let has_counted = match &result {
                    Err(ValidationOutcome::Rejected(error)) => error.code == ErrorCode::Duplicate,
                    result => matches!(result, Ok(None)),
                };
                // A second record of an increment would count twice.
                if has_counted && !self.context.is_state_durable {
                    return Err(ValidationOutcome::RepeatsIncrement);
                }
                let logged_dot = result?;
                return Ok(Containment { is_contained: logged_dot.is_none(), logged_dot });
            }
            _ if !self.needs_containment(keyspace) => false,
            Operation::Max(number) | Operation::Min(number) if keyspace.layout != Layout::Cell => keyspace
                .find_entry(target)
                .is_some_and(|(_, entry)| keyspace.layout.has_reached(get_inline_number(entry.value), number)),
            _ => {
                let cell = keyspace.read_key(target);
                cell.value.contains_update(keyspace.get_type(), update.path.iter(), lattice_update)
            }
        };
        Ok(Containment { is_contained, logged_dot: None })
    }

    /// Adds the update to the batch, after the acknowledgements and marks that must be in the same batch.
    #[inline(always)]
    fn append_update(
        &mut self,
        update: &Update<'_>,
        lattice_update: &lattice::Update<'_>,
        logged_dot: Option<Dot>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) {
        if self.context.is_baseline {
            self.acknowledge_baseline(update, lattice_update, keyspace, target, false);
        }
        self.put_marks_once(keyspace, target.key.name);
        self.builder.put_update(keyspace, target.key.name, update.path, *lattice_update, logged_dot);
        if logged_dot.is_some() {
            self.dots.consume_dot();
        }
    }
}

#[inline(always)]
fn check_update_type(
    update: &Update<'_>,
    lattice_update: &lattice::Update<'_>,
    keyspace: &Keyspace,
) -> Result<(), ValidationOutcome> {
    let result = keyspace.get_type().check_update(update.path.iter(), lattice_update);
    result.map_err(|error| reject_update_type(update, *lattice_update, keyspace, error))
}

/// Prefers the error of the declared type, which lacks the slot that `requires_seal` adds.
#[cold]
fn reject_update_type(
    update: &Update<'_>,
    lattice_update: lattice::Update<'_>,
    keyspace: &Keyspace,
    error: lattice::TypeError,
) -> ValidationOutcome {
    let declared_result = keyspace.definition.get_declared_type().check_update(update.path.iter(), &lattice_update);
    convert_type_error(declared_result.err().unwrap_or(error)).into()
}

#[cold]
fn reject_amount(key: &[u8], amount: u64, max_amount: u64) -> ValidationOutcome {
    let problem = format!("has max_amount = {max_amount}, and the amount of this event is {amount}");
    reject_update(ErrorCode::Malformed, key, &problem)
}
