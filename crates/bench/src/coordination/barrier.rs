//! Numbered barriers at which each generator contributes one JSON value and receives all of them.
//!
//! Each call uses a new connection and is retried, so generators may be partitioned from each other between barriers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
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
        Ok(Barriers { role: Role::Server { table, _acceptor: AbortOnDropHandle::new(acceptor) }, number: 0 })
    }

    pub(super) fn dial(address: SocketAddr) -> Barriers {
        Barriers { role: Role::Client(address), number: 0 }
    }

    pub(super) async fn gather_values(&mut self, index: usize, value: Value) -> anyhow::Result<Vec<Value>> {
        self.number += 1;
        let gather = async {
            match &self.role {
                Role::Server { table, .. } => table.gather_values(self.number, index, value).await,
                Role::Client(address) => {
                    let request = serde_json::to_vec(&(self.number, index, value))?;
                    loop {
                        match call_server(*address, &request).await {
                            Ok(values) => return Ok(values),
                            Err(_) => sleep(RETRY_INTERVAL).await,
                        }
                    }
                }
            }
        };
        let result = timeout(BARRIER_TIMEOUT, gather).await;
        result.with_context(|| format!("a generator did not reach barrier {} in {BARRIER_TIMEOUT:?}", self.number))?
    }

    pub(super) async fn wait_for_deliveries(&self) {
        if let Role::Server { table, .. } = &self.role {
            let is_delivered = |barrier: &Barrier| barrier.delivery_count + 1 >= table.generator_count;
            let mut barriers = table.barriers.subscribe();
            let deliveries = barriers.wait_for(|barriers| barriers.get(&self.number).is_none_or(is_delivered));
            // A generator that has died reports its own failure.
            let _ = timeout(DELIVERY_TIMEOUT, deliveries).await;
        }
    }
}

impl Table {
    async fn gather_values(&self, number: u32, index: usize, value: Value) -> anyhow::Result<Vec<Value>> {
        ensure!(index < self.generator_count, "generator {index} is out of range 0..{}", self.generator_count);
        self.barriers.send_modify(|barriers| drop(barriers.entry(number).or_default().values.insert(index, value)));
        let mut barriers = self.barriers.subscribe();
        let barriers = barriers.wait_for(|barriers| barriers[&number].values.len() == self.generator_count).await?;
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
