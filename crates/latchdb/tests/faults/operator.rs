//! Runs operator commands against a cluster under load.

use std::process::Stdio;

use latchdb_cluster::{Cluster, Placement, WAIT_TIMEOUT};
use latchdb_server::Topology;
use tokio::process::Command;

use crate::run::{BINARY, Run};

/// Runs `latchdb` in the cluster's directory, connected to the replica `name`. Returns its standard output and error.
pub async fn run_operator_command(cluster: &Cluster, name: &str, arguments: &str) -> Result<String, String> {
    let manifest = cluster.load_manifest().unwrap();
    let credentials = [("LATCHDB_CA_FILE", manifest.ca_file), ("LATCHDB_TOKEN_FILE", manifest.token_file)];
    let output = Command::new(BINARY)
        .current_dir(cluster.get_directory())
        .args(arguments.split(' '))
        .env("LATCHDB_ADDRESS", cluster.find_replica(name).unwrap().resp_address.to_string())
        .envs(credentials.into_iter().filter_map(|(variable, path)| Some((variable, path?))))
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .output();
    let output = output.await.unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    println!("$ latchdb {arguments}\n{text}");
    if output.status.success() { Ok(text) } else { Err(text) }
}

/// Writes the topology of new replicas, given as `(name, failure_group)`, and returns the arguments that add them.
pub async fn prepare_addition(run: &Run, region: &str, replicas: &[(&str, &str)]) -> &'static str {
    let mut topology = Topology::default();
    topology.settings.checkpoint_interval_ms = 500;
    for &(name, group) in replicas {
        let placement = Placement {
            name: name.into(),
            region: region.into(),
            failure_group: group.into(),
            is_spanning: false,
            shard: 0,
        };
        topology.replicas.push(run.cluster.allocate_replica(placement).await.unwrap().to_topology_replica());
    }
    std::fs::write(run.cluster.get_directory().join("added.toml"), toml::to_string(&topology).unwrap()).unwrap();
    "--topology added.toml --cluster-directory deployment"
}

/// Adds replicas through the member `sponsor`, starts them, and waits until they are ready.
pub async fn add_replicas(run: &mut Run, sponsor: &str, region: &str, replicas: &[(&str, &str)]) {
    let command = format!("replica add {}", prepare_addition(run, region, replicas).await);
    assert!(run_operator_command(&run.cluster, sponsor, &command).await.unwrap().contains("added replica"));
    assert!(!run_operator_command(&run.cluster, sponsor, &command).await.unwrap().contains("added replica"));
    let names: Vec<String> = replicas.iter().map(|replica| replica.0.to_owned()).collect();
    run.cluster.spawn_replicas(&names).await.unwrap();
    run.cluster.wait_until_ready(&names, WAIT_TIMEOUT).await.unwrap();
    run.names.extend(names);
}

/// Stops expecting the replicas `names` to return.
pub fn record_removals(run: &mut Run, names: &[&str]) {
    run.names.retain(|name| !names.contains(&name.as_str()));
    names.iter().for_each(|name| run.get_workload().record_removal(name));
    run.get_workload().record_heal();
}
