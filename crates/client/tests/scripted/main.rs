//! The client against mock replicas, which produce exact sequences of replies, silences and disconnections.

mod connections;
mod mock;
mod queries;
mod updates;
