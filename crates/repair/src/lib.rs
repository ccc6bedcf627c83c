//! State deltas: catching up at the cost of the keys changed, not the updates missed.
//!
//! The receiver pauses the regions in which it is far behind and asks a source for a snapshot of the keys that changed
//! since its frontier. It downloads every chunk before it installs the first, so a source that dies leaves nothing
//! half done. It adopts counter columns, dots and stream positions for the regions in which the snapshot dominates.
//!
//! Regions that no one source is current in get concurrent transfers.
//!
//! A source offers its snapshot to the whole region of a remote requester, so the first replica that notices a heal
//! starts the download for all. Each chunk crosses to the region once, through the replica that owns its stripe.

mod compression;
mod download;
mod exchange;
mod forecast;
mod history;
mod host;
mod installation;
mod keepalive;
mod message;
mod receiver;
mod selection;
mod source;
mod stripe;

pub use exchange::DeltaExchange;
pub use history::SavedHistory;
pub use host::Host;
pub use message::{DeltaMessage, SnapshotPosition};
pub use receiver::DeltaCounters;
