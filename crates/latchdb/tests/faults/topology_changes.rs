//! Changes of addresses, the removal of a region, and the validation of changes.

use std::fs;

use latchdb_cluster::ClusterOptions;
use latchdb_server::{Topology, TopologyReplica};

use crate::common::{RespConnection, assert_contains, wait_for_exit};
use crate::operator::{add_replicas, record_removals, run_operator_command};
use crate::run::{GLOBAL_PROBES, Run, build_cluster_options};

async fn change_topology(run: &Run, action: &str, replica: &TopologyReplica) -> Result<String, String> {
    let topology = Topology { replicas: vec![replica.clone()], ..Topology::default() };
    fs::write(run.cluster.get_directory().join("change.toml"), toml::to_string(&topology).unwrap()).unwrap();
    let command = format!("replica {action} --topology change.toml --cluster-directory deployment");
    run_operator_command(&run.cluster, "eu-1", &command).await
}

/// No test lets the cluster accept it, so its host name is never resolved.
fn define_rejected_replica(region: &str) -> TopologyReplica {
    let [peer_address, resp_address, http_address] = [1, 2, 3].map(|port| format!("new.invalid:{port}"));
    let [name, region, failure_group] = ["new", region, "a"].map(str::to_owned);
    TopologyReplica {
        name,
        region,
        failure_group,
        peer_address,
        resp_address,
        http_address,
        is_spanning: false,
        shard: None,
        listen: None,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_the_address_of_a_replica() {
    let options = ClusterOptions { is_secure: true, ..build_cluster_options(&["eu"], 3) };
    let run = Run::start_with_options(&options, |_| {}).await;
    let replica = run.cluster.find_replica("eu-3").unwrap();
    // A socket that does not listen reserves the port, and lets the replica bind it too.
    let reservation = tokio::net::TcpSocket::new_v4().unwrap();
    reservation.set_reuseaddr(true).unwrap();
    reservation.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let peer_address = reservation.local_addr().unwrap().to_string();
    run.kill_replicas(&["eu-3"]);
    let moved = TopologyReplica { peer_address: peer_address.clone(), listen: None, ..replica.to_topology_replica() };
    assert_contains(&change_topology(&run, "set-address", &moved).await.unwrap(), "set the peer_address of eu-3");
    assert_contains(&change_topology(&run, "set-address", &moved).await.unwrap(), &format!("peer = {peer_address:?}"));

    for name in ["replica.pem", "replica.key"] {
        let source = run.cluster.get_directory().join("deployment/certificates/eu-3").join(name);
        fs::copy(source, replica.config_file.with_file_name(name)).unwrap();
    }
    let config = fs::read_to_string(&replica.config_file).unwrap();
    fs::write(&replica.config_file, config.replace(&replica.peer_listen_address.to_string(), &peer_address)).unwrap();
    run.heal_faults().await;
    run.wait_until_restartable().await;
    run.kill_replicas(&["eu-2"]);
    run.wait_for_seal("eu-1", GLOBAL_PROBES).await;
    run.heal_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rejects_a_change_that_init_would_reject() {
    let options = ClusterOptions { is_secure: true, ..build_cluster_options(&["eu"], 3) };
    let run = Run::start_with_options(&options, |_| {}).await;
    let [first, second] = ["eu-1", "eu-2"].map(|name| run.cluster.find_replica(name).unwrap().to_topology_replica());
    let (new, deployment) = (define_rejected_replica("eu"), run.cluster.get_directory().join("deployment"));
    for (action, replica, expected) in [
        ("add", TopologyReplica { resp_address: first.http_address.clone(), ..new.clone() }, "also by \"eu-1\""),
        ("set-address", TopologyReplica { peer_address: first.peer_address.clone(), ..second.clone() }, "used twice"),
        ("set-address", TopologyReplica { peer_address: "no-port".into(), ..second.clone() }, "is not a host:port"),
        ("set-address", TopologyReplica { failure_group: "other".into(), ..second }, "which cannot change"),
        ("set-address", new.clone(), "no member is named \"new\""),
    ] {
        assert_contains(&change_topology(&run, action, &replica).await.unwrap_err(), expected);
    }
    fs::remove_file(deployment.join("members.toml")).unwrap();
    let duplicate = TopologyReplica { peer_address: first.peer_address, ..new.clone() };
    assert_contains(&change_topology(&run, "add", &duplicate).await.unwrap_err(), "belongs to \"eu-1\"");
    fs::remove_file(deployment.join("secrets/ca.key")).unwrap();
    assert_contains(&change_topology(&run, "add", &new).await.unwrap_err(), "ca.key");
    assert_eq!(run.cluster.get_status("eu-1", false).await.unwrap().members.len(), 3);
    run.check_history().await;
}

/// The workload stays in the remaining region, as clients must. One more client writes to the other until it is refused.
#[tokio::test(flavor = "multi_thread")]
async fn removes_a_running_region_and_adds_it_again() {
    let mut options = build_cluster_options(&["eu", "us"], 3);
    options.schema +=
        "\n[keyspaces.us_rounds]\ntype = 'slots(1)'\nhome_region = 'us'\n[keyspaces.highest]\ntype = 'max'\n";
    let mut run = Run::start_with_options(&options, |workload| workload.client_options.addresses.truncate(3)).await;
    let removal = "replica remove-region us --yes --cluster-directory deployment --timeout-seconds 60";
    assert_contains(&run_operator_command(&run.cluster, "us-1", removal).await.unwrap_err(), "outside region");
    let error = run_operator_command(&run.cluster, "eu-1", removal).await.unwrap_err();
    assert_contains(&error, "home_region of keyspace \"us_rounds\"");
    run_operator_command(&run.cluster, "eu-1", "schema retire us_rounds --yes").await.unwrap();

    let writer = RespConnection::open(&run.cluster, "us-2").await;
    writer.retry_update("MAX highest:a 1").await;
    let write_until_refused = async {
        let mut value = 1;
        while writer.try_command::<()>(&format!("MAX highest:a {}", value + 1)).await.is_ok() {
            value += 1;
        }
        value
    };
    run.record_fault("stop", &["us"]);
    let (output, value) = tokio::join!(run_operator_command(&run.cluster, "eu-1", removal), write_until_refused);
    assert_contains(&output.unwrap(), "removed replica us-3");
    run_operator_command(&run.cluster, "eu-2", removal).await.unwrap();
    assert!(RespConnection::open(&run.cluster, "eu-1").await.is_at_least("highest:a", value).await);
    for name in ["us-1", "us-2", "us-3"] {
        wait_for_exit(&run.cluster, name, "removed").await;
    }
    record_removals(&mut run, &["us-1", "us-2", "us-3"]);
    run.wait_for_seal("eu-2", GLOBAL_PROBES).await;

    let error = change_topology(&run, "add", &define_rejected_replica("us")).await.unwrap_err();
    assert_contains(&error, "expected at least 3");
    add_replicas(&mut run, "eu-1", "us", &[("us-4", "us-a"), ("us-5", "us-b"), ("us-6", "us-c")]).await;
    run.wait_for_seal("us-5", GLOBAL_PROBES).await;
    run.check_history().await;
}
