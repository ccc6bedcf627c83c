//! A naive reference: every answer is computed from the list of applied updates, without the lattice operations.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Answer, Condition, ErrorCode, FinalValue, Operation, Path, Query, Threshold, Timestamp};
use latchdb_lattice::LatticeType;
use latchdb_schema::{Schema, TriggerCondition};

use crate::harness::{Replica, TestUpdate, create_final_query};

/// The applied updates with the timestamps of their batches.
#[derive(Clone, Debug, Default)]
pub struct Model {
    pub updates: Vec<(TestUpdate, Timestamp)>,
    pub watermark: Timestamp,
}

fn is_effective(operation: &Operation<'_>) -> bool {
    !matches!(
        operation,
        Operation::Tally { amount: 0, .. }
            | Operation::Increment { amount: 0, .. }
            | Operation::Seal
            | Operation::FeedAck { .. }
    )
}

fn get_number(value: &FinalValue) -> Option<i64> {
    match value {
        FinalValue::Empty => None,
        FinalValue::Integer(number) => Some(*number),
        FinalValue::List(members) => Some(members.len() as i64),
        FinalValue::Entries(entries) => Some(entries.len() as i64),
    }
}

impl Model {
    fn iter_updates<'a>(&'a self, key: &'a str) -> impl Iterator<Item = &'a (TestUpdate, Timestamp)> + Clone {
        self.updates.iter().filter(move |(update, _)| update.key == key.as_bytes())
    }

    /// Returns each filled slot's values, and its earliest timestamp.
    fn collect_slots(&self, key: &str) -> BTreeMap<u32, (BTreeSet<Vec<u8>>, Timestamp)> {
        let mut slots = BTreeMap::new();
        for (update, timestamp) in self.iter_updates(key) {
            if let Operation::Fill { index, value } = update.operation {
                let slot = slots.entry(index).or_insert((BTreeSet::new(), *timestamp));
                slot.0.insert(value.to_vec());
                slot.1 = slot.1.min(*timestamp);
            }
        }
        slots
    }

    fn is_final(&self, key: &str, lattice_type: &LatticeType) -> bool {
        let close_timestamp = match *lattice_type {
            LatticeType::Slots { slot_count } => {
                let slots = self.collect_slots(key);
                slots.values().map(|slot| slot.1).max().filter(|_| slots.len() == slot_count as usize)
            }
            _ => self.iter_updates(key).filter(|entry| entry.0.operation == Operation::Seal).map(|entry| entry.1).min(),
        };
        close_timestamp.is_some_and(|timestamp| timestamp <= self.watermark)
    }

    fn has_conflict(&self, key: &str) -> bool {
        self.collect_slots(key).values().any(|slot| slot.0.len() > 1)
    }

    fn compute_value(&self, key: &str, path: &[Vec<u8>], lattice_type: &LatticeType) -> FinalValue {
        let updates = self.iter_updates(key).map(|entry| &entry.0);
        let updates = updates.filter(|update| update.path.starts_with(path) && is_effective(&update.operation));
        let compute_child = |member: &[u8], child_type| {
            (member.to_vec(), self.compute_value(key, &[path, &[member.to_vec()]].concat(), child_type))
        };
        // The largest number for each event ID, dot or member.
        let mut numbers = BTreeMap::<Vec<u8>, i64>::new();
        for update in updates {
            let (name, number) = match update.operation {
                _ if update.path.len() > path.len() => (update.path[path.len()].clone(), 0),
                Operation::Tally { event_id, amount } => (event_id.to_vec(), amount as i64),
                Operation::Increment { amount, dot } => (format!("{dot:?}").into_bytes(), amount as i64),
                Operation::Max(number) | Operation::Min(number) => (number.to_string().into_bytes(), number),
                Operation::Add { member } => (member.to_vec(), 0),
                Operation::Score { member, score } => (member.to_vec(), score),
                _ => continue,
            };
            numbers.entry(name).and_modify(|old| *old = number.max(*old)).or_insert(number);
        }
        let total = numbers.values().fold(0, |total: i64, &amount| total.saturating_add(amount));
        let rank_entries = |mut entries: Vec<(Vec<u8>, FinalValue)>, limit: usize| {
            entries.sort_by_key(|entry| Reverse(get_number(&entry.1)));
            FinalValue::Entries(entries.into_iter().take(limit).collect())
        };
        match lattice_type {
            LatticeType::Counter => FinalValue::Integer(total),
            LatticeType::Tally { cap } => FinalValue::Integer(total.min(cap.map_or(i64::MAX, |cap| cap as i64))),
            LatticeType::Max => numbers.into_values().max().map_or(FinalValue::Empty, FinalValue::Integer),
            LatticeType::Min => numbers.into_values().min().map_or(FinalValue::Empty, FinalValue::Integer),
            LatticeType::Set => FinalValue::List(numbers.into_keys().collect()),
            LatticeType::Slots { .. } => {
                FinalValue::List(self.collect_slots(key).into_values().flat_map(|slot| slot.0).collect())
            }
            LatticeType::Top { capacity } => rank_entries(
                numbers.into_iter().map(|(member, score)| (member, FinalValue::Integer(score))).collect(),
                *capacity as usize,
            ),
            LatticeType::Map(element) => {
                let entries = numbers.keys().map(|member| compute_child(member, element)).collect();
                if **element == LatticeType::Max {
                    rank_entries(entries, usize::MAX)
                } else {
                    FinalValue::Entries(entries)
                }
            }
            LatticeType::Record(fields) => FinalValue::Entries(
                fields.iter().map(|field| compute_child(field.name.as_bytes(), &field.lattice_type)).collect(),
            ),
        }
    }

