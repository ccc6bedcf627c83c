//! `latchdb restore`: sets up a new cluster whose replicas start from a backup.

use std::path::PathBuf;
use std::process::ExitCode;

use latchdb_disk::open_backup_file;
use latchdb_replica::BackupHeader;
use latchdb_server::InitOptions;

use crate::download::describe_omission;
use crate::init::{DeploymentArguments, create_deployment};
use crate::input_file::InputFile;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file or the `s3://bucket/key` that `latchdb backup` wrote.
    backup_file: PathBuf,
    #[command(flatten)]
    deployment: DeploymentArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let backup = InputFile::open_backup(&arguments.backup_file)?;
    let content = InitOptions { backup_file: Some(backup.path.clone()), ..InitOptions::default() };
    let exit_code = create_deployment(&arguments.deployment, content)?;
    let header = BackupHeader::decode(&open_backup_file(&backup.path)?.read_chunk()?.unwrap_or_default())?;
    if let Some(description) = describe_omission(&header) {
        eprintln!("warning: {description}");
    }
    println!(
        "\nOnly the keys that were final in the backup are final. Send the updates since the backup again, and then run \
         `latchdb replica accept-loss`."
    );
    Ok(exit_code)
}
