//! Updates: batches, dots, retries and outcomes.

mod batch;
mod methods;
mod outcome;
mod seal_order;
mod sharding;
mod submission;
mod writers;

pub use batch::UpdateBatch;
pub use outcome::{BatchOutcome, UpdateFailure, UpdateOutcome};
pub(crate) use writers::WriterRegistry;
