//! `latchdb backup`: streams a point-in-time snapshot from one replica into a file.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use indicatif::HumanBytes;
use latchdb_disk::create_backup_file;
use latchdb_replica::BackupHeader;

use crate::connection::ConnectionArguments;
use crate::download::{CompletenessArguments, Download};
use crate::input_file::is_standard_stream;
use crate::output_file::OutputFile;
use crate::s3_object::S3Object;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The file to create, `s3://bucket/key`, or `-` for standard output.
    output_file: PathBuf,
    #[command(flatten)]
    completeness: CompletenessArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if let Some(object) = S3Object::parse_argument(&arguments.output_file)? {
        object.require_absence()?;
        let (file, summary) = write_temporary_backup(&arguments)?;
        object.upload_file(&file)?;
        println!("{summary}");
    } else if is_standard_stream(&arguments.output_file) {
        let mut output = io::stdout();
        ensure!(!output.is_terminal(), "a backup is binary: redirect standard output, or name a file");
        let (mut file, summary) = write_temporary_backup(&arguments)?;
        io::copy(&mut file, &mut output).and_then(|_| output.flush()).context("cannot write the backup")?;
        eprintln!("{summary}");
    } else {
        println!("{}", write_backup(&arguments, &arguments.output_file)?);
    }
    Ok(ExitCode::SUCCESS)
}

/// A replica cancels a backup that is read too slowly, so a pipe or an upload must not set the pace.
fn write_temporary_backup(arguments: &Arguments) -> anyhow::Result<(File, String)> {
    let directory = tempfile::tempdir().context("cannot create a temporary directory: set TMPDIR")?;
    let path = directory.path().join("backup");
    let summary = write_backup(arguments, &path)?;
    Ok((File::open(path)?, summary))
}

/// Returns a summary for the operator.
fn write_backup(arguments: &Arguments, path: &Path) -> anyhow::Result<String> {
    let output_file = OutputFile::new(path)?;
    let mut writer = create_backup_file(output_file.get_partial_path())?;
    let mut download = Download::request_snapshot(arguments.connection.open_connection()?, arguments.completeness)?;
    let BackupHeader { key_count, source, .. } = arguments.completeness.decode_header(&download.header.0)?;
    writer.write_chunk(&download.header.0)?;
    while let Some(chunk) = download.read_chunk()? {
        writer.write_chunk(&chunk)?;
    }
    writer.finish_file()?;
    output_file.publish_file()?;
    let size = HumanBytes(std::fs::metadata(path)?.len());
    Ok(format!("Wrote {key_count} keys from {source} to {} ({size}).", arguments.output_file.display()))
}
