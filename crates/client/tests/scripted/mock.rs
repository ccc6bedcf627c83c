//! A replica on a loopback port whose reactions a test dictates.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use latchdb_client::{Client, ClientOptions};
use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::shards::ShardListing;
use latchdb_command::*;
use latchdb_protocol::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};

const SCHEMA: &str = "keyspaces.shots.type = 'counter'\nkeyspaces.shots_eu = { type = 'counter', home_region = 'eu' }";
pub const LONG_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub enum Reaction {
    /// Acknowledges every update, or answers `Yes` to every query.
    Succeed,
    Respond(ResponseBody),
    /// Sends no reply until the script changes, and then consults the new script.
    Hold,
    Disconnect,
}

pub fn fail_with(code: ErrorCode) -> Reaction {
    Reaction::Respond(ResponseBody::Failed(CommandError::new(code, "scripted")))
}

pub fn answer_with(result: Result<Answer, ErrorCode>) -> Reaction {
    Reaction::Respond(ResponseBody::Queries(vec![result.map_err(|code| CommandError::new(code, "scripted"))]))
}

type Script = Arc<dyn Fn(&BatchRequest) -> Reaction + Send + Sync>;

pub struct State {
    pub identity: ReplicaIdentity,
    pub token: Arc<SessionToken>,
    /// The updates and queries received so far. Requests for the schema or a writer always succeed.
    pub requests: Vec<BatchRequest>,
    pub writer_ids: Vec<WriterId>,
    pub origin_names: Vec<String>,
    /// Without it, the script receives `ListShards`.
    pub shard_listing: Option<ShardListing>,
    pub is_ping_ignored: bool,
    pub reply_delay: Duration,
}

pub struct MockReplica {
    pub address: String,
    state: Arc<Mutex<State>>,
    script: watch::Sender<Script>,
    listener_task: JoinHandle<()>,
}

impl Drop for MockReplica {
    fn drop(&mut self) {
        self.listener_task.abort();
    }
}

impl MockReplica {
    /// `name` is `region-group-number`.
    pub async fn start(name: &str) -> MockReplica {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let parts: Vec<&str> = name.split('-').collect();
        let identity = ReplicaIdentity {
            shard: None,
            cluster_id: ClusterId(1),
            name: name.into(),
            region: parts[0].into(),
            failure_group: parts[1].into(),
        };
        let token =
            Arc::new(SessionToken { cluster_id: ClusterId(1), issuer: generate_id(), ..SessionToken::default() });
        let state = State {
            identity,
            token,
            requests: Vec::new(),
            writer_ids: Vec::new(),
            origin_names: Vec::new(),
            shard_listing: None,
            is_ping_ignored: false,
            reply_delay: Duration::ZERO,
        };
        let state = Arc::new(Mutex::new(state));
        let (script, script_receiver) = watch::channel::<Script>(Arc::new(|_| Reaction::Succeed));
        let listener_state = state.clone();
        let listener_task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((socket, _)) = listener.accept().await {
                connections.spawn(serve_connection(socket, listener_state.clone(), script_receiver.clone()));
            }
        });
        MockReplica { address, state, script, listener_task }
    }

    pub fn access_state<T>(&self, access: impl FnOnce(&mut State) -> T) -> T {
        access(&mut self.state.lock().unwrap())
    }

    pub fn set_script(&self, script: impl Fn(&BatchRequest) -> Reaction + Send + Sync + 'static) {
        self.script.send_replace(Arc::new(script));
    }

    pub fn set_reaction(&self, reaction: Reaction) {
        self.set_script(move |_| reaction.clone());
    }

    /// Sets the frontier of later replies.
    pub fn set_frontier(&self, positions: impl IntoIterator<Item = (u64, u64)>) {
        self.access_state(|state| Arc::make_mut(&mut state.token).frontier = build_frontier(positions));
    }

    pub fn list_requests(&self) -> Vec<BatchRequest> {
        self.access_state(|state| state.requests.clone())
    }

    pub fn list_updates(&self) -> Vec<PackedUpdates> {
        let select_updates =
            |request| if let BatchRequest::Updates(updates, _) = request { Some(updates) } else { None };
        self.list_requests().into_iter().filter_map(select_updates).collect()
    }

    pub fn list_dots(&self) -> Vec<Dot> {
        self.list_updates().iter().flat_map(list_dots).collect()
    }

    pub async fn wait_for_requests(&self, count: usize) {
        wait_until(|| self.list_requests().len() >= count).await;
    }
}

pub fn list_dots(updates: &PackedUpdates) -> Vec<Dot> {
    let select_dot =
        |update: Update<'_>| if let Operation::Increment { dot, .. } = update.operation { Some(dot) } else { None };
    updates.iter().filter_map(select_dot).collect()
}

pub fn build_frontier(positions: impl IntoIterator<Item = (u64, u64)>) -> Frontier {
    positions.into_iter().map(|(stream, sequence)| (StreamId(stream), sequence)).collect()
}

