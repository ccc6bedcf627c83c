//! The connection that NATS sources and sinks share.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use async_nats::{Client, ConnectOptions, ServerAddr};

use crate::config::read_secret;

pub struct NatsConnector {
    /// Without credentials, because the library logs these addresses.
    servers: Vec<ServerAddr>,
    user_and_password: Option<(String, String)>,
    ca_file: Option<PathBuf>,
    token: Option<String>,
    credentials: Option<String>,
}

impl NatsConnector {
    /// `url` is a comma-separated list of servers.
    pub fn new(
        url: &str,
        ca_file: Option<&Path>,
        token_file: Option<&Path>,
        credentials_file: Option<&Path>,
    ) -> anyhow::Result<NatsConnector> {
        let servers = url.split(',').map(|url| url.trim().parse()).collect::<Result<Vec<ServerAddr>, _>>();
        let servers = servers.context("nats.url is invalid")?;
        let user_and_password = servers[0].username().zip(servers[0].password());
        let connector = NatsConnector {
            user_and_password: user_and_password.map(|(user, password)| (user.to_owned(), password.to_owned())),
            servers: servers.into_iter().map(remove_credentials).collect::<Result<_, _>>()?,
            ca_file: ca_file.map(Path::to_owned),
            token: token_file.map(|path| read_secret("nats.token_file", path)).transpose()?,
            credentials: credentials_file.map(|path| read_secret("nats.credentials_file", path)).transpose()?,
        };
        connector.build_options().map(|_| connector)
    }

    fn build_options(&self) -> anyhow::Result<ConnectOptions> {
        let mut options = ConnectOptions::new().name("latchdb-connect");
        if let Some(path) = &self.ca_file {
            options = options.add_root_certificates(path.clone()).require_tls(true);
        }
        if let Some((username, password)) = &self.user_and_password {
            options = options.user_and_password(username.to_owned(), password.to_owned());
        }
        if let Some(token) = &self.token {
            options = options.token(token.clone());
        }
        if let Some(credentials) = &self.credentials {
            options = options.credentials(&format!("{credentials}\n")).context("nats.credentials_file is invalid")?;
        }
        Ok(options)
    }

    /// Whether both lists have some server.
    pub fn shares_server(url: &str, other_url: &str) -> bool {
        let list_servers = |url: &str| {
            let servers = url.split(',').filter_map(|url| url.trim().parse::<ServerAddr>().ok());
            Vec::from_iter(servers.map(|server| (server.host().to_owned(), server.port())))
        };
        list_servers(url).iter().any(|server| list_servers(other_url).contains(server))
    }

    /// The returned client reconnects by itself.
    pub async fn open_connection(&self) -> anyhow::Result<Client> {
        self.build_options()?.connect(&self.servers).await.context("cannot connect to NATS")
    }
}

fn remove_credentials(server: ServerAddr) -> std::io::Result<ServerAddr> {
    let mut url = server.into_inner();
    // Both fail only for a URL without a host, which has no credentials.
    _ = (url.set_username(""), url.set_password(None));
    ServerAddr::from_url(url)
}

/// Checks the name of a stream or consumer, or one token of a subject.
pub fn check_token(parameter: &str, token: &str) -> anyhow::Result<()> {
    let is_reserved = |character: char| character.is_whitespace() || matches!(character, '.' | '*' | '>');
    ensure!(!token.is_empty() && !token.contains(is_reserved), "{parameter} has the invalid name {token:?}");
    Ok(())
}

pub fn check_subject(parameter: &str, subject: &str) -> anyhow::Result<()> {
    subject.split('.').try_for_each(|token| check_token(parameter, token))
}
