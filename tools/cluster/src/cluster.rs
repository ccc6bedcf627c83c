//! Starts and stops the processes of a local cluster, and injects faults.

use std::io::{PipeReader, PipeWriter};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use latchdb_server::{ClusterDirectory, raise_open_file_limit};
use rustix::process::Signal;

use crate::error::{ClusterError, Context, Result};
use crate::observation::poll_until;
use crate::ports::PortReservations;
use crate::process::{Process, kill_processes};
use crate::setup::{allocate_replicas, assign_paths, create_files, get_deployment_path, reuse_files};
use crate::supervisor::{self, request_reload};
use crate::{ClusterOptions, LinkConditions, LocalReplica, Manifest, Partition, Placement, WAIT_TIMEOUT};

/// The replicas share the cores of this machine, and are polled one by one.
const START_TIMEOUT_PER_REPLICA: Duration = Duration::from_millis(200);

/// A handle to a local cluster. All state is in its directory, so any number of handles and processes can share it.
///
/// Wherever a method takes `names`, a region's name stands for all its replicas.
pub struct Cluster {
    binary: PathBuf,
    directory: PathBuf,
    /// The supervisor's standard input, if this handle owns a temporary cluster.
    owner_pipe: Option<(PipeReader, PipeWriter)>,
}

impl Cluster {
    /// Opens the cluster in `directory`. New processes run the `latchdb` executable at `binary`.
    pub fn open(binary: &Path, directory: &Path) -> Result<Cluster> {
        let cluster = Cluster::new(binary, directory)?;
        cluster.load_manifest()?;
        Ok(cluster)
    }

    fn new(binary: &Path, directory: &Path) -> Result<Cluster> {
        let directory = std::path::absolute(directory).with_path("resolve", directory)?;
        Ok(Cluster { binary: binary.to_owned(), directory, owner_pipe: None })
    }

    /// Starts a cluster that outlives this process, and returns when every replica is ready. If `directory` holds a
    /// stopped cluster with the same options, it resumes with its data.
    pub async fn start(binary: &Path, directory: &Path, options: &ClusterOptions) -> Result<Cluster> {
        let cluster = Cluster::new(binary, directory)?;
        cluster.start_processes(options).await?;
        Ok(cluster)
    }

    /// Starts a cluster in a temporary directory. Its processes and files go away when the result is dropped, or when
    /// this process ends in any way, SIGKILL included.
    pub async fn start_temporary(binary: &Path, options: &ClusterOptions) -> Result<Cluster> {
        let owner_pipe = std::io::pipe().with_operation("create a pipe")?;
        let directory = tempfile::TempDir::with_prefix("latchdb-").with_operation("create a temporary directory")?;
        let mut cluster = Cluster::new(binary, &directory.keep())?;
        cluster.owner_pipe = Some(owner_pipe);
        cluster.start_processes(options).await?;
        Ok(cluster)
    }

    async fn start_processes(&self, options: &ClusterOptions) -> Result<()> {
        if Process::list_all(&self.directory).iter().any(Process::is_running) {
            let message = format!("a cluster is running in {:?}: run `latchdb cluster stop` first", self.directory);
            return Err(ClusterError::InvalidArgument(message));
        }
        // Children inherit the limit, and a cluster needs several sockets per pair of replicas.
        raise_open_file_limit();
        let _ports = match Manifest::get_path(&self.directory).exists() {
            true => reuse_files(&self.directory, options).map(|()| PortReservations::default())?,
            false => create_files(&self.directory, options)?,
        };
        let names = self.list_names()?;
        let start_all = async {
            self.spawn_replicas(&names).await?;
            self.wait_until_ready(&names, WAIT_TIMEOUT.max(START_TIMEOUT_PER_REPLICA * names.len() as u32)).await?;
            self.wait_until_routing(&names, WAIT_TIMEOUT).await?;
            self.wait_until_masters_are_selected(&names, WAIT_TIMEOUT).await
        };
        let result = start_all.await;
        if result.is_err() {
            self.stop_all()?;
        }
        result
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        Manifest::get_path(&self.directory)
    }

