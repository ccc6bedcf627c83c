//! Descriptions of the supported commands, and the alternatives to the Redis commands that are not supported.

use latchdb_command::{CommandError, quote_bytes};

#[derive(Clone, Copy, Debug)]
pub struct CommandDescription {
    pub name: &'static str,
    pub syntax: &'static str,
    pub summary: &'static str,
    /// `write`, `readonly`, `admin` or `fast`, as in the reply to Redis's `COMMAND`.
    pub flag: &'static str,
}

impl CommandDescription {
    /// Returns the negated minimum argument count, including the name, which is how `COMMAND` states a minimum.
    pub(crate) fn get_arity(&self) -> i64 {
        let required_syntax = self.syntax.split('[').next().unwrap_or_default();
        -1 - required_syntax.split_whitespace().count() as i64
    }

    pub(crate) fn get_key_index(&self) -> i64 {
        (self.syntax.trim_start_matches('[').split([' ', ']']).next() == Some("key")).into()
    }

    /// With `movablekeys`, a cluster client asks `COMMAND GETKEYS` for the keys.
    pub(crate) fn list_flags(&self) -> Vec<&'static str> {
        let has_movable_keys = matches!(self.name, "FEEDACK" | "ALLOF" | "ANYOF");
        [self.flag].into_iter().chain(has_movable_keys.then_some("movablekeys")).collect()
    }
}

const fn describe_command(
    name: &'static str,
    flag: &'static str,
    syntax: &'static str,
    summary: &'static str,
) -> CommandDescription {
    CommandDescription { name, syntax, summary, flag }
}

#[rustfmt::skip]
pub const COMMANDS: &[CommandDescription] = &[
    describe_command("TALLY", "write", "key event_id [amount] [AT segment]..", "Counts an event once."),
    describe_command("INCRBY", "write", "key amount DOT writer_id sequence [AT segment]..", "Adds to a counter."),
    describe_command("MAX", "write", "key value [AT segment]..", "Raises a maximum."),
    describe_command("MIN", "write", "key value [AT segment]..", "Lowers a minimum."),
    describe_command("SADD", "write", "key member [AT segment]..", "Adds one member to a set."),
    describe_command("SCORE", "write", "key member score [AT segment]..", "Submits a score to a top(k)."),
    describe_command("FILL", "write", "key index value [AT segment]..", "Writes a slot."),
    describe_command("SEAL", "write", "key", "Closes a key of a sealable keyspace."),
    describe_command("RULE", "write", "key index value [index value]..", "Decides the disputed slots of a final key."),
    describe_command("FEEDACK", "write", "trigger group key..", "Acknowledges feed events."),
    describe_command("BATCH", "write", "payload", "Runs packed updates or queries."),
    describe_command("WRITER", "write", "[key]", "Returns a new writer_id for this region, in the shard of key."),
    describe_command("ATLEAST", "readonly", "key n [AT segment].. [WAIT ms]", "Tests whether a value has reached n."),
    describe_command("ATMOST", "readonly", "key n [AT segment].. [WAIT ms]", "Tests whether a minimum has reached n."),
    describe_command("CONTAINS", "readonly", "key member [AT segment].. [WAIT ms]", "Tests for a member."),
    describe_command("ALLOF", "readonly", "operand_count condition.. [WAIT ms]", "Tests whether all conditions hold."),
    describe_command("ANYOF", "readonly", "operand_count condition.. [WAIT ms]", "Tests whether any condition holds."),
    describe_command("PROGRESS", "readonly",
        "key [[AT segment].. | TOP n | REACHED score [DESCENDING | CURSOR c] [COUNT n] | ABOVE score]",
        "Returns a lower bound of a capped value, or the live standings of a map."),
    describe_command("STANDINGS", "readonly",
        "keyspace TOP|ABOVE|REACHED n [FINAL [WAIT ms]] [DESCENDING] [CURSOR c] [COUNT n] [SHARD i]",
        "Returns the live standings of a ranked keyspace."),
    describe_command("FILLED", "readonly", "key", "Returns the indexes of the slots known to be filled."),
    describe_command("FINAL", "readonly", "key [AT segment].. [WAIT ms] [CURSOR c] [COUNT n] [UNRANKED]", "Reads a final value."),
    describe_command("RANK", "readonly", "key [member [AT segment].. | SHARD i] [WAIT ms]", "Returns a final rank and score."),
    describe_command("CONFLICTS", "readonly", "key [WAIT ms]", "Returns the disputed slots of a final key."),
    describe_command("DISPUTED", "readonly", "key", "Returns the indexes of the slots known to hold two values."),
    describe_command("OUTCOME", "readonly", "key [WAIT ms] [CURSOR c] [COUNT n]", "Reads a sealed or ruled round."),
    describe_command("FEED", "readonly", "trigger group [SHARD i n] [CURSOR c] [COUNT n] [WAIT ms]", "Reads events."),
    describe_command("EXPLAIN", "readonly", "key", "Reports why a key is pending."),
    describe_command("ADMIN", "admin", "json", "Runs an operator request."),
    describe_command("SESSION", "fast", "[NEW | token]", "Starts a session, or returns its token."),
    describe_command("HELLO", "fast", "[2 | 3] [AUTH username token] [SETNAME name]", "Selects the protocol version."),
    describe_command("AUTH", "fast", "token", "Authenticates the connection."),
    describe_command("CLIENT", "fast", "subcommand [argument]..", "Sets or returns properties of the connection."),
    describe_command("PING", "fast", "[message]", "Returns PONG or the message."),
    describe_command("ECHO", "fast", "message", "Returns the message."),
    describe_command("INFO", "fast", "[section]..", "Describes the server."),
    describe_command("COMMAND", "fast", "[INFO | COUNT | LIST | DOCS | GETKEYS command..]", "Describes commands."),
    describe_command("CLUSTER", "fast", "subcommand [key]", "Describes the shards: SLOTS, SHARDS, NODES, INFO or KEYSLOT."),
    describe_command("READONLY", "fast", "", "Has no effect."),
    describe_command("READWRITE", "fast", "", "Has no effect."),
    describe_command("SELECT", "fast", "0", "Has no effect."),
    describe_command("QUIT", "fast", "", "Closes the connection."),
    describe_command("RESET", "fast", "", "Resets the connection's protocol version, session and authentication."),
];

