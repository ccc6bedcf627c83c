//! Carries the requests of rules to a replica of another shard, and their responses back. It uses the peer port.
//!
//! After the handshake of `exchange`, each message is a length and a JSON document. A replica has one connection to each other
//! shard, from its first request on. A request may be lost or repeated without harm, so any error simply fails all open ones.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::limits::MAX_REQUEST_BYTES;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_dialer::{Dialer, create_system_resolver};
use latchdb_replica::Input;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::exchange::{DialerIdentity, REPORT_TIMEOUT, Service, build_error, connect_stream};
use super::{Health, Member, ShardDirectory};
use crate::engine::{Completion, EngineHandle, Event};
use crate::peer::Transport;
use crate::socket::Stream;

/// It holds a request in base64, or an error for each update of one.
const MAX_MESSAGE_BYTES: usize = 16 * MAX_REQUEST_BYTES;
/// A connection with open requests and no response for this long has failed. It exceeds the timeout of an update.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(7);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// After a failure, requests fail at once for this long.
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

/// The ID and the content of an `Output::ShardRequest`. The replica bounds their number.
pub(crate) type ShardRequest = (u64, AdminRequest);

#[derive(Serialize, Deserialize)]
struct RequestMessage {
    id: u64,
    sender_name: String,
    /// The shard that owns the keys. An outdated address can lead to another one.
    shard: usize,
    request: AdminRequest,
}

#[derive(Serialize, Deserialize)]
struct ResponseMessage {
    id: u64,
    response: Result<AdminResponse, CommandError>,
}

async fn write_message(writer: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    let body = serde_json::to_vec(message)?;
    writer.write_all(&[&(body.len() as u32).to_le_bytes(), &body[..]].concat()).await?;
    writer.flush().await
}

async fn read_message<T: DeserializeOwned>(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let byte_count = reader.read_u32_le().await?;
    if byte_count as usize > MAX_MESSAGE_BYTES {
        return Err(build_error(format!("a message has {byte_count} bytes: expected at most {MAX_MESSAGE_BYTES}")));
    }
    let mut body = Vec::new();
    reader.take(byte_count.into()).read_to_end(&mut body).await?;
    Ok(serde_json::from_slice(&body)?)
}

/// Starts one task for each shard, and gives `engine` their queues.
pub(super) fn start_rule_links(runtime: &Handle, engine: &Arc<EngineHandle>, transport: &Arc<Transport>) {
    let Some(directory) = &transport.shards else { return };
    let senders = (0..directory.assignment.map.get_shard_count()).map(|shard| {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (directory, transport, engine) = (directory.clone(), transport.clone(), engine.clone());
        runtime.spawn(Link { shard, directory, transport, engine, open: Mutex::default() }.forward_requests(receiver));
        sender
    });
    directory.engine.get_or_init(|| engine.clone());
    engine.shard_requests.get_or_init(|| senders.collect());
}

#[derive(Default)]
struct OpenRequests {
    ids: BTreeSet<u64>,
    /// When a response last arrived, or a request found none open.
    progressed_at: Option<Instant>,
}

struct Link {
    shard: usize,
    directory: Arc<ShardDirectory>,
    transport: Arc<Transport>,
    engine: Arc<EngineHandle>,
    open: Mutex<OpenRequests>,
}

impl Link {
    async fn forward_requests(self, mut requests: mpsc::UnboundedReceiver<ShardRequest>) {
        while let Some(first_request) = requests.recv().await {
            self.open_request(first_request.0);
            let Err(error) = self.run_connection(first_request, &mut requests).await else { continue };
            let error = CommandError::new(ErrorCode::Unknown, format!("no replica is reachable: {error}"));
            let fail_request = |id| self.deliver_response(ResponseMessage { id, response: Err(error.clone()) });
            std::mem::take(&mut self.open.lock().unwrap().ids).into_iter().for_each(fail_request);
            let fail_new_requests = async {
                while let Some((id, _)) = requests.recv().await {
                    fail_request(id);
                }
            };
            let _ = timeout(RECONNECT_DELAY, fail_new_requests).await;
        }
    }

    fn open_request(&self, id: u64) {
        let mut open = self.open.lock().unwrap();
        if open.ids.is_empty() {
            open.progressed_at = Some(Instant::now());
        }
        open.ids.insert(id);
    }

    fn deliver_response(&self, ResponseMessage { id, response }: ResponseMessage) {
        self.engine.push_event(Event::Input(Input::ShardResponse { id, response: Box::new(response) }));
    }

