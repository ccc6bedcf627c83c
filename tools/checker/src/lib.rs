//! Checks a recorded client history against the guarantees.
//!
//! The checker shares no code with the server. It has its own schema parser and its own model of each type.
//!
//! Because values only grow, no search over orderings is needed. Every answer must lie between two bounds: the join of
//! the updates that *may* have taken effect when it arrived, and the join of the acknowledgements and answers that it
//! *must* reflect. Both come from one sweep over the events of a key, so checking takes O(n log n) time.
//!
//! ```
//! use latchdb_checker::history::{Answer, Condition, Event, Query, Request, Threshold};
//! use latchdb_checker::{Check, Schema, check_events};
//!
//! let schema = Schema::parse("[keyspaces.wins]\ntype = 'tally(100)'")?;
//! let condition = Condition::Threshold { key: "wins:ada".into(), path: vec![], threshold: Threshold::AtLeast(1) };
//! let yes_without_update = Event::Query(Query {
//!     session: None,
//!     replica: "eu-0".into(),
//!     invoke_us: 10,
//!     complete_us: 20,
//!     is_final_read: false,
//!     request: Request::Condition(condition),
//!     answer: Answer::Yes,
//! });
//! let report = check_events(&schema, &[yes_without_update])?;
//! assert_eq!(report.violations[0].check, Check::AnswersAreJustified);
//! # Ok::<(), latchdb_checker::CheckError>(())
//! ```

mod checks;
mod claim;
mod error;
mod files;
pub mod history;
mod model;
mod ranked;
mod record;
mod report;
mod rules;
mod schema;

pub use checks::{CONVERGENCE_LIMIT_US, check_events};
pub use error::CheckError;
pub use files::{check_files, check_files_with_progress};
pub use report::{Check, CheckCounts, Evidence, Report, Violation};
pub use schema::Schema;
