//! Answers the queries on a final map of numbers from its rank index, without loading the map.

use std::task::{Poll, ready};

use latchdb_command::limits::DEFAULT_PAGE_COUNT;
use latchdb_command::{Answer, CommandError, Condition, FinalValue, Path, Query, Threshold};
use latchdb_lattice::{self as lattice, LatticeType, Max, Min, Value};

use super::cold::build_loading_error;
use super::condition::Verdict;
use super::final_value::{MapOrder, build_absent_member_error, build_tie_error, convert_page, get_member_cap};
use super::partial_page::{PAGE_STEP_LENGTH, PageState};
use super::{ELEMENT_BYTES, Evaluation, MAX_PAGE_BYTES, get_watch};
use crate::cold::{AuxiliaryKind, PAGE_LENGTH, RankDirectory, decode_page, find_score_type, search_bucket};
use crate::keyspace::Target;
use crate::store::convert_type_error;

/// `Ready(None)` means that the index cannot answer.
type IndexResult = Poll<Option<Result<Answer, CommandError>>>;

/// The work of searching one bucket, counted in lookups.
const BUCKET_COST: usize = 16;

/// What a query asks of one member.
enum MemberQuery {
    Rank,
    Presence,
    Score,
    Progress,
    Threshold(lattice::Threshold<'static>),
}

enum IndexQuery<'a> {
    Member(&'a [u8], MemberQuery),
    Page { order: MapOrder, cursor: Option<u64>, count: usize },
}

fn find_single_segment(path: Path<'_>) -> Option<&[u8]> {
    let mut segments = path.iter();
    segments.next().filter(|_| segments.next().is_none())
}

fn classify_query<'a>(query: &Query<'a>) -> Option<IndexQuery<'a>> {
    let (path, member_query) = match *query {
        Query::Rank { path, member, .. } => {
            return path.is_root().then_some(IndexQuery::Member(member, MemberQuery::Rank));
        }
        Query::Final { path, cursor, count, .. } | Query::UnrankedFinal { path, cursor, count, .. }
            if path.is_root() =>
        {
            let order = if matches!(query, Query::Final { .. }) { MapOrder::Ranked } else { MapOrder::Unranked };
            return Some(IndexQuery::Page { order, cursor, count: count.unwrap_or(DEFAULT_PAGE_COUNT) as usize });
        }
        Query::Final { path, cursor: None, .. } | Query::UnrankedFinal { path, cursor: None, .. } => {
            (path, MemberQuery::Score)
        }
        Query::Progress { path, .. } => (path, MemberQuery::Progress),
        Query::Condition(Condition::Threshold { path, threshold, .. }) => match threshold {
            Threshold::AtLeast(bound) => (path, MemberQuery::Threshold(lattice::Threshold::AtLeast(bound))),
            Threshold::AtMost(bound) => (path, MemberQuery::Threshold(lattice::Threshold::AtMost(bound))),
            Threshold::Contains(member) => {
                return path.is_root().then_some(IndexQuery::Member(member, MemberQuery::Presence));
            }
        },
        _ => return None,
    };
    Some(IndexQuery::Member(find_single_segment(path)?, member_query))
}

fn convert_verdict(is_met: bool) -> Result<Answer, CommandError> {
    if is_met { Verdict::Yes } else { Verdict::Never }.convert_to_answer()
}

