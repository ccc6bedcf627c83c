//! `latchdb token`: creates an access token.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use latchdb_server::{Right, add_token};

#[derive(clap::Args)]
pub struct Arguments {
    /// The tokens.toml to append the token's hash to
    #[arg(long, value_name = "FILE")]
    tokens_file: PathBuf,
    /// Identifies the token in the file and in errors
    #[arg(long)]
    name: String,
    /// Rights on a keyspace or on `*`, from read, write, seal, rule, admin and consume:GROUP. Repeatable
    #[arg(long = "grant", value_name = "KEYSPACE=RIGHT,..", value_parser = parse_grant)]
    grants: Vec<(String, Vec<Right>)>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut rights = BTreeMap::<_, Vec<_>>::new();
    for (keyspace, granted_rights) in arguments.grants {
        rights.entry(keyspace).or_default().extend(granted_rights);
    }
    println!("{}", add_token(&arguments.tokens_file, &arguments.name, rights)?.expose_secret());
    eprintln!("Copy {} to every replica and send each SIGHUP.", arguments.tokens_file.display());
    Ok(ExitCode::SUCCESS)
}

fn parse_grant(text: &str) -> Result<(String, Vec<Right>), String> {
    let (keyspace, names) = text.split_once('=').ok_or("expected KEYSPACE=RIGHT,.. such as wins=read,write")?;
    let parse_right = |name: &str| Right::try_from(name.trim().to_owned());
    Ok((keyspace.trim().to_owned(), names.split(',').map(parse_right).collect::<Result<_, _>>()?))
}
