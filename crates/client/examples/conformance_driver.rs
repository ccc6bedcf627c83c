//! Runs the commands of `clients/interop/conformance/suite.json` through the Rust client.
//!
//! The first line of standard input names a replica, and each further line is a command. Each command gets one line of
//! standard output. All lines are JSON. The input comes from the test harness, so malformed input panics.
//!
//! With `--concurrent`, each line is a `Request` of `tests/promise_check`, and the responses come in any order.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use latchdb_client::{
    AdminRequest, AdminResponse, Answer, Client, ClientOptions, CommandError, Condition, ConnectError, Dot, FinalValue,
    Finality, Operation, Outcome, Progress, Query, RoundResult, ScoreOrder, Target, Threshold, Update, UpdateBatch,
    Verdict, WriterId,
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{OnceCell, mpsc};

#[derive(Deserialize)]
struct Endpoint {
    address: String,
    ca_file: String,
    auth_token: Option<String>,
    session: String,
}

/// One query, or a batch of updates, for a client that retries, hedges and fails over.
#[derive(Deserialize)]
struct Request {
    id: u64,
    addresses: Vec<String>,
    ca_file: Option<String>,
    auth_token: Option<String>,
    timeout_seconds: u64,
    session: String,
    steps: Vec<Step>,
}

/// Each character of its JSON string is one byte.
#[derive(Default, Deserialize)]
#[serde(from = "String")]
struct ByteString(Vec<u8>);

impl From<String> for ByteString {
    fn from(text: String) -> ByteString {
        ByteString(text.chars().map(|character| character.try_into().expect("a Latin-1 character")).collect())
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Step {
    command: String,
    key: ByteString,
    at: Vec<ByteString>,
    event_id: ByteString,
    member: ByteString,
    amount: Option<u64>,
    writer_id: u64,
    /// Without it, the client assigns the dot.
    sequence: Option<u64>,
    /// An integer, or the byte string of `fill`.
    value: Value,
    score: i64,
    index: u32,
    threshold: i64,
    conditions: Vec<Step>,
    slots: Vec<Step>,
    trigger: String,
    group: String,
    shard_index: u32,
    shard_count: Option<u32>,
    /// An integer, or the byte string of `feed`.
    cursor: Value,
    count: Option<u32>,
    unranked: bool,
    keyspace: String,
    descending: bool,
    wait_ms: u64,
}

impl Step {
    fn build_target(&self) -> Target<'_> {
        self.at.iter().fold(Target::new(&self.key.0), |target, segment| target.at(&segment.0))
    }

    fn build_increment(&self) -> Option<Operation<'_>> {
        let dot = Dot { writer_id: WriterId(self.writer_id), sequence: self.sequence? };
        Some(Operation::Increment { amount: self.amount.unwrap_or(1), dot })
    }

    fn push_update(&self, batch: &mut UpdateBatch) -> Result<(), CommandError> {
        let (target, key, amount) = (self.build_target(), &self.key.0, self.amount.unwrap_or(1));
        let (integer, bytes) = (self.value.as_i64(), parse_bytes(&self.value));
        let operation = match self.command.as_str() {
            "tally" => Operation::Tally { event_id: &self.event_id.0, amount },
            "max" => Operation::Max(integer.expect("an integer value")),
            "min" => Operation::Min(integer.expect("an integer value")),
            "sadd" => Operation::Add { member: &self.member.0 },
            "score" => Operation::Score { member: &self.member.0, score: self.score },
            "fill" => Operation::Fill { index: self.index, value: &bytes },
            "seal" => Operation::Seal,
            "feedack" => Operation::FeedAck { trigger: &self.trigger, group: &self.group },
            "incrby" => match self.build_increment() {
                Some(operation) => operation,
                None => return batch.push_increment(key, target.get_path(), amount),
            },
            command => panic!("command {command:?} cannot be in a batch"),
        };
        batch.push(&Update { key, path: target.get_path(), operation })
    }