    /// Checks the thresholds on both sides of the value at `path`, and of every value below it.
    fn check_thresholds(
        &self,
        replica: &mut Replica,
        key: &str,
        path: &[Vec<u8>],
        lattice_type: &LatticeType,
        is_final: bool,
    ) {
        let value = self.compute_value(key, path, lattice_type);
        let mut check_threshold = |threshold, is_met| {
            let mut buffer = Vec::new();
            let condition =
                Condition::Threshold { key: key.as_bytes(), path: Path::pack(path, &mut buffer), threshold };
            let expected = if is_met {
                Ok(Answer::Yes)
            } else if is_final {
                Err(ErrorCode::Never)
            } else {
                Ok(Answer::Pending)
            };
            assert_eq!(replica.run_query(&Query::Condition(condition)), expected, "{key} {path:?} {threshold:?}");
        };
        match (lattice_type, get_number(&value)) {
            (LatticeType::Slots { .. } | LatticeType::Top { .. } | LatticeType::Record(_), _) => {}
            (LatticeType::Min, None) => check_threshold(Threshold::AtMost(i64::MAX), false),
            (_, None) => check_threshold(Threshold::AtLeast(i64::MIN), false),
            (LatticeType::Min, Some(number)) => {
                check_threshold(Threshold::AtMost(number), true);
                number.checked_sub(1).into_iter().for_each(|bound| check_threshold(Threshold::AtMost(bound), false));
            }
            (_, Some(number)) => {
                check_threshold(Threshold::AtLeast(number), true);
                if number < i64::MAX && *lattice_type != (LatticeType::Tally { cap: Some(number as u64) }) {
                    check_threshold(Threshold::AtLeast(number + 1), false);
                }
            }
        }
        if let (FinalValue::Entries(entries), LatticeType::Map(_) | LatticeType::Record(_)) = (&value, lattice_type) {
            for (member, _) in entries {
                let child_type = lattice_type.resolve_path([member.as_slice()]).unwrap();
                self.check_thresholds(
                    replica,
                    key,
                    &[path, std::slice::from_ref(member)].concat(),
                    child_type,
                    is_final,
                );
            }
        }
    }

    fn check_feeds(&self, replica: &mut Replica, schema: &Schema, names: &[&str]) {
        for group in schema.get_groups() {
            let trigger = &schema.get_triggers()[group.trigger_index as usize];
            let keyspace = &schema.get_keyspaces()[trigger.keyspace_index as usize];
            let path: Vec<Vec<u8>> = trigger.iter_path().map(<[u8]>::to_vec).collect();
            let path_type = keyspace.lattice_type.resolve_path(trigger.iter_path()).unwrap();
            let acknowledgement = Operation::FeedAck { trigger: &trigger.name, group: &group.name };
            let is_pending = |key: &String| {
                let has_fired = match trigger.condition {
                    TriggerCondition::AtLeast(bound) => {
                        get_number(&self.compute_value(key, &path, path_type)) >= Some(bound)
                    }
                    TriggerCondition::Sealed => self.is_final(key, path_type) && !self.has_conflict(key),
                    TriggerCondition::Conflict => self.is_final(key, path_type) && self.has_conflict(key),
                    _ => unreachable!("the schema has no other condition"),
                };
                has_fired && self.iter_updates(key).all(|entry| entry.0.operation != acknowledgement)
            };
            let mut expected: Vec<_> =
                names.iter().map(|name| format!("{}:{name}", keyspace.name)).filter(is_pending).collect();
            expected.sort();
            assert_eq!(replica.read_feed(&trigger.name, &group.name), expected, "{}/{}", trigger.name, group.name);
        }
    }

    /// Checks every key with one of `names` in every keyspace, every feed, and the key count.
    pub fn check_replica(&self, replica: &mut Replica, names: &[&str]) {
        let schema = replica.get_schema().clone();
        for (keyspace, name) in
            schema.get_keyspaces().iter().flat_map(|keyspace| names.iter().map(move |name| (keyspace, name)))
        {
            let (key, lattice_type) = (format!("{}:{name}", keyspace.name), &keyspace.lattice_type);
            let is_final = self.is_final(&key, lattice_type);
            self.check_thresholds(replica, &key, &[], lattice_type, is_final);
            let expected = match (keyspace.is_sealable, is_final) {
                (false, _) => Err(ErrorCode::WrongType),
                (_, false) => Ok(Answer::Pending),
                _ if self.has_conflict(&key) => Err(ErrorCode::Conflict),
                _ => Ok(Answer::Final(self.compute_value(&key, &[], lattice_type))),
            };
            assert_eq!(replica.run_query(&create_final_query(&key)), expected, "{key}");
            if let LatticeType::Slots { .. } = lattice_type {
                let expected = Answer::Filled(self.collect_slots(&key).into_keys().collect());
                assert_eq!(replica.run_query(&Query::Filled { key: key.as_bytes() }), Ok(expected), "{key}");
            }
        }
        self.check_feeds(replica, &schema, names);
        let updates = self.updates.iter().map(|entry| &entry.0);
        let writes = updates.filter(|update| is_effective(&update.operation) || update.operation == Operation::Seal);
        let keys: BTreeSet<_> = writes.map(|update| &update.key).collect();
        assert_eq!(replica.get_statistics().key_count, keys.len() as u64);
    }
}
