//! Carries blocks of bytes in one direction over datagrams that may be lost, duplicated or reordered.
//!
//! A [`Sender`] cuts each block into data shards and adds Reed-Solomon parity shards. Any shards restore the block, if there
//! are as many as it has data shards, so a [`Receiver`] delivers nearly every block without waiting for a round trip. It
//! reports the rest as feedback, and the sender repeats their missing shards. [`CongestionControl`] finds the rate for a [`Pacer`].
//!
//! The caller passes the time, and moves the datagrams. See `journal/datagram-transport.md`.

mod congestion;
mod pacer;
mod parity;
mod path_monitor;
mod receiver;
mod return_delay;
mod sender;
mod wire;

pub use congestion::{CongestionControl, PathStatistics, Priority};
pub use pacer::Pacer;
pub use receiver::{DeliveryOrder, Receiver};
pub use sender::Sender;

pub const MAX_BLOCK_BYTES: usize = 8 << 20;
/// Every path must carry datagrams of this size. QUIC guarantees it.
pub const MIN_DATAGRAM_BYTES: usize = 1024;
/// A sender takes no further block while this many bytes, or blocks, follow the first undelivered one.
const WINDOW_BYTES: usize = 16 << 20;
const WINDOW_BLOCK_COUNT: u64 = 4096;
