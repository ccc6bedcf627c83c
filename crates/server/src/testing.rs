//! Fixtures for the unit tests.

use std::sync::Arc;

use latchdb_command::ClusterId;
use latchdb_protocol::ReplicaIdentity;
use tempfile::TempDir;

use crate::engine::EngineHandle;
use crate::gateway::Gateway;
use crate::metrics::Metrics;
use crate::security::Security;
use crate::{ClusterDirectory, Config, InitOptions, Topology, TopologyReplica, initialize_cluster};

/// The files of a cluster with the replicas `eu-0` to `eu-2`. Nothing listens on their addresses.
pub(crate) struct TestDeployment {
    pub directory: ClusterDirectory,
    _root: TempDir,
}

impl TestDeployment {
    pub fn create(is_secure: bool) -> TestDeployment {
        let build_replica = |index| TopologyReplica {
            name: format!("eu-{index}"),
            region: "eu".to_owned(),
            failure_group: format!("group-{index}"),
            peer_address: format!("localhost:1{index}"),
            resp_address: format!("localhost:2{index}"),
            http_address: format!("localhost:3{index}"),
            is_spanning: false,
            shard: None,
            listen: None,
        };
        let topology = Topology { replicas: (0..3).map(build_replica).collect(), ..Topology::default() };
        let root = TempDir::new().unwrap();
        let directory = initialize_cluster(root.path(), InitOptions { topology, is_secure, ..InitOptions::default() });
        TestDeployment { directory: directory.unwrap(), _root: root }
    }

    pub fn load_config(&self, replica_index: u16) -> Config {
        Config::load(&self.directory.get_config_path(&format!("eu-{replica_index}"))).unwrap()
    }
}

pub(crate) const CLUSTER_ID: ClusterId = ClusterId(1);

/// Returns a gateway whose engine is not running.
pub(crate) fn create_gateway() -> Gateway {
    let security = Arc::new(Security::load(&TestDeployment::create(false).load_config(0)).unwrap());
    let identity = ReplicaIdentity { cluster_id: CLUSTER_ID, ..ReplicaIdentity::default() };
    Gateway::new(identity, Arc::new(EngineHandle::new(Default::default())), security, Arc::new(Metrics::new()))
}
