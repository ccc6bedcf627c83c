//! The checker's own model of the lattice types.
//!
//! The model never holds "the" value of a key, which no client can know. It holds bounds on that value.

mod bound;
mod final_value;
mod key_bound;
mod round;
mod standings;

pub(crate) use bound::Contribution;
pub(crate) use final_value::{is_at_cap, is_well_formed};
pub(crate) use key_bound::KeyBound;
pub(crate) use round::{RoundClaim, Ruling};
pub(crate) use standings::{Standings, compute_score};
