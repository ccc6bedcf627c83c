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

/// The runtime of each thread, with the connections that it serves.
#[derive(Clone)]
pub(crate) struct ClientThreads(Arc<[(Handle, TaskTracker)]>);

impl ClientThreads {
    pub fn new(runtimes: Vec<Handle>) -> ClientThreads {
        ClientThreads(runtimes.into_iter().map(|runtime| (runtime, TaskTracker::new())).collect())
    }

    /// The threads end when the guard is dropped.
    pub fn start_threads(thread_count: usize) -> Result<(ClientThreads, DropGuard), ServerError> {
        let (shutdown, mut handles) = (CancellationToken::new(), Vec::new());
        for _ in 0..thread_count {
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
        Ok((ClientThreads::new(handles), shutdown.drop_guard()))
    }

    /// Returns the runtime for listeners and signals.
    pub fn get_first_runtime(&self) -> &Handle {
        &self.0[0].0
    }

    /// Moves `socket` to the thread with the fewest connections, and runs `serve_socket` there.
    pub fn spawn_connection<F: Future<Output = ()> + Send>(
        &self,
        socket: TcpStream,
        serve_socket: impl FnOnce(TcpStream) -> F + Send + 'static,
    ) {
        let (runtime, connections) = self.0.iter().min_by_key(|thread| thread.1.len()).expect("there is a thread");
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
    async fn open_connections_are_served_by_different_threads() {
        let (threads, _guard) = ClientThreads::start_threads(3).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let ((sender, mut receiver), mut clients, mut thread_ids) =
            (mpsc::unbounded_channel(), Vec::new(), HashSet::new());
        for _ in 0..3 {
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
        }
        assert_eq!(thread_ids.len(), 3);
    }
}
