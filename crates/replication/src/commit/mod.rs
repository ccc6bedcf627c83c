//! Decides whether this replica owns a stream, and commits that stream's batches with its mirrors.

mod demotion;
pub(crate) mod mirrors;
pub(crate) mod origin;
pub(crate) mod role;
mod window;
