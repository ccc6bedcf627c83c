//! `latchdb backup`: streams a point-in-time snapshot from one replica of each shard into a file or a directory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use indicatif::HumanBytes;
use latchdb_command::admin::Binary;
use latchdb_server::{BackupManifest, ChainLink, ShardChain};

use crate::backup_directory::BackupDirectory;
use crate::connection::ConnectionArguments;
use crate::download::{CompletenessArguments, DownloadedShard, PartOptions, download_backup};
use crate::input_file::is_standard_stream;
use crate::output_file::OutputFile;
use crate::s3_object::S3Object;
use crate::shards::Shards;

/// A restore keeps every part of a chain open, so a longer one ends with a full backup.
const MAX_PART_COUNT: usize = 400;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The file to create, `s3://bucket/key`, or `-` for standard output. In a `directory/` or an `s3://bucket/prefix/`, the
    /// backup adds only what has changed since the last one there.
    output_file: PathBuf,
    /// In a directory, write a backup that needs none of the earlier ones.
    #[arg(long)]
    full: bool,
    /// In a directory, check only the sizes of the earlier parts instead of reading them. If one is damaged, the backup
    /// succeeds but cannot be restored.
    // It saves one read of the chain, so use it only if the storage verifies its own checksums. See `journal/incremental-backups.md`.
    #[arg(long)]
    no_verify: bool,
    #[command(flatten)]
    completeness: CompletenessArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    ensure!(arguments.connection.shard.is_none(), "--shard does not apply: a restore needs every shard");
    if let Some(directory) = BackupDirectory::parse_argument(&arguments.output_file)? {
        println!("{}", extend_chain(&arguments, &directory)?);
    } else if let Some(object) = S3Object::parse_argument(&arguments.output_file)? {
        object.require_absence()?;
        // Some servers hide the objects under a key that exists. A writer of single files may lack the right to list.
        let has_chain =
            object.list_children().is_ok_and(|sizes| BackupManifest::find_last_number(sizes.keys()).is_some());
        ensure!(!has_chain, "{:?} is a prefix with backups: add a final slash to continue them", arguments.output_file);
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
    let shards = Shards::discover(&arguments.connection)?;
    let downloads = download_backup(&shards, arguments.completeness, output_file.get_partial_path(), None)?;
    output_file.publish_file()?;
    Ok(format_summary(&downloads, &arguments.output_file, std::fs::metadata(path)?.len()))
}

fn format_summary(downloads: &[DownloadedShard], location: &Path, byte_count: u64) -> String {
    let key_count: u64 = downloads.iter().map(|download| download.header.key_count).sum();
    let source = Vec::from_iter(downloads.iter().map(|download| download.header.source.as_str())).join(", ");
    format!("Wrote {key_count} keys from {source} to {} ({}).", location.display(), HumanBytes(byte_count))
}

/// Returns the manifest of the backup `number`, unless its chain is too long or is not usable. `sizes` lists `directory`.
fn read_base_manifest(
    directory: &BackupDirectory,
    number: u64,
    sizes: &BTreeMap<String, u64>,
    should_verify_parts: bool,
) -> anyhow::Result<Option<BackupManifest>> {
    let name = BackupManifest::format_name(number);
    let problem = match BackupManifest::read_file(&directory.fetch_file(&name)?) {
        Ok(Some(manifest)) => match manifest.check_parts(|name| sizes.get(name).copied()) {
            Ok(()) if manifest.part_sizes.len() >= MAX_PART_COUNT => return Ok(None),
            Ok(()) if !should_verify_parts => return Ok(Some(manifest)),
            Ok(()) => match manifest.part_sizes.keys().try_for_each(|name| directory.verify_part(name)) {
                Ok(()) => return Ok(Some(manifest)),
                Err(error) => format!("{error:#}"),
            },
            Err(problem) => problem,
        },
        Ok(None) => "it is not a manifest".to_owned(),
        Err(error) => error.to_string(),
    };
    eprintln!("warning: this is a full backup, because {name:?} cannot be continued: {problem}");
    Ok(None)
}

/// Adds the next backup to `directory`, and returns a summary for the operator.
fn extend_chain(arguments: &Arguments, directory: &BackupDirectory) -> anyhow::Result<String> {
    let shards = Shards::discover(&arguments.connection)?;
    directory.create_if_absent()?;
    let mut sizes = directory.list_files()?;
    let last_number = BackupManifest::find_last_number(sizes.keys());
    let base_number = last_number.filter(|_| !arguments.full);
    let base = base_number.map(|number| read_base_manifest(directory, number, &sizes, !arguments.no_verify));
    let mut chains = base.transpose()?.flatten().map(|manifest| manifest.chains).unwrap_or_default();
    chains.retain(|index, _| shards.list_selected().contains(index));
    let number = last_number.unwrap_or(0) + 1;
    let (name, part_name) = (BackupManifest::format_name(number), BackupManifest::create_part_name(number));
    let (part, part_path) = (PartOptions { name: &part_name, chains: &chains }, directory.get_local_path(&part_name));
    let downloads = download_backup(&shards, arguments.completeness, &part_path, Some(part))?;
    let part_bytes = std::fs::metadata(&part_path)?.len();
    sizes.insert(part_name.clone(), part_bytes);
    for DownloadedShard { index, header, link, applied_chunk_count } in &downloads {
        // A restore counts such a shard as missing.
        let Some(link) = link.as_ref().filter(|_| !(header.get_shard().is_some() && header.lacks_all_data())) else {
            continue;
        };
        let mut links = chains.remove(index).filter(|_| link.is_incremental).map_or(Vec::new(), |chain| chain.links);
        links.push(ChainLink { part_name: part_name.clone(), applied_chunk_count: *applied_chunk_count });
        chains.insert(*index, ShardChain { links, position: Binary(link.position.clone()) });
    }
    let links = Vec::from_iter(chains.values().flat_map(|chain| &chain.links));
    sizes.retain(|name, _| *name == part_name || links.iter().any(|link| link.part_name == *name));
    let manifest = BackupManifest { part_name, part_sizes: sizes, chains };
    directory.store_part(&manifest.part_name)?;
    directory.store_manifest(&name, &manifest)?;
    let dependencies = match manifest.part_sizes.keys().next().filter(|&first| *first != manifest.part_name) {
        Some(first) => format!("It needs the parts from {first} on."),
        None => "It needs no earlier backup.".to_owned(),
    };
    Ok(format!("{} {dependencies}", format_summary(&downloads, &directory.format_location(&name), part_bytes)))
}
