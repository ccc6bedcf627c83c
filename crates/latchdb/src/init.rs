//! `latchdb init`: sets up a production cluster.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use latchdb_server::{InitOptions, Topology, initialize_cluster};

use crate::bootstrap::print_start_steps;
use crate::input_file::InputFile;
use crate::schema::read_schema_file;

#[derive(clap::Args)]
pub struct Arguments {
    /// TOML file with the initial keyspaces
    #[arg(long, value_name = "FILE")]
    schema: PathBuf,
    #[command(flatten)]
    deployment: DeploymentArguments,
}

/// The arguments that `init` and `restore` share.
#[derive(clap::Args)]
pub struct DeploymentArguments {
    /// TOML file with one [[replicas]] table per replica
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    /// Empty or absent directory for the cluster's files
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// Generate no certificates and no access tokens
    #[arg(long)]
    insecure: bool,
    /// Divide the keys among this many shards [default: 1, or as in the backup]
    #[arg(long, value_name = "N")]
    shards: Option<NonZeroUsize>,
}

impl DeploymentArguments {
    pub fn load_topology(&self) -> anyhow::Result<Topology> {
        Ok(Topology::load(&InputFile::open(&self.topology)?.path)?)
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let schema = read_schema_file(&arguments.schema)?;
    let topology = arguments.deployment.load_topology()?;
    create_deployment(&arguments.deployment, InitOptions { topology, schema, ..InitOptions::default() })
}

/// `content` gives the topology, and the schema or the backup.
pub fn create_deployment(arguments: &DeploymentArguments, content: InitOptions) -> anyhow::Result<ExitCode> {
    let options = InitOptions {
        is_secure: !arguments.insecure,
        shard_count: arguments.shards.map_or(0, NonZeroUsize::get),
        ..content
    };
    let directory = initialize_cluster(&arguments.output_directory, options)?;

    let (genesis, replicas) = (directory.get_genesis(), directory.load_members()?.replicas);
    match &genesis.shard {
        None => println!("Created cluster {} with {} replicas.\n", genesis.cluster_id, replicas.len()),
        Some(shard) => {
            println!("Created a cluster with {} shards and {} replicas.\n", shard.map.get_shard_count(), replicas.len())
        }
    }
    print_start_steps(&arguments.output_directory, replicas.iter().map(|replica| &replica.name))?;
    if let Some(ca_path) = directory.get_ca_path() {
        println!("\nClients need the certificate {} and an access token:", ca_path.display());
        for (name, rights) in [
            ("application", "read, write, seal"),
            ("consumer", "read, consume feeds"),
            ("admin", "every right"),
            ("monitor", "metrics"),
        ] {
            println!("  {} ({rights})", directory.get_token_path(name).display());
        }
        println!("Keep the directory of the tokens private: it also holds the key that signs certificates.");
    }
    Ok(ExitCode::SUCCESS)
}
