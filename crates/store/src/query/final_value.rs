//! Queries on slots and on the exact value of a final key.

use std::borrow::Cow;
use std::sync::Arc;

use latchdb_command::limits::{DEFAULT_PAGE_COUNT, MAX_PAGE_COUNT};
use latchdb_command::{Answer, CommandError, ErrorCode, FinalValue, Path, quote_bytes};
use latchdb_lattice::{LatticeType, RankSelection, Ranking, RankingBuilder, Slots, Value};
use latchdb_schema::SealState;

use super::partial_page::{PAGE_STEP_LENGTH, PageState};
use super::rounds::OnConflict;
use super::{ELEMENT_BYTES, Evaluation, MAX_PAGE_BYTES, MAX_REPLY_BYTES, get_watch};
use crate::finality::outcome::{RoundOutcome, build_incomplete_round_error, get_slots};
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Target};
use crate::store::{build_key_error, convert_type_error};

/// Applies to the members below the entries of one page, which are sorted for each query. An entry with more has a page
/// of its own, with up to `MAX_PAGE_COUNT` members.
const MAX_NESTED_MEMBERS: usize = 16 << 10;

/// Whether the reader of a final value may take the order of a map for a ranking.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MapOrder {
    Ranked,
    Unranked,
}

/// What is left of the size limits of a page.
#[derive(Clone, Debug)]
pub(super) struct PageBudget {
    bytes: usize,
    nested_members: usize,
    /// The cap at which several tallies of a converted map are.
    tied_cap: Option<u64>,
}

/// Returns the cap of a `map(tally(cap))`.
pub(super) fn get_member_cap(lattice_type: &LatticeType) -> Option<u64> {
    match lattice_type {
        LatticeType::Map(element) if let LatticeType::Tally { cap } = **element => cap,
        _ => None,
    }
}

/// A tally drops the events beyond its cap, so the order of two that have reached it is unknown. Index 1 must be sorted.
fn has_tie_at_cap(ranking: &Ranking, cap: u64) -> bool {
    ranking.iter_from(1).next().is_some_and(|(_, score)| score as u64 >= cap)
}

pub(super) fn build_tie_error(key: &[u8], cap: u64) -> CommandError {
    let problem = format!(
        "has several members at the cap of tally({cap}), whose ranks are unknown: rank by a tally without a cap, or read \
         the totals with FINAL and UNRANKED"
    );
    build_key_error(ErrorCode::WrongType, key, &problem)
}

pub(super) fn build_absent_member_error(key: &[u8], member: &[u8]) -> CommandError {
    build_key_error(ErrorCode::Never, key, &format!("is final, and has no member {}", quote_bytes(member)))
}

/// One entry of a collection: a member, a field or a slot value, with its nested value if it has one.
type Item<'a> = (&'a [u8], Option<(&'a Value, &'a LatticeType)>, Option<i64>);

/// Returns the entries of a `set`, `map`, `top` or `record` from index `start` on. A record needs no `ranking`.
fn iter_items<'a>(
    value: &'a Value,
    lattice_type: &'a LatticeType,
    ranking: &'a Ranking,
    start: usize,
) -> Box<dyn Iterator<Item = Item<'a>> + 'a> {
    let entries = ranking.iter_from(start);
    match lattice_type {
        LatticeType::Record(fields) => Box::new(fields.iter().skip(start).map(move |field| {
            let name = field.name.as_bytes();
            (name, Some((value.get_path(lattice_type, [name]), &field.lattice_type)), None)
        })),
        LatticeType::Map(element) if !element.is_numeric() => Box::new(
            entries.map(move |(member, _)| (member, Some((value.get_path(lattice_type, [member]), &**element)), None)),
        ),
        _ => Box::new(entries.map(|(member, score)| (member, None, Some(score)))),
    }
}

fn collect_entries(lattice_type: &LatticeType, entries: Vec<(Vec<u8>, FinalValue)>) -> FinalValue {
    match lattice_type {
        LatticeType::Set | LatticeType::Slots { .. } => {
            FinalValue::List(entries.into_iter().map(|entry| entry.0).collect())
        }
        _ => FinalValue::Entries(entries),
    }
}

