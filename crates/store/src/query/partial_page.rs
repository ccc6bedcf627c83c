//! A large page is built in steps, between which the engine does other work.

use latchdb_command::FinalValue;

use super::final_value::PageBudget;

/// A step adds at most this many entries to a page, in about half a millisecond.
pub(super) const PAGE_STEP_LENGTH: usize = 4096;

/// The start of the page of a query, which the next evaluation of that query continues.
#[derive(Clone, Debug)]
pub struct PartialPage(pub(super) PageState);

#[derive(Clone, Debug)]
pub(super) enum PageState {
    Final { entries: Vec<(Vec<u8>, FinalValue)>, budget: PageBudget },
    Reached { members: Vec<(Vec<u8>, i64)>, page_bytes: usize, next_member: Vec<u8> },
}