    /// Returns `Ok` only while no request is open.
    async fn run_connection(
        &self,
        first_request: ShardRequest,
        requests: &mut mpsc::UnboundedReceiver<ShardRequest>,
    ) -> io::Result<()> {
        let member = self.directory.select_rule_target(self.shard).ok_or_else(|| build_error("no address is known"))?;
        let dialer = Dialer::new(&member.peer_address, create_system_resolver());
        let connect = connect_stream(&self.transport, &self.directory, &dialer, &member.name, Service::Rules);
        let (reader, mut writer) = tokio::io::split(timeout(REPORT_TIMEOUT, connect).await??);
        let write_requests = async {
            let mut next_request = Some(first_request);
            while let Some((id, request)) = next_request {
                self.open_request(id);
                let sender_name = self.directory.local.name.clone();
                write_message(&mut writer, &RequestMessage { id, sender_name, shard: self.shard, request }).await?;
                next_request = requests.recv().await;
            }
            Ok(())
        };
        tokio::select! {
            result = write_requests => result,
            result = self.read_responses(BufReader::new(reader)) => result,
            result = self.monitor_connection(&member) => result,
        }
    }

    async fn read_responses(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<()> {
        loop {
            let message: ResponseMessage = read_message(&mut reader).await?;
            let mut open = self.open.lock().unwrap();
            open.ids.remove(&message.id);
            open.progressed_at = Some(Instant::now());
            self.deliver_response(message);
        }
    }

    /// Returns once the connection is idle or silent, or a healthier replica should replace `member`.
    async fn monitor_connection(&self, member: &Member) -> io::Result<()> {
        loop {
            sleep(CHECK_INTERVAL).await;
            let open = self.open.lock().unwrap();
            let silence = open.progressed_at.map_or(Duration::ZERO, |time| time.elapsed());
            let health = self.directory.find_health(&member.name).unwrap_or(Health::Unreachable);
            let is_replaced = self
                .directory
                .select_balanced_target(self.shard)
                .is_some_and(|best| best.1 > health.max(Health::CatchingUp));
            if open.ids.is_empty() && (is_replaced || silence >= IDLE_TIMEOUT / 2) {
                return Ok(());
            }
            if !open.ids.is_empty() && (is_replaced || silence >= RESPONSE_TIMEOUT) {
                return Err(io::Error::other(format!("replica {:?} is not ready", member.name)));
            }
        }
    }
}

/// Passes the requests of an authenticated dialer to the engine.
pub(super) async fn serve_rule_requests(
    stream: Stream,
    identity: Option<DialerIdentity>,
    directory: Arc<ShardDirectory>,
) -> io::Result<()> {
    let engine = directory.engine.get().ok_or_else(|| io::Error::other("the replica is starting"))?;
    let (reader, mut writer) = tokio::io::split(stream);
    let (response_sender, mut responses) = mpsc::unbounded_channel();
    let read_requests = async {
        let mut reader = BufReader::new(reader);
        loop {
            let RequestMessage { id, sender_name, shard, request } =
                timeout(IDLE_TIMEOUT, read_message(&mut reader)).await??;
            identity.as_ref().map_or(Ok(()), |identity| identity.verify_name(&sender_name, &directory))?;
            let byte_count = match &request {
                _ if shard != directory.assignment.index => {
                    return Err(build_error(format!("a request is for shard {shard}")));
                }
                AdminRequest::ApplyRuleUpdates { updates } => updates.0.len(),
                AdminRequest::GetRuleReport => 0,
                _ => return Err(build_error("a request is not one of a rule")),
            };
            let ((sender, mut receiver), response_sender) = (mpsc::unbounded_channel(), response_sender.clone());
            let submission = engine.submit_admin(request, None, byte_count, &sender);
            tokio::spawn(async move {
                let response = match submission {
                    Ok(_) if let Some((_, Completion::Admin(response), _)) = receiver.recv().await => response,
                    Ok(_) => return,
                    Err(error) => Err(error),
                };
                let _ = response_sender.send(ResponseMessage { id, response });
            });
        }
    };
    let write_responses = async {
        while let Some(message) = responses.recv().await {
            timeout(RESPONSE_TIMEOUT, write_message(&mut writer, &message)).await??;
        }
        Ok(())
    };
    tokio::select! {
        result = read_requests => result,
        result = write_responses => result,
    }
}
