//! Deterministic simulation of whole clusters under faults.
//!
//! A *schedule* runs the production replica, log and checkpoint code on in-memory disks in virtual time. Its seed
//! determines everything: topology, settings, workload and faults. This crate's README is the manual.
//!
//! | Module | Job |
//! |---|---|
//! | `scenario`, `spanning_scenario`, `datagram_scenario` | Draws the parameters of a schedule |
//! | `simulation` | Runs its phases, and checks progress after faults |
//! | `cluster` | Drives the replicas, their disks and the network |
//! | `faults` | Injects and reverts faults |
//! | `workload` | Runs clients and records their history for `latchdb_checker` |
//! | `operator` | Changes the schema and the membership |
//! | `invariants` | Checks the replicas' internal state after every turn |
//! | `durability` | Checks that the disks have two copies of every applied update |
//! | `runner` | Runs many schedules in parallel |
//! | `load` | Measures latency, traffic and processor time in a large cluster under steady load |
//! | `scripted` | Tests fault sequences that schedules reach too rarely |

mod backup;
mod backup_chain;
mod cluster;
mod coverage;
mod datagram_scenario;
mod durability;
mod faults;
mod invariants;
mod load;
mod operator;
mod random;
mod runner;
mod scenario;
#[cfg(test)]
mod scripted;
mod simulation;
mod spanning_scenario;
mod time;
mod violation;
mod workload;

pub use backup_chain::FIRST_CHAIN_SEED;
pub use coverage::Coverage;
pub use datagram_scenario::FIRST_DATAGRAM_SEED;
pub use faults::{DATAGRAM_FAULT_KINDS, FAULT_KINDS, FaultKind};
pub use load::{LoadOptions, LoadReport, run_load};
pub use runner::{CampaignOptions, Outcome, Summary, run_campaign, run_schedule};
pub use spanning_scenario::FIRST_SPANNING_SEED;
pub use violation::{Violation, ViolationKind};
pub use workload::rule::FIRST_RULE_SEED;
