//! The certificates and tokens in effect, which a reload replaces as a whole. Nothing here implements `Debug`.

use std::collections::HashMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, RwLock};

use latchdb_command::{CommandError, ErrorCode};
use rustls::ServerConfig;

use super::tls::{PeerTls, load_client_tls};
use super::{Rights, TokensFile, compute_sha256};
use crate::{Config, ServerError};

pub(crate) struct Credentials {
    pub peer_tls: Option<PeerTls>,
    pub client_tls: Option<Arc<ServerConfig>>,
    /// Keyed by hash, so the duration of a lookup reveals nothing about a secret.
    rights_by_hash: HashMap<[u8; 32], Arc<Rights>>,
}

pub(crate) struct Security {
    config: Config,
    credentials: RwLock<Arc<Credentials>>,
    reload_count: AtomicU64,
    unrestricted_rights: Arc<Rights>,
}

/// An authenticated client.
#[derive(Clone)]
pub(crate) struct Identity {
    pub rights: Arc<Rights>,
    token_hash: [u8; 32],
    reload_count: u64,
}

impl Credentials {
    fn load(config: &Config) -> Result<Credentials, ServerError> {
        Ok(Credentials {
            peer_tls: config.peer_tls.as_ref().map(|tls| PeerTls::load(tls, &config.name)).transpose()?,
            client_tls: config.client_tls.as_ref().map(load_client_tls).transpose()?,
            rights_by_hash: config.tokens_file.as_deref().map(load_tokens).transpose()?.unwrap_or_default(),
        })
    }
}

fn load_tokens(path: &Path) -> Result<HashMap<[u8; 32], Arc<Rights>>, ServerError> {
    Ok(TokensFile::load(path)?.tokens.iter().map(|entry| (entry.sha256, Arc::new(Rights::from_entry(entry)))).collect())
}

impl Security {
    pub fn load(config: &Config) -> Result<Security, ServerError> {
        Ok(Security {
            config: config.clone(),
            credentials: RwLock::new(Arc::new(Credentials::load(config)?)),
            reload_count: AtomicU64::new(0),
            unrestricted_rights: Arc::new(Rights::new_unrestricted()),
        })
    }

    /// Reads the files again, with blocking I/O. After an error the previous credentials stay in effect.
    pub fn reload_credentials(&self) -> Result<(), ServerError> {
        let credentials = Arc::new(Credentials::load(&self.config)?);
        *self.credentials.write().unwrap() = credentials;
        self.reload_count.fetch_add(1, Ordering::Release);
        Ok(())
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
        self.find_identity(compute_sha256(secret))
    }

    /// Applies any reload since `identity` was authenticated. Fails if its token was revoked.
    pub fn refresh_identity(&self, identity: &mut Identity) -> Result<(), CommandError> {
        if self.requires_token() && identity.reload_count != self.reload_count.load(Ordering::Acquire) {
            *identity = self.find_identity(identity.token_hash)?;
        }
        Ok(())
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
