//! `latchdb init` and `latchdb serve`, through the RESP and HTTP listeners of real processes.

mod bootstrap;
mod browser;
mod clients;
#[path = "../common/mod.rs"]
mod common;
mod counters;
mod data_files;
mod explain;
mod http;
mod lifecycle;
mod monitoring;
mod outcomes;
mod readiness;
mod resp;
mod security;
mod shards;
mod status_page;
mod surroundings;

use latchdb_cluster::{ClusterOptions, TestCluster};

const SCHEMA: &str = r#"
[keyspaces.wins]
type = "tally(2)"
triggers.prize = { at_least = 2, groups = ["payer"] }

[keyspaces.rounds]
type = "slots(2)"
triggers.round_sealed = { outcome = "sealed", groups = ["brackets"] }

[keyspaces.shots]
type = "counter"

[keyspaces.best]
type = "max"
sealable = true

[keyspaces.board]
type = "map(max)"
sealable = true
"#;

fn build_options() -> ClusterOptions {
    ClusterOptions::new(&["eu"], SCHEMA)
}

async fn start_cluster() -> TestCluster {
    TestCluster::start(common::BINARY, &build_options()).await
}
