//! `STANDINGS`, and `RANK` without a member: the queries on a ranked keyspace.

use std::ops::ControlFlow;

use latchdb_command::limits::DEFAULT_PAGE_COUNT;
use latchdb_command::{
    Answer, CommandError, ErrorCode, FIRST_PAGE_CURSOR, RankedQuery, format_standings_cursor, parse_standings_cursor,
    quote_bytes,
};
use latchdb_schema::SealState;

use super::cold::build_loading_error;
use super::standings::reject_score;
use super::watch::WatchId;
use super::{ELEMENT_BYTES, Evaluation, MAX_PAGE_BYTES, get_watch};
use crate::keyspace::{Keyspace, Keyspaces, Requirement, Target};
use crate::ranked::{Item, ScoreIndex, get_order_hash, get_score};
use crate::store::build_key_error;
use crate::table::EntryId;

/// The work of a search in the index, counted in lookups.
const SEARCH_COST: usize = 32;

/// The gateway of a shard has removed `shard_index`.
fn check_shard_index(shard_index: Option<u32>) -> Result<(), CommandError> {
    match shard_index {
        None | Some(0) => Ok(()),
        Some(index) => Err(CommandError::new_malformed(format!(
            "shard_index {index} is out of range: this cluster has no shards, so it expects 0"
        ))),
    }
}

/// The order of a page, and where it starts.
struct PageRange<'a> {
    minimum_score: i64,
    is_descending: bool,
    /// The item and the name of the last row of the previous page.
    previous_row: Option<(Item, &'a [u8])>,
}

