//! `latchdb backup`: streams a point-in-time snapshot from one replica into a file.

use std::path::PathBuf;
use std::process::ExitCode;

use indicatif::HumanBytes;
use latchdb_replica::BackupHeader;
use latchdb_storage::create_backup_file;

use crate::connection::ConnectionArguments;
use crate::download::{CompletenessArguments, Download};
use crate::output_file::OutputFile;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The file to create.
    output_file: PathBuf,
    #[command(flatten)]
    completeness: CompletenessArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let path = &arguments.output_file;
    let output_file = OutputFile::new(path)?;
    let mut writer = create_backup_file(output_file.get_partial_path())?;
    let mut download = Download::request_snapshot(arguments.connection.open_connection()?, arguments.completeness)?;
    let BackupHeader { key_count, source, .. } = arguments.completeness.decode_header(&download.header.0)?;
    writer.write_chunk(&download.header.0)?;
    while let Some(chunk) = download.read_chunk()? {
        writer.write_chunk(&chunk)?;
    }
    writer.finish()?;
    output_file.publish_file()?;
    let size = HumanBytes(std::fs::metadata(path)?.len());
    println!("Wrote {key_count} keys from {source} to {} ({size}).", path.display());
    Ok(ExitCode::SUCCESS)
}
