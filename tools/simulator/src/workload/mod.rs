//! Simulated clients, and the history of what they sent and received.

mod clients;
mod dots;
mod generator;
pub mod keyspaces;
mod names;
mod race_order;
mod referee;
mod resender;
pub mod rule;
mod survival;
mod translate;

pub use clients::{ClientOptions, ClientTimer, Clients};
pub use race_order::check_race_order;
pub use resender::Resender;
