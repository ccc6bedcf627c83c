//! Runs the adversarial workload on real processes while faults occur, and checks the history against every guarantee.
//!
//! A failing test keeps its history and the replicas' logs, and prints their directory.

mod backup;
mod cold_data;
mod command_line;
#[path = "../common/mod.rs"]
mod common;
mod disk;
mod feeds;
mod key_move;
mod lost_logs;
mod membership;
mod network;
mod operator;
mod process;
mod random;
mod recovery;
mod region_outage;
mod removal;
mod run;
mod session_tokens;
mod standings;
mod topology_changes;
mod tournament;
mod transfer;
mod two_copies;
mod upgrade;
