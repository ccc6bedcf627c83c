//! Measures a simulated cluster under steady load: `cargo run --release -p latchdb-simulator --example load -- --help`.

use clap::Parser;
use latchdb_simulator::{LoadOptions, Violation, run_load};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Violation> {
    print!("{}", run_load(&LoadOptions::parse())?);
    Ok(())
}
