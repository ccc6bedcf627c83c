//! Simulated clients, and the history of what they sent and received.

mod clients;
mod dots;
mod generator;
pub mod keyspaces;
mod translate;

pub use clients::{ClientOptions, ClientTimer, Clients};
