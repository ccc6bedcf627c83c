"""A query of the Rust client gets its answer although the library has merged it with one that gets `LAGGING`.

Steps: regions eu and us are partitioned, so a `schema apply` of the keyspace `quests` stays undecided, and queries of
`quests` get `LAGGING`. A program on the unchanged `latchdb-client`, with default options, makes two concurrent calls of
`check_at_least`, three times: one on `wins:ada`, which holds, and one on `quests:ada`. The script needs `cargo`, and
builds in CARGO_TARGET_DIR, or else in a temporary directory.
Control: the second call uses another session, so the library does not merge the two.
Promise: G14 (thresholds continue while a region is cut off), C7 ("Retries the affected items").
Expected: every call on `wins:ada` returns `Yes` within 5 s.

Tags: promise, slow
"""

import os
import shutil
import subprocess
from pathlib import Path

from harness import Cluster, Verdict, require_equal, run_checks
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
EU_NAMES = ("eu-1", "eu-2", "eu-3")
MANIFEST = f"""
[package]
name = "check-thresholds"
version = "0.0.0"
edition = "2024"

[[bin]]
name = "check-thresholds"
path = "main.rs"

[dependencies]
latchdb-client = {{ path = "{Path("crates/client").resolve()}" }}
tokio = {{ version = "1", features = ["rt", "macros"] }}

[workspace]
"""
SOURCE = """
use std::time::{Duration, Instant};

use latchdb_client::{Client, ClientOptions};

/// Prints the duration and the result of each call on `wins:ada`.
#[tokio::main(flavor = "current_thread")]
async fn main() {
    let client = Client::connect(ClientOptions::new(std::env::args().skip(1))).await.unwrap();
    let other_client = if IS_CONTROL { client.create_session() } else { client.clone() };
    for _ in 0..3 {
        let check_wins = async {
            let start_time = Instant::now();
            let result = client.check_at_least("wins:ada", 1, Duration::ZERO).await;
            println!("{:.2} {:?}", start_time.elapsed().as_secs_f64(), result.map_err(|error| error.code));
        };
        let _ = tokio::join!(check_wins, other_client.check_at_least("quests:ada", 1, Duration::ZERO));
    }
}
"""


def build_program(cluster: Cluster) -> Path:
    cluster.write_file("main.rs", f"{SOURCE}const IS_CONTROL: bool = {str(IS_CONTROL).lower()};\n")
    manifest_path = cluster.write_file("Cargo.toml", MANIFEST)
    shutil.copy("Cargo.lock", cluster.directory)
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", cluster.directory / "target")).resolve()
    options = ("--manifest-path", manifest_path, "--target-dir", target_directory)
    subprocess.run(["cargo", "build", "--quiet", "--jobs", "3", *options], check=True)
    return target_directory / "debug/check-thresholds"


def check_merged_queries(cluster: Cluster) -> Verdict:
    program = build_program(cluster)
    cluster.start_regions("eu,us")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match-1"))
    cluster.require_replies(EU_NAMES, ("ATLEAST", "wins:ada", 1), 1)
    cluster.run_action("partition", "eu", "us")
    schema_path = cluster.write_file("quests.toml", 'keyspaces.quests.type = "tally"\n')
    has_succeeded, _ = cluster.try_latchdb("schema", "apply", schema_path, "--timeout-seconds", 2, at="eu-1")
    require_equal(has_succeeded, False, "success of schema apply during the partition")
    cluster.require_replies(["eu-1"], ("ATLEAST", "quests:ada", 1), Error("LAGGING"))
    command = [program, *map(cluster.get_address, EU_NAMES)]
    lines = subprocess.run(command, capture_output=True, text=True, check=True, timeout=60).stdout.splitlines()
    holds = all(float(seconds) < 5 and result == "Ok(Yes)" for seconds, result in map(str.split, lines))
    return Verdict(holds, f"seconds and results of ATLEAST wins:ada 1: {lines}, expected Ok(Yes) within 5 s")


run_checks(check_merged_queries)