    /// Returns the targets of all thresholds in depth-first order.
    fn list_targets(&self) -> Vec<Target<'_>> {
        match self.command.as_str() {
            "allof" | "anyof" => self.conditions.iter().flat_map(Step::list_targets).collect(),
            _ => vec![self.build_target()],
        }
    }

    fn build_condition<'a>(&'a self, targets: &mut std::slice::Iter<'a, Target<'a>>) -> Condition<'a> {
        let mut list_operands = || self.conditions.iter().map(|operand| operand.build_condition(targets)).collect();
        let threshold = match self.command.as_str() {
            "allof" => return Condition::AllOf(list_operands()),
            "anyof" => return Condition::AnyOf(list_operands()),
            "atleast" => Threshold::AtLeast(self.threshold),
            "atmost" => Threshold::AtMost(self.threshold),
            "contains" => Threshold::Contains(&self.member.0),
            command => panic!("unknown command {command:?}"),
        };
        targets.next().expect("a target for each threshold").build_condition(threshold)
    }
}

fn parse_bytes(value: &Value) -> Vec<u8> {
    ByteString::from(value.as_str().unwrap_or_default().to_owned()).0
}

fn format_bytes(bytes: &[u8]) -> Value {
    bytes.iter().copied().map(char::from).collect::<String>().into()
}

fn format_value(value: &FinalValue) -> Value {
    match value {
        FinalValue::Empty => json!([]),
        FinalValue::Integer(value) => json!(value),
        FinalValue::List(elements) => elements.iter().map(|element| format_bytes(element)).collect(),
        FinalValue::Entries(entries) => {
            entries.iter().map(|(name, value)| json!([format_bytes(name), format_value(value)])).collect()
        }
    }
}

fn format_members(members: &[(Vec<u8>, i64)]) -> Value {
    members.iter().map(|(member, score)| json!([format_bytes(member), score])).collect()
}

fn format_finality<T>(answer: Finality<T>, format_final: impl FnOnce(T) -> Value) -> Value {
    match answer {
        Finality::Pending => json!("not_yet_known"),
        Finality::Final(answer) => format_final(answer),
    }
}

fn format_outcome(outcome: Outcome, format_sealed: impl FnOnce(Value) -> Value) -> Value {
    match outcome {
        Outcome::Sealed(value) => format_sealed(format_value(&value)),
        Outcome::Conflict => json!({"error": "CONFLICT"}),
    }
}

async fn run_step(client: &Client, step: &Step) -> Result<Value, CommandError> {
    let (target, key, amount) = (step.build_target(), &step.key.0, step.amount.unwrap_or(1));
    let get_integer = || step.value.as_i64().expect("an integer value");
    let outcome = match step.command.as_str() {
        "tally" => client.tally_event(target, &step.event_id.0, amount).await,
        "max" => client.raise_max(target, get_integer()).await,
        "min" => client.lower_min(target, get_integer()).await,
        "sadd" => client.add_member(target, &step.member.0).await,
        "score" => client.submit_score(target, &step.member.0, step.score).await,
        "fill" => client.fill_slot(key, step.index, parse_bytes(&step.value)).await,
        "seal" => client.seal_key(key).await,
        "rule" => client.submit_ruling(key, step.slots.iter().map(|slot| (slot.index, parse_bytes(&slot.value)))).await,
        "incrby" => match step.build_increment() {
            Some(operation) => client.submit_update(&Update { key, path: target.get_path(), operation }).await,
            None => client.increment_counter(target, amount).await,
        },
        "feedack" => {
            let operation = Operation::FeedAck { trigger: &step.trigger, group: &step.group };
            client.submit_update(&Update { key, path: target.get_path(), operation }).await
        }
        "writer" => match client.send_admin_request(AdminRequest::CreateWriter).await? {
            AdminResponse::Writer { writer_id, .. } => {
                return Ok(json!({"writer_id": writer_id.parse::<u64>().expect("a decimal writer_id")}));
            }
            response => panic!("unexpected response {response:?}"),
        },
        _ => return run_query(client, step).await,
    };
    outcome.into_result().map(|()| json!("ok"))
}

