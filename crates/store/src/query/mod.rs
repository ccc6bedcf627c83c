//! Queries. Every answer is either undecided or can never be taken back.

mod cold;
mod cold_ranks;
mod condition;
mod feed;
mod feed_wait;
mod final_value;
mod partial_page;
mod ranked;
mod rankings;
mod report;
mod rounds;
mod rules;
mod standings;
pub(crate) mod watch;

use arrayvec::ArrayVec;
pub use feed_wait::FeedWait;
use latchdb_command::{Answer, CommandError, Condition, ErrorCode, PackedQueries, Query, ReasonCode, Threshold};
pub use partial_page::PartialPage;
pub use rankings::Rankings;
pub use report::{KeyReport, KeyState};
pub use rules::RenderError;
pub use standings::UnindexedKeys;

use self::final_value::MapOrder;
use self::partial_page::PageState;
use crate::keyspace::{Access, Target};
use crate::query::watch::WatchId;
use crate::table::table_id::TableId;
use crate::{GROUP_LENGTH, Store};

/// The approximate size limit of all lists in the answers of one request.
const MAX_REPLY_BYTES: usize = 16 << 20;
/// Holds 64 slot values of the maximum size.
const MAX_PAGE_BYTES: usize = 5 << 20;
/// What a list element counts for in a size limit, besides its bytes.
const ELEMENT_BYTES: usize = 32;

/// The limits of a request that is evaluated in steps.
#[derive(Clone, Debug, Default)]
pub struct QueryBudget {
    /// A query, an operand, a short element of a list, and a sorted member each cost 1.
    pub remaining_cost: usize,
    /// The size of the lists in the request's results so far.
    pub reply_bytes: usize,
    pub feed_wait: FeedWait,
    /// The page of the first query without a result.
    pub partial_page: Option<PartialPage>,
    /// Whether the store may still lack updates that the answers must include. An open key is then read in one step.
    pub may_lack_updates: bool,
}

/// The state of one `evaluate_queries` call.
struct Evaluation<'a> {
    store: &'a Store,
    rankings: &'a mut Rankings,
    unindexed_keys: UnindexedKeys,
    is_privileged: bool,
    watches: Option<&'a mut Vec<WatchId>>,
    reply_bytes: usize,
    feed_wait: FeedWait,
    /// The queries and operands that have been evaluated.
    lookup_count: usize,
    /// Whether a query may stop after one step of its page.
    can_pause: bool,
    may_lack_updates: bool,
    /// The page that the current query continues.
    resumed_page: Option<PageState>,
    /// The page at which the current query has stopped. Its answer is then discarded.
    paused_page: Option<PageState>,
}

#[inline(always)]
fn get_access<'a>(query: &Query<'a>) -> Access<'a> {
    match *query {
        Query::Condition(Condition::Threshold { path, threshold: Threshold::Contains(member), .. }) => {
            Access::from_path(path, Access::Member(member))
        }
        Query::Condition(Condition::Threshold { path, .. }) | Query::Progress { path, .. } => {
            Access::from_path(path, Access::Summary)
        }
        _ => Access::Summary,
    }
}

fn get_watch(target: Target<'_>) -> WatchId {
    WatchId::new(TableId::Keyspace(target.keyspace_index), target.key.hash)
}

impl Store {
    /// Appends one result per query to `results`. An empty `watches` receives what the first undecided query depends on.
    ///
    /// A query that needs the rank order of a large final value gets the error `LAGGING` while `run_maintenance` sorts
    /// it. Its watch is appended too, and is triggered when the order is ready.
    pub fn evaluate_queries(
        &mut self,
        queries: &PackedQueries,
        is_privileged: bool,
        results: &mut Vec<Result<Answer, CommandError>>,
        watches: Option<&mut Vec<WatchId>>,
    ) {
        let mut budget = QueryBudget { remaining_cost: usize::MAX, ..QueryBudget::default() };
        self.evaluate_query_prefix(queries, is_privileged, results, watches, &mut budget);
    }

