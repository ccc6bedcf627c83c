//! The state of a replica: keys, queries, feeds and snapshots.
//!
//! The store is deterministic and single-threaded. It has no I/O, clock or randomness, and no call does unbounded work.
//! The one exception is invisible: once a table is large, a background thread faults in its next memory pages.
//!
//! - An origin turns client updates into a batch with [`Store::prepare_updates`], which changes nothing.
//! - Every replica joins committed batches, in any order, with [`Store::join_batches`].
//! - [`Store::advance_finality`] makes closed keys final, and [`Store::evaluate_queries`] answers from the result.
//! - [`Store::begin_snapshot`] and [`Store::install_chunk`] carry state to checkpoints and to lagging replicas.
//! - [`Store::run_maintenance`] does the deferred work, and must be called until it returns `false`.
//! - [`Store::take_cold_jobs`] returns the disk work that moves cold data out of memory and back.
//!
//! See `journal/key-table.md` and `journal/delta-encoding.md` for the alternatives that were measured.

mod apply;
mod codec;
mod cold;
mod deduplication;
mod feed;
mod finality;
mod growth_history;
mod keyspace;
mod maintenance;
mod query;
mod ranked;
mod snapshot;
mod store;
mod table;
mod validation;
mod worker_thread;

pub use codec::DecodeError;
pub use codec::packing::{pack_chunks, unpack_chunk};
pub use codec::payload::{PayloadBuilder, UpdateBatch};
pub use codec::sections::Sections;
pub use cold::{
    ColdDamage, ColdJob, ColdLane, ColdManifest, ColdStatistics, DeferredIncrements, InstallPreview, Jobs, Spool,
    SpoolRange, Task,
};
pub use deduplication::writers::{StreamSuccession, UnappliedDots, WriterOwner};
pub use feed::{Shard, find_redelivery_time};
pub use finality::decision::{FinisherRanks, RankGroup, UnappliedIncrements};
pub use finality::gate::{FinalityWatermarks, LossWatermarks};
pub use finality::keyspace_close::format_close_key;
pub use finality::outcome::RoundOutcome;
pub use growth_history::GrowthHistory;
pub use keyspace::{CATALOG_INDEX, CATALOG_KEYSPACE, SPANNING_CATALOG_PREFIX, find_unknown_name_error};
pub use query::watch::WatchId;
pub use query::{FeedWait, KeyReport, KeyState, PartialPage, QueryBudget, RenderError};
pub use snapshot::column_merge::ColumnMerge;
pub use snapshot::export::StoredKey;
pub use snapshot::key_move::MoveCursor;
pub use snapshot::key_samples::{KeySample, MAX_KEY_SAMPLE_COUNT};
pub use snapshot::parallel_install::{ParallelInstall, find_chunk_keyspace};
pub use snapshot::scan::{ScanId, SnapshotSection, SnapshotShard, SnapshotStep};
pub use store::{Epoch, Store, StoreStatistics};
use store::{GROUP_LENGTH, STEP_BUDGET};
pub use validation::{
    ConnectionSchema, EventSample, MemoryPressure, OriginContext, PreparedUpdates, RaceContext, Ranking,
    ValidationOutcome,
};
