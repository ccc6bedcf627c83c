//! Validates a schema file and prints it in normal form: `check_schema FILE [REGION..]`.

use std::error::Error;
use std::process::ExitCode;

use latchdb_schema::Schema;

fn load_schema(arguments: &[String]) -> Result<Schema, Box<dyn Error>> {
    let (path, regions) = arguments.split_first().ok_or("usage: check_schema FILE [REGION..]")?;
    let text = std::fs::read_to_string(path).map_err(|error| format!("cannot read {path}: {error}"))?;
    Ok(Schema::parse(&text, regions)?)
}

fn main() -> ExitCode {
    match load_schema(&std::env::args().skip(1).collect::<Vec<_>>()) {
        Ok(schema) => {
            print!("{}", schema.format_toml());
            ExitCode::SUCCESS
        }
        Err(error) => {
            eprintln!("{error}");
            ExitCode::FAILURE
        }
    }
}
