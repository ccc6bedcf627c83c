//! Draws updates that collide on few keys, and queries whose answers depend on those updates.

use latchdb_checker::history::{Condition, Dot, Operation, Request, StandingsQuery, Threshold};

use super::dots::draw_dot;
use super::keyspaces::{ANY_MEMBER, Keyspace, Leaf, STANDINGS_CAP, STANDINGS_TOP};
use crate::random::Random;

const MEMBERS: [&str; 4] = ["ada", "bo", "cy", "di"];

#[derive(Clone, Debug)]
pub struct UpdateItem {
    pub keyspace: &'static Keyspace,
    pub key: String,
    pub path: Vec<String>,
    pub operation: Operation,
}

impl UpdateItem {
    /// Whether only replicas in the writer's region accept the update.
    pub fn is_bound_to_region(&self) -> bool {
        matches!(self.operation, Operation::Increment { .. }) && !self.keyspace.has_home_region
    }

    fn build_condition(&self, threshold: Threshold) -> Condition {
        Condition::Threshold { key: self.key.clone(), path: self.path.clone(), threshold }
    }

    /// Returns a threshold that the update satisfies by itself, if its type has thresholds.
    fn derive_condition(&self) -> Option<Condition> {
        Some(self.build_condition(match &self.operation {
            &Operation::Tally { amount, .. } | &Operation::Increment { amount, .. } => {
                Threshold::AtLeast(amount as i64)
            }
            &Operation::Max(value) => Threshold::AtLeast(value),
            &Operation::Min(value) => Threshold::AtMost(value),
            Operation::Add { member } => Threshold::Contains(member.clone()),
            Operation::Score { .. }
            | Operation::Fill { .. }
            | Operation::Seal
            | Operation::Rule { .. }
            | Operation::FeedAck { .. } => {
                return None;
            }
        }))
    }

    /// Returns the query that reveals most about whether the update has taken effect.
    pub fn derive_query(&self) -> Request {
        let key = self.key.clone();
        let has_progress = self.keyspace.has_progress_cap || matches!(self.keyspace.leaves[0].1, Leaf::Tally { .. });
        match &self.operation {
            Operation::Fill { .. } => Request::Filled { key },
            Operation::Seal => self.derive_final_query(),
            Operation::Rule { .. } => Request::Outcome { key },
            _ if has_progress => Request::Progress { key, path: self.path.clone() },
            _ => self.derive_condition().map_or_else(|| self.derive_final_query(), Request::Condition),
        }
    }

    /// Returns the query for the exact value of the key. The keyspace must be closable.
    pub fn derive_final_query(&self) -> Request {
        Request::Final { key: self.key.clone(), path: Vec::new() }
    }
}

struct ActiveKeyspace {
    keyspace: &'static Keyspace,
    /// In a closable keyspace or a race, updates go to this key and to the previous one, which may be closing.
    current_key_number: u64,
}

pub struct Generator {
    random: Random,
    keyspaces: Vec<ActiveKeyspace>,
    /// Indexes into `keyspaces`.
    weights: Vec<(usize, u32)>,
    /// The number of keys in a keyspace that cannot close.
    key_count: u64,
    slot_padding_bytes: usize,
    /// Rises with every update, so that most updates change the state.
    serial: u64,
    /// Every update that was generated.
    items: Vec<UpdateItem>,
}

impl Generator {
    pub fn new(mut random: Random, slot_padding_bytes: usize) -> Generator {
        let key_count = random.draw_logarithmic(1..=12);
        Generator {
            random,
            keyspaces: Vec::new(),
            weights: Vec::new(),
            key_count,
            slot_padding_bytes,
            serial: 0,
            items: Vec::new(),
        }
    }

    pub fn add_keyspace(&mut self, keyspace: &'static Keyspace, weight: u32) {
        self.weights.push((self.keyspaces.len(), weight));
        self.keyspaces.push(ActiveKeyspace { keyspace, current_key_number: 1 });
    }

