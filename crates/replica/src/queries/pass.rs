//! One pass over the queries of a request, which may take several turns.
//!
//! A request that waits keeps no results, and resumes at its first undecided query. Once the rest is decided too, a new
//! pass starts at its first query. So no answer comes from an earlier state than that of a preceding query.

use latchdb_command::{Answer, CommandError, PackedQueries};
use latchdb_store::PartialPage;

type QueryResults = Vec<Result<Answer, CommandError>>;

#[derive(Default)]
pub(super) struct Pass {
    /// The queries that are left, or `None` for all of them.
    pub remaining: Option<PackedQueries>,
    results: QueryResults,
    /// The size of the lists in `results`.
    pub reply_bytes: usize,
    /// The page of the first remaining query.
    pub partial_page: Option<PartialPage>,
}

impl Pass {
    pub fn resume_at(remaining: PackedQueries) -> Pass {
        Pass { remaining: Some(remaining), ..Pass::default() }
    }

    /// Adds the `results` of the next of `queries`. Returns the results of all of them, once this pass has those.
    pub fn add_results(
        &mut self,
        queries: &PackedQueries,
        results: QueryResults,
        reply_bytes: usize,
    ) -> Option<QueryResults> {
        if results.len() == queries.get_count() as usize {
            return Some(results);
        }
        let remaining = self.remaining.as_ref().unwrap_or(queries).skip_queries(results.len() as u32);
        self.results.extend(results);
        if remaining.get_count() > 0 {
            (self.remaining, self.reply_bytes) = (Some(remaining), reply_bytes);
            return None;
        }
        Some(std::mem::take(self).results).filter(|results| results.len() == queries.get_count() as usize)
    }
}
