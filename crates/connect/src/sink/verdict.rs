//! Decides whether a prize is paid. The sink and any moderator compete for a `slots(1)` key that is named by the event's
//! ID, and only its final value counts, so all of them see one outcome.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use latchdb_client::{Client, ErrorCode, FeedEvent, FinalValue, Finality, Outcome, UpdateOutcome, Verdict};
use latchdb_command::limits::MAX_KEY_BYTES;
use latchdb_schema::check_name;
use serde::Deserialize;
use tokio::time::{Instant, timeout};

use super::ban_barrier::ShardBarrier;
use super::ban_keys::BanKeyTemplate;
use crate::cluster::Cluster;
use crate::source::keyspaces::KnownMoves;

const PAY: &[u8] = b"pay";
const WITHHOLD: &[u8] = b"withhold";
pub const FINALITY_WAIT: Duration = Duration::from_secs(5);
/// The feed's session can include updates of a region that has failed since, so a read with its token may never succeed.
const FEED_SESSION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VerdictConfig {
    keyspace: String,
    /// A template for the key that bans the prize's owner once it is at least 1.
    ban_key: Option<String>,
    /// Templates that locate the player in the key of an event. The first that matches counts.
    #[serde(default)]
    key_layouts: Vec<String>,
}

impl VerdictConfig {
    pub fn build_decider(&self) -> anyhow::Result<VerdictDecider> {
        check_name("verdict keyspace", &self.keyspace)?;
        ensure!(self.ban_key.is_some() || self.key_layouts.is_empty(), "verdict.key_layouts needs verdict.ban_key");
        let parse_template = |text| BanKeyTemplate::parse_text(text, &self.key_layouts);
        let ban_key = self.ban_key.as_deref().map(parse_template).transpose().context("verdict.ban_key")?;
        Ok(VerdictDecider {
            keyspace: self.keyspace.clone(),
            ban_key,
            barriers: OnceLock::new(),
            moves: OnceLock::new(),
            root_session: OnceLock::new(),
        })
    }

    pub fn has_conflicting_bans(&self, other: &VerdictConfig) -> bool {
        self.keyspace == other.keyspace && (self.ban_key != other.ban_key || self.key_layouts != other.key_layouts)
    }
}

pub struct VerdictDecider {
    keyspace: String,
    ban_key: Option<BanKeyTemplate>,
    /// One for each shard.
    barriers: OnceLock<Vec<ShardBarrier>>,
    /// The attempt that finds the verdicts or the bans moved fails, and the next one uses their new keyspace.
    moves: OnceLock<KnownMoves>,
    /// All sessions are related to it, so that only the first has to find out that a region is cut off.
    root_session: OnceLock<Client>,
}

impl VerdictDecider {
    fn create_session(&self, cluster: &Cluster) -> Client {
        self.root_session.get_or_init(|| cluster.create_session()).create_related_session()
    }

    /// Proposes a verdict unless it is final, and returns whether the final one is `pay`. A conflict withholds the prize.
    /// It adds nothing to `feed_session`, which must not depend on the regions of the verdicts and the bans.
    pub async fn is_payable(
        &self,
        cluster: &Cluster,
        feed_session: &Client,
        event: &FeedEvent,
    ) -> anyhow::Result<bool> {
        let (moves, client) =
            (self.moves.get_or_init(|| KnownMoves::new(cluster.clone())), self.create_session(cluster));
        let mut key = format!("{}:{}", self.keyspace, event.event_id).into();
        moves.create_resolver().follow_moves(&mut key);
        let key = key.into_owned();
        let read_verdict = async |wait| match moves
            .inspect_result(key.as_bytes(), client.get_final(key.as_str(), wait).await)
        {
            Ok(Finality::Final(outcome)) => Ok(Some(outcome == Outcome::Sealed(FinalValue::List(vec![PAY.to_vec()])))),
            Ok(Finality::Pending) => Ok(None),
            Err(error) => Err(error).context("cannot read its verdict"),
        };
        if let Some(is_payable) = read_verdict(Duration::ZERO).await? {
            return Ok(is_payable);
        }
        let keyspace = key.split_once(':').expect("the key has a colon").0;
        let is_banned = self
            .is_banned(cluster, moves, keyspace, feed_session, event)
            .await
            .context("cannot read verdict.ban_key")?;
        let Some(is_banned) = is_banned else {
            bail!(
                "several parts of its key can be the player, and only some are banned: add the layout of the key to \
                 verdict.key_layouts, or send `FILL {key} 0 pay` or `FILL {key} 0 withhold`"
            );
        };
        if let UpdateOutcome::Refused(error) | UpdateOutcome::Unknown { error, .. } =
            client.fill_slot(&key, 0, if is_banned { WITHHOLD } else { PAY }).await
            && error.code != ErrorCode::Sealed
        {
            return Err(error).context("cannot propose its verdict");
        }
        let Some(is_payable) = read_verdict(FINALITY_WAIT).await? else {
            bail!("its verdict is not final: see `latchdb explain {key}`");
        };
        Ok(is_payable)
    }

