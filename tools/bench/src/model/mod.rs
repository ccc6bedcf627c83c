//! What the cluster's answers may be, computed from the schedule alone.
//!
//! [`Bounds`] checks answers as they arrive. [`audit_run`] checks what depends on the outcomes of other generators'
//! updates, from their merged [`Ledger`]s.

mod audit;
mod bounds;
mod ledger;
mod observation;
mod replay;

pub use audit::{Audit, ReadBack, audit_run};
pub use bounds::{Bounds, Step};
pub use ledger::{Ledger, Outcome};
pub use observation::{Finding, Observation, Observations, WrongAnswers, classify_answer};