/// Space-separated command names, and why they are rejected.
const ALTERNATIVES: &[(&str, &str)] = &[
    (
        "GET MGET GETEX GETRANGE STRLEN HGET HMGET ZSCORE ZMSCORE LINDEX VALUE READ",
        "its answer may change. Use ATLEAST key n for a threshold, PROGRESS key for a lower bound, or FINAL key",
    ),
    (
        "SMEMBERS SRANDMEMBER SSCAN SINTER SUNION SDIFF HGETALL HKEYS HVALS HSCAN LRANGE",
        "its answer may change. Use CONTAINS key member, or SEAL key and then FINAL key",
    ),
    ("SISMEMBER SMISMEMBER HEXISTS EXISTS", "a no may change. Use CONTAINS key member or ATLEAST key n"),
    ("SCARD ZCARD ZCOUNT HLEN LLEN PFCOUNT", "its answer may change. Use ATLEAST key n, which counts members"),
    (
        "ZRANGE ZREVRANGE ZRANGEBYSCORE ZREVRANGEBYSCORE ZSCAN ZRANK ZREVRANK",
        "ranks may change. Use STANDINGS keyspace TOP n, PROGRESS key TOP n, or SEAL key and then FINAL key or RANK key member",
    ),
    (
        "NOT NONEOF EXACTLY EQUALS LESSTHAN BELOW",
        "it is not monotone. Use SEAL key, and then FINAL key, or ATLEAST key n, which answers NEVER below n",
    ),
    ("KEYS SCAN RANDOMKEY DBSIZE", "its answer may change. Use FEED trigger group for the keys that fired a trigger"),
    (
        "INCR INCRBYFLOAT HINCRBY HINCRBYFLOAT ZINCRBY",
        "a resent increment would count twice. Use TALLY key event_id, or INCRBY key amount DOT writer_id sequence",
    ),
    ("DECR DECRBY", "values only grow. Count the decrements in a second key with TALLY or INCRBY"),
    (
        "SET MSET SETNX SETEX PSETEX MSETNX GETSET APPEND HSET HMSET HSETNX LSET",
        "values are never overwritten. Use MAX key value, MIN key value, or FILL key index value",
    ),
    ("ZADD", "values are never overwritten. Use SCORE key member score, or MAX key score AT member"),
    ("LPUSH RPUSH XADD PFADD", "there is no such type. Use SADD key member, or TALLY key event_id"),
    (
        "DEL UNLINK GETDEL EXPIRE PEXPIRE EXPIREAT SREM SPOP HDEL ZREM LPOP RPOP RENAME FLUSHDB FLUSHALL",
        "values only grow. Use SEAL key to close a key, or retire its keyspace with latchdb schema",
    ),
    ("WATCH", "updates take effect one by one. Use a pipeline without a transaction"),
    (
        "SUBSCRIBE PSUBSCRIBE PUBLISH XREAD XREADGROUP BLPOP BRPOP",
        "it has no equivalent. Use FEED trigger group WAIT ms",
    ),
    ("WAIT WAITAOF", "it is not needed. An update replies OK only once it is on two disks"),
];

/// Builds the error for a command that is not in `COMMANDS`. `name` is `original_name` in upper case.
#[cold]
pub(crate) fn build_unsupported_error(name: &[u8], original_name: &[u8]) -> CommandError {
    let alternative = ALTERNATIVES.iter().find(|(names, _)| names.split(' ').any(|known| known.as_bytes() == name));
    CommandError::new_malformed(match alternative {
        Some((_, reason)) => format!("{} is not supported: {reason}", name.escape_ascii()),
        None => format!("unknown command {}", quote_bytes(original_name)),
    })
}

/// Adds the syntax of the command `name`, if there is one, to `error`.
#[cold]
pub(crate) fn append_usage(name: &[u8], mut error: CommandError) -> CommandError {
    if let Some(command) = COMMANDS.iter().find(|command| command.name.as_bytes() == name) {
        error.message =
            format!("{}. Usage: {} {}", error.message, command.name, command.syntax).trim_end().to_owned().into();
    }
    error
}
