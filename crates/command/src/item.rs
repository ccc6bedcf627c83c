//! Updates and queries, borrowed from the buffer of their request.

use latchdb_encoding::{Reader, put_bytes};

use crate::{CommandError, Dot, RankedQuery, Ruling};

/// The `AT` segments that descend into a map or record, in packed form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Path<'a>(pub(crate) &'a [u8]);

impl<'a> Path<'a> {
    pub const ROOT: Path<'static> = Path(&[]);

    /// Packs `segments` into `buffer`, replacing its content.
    pub fn pack<S: AsRef<[u8]>>(segments: impl IntoIterator<Item = S>, buffer: &'a mut Vec<u8>) -> Path<'a> {
        buffer.clear();
        segments.into_iter().for_each(|segment| put_bytes(buffer, segment.as_ref()));
        Path(buffer)
    }

    /// Returns the path whose packed form is `bytes`, or `None` if it is malformed or exceeds a limit.
    pub fn parse(bytes: &'a [u8]) -> Option<Path<'a>> {
        Some(Path(bytes)).filter(|&path| crate::limits::validate_path(path).is_ok())
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn is_root(self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> + Clone {
        let mut reader = Reader::new(self.0);
        std::iter::from_fn(move || reader.read_bytes())
    }
}

/// An owned `Path`, built one segment at a time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PathBuffer(Vec<u8>);

impl PathBuffer {
    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
    }

    #[inline]
    pub fn push(&mut self, segment: &[u8]) {
        put_bytes(&mut self.0, segment);
    }

    #[inline]
    pub fn as_path(&self) -> Path<'_> {
        Path(&self.0)
    }
}

/// One update to `key`, which has the form `keyspace:name`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Update<'a> {
    pub key: &'a [u8],
    pub path: Path<'a>,
    pub operation: Operation<'a>,
}

/// Returns the part of `key` before its first colon, or all of a key that has none.
#[inline]
pub fn get_keyspace(key: &[u8]) -> &[u8] {
    key.iter().position(|&byte| byte == b':').map_or(key, |index| &key[..index])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation<'a> {
    Tally {
        event_id: &'a [u8],
        amount: u64,
    },
    Increment {
        amount: u64,
        dot: Dot,
    },
    Max(i64),
    Min(i64),
    Add {
        member: &'a [u8],
    },
    Score {
        member: &'a [u8],
        score: i64,
    },
    Fill {
        index: u32,
        value: &'a [u8],
    },
    /// A `Fill` that does not wait for the earlier updates of its request. An import needs it to dispute a last slot.
    ConcurrentFill {
        index: u32,
        value: &'a [u8],
    },
    Seal,
    /// Gives one value to each disputed slot of a final key. It succeeds only if the winning ruling equals it.
    Rule(Ruling<'a>),
    FeedAck {
        trigger: &'a str,
        group: &'a str,
    },
    /// A piece of a key that a replica copies to the destination of a move. It is rejected from a client.
    Join {
        payload: &'a [u8],
    },
    /// Like `Join`, for a ruling or a claim.
    JoinProposal {
        payload: &'a [u8],
    },
}

/// A monotone predicate: once it holds, it holds for every larger value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Threshold<'a> {
    AtLeast(i64),
    AtMost(i64),
    Contains(&'a [u8]),
}

/// A threshold, or a monotone combination of thresholds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition<'a> {
    Threshold { key: &'a [u8], path: Path<'a>, threshold: Threshold<'a> },
    AllOf(Vec<Condition<'a>>),
    AnyOf(Vec<Condition<'a>>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query<'a> {
    /// Answers `Yes`, `Pending` or the error `NEVER`.
    Condition(Condition<'a>),
    /// Answers `Progress`. A `max` without a value answers `Pending`, or the error `NEVER` once it is final.
    Progress { key: &'a [u8], path: Path<'a> },
    /// Requires a keyspace with `progress_top`.
    Standings { key: &'a [u8], query: StandingsQuery<'a> },
    /// Answers `Filled`.
    Filled { key: &'a [u8] },
    /// Waits for the session like any query of `key`, and then answers `Yes`. It reads no value, so the right `write` suffices.
    SessionCheck { key: &'a [u8] },
    /// Answers `Final`, `Pending` or the error `CONFLICT`. Without a `cursor`, a value that fits one page is not paged.
    Final { key: &'a [u8], path: Path<'a>, cursor: Option<u64>, count: Option<u32> },
    /// Like `Final`, but also reads a map with several tallies at their cap, whose order is no ranking.
    UnrankedFinal { key: &'a [u8], path: Path<'a>, cursor: Option<u64>, count: Option<u32> },
    /// Answers `Rank` once the `top(k)` or `map(T)` of numbers at `path` is final, else `Pending`.
    Rank { key: &'a [u8], path: Path<'a>, member: &'a [u8] },
    /// Answers `Rank` among the keys of one shard once the ranked keyspace of `key` is final, else `Pending`. A cluster with several
    /// shards requires the `shard_index` of `key`.
    KeyRank { key: &'a [u8], shard_index: Option<u32> },
    /// Requires `ranked = true`, and in a cluster with several shards a `shard_index`.
    Ranked { keyspace: &'a [u8], shard_index: Option<u32>, query: RankedQuery<'a> },
    /// Answers `Conflicts` or `Pending`.
    Conflicts { key: &'a [u8] },
    /// Answers `Disputed`.
    Disputed { key: &'a [u8] },
    /// Answers like `Final` for a round, but a conflict is `Pending` until a ruling has replaced its disputed values.
    Outcome { key: &'a [u8], cursor: Option<u64>, count: Option<u32> },
    /// Answers `Feed`. An empty `cursor` starts at the first unacknowledged event.
    Feed { trigger: &'a str, group: &'a str, shard_index: u32, shard_count: u32, cursor: &'a [u8], count: u32 },
}

/// A query on the scores of a map, which are clamped to the keyspace's `progress_cap`. Its answer only grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandingsQuery<'a> {
    /// Answers `Scores`.
    Top { count: u32 },
    /// Answers `Reached`. Without a `cursor`, a list that fits one page is not paged.
    Reached { score: i64, cursor: Option<&'a str>, count: Option<u32> },
    /// Answers `Reached`, with the `count` highest members that have reached `score`, from the highest.
    Leaders { score: i64, count: u32 },
    /// Answers `Progress`: the number of members with a higher score, up to `progress_top` or `progress_above`.
    Above { score: i64 },
}

impl<'a> StandingsQuery<'a> {
    /// Returns the query of `PROGRESS .. REACHED` with these options.
    pub fn build_reached(
        score: i64,
        is_descending: bool,
        cursor: Option<&'a str>,
        count: Option<u32>,
    ) -> Result<StandingsQuery<'a>, CommandError> {
        match (is_descending, cursor, count) {
            (false, ..) => Ok(StandingsQuery::Reached { score, cursor, count }),
            (true, None, Some(count)) => Ok(StandingsQuery::Leaders { score, count }),
            _ => Err(CommandError::new_malformed("on a map, DESCENDING requires COUNT, and accepts no CURSOR")),
        }
    }
}

impl<'a> Query<'a> {
    /// Returns the key of a query that has exactly one.
    #[inline(always)]
    pub fn get_single_key(&self) -> Option<&'a [u8]> {
        match *self {
            Query::Condition(Condition::Threshold { key, .. })
            | Query::Progress { key, .. }
            | Query::Standings { key, .. }
            | Query::Filled { key }
            | Query::SessionCheck { key }
            | Query::Disputed { key }
            | Query::Outcome { key, .. }
            | Query::Final { key, .. }
            | Query::UnrankedFinal { key, .. }
            | Query::Rank { key, .. }
            | Query::KeyRank { key, .. }
            | Query::Conflicts { key } => Some(key),
            Query::Condition(_) | Query::Feed { .. } | Query::Ranked { .. } => None,
        }
    }

    /// Returns the ranked keyspace of a query whose answer depends on all its keys.
    #[inline]
    pub fn get_ranked_keyspace(&self) -> Option<&'a [u8]> {
        match *self {
            Query::Ranked { keyspace, .. } => Some(keyspace),
            Query::KeyRank { key, .. } => Some(get_keyspace(key)),
            _ => None,
        }
    }

    /// Passes each key of the query to `visit`. `FEED` and `STANDINGS` name no key.
    #[inline]
    pub fn visit_keys(&self, visit: &mut impl FnMut(&[u8])) {
        match self {
            Query::Condition(condition) => visit_condition_keys(condition, visit),
            _ => self.get_single_key().into_iter().for_each(visit),
        }
    }
}

fn visit_condition_keys(condition: &Condition<'_>, visit: &mut impl FnMut(&[u8])) {
    match condition {
        Condition::Threshold { key, .. } => visit(key),
        Condition::AllOf(operands) | Condition::AnyOf(operands) => {
            operands.iter().for_each(|operand| visit_condition_keys(operand, visit));
        }
    }
}
