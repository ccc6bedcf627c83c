//! The accept loop of the RESP and HTTP listeners.

use std::sync::Arc;
use std::time::Duration;

use latchdb_command::{CommandError, ErrorCode};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use crate::gateway::Gateway;
use crate::metrics::Listener;
use crate::socket::{Stream, accept_client_tls, accept_connection};

/// Beyond this many pending rejections, a connection over the limit is closed without a reply.
pub(crate) const MAX_CONCURRENT_REJECTIONS: usize = 64;
const REJECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a client may accept none of its pending replies.
#[cfg(target_os = "linux")]
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) trait ClientProtocol: Send + Sync + 'static {
    const LISTENER: Listener;

    /// Returns the bytes that tell a client why its connection is closed.
    fn format_rejection(error: &CommandError) -> Vec<u8>;

    /// Returns when the client disconnects, or soon after `Gateway::draining` is cancelled.
    fn serve_connection(&self, stream: Stream) -> impl Future<Output = ()> + Send;
}

/// Returns after `Gateway::draining` is cancelled and every connection has closed.
pub(crate) async fn serve_clients<P: ClientProtocol>(
    listener: TcpListener,
    protocol: P,
    gateway: Arc<Gateway>,
    max_connections: usize,
) {
    let protocol = Arc::new(protocol);
    let connections = TaskTracker::new();
    let rejection_limit = Arc::new(Semaphore::new(MAX_CONCURRENT_REJECTIONS));
    while let Some((socket, address)) = gateway.draining.run_until_cancelled(accept_connection(&listener)).await {
        let (protocol, gateway) = (protocol.clone(), gateway.clone());
        if connections.len() >= max_connections {
            gateway.metrics.rejected_client_connections.inc();
            if let Ok(permit) = rejection_limit.clone().try_acquire_owned() {
                tokio::spawn(async move {
                    let _ = timeout(REJECTION_TIMEOUT, reject_connection::<P>(socket, &gateway, max_connections)).await;
                    drop(permit);
                });
            }
            continue;
        }
        // It fails only if the connection is already reset, which the first read reports.
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(WRITE_TIMEOUT));
        connections.spawn(async move {
            let connection_count = &gateway.metrics.client_connections[P::LISTENER as usize];
            connection_count.inc();
            let tls = gateway.security.get_credentials().client_tls.clone();
            match Box::pin(accept_client_tls(socket, tls)).await {
                Ok(stream) => protocol.serve_connection(stream).await,
                Err(error) => tracing::debug!(%address, %error, "client TLS handshake failed"),
            }
            connection_count.dec();
        });
    }
    drop(listener);
    connections.close();
    connections.wait().await;
}

async fn reject_connection<P: ClientProtocol>(
    socket: TcpStream,
    gateway: &Gateway,
    limit: usize,
) -> std::io::Result<()> {
    let mut stream = accept_client_tls(socket, gateway.security.get_credentials().client_tls.clone()).await?;
    let error = CommandError::new(ErrorCode::Overloaded, format!("the limit of {limit} connections is reached"));
    stream.write_all(&P::format_rejection(&error)).await?;
    close_stream(stream).await;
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

        fn format_rejection(_: &CommandError) -> Vec<u8> {
            Vec::new()
        }

        async fn serve_connection(&self, stream: Stream) {
            self.0.send(socket2::SockRef::from(stream.get_socket()).tcp_user_timeout().unwrap()).unwrap();
        }
    }

    #[tokio::test]
    async fn connection_of_any_protocol_has_the_write_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (sender, mut receiver) = mpsc::unbounded_channel();
        tokio::spawn(serve_clients(listener, TimeoutReporter(sender), Arc::new(create_gateway()), 1));
        assert_eq!(receiver.recv().await, Some(Some(WRITE_TIMEOUT)));
    }
}
