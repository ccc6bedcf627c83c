//! The `SEAL` that a cluster logs by itself in a keyspace with `seal_after`.

use std::collections::BTreeMap;

use crate::Schema;
use crate::history::{Event, Operation, Outcome, Update};
use crate::record::Record;
use crate::schema::Type;

/// Returns a `SEAL` with an unknown outcome for each round that can be full, and the record of the fill that it follows. It begins
/// at the earliest time at which the appeal window can have ended, so an earlier final answer violates `pending_until_closed`.
pub(super) fn list_implied_seals<'a>(schema: &Schema, records: &[Record<'a>]) -> Vec<(Event, Record<'a>)> {
    let mut first_fills = BTreeMap::<&str, BTreeMap<u32, Record<'a>>>::new();
    for &record in records {
        if let Event::Update(Update { key, operation: Operation::Fill { index, .. }, outcome, .. }) = record.event
            && !matches!(outcome, Outcome::Refused(_))
            && schema.find_keyspace_of(key).is_some_and(|keyspace| keyspace.seal_after_us.is_some())
        {
            let first = first_fills.entry(key).or_default().entry(*index).or_insert(record);
            *first = std::cmp::min_by_key(*first, record, Record::get_start_us);
        }
    }
    let build_seal = |(key, fills): (&str, BTreeMap<u32, Record<'a>>)| {
        let keyspace = schema.find_keyspace_of(key)?;
        let Type::Slots(slot_count) = keyspace.value_type else { return None };
        let valid_fills = Vec::from_iter(fills.range(..slot_count).map(|(_, &record)| record));
        let last = valid_fills.iter().copied().max_by_key(Record::get_start_us)?;
        let time_us = last.get_interval().0.saturating_add(keyspace.seal_after_us?);
        let seal = Update {
            session: None,
            replica: String::new(),
            invoke_us: time_us,
            complete_us: time_us,
            key: key.to_owned(),
            path: Vec::new(),
            operation: Operation::Seal,
            outcome: Outcome::Unknown("seal_after".to_owned()),
        };
        (valid_fills.len() == slot_count as usize).then_some((Event::Update(seal), last))
    };
    first_fills.into_iter().filter_map(build_seal).collect()
}
