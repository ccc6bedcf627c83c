//! The commands that stock Redis clients send to set up and check a connection.

use std::fmt;

use latchdb_command::CommandError;
use latchdb_command::admin::AdminRequest;

use crate::arguments::{UpperCaseName, build_value_error};
use crate::{Arguments, Command, CommandParser, RespVersion};

/// The maximum length of a connection name.
const MAX_NAME_BYTES: usize = 256;

/// An access token. `Debug` omits it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Secret<'a>(pub &'a [u8]);

impl fmt::Debug for Secret<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

/// A command that the server answers without the replica. User names are ignored: a token identifies its holder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConnectionCommand<'a> {
    Hello {
        version: Option<RespVersion>,
        token: Option<Secret<'a>>,
        name: Option<&'a [u8]>,
    },
    Auth(Secret<'a>),
    SetName(&'a [u8]),
    GetName,
    GetId,
    /// `CLIENT SETINFO`, `CLIENT REPLY ON`, `SELECT 0`, `READONLY`, `READWRITE` or `UNWATCH`, which reply `OK` and have no effect.
    Ignored,
    /// `CLIENT REPLY OFF` or `SKIP`, after which the client expects fewer replies than it sends commands.
    SuppressReplies,
    Multi,
    Exec,
    Discard,
    Ping(Option<&'a [u8]>),
    Echo(&'a [u8]),
    Info,
    Describe(Describe),
    /// `COMMAND GETKEYS`, with its result.
    ListKeys(Vec<Vec<u8>>),
    Cluster(ClusterReport),
    /// `CLUSTER KEYSLOT`.
    GetKeySlot(&'a [u8]),
    Quit,
    Reset,
}

/// The forms of `CLUSTER` that describe the shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClusterReport {
    Slots,
    Shards,
    Nodes,
    Info,
}

/// The forms of `COMMAND`. Each describes every command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Describe {
    Info,
    Count,
    List,
    Docs,
}

/// Returns `None` if the upper-case `name` is not a connection command. No error quotes a possible secret.
pub(crate) fn parse_connection_command<'a>(
    name: &[u8],
    arguments: &mut Arguments<'a>,
) -> Result<Option<ConnectionCommand<'a>>, CommandError> {
    Ok(Some(match name {
        b"HELLO" => parse_hello(arguments)?,
        b"AUTH" => match (arguments.next(), arguments.next(), arguments.next()) {
            (Some(token), None, _) | (_, Some(token), None) => ConnectionCommand::Auth(Secret(token)),
            _ => return Err(CommandError::new_malformed("expected 1 or 2 arguments")),
        },
        b"CLIENT" => parse_client(arguments)?,
        b"PING" => ConnectionCommand::Ping(arguments.next()),
        b"ECHO" => ConnectionCommand::Echo(arguments.take_bytes("message")?),
        b"INFO" => {
            arguments.for_each(drop);
            ConnectionCommand::Info
        }
        b"CLUSTER" => parse_cluster(arguments)?,
        b"COMMAND" if arguments.take_keyword("GETKEYS") => ConnectionCommand::ListKeys(list_keys(arguments)?),
        b"COMMAND" => ConnectionCommand::Describe(parse_describe(arguments)?),
        b"SELECT" => match arguments.take_bytes("index")? {
            b"0" => ConnectionCommand::Ignored,
            index => return Err(build_value_error("index", index, "0, because keyspaces replace databases")),
        },
        b"MULTI" => ConnectionCommand::Multi,
        b"EXEC" => ConnectionCommand::Exec,
        b"DISCARD" => ConnectionCommand::Discard,
        b"UNWATCH" | b"READONLY" | b"READWRITE" => ConnectionCommand::Ignored,
        b"QUIT" => ConnectionCommand::Quit,
        b"RESET" => ConnectionCommand::Reset,
        _ => return Ok(None),
    }))
}

fn parse_hello<'a>(arguments: &mut Arguments<'a>) -> Result<ConnectionCommand<'a>, CommandError> {
    let version = match arguments.next() {
        None => None,
        Some(b"2") => Some(RespVersion::Resp2),
        Some(b"3") => Some(RespVersion::Resp3),
        Some(_) => return Err(CommandError::new_malformed("unsupported protocol version: expected 2 or 3")),
    };
    let (mut token, mut name) = (None, None);
    while !arguments.is_empty() {
        if arguments.take_keyword("AUTH") {
            arguments.take_bytes("username")?;
            token = Some(Secret(arguments.take_bytes("token")?));
        } else if arguments.take_keyword("SETNAME") {
            name = Some(take_connection_name(arguments)?);
        } else {
            return Err(CommandError::new_malformed("unexpected argument: expected AUTH or SETNAME"));
        }
    }
    Ok(ConnectionCommand::Hello { version, token, name })
}

