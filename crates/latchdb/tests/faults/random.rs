//! Overlapping faults in a seeded random order.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::disk::{corrupt_files, wipe_disk};
use crate::run::Run;

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name)
        .map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} is {text:?}: expected an integer")))
}

async fn inject_random_fault(run: &Run, rng: &mut ChaCha8Rng) {
    let mut names = run.names.clone();
    names.shuffle(rng);
    let (chosen_names, other_names) = names.split_at(rng.random_range(1..=names.len() / 2));
    let running_names: Vec<_> = chosen_names.iter().filter(|name| run.cluster.is_running(name)).collect();
    let sides = [chosen_names.join(","), other_names.join(",")];
    match rng.random_range(0..5) {
        0 => run.kill_replicas(&running_names),
        1 => run.pause_replicas(&running_names),
        2 => run.partition_network(&sides).await,
        3 => run.partition_network_one_way(&sides).await,
        _ => run.partition_network(&["eu", "us"]).await,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_random_overlapping_faults() {
    let seed = read_variable("LATCHDB_FAULT_SEED", 1);
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let run = Run::start_with_seed(&["eu", "us"], rng.random_range(3..=4), seed).await;
    for _ in 0..read_variable("LATCHDB_FAULT_ROUNDS", 4) {
        // A second disk may fail only after the cluster has recovered from the first.
        if rng.random_bool(0.4) {
            run.wait_until_recovered().await;
            let name = run.names.choose(&mut rng).unwrap();
            run.kill_replicas(&[name]);
            match ["log-", "checkpoint"].get(rng.random_range(0..3)) {
                Some(prefix) => _ = corrupt_files(&run, name, prefix),
                None => wipe_disk(&run, name),
            }
        }
        for _ in 0..rng.random_range(1..=3) {
            inject_random_fault(&run, &mut rng).await;
            tokio::time::sleep(Duration::from_millis(rng.random_range(100..3_000))).await;
        }
        run.heal_faults().await;
        run.apply_load(rng.random_range(0..2)).await;
    }
    inject_random_fault(&run, &mut rng).await;
    run.heal_and_check_history().await;
}
