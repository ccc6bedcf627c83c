//! `replica`.

use latchdb_client::{AdminRequest, AdminResponse};
use latchdb_cluster::{Placement, WAIT_TIMEOUT, wait_until};
use latchdb_server::{Topology, TopologyReplica};

use crate::common::{SCHEMA, assert_contains};
use crate::harness::ShardedCluster;

/// Each of `replicas` is a name, a failure group, and the shard that the command is expected to select.
async fn add_replicas(cluster: &ShardedCluster, replicas: &[(&str, &str, usize)]) {
    let mut topology = Topology::default();
    topology.settings.checkpoint_interval_ms = 500;
    for &(name, group, shard) in replicas {
        let placement = Placement {
            name: name.into(),
            region: "us".into(),
            failure_group: group.into(),
            is_spanning: false,
            shard,
        };
        let replica = cluster.allocate_replica(placement).await.unwrap().to_topology_replica();
        topology.replicas.push(TopologyReplica { shard: None, ..replica });
    }
    cluster.write_file("added.toml", &toml::to_string(&topology).unwrap());
    let command = "replica add --topology added.toml --cluster-directory deployment";
    let output = cluster.run_command(command).unwrap();
    replicas
        .iter()
        .for_each(|(name, _, shard)| assert_contains(&output, &format!("shard {shard}: added replica {name} ")));
    assert!(!cluster.run_command(command).unwrap().contains("added replica"));
    let names = Vec::from_iter(replicas.iter().map(|replica| replica.0));
    cluster.spawn_replicas(&names).await.unwrap();
    cluster.wait_until_ready(&names, WAIT_TIMEOUT).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_members_of_other_shards_and_regions() {
    let cluster = ShardedCluster::start(&["eu"], 2, SCHEMA).await;
    add_replicas(
        &cluster,
        &[("a0", "a", 0), ("a1", "a", 1), ("b0", "b", 0), ("b1", "b", 1), ("c0", "c", 0), ("c1", "c", 1)],
    )
    .await;
    add_replicas(&cluster, &[("d0", "a", 0), ("d1", "a", 1)]).await;
    cluster.stop_replicas(&["d1"]).await.unwrap();
    for _ in 0..2 {
        let output = cluster.run_command("replica remove d1 --cluster-directory deployment").unwrap();
        assert_contains(&output, "shard 1: removed replica d1");
    }
    cluster.kill_replicas(&["d0"]).unwrap();
    let declare_destroyed = |names: &str| {
        cluster.run_command(&format!("replica declare-destroyed {names} --yes --cluster-directory deployment"))
    };
    assert_contains(&declare_destroyed("d0 absent").unwrap_err(), "no replica is named \"absent\"");
    assert_contains(&declare_destroyed("d0 d1").unwrap(), "shard 0: removed replica d0");
    cluster.run_command("replica remove-region us --yes --cluster-directory deployment").unwrap();
    for connection in &cluster.connections {
        assert_eq!(cluster.get_status(&connection.replica_name, false).await.unwrap().members.len(), 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_finds_another_shard_after_all_its_seeds_are_replaced() {
    let cluster = ShardedCluster::start(&["us"], 2, SCHEMA).await;
    add_replicas(
        &cluster,
        &[
            ("a0", "us-a", 0),
            ("a1", "us-a", 1),
            ("b0", "us-b", 0),
            ("b1", "us-b", 1),
            ("c0", "us-c", 0),
            ("c1", "us-c", 1),
        ],
    )
    .await;
    for name in ["us-s1-1", "us-s1-2", "us-s1-3"] {
        cluster.stop_replicas(&[name]).await.unwrap();
        let client = cluster.connect_client(&["a1"]).await.unwrap();
        // The voters of the additions may still be changing. A request then ends with `UNKNOWN`, and must be repeated.
        let request_removal =
            async || match client.send_admin_request(AdminRequest::RemoveReplica { name: name.to_owned() }).await {
                Err(error)
                    if error.code == latchdb_command::ErrorCode::Unknown
                        && error.message.contains("taken over its vote") =>
                {
                    Err(error)
                }
                result => Ok(result),
            };
        wait_until("the removal has finished", request_removal).await.unwrap();
    }
    let wait_for_listing = || {
        wait_until("shard 1 has only its new replicas", async || {
            let client = cluster.connect_pinned_client("us-s0-1").await.unwrap();
            let Ok(AdminResponse::Shards(listing)) = client.send_admin_request(AdminRequest::ListShards).await else {
                return Err("ListShards has failed".to_owned());
            };
            let replicas = listing.replicas.iter().filter(|replica| replica.shard == 1);
            let actual = Vec::from_iter(replicas.map(|replica| (replica.name.as_str(), replica.is_ready)));
            if actual == ["a1", "b1", "c1"].map(|name| (name, Some(true))) {
                Ok(())
            } else {
                Err(format!("{actual:?}"))
            }
        })
    };
    wait_for_listing().await;
    cluster.restart_replicas(&["us-s0-1"]).await.unwrap();
    wait_for_listing().await;
}
