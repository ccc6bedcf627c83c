//! Overlapping faults in a seeded random order.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::disk::{corrupt_files, restore_disk, save_disk, wipe_disk};
use crate::run::{GLOBAL_PROBES, Run, build_cluster_options};

/// Limits that the workload reaches during a fault.
const SMALL_LIMITS: &[&str] = &[
    "settings.max_waiting_requests = 8",
    "settings.replication.inbox_bytes = 65536",
    "settings.replication.log_limit_bytes = 1048576",
    "settings.replication.minority_backlog_bytes = 32768",
];

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name)
        .map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} is {text:?}: expected an integer")))
}

/// Chooses the topology, the network, the load and the settings.
async fn start_random_run(seed: u64, rng: &mut ChaCha8Rng) -> Run {
    let topologies: [(&[&str], usize); 6] = [
        (&["eu"], 3),
        (&["eu"], 7),
        (&["eu", "us"], 3),
        (&["eu", "us"], 4),
        (&["eu", "us"], 6),
        (&["ap", "eu", "us"], 3),
    ];
    let &(regions, replicas_per_region) = topologies.choose(rng).unwrap();
    let mut options = build_cluster_options(regions, replicas_per_region);
    options.conditions.round_trip_ms = rng.random_range(0..260);
    options.conditions.loss_percent = *[0.0, 0.1, 2.0].choose(rng).unwrap();
    options.config_overrides.retain(|line| !line.contains("checkpoint_interval_ms") && rng.random_bool(0.75));
    options.config_overrides.push(format!("settings.checkpoint_interval_ms = {}", [500, 4_000].choose(rng).unwrap()));
    options.config_overrides.extend(SMALL_LIMITS.iter().filter(|_| rng.random_bool(0.3)).map(|&line| line.to_owned()));
    let pause = Duration::from_millis(*[4, 20].choose(rng).unwrap());
    println!(
        "seed {seed}, pause {pause:?}, {regions:?} x {replicas_per_region}, {:?}, {:?}",
        options.conditions, options.config_overrides
    );
    Run::start_with_options(&options, |workload| (workload.seed, workload.pause) = (seed, pause)).await
}

async fn inject_random_fault(run: &Run, rng: &mut ChaCha8Rng) {
    let mut names = run.names.clone();
    names.shuffle(rng);
    let (chosen_names, other_names) = names.split_at(rng.random_range(1..names.len()));
    let running_names: Vec<_> = chosen_names.iter().filter(|name| run.cluster.is_running(name)).collect();
    let sides = [chosen_names.join(","), other_names.join(",")];
    let regions: Vec<_> = run.names.iter().filter_map(|name| name.strip_suffix("-1")).collect();
    match rng.random_range(0..8) {
        0 => run.kill_replicas(&running_names),
        1 => run.kill_replicas(&names[..1]),
        2 => run.pause_replicas(&running_names),
        3 => run.partition_network_one_way(&sides).await,
        // The replicas on neither side reach both.
        4 => run.partition_network(&[&sides[0], &other_names[0]]).await,
        5 | 6 if regions.len() > 1 => run.partition_network(&regions).await,
        _ => run.partition_network(&sides).await,
    }
}

/// A second disk may fail only after the cluster has recovered from the first.
async fn inject_disk_fault(run: &Run, rng: &mut ChaCha8Rng) {
    run.wait_until_repaired().await;
    let name = run.names.choose(rng).unwrap();
    let has_saved_disk = run.output_directory.join(name).exists();
    run.kill_replicas(&[name]);
    let kind = *["rollback", "wipe", "log-", "checkpoint"].choose(rng).unwrap();
    println!("disk fault {kind:?}");
    match kind {
        "rollback" if has_saved_disk => restore_disk(run, name),
        "rollback" | "wipe" => wipe_disk(run, name),
        prefix => assert!(corrupt_files(run, name, prefix) > 0),
    }
}

/// Whatever came before, a cluster that reports no restart blocker must seal without any one replica.
async fn seal_without_one_replica(run: &Run, rng: &mut ChaCha8Rng) {
    run.wait_until_restartable().await;
    let mut names = run.names.clone();
    names.shuffle(rng);
    match rng.random_range(0..3) {
        0 => run.kill_replicas(&names[..1]),
        1 => run.pause_replicas(&names[..1]),
        _ => run.partition_network(&[names[0].clone(), names[1..].join(",")]).await,
    }
    run.wait_for_seal(&names[1], GLOBAL_PROBES).await;
    run.heal_faults().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_random_overlapping_faults() {
    let seed = read_variable("LATCHDB_FAULT_SEED", 1);
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let run = start_random_run(seed, &mut rng).await;
    let round_count = read_variable("LATCHDB_FAULT_ROUNDS", 4);
    let retirement_round = rng.random_range(0..2 * round_count);
    for round in 0..round_count {
        if rng.random_bool(0.4) {
            inject_disk_fault(&run, &mut rng).await;
        }
        for _ in 0..rng.random_range(1..=4) {
            inject_random_fault(&run, &mut rng).await;
            if round == retirement_round {
                run.get_workload().retire_keyspace().await;
            }
            let max_duration_ms = *[300, 4_000].choose(&mut rng).unwrap();
            tokio::time::sleep(Duration::from_millis(rng.random_range(0..max_duration_ms))).await;
            for name in run.names.iter().filter(|name| !run.cluster.is_running(name)) {
                if run.cluster.find_replica(name).unwrap().data_directory.exists() && rng.random_bool(0.3) {
                    save_disk(&run, name);
                }
            }
            // A replica that starts during another fault recovers with only some of its peers.
            if rng.random_bool(0.3) {
                run.cluster.spawn_replicas(&run.names).await.unwrap();
            }
        }
        run.heal_faults().await;
        // Without a pause, the next fault interrupts the repair.
        if rng.random_bool(0.6) {
            run.apply_load(rng.random_range(0..2)).await;
        }
        if rng.random_bool(0.4) {
            seal_without_one_replica(&run, &mut rng).await;
        }
    }
    inject_random_fault(&run, &mut rng).await;
    run.heal_and_check_history().await;
}
