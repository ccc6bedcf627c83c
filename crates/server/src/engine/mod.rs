//! The threads that drive a `Replica`: the engine, the log writer and the checkpoint writer.

mod caller_budget;
mod caller_lock;
mod cold;
mod disk;
mod driver;
mod handle;
mod job_queue;
mod mailbox;
mod report_queue;
mod trigger_index;

pub(crate) use caller_budget::refill_caller_budget;
pub(crate) use driver::start_engine;
pub(crate) use handle::{
    Completion, Delivery, EngineHandle, Event, REQUEST_OVERHEAD_BYTES, Reply, ReplySender, RequestKind,
};
pub(crate) use report_queue::is_report;
pub(crate) use trigger_index::TriggerIndex;
