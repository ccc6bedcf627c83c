//! A cluster that a test operates through the address of one replica.

use std::ops::Deref;
use std::path::PathBuf;

use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT};
use latchdb_command::shards::ShardMap;

use crate::common::{BINARY, RespConnection, run_latchdb};

pub struct ShardedCluster {
    cluster: TestCluster,
    pub map: Option<ShardMap>,
    /// One session for each shard. Commands use the replica of the first.
    pub connections: Vec<RespConnection>,
}

impl Deref for ShardedCluster {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

impl ShardedCluster {
    pub async fn start(regions: &[&str], shard_count: usize, schema: &str) -> ShardedCluster {
        let options = ClusterOptions { shard_count, ..ClusterOptions::new(regions, schema) };
        ShardedCluster::connect(TestCluster::start(BINARY, &options).await).await
    }

    pub async fn restore_sibling(&self, backup_file: PathBuf, shard_count: usize) -> ShardedCluster {
        let options =
            ClusterOptions { shard_count, backup_file: Some(backup_file), ..ClusterOptions::new(&["eu"], "") };
        ShardedCluster::connect(self.start_sibling(BINARY, &options).await).await
    }

    pub async fn connect(cluster: TestCluster) -> ShardedCluster {
        let mut replicas = cluster.load_manifest().unwrap().replicas;
        replicas.sort_by_key(|replica| replica.shard);
        replicas.dedup_by_key(|replica| replica.shard);
        let mut connections = Vec::new();
        for replica in &replicas {
            connections.push(RespConnection::open(&cluster, &replica.name).await);
        }
        let map = cluster.get_status(&replicas[0].name, false).await.unwrap().shard.map(|shard| shard.map);
        ShardedCluster { cluster, map, connections }
    }

    /// Returns the standard output, or the standard error of a command that fails.
    pub fn run_command(&self, arguments: &str) -> Result<String, String> {
        let address = self.find_replica(&self.connections[0].replica_name).unwrap().resp_address;
        run_latchdb(self.get_directory(), &format!("{arguments} --address {address}"))
    }

    pub fn write_file(&self, name: &str, text: &str) {
        std::fs::write(self.get_directory().join(name), text).unwrap();
    }

    pub fn export_rows(&self, arguments: &str) -> Vec<String> {
        let mut rows =
            Vec::from_iter(self.run_command(format!("export {arguments}").trim()).unwrap().lines().map(String::from));
        rows.sort();
        rows
    }

    pub fn find_shard(&self, key: &str) -> usize {
        self.map.as_ref().map_or(0, |map| map.find_shard(key.as_bytes()))
    }

    /// Replaces the `#` in `template` with a number for which the key belongs to `shard`.
    pub fn find_key(&self, template: &str, shard: usize) -> String {
        (0..)
            .map(|number| template.replace('#', &number.to_string()))
            .find(|key| self.find_shard(key) == shard)
            .unwrap()
    }

    /// Returns the connection for the key of `command`, which is its first word with a colon.
    pub fn find_connection(&self, command: &str) -> &RespConnection {
        &self.connections[self.find_shard(command.split(' ').find(|word| word.contains(':')).unwrap())]
    }

    pub async fn write_update(&self, command: &str) {
        self.find_connection(command).retry_update(command).await
    }

    pub async fn send_query<T: redis::FromRedisValue>(&self, command: &str) -> T {
        self.find_connection(command).run_command(command).await
    }

    pub async fn restart_shard(&mut self, shard: usize) {
        self.restart_replicas(&[format!("shard-{shard}")]).await.unwrap();
        self.wait_until_ready(&[format!("shard-{shard}")], WAIT_TIMEOUT).await.unwrap();
        self.connections[shard] = RespConnection::open(self, &self.connections[shard].replica_name).await;
    }
}
