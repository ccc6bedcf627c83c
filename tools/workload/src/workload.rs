//! The phases of a recording.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use latchdb_checker::history::{Event, Header, Operation, Outcome, Request, Retirement};
use latchdb_client::AdminRequest;
use latchdb_command::SPANNING_REGION_NAME;
use tokio::task::JoinSet;

use crate::convert::convert_error_code;
use crate::endpoint::Endpoint;
use crate::final_reads::read_converged_state;
use crate::generator::PlannedUpdate;
use crate::log::HistoryLog;
use crate::recorder::{Recorder, lock_mutex};
use crate::scan::ShardScan;
use crate::schema::keep_ordinary_keyspaces;
use crate::session::Session;
use crate::setup::{announce_phase, install_schema, register_recorder, settle_updates, wait_for_recorders};
use crate::{WorkloadError, WorkloadOptions, build_schema};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6);

/// A running recorder. Inject faults while it runs, end them all, and then call [`Workload::finish_recording`].
pub struct Workload {
    recorder: Arc<Recorder>,
    sessions: JoinSet<Vec<ShardScan>>,
    session_scans: Vec<ShardScan>,
}

/// Fails unless `endpoints` cover every shard of one cluster.
fn validate_shards(endpoints: &[Endpoint]) -> Result<(), WorkloadError> {
    let maps = Vec::from_iter(endpoints.iter().map(|endpoint| endpoint.shard.as_ref().map(|shard| &shard.map)));
    let indexes = BTreeSet::from_iter(endpoints.iter().map(Endpoint::get_shard_index));
    let shard_count = maps[0].map_or(1, |map| map.get_shard_count());
    if maps.iter().all(|map| *map == maps[0]) && indexes.len() == shard_count {
        return Ok(());
    }
    let message = format!("addresses lead to shards {indexes:?}: expected all {shard_count} shards of one cluster");
    Err(WorkloadError::InvalidOption(message))
}

impl Workload {
    /// Creates the run's keyspaces and the history file, waits for the other recorders, and starts the sessions.
    pub async fn start_recording(options: WorkloadOptions) -> Result<Workload, WorkloadError> {
        options.validate()?;
        let connections =
            options.client_options.addresses.iter().map(|address| Endpoint::connect_replica(&options, address));
        let (endpoints, region_lists): (Vec<_>, Vec<_>) = try_join_all(connections).await?.into_iter().unzip();
        validate_shards(&endpoints)?;
        let regions: BTreeSet<_> = endpoints.iter().map(|endpoint| &endpoint.region).collect();
        let connections = regions.into_iter().map(|region| Endpoint::connect_failover(&options, region, &endpoints));
        let failover_endpoints = try_join_all(connections).await?;
        let mut cluster_regions = BTreeSet::from_iter(region_lists.into_iter().flatten());
        let has_spanning_members = cluster_regions.remove(SPANNING_REGION_NAME);
        let mut schema = build_schema(&options.run_name, &cluster_regions.pop_first().unwrap_or_default());
        if has_spanning_members {
            schema = keep_ordinary_keyspaces(schema, &options.run_name);
        }
        let header = Header::new(&schema, options.clock_uncertainty.as_micros() as u64);
        let log = HistoryLog::create(&options.history_path, &header)
            .map_err(|cause| WorkloadError::History { path: options.history_path.clone(), cause })?;

        let recorder = Arc::new(Recorder::new(options, endpoints, failover_endpoints, log));
        let join_run = async {
            install_schema(&recorder, &schema).await?;
            register_recorder(&recorder).await?;
            wait_for_recorders(&recorder, "started").await
        };
        // The file has no observations yet, and would make the next attempt fail.
        join_run.await.inspect_err(|_| _ = std::fs::remove_file(&recorder.options.history_path))?;
        let run_session = |index| {
            let recorder = Arc::clone(&recorder);
            async move { Session::new(&recorder, index).run_until_stopped().await }
        };
        let sessions = (0..recorder.options.session_count).map(run_session).collect();
        Ok(Workload { recorder, sessions, session_scans: Vec::new() })
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.recorder.log.get_acknowledged_count()
    }

    /// Call this before injecting a fault.
    pub fn record_fault(&self, description: &str) {
        let time_us = self.recorder.log.get_time_us();
        self.recorder.log.append_event(&Event::Fault { time_us, description: description.to_owned() });
    }

    /// Excludes the replica `name`, which has left the cluster, from the final reads. Sessions keep trying it.
    pub fn record_removal(&self, name: &str) {
        lock_mutex(&self.recorder.removed_replicas).push(name.to_owned());
    }

