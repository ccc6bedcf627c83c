"""A retry of the Rust client lets no `Seal` overtake an earlier increment of the same batch.

Steps: a program on the unchanged `latchdb-client`, with default options, connects to eu-1, eu-2 and us-1, and increments
once. eu-1 and eu-2 are paused for 6 s. Meanwhile it submits one batch: increment by 5, then seal. The script needs
`cargo`, and builds in CARGO_TARGET_DIR, or else in a temporary directory.
Control: no replica is paused.
Promise: C8 and Q21: a key's updates apply in request order.
Expected: if the key becomes final, its value is 6.

Tags: wrong
"""

import os
import shutil
import subprocess
import threading
from pathlib import Path

from harness import Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nscore = { type = "counter", sealable = true }\n'
MANIFEST = f"""
[package]
name = "submit-batch"
version = "0.0.0"
edition = "2024"

[[bin]]
name = "submit-batch"
path = "main.rs"

[dependencies]
latchdb-client = {{ path = "{Path("crates/client").resolve()}" }}
tokio = {{ version = "1", features = ["rt-multi-thread", "macros"] }}

[workspace]
"""
SOURCE = """
use latchdb_client::{Client, ClientOptions, Operation, Path, Update, UpdateBatch};

#[tokio::main(worker_threads = 1)]
async fn main() {
    let client = Client::connect(ClientOptions::new(std::env::args().skip(1))).await.unwrap();
    client.increment_counter("score:ada", 1).await.into_result().unwrap();
    println!("ready");
    std::io::stdin().read_line(&mut String::new()).unwrap();
    let mut batch = UpdateBatch::default();
    batch.push_increment(b"score:ada", Path::ROOT, 5).unwrap();
    batch.push(&Update { key: b"score:ada", path: Path::ROOT, operation: Operation::Seal }).unwrap();
    let outcome = client.submit_updates(batch).await;
    let failures = outcome.get_failures().iter();
    println!("{:?}", Vec::from_iter(failures.map(|failure| (failure.index, failure.error.code))));
}
"""


def build_program(cluster: Cluster) -> Path:
    cluster.write_file("main.rs", SOURCE)
    manifest_path = cluster.write_file("Cargo.toml", MANIFEST)
    shutil.copy("Cargo.lock", cluster.directory)
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", cluster.directory / "target")).resolve()
    options = ("--manifest-path", manifest_path, "--target-dir", target_directory)
    subprocess.run(["cargo", "build", "--quiet", "--jobs", "3", *options], check=True)
    return target_directory / "debug/submit-batch"


def check_batch_order(cluster: Cluster) -> Verdict:
    program = build_program(cluster)
    cluster.start_regions("eu,us", schema=SCHEMA)
    command = [program, *map(cluster.get_address, ("eu-1", "eu-2", "us-1"))]
    timer = threading.Timer(6, cluster.run_action, ("resume", "eu-1", "eu-2"))
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        require_equal(process.stdout.readline(), "ready\n", "first line of the program")
        if not IS_CONTROL:
            cluster.run_action("pause", "eu-1", "eu-2")
            timer.start()
        failures = process.communicate("\n", timeout=30)[0].strip()
    if not IS_CONTROL:
        timer.join()
    value = cluster.execute_command("us-1", "FINAL", "score:ada", "WAIT", 20_000)
    return Verdict(value in (6, None), f"failed items {failures}; FINAL score:ada is {value!r}, expected 6")


run_checks(check_batch_order)
