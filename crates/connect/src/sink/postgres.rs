//! A PostgreSQL table with one row for each event.
//!
//! No state outlives a transaction, because a pooler may give each one another server connection.
//! Each transaction is one query message. The server starts it only once it has all of it, and ends it without the
//! client, so a failed link leaves no lock behind.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use deadpool_postgres::{Manager, ManagerConfig, Object, Pool};
use serde::Deserialize;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::event::{ByteString, EventBody};
use super::postgres_connection::PostgresConnector;
use super::tls::build_tls_config;
use crate::config::read_secret;

pub const CONNECTION_COUNT: usize = 8;
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The time after which the next address of the URL is tried, unless that has `connect_timeout`.
const DEFAULT_CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A backend that waits for a lock does not notice a closed connection, so `lock_timeout` is below `REQUEST_TIMEOUT`.
/// With `synchronous_commit = off`, a crash could lose a row after its event was acknowledged. Every other value is at
/// least locally durable, and is set too, so that a reload cannot change it before the commit. `PostgresConnector`
/// needs the warnings of the commit.
const BEGIN_STATEMENTS: &str = "SET LOCAL lock_timeout = '4s'; SET LOCAL client_min_messages = warning; \
    SELECT set_config('synchronous_commit', coalesce(nullif(current_setting('synchronous_commit'), 'off'), 'on'), true)";
/// A locked row delays the others of its transaction by this much, for each time that `row_batcher` halves it.
const BATCH_LOCK_STATEMENT: &str = "SET LOCAL lock_timeout = '100ms';";
/// The classes of SQLSTATE that one row can cause: its data, a constraint, a deadlock, a limit and a trigger's exception.
const ROW_ERROR_CLASSES: [&str; 5] = ["22", "23", "40", "54", "P0"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostgresConfig {
    url: String,
    table: String,
    password_file: Option<PathBuf>,
    ca_file: Option<PathBuf>,
}

impl PostgresConfig {
    fn build_options(&self) -> anyhow::Result<tokio_postgres::Config> {
        // The cause is omitted, because it can quote the password.
        let mut options: tokio_postgres::Config = self.url.parse().map_err(|_| {
            anyhow!("postgres.url is invalid: expected postgresql://USER@HOST:PORT/DATABASE, and only known parameters")
        })?;
        if let Some(path) = &self.password_file {
            options.password(read_secret("postgres.password_file", path)?);
        }
        if self.ca_file.is_some() || !self.url.contains("sslmode") && needs_encryption(&options) {
            options.ssl_mode(SslMode::Require);
        }
        // A read-only host could otherwise complete each handshake before the primary.
        if !self.url.contains("target_session_attrs") {
            options.target_session_attrs(TargetSessionAttrs::ReadWrite);
        }
        if options.get_application_name().is_none() {
            options.application_name("latchdb-connect");
        }
        if options.get_connect_timeout().is_none() {
            options.connect_timeout(DEFAULT_CONNECT_TIMEOUT);
        }
        Ok(options)
    }
}

/// Whether a connection leaves this machine, or sends a password over TCP.
fn needs_encryption(options: &tokio_postgres::Config) -> bool {
    let is_exempt = |is_loopback: bool| is_loopback && options.get_password().is_none();
    let is_exempt_host = |host: &Host| match host {
        Host::Tcp(name) => is_exempt(name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())),
        Host::Unix(_) => true,
    };
    !options.get_hosts().iter().all(is_exempt_host)
        || !options.get_hostaddrs().iter().all(|address| is_exempt(address.is_loopback()))
}

pub struct Row {
    pub event_id: String,
    /// An element of a `VALUES` list.
    pub values: String,
}

impl Row {
    pub fn new(body: &EventBody<'_>) -> Row {
        let key = if let ByteString::Text(text) = &body.key { quote_literal(text) } else { "NULL".to_owned() };
        let json = String::from_utf8(body.encode_json()).expect("JSON is UTF-8");
        let [event_id, trigger, json] = [body.event_id, body.trigger, &json].map(quote_literal);
        Row {
            event_id: body.event_id.to_owned(),
            values: format!("({event_id}::text, {trigger}::text, {key}::text, {json}::jsonb)"),
        }
    }
}

pub enum InsertError {
    /// Some row has caused it.
    Row(anyhow::Error),
    /// Some row may have caused it, as with a lock or a row security policy.
    Statement(anyhow::Error),
    Server(anyhow::Error),
    Timeout,
}

pub struct Ledger {
    pool: Pool,
    connection_timeout: Duration,
    /// One for each concurrent transaction. Each takes its own advisory lock, which a commit keeps while it waits for a
    /// synchronous standby. That bounds the number of backends that wait there after their `REQUEST_TIMEOUT`.
    begin_statements: [Mutex<String>; CONNECTION_COUNT],
    create_statement: String,
    quoted_table: String,
}

