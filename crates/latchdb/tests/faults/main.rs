//! Runs the adversarial workload on real processes while faults occur, and checks the history against every guarantee.
//!
//! A failing test keeps its history and the replicas' logs, and prints their directory.

mod command_line;
mod disk;
mod network;
mod process;
mod random;
mod run;
