//! The accept loop of the RESP and HTTP listeners.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use latchdb_command::{CommandError, ErrorCode, ReasonCode};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use crate::client_threads::ClientThreads;
use crate::gateway::Gateway;
use crate::metrics::Listener;
use crate::socket::{Stream, accept_client_tls, accept_connection};

/// Beyond this many pending rejections, the oldest is closed without a reply. Idle connections thus cannot keep a
/// health check out.
pub(crate) const MAX_CONCURRENT_REJECTIONS: usize = 64;
const REJECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a client may accept none of its pending replies.
#[cfg(target_os = "linux")]
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) trait ClientProtocol: Send + Sync + 'static {
    const LISTENER: Listener;

    /// Sends one reply on a connection over the limit, and closes it.
    fn reject_connection(&self, stream: Stream, error: CommandError) -> impl Future<Output = ()> + Send;

    /// Returns when the client disconnects, or soon after `Gateway::draining` is cancelled.
    fn serve_connection(&self, stream: Stream) -> impl Future<Output = ()> + Send;
}

/// Returns after `Gateway::draining` is cancelled and every connection has closed.
pub(crate) async fn serve_clients<P: ClientProtocol>(
    listener: TcpListener,
    protocol: P,
    gateway: Arc<Gateway>,
    threads: ClientThreads,
    max_connections: usize,
) {
    let protocol = Arc::new(protocol);
    let connections = TaskTracker::new();
    gateway.metrics.client_connection_limits[P::LISTENER as usize].set(max_connections as i64);
    let mut rejections: VecDeque<JoinHandle<_>> = VecDeque::new();
    while let Some((socket, address)) = gateway.draining.run_until_cancelled(accept_connection(&listener)).await {
        let (protocol, gateway) = (protocol.clone(), gateway.clone());
        if connections.len() >= max_connections {
            gateway.metrics.rejected_client_connections.inc();
            rejections.retain(|task| !task.is_finished());
            if rejections.len() >= MAX_CONCURRENT_REJECTIONS
                && let Some(oldest) = rejections.pop_front()
            {
                oldest.abort();
                // Its descriptor is free once it has ended.
                let _ = oldest.await;
            }
            let rejection = async move { reject_socket(socket, &*protocol, &gateway, max_connections).await };
            rejections.push_back(tokio::spawn(timeout(REJECTION_TIMEOUT, rejection)));
            continue;
        }
        // It fails only if the connection is already reset, which the first read reports.
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(WRITE_TIMEOUT));
        let token = connections.token();
        threads.spawn_connection(socket, move |socket| async move {
            let connection_count = &gateway.metrics.client_connections[P::LISTENER as usize];
            connection_count.inc();
            let tls = gateway.security.get_credentials().client_tls.clone();
            match Box::pin(accept_client_tls(socket, tls)).await {
                Ok(stream) => protocol.serve_connection(stream).await,
                Err(error) => tracing::debug!(%address, %error, "client TLS handshake failed"),
            }
            connection_count.dec();
            drop(token);
        });
    }
    drop(listener);
    connections.close();
    connections.wait().await;
}

async fn reject_socket(
    socket: TcpStream,
    protocol: &impl ClientProtocol,
    gateway: &Gateway,
    limit: usize,
) -> std::io::Result<()> {
    let stream = accept_client_tls(socket, gateway.security.get_credentials().client_tls.clone()).await?;
    let error = CommandError::new(ErrorCode::Overloaded, format!("the limit of {limit} connections is reached"))
        .with_reason(ReasonCode::ConnectionLimit);
    protocol.reject_connection(stream, error).await;
    Ok(())
}

/// Sends end-of-file and briefly discards input. Closing with unread input would reset the connection, and the
/// client could lose the last reply.
pub(crate) async fn close_stream(mut stream: Stream) {
    const LINGER_TIMEOUT: Duration = Duration::from_millis(250);
    let discard_input = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    let _ = timeout(LINGER_TIMEOUT, discard_input).await;
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::sync::mpsc;

    use super::*;
    use crate::testing::create_gateway;

    /// Reports the `TCP_USER_TIMEOUT` of each connection.
    struct TimeoutReporter(mpsc::UnboundedSender<Option<Duration>>);

    impl ClientProtocol for TimeoutReporter {
        const LISTENER: Listener = Listener::Http;

        async fn reject_connection(&self, _: Stream, _: CommandError) {}

        async fn serve_connection(&self, stream: Stream) {
            self.0.send(socket2::SockRef::from(stream.get_socket()).tcp_user_timeout().unwrap()).unwrap();
        }
    }

    #[tokio::test]
    async fn connection_of_any_protocol_has_the_write_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let threads = ClientThreads::new(vec![tokio::runtime::Handle::current()], 1);
        tokio::spawn(serve_clients(listener, TimeoutReporter(sender), Arc::new(create_gateway()), threads, 1));
        assert_eq!(receiver.recv().await, Some(Some(WRITE_TIMEOUT)));
    }
}