impl Ledger {
    /// `sink_name` is a validated name.
    pub fn new(config: &PostgresConfig, sink_name: &str) -> anyhow::Result<Ledger> {
        let options = config.build_options()?;
        let host_timeout = options.get_connect_timeout().copied().unwrap_or_default();
        let connection_timeout = REQUEST_TIMEOUT + host_timeout * options.get_hosts().len().saturating_sub(1) as u32;
        let connector = PostgresConnector(MakeRustlsConnect::new(build_tls_config(config.ca_file.as_deref())?));
        let manager = Manager::from_connect(options, connector, ManagerConfig::default());
        let table = quote_table_name(&config.table)?;
        Ok(Ledger {
            pool: Pool::builder(manager).max_size(CONNECTION_COUNT).build()?,
            connection_timeout,
            begin_statements: std::array::from_fn(|index| {
                let lock = format!("pg_advisory_xact_lock(hashtext('latchdb-connect/{sink_name}'), {index})");
                Mutex::new(format!("{BEGIN_STATEMENTS}, {lock}"))
            }),
            // Without the lock, all but one of several simultaneous statements would fail.
            create_statement: format!(
                "{BEGIN_STATEMENTS}, pg_advisory_xact_lock(hashtext('latchdb-connect')); \
                 CREATE TABLE IF NOT EXISTS {table} (event_id text PRIMARY KEY, trigger text NOT NULL, key text, \
                 body jsonb NOT NULL, created_at timestamptz NOT NULL DEFAULT now())"
            ),
            quoted_table: table,
        })
    }

    /// The caller makes at most `CONNECTION_COUNT` concurrent calls.
    pub async fn insert_rows(&self, rows: &[&Row]) -> Result<(), InsertError> {
        let connection = async { anyhow::Ok(timeout(self.connection_timeout, self.pool.get()).await??) };
        let connection = (connection.await)
            .context(
                "cannot connect to PostgreSQL (an unknown certificate needs ca_file, and a server without TLS needs \
                 sslmode=disable in url)",
            )
            .map_err(InsertError::Server)?;
        let insertion = async {
            match self.execute_insert(&connection, rows).await {
                Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => {
                    connection.batch_execute(&self.create_statement).await?;
                    self.execute_insert(&connection, rows).await
                }
                result => result,
            }
        };
        let error = match timeout(REQUEST_TIMEOUT, insertion).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) => classify_error(error),
            Err(_) => InsertError::Timeout,
        };
        if !matches!((&error, rows.len()), (InsertError::Row(_), _) | (InsertError::Statement(_), 2..)) {
            // The server may be silent or demoted, and a new connection may reach another one.
            drop(Object::take(connection));
        }
        Err(error)
    }

    /// The statements of one query message are an implicit transaction, which an error rolls back.
    async fn execute_insert(&self, connection: &Object, rows: &[&Row]) -> Result<(), tokio_postgres::Error> {
        let begin_statement = match self.begin_statements.iter().find_map(|statement| statement.try_lock().ok()) {
            Some(statement) => statement,
            None => self.begin_statements[0].lock().await,
        };
        let lock_statement = if rows.len() > 1 { BATCH_LOCK_STATEMENT } else { "" };
        let values = Vec::from_iter(rows.iter().map(|row| row.values.as_str())).join(",");
        // A row can be visible before a synchronous standby has it, and only a commit that has written WAL waits for
        // the standby. So a transaction of only repetitions writes a WAL message, which needs no right to update the table.
        let statements = format!(
            "{}; {lock_statement} WITH inserted AS (INSERT INTO {} (event_id, trigger, key, body) VALUES {values} \
             ON CONFLICT (event_id) DO NOTHING RETURNING 1) \
             SELECT pg_logical_emit_message(true, 'latchdb-connect', ''::text)::text \
             WHERE NOT EXISTS (SELECT FROM inserted)",
            *begin_statement, self.quoted_table
        );
        connection.batch_execute(&statements).await
    }
}

fn classify_error(error: tokio_postgres::Error) -> InsertError {
    let state =
        error.as_db_error().filter(|error| error.parsed_severity() == Some(Severity::Error)).map(|error| error.code());
    let build_error = match state {
        Some(state) if ROW_ERROR_CLASSES.iter().any(|class| state.code().starts_with(class)) => InsertError::Row,
        Some(state) if *state != SqlState::READ_ONLY_SQL_TRANSACTION => InsertError::Statement,
        _ => InsertError::Server,
    };
    build_error(anyhow!(error).context("cannot insert its row"))
}

/// The result does not depend on `standard_conforming_strings`. `text` has no NUL, and the client's encoding is UTF-8.
fn quote_literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requires_tls_unless_the_url_chooses_or_the_connection_is_local() {
        for (url, expected) in [
            ("postgresql://payer@ledger.invalid/prizes", SslMode::Require),
            ("postgresql://payer@localhost,ledger.invalid/prizes", SslMode::Require),
            ("host=localhost hostaddr=192.0.2.1", SslMode::Require),
            ("postgresql://payer:secret@127.0.0.1/prizes", SslMode::Require),
            ("postgresql://payer@ledger.invalid/prizes?sslmode=disable", SslMode::Disable),
            ("postgresql://payer@ledger.invalid/prizes?sslmode=prefer", SslMode::Prefer),
            ("postgresql://payer@[::1]/prizes", SslMode::Prefer),
            ("host=/run/postgresql password=secret", SslMode::Prefer),
        ] {
            let config = PostgresConfig { url: url.into(), table: String::new(), password_file: None, ca_file: None };
            assert_eq!(config.build_options().unwrap().get_ssl_mode(), expected, "{url}");
        }
    }
}
