//! What clients may send to the sources and the targets of rules.

use latchdb_command::{ErrorCode, Operation, ReasonCode, Update, get_keyspace};
use latchdb_schema::{RuleWrites, Trigger};

use super::Preparation;
use super::outcome::{ValidationOutcome, refuse_update, reject_update};
use crate::feed::EventState;
use crate::keyspace::{Keyspace, Target};
use crate::query::RenderError;

impl<'a> Preparation<'a> {
    /// Rejects what only a rule may do. It also rejects a ruling that a rule could not render.
    #[inline(always)]
    pub(super) fn check_rule_permissions(
        &self,
        update: &Update<'_>,
        keyspace: &Keyspace,
    ) -> Result<(), ValidationOutcome> {
        let definition = &keyspace.definition;
        let is_concerned =
            definition.is_derived | definition.has_rules | (definition.rule_writes == RuleWrites::Possible);
        if is_concerned && !self.context.is_rule { self.check_client_update(update, keyspace) } else { Ok(()) }
    }

    #[inline(never)]
    fn check_client_update(&self, update: &Update<'_>, keyspace: &Keyspace) -> Result<(), ValidationOutcome> {
        let definition = &keyspace.definition;
        let has_rule = || self.store.schema.iter_triggers(definition).any(|trigger| trigger.rule.is_some());
        let (code, problem) = match update.operation {
            _ if self.context.is_privileged => return Ok(()),
            _ if self.context.is_baseline && has_rule() => (
                ErrorCode::Malformed,
                "feeds a rule, whose events cannot be skipped: import with --deliver-events, and add the groups of its \
                 targets afterwards, with --no-backfill",
            ),
            Operation::FeedAck { .. } => return Ok(()),
            Operation::Rule(_) => return self.check_rule_inputs(update, keyspace),
            _ if definition.is_derived => {
                (ErrorCode::WrongType, "is derived, so only rules can change it: update the source of its rule instead")
            }
            // The `SEAL` of a round waits for its slots.
            Operation::Seal
                if definition.rule_writes == RuleWrites::Possible && definition.get_slot_count().is_none() =>
            {
                (
                    ErrorCode::Malformed,
                    "cannot be sealed while a rule can write to it: first seal the source of that rule",
                )
            }
            _ => return Ok(()),
        };
        Err(reject_update(code, update.key, problem))
    }

    /// A rule takes `RETIRED` for the end of its target. After a move, it must instead repeat the update at the destination.
    #[cold]
    pub(super) fn reject_invalid_key(&self, key: &[u8]) -> ValidationOutcome {
        let keyspace = self.store.schema.find_keyspace(get_keyspace(key));
        if self.context.is_rule && keyspace.is_some_and(|keyspace| keyspace.moved_to.is_some()) {
            return refuse_update(ReasonCode::KeyspaceUnavailable, "key is in a keyspace that has moved");
        }
        self.store.keyspaces.reject_key(key, self.context.is_privileged).into()
    }

    /// Rejects a new update from which a rule could not render its own. Those of a rule were checked with its source.
    #[inline(always)]
    pub(super) fn check_rule_inputs(&self, update: &Update<'_>, keyspace: &Keyspace) -> Result<(), ValidationOutcome> {
        if !keyspace.definition.has_rules || self.context.is_rule {
            return Ok(());
        }
        (self.store.schema.check_rule_inputs(update, &keyspace.definition))
            .map_err(|error| reject_update(ErrorCode::Malformed, update.key, &format!("does not fit {error:#}")))
    }

    /// Returns the group that an acknowledgement for `group_name` concerns. Each restore or loss replaces the group of a rule by
    /// one with a new name, so a client's `$rule` is an alias of the current group.
    #[inline(always)]
    pub(super) fn resolve_group_name(&self, trigger_name: &str, group_name: &'a str) -> &'a str {
        if self.context.is_rule || group_name != "$rule" {
            return group_name;
        }
        let schema = &self.store.schema;
        let trigger = schema.find_trigger(trigger_name);
        trigger.and_then(|trigger| schema.find_rule_group(trigger)).map_or(group_name, |group| &group.name)
    }

    /// A client may acknowledge an event for a built-in group only if the rule never can.
    #[cold]
    pub(super) fn check_event_invalid(
        &self,
        update: &Update<'_>,
        target: &Target<'_>,
        trigger: &Trigger,
        group_index: u32,
    ) -> Result<(), ValidationOutcome> {
        let (code, problem) = match self.store.observers.feeds.get_feed(group_index).get_event_state(target.key) {
            EventState::Absent => (ErrorCode::Malformed, "has no event that its rule has failed to render"),
            _ => match self.store.render_rule_event(trigger, target.key.name, |_| {}) {
                Err(RenderError::Invalid(_)) => return Ok(()),
                Err(RenderError::Unavailable) => (ErrorCode::Lagging, "is not loaded or not final at this replica"),
                Ok(()) => {
                    (ErrorCode::Malformed, "fits the updates of its trigger, so only the rule can acknowledge it")
                }
            },
        };
        Err(reject_update(code, update.key, problem))
    }
}
