//! Prints what one update costs a generator at the peak workload on 200 replicas, apart from its socket.

use std::hint::black_box;
use std::time::Instant;

use clap::Parser;
use latchdb_bench::Router;
use latchdb_bench::model::Bounds;
use latchdb_bench::workload::{Dataset, KeyNamer, Plan, Schedule, UpdateBuffer, WorkloadOptions};
use latchdb_command::shards::ShardMap;
use latchdb_command::{ClusterId, UpdatePacker};

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    dataset: Dataset,
    #[command(flatten)]
    workload: WorkloadOptions,
}

const SEND_INTERVAL_US: u64 = 2_000;

fn main() -> anyhow::Result<()> {
    let peak = "generator_cost --rate 2000000 --keys 30000000 --warmup-s 0 --duration-s 5".split(' ').map(String::from);
    let options = CommandLine::parse_from(peak.chain(std::env::args().skip(1)));
    let regions = ["a", "b", "c", "d", "e"].map(|name| (name.to_owned(), 40));
    let workload = options.workload.resolve_workload(&options.dataset, &regions)?;
    let (end_us, update_count) = (workload.get_end_us(), options.workload.rate * workload.duration_s);
    let schedule = Schedule::new(Plan { workload, run_number: 0, score_base: 0 });
    let (namer, bounds) = (KeyNamer::new(&options.dataset, 0), Bounds::new(&options.dataset, &[]));
    let print_cost = |stage: &str, start: Instant| {
        println!("{stage:<22} {:>6.1} ns", start.elapsed().as_nanos() as f64 / update_count as f64);
    };

    let (mut updates, mut buffer, mut packer) = (Vec::new(), UpdateBuffer::default(), UpdatePacker::default());
    for (stage, is_packing) in [("schedule", false), ("schedule, name, pack", true)] {
        let start = Instant::now();
        for lane in schedule.list_lanes() {
            for start_us in (0..end_us).step_by(SEND_INTERVAL_US as usize) {
                updates.clear();
                schedule.append_updates(lane, start_us..start_us + SEND_INTERVAL_US, &mut updates);
                for update in black_box(&updates).iter().filter(|_| is_packing) {
                    packer.push(&namer.build_update(update.write, &mut buffer))?;
                }
                black_box(packer.finish());
            }
        }
        print_cost(stage, start);
    }
    let router = Router(Some(ShardMap::divide_evenly(&Vec::from_iter((1..=16).map(ClusterId)))?));
    let start = Instant::now();
    for lane in schedule.list_lanes() {
        // A lane of 16 shards has 16 times the updates in each interval.
        for start_us in (0..end_us).step_by(16 * SEND_INTERVAL_US as usize) {
            let mut updates = Vec::new();
            schedule.append_updates(lane, start_us..start_us + 16 * SEND_INTERVAL_US, &mut updates);
            black_box(router.divide_updates(&namer, updates));
        }
    }
    print_cost("schedule, route", start);
    let start = Instant::now();
    bounds.add_updates(&schedule, 0..end_us);
    print_cost("schedule, model", start);
    Ok(())
}