impl PageBudget {
    fn new(nested_members: usize) -> PageBudget {
        PageBudget { bytes: MAX_PAGE_BYTES, nested_members, tied_cap: None }
    }

    /// Returns `None` if the item exceeds the budget.
    fn convert_item(&mut self, (name, nested, score): Item<'_>) -> Option<(Vec<u8>, FinalValue)> {
        self.bytes = self.bytes.checked_sub(name.len() + ELEMENT_BYTES)?;
        let value = match nested {
            Some((value, lattice_type)) => self.convert_value(value, lattice_type)?,
            None => score.map_or(FinalValue::Empty, FinalValue::Integer),
        };
        Some((name.to_vec(), value))
    }

    /// Converts a whole value, or returns `None` if it exceeds the budget.
    fn convert_value(&mut self, value: &Value, lattice_type: &LatticeType) -> Option<FinalValue> {
        if lattice_type.is_numeric() {
            return Some(value.get_number(lattice_type).map_or(FinalValue::Empty, FinalValue::Integer));
        }
        self.nested_members = self.nested_members.checked_sub(value.count_members())?;
        let ranking = RankingBuilder::new(value.clone(), lattice_type).finish();
        self.tied_cap = self.tied_cap.or(get_member_cap(lattice_type).filter(|&cap| has_tie_at_cap(&ranking, cap)));
        let entries = iter_items(value, lattice_type, &ranking, 0).map(|item| self.convert_item(item));
        Some(collect_entries(lattice_type, entries.collect::<Option<_>>()?))
    }
}

/// Without a `cursor`, a value that fits one page is not paged.
pub(super) fn convert_page((page, next_cursor): (FinalValue, u64), cursor: Option<u64>) -> Answer {
    if cursor.is_none() && next_cursor == 0 { Answer::Final(page) } else { Answer::FinalPage { next_cursor, page } }
}

