//! Sends pipelines of plain RESP commands through a stock Redis client, whose sessions the server maintains.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use redis::aio::{ConnectionLike, MultiplexedConnection};
use redis::{AsyncConnectionConfig, Cmd, RedisResult, Value};

use crate::plain_syntax::decode_value;
use crate::recorder::lock_mutex;

/// The error codes whose message ends with a token.
const REVEALING_CODES: [&str; 4] = ["NEVER", "CONFLICT", "SEALED", "RETIRED"];

/// A pool of connections to one replica. Sessions share them, so the server must not mix up their tokens.
pub(crate) struct PlainConnections {
    address: String,
    auth_token: Option<String>,
    idle_connections: Mutex<Vec<MultiplexedConnection>>,
    /// Pipelines alternate between `AFTER` and `SESSION`.
    uses_after: AtomicBool,
}

pub(crate) struct PipelineReply {
    /// Each command's reply or error code.
    pub results: Vec<Result<Value, String>>,
    /// Together, these cover the results.
    pub tokens: Vec<String>,
}

impl PlainConnections {
    pub fn new(address: &str, auth_token: Option<String>) -> PlainConnections {
        let (idle_connections, uses_after) = Default::default();
        PlainConnections { address: address.to_owned(), auth_token, idle_connections, uses_after }
    }

    /// Returns `None` if the connection failed. Dropping the future closes the connection.
    pub async fn send_pipeline(&self, commands: Vec<Cmd>, token: &str) -> Option<PipelineReply> {
        let idle_connection = lock_mutex(&self.idle_connections).pop();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => self.open_connection().await.ok()?,
        };
        let uses_after = self.uses_after.fetch_xor(true, Ordering::Relaxed);
        let mut pipeline = redis::pipe();
        if !uses_after {
            pipeline.cmd("SESSION").arg("NEW").cmd("SESSION").arg(token);
        }
        for command in commands {
            pipeline.add_command(command);
            if uses_after {
                pipeline.arg(("AFTER", token));
            }
        }
        if !uses_after {
            pipeline.cmd("SESSION");
        }
        let replies = connection.req_packed_commands(&pipeline, 0, pipeline.len()).await.ok()?;
        lock_mutex(&self.idle_connections).push(connection);
        Some(if uses_after { split_after_replies(replies) } else { split_session_replies(replies) })
    }

    async fn open_connection(&self) -> RedisResult<MultiplexedConnection> {
        let config = AsyncConnectionConfig::new().set_response_timeout(None);
        let client = redis::Client::open(format!("redis://{}", self.address))?;
        let mut connection = client.get_multiplexed_async_connection_with_config(&config).await?;
        if let Some(auth_token) = &self.auth_token {
            redis::cmd("AUTH").arg(auth_token).exec_async(&mut connection).await?;
        }
        Ok(connection)
    }
}

fn split_error(reply: Value) -> Result<Value, String> {
    match reply {
        Value::ServerError(error) => Err(error.code().to_owned()),
        reply => Ok(reply),
    }
}

fn split_session_replies(mut replies: Vec<Value>) -> PipelineReply {
    assert!(replies.drain(..2).all(|reply| reply == Value::Okay), "SESSION must accept a token of its cluster");
    let token = replies.pop().and_then(decode_value).expect("SESSION must return a token");
    PipelineReply { results: replies.into_iter().map(split_error).collect(), tokens: vec![token] }
}

fn split_after_replies(replies: Vec<Value>) -> PipelineReply {
    let mut tokens = Vec::new();
    let split_reply = |reply| {
        if let Value::ServerError(error) = &reply
            && REVEALING_CODES.contains(&error.code())
        {
            tokens.extend(error.details().and_then(|message| message.rsplit(' ').next()).map(str::to_owned));
        }
        if reply == Value::Nil {
            return Ok(reply);
        }
        let (result, token) = decode_value(split_error(reply)?).expect("a reply to AFTER must be [result, token]");
        tokens.push(token);
        Ok(result)
    };
    PipelineReply { results: replies.into_iter().map(split_reply).collect(), tokens }
}
