//! The threads for client sockets. Each has its own runtime, and keeps its connections.
//!
//! A runtime of one thread runs its tasks in order of arrival. One that steals work overflows into a second queue at 256 ready
//! connections, which then starve. See `journal/unbatched-reads.md`.

use std::sync::Arc;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::ServerError;
use crate::engine::refill_caller_budget;
use crate::system::spawn_thread;

/// The engine's replies wake their tasks through the global queue, and must not wait behind a flood of reads.
const GLOBAL_QUEUE_INTERVAL: u32 = 2;
/// The reserve thread shares a core with the engine. It gets connections only while every other thread has this many,
/// because a few connections send batches, which load the engine.
const RESERVE_CONNECTION_COUNT: usize = 16;

#[derive(Clone)]
pub(crate) struct ClientThreads {
    /// The runtime of each thread, with the connections that it serves.
    threads: Arc<[(Handle, TaskTracker)]>,
    /// The number of `threads` before the reserve one.
    regular_count: usize,
}

impl ClientThreads {
    pub fn new(runtimes: Vec<Handle>, regular_count: usize) -> ClientThreads {
        let threads = runtimes.into_iter().map(|runtime| (runtime, TaskTracker::new())).collect();
        ClientThreads { threads, regular_count }
    }

    /// The threads end when the guard is dropped.
    pub fn start_threads(
        regular_count: usize,
        has_reserve_thread: bool,
    ) -> Result<(ClientThreads, DropGuard), ServerError> {
        let (shutdown, mut handles) = (CancellationToken::new(), Vec::new());
        for _ in 0..regular_count + usize::from(has_reserve_thread) {
            let runtime = Builder::new_current_thread()
                .thread_name("client")
                .on_thread_unpark(refill_caller_budget)
                .global_queue_interval(GLOBAL_QUEUE_INTERVAL)
                .enable_all()
                .build()
                .map_err(ServerError::wrap_system("start the network threads"))?;
            handles.push(runtime.handle().clone());
            let shutdown = shutdown.clone();
            spawn_thread("client", move || {
                runtime.block_on(shutdown.cancelled());
                runtime.shutdown_background();
            })?;
        }
        Ok((ClientThreads::new(handles, regular_count), shutdown.drop_guard()))
    }

    /// Returns the runtime for listeners and signals.
    pub fn get_first_runtime(&self) -> &Handle {
        &self.threads[0].0
    }

    /// Moves `socket` to the thread with the fewest connections, and runs `serve_socket` there.
    pub fn spawn_connection<F: Future<Output = ()> + Send>(
        &self,
        socket: TcpStream,
        serve_socket: impl FnOnce(TcpStream) -> F + Send + 'static,
    ) {
        let regular_threads = &self.threads[..self.regular_count];
        let needs_reserve = regular_threads.iter().all(|thread| thread.1.len() >= RESERVE_CONNECTION_COUNT);
        let candidates = if needs_reserve { &self.threads } else { regular_threads };
        let (runtime, connections) = candidates.iter().min_by_key(|thread| thread.1.len()).expect("there is a thread");
        let socket = socket.into_std();
        let task = async move {
            match socket.and_then(TcpStream::from_std) {
                Ok(socket) => serve_socket(socket).await,
                Err(error) => tracing::warn!(%error, "cannot register a client connection"),
            }
        };
        connections.spawn_on(task, runtime);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn connections_alternate_between_regular_threads_until_the_reserve_is_needed() {
        let (threads, _guard) = ClientThreads::start_threads(2, true).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let ((sender, mut receiver), mut clients, mut thread_ids) =
            (mpsc::unbounded_channel(), Vec::new(), HashSet::new());
        for connection_count in 1..=2 * RESERVE_CONNECTION_COUNT + 1 {
            let (mut client, sender) =
                (TcpStream::connect(listener.local_addr().unwrap()).await.unwrap(), sender.clone());
            threads.spawn_connection(listener.accept().await.unwrap().0, |mut socket| async move {
                while socket.read_u8().await.is_ok() {
                    sender.send(std::thread::current().id()).unwrap();
                }
            });
            client.write_u8(1).await.unwrap();
            thread_ids.insert(receiver.recv().await.unwrap());
            clients.push(client);
            let expected_count = connection_count.min(2) + usize::from(connection_count > 2 * RESERVE_CONNECTION_COUNT);
            assert_eq!(thread_ids.len(), expected_count, "with {connection_count} connections");
        }
    }
}
