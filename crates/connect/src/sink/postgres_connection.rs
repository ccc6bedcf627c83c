//! Opens a connection to the first PostgreSQL server of a URL that replies, and runs it.

use std::net::IpAddr;
use std::time::Duration;

use deadpool_postgres::Connect;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_postgres::config::{Host, LoadBalanceHosts};
use tokio_postgres::{AsyncMessage, Client, Config, Error};
use tokio_postgres_rustls::MakeRustlsConnect;

const DEFAULT_PORT: u16 = 5432;
/// The server's function that reports a cancelled wait for a synchronous standby. Unlike the message, it is not localized.
const STANDBY_WAIT_ROUTINE: &str = "SyncRepWaitForLSN";

type ConnectResult = Result<(Client, JoinHandle<()>), Error>;

/// The library applies `connect_timeout` only to TCP, so it would wait forever for the handshake of a paused server.
pub struct PostgresConnector(pub MakeRustlsConnect);

impl Connect for PostgresConnector {
    fn connect(&self, options: &Config) -> BoxFuture<'_, ConnectResult> {
        let options = options.clone();
        Box::pin(async move {
            let (hosts, addresses, ports) = (options.get_hosts(), options.get_hostaddrs(), options.get_ports());
            let is_consistent = (addresses.is_empty() || addresses.len() == hosts.len())
                && (ports.len() <= 1 || ports.len() == hosts.len());
            if hosts.is_empty() || !is_consistent {
                // The library uses `hostaddr` alone, or describes the inconsistency.
                return self.open_connection(options).await;
            }
            let attempts = hosts.iter().enumerate().map(|(index, host)| {
                let port = ports.get(index).or(ports.first()).copied().unwrap_or(DEFAULT_PORT);
                self.connect_host(&options, host, addresses.get(index).copied(), port)
            });
            select_first_connection(&options, attempts.collect()).await
        })
    }
}

impl PostgresConnector {
    async fn connect_host(&self, options: &Config, host: &Host, address: Option<IpAddr>, port: u16) -> ConnectResult {
        let mut addresses = Vec::new();
        if let (Host::Tcp(name), None) = (host, address)
            && let Ok(resolved) = tokio::net::lookup_host((name.as_str(), port)).await
        {
            addresses.extend(resolved.map(|address| Some(address.ip())));
        }
        // After a failed lookup, the library repeats it and reports the error.
        if addresses.is_empty() {
            addresses.push(address);
        }
        let attempts =
            addresses.iter().map(|address| self.open_connection(select_server(options, host, *address, port)));
        select_first_connection(options, attempts.collect()).await
    }

    /// A `COMMIT` whose wait for a synchronous standby is cancelled succeeds with a warning. That warning closes the
    /// connection before the reply is read, so that the request fails.
    async fn open_connection(&self, options: Config) -> ConnectResult {
        let (client, mut connection) = options.connect(self.0.clone()).await?;
        let task = tokio::spawn(async move {
            while let Some(result) = std::future::poll_fn(|context| connection.poll_message(context)).await {
                match result {
                    Ok(AsyncMessage::Notice(notice)) if notice.routine() == Some(STANDBY_WAIT_ROUTINE) => {
                        return tracing::warn!("PostgreSQL has not replicated a commit: {}", notice.message());
                    }
                    Ok(_) => {}
                    Err(error) => return tracing::warn!("a connection to PostgreSQL has failed: {error}"),
                }
            }
        });
        Ok((client, task))
    }
}

/// Starts the next of `attempts` after a failure, or after `connect_timeout`. A slow attempt continues meanwhile.
/// `attempts` is not empty.
async fn select_first_connection(
    options: &Config,
    mut attempts: Vec<impl Future<Output = ConnectResult>>,
) -> ConnectResult {
    if options.get_load_balance_hosts() == LoadBalanceHosts::Random {
        attempts.shuffle(&mut rand::rng());
    }
    let delay = options.get_connect_timeout().copied().unwrap_or(Duration::MAX);
    let (mut attempts, mut running) = (attempts.into_iter(), FuturesUnordered::new());
    loop {
        running.extend(attempts.next());
        if let Ok(Some(result)) = timeout(delay, running.next()).await
            && (result.is_ok() || running.is_empty() && attempts.len() == 0)
        {
            return result;
        }
    }
}

/// Returns `options` with only one server. `Config` cannot remove a host, so every other parameter is copied.
fn select_server(options: &Config, host: &Host, address: Option<IpAddr>, port: u16) -> Config {
    let mut server = Config::new();
    match host {
        Host::Tcp(name) => server.host(name),
        Host::Unix(path) => server.host_path(path),
    };
    address.map(|address| server.hostaddr(address));
    options.get_user().map(|user| server.user(user));
    options.get_password().map(|password| server.password(password));
    options.get_dbname().map(|name| server.dbname(name));
    options.get_options().map(|text| server.options(text));
    options.get_application_name().map(|name| server.application_name(name));
    options.get_connect_timeout().map(|timeout| server.connect_timeout(*timeout));
    options.get_tcp_user_timeout().map(|timeout| server.tcp_user_timeout(*timeout));
    options.get_keepalives_interval().map(|interval| server.keepalives_interval(interval));
    options.get_keepalives_retries().map(|count| server.keepalives_retries(count));
    server
        .port(port)
        .ssl_mode(options.get_ssl_mode())
        .ssl_negotiation(options.get_ssl_negotiation())
        .keepalives(options.get_keepalives())
        .keepalives_idle(options.get_keepalives_idle())
        .target_session_attrs(options.get_target_session_attrs())
        .channel_binding(options.get_channel_binding());
    server
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selected_server_keeps_every_other_parameter() {
        let parameters = "user=a password=b dbname=c options=d application_name=e connect_timeout=1 tcp_user_timeout=2 \
            keepalives=0 keepalives_idle=3 keepalives_interval=4 keepalives_retries=5 sslmode=require \
            sslnegotiation=direct target_session_attrs=read-write channel_binding=require";
        let options: Config = format!("host=first,second port=1,2 {parameters}").parse().unwrap();
        let server = select_server(&options, &options.get_hosts()[1], Some([127, 0, 0, 1].into()), 2);
        assert_eq!(server, format!("host=second hostaddr=127.0.0.1 port=2 {parameters}").parse().unwrap());
    }
}
