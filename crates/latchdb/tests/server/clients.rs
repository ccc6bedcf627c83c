//! Blocking clients that show exactly what a replica sends.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use latchdb_cluster::{Cluster, WAIT_TIMEOUT, wait_until};
use serde_json::Value;
use ureq::http::{Request, Response};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// A RESP connection without TLS.
pub struct RawConnection(pub BufReader<TcpStream>);

impl RawConnection {
    pub fn open(cluster: &Cluster, replica_name: &str) -> RawConnection {
        let stream = TcpStream::connect(cluster.find_replica(replica_name).unwrap().resp_address).unwrap();
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        RawConnection(BufReader::new(stream))
    }

    pub fn send_bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.get_mut().write_all(bytes.as_ref()).unwrap();
    }

    pub fn read_line(&mut self) -> String {
        let mut line = String::new();
        self.0.read_line(&mut line).unwrap();
        line.trim_end().to_owned()
    }

    /// Sends an inline command, and returns the first line of its reply.
    pub fn run_command(&mut self, command: &str) -> String {
        self.send_bytes(format!("{command}\r\n"));
        self.read_line()
    }

    pub fn read_until_closed(mut self) -> String {
        let mut text = String::new();
        self.0.read_to_string(&mut text).unwrap();
        text
    }
}

/// Passes `script` to `redis-cli`, with TLS if the cluster has it, and returns the non-empty lines of its output.
pub fn run_redis_cli(cluster: &Cluster, options: &[&str], script: &str) -> Vec<String> {
    let address = cluster.find_replica("eu-1").unwrap().resp_address;
    let mut command = Command::new("redis-cli");
    command.args(["-h", &address.ip().to_string(), "-p", &address.port().to_string()]).args(options);
    if let Some(ca_file) = cluster.load_manifest().unwrap().ca_file {
        command.args(["--tls", "--cacert"]).arg(ca_file);
    }
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().expect("redis-cli is not installed");
    process.stdin.take().unwrap().write_all(script.as_bytes()).unwrap();
    let output = String::from_utf8(process.wait_with_output().unwrap().stdout).unwrap();
    output.lines().filter(|line| !line.is_empty()).map(str::to_owned).collect()
}

#[derive(Clone)]
pub struct HttpClient {
    agent: ureq::Agent,
    pub base_url: String,
    headers: Vec<(&'static str, String)>,
}

impl HttpClient {
    /// Uses TLS if the cluster has it, and sends no access token.
    pub fn new(cluster: &Cluster, replica_name: &str) -> HttpClient {
        let ca_file = cluster.load_manifest().unwrap().ca_file;
        let roots = ca_file.iter().map(|path| Certificate::from_pem(&std::fs::read(path).unwrap()).unwrap());
        let config = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .timeout_global(Some(WAIT_TIMEOUT))
            .tls_config(TlsConfig::builder().root_certs(RootCerts::from(roots)).build());
        let scheme = if ca_file.is_some() { "https" } else { "http" };
        let base_url = format!("{scheme}://{}", cluster.find_replica(replica_name).unwrap().http_address);
        HttpClient { agent: config.build().into(), base_url, headers: Vec::new() }
    }

    pub fn with_header(&self, name: &'static str, value: &str) -> HttpClient {
        let mut client = self.clone();
        client.headers.push((name, value.to_owned()));
        client
    }

    pub fn with_token(&self, secret: &str) -> HttpClient {
        self.with_header("authorization", &format!("Bearer {secret}"))
    }

    pub fn send_request(&self, method: &str, path: &str, body: impl ureq::AsSendBody) -> Response<ureq::Body> {
        let request = Request::builder().method(method).uri(format!("{}{path}", self.base_url));
        let request = self.headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        self.agent.run(request.body(body).unwrap()).unwrap()
    }

    pub fn get_text(&self, path: &str) -> (u16, String) {
        let mut response = self.send_request("GET", path, ());
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    }

    pub fn post_json(&self, path: &str, body: impl ToString) -> (u16, Value) {
        let mut response =
            self.with_header("content-type", "application/json").send_request("POST", path, body.to_string());
        (response.status().as_u16(), response.body_mut().read_json().unwrap())
    }
}

pub async fn wait_for_waiting_requests(cluster: &Cluster, replica_name: &str, expected_count: u64) {
    wait_until(&format!("{expected_count} requests wait"), async || {
        let count = cluster.get_status(replica_name, false).await.unwrap().waiting_request_count;
        if count == expected_count { Ok(()) } else { Err(format!("{count} requests wait")) }
    })
    .await;
}
