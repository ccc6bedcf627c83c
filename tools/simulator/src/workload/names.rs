//! Translates the keys of moved keyspaces. The history keeps the original name of a keyspace, so the checker applies every
//! guarantee to a source and its destination as one keyspace.

use std::collections::{BTreeMap, HashMap};

use latchdb_checker::history::{Condition, Dot, Operation, Request};
use latchdb_command::{Answer, ErrorCode, ResponseBody};

use super::generator::UpdateItem;
use crate::random::Random;

/// Separates the original name from the number of the move in the name of a destination.
const VERSION_SEPARATOR: &str = "_v";

#[derive(Default)]
pub struct KeyspaceNames {
    /// The current name of each keyspace that was moved, by its original name.
    current_names: BTreeMap<&'static str, String>,
    /// The original name and the destination of the move whose outcome clients do not know yet.
    open_move: Option<(&'static str, String)>,
    move_count: u32,
    /// The key under which each increment was first sent, by its dot and its original key. Under another one, the dot
    /// would stand for a second increment.
    increment_keys: HashMap<(Dot, String), String>,
}

impl KeyspaceNames {
    pub fn get_current_name<'a>(&'a self, original_name: &'a str) -> &'a str {
        self.current_names.get(original_name).map_or(original_name, String::as_str)
    }

    /// Returns the name of the destination. Until `end_move`, half of the keys in requests are in it.
    pub fn begin_move(&mut self, original_name: &'static str) -> String {
        self.move_count += 1;
        let destination = format!("{original_name}{VERSION_SEPARATOR}{}", self.move_count);
        self.open_move.insert((original_name, destination)).1.clone()
    }

    /// No request may be open.
    pub fn end_move(&mut self, is_finished: bool) {
        self.current_names.extend(self.open_move.take().filter(|_| is_finished));
    }

    fn rename_key(&self, random: &mut Random, key: &mut String) {
        let (original_name, suffix) = key.split_once(':').expect("a generated key has a keyspace");
        let name = match &self.open_move {
            Some((moving_name, destination)) if *moving_name == original_name && random.draw_percent(50) => destination,
            _ => self.get_current_name(original_name),
        };
        *key = format!("{name}:{suffix}");
    }

    fn rename_condition(&self, random: &mut Random, condition: &mut Condition) {
        match condition {
            Condition::Threshold { key, .. } => self.rename_key(random, key),
            Condition::AllOf(children) | Condition::AnyOf(children) => {
                children.iter_mut().for_each(|child| self.rename_condition(random, child))
            }
        }
    }

    pub fn rename_updates(&mut self, random: &mut Random, items: &[UpdateItem]) -> Vec<UpdateItem> {
        let mut items = items.to_vec();
        for item in &mut items {
            let original_key = item.key.clone();
            self.rename_key(random, &mut item.key);
            if let Operation::Increment { dot: Some(dot), .. } = item.operation {
                item.key = self.increment_keys.entry((dot, original_key)).or_insert_with(|| item.key.clone()).clone();
            }
        }
        items
    }

    pub fn rename_queries(&self, random: &mut Random, requests: &[Request]) -> Vec<Request> {
        let mut requests = requests.to_vec();
        for request in &mut requests {
            match request {
                Request::Condition(condition) => self.rename_condition(random, condition),
                Request::Progress { key, .. }
                | Request::Standings { key, .. }
                | Request::Filled { key }
                | Request::Disputed { key }
                | Request::Outcome { key }
                | Request::Final { key, .. }
                | Request::Rank { key, .. }
                | Request::Conflicts { key } => self.rename_key(random, key),
                // A schedule with a ranked keyspace moves none.
                Request::Feed { .. } | Request::Ranked { .. } | Request::KeyRank { .. } => {}
            }
        }
        requests
    }

    /// Gives feed events their original keys. During a move, a retired or unknown keyspace only means that a client must retry.
    pub fn restore_names(&self, body: &mut ResponseBody) {
        let may_have_old_increment = self.move_count > 0 && !matches!(body, ResponseBody::Queries(_));
        let mut errors = Vec::new();
        match body {
            ResponseBody::Failed(error) => errors.push(error),
            ResponseBody::Updates { failures } => errors.extend(failures.iter_mut().map(|(_, error)| error)),
            ResponseBody::Queries(results) => {
                for result in results {
                    match result {
                        Ok(Answer::Feed { events, .. }) => {
                            events.iter_mut().for_each(|event| restore_key(&mut event.key))
                        }
                        Ok(_) => {}
                        Err(error) => errors.push(error),
                    }
                }
            }
        }
        for error in errors {
            let is_outdated = error.code == ErrorCode::Retired && (self.open_move.is_some() || may_have_old_increment);
            if is_outdated || error.code == ErrorCode::Malformed && error.message.contains(VERSION_SEPARATOR) {
                error.code = ErrorCode::Refused;
            }
        }
    }
}

fn restore_key(key: &mut Vec<u8>) {
    let text = String::from_utf8_lossy(key);
    if let Some((name, suffix)) = text.split_once(':')
        && let Some((original_name, _)) = name.rsplit_once(VERSION_SEPARATOR)
    {
        *key = format!("{original_name}:{suffix}").into_bytes();
    }
}