    /// Returns `None` if only some candidates for the player are banned, since no verdict can be undone.
    /// Returns false only after a read of each of the event's ban keys that follows a barrier in its shard.
    async fn is_banned(
        &self,
        cluster: &Cluster,
        moves: &KnownMoves,
        verdict_keyspace: &str,
        feed_session: &Client,
        event: &FeedEvent,
    ) -> anyhow::Result<Option<bool>> {
        let Some(template) = &self.ban_key else { return Ok(Some(false)) };
        let (arrival_time, keyspaces) = (Instant::now(), moves.create_resolver());
        let keyspace = keyspaces.find_keyspace(&event.key).context("the schema lacks the keyspace of the event")?;
        let (keyspace_tag, previous_names) =
            (keyspace.hash_tag.as_deref().map(str::as_bytes), cluster.list_previous_names(&keyspace.name));
        let mut candidates = template.list_candidates(&event.key, keyspace_tag, &previous_names);
        for keys in &mut candidates {
            keys.retain_mut(|key| {
                *key = keyspaces.resolve_key(key);
                key.len() <= MAX_KEY_BYTES && keyspaces.find_keyspace(key).is_none_or(|bans| bans.accepts_key(key))
            });
        }
        let keys = BTreeSet::from_iter(candidates.iter().flatten());
        // `answers` has the order of `keys`.
        let count_banned_candidates = |answers: &[bool]| {
            let banned_keys = Vec::from_iter(keys.iter().zip(answers).filter(|entry| *entry.1).map(|entry| *entry.0));
            candidates.iter().filter(|keys| keys.iter().any(|key| banned_keys.contains(&key))).count()
        };
        let read_ban = async |session: &Client, key: &[u8]| {
            anyhow::Ok(moves.inspect_result(key, session.check_at_least(key, 1, Duration::ZERO).await)? == Verdict::Yes)
        };

        // A barrier covers only the regions that the verdicts wait for. This token covers what preceded the event.
        let session = feed_session.import_session(&feed_session.export_session())?;
        let reads = keys.iter().map(|key| timeout(FEED_SESSION_TIMEOUT, read_ban(&session, key)));
        let answers = Vec::from_iter(join_all(reads).await.iter().map(|result| matches!(result, Ok(Ok(true)))));
        if count_banned_candidates(&answers) == candidates.len() {
            return Ok(Some(true));
        }

        // `feed_session` can be limited to one region.
        let client = self.create_session(cluster);
        let barriers = self.barriers.get_or_init(|| (0..cluster.get_shard_count()).map(ShardBarrier::new).collect());
        let reads = keys.iter().map(|key| async {
            let barrier = &barriers[cluster.find_shard(key)];
            read_ban(&barrier.create_session(&client, verdict_keyspace, arrival_time).await?, key).await
        });
        let banned_count = count_banned_candidates(&join_all(reads).await.into_iter().collect::<Result<Vec<_>, _>>()?);
        Ok((banned_count == 0 || banned_count == candidates.len()).then_some(banned_count > 0))
    }
}
