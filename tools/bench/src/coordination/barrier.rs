//! Numbered barriers at which each generator contributes one JSON value and receives all of them.
//!
//! Each call uses a new connection and is retried, so generators may be partitioned from each other between barriers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

/// Covers the slowest step between two barriers, which is a preload or the replay of earlier runs.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(600);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A generator that fails enters this barrier, which makes every other one fail.
const ABORT_BARRIER: u32 = 0;
const MAX_MESSAGE_BYTES: u64 = 16 << 20;

#[derive(Default)]
struct Barrier {
    values: BTreeMap<usize, Value>,
    delivery_count: usize,
}

#[derive(Clone)]
struct Table {
    generator_count: usize,
    barriers: watch::Sender<BTreeMap<u32, Barrier>>,
}

enum Role {
    Server { table: Table, _acceptor: AbortOnDropHandle<()> },
    Client(SocketAddr),
}

pub(super) struct Barriers {
    role: Role,
    index: usize,
    has_finished: bool,
    /// The number of the last barrier. The first is 1.
    number: u32,
}

impl Barriers {
    pub(super) async fn serve(address: SocketAddr, generator_count: usize) -> anyhow::Result<Barriers> {
        let listener = TcpListener::bind(address).await?;
        let table = Table { generator_count, barriers: watch::Sender::default() };
        let served_table = table.clone();
        let acceptor = tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => drop(tokio::spawn(timeout(BARRIER_TIMEOUT, served_table.clone().serve(stream)))),
                    Err(_) => sleep(RETRY_INTERVAL).await,
                }
            }
        });
        Ok(Barriers {
            role: Role::Server { table, _acceptor: AbortOnDropHandle::new(acceptor) },
            index: 0,
            has_finished: false,
            number: 0,
        })
    }

    pub(super) fn dial(address: SocketAddr, index: usize) -> Barriers {
        Barriers { role: Role::Client(address), index, has_finished: false, number: 0 }
    }

    pub(super) async fn gather_values(&mut self, value: Value) -> anyhow::Result<Vec<Value>> {
        self.number += 1;
        let gather = async {
            match &self.role {
                Role::Server { table, .. } => table.gather_values(self.number, self.index, value).await,
                Role::Client(address) => {
                    let request = serde_json::to_vec(&(self.number, self.index, value))?;
                    loop {
                        match call_server(*address, &request).await {
                            Ok(values) => return Ok(values),
                            Err(error) if is_refusal(&error) => bail!("generator 0 has exited; see its output"),
                            Err(_) => sleep(RETRY_INTERVAL).await,
                        }
                    }
                }
            }
        };
        let result = timeout(BARRIER_TIMEOUT, gather).await;
        result.with_context(|| format!("a generator did not reach barrier {} in {BARRIER_TIMEOUT:?}", self.number))?
    }

    pub(super) async fn finish_barriers(mut self) {
        self.has_finished = true;
        if let Role::Server { table, .. } = &self.role {
            let is_delivered = |barrier: &Barrier| barrier.delivery_count + 1 >= table.generator_count;
            let mut barriers = table.barriers.subscribe();
            let deliveries = barriers.wait_for(|barriers| barriers.get(&self.number).is_none_or(is_delivered));
            // A generator that has died reports its own failure.
            let _ = timeout(DELIVERY_TIMEOUT, deliveries).await;
        }
    }
}

impl Drop for Barriers {
    fn drop(&mut self) {
        if let Role::Client(address) = &self.role
            && !self.has_finished
            && let Ok(stream) = std::net::TcpStream::connect_timeout(address, DELIVERY_TIMEOUT)
        {
            // If the message is lost, the other generators fail after `BARRIER_TIMEOUT` instead.
            let _ = serde_json::to_writer(stream, &(ABORT_BARRIER, self.index, ()));
        }
    }
}

impl Table {
    async fn gather_values(&self, number: u32, index: usize, value: Value) -> anyhow::Result<Vec<Value>> {
        ensure!(index < self.generator_count, "generator {index} is out of range 0..{}", self.generator_count);
        self.barriers.send_modify(|barriers| drop(barriers.entry(number).or_default().values.insert(index, value)));
        let mut barriers = self.barriers.subscribe();
        let is_complete = |barriers: &BTreeMap<u32, Barrier>| barriers[&number].values.len() == self.generator_count;
        let barriers =
            barriers.wait_for(|barriers| is_complete(barriers) || barriers.contains_key(&ABORT_BARRIER)).await?;
        if !is_complete(&barriers) {
            bail!("generators {:?} have failed; see their output", barriers[&ABORT_BARRIER].values.keys());
        }
        Ok(barriers[&number].values.values().cloned().collect())
    }

    async fn serve(self, mut stream: TcpStream) -> anyhow::Result<()> {
        let (number, index, value) = serde_json::from_slice(&read_message(&mut stream).await?)?;
        stream.write_all(&serde_json::to_vec(&self.gather_values(number, index, value).await?)?).await?;
        stream.shutdown().await?;
        self.barriers.send_modify(|barriers| barriers.entry(number).or_default().delivery_count += 1);
        Ok(())
    }
}

fn is_refusal(error: &anyhow::Error) -> bool {
    error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == std::io::ErrorKind::ConnectionRefused)
}

async fn call_server(address: SocketAddr, request: &[u8]) -> anyhow::Result<Vec<Value>> {
    let mut stream = timeout(DELIVERY_TIMEOUT, TcpStream::connect(address)).await??;
    stream.write_all(request).await?;
    stream.shutdown().await?;
    Ok(serde_json::from_slice(&read_message(&mut stream).await?)?)
}

async fn read_message(stream: &mut TcpStream) -> std::io::Result<Vec<u8>> {
    let mut message = Vec::new();
    stream.take(MAX_MESSAGE_BYTES).read_to_end(&mut message).await?;
    Ok(message)
}
