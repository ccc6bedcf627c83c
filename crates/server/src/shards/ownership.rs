//! Rejects every request for a key or a feed part of another shard.

use latchdb_command::admin::AdminRequest;
use latchdb_command::shards::compute_slot;
use latchdb_command::{CommandError, ErrorCode, PackedUpdates, Query, ReasonCode};

use super::{Health, ShardDirectory};
use crate::metrics::Listener;

/// The checks of one request. All its items of one shard get the same redirect, so a client keeps their order.
pub(crate) struct OwnershipCheck<'a> {
    directory: &'a ShardDirectory,
    /// Selects the address that a redirect names.
    listener: Listener,
    /// The shards that were looked up, each with the address of a reachable replica.
    addresses: Vec<(usize, Option<String>)>,
}

impl<'a> OwnershipCheck<'a> {
    pub fn new(directory: &'a ShardDirectory, listener: Listener) -> OwnershipCheck<'a> {
        OwnershipCheck { directory, listener, addresses: Vec::new() }
    }

    #[inline]
    pub fn check_key(&mut self, key: &[u8]) -> Result<(), CommandError> {
        if self.directory.assignment.owns_key(key) { Ok(()) } else { Err(self.build_redirect(compute_slot(key))) }
    }

    /// Checks the slots of a command that cannot be divided.
    pub fn check_slots(&mut self, slots: impl IntoIterator<Item = u16>) -> Result<(), CommandError> {
        let assignment = &self.directory.assignment;
        let mut owners = slots.into_iter().map(|slot| (slot, assignment.map.find_slot_owner(slot)));
        let Some((slot, shard)) = owners.next() else { return Ok(()) };
        if let Some((_, other)) = owners.find(|owner| owner.1 != shard) {
            let message =
                format!("the keys belong to shards {shard} and {other}: divide the command, or give them one {{tag}}");
            return Err(CommandError::new(ErrorCode::CrossSlot, message));
        }
        if shard == assignment.index { Ok(()) } else { Err(self.build_redirect(slot)) }
    }

    pub fn check_query(&mut self, query: &Query<'_>) -> Result<(), CommandError> {
        if let Query::Ranked { shard_index, .. } | Query::KeyRank { shard_index, .. } = *query {
            let first_slot = self.find_first_slot(shard_index)?;
            return self.check_slots(query.get_single_key().map(compute_slot).into_iter().chain([first_slot]));
        }
        if let Some(key) = query.get_single_key() {
            return self.check_key(key);
        }
        if let Query::Feed { shard_index: part_index, shard_count: part_count, .. } = *query {
            let shards = self.directory.assignment.map.get_shards();
            let shard_count = shards.len();
            if !(part_count as usize).is_multiple_of(shard_count) {
                return Err(CommandError::new_malformed(format!(
                    "this cluster has {shard_count} shards: FEED needs SHARD i n, where n is a multiple of {shard_count}, \
                     and a consumer must read every i below n"
                )));
            }
            return self.check_slots([shards[part_index as usize % shard_count].first_slot]);
        }
        let mut slots = Vec::new();
        query.visit_keys(&mut |key| slots.push(compute_slot(key)));
        self.check_slots(slots)
    }

    /// Returns the first slot of the shard that a query on a ranked keyspace names.
    fn find_first_slot(&self, shard_index: Option<u32>) -> Result<u16, CommandError> {
        let shards = self.directory.assignment.map.get_shards();
        let shard = shard_index.or((shards.len() == 1).then_some(0)).and_then(|index| shards.get(index as usize));
        shard.map(|shard| shard.first_slot).ok_or_else(|| {
            CommandError::new_malformed(format!(
                "this cluster has {} shards, and a replica ranks only the keys of its own: use a client library, or add SHARD i \
                 with i below {0} and merge the answers",
                shards.len()
            ))
        })
    }

    /// Converts a part of the deployment's feed, which `check_query` has accepted, to a part of this shard's feed.
    pub fn localize_query<'q>(&self, mut query: Query<'q>) -> Query<'q> {
        if let Query::Feed { shard_index: part_index, shard_count: part_count, .. } = &mut query {
            let shard_count = self.directory.assignment.map.get_shard_count() as u32;
            (*part_index, *part_count) = (*part_index / shard_count, *part_count / shard_count);
        }
        if let Query::Ranked { shard_index, .. } | Query::KeyRank { shard_index, .. } = &mut query {
            *shard_index = None;
        }
        query
    }

    /// An import with any key of another shard is rejected as a whole.
    pub fn check_admin(&mut self, request: &AdminRequest) -> Result<(), CommandError> {
        match request {
            AdminRequest::Explain { key } => self.check_key(key),
            AdminRequest::ImportBaseline { updates }
            | AdminRequest::ImportUpdates { updates }
            | AdminRequest::ImportWithSchema { updates, .. } => {
                PackedUpdates::parse(updates.0.clone())?.iter().try_for_each(|update| self.check_key(update.key))
            }
            _ => Ok(()),
        }
    }

    #[cold]
    fn build_redirect(&mut self, slot: u16) -> CommandError {
        let shard = self.directory.assignment.map.find_slot_owner(slot);
        let index = self.addresses.iter().position(|entry| entry.0 == shard).unwrap_or_else(|| {
            let target = match self.listener {
                Listener::Resp => self.directory.list_targets(shard).into_iter().next(),
                Listener::Http => self.directory.select_balanced_target(shard),
            };
            let address =
                target.filter(|target| target.1 > Health::Unreachable).map(|(member, _)| match self.listener {
                    // Redis writes an IPv6 address without brackets.
                    Listener::Resp => member.resp_address.replace(['[', ']'], ""),
                    Listener::Http => member.http_address.clone(),
                });
            self.addresses.push((shard, address));
            self.addresses.len() - 1
        });
        match &self.addresses[index].1 {
            Some(address) => CommandError::new(ErrorCode::Moved, format!("{slot} {address}")),
            None => {
                let message =
                    format!("slot {slot} belongs to shard {shard}, of which no replica responds in this region");
                CommandError::new(ErrorCode::Refused, message).with_reason(ReasonCode::ShardUnavailable)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use latchdb_command::admin::Binary;
    use latchdb_command::shards::{ShardAssignment, ShardMap};
    use latchdb_command::{ClusterId, Operation, Path, QueryPacker, Request, Update, UpdatePacker};
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;
    use crate::gateway::Gateway;
    use crate::testing::create_gateway;

    /// A key of each of three shards: the slots are 3300, 7365 and 15495.
    const KEYS: [&[u8]; 3] = [b"best:{b}", b"best:{c}", b"best:{a}"];
    /// No replica of the other shards is known, so a redirect is a refusal.
    const EXPECTED_REASONS: [Option<ReasonCode>; 3] =
        [Some(ReasonCode::ShardUnavailable), None, Some(ReasonCode::ShardUnavailable)];

    /// Returns a gateway of the second of three shards.
    fn create_shard_gateway() -> Gateway {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text =
            "[[replicas]]\nname = 'eu-0'\nregion = 'eu'\nfailure_group = 'a'\nshard = 1\npeer_address = 'localhost:1'
            resp_address = 'localhost:2'\nhttp_address = 'localhost:3'";
        std::fs::write(&file, text).unwrap();
        let assignment = ShardAssignment { index: 1, map: ShardMap::divide_evenly(&[0, 1, 2].map(ClusterId)).unwrap() };
        let mut gateway = create_gateway();
        gateway.shards = Some(Arc::new(ShardDirectory::load(assignment, file.path(), "eu-0").unwrap()));
        gateway
    }

    fn pack_update(key: &[u8]) -> PackedUpdates {
        let mut packer = UpdatePacker::default();
        packer.push(&Update { key, path: Path::ROOT, operation: Operation::Max(1) }).unwrap();
        packer.finish()
    }

    fn pack_query(query: Query<'_>) -> Request {
        let mut packer = QueryPacker::default();
        packer.push(&query).unwrap();
        Request::Queries { queries: packer.finish(), after: None, wait_ms: 0 }
    }

    #[test]
    fn gateway_submits_only_the_keys_and_feed_parts_of_its_shard() {
        let (gateway, (sender, _receiver)) = (create_shard_gateway(), unbounded_channel());
        let identity = gateway.authenticate_client(None).unwrap();
        for ((key, expected), shard_index) in KEYS.into_iter().zip(EXPECTED_REASONS).zip(0..) {
            let feed =
                Query::Feed { trigger: "prize", group: "payer", cursor: b"", count: 1, shard_index, shard_count: 3 };
            let progress = Query::Progress { key, path: Path::ROOT };
            for request in [Request::Updates(pack_update(key)), pack_query(progress), pack_query(feed)] {
                let result = gateway.submit_request(&identity, Listener::Resp, request, &sender, Default::default());
                assert_eq!(result.err().map(|error| error.reason), expected.map(Some), "shard {shard_index}");
            }
            let import = AdminRequest::ImportUpdates { updates: Binary(pack_update(key).as_bytes().clone()) };
            for request in [import, AdminRequest::Explain { key: key.to_vec() }] {
                let result = gateway.submit_admin(&identity, Listener::Resp, request, 0, &sender);
                assert_eq!(result.err().map(|error| error.reason), expected.map(Some), "shard {shard_index}");
            }
        }
    }

    #[test]
    fn indivisible_command_is_rejected_if_a_later_key_belongs_to_another_shard() {
        let gateway = create_shard_gateway();
        let mut check = gateway.start_ownership_check(Listener::Resp).unwrap();
        assert_eq!(check.check_slots([KEYS[1], KEYS[2]].map(compute_slot)).unwrap_err().code, ErrorCode::CrossSlot);
    }
}
