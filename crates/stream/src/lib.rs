//! The safety rules of replicated streams.
//!
//! This crate decides what *may* happen, and `latchdb-replication` decides when. It has no timer, load estimate,
//! randomness or I/O: each function gets what it reads as arguments, and returns what must be logged or sent. Any
//! message may be lost, duplicated, reordered or delayed. `docs/architecture.md` describes the protocol.
//!
//! | Module, in reading order | Rule |
//! |---|---|
//! | `entry`, `membership`, `message`, `record` | What streams, clusters, messages and logs consist of |
//! | `origin` | A batch commits once its origin and one mirror have synced it |
//! | `holder`, `proposal` | A stream has one `Close`, whose length covers every committed batch |
//! | `table`, `counted`, `watermark` | A key is final only when no counted stream can change it |
//! | `truncation` | Some checkpoint dominates every truncated batch of a region |
//! | `voters` | No member change lets two majorities of a region miss each other |
//! | `table::forgetting` | Forgetting a retired stream changes no watermark, and admits none of its entries again |
//! | `copies` | What is applied survives the loss of any one failure group |
//! | `log_id`, `loss` | A `Close` says so if two holders have lost their logs |
//! | `witness` | No `Close` drops an entry that a reachable member has, even after two rollbacks |
//! | `validation` | Decoded input names only known replicas, and no number in it can overflow |
//!
//! # Obligations of the caller
//!
//! 1. Carry out each [`Effect`]: log its record, and send its reply only once the log is synced through that record.
//! 2. Use a new [`Holder::incarnation`] after every start and after every failed write, and drop the [`OwnStream`] and
//!    the replies that wait for a sync.
//! 3. Pass every record of the log to [`HeldStreams::apply_record`] before the first request.
//! 4. Apply and publish only committed entries: the results of [`OwnStream::commit_batches`],
//!    [`Proposal::handle_reply`] and [`HeldStreams::get_committed_entry`]. Apply none while [`HeldStreams::is_frozen`].
//! 5. Validate updates, check [`OwnStream::is_admitted`] and append, with no change to the table in between.
//! 6. Report a checkpoint only once it is synced, and only if [`may_report_checkpoint`].
//! 7. Create incarnations with [`LogId::create_incarnation`], and change the [`LogId`] exactly when records are lost.
//! 8. Pass to [`StreamTable::forget_streams`] only streams whose `Close` has passed [`Truncation`] in their region.
//! 9. Evaluate a report only with the [`Voters`] that its sender knew, and report during a change only once that is synced.

mod checksummed;
mod copies;
mod counted;
mod entry;
mod holder;
mod log_history;
mod log_id;
mod loss;
mod membership;
mod message;
mod origin;
mod proposal;
mod record;
mod stream_map;
mod table;
mod truncated_batches;
mod truncation;
mod validation;
mod voters;
mod watermark;
mod witness;

pub use checksummed::Checksummed;
pub use copies::{MissingCopy, RegionDisks};
pub use entry::{Batch, Close, Control, Descriptor, Entry, Holder, Loss};
pub use holder::{Effect, HeldStreams, HolderState, may_commit_at_mirror};
pub use log_history::{CopiedLog, LogHistory};
pub use log_id::{LogId, ProcessTag};
pub use membership::Membership;
pub use message::{DiskReport, ForcedClose, LoggedEntries, Promise, Reply, Request};
pub use origin::{BatchContent, MAX_UNCOMMITTED_BATCH_COUNT, OwnStream};
pub use proposal::{Proposal, ProposalStep, Quorum};
pub use record::{Ballot, CloseValue, Record};
pub use stream_map::StreamMap;
pub use table::{
    BatchOutcome, BlockingStream, RegionReport, RegionState, RegionSurvey, StreamIdSet, StreamState, StreamTable,
    are_valid_streams, get_close_alias, get_urgent_alias,
};
pub use truncated_batches::TruncatedBatches;
pub use truncation::{
    CheckpointRound, Truncation, VoterHandover, may_report_checkpoint, may_report_checkpoint_after_pledge,
};
pub use validation::are_in_range;
pub use voters::Voters;
pub use watermark::{Scope, StreamBounds};
pub use witness::{
    CloseProgress, WitnessReport, WitnessedPrefix, is_close_undecided, is_passed_by_watermark, is_rollback_witnessed,
};
