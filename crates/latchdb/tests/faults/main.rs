//! Runs the adversarial workload on real processes while faults occur, and checks the history against every guarantee.
//!
//! A failing test keeps its history and the replicas' logs, and prints their directory.

mod backup;
mod command_line;
mod disk;
mod feeds;
mod lost_logs;
mod membership;
mod network;
mod operator;
mod process;
mod random;
mod removal;
mod run;
mod transfer;
