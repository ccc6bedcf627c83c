//! The statically typed lattices.

pub mod counter;
pub mod dot_set;
mod event_list;
pub mod extremum;
pub mod inline_counter;
pub mod map;
pub mod set;
pub mod slots;
pub mod tally;
pub mod top_k;
