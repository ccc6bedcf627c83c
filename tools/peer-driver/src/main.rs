//! Runs the prize job on latchdb, Valkey or PostgreSQL, and checks the answers. `benchmarks/compare_peers.py` drives it.
//!
//! Usage: `latchdb-peer-driver SYSTEM SHARDS SERVER_CORES`. `SHARDS` is `a,b,c/d,e,f`: the addresses of each shard, primary
//! first. Each line of the standard input is a step, and gets one line of JSON: `run SECONDS LOAD..`,
//! `fill SECONDS WINS LOAD`, `check-wins`, `load-board`, `check-board`, `expect-cap` or `table-bytes`.

mod client;
mod floor;
mod job;
mod load;
mod phase;
mod random;
mod recording;
mod wire;

use std::sync::atomic::AtomicI64;
use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::json;

use crate::client::{Interface, PRIZE_WIN_COUNT, System};
use crate::job::{Job, PLAYER_COUNT, SCORE_SHIFT, wait_for_convergence};
use crate::load::parse_load;
use crate::phase::{create_runtime, run_loads};
use crate::random::{Random, draw_zipf_samples};

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [system, shards, server_cores] = &arguments[..] else {
        bail!("usage: latchdb-peer-driver SYSTEM SHARDS SERVER_CORES")
    };
    let system = match system.as_str() {
        "latchdb" => System::Latchdb,
        "valkey" => System::Valkey,
        "postgres" => System::Postgres,
        "floor" => return floor::measure_floors(shards.as_ref(), server_cores).map(|report| println!("{report}")),
        _ => bail!("unknown system {system}"),
    };
    let split_list = |list: &str| Vec::from_iter(list.split(',').map(str::to_owned));
    let mut random = Random::create_unique();
    let draw_score = |player| AtomicI64::new((random.draw_below(1_000_000) as i64) << SCORE_SHIFT | i64::from(player));
    let mut job = Job {
        system,
        shards: shards.split('/').map(split_list).collect(),
        server_cores: split_list(server_cores),
        zipf_samples: draw_zipf_samples(),
        win_counts: vec![0; PLAYER_COUNT as usize],
        win_cap: u32::MAX,
        scores: (0..PLAYER_COUNT).map(draw_score).collect(),
    };
    let runtime = create_runtime();
    for line in std::io::stdin().lines() {
        let line = line?;
        let mut report = json!({});
        match Vec::from_iter(line.split(' '))[..] {
            ["check-wins"] => runtime.block_on(wait_for_convergence(async || job.check_wins().await))?,
            ["check-board"] => runtime.block_on(wait_for_convergence(async || job.check_board().await))?,
            ["expect-cap"] => job.win_cap = PRIZE_WIN_COUNT,
            ["load-board"] => runtime.block_on(job.load_board())?,
            ["table-bytes"] => {
                let mut client = runtime.block_on(job.connect_replica(Interface::Plain, 0, 0))?;
                report["bytes"] = runtime.block_on(client.read_table_bytes())?.into();
            }
            ["fill", seconds, win_limit, load] => {
                let duration = Duration::from_secs_f64(seconds.parse()?);
                (job, report) = run_loads(job, vec![parse_load(load)?], duration, Some(win_limit.parse()?))?;
            }
            ["run", seconds, ref loads @ ..] => {
                let loads = loads.iter().map(|load| parse_load(load)).collect::<Result<_>>()?;
                (job, report) = run_loads(job, loads, Duration::from_secs_f64(seconds.parse()?), None)?;
            }
            _ => bail!("unknown step {line}"),
        }
        println!("{report}");
    }
    Ok(())
}
