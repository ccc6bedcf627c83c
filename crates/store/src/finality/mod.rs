//! What can no longer change: final keys, the rulings and race positions that have won, and the suspension of all
//! three.

pub(crate) mod decision;
pub(crate) mod full_rounds;
pub(crate) mod gate;
pub(crate) mod keyspace_close;
pub(crate) mod outcome;
pub(crate) mod suspension;
