//! Lattices whose type is chosen at run time.

pub mod check;
pub mod digest;
mod encoding;
pub mod lattice_type;
mod merge;
mod parameters;
pub mod parse;
pub mod prefetch;
mod query;
pub mod ranking;
pub mod record;
pub mod release;
pub mod standings;
pub mod value;
