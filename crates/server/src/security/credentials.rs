//! The certificates and tokens in effect, and their reload. Nothing here implements `Debug`.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, RwLock};

use latchdb_command::{CommandError, ErrorCode};
use latchdb_replica::Alarms;
use rustls::ServerConfig;
use time::OffsetDateTime;

use super::expiry::Expiry;
use super::tls::{PeerTls, load_client_tls};
use super::{Rights, TokensFile, compute_sha256};
use crate::{Config, ServerError};

#[derive(Clone, Default)]
pub(crate) struct Credentials {
    pub peer_tls: Option<PeerTls>,
    pub client_tls: Option<Arc<ServerConfig>>,
    client_expiries: Vec<Expiry>,
    /// Keyed by hash, so the duration of a lookup reveals nothing about a secret.
    rights_by_hash: HashMap<[u8; 32], Arc<Rights>>,
}

pub(crate) struct Security {
    config: Config,
    credentials: RwLock<Arc<Credentials>>,
    reload_count: AtomicU64,
    unrestricted_rights: Arc<Rights>,
    alarms: Mutex<Alarms>,
}

/// An authenticated client.
#[derive(Clone)]
pub(crate) struct Identity {
    pub rights: Arc<Rights>,
    token_hash: [u8; 32],
    reload_count: u64,
}

/// Reads one part of the credentials, and leaves it unchanged after an error.
type LoadPart = fn(&mut Credentials, &Config) -> Result<(), ServerError>;

/// Each part with its key in the configuration. A bad file in one must not hold back a revocation in another.
const PARTS: [(&str, LoadPart); 3] = [
    ("tokens_file", Credentials::load_tokens),
    ("peer_tls", Credentials::load_peer_tls),
    ("client_tls", Credentials::load_client_tls),
];

impl Credentials {
    fn load_tokens(&mut self, config: &Config) -> Result<(), ServerError> {
        let Some(path) = &config.tokens_file else { return Ok(()) };
        let entries = TokensFile::load(path)?.tokens;
        self.rights_by_hash =
            entries.iter().map(|entry| (entry.sha256, Arc::new(Rights::from_entry(entry, &entries)))).collect();
        Ok(())
    }

    fn load_peer_tls(&mut self, config: &Config) -> Result<(), ServerError> {
        self.peer_tls = config.peer_tls.as_ref().map(|tls| PeerTls::load(tls, &config.name)).transpose()?;
        Ok(())
    }

    fn load_client_tls(&mut self, config: &Config) -> Result<(), ServerError> {
        if let Some((server, expiries)) = config.client_tls.as_ref().map(load_client_tls).transpose()? {
            (self.client_tls, self.client_expiries) = (Some(server), expiries);
        }
        Ok(())
    }
}

impl Security {
    pub fn load(config: &Config) -> Result<Security, ServerError> {
        let mut credentials = Credentials::default();
        PARTS.iter().try_for_each(|(_, load_part)| load_part(&mut credentials, config))?;
        Ok(Security {
            config: config.clone(),
            credentials: RwLock::new(Arc::new(credentials)),
            reload_count: AtomicU64::new(0),
            unrestricted_rights: Arc::new(Rights::new_unrestricted()),
            alarms: Mutex::default(),
        })
    }

    /// Reads the files again, with blocking I/O. A part that fails stays as it was, and raises an alarm.
    pub fn reload_credentials(&self) {
        let (mut credentials, mut failures) = (Credentials::clone(&self.get_credentials()), Vec::new());
        for (key, load_part) in PARTS {
            if let Err(error) = load_part(&mut credentials, &self.config) {
                failures.push(format!("cannot reload {key}, so the previous one stays in effect: {error}"));
            }
        }
        *self.credentials.write().unwrap() = Arc::new(credentials);
        self.reload_count.fetch_add(1, Ordering::Release);
        self.update_alarm("reload_failed", (!failures.is_empty()).then(|| failures.join("; ")));
        tracing::info!(failure_count = failures.len(), "reloaded certificates and tokens");
    }

    pub fn list_alarms(&self) -> Vec<String> {
        let (credentials, now) = (self.get_credentials(), OffsetDateTime::now_utc());
        let mut expiries =
            credentials.peer_tls.iter().flat_map(|tls| &tls.expiries).chain(&credentials.client_expiries);
        self.update_alarm("certificate_expiry", expiries.find_map(|expiry| expiry.format_warning(now)));
        self.alarms.lock().unwrap().list_descriptions()
    }

    fn update_alarm(&self, kind: &'static str, description: Option<String>) {
        let mut alarms = self.alarms.lock().unwrap();
        match description {
            Some(description) => alarms.raise_alarm(kind, description),
            None => alarms.clear_alarm(kind),
        }
    }

    pub fn get_credentials(&self) -> Arc<Credentials> {
        self.credentials.read().unwrap().clone()
    }

    pub fn requires_token(&self) -> bool {
        self.config.tokens_file.is_some()
    }

    /// Without a tokens file, it accepts any `secret` or none.
    pub fn authenticate_client(&self, secret: Option<&[u8]>) -> Result<Identity, CommandError> {
        if !self.requires_token() {
            return Ok(Identity { rights: self.unrestricted_rights.clone(), token_hash: [0; 32], reload_count: 0 });
        }
        let secret = secret.ok_or_else(|| CommandError::new(ErrorCode::NoAuth, "an access token is required"))?;
        self.find_identity(compute_sha256(secret)).map_err(|error| match secret.trim_ascii() == secret {
            true => error,
            false => CommandError::new(
                error.code,
                format!("{}: remove its whitespace, such as a final newline", error.message),
            ),
        })
    }

    /// Applies any reload since `identity` was authenticated. Fails if its token was revoked.
    pub fn refresh_identity(&self, identity: &mut Identity) -> Result<(), CommandError> {
        if let Some(reloaded) = self.find_reloaded_identity(identity)? {
            *identity = reloaded;
        }
        Ok(())
    }

    /// Like `refresh_identity`, but returns the result, or `None` if there has been no reload.
    pub fn find_reloaded_identity(&self, identity: &Identity) -> Result<Option<Identity>, CommandError> {
        let is_reloaded = self.requires_token() && identity.reload_count != self.reload_count.load(Ordering::Acquire);
        is_reloaded.then(|| self.find_identity(identity.token_hash)).transpose()
    }

    fn find_identity(&self, token_hash: [u8; 32]) -> Result<Identity, CommandError> {
        // Reading the count first makes a concurrent reload cause another refresh, never a missed one.
        let reload_count = self.reload_count.load(Ordering::Acquire);
        match self.get_credentials().rights_by_hash.get(&token_hash) {
            Some(rights) => Ok(Identity { rights: rights.clone(), token_hash, reload_count }),
            None => Err(CommandError::new(ErrorCode::NoAuth, "the access token is not valid")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestDeployment;

    #[test]
    fn error_names_the_newline_of_a_token_that_was_read_from_its_file() {
        let deployment = TestDeployment::create(true);
        let security = Security::load(&deployment.load_config(0)).unwrap();
        let text = std::fs::read(deployment.directory.get_token_path("admin")).unwrap();
        let find_message = |secret| security.authenticate_client(Some(secret)).err().map(|error| error.message);
        assert!(find_message(&text).unwrap().contains("final newline"));
        assert_eq!(find_message(b"other").unwrap(), "the access token is not valid");
        assert_eq!(find_message(text.trim_ascii()), None);
    }
}