/// Visits the names and clamped scores in `range`. Names order the items with equal sort keys, so every replica has the same order.
fn visit_rows<'a>(
    keyspace: &'a Keyspace,
    index: &ScoreIndex,
    &PageRange { minimum_score, is_descending, previous_row }: &PageRange<'_>,
    mut visit_row: impl FnMut(&'a [u8], i64) -> ControlFlow<()>,
) {
    let (lowest, previous_item) = (Item::new(minimum_score, 0, 0), previous_row.map(|(item, _)| item));
    let start =
        if is_descending { previous_item.unwrap_or(Item::MAX) } else { lowest.max(previous_item.unwrap_or(lowest)) };
    let mut visit_ties = |ties: &mut Vec<Item>| {
        let Some(&first) = ties.first() else { return ControlFlow::Continue(()) };
        let mut names = Vec::from_iter(ties.drain(..).map(|item| keyspace.table.get_entry(item.get_id()).name));
        if let Some((_, previous)) = previous_row.filter(|(item, _)| item.get_sort_key() == first.get_sort_key()) {
            names.retain(|&name| name > previous);
        }
        names.sort_unstable();
        names.into_iter().try_for_each(|name| visit_row(name, first.get_score()))
    };
    let mut ties = Vec::<Item>::new();
    index.visit_clamped_items(start, is_descending, |item| {
        if ties.first().is_some_and(|first| first.get_sort_key() != item.get_sort_key()) {
            visit_ties(&mut ties)?;
        }
        ties.extend((item >= lowest).then_some(item));
        if item >= lowest { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let _ = visit_ties(&mut ties);
}

impl<'a> Evaluation<'a> {
    fn require_ranked(&self, keyspace: &Keyspace) -> Result<i64, CommandError> {
        keyspace.check_not_retired()?;
        let cap = keyspace.definition.progress_cap.filter(|_| keyspace.definition.is_ranked).ok_or_else(|| {
            let message = format!(
                "keyspace {:?} lacks ranked = true, which STANDINGS and RANK without a member require",
                keyspace.definition.name
            );
            self.store.keyspaces.reject_unknown_name(CommandError::new(ErrorCode::WrongType, message))
        })?;
        Ok(cap as i64)
    }

    /// Fails until the index has the scores of all updates that were applied before the request, or before the seal.
    fn require_scores(&mut self, keyspace: &'a Keyspace) -> Result<&'a ScoreIndex, CommandError> {
        self.lookup_count += SEARCH_COST;
        let index = keyspace.find_complete_scores();
        let has_loads = self.feed_wait.has_due_score_loads(keyspace, index.is_some());
        index.filter(|_| !has_loads).ok_or_else(|| {
            self.feed_wait.needs_polling = true;
            self.add_keyspace_watch(keyspace);
            let message =
                format!("this replica is still indexing the scores of keyspace {:?}", keyspace.definition.name);
            CommandError::new(ErrorCode::Lagging, message)
        })
    }

    /// No key has an empty name, so only the seal or the retirement of the keyspace triggers this watch.
    fn add_keyspace_watch(&mut self, keyspace: &Keyspace) {
        self.add_watch(WatchId::new(keyspace.get_table_id(), self.store.keyspaces.hash_name(b"").hash));
    }

    /// Returns `None` until the keyspace is final.
    fn find_final_scores(&mut self, keyspace: &'a Keyspace) -> Result<Option<&'a ScoreIndex>, CommandError> {
        if keyspace.definition.seal_state != SealState::Sealed {
            self.add_keyspace_watch(keyspace);
            return Ok(None);
        }
        self.require_scores(keyspace).map(Some)
    }

    pub(super) fn evaluate_key_rank(
        &mut self,
        key: &[u8],
        target: Target<'_>,
        shard_index: Option<u32>,
    ) -> Result<Answer, CommandError> {
        check_shard_index(shard_index)?;
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        self.require_ranked(keyspace)?;
        let Some(index) = self.find_final_scores(keyspace)? else { return Ok(Answer::Pending) };
        if keyspace.request_if_cold(&target, Requirement::Total) {
            self.add_watch(get_watch(target));
            return Err(build_loading_error(key));
        }
        let score = get_score(keyspace.get_type(), &keyspace.read_summary(&target))
            .ok_or_else(|| build_key_error(ErrorCode::Never, key, "is final, and has no score"))?;
        Ok(Answer::Rank { rank: index.get_tree().count_scores_above(score) + 1, score })
    }

    pub(super) fn evaluate_ranked_query(
        &mut self,
        name: &[u8],
        shard_index: Option<u32>,
        query: RankedQuery<'_>,
    ) -> Result<Answer, CommandError> {
        check_shard_index(shard_index)?;
        let keyspaces = &self.store.keyspaces;
        let definition = self.store.schema.find_keyspace(name).ok_or_else(|| {
            let error = CommandError::new_malformed(format!("keyspace {} is not in the schema", quote_bytes(name)));
            if name.contains(&b':') { error } else { keyspaces.reject_unknown_name(error) }
        })?;
        let keyspace = &keyspaces[Keyspaces::convert_schema_index(definition.index)];
        let cap = self.require_ranked(keyspace)?;
        if keyspace.lacks_keys {
            self.add_keyspace_watch(keyspace);
            return Err(CommandError { code: ErrorCode::Lagging, ..keyspace.build_moving_error() });
        }
        match query {
            RankedQuery::Top { count } => {
                let (index, mut scores) = (self.require_scores(keyspace)?, Vec::new());
                self.check_reply_size()?;
                index.get_tree().visit_items(Item::MAX, true, |item| {
                    scores.push(item.get_score().min(cap));
                    if scores.len() < count as usize { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                });
                self.reply_bytes += size_of_val(scores.as_slice());
                Ok(Answer::Scores(scores))
            }
            RankedQuery::Above { score } if score >= cap => Ok(Answer::Progress(0)),
            RankedQuery::Above { score } => {
                Ok(Answer::Progress(self.require_scores(keyspace)?.get_tree().count_scores_above(score) as i64))
            }
            RankedQuery::FinalAbove { score } => Ok(match self.find_final_scores(keyspace)? {
                Some(index) => Answer::Progress(index.get_tree().count_scores_above(score) as i64),
                None => Answer::Pending,
            }),
            RankedQuery::Reached { score, .. } if score > cap => Err(reject_score(score, cap)),
            RankedQuery::Reached { score, is_descending, cursor, count } => {
                let previous_row = parse_standings_cursor(cursor.unwrap_or(FIRST_PAGE_CURSOR))?;
                let index = self.require_scores(keyspace)?;
                let previous_row = previous_row.as_ref().map(|(name, score)| {
                    let hash = get_order_hash(keyspaces.hash_name(name));
                    (Item::new(*score, hash, if is_descending { EntryId::MAX } else { 0 }), &name[..])
                });
                let range = PageRange { minimum_score: score, is_descending, previous_row };
                self.build_standings_page((keyspace, index), &range, (cursor.is_some(), count))
            }
        }
    }

    /// Without a cursor, the answer is the first `count` rows, and has a `next_cursor` only if it has fewer than were requested.
    fn build_standings_page(
        &mut self,
        (keyspace, index): (&Keyspace, &ScoreIndex),
        range: &PageRange<'_>,
        (has_cursor, count): (bool, Option<u32>),
    ) -> Result<Answer, CommandError> {
        self.check_reply_size()?;
        let (mut members, mut page_bytes, mut has_more) = (Vec::<(Vec<u8>, i64)>::new(), 0, false);
        visit_rows(keyspace, index, range, |name, score| {
            has_more = members.len() == count.unwrap_or(DEFAULT_PAGE_COUNT) as usize || page_bytes >= MAX_PAGE_BYTES;
            if has_more {
                return ControlFlow::Break(());
            }
            page_bytes += name.len() + ELEMENT_BYTES;
            members.push((name.to_vec(), score));
            ControlFlow::Continue(())
        });
        self.reply_bytes += page_bytes;
        let last_row = members.last().filter(|_| has_more && (has_cursor || count != Some(members.len() as u32)));
        let next_cursor = last_row.map(|(name, score)| format_standings_cursor(name, *score).into());
        Ok(Answer::Reached { members, next_cursor: next_cursor.or(has_cursor.then(|| FIRST_PAGE_CURSOR.into())) })
    }
}
