//! Writes the seeds of every target to `CORPUS_DIRECTORY/TARGET/`.

use std::path::PathBuf;

use latchdb_fuzz_targets::TARGETS;

fn main() -> std::io::Result<()> {
    let corpus_directory = PathBuf::from(std::env::args_os().nth(1).expect("usage: write_seeds CORPUS_DIRECTORY"));
    for target in &TARGETS {
        let target_directory = corpus_directory.join(target.name);
        std::fs::create_dir_all(&target_directory)?;
        for (index, seed) in (target.build_seeds)().into_iter().enumerate() {
            std::fs::write(target_directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