async fn run_query(client: &Client, step: &Step) -> Result<Value, CommandError> {
    let (target, key, wait) = (step.build_target(), &step.key.0, Duration::from_millis(step.wait_ms));
    Ok(match (step.command.as_str(), step.cursor.as_u64()) {
        ("filled", _) => json!({"filled": client.get_filled_slots(key).await?}),
        ("top", _) => json!({"top": client.get_top_scores(key, step.count.expect("a count")).await?}),
        ("above", _) => json!({"progress": client.count_members_above(key, step.score).await?}),
        ("standings_top", _) => {
            json!({"top": client.get_keyspace_top_scores(&step.keyspace, step.count.expect("a count")).await?})
        }
        ("standings_above", _) => json!({"progress": client.count_keys_above(&step.keyspace, step.score).await?}),
        ("standings_reached", _) => {
            let order = if step.descending { ScoreOrder::Descending } else { ScoreOrder::Ascending };
            let page =
                client.get_standings_page(&step.keyspace, step.score, order, None, step.count.unwrap_or(1000)).await?;
            json!({"reached": format_members(&page.members)})
        }
        ("reached", None) if step.descending => {
            json!({"reached": format_members(&client.get_leading_members(key, step.score, step.count.expect("a count")).await?)})
        }
        ("reached", None) => json!({"reached": format_members(&client.get_reached_members(key, step.score).await?)}),
        ("reached", Some(cursor)) => {
            let page =
                client.get_reached_page(key, step.score, Some(&cursor.to_string()), step.count.unwrap_or(1000)).await?;
            let next_cursor = page.next_cursor.map_or(0, |cursor| cursor.parse::<u64>().expect("a short member"));
            json!({"page": format_members(&page.members), "next_cursor": next_cursor})
        }
        ("disputed", _) => json!({"disputed": client.get_disputed_slots(key).await?}),
        ("outcome", _) => match client.get_outcome(key, wait).await? {
            RoundResult::Decided(values) => json!({"final": format_value(&FinalValue::List(values))}),
            RoundResult::NotYetKnown => json!("not_yet_known"),
            RoundResult::Never => json!({"error": "NEVER"}),
        },
        ("final", None) if step.unranked => {
            format_finality(client.get_unranked_final(target, wait).await?, |outcome| {
                format_outcome(outcome, |value| json!({"final": value}))
            })
        }
        ("final", None) => format_finality(client.get_final(target, wait).await?, |outcome| {
            format_outcome(outcome, |value| json!({"final": value}))
        }),
        ("final", Some(cursor)) => {
            format_finality(client.get_final_page(target, cursor, step.count.unwrap_or(1000), wait).await?, |page| {
                format_outcome(
                    page.outcome,
                    |value| json!({"page": value, "next_cursor": page.next_cursor.unwrap_or(0)}),
                )
            })
        }
        ("rank", _) => {
            let finality = match step.member.0.as_slice() {
                [] => client.get_key_rank(key, wait).await?,
                member => client.get_rank(target, member, wait).await?,
            };
            format_finality(finality, |rank| {
                rank.map_or(json!({"error": "NEVER"}), |rank| json!({"rank": [rank.rank, rank.score]}))
            })
        }
        ("conflicts", _) => format_finality(client.get_conflicts(key, wait).await?, |slots| {
            let slots =
                slots.into_iter().map(|slot| json!([slot.index, format_value(&FinalValue::List(slot.candidates))]));
            json!({"conflicts": slots.collect::<Value>()})
        }),
        ("progress", _) => match client.get_progress(target).await? {
            Progress::AtLeast(lower_bound) => json!({"progress": lower_bound}),
            Progress::NotYetKnown => json!("not_yet_known"),
            Progress::Never => json!({"error": "NEVER"}),
        },
        ("feed", _) => {
            let (trigger, group, cursor) = (&step.trigger, &step.group, &parse_bytes(&step.cursor));
            let (shard_count, count) = (step.shard_count.unwrap_or(1), step.count.unwrap_or(100));
            let query = Query::Feed { trigger, group, shard_index: step.shard_index, shard_count, cursor, count };
            let Answer::Feed { cursor, events } = client.submit_query(&query, wait).await? else {
                panic!("unexpected answer to FEED")
            };
            let events: Value =
                events.iter().map(|event| json!([format_bytes(&event.key), event.event_id, event.position])).collect();
            json!({"cursor": format_bytes(&cursor), "events": events})
        }
        _ => match client.check_condition(step.build_condition(&mut step.list_targets().iter()), wait).await? {
            Verdict::Yes => json!("yes"),
            Verdict::NotYetKnown => json!("not_yet_known"),
            Verdict::Never => json!({"error": "NEVER"}),
        },
    })
}

