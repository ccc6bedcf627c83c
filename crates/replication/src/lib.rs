//! Replication policy as a state machine without I/O: failure detection, roles, fan-out and gap repair.
//!
//! A [`Replicator`] receives messages, time and log completions, and produces messages, log records and committed
//! batches. It decides when things happen, and `latchdb-stream` decides whether they may. Batch payloads are opaque
//! here. `docs/architecture.md` describes the protocol.
//!
//! | Module | Job |
//! |---|---|
//! | `replicator` | Owns the other parts, and routes inputs to them |
//! | `view`, `outbox` | What every part reads, and where it puts messages and log records |
//! | `role`, `demotion` | Decides whether this replica owns a stream, or forwards updates to one that does |
//! | `origin`, `mirrors` | Opens this replica's stream, and sends its batches to the mirrors that it has chosen |
//! | `closer` | Decides when a stream must end, and proposes its `Close` |
//! | `broadcast`, `router`, `hub`, `send_window` | Sends committed entries to every replica, through two hubs |
//! | `grid`, `health` | Ranks and rates the replicas that pass them on |
//! | `inbox` | Orders received entries |
//! | `gossip`, `repair`, `cache` | Finds gaps and fetches the missing entries |
//! | `lag` | Decides when a state delta is cheaper than fetching |
//! | `catch_up`, `deposit` | Decides when a restarted replica may answer and vote |
//! | `disk`, `truncation` | Tracks this replica's log and checkpoint, and collects the checkpoint frontiers of its region |
//! | `redundancy`, `refill` | Finds what has lost its second copy, and copies it |
//! | `prober`, `detector`, `overload` | Probes peers, and lengthens intervals and timeouts when their replies are late |
//! | `readiness`, `member_monitor` | Derives signals for load balancers and operators from the probes |

mod broadcast;
mod cache;
mod catch_up;
mod clock;
mod closer;
mod demotion;
mod deposit;
mod detector;
mod disk;
mod entry_list;
mod forgetter;
mod frame_queue;
mod gossip;
mod grid;
mod growth;
mod health;
mod hub;
mod inbox;
mod lag;
mod lost_streams;
mod member_monitor;
mod message;
mod mirrors;
mod origin;
mod outbox;
mod overload;
mod prober;
mod readiness;
mod redundancy;
mod refill;
mod repair;
mod replicator;
mod role;
mod router;
mod send_window;
mod settings;
mod truncation;
mod view;

pub use clock::{MILLISECOND, Micros, SECOND};
pub use gossip::PeerProgress;
pub use health::Health;
pub use inbox::Pause;
pub use lag::StateDeltaCost;
pub use message::{Hop, Lane, Message};
pub use outbox::{Output, SyncTicket};
pub use replicator::{Impairment, Refusal, ReplicationCounters, Replicator, ReplicatorOptions, VoterChange};
pub use router::SharedRouter;
pub use settings::ReplicationSettings;
