//! Reads and installs many keys at once, for checkpoints, state deltas, backups, exports and moves.

pub(crate) mod column_merge;
mod division;
pub(crate) mod export;
mod install;
pub(crate) mod key_move;
pub(crate) mod key_samples;
pub(crate) mod parallel_install;
mod restore;
pub(crate) mod scan;
mod unruled_disputes;