async fn connect_client(endpoint: &Endpoint) -> Result<Client, CommandError> {
    let options = ClientOptions {
        is_shard_routing_enabled: true,
        auth_token: endpoint.auth_token.clone(),
        ..ClientOptions::new_pinned(&endpoint.address)
    };
    let options = options.load_credentials(Some(Path::new(&endpoint.ca_file)), None).expect("a readable ca_file");
    match Client::connect(options).await {
        Ok(client) => client.import_session(&endpoint.session),
        Err(ConnectError::Rejected { error, .. }) => Err(error),
        Err(error) => panic!("{error}"),
    }
}

async fn run_steps(client: &Client, steps: &[Step]) -> Vec<Result<Value, CommandError>> {
    if let [step] = steps {
        return vec![run_step(client, step).await];
    }
    let mut batch = UpdateBatch::default();
    steps.iter().for_each(|step| step.push_update(&mut batch).expect("an update within the limits"));
    let indexes = 0..batch.get_count();
    let outcome = client.submit_updates(batch).await;
    indexes.map(|index| outcome.get_outcome(index).into_result().map(|()| json!("ok"))).collect()
}

async fn run_request(shared_client: &OnceCell<Client>, request: &Request) -> Value {
    let connect = || {
        let options = ClientOptions {
            auth_token: request.auth_token.clone(),
            request_timeout: Duration::from_secs(request.timeout_seconds),
            ..ClientOptions::new(&request.addresses)
        };
        let ca_file = request.ca_file.as_ref().map(Path::new);
        Client::connect(options.load_credentials(ca_file, None).expect("a readable ca_file"))
    };
    let (results, session) = match shared_client.get_or_try_init(connect).await {
        Ok(client) => {
            let client = client.import_session(&request.session).expect("a valid session");
            let format_error =
                |error: CommandError| json!({"error": error.code.as_str(), "message": error.to_string()});
            let results = run_steps(&client, &request.steps).await;
            (results.into_iter().map(|result| result.unwrap_or_else(format_error)).collect(), client.export_session())
        }
        Err(error) => {
            let result = json!({"error": "REFUSED", "message": error.to_string()});
            (vec![result; request.steps.len()], request.session.clone())
        }
    };
    json!({"id": request.id, "results": results, "session": session})
}

/// The requests with equal `addresses` share a client.
async fn serve_concurrent_requests() {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|line| sender.send(line)));
    let mut clients = HashMap::<Vec<String>, Arc<OnceCell<Client>>>::new();
    while let Some(line) = receiver.recv().await {
        let request: Request = serde_json::from_str(&line.expect("readable standard input")).expect("a valid request");
        let client = clients.entry(request.addresses.clone()).or_default().clone();
        tokio::spawn(async move {
            let response = run_request(&client, &request).await;
            println!("{response}");
        });
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    if std::env::args().any(|argument| argument == "--concurrent") {
        return serve_concurrent_requests().await;
    }
    let mut lines = std::io::stdin().lines().map(|line| line.expect("readable standard input"));
    let endpoint: Endpoint = serde_json::from_str(&lines.next().expect("an endpoint")).expect("a valid endpoint");
    let client = connect_client(&endpoint).await;
    for line in lines {
        let step: Step = serde_json::from_str(&line).expect("a valid step");
        let start_time = Instant::now();
        let result = match &client {
            Ok(client) => run_step(client, &step).await,
            Err(error) => Err(error.clone()),
        };
        let seconds = start_time.elapsed().as_secs_f64();
        let result = result.unwrap_or_else(|error| json!({"error": error.code.as_str()}));
        let session = client.as_ref().map_or(endpoint.session.clone(), Client::export_session);
        println!("{}", json!({"result": result, "seconds": seconds, "session": session}));
    }
}
