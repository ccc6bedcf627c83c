//! Writes RESP2 and RESP3 replies.

use latchdb_command::admin::AdminResponse;
use latchdb_command::{Answer, CommandError, FinalValue, ShardedToken};

use crate::frame::{put_bulk, put_header};
use crate::{COMMANDS, CommandDescription, Describe, ReplicaIdentity, RespVersion, format_feed_cursor};

/// Appends replies to a buffer. An answer has the same shape in both versions; only the encoding of nil differs.
#[derive(Debug)]
pub struct ReplyWriter<'a> {
    output: &'a mut Vec<u8>,
    version: RespVersion,
}

impl<'a> ReplyWriter<'a> {
    #[inline]
    pub fn new(output: &'a mut Vec<u8>, version: RespVersion) -> ReplyWriter<'a> {
        ReplyWriter { output, version }
    }

    #[inline]
    pub fn write_ok(&mut self) {
        self.output.extend_from_slice(b"+OK\r\n");
    }

    pub fn write_status(&mut self, status: &str) {
        self.write_line(b'+', &[status]);
    }

    pub fn write_error(&mut self, error: &CommandError) {
        let [message, prefix, reason, suffix] = error.get_wire_text().0;
        self.write_line(b'-', &[error.code.as_str(), " ", message, prefix, reason, suffix]);
    }

    /// Writes the reply to an `EXEC` whose transaction ran no command.
    pub fn write_transaction_abort(&mut self, reason: &str) {
        self.write_line(b'-', &["EXECABORT no command was executed: ", reason]);
    }

    /// Replaces control characters with spaces, so that text from a client cannot end the line and forge a reply.
    fn write_line(&mut self, type_byte: u8, parts: &[&str]) {
        self.output.push(type_byte);
        for part in parts {
            self.output.extend(part.bytes().map(|byte| byte.max(b' ')));
        }
        self.output.extend_from_slice(b"\r\n");
    }

    #[inline]
    pub fn write_integer(&mut self, value: i64) {
        put_header(self.output, b':', value);
    }

    pub fn write_bulk(&mut self, bytes: impl AsRef<[u8]>) {
        put_bulk(self.output, &[bytes.as_ref()]);
    }

    #[inline]
    pub fn write_null(&mut self) {
        match self.version {
            RespVersion::Resp2 => self.output.extend_from_slice(b"$-1\r\n"),
            RespVersion::Resp3 => self.output.extend_from_slice(b"_\r\n"),
        }
    }

    pub fn write_array_header(&mut self, element_count: usize) {
        put_header(self.output, b'*', element_count as i64);
    }

    pub fn write_map_header(&mut self, entry_count: usize) {
        match self.version {
            RespVersion::Resp2 => self.write_array_header(2 * entry_count),
            RespVersion::Resp3 => put_header(self.output, b'%', entry_count as i64),
        }
    }

    fn write_array<T>(&mut self, elements: &[T], mut write_element: impl FnMut(&mut Self, &T)) {
        self.write_array_header(elements.len());
        elements.iter().for_each(|element| write_element(self, element));
    }

    /// Writes the result of a query, or with `Ok(None)` of an acknowledged update. Pass `token` for `AFTER`.
    ///
    /// Neither nil nor an error is nested in `[result, token]`, which stock clients would return as a truthy value. Nil
    /// reveals nothing, so it needs no token. An error that reveals a final state carries the token as its last word.
    #[inline]
    pub fn write_result(&mut self, result: Result<Option<&Answer>, &CommandError>, token: Option<&ShardedToken>) {
        match (result, token) {
            (Ok(None), None) => self.write_ok(),
            (Ok(Some(answer)), None) => self.write_answer(answer),
            (Err(error), None) => self.write_error(error),
            (result, Some(token)) => self.write_result_with_token(result, token),
        }
    }

    fn write_result_with_token(&mut self, result: Result<Option<&Answer>, &CommandError>, token: &ShardedToken) {
        match result {
            Ok(Some(Answer::Pending)) => self.write_null(),
            Ok(_) => {
                self.write_array_header(2);
                self.write_result(result, None);
                self.write_bulk(token.format_text());
            }
            Err(CommandError { code, message, .. }) if code.reveals_state() => {
                self.write_line(b'-', &[code.as_str(), " ", message, "; token ", &token.format_text()]);
            }
            Err(error) => self.write_error(error),
        }
    }

    #[inline]
    pub fn write_answer(&mut self, answer: &Answer) {
        match answer {
            Answer::Pending => self.write_null(),
            Answer::Yes => self.write_integer(1),
            Answer::Progress(value) => self.write_integer(*value),
            Answer::Filled(indexes) | Answer::Disputed(indexes) => {
                self.write_array(indexes, |writer, &index| writer.write_integer(index.into()))
            }
            Answer::Scores(scores) => self.write_array(scores, |writer, &score| writer.write_integer(score)),
            Answer::Reached { members, next_cursor } => {
                if let Some(next_cursor) = next_cursor {
                    self.write_array_header(2);
                    self.write_bulk(next_cursor.as_bytes());
                }
                self.write_array(members, |writer, (member, score)| {
                    writer.write_array_header(2);
                    writer.write_bulk(member);
                    writer.write_integer(*score);
                });
            }
            Answer::Final(value) => self.write_final_value(value),
            Answer::FinalPage { next_cursor, page } => {
                self.write_array_header(2);
                self.write_bulk(next_cursor.to_string());
                self.write_final_value(page);
            }
            Answer::Rank { rank, score } => {
                self.write_array(&[*rank as i64, *score], |writer, &value| writer.write_integer(value));
            }
            Answer::Conflicts(slots) => self.write_array(slots, |writer, (index, candidates)| {
                writer.write_array_header(2);
                writer.write_integer((*index).into());
                writer.write_array(candidates, |writer, candidate| writer.write_bulk(candidate));
            }),
            Answer::Feed { cursor, events } => {
                self.write_array_header(2);
                self.write_bulk(format_feed_cursor(cursor));
                self.write_array(events, |writer, event| {
                    writer.write_array_header(2 + usize::from(event.position.is_some()));
                    writer.write_bulk(&event.key);
                    writer.write_bulk(&event.event_id);
                    event.position.into_iter().for_each(|position| writer.write_integer(position.into()));
                });
            }
        }
    }

    fn write_final_value(&mut self, value: &FinalValue) {
        match value {
            // Nil would mean pending.
            FinalValue::Empty => self.write_array_header(0),
            FinalValue::Integer(value) => self.write_integer(*value),
            FinalValue::List(elements) => self.write_array(elements, |writer, element| writer.write_bulk(element)),
            // Pairs rather than a RESP3 map, because some clients do not keep the order of a map.
            FinalValue::Entries(entries) => self.write_array(entries, |writer, (name, value)| {
                writer.write_array_header(2);
                writer.write_bulk(name);
                writer.write_final_value(value);
            }),
        }
    }

    /// Writes `response` as a bulk string of JSON.
    pub fn write_admin_response(&mut self, response: &AdminResponse) {
        self.write_bulk(serde_json::to_vec(response).expect("AdminResponse has no map with non-string keys"));
    }

    /// Writes the reply to `HELLO`: the fields that Redis sends, then the replica's identity.
    pub fn write_hello(&mut self, connection_id: u64, identity: &ReplicaIdentity) {
        let cluster_id = identity.cluster_id.to_string();
        let shard = identity.shard.map(|(index, count)| (index.to_string(), count.to_string()));
        let mut text_fields = vec![
            ("server", "latchdb"),
            ("version", env!("CARGO_PKG_VERSION")),
            ("mode", if shard.is_some() { "cluster" } else { "standalone" }),
            ("role", "master"),
            ("cluster_id", &cluster_id),
            ("replica", &identity.name),
            ("region", &identity.region),
            ("failure_group", &identity.failure_group),
            ("update_tokens", "yes"),
        ];
        if let Some((index, count)) = &shard {
            text_fields.extend([("shard", index.as_str()), ("shard_count", count)]);
        }
        let version_number = if self.version == RespVersion::Resp2 { 2 } else { 3 };
        let integer_fields = [("proto", version_number), ("id", connection_id as i64)];
        self.write_map_header(text_fields.len() + integer_fields.len() + 1);
        for (name, value) in text_fields {
            self.write_bulk(name);
            self.write_bulk(value);
        }
        for (name, value) in integer_fields {
            self.write_bulk(name);
            self.write_integer(value);
        }
        self.write_bulk("modules");
        self.write_array_header(0);
    }

    /// Writes the reply to `COMMAND`.
    pub fn write_description(&mut self, describe: Describe) {
        match describe {
            Describe::Count => self.write_integer(COMMANDS.len() as i64),
            Describe::List => {
                self.write_array(COMMANDS, |writer, command| writer.write_bulk(command.name.to_lowercase()))
            }
            Describe::Info => self.write_array(COMMANDS, Self::write_command_info),
            Describe::Docs => {
                self.write_map_header(COMMANDS.len());
                for command in COMMANDS {
                    self.write_bulk(command.name.to_lowercase());
                    self.write_map_header(3);
                    let summary = format!("{} Usage: {} {}", command.summary, command.name, command.syntax);
                    for text in ["summary", summary.trim_end(), "since", "0.1.0", "group", "generic"] {
                        self.write_bulk(text);
                    }
                }
            }
        }
    }

    /// Writes the ten fields of Redis 7: name, arity, flags, three key positions, and four lists that are empty here.
    fn write_command_info(&mut self, command: &CommandDescription) {
        self.write_array_header(10);
        self.write_bulk(command.name.to_lowercase());
        self.write_integer(command.get_arity());
        self.write_array(&command.list_flags(), |writer, flag| writer.write_status(flag));
        (0..3).for_each(|_| self.write_integer(command.get_key_index()));
        (0..4).for_each(|_| self.write_array_header(0));
    }
}
