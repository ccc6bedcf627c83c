//! `latchdb backup`: streams a point-in-time snapshot from one replica of each shard into a file.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use indicatif::HumanBytes;

use crate::connection::ConnectionArguments;
use crate::download::{CompletenessArguments, download_backup};
use crate::input_file::is_standard_stream;
use crate::output_file::OutputFile;
use crate::s3_object::S3Object;
use crate::shards::Shards;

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
    ensure!(arguments.connection.shard.is_none(), "--shard does not apply: a restore needs every shard");
    let shards = Shards::discover(&arguments.connection)?;
    let headers = download_backup(&shards, arguments.completeness, output_file.get_partial_path())?;
    let key_count: u64 = headers.iter().map(|header| header.key_count).sum();
    let source = Vec::from_iter(headers.into_iter().map(|header| header.source)).join(", ");
    output_file.publish_file()?;
    let size = HumanBytes(std::fs::metadata(path)?.len());
    Ok(format!("Wrote {key_count} keys from {source} to {} ({size}).", arguments.output_file.display()))
}
