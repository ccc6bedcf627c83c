//! `latchdb export`: loads a snapshot into memory, and writes its values as rows.

mod flatten;
mod writer;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use latchdb_command::RegionSet;
use latchdb_disk::open_backup_file;
use latchdb_replica::BackupHeader;
use latchdb_store::Store;

use self::flatten::visit_rows;
use self::writer::RowWriter;
use crate::connection::ConnectionArguments;
use crate::download::{CompletenessArguments, Download};
use crate::input_file::{InputFile, is_standard_stream};
use crate::output_file::OutputFile;
use crate::row::Format;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Read this backup instead of a running replica.
    #[arg(long, value_name = "FILE")]
    backup_file: Option<PathBuf>,
    /// The file to create. The default is standard output.
    #[arg(long, value_name = "FILE")]
    output_file: Option<PathBuf>,
    /// The default follows the extension of --output-file, and is jsonl without one.
    #[arg(long)]
    format: Option<Format>,
    /// Export only this keyspace. Repeatable.
    #[arg(long = "keyspace", value_name = "NAME")]
    keyspaces: Vec<String>,
    #[command(flatten)]
    completeness: CompletenessArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let output_path = arguments.output_file.as_deref().filter(|path| !is_standard_stream(path));
    let format = match output_path {
        Some(path) => Format::choose_for_file(arguments.format, path)?,
        None => arguments.format.unwrap_or(Format::Jsonl),
    };
    let output_file = output_path.map(OutputFile::new).transpose()?;
    let (header, store) = match &arguments.backup_file {
        Some(path) => {
            let mut reader = open_backup_file(&InputFile::open_backup(path)?.path)?;
            let header = arguments.completeness.decode_header(&reader.read_chunk()?.unwrap_or_default())?;
            load_store(header, || Ok(reader.read_chunk()?))?
        }
        None => {
            let mut download =
                Download::request_snapshot(arguments.connection.open_connection()?, arguments.completeness)?;
            load_store(arguments.completeness.decode_header(&download.header.0)?, || download.read_chunk())?
        }
    };
    for name in &arguments.keyspaces {
        let keyspace = store.get_schema().find_keyspace(name.as_bytes());
        let keyspace = keyspace.with_context(|| format!("no keyspace is named {name:?}"))?;
        ensure!(!keyspace.is_retired, "keyspace {name:?} is retired");
        ensure!(
            !keyspace.is_receiving_keys(),
            "keyspace {name:?} is the destination of an unfinished move: export its source"
        );
    }
    let row_count = match output_file {
        Some(output_file) => {
            let file = File::options().write(true).create_new(true).mode(0o600).open(output_file.get_partial_path());
            let file = file.context("cannot create the export")?;
            let row_count =
                write_rows(&header, &store, &arguments.keyspaces, format, &file).context("cannot write the export")?;
            file.sync_all()?;
            output_file.publish_file()?;
            row_count
        }
        None => match write_rows(&header, &store, &arguments.keyspaces, format, io::stdout().lock()) {
            // The reader of a pipe, such as `head`, may stop early.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(ExitCode::SUCCESS),
            result => result.context("cannot write the export")?,
        },
    };
    eprintln!("Exported {row_count} rows.");
    Ok(ExitCode::SUCCESS)
}

fn load_store(
    header: BackupHeader,
    mut read_chunk: impl FnMut() -> anyhow::Result<Option<Vec<u8>>>,
) -> anyhow::Result<(BackupHeader, Store)> {
    let mut store = header.create_store()?;
    while let Some(chunk) = read_chunk()? {
        store.install_chunk(&chunk, RegionSet::ALL)?;
    }
    header.apply_finality(&mut store);
    Ok((header, store))
}

/// Writes the keyspaces `names`, or all of them, and returns the number of rows. The keys of an unfinished move are
/// written only in its source.
fn write_rows(
    header: &BackupHeader,
    store: &Store,
    names: &[String],
    format: Format,
    output: impl Write,
) -> io::Result<u64> {
    let (mut writer, mut row_count) = (RowWriter::new(format, BufWriter::new(output))?, 0);
    let is_complete = |name: &String| {
        header.has_complete_spanning_keyspaces
            && store.get_schema().find_keyspace(name.as_bytes()).is_some_and(|keyspace| keyspace.is_spanning())
    };
    if header.omission.is_some() && (names.is_empty() || !names.iter().all(is_complete)) {
        writer.write_incomplete_marker()?;
    }
    let keyspaces = store.get_schema().get_keyspaces().iter().filter(|keyspace| !keyspace.is_receiving_keys());
    for keyspace in keyspaces.filter(|keyspace| names.is_empty() || names.contains(&keyspace.name)) {
        store.visit_keys(keyspace, |stored| {
            visit_rows(keyspace, &stored, &mut |row| {
                row_count += 1;
                writer.write_row(row)
            })
        })?;
    }
    writer.flush().map(|()| row_count)
}
