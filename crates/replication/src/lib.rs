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
//! | `commit` | Decides whether this replica owns a stream, and sends its batches to the mirrors |
//! | `close` | Decides when a stream must end, proposes its `Close`, and later forgets it |
//! | `broadcast` | Sends committed entries to every replica, through two hubs |
//! | `fetch` | Orders received entries, and fetches the missing ones unless a state delta is cheaper |
//! | `truncation` | Collects the region's checkpoint frontiers, and decides when a restarted replica may vote |
//! | `recovery` | Finds what has lost its second copy, and copies it |
//! | `failure_detection` | Probes peers, and derives signals for load balancers and operators |
//! | `voting` | Whether this process may vote, and as which incarnation |
//! | `member_poll` | The rounds and retries of every exchange that asks the members |
//! | `message` | What replicas send to each other |

mod broadcast;
mod clock;
mod close;
mod commit;
mod failure_detection;
mod fetch;
mod member_poll;
mod message;
mod outbox;
mod recovery;
mod replicator;
mod settings;
mod trace;
mod truncation;
mod view;
mod voting;

pub use broadcast::router::SharedRouter;
pub use clock::{MILLISECOND, Micros, SECOND};
pub use failure_detection::health::Health;
pub use fetch::gossip::PeerProgress;
pub use fetch::inbox::Pause;
pub use fetch::lag::StateDeltaCost;
pub use member_poll::MemberPoll;
pub use message::{Hop, Lane, Message};
pub use outbox::{Output, SyncTicket};
pub use replicator::{
    CheckpointProvenance, FullKeyspaces, Impairment, Refusal, ReplicationCounters, Replicator, ReplicatorOptions,
    VoterChange,
};
pub use settings::ReplicationSettings;
