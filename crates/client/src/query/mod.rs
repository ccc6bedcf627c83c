//! Queries: submission within a session, and typed answers.

mod answers;
mod methods;
mod ranked;
mod region_failover;
mod sharding;
mod standings;
mod submission;

pub use answers::{DisputedSlot, FinalPage, Finality, Outcome, Progress, Rank, Verdict};
pub use ranked::ScoreOrder;
pub(crate) use region_failover::FailoverRecord;
pub use standings::ReachedPage;
pub(crate) use submission::{QueryResults, validate_wait};