    /// Call this when no fault remains.
    pub fn record_heal(&self) {
        self.recorder.log.append_event(&Event::Heal { time_us: self.recorder.log.get_time_us() });
    }

    /// Makes one attempt to retire a keyspace that the sessions keep using. Returns whether it was acknowledged.
    pub async fn retire_keyspace(&self) -> bool {
        let (keyspace, log) = (self.recorder.qualify_name("season"), &self.recorder.log);
        let invoke_us = log.get_time_us();
        let request = AdminRequest::RetireKeyspace { keyspace: keyspace.clone(), discard_events: true };
        let shards = self.recorder.list_shards();
        let build_request = |shard| match shards.len() {
            1 => request.clone(),
            _ => AdminRequest::InShard { shard, inner: Box::new(request.clone()) },
        };
        let attempts =
            (0..).zip(&shards).map(|(shard, members)| members[0].send_admin(build_request(shard), ATTEMPT_TIMEOUT));
        let replies = join_all(attempts).await;
        let mut outcomes = Vec::from_iter(replies.into_iter().map(|reply| {
            reply.map_or_else(|error| convert_error_code(error.code.as_str()), |_| Outcome::Acknowledged)
        }));
        outcomes.dedup();
        let outcome = if outcomes.len() == 1 { outcomes.remove(0) } else { convert_error_code("UNKNOWN") };
        let is_acknowledged = outcome == Outcome::Acknowledged;
        log.append_event(&Event::Retirement(Retirement {
            dropped_feed: None,
            preserves_events: false,
            keyspace,
            invoke_us,
            complete_us: log.get_time_us(),
            outcome,
        }));
        is_acknowledged
    }

    /// Makes one attempt to seal a key that the final reads query, and no session writes. Returns whether it succeeded.
    pub async fn seal_unused_key(&self) -> bool {
        let recorder = &self.recorder;
        let key = recorder.qualify_name("best:unused");
        recorder.add_requests(&[Request::Final { key: key.clone(), path: Vec::new() }]);
        let endpoint =
            recorder.endpoints.iter().find(|endpoint| endpoint.serves_key(&key)).expect("every shard has an endpoint");
        let seal = PlannedUpdate { key, path: Vec::new(), operation: Operation::Seal };
        recorder.send_updates(endpoint, None, &[seal], ATTEMPT_TIMEOUT).await.0[0]
    }

    /// Stops the sessions, and waits for their requests. Call it during a fault to time convergence from the heal.
    pub async fn stop_sessions(&mut self) {
        self.recorder.is_stopping.store(true, Ordering::Relaxed);
        self.session_scans.extend(std::mem::take(&mut self.sessions).join_all().await.into_iter().flatten());
    }

    /// Stops the sessions, waits for equal digests, makes the final reads, and closes the history file.
    ///
    /// After a `WorkloadError::Cluster`, the file is complete and can be checked.
    pub async fn finish_recording(mut self) -> Result<(), WorkloadError> {
        // A session's last query can take seconds, which must not postpone the deadline. Its last update does.
        let quiesce_us = self.recorder.log.get_time_us();
        self.stop_sessions().await;
        let result = self.observe_final_states(quiesce_us).await;
        let path = self.recorder.options.history_path.clone();
        self.recorder.log.close_file().map_err(|cause| WorkloadError::History { path, cause })?;
        result
    }

    async fn observe_final_states(&self, quiesce_us: u64) -> Result<(), WorkloadError> {
        let recorder = &*self.recorder;
        self.observe_convergence("stopped", quiesce_us, &self.session_scans).await?;
        // Repeating every increment leaves none unknown, so that counters have exact totals. It also tests that the
        // replicas still know every dot.
        self.pass_barrier("read").await?;
        settle_updates(recorder, "repeat the increments", recorder.list_increments()).await?;
        self.observe_convergence("repeated", recorder.log.get_time_us(), &[]).await
    }

    async fn observe_convergence(
        &self,
        phase: &str,
        quiesce_us: u64,
        scans: &[ShardScan],
    ) -> Result<(), WorkloadError> {
        for members in self.recorder.list_shards() {
            let replicas = members.iter().map(|endpoint| endpoint.name.clone()).collect();
            self.recorder.log.append_event(&Event::Quiesce { time_us: quiesce_us, replicas });
        }
        self.pass_barrier(phase).await?;
        read_converged_state(&self.recorder, scans).await
    }

    /// A single recorder makes no update, which would postpone the deadline of G2.
    async fn pass_barrier(&self, phase: &str) -> Result<(), WorkloadError> {
        if self.recorder.options.recorder_count > 1 {
            announce_phase(&self.recorder, phase).await?;
            wait_for_recorders(&self.recorder, phase).await?;
        }
        Ok(())
    }
}
