//! `latchdb restore`: sets up a new cluster whose replicas start from a backup.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use latchdb_command::RegionSet;
use latchdb_server::{Backup, BackupSnapshot, InitOptions};

use crate::download::CompletenessArguments;
use crate::init::{DeploymentArguments, create_deployment};
use crate::input_file::InputFile;
use crate::shard_schemas::require_equal_schemas;

/// `verify_records` starts again with an empty store at this size, because a backup can exceed the memory.
const MAX_VERIFIED_BYTES: u64 = 64 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file or the `s3://bucket/key` that `latchdb backup` wrote. A directory or `s3://bucket/prefix/` selects its last backup.
    backup_file: PathBuf,
    /// Take each shard that the backup lacks from this earlier backup of the same cluster.
    #[arg(long, value_name = "FILE")]
    fallback_backup: Option<PathBuf>,
    #[command(flatten)]
    completeness: CompletenessArguments,
    #[command(flatten)]
    deployment: DeploymentArguments,
}

/// Decodes every record against the schema, as the start of a replica will.
fn verify_records(snapshot: &BackupSnapshot) -> anyhow::Result<()> {
    let mut store = snapshot.header.create_store()?;
    let max_bytes = store.measure_memory() + MAX_VERIFIED_BYTES;
    for chunk in snapshot.iter_chunks() {
        if store.measure_memory() > max_bytes {
            store = snapshot.header.create_store()?;
        }
        store.install_chunk(&chunk?, RegionSet::ALL)?;
    }
    Ok(())
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    // Its errors must not wait for the download of a backup.
    let topology = arguments.deployment.load_topology()?;
    let input = InputFile::open_backup(&arguments.backup_file)?;
    let fallback = arguments.fallback_backup.as_deref().map(InputFile::open_backup).transpose()?;
    let mut backup = Backup::open(&input.path)?;
    let uses_fallback = fallback.is_some() && !backup.list_missing_shards().is_empty();
    if let Some(fallback) = &fallback {
        for index in backup.list_missing_shards() {
            eprintln!("warning: shard {index} comes from --fallback-backup, and lacks the updates since that");
        }
        backup.fill_missing_shards(Backup::open(&fallback.path)?)?;
    }
    arguments.completeness.check_snapshots(&backup)?;
    backup.iter_snapshots().try_for_each(verify_records).context("no replica could start from the backup")?;
    backup.begin_partial_moves()?;
    let is_incomplete = backup.iter_snapshots().any(|snapshot| snapshot.header.omission.is_some());
    let mut schemas = Vec::new();
    for BackupSnapshot { header, .. } in backup.iter_snapshots() {
        schemas.push((
            header.get_shard().map_or(0, |shard| shard.index),
            header.create_store()?.get_schema().format_toml(),
        ));
    }
    let exit_code = create_deployment(
        &arguments.deployment,
        InitOptions { topology, backup: Some(backup), ..InitOptions::default() },
    )?;
    if let Err(error) = require_equal_schemas(&schemas) {
        eprintln!("warning: {error:#}");
    }
    println!(
        "\nOnly the keys that were final in the backup are final. Repeat the schema changes, the updates and the FEEDACK of each \
         race event, run `latchdb replica accept-loss`, and then repeat the rulings."
    );
    let backup_name = if uses_fallback { "the backup of each shard" } else { "the backup" };
    match is_incomplete {
        true => println!(
            "The backup is incomplete, so start each of these steps from when the first replica became unreachable or fell \
             behind, before {backup_name}."
        ),
        false => println!("Start each of these steps from when {backup_name} began."),
    }
    Ok(exit_code)
}
