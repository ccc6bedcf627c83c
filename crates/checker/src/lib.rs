//! Checks a recorded client history against the guarantees.
//!
//! The checker shares no code with the server. It has its own schema parser and its own model of each type.

pub mod history;