impl Evaluation<'_> {
    /// Returns `None` unless `target`, the single key of `query`, is on disk with a rank index that can answer it.
    pub(super) fn evaluate_with_rank_index(
        &mut self,
        query: &Query<'_>,
        target: Target<'_>,
    ) -> Option<Result<Answer, CommandError>> {
        let score_type = find_score_type(self.store.keyspaces[target.keyspace_index as usize].get_type())?;
        let (key, index_query) = (query.get_single_key()?, classify_query(query)?);
        let result = match (self.store.poll_rank_directory(&target), index_query) {
            (Poll::Pending, _) => Poll::Pending,
            (Poll::Ready(directory), IndexQuery::Member(member, query)) => {
                self.read_member((key, target), &directory?, score_type, (member, query))
            }
            (Poll::Ready(directory), IndexQuery::Page { order, cursor, count }) => {
                self.read_page((key, target), &directory?, order, cursor, count)
            }
        };
        let Poll::Ready(result) = result else {
            self.add_watch(get_watch(target));
            return Some(Err(build_loading_error(key)));
        };
        result
    }

    /// Returns the error of a query on the order of a map with several tallies at their cap.
    fn find_tie_error(
        &self,
        (key, target): (&[u8], Target<'_>),
        directory: &RankDirectory,
        score: i64,
    ) -> Option<CommandError> {
        let cap = get_member_cap(self.store.keyspaces[target.keyspace_index as usize].get_type())?;
        (score.min(directory.second_score) as u64 >= cap).then(|| build_tie_error(key, cap))
    }

    fn read_member(
        &mut self,
        (key, target): (&[u8], Target<'_>),
        directory: &RankDirectory,
        score_type: &LatticeType,
        (member, query): (&[u8], MemberQuery),
    ) -> IndexResult {
        self.lookup_count += BUCKET_COST;
        let bucket = ready!(self.store.poll_rank_block(&target, directory.find_bucket(member)));
        let Some(entry) = bucket.and_then(|bucket| search_bucket(&bucket, member)) else { return Poll::Ready(None) };
        let value: Value = match (entry, score_type) {
            (None, _) => Value::Bottom,
            (Some((_, score)), LatticeType::Min) => Min::new(score).into(),
            (Some((_, score)), _) => Max::new(score).into(),
        };
        Poll::Ready(Some(match (query, entry) {
            (MemberQuery::Rank, None) => Err(build_absent_member_error(key, member)),
            (MemberQuery::Rank, Some((index, score))) => self
                .find_tie_error((key, target), directory, score)
                .map_or(Ok(Answer::Rank { rank: index + 1, score }), Err),
            (MemberQuery::Presence, _) => convert_verdict(entry.is_some()),
            (MemberQuery::Score, _) => {
                Ok(Answer::Final(value.get_number(score_type).map_or(FinalValue::Empty, FinalValue::Integer)))
            }
            (MemberQuery::Progress, _) => {
                let keyspaces = &self.store.keyspaces;
                match value.get_progress(score_type, keyspaces[target.keyspace_index as usize].definition.progress_cap)
                {
                    Ok(progress) => progress.map_or(convert_verdict(false), |number| Ok(Answer::Progress(number))),
                    Err(error) => Err(keyspaces.reject_unknown_name(convert_type_error(error))),
                }
            }
            (MemberQuery::Threshold(threshold), _) => match score_type.check_threshold(&threshold) {
                Ok(()) => convert_verdict(value.meets_threshold(score_type, &threshold)),
                Err(error) => Err(convert_type_error(error)),
            },
        }))
    }

    fn read_page(
        &mut self,
        (key, target): (&[u8], Target<'_>),
        directory: &RankDirectory,
        order: MapOrder,
        cursor: Option<u64>,
        count: usize,
    ) -> IndexResult {
        let tie_error = self.find_tie_error((key, target), directory, i64::MAX).filter(|_| order == MapOrder::Ranked);
        if let Some(error) = self.check_reply_size().err().or(tie_error) {
            return Poll::Ready(Some(Err(error)));
        }
        let start = usize::try_from(cursor.unwrap_or(0)).unwrap_or(usize::MAX);
        let built_count =
            if let Some(PageState::Final { entries, .. }) = &self.resumed_page { entries.len() } else { 0 };
        let step_count = if self.can_pause { count.min(built_count + PAGE_STEP_LENGTH) } else { count };
        // The entry after the page decides the next cursor.
        let find_end = |entry_count: usize| {
            directory.member_count.min(start.saturating_add(entry_count + 1)).div_ceil(PAGE_LENGTH)
        };
        let first_index = directory.member_count.min(start + built_count);
        let poll_page = |page_index| self.store.poll_rank_block(&target, (AuxiliaryKind::RankPage, page_index));
        // A step that waits for a block restarts the page, so the first one requests all of them.
        let expected_count = count.min(MAX_PAGE_BYTES / (directory.mean_member_bytes + ELEMENT_BYTES));
        if built_count == 0
            && (first_index / PAGE_LENGTH..find_end(expected_count)).map(poll_page).filter(Poll::is_pending).count() > 0
        {
            return Poll::Pending;
        }
        let (mut pages, mut byte_count) = (Vec::new(), 0);
        for page_index in first_index / PAGE_LENGTH..find_end(step_count) {
            let Some(page) = ready!(poll_page(page_index)) else { return Poll::Ready(None) };
            // The first block may be skipped, and an entry counts for more than its encoding.
            byte_count += if pages.is_empty() { 0 } else { page.len() + PAGE_LENGTH * ELEMENT_BYTES / 2 };
            pages.push(page);
            if byte_count > MAX_PAGE_BYTES {
                break;
            }
        }
        let Some(entries) = pages.iter().map(|page| decode_page(page)).collect::<Option<Vec<_>>>() else {
            return Poll::Ready(None);
        };
        let items = entries
            .into_iter()
            .flatten()
            .skip(first_index % PAGE_LENGTH)
            .map(|(member, score)| (member, None, Some(score)));
        let lattice_type = self.store.keyspaces[target.keyspace_index as usize].get_type();
        let page = self.build_page(key, lattice_type, order, items, start, (step_count, count));
        Poll::Ready(Some(page.map(|page| convert_page(page, cursor))))
    }
}
