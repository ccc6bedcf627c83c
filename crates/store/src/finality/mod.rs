//! What can no longer change: final keys, the rulings and race positions that have won, and the suspension of all
//! three.

pub(crate) mod decision;
pub(crate) mod gate;
pub(crate) mod outcome;
pub(crate) mod suspension;
