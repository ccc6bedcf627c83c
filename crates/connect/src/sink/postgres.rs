//! A PostgreSQL table with one row for each event.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use deadpool_postgres::{Hook, HookError, Manager, Object, Pool};
use serde::Deserialize;
use tokio::time::timeout;
use tokio_postgres::config::SslMode;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Json;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::destination::DeliveryError;
use super::event::{ByteString, EventBody};
use super::tls::build_tls_config;
use crate::config::read_secret;

/// Each row is a transaction of its own, so a row that is rejected or locked affects no other.
pub const CONNECTION_COUNT: usize = 8;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// With `off`, a crash could lose a row after its event was acknowledged. Every other value is at least locally durable.
const DURABILITY_STATEMENT: &str =
    "SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostgresConfig {
    url: String,
    table: String,
    password_file: Option<PathBuf>,
    ca_file: Option<PathBuf>,
}

pub struct Ledger {
    pool: Pool,
    create_statement: String,
    insert_statement: String,
}

impl Ledger {
    pub fn new(config: &PostgresConfig) -> anyhow::Result<Ledger> {
        let mut options: tokio_postgres::Config = config.url.parse().context("postgres.url is invalid")?;
        if let Some(path) = &config.password_file {
            options.password(read_secret("postgres.password_file", path)?);
        }
        if config.ca_file.is_some() {
            options.ssl_mode(SslMode::Require);
        }
        if options.get_application_name().is_none() {
            options.application_name("latchdb-connect");
        }
        let manager = Manager::new(options, MakeRustlsConnect::new(build_tls_config(config.ca_file.as_deref())?));
        let require_durable_commits = Hook::async_fn(|connection, _| {
            Box::pin(async { connection.batch_execute(DURABILITY_STATEMENT).await.map_err(HookError::Backend) })
        });
        let table = quote_table_name(&config.table)?;
        Ok(Ledger {
            pool: Pool::builder(manager).max_size(CONNECTION_COUNT).post_create(require_durable_commits).build()?,
            // Without the lock, all but one of several simultaneous statements would fail.
            create_statement: format!(
                "SELECT pg_advisory_xact_lock(hashtext('latchdb-connect')); CREATE TABLE IF NOT EXISTS {table} \
                 (event_id text PRIMARY KEY, trigger text NOT NULL, key text, body jsonb NOT NULL, \
                 created_at timestamptz NOT NULL DEFAULT now())"
            ),
            insert_statement: format!(
                "INSERT INTO {table} (event_id, trigger, key, body) VALUES ($1, $2, $3, $4) ON CONFLICT (event_id) DO NOTHING"
            ),
        })
    }

    pub async fn insert_event(&self, body: &EventBody<'_>) -> Result<(), DeliveryError> {
        let connection = async { anyhow::Ok(timeout(REQUEST_TIMEOUT, self.pool.get()).await??) };
        let connection = (connection.await)
            .context(
                "cannot connect to PostgreSQL (for an unknown certificate, set ca_file, or sslmode=disable in url)",
            )
            .map_err(DeliveryError::Unreachable)?;
        let insertion = async {
            match self.execute_insert(&connection, body).await {
                Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => {
                    connection.batch_execute(&self.create_statement).await?;
                    self.execute_insert(&connection, body).await
                }
                result => result,
            }
        };
        match timeout(REQUEST_TIMEOUT, insertion).await {
            Ok(result) => result.context("cannot insert its row").map_err(DeliveryError::Rejected),
            Err(_) => {
                // The connection may be silent, or still wait for a lock, so it must not return to the pool.
                drop(Object::take(connection));
                Err(DeliveryError::Rejected(anyhow!("PostgreSQL did not reply within {REQUEST_TIMEOUT:?}")))
            }
        }
    }

    async fn execute_insert(&self, connection: &Object, body: &EventBody<'_>) -> Result<(), tokio_postgres::Error> {
        let key = if let ByteString::Text(text) = &body.key { Some(text) } else { None };
        let statement = connection.prepare_cached(&self.insert_statement).await?;
        connection.execute(&statement, &[&body.event_id, &body.trigger, &key, &Json(body)]).await.map(drop)
    }
}

/// `name` is `table` or `schema.table`.
fn quote_table_name(name: &str) -> anyhow::Result<String> {
    let parts = Vec::from_iter(name.split('.'));
    ensure!(
        parts.len() <= 2 && parts.iter().all(|part| !part.is_empty() && !part.contains(['"', '\0'])),
        "postgres.table is {name:?}: expected table or schema.table, without quotes"
    );
    Ok(format!("\"{}\"", parts.join("\".\"")))
}
