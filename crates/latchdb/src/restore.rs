//! `latchdb restore`: sets up a new cluster whose replicas start from a backup.

use std::path::PathBuf;
use std::process::ExitCode;

use latchdb_server::InitOptions;

use crate::init::{DeploymentArguments, create_deployment};

#[derive(clap::Args)]
pub struct Arguments {
    /// The file that `latchdb backup` wrote.
    backup_file: PathBuf,
    #[command(flatten)]
    deployment: DeploymentArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let content = InitOptions { backup_file: Some(arguments.backup_file), ..InitOptions::default() };
    create_deployment(&arguments.deployment, content)
}
