//! Finds the events that several rows of one key fire together: member counts, and the outcomes of rounds.
//!
//! An origin acknowledges only the events that a single update of a baseline fires. So the rows of such a key are joined
//! here, and each request that has one of them starts with the acknowledgements.

use std::collections::HashMap;

use anyhow::bail;
use latchdb_command::{Operation, Update, get_keyspace, quote_bytes};
use latchdb_lattice::{self as lattice, LatticeType, Value};
use latchdb_schema::{Keyspace, Schema, Trigger, TriggerCondition};
use xxhash_rust::xxh3::xxh3_64;

pub struct JointEvents<'a> {
    schema: &'a Schema,
    /// The join of the rows of each key whose keyspace has a trigger that `needs_several_rows`.
    values: HashMap<Vec<u8>, Value>,
}

fn needs_several_rows(keyspace: &Keyspace, trigger: &Trigger) -> bool {
    let target_type = keyspace.lattice_type.resolve_path(trigger.iter_path());
    matches!(
        (target_type, &trigger.condition),
        (Ok(LatticeType::Set | LatticeType::Map(_)), TriggerCondition::AtLeast(2..))
            | (Ok(LatticeType::Slots { .. }), _)
    )
}

/// Whether a key that has only `value` fires `trigger`, without a `SEAL` or a ruling.
fn is_fired(keyspace: &Keyspace, trigger: &Trigger, value: &Value) -> bool {
    let root_type = &keyspace.lattice_type;
    if let Some(threshold) = trigger.condition.as_threshold() {
        let target = value.get_path(root_type, trigger.iter_path());
        return (root_type.resolve_path(trigger.iter_path()))
            .is_ok_and(|target_type| target.meets_threshold(target_type, &threshold));
    }
    let (Value::Slots(slots), LatticeType::Slots { slot_count }) = (value, root_type) else { return false };
    let is_full = slots.get_filled_count() == *slot_count;
    match trigger.condition {
        TriggerCondition::Disputed => slots.has_conflict(),
        TriggerCondition::Conflict => is_full && slots.has_conflict(),
        _ => is_full && !slots.has_conflict(),
    }
}

impl<'a> JointEvents<'a> {
    pub fn new(schema: &'a Schema) -> JointEvents<'a> {
        JointEvents { schema, values: HashMap::new() }
    }

    fn get_keyspace(&self, key: &[u8]) -> &'a Keyspace {
        self.schema.find_keyspace(get_keyspace(key)).expect("the row is validated")
    }

    fn iter_triggers(&self, keyspace: &'a Keyspace) -> impl Iterator<Item = &'a Trigger> + use<'a> {
        self.schema.iter_triggers(keyspace).filter(|trigger| needs_several_rows(keyspace, trigger))
    }

    /// Call it for every update of the file, before `list_acknowledgements`.
    pub fn record_update(&mut self, update: &Update<'_>) -> anyhow::Result<()> {
        let keyspace = self.get_keyspace(update.key);
        if self.iter_triggers(keyspace).next().is_none() {
            return Ok(());
        }
        let lattice_update = match update.operation {
            Operation::Tally { event_id, amount } => lattice::Update::Tally { event_hash: xxh3_64(event_id), amount },
            Operation::Max(number) => lattice::Update::Max(number),
            Operation::Min(number) => lattice::Update::Min(number),
            Operation::Add { member } => lattice::Update::Add { member },
            Operation::Score { member, score } => lattice::Update::Score { member, score },
            Operation::Fill { index, value } => lattice::Update::Fill { index, value, timestamp: 1 },
            operation => unreachable!("no row converts to {operation:?}"),
        };
        let value = self.values.entry(update.key.to_vec()).or_default();
        value.apply_update(&keyspace.lattice_type, update.path.iter(), &lattice_update)?;
        Ok(())
    }

    /// Fails if a round of the file fires `decided`. A rival value in the cluster would make that the event of a ruling,
    /// which an acknowledgement in advance would discard.
    pub fn validate_acknowledgements(&self) -> anyhow::Result<()> {
        for (key, value) in &self.values {
            let keyspace = self.get_keyspace(key);
            let mut triggers =
                self.iter_triggers(keyspace).filter(|trigger| trigger.condition == TriggerCondition::Decided);
            if let Some(Trigger { name, .. }) = triggers.find(|trigger| is_fired(keyspace, trigger, value)) {
                bail!(
                    "--acknowledge-events does not cover trigger {name:?} of key {}, which a later ruling can fire too: \
                     import into a keyspace without it, and add it with `schema apply --no-backfill`. That discards the \
                     event of every final round, so applications must not write to the keyspace before",
                    quote_bytes(key)
                );
            }
        }
        Ok(())
    }

    /// Returns the `FEEDACK` of every group for each event that the rows of `key` fire together.
    pub fn list_acknowledgements(&self, key: &[u8]) -> Vec<Operation<'a>> {
        let Some(value) = self.values.get(key) else { return Vec::new() };
        let (schema, keyspace) = (self.schema, self.get_keyspace(key));
        (self.iter_triggers(keyspace).filter(|trigger| is_fired(keyspace, trigger, value)))
            .flat_map(|trigger| {
                schema
                    .iter_groups(trigger)
                    .map(|group| Operation::FeedAck { trigger: &trigger.name, group: &group.name })
            })
            .collect()
    }
}
