//! State deltas: catching up at the cost of the keys changed, not the updates missed.
//!
//! The receiver pauses the regions in which it is far behind and asks a source for a snapshot of the keys that changed
//! since its frontier. It adopts counter columns, dots and stream positions for the regions in which the snapshot
//! dominates, once it has every chunk. Keys without counters can be joined at any time, so it installs those meanwhile,
//! if a second member of its region could replace the source. A delta from another region is written to disk first.
//!
//! For the same reason, the source scans only the counters. Each of its secondary sources scans a shard of the other
//! keys, from a state that dominates the source's. What one replica scans is its snapshot shard.
//!
//! Regions that no one source is current in get concurrent transfers.
//!
//! A source offers its snapshot to the whole region of a remote requester, so the first replica that notices a heal
//! starts the download for all. Each chunk crosses to the region once, through the replica that owns its stripe.

mod arrival_timer;
mod base;
mod download;
mod exchange;
mod forecast;
mod gate;
mod history;
mod host;
mod installation;
mod keepalive;
mod message;
mod overflow;
mod pacing;
mod position;
mod receiver;
mod saving;
mod selection;
mod snapshot_shard;
mod source;
mod stripe;
mod timing;
mod tracking;

pub use exchange::DeltaExchange;
pub use history::SavedHistory;
pub use host::Host;
pub use message::DeltaMessage;
pub use position::SnapshotPosition;
pub use receiver::DeltaCounters;
pub use saving::SaveState;