fn take_connection_name<'a>(arguments: &mut Arguments<'a>) -> Result<&'a [u8], CommandError> {
    let name = arguments.take_bytes("name")?;
    if name.len() > MAX_NAME_BYTES || !name.iter().all(u8::is_ascii_graphic) {
        return Err(build_value_error("name", name, &format!("at most {MAX_NAME_BYTES} visible ASCII characters")));
    }
    Ok(name)
}

fn parse_client<'a>(arguments: &mut Arguments<'a>) -> Result<ConnectionCommand<'a>, CommandError> {
    let subcommand = arguments.take_bytes("subcommand")?;
    match UpperCaseName::new(subcommand).as_bytes() {
        b"SETNAME" => take_connection_name(arguments).map(ConnectionCommand::SetName),
        b"GETNAME" => Ok(ConnectionCommand::GetName),
        b"ID" => Ok(ConnectionCommand::GetId),
        b"REPLY" if arguments.take_keyword("ON") => Ok(ConnectionCommand::Ignored),
        b"REPLY" if arguments.take_keyword("OFF") || arguments.take_keyword("SKIP") => {
            Ok(ConnectionCommand::SuppressReplies)
        }
        b"SETINFO" => {
            arguments.take_bytes("attribute")?;
            arguments.take_bytes("value").map(|_| ConnectionCommand::Ignored)
        }
        _ => Err(build_value_error("subcommand", subcommand, "SETNAME, GETNAME, ID or SETINFO")),
    }
}

fn parse_cluster<'a>(arguments: &mut Arguments<'a>) -> Result<ConnectionCommand<'a>, CommandError> {
    let subcommand = arguments.take_bytes("subcommand")?;
    Ok(ConnectionCommand::Cluster(match UpperCaseName::new(subcommand).as_bytes() {
        b"SLOTS" => ClusterReport::Slots,
        b"SHARDS" => ClusterReport::Shards,
        b"NODES" => ClusterReport::Nodes,
        b"INFO" => ClusterReport::Info,
        b"KEYSLOT" => return arguments.take_bytes("key").map(ConnectionCommand::GetKeySlot),
        _ => return Err(build_value_error("subcommand", subcommand, "SLOTS, SHARDS, NODES, INFO or KEYSLOT")),
    }))
}

/// Consumes a whole command, and returns its keys.
#[cold]
fn list_keys(arguments: &mut Arguments<'_>) -> Result<Vec<Vec<u8>>, CommandError> {
    let mut keys = Vec::new();
    // A nested `COMMAND GETKEYS` would recurse once for every two arguments.
    if !arguments.take_keyword("COMMAND") {
        match CommandParser::default().parse(arguments.clone())? {
            Command::Update { update, .. } => keys.push(update.key.to_vec()),
            Command::FeedAck { updates, .. } => keys.extend(updates.iter().map(|update| update.key.to_vec())),
            Command::Query { query, .. } => query.visit_keys(&mut |key| keys.push(key.to_vec())),
            Command::Writer { key } => keys.extend(key.map(<[u8]>::to_vec)),
            Command::Admin(AdminRequest::Explain { key }) => keys.push(key),
            Command::Admin(_) | Command::Batch(_) | Command::Session(_) | Command::Connection(_) => {}
        }
    }
    arguments.for_each(drop);
    // redis-py recognizes this message.
    if keys.is_empty() { Err(CommandError::new_malformed("The command has no key arguments")) } else { Ok(keys) }
}

fn parse_describe(arguments: &mut Arguments<'_>) -> Result<Describe, CommandError> {
    let Some(subcommand) = arguments.next() else { return Ok(Describe::Info) };
    match UpperCaseName::new(subcommand).as_bytes() {
        b"INFO" => Ok(Describe::Info),
        b"COUNT" => Ok(Describe::Count),
        b"LIST" => Ok(Describe::List),
        b"DOCS" => Ok(Describe::Docs),
        _ => Err(build_value_error("subcommand", subcommand, "INFO, COUNT, LIST, DOCS or GETKEYS")),
    }
}
