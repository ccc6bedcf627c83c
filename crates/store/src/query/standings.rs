//! `PROGRESS .. TOP`, `REACHED` and `ABOVE`: the standings of a map that may still change.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use latchdb_command::limits::DEFAULT_PAGE_COUNT;
use latchdb_command::{Answer, CommandError, ErrorCode, StandingsQuery, quote_bytes};
use latchdb_lattice::{Standings, StandingsLimits};

use super::partial_page::{PAGE_STEP_LENGTH, PageState};
use super::{ELEMENT_BYTES, Evaluation, MAX_PAGE_BYTES, get_watch};
use crate::Store;
use crate::keyspace::{SplitMap, Target, get_cell_index};
use crate::store::build_key_error;

/// The keyspace index and the name of each key that was queried without an index, because it was large before its
/// keyspace had a `progress_top`.
pub type UnindexedKeys = BTreeSet<(u32, Vec<u8>)>;

/// The work of indexing a small map, or of descending to the start of a page, counted in lookups.
const SEARCH_COST: usize = 128;
/// The cursor of the first page, and the next cursor of the last one.
const END_CURSOR: &str = latchdb_command::FIRST_PAGE_CURSOR;

/// A cursor is a page's first member, so it is valid at every replica and however the map grows. Like a cursor of
/// `FINAL`, it is a decimal number: 1, and then three digits for each byte.
fn format_cursor(member: &[u8]) -> String {
    std::iter::once("1".to_owned()).chain(member.iter().map(|byte| format!("{byte:03}"))).collect()
}

fn parse_cursor(cursor: &str) -> Result<Vec<u8>, CommandError> {
    let parse_byte = |digits| str::from_utf8(digits).ok()?.parse::<u8>().ok();
    let member = Vec::from_iter(cursor.as_bytes().get(1..).unwrap_or_default().chunks(3).map_while(parse_byte));
    if cursor == END_CURSOR || cursor == format_cursor(&member) {
        return Ok(member);
    }
    let cursor = quote_bytes(cursor.as_bytes());
    Err(CommandError::new_malformed(format!("cursor {cursor} is not \"0\" or a next_cursor of REACHED")))
}

pub(super) fn reject_score(score: i64, cap: i64) -> CommandError {
    CommandError::new_malformed(format!(
        "score {score} is out of range: expected at most the keyspace's progress_cap, {cap}"
    ))
}

