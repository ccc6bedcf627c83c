//! `latchdb export`: loads the snapshot of one shard at a time into memory, and writes its values as rows.

mod flatten;
mod split_move;
mod writer;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use latchdb_command::RegionSet;
use latchdb_replica::BackupHeader;
use latchdb_server::Backup;
use latchdb_store::Store;

use self::flatten::visit_rows;
use self::split_move::find_split_move;
use self::writer::RowWriter;
use crate::connection::ConnectionArguments;
use crate::download::{CompletenessArguments, Download, download_backup};
use crate::input_file::{InputFile, is_standard_stream};
use crate::output_file::OutputFile;
use crate::row::Format;
use crate::shards::Shards;
use crate::transfer_progress::TransferProgress;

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
    let write_export = |output: &mut dyn Write| {
        let (mut writer, mut row_count) = (None, 0);
        let mut output = Some(BufWriter::new(output));
        visit_snapshots(&arguments, |store, is_incomplete| {
            validate_keyspaces(store, &arguments.keyspaces)?;
            let mut write_store = || {
                // Nothing is written before the first snapshot is validated.
                if let Some(output) = output.take() {
                    let writer = writer.insert(RowWriter::new(format, output)?);
                    is_incomplete.then(|| writer.write_incomplete_marker()).transpose()?;
                }
                writer.as_mut().map_or(Ok(0), |writer| write_rows(store, &arguments.keyspaces, writer))
            };
            row_count += write_store().context("cannot write the export")?;
            Ok(())
        })?;
        anyhow::Ok(row_count)
    };
    let row_count = match output_file {
        Some(output_file) => {
            let file = File::options().write(true).create_new(true).mode(0o600).open(output_file.get_partial_path());
            let mut file = file.context("cannot create the export")?;
            let row_count = write_export(&mut file)?;
            file.sync_all()?;
            output_file.publish_file()?;
            row_count
        }
        None => match write_export(&mut io::stdout()) {
            // The reader of a pipe, such as `head`, may stop early.
            Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => {
                return Ok(ExitCode::SUCCESS);
            }
            result => result?,
        },
    };
    eprintln!("Exported {row_count} rows.");
    Ok(ExitCode::SUCCESS)
}

/// Calls `visit` with the store of one shard at a time, and with whether the whole export is incomplete.
fn visit_snapshots(
    arguments: &Arguments,
    mut visit: impl FnMut(&Store, bool) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let Arguments { completeness, keyspaces, .. } = arguments;
    if let Some(path) = &arguments.backup_file {
        ensure!(arguments.connection.shard.is_none(), "--shard does not apply to --backup-file");
        let input = InputFile::open_backup(path)?;
        let backup = Backup::open(&input.path)?;
        completeness.check_backup(&backup)?;
        return visit_backup(&backup, arguments, visit);
    }
    let shards = Shards::discover(&arguments.connection)?;
    if let [index] = shards.list_selected()[..] {
        let progress = TransferProgress::start("received", None)?;
        let mut download =
            Download::request_snapshot(shards.get_connection(index)?, *completeness, None, progress.bar.clone())?;
        let header = completeness.decode_header(&download.header.0)?;
        let store = load_store(&header, move || download.read_chunk())?;
        drop(progress);
        return visit(&store, is_incomplete(&header, keyspaces)?);
    }
    // The first row must say whether any shard is incomplete, and all shards together may not fit in memory.
    let directory = tempfile::tempdir().context("cannot create a temporary directory: set TMPDIR")?;
    let path = directory.path().join("backup");
    download_backup(&shards, *completeness, &path, None)?;
    visit_backup(&Backup::open(&path)?, arguments, visit)
}

fn visit_backup(
    backup: &Backup,
    Arguments { completeness, keyspaces: names, .. }: &Arguments,
    mut visit: impl FnMut(&Store, bool) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut is_any_incomplete = !backup.list_missing_shards().is_empty();
    let mut schemas = Vec::new();
    for snapshot in backup.iter_snapshots() {
        is_any_incomplete |= is_incomplete(&snapshot.header, names)?;
        schemas.push(snapshot.header.create_store()?.get_schema().clone());
    }
    if let Some(description) = find_split_move(&schemas, names) {
        ensure!(
            completeness.allow_incomplete,
            "{description}: repeat `latchdb schema move`, select other keyspaces, or pass --allow-incomplete"
        );
        eprintln!("warning: {description}");
        is_any_incomplete = true;
    }
    for snapshot in backup.iter_snapshots() {
        let mut chunks = snapshot.iter_chunks();
        visit(&load_store(&snapshot.header, || Ok(chunks.next().transpose()?))?, is_any_incomplete)?;
    }
    Ok(())
}

/// Whether the snapshot may lack updates of the keyspaces `names`, or of any if there are none.
fn is_incomplete(header: &BackupHeader, names: &[String]) -> anyhow::Result<bool> {
    let store = header.create_store()?;
    let is_complete = |name: &String| {
        header.has_complete_spanning_keyspaces
            && store.get_schema().find_keyspace(name.as_bytes()).is_some_and(|keyspace| keyspace.is_spanning())
    };
    Ok(header.omission.is_some() && (names.is_empty() || !names.iter().all(is_complete)))
}

fn load_store(
    header: &BackupHeader,
    mut read_chunk: impl FnMut() -> anyhow::Result<Option<Vec<u8>>>,
) -> anyhow::Result<Store> {
    let mut store = header.create_store()?;
    while let Some(chunk) = read_chunk()? {
        store.install_chunk(&chunk, RegionSet::ALL)?;
    }
    header.apply_finality(&mut store);
    Ok(store)
}

fn validate_keyspaces(store: &Store, names: &[String]) -> anyhow::Result<()> {
    for name in names {
        let keyspace = store.get_schema().find_keyspace(name.as_bytes());
        let keyspace = keyspace.with_context(|| format!("no keyspace is named {name:?}"))?;
        ensure!(!keyspace.is_retired, "keyspace {name:?} is retired");
        ensure!(
            !keyspace.is_receiving_keys(),
            "keyspace {name:?} is the destination of an unfinished move: export its source"
        );
    }
    Ok(())
}

/// Writes the keyspaces `names`, or all of them, and returns the number of rows. The keys of an unfinished move are
/// written only in its source.
fn write_rows(store: &Store, names: &[String], writer: &mut RowWriter<impl Write>) -> io::Result<u64> {
    let mut row_count = 0;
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
