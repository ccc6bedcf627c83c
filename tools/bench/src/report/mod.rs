//! What each generator measures, and the report that merges and verifies it.

mod format;
mod kinds;
mod measurements;
mod result;
mod summary;

pub use kinds::{KindSummary, Submission, UpdateKind};
pub use measurements::{Count, ErrorCount, Measurements, Metric};
pub use result::{Convergence, GeneratorResult, RESULT_FORMAT_VERSION, ReplicaUsage, write_json_file};
pub use summary::{Report, TimelineRow};
