//! Turns a nested value into rows.

use std::io;

use latchdb_lattice::{Lattice, LatticeType, Slots, Value};
use latchdb_schema::Keyspace;
use latchdb_store::{RoundOutcome, StoredKey};

use crate::row::{CONFLICT_STATE, FINAL_STATE, NEVER_STATE, OPEN_STATE, POSITION_STATE, RULING_STATE};

#[derive(Clone, Copy)]
pub enum Content<'a> {
    /// A key that was sealed without a value.
    Empty,
    Number(i64),
    TallyTotal(i64),
    Member(&'a [u8]),
    Score(&'a [u8], i64),
    Slot(u32, &'a [u8]),
}

pub struct Row<'a> {
    pub key: &'a [u8],
    pub path: Vec<&'a [u8]>,
    pub content: Content<'a>,
    /// One of `EXPORT_STATES`.
    pub state: &'static str,
}

type Visitor<'v> = dyn FnMut(&Row<'_>) -> io::Result<()> + 'v;

/// Calls `visit` at least once. A disputed slot has one row for each of its values.
pub fn visit_rows(keyspace: &Keyspace, stored: &StoredKey<'_>, visit: &mut Visitor<'_>) -> io::Result<()> {
    let state = match stored.outcome {
        None => OPEN_STATE,
        Some(RoundOutcome::Sealed) => FINAL_STATE,
        Some(RoundOutcome::Conflict) => CONFLICT_STATE,
        Some(RoundOutcome::Incomplete) => NEVER_STATE,
    };
    let key = [keyspace.name.as_bytes(), b":", stored.name].concat();
    let mut row = Row { key: &key, path: Vec::new(), content: Content::Empty, state };
    match stored.value {
        Value::Slots(slots) => visit_contents(&mut row, list_slot_contents(keyspace, slots), visit)?,
        value => visit_value(&mut row, value, &keyspace.lattice_type, visit)?,
    }
    row.state = RULING_STATE;
    let ruled_slots = stored.winning_ruling.into_iter().flat_map(|ruling| ruling.iter());
    visit_contents(&mut row, ruled_slots.map(|(index, value)| Content::Slot(index, value)), visit)?;
    row.state = POSITION_STATE;
    let positions =
        stored.positions.iter().map(|&(trigger, position)| Content::Score(trigger.as_bytes(), position.into()));
    visit_contents(&mut row, positions, visit)
}

/// Omits the slot that holds the `SEAL` of a round with `requires_seal`.
fn list_slot_contents<'a>(keyspace: &Keyspace, slots: &'a Slots) -> Vec<Content<'a>> {
    let contents: Vec<_> = (slots.list_candidates().into_iter())
        .filter(|&(index, _)| Some(index) != keyspace.get_slot_count())
        .flat_map(|(index, candidates)| candidates.into_iter().map(move |value| Content::Slot(index, value)))
        .collect();
    if contents.is_empty() { vec![Content::Empty] } else { contents }
}

fn visit_value<'a>(
    row: &mut Row<'a>,
    value: &'a Value,
    lattice_type: &'a LatticeType,
    visit: &mut Visitor<'_>,
) -> io::Result<()> {
    let mut visit_child = |(segment, child, child_type): (&'a [u8], &'a Value, &'a LatticeType)| {
        row.path.push(segment);
        visit_value(row, child, child_type, visit)?;
        row.path.pop();
        Ok(())
    };
    let contents: Vec<Content<'a>> = match (value, lattice_type) {
        (Value::Map(map), LatticeType::Map(element)) => {
            return map.iter().map(|(member, child)| (member, child, &**element)).try_for_each(visit_child);
        }
        (Value::Record(record), LatticeType::Record(fields)) => {
            let mut fields = fields.iter().enumerate().filter(|(index, _)| !record.get(*index).is_bottom());
            return fields.try_for_each(|(index, field)| {
                visit_child((field.name.as_bytes(), record.get(index), &field.lattice_type))
            });
        }
        (Value::Set(set), _) => set.iter().map(Content::Member).collect(),
        (Value::Top(top), _) => {
            top.get_entries().iter().map(|entry| Content::Score(&entry.member, entry.score)).collect()
        }
        (_, LatticeType::Tally { .. }) => {
            vec![value.get_number(lattice_type).map_or(Content::Empty, Content::TallyTotal)]
        }
        _ => vec![value.get_number(lattice_type).map_or(Content::Empty, Content::Number)],
    };
    visit_contents(row, contents, visit)
}

fn visit_contents<'a>(
    row: &mut Row<'a>,
    contents: impl IntoIterator<Item = Content<'a>>,
    visit: &mut Visitor<'_>,
) -> io::Result<()> {
    contents.into_iter().try_for_each(|content| {
        row.content = content;
        visit(row)
    })
}