impl<'a> Evaluation<'a> {
    pub(super) fn get_slots_keyspace(
        &self,
        key: &[u8],
        target: Target<'_>,
        command: &str,
    ) -> Result<&'a Keyspace, CommandError> {
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        if matches!(keyspace.get_type(), LatticeType::Slots { .. }) {
            return Ok(keyspace);
        }
        let problem =
            format!("has type {}, but {command} requires slots(n): {}", keyspace.get_type(), suggest_query(keyspace));
        Err(build_key_error(ErrorCode::WrongType, key, &problem))
    }

    /// Returns the cell of a final key, or adds the key's watch.
    fn find_final_cell(&mut self, key: &[u8], target: Target<'_>) -> Result<Option<Cow<'a, Cell>>, CommandError> {
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        let is_seal_begun = keyspace.is_seal_requested || keyspace.definition.seal_state != SealState::Open;
        if !keyspace.definition.is_sealable && !is_seal_begun && keyspace.definition.closes_at.is_none() {
            let problem = format!(
                "is not in a sealable keyspace, so only `schema seal` makes it final: {}",
                suggest_query(keyspace)
            );
            return Err(build_key_error(ErrorCode::WrongType, key, &problem));
        }
        let final_cell = Some(keyspace.read_summary(&target)).filter(|cell| keyspace.is_final(cell));
        if final_cell.is_none() {
            self.add_watch(get_watch(target));
        }
        Ok(final_cell)
    }

    /// A final key never reads as pending again, so a ranking that is not ready is an error.
    fn require_ranking(
        &mut self,
        key: &[u8],
        target: Target<'_>,
        path: Path<'_>,
        (value, lattice_type): (&Value, &LatticeType),
        selection: RankSelection<'_>,
    ) -> Result<Arc<Ranking>, CommandError> {
        self.rankings.request_ranking(target, path, value, lattice_type, selection).ok_or_else(|| {
            self.add_watch(get_watch(target));
            build_key_error(ErrorCode::Lagging, key, "is final, but this replica is still sorting its members")
        })
    }

    /// Fails if the final `map` has several tallies at their cap.
    fn reject_tie_at_cap(
        &mut self,
        key: &[u8],
        target: Target<'_>,
        path: Path<'_>,
        map: (&Value, &LatticeType),
    ) -> Result<(), CommandError> {
        let Some(cap) = get_member_cap(map.1) else { return Ok(()) };
        let ranking = self.require_ranking(key, target, path, map, RankSelection::Indexes(1..2))?;
        if has_tie_at_cap(&ranking, cap) { Err(build_tie_error(key, cap)) } else { Ok(()) }
    }

    pub(super) fn evaluate_filled(&mut self, key: &[u8], target: Target<'_>) -> Result<Answer, CommandError> {
        let keyspace = self.get_slots_keyspace(key, target, "FILLED")?;
        let cell = keyspace.read_key(&target);
        self.check_reply_size()?;
        let mut indexes: Vec<u32> = get_slots(&cell).into_iter().flat_map(Slots::iter_filled_indexes).collect();
        indexes.pop_if(|index| Some(*index) == keyspace.definition.get_slot_count());
        self.reply_bytes += size_of_val(indexes.as_slice());
        Ok(Answer::Filled(indexes))
    }

    pub(super) fn evaluate_conflicts(&mut self, key: &[u8], target: Target<'_>) -> Result<Answer, CommandError> {
        let keyspace = self.get_slots_keyspace(key, target, "CONFLICTS")?;
        let Some(cell) = self.find_final_cell(key, target)? else { return Ok(Answer::Pending) };
        if keyspace.find_outcome(&cell) == Some(RoundOutcome::Incomplete) {
            return Err(build_incomplete_round_error(key));
        }
        self.check_reply_size()?;
        let slots = get_slots(&cell).filter(|slots| slots.has_conflict());
        // A reply that is too large costs this work too.
        self.lookup_count += slots.map_or(0, Slots::get_candidate_count);
        let mut slots = slots.map_or(Vec::new(), Slots::list_candidates);
        self.reply_bytes += slots.len() * ELEMENT_BYTES;
        slots.retain(|(_, candidates)| candidates.len() > 1);
        let size: usize = slots.iter().flat_map(|slot| &slot.1).map(|value| value.len() + ELEMENT_BYTES).sum();
        if size > MAX_REPLY_BYTES {
            let problem = format!("has {size} bytes of candidates: a reply holds at most {MAX_REPLY_BYTES}");
            return Err(build_key_error(ErrorCode::Malformed, key, &problem));
        }
        self.reply_bytes += size;
        let copy_values = |candidates: Vec<&[u8]>| candidates.into_iter().map(<[u8]>::to_vec).collect();
        Ok(Answer::Conflicts(slots.into_iter().map(|(index, candidates)| (index, copy_values(candidates))).collect()))
    }

    pub(super) fn evaluate_rank(
        &mut self,
        key: &[u8],
        target: Target<'_>,
        path: Path<'_>,
        member: &[u8],
    ) -> Result<Answer, CommandError> {
        let root_type = self.store.keyspaces[target.keyspace_index as usize].get_type();
        let lattice_type = root_type.resolve_path(path.iter()).map_err(convert_type_error)?;
        lattice_type.check_ranking().map_err(convert_type_error)?;
        let Some(cell) = self.find_final_cell(key, target)? else { return Ok(Answer::Pending) };
        let value = cell.value.get_path(root_type, path.iter());
        let ranking = self.require_ranking(key, target, path, (value, lattice_type), RankSelection::Member(member))?;
        let (index, score) =
            ranking.find_member(value, member).ok_or_else(|| build_absent_member_error(key, member))?;
        drop(ranking);
        if get_member_cap(lattice_type).is_some_and(|cap| score as u64 >= cap) {
            self.reject_tie_at_cap(key, target, path, (value, lattice_type))?;
        }
        Ok(Answer::Rank { rank: index as u64 + 1, score })
    }

    /// A cursor is the index of a page's first entry, so it is valid at every replica.
    pub(super) fn evaluate_final(
        &mut self,
        key: &[u8],
        target: Target<'_>,
        path: Path<'_>,
        order: MapOrder,
        cursor: Option<u64>,
        count: Option<u32>,
    ) -> Result<Answer, CommandError> {
        let root_type = self.store.keyspaces[target.keyspace_index as usize].get_type();
        let lattice_type = root_type.resolve_path(path.iter()).map_err(convert_type_error)?;
        if matches!(lattice_type, LatticeType::Slots { .. }) {
            return self.evaluate_round(key, target, OnConflict::Fail, cursor, count);
        }
        let Some(cell) = self.find_final_cell(key, target)? else { return Ok(Answer::Pending) };
        let value = cell.value.get_path(root_type, path.iter());
        let start = usize::try_from(cursor.unwrap_or(0)).unwrap_or(usize::MAX);
        let page = if lattice_type.is_numeric() {
            (value.get_number(lattice_type).map_or(FinalValue::Empty, FinalValue::Integer), 0)
        } else {
            self.check_reply_size()?;
            if order == MapOrder::Ranked {
                self.reject_tie_at_cap(key, target, path, (value, lattice_type))?;
            }
            let count = count.unwrap_or(DEFAULT_PAGE_COUNT) as usize;
            let built_count =
                if let Some(PageState::Final { entries, .. }) = &self.resumed_page { entries.len() } else { 0 };
            let step_count = if self.can_pause { count.min(built_count + PAGE_STEP_LENGTH) } else { count };
            // The entry after the page decides the next cursor.
            let selection = RankSelection::Indexes(start + built_count..start.saturating_add(step_count + 1));
            let ranking = self.require_ranking(key, target, path, (value, lattice_type), selection)?;
            let items = iter_items(value, lattice_type, &ranking, start + built_count);
            self.build_page(key, lattice_type, order, items, start, (step_count, count))?
        };
        Ok(convert_page(page, cursor))
    }

    /// Returns a page of up to `count` entries from index `start` on, and the next cursor. `items` follow the entries of
    /// `resumed_page`. A page that has more than `step_count` entries is paused there.
    pub(super) fn build_page<'i>(
        &mut self,
        key: &[u8],
        lattice_type: &LatticeType,
        order: MapOrder,
        items: impl Iterator<Item = Item<'i>>,
        start: usize,
        (step_count, count): (usize, usize),
    ) -> Result<(FinalValue, u64), CommandError> {
        let (mut entries, mut budget) = match self.resumed_page.take() {
            Some(PageState::Final { entries, budget }) => (entries, budget),
            _ => (Vec::new(), PageBudget::new(MAX_NESTED_MEMBERS)),
        };
        let (mut items, initial_bytes) = (items.peekable(), budget.bytes);
        while entries.len() < step_count
            && let Some(entry) = items.peek().and_then(|&item| budget.convert_item(item))
        {
            entries.push(entry);
            items.next();
        }
        if entries.is_empty()
            && let Some(&item) = items.peek()
        {
            self.lookup_count += MAX_NESTED_MEMBERS - budget.nested_members;
            budget = PageBudget::new(MAX_PAGE_COUNT as usize);
            entries.extend(budget.convert_item(item));
            items.next_if(|_| !entries.is_empty());
            self.lookup_count += MAX_PAGE_COUNT as usize - budget.nested_members;
        }
        self.reply_bytes += initial_bytes - budget.bytes;
        if (step_count..count).contains(&entries.len()) && items.peek().is_some() {
            self.paused_page = Some(PageState::Final { entries, budget });
            return Ok((FinalValue::Empty, 0));
        }
        if let Some(cap) = budget.tied_cap.filter(|_| order == MapOrder::Ranked) {
            return Err(build_tie_error(key, cap));
        }
        let next_cursor = match items.peek() {
            Some((name, ..)) if entries.is_empty() => {
                let (name, next_cursor) = (quote_bytes(name), start + 1);
                let problem =
                    format!("has an entry that exceeds a page: read it with AT {name}, then use CURSOR {next_cursor}");
                return Err(build_key_error(ErrorCode::Malformed, key, &problem));
            }
            Some(_) => (start + entries.len()) as u64,
            None => 0,
        };
        Ok((collect_entries(lattice_type, entries), next_cursor))
    }
}

/// Names the safe queries for a keyspace.
fn suggest_query(keyspace: &Keyspace) -> &'static str {
    match keyspace.get_type() {
        _ if keyspace.definition.is_sealable => "use FINAL",
        LatticeType::Min => "use ATMOST",
        LatticeType::Set | LatticeType::Map(_) => "use ATLEAST or CONTAINS",
        LatticeType::Record(_) => "use ATLEAST, ATMOST or CONTAINS with AT",
        LatticeType::Top { .. } => "define the keyspace with sealable = true",
        _ => "use ATLEAST",
    }
}
