//! A plain RESP connection that sends pipelines, as a stock Redis client does.

use anyhow::{Context, bail, ensure};
use latchdb_client::ClientOptions;
use latchdb_protocol::{Reply, parse_reply, write_request};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::connection::Credentials;

const MIN_READ_BYTES: usize = 4 << 10;

pub struct RespConnection {
    stream: TcpStream,
    output: Vec<u8>,
    input: Vec<u8>,
    queued_count: usize,
}

impl RespConnection {
    pub async fn connect(address: &str) -> anyhow::Result<RespConnection> {
        let stream = TcpStream::connect(address).await.with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        Ok(RespConnection { stream, output: Vec::new(), input: Vec::new(), queued_count: 0 })
    }

    /// Connects to a replica and starts a session. Returns the connection and a new writer ID.
    pub async fn start_session(address: &str, credentials: &Credentials) -> anyhow::Result<(RespConnection, String)> {
        ensure!(credentials.ca_file.is_none(), "--ca-file applies only to the client library, not to plain RESP");
        let mut connection = RespConnection::connect(address).await?;
        if let Some(token) = credentials.add_to_options(ClientOptions::new([address]))?.auth_token {
            connection.queue_command(&["AUTH", &token]);
        }
        connection.queue_command(&["SESSION", "NEW"]);
        connection.queue_command(&["WRITER"]);
        let mut writer_id = String::new();
        let handle_reply = |_, reply: Reply<'_>| {
            match reply {
                Reply::Error(message) => bail!("{address} replied {}", message.escape_ascii()),
                Reply::Bulk(text) => writer_id = String::from_utf8_lossy(text).into_owned(),
                _ => {}
            }
            Ok(())
        };
        connection.exchange_pipeline(handle_reply).await?;
        Ok((connection, writer_id))
    }

    pub fn queue_command<A: AsRef<[u8]>>(&mut self, arguments: &[A]) {
        write_request(&mut self.output, arguments);
        self.queued_count += 1;
    }

    /// Sends the queued commands, and passes the index and the reply of each to `handle_reply`. After an error the
    /// connection is unusable.
    pub async fn exchange_pipeline(
        &mut self,
        mut handle_reply: impl FnMut(usize, Reply<'_>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let RespConnection { stream, output, input, queued_count } = self;
        let (mut reader, mut writer) = stream.split();
        let read_replies = async {
            let mut offset = 0;
            for index in 0..std::mem::take(queued_count) {
                loop {
                    if let Some((reply, size)) = parse_reply(&input[offset..])? {
                        handle_reply(index, reply)?;
                        offset += size;
                        break;
                    }
                    input.reserve(MIN_READ_BYTES);
                    ensure!(reader.read_buf(input).await? > 0, "the server closed the connection");
                }
            }
            input.drain(..offset);
            Ok(())
        };
        // A server may stop reading a long pipeline until its replies are read.
        tokio::try_join!(async { Ok(writer.write_all(output).await?) }, read_replies)?;
        output.clear();
        Ok(())
    }
}