    pub fn list_keyspaces(&self) -> impl Iterator<Item = &'static Keyspace> {
        self.keyspaces.iter().map(|active| active.keyspace)
    }

    pub fn get_items(&self) -> &[UpdateItem] {
        &self.items
    }

    /// Records an update that the caller has drawn for `key`, so that later queries read it back.
    pub fn add_update(&mut self, key: &str, operation: Operation) -> Option<UpdateItem> {
        let earlier = self.items.iter().rfind(|item| item.key == key)?;
        Some(self.items.push_mut(UpdateItem { operation, ..earlier.clone() }).clone())
    }

    /// An increment gets a dot of the writer of `next_dot`.
    pub fn generate_update(&mut self, next_dot: &mut Dot) -> UpdateItem {
        let random = &mut self.random;
        let active = &mut self.keyspaces[random.choose_weighted(&self.weights)];
        let keyspace = active.keyspace;
        let key_number = if keyspace.is_closable() || keyspace.has_race() {
            active.current_key_number += u64::from(random.draw_percent(18));
            active.current_key_number - u64::from(random.draw_percent(20))
        } else {
            random.draw_range(1..=self.key_count)
        };
        self.serial += 1;
        let (pattern, mut operation) = if keyspace.is_sealable && random.draw_percent(20) {
            (&[][..], Operation::Seal)
        } else {
            let (pattern, leaf) = random.choose_item(keyspace.leaves);
            (pattern, generate_operation(random, leaf, self.serial, next_dot))
        };
        if let Operation::Fill { value, .. } = &mut operation {
            *value += &".".repeat(self.slot_padding_bytes);
        }
        let mut expand = |segment| if segment == ANY_MEMBER { random.choose_item(&MEMBERS) } else { segment };
        let path = pattern.iter().map(|&segment| expand(segment).to_owned()).collect();
        let item = UpdateItem { keyspace, key: format!("{}:{key_number}", keyspace.name), path, operation };
        self.items.push(item.clone());
        item
    }

    /// Returns a query about one of the last few updates of any client, or `None` before the first update.
    pub fn generate_query(&mut self) -> Option<Request> {
        let random = &mut self.random;
        let recent_items = &self.items[self.items.len().saturating_sub(12)..];
        let item = random.choose_from(recent_items)?;
        let key = item.key.clone();
        Some(match (random.draw_range(0..=9), &item.operation) {
            (0, Operation::Fill { .. }) => Request::Conflicts { key },
            (1, Operation::Fill { .. }) => Request::Outcome { key },
            (6, Operation::Fill { .. }) => Request::Disputed { key },
            (0..=1, Operation::Score { member, .. }) => Request::Rank { key, path: Vec::new(), member: member.clone() },
            (0, _) if item.keyspace.is_ranked => Request::KeyRank { key },
            (choice @ 6..=8, _) if item.keyspace.is_ranked => {
                let score = random.draw_logarithmic(1..=STANDINGS_CAP as u64) as i64;
                let queries = [StandingsQuery::Top(3), StandingsQuery::Reached(score), StandingsQuery::Above(score)];
                Request::Ranked {
                    keyspace: item.keyspace.name.to_owned(),
                    query: queries[choice as usize % queries.len()],
                }
            }
            (0..=3, _) if item.keyspace.is_closable() => item.derive_final_query(),
            (4..=5, _) => match generate_condition(random, recent_items, 2) {
                Some(condition) => Request::Condition(condition),
                None => item.derive_query(),
            },
            (choice @ 6..=8, &Operation::Max(value)) if item.keyspace.has_standings => {
                let score = value.min(STANDINGS_CAP);
                let queries = [
                    StandingsQuery::Top(STANDINGS_TOP),
                    StandingsQuery::Reached(score),
                    StandingsQuery::Above(score / 2),
                ];
                Request::Standings { key, query: queries[choice as usize % queries.len()] }
            }
            _ => item.derive_query(),
        })
    }
}

fn generate_operation(random: &mut Random, leaf: Leaf, serial: u64, next_dot: &mut Dot) -> Operation {
    let value = (serial + random.draw_range(0..=5)) as i64;
    match leaf {
        // An ID that several clients draw is a redelivery, sometimes with another amount.
        Leaf::Tally { cap } => Operation::Tally {
            event_id: format!("match-{}", value / 3),
            amount: if random.draw_percent(70) { 1 } else { random.draw_range(1..=cap.map_or(50, |_| 2)) },
        },
        Leaf::Counter => {
            Operation::Increment { amount: random.draw_range(1..=100), dot: Some(draw_dot(random, next_dot)) }
        }
        Leaf::Max => Operation::Max(value),
        Leaf::Min => Operation::Min(-value),
        Leaf::Set => Operation::Add { member: format!("badge-{value}") },
        Leaf::Top => Operation::Score { member: random.choose_item(&MEMBERS).to_owned(), score: value },
        Leaf::Slots { slot_count } => Operation::Fill {
            index: random.draw_index(slot_count as usize) as u32,
            value: random.choose_weighted(&[("home", 5), ("away", 2), ("forfeit", 1)]).to_owned(),
        },
    }
}

fn generate_condition(random: &mut Random, items: &[UpdateItem], depth: u32) -> Option<Condition> {
    if depth == 0 || random.draw_percent(40) {
        let item = random.choose_from(items)?;
        return match item.operation {
            Operation::Increment { .. } => {
                Some(item.build_condition(Threshold::AtLeast(random.draw_range(1..=400) as i64)))
            }
            Operation::Tally { .. } => Some(item.build_condition(Threshold::AtLeast(random.draw_range(1..=5) as i64))),
            _ => item.derive_condition(),
        };
    }
    let children: Vec<_> = (0..3).filter_map(|_| generate_condition(random, items, depth - 1)).collect();
    let combine = if random.draw_percent(50) { Condition::AllOf } else { Condition::AnyOf };
    (!children.is_empty()).then(|| combine(children))
}
