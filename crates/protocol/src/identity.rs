//! What a replica reports about itself in the reply to `HELLO`.

use latchdb_command::ClusterId;

use crate::Reply;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaIdentity {
    pub cluster_id: ClusterId,
    pub name: String,
    pub region: String,
    pub failure_group: String,
    /// The index of its shard and the number of shards, or `None` in a deployment with one shard.
    pub shard: Option<(usize, usize)>,
}

impl ReplicaIdentity {
    /// Returns `None` if `reply` is not a replica's reply to `HELLO`.
    pub fn parse_hello(reply: &Reply<'_>) -> Option<ReplicaIdentity> {
        let Reply::Array(fields) = reply else { return None };
        let get_field = |name: &str| {
            fields.chunks(2).find_map(|field| match field {
                [Reply::Bulk(key), Reply::Bulk(value)] if *key == name.as_bytes() => str::from_utf8(value).ok(),
                _ => None,
            })
        };
        Some(ReplicaIdentity {
            cluster_id: ClusterId(u64::from_str_radix(get_field("cluster_id")?, 16).ok()?),
            name: get_field("replica")?.to_owned(),
            region: get_field("region")?.to_owned(),
            failure_group: get_field("failure_group")?.to_owned(),
            shard: match get_field("shard_count") {
                Some(shard_count) => Some((get_field("shard")?.parse().ok()?, shard_count.parse().ok()?)),
                None => None,
            },
        })
    }
}