impl Evaluation<'_> {
    pub(super) fn evaluate_standings(
        &mut self,
        key: &[u8],
        target: Target<'_>,
        query: StandingsQuery<'_>,
    ) -> Result<Answer, CommandError> {
        let keyspaces = &self.store.keyspaces;
        let keyspace = &keyspaces[target.keyspace_index as usize];
        let is_supported =
            |limits: &StandingsLimits| limits.top_count > 0 || matches!(query, StandingsQuery::Above { .. });
        let limits = keyspace.definition.get_standings_limits().filter(is_supported);
        let Some((limits @ StandingsLimits { top_count, .. }, cap)) = limits.zip(keyspace.definition.progress_cap)
        else {
            let problem = "is in a keyspace without progress_top, which TOP, REACHED and ABOVE require: set it, with \
                           progress_cap, on a map of max, counter or tally";
            return Err(keyspaces.reject_unknown_name(build_key_error(ErrorCode::WrongType, key, problem)));
        };
        self.lookup_count += SEARCH_COST;
        let cell = keyspace.read_summary(&target);
        let mut require_standings = || {
            cell.value.get_standings(limits, cap as i64).ok_or_else(|| {
                self.unindexed_keys.insert((target.keyspace_index, target.key.name.to_vec()));
                self.add_watch(get_watch(target));
                build_key_error(ErrorCode::Lagging, key, "has standings that this replica is still indexing")
            })
        };
        match query {
            StandingsQuery::Top { count } | StandingsQuery::Leaders { count, .. } if count > top_count => {
                Err(CommandError::new_malformed(format!(
                    "count {count} is out of range: expected 1 to the keyspace's progress_top, {top_count}"
                )))
            }
            StandingsQuery::Top { count } => {
                let standings = require_standings()?;
                self.check_reply_size()?;
                let scores = Vec::from_iter(standings.iter_top_scores().take(count as usize));
                self.reply_bytes += size_of_val(scores.as_slice());
                Ok(Answer::Scores(scores))
            }
            StandingsQuery::Above { score } => {
                Ok(Answer::Progress(require_standings()?.count_members_above(score) as i64))
            }
            StandingsQuery::Reached { score, .. } | StandingsQuery::Leaders { score, .. } if score > cap as i64 => {
                Err(reject_score(score, cap as i64))
            }
            StandingsQuery::Leaders { score, count } => {
                let standings = require_standings()?;
                self.check_reply_size()?;
                let members = standings.list_leaders(score, count as usize);
                self.reply_bytes += members.iter().map(|(member, _)| member.len() + ELEMENT_BYTES).sum::<usize>();
                Ok(Answer::Reached { members, next_cursor: None })
            }
            StandingsQuery::Reached { score, cursor, count } => {
                let standings = require_standings()?;
                self.build_reached_page(&standings, score, cursor, count.unwrap_or(DEFAULT_PAGE_COUNT) as usize)
            }
        }
    }

    fn build_reached_page(
        &mut self,
        standings: &Standings<'_>,
        minimum_score: i64,
        cursor: Option<&str>,
        count: usize,
    ) -> Result<Answer, CommandError> {
        self.check_reply_size()?;
        let (mut members, initial_bytes, start) = match self.resumed_page.take() {
            Some(PageState::Reached { members, page_bytes, next_member }) => (members, page_bytes, next_member),
            _ => (Vec::new(), 0, parse_cursor(cursor.unwrap_or(END_CURSOR))?),
        };
        let step_count = (self.can_pause && !self.may_lack_updates).then_some(members.len() + PAGE_STEP_LENGTH);
        let (mut page_bytes, mut next_member) = (initial_bytes, None);
        let mut next_cursor = cursor.map(|_| Box::from(END_CURSOR));
        standings.visit_members(minimum_score, &start, |member, score| {
            if members.len() == count || page_bytes >= MAX_PAGE_BYTES {
                next_cursor = Some(format_cursor(member).into());
                return ControlFlow::Break(());
            }
            if Some(members.len()) == step_count {
                next_member = Some(member.to_vec());
                return ControlFlow::Break(());
            }
            page_bytes += member.len() + ELEMENT_BYTES;
            members.push((member.to_vec(), score));
            ControlFlow::Continue(())
        });
        self.reply_bytes += page_bytes - initial_bytes;
        if let Some(next_member) = next_member {
            self.paused_page = Some(PageState::Reached { members, page_bytes, next_member });
            return Ok(Answer::Pending);
        }
        self.reply_bytes += next_cursor.as_deref().map_or(0, str::len);
        Ok(Answer::Reached { members, next_cursor })
    }
}

impl Store {
    /// Indexes some members of a key that a query waits for. Returns whether there was such a key.
    pub(crate) fn backfill_standings(&mut self) -> bool {
        let Some((keyspace_index, name)) = self.unindexed_keys.first().cloned() else { return false };
        let target = self.keyspaces.locate_name(keyspace_index, &name);
        let keyspace = &mut self.keyspaces[keyspace_index as usize];
        let limits = keyspace.definition.get_standings_limits();
        let backfill_totals = |map: &mut SplitMap| limits.is_some_and(|limits| map.totals.backfill_standings(limits));
        if let Some(has_more) = keyspace.cold.split_maps.modify_map(&name, backfill_totals) {
            if has_more {
                return true;
            }
        } else if let Some(cell_index) = keyspace.find_entry(&target).map(|(_, entry)| get_cell_index(entry))
            && let Some(limits) = limits
        {
            let value = &mut keyspace.cells[cell_index].value;
            let old_heap_bytes = value.get_heap_size();
            let has_more = value.backfill_standings(limits);
            keyspace.heap_bytes = keyspace.heap_bytes + value.get_heap_size() - old_heap_bytes;
            if has_more {
                return true;
            }
        }
        self.observers.watches.trigger_watch(get_watch(target));
        self.unindexed_keys.pop_first();
        self.pin_key(keyspace_index as usize, target.key);
        true
    }
}