    pub fn load_manifest(&self) -> Result<Manifest> {
        Manifest::load(&self.directory)
    }

    /// Opens the output of `latchdb init`: the genesis, the secrets and the replica directories.
    pub fn open_deployment(&self) -> Result<ClusterDirectory> {
        Ok(ClusterDirectory::open(&get_deployment_path(&self.directory))?)
    }

    pub fn list_names(&self) -> Result<Vec<String>> {
        Ok(self.load_manifest()?.replicas.into_iter().map(|replica| replica.name).collect())
    }

    pub fn find_replica(&self, name: &str) -> Result<LocalReplica> {
        let replica = self.load_manifest()?.replicas.into_iter().find(|replica| replica.name == name);
        replica.ok_or_else(|| ClusterError::InvalidArgument(format!("no replica is named {name:?}")))
    }

    /// A paused replica counts as running.
    pub fn is_running(&self, name: &str) -> bool {
        self.get_process(name).is_running()
    }

    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.get_process(name).get_log_path().to_owned()
    }

    pub(crate) fn get_process(&self, name: &str) -> Process {
        Process::new(&self.directory, name)
    }

    pub(crate) fn select_processes(&self, names: &[impl AsRef<str>]) -> Result<Vec<Process>> {
        let replicas = self.load_manifest()?.select_replicas(names)?;
        Ok(replicas.iter().map(|replica| self.get_process(&replica.name)).collect())
    }

    /// Starts those replicas that are not running, and the supervisor if necessary. Does not wait for the replicas.
    pub async fn spawn_replicas(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let selected = self.load_manifest()?.select_replicas(names)?;
        self.apply_manifest().await?;
        Manifest::update(&self.directory, |manifest| {
            for replica in &mut manifest.replicas {
                let process = self.get_process(&replica.name);
                if selected.iter().any(|other| other.name == replica.name) && !process.is_running() {
                    let mut command = Command::new(&self.binary);
                    command.args(["serve", "--config"]).arg(&replica.config_file).stdin(Stdio::null());
                    replica.pid = Some(process.spawn(command)?);
                }
            }
            Ok(())
        })
    }

    /// Returns once a supervisor runs and has applied `cluster.json`.
    async fn apply_manifest(&self) -> Result<()> {
        let process = self.get_process(supervisor::PROCESS_NAME);
        // The manifest's lock keeps two commands from both starting a supervisor.
        let control_address = Manifest::update(&self.directory, |manifest| {
            if !process.is_running() {
                process.spawn(self.build_supervisor_command()?)?;
            }
            Ok(manifest.control_address)
        })?;
        poll_until("the supervisor listens", WAIT_TIMEOUT, async || {
            process.check_running()?;
            match request_reload(control_address).await {
                Err(error) if error.kind() != std::io::ErrorKind::Other => Ok(Err(error)),
                result => result.with_operation("apply cluster.json").map(Ok),
            }
        })
        .await
    }

    fn build_supervisor_command(&self) -> Result<Command> {
        let mut command = Command::new(&self.binary);
        command.args(["cluster", "supervise", "--directory"]).arg(&self.directory).stdin(Stdio::null());
        if let Some((reader, _)) = &self.owner_pipe {
            command.arg("--temporary").stdin(reader.try_clone().with_operation("duplicate a pipe")?);
        }
        Ok(command)
    }

    /// Sends SIGKILL to the replicas, and returns when they have exited.
    pub fn kill_replicas(&self, names: &[impl AsRef<str>]) -> Result<()> {
        kill_processes(&self.select_processes(names)?)
    }

    /// Shuts the replicas down gracefully with SIGTERM, and returns when they have exited.
    pub async fn stop_replicas(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let processes = self.select_processes(names)?;
        let exits = Vec::from_iter(processes.iter().map(|process| (process.get_name(), process.watch_exit())));
        for signal in [Signal::TERM, Signal::CONT] {
            processes.iter().try_for_each(|process| process.send_signal(signal))?;
        }
        poll_until("the replicas exit after SIGTERM", WAIT_TIMEOUT, async || {
            let running = exits.iter().find(|(_, has_exited)| !has_exited());
            Ok(running.map_or(Ok(()), |(name, _)| Err(format!("{name} is running"))))
        })
        .await
    }

    /// Kills every process. With no replica left to hand streams over to, a graceful shutdown would gain nothing.
    pub fn stop_all(&self) -> Result<()> {
        kill_processes(&Process::list_all(&self.directory))
    }

    /// Stops the replicas if they run, starts them on the same addresses, and returns when they are ready.
    pub async fn restart_replicas(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.stop_replicas(names).await?;
        self.spawn_replicas(names).await?;
        self.wait_until_ready(names, WAIT_TIMEOUT).await
    }

    /// Freezes the replicas with SIGSTOP. Their connections stay open.
    pub fn pause_replicas(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.signal_running_replicas(names, Signal::STOP)
    }

    pub fn resume_replicas(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.signal_running_replicas(names, Signal::CONT)
    }

    fn signal_running_replicas(&self, names: &[impl AsRef<str>], signal: Signal) -> Result<()> {
        let processes = self.select_processes(names)?;
        processes.iter().try_for_each(Process::check_running)?;
        processes.iter().try_for_each(|process| process.send_signal(signal))
    }

    /// Blocks peer traffic between `sides`, each a comma-separated list of names. It replaces any earlier partition.
    pub async fn partition_network(&self, sides: &[impl AsRef<str>]) -> Result<()> {
        self.set_partition(|manifest| Partition::parse(manifest, sides, false)).await
    }

    /// Blocks only the messages from each side to the sides after it.
    pub async fn partition_network_one_way(&self, sides: &[impl AsRef<str>]) -> Result<()> {
        self.set_partition(|manifest| Partition::parse(manifest, sides, true)).await
    }

    /// Ends the partition. Delay and loss remain.
    pub async fn heal_network(&self) -> Result<()> {
        self.set_partition(|_| Ok(Partition::default())).await
    }

    async fn set_partition(&self, build_partition: impl FnOnce(&Manifest) -> Result<Partition>) -> Result<()> {
        self.change_manifest(|manifest| build_partition(manifest).map(|partition| manifest.partition = partition)).await
    }

    pub async fn set_conditions(&self, conditions: LinkConditions) -> Result<()> {
        self.change_manifest(|manifest| {
            conditions.validate(&manifest.replicas).map(|()| manifest.conditions = conditions)
        })
        .await
    }

    /// Gives addresses, and a proxy listener, to a replica that is about to join. Call it in the order in which replicas
    /// join. Then add the member, create its directory in `open_deployment`, and call `spawn_replicas`.
    pub async fn allocate_replica(&self, placement: Placement) -> Result<LocalReplica> {
        let deployment = self.open_deployment()?;
        let mut ports = PortReservations::default();
        self.change_manifest(|manifest| {
            if manifest.select_replicas(&[&placement.name]).is_ok() {
                return Err(ClusterError::InvalidArgument(format!("the name {:?} is in use", placement.name)));
            }
            let has_proxy = manifest.replicas.iter().all(LocalReplica::is_proxied);
            let mut replicas = allocate_replicas(vec![placement], has_proxy, &mut ports)?;
            replicas[0].to_topology_replica().validate()?;
            assign_paths(&mut replicas, &deployment);
            manifest.replicas.push(replicas[0].clone());
            Ok(replicas.remove(0))
        })
        .await
    }

    /// A stopped cluster stays stopped, and applies the change when it starts.
    async fn change_manifest<T>(&self, modify: impl FnOnce(&mut Manifest) -> Result<T>) -> Result<T> {
        let result = Manifest::update(&self.directory, modify)?;
        if Process::list_all(&self.directory).iter().any(Process::is_running) {
            self.apply_manifest().await?;
        }
        Ok(result)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // The supervisor does the same if this process dies first.
        if self.owner_pipe.is_some() && self.stop_all().is_ok() {
            let _ = std::fs::remove_dir_all(&self.directory);
        }
    }
}
