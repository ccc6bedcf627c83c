//! Streams, watermarks and repair as a state machine without I/O.
//!
//! A [`Replicator`] receives messages, time and log completions, and produces messages, log records and committed
//! batches. Batch payloads are opaque here. `docs/architecture.md` describes the protocol.
//!
//! | Module | Job |
//! |---|---|
//! | `replicator` | Connects the other modules, and routes inputs to them |
//! | `origin`, `mirrors` | Appends batches to this replica's stream, and commits them on the mirrors that it has chosen |
//! | `holder` | Stores the batches of own and mirrored streams, and votes on their `Close` |
//! | `closer` | Decides when a stream must end, and proposes its `Close` |
//! | `broadcast`, `grid` | Sends committed entries to the region, and through relays to other regions |
//! | `gather`, `fitness` | Joins the batches of a large region at a hub, and rates replicas for such roles |
//! | `inbox` | Orders received entries and applies them to the `table` |
//! | `table`, `counted`, `watermark` | The applied position of each stream, and the watermarks that follow from it |
//! | `gossip`, `repair`, `grace`, `cache` | Finds gaps and fetches the missing entries |
//! | `lag` | Decides when a state delta is cheaper than fetching |
//! | `catch_up` | Decides when a restarted replica may answer and vote |
//! | `truncation` | Decides which log records no replica can need any more |
//! | `detector`, `overload` | Probes peers, and lengthens intervals and timeouts when their replies are late |

mod broadcast;
mod cache;
mod catch_up;
mod clock;
mod closer;
mod context;
mod counted;
mod detector;
mod entry;
mod entry_list;
mod fitness;
mod frame_queue;
mod gather;
mod gossip;
mod grace;
mod grid;
mod holder;
mod inbox;
mod lag;
mod membership;
mod message;
mod mirrors;
mod origin;
mod outbox;
mod overload;
mod proposal;
mod repair;
mod replicator;
mod report;
mod settings;
mod stream_map;
mod table;
mod truncation;
mod validation;
mod watermark;

pub use clock::{MILLISECOND, Micros, SECOND};
pub use entry::{Batch, Close, Control, Descriptor, Entry, Holder};
pub use fitness::Fitness;
pub use gossip::PeerProgress;
pub use holder::Record;
pub use inbox::Pause;
pub use lag::DeltaCost;
pub use membership::Membership;
pub use message::{Lane, Message};
pub use origin::Refusal;
pub use outbox::{Output, SyncTicket};
pub use replicator::{Replicator, ReplicatorOptions};
pub use report::{BlockingStream, ReplicationCounters};
pub use settings::ReplicationSettings;
pub use table::{BatchOutcome, StreamState, StreamTable, are_valid_streams};
pub use watermark::{Marks, Scope};