    /// Like `evaluate_queries`, but stops once it has used up the cost in `budget`. It evaluates at least one query, or
    /// adds a step to `budget.partial_page`.
    pub fn evaluate_query_prefix(
        &mut self,
        queries: &PackedQueries,
        is_privileged: bool,
        results: &mut Vec<Result<Answer, CommandError>>,
        watches: Option<&mut Vec<WatchId>>,
        budget: &mut QueryBudget,
    ) {
        let mut rankings = std::mem::take(&mut self.rankings);
        rankings.begin_request();
        let mut evaluation = Evaluation {
            store: self,
            rankings: &mut rankings,
            unindexed_keys: UnindexedKeys::new(),
            is_privileged,
            watches,
            reply_bytes: budget.reply_bytes,
            feed_wait: std::mem::take(&mut budget.feed_wait),
            lookup_count: 0,
            can_pause: budget.remaining_cost < usize::MAX,
            may_lack_updates: budget.may_lack_updates,
            resumed_page: budget.partial_page.take().map(|page| page.0),
            paused_page: None,
        };
        let cost_limit = evaluation.get_cost().saturating_add(budget.remaining_cost);
        let mut remaining_queries = queries.iter();
        results.reserve(budget.remaining_cost.min(queries.get_count() as usize));
        'groups: for _ in (0..queries.get_count()).step_by(GROUP_LENGTH) {
            let mut group = ArrayVec::<_, GROUP_LENGTH>::new();
            let (mut targets, mut accesses) = (ArrayVec::<_, GROUP_LENGTH>::new(), ArrayVec::<_, GROUP_LENGTH>::new());
            for query in remaining_queries.by_ref().take(GROUP_LENGTH) {
                let target = query.get_single_key().and_then(|key| self.keyspaces.locate_key(key, is_privileged));
                if let Some(target) = target {
                    targets.push(target);
                    accesses.push(get_access(&query));
                }
                group.push((query, target.is_some()));
            }
            self.keyspaces.prefetch_targets(&mut targets, |index| accesses[index]);
            let mut targets = targets.iter();
            for (query, has_target) in &group {
                let target = if *has_target { targets.next() } else { None };
                match target.and_then(|target| evaluation.evaluate_inline_threshold(query, target)) {
                    // Unlike `push`, this builds the result in place. Copying one that was just written stalls the load.
                    Some(is_met) => {
                        results.extend(std::iter::once_with(|| Ok(if is_met { Answer::Yes } else { Answer::Pending })))
                    }
                    None => {
                        results.push(evaluation.evaluate_query(query, target.copied()));
                        evaluation.resumed_page = None;
                        if evaluation.paused_page.is_some() {
                            results.pop();
                            evaluation.lookup_count += budget.remaining_cost;
                            break 'groups;
                        }
                        if evaluation.get_cost() >= cost_limit {
                            break 'groups;
                        }
                    }
                }
                evaluation.watches.take_if(|watches| !watches.is_empty());
            }
            evaluation.lookup_count += group.len();
            if evaluation.get_cost() >= cost_limit {
                break;
            }
        }
        *budget = QueryBudget {
            remaining_cost: cost_limit.saturating_sub(evaluation.get_cost()),
            reply_bytes: evaluation.reply_bytes,
            feed_wait: evaluation.feed_wait,
            partial_page: evaluation.paused_page.map(PartialPage),
            may_lack_updates: evaluation.may_lack_updates,
        };
        self.unindexed_keys.extend(evaluation.unindexed_keys);
        self.rankings = rankings;
    }
}

impl Evaluation<'_> {
    /// `target` is the located key of a query that has exactly one, if that key is valid.
    #[inline(always)]
    fn evaluate_query(&mut self, query: &Query<'_>, target: Option<Target<'_>>) -> Result<Answer, CommandError> {
        if self.store.cold.is_in_use() {
            if let Some(result) = target.and_then(|target| self.evaluate_with_rank_index(query, target)) {
                return result;
            }
            self.check_residency(query, target)?;
        }
        if let Some(target) = target.filter(|_| !matches!(query, Query::Condition(_))) {
            self.check_moved_key(target)?;
        }
        let require_target = |key| target.ok_or_else(|| self.store.keyspaces.reject_key(key, self.is_privileged));
        match *query {
            Query::Condition(Condition::Threshold { key, path, threshold }) => {
                let target = require_target(key)?;
                self.evaluate_threshold(target, path, threshold)?.convert_to_answer()
            }
            Query::Condition(ref condition) => self.evaluate_combination(condition),
            Query::Progress { key, path } => self.evaluate_progress(require_target(key)?, path),
            Query::Standings { key, query } => self.evaluate_standings(key, require_target(key)?, query),
            Query::Filled { key } => self.evaluate_filled(key, require_target(key)?),
            Query::SessionCheck { key } => require_target(key).map(|_| Answer::Yes),
            Query::Final { key, path, cursor, count } => {
                self.evaluate_final(key, require_target(key)?, path, MapOrder::Ranked, cursor, count)
            }
            Query::UnrankedFinal { key, path, cursor, count } => {
                self.evaluate_final(key, require_target(key)?, path, MapOrder::Unranked, cursor, count)
            }
            Query::Rank { key, path, member } => self.evaluate_rank(key, require_target(key)?, path, member),
            Query::KeyRank { key, shard_index } => self.evaluate_key_rank(key, require_target(key)?, shard_index),
            Query::Ranked { keyspace, shard_index, query } => self.evaluate_ranked_query(keyspace, shard_index, query),
            Query::Conflicts { key } => self.evaluate_conflicts(key, require_target(key)?),
            Query::Disputed { key } => self.evaluate_disputed(key, require_target(key)?),
            Query::Outcome { key, cursor, count } => {
                self.evaluate_round(key, require_target(key)?, rounds::OnConflict::ApplyRuling, cursor, count)
            }
            Query::Feed { trigger, group, shard_index, shard_count, cursor, count } => {
                let shard = crate::feed::Shard { index: shard_index, count: shard_count };
                self.evaluate_feed(trigger, group, shard, cursor, count)
            }
        }
    }

    /// Fails if a move may not have copied all of `target` yet, so that no answer is lower than that of its source.
    #[inline(always)]
    fn check_moved_key(&mut self, target: Target<'_>) -> Result<(), CommandError> {
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        if !keyspace.lacks_keys {
            return Ok(());
        }
        self.add_watch(get_watch(target));
        Err(CommandError { code: ErrorCode::Lagging, ..keyspace.build_moving_error() })
    }

    #[inline(always)]
    fn get_cost(&self) -> usize {
        self.lookup_count + self.reply_bytes / ELEMENT_BYTES + self.rankings.get_sorted_member_count()
    }

    #[inline(always)]
    fn add_watch(&mut self, watch: WatchId) {
        if let Some(watches) = &mut self.watches {
            watches.push(watch);
        }
    }

    /// Call it before building a list, and add the list's size to `reply_bytes` afterwards.
    fn check_reply_size(&self) -> Result<(), CommandError> {
        if self.reply_bytes < MAX_REPLY_BYTES || self.resumed_page.is_some() {
            return Ok(());
        }
        let message = format!("the reply exceeds {MAX_REPLY_BYTES} bytes: send this query in another request");
        Err(CommandError::new(ErrorCode::Overloaded, message).with_reason(ReasonCode::BufferBudget))
    }
}
