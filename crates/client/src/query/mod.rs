//! Queries: submission within a session, and typed answers.

mod answers;
mod methods;
mod sharding;
mod standings;
mod submission;

pub use answers::{DisputedSlot, FinalPage, Finality, Outcome, Progress, Rank, Verdict};
pub use standings::ReachedPage;
pub(crate) use submission::{QueryResults, validate_wait};
