//! Fault sequences that random schedules reach too rarely. They run on the simulated cluster, under its invariants.

mod broadcast;
mod closing;
mod repair;
mod script;
