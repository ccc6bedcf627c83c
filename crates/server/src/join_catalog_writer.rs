//! Keeps the `join-catalog.bin` of a running replica current, so that it knows the members after the loss of its data.

use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use latchdb_replica::{Alarms, has_member_changes_of, merge_join_catalogs};

use crate::ServerError;
use crate::cluster_files::{GenesisFile, encode_join_catalog};
use crate::files::replace_file_through;
use crate::system::spawn_thread;

const ALARM_KIND: &str = "join_catalog_outdated";
/// How soon a failed write is repeated, and thus how soon a manual copy ends the alarm.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct JoinCatalogWriter {
    catalogs: Sender<Vec<u8>>,
    alarms: Arc<Mutex<Alarms>>,
}

struct JoinCatalogFile {
    genesis_file: GenesisFile,
    path: PathBuf,
}

impl JoinCatalogWriter {
    pub fn start_thread(genesis_file: GenesisFile, path: PathBuf) -> Result<JoinCatalogWriter, ServerError> {
        let ((catalogs, receiver), alarms) = (channel(), Arc::<Mutex<Alarms>>::default());
        let (file, thread_alarms) = (JoinCatalogFile { genesis_file, path }, alarms.clone());
        spawn_thread("join-catalog", move || file.write_catalogs(&receiver, &thread_alarms))?;
        Ok(JoinCatalogWriter { catalogs, alarms })
    }

    /// `catalog` is a result of `Replica::encode_join_catalog`.
    pub fn submit_catalog(&self, catalog: Vec<u8>) {
        self.catalogs.send(catalog).expect("the join-catalog thread is running");
    }

    pub fn list_alarms(&self) -> Vec<String> {
        self.alarms.lock().unwrap().list_descriptions()
    }
}

impl JoinCatalogFile {
    fn write_catalogs(&self, receiver: &Receiver<Vec<u8>>, alarms: &Mutex<Alarms>) {
        while let Ok(mut catalog) = receiver.recv() {
            while let Err(error) = self.record_members(&catalog) {
                let description = format!(
                    "join-catalog.bin lacks a change of the members, which this replica needs after the loss of its data, \
                     and cannot be updated: {error}. Copy it from the cluster directory"
                );
                alarms.lock().unwrap().raise_alarm(ALARM_KIND, description);
                match receiver.recv_timeout(RETRY_INTERVAL) {
                    Ok(newer_catalog) => catalog = newer_catalog,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
            alarms.lock().unwrap().clear_alarm(ALARM_KIND);
        }
    }

    /// The file may be ahead of `catalog`, since the command line writes it too.
    fn record_members(&self, catalog: &[u8]) -> Result<(), ServerError> {
        let recorded = if self.path.exists() { self.genesis_file.read_join_catalog(&self.path)? } else { Vec::new() };
        if has_member_changes_of(&recorded, catalog)? {
            return Ok(());
        }
        let contents = encode_join_catalog(&self.genesis_file.genesis, &merge_join_catalogs(&recorded, catalog)?);
        replace_file_through(&self.path, &self.path.with_extension("replica.partial"), &contents)
    }
}
