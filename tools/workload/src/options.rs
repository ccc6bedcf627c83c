//! The parameters of one recorder.

use std::path::PathBuf;
use std::time::Duration;

use latchdb_client::ClientOptions;

use crate::WorkloadError;

const MAX_RUN_NAME_BYTES: usize = 24;

#[derive(Clone, Debug)]
pub struct WorkloadOptions {
    /// The replicas to use, and credentials with every right. The workload sets the other fields itself.
    /// Every replica must be reachable at the start and at the end.
    pub client_options: ClientOptions,
    pub history_path: PathBuf,
    /// Prefixes the keyspaces. The recorders of a run share it, and a cluster accepts each name once.
    pub run_name: String,
    pub seed: u64,
    /// Distinguishes the `recorder_count` processes that record one run.
    pub recorder_index: u32,
    pub recorder_count: u32,
    pub session_count: u32,
    /// The mean pause between two requests of a session.
    pub pause: Duration,
    /// The largest difference between this machine's clock and the true time.
    pub clock_uncertainty: Duration,
}

impl WorkloadOptions {
    pub const DEFAULT_SESSION_COUNT: u32 = 48;
    pub const DEFAULT_PAUSE_MS: u64 = 20;

    /// The options of a run that has one recorder.
    pub fn new(client_options: ClientOptions, history_path: PathBuf) -> WorkloadOptions {
        WorkloadOptions {
            client_options,
            history_path,
            run_name: "check".to_owned(),
            seed: 1,
            recorder_index: 0,
            recorder_count: 1,
            session_count: Self::DEFAULT_SESSION_COUNT,
            pause: Duration::from_millis(Self::DEFAULT_PAUSE_MS),
            clock_uncertainty: Duration::ZERO,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), WorkloadError> {
        let WorkloadOptions { run_name, recorder_index, recorder_count, .. } = self;
        let is_valid_name = (1..=MAX_RUN_NAME_BYTES).contains(&run_name.len())
            && run_name.bytes().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit());
        let message = if self.client_options.addresses.is_empty() {
            "addresses is empty: expected at least one replica".to_owned()
        } else if !is_valid_name {
            format!("run_name is {run_name:?}: expected 1 to {MAX_RUN_NAME_BYTES} lowercase letters and digits")
        } else if recorder_index >= recorder_count {
            format!("recorder_index is {recorder_index}: expected less than recorder_count {recorder_count}")
        } else if self.session_count == 0 {
            "session_count is 0: expected at least 1".to_owned()
        } else {
            return Ok(());
        };
        Err(WorkloadError::InvalidOption(message))
    }
}