fn generate_id() -> u64 {
    static NEXT_ID: AtomicU64 = AtomicU64::new(1);
    NEXT_ID.fetch_add(1, Ordering::Relaxed)
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, poll_condition).await.expect("the condition did not hold within LONG_TIMEOUT");
}

/// Connects with no hedging and with timeouts that a slow machine cannot reach, then applies `adjust_options`.
pub async fn connect_client(replicas: &[MockReplica], adjust_options: impl FnOnce(&mut ClientOptions)) -> Client {
    let mut options = ClientOptions::new(replicas.iter().map(|replica| &replica.address));
    (options.request_timeout, options.silence_timeout, options.connect_timeout) =
        (LONG_TIMEOUT, LONG_TIMEOUT, LONG_TIMEOUT);
    (options.is_hedging_enabled, options.max_retry_count) = (false, 4);
    adjust_options(&mut options);
    let client = Client::connect(options).await.unwrap();
    wait_until(|| client.get_statistics().connection_count == replicas.len()).await;
    client
}

pub async fn start_replicas<const N: usize>(names: [&str; N]) -> [MockReplica; N] {
    let mut replicas = Vec::new();
    for name in names {
        replicas.push(MockReplica::start(name).await);
    }
    replicas.try_into().ok().unwrap()
}

async fn serve_connection(
    mut socket: TcpStream,
    state: Arc<Mutex<State>>,
    mut script: watch::Receiver<Script>,
) -> Option<()> {
    let (mut frames, mut codec) = (RequestParser::default(), ServerBatchCodec::default());
    let (mut input, mut output, mut unanswered) = (Vec::new(), Vec::new(), Vec::new());
    loop {
        tokio::select! {
            size = socket.read_buf(&mut input) => (size.ok()? > 0).then_some(())?,
            result = script.changed() => result.ok()?,
        }
        {
            let (mut state, script) = (state.lock().unwrap(), script.borrow_and_update().clone());
            while let Some((arguments, size)) = frames.parse(&input).unwrap() {
                let mut writer = ReplyWriter::new(&mut output, RespVersion::Resp3);
                match CommandParser::default().parse(arguments).unwrap() {
                    Command::Connection(ConnectionCommand::Hello { .. }) => writer.write_hello(1, &state.identity),
                    Command::Connection(ConnectionCommand::Ping(None)) if state.is_ping_ignored => {}
                    Command::Connection(ConnectionCommand::Ping(None)) => writer.write_status("PONG"),
                    Command::Batch(payload) => {
                        let (id, request) = codec.decoder.decode_request(Bytes::copy_from_slice(payload)).unwrap();
                        let request = request.unwrap();
                        if let Some(response) = answer_setup_request(&mut state, &request) {
                            codec.encoder.write_admin_response(&mut output, id, &response);
                        } else {
                            state.requests.push(request.clone());
                            unanswered.push((id, request));
                        }
                    }
                    command => panic!("unexpected {command:?}"),
                }
                input.drain(..size);
            }
            for (id, request) in std::mem::take(&mut unanswered) {
                let body = match (script(&request), &request) {
                    (Reaction::Succeed, BatchRequest::Queries { queries, .. }) => {
                        ResponseBody::Queries(queries.iter().map(|_| Ok(Answer::Yes)).collect())
                    }
                    (Reaction::Succeed, _) => ResponseBody::Updates { failures: Vec::new() },
                    (Reaction::Respond(body), _) => body,
                    (Reaction::Disconnect, _) => return None,
                    (Reaction::Hold, _) => {
                        unanswered.push((id, request));
                        continue;
                    }
                };
                codec.encoder.write_response(&mut output, id, &Response { body, token: state.token.clone() });
            }
        }
        let reply_delay = state.lock().unwrap().reply_delay;
        if !reply_delay.is_zero() {
            tokio::time::sleep(reply_delay).await;
        }
        socket.write_all(&std::mem::take(&mut output)).await.ok()?;
    }
}

fn answer_setup_request(state: &mut State, request: &BatchRequest) -> Option<AdminResponse> {
    match request {
        BatchRequest::Admin(AdminRequest::GetSchema) => Some(AdminResponse::Schema(SCHEMA.into())),
        BatchRequest::Admin(AdminRequest::ListOrigins) => Some(AdminResponse::Origins(state.origin_names.clone())),
        BatchRequest::Admin(AdminRequest::ListShards) => state.shard_listing.clone().map(AdminResponse::Shards),
        BatchRequest::Admin(AdminRequest::CreateWriter) => {
            let writer_id = generate_id();
            state.writer_ids.push(WriterId(writer_id));
            Some(AdminResponse::Writer {
                writer_id: writer_id.to_string(),
                region: state.identity.region.clone(),
                replica: state.identity.name.clone(),
                spanning_keyspaces: Vec::new(),
            })
        }
        _ => None,
    }
}
